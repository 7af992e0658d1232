//! The requests and messages that are open at a step boundary: a rank's share of a snapshot.

use super::Endpoint;
use super::backlog::request_bytes;
use super::calls::REVERSED;
use super::matcher::{Matcher, Receive};
use crate::exchange::Outcome;
use crate::message::{Kind, Message};
use crate::record::{Record, SavedRecord, SumKind};
use crate::{Pass, lock};
use ebbtide_ir::{Array, Site};
use serde::{Deserialize, Serialize};
use std::io;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::sync::{Arc, Mutex};

/// A message that was sent before the boundary belongs here even if it is still on its way, so
/// this fills in after it is made. Store it only once [`Endpoint::is_complete`] says so.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Open(Arc<Captured>);

#[derive(Debug, Serialize, Deserialize)]
pub(super) struct Captured {
    /// Turns are counted afresh in each epoch.
    #[serde(skip)]
    turn: u64,
    boundary: u64,
    /// The steps before this one had been recorded.
    recorded: u64,
    receives: Vec<Receive>,
    sums: Vec<OpenSum>,
    messages: Mutex<Vec<Message>>,
    with_cotangents: bool,
    /// The endpoint's count of what its captures hold.
    #[serde(skip)]
    meter: Option<Arc<AtomicUsize>>,
}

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
    pub fn offer(&self, message: &Message) {
        let belongs = match message.header.kind {
            Kind::Ordinary(Pass::Repeat) => message.header.stamp.step < self.boundary,
            Kind::Ordinary(_) => true,
            Kind::Adjoint => self.with_cotangents,
        };
        if belongs {
            self.meter.iter().for_each(|meter| _ = meter.fetch_add(message.bytes(), Relaxed));
            lock(&self.messages).push(message.clone());
        }
    }

    fn bytes(&self) -> usize {
        let messages = lock(&self.messages);
        let matched = self.receives.iter().flat_map(|receive| &receive.matched);
        let bytes: usize = messages.iter().chain(matched).map(Message::bytes).sum();
        bytes + request_bytes(&self.receives, &self.sums)
    }
}

impl Drop for Captured {
    fn drop(&mut self) {
        self.meter.iter().for_each(|meter| _ = meter.fetch_sub(self.bytes(), Relaxed));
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
        let cotangents = self.cotangents.iter().filter(|_| with_cotangents);
        let messages = self.matcher.messages.iter().chain(&self.repeated).chain(cotangents);
        let turn = self.turn + u64::from(self.shares_turn);
        let captured = Arc::new(Captured {
            turn,
            boundary: self.boundary,
            recorded: self.record.as_ref().map_or(0, |record| record.end()),
            receives: self.matcher.receives.clone(),
            sums: self.sums.clone(),
            messages: Mutex::new(messages.cloned().collect()),
            with_cotangents,
            meter: Some(self.captured_bytes.clone()),
        });
        self.captured_bytes.fetch_add(captured.bytes(), Relaxed);
        self.measure();
        self.incomplete.push_back((turn, self.tick, Arc::downgrade(&captured)));
        Open(captured)
    }

    /// Goes back to a boundary, to repeat the steps after it.
    pub fn restore(&mut self, open: &Open) {
        assert!(!self.in_step);
        let Captured { boundary, receives, sums, messages, .. } = &*open.0;
        (self.boundary, self.restored) = (*boundary, (self.tick, *boundary));
        self.sums.retain(|sum| !sum.is_repeat);
        let forward = sums.iter().filter(|sum| sum.request & REVERSED == 0);
        self.sums.extend(forward.map(|sum| OpenSum { is_repeat: true, ..sum.clone() }));
        self.repeated.clear();
        let matched = receives.iter().filter_map(|receive| receive.matched.as_ref());
        for message in lock(messages).iter().chain(matched) {
            if let Kind::Ordinary(Pass::First | Pass::Repeat) = message.header.kind {
                let mut message = message.clone();
                message.header.kind = Kind::Ordinary(Pass::Repeat);
                self.repeated.push(message);
            }
        }
    }

    /// Whether all that crossed the boundary has arrived. It soon has, once every rank is past it.
    pub fn is_complete(&mut self, open: &Open) -> bool {
        self.exchange.hasten(open.0.turn);
        let is_settled = self.exchange.settled() >= open.0.turn;
        // A blocked rank's mail cannot help it, or it would have been woken.
        if is_settled && !self.incomplete.is_empty() {
            self.absorb(true);
        }
        is_settled
    }

    /// The record of the steps that have ended, for [`resume`](Self::resume).
    pub fn save_record(&self) -> SavedRecord {
        self.record.as_ref().map(Record::save).unwrap_or_default()
    }

    /// Puts a new endpoint where the old one was when it captured `open`, in either pass. `record`
    /// may have been saved at any later time.
    pub fn resume(&mut self, open: &Open, record: &mut dyn io::Read) -> io::Result<()> {
        assert!(self.turn == 0 && !self.in_step);
        let Captured { boundary, recorded, receives, sums, messages, .. } = &*open.0;
        Record::load(self.record.as_mut(), record, *recorded)?;
        let mut receives = receives.clone();
        receives.iter_mut().flat_map(|r| &mut r.matched).for_each(|m| m.header.turn = 0);
        (self.boundary, self.sums) = (*boundary, sums.clone());
        self.matcher = Matcher::with_receives(receives);
        for mut message in lock(messages).iter().cloned() {
            (message.header.turn, message.header.tick) = (0, 0);
            self.file(message);
        }
        Ok(())
    }

    /// The record as text, with each pattern of messages beside its transpose.
    pub fn describe_record(&self) -> io::Result<String> {
        self.record.as_ref().map_or(Ok(String::new()), |record| record.describe())
    }
}
