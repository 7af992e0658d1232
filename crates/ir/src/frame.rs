//! The cells on which a whole-grid program works.

use crate::RankProgram;
use serde::{Deserialize, Serialize};
use std::ops::Range;
use std::sync::Arc;

/// A grid with a margin round it. An array's [`Type`](crate::Type) says whether it is a *field* on it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Frame {
    pub shape: [usize; 2],
    /// The grid's halo, or 1 if it has none.
    pub halo: usize,
    /// The row-major cells at which the runs of cells near water begin and end, in turn.
    pub near: Arc<[usize]>,
}

impl Frame {
    /// All that leaves the fields is zero, or is discarded, beyond so many halos from the near cells.
    pub const EXACT_HALOS: usize = 1;
    /// Those cells depend on none beyond so many halos, in either sweep.
    pub const COMPUTED_HALOS: usize = 3;

    pub fn cells(&self) -> usize {
        self.shape[0] * self.shape[1]
    }

    pub fn near_runs(&self) -> impl Iterator<Item = Range<usize>> {
        self.near.as_chunks().0.iter().map(|&[from, to]| from..to)
    }
}

/// What all of a job's ranks do, as one program on fields, with no messages.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct WholeGrid {
    pub frame: Frame,
    pub program: RankProgram,
    /// Along y and x, the near cells beyond each end of a periodic axis. They stand for those at the other.
    #[serde(default)]
    pub laps: [usize; 2],
}

impl WholeGrid {
    /// The grid's own rows and columns in the frame.
    pub fn own(&self) -> [Range<usize>; 2] {
        let before = self.laps.map(|lap| lap + Frame::COMPUTED_HALOS * self.frame.halo);
        [0, 1].map(|axis| before[axis]..self.frame.shape[axis].saturating_sub(before[axis]))
    }
}

/// Whether a program runs on blocks.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub enum Blocks {
    #[default]
    NotAsked,
    /// The line that stood in the way, and why. The program runs on plain ranks.
    Obstacle(Arc<str>),
    Whole(Arc<WholeGrid>),
}

impl Blocks {
    /// Release 0.3.0 marked no field, but traced no other array that ends in the frame's shape.
    /// Later programs always have the types of the frame's masks, which are fields.
    pub(crate) fn mark_released_fields(&mut self) {
        let Self::Whole(whole) = self else { return };
        let WholeGrid { frame, program, .. } = Arc::make_mut(whole);
        let types = &mut program.tables.types;
        if !types.iter().any(|ty| ty.is_field) {
            types.iter_mut().for_each(|ty| ty.is_field = ty.shape.ends_with(&frame.shape));
        }
    }
}
