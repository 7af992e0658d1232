//! The requests and messages that are open at a step boundary: a rank's share of a snapshot.

use super::Endpoint;
use super::backlog::{Lateness, open_bytes};
use super::calls::REVERSED;
use super::matcher::{Matcher, Receive};
use crate::exchange::Outcome;
use crate::message::{Kind, Message};
use crate::queue::{Annex, Queue};
use crate::record::{Record, SavedRecord, SumKind};
use crate::{Pass, Reserve, lock};
use ebbtide_ir::{Array, Site};
use serde::{Deserialize, Serialize};
use std::io;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::sync::{Arc, Mutex};
use std::task::Poll;

/// A message that was sent before the boundary belongs here even if it is still on its way, so
/// this fills in after it is made. Store it only once [`Endpoint::is_complete`] says so.
#[derive(Clone)]
pub struct Open(pub(super) Arc<Captured>);

pub(super) struct Captured {
    /// Turns are counted afresh in each epoch.
    turn: u64,
    pub requests: Requests,
    pub queues: Mutex<Queues>,
    /// The endpoint's count of what its captures hold.
    meter: Arc<AtomicUsize>,
}

/// The part of a capture that is known at once.
#[derive(Serialize, Deserialize)]
pub(super) struct Requests {
    boundary: u64,
    /// The steps before this one had been recorded.
    recorded: u64,
    receives: Vec<Receive>,
    sums: Vec<OpenSum>,
    with_cotangents: bool,
    lateness: Lateness,
}

/// Unmatched messages, those of repeated steps, and cotangents.
pub(super) type Queues = [Queue; 3];

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(from = "StoredSum", into = "StoredSum")]
pub(super) struct OpenSum {
    pub request: i64,
    pub kind: SumKind,
    pub site: Site,
    pub outcome: Arc<Outcome>,
    /// A restore replaces the sums of repeated steps, and leaves those that checks still await.
    pub is_repeat: bool,
}

#[derive(Serialize, Deserialize)]
struct StoredSum {
    request: i64,
    kind: SumKind,
    site: Site,
    is_repeat: bool,
    result: (Array, u32),
}

impl From<OpenSum> for StoredSum {
    fn from(OpenSum { request, kind, site, outcome, is_repeat }: OpenSum) -> Self {
        let result = outcome.result.get().expect("only a complete capture is stored").clone();
        Self { request, kind, site, is_repeat, result }
    }
}

impl From<StoredSum> for OpenSum {
    fn from(StoredSum { request, kind, site, is_repeat, result }: StoredSum) -> Self {
        let outcome = Arc::new(Outcome { result: result.into(), ..Outcome::default() });
        Self { request, kind, site, outcome, is_repeat }
    }
}

impl Captured {
    /// Takes a copy of a message that was sent before the capture was made, if it belongs here.
    pub fn offer(&self, message: &Message, reserve: Reserve, annex: &Arc<Annex>) {
        let (queue, belongs) = match message.header.kind {
            Kind::Ordinary(Pass::Repeat) => (1, message.header.stamp.step < self.requests.boundary),
            Kind::Ordinary(_) => (0, true),
            Kind::Adjoint => (2, self.requests.with_cotangents),
        };
        if belongs {
            self.add(queue, message.clone(), reserve, annex);
        }
    }

    pub fn add(&self, queue: usize, message: Message, reserve: Reserve, annex: &Arc<Annex>) {
        let queues = &mut *lock(&self.queues);
        self.meter.fetch_sub(resident_bytes(queues), Relaxed);
        queues[queue].push(message);
        reserve.tidy(queues.each_mut(), || self.requests.bytes(), annex);
        self.meter.fetch_add(resident_bytes(queues), Relaxed);
    }

    fn bytes(&self) -> usize {
        resident_bytes(&lock(&self.queues)) + self.requests.bytes()
    }
}

impl Requests {
    fn bytes(&self) -> usize {
        open_bytes(&self.receives, &self.sums)
    }
}

fn resident_bytes(queues: &Queues) -> usize {
    queues.iter().map(Queue::resident_bytes).sum()
}

impl Drop for Captured {
    fn drop(&mut self) {
        self.meter.fetch_sub(self.bytes(), Relaxed);
    }
}

impl Endpoint {
    /// All that is open now, between two steps: enough to [`resume`](Self::resume) from.
    pub fn capture(&mut self) -> Open {
        self.open(true)
    }

    /// Only what it takes to [`restore`](Self::restore) this boundary.
    pub fn snapshot(&mut self) -> Open {
        self.open(false)
    }

    fn open(&mut self, with_cotangents: bool) -> Open {
        assert!(!self.in_step);
        // What must go to disk goes first, so that the copy shares it.
        self.tidy_backlog();
        let cotangents = if with_cotangents { self.cotangents.clone() } else { Queue::default() };
        let queues = [self.matcher.messages.clone(), self.repeated.clone(), cotangents];
        let requests = Requests {
            boundary: self.boundary,
            recorded: self.record.as_ref().map_or(0, |record| record.end()),
            receives: self.matcher.receives.clone(),
            sums: self.sums.clone(),
            with_cotangents,
            lateness: self.lateness,
        };
        let turn = self.turn + u64::from(self.shares_turn);
        let open = self.hold(turn, requests, queues);
        self.measure();
        self.incomplete.push_back((turn, self.tick, Arc::downgrade(&open.0)));
        open
    }

    pub(super) fn hold(&self, turn: u64, requests: Requests, queues: Queues) -> Open {
        let meter = self.captured_bytes.clone();
        let captured = Captured { turn, requests, queues: queues.into(), meter };
        self.captured_bytes.fetch_add(captured.bytes(), Relaxed);
        Open(captured.into())
    }

    /// Goes back to a boundary, to repeat the steps after it.
    pub fn restore(&mut self, open: &Open) {
        assert!(!self.in_step);
        let Requests { boundary, receives, sums, .. } = &open.0.requests;
        (self.boundary, self.restored) = (*boundary, (self.tick, *boundary));
        self.sums.retain(|sum| !sum.is_repeat);
        let forward = sums.iter().filter(|sum| sum.request & REVERSED == 0);
        self.sums.extend(forward.map(|sum| OpenSum { is_repeat: true, ..sum.clone() }));
        self.repeated.clear();
        let matched = receives.iter().filter_map(|receive| receive.matched.as_ref());
        matched.for_each(|message| self.repeated.push_if_forward(message));
        lock(&open.0.queues)[..2].iter().for_each(|queue| self.repeated.add_forward(queue));
    }

    /// Whether all that crossed the boundary has arrived. It soon has, once every rank is past it.
    pub fn is_complete(&mut self, open: &Open) -> bool {
        self.exchange.hasten(open.0.turn);
        let is_settled = self.exchange.settled() >= open.0.turn;
        // A blocked rank's mail cannot help it, or it would have been woken.
        if is_settled && !self.incomplete.is_empty() {
            self.absorb(true);
        }
        is_settled && self.exchange.annex.failure().is_none()
    }

    /// Between two steps, waits until every rank is past the boundary.
    pub fn await_complete(&mut self, open: &Open) -> Poll<()> {
        self.exchange.hasten(open.0.turn);
        self.await_settled(open.0.turn)
    }

    /// The record of the steps that have ended, for [`resume`](Self::resume).
    pub fn save_record(&self) -> SavedRecord {
        self.record.as_ref().map(Record::save).unwrap_or_default()
    }

    /// Puts a new endpoint where the old one was when it captured `open`, in either pass. `record`
    /// may have been saved at any later time.
    pub fn resume(&mut self, open: &Open, record: &mut dyn io::Read) -> io::Result<()> {
        assert!(self.turn == 0 && !self.in_step);
        let Requests { boundary, recorded, receives, sums, lateness, .. } = &open.0.requests;
        Record::load(self.record.as_mut(), record, *recorded)?;
        let mut receives = receives.clone();
        receives.iter_mut().flat_map(|r| &mut r.matched).for_each(|m| m.header.turn = 0);
        (self.boundary, self.sums, self.lateness) = (*boundary, sums.clone(), *lateness);
        self.matcher = Matcher::with_receives(receives);
        for (index, queue) in lock(&open.0.queues).iter().enumerate() {
            for message in queue.messages() {
                let mut message = message?;
                (message.header.turn, message.header.tick) = (0, 0);
                // A restore leaves messages as they were sent.
                if index == 1 {
                    message.header.kind = Kind::Ordinary(Pass::Repeat);
                }
                self.file(message);
                self.tidy_backlog();
            }
        }
        Ok(())
    }

    /// The record as text, with each pattern of messages beside its transpose.
    pub fn describe_record(&self) -> io::Result<String> {
        self.record.as_ref().map_or(Ok(String::new()), |record| record.describe())
    }
}
