//! Proves, cell by cell, that a slope is zero where the chain rule gives zero times infinity.
//!
//! `1 / (1 + (K / x)²)` is flat at 0, and `1 / (1 + K / x)` is not. What tells them apart is how
//! fast each value moves when all that is out of sight moves by ε. Every rule here gives a lower
//! bound, so one that knows too little fails a job and gives no wrong slope.

use super::Reverser;
use super::survey::Singularities;
use ebbtide_ir::elementwise::Writer;
use ebbtide_ir::{Binary::*, DType, Inst, Op, Reduction, Unary::*, Value};
use rustc_hash::FxHashMap;

/// An order this close to 1 counts as 1, since that of `cbrt(x)³` may be rounded.
const MARGIN: f64 = 1e-9;
/// The order of what moves faster than any power. Only a constant's is infinite.
const FASTEST: f64 = 1e6;

/// Both broadcast to the value.
#[derive(Clone, Copy)]
struct Order {
    /// A finite value moves by no more than about ε to this power. For an infinite one, it is the
    /// reciprocal that does.
    power: Value,
    /// An infinite value is at least this many times `log(1 / ε)`. It is 0 for a finite one.
    logs: Value,
}

impl Reverser<'_> {
    /// The cells in which the survey's value, if it is finite, has no slope.
    pub fn flat_cells(&mut self, survey: &Singularities, value: Value) -> Value {
        let (flat, power) = (self.e.float(1.0 + MARGIN), self.power(survey, value));
        self.e.binary(Less, flat, power)
    }

    /// Those in which its slope may be infinite.
    pub fn steep_cells(&mut self, survey: &Singularities, value: Value) -> Value {
        let power = self.power(survey, value);
        self.e.with_number(Less, power, 1.0 - MARGIN)
    }

    fn power(&mut self, survey: &Singularities, value: Value) -> Value {
        let mut known = FxHashMap::default();
        for inst in &survey.insts {
            let of = |&x: &Value| known.get(&x).copied().unwrap_or_else(|| self.unseen_order(x));
            let args = Vec::from_iter(inst.args.iter().map(of));
            known.insert(inst.outs[0], self.order(inst, &args, survey.nil));
        }
        known[&value].power
    }

    /// A root that is out of sight counts its own kinks. Nothing is known of an infinity there.
    fn unseen_order(&mut self, x: Value) -> Order {
        let zero = self.e.float(0.0);
        let mut power = self.e.float(if self.activity.value(x) { 1.0 } else { f64::INFINITY });
        if self.activity.follows_pole(x) {
            let is_infinite = self.is_infinite(x);
            power = self.e.select(is_infinite, zero, power);
        }
        Order { power, logs: zero }
    }

    fn order(&mut self, inst: &Inst, of: &[Order], nil: f64) -> Order {
        let (x, y, zero) = (inst.args[0], inst.outs[0], self.e.float(0.0));
        let plain = |power| Order { power, logs: zero };
        match inst.op {
            Op::Unary(Cast | Neg | Abs) | Op::Broadcast => of[0],
            Op::Unary(Sin | Cos | Atan) => plain(of[0].power),
            Op::Unary(f @ (Sqrt | Cbrt)) => {
                let exponent = self.e.float(if f == Sqrt { 0.5 } else { 1.0 / 3.0 });
                plain(self.raised(x, of[0], exponent, nil))
            }
            // The error functions near their limits faster than any exponential does.
            Op::Unary(f @ (Exp | Expm1 | Tanh | Erf | Erfc | Logistic)) => {
                let rate = self.e.float(if f == Tanh { 2.0 } else { 1.0 });
                plain(self.as_exponent(x, of[0], rate, of[0].power))
            }
            Op::Unary(Log | Log1p) => {
                let is_infinite = self.is_infinite(y);
                let moves = self.e.with_number(Less, of[0].power, f64::INFINITY);
                let is_slow = self.e.binary(And, is_infinite, moves);
                let power = self.e.select(is_slow, zero, of[0].power);
                Order { power, logs: self.e.only_where(is_infinite, of[0].power) }
            }
            Op::Binary(Add | Sub) => {
                let [a, b] = [0, 1].map(|at| self.if_infinite(inst.args[at], of[at].power));
                let (most, least) = (self.e.binary(Max, a, b), self.least_of(of));
                let is_infinite = self.is_infinite(y);
                let logs = self.plus(of[0].logs, of[1].logs);
                Order { power: self.e.select(is_infinite, most, least), logs }
            }
            Op::Reduce { axis, .. } => {
                let infinite = self.if_infinite(x, of[0].power);
                let parts = [infinite, of[0].power, of[0].logs];
                let [most, least, logs] =
                    parts.map(|part| self.e.broadcast(part, &self.e.shape(x)));
                let most = self.e.reduce(Reduction::Max, most, axis);
                let least = self.e.reduce(Reduction::Min, least, axis);
                let is_infinite = self.is_infinite(y);
                let has_logs = of[0].logs != zero;
                let logs = if has_logs { self.e.reduce(Reduction::Sum, logs, axis) } else { zero };
                Order { power: self.e.select(is_infinite, most, least), logs }
            }
            Op::Binary(f @ (Mul | Div)) => {
                let [a, b] = [x, inst.args[1]].map(|x| self.size(x));
                let b = if f == Div { self.e.reciprocal(b) } else { b };
                let first = self.logs_times(of[0].logs, b);
                let second = if f == Div { zero } else { self.logs_times(of[1].logs, a) };
                Order { power: self.of_factors(inst, of, nil), logs: self.plus(first, second) }
            }
            Op::Binary(Atan2) => {
                let slant = self.e.binary(Div, self.primal.of(x), self.primal.of(inst.args[1]));
                let has_limit = self.e.binary(Equal, slant, slant);
                let power = self.of_factors(inst, of, nil);
                plain(self.e.only_where(has_limit, power))
            }
            Op::Binary(Pow) => self.of_power(inst, of, nil),
            Op::Binary(Min | Max) => {
                let [y, a, b] = [y, x, inst.args[1]].map(|x| self.primal.of(x));
                let (is_tie, is_first) = (self.e.binary(Equal, a, b), self.e.binary(Equal, y, a));
                self.each(of, |this, [a, b]| {
                    let (least, own) = (this.e.binary(Min, a, b), this.e.select(is_first, a, b));
                    this.e.select(is_tie, least, own)
                })
            }
            Op::Select => {
                self.each(&of[1..], |this, [a, b]| this.e.select(this.primal.of(x), a, b))
            }
            Op::Update { .. } => self.each(of, |this, parts: [_; 2]| this.moved(inst, &parts)),
            Op::Reshape | Op::Transpose { .. } | Op::Window { .. } => {
                self.each(of, |this, [part]| this.moved(inst, &[part]))
            }
            Op::Slice(_) | Op::Gather { .. } => {
                self.each(of, |this, [part]| this.moved(inst, &[part]))
            }
            _ => unreachable!("a survey does not follow `{}`", inst.op.name()),
        }
    }

    /// Chooses among the cells of the first few orders, alike for both their parts.
    fn each<const N: usize>(
        &mut self,
        of: &[Order],
        choose: impl Fn(&mut Self, [Value; N]) -> Value,
    ) -> Order {
        let mut part = |part: fn(Order) -> Value| {
            let parts: [_; N] = std::array::from_fn(|at| part(of[at]));
            let is_even = parts.iter().all(|&x| x == parts[0] && self.e.literal(x).is_some());
            if is_even { parts[0] } else { choose(self, parts) }
        };
        Order { power: part(|order| order.power), logs: part(|order| order.logs) }
    }

    /// Moves the parts as the instruction moves its first arguments.
    fn moved(&mut self, inst: &Inst, parts: &[Value]) -> Value {
        let mut args = self.primal.all(&inst.args);
        for (arg, &part) in args.iter_mut().zip(parts) {
            *arg = self.e.broadcast(part, &self.e.shape(*arg));
        }
        self.e.expression(inst.op.clone(), args, self.e.floats(inst.outs[0]))
    }

    /// The orders of zeros and infinities add up, and other factors then do not matter.
    fn of_factors(&mut self, inst: &Inst, of: &[Order], nil: f64) -> Value {
        let [a, b] = [0, 1].map(|at| self.is_singular(inst.args[at], nil));
        let parts = [(a, of[0]), (b, of[1])].map(|(cells, of)| self.e.only_where(cells, of.power));
        let (sum, least) = (self.e.binary(Add, parts[0], parts[1]), self.least_of(of));
        let either = self.e.binary(Or, a, b);
        self.e.select(either, sum, least)
    }

    fn of_power(&mut self, inst: &Inst, of: &[Order], nil: f64) -> Order {
        let [base, exponent] = [inst.args[0], inst.args[1]];
        let size = self.size(exponent);
        let size = self.e.with_number(Min, size, FASTEST);
        let mut power = self.raised(base, of[0], size, nil);
        if self.activity.value(exponent) {
            let (size, least) = (self.size(base), self.least_of(of));
            let rate = self.e.unary(Log, size);
            let rate = self.e.unary(Abs, rate);
            let regular = self.as_exponent(exponent, of[1], rate, least);
            let is_singular = self.is_singular(base, nil);
            power = self.e.select(is_singular, power, regular);
        }
        // A power above 1 of a logarithm outgrows all its multiples, and one below 1 none.
        let (endless, above) = (self.e.float(f64::INFINITY), self.primal.of(exponent));
        let above = self.e.with_number(Sub, above, 1.0);
        let factor = self.e.binary(Pow, endless, above);
        Order { power, logs: self.logs_times(of[0].logs, factor) }
    }

    fn raised(&mut self, x: Value, of: Order, exponent: Value, nil: f64) -> Value {
        let (is_singular, power) =
            (self.is_singular(x, nil), self.e.binary(Scale, of.power, exponent));
        self.e.select(is_singular, power, of.power)
    }

    /// The order of `exp(rate * x)` where `x` is infinite. Any pole outgrows a logarithm.
    fn as_exponent(&mut self, x: Value, of: Order, rate: Value, otherwise: Value) -> Value {
        let of_pole = self.e.with_number(Scale, of.power, f64::INFINITY);
        let logs = self.plus(of_pole, of.logs);
        let (is_infinite, power) = (self.is_infinite(x), self.e.binary(Scale, logs, rate));
        let most = self.e.with_number(Max, of.power, FASTEST);
        let power = self.e.binary(Min, power, most);
        self.e.select(is_infinite, power, otherwise)
    }

    fn least_of(&mut self, of: &[Order]) -> Value {
        self.e.binary(Min, of[0].power, of[1].power)
    }

    fn plus(&mut self, a: Value, b: Value) -> Value {
        match [a, b].map(|x| self.e.literal(x) == Some(0.0)) {
            [true, _] => b,
            [_, true] => a,
            _ => self.e.binary(Add, a, b),
        }
    }

    fn logs_times(&mut self, logs: Value, factor: Value) -> Value {
        let is_none = self.e.literal(logs) == Some(0.0);
        if is_none { logs } else { self.e.binary(Scale, logs, factor) }
    }

    fn if_infinite(&mut self, x: Value, power: Value) -> Value {
        let is_infinite = self.is_infinite(x);
        self.e.only_where(is_infinite, power)
    }

    fn is_singular(&mut self, x: Value, nil: f64) -> Value {
        let size = self.size(x);
        let is_zero = self.e.with_number(LessEqual, size, nil);
        let is_infinite = self.is_infinite(x);
        self.e.binary(Or, is_zero, is_infinite)
    }

    fn size(&mut self, x: Value) -> Value {
        let x = self.primal.of(x);
        let is_real = self.e.tables[x].dtype == DType::Float;
        let x = if is_real { x } else { self.e.cast(x, DType::Float) };
        self.e.unary(Abs, x)
    }
}
