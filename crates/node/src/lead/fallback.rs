//! Choosing the division that a job is compared with: the one of fewest ranks that there is room for.
//!
//! The choice changes no bit of the result, so it is no part of the job's id.

use super::Lead;
use crate::compiled::Entries;
use crate::epoch_error::EpochError;
use ebbtide_controller::ledger::Cause;
use ebbtide_protocol::Error;
use ebbtide_runtime::Error::Refused;
use ebbtide_runtime::Options;
use ebbtide_worker::{Compiled, Deal, Order, Planned, Room};
use std::cmp::Reverse;
use std::sync::atomic::Ordering::Relaxed;

fn lacks_room(failure: &EpochError) -> bool {
    matches!(
        failure,
        EpochError::Fatal(Error::Refused(_) | Error::Job(Refused(_)) | Error::Full(_))
    )
}

/// What to compare the job with next, if that may cure the failure.
pub fn next_choice(job: &Compiled, failure: &EpochError) -> Option<u32> {
    let is_budget_short =
        matches!(failure, EpochError::Fatal(Error::Job(Refused(refusal))) if !refusal.of_machines);
    job.fallbacks.after(job.fallen_back, !is_budget_short).filter(|_| lacks_room(failure))
}

impl Lead {
    /// Goes on from the job as it was first compiled. It gives the plan too, if it had to make one.
    pub async fn with_room_to_compare(
        &self,
        entries: &mut Entries<'_>,
        mut job: Compiled,
        earlier: &Option<Deal>,
    ) -> Result<(Compiled, Option<Planned>), EpochError> {
        if job.fallbacks.after(0, false).is_none() {
            return Ok((job, None));
        }
        let resumed = self.manifests().await?.values().flatten().map(|it| it.fallen_back()).next();
        entries.fallen_back = resumed.unwrap_or(0);
        let planned = loop {
            if job.fallen_back != entries.fallen_back {
                job = entries.compiled().await?.0;
            }
            // A job with checkpoints would rather wait for its machines than start again.
            if resumed.is_none()
                && job.fallbacks.after(job.fallen_back, false).is_some()
                && let Err(failure) = self.screen_alone(&job).await
            {
                match next_choice(&job, &failure) {
                    Some(next) => {
                        entries.fallen_back = next;
                        continue;
                    }
                    None if !lacks_room(&failure) => return Err(failure),
                    None => {}
                }
            }
            entries.fallen_back = match self.plan(&job, earlier.clone()).await {
                Err(failure) if let Some(next) = next_choice(&job, &failure) => next,
                // The usual plan leaves a rank's room on each machine, which the ranks may need.
                Err(failure) if lacks_room(&failure) => {
                    let all = self.room().0.iter().map(|seat| seat.memory_bytes).sum();
                    let speeds = self.rated_speeds();
                    break self.plan_within(all, &job, None, &speeds).await.map_err(|_| failure)?;
                }
                planned => break planned?,
            };
        };
        if resumed.is_some_and(|resumed| resumed != job.fallen_back) {
            let reason = "it has no room for the comparison in its checkpoints, so it starts again";
            return Err(EpochError::setback(Cause::Upgrade, reason));
        }
        self.fallen_back.store(job.fallen_back, Relaxed);
        Ok((job, Some(planned)))
    }

    /// Fails if the machines that are up would have no room for the job, though it had them to itself.
    async fn screen_alone(&self, job: &Compiled) -> Result<(), EpochError> {
        let spec = &self.allocation.spec;
        let mut wholes = self.node.machines_up();
        wholes.sort_by_key(|whole| Reverse(whole.memory_bytes));
        wholes.truncate(spec.layout.machines.unwrap_or(usize::MAX).min(spec.ranks as usize));
        if wholes.is_empty() {
            return Ok(());
        }
        let (seats, own_bytes) = self.room_in(&wholes);
        let all = own_bytes * u64::from(spec.ranks);
        let machine_bytes = Some(spec.options.machine_bytes.unwrap_or(all).min(all));
        let room = Room { options: Options { machine_bytes, ..spec.options.clone() }, seats };
        let order = Order::Screen(job.summary.clone(), room);
        self.node.start_worker(order)?.answer().await.map(drop)
    }
}
