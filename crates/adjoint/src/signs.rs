//! What the way in which a value is written proves of its sign.

use ebbtide_ir::{Binary::*, Block, Inst, Op, Reduction, Unary::*, Value};
use rustc_hash::{FxHashMap, FxHashSet};

/// How many operations back a proof of a sign may look.
const SIGN_DEPTH: usize = 8;

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Least {
    Unknown,
    Zero,
    Positive,
}

/// The results of the roots that may be zero, and so have an infinite slope.
pub fn steep_roots(main: &Block) -> FxHashSet<Value> {
    let (mut definitions, mut roots) = (FxHashMap::default(), Vec::new());
    main.visit(&mut |inst| {
        if inst.op.is_pure() {
            definitions.insert(inst.outs[0], inst);
        }
        roots.extend(matches!(inst.op, Op::Unary(Sqrt | Cbrt) | Op::Binary(Pow)).then_some(inst));
    });
    let literal = &|x| literal(&definitions, x);
    let signs = Signs { literal, definitions: &definitions, may_make_zero: &|_| false };
    let is_steep = |Inst { args, .. }: &&Inst| {
        args.get(1).and_then(|&n| literal(n)).is_none_or(|n| 0.0 < n && n < 1.0)
            && !signs.is_positive(args[0])
    };
    roots.into_iter().filter(is_steep).map(|root| root.outs[0]).collect()
}

/// The one number that fills a value.
pub fn literal(definitions: &FxHashMap<Value, &Inst>, x: Value) -> Option<f64> {
    match definitions.get(&x)? {
        Inst { op: Op::Const(numbers), .. } if numbers.len() == 1 => Some(numbers[0]),
        Inst { op: Op::Broadcast | Op::Reshape, args, .. } => literal(definitions, args[0]),
        _ => None,
    }
}

pub struct Signs<'a> {
    pub literal: &'a dyn Fn(Value) -> Option<f64>,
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
        match (self.literal)(value) {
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
            Op::Binary(Pow) if (self.literal)(args[1]).is_some_and(|power| power % 2.0 == 0.0) => {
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
