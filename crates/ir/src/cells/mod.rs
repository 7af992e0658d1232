//! Works out, from a whole-grid program alone, what holds in each cell of its values.
//!
//! `masks` finds the numbers that constants settle, `right` the cells that a block gets right, and
//! `asked` those that the model has a use for.

mod asked;
mod masks;
mod right;
mod sets;

pub use asked::Asked;
pub use right::WrongCell;
pub use sets::Set as CellSet;

use crate::{Frame, Span, WholeGrid};
use sets::{Plane, Set, Sets};
use std::ops::Range;

/// If the cells of a loop's state still change after so many turns, the worst is assumed.
const MOST_TURNS: usize = 64;

/// A frame's cells, and the arithmetic of sets of them.
struct Cells {
    sets: Sets,
    frame: Plane,
    /// The cells that stand for no other. They include those beyond a wall.
    own: Set,
    near: Set,
    /// Those that a block computes.
    exact: Set,
    /// For each periodic axis, its own cells.
    periods: [Option<Range<usize>>; 2],
}

impl Cells {
    fn new(whole @ WholeGrid { frame, laps, .. }: &WholeGrid) -> Self {
        let mut sets = Sets::default();
        let periods = [0, 1].map(|axis| (laps[axis] > 0).then(|| whole.own()[axis].clone()));
        let own = [0, 1].map(|axis| periods[axis].clone().unwrap_or(0..frame.shape[axis]));
        let (own, near) = (sets.rectangle(frame.shape, own), sets.of_runs(frame.near_runs()));
        let (mut exact, reach) = (near, (Frame::EXACT_HALOS * frame.halo) as isize);
        for axis in 0..2 {
            exact = sets.smeared(exact, frame.shape, axis, -reach..=reach);
        }
        Self { sets, frame: frame.shape, own, near, exact, periods }
    }

    /// The own cell that one stands for.
    fn image(&self, cell: usize) -> usize {
        let at = [cell / self.frame[1], cell % self.frame[1]];
        let [y, x] = [0, 1].map(|axis| match &self.periods[axis] {
            Some(own) => own.start + (at[axis] + own.start * (own.len() - 1)) % own.len(),
            None => at[axis],
        });
        y * self.frame[1] + x
    }

    /// All the cells that are a whole number of periods from these.
    fn repeated(&mut self, mut set: Set) -> Set {
        for axis in 0..2 {
            let Some(own) = &self.periods[axis] else { continue };
            let (period, most) = (own.len() as isize, own.start.div_ceil(own.len()) as isize);
            set = self.sets.smeared(set, self.frame, axis, (-most..=most).map(|n| n * period));
        }
        set
    }
}

/// An array's extents along its last two axes.
fn plane(shape: &[usize]) -> Plane {
    [2, 1].map(|back| shape.len().checked_sub(back).map_or(1, |axis| shape[axis]))
}

/// A window's offsets along those.
fn across(offset: &[isize]) -> [isize; 2] {
    [2, 1].map(|back| offset.len().checked_sub(back).map_or(0, |axis| offset[axis]))
}

/// The rows and the columns between which a slice lies.
fn bounds(region: &[Span]) -> [Range<usize>; 2] {
    [2, 1].map(|back| match region.len().checked_sub(back).map(|axis| region[axis]) {
        None => 0..1,
        Some(Span { len: 0, .. }) => 0..0,
        Some(Span { start, step, len }) => {
            let last = start.wrapping_add_signed(step * (len as isize - 1));
            start.min(last)..start.max(last) + 1
        }
    })
}
