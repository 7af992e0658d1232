//! A block's fields in a checkpoint, in the coordinates of the frame.
//!
//! Each block writes a *shard*: its area, and every layer of every field there, without the land at
//! the rows' ends. Any other division finds its cells by their offsets, in the shards that meet it.

use crate::rank::saved::Reader;
use ebbtide_blocks::{Area, Cells, Stored};
use ebbtide_comm::items::{put, take};
use ebbtide_ir::Array;
use ebbtide_persist::damaged;
use std::io::{self, Read, Write};
use std::ops::Range;

/// `columns` are those to write of each row.
pub fn write_shard<'a>(
    arrays: impl Iterator<Item = &'a Array>,
    columns: &[Range<i32>],
    out: &mut dyn Write,
) -> io::Result<()> {
    let fields = Vec::from_iter(arrays.filter_map(Array::held::<Stored>));
    let area = fields.first().map(|field| field.area()).unwrap_or_default();
    put(&(&area, columns, fields.iter().map(|field| field.layers()).sum::<usize>()), out)?;
    for (field, n) in fields.iter().flat_map(|field| (0..field.layers()).map(move |n| (field, n))) {
        let layer = field.layer(n, Cells::Computed);
        for (y, x) in area.rows.clone().zip(columns).filter(|(_, x)| !x.is_empty()) {
            out.write_all(bytemuck::cast_slice(&layer[place(&area, y, x)]))?;
        }
    }
    Ok(())
}

/// Of some cells of a row, in one dense layer of an area.
fn place(area: &Area, y: i32, x: &Range<i32>) -> Range<usize> {
    let start =
        (area.rows.start..y).len() * area.columns.len() + (area.columns.start..x.start).len();
    start..start + x.len()
}

fn bytes(columns: &Range<i32>) -> usize {
    size_of::<f64>() * columns.len()
}

/// Gives the fields in the order in which they were written.
#[derive(Clone, Default)]
pub struct Shards<'a>(Vec<Shard<'a>>);

#[derive(Clone)]
struct Shard<'a> {
    area: Area,
    columns: Vec<Range<i32>>,
    reader: Reader<'a>,
}

impl<'a> Shards<'a> {
    /// Takes in the shard that a reader has come to, and leaves the reader after it.
    pub fn add(&mut self, reader: &mut Reader<'a>) -> io::Result<()> {
        let (area, columns, layers): (Area, Vec<_>, usize) = take(reader)?;
        let length = layers * columns.iter().map(bytes).sum::<usize>();
        self.0.extend((layers > 0).then(|| Shard { area, columns, reader: reader.clone() }));
        reader.skip(length);
        Ok(())
    }

    /// As `[layers, rows, columns]` of `own`.
    pub fn next(&mut self, own: &Area, layers: usize) -> io::Result<Array> {
        let covered = self.0.iter().map(|shard| shard.area.meet(own).cells()).sum::<usize>();
        if layers > 0 && covered != own.cells() {
            return Err(damaged("its shards do not cover the block"));
        }
        let mut field = Array::filled(layers * own.cells(), 0.0);
        for layer in field.make_mut().chunks_mut(own.cells().max(1)) {
            self.0.iter_mut().try_for_each(|shard| shard.fill(own, layer))?;
        }
        Ok(field)
    }
}

impl Shard<'_> {
    /// Passes over its next layer, and reads what lies in `own`.
    fn fill(&mut self, own: &Area, layer: &mut [f64]) -> io::Result<()> {
        for (y, x) in self.area.rows.clone().zip(&self.columns) {
            let wanted = x.start.max(own.columns.start)..x.end.min(own.columns.end);
            if own.rows.contains(&y) && !wanted.is_empty() {
                self.reader.skip(bytes(&(x.start..wanted.start)));
                self.reader
                    .read_exact(bytemuck::cast_slice_mut(&mut layer[place(own, y, &wanted)]))?;
                self.reader.skip(bytes(&(wanted.end..x.end)));
            } else {
                self.reader.skip(bytes(x));
            }
        }
        Ok(())
    }
}
