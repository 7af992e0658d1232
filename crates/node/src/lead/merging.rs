//! Feeding the workers' parcels to the one that merges them, so that nobody holds a whole result.

use super::Lead;
use crate::epoch_error::EpochError;
use crate::spool::Spool;
use crate::worker_group::Task;
use crate::worker_process::WorkerProcess;
use bytes::Bytes;
use ebbtide_contract::Statistics;
use ebbtide_protocol::orders::{Event, Order};

impl Lead {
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
