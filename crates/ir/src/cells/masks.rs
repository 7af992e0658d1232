//! The numbers that constants settle in some cells of a value, and the copies that fill the laps.

use super::sets::Set;
use super::{Cells, across, plane};
use crate::{Binary, Block, DType, Inst, Op, Tables, Unary, Value};
use rustc_hash::FxHashMap;

/// A choice of a field itself, or else of its own values in the cells that others stand for.
#[derive(Clone, Copy)]
pub struct Refresh {
    pub field: Value,
    pub kept: Set,
    pub copied: Set,
}

/// Each number, with the cells that have it in all layers.
type Known = Vec<(f64, Set)>;

pub struct Masks<'a> {
    tables: &'a Tables,
    makers: FxHashMap<Value, &'a Inst>,
    known: FxHashMap<Value, Known>,
    refreshes: FxHashMap<Value, Refresh>,
    /// By the addresses of a sample's and a spread's cells, those that get their image's value.
    copies: FxHashMap<[*const [usize]; 2], Set>,
}

impl<'a> Masks<'a> {
    pub fn of(main: &'a Block, tables: &'a Tables, cells: &mut Cells) -> Self {
        let (makers, known, refreshes, copies) = Default::default();
        let mut masks = Self { tables, makers, known, refreshes, copies };
        main.visit(&mut |inst| {
            let [out] = inst.outs[..] else { return };
            masks.makers.insert(out, inst);
            let refresh = masks.as_refresh(inst, cells);
            masks.refreshes.extend(refresh.map(|refresh| (out, refresh)));
            let mut known = masks.follow(inst, cells);
            known.retain(|&(_, set)| set != Set::NONE);
            masks.known.extend((!known.is_empty()).then_some((out, known)));
        });
        masks
    }

    /// The cells of a value that are known to hold a number.
    pub fn cells(&self, x: Value, number: f64) -> Set {
        let found = self.known.get(&x).into_iter().flatten().find(|known| known.0 == number);
        found.map_or(Set::NONE, |known| known.1)
    }

    /// The same for those of `out`, to which it is broadcast.
    pub fn cells_in(&self, out: Value, x: Value, number: f64) -> Set {
        let set = self.cells(x, number);
        let [from, to] = [x, out].map(|x| plane(&self.tables[x].shape));
        if from == to || set == Set::ALL { set } else { Set::NONE }
    }

    pub fn refresh(&self, out: Value) -> Option<Refresh> {
        self.refreshes.get(&out).copied()
    }

    pub fn is_sample(&self, x: Value) -> bool {
        self.makers.get(&x).is_some_and(|inst| matches!(inst.op, Op::Sample { .. }))
    }

    /// For a spread of a sample: the field, the cells that are read, and those that are written.
    pub fn transfer(&self, x: Value) -> Option<(Value, &'a [usize], &'a [usize])> {
        let Inst { op: Op::Spread { cells: to }, args, .. } = self.makers.get(&x)? else {
            return None;
        };
        let Inst { op: Op::Sample { cells: from }, args: of, .. } = self.makers.get(&args[0])?
        else {
            return None;
        };
        (args.len() == 1 && of.len() == 1).then_some((of[0], from, to))
    }

    /// Truths and integers travel as floats.
    fn before_cast(&self, x: Value) -> Value {
        match self.makers.get(&x).map(|inst| (&inst.op, &inst.args[..])) {
            Some((Op::Unary(Unary::Cast), &[x])) => x,
            Some((Op::Binary(Binary::NotEqual), &[x, by])) if self.cells(by, 0.0) == Set::ALL => x,
            _ => x,
        }
    }

    fn as_refresh(&mut self, inst: &Inst, cells: &mut Cells) -> Option<Refresh> {
        let (Op::Select, &[test, field, images]) = (&inst.op, &inst.args[..]) else { return None };
        let (sampled, from, to) = self.transfer(self.before_cast(images))?;
        let is_float = self.tables[field].dtype == DType::Float;
        (field == if is_float { sampled } else { self.before_cast(sampled) }).then_some(())?;
        let copied = *self.copies.entry([from, to]).or_insert_with(|| {
            // A spread adds up all that it is given for one cell.
            let mut pairs = Vec::from_iter(to.iter().zip(from));
            pairs.sort_unstable();
            let once = pairs.chunk_by(|a, b| a.0 == b.0).filter_map(|pairs| match *pairs {
                [(&to, &from)] if cells.image(to) == from => Some(to),
                _ => None,
            });
            let once = Vec::from_iter(once);
            cells.sets.of_cells(once)
        });
        let copied = cells.sets.and(copied, self.cells(test, 0.0));
        Some(Refresh { field, kept: self.cells(test, 1.0), copied })
    }

    fn follow(&self, Inst { op, args, outs, .. }: &Inst, cells: &mut Cells) -> Known {
        let (out, ty) = (outs[0], &self.tables[outs[0]]);
        let of = |at: usize, number: f64| self.cells_in(out, args[at], number);
        let known = |at: usize| self.known.get(&args[at]).into_iter().flatten();
        let numbers = |at: usize| known(at).map(|known| known.0);
        let sets = &mut cells.sets;
        match op {
            Op::Const(all) if all.len() == 1 => vec![(all[0], Set::ALL)],
            Op::Const(all) if ty.dtype == DType::Bool && ty.shape.len() == 2 => {
                let truths = (0..all.len()).filter(|&cell| all[cell] != 0.0);
                let truths = sets.of_runs(truths.map(|cell| cell..cell + 1));
                vec![(1.0, truths), (0.0, sets.without(Set::ALL, truths))]
            }
            Op::Broadcast | Op::StopGradient | Op::Reshape => {
                numbers(0).map(|number| (number, of(0, number))).collect()
            }
            Op::Window { offset } if !self.tables[args[0]].is_field && offset.len() == 2 => {
                let (from, to) = (plane(&self.tables[args[0]].shape), plane(&ty.shape));
                let others = sets.without(Set::ALL, self.cells(args[0], 0.0));
                let [truths, others] = [self.cells(args[0], 1.0), others]
                    .map(|set| sets.window(set, from, to, across(offset)));
                vec![(1.0, truths), (0.0, sets.without(Set::ALL, others))]
            }
            // What leaves the frame keeps its zeros even where a block has no cells.
            Op::Window { offset } if !ty.is_field && offset.len() == 2 => {
                let (from, to) = (plane(&self.tables[args[0]].shape), plane(&ty.shape));
                vec![(0.0, sets.window(self.cells(args[0], 0.0), from, to, across(offset)))]
            }
            Op::Unary(Unary::Not) => vec![(0.0, of(0, 1.0)), (1.0, of(0, 0.0))],
            &Op::Binary(f @ (Binary::And | Binary::Or)) => {
                let [decisive, other] = if f == Binary::And { [0.0, 1.0] } else { [1.0, 0.0] };
                let both = sets.and(of(0, other), of(1, other));
                vec![(decisive, sets.or(of(0, decisive), of(1, decisive))), (other, both)]
            }
            Op::Select if let Some(refresh) = self.refresh(out) => {
                known(1).map(|&(number, set)| (number, cells.refreshed(set, refresh))).collect()
            }
            Op::Select => {
                let others = numbers(2).filter(|&number| self.cells(args[1], number) == Set::NONE);
                let each = |number| {
                    let ways = [of(1, number), of(2, number)];
                    (number, cells.chosen([of(0, 1.0), of(0, 0.0)], ways))
                };
                numbers(1).chain(others).map(each).collect()
            }
            _ => Vec::new(),
        }
    }
}

impl Cells {
    /// Where something holds after a refresh, if it held in these cells before.
    pub(super) fn refreshed(&mut self, set: Set, Refresh { kept, copied, .. }: Refresh) -> Set {
        let own = self.sets.and(set, self.own);
        let images = self.repeated(own);
        let (old, new) = (self.sets.and(set, kept), self.sets.and(images, copied));
        self.sets.or(old, new)
    }

    /// The same for a choice, whose test is known to be true or false in some cells.
    pub(super) fn chosen(&mut self, [yes, no]: [Set; 2], [a, b]: [Set; 2]) -> Set {
        let ways = [(yes, a), (no, b), (a, b)].map(|(a, b)| self.sets.and(a, b));
        ways.into_iter().fold(Set::NONE, |a, b| self.sets.or(a, b))
    }
}
