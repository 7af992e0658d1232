//! The second level of a schedule: states on local disk, at even intervals.
//!
//! They cut the start of a loop into stretches. Each is loaded when the reversal comes to it, and
//! then has the memory to itself. The rest of the loop has its snapshots from the first pass.

use crate::binomial::least;
use crate::{Phase, Schedule};
use serde::{Deserialize, Serialize};
use std::ops::Range;

/// The first pass writes states `period`, `2 * period` and so on. One period after the last of
/// them, it starts to store states in memory.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct DiskLevel {
    pub states: u64,
    pub period: u64,
}

/// What the disks offer. Costs are in the unit of [`Phase::step_cost`].
#[derive(Clone, Copy, Debug, Default)]
pub struct DiskLimits {
    /// For each rank, and for all together.
    pub rank_bytes: u64,
    pub machine_bytes: u64,
    pub least_period: u64,
    /// Of writing a byte and reading it back, and of using the disk at all.
    pub byte_cost: f64,
    pub fixed_cost: f64,
    pub behind: Option<Behind>,
}

/// For states that are written behind the steps, and read ahead of them.
#[derive(Clone, Copy, Debug)]
pub struct Behind {
    /// Of copying a byte to the system and back.
    pub copy_cost: f64,
    /// The part of a state's room that is written. The rest is there in case its cells move.
    pub filled: f64,
    /// What the system takes at once, however slow the disks.
    pub cached_bytes: u64,
    /// If repeats run beside the reversal, the steps of a reversed batch.
    pub reversed_steps: Option<u64>,
    /// If stretches may be [halved](Schedule::halves), how many states' numbers fit in one snapshot.
    pub hollow_states: u64,
}

/// What all the ranks can do with a loop's disk level, once the first pass is over.
#[derive(Clone, Copy, Debug, Default)]
pub struct Holding {
    /// The [groups](DiskLevel::group) that they have written.
    pub groups: u64,
    /// Whether they have the room to write the others.
    pub can_write: bool,
}

impl DiskLevel {
    /// The steps that come before the first state in memory.
    pub(crate) fn steps(self) -> u64 {
        (self.states + 1) * self.period
    }

    /// Which of the states on disk this is, from 0.
    pub fn position(self, state: u64) -> Option<u64> {
        let position = state.checked_div(self.period)?.checked_sub(1)?;
        (state.is_multiple_of(self.period) && position < self.states).then_some(position)
    }

    /// The states on disk in a range, in order.
    pub(crate) fn within(self, states: Range<u64>) -> impl DoubleEndedIterator<Item = u64> {
        let multiple = |state: u64| state.div_ceil(self.period.max(1)).clamp(1, self.states + 1);
        (multiple(states.start)..multiple(states.end)).map(move |n| n * self.period)
    }

    /// The states on disk are in 64 groups, which are lost or held whole. This is one's bit.
    pub fn group(self, position: u64) -> u64 {
        1 << (position * 64 / self.states)
    }
}

impl Schedule {
    /// The repeats of steps of which only the first state is at hand.
    pub(crate) fn repeats_in_stretch(steps: u64, snapshots: u64) -> u64 {
        Self { stored: 0, ..Self::alone(steps, snapshots) }.repeats()
    }

    /// The repeats of a schedule that has a disk level.
    pub(crate) fn repeats_from_disk(self) -> u64 {
        let Self { steps, snapshots, stored, disk, .. } = self;
        let stretch = |snapshots| match self.halves_stretch(disk.period, snapshots) {
            true => disk.period - 1,
            false => Self::repeats_in_stretch(disk.period, snapshots),
        };
        let rest = Self { stored: stored - 1, ..Self::alone(steps - disk.steps(), snapshots - 1) };
        let loaded = disk.states.saturating_mul(stretch(snapshots - 1));
        stretch(snapshots).saturating_add(loaded).saturating_add(rest.repeats())
    }

    /// The same with up to `states` on disk, if they save any steps.
    pub fn with_disk(self, states: u64, least_period: u64) -> Self {
        let least_period = least_period.max(1);
        let states = states.min((self.steps.saturating_sub(1) / least_period).saturating_sub(1));
        if states == 0 || self.snapshots < 2 || self.stored == 0 {
            return self;
        }
        // The repeats fall with the period, and then rise.
        let with = |period| Self { disk: DiskLevel { states, period }, ..self };
        let rises = |period| with(period + 1).repeats() >= with(period).repeats();
        let best = with(least(least_period, (self.steps - 1) / (states + 1), rises));
        if best.repeats() < self.repeats() { best } else { self }
    }
}

/// Adds disk levels to schedules, with one interval for all the loops.
pub(crate) struct Disks<'a> {
    pub phases: &'a [Phase],
    pub limits: DiskLimits,
    /// A state of each phase: on the rank where it is largest, and on all together.
    pub state_bytes: Vec<[u64; 2]>,
}

impl Disks<'_> {
    /// The schedules with all that fits on disk, and then with less and less.
    pub fn choices<'a>(&'a self, plan: &'a [Schedule]) -> impl Iterator<Item = Vec<Schedule>> + 'a {
        let DiskLimits { rank_bytes, machine_bytes, least_period, .. } = self.limits;
        let longest = plan.iter().map(|schedule| schedule.steps).max().unwrap_or(0);
        let fits = |interval: u64| {
            [rank_bytes, machine_bytes].iter().enumerate().all(|(holder, &room)| {
                let each = plan.iter().zip(&self.state_bytes);
                let each =
                    each.map(|(s, bytes)| (s.steps / interval).saturating_mul(bytes[holder]));
                each.fold(0, u64::saturating_add) <= room
            })
        };
        let shortest = least(least_period.clamp(1, longest + 1), longest + 1, fits);
        let longer = |interval: &u64| Some(interval + interval.div_ceil(16));
        let intervals = std::iter::successors(Some(shortest), longer);
        intervals.take_while(move |&interval| interval <= longest).map(move |interval| {
            plan.iter().map(|s| s.with_disk(s.steps / interval, least_period)).collect()
        })
    }

    /// If repeats run beside the reversal: stretches that are all alike, and are each repeated once.
    /// They are whole reversed batches long, and leave room to read the next one's state early.
    pub fn even(&self, plan: &[Schedule]) -> Option<Vec<Schedule>> {
        let Behind { reversed_steps, hollow_states, .. } = self.limits.behind?;
        let batch = reversed_steps?;
        let even = |&own: &Schedule| {
            let halved = 2 * own.snapshots.saturating_sub(3).min(hollow_states);
            let most = halved.max(own.snapshots - 1);
            let period = most / batch * batch;
            let states = own.steps.saturating_sub(1).checked_div(period)?.saturating_sub(1);
            let is_of_use = states > 0 && own.stored > 0 && own.repeats() > 0;
            let (disk, halves) = (DiskLevel { states, period }, period > own.snapshots);
            is_of_use.then_some(Schedule { disk, halves, ..own })
        };
        let plan = Vec::from_iter(plan.iter().map(|own| even(own).unwrap_or(*own)));
        let rooms = [self.limits.rank_bytes, self.limits.machine_bytes];
        let fits = (0..2).all(|holder| self.bytes(&plan, holder) <= rooms[holder] as f64);
        (fits && self.waiting(&plan) == 0.0).then_some(plan)
    }

    fn bytes(&self, plan: &[Schedule], holder: usize) -> f64 {
        let each = plan.iter().zip(&self.state_bytes);
        each.map(|(s, bytes)| s.disk.states as f64 * bytes[holder] as f64).sum()
    }

    /// For the disks. Reading ahead has all the reversal's time, so only writing behind can lack any.
    fn waiting(&self, plan: &[Schedule]) -> f64 {
        let (bytes, DiskLimits { byte_cost, behind, .. }) = (self.bytes(plan, 1), self.limits);
        let Some(Behind { cached_bytes, filled, .. }) = behind else { return bytes * byte_cost };
        let each = plan.iter().zip(self.phases);
        let steps: f64 = each.map(|(s, phase)| s.disk.steps() as f64 * phase.step_cost).sum();
        ((filled * bytes - cached_bytes as f64) * byte_cost / 2.0 - steps).max(0.0)
    }

    /// Of the repeats and the disk together.
    pub fn cost(&self, plan: &[Schedule]) -> f64 {
        let bytes = self.bytes(plan, 1);
        let copies = self.limits.behind.map_or(0.0, |it| it.filled * bytes * it.copy_cost);
        let fixed = if bytes > 0.0 { self.limits.fixed_cost } else { 0.0 };
        crate::planner::cost(self.phases, plan) + fixed + copies + self.waiting(plan)
    }
}
