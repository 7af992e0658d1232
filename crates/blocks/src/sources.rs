//! Makes the rows of fields that come from dense arrays.

use crate::area::lanes;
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
                for (group, lines) in x.zip(lines.chunks_mut(layers.max(1))) {
                    let lanes = lanes(group, &columns);
                    if rows.contains(&y) && !lanes.is_empty() {
                        let column = group * GROUP as i32 + lanes.start as i32 - columns.start;
                        let first = (y - rows.start) as usize * columns.len() + column as usize;
                        for (layer, plane) in dense.chunks(area.cells()).enumerate() {
                            for (lane, &number) in lanes.clone().zip(&plane[first..]) {
                                lines.as_flattened_mut()[place(layer, lane)] = number;
                            }
                        }
                    }
                }
            }
            Self::Profile(profile) => {
                let vectors = lines.as_flattened_mut().chunks_mut(layout.vector.0);
                vectors.zip(profile.iter().cycle()).for_each(|(vector, &x)| vector.fill(x));
            }
            Self::Spread(points, numbers) => {
                lines.fill([0.0; GROUP]);
                for [point, group, lane] in points.within(layout, y, x) {
                    for layer in 0..layers {
                        lines.as_flattened_mut()[place(layer, group * GROUP + lane)] +=
                            numbers[layer * points.len() + point];
                    }
                }
            }
        }
    }
}
