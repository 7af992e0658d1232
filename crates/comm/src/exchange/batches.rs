//! What nobody waits for travels a few turns at a time.
//!
//! A small packet costs about as much as a large one, and a parent in the tree trades four with each
//! child for a turn: a sum's share and total, a report and a settlement. So turns are reported in
//! batches, and where sums lag, their frames are held until the worker has ended their batch.
//! A held frame is already counted, so its turn can neither settle nor close a round without it.

use super::tally::ENDED;
use super::{Config, Exchange, Worker};
use crate::frame::Frame;
use crate::lock;
use ebbtide_ir::Array;
use std::sync::Mutex;
use std::sync::atomic::{AtomicU64, Ordering::SeqCst};

/// The rest of the window is left for the way up and down the tree.
const BATCHES_A_WINDOW: u32 = 4;

pub(super) struct Batches {
    turns: AtomicU64,
    /// Frames of the turns before this one are not held. It grows under the lock of `held`.
    released: AtomicU64,
    held: Mutex<Vec<(u64, Worker, Frame, Array)>>,
}

fn turns(window: u32) -> u64 {
    (window / BATCHES_A_WINDOW).max(1).into()
}

impl Batches {
    pub fn new(config: &Config) -> Self {
        let is_alone = config.placement.iter().all(|worker| *worker == config.worker);
        let holds = config.sums_lag && turns(config.window) > 1 && !is_alone;
        let released = if holds { 0 } else { u64::MAX }.into();
        Self { turns: turns(config.window).into(), released, held: Mutex::default() }
    }

    /// The first turn of a turn's batch.
    pub fn start(&self, turn: u64) -> u64 {
        turn - turn % self.turns.load(SeqCst)
    }

    fn holds(&self, turn: u64) -> bool {
        turn >= self.released.load(SeqCst)
    }
}

impl Exchange {
    /// Holds a frame of a sum if its batch is not due. Returns whether it did.
    pub(super) fn hold(&self, turn: u64, to: Worker, frame: &Frame, payload: &Array) -> bool {
        if matches!(frame, Frame::Message { .. }) || !self.batches.holds(turn) {
            return false;
        }
        let mut held = lock(&self.batches.held);
        let holds = self.batches.holds(turn);
        held.extend(holds.then(|| (turn, to, frame.clone(), payload.clone())));
        holds
    }

    /// Lets go of the batches that all this worker's ranks have ended, and of what is demanded.
    pub(super) fn release_due(&self, demanded: u64) {
        let is_open = |turn: &u64| self.tally(*turn).counts().of(ENDED) < self.local.len();
        let open = (self.settled()..).find(is_open).expect("only a window of turns can end");
        self.release(self.batches.start(open).max(demanded));
    }

    /// Lets go of the turns before this one. Returns whether a frame awaits a flush.
    pub(crate) fn release(&self, before: u64) -> bool {
        if before <= self.batches.released.load(SeqCst) {
            return false;
        }
        let mut held = lock(&self.batches.held);
        let count = held.len();
        for (_, to, frame, payload) in held.extract_if(.., |(turn, ..)| *turn < before) {
            self.transmit(to, &frame, &payload);
        }
        self.batches.released.fetch_max(before, SeqCst);
        held.len() < count
    }

    /// A rank in this turn waits for a sum after all, so every worker must let go.
    pub(crate) fn hurry_sums(&self, turn: u64) {
        if self.batches.holds(turn) {
            self.hasten(turn + 1);
        }
    }

    /// Fits batches to the reverse pass's window. Returns whether a frame awaits a flush.
    pub(crate) fn turn_back(&self) -> bool {
        let turns = turns(self.config.reverse_window);
        if self.batches.turns.load(SeqCst) != turns {
            self.batches.turns.store(turns, SeqCst);
        }
        self.release(u64::MAX)
    }
}
