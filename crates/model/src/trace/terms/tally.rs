//! Sums the labels of an array's cells, and finds those of its cells that must hold zero.

use super::axis::{Axis, Label, Role};
use super::cells::Cells;
use std::num::Wrapping;

#[derive(Clone, Copy, Default)]
pub(super) struct Tally {
    /// Of the cells' count, names and stencils.
    sums: [Wrapping<u64>; 3],
    /// Which of these some label lacks.
    gaps: [bool; 3],
}

impl Tally {
    fn of(labels: impl Iterator<Item = Label>) -> Self {
        let tally = |label: Label| {
            let numbers = [1, label.name, label.stencil];
            Self { sums: numbers.map(Wrapping), gaps: numbers.map(|number| number == 0) }
        };
        labels.map(tally).fold(Self::default(), Self::plus)
    }

    fn zip(self, other: Self, f: fn(Wrapping<u64>, Wrapping<u64>) -> Wrapping<u64>) -> Self {
        let sums = std::array::from_fn(|i| f(self.sums[i], other.sums[i]));
        Self { sums, gaps: std::array::from_fn(|i| self.gaps[i] || other.gaps[i]) }
    }

    pub fn plus(self, other: Self) -> Self {
        self.zip(other, |a, b| a + b)
    }

    pub fn times(self, times: u64) -> Self {
        Self { sums: self.sums.map(|sum| sum * Wrapping(times)), ..self }
    }

    pub fn is_zero(self) -> bool {
        (0..3).all(|i| self.gaps[i] || self.sums[i].0 == 0)
    }

    pub fn has_names(self) -> bool {
        !self.gaps[1]
    }
}

impl Cells {
    /// Whether it has a whole halo or any ghosts, and is not just a shifted tile.
    pub fn is_padded(&self) -> bool {
        (0..self.axes.len()).any(|axis| self.is_padded_along(axis))
    }

    pub fn is_padded_along(&self, axis: usize) -> bool {
        let is_halo = |axis: &Axis, i: usize| axis.at(i).role == Role::Halo;
        let is_padded = |axis: &Axis| {
            axis.has(Role::Ghost)
                || (axis.len() > 2 && is_halo(axis, 0) && is_halo(axis, axis.len() - 1))
        };
        self.axes[axis].factors().into_iter().any(is_padded)
    }

    /// The axes from the first to the last that decide whether a cell counts, and those round them.
    fn split(&self, drops_halo: bool) -> [Vec<&Axis>; 3] {
        let mut before = Vec::from_iter(self.axes.iter().flat_map(Axis::factors));
        let decides = |axis: &&Axis| {
            let has_foreign = axis.has(Role::Halo) || axis.has(Role::Ghost);
            (drops_halo && (has_foreign || axis.has(Role::Masked)))
                || (self.wet.is_some() && (has_foreign || axis.has(Role::Owned)))
        };
        let after = before.split_off(before.iter().rposition(decides).map_or(0, |last| last + 1));
        let deciding = before.split_off(before.iter().position(decides).unwrap_or(0));
        [before, deciding, after]
    }

    /// The cells along the deciding axes, and whether each counts.
    fn sift(&self, deciding: &[&Axis], drops_halo: bool) -> impl Iterator<Item = (Label, bool)> {
        let joined = Axis::Joined(deciding.iter().map(|&axis| axis.clone()).collect());
        let is_on_grid = !deciding.is_empty() || self.fixed.role == Role::Owned;
        let wet = self.wet.as_ref().filter(|_| is_on_grid && !self.is_spread);
        (0..joined.len()).map(move |i| {
            let label = joined.at(i).and(self.fixed);
            let cell = wet.zip(label.position.cell());
            let is_dry = cell.is_some_and(|(wet, cell)| wet.get(cell) == Some(&false));
            (label, !(is_dry || (drops_halo && label.role.is_foreign())))
        })
    }

    /// Of the cells that count: none on land, and with `drops_halo` none of other ranks.
    pub fn tally(&self, drops_halo: bool) -> Tally {
        let [before, deciding, after] = self.split(drops_halo);
        let counted = Tally::of(self.sift(&deciding, drops_halo).filter(|x| x.1).map(|x| x.0));
        let others = before.into_iter().chain(after).map(|axis| match *axis {
            Axis::Repeated(label, len) => Tally::of([label].into_iter()).times(len as u64),
            _ => Tally::of(axis.labels()),
        });
        others.fold(counted, |a, b| a.zip(b, |a, b| a * b))
    }

    /// Unless all cells count: a shape for the array, and which count along the middle axis of that.
    pub fn counted(&self, drops_halo: bool) -> Option<([usize; 3], Vec<bool>)> {
        let axes = self.split(drops_halo);
        let counted = Vec::from_iter(self.sift(&axes[1], drops_halo).map(|x| x.1));
        let shape = axes.map(|axes| axes.into_iter().map(Axis::len).product());
        counted.contains(&false).then_some((shape, counted))
    }
}
