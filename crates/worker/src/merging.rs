//! Making a job's result from its workers' parcels, and handing it to the node in pieces.

use super::{Event, Merging};
use crate::opaque;
use bytes::Bytes;
use ebbtide_protocol::{Result, Saved};
use ebbtide_runtime::Merger;
use rayon::prelude::*;

const PIECE_BYTES: usize = 2 << 20;

pub struct Merge {
    merger: Merger,
    order: Merging,
}

impl Merge {
    pub fn new(mut order: Merging) -> Result<Self> {
        let shares = std::mem::take(&mut order.shares).into_par_iter();
        let shares = shares.map(|share| opaque::decode(&share)).collect::<Result<_>>()?;
        Ok(Self {
            merger: Merger::new(&opaque::decode(&order.plan)?, shares, order.batch_bytes)?,
            order,
        })
    }

    pub fn asks(&self) -> Event {
        Event::Asks(self.merger.asks().map(|batch| opaque::encode(&batch)).collect())
    }

    pub fn is_complete(&self) -> bool {
        self.merger.is_complete()
    }

    pub fn add(&mut self, parcels: Vec<Bytes>, mut send: impl FnMut(Event)) -> Result<()> {
        let parcels = parcels.into_par_iter().map(|parcel| opaque::decode(&parcel));
        let pass_on = |elements: &[f64]| {
            let pieces = bytemuck::cast_slice(elements).chunks(PIECE_BYTES);
            pieces.for_each(|piece| send(Event::Elements(Bytes::copy_from_slice(piece))));
        };
        Ok(self.merger.add(parcels.collect::<Result<_>>()?, pass_on)?)
    }

    pub fn finish(self) -> Result<Saved<Vec<usize>>> {
        let Merging { job, mut origin, machines, recoveries, earlier, mut profile, .. } =
            self.order;
        let mut outcome = self.merger.finish()?;
        if let Some(check) = outcome.rank_check.take() {
            check.note_in(&mut origin.notes);
        }
        for (site, idleness) in &outcome.loops {
            let name = format!("{}{site}", ebbtide_runtime::Idleness::NOTE);
            origin.notes.extend(idleness.text().map(|text| (name.into(), text.into())));
        }
        let excesses = outcome.excesses.iter().map(|excess| excess.note());
        origin.notes.extend(excesses.map(|(name, why)| (name.into(), why.into())));
        outcome.statistics.forward_s += earlier.forward_s;
        outcome.statistics.reverse_s += earlier.reverse_s;
        profile.iter_mut().for_each(|profile| profile.merged = ebbtide_runtime::wall_clock());
        Ok(Saved {
            job,
            origin,
            outcome,
            machines,
            recoveries,
            profile,
            reused: false,
            unloaded: None,
        })
    }
}
