//! The leader's two kinds of time.
//!
//! A [`Stamp`] goes on from the ledger's by the leader's monotonic clock, so no wall clock can age
//! anything. Wall clocks only say what date a stamp has, which is shown to people and decides nothing.

use super::Controller;
use super::ledger::{Boot, Ledger, NodeId, Stamp};
use ebbtide_protocol::timeouts::JUMP_DOUBTED;
use std::collections::BTreeMap;
use std::time::Duration;
use tokio::time::Instant;

/// Sound clocks, heard over a network, differ by less.
const TOLERANCE_US: u64 = 2_000_000;
/// Among so many clocks, a wrong one is outvoted.
const WITNESSES: usize = 3;

#[derive(Clone, Copy)]
pub struct Time {
    pub stamp: Stamp,
    /// The microseconds by which the date is ahead of the stamp.
    pub offset: i64,
}

/// Lasts for one term.
#[derive(Default)]
pub struct Clock {
    start: Option<(Stamp, Instant)>,
    offset: Option<i64>,
    ahead_since: Option<Instant>,
    /// What each node's wall clock said, and when that was heard.
    heard: BTreeMap<Boot, (Duration, Instant)>,
}

impl Clock {
    pub fn hear(&mut self, boot: Boot, wall_clock: Duration) {
        self.heard.insert(boot, (wall_clock, Instant::now()));
    }

    fn read(&mut self, ledger: &Ledger, me: NodeId, wall_clock: Duration) -> Time {
        // A new ledger starts at the date, which is past every stamp of one that was lost.
        let first = if ledger.stamp == 0 { wall_clock.as_micros() as Stamp } else { ledger.stamp };
        // One that has taken in another goes on from the later of the two.
        let reached = self.start.map(|(start, at)| start + at.elapsed().as_micros() as Stamp);
        if reached.is_some_and(|reached| ledger.stamp > reached + TOLERANCE_US) {
            (self.start, self.offset) = (None, None);
        }
        let (start, started) = *self.start.get_or_insert((first, Instant::now()));
        let stamp = start + started.elapsed().as_micros() as Stamp;

        let offset_of = |date: Duration| date.as_micros() as i64 - stamp as i64;
        let others = ledger.up().filter(|m| m.id != me).filter_map(|m| self.heard.get(&m.boot));
        let mut dates: Vec<_> = others.map(|&(date, heard)| date + heard.elapsed()).collect();
        dates.push(wall_clock);
        let middle = (dates.len() - 1) / 2;
        let median = offset_of(*dates.select_nth_unstable(middle).1);

        let offset = self.offset.get_or_insert(offset_of(wall_clock));
        let differs = median.abs_diff(*offset) > TOLERANCE_US;
        let is_doubted = differs
            && median > *offset
            && dates.len() < WITNESSES
            && self.ahead_since.get_or_insert_with(Instant::now).elapsed() < JUMP_DOUBTED;
        if !is_doubted {
            self.ahead_since = None;
            *offset = if differs { median } else { *offset };
        }
        Time { stamp, offset: *offset }
    }
}

impl Controller {
    /// Only for a leader whose ledger is up to date.
    pub(super) fn time(&self, ledger: &Ledger) -> Time {
        self.soft_state.lock().unwrap().clock.read(ledger, self.log.id(), self.node.wall_clock())
    }
}
