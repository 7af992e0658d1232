//! How many batches may be running while the caller queues another.
//!
//! A deep queue takes no more fields, but it holds the dense arrays of its work.

use crate::Pace;
use crate::queue::Work;
use rustc_hash::FxHashMap;
use std::collections::VecDeque;
use std::sync::Arc;

/// So many may run whatever they hold, since the plan has room for their worst steps.
pub const LEAST: u64 = 3;

#[derive(Default)]
pub struct Window {
    /// For those that run and the one that is queued.
    pub room_bytes: usize,
    pub pace: Option<Arc<Pace>>,
    /// Of each batch that may be running.
    bytes: VecDeque<usize>,
    /// The last batch's arrays, by address. Those that come again are constants, and cost nothing.
    last: FxHashMap<usize, usize>,
}

impl Window {
    pub fn add(&mut self, works: &[Work]) {
        let arrays = works.iter().flat_map(Work::arrays);
        let arrays = FxHashMap::from_iter(arrays.map(|it| (it.as_ptr().addr(), it.block_bytes())));
        // The last batch is still held, so no new array has one of its addresses.
        let new = arrays.iter().filter(|(address, _)| !self.last.contains_key(address));
        self.bytes.push_back(new.map(|(_, bytes)| bytes).sum());
        self.last = arrays;
    }

    /// The caller must wait until no more than the answer are running.
    pub fn fit(&mut self, most: u64) -> u64 {
        let most = self.pace.iter().fold(most, |most, it| most.min(it.recent_batches().max(LEAST)));
        let room = self.room_bytes / (LEAST as usize + 1) * LEAST as usize;
        let mut held: usize = self.bytes.iter().sum();
        while let count = self.bytes.len() as u64
            && (count > most || count > LEAST && held > room)
        {
            held -= self.bytes.pop_front().expect("there are some");
        }
        self.bytes.len() as u64
    }
}
