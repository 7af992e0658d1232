//! Where messages wait for a rank, and where a rank waits for them.
//!
//! A blocked rank is counted in its turn's tally until someone else wakes it, under its mailbox's
//! lock. So when the tally says that all ranks are still, only a frame or a closure can move one.

use super::tally::{BLOCKED, DEMANDING, ENDED};
use super::{Closure, Exchange};
use crate::compression::Compressor;
use crate::message::Message;
use crate::queue::Queue;
use crate::{Awaited, Halt, Place, lock};
use ebbtide_ir::{Rank, Site};
use std::sync::atomic::{AtomicU64, Ordering::SeqCst};
use std::sync::{Arc, Mutex, OnceLock};

#[derive(Default)]
#[repr(align(128))]
pub(super) struct Mailbox {
    pub inbox: Mutex<Inbox>,
    /// For what the rank sends to other machines.
    pub packer: Mutex<Compressor>,
    /// How many turns the rank has ended.
    pub turn: AtomicU64,
    pub sites: OnceLock<Box<[Arc<str>]>>,
}

#[derive(Default)]
pub(super) struct Inbox {
    messages: Queue,
    /// The memory for them, once the rank has an endpoint.
    pub room: Option<usize>,
    pub waiting: Option<Waiting>,
}

pub(crate) struct Waiting {
    pub turn: u64,
    pub trigger: Trigger,
    pub choice: Choice,
    pub site: Site,
    pub loop_step: Option<u32>,
    /// What to say in a deadlock. `None` if the rank waits only for others to end their turns.
    pub awaits: Option<Awaited>,
}

/// What can help a rank, besides a closure.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Trigger {
    MessageFrom(Rank),
    Sum,
    MessageOrSum,
    Settlement,
    Nothing,
}

/// What closing the round would mean to a rank.
#[derive(PartialEq)]
pub(crate) enum Choice {
    None,
    /// It has a message to choose.
    Ready,
    /// It has none, and would take no for an answer.
    Polling,
    Failed(Box<Halt>),
}

impl Waiting {
    /// What the rank adds to its turn's counts. One that the window holds back is not still: it
    /// will have begun the turn before any of that turn's rounds can close.
    fn units(&self) -> u64 {
        match (self.trigger, &self.choice) {
            (Trigger::Settlement, _) => 0,
            (_, Choice::None) => BLOCKED,
            _ => BLOCKED + DEMANDING,
        }
    }
}

impl Exchange {
    pub(super) fn deliver(&self, rank: Rank, message: Message) {
        let (turn, source) = (message.header.turn, message.header.stamp.source);
        self.wake_if(rank, Some(message), |waiting| {
            turn <= waiting.turn
                && [Trigger::MessageFrom(source), Trigger::MessageOrSum].contains(&waiting.trigger)
        });
    }

    pub(super) fn wake_if(
        &self,
        rank: Rank,
        message: Option<Message>,
        helps: impl FnOnce(&Waiting) -> bool,
    ) {
        let mut inbox = lock(&self.mailbox(rank).inbox);
        if let Some(message) = message {
            let room = inbox.room.unwrap_or(usize::MAX);
            inbox.messages.push(message);
            inbox.messages.keep_within(room, &self.annex);
        }
        if let Some(waiting) = inbox.waiting.take_if(|waiting| helps(waiting)) {
            if waiting.units() != 0 {
                self.tally(waiting.turn).remove(waiting.units());
            }
            drop(inbox);
            self.host.wake(rank);
        }
    }

    /// Swaps a rank's new messages into the empty `messages`. Returns whether the rank may move.
    pub(crate) fn collect(&self, rank: Rank, messages: &mut Queue, blocked_too: bool) -> bool {
        let mut inbox = lock(&self.mailbox(rank).inbox);
        let awake = inbox.waiting.is_none();
        if awake || blocked_too {
            std::mem::swap(&mut inbox.messages, messages);
        }
        awake
    }

    /// Blocks a rank, unless it has mail or `has_come` holds. Returns whether it did.
    pub(crate) fn block(&self, rank: Rank, waiting: Waiting, has_come: impl Fn() -> bool) -> bool {
        let mut inbox = lock(&self.mailbox(rank).inbox);
        // Under the inbox's lock, or a settlement too small to help could take the rank off the
        // list just before it blocks, and no later one would wake it.
        if waiting.trigger == Trigger::Settlement {
            lock(&self.held_back).push(rank);
        }
        if waiting.trigger != Trigger::Nothing && (!inbox.messages.is_empty() || has_come()) {
            return false;
        }
        let (tally, units) = (self.tally(waiting.turn), waiting.units());
        let is_last = units != 0 && tally.add(units).still() == self.local.len();
        inbox.waiting = Some(waiting);
        drop(inbox);
        if is_last {
            self.review(lock(&self.census));
        }
        true
    }

    /// Notes that a rank has ended a turn, and where it stopped its loop if it did.
    pub(crate) fn end_turn(&self, rank: Rank, turn: u64, stops: Option<Place>) {
        self.mailbox(rank).turn.store(turn + 1, SeqCst);
        let tally = self.tally(turn);
        match stops {
            Some(place) => tally.note_stopping(place),
            None => tally.note_going_on(rank),
        }
        if tally.add(ENDED).still() == self.local.len() {
            self.review(lock(&self.census));
        }
    }

    pub(crate) fn closure(&self, turn: u64) -> Closure {
        self.tally(turn).closure()
    }
}
