//! Gives a job the divisions that it is compared with, and the terms of that comparison.

use crate::trace::{Recorder, Trace};
use ebbtide_ir::*;

/// A large job's reference does at most so many operations on one element on each of its ranks.
/// That takes some hours for a gradient.
const MOST_WORK: f64 = (1u64 << 42) as f64;
/// What an inner loop is counted for, unless it is limited to fewer.
const LIKELY_TURNS: u64 = 100;

/// With `has_deadline`, it passes over the divisions that would take too long. The `shortfall` is
/// why even the first of them shows less than the serial run would.
pub(super) fn attach(
    Trace { program: job, recorders, .. }: &mut Trace,
    mut reference: Reference,
    divisions: impl Iterator<Item = Trace>,
    has_deadline: bool,
    mut shortfall: Option<&str>,
) -> RankCheck {
    let mut divisions = divisions.map(|trace| {
        let Program { inputs, shaped_by, ranks, .. } = trace.program;
        reference.excused_checks.extend(trace.recorders.into_iter().flat_map(|rank| rank.checks));
        // A later trace lists all that any has used.
        (job.inputs, job.shaped_by) = (inputs, shaped_by);
        Division { ranks }
    });
    reference.ranks = divisions.next().expect("the fewest come first").ranks;
    reference.fallbacks = divisions.collect();
    reference.tolerance = tolerance(recorders);
    let is_slow = |rank: &RankProgram| work(&rank.main, &rank.tables) > MOST_WORK;
    let is_fewer = |next: &Division| next.ranks.len() < job.ranks.len();
    while has_deadline
        && reference.fallbacks.first().is_some_and(is_fewer)
        && reference.ranks.iter().any(is_slow)
    {
        reference.fall_back();
        shortfall = Some(TOO_LARGE);
    }
    job.reference.insert(reference).rank_check(shortfall)
}

/// The library's solvers take the same turns on any ranks, so they loosen nothing in the misfit. But
/// the division rounds the cotangents that they are given.
fn tolerance(ranks: &[Recorder]) -> RankTolerance {
    if let Some(stated) = ranks.iter().filter_map(|rank| rank.rank_tolerance).reduce(f64::max) {
        return RankTolerance { misfit: stated, gradient: stated };
    }
    let usual = RankTolerance::default();
    let gradient = ranks.iter().map(|rank| rank.loosest_solve).fold(usual.gradient, f64::max);
    RankTolerance { gradient, ..usual }
}

/// The operations on one element that a block does.
fn work(block: &Block, tables: &Tables) -> f64 {
    let of_inst = |inst: &Inst| {
        let elements: usize = inst.outs.iter().map(|&out| tables[out].elements()).sum();
        let turns = match inst.op {
            Op::TimeLoop { steps, .. } => steps,
            Op::Repeat { most, .. } => most.min(LIKELY_TURNS),
            _ => 1,
        };
        let nested: f64 = inst.op.blocks().map(|block| work(block, tables)).sum();
        elements as f64 + turns as f64 * nested
    };
    block.insts.iter().map(of_inst).sum()
}
