//! The arithmetic of binomial checkpointing.
//!
//! With `s` snapshots, the first state among them, and no step run more than `r` times, at most
//! `C(s + r, r)` steps can be reversed. A sweep drops snapshots that cut its steps into stretches,
//! each with one snapshot fewer to use than the stretch before. A schedule repeats the fewest
//! steps when every stretch's length lies between the bounds for the same two values of `r`.

use crate::DiskLevel;
use serde::{Deserialize, Serialize};

/// The longest loop that can be planned. The arithmetic relies on it.
pub const MOST_STEPS: u64 = 1 << 40;

/// How one loop is reversed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Schedule {
    /// The greatest number of steps.
    pub steps: u64,
    /// How many states may be stored while the loop is reversed. That counts its first state, but
    /// not the two on either side of the step that is being reversed. At least 1.
    pub snapshots: u64,
    /// How many states the first pass stores besides the first and the last. At most `snapshots`,
    /// and fewer when later phases need the room.
    pub stored: u64,
    /// With any states on disk, `snapshots` is at least 2 and `stored` at least 1.
    pub disk: DiskLevel,
    /// Whether repeating and reversing should take turns seldom, as when steps run several at once.
    /// That repeats no more steps, if the loop runs them all.
    pub long_runs: bool,
    /// Whether a stretch that is too long for the snapshots may store only every second state. The
    /// others are made again inside their reversed steps, which [`repeats`](Self::repeats) leaves out.
    pub halves: bool,
}

impl Schedule {
    /// The schedule of a loop that has the memory to itself.
    pub fn alone(steps: u64, snapshots: u64) -> Self {
        let (disk, long_runs, halves) = Default::default();
        Self { steps, snapshots, stored: snapshots, disk, long_runs, halves }
    }

    /// Whether it does so for a stretch that has so many snapshots. One of them is left for the
    /// numbers of the other states.
    pub(crate) fn halves_stretch(self, steps: u64, snapshots: u64) -> bool {
        self.halves && steps > snapshots + 1 && steps.div_ceil(2) < snapshots
    }

    /// The steps that run again after the first pass.
    pub fn repeats(self) -> u64 {
        let Self { steps, snapshots, stored, disk, .. } = self.trimmed();
        if steps <= 1 {
            return 0;
        } else if disk.states > 0 {
            return self.repeats_from_disk();
        }
        // Sums the steps beyond `reach(r)` over all `r` from 1 that fall short.
        let short = self.trimmed().runs() - 1;
        let sum = |s: u64| beta(s, short).expect("it is below `steps` times `snapshots`") - 1;
        let reached = sum(snapshots + 1) - sum(snapshots - stored);
        u64::try_from(u128::from(short) * u128::from(steps) - reached).unwrap_or(u64::MAX)
    }

    /// The most steps that are repeated for each that has run, wherever the loop stops. No
    /// stretch is repeated more than the longest that the first could be.
    pub fn steepest(self) -> f64 {
        let Self { steps, snapshots, stored, disk, .. } = self.trimmed();
        let of_stretch = |steps: u64, snapshots: u64| {
            Self::repeats_in_stretch(steps, snapshots) as f64 / steps as f64
        };
        let whole = self.repeats() as f64 / steps.max(1) as f64;
        whole.max(if disk.states > 0 {
            let rest =
                Self { stored: stored - 1, ..Self::alone(steps - disk.steps(), snapshots - 1) };
            of_stretch(disk.period, snapshots - 1).max(rest.steepest())
        } else if steps > 1 && stored > 0 {
            of_stretch(reach(snapshots, snapshots, self.trimmed().runs() - 1).min(steps), snapshots)
        } else {
            0.0
        })
    }

    /// The length of a sweep's first stretch. `steps` is at least 2, and `stored` at least 1.
    ///
    /// Among the optimal lengths, this one leaves the fewest states to be stored. The others are
    /// made just before they are reversed, and so never leave the cache. For `long_runs` it is the
    /// longest instead.
    pub(crate) fn stride(self) -> u64 {
        let this @ Self { steps, snapshots, stored, .. } = self.trimmed();
        let runs = this.runs();
        if runs == 1 {
            return 1;
        }
        let rest =
            |fewer| snapshots.checked_sub(fewer).map_or(0, |s| reach(s, stored - 1, runs - 1));
        let wanted =
            steps.saturating_sub(rest(1)).saturating_sub(if self.long_runs { 0 } else { rest(2) });
        wanted.clamp(reach(snapshots, snapshots, runs - 2), reach(snapshots, snapshots, runs - 1))
    }

    fn trimmed(self) -> Self {
        let snapshots = self.snapshots.min(self.steps);
        Self { snapshots, stored: self.stored.min(snapshots), ..self }
    }

    /// The fewest states that the first pass can store, if no step is to run more than `runs` times.
    pub(crate) fn least_stored(self, runs: u64) -> u64 {
        least(0, self.stored, |stored| reach(self.snapshots, stored, runs) >= self.steps)
    }

    /// The most times that any step runs, the first pass included.
    pub(crate) fn runs(self) -> u64 {
        let enough = |runs| reach(self.snapshots, self.stored, runs) >= self.steps;
        let mut high = 1;
        while !enough(high) {
            high *= 2;
        }
        least(high / 2 + 1, high, enough)
    }
}

/// The least number in `low..=high` that passes a test which `high` passes.
pub(crate) fn least(mut low: u64, mut high: u64, passes: impl Fn(u64) -> bool) -> u64 {
    while low < high {
        let middle = low.midpoint(high);
        if passes(middle) { high = middle } else { low = middle + 1 }
    }
    high
}

/// The most steps that can be reversed, when the first sweep stores at most `stored` states.
fn reach(snapshots: u64, stored: u64, runs: u64) -> u64 {
    let Some(all) = beta(snapshots, runs) else { return u64::MAX };
    let unused = snapshots.checked_sub(stored + 1).and_then(|s| beta(s, runs)).unwrap_or(0);
    u64::try_from(all - unused).unwrap_or(u64::MAX)
}

/// `C(s + r, r)`, or `None` when that is so large that any reach passes [`MOST_STEPS`].
fn beta(s: u64, r: u64) -> Option<u128> {
    let (few, many) = (u128::from(s.min(r)), u128::from(s.max(r)));
    (1..=few).try_fold(1u128, |product, i| Some(product.checked_mul(many + i)? / i))
}
