//! Where a grid lies in its frame.

use crate::Grid;
use ebbtide_ir::Frame;
use std::sync::Arc;

/// The cells beyond each end of a periodic axis. Few steps reach further, and those copy them twice.
const LAP: usize = 8;

/// Sets of cells of the frame.
#[derive(Clone, Copy, PartialEq)]
pub enum Cells {
    /// These three repeat in the laps.
    Wet,
    Near,
    Grid,
    /// The near cells, each once.
    Counted,
    /// Those with their halos.
    Padded,
}

impl Cells {
    pub const ALL: [Self; 5] = [Self::Wet, Self::Near, Self::Grid, Self::Counted, Self::Padded];
}

pub struct Framing<'a> {
    pub grid: &'a Grid,
    pub shape: [usize; 2],
    /// The rows and the columns before the grid's first.
    pub corner: [usize; 2],
    /// As in [`WholeGrid`](ebbtide_ir::WholeGrid).
    pub laps: [usize; 2],
}

impl<'a> Framing<'a> {
    pub fn new(grid: &'a Grid) -> Self {
        let margin = Frame::COMPUTED_HALOS * grid.halo().max(1);
        let laps = grid.periodic().map(|wraps| if wraps { LAP.max(2 * grid.halo()) } else { 0 });
        let corner = laps.map(|lap| margin + lap);
        let shape = [0, 1].map(|axis| grid.shape()[axis] + 2 * corner[axis]);
        Self { grid, shape, corner, laps }
    }

    pub fn has_laps(&self) -> bool {
        self.laps != [0; 2]
    }

    /// The row-major place of one of the grid's cells.
    pub fn place(&self, [y, x]: [usize; 2]) -> usize {
        (y + self.corner[0]) * self.shape[1] + x + self.corner[1]
    }

    /// The same for one that may be just past a periodic end, where the lap may be stale.
    pub fn own_place(&self, cell: [usize; 2]) -> usize {
        let wraps = |axis: usize| self.laps[axis] > 0;
        self.place([0, 1].map(|i| if wraps(i) { cell[i] % self.grid.shape()[i] } else { cell[i] }))
    }

    /// The place of each cell of the grid and its laps, with the grid's cell that it stands for.
    fn cells(&self) -> impl Iterator<Item = (usize, [usize; 2])> {
        let along = |axis: usize| {
            let (extent, corner, lap) =
                (self.grid.shape()[axis], self.corner[axis], self.laps[axis]);
            let own = move |at: usize| (at + corner * extent - corner) % extent;
            Vec::from_iter((corner - lap..corner + extent + lap).map(|at| (at, own(at))))
        };
        let (rows, columns, width) = (along(0), Arc::<[_]>::from(along(1)), self.shape[1]);
        rows.into_iter().flat_map(move |(row, y)| {
            let columns = columns.clone();
            (0..columns.len()).map(move |nth| (row * width + columns[nth].0, [y, columns[nth].1]))
        })
    }

    /// The places of the laps' cells, and of those that they stand for. A padded field has values
    /// beyond a wall too, so the laps go on for a halo there.
    pub fn images(&self) -> [Arc<[usize]>; 2] {
        let [rows, columns] = [0, 1].map(|axis| {
            let (extent, corner, lap) =
                (self.grid.shape()[axis], self.corner[axis], self.laps[axis]);
            let beyond = if lap > 0 { lap } else { self.grid.halo() };
            let own = |at: usize| match lap {
                0 => at,
                _ => corner + (at + corner * extent - corner) % extent,
            };
            Vec::from_iter((corner - beyond..corner + extent + beyond).map(|at| [at, own(at)]))
        });
        let places = |y: &[usize; 2], x: &[usize; 2]| [0, 1].map(|i| y[i] * self.shape[1] + x[i]);
        let pairs = rows.iter().flat_map(|y| columns.iter().map(|x| places(y, x).into()));
        let (laps, own): (Vec<_>, Vec<_>) = pairs.filter(|(place, own)| place != own).unzip();
        [laps.into(), own.into()]
    }

    pub fn marks(&self, cells: Cells) -> Vec<bool> {
        let (grid, mut marks) = (self.grid, vec![false; self.shape[0] * self.shape[1]]);
        let reach = if let Cells::Padded = cells { grid.halo() } else { 0 };
        let has = |&(place, [y, x]): &(usize, [usize; 2])| match cells {
            Cells::Wet => grid.is_wet(y, x),
            Cells::Near | Cells::Padded => grid.is_near(y, x),
            Cells::Grid => true,
            Cells::Counted => grid.is_near(y, x) && place == self.place([y, x]),
        };
        for (place, _) in self.cells().filter(has) {
            let first = place - reach * (self.shape[1] + 1);
            for row in 0..=2 * reach {
                marks[first + row * self.shape[1]..][..=2 * reach].fill(true);
            }
        }
        if cells == Cells::Padded && self.has_laps() {
            let is_past = |axis: usize, at: usize| {
                self.laps[axis] > 0 && at.wrapping_sub(self.corner[axis]) >= grid.shape()[axis]
            };
            for (place, mark) in marks.iter_mut().enumerate() {
                *mark &= !is_past(0, place / self.shape[1]) && !is_past(1, place % self.shape[1]);
            }
        }
        marks
    }

    pub fn frame(&self) -> Frame {
        let near = self.marks(Cells::Near);
        let turns = (1..near.len()).filter(|&cell| near[cell] != near[cell - 1]);
        Frame { shape: self.shape, halo: self.grid.halo().max(1), near: turns.collect() }
    }
}
