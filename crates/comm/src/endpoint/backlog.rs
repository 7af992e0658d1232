//! Keeps a rank's messages within the memory that was planned for them, and notices a leak.

use super::Endpoint;
use super::matcher::Receive;
use super::open::OpenSum;
use crate::message::Message;
use crate::queue::{Annex, Queue, Sought};
use crate::{Error, Exchange, Misuse, Pass, Place};
use ebbtide_ir::Array;
use serde::{Deserialize, Serialize};
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::task::Poll;

/// The bytes of memory for a rank's messages. What does not fit waits on disk.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Reserve {
    /// For what crosses the end of a step going forward: messages sent and not yet received, and
    /// open requests. Each snapshot can hold as much.
    pub forward: usize,
    /// The same in reverse: cotangents that have come before the step that they answer.
    pub reverse: usize,
    /// For the messages of the steps that are under way.
    pub in_flight: usize,
    /// The most that open requests may take, with their messages. Those stay in memory.
    pub most_open: usize,
    /// The most that may be left waiting, on disk too. It stops a model that sends what it never
    /// receives, before that fills the disk.
    pub most_waiting: usize,
}

/// What the first pass has shown of a rank's messages.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub(super) struct Lateness {
    /// The most that has crossed the end of a step.
    peak_bytes: u64,
    /// The messages that were waiting at the end of a step when memory had no room for all.
    all_bytes: u64,
    /// The step after the last that ended so.
    crowded_before: u64,
}

impl Lateness {
    /// For each message that the first pass receives.
    pub fn note(&mut self, message: &Message) {
        if message.header.stamp.step < self.crowded_before {
            self.all_bytes += message.bytes() as u64;
        }
    }
}

/// How a rank's snapshots bear on its worker's disk, through the late messages that they keep there.
pub struct Crowding {
    /// What one snapshot may keep there, and what all together may. Both are 0 if memory has room.
    pub snapshot_bytes: u64,
    pub all_bytes: u64,
    /// What the worker has taken of the disk for such messages, and can use again.
    pub taken_bytes: u64,
    pub worker: usize,
    /// For each worker, whether it shares the disk.
    pub neighbours: Vec<bool>,
}

impl Reserve {
    /// What a message takes, with the receive that is posted for it.
    pub fn message_bytes(elements: usize) -> usize {
        size_of::<Receive>() + Message::bytes_with(elements)
    }

    pub fn sum_bytes(totals: usize) -> usize {
        size_of::<OpenSum>().max(size_of::<Message>()) + Array::footprint(totals)
    }

    /// What a rank that keeps to its plan can have, in its mailbox or out of it.
    pub(crate) fn within_a_step(self) -> usize {
        self.forward.saturating_add(self.reverse).saturating_add(self.in_flight)
    }

    /// Leaves no more in memory than may cross from one step to the next, beside the open requests.
    pub(super) fn tidy(
        self,
        [unmatched, repeated, cotangents]: [&mut Queue; 3],
        open_bytes: impl FnOnce() -> usize,
        annex: &Arc<Annex>,
    ) {
        if !unmatched.is_empty() || !repeated.is_empty() {
            let room = self.forward.saturating_sub(open_bytes());
            unmatched.keep_within(room, annex);
            repeated.keep_within(room.saturating_sub(unmatched.resident_bytes()), annex);
        }
        cotangents.keep_within(self.reverse, annex);
    }
}

impl Endpoint {
    pub fn crowding(&self) -> Crowding {
        let Lateness { peak_bytes, all_bytes, .. } = self.lateness;
        let spills = u64::from(peak_bytes > self.reserve.forward as u64);
        Crowding {
            snapshot_bytes: spills * peak_bytes,
            all_bytes,
            taken_bytes: self.exchange.annex.taken_bytes(),
            worker: self.exchange.config.worker.0 as usize,
            neighbours: self.exchange.neighbours().collect(),
        }
    }

    /// Whether the worker's messages take more of its disk than they leave.
    pub fn is_disk_crowded(&self) -> bool {
        self.exchange.annex.is_crowded()
    }

    /// What its worker's late messages have taken of the disk, if no plan foresaw them.
    pub fn unplanned_disk_bytes(&self) -> u64 {
        self.exchange.unplanned_bytes().map_or(0, |[on_disk, _]| on_disk)
    }

    /// For the end of a step.
    pub(super) fn tidy_backlog(&mut self) {
        let Self { matcher, repeated, cotangents, sums, reserve, exchange, .. } = self;
        // The cotangents of an interrupted step are still in flight.
        let reverse = if self.is_interrupted { usize::MAX } else { reserve.reverse };
        let queues = [&mut matcher.messages, repeated, cotangents];
        let open_bytes = || open_bytes(&matcher.receives, sums);
        Reserve { reverse, ..*reserve }.tidy(queues, open_bytes, &exchange.annex);
    }

    /// Within a step, sends to disk a burst of messages that are for later steps.
    pub(super) fn tidy_arrivals(&mut self) {
        if self.queued_bytes() > self.reserve.within_a_step() {
            let Self { early, matcher, repeated, cotangents, exchange, .. } = self;
            let queues = [early, &mut matcher.messages, repeated, cotangents];
            queues.into_iter().for_each(|queue| queue.keep_within(0, &exchange.annex));
        }
    }

    pub(super) fn queued_bytes(&self) -> usize {
        let queues = [&self.early, &self.matcher.messages, &self.repeated, &self.cotangents];
        queues.map(|queue| queue.resident_bytes()).into_iter().sum()
    }

    /// Stops a rank that leaves too much open at the end of a turn. Only the messages of turns that
    /// are a window old count, since those are sure to have arrived whatever the timing.
    pub(super) fn mind_leaks(&mut self) -> Poll<()> {
        let Reserve { forward, reverse, most_open, most_waiting, .. } = self.reserve;
        let old_turns = (self.turn + 1).saturating_sub(self.exchange.config.window.into());
        let most_bytes = self.matcher.messages.most_bytes();
        if self.step.pass == Pass::First {
            if most_bytes > 0 {
                let crossing = most_bytes + open_bytes(&self.matcher.receives, &self.sums);
                self.lateness.peak_bytes = self.lateness.peak_bytes.max(crossing as u64);
                if crossing > self.reserve.forward {
                    self.lateness.crowded_before = self.boundary;
                }
            }
            let matched = self.matcher.matched().filter(|m| m.header.turn < old_turns);
            let matched: usize = matched.map(Message::bytes).sum();
            if request_bytes(&self.matcher.receives, &self.sums) + matched > most_open {
                let receives = self.matcher.receives.iter().map(|r| (r.request, r.site));
                let open = receives.chain(self.sums.iter().map(|s| (s.request, s.site)));
                let oldest = open.min_by_key(|(request, _)| *request);
                return self.misuse(Misuse::Abandoned(most_open), oldest.expect("one is open").1);
            }
        }
        let destination = self.rank;
        if let Some(sent) = oldest_beyond(&self.matcher.messages, most_waiting, old_turns) {
            return self.stop(Error::Backlog { sent, destination, limit: most_waiting }.into());
        }
        let annex = &self.exchange.annex;
        let is_late = |queue, room| oldest_beyond(queue, room, old_turns).is_some();
        if annex.taken_bytes() > 0
            && !annex.is_unplanned.load(Relaxed)
            && (is_late(&self.matcher.messages, forward)
                || !self.is_interrupted && is_late(&self.cotangents, reverse))
        {
            annex.is_unplanned.store(true, Relaxed);
        }
        Poll::Ready(())
    }
}

impl Exchange {
    /// What late messages have taken of the disk, and of memory for their index. Timing alone can
    /// send a planned job's messages to disk for a moment, and those count as none.
    pub fn unplanned_bytes(&self) -> Option<[u64; 2]> {
        let annex = &self.annex;
        annex.is_unplanned.load(Relaxed).then(|| [annex.taken_bytes(), annex.peak_index_bytes()])
    }
}

/// Where the oldest message was sent, if those of the first `turns` take more than `room`.
fn oldest_beyond(queue: &Queue, room: usize, turns: u64) -> Option<Place> {
    let old = || queue.find(Sought::default()).filter(|seen| seen.header.turn < turns);
    let is_beyond = queue.most_bytes() > room
        && old().map(|seen| Message::bytes_with(seen.len)).sum::<usize>() > room;
    Some(is_beyond.then(old)?.min_by_key(|seen| seen.header.stamp)?.header.origin())
}

/// What open requests take, without their messages.
fn request_bytes(receives: &[Receive], sums: &[OpenSum]) -> usize {
    let sums = sums.iter().map(|sum| Reserve::sum_bytes(sum.kind.totals as usize));
    size_of_val(receives) + sums.sum::<usize>()
}

/// The same, with the messages that they have matched.
pub(super) fn open_bytes(receives: &[Receive], sums: &[OpenSum]) -> usize {
    let matched = receives.iter().flat_map(|receive| &receive.matched);
    request_bytes(receives, sums) + matched.map(Message::bytes).sum::<usize>()
}
