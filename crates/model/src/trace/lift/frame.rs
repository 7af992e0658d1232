//! Where a grid lies in its frame.

use crate::Grid;
use ebbtide_ir::Frame;

/// Sets of cells of the frame.
#[derive(Clone, Copy)]
pub enum Cells {
    Wet,
    Near,
    /// The near cells with their halos.
    Padded,
    Grid,
}

impl Cells {
    pub const ALL: [Self; 4] = [Self::Wet, Self::Near, Self::Padded, Self::Grid];
}

pub struct Framing<'a> {
    pub grid: &'a Grid,
    pub shape: [usize; 2],
    /// The rows and the columns before the grid's first.
    pub margin: usize,
}

impl<'a> Framing<'a> {
    pub fn new(grid: &'a Grid) -> Self {
        let margin = Frame::COMPUTED_HALOS * grid.halo().max(1);
        let shape = grid.shape().map(|extent| extent + 2 * margin);
        Self { grid, shape, margin }
    }

    /// The row-major place of one of the grid's cells.
    pub fn place(&self, [y, x]: [usize; 2]) -> usize {
        (y + self.margin) * self.shape[1] + x + self.margin
    }

    pub fn marks(&self, cells: Cells) -> Vec<bool> {
        let (grid, mut marks) = (self.grid, vec![false; self.shape[0] * self.shape[1]]);
        let reach = if let Cells::Padded = cells { grid.halo() } else { 0 };
        let has = |&[y, x]: &[usize; 2]| match cells {
            Cells::Wet => grid.is_wet(y, x),
            Cells::Near | Cells::Padded => grid.is_near(y, x),
            Cells::Grid => true,
        };
        let [ny, nx] = grid.shape();
        for cell in (0..ny).flat_map(|y| (0..nx).map(move |x| [y, x])).filter(has) {
            let first = self.place(cell) - reach * (self.shape[1] + 1);
            for row in 0..=2 * reach {
                marks[first + row * self.shape[1]..][..=2 * reach].fill(true);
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
