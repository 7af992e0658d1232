//! A block's fields in a checkpoint, in the coordinates of the frame.
//!
//! Each block writes a *shard*. That names its area, its [bands](super::bands) and its fields. Each
//! field follows as the lengths of its bands, and then their bytes. So any other division reads the
//! shards that meet it from start to end, and passes over the bands that it does not need.

use super::bands;
use crate::rank::engine::Fields;
use crate::rank::saved::Reader;
use ebbtide_blocks::{Area, Stored};
use ebbtide_comm::items::{put, take};
use ebbtide_ir::Array;
use ebbtide_persist::damaged;
use rayon::prelude::*;
use serde::{Deserialize, Serialize};
use std::collections::VecDeque;
use std::io::{self, Read, Write};

#[derive(Serialize, Deserialize)]
struct Shard {
    area: Area,
    bands: Vec<Area>,
    /// By field.
    layers: Vec<usize>,
    /// How many fields, from the first, are the state's.
    of_state: usize,
}

/// All its fields lie in one division.
pub fn write_shard<'a>(
    state: &'a [Array],
    others: impl Iterator<Item = &'a Array>,
    out: &mut dyn Write,
) -> io::Result<()> {
    let mut fields = Vec::from_iter(state.iter().filter_map(Array::held::<Stored>));
    let of_state = fields.len();
    fields.extend(others.filter_map(Array::held::<Stored>));
    let area = fields.first().map(|field| field.area()).unwrap_or_default();
    let columns = fields.first().map(|field| field.columns()).unwrap_or_default();
    let layers = fields.iter().map(|field| field.layers()).collect();
    let shard = Shard { bands: bands::cut(&area, &columns), area, layers, of_state };
    put(&shard, out)?;
    fields.into_iter().try_for_each(|field| {
        let written = Vec::from_iter(shard.bands.iter().map(|band| bands::write(field, band)));
        put(&Vec::from_iter(written.iter().map(Vec::len)), out)?;
        written.iter().try_for_each(|bytes| out.write_all(bytes))
    })
}

/// Reads the shards that the `readers` have come to, and leaves the first reader after its own.
/// Gives the fields in the order in which they were written.
pub fn read_shards(
    readers: &mut [Reader],
    mut block: Option<&mut dyn Fields>,
    only_state: bool,
) -> io::Result<VecDeque<Array>> {
    let shards =
        readers.iter_mut().map(|reader| take(reader)).collect::<io::Result<Vec<Shard>>>()?;
    let Shard { layers, of_state, .. } = &shards[0];
    let mut fields = VecDeque::new();
    for (nth, &layers) in layers.iter().enumerate() {
        if only_state && nth >= *of_state {
            shards[0].fill(&mut readers[0], &Area::default(), &mut [])?;
            continue;
        }
        let block = block.as_deref_mut().ok_or_else(|| damaged("it has a block's fields"))?;
        let own = &block.own();
        if shards.iter().map(|shard| shard.area.meet(own).cells()).sum::<usize>() != own.cells() {
            return Err(damaged("its shards do not cover the block"));
        }
        let mut dense = Array::filled(layers * own.cells(), 0.0);
        for (shard, reader) in shards.iter().zip(&mut *readers) {
            shard.fill(reader, own, dense.make_mut())?;
        }
        fields.push_back(block.restore(dense, layers).map_err(io::Error::other)?);
    }
    Ok(fields)
}

impl Shard {
    /// Passes over its next field, and puts what lies in `own` into `[layers, rows, columns]` of that.
    fn fill(&self, reader: &mut Reader, own: &Area, dense: &mut [f64]) -> io::Result<()> {
        let lengths: Vec<usize> = take(reader)?;
        // The rows that are left of each layer start at `top`.
        let (mut left, mut top) =
            (Vec::from_iter(dense.chunks_mut(own.cells().max(1))), own.rows.start);
        let all = Vec::from_iter(self.bands.iter().zip(lengths));
        for some in all.chunks(rayon::current_num_threads()) {
            let mut wanted = Vec::new();
            for &(band, length) in some {
                let shared = band.meet(own);
                if shared.is_empty() {
                    reader.skip(length);
                    continue;
                }
                let mut bytes = Vec::new();
                reader.take(length as u64).read_to_end(&mut bytes)?;
                let into = Area { rows: top..shared.rows.end, ..own.clone() };
                let rows = left.iter_mut().filter_map(|layer| layer.split_off_mut(..into.cells()));
                top = shared.rows.end;
                wanted.push((Vec::from_iter(rows), into, band, bytes));
            }
            // All the block's threads are waiting.
            let read = wanted.into_par_iter().try_for_each(|(mut layers, into, band, bytes)| {
                bands::read(&bytes, band, &into, &mut layers)
            });
            read.ok_or_else(|| damaged("a field's rows cannot be read"))?;
        }
        Ok(())
    }
}
