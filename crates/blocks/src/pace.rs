//! Keeps the queue short in time, as the window does in batches.
//!
//! A checkpoint is taken at the queue's head, and so only once all that is queued has run. A deep queue
//! hides the waits for other machines, of which steps that are slow have few.

use crate::Block;
use parking_lot::Mutex;
use std::collections::VecDeque;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};

/// The queue has no more batches than have ended in so many ticks.
const TICKS: usize = 30;
/// The same where faults are frequent.
const FEW_TICKS: usize = 5;

/// Whoever has the clock calls [`tick`](Self::tick) ten times a second.
#[derive(Default)]
pub struct Pace {
    ended: AtomicU64,
    /// How many batches had ended at each of the last ticks.
    marks: Mutex<VecDeque<u64>>,
    before: AtomicU64,
    is_short: AtomicBool,
}

impl Pace {
    /// Before the first tick.
    pub fn shorten(&self) {
        self.is_short.store(true, Relaxed);
    }

    pub fn tick(&self) {
        let marks = &mut *self.marks.lock();
        marks.push_back(self.ended.load(Relaxed));
        if marks.len() > if self.is_short.load(Relaxed) { FEW_TICKS } else { TICKS } {
            self.before.store(marks.pop_front().expect("there are some"), Relaxed);
        }
    }

    pub(crate) fn note(&self, ended: u64) {
        self.ended.store(ended, Relaxed);
    }

    pub(crate) fn recent_batches(&self) -> u64 {
        self.ended.load(Relaxed) - self.before.load(Relaxed)
    }
}

impl Block {
    /// Until then, its queue may be as deep as its window.
    pub fn keep_to(&mut self, pace: Arc<Pace>) {
        self.window.pace = Some(pace);
    }
}
