//! How far ranks may run ahead of the slowest.

use super::account::{Account, worst};
use ebbtide_ir::{Inst, Op, Sweeps};
use ebbtide_schedule::Schedule;
use serde::{Deserialize, Serialize};

const WIDEST: u32 = 16;
/// A wider first pass takes memory from the snapshots. It may multiply the repeats by this much.
const WIDTH_WORTH: f64 = 1.03;

/// Each is a count of steps, and at most the one before it.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Windows {
    /// How many steps may await their lagging blocks. It depends on the program alone, since it
    /// decides which of two failures is reported.
    pub lag: u32,
    /// How many steps can be under way at once in the first pass.
    pub first: u32,
    /// The same in the reverse pass.
    pub reverse: u32,
}

impl Windows {
    /// As many steps as fit in the memory of about two states. Lagging costs far less, and may go
    /// on for as long as it adds a hundredth to a snapshot.
    pub(super) fn narrow(accounts: &[Account]) -> Self {
        let most = |of: fn(&Account) -> f64| accounts.iter().map(of).fold(0.0, f64::max);
        let (state, deferred) = (most(Account::state_bytes), most(Account::deferred_bytes));
        let room = (2.0 * state).max(256.0 * 1024.0);
        let steps = ((room / (most(Account::step_bytes) + deferred)) as u32).clamp(2, WIDEST);
        let more = state / 100.0 / (deferred + most(Account::lagging_sum_bytes));
        Self { lag: steps.saturating_add(more as u32).min(WIDEST), first: steps, reverse: steps }
    }

    /// Wider first passes, the widest first. A network's delays are a larger part of their short
    /// steps, and they can use the memory that the reverse pass will need for adjoints.
    pub(super) fn wider(self) -> impl Iterator<Item = Self> {
        let less = [12, 8].into_iter().filter(move |&steps| steps < self.lag);
        let widths = std::iter::once(self.lag).chain(less).filter(move |&steps| steps > self.first);
        widths.map(move |first| Self { first, ..self })
    }
}

/// Whether a wider window costs these schedules little enough.
pub(super) fn affords(narrow: &[Schedule], wide: &[Schedule]) -> bool {
    narrow.iter().zip(wide).all(|(narrow, wide)| {
        wide.repeats() as f64 <= WIDTH_WORTH * narrow.repeats() as f64
            && wide.disk.states <= narrow.disk.states
    })
}

/// Whether no step of a loop waits for a sum in the first pass.
pub(super) fn sums_lag(ranks: &[Sweeps]) -> bool {
    let finishes = |inst: &Inst| f64::from(matches!(inst.op, Op::FinishSum { .. }));
    let mut loops = ranks.iter().flat_map(|rank| &rank.phases).filter(|p| p.steps.is_some());
    loops.all(|phase| worst(&phase.first, false, &finishes) == 0.0)
}
