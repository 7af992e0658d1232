//! Choosing the cheapest schedules that fit in memory.

use crate::binomial::least;
use crate::disk::Disks;
use crate::sharing::{Holder, Sharing};
use crate::stops::steepest_together;
use crate::{DiskLimits, Refusal, Schedule};
use std::collections::BTreeMap;

/// Snapshots that take no more than this, on all the ranks together, cost nothing.
const FREE_BYTES: u64 = 16 << 20;

/// A time loop, or a stretch of one step.
#[derive(Clone, Copy, Debug)]
pub struct Phase {
    pub steps: u64,
    /// How many of the model's steps each of them stands for.
    pub stride: u64,
    pub reversed: bool,
    /// The test that may stop it early, if any. Loops that have the same one stop at the same step.
    pub test: Option<usize>,
    /// The cost of repeating one step, in any unit that all phases share.
    pub step_cost: f64,
}

/// The bytes that one rank holds in one phase.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Need {
    /// At most, during the first pass, apart from stored states.
    pub first: u64,
    /// At most, while the phase is reversed, apart from snapshots.
    pub reverse: u64,
    /// For each stored state.
    pub snapshot: u64,
}

#[derive(Clone, Copy, Debug)]
pub struct Limits {
    /// Each rank's budget, if it has one.
    pub rank_bytes: Option<u64>,
    /// The memory for all the ranks together.
    pub machine_bytes: u64,
    /// The most steps to repeat, for each step of the run.
    pub max_recompute: f64,
    /// The cost of using a byte for the first time, in the unit of [`Phase::step_cost`].
    pub byte_cost: f64,
    pub disk: DiskLimits,
    pub pool: Option<Pool>,
}

/// The first ranks also make a run that is none of their own work. For that they share as many
/// budgets as there are ranks.
#[derive(Clone, Copy, Debug)]
pub struct Pool {
    pub hosts: usize,
    /// What one rank can hold, whatever its budget. Some schedule must be quick enough in that.
    pub most_bytes: u64,
}

/// Gives each phase its schedule. `ranks` holds each rank's need in each phase.
pub fn plan(
    phases: &[Phase],
    ranks: &[Vec<Need>],
    limits: Limits,
) -> Result<Vec<Schedule>, Refusal> {
    let mut distinct: Vec<&[Need]> = ranks.iter().map(Vec::as_slice).collect();
    distinct.sort();
    distinct.dedup();
    let total = |p: usize, bytes: fn(Need) -> u64| {
        ranks.iter().fold(0u64, |sum, needs| sum.saturating_add(bytes(needs[p])))
    };
    let together: Vec<Need> = (0..phases.len())
        .map(|p| Need {
            first: total(p, |need| need.first),
            reverse: total(p, |need| need.reverse),
            snapshot: total(p, |need| need.snapshot),
        })
        .collect();
    let holders: Vec<_> = distinct.iter().map(|needs| Holder::new(needs)).collect();
    let all = Holder::new(&together);
    let hosts = &ranks[..limits.pool.map_or(0, |pool| pool.hosts)];
    let sharing = |rank_bytes: u64, machine_bytes: u64| {
        let budget = |needs: &&[Need]| match limits.pool {
            Some(pool) if hosts.iter().any(|host| host == needs) => {
                let budgets = 1 + ranks.len().div_ceil(hosts.len()) as u64;
                rank_bytes.saturating_mul(budgets).min(pool.most_bytes)
            }
            _ => rank_bytes,
        };
        let each = holders.iter().zip(distinct.iter().map(budget));
        Sharing { phases, holders: each.chain([(&all, machine_bytes)]).collect() }
    };
    let within = |rank_bytes, machine_bytes| sharing(rank_bytes, machine_bytes).cheapest();

    let recompute = |plan: &[Schedule]| recompute(phases, plan);
    let quick = |plan: &Vec<Schedule>| recompute(plan) <= limits.max_recompute;
    let largest = |p: usize| distinct.iter().map(|needs| needs[p].snapshot).max().unwrap_or(0);
    let state_bytes = (0..phases.len()).map(|p| [largest(p), together[p].snapshot]).collect();
    let disks = Disks { phases, limits: limits.disk, state_bytes };
    let fullest = |plan: &[Schedule]| disks.choices(plan).next().unwrap_or_else(|| plan.into());
    let can_be_quick = |plan: &Vec<Schedule>| quick(plan) || quick(&fullest(plan));
    let with_disks = |plan: Vec<Schedule>| {
        let pays = |even: &Vec<Schedule>| quick(even) && disks.cost(even) < disks.cost(&plan);
        if let Some(even) = disks.even(&plan).filter(pays) {
            return even;
        }
        let choices = std::iter::once(plan.clone()).chain(disks.choices(&plan)).filter(quick);
        choices.min_by(|a, b| disks.cost(a).total_cmp(&disks.cost(b))).expect("one is quick")
    };
    let rank_bytes = limits.rank_bytes.unwrap_or(u64::MAX);
    let found = within(rank_bytes, limits.machine_bytes);
    let enough = |rank_bytes, machine_bytes| within(rank_bytes, machine_bytes).filter(can_be_quick);
    if let Some(mut best) = found.clone().filter(can_be_quick) {
        // Fresh memory takes time too. Shrink it for as long as the repeats alone cost less.
        let bare = together.iter().map(|need| need.first.max(need.reverse)).max().unwrap_or(0);
        let free = bare.saturating_add(FREE_BYTES);
        let paid = |plan: &[Schedule]| peak_bytes(&together, plan).saturating_sub(free);
        let total = |plan: &[Schedule]| cost(phases, plan) + paid(plan) as f64 * limits.byte_cost;
        let mut last = paid(&best);
        while last > 0
            && let Some(plan) = within(rank_bytes, free + last - last.div_ceil(32)).filter(quick)
            && cost(phases, &plan) < total(&best)
        {
            last = paid(&plan);
            if total(&plan) < total(&best) {
                best = plan;
            }
        }
        return Ok(with_disks(best));
    }

    // Several loops may repeat more with more memory, since the sharing weighs steps by their cost.
    // The plan for the least that is enough then serves, so no budget above a named one is refused.
    let least_for_a_rank = || least(0, u64::MAX, |bytes| enough(bytes, u64::MAX).is_some());
    let of_a_rank = enough(rank_bytes, u64::MAX).map_or_else(least_for_a_rank, |_| rank_bytes);
    let of_machines = of_a_rank <= rank_bytes;
    let least_bytes = match of_machines {
        true => least(0, u64::MAX, |bytes| enough(of_a_rank, bytes).is_some()),
        false => of_a_rank,
    };
    if of_machines
        && least_bytes <= limits.machine_bytes
        && let Some(plan) = enough(of_a_rank, least_bytes)
    {
        return Ok(with_disks(plan));
    }
    let with =
        |bytes| if of_machines { sharing(rank_bytes, bytes) } else { sharing(bytes, u64::MAX) };
    Err(Refusal {
        of_machines,
        given_bytes: if of_machines { limits.machine_bytes } else { rank_bytes },
        least_bytes,
        least_at_all_bytes: least(0, u64::MAX, |bytes| with(bytes).fits()),
        max_recompute: limits.max_recompute,
        recompute: found.map(|plan| recompute(&fullest(&plan))),
        is_grouped: phases.iter().any(|phase| phase.stride > 1),
        is_compared: false,
    })
}

/// The steps that are repeated for each that runs, if loops stop where that is most.
fn recompute(phases: &[Phase], plan: &[Schedule]) -> f64 {
    let (mut repeats, mut steps, mut stopping) = (0.0, 0.0, BTreeMap::<_, Vec<_>>::new());
    // What comes between loops is a phase of one step, but no step of the run.
    for (phase, schedule) in phases.iter().zip(plan).filter(|(it, _)| it.steps * it.stride > 1) {
        let own = schedule.repeats() as f64 * phase.stride as f64;
        let most = (phase.steps * phase.stride) as f64;
        match phase.test {
            Some(test) => stopping.entry(test).or_default().push((phase, *schedule)),
            None => (repeats, steps) = (repeats + own, steps + most),
        }
    }
    let together = |loops: &Vec<(&Phase, Schedule)>| {
        let own = loops.iter().map(|(phase, it)| it.repeats() as f64 * phase.stride as f64);
        (steepest_together(loops), own.sum::<f64>())
    };
    let mut stopping = Vec::from_iter(stopping.values().map(together));
    stopping.sort_by(|a, b| b.0.total_cmp(&a.0));
    if steps == 0.0 {
        return stopping.first().map_or(0.0, |&(steepest, _)| steepest);
    }
    for (steepest, own) in stopping {
        if steepest > repeats / steps {
            (repeats, steps) = (repeats + own, steps + own / steepest);
        }
    }
    repeats / steps
}

/// The most that a rank with these needs holds under these schedules.
pub fn peak_bytes(needs: &[Need], schedules: &[Schedule]) -> u64 {
    peaks(needs, schedules).flatten().max().unwrap_or(0)
}

/// The same for each phase, in the first pass and in reverse.
pub fn peaks(needs: &[Need], schedules: &[Schedule]) -> impl Iterator<Item = [u64; 2]> {
    needs.iter().zip(schedules).scan(0, |earlier, (need, schedule)| {
        let reverse = *earlier + need.reverse + (schedule.snapshots - 1) * need.snapshot;
        *earlier += schedule.stored * need.snapshot;
        Some([*earlier + need.first, reverse])
    })
}

pub(crate) fn cost(phases: &[Phase], plan: &[Schedule]) -> f64 {
    let costs = phases.iter().zip(plan);
    costs.map(|(phase, schedule)| schedule.repeats() as f64 * phase.step_cost).sum()
}
