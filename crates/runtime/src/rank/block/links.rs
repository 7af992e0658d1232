//! A block's messages to and from the job's other blocks. Block `n` is in worker `n`.

use crate::scheduler::Scheduler;
use ebbtide_blocks::Post;
use ebbtide_comm::{Direct, Receiver, Transport, Worker};
use parking_lot::Mutex;
use std::collections::{BTreeMap, VecDeque};
use std::future::poll_fn;
use std::sync::Arc;
use std::task::Poll;

const ENGINE: u8 = 0;
const FLAGS: u8 = 1;
/// Of the tree along which flags are joined.
const CHILDREN: u32 = 16;

pub struct Links {
    direct: Arc<Direct>,
    scheduler: Arc<Scheduler>,
    block: u32,
    blocks: u32,
    /// What has come, by its sender.
    flags: Arc<Mutex<BTreeMap<Worker, VecDeque<u128>>>>,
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
        let flags = Arc::<Mutex<BTreeMap<_, VecDeque<_>>>>::default();
        let (host, received) = (scheduler.clone(), flags.clone());
        let direct = Direct::new(transport, scheduler.clone(), move |from, channel, message| {
            if channel == ENGINE {
                host.inbox.deliver(from.0 as usize, message.into());
            } else {
                let set = message.try_into().map_or(u128::MAX, u128::from_le_bytes);
                received.lock().entry(from).or_default().push_back(set);
            }
            if channel == FLAGS || host.is_stepwise() {
                host.wake_all();
            }
        });
        let (cell_s, theft) = Default::default();
        Arc::new(Self { direct, scheduler, block, blocks, flags, cell_s, theft })
    }

    pub fn receiver(&self) -> Arc<dyn Receiver> {
        self.direct.clone()
    }

    /// The flags that any block has set, or `None` if the worker is halted. All blocks must ask.
    pub async fn any(&self, mut set: u128) -> Option<u128> {
        let first = CHILDREN * self.block + 1;
        let children = (first..self.blocks.min(first + CHILDREN)).map(Worker);
        for child in children.clone() {
            set |= self.flags_from(child).await?;
        }
        if let Some(parent) = self.block.checked_sub(1).map(|n| Worker(n / CHILDREN)) {
            self.direct.send(parent, FLAGS, &set.to_le_bytes());
            set = self.flags_from(parent).await?;
        }
        children.for_each(|child| self.direct.send(child, FLAGS, &set.to_le_bytes()));
        Some(set)
    }

    async fn flags_from(&self, sender: Worker) -> Option<u128> {
        poll_fn(|_| match self.flags.lock().entry(sender).or_default().pop_front() {
            None if !self.scheduler.is_halted() => Poll::Pending,
            set => Poll::Ready(set),
        })
        .await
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
