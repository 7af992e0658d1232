//! Storing a job's result, which is reported only once all of it is safe.

use super::Lead;
use crate::epoch_error::EpochError;
use crate::spool::Spool;
use ebbtide_controller::ledger::{Cause, RESULT_SERIAL};
use ebbtide_protocol::Error;
use ebbtide_protocol::backoff::Backoff;
use ebbtide_protocol::timeouts::{SAVING_PATIENCE, SHEDDING};
use ebbtide_store::Blob;
use std::sync::OnceLock;
use tokio::time::{Instant, sleep};

impl Lead {
    fn has_a_drained_seat(&self) -> bool {
        let mut seats = self.allocation.seats.iter();
        self.node
            .with_roster(|roster| seats.any(|it| roster.notices.drained.contains_key(&it.address)))
    }

    /// Waits for as long as it takes for enough nodes to be up, and for a while for room on their disks.
    pub async fn save(&self, result: Spool) -> Result<Blob, EpochError> {
        let (group, hash) = (self.group(RESULT_SERIAL), result.hash().await?);
        let (blob, unread) = (Blob { group, hash, len: result.len(), home: None }, OnceLock::new());
        let read = |part| result.read(part).inspect_err(|error| _ = unread.set(error.clone()));
        let mut due = blob.chunks().map(|id| id.index).collect();
        let mut reachable_since = Instant::now();
        let (store, mut pause, mut full_since) = (self.node.store(), Backoff::default(), None);
        loop {
            let (copies, takers) = (self.node.result_copies(), self.node.shelves_up());
            let saved = match takers < copies.required {
                true => Err(Error::Unavailable(format!(
                    "too few nodes are up and not drained to hold {} copies of the result",
                    copies.required
                ))),
                false => {
                    store.save(blob, self.allocation.job.label(), &mut due, read, copies).await
                }
            };
            match saved {
                // A machine has joined meanwhile.
                Ok(()) if self.node.result_copies().required > copies.required => {}
                Ok(()) => return Ok(blob),
                // Waiting would not mend this machine's own copy.
                Err(_) if let Some(error) = unread.get() => return Err(error.clone().into()),
                // Its node needs the time that is left for handing over what has been saved.
                Err(Error::Unavailable(why) | Error::Full(why)) if self.node.is_leaving() => {
                    return Err(EpochError::setback(Cause::Departure, why));
                }
                // The drain would wait for the job, and the job for the drained machine to go.
                Err(Error::Unavailable(why))
                    if takers < copies.required && self.has_a_drained_seat() =>
                {
                    return Err(EpochError::setback(Cause::Departure, why));
                }
                Err(Error::Unavailable(why)) => {
                    if self.node.shelves_up() <= copies.required {
                        reachable_since = Instant::now();
                    } else if reachable_since.elapsed() > SAVING_PATIENCE {
                        let reason = format!("cannot save the result: {why}");
                        return Err(EpochError::setback(
                            Cause::CutOff(self.node.me().boot),
                            reason,
                        ));
                    }
                    self.tell(|status| status.note = Some(why))
                }
                Err(full @ Error::Full(_))
                    if full_since.is_none_or(|at: Instant| at.elapsed() < SAVING_PATIENCE) =>
                {
                    self.tell(|status| status.note = Some(format!("waiting for room: {full}")));
                    self.give_way_to(blob, full_since.is_none()).await;
                    full_since.get_or_insert_with(Instant::now);
                    sleep(SHEDDING).await;
                }
                Err(error) => return Err(error.into()),
            }
            self.node.back_off(&mut pause).await;
        }
    }
}
