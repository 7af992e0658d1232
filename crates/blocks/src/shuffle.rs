//! A seeded choice among the ready jobs, for tests.
//!
//! Threads take the oldest job first, which is nearly the program's order, and so hides a missing
//! wait. Here the newest often goes first, and some jobs are put off for as long as any other can run.

use crate::board::Rank;
use std::collections::BTreeSet;
use twox_hash::XxHash3_64;

pub struct Shuffle {
    seed: u64,
    draws: u64,
}

impl Shuffle {
    pub fn new(seed: u64) -> Self {
        Self { seed, draws: 0 }
    }

    fn hash(&self, number: u64) -> u64 {
        XxHash3_64::oneshot_with_seed(self.seed, &number.to_le_bytes())
    }

    fn draw(&mut self) -> u64 {
        self.draws += 1;
        self.hash(!self.draws)
    }

    pub fn choose(&mut self, ready: &BTreeSet<Rank>) -> Option<Rank> {
        let draw = self.draw();
        let priority = |&(_, number): &Rank| match self.seed % 3 {
            0 => number,
            1 => self.hash(number),
            _ => self.hash(number ^ draw),
        };
        ready.iter().copied().max_by_key(priority)
    }

    /// The most turns that the chosen job takes, if its waits allow them.
    pub fn turns(&mut self) -> i32 {
        [1, 1, 3, i32::MAX][self.draw() as usize % 4]
    }
}
