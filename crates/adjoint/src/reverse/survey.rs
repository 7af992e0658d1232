//! Finds the poles, roots, products and masks that lie close behind a value, in its phase or before it.

use super::Reverser;
use super::roots::may_be_root;
use crate::activity::{Activity, pole};
use ebbtide_ir::{Binary::*, Block, Inst, Op, Reduction, Unary::*, Value};
use rustc_hash::{FxHashMap, FxHashSet};
use std::collections::BTreeMap;

/// What an operation takes of a depth, unless it only moves cells, as the many of an exchange do.
pub const STEP: usize = 8;

/// The depth that is left for an operation's arguments.
pub fn behind(op: &Op, depth: usize) -> usize {
    let moves = matches!(op, Op::Window { .. } | Op::Slice(_) | Op::Update { add: false, .. })
        || matches!(op, Op::Broadcast | Op::Reshape | Op::Transpose { .. });
    depth.saturating_sub(if moves { 1 } else { STEP })
}

/// How the stretches between time loops make their values. Any later phase can read those.
pub type Steady = FxHashMap<Value, Inst>;

pub fn steady(main: &Block, activity: &Activity) -> Steady {
    let followed =
        main.insts.iter().filter(|inst| is_followed(&inst.op) && activity.value(inst.outs[0]));
    followed.map(|inst| (inst.outs[0], inst.clone())).collect()
}

/// Whether [`orders`](super::orders) has a rule for an operation.
fn is_followed(op: &Op) -> bool {
    match op {
        Op::Unary(Cast | Neg | Abs | Sqrt | Cbrt | Exp | Expm1 | Log | Log1p) => true,
        Op::Unary(Sin | Cos | Tanh | Atan | Erf | Erfc | Logistic) => true,
        Op::Binary(Add | Sub | Mul | Div | Min | Max | Pow | Atan2) | Op::Select => true,
        Op::Broadcast | Op::Reshape | Op::Transpose { .. } | Op::Window { .. } => true,
        Op::Slice(_) | Op::Gather { .. } | Op::Update { add: false, .. } => true,
        _ => matches!(op, Op::Reduce { kind: Reduction::Sum, .. }),
    }
}

#[derive(Default)]
pub struct Singularities<'a> {
    /// Those operations and all that leads from them to the value, each after its arguments.
    pub insts: Vec<&'a Inst>,
    /// Whether a pole goes through something that changes its order, as a square does.
    pub has_bent_pole: bool,
    /// Whether a root or a logarithm may make that order less than 1.
    pub has_slow_pole: bool,
    pub has_power: bool,
    /// A factor no larger than this counts as zero.
    pub nil: f64,
}

impl<'a> Reverser<'a> {
    pub fn survey(&self, value: Value, depth: usize) -> Singularities<'a> {
        let (mut found, mut open) = (BTreeMap::new(), vec![(value, depth)]);
        while let Some((value, depth)) = open.pop() {
            if let Some(inst) = self.maker(value)
                && depth > found.get(&value).map_or(0, |&(_, earlier)| earlier)
            {
                found.insert(value, (inst, depth));
                open.extend(inst.args.iter().map(|&arg| (arg, behind(&inst.op, depth))));
            }
        }
        let mut survey = Singularities::default();
        let [mut kept, mut after_poles] = [(); 2].map(|()| FxHashSet::default());
        // The emitter numbers a value after its arguments.
        for (value, (inst, _)) in found {
            let Inst { op, args, .. } = inst;
            let is_pole = pole(inst, self.e).is_some_and(|at| self.may_vanish(inst, at));
            let is_after = |at: usize| after_poles.contains(&args[at]);
            let is_product = *op == Op::Binary(Mul) && args.iter().all(|&x| self.activity.value(x));
            let is_power = *op == Op::Binary(Pow)
                || is_product
                    && (self.has_factor(args[0], args[1]) || self.has_factor(args[1], args[0]));
            survey.has_bent_pole |= match op {
                Op::Unary(Sqrt | Cbrt | Exp | Expm1 | Tanh | Erf | Erfc | Logistic) => is_after(0),
                Op::Binary(Mul) => is_after(0) && is_after(1),
                Op::Binary(Div) => is_after(0) && is_pole,
                Op::Binary(Pow) => {
                    is_after(0) || is_after(1) || is_pole && self.e.literal(args[1]) != Some(-1.0)
                }
                _ => false,
            };
            survey.has_slow_pole |= may_be_root(inst, self.e) && (is_pole || is_after(0));
            survey.has_power |= is_power;
            if is_pole || (0..args.len()).any(is_after) {
                after_poles.insert(value);
            }
            let is_mask = matches!(op, Op::Select | Op::Binary(Max))
                && args[args.len() - 2..].iter().any(|&x| !self.activity.value(x));
            let matters = is_pole || is_product || is_power || is_mask || may_be_root(inst, self.e);
            if matters || args.iter().any(|arg| kept.contains(arg)) {
                kept.insert(value);
                survey.insts.push(inst);
            }
        }
        survey
    }

    pub fn maker(&self, value: Value) -> Option<&'a Inst> {
        let inst = self.definitions.get(&value).copied().or_else(|| self.steady.get(&value));
        inst.filter(|inst| is_followed(&inst.op) && self.activity.value(value))
    }

    /// As `k * u` has `u`.
    pub fn has_factor(&self, value: Value, factor: Value) -> bool {
        let is_product = |inst: &Inst| inst.op == Op::Binary(Mul) && inst.args.contains(&factor);
        value == factor || self.maker(value).is_some_and(is_product)
    }

    /// Whether an argument may move through the point at which the operation has its pole.
    fn may_vanish(&self, inst: &Inst, at: usize) -> bool {
        self.activity.value(inst.args[at]) && !self.is_positive(inst.args[at])
    }
}
