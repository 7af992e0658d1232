//! A few rows of a field, as a checkpoint holds them.
//!
//! Each row is predicted from the rows before it and the layers above, which leaves under half of a
//! smooth field's bytes for the links and disks.

use ebbtide_blocks::{Area, Cells, Stored};
use ebbtide_compression::History;
use ebbtide_ir::Array;
use std::ops::Range;

/// The first few rows of a band pack less well, but threads unpack several bands at once.
const ROWS: usize = 48;

/// Leaves out the land around each band, given the `columns` that each row of the area needs.
pub fn cut(area: &Area, columns: &[Range<i32>]) -> Vec<Area> {
    let mut bands = Vec::<Area>::new();
    for (y, x) in area.rows.clone().zip(columns).filter(|(_, x)| !x.is_empty()) {
        match bands.last_mut().filter(|band| band.rows.end == y && band.rows.len() < ROWS) {
            Some(Area { rows, columns }) => {
                (rows.end, *columns) = (y + 1, columns.start.min(x.start)..columns.end.max(x.end))
            }
            None => bands.push(Area { rows: y..y + 1, columns: x.clone() }),
        }
    }
    bands
}

pub fn write(field: &Stored, band: &Area) -> Vec<u8> {
    let from = Area { rows: band.rows.clone(), ..field.area() };
    let of_layer = |layer| field.rows(from.rows.clone(), layer, Cells::Computed);
    let (layers, width) = (Vec::from_iter((0..field.layers()).map(of_layer)), band.columns.len());
    let mut history = History::in_layers(layers.len(), width);
    let (mut bytes, mut packed) = (Vec::new(), Vec::new());
    for y in band.rows.clone().filter(|_| !layers.is_empty()) {
        let mut row = Array::scratch(layers.len() * width);
        for (cells, layer) in row.make_mut().chunks_mut(width).zip(&layers) {
            cells.copy_from_slice(&layer[place(&from, y, &band.columns)]);
        }
        let recipe = history.recipe_for(&row);
        history.pack(recipe, row, &mut packed);
        postcard::to_io(&(recipe, packed.len()), &mut bytes).expect("a vector can grow");
        bytes.append(&mut packed);
    }
    bytes
}

/// Each of the `layers` is `[rows, columns]` of the area that they are read `into`.
pub fn read(mut bytes: &[u8], band: &Area, into: &Area, layers: &mut [&mut [f64]]) -> Option<()> {
    let (shared, width) = (band.meet(into), band.columns.len());
    let (len, mut history) = (layers.len() * width, History::default());
    for y in (band.rows.start..shared.rows.end).filter(|_| len > 0) {
        let (recipe, count): (_, usize);
        ((recipe, count), bytes) = postcard::take_from_bytes(bytes).ok()?;
        let row = history.unpack(len, recipe, bytes.split_off(..count)?)?;
        for (cells, layer) in row.chunks(width).zip(&mut *layers).filter(|_| y >= shared.rows.start)
        {
            let cells = &cells[place(band, band.rows.start, &shared.columns)];
            layer[place(into, y, &shared.columns)].copy_from_slice(cells);
        }
    }
    Some(())
}

/// Of some cells of a row, in one dense layer of an area.
fn place(area: &Area, y: i32, x: &Range<i32>) -> Range<usize> {
    let start =
        (area.rows.start..y).len() * area.columns.len() + (area.columns.start..x.start).len();
    start..start + x.len()
}
