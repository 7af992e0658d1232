//! Sharing memory among a job's loops. What a loop stores in the first pass is memory that later
//! loops cannot use.

use crate::binomial::least;
use crate::planner::cost;
use crate::{Need, Phase, Schedule};

/// Trying another share for one loop replans them all. So the loops whose shares are refined,
/// times all the loops, come to about this at most.
const REFINING_EFFORT: usize = 256;

/// How many states a loop should store, given its schedule that stores the most.
type Wish<'a> = &'a dyn Fn(usize, Schedule) -> u64;

/// A rank's needs in each phase, or those of all the ranks together.
pub(crate) struct Holder<'a> {
    needs: &'a [Need],
    /// By phase, the most that is needed beside the stored states, from its first pass on.
    onward: Vec<u64>,
}

impl<'a> Holder<'a> {
    pub fn new(needs: &'a [Need]) -> Self {
        let onward = needs.iter().rev().scan(0, |later: &mut u64, need| {
            let own = need.first.max(*later);
            *later = own.max(need.reverse);
            Some(own)
        });
        let mut onward: Vec<u64> = onward.collect();
        onward.reverse();
        Self { needs, onward }
    }
}

pub(crate) struct Sharing<'a> {
    pub phases: &'a [Phase],
    /// Each with the bytes that it must fit in. The last is all the ranks together.
    pub holders: Vec<(&'a Holder<'a>, u64)>,
}

impl Sharing<'_> {
    pub fn fits(&self) -> bool {
        self.grant(|_, _| 0).is_some()
    }

    /// The last loop takes all that it can, and the others what is best for the whole job.
    pub fn cheapest(&self) -> Option<Vec<Schedule>> {
        let loops: Vec<usize> = (0..self.phases.len()).filter(|&p| self.storable(p) > 0).collect();
        let grant = |wish: Wish| {
            self.grant(|p, most| if loops.last() == Some(&p) { u64::MAX } else { wish(p, most) })
        };
        let bare = grant(&|_, _| 0)?;
        if loops.len() < 2 {
            return Some(bare);
        }
        let even = self.even(&loops, |runs| grant(&|p, most| most.least_stored(runs(p))))?;
        let spent = |p: usize| even[p].repeats() as f64 * self.phases[p].step_cost;
        let mut dearest = loops[..loops.len() - 1].to_vec();
        dearest.sort_by(|&p, &q| spent(q).total_cmp(&spent(p)));
        dearest.truncate(REFINING_EFFORT.div_ceil(loops.len()));
        dearest.sort();
        // Refining ends in a local optimum, and neither start always leads to the better one.
        let plans = [bare, even].map(|plan| self.refined(plan, &dearest, grant));
        plans.into_iter().min_by(|a, b| cost(self.phases, a).total_cmp(&cost(self.phases, b)))
    }

    /// Improves these loops' shares one at a time, for as long as that gains anything.
    fn refined(
        &self,
        mut best: Vec<Schedule>,
        loops: &[usize],
        grant: impl Fn(Wish) -> Option<Vec<Schedule>>,
    ) -> Vec<Schedule> {
        let mut least = cost(self.phases, &best);
        loop {
            let before = least;
            for &p in loops {
                let (most, now) = (self.storable(p), best[p].stored);
                let moves = (0..=most.ilog2() + 1).map(|power| 1 << power);
                for wish in moves.flat_map(|by: u64| [now + by, now.saturating_sub(by)]) {
                    if let Some(plan) = grant(&|q, _| if q == p { wish } else { best[q].stored })
                        && let new = cost(self.phases, &plan)
                        && new < least
                    {
                        (best, least) = (plan, new);
                    }
                }
            }
            if least == before {
                return best;
            }
        }
    }

    /// As in one long loop, all steps run about equally often. This finds the fewest runs that
    /// every loop can keep to, and one fewer for as many loops as can be, the dearest first.
    fn even(
        &self,
        loops: &[usize],
        keeping_to: impl Fn(&dyn Fn(usize) -> u64) -> Option<Vec<Schedule>>,
    ) -> Option<Vec<Schedule>> {
        let (together, _) = self.holders.last()?;
        let worth = |p: usize| self.phases[p].step_cost / together.needs[p].snapshot.max(1) as f64;
        let mut order = loops.to_vec();
        order.sort_by(|&p, &q| worth(p).total_cmp(&worth(q)));
        // A loop that needs more runs even with the memory to itself must not hold back the others.
        let (whole, mut places) = (self.bytes(), vec![(0, 1); self.phases.len()]);
        for (place, &p) in (0..).zip(&order) {
            places[p] = (place, self.most(p, &whole)?.runs());
        }
        // Each step of `ease` allows one more loop one more run.
        let count = loops.len() as u64;
        let runs =
            |ease: u64, p: usize| (1 + (ease + count - 1 - places[p].0) / count).max(places[p].1);
        let plan = |ease| keeping_to(&|p| runs(ease, p));
        let is_kept = |ease| {
            plan(ease).is_some_and(|plan| loops.iter().all(|&p| plan[p].runs() <= runs(ease, p)))
        };
        let mut enough = count;
        while !is_kept(enough) {
            enough *= 2;
        }
        plan(least(0, enough, is_kept))
    }

    fn storable(&self, p: usize) -> u64 {
        if self.phases[p].reversed { self.phases[p].steps.saturating_sub(1) } else { 0 }
    }

    fn bytes(&self) -> Vec<u64> {
        self.holders.iter().map(|&(_, bytes)| bytes).collect()
    }

    /// A phase's schedule that stores the most, when the holders have so much `left`.
    fn most(&self, p: usize, left: &[u64]) -> Option<Schedule> {
        let (mut snapshots, mut stored) = (self.storable(p).max(1), self.storable(p));
        for ((Holder { needs, onward }, _), &left) in self.holders.iter().zip(left) {
            let fit = |held: u64| Some(left.checked_sub(held)? / needs[p].snapshot.max(1));
            stored = stored.min(fit(onward[p])?);
            snapshots = snapshots.min(fit(needs[p].reverse)?.saturating_add(1));
        }
        let steps = if self.phases[p].reversed { self.phases[p].steps } else { 0 };
        Some(Schedule { stored: stored.min(snapshots), ..Schedule::alone(steps, snapshots) })
    }

    /// The schedules that store as nearly what is wished as memory allows, if any fit.
    fn grant(&self, wish: impl Fn(usize, Schedule) -> u64) -> Option<Vec<Schedule>> {
        let mut left = self.bytes();
        let schedule = |p| {
            let most = self.most(p, &left)?;
            let stored = if most.stored > 0 { most.stored.min(wish(p, most)) } else { 0 };
            for ((holder, _), left) in self.holders.iter().zip(&mut left) {
                *left -= stored * holder.needs[p].snapshot;
            }
            Some(Schedule { stored, ..most })
        };
        (0..self.phases.len()).map(schedule).collect()
    }
}
