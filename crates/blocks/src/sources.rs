//! Makes the rows of fields that come from dense arrays.

use crate::memory::Line;
use crate::points::Points;
use crate::{Area, Layout};
use ebbtide_ir::Array;
use ebbtide_kernels::rows::GROUP;
use std::ops::Range;
use std::sync::Arc;

pub enum Source {
    /// Over an area of the frame that has all the block's cells.
    Dense(Array, Area),
    /// One number for each layer.
    Profile(Array),
    /// Zeros, with a row of numbers added at the points of each layer.
    Spread(Arc<Points>, Array),
}

impl Source {
    pub fn make(&self, layout: &Layout, y: i32, x: Range<i32>, lines: &mut [Line]) {
        let layers = lines.len() / x.len();
        match self {
            Self::Dense(dense, area) => {
                let ([y, x], columns) = (layout.place(y, x.start), area.columns.len());
                let (y, x) = (y - area.rows.start as usize, x - area.columns.start as usize);
                for (layer, plane) in dense.chunks(area.cells()).enumerate() {
                    let row = &plane[y * columns..][x..columns];
                    let lines = lines[layer..].iter_mut().step_by(layers);
                    for (line, cells) in lines.zip(row.chunks(GROUP)) {
                        *line = cells.try_into().unwrap_or_else(|_| {
                            std::array::from_fn(|lane| cells.get(lane).copied().unwrap_or(0.0))
                        });
                    }
                }
            }
            Self::Profile(profile) => {
                let numbers = profile.iter().cycle();
                lines.iter_mut().zip(numbers).for_each(|(line, &number)| line.fill(number));
            }
            Self::Spread(points, numbers) => {
                lines.fill([0.0; GROUP]);
                for [point, group, lane] in points.within(layout, y, x) {
                    for layer in 0..layers {
                        lines[group * layers + layer][lane] +=
                            numbers[layer * points.len() + point];
                    }
                }
            }
        }
    }
}
