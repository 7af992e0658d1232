//! The moments at which a job can be saved.

use serde::{Deserialize, Serialize};
use std::cmp::Ordering;

/// The most steps in a run, over all its time loops.
pub const MOST_STEPS: u64 = 1 << 26;

/// A moment between two steps. Later ones are greater.
///
/// Its low half counts the steps of both passes, whose boundaries all ranks pass whatever the
/// schedule. Its high half is 0, or a state that is made again on the way to the next such boundary.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Boundary(pub u64);

impl Boundary {
    const END: u64 = 2 * MOST_STEPS;
    const HALF: u32 = u64::BITS / 2;

    /// Before the first pass runs this step, numbered over the whole run.
    pub fn forward(step: u64) -> Self {
        Self(step)
    }

    /// Before this step is reversed, and before anything is recomputed for it.
    pub fn reverse(step: u64) -> Self {
        Self(Self::END - step)
    }

    /// When the repeats that follow this boundary have made a state, which is never the first.
    pub fn repeating(self, state: u64) -> Self {
        Self(state << Self::HALF | self.count())
    }

    pub fn is_reverse(self) -> bool {
        self.count() > Self::END / 2
    }

    /// A checkpoint that is taken among repeats spares a later epoch those before it, but no epoch
    /// can begin with it.
    pub fn is_repeat(self) -> bool {
        self.0 != self.count()
    }

    /// The first from this one on that an epoch can begin with.
    pub fn next_resumable(self) -> Self {
        Self(self.count() + u64::from(self.is_repeat()))
    }

    /// The state that a reverse pass can load from a checkpoint that was taken here.
    pub fn state(self) -> Option<u64> {
        match self.is_repeat() {
            true => Some(self.0 >> Self::HALF),
            false => (!self.is_reverse()).then_some(self.0),
        }
    }

    pub fn step(self) -> u64 {
        if self.is_reverse() { Self::END - self.count() } else { self.count() }
    }

    /// Its place in the order of all boundaries.
    pub fn place(self) -> u64 {
        self.0.rotate_left(Self::HALF)
    }

    pub fn at_place(place: u64) -> Self {
        Self(place.rotate_right(Self::HALF))
    }

    fn count(self) -> u64 {
        (self.0 as u32).into()
    }
}

impl Ord for Boundary {
    fn cmp(&self, other: &Self) -> Ordering {
        self.place().cmp(&other.place())
    }
}

impl PartialOrd for Boundary {
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}
