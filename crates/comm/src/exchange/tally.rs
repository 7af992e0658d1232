//! What one worker knows of one turn, kept up by its ranks without a lock.

use super::Worker;
use ebbtide_ir::Rank;
use std::sync::Mutex;
use std::sync::atomic::{AtomicU32, AtomicU64, Ordering::SeqCst};

use crate::{Place, lock};

/// Three counts of ranks share a word, so that one addition both changes them and reads them all.
const FIELD_BITS: u32 = 21;
pub(super) const ENDED: u64 = 1;
pub(super) const BLOCKED: u64 = 1 << FIELD_BITS;
/// Blocked ranks that need the round to close.
pub(super) const DEMANDING: u64 = 1 << (2 * FIELD_BITS);

#[derive(Clone, Copy)]
pub(super) struct Counts(u64);

impl Counts {
    pub fn of(self, unit: u64) -> usize {
        (self.0 / unit % BLOCKED) as usize
    }

    pub fn still(self) -> usize {
        self.of(ENDED) + self.of(BLOCKED)
    }
}

/// How far a turn's rounds have come.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) struct Closure {
    /// The current round: all before it are closed.
    pub round: u32,
    /// The last round closed with no choice to make, so tests and probes answer no.
    pub refuses: bool,
}

#[derive(Default)]
#[repr(align(128))]
pub(super) struct Tally {
    counts: AtomicU64,
    closure: AtomicU64,
    /// Frames sent less frames received, each weighted by a hash of its link. Over all workers
    /// this comes to zero only if every link's two counts agree, bar a chance of 2^-64.
    balance: AtomicU64,
    pub open_sums: AtomicU32,
    /// The complement of the lowest rank that goes on, so that zero means none.
    goes_on: AtomicU32,
    /// The lowest rank that stops its loop.
    stops: Mutex<Option<Place>>,
}

impl Tally {
    pub fn counts(&self) -> Counts {
        Counts(self.counts.load(SeqCst))
    }

    pub fn add(&self, units: u64) -> Counts {
        Counts(self.counts.fetch_add(units, SeqCst) + units)
    }

    pub fn remove(&self, units: u64) {
        self.counts.fetch_sub(units, SeqCst);
    }

    pub fn closure(&self) -> Closure {
        let word = self.closure.load(SeqCst);
        Closure { round: (word >> 1) as u32, refuses: word & 1 == 1 }
    }

    pub fn close_round(&self, refuses: bool) {
        let round = u64::from(self.closure().round) + 1;
        self.closure.store(round << 1 | u64::from(refuses), SeqCst);
    }

    pub fn balance(&self) -> u64 {
        self.balance.load(SeqCst)
    }

    pub fn count_sent(&self, from: Worker, to: Worker) {
        self.balance.fetch_add(weight(from, to), SeqCst);
    }

    pub fn count_received(&self, from: Worker, to: Worker) {
        self.balance.fetch_sub(weight(from, to), SeqCst);
    }

    pub fn note_going_on(&self, rank: Rank) {
        if self.goes_on.load(SeqCst) < !rank.0 {
            self.goes_on.fetch_max(!rank.0, SeqCst);
        }
    }

    pub fn note_stopping(&self, place: Place) {
        let mut stops = lock(&self.stops);
        if stops.as_ref().is_none_or(|lowest| place.rank < lowest.rank) {
            *stops = Some(place);
        }
    }

    pub fn goes_on(&self) -> Option<Rank> {
        Some(self.goes_on.load(SeqCst)).filter(|word| *word != 0).map(|word| Rank(!word))
    }

    pub fn stops(&self) -> Option<Place> {
        lock(&self.stops).clone()
    }

    /// Makes a settled turn's tally ready for a later turn.
    pub fn clear(&self) {
        [&self.counts, &self.closure, &self.balance].iter().for_each(|word| word.store(0, SeqCst));
        self.goes_on.store(0, SeqCst);
        *lock(&self.stops) = None;
    }
}

fn weight(from: Worker, to: Worker) -> u64 {
    scramble(u64::from(from.0) << 32 | u64::from(to.0)) | 1
}

/// The output function of SplitMix64.
pub(crate) fn scramble(seed: u64) -> u64 {
    let mut bits = seed.wrapping_add(0x9e37_79b9_7f4a_7c15);
    bits = (bits ^ (bits >> 30)).wrapping_mul(0xbf58_476d_1ce4_e5b9);
    bits = (bits ^ (bits >> 27)).wrapping_mul(0x94d0_49bb_1331_11eb);
    bits ^ (bits >> 31)
}
