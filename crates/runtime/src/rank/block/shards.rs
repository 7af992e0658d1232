//! A block's fields in a checkpoint, in the coordinates of the frame.
//!
//! Each block writes a *shard*: its area, and every layer of every field over that area. Any other
//! division finds its cells by their offsets, in the shards whose areas meet its own.

use crate::rank::saved::Reader;
use ebbtide_blocks::{Area, Cells, Stored};
use ebbtide_comm::items::{put, take};
use ebbtide_ir::Array;
use ebbtide_persist::damaged;
use std::io::{self, Read, Write};

pub fn write_shard<'a>(
    arrays: impl Iterator<Item = &'a Array>,
    out: &mut dyn Write,
) -> io::Result<()> {
    let fields = Vec::from_iter(arrays.filter_map(Array::held::<Stored>));
    let area = fields.first().map(|field| field.area()).unwrap_or_default();
    put(&(area, fields.iter().map(|field| field.layers()).sum::<usize>()), out)?;
    let mut layers = fields.iter().flat_map(|field| (0..field.layers()).map(move |n| (field, n)));
    layers.try_for_each(|(field, n)| out.write_all(field.layer(n, Cells::Computed).as_bytes()))
}

/// Gives the fields in the order in which they were written.
#[derive(Clone, Default)]
pub struct Shards<'a>(Vec<(Area, Reader<'a>)>);

impl<'a> Shards<'a> {
    /// Takes in the shard that a reader has come to, and leaves the reader after it.
    pub fn add(&mut self, reader: &mut Reader<'a>) -> io::Result<()> {
        let (area, layers): (Area, usize) = take(reader)?;
        let bytes = size_of::<f64>() * area.cells() * layers;
        self.0.extend((bytes > 0).then(|| (area, reader.clone())));
        reader.skip(bytes);
        Ok(())
    }

    /// As `[layers, rows, columns]` of `own`.
    pub fn next(&mut self, own: &Area, layers: usize) -> io::Result<Array> {
        if self.0.iter().map(|(area, _)| area.meet(own).cells()).sum::<usize>() * layers
            != own.cells() * layers
        {
            return Err(damaged("its shards do not cover the block"));
        }
        let mut field = Array::scratch(layers * own.cells());
        let cells = field.make_mut();
        for (area, reader) in self.0.iter_mut().filter(|(area, _)| !area.meet(own).is_empty()) {
            let (Area { rows, columns }, mut passed) = (area.meet(own), 0);
            for (layer, y) in (0..layers).flat_map(|layer| rows.clone().map(move |y| (layer, y))) {
                let [from, to] = [&*area, own].map(|area| {
                    let row = layer * area.rows.len() + (y - area.rows.start) as usize;
                    row * area.columns.len() + (columns.start - area.columns.start) as usize
                });
                reader.skip(size_of::<f64>() * (from - passed));
                reader.read_exact(bytemuck::cast_slice_mut(&mut cells[to..][..columns.len()]))?;
                passed = from + columns.len();
            }
            reader.skip(size_of::<f64>() * (layers * area.cells() - passed));
        }
        Ok(field)
    }
}
