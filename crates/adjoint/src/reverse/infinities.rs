//! Keeps "zero times anything is zero" from hiding a slope behind an infinity.
//!
//! The mean `2 / (1 / a + 1 / b)` has a slope of 2 at `a = 0`, but the chain rule gives zero times
//! infinity. So where an operation makes a finite value of an infinite one, and that value has a
//! cotangent, the infinite one gets NaN. The NaN goes back to the zero that caused it. There a mask
//! may still drop it, and otherwise the job fails.

use super::Reverser;
use crate::activity::{is_logarithm, pole};
use ebbtide_ir::elementwise::{Scaled, Writer};
use ebbtide_ir::{Binary, Inst, Op, Reduction, Unary, Value};
use {Binary::*, Unary::*};

/// For how many operations the NaN is kept away from finite arguments. Further back it spreads, so
/// that a job may fail though a mask would have dropped it.
const DEPTH: usize = 10;
/// A divisor or a base that is smaller than this is the cause of an infinite result.
const NEARLY_ZERO: f64 = 1e-100;

impl Reverser<'_> {
    /// Comes before the instruction's own rule.
    pub fn heed_infinities(&mut self, inst: &Inst) {
        let (Some(&y), true) = (inst.outs.first(), inst.op.is_pure()) else { return };
        let absorbed = Vec::from_iter((0..inst.args.len()).filter(|&at| self.absorbs(inst, at)));
        let depth = self.doubted.get(&y).copied().filter(|&depth| self.has_cause(y, depth));
        depth
            .into_iter()
            .for_each(|depth| inst.args.iter().for_each(|&x| self.doubt(x, depth - 1)));
        let mixes = matches!(inst.op, Op::Binary(Add | Sub | Mul | Div | Pow))
            || matches!(inst.op, Op::Unary(Exp | Expm1) | Op::Reduce { kind: Reduction::Sum, .. });
        let routes = mixes && depth.is_some();
        if absorbed.is_empty() && !routes {
            return;
        }
        let Some(mut g) = self.take(y) else { return };
        if routes {
            g = self.route(inst, g);
        }
        for at in absorbed {
            self.spoil(inst, at, g);
        }
        self.add(y, g);
    }

    /// Whether an infinite argument may give a finite result that has a slope all the same.
    fn absorbs(&self, inst: &Inst, at: usize) -> bool {
        let can = match (&inst.op, at) {
            (Op::Binary(Div) | Op::Tridiagonal { .. } | Op::Binary(Pow), 1) => true,
            (Op::Binary(Pow), 0) => pole(inst, self.e).is_some(),
            (Op::Binary(Atan2) | Op::Unary(Atan | Exp | Expm1 | Tanh), _) => true,
            _ => false,
        };
        can && self.feels_pole(inst, at)
    }

    /// An exponential flattens every pole but that of a logarithm.
    fn feels_pole(&self, inst: &Inst, at: usize) -> bool {
        match (&inst.op, at) {
            (Op::Unary(Exp | Expm1 | Tanh), _) | (Op::Binary(Pow), 1) => {
                self.activity.follows_logarithm(inst.args[at])
            }
            _ => self.activity.follows_pole(inst.args[at]),
        }
    }

    /// Gives NaN to the infinite cells of an argument, where they count.
    fn spoil(&mut self, inst: &Inst, at: usize, g: Scaled) {
        let counts = match inst.op {
            Op::Binary(Div) => self.times(g, self.primal.of(inst.args[0])),
            Op::Tridiagonal { axis, .. } => {
                let squares = self.e.binary(Scale, g.value, g.value);
                self.e.reduce(Reduction::Sum, squares, axis).into()
            }
            _ => g,
        };
        let x = self.primal.of(inst.args[at]);
        let zero_or_nan = self.e.binary(Sub, x, x);
        let term = self.e.binary(Scale, counts.value, zero_or_nan);
        self.add(inst.args[at], counts.on(term));
        self.doubt(inst.args[at], DEPTH);
    }

    /// Hands the cotangent of an infinite result to the arguments that made it so, and returns that
    /// of the finite ones. An overflow has no such argument: the slope beyond it is truly zero.
    fn route(&mut self, inst: &Inst, g: Scaled) -> Scaled {
        let is_infinite = self.is_infinite(inst.outs[0]);
        for (at, &arg) in inst.args.iter().enumerate() {
            let mut causes = Vec::new();
            if self.feels_pole(inst, at) {
                causes.push(self.is_infinite(arg));
            }
            if pole(inst, self.e) == Some(at) && self.activity.value(arg) {
                let size = self.e.unary(Abs, self.primal.of(arg));
                causes.push(self.e.with_number(Less, size, NEARLY_ZERO));
            }
            if let Some(is_cause) = causes.into_iter().reduce(|a, b| self.e.binary(Or, a, b)) {
                let (cells, nan) =
                    (self.e.binary(And, is_infinite, is_cause), self.e.float(f64::NAN));
                let factor = self.e.only_where(cells, nan);
                let term = self.e.binary(Scale, g.value, factor);
                self.add(arg, g.on(term));
            }
        }
        let zero = self.e.float(0.0);
        g.on(self.e.select(is_infinite, zero, g.value))
    }

    fn is_infinite(&mut self, x: Value) -> Value {
        let size = self.e.unary(Abs, self.primal.of(x));
        self.e.with_number(Equal, size, f64::INFINITY)
    }

    /// A fixed value's way back starts afresh, in the stretch that made it.
    fn doubt(&mut self, x: Value, depth: usize) {
        let depth = if self.is_fixed(x) { DEPTH } else { depth };
        if depth > 0 && self.activity.value(x) {
            let known = self.doubted.entry(x).or_default();
            *known = depth.max(*known);
        }
    }

    fn is_fixed(&self, x: Value) -> bool {
        !self.definitions.contains_key(&x) && !self.state.contains(&x)
    }

    /// Whether something that makes infinities lies close behind a value.
    fn has_cause(&self, x: Value, depth: usize) -> bool {
        if self.is_fixed(x) {
            return self.activity.follows_pole(x);
        }
        let inst = self.definitions.get(&x).filter(|inst| depth > 0 && inst.op.is_pure());
        inst.filter(|_| self.activity.value(x)).is_some_and(|inst| {
            let divides = inst.op == Op::Binary(Div) && self.e.literal(inst.args[1]).is_none();
            let overflows = matches!(inst.op, Op::Unary(Exp | Expm1) | Op::Binary(Pow));
            (divides || overflows || is_logarithm(&inst.op))
                || inst.args.iter().any(|&arg| self.has_cause(arg, depth - 1))
        })
    }
}
