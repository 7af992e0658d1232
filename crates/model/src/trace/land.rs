//! Finds the tiles that the grid's mask has made zero on land, whatever the other inputs are.
//!
//! Their derivatives are zero there too. So a sum of one does not depend on which land the ranks have.
//! A product with the mask is not among them, since land may hold NaN.

use super::Recorder;
use crate::Grid;
use crate::grid::Origin;
use ebbtide_ir::{Binary::*, Unary::*, *};
use rustc_hash::{FxHashMap, FxHashSet};

/// What a tile or a padded field holds on the land of its tile.
#[derive(Clone, Copy, PartialEq)]
enum OnLand {
    /// Or false.
    Zero,
    True,
    /// As a bed's depth may be. NaN is not positive either.
    NotPositive,
}
use OnLand::*;

pub(super) fn zero_on_land(rank: &RankProgram, recorder: &Recorder) -> FxHashSet<Value> {
    let Some(grid) = Grid::first_of(recorder).filter(|grid| grid.has_inland()) else {
        return FxHashSet::default();
    };
    if !recorder.origins.values().all(|(other, _)| grid.is_same(other)) {
        return FxHashSet::default();
    }
    let (tables, (known, literals, weighted)) = (&rank.tables, Default::default());
    let mut land = Land { grid, tables, known, literals, weighted };
    rank.main.visit(&mut |inst| {
        let [out] = inst.outs[..] else { return };
        let made = match recorder.origins.get(&out) {
            Some((_, Origin::Read { input, record: None, .. })) => {
                grid.zeros_land(input).map(|is_zero| if is_zero { Zero } else { NotPositive })
            }
            Some(_) => None,
            None => land.made(inst),
        };
        land.known.extend(made.map(|made| (out, made)));
    });
    let is_tile = |x: &Value| tables[*x].shape.ends_with(&grid.tile_shape());
    land.known.into_iter().filter_map(|(x, it)| (it == Zero).then_some(x)).filter(is_tile).collect()
}

struct Land<'a> {
    grid: &'a Grid,
    tables: &'a Tables,
    known: FxHashMap<Value, OnLand>,
    /// The constants that one number fills.
    literals: FxHashMap<Value, f64>,
    /// Those that a factor may have made NaN on land. A test would turn that into a number.
    weighted: FxHashSet<Value>,
}

impl Land<'_> {
    fn plane(&self, x: Value) -> Option<[usize; 2]> {
        self.tables[x].shape.last_chunk().copied()
    }

    fn made(&mut self, Inst { op, args, outs, .. }: &Inst) -> Option<OnLand> {
        let (out, tile) = (outs[0], self.grid.tile_shape());
        match op {
            Op::Const(numbers) if numbers.len() == 1 => _ = self.literals.insert(out, numbers[0]),
            Op::Broadcast | Op::Unary(Cast) if let Some(&number) = self.literals.get(&args[0]) => {
                self.literals.insert(out, number);
            }
            _ => {}
        }
        let is_open =
            |x| !self.known.contains_key(x) && !self.literals.get(x).is_some_and(|x| x.is_finite());
        let is_weighted = *op == Op::Binary(Mul) && args.iter().any(is_open)
            || args.iter().any(|x| self.weighted.contains(x) && self.known.contains_key(x));
        if is_weighted && self.tables[out].dtype != DType::Float {
            return None;
        }
        self.weighted.extend(is_weighted.then_some(out));
        let plane = self.plane(out)?;
        let layers = self.tables[out].shape.len() - 2;
        let of =
            |at: usize| self.known.get(&args[at]).filter(|_| self.plane(args[at]) == Some(plane));
        let is = |at: usize, what: OnLand| of(at) == Some(&what);
        let literal = |at: usize| self.literals.get(&args[at]).copied();
        let is_zero = |at: usize| is(at, Zero) || literal(at) == Some(0.0);
        // If such a factor makes NaN on land, it makes no number in the water either.
        let is_flat = |at: usize| self.tables[args[at]].shape.iter().rev().take(2).all(|&n| n == 1);
        let holds = match op {
            Op::Const(marks) if self.tables[out].dtype == DType::Bool => {
                *self.tables[out].shape == tile && self.grid.is_mask(marks)
            }
            Op::Window { offset } if offset[layers..] == [self.grid.halo() as isize; 2] => {
                let is_interior =
                    plane == tile && self.plane(args[0]) == Some(self.grid.padded_shape());
                let keeps_layers = offset[..layers].iter().all(|&by| by == 0)
                    && self.tables[args[0]].shape[..layers] == self.tables[out].shape[..layers];
                return self.known.get(&args[0]).copied().filter(|_| is_interior && keeps_layers);
            }
            Op::Broadcast | Op::StopGradient | Op::Reshape => return of(0).copied(),
            Op::Unary(Not) if is(0, Zero) => return Some(True),
            Op::Unary(Not) => is(0, True),
            Op::Unary(Cast | Neg | Abs) => is(0, Zero),
            Op::Binary(Less) if literal(0) >= Some(0.0) => is(1, Zero) || is(1, NotPositive),
            Op::Binary(Equal) if is(0, Zero) && literal(1) == Some(0.0) => return Some(True),
            Op::Binary(Equal) => is(0, Zero) && literal(1).is_some(),
            Op::Binary(And) => is(0, Zero) || is(1, Zero),
            Op::Binary(Or) if is(0, True) || is(1, True) => return Some(True),
            Op::Binary(Add | Sub | Or | NotEqual) => {
                (0..2).all(is_zero) && of(0).or(of(1)).is_some()
            }
            Op::Binary(Mul) => {
                (0..2).any(|at| is(at, Zero) && (is(1 - at, Zero) || is_flat(1 - at)))
            }
            Op::Binary(Div) => is(0, Zero) && is_flat(1) && literal(1).is_some_and(|by| by != 0.0),
            Op::Select if is(0, Zero) => is_zero(2),
            Op::Select if is(0, True) => is_zero(1),
            Op::Select => (1..3).all(is_zero) && of(1).or(of(2)).is_some(),
            &Op::Reduce { kind: Reduction::Sum, axis } => axis < layers && is(0, Zero),
            _ => false,
        };
        holds.then_some(Zero)
    }
}
