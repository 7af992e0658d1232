//! Telling each seat which parts of the inputs its workers read.

use super::Lead;
use crate::epoch_error::EpochError;
use crate::inputs::{Delivery, Reuse};
use crate::worker_group::Task;
use ebbtide_contract::Size;
use ebbtide_protocol::orders::Portion;
use ebbtide_protocol::stored::name_of;
use futures::future::try_join_all;
use std::collections::BTreeMap;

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
        let owner = series.ok_or(self.allocation.job);
        let reuse = if series.is_some() { Reuse::Series } else { Reuse::Job };
        let fetch = |seat: usize| {
            let each =
                inputs.iter().zip(blobs).zip(&enclosed).map(|(((name, input), &blob), all)| {
                    let read =
                        portions[seat].values().filter_map(|portion| portion.reads.get(name));
                    // An input of the wrong shape is the workers' to report.
                    let chunks = input.slabs().sections(read.flatten());
                    let enclosed = all.clone().filter(|_| !chunks.is_empty());
                    let (slot, reuse) = match input.streamed {
                        Some(_) => (blob.hash, Reuse::AnyJob),
                        None => ((name_of(&(owner, name))), reuse),
                    };
                    let delivery = Delivery { slot, reuse, blob, chunks, enclosed };
                    (name.clone(), (input.clone(), delivery))
                });
            Task::Fetch(each.collect())
        };
        // In rounds, since a task may take only so long.
        let (tasks, mut told) = (Vec::from_iter((0..portions.len()).map(fetch)), None);
        loop {
            let left: u64 = self.ask_all::<u64>(|seat| tasks[seat].clone()).await?.iter().sum();
            let note = (left > 0).then(|| format!("{} of inputs to fetch", Size(left)));
            self.tell(|status| {
                if status.note == told {
                    status.note.clone_from(&note);
                }
            });
            if left == 0 {
                return Ok(());
            }
            told = note;
        }
    }
}
