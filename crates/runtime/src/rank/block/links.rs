//! A block's messages to and from the job's other blocks. Block `n` is in worker `n`.

use super::copies::Trays;
use crate::scheduler::Scheduler;
use ebbtide_blocks::{Post, partner, ward};
use ebbtide_comm::{Direct, Receiver, Transport, Worker};
use parking_lot::Mutex;
use serde::Serialize;
use serde::de::DeserializeOwned;
use std::collections::{BTreeMap, VecDeque};
use std::future::poll_fn;
use std::sync::Arc;
use std::task::Poll;

const ENGINE: u8 = 0;
/// For what the blocks' callers tell each other.
const TALK: u8 = 1;
const COPIES: u8 = 2;
/// Of the tree along which they agree.
const CHILDREN: u32 = 16;

type Talk = BTreeMap<Worker, VecDeque<Vec<u8>>>;

pub struct Links {
    direct: Arc<Direct>,
    scheduler: Arc<Scheduler>,
    block: u32,
    blocks: u32,
    /// What has come, by its sender.
    talk: Arc<Mutex<Talk>>,
    pub(super) trays: Arc<Trays>,
    /// What a simulation has given as [`Post::cell_s`].
    pub cell_s: Mutex<f64>,
    /// As [`Post::theft`].
    pub theft: Mutex<f64>,
}

impl Links {
    pub fn new(
        transport: Arc<dyn Transport>,
        scheduler: Arc<Scheduler>,
        Worker(block): Worker,
        blocks: u32,
    ) -> Arc<Self> {
        let (talk, trays) = (Arc::<Mutex<Talk>>::default(), Arc::<Trays>::default());
        let (host, heard, copies) = (scheduler.clone(), talk.clone(), trays.clone());
        let direct = Direct::new(transport, scheduler.clone(), move |from, channel, message| {
            match channel {
                ENGINE => host.inbox.deliver(from.0 as usize, message.into()),
                COPIES => return copies.deliver(message),
                _ => heard.lock().entry(from).or_default().push_back(message.into()),
            }
            if channel == TALK || host.is_stepwise() {
                host.wake_all();
            }
        });
        let (cell_s, theft) = Default::default();
        Arc::new(Self { direct, scheduler, block, blocks, talk, trays, cell_s, theft })
    }

    pub fn receiver(&self) -> Arc<dyn Receiver> {
        self.direct.clone()
    }

    /// The flags that any block has set, or `None` if the worker is halted. All blocks must ask.
    pub async fn any(&self, set: u128) -> Option<u128> {
        self.join(set, |all, more| *all |= more).await
    }

    /// The same for each block's own value, in their order.
    pub async fn gather<T: Serialize + DeserializeOwned>(&self, own: T) -> Option<Vec<T>> {
        let all = self.join(BTreeMap::from([(self.block, own)]), BTreeMap::extend).await?;
        Some(all.into_values().collect())
    }

    async fn join<T: Serialize + DeserializeOwned>(
        &self,
        mut all: T,
        add: fn(&mut T, T),
    ) -> Option<T> {
        let first = (CHILDREN * self.block + 1) as usize;
        let children = first..(self.blocks as usize).min(first + CHILDREN as usize);
        let encode = |all: &T| postcard::to_stdvec(all).expect("a vector can grow");
        let decode =
            |message: Vec<u8>| postcard::from_bytes(&message).expect("all blocks ask alike");
        for child in children.clone() {
            add(&mut all, decode(self.receive(child).await?));
        }
        if let Some(parent) = self.block.checked_sub(1).map(|n| (n / CHILDREN) as usize) {
            self.tell(parent, &encode(&all));
            all = decode(self.receive(parent).await?);
        }
        let message = encode(&all);
        children.for_each(|child| self.tell(child, &message));
        Some(all)
    }

    pub fn tell(&self, block: usize, message: &[u8]) {
        self.direct.send(Worker(block as u32), TALK, message);
    }

    /// The next that a block has told this one, or `None` if the worker is halted.
    pub async fn receive(&self, block: usize) -> Option<Vec<u8>> {
        poll_fn(|_| match self.talk.lock().entry(Worker(block as u32)).or_default().pop_front() {
            None if !self.scheduler.is_halted() => Poll::Pending,
            message => Poll::Ready(message),
        })
        .await
    }

    /// The block whose copies this one keeps.
    pub fn ward(&self) -> usize {
        ward(self.block as usize, self.blocks as usize)
    }

    pub(super) fn send_to_ward(&self, message: &[u8]) {
        self.direct.send(Worker(self.ward() as u32), COPIES, message);
    }

    pub(super) fn send_to_partner(&self, message: &[u8]) {
        let partner = partner(self.block as usize, self.blocks as usize);
        self.direct.send(Worker(partner as u32), COPIES, message);
    }
}

impl Post for Links {
    fn send(&self, to: usize, message: &[u8]) {
        self.direct.send(Worker(to as u32), ENGINE, message);
    }

    fn is_near(&self, to: usize) -> bool {
        self.direct.is_near(Worker(to as u32))
    }

    fn theft(&self) -> f64 {
        *self.theft.lock()
    }

    fn cell_s(&self) -> Option<f64> {
        self.scheduler.is_stepwise().then(|| *self.cell_s.lock())
    }

    fn idle(&self) {
        if !crate::coroutine::suspend() {
            self.scheduler.halt(crate::Error::Cancelled);
        }
    }
}
