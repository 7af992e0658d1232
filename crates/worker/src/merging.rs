//! Making a job's result from its workers' parcels, and handing it to the node in pieces.

use super::{Event, Merging};
use bytes::Bytes;
use ebbtide_protocol::{Result, Saved, stored, wire};
use ebbtide_runtime::{Merger, Statistics};
use rayon::prelude::*;
use std::io::{self, BufWriter, Write};

const PIECE_BYTES: usize = 8 << 20;

pub struct Merge {
    merger: Merger,
    order: Merging,
}

impl Merge {
    pub fn new(mut order: Merging) -> Result<Self> {
        let shares = std::mem::take(&mut order.shares).into_par_iter();
        let shares = shares.map(|share| wire::decode(&share)).collect::<Result<_>>()?;
        Ok(Self { merger: Merger::new(&wire::decode(&order.plan)?, shares)?, order })
    }

    pub fn is_complete(&self) -> bool {
        self.merger.is_complete()
    }

    pub fn add(&mut self, parcels: Vec<Bytes>) -> Result<()> {
        parcels.into_iter().try_for_each(|parcel| Ok(self.merger.add(wire::decode(&parcel)?)?))
    }

    pub fn finish(self) -> Result<Saved> {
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
        outcome.statistics.forward_s += earlier.forward_s;
        outcome.statistics.reverse_s += earlier.reverse_s;
        profile.iter_mut().for_each(|profile| profile.merged = ebbtide_runtime::wall_clock());
        Ok(Saved { job, origin, outcome, machines, recoveries, profile, reused: false })
    }
}

pub fn send_result(saved: &Saved, mut send: impl FnMut(Event)) {
    let mut pieces = BufWriter::with_capacity(PIECE_BYTES, Pieces(&mut send));
    stored::write(saved, &mut pieces);
    let last = pieces.into_parts().1.expect("nothing has panicked").into();
    let sweeps = Statistics { workers: Vec::new(), ..saved.outcome.statistics };
    send(Event::Merged(last, saved.outcome.misfit, sweeps));
}

struct Pieces<F>(F);

impl<F: FnMut(Event)> Write for Pieces<F> {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        let piece = &bytes[..bytes.len().min(PIECE_BYTES)];
        self.0(Event::Encoded(Bytes::copy_from_slice(piece)));
        Ok(piece.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}
