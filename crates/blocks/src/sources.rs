//! Makes the rows of fields that come from dense arrays.

use crate::area::meet;
use crate::memory::Line;
use crate::points::Points;
use crate::{Area, Layout};
use ebbtide_ir::Array;
use ebbtide_kernels::rows::GROUP;
use std::ops::Range;
use std::sync::Arc;

pub enum Source {
    /// Over an area of the frame, with zeros beyond it.
    Dense(Array, Area),
    /// One number for each layer.
    Profile(Array),
    /// One number for each layer and each row of the frame.
    Lines(Array),
    /// Zeros, with a row of numbers added at the points of each layer.
    Spread(Arc<Points>, Array),
}

impl Source {
    pub fn make(&self, layout: &Layout, y: i32, x: Range<i32>, lines: &mut [Line]) {
        let layers = lines.len() / x.len();
        let place = |layer, column| layout.vector.place(layers, layer, column);
        match self {
            Self::Dense(dense, area) => {
                lines.fill([0.0; GROUP]);
                let Area { rows, columns } = area.within(&layout.held);
                let left = x.start * GROUP as i32;
                let wanted = meet(&columns, &(left..x.end * GROUP as i32));
                if !rows.contains(&y) || wanted.is_empty() {
                    return;
                }
                let first = (y - rows.start) as usize * columns.len();
                let first = first + (wanted.start - columns.start) as usize;
                let (column, row) = ((wanted.start - left) as usize, lines.as_flattened_mut());
                // The planes lie far apart, so each is read in one run.
                for (layer, plane) in dense.chunks(area.cells()).enumerate() {
                    let (numbers, place) =
                        (&plane[first..][..wanted.len()], |x| place(layer, column + x));
                    match layout.vector.0 {
                        2 => deal::<2>(numbers, column, row, place),
                        4 => deal::<4>(numbers, column, row, place),
                        _ => deal::<GROUP>(numbers, column, row, place),
                    }
                }
            }
            Self::Profile(profile) => {
                let vectors = lines.as_flattened_mut().chunks_mut(layout.vector.0);
                vectors.zip(profile.iter().cycle()).for_each(|(vector, &x)| vector.fill(x));
            }
            Self::Lines(numbers) => {
                let own = numbers[layout.place(y, 0)[0]..].iter().step_by(layout.frame[0]);
                let vectors = lines.as_flattened_mut().chunks_mut(layout.vector.0);
                vectors.zip(own.cycle()).for_each(|(vector, &x)| vector.fill(x));
            }
            Self::Spread(points, numbers) => {
                lines.fill([0.0; GROUP]);
                let (row, mut last) = (lines.as_flattened_mut(), None);
                for [point, group, lane] in points.within(layout, y, x) {
                    let column = group * GROUP + lane;
                    let is_first = last.replace(column) != Some(column);
                    for layer in 0..layers {
                        let (cell, number) =
                            (&mut row[place(layer, column)], numbers[layer * points.len() + point]);
                        *cell = if is_first { number } else { *cell + number };
                    }
                }
            }
        }
    }
}

/// Copies numbers, which begin at this column, to their places in a row. Whole vectors go at once.
#[inline(always)]
fn deal<const LANES: usize>(
    numbers: &[f64],
    column: usize,
    row: &mut [f64],
    place: impl Fn(usize) -> usize,
) {
    let (head, rest) = numbers.split_at(numbers.len().min(column.next_multiple_of(LANES) - column));
    let (vectors, tail) = rest.as_chunks::<LANES>();
    for (x, vector) in (head.len()..).step_by(LANES).zip(vectors) {
        row[place(x)..][..LANES].copy_from_slice(vector);
    }
    let ends = (0..).zip(head).chain((numbers.len() - tail.len()..).zip(tail));
    ends.for_each(|(x, &number)| row[place(x)] = number);
}
