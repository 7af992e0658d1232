//! Keeps room for the careful adjoint, so that a job which starts again with it is never refused.

use super::PlannedJob;
use crate::Error::{self, Refused};
use ebbtide_schedule::Refusal;

/// The job with the plain adjoint, or a refusal whose sizes would do for both.
pub fn with_room_for(
    plain: Result<PlannedJob, Error>,
    careful: Result<PlannedJob, Error>,
) -> Result<PlannedJob, Error> {
    if let (Err(Refused(a)), Err(Refused(b))) = (&plain, &careful)
        && a.of_machines == b.of_machines
    {
        return Err(Refused(Refusal {
            least_bytes: a.least_bytes.max(b.least_bytes),
            least_at_all_bytes: a.least_at_all_bytes.max(b.least_at_all_bytes),
            recompute: a.recompute.zip(b.recompute).map(|(a, b)| a.max(b)),
            ..b.clone()
        }));
    }
    let (careful, mut job) = (careful?, plain?);
    job.plan.rank_bytes = job.plan.rank_bytes.max(careful.plan.rank_bytes);
    job.plan.total_bytes = job.plan.total_bytes.max(careful.plan.total_bytes);
    // Blocks have been given their machines, and ranks are yet to be dealt out.
    if job.plan.block.is_none() {
        for (load, other) in job.graph.ranks.iter_mut().zip(&careful.graph.ranks) {
            load.bytes = load.bytes.max(other.bytes);
        }
        job.plan.total_bytes = job.graph.ranks.iter().map(|load| load.bytes).sum();
    }
    Ok(job)
}
