//! Tells the trace which cells a field has, so that the misfit counts each once.

use super::{Grid, Layout, Tile};
use crate::trace::{self, Axis, Field, Label, Made, Mark, Position, Recorder, Role};
use crate::{Traced, constant};
use ebbtide_ir::{DType, Op, Type};
use std::sync::Arc;

/// The axes of a tile with `width` cells round it.
pub(super) fn axes(tile: &Tile, shape: [usize; 2], periodic: [bool; 2], width: usize) -> [Axis; 2] {
    [0, 1].map(|axis| {
        let (own, last) = ([&tile.y, &tile.x][axis], shape[axis] as isize - 1);
        let label = |index: isize| {
            let cell =
                if periodic[axis] { index.rem_euclid(last + 1) } else { index.clamp(0, last) };
            let role = if own.contains(&(index as usize)) { Role::Owned } else { Role::Halo };
            let position = Position::along(axis, cell as usize * [shape[1], 1][axis]);
            Label { position, ..Label::new(1 - axis, index, role) }
        };
        (own.start as isize - width as isize..(own.end + width) as isize).map(label).collect()
    })
}

impl Layout {
    /// Tells the trace which shapes of array may have land in them.
    #[track_caller]
    pub(super) fn note_land(&self, shape: [usize; 2], rank: usize, width: usize) {
        if self.has_inland || self.wet.as_ref().is_some_and(|wet| wet.contains(&false)) {
            let tile = self.tiles[rank].shape();
            trace::with(|x| x.coasts.extend([shape, tile, tile.map(|cells| cells + 2 * width)]));
        }
    }
}

impl Grid {
    /// The first grid that gave a rank a field.
    pub(crate) fn first_of(recorder: &Recorder) -> Option<&Self> {
        recorder.origins.iter().min_by_key(|(value, _)| **value).map(|(_, (grid, _))| grid)
    }

    /// The rank's own wet cells in an array that has the shape of a field, if its grid has a mask.
    #[track_caller]
    pub(crate) fn water_in(x: Traced) -> Option<Traced> {
        let shape = x.shape();
        let fits = |grid: &Self| {
            let has_cells = [grid.tile_shape(), grid.padded_shape()].map(|x| shape.ends_with(&x));
            grid.layout.wet.is_some() && has_cells.contains(&true)
        };
        let grid = trace::with(|recorder| {
            let grids = recorder.origins.iter().filter(|(_, (grid, _))| fits(grid));
            grids.min_by_key(|(value, _)| **value).map(|(_, (grid, _))| grid.clone())
        })?;
        let (grid, Tile { y, x: columns }) = (&grid, grid.tile());
        let wet = y.flat_map(|y| columns.clone().map(move |x| f64::from(grid.is_wet(y, x))));
        let mut wet = constant(DType::Bool, &grid.tile_shape(), &Vec::from_iter(wet));
        if !shape.ends_with(&grid.tile_shape()) {
            let op = Op::Window { offset: [-(grid.halo() as isize); 2].into() };
            wet = trace::emit_as(op, &[wet], &Type::new(DType::Bool, &grid.padded_shape()));
        }
        Some(wet)
    }

    /// Whether both have the same tiles and communicator, on whichever ranks.
    pub(crate) fn is_same(&self, other: &Self) -> bool {
        Arc::ptr_eq(&self.layout, &other.layout) && self.comm.is_same(&other.comm)
    }

    /// Whether they differ only in how they are divided.
    pub(crate) fn is_like(&self, other: &Self) -> bool {
        (self.shape, self.periodic, self.width, &self.layout.wet)
            == (other.shape, other.periodic, other.width, &other.layout.wet)
    }

    pub(crate) fn has_inland(&self) -> bool {
        self.layout.has_inland
    }

    /// `None` unless the input is the grid's mask. Then, whether it holds just zeros on land.
    pub(crate) fn zeros_land(&self, input: &crate::Input) -> Option<bool> {
        self.layout.mask.as_ref().filter(|mask| *mask.0 == *input.name()).map(|mask| mask.1)
    }

    pub(crate) fn periodic(&self) -> [bool; 2] {
        self.periodic
    }

    /// Whether every tiling covers a cell.
    pub(crate) fn is_near(&self, y: usize, x: usize) -> bool {
        self.layout.near_water.as_ref().is_none_or(|near| near[y * self.shape[1] + x])
    }

    /// Whether a constant of the tile's shape marks its wet cells.
    pub(crate) fn is_mask(&self, numbers: &[f64]) -> bool {
        let Tile { y, x } = self.tile();
        let wet = y.flat_map(|y| x.clone().map(move |x| f64::from(self.is_wet(y, x))));
        wet.zip(numbers.iter().cycle()).all(|(wet, &number)| wet == number)
    }

    #[track_caller]
    pub(super) fn marked(&self, field: Traced, made: Made) -> Traced {
        let axes = self.axes[usize::from(self.is_padded(field))].to_vec();
        let wet = self.layout.wet.clone().filter(|_| self.layout.has_inland);
        trace::mark(field, Mark::Field(Field { axes, wet, made }))
    }

    /// Marks `padded` as `field` with other ranks' cells round it.
    #[track_caller]
    pub(super) fn exchanged(&self, field: Traced, padded: Traced) -> Traced {
        let [from, to] = trace::with(|recorder| [field, padded].map(|x| recorder.value(x)));
        if from == to { padded } else { self.marked(padded, Made::From(from)) }
    }
}
