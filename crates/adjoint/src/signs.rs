//! What the way in which a value is written proves of its sign.

use crate::emit::Emitter;
use ebbtide_ir::{Binary::*, Inst, Op, Reduction, Unary::*, Value};
use rustc_hash::FxHashMap;

/// How many operations back a proof of a sign may look.
const SIGN_DEPTH: usize = 8;

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Least {
    Unknown,
    Zero,
    Positive,
}

pub struct Signs<'a> {
    pub e: &'a Emitter,
    pub definitions: &'a FxHashMap<Value, &'a Inst>,
    /// Whether an infinite argument may make an operation's result zero.
    pub may_make_zero: &'a dyn Fn(&Inst) -> bool,
}

impl Signs<'_> {
    pub fn is_positive(&self, value: Value) -> bool {
        self.least(value, SIGN_DEPTH) == Least::Positive
    }

    /// A lower bound that the way a value is written proves, as for a sum of squares.
    fn least(&self, value: Value, depth: usize) -> Least {
        match self.e.literal(value) {
            Some(x) if x > 0.0 => return Least::Positive,
            Some(0.0) => return Least::Zero,
            _ => {}
        }
        let Some(inst) = self.definitions.get(&value).filter(|_| depth > 0) else {
            return Least::Unknown;
        };
        let Inst { op, args, .. } = inst;
        let of = |position: usize| self.least(args[position], depth - 1);
        let least = match op {
            Op::Unary(Exp) => Least::Positive,
            Op::Unary(Abs | Sqrt) => of(0).max(Least::Zero),
            Op::Binary(Mul) if args[0] == args[1] => of(0).max(Least::Zero),
            Op::Binary(Pow) if self.e.literal(args[1]).is_some_and(|power| power % 2.0 == 0.0) => {
                of(0).max(Least::Zero)
            }
            Op::Binary(Pow) | Op::Broadcast | Op::Reshape | Op::Slice(_) => of(0),
            Op::Binary(Mul | Div | Min) => of(0).min(of(1)),
            Op::Binary(Max) => of(0).max(of(1)),
            Op::Binary(Add) => match (of(0), of(1)) {
                (Least::Unknown, _) | (_, Least::Unknown) => Least::Unknown,
                (a, b) => a.max(b),
            },
            Op::Select if self.implies_positive(args[0], args[1], depth - 1) => of(2),
            Op::Select => of(1).min(of(2)),
            Op::Window { .. } | Op::Reduce { kind: Reduction::Sum, .. } => of(0).min(Least::Zero),
            _ => Least::Unknown,
        };
        // A positive number over an infinite one is zero.
        if (self.may_make_zero)(inst) { least.min(Least::Zero) } else { least }
    }

    /// Whether a condition holds only where `x` is positive, as `wet & (x > 0.01)` does.
    fn implies_positive(&self, condition: Value, x: Value, depth: usize) -> bool {
        let definition = self.definitions.get(&condition).filter(|_| depth > 0);
        definition.is_some_and(|Inst { op, args, .. }| match op {
            Op::Binary(Less) => args[1] == x && self.least(args[0], depth - 1) >= Least::Zero,
            Op::Binary(And) => args.iter().any(|&part| self.implies_positive(part, x, depth - 1)),
            _ => false,
        })
    }
}
