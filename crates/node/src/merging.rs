//! Feeding the workers' parcels to the one that merges them, so that no message holds a whole result.

use super::epoch_error::EpochError;
use super::lead::Lead;
use super::worker_group::Task;
use super::worker_process::WorkerProcess;
use bytes::Bytes;
use ebbtide_runtime::{ParcelId, Statistics};
use ebbtide_worker::{Event, Order};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::ops::RangeInclusive;

/// What a seat's workers have made.
#[derive(Default)]
pub struct Shares {
    /// One for each worker that is done.
    pub indices: Vec<Bytes>,
    pub parcels: BTreeMap<ParcelId, Bytes>,
}

/// The same, with only the parcels' lengths.
#[derive(Serialize, Deserialize)]
pub struct Listing {
    pub indices: Vec<Bytes>,
    parcels: Vec<(ParcelId, usize)>,
}

impl Shares {
    pub fn listing(&self) -> Listing {
        let parcels = self.parcels.iter().map(|(&id, parcel)| (id, parcel.len())).collect();
        Listing { indices: self.indices.clone(), parcels }
    }

    /// The lead has the earlier ones by now, so they go. These stay, since a call may be repeated.
    pub fn hand_over(&mut self, ids: RangeInclusive<ParcelId>) -> Vec<(ParcelId, Bytes)> {
        self.parcels = self.parcels.split_off(ids.start());
        self.parcels.range(ids).map(|(&id, parcel)| (id, parcel.clone())).collect()
    }
}

impl Lead {
    /// Gives the result as it is stored, its misfit, and its sweeps' figures.
    pub async fn feed(
        &self,
        mut merger: WorkerProcess,
        seats: &[Listing],
    ) -> Result<(Bytes, f64, Statistics), EpochError> {
        let mut batches = batches(seats, self.node.host.batch_bytes()).into_iter();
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
