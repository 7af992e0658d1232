//! The schedule that all ranks follow, and what it costs.

use super::cost::{COPIED_BYTE, DISK_BYTE, StepCosts};
use super::{BlockPlan, Graph, Options, ResultSize, Summary, Windows};
use crate::{Boundary, Compared, Error, Inputs, Progress};
use ebbtide_blocks::Division;
use ebbtide_comm::{Pass, Step};
use ebbtide_ir::{RankCount, Run, ShapeText, Type};
use ebbtide_schedule::{Behind, Schedule, Size};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::fmt;
use std::ops::Range;
use std::sync::Arc;

/// The reverse pass that a schedule aims to stay within, in forward runs.
const REVERSE_AIM: f64 = 5.0;
/// The estimate of it is seldom low by more than this factor.
const ESTIMATE_ERROR: f64 = 1.25;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Plan {
    pub ranks: u32,
    /// If the ranks run as blocks. The bytes of a rank are then its share of them all.
    pub block: Option<BlockPlan>,
    /// If there are several.
    pub division: Option<Division>,
    /// What kept them from that, if it was asked for.
    pub obstacle: Option<Arc<str>>,
    /// The inputs that get gradients. Empty for a plain run.
    pub wrt: Vec<Arc<str>>,
    /// The greatest number of steps of all the time loops, as the model counts them.
    pub steps: u64,
    /// The most states that any loop stores, its first among them.
    pub snapshots: u64,
    /// The states that all the loops write to local disk, and the most that they take on all ranks.
    pub disk_snapshots: u64,
    pub disk_snapshot_bytes: u64,
    pub recomputed_steps: u64,
    /// The reverse pass with its recomputation, in forward runs, by a static cost model.
    pub reverse_estimate: f64,
    /// Whether that may be too long, and a plan with more memory would repeat fewer steps.
    pub wants_memory: bool,
    /// Each rank's budget, or with none given what the fullest rank takes.
    pub budget_bytes: u64,
    pub has_budget: bool,
    /// What the fullest rank will hold at most.
    pub rank_bytes: u64,
    /// What all the ranks together will hold at most.
    pub total_bytes: u64,
    pub result: ResultSize,
    pub phases: Vec<PhasePlan>,
    /// If the job also runs its reference, whose steps and memory all the figures then include.
    pub compared: Option<Compared>,
    pub windows: Windows,
    /// Whether no step of a loop waits for a sum in the first pass.
    pub sums_lag: bool,
    /// Whether what crosses between workers is kept on disk, for the steps that are repeated.
    pub keeps_payloads: bool,
    /// As in [`Options`].
    pub disk_bytes: Option<u64>,
    pub max_recompute: f64,
    pub inputs: BTreeMap<Arc<str>, Type>,
    pub outputs: BTreeMap<Arc<str>, Output>,
}

/// A time loop, or the stretch before, between or after loops, which has one step.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct PhasePlan {
    pub steps: u64,
    /// How many of the model's steps each of these stands for.
    pub stride: u64,
    pub is_loop: bool,
    /// It has no steps if the phase is not reversed.
    pub schedule: Schedule,
    /// The number of its first step over the whole run. At least one is left spare after its last.
    pub offset: u64,
    /// How many snapshots' memory it takes to repeat a step, on any rank.
    pub(crate) repeat_room: u64,
    /// Whether a repeated step starts a sum on any rank.
    pub(crate) repeats_sums: bool,
    /// For all the ranks together.
    pub(crate) costs: StepCosts,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Output {
    pub shape: Arc<[usize]>,
    /// Whether it is written in a time loop, and so has a row for each step that wrote it.
    pub has_rows: bool,
}

impl PhasePlan {
    pub(crate) fn step(&self, n: u64, pass: Pass) -> Step {
        Step { number: self.offset + n, in_loop: self.is_loop.then_some(n * self.stride), pass }
    }

    /// The cost of the first pass, of the repeats, and of the reversal.
    pub(super) fn work(&self, costs: &StepCosts) -> [f64; 3] {
        [
            costs.first * self.steps as f64,
            costs.again * self.schedule.repeats() as f64,
            costs.reverse * self.schedule.steps as f64,
        ]
    }
}

impl Summary {
    /// The estimated nanoseconds of each of a rank's phases.
    pub fn phase_work(&self, phases: &[PhasePlan], rank: usize) -> impl Iterator<Item = f64> {
        let each = phases.iter().zip(&self.costs[self.members[rank].class as usize]);
        each.map(|(phase, costs)| phase.work(costs).iter().sum())
    }
}

impl Plan {
    pub(super) fn new(
        summary: &Summary,
        phases: Vec<PhasePlan>,
        windows: Windows,
        keeps_payloads: bool,
        options: &Options,
        graph: &Graph,
    ) -> Self {
        let loops = || phases.iter().filter(|phase| phase.is_loop);
        let reversed = loops().map(|phase| phase.schedule).filter(|schedule| schedule.steps > 0);
        let [first, again, reverse] = work(&phases);
        let bytes = || graph.ranks.iter().map(|load| load.bytes);
        let rank_bytes = bytes().max().unwrap_or(0);
        Self {
            ranks: graph.ranks.len() as u32,
            block: None,
            division: None,
            obstacle: summary.obstacle.clone(),
            wrt: summary.wrt.clone(),
            steps: loops().map(|phase| phase.steps * phase.stride).sum(),
            snapshots: reversed.map(|schedule| schedule.snapshots).max().unwrap_or(0),
            disk_snapshots: loops().map(|phase| phase.schedule.disk.states).sum(),
            disk_snapshot_bytes: 0,
            recomputed_steps: loops().map(|phase| phase.schedule.repeats() * phase.stride).sum(),
            reverse_estimate: (again + reverse) / first,
            wants_memory: false,
            budget_bytes: options.rank_bytes.unwrap_or(rank_bytes),
            has_budget: options.rank_bytes.is_some(),
            rank_bytes,
            total_bytes: bytes().sum(),
            result: summary.result.clone(),
            compared: summary.compared.clone(),
            windows,
            sums_lag: summary.sums_lag,
            keeps_payloads,
            disk_bytes: options.disk_bytes,
            max_recompute: options.max_recompute,
            inputs: summary.inputs.clone(),
            outputs: summary.outputs.clone(),
            phases,
        }
    }

    /// How many [`Piece`](super::Piece)s the job has. A block is one.
    pub fn pieces(&self) -> u32 {
        self.block.map_or(self.ranks, |block| block.count)
    }

    /// What a worker with so many ranks may keep on disk.
    pub(crate) fn disk_cap(&self, ranks: usize) -> Option<u64> {
        self.disk_bytes.map(|each| each.saturating_mul(ranks as u64))
    }

    pub(super) fn repeats_a_step(&self) -> f64 {
        self.recomputed_steps as f64 / self.steps.max(1) as f64
    }

    pub(super) fn may_miss_aim(&self) -> bool {
        self.reverse_estimate * ESTIMATE_ERROR > REVERSE_AIM
    }

    /// The reverse pass reads them back, which is half of what the disk costs unless it reads ahead.
    pub(super) fn set_disk_snapshot_bytes(&mut self, bytes: u64, behind: Option<Behind>) {
        self.disk_snapshot_bytes = bytes;
        let each = behind.map_or(DISK_BYTE / 2.0, |behind| behind.filled * COPIED_BYTE);
        self.reverse_estimate += bytes as f64 * each / work(&self.phases)[0];
    }

    /// Refuses inputs that are missing, or not of the shapes that the model was traced for.
    pub fn check_inputs(&self, inputs: &Inputs) -> Result<(), Error> {
        self.inputs.iter().try_for_each(|(name, ty)| match inputs.get(name) {
            None if ebbtide_ir::adjoint_output(name).is_some() => Ok(()),
            None => Err(Error::Invalid(format!("the input `{name}` is missing"))),
            Some(input) if input.shape != *ty.shape => Err(Error::Invalid(format!(
                "the input `{name}` has shape {}, but the model was traced for {}",
                ShapeText(&input.shape),
                ShapeText(&ty.shape)
            ))),
            Some(_) => Ok(()),
        })
    }

    /// What a rank's snapshots take on disk, given the size of one in each phase.
    pub(crate) fn shelf_bytes(&self, snapshot_bytes: impl Iterator<Item = u64>) -> u64 {
        let each = self.phases.iter().zip(snapshot_bytes);
        each.map(|(phase, bytes)| phase.schedule.disk.states * bytes).sum()
    }

    /// What the snapshots of a rank's first pass take in memory, given the same.
    pub(crate) fn stored_bytes(&self, snapshot_bytes: &[u64]) -> u64 {
        let each = self.phases.iter().zip(snapshot_bytes);
        each.map(|(phase, bytes)| phase.schedule.stored.saturating_sub(1) * bytes).sum()
    }

    /// The steps, numbered over the whole run, from the first reversed loop to the last.
    pub(crate) fn reversed_steps(&self) -> Range<u64> {
        let loops = self.phases.iter().filter(|phase| phase.is_loop && phase.schedule.steps > 0);
        let steps = loops.map(|phase| phase.offset..phase.offset + phase.steps);
        steps.reduce(|first, last| first.start..last.end).unwrap_or_default()
    }

    /// The later run that a step belongs to, as numbered over the whole job, unless it is the job's own.
    pub(crate) fn run_of(&self, step: u64) -> Option<Run> {
        let mut runs = self.compared.as_ref()?.runs.iter();
        runs.rfind(|&&(_, phase)| step >= self.phases[phase].offset).map(|&(run, _)| run)
    }

    /// What the model calls an input that any of the job's runs reads.
    pub(crate) fn original<'a>(&'a self, input: &'a str) -> &'a str {
        self.compared.as_ref().map_or(input, |compared| compared.aliases.original(input))
    }

    /// Whether a step is there only for the comparison.
    pub(crate) fn is_reference(&self, step: u64) -> bool {
        self.run_of(step).is_some()
    }

    /// Boundaries of one stage have the same [`Part::Fixed`](crate::Part::Fixed).
    pub fn stage(&self, boundary: Boundary) -> usize {
        let phase = self.phases.partition_point(|phase| phase.offset <= boundary.step());
        2 * phase + usize::from(boundary.is_reverse())
    }

    pub fn phase_at(&self, boundary: Boundary) -> usize {
        self.stage(boundary) / 2 - 1
    }

    /// How far a job has come at a boundary, if its loops run to their ends.
    pub fn progress_at(&self, boundary: Boundary) -> Progress {
        let before =
            |phase: &PhasePlan, step: u64| step.saturating_sub(phase.offset).min(phase.steps);
        let loops = || self.phases.iter().filter(|phase| phase.is_loop);
        if !boundary.is_reverse() {
            return self.progress([
                loops().map(|phase| before(phase, boundary.step()) * phase.stride).sum(),
                0,
                0,
            ]);
        }
        let after = |phase: &PhasePlan| {
            phase.schedule.steps.saturating_sub(before(phase, boundary.step() + 1)) * phase.stride
        };
        self.progress([self.steps, 0, loops().map(after).sum()])
    }

    /// After so many first, repeated and reversed steps.
    pub(crate) fn progress(
        &self,
        [forward_steps, recomputed_steps, reversed_steps]: [u64; 3],
    ) -> Progress {
        let loops = self.phases.iter().filter(|phase| phase.is_loop);
        let part = |done: u64, all: u64| done as f64 / all.max(1) as f64;
        let reversed =
            part(reversed_steps, loops.map(|phase| phase.schedule.steps * phase.stride).sum());
        // Repeats go by the reversal, since a resumed job makes more of them than were planned.
        let [first, again, reverse] = work(&self.phases);
        let done = first * part(forward_steps, self.steps) + (again + reverse) * reversed;
        let fraction = done / (first + again + reverse);
        Progress { forward_steps, recomputed_steps, reversed_steps, fraction, busy_s: 0.0 }
    }
}

fn work(phases: &[PhasePlan]) -> [f64; 3] {
    std::array::from_fn(|kind| phases.iter().map(|phase| phase.work(&phase.costs)[kind]).sum())
}

impl fmt::Display for Plan {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let Self { ranks, steps, recomputed_steps, reverse_estimate, .. } = *self;
        let [fullest, budget, total] =
            [self.rank_bytes, self.budget_bytes, self.total_bytes].map(Size);
        writeln!(f, "ranks       {ranks}")?;
        match (self.block, &self.obstacle) {
            (Some(block), _) => writeln!(f, "blocks      {block}")?,
            (None, Some(obstacle)) => writeln!(f, "blocks      none: {obstacle}")?,
            (None, None) => {}
        }
        writeln!(f, "steps       {steps}")?;
        if let Some(compared) = &self.compared {
            let count = RankCount(compared.ranks as usize);
            writeln!(f, "compared    with a run on {count}, which these figures include")?;
        }
        let whose = match self.block {
            Some(_) => "as each rank's share",
            None if self.compared.is_some() && self.rank_bytes > self.budget_bytes => {
                "on the fullest rank, which has the others' budgets for that run"
            }
            None => "on the fullest rank",
        };
        writeln!(f, "memory      {fullest} of {budget} {whose}, {total} in all")?;
        let ResultSize { least_bytes, most_bytes, saving_bytes, .. } = self.result;
        write!(f, "result      {}, saved in {} of memory", Size(least_bytes), Size(saving_bytes))?;
        if most_bytes > least_bytes {
            write!(f, "; data may ask for up to {}", Size(most_bytes))?;
        }
        if self.wrt.is_empty() {
            return Ok(());
        }
        let each = self.repeats_a_step();
        let names = self.wrt.iter().map(|name| ebbtide_ir::adjoint_output(name).unwrap_or(name));
        writeln!(f, "\ngradient    {}", Vec::from_iter(names).join(", "))?;
        writeln!(f, "snapshots   {}", self.snapshots)?;
        if self.disk_snapshots > 0 {
            let (count, size) = (self.disk_snapshots, Size(self.disk_snapshot_bytes));
            writeln!(f, "on disk     {count} more snapshots, {size} in all")?;
        }
        writeln!(f, "recomputed  {recomputed_steps} steps, {each:.2} for each step of the run")?;
        if self.phases.iter().any(|phase| phase.schedule.halves) {
            writeln!(f, "            and every second one once more, inside the reversed steps")?;
        }
        if self.keeps_payloads {
            // Blocks pool their ranks' room.
            let among = if self.block.is_some() { self.ranks.into() } else { 1 };
            let room = self.disk_bytes.map(|bytes| format!("{} a rank", Size(bytes / among)));
            let room = room.as_deref().unwrap_or("half of each free disk");
            writeln!(f, "payloads    those that cross machines are kept, in at most {room}")?;
        }
        write!(f, "reverse     about {reverse_estimate:.1} forward runs")?;
        if self.may_miss_aim() {
            let verb = if reverse_estimate > REVERSE_AIM { "which is" } else { "and perhaps" };
            write!(f, ", {verb} more than {REVERSE_AIM}")?;
            if self.wants_memory {
                write!(f, "; more memory would shorten it")?;
            }
        }
        Ok(())
    }
}
