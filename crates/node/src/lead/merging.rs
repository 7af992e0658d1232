//! Feeding the workers' parcels to the one that merges them, so that nobody holds a whole result.

use super::Lead;
use crate::epoch_error::EpochError;
use crate::spool::Spool;
use crate::worker_group::Task;
use crate::worker_process::WorkerProcess;
use bytes::Bytes;
use ebbtide_protocol::Error;
use ebbtide_protocol::parts::PART_BYTES;
use ebbtide_runtime::{Size, Statistics};
use ebbtide_worker::{Event, Order};
use std::convert::Infallible;

impl Lead {
    /// Refuses a new job whose large result the store could not take. One that has run waits for room.
    pub async fn check_room(&self, result_bytes: u64) -> Result<(), EpochError> {
        if !self.is_large(result_bytes) || !self.allocation.resume.is_empty() {
            return Ok(());
        }
        let lack = |needed, place: &str, free| {
            let [result, needed, free] = [result_bytes, needed, free].map(Size);
            format!(
                "making and saving a result of {result} takes {needed} of disk{place} has {free} free"
            )
        };
        // The whole is on this machine, first beside the ranks' rows, and then beside its copies.
        let needed = result_bytes * (self.node.result_copies().required as u64 + 1);
        if let Some(room) = self.node.epochs_store().room().await.filter(|&room| room < needed) {
            return Err(EpochError::Fatal(Error::Refused(lack(needed, ", and the cluster", room))));
        }
        // Its share of the rows is here too.
        let needed = result_bytes + result_bytes / self.allocation.seats.len() as u64;
        let free = self.node.host().probe_scratch().await?;
        let why = lack(needed, " on the job's first machine, which", free);
        match free < needed {
            true if self.has_other_disks() => Err(EpochError::Fatal(Error::Full(why))),
            true => Err(EpochError::Fatal(Error::Refused(why))),
            false => Ok(()),
        }
    }

    fn is_large(&self, result_bytes: u64) -> bool {
        result_bytes > self.node.host().spool_bytes().max(PART_BYTES)
    }

    /// Once a large result is merged, the ranks' rows give way to its copies. Saving waits for no seat.
    pub async fn make_room(&self, result_bytes: u64) -> Infallible {
        if self.is_large(result_bytes) {
            _ = self.ask_all::<()>(|_| Task::Dismiss).await;
        }
        std::future::pending().await
    }

    /// Gives the result as it is stored, its misfit, and its sweeps' figures.
    pub async fn feed(
        &self,
        mut merger: WorkerProcess,
    ) -> Result<(Spool, f64, Statistics), EpochError> {
        let blame = |failure| self.blame(0, failure);
        let Event::Asks(batches) = merger.answer().await.map_err(blame)? else {
            return Err(EpochError::out_of_turn());
        };
        let (mut batches, mut result) = ((0..).zip(batches), Spool::default());
        loop {
            // The next batch travels while the last is merged.
            let event = async {
                loop {
                    match merger.answer().await.map_err(blame)? {
                        Event::Elements(bytes) => result.add(self.node.host(), bytes)?,
                        other => return Ok(other),
                    }
                }
            };
            match futures::try_join!(event, self.fetch(batches.next()))? {
                (Event::ParcelsDue, Some(parcels)) => {
                    _ = merger.0.orders.send(Order::Parcels(parcels))
                }
                (Event::Merged(frames, misfit, sweeps), None) => {
                    let is_whole = result.frame(frames);
                    return is_whole
                        .then_some((result, misfit, sweeps))
                        .ok_or_else(EpochError::out_of_turn);
                }
                _ => return Err(EpochError::out_of_turn()),
            }
        }
    }

    async fn fetch(&self, batch: Option<(u64, Bytes)>) -> Result<Option<Vec<Bytes>>, EpochError> {
        let Some((number, asks)) = batch else { return Ok(None) };
        let seats = self.ask_all::<Vec<Bytes>>(|_| Task::Parcels(number, asks.clone())).await?;
        Ok(Some(seats.concat()))
    }
}
