//! Knows a sum along one axis that a model makes itself, as a zonal mean is made with MPI.
//!
//! Each rank sums its tile's rows, puts those among zeros where they lie in the grid, and gives that to
//! a sum over the ranks. The rounding then depends on the tiles, so this serves only blocks, which make
//! the whole sum exact.

use super::forms::{Forms, Layout};
use crate::Tile;
use crate::trace::terms::hash;
use ebbtide_ir::*;

pub(in crate::trace) struct LineSums {
    pub field: Value,
    /// That of the grid which is summed.
    pub axis: usize,
    /// The numbers that it is multiplied or divided by, the last first.
    pub factors: Vec<(Binary, Value)>,
    pub(super) formula: u64,
}

impl Forms<'_> {
    /// What the ranks' values add up to, element by element.
    pub fn line_sums(&self, given: Value) -> Option<LineSums> {
        let is_float = self.tables[given].dtype == DType::Float;
        (0..2).filter(|_| self.is_for_blocks && is_float).find_map(|axis| self.along(given, axis))
    }

    fn along(&self, given: Value, axis: usize) -> Option<LineSums> {
        let (grid, Tile { y, x: columns }) = (self.grid?, self.grid?.tile());
        let (own, mut factors) = ([columns, y][axis].clone(), Vec::new());
        // `x` is lines of this length, one after another, which begin here in those that are given.
        let (mut x, mut start, mut len) = (given, 0, grid.shape()[1 - axis]);
        loop {
            let Inst { op, args, .. } = self.makers[x.0 as usize]?;
            let is_number = |x: Value| self.shape(x).is_empty() && self.whole(x).is_some();
            x = match (op, &args[..]) {
                (Op::Reshape, &[from]) => from,
                (&Op::Binary(f @ (Binary::Mul | Binary::Div)), &[from, by]) if is_number(by) => {
                    factors.push((f, by));
                    from
                }
                (Op::Binary(Binary::Mul), &[by, from]) if is_number(by) => {
                    factors.push((Binary::Mul, by));
                    from
                }
                (Op::Update { region, .. }, &[base, part]) if self.is_zero(base) => {
                    let starts = region.iter().map(|span| (span.step == 1).then_some(span.start));
                    let (at, inner) = self.placed_in([part, x], starts.collect(), len)?;
                    (start, len) = (start + at, inner);
                    part
                }
                (Op::Window { offset }, &[part]) => {
                    let starts = offset.iter().map(|&by| usize::try_from(-by).ok());
                    let (at, inner) = self.placed_in([part, x], starts.collect(), len)?;
                    (start, len) = (start + at, inner);
                    part
                }
                (&Op::Reduce { kind: Reduction::Sum, axis: summed }, &[field]) => {
                    let is_field = matches!(self.of(field)?.layout, Layout::Field { .. });
                    let is_along = summed + 2 == self.shape(field).len() + axis;
                    (is_field && is_along && own == (start..start + len)).then_some(())?;
                    let each = factors.iter().map(|&(f, by)| (f, self.whole(by)));
                    let (total, each) = (self.subtotal(field)?.0, Vec::from_iter(each));
                    let formula = hash(("lines", axis, total, each, &self.tables[given]));
                    return Some(LineSums { field, axis, factors, formula });
                }
                _ => return None,
            };
            (self.tables[x].dtype == DType::Float).then_some(())?;
        }
    }

    fn is_zero(&self, x: Value) -> bool {
        self.numbers[x.0 as usize].is_some_and(|numbers| numbers.iter().all(|&x| x == 0.0))
    }

    /// Where the lines of a part begin within those of an array, which have this length, and their own.
    fn placed_in(
        &self,
        [part, all]: [Value; 2],
        starts: Option<Vec<usize>>,
        len: usize,
    ) -> Option<(usize, usize)> {
        let (part, all, starts) = (self.shape(part), self.shape(all), starts?);
        let fits = |&at: &usize| {
            let is_whole =
                |other: usize| other == at || (starts[other], part[other]) == (0, all[other]);
            all[at] == len
                && all[at + 1..].iter().all(|&extent| extent == 1)
                && starts[at] + part[at] <= len
                && (0..all.len()).all(is_whole)
        };
        let at = (0..all.len()).filter(|_| part.len() == all.len()).find(fits)?;
        Some((starts[at], part[at]))
    }
}
