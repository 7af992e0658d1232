//! Rectangles of cells.

use crate::margin::Margin;
use crate::tiling::Tile;
use ebbtide_kernels::rows::GROUP;
use serde::{Deserialize, Serialize};
use std::ops::Range;

const WIDTH: i32 = GROUP as i32;

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Area {
    pub rows: Range<i32>,
    pub columns: Range<i32>,
}

impl Area {
    pub fn whole([rows, columns]: [usize; 2]) -> Self {
        Self { rows: 0..rows as i32, columns: 0..columns as i32 }
    }

    pub fn shape(&self) -> [usize; 2] {
        [self.rows.len(), self.columns.len()]
    }

    pub fn cells(&self) -> usize {
        self.rows.len() * self.columns.len()
    }

    pub fn is_empty(&self) -> bool {
        self.cells() == 0
    }

    pub fn meet(&self, other: &Self) -> Self {
        Self { rows: meet(&self.rows, &other.rows), columns: meet(&self.columns, &other.columns) }
    }

    /// The least that covers both.
    pub fn join(&self, other: &Self) -> Self {
        let join = |a: &Range<i32>, b: &Range<i32>| a.start.min(b.start)..a.end.max(b.end);
        match (self.is_empty(), other.is_empty()) {
            (_, true) => self.clone(),
            (true, _) => other.clone(),
            _ => Self {
                rows: join(&self.rows, &other.rows),
                columns: join(&self.columns, &other.columns),
            },
        }
    }

    /// Nothing grows to nothing.
    pub(crate) fn grown(&self, Margin([y, x]): Margin) -> Self {
        let grow = |own: &Range<i32>, by: [i32; 2]| own.start - by[0]..own.end + by[1];
        match self.is_empty() {
            true => Self::default(),
            false => Self { rows: grow(&self.rows, y), columns: grow(&self.columns, x) },
        }
    }

    /// Before and after a row, or a column.
    pub(crate) fn split(&self, is_across: bool, at: i32) -> [Self; 2] {
        let Self { rows, columns } = self;
        match is_across {
            true => [rows.start..at, at..rows.end].map(|rows| Self { rows, ..self.clone() }),
            false => {
                [columns.start..at, at..columns.end].map(|columns| Self { columns, ..self.clone() })
            }
        }
    }

    /// Counted from the corner of another.
    pub(crate) fn within(&self, other: &Self) -> Self {
        let shift = |own: &Range<i32>, by: &Range<i32>| own.start - by.start..own.end - by.start;
        Self { rows: shift(&self.rows, &other.rows), columns: shift(&self.columns, &other.columns) }
    }

    /// The groups that have any of its cells.
    #[inline]
    pub(crate) fn tile(&self) -> Tile {
        Tile { y: self.rows.clone(), x: groups(&self.columns) }
    }
}

impl From<&Tile> for Area {
    fn from(Tile { y, x }: &Tile) -> Self {
        Self { rows: y.clone(), columns: x.start * WIDTH..x.end * WIDTH }
    }
}

#[inline]
pub fn meet(a: &Range<i32>, b: &Range<i32>) -> Range<i32> {
    let start = a.start.max(b.start);
    start..a.end.min(b.end).max(start)
}

#[inline]
pub fn groups(columns: &Range<i32>) -> Range<i32> {
    if columns.is_empty() { 0..0 } else { columns.start / WIDTH..(columns.end + WIDTH - 1) / WIDTH }
}

/// Those of a group that lie in some columns.
#[inline]
pub fn lanes(group: i32, columns: &Range<i32>) -> Range<usize> {
    let lane = |x: i32| (x - group * WIDTH).clamp(0, WIDTH) as usize;
    lane(columns.start)..lane(columns.end)
}

#[inline]
pub fn mask(lanes: Range<usize>) -> u8 {
    let below = |lane: usize| (1u16 << lane) - 1;
    (below(lanes.end) & !below(lanes.start)) as u8
}
