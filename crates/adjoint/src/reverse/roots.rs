//! Whether a root lies between a value and the misfit. With an exponent from data, the job finds out.

use super::Reverser;
use crate::activity::is_logarithm;
use crate::emit::Emitter;
use ebbtide_ir::elementwise::Writer;
use ebbtide_ir::{Binary::*, Inst, Op, Reduction, Unary::*, Value};
use std::collections::BTreeSet;

/// There is a root if all the tests of any one case pass.
#[derive(Clone, Default)]
pub struct Roots {
    cases: BTreeSet<BTreeSet<Test>>,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Test {
    exponent: Value,
    /// Otherwise it only has to be positive, so that an infinity stays one.
    is_for_root: bool,
    /// Whether no cell has moved since the power.
    is_aligned: bool,
}

/// The exponent of a power, if it is no literal.
pub fn data_exponent(inst: &Inst, e: &Emitter) -> Option<Value> {
    (inst.op == Op::Binary(Pow)).then(|| inst.args[1]).filter(|&x| e.literal(x).is_none())
}

/// Whether an operation may be a root, a logarithm, or the reciprocal of a root.
pub fn may_be_root(inst: &Inst, e: &Emitter) -> bool {
    match inst.op {
        Op::Binary(Pow) => e.literal(inst.args[1]).is_none_or(|x| x != 0.0 && x.abs() < 1.0),
        _ => matches!(inst.op, Op::Unary(Sqrt | Cbrt)) || is_logarithm(&inst.op),
    }
}

impl Roots {
    /// That of the operation itself.
    pub fn of(inst: &Inst, e: &Emitter) -> Self {
        let test = |exponent| Test { exponent, is_for_root: true, is_aligned: true };
        let case = BTreeSet::from_iter(data_exponent(inst, e).map(test));
        Self { cases: BTreeSet::from_iter(may_be_root(inst, e).then_some(case)) }
    }

    pub fn is_empty(&self) -> bool {
        self.cases.is_empty()
    }

    pub fn or(mut self, other: &Self) -> Self {
        self.cases.extend(other.cases.iter().cloned());
        self
    }

    pub fn if_positive(&self, exponent: Value) -> Self {
        let test = Test { exponent, is_for_root: false, is_aligned: true };
        Self { cases: self.cases.iter().map(|case| case | &[test].into()).collect() }
    }

    /// The same, for an operation's arguments.
    pub fn behind(&self, op: &Op) -> Self {
        let stays = matches!(op, Op::Unary(_) | Op::Binary(_) | Op::Select | Op::Broadcast);
        let moved = |&test: &Test| Test { is_aligned: test.is_aligned && stays, ..test };
        Self { cases: self.cases.iter().map(|case| case.iter().map(moved).collect()).collect() }
    }
}

impl Reverser<'_> {
    /// The cells of a value that have a root, of which there may be some. `None` is all of them.
    pub fn cells_with(&mut self, roots: &Roots, value: Value) -> Option<Value> {
        let mut any = Vec::new();
        for case in &roots.cases {
            let all = Vec::from_iter(case.iter().filter_map(|&test| self.passing(test, value)));
            any.push(all.into_iter().reduce(|a, b| self.e.binary(And, a, b))?);
        }
        any.into_iter().reduce(|a, b| self.e.binary(Or, a, b))
    }

    /// A test passes wherever it cannot be shown to fail, so a job may fail but is never wrong.
    fn passing(&mut self, test: Test, value: Value) -> Option<Value> {
        let exponent = self.primal.of(*self.doubts.exponents.get(&test.exponent)?);
        let (zero, e) = (self.e.float(0.0), &mut *self.e);
        let size = if test.is_for_root { e.unary(Abs, exponent) } else { exponent };
        let mut cells = e.binary(Less, zero, size);
        if test.is_for_root {
            let is_small = e.with_number(Less, size, 1.0);
            cells = e.binary(And, cells, is_small);
        }
        let (own, wanted) = (e.shape(cells), e.shape(value));
        let mut axes = own.iter().rev().zip(wanted.iter().rev());
        let fits = own.len() <= wanted.len() && axes.all(|(&a, &b)| a == 1 || a == b);
        Some(if test.is_aligned && fits {
            cells
        } else {
            e.unbroadcast(Reduction::Max, cells, &[])
        })
    }
}
