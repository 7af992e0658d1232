//! Telling each seat which parts of the inputs its workers read.

use super::Lead;
use crate::epoch_error::EpochError;
use crate::inputs::Delivery;
use crate::worker_group::Task;
use ebbtide_protocol::wire;
use ebbtide_store::{CHUNK_BYTES, Hash};
use ebbtide_worker::Portion;
use futures::future::try_join_all;
use std::collections::{BTreeMap, BTreeSet};

/// The lead of many seats hands out an input of this size itself, or they would all call its holders.
const SMALL_BYTES: u64 = 256 << 10;
const MANY_SEATS: usize = 4;

impl Lead {
    /// `portions` are by seat and worker.
    pub async fn deliver_inputs(
        &self,
        portions: &[BTreeMap<u32, Portion>],
    ) -> Result<(), EpochError> {
        let (blobs, membership) = (&self.allocation.blobs, self.node.membership());
        let inputs = &self.allocation.spec.inputs;
        let enclose = blobs[..inputs.len()].iter().map(|&blob| async move {
            let is_small = blob.len <= SMALL_BYTES && portions.len() >= MANY_SEATS;
            if is_small { self.node.epochs_store().get(blob).await.map(Some) } else { Ok(None) }
        });
        let enclosed = try_join_all(enclose.collect::<Vec<_>>()).await;
        let enclosed = enclosed.map_err(|error| membership.on_input(error.into()))?;
        let series =
            self.allocation.spec.series.as_ref().map(|name| (name, self.allocation.spec.program));
        let (owner, is_in_series) = (series.ok_or(self.allocation.job), series.is_some());
        let fetch = |seat: usize| {
            let each =
                inputs.iter().zip(blobs).zip(&enclosed).map(|(((name, input), &blob), all)| {
                    let read =
                        portions[seat].values().filter_map(|portion| portion.chunks.get(name));
                    // An input of the wrong shape is the workers' to report.
                    let exists = |index: &u64| index * (CHUNK_BYTES as u64) < blob.len;
                    let chunks: BTreeSet<_> = read.flatten().copied().filter(exists).collect();
                    let enclosed = all.clone().filter(|_| !chunks.is_empty());
                    let slot = Hash::of(&wire::encode(&(owner, name)));
                    let delivery = Delivery { slot, is_in_series, blob, chunks, enclosed };
                    (name.clone(), (input.shape.clone(), delivery))
                });
            Task::Fetch(each.collect())
        };
        self.ask_all::<()>(fetch).await.map(drop)
    }
}
