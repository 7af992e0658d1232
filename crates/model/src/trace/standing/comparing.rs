//! Gives a job the run that it is compared with, and the terms of that comparison.

use crate::trace::{Recorder, Trace};
use ebbtide_ir::*;

const SAME_TEAM: &str = "nor with another size of one of its teams";

pub(super) fn attach(job: &mut Trace, mut reference: Reference, fewest: Trace) -> RankCheck {
    let shortfall = share_a_team(job, &fewest).then_some(SAME_TEAM);
    let Program { inputs, shaped_by, ranks, .. } = fewest.program;
    reference.excused_checks.extend(fewest.recorders.into_iter().flat_map(|rank| rank.checks));
    (reference.ranks, reference.tolerance) = (ranks, tolerance(&job.recorders));
    // A later trace lists all that any has used.
    (job.program.inputs, job.program.shaped_by) = (inputs, shaped_by);
    job.program.reference.insert(reference).rank_check(shortfall)
}

/// Whether some team has several ranks, and as many in both, so that a comparison shows nothing of it.
fn share_a_team(job: &Trace, fewest: &Trace) -> bool {
    let has = |team| job.recorders.iter().any(|rank| rank.teams.contains(team));
    fewest.recorders.iter().flat_map(|rank| &rank.teams).any(|team| team.1 > 1 && has(team))
}

fn tolerance(ranks: &[Recorder]) -> RankTolerance {
    if let Some(stated) = ranks.iter().filter_map(|rank| rank.rank_tolerance).reduce(f64::max) {
        return RankTolerance { misfit: stated, gradient: stated };
    }
    RankTolerance::with_solvers(loosest_solve(ranks))
}

pub(super) fn loosest_solve(ranks: &[Recorder]) -> f64 {
    ranks.iter().map(|rank| rank.loosest_solve).fold(0.0, f64::max)
}
