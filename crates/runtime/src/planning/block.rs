//! Planning a job whose ranks run as one block. That is one piece, with all their budgets.

use super::account::worst;
use super::{Options, PlannedJob, Summary, Windows};
use crate::Error;
use crate::code::{Kind, Sizes, lower_on_fields};
use ebbtide_blocks::{STEPS_AHEAD, STEPS_QUEUED, SWEEP_STEPS, THREAD_BYTES};
use ebbtide_ir::{Array, Block, Inst, Phase, Sweeps, Value};
use ebbtide_schedule::Refusal;
use serde::{Deserialize, Serialize};

/// What leaves the fields is wanted only once its sweep has ended, so that no thread waits for it.
const WINDOWS: Windows = Windows { lag: STEPS_AHEAD[0] as u32, first: 2, reverse: 2 };

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct BlockPlan {
    /// The most that it has memory for.
    pub threads: usize,
}

impl Summary {
    /// A budget that is too small for all the threads gets fewer.
    pub(super) fn plan_block(
        &self,
        options: &Options,
        ranks: u32,
        most_threads: usize,
    ) -> Result<PlannedJob, Error> {
        let count = u64::from(ranks);
        let rank_bytes = options.rank_bytes.map(|bytes| bytes.saturating_mul(count));
        let pooled =
            Options { rank_bytes, disk_bytes: Some(0), networked: false, ..options.clone() };
        let has_engine = self.sizes.frame.is_some();
        let mut threads = if has_engine { most_threads.clamp(1, ranks as usize) } else { 1 };
        let mut job = loop {
            let rings = if has_engine { threads * THREAD_BYTES } else { 0 };
            match self.plan_pieces(&pooled, WINDOWS, &[self.accounts[0].with(rings as f64)]) {
                Err(Error::Refused(_)) if threads > 1 => threads /= 2,
                Err(Error::Refused(refusal)) => return Err(for_a_rank(refusal, count).into()),
                planned => break planned?,
            }
        };
        let plan = &mut job.plan;
        (plan.ranks, plan.block) = (ranks, Some(BlockPlan { threads }));
        plan.rank_bytes = plan.rank_bytes.div_ceil(count);
        plan.budget_bytes = options.rank_bytes.unwrap_or(plan.rank_bytes);
        Ok(job)
    }
}

/// What a block holds besides its rings and the values of its timeline.
///
/// A sweep lets go of its inputs only once its results have their memory. And the dense arrays that
/// it reads are held until it has ended, in memory that fields never use.
pub(super) fn queue_bytes(Sweeps { tables, phases }: &Sweeps, sizes: &Sizes) -> f64 {
    let is_field = |value: &&Value| sizes.layers(tables, **value).is_some();
    let dense = |value: &Value| Array::footprint(tables[*value].elements()) as f64;
    let stored = |values: &[Value]| {
        values.iter().filter(is_field).map(|&value| sizes.bytes(tables, value) as f64).sum::<f64>()
    };
    let (mut inputs, mut queued, mut passing) = (0f64, 0f64, 0f64);
    for Phase { steps, initial, finals, first, lagging, reverse } in phases {
        let mut note = |block: &Block, steps_ahead: usize| {
            let handed = |inst: &Inst| match lower_on_fields(inst, tables, sizes) {
                Some(Kind::Fields(work)) if work.dense_bytes() > 0 => {
                    inst.outs.iter().filter(is_field).map(dense).sum()
                }
                Some(Kind::Fields(_)) => {
                    inst.args.iter().chain(&inst.outs).filter(|x| !is_field(x)).map(dense).sum()
                }
                _ => 0.0,
            };
            let at_once = steps.map_or(1, |steps| steps.min(steps_ahead as u64));
            queued = queued.max(at_once as f64 * worst(block, false, &handed));
        };
        [first, lagging].into_iter().for_each(|block| note(block, STEPS_QUEUED[0]));
        inputs = inputs.max(stored(initial));
        let mut saved = finals.clone();
        if let Some(reverse) = reverse {
            note(&reverse.step, STEPS_QUEUED[1]);
            let states = SWEEP_STEPS[1] as f64 * stored(initial);
            inputs = inputs.max(states + stored(&reverse.start.results));
            saved.extend(&reverse.finals);
        }
        // A checkpoint is written and read a field at a time.
        passing = saved.iter().filter(is_field).map(dense).fold(passing, f64::max);
    }
    inputs + queued + passing
}

fn for_a_rank(refusal: Refusal, ranks: u64) -> Refusal {
    let share = |bytes: u64| if refusal.of_machines { bytes } else { bytes.div_ceil(ranks) };
    Refusal {
        given_bytes: share(refusal.given_bytes),
        least_bytes: share(refusal.least_bytes),
        least_at_all_bytes: share(refusal.least_at_all_bytes),
        ..refusal
    }
}
