//! Feeding the workers' parcels to the one that merges them, so that no message holds a whole result.

use super::Lead;
use crate::epoch_error::EpochError;
use crate::merging::Listing;
use crate::worker_group::Task;
use crate::worker_process::WorkerProcess;
use bytes::Bytes;
use ebbtide_runtime::{ParcelId, Statistics};
use ebbtide_worker::{Event, Order};
use std::collections::BTreeMap;
use std::ops::RangeInclusive;

impl Lead {
    /// Gives the result as it is stored, its misfit, and its sweeps' figures.
    pub async fn feed(
        &self,
        mut merger: WorkerProcess,
        seats: &[Listing],
    ) -> Result<(Bytes, f64, Statistics), EpochError> {
        let mut batches = batches(seats, self.node.host().batch_bytes()).into_iter();
        let mut result = Vec::new();
        loop {
            // The next batch travels while the last is merged.
            let event = async { merger.answer().await.map_err(|failure| self.blame(0, failure)) };
            match futures::try_join!(event, self.fetch(batches.next()))? {
                (Event::ParcelsDue, Some(parcels)) => {
                    _ = merger.0.orders.send(Order::Parcels(parcels))
                }
                (Event::Encoded(piece), None) => result.extend_from_slice(&piece),
                (Event::Merged(last, misfit, sweeps), None) => {
                    result.extend_from_slice(&last);
                    return Ok((result.into(), misfit, sweeps));
                }
                _ => return Err(EpochError::out_of_turn()),
            }
        }
    }

    async fn fetch(
        &self,
        ids: Option<RangeInclusive<ParcelId>>,
    ) -> Result<Option<Vec<Bytes>>, EpochError> {
        let Some(ids) = ids else { return Ok(None) };
        let seats = self.ask_all::<Vec<(ParcelId, Bytes)>>(|_| Task::Parcels(ids.clone())).await?;
        Ok(Some(BTreeMap::from_iter(seats.into_iter().flatten()).into_values().collect()))
    }
}

/// Cuts all the parcels, in order, into runs of at most so many bytes, or of one parcel.
fn batches(seats: &[Listing], most: usize) -> Vec<RangeInclusive<ParcelId>> {
    let (mut batches, mut bytes) = (Vec::<RangeInclusive<_>>::new(), 0);
    for (id, len) in BTreeMap::from_iter(seats.iter().flat_map(|seat| seat.parcels.iter().copied()))
    {
        match batches.last_mut() {
            Some(last) if bytes + len <= most => (*last, bytes) = (*last.start()..=id, bytes + len),
            _ => {
                batches.push(id..=id);
                bytes = len;
            }
        }
    }
    batches
}
