//! Keeps "zero times anything is zero" from hiding a slope behind an infinity.
//!
//! The mean `2 / (1 / a + 1 / b)` has a slope of 2 at `a = 0`, but the chain rule gives zero times
//! infinity. So where an operation makes a finite value of an infinite one, and that value has a
//! cotangent, the infinite one gets NaN. The NaN goes back to the zero that caused it. There a mask
//! may still drop it, and otherwise the job fails.
//!
//! A zero that is a square would drop the NaN too, and `1 / (1 + 1 / a²)` is indeed flat at 0. But
//! a root or a logarithm on the way undoes the square, so the NaN is then taken past that as well.

use super::Reverser;
use crate::activity::{is_logarithm, pole};
use crate::emit::Emitter;
use ebbtide_ir::elementwise::{Scaled, Writer};
use ebbtide_ir::{Binary, Inst, Op, Reduction, Unary, Value};
use rustc_hash::FxHashMap;
use {Binary::*, Unary::*};

/// What an operation takes of [`DEPTH`], unless it only moves cells, as the many of an exchange do.
const STEP: usize = 8;
/// How far the NaN is kept away from finite arguments. Further back it spreads, so that a job may
/// fail though a mask would have dropped it.
const DEPTH: usize = 10 * STEP;
/// The same, for an infinity that can come only from the state or a message. Few do.
const UNSEEN_DEPTH: usize = 3 * STEP;
/// A divisor or a base that is smaller than this is the cause of an infinite result.
const NEARLY_ZERO: f64 = 1e-100;

/// The values whose cotangents may hold such a NaN.
#[derive(Default)]
pub struct Doubts {
    /// Those that may be infinite.
    infinite: FxHashMap<Value, Doubt>,
    /// Those that may be the zero behind a root's infinity, and how far back that is followed.
    zero: FxHashMap<Value, usize>,
    /// What `has_cause` has answered.
    causes: FxHashMap<(Value, usize), bool>,
}

#[derive(Clone, Copy, Default)]
struct Doubt {
    /// How far back it is followed.
    depth: usize,
    is_under_root: bool,
}

/// Whether an operation may be a root, a logarithm, or the reciprocal of a root.
fn is_root(inst: &Inst, e: &Emitter) -> bool {
    match inst.op {
        Op::Binary(Pow) => e.literal(inst.args[1]).is_none_or(|x| x != 0.0 && x.abs() < 1.0),
        _ => matches!(inst.op, Op::Unary(Sqrt | Cbrt)) || is_logarithm(&inst.op),
    }
}

/// The depth that is left for an operation's arguments.
fn behind(op: &Op, depth: usize) -> usize {
    let moves = matches!(op, Op::Window { .. } | Op::Slice(_) | Op::Update { add: false, .. })
        || matches!(op, Op::Broadcast | Op::Reshape | Op::Transpose { .. });
    depth.saturating_sub(if moves { 1 } else { STEP })
}

impl Reverser<'_> {
    /// Comes before the instruction's own rule.
    pub fn heed_infinities(&mut self, inst: &Inst) {
        let (Some(&y), true) = (inst.outs.first(), inst.op.is_pure()) else { return };
        self.pass_flat_zeros(inst);
        let absorbed = Vec::from_iter((0..inst.args.len()).filter(|&at| self.absorbs(inst, at)));
        let doubt = self.doubts.infinite.get(&y).copied();
        let doubt = doubt.filter(|doubt| self.has_cause(y, doubt.depth));
        if let Some(Doubt { depth, is_under_root }) = doubt {
            let is_root = is_root(inst, self.e);
            for (at, &x) in inst.args.iter().enumerate() {
                // A root sees no infinity that was made finite before it.
                let shows = is_root || is_under_root && !absorbed.contains(&at);
                self.doubt(x, behind(&inst.op, depth), shows);
            }
            if let Some(at) = pole(inst, self.e).filter(|_| is_under_root || is_root) {
                self.doubt_zero(inst.args[at], DEPTH);
            }
        }
        let mixes = matches!(inst.op, Op::Binary(Add | Sub | Mul | Div | Pow))
            || matches!(inst.op, Op::Unary(Exp | Expm1) | Op::Reduce { kind: Reduction::Sum, .. });
        let routes = mixes && doubt.is_some();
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

    pub fn may_root_infinity(&mut self, inst: &Inst) -> bool {
        is_root(inst, self.e) && self.feels_pole(inst, 0) && self.has_cause(inst.args[0], DEPTH)
    }

    /// Hands a NaN on to the arguments of an operation that is flat where they are zero.
    fn pass_flat_zeros(&mut self, inst: &Inst) {
        let Inst { op, args, outs, .. } = inst;
        let Some(&depth) = self.doubts.zero.get(&outs[0]) else { return };
        for (at, &x) in args.iter().enumerate() {
            // A divisor that is zero does not make a zero.
            if pole(inst, self.e) != Some(at) || is_root(inst, self.e) {
                self.doubt_zero(x, behind(op, depth));
            }
        }
        let zeros = match op {
            Op::Binary(Mul) => &args[..],
            Op::Binary(Pow) | Op::Unary(Abs | Cos) => &args[..1],
            _ => return,
        };
        // An inactive factor is a mask.
        let is_flat = zeros.iter().all(|&x| self.activity.value(x));
        let Some(g) = is_flat.then(|| self.take(outs[0])).flatten() else { return };
        let mut cells = self.e.binary(NotEqual, g.value, g.value);
        for &x in zeros {
            let is_zero = self.e.with_number(Equal, self.primal.of(x), 0.0);
            cells = self.e.binary(And, cells, is_zero);
        }
        let term = self.e.only_where(cells, g.value);
        zeros.iter().for_each(|&x| self.add(x, term.into()));
        self.add(outs[0], g);
    }

    /// Whether the slope is zero at an infinite argument, though that of the whole may not be.
    fn absorbs(&self, inst: &Inst, at: usize) -> bool {
        let can = match (&inst.op, at) {
            (Op::Binary(Div) | Op::Tridiagonal { .. } | Op::Binary(Pow), 1) => true,
            (_, 0) if is_root(inst, self.e) => true,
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
        self.doubt(inst.args[at], DEPTH, at == 0 && is_root(inst, self.e));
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

    pub fn is_infinite(&mut self, x: Value) -> Value {
        let size = self.e.unary(Abs, self.primal.of(x));
        self.e.with_number(Equal, size, f64::INFINITY)
    }

    fn doubt(&mut self, x: Value, depth: usize, is_under_root: bool) {
        if let Some(depth) = self.depth_left(x, depth) {
            let known = self.doubts.infinite.entry(x).or_default();
            known.depth = depth.max(known.depth);
            known.is_under_root |= is_under_root;
        }
    }

    fn doubt_zero(&mut self, x: Value, depth: usize) {
        if let Some(depth) = self.depth_left(x, depth) {
            let known = self.doubts.zero.entry(x).or_default();
            *known = depth.max(*known);
        }
    }

    /// A fixed value's way back starts afresh, in the stretch that made it.
    fn depth_left(&self, x: Value, depth: usize) -> Option<usize> {
        let depth = if self.is_fixed(x) { DEPTH } else { depth };
        (depth > 0 && self.activity.value(x)).then_some(depth)
    }

    fn is_fixed(&self, x: Value) -> bool {
        !self.definitions.contains_key(&x) && !self.state.contains(&x)
    }

    /// Whether something that makes infinities lies close behind a value.
    fn has_cause(&mut self, x: Value, depth: usize) -> bool {
        if let Some(&known) = self.doubts.causes.get(&(x, depth)) {
            return known;
        }
        let found = match self.definitions.get(&x).copied() {
            _ if !self.activity.value(x) => !self.e.is_finite(x),
            _ if self.is_fixed(x) => self.activity.follows_pole(x),
            Some(Inst { op, args, .. }) if depth > 0 && op.is_pure() => {
                let divides = *op == Op::Binary(Div) && self.e.literal(args[1]).is_none();
                let is_square = || self.e.literal(args[1]) == Some(2.0);
                let overflows =
                    matches!(op, Op::Unary(Exp | Expm1)) || *op == Op::Binary(Pow) && !is_square();
                (divides || overflows || is_logarithm(op))
                    || args.iter().any(|&arg| self.has_cause(arg, behind(op, depth)))
            }
            _ => depth > DEPTH - UNSEEN_DEPTH,
        };
        self.doubts.causes.insert((x, depth), found);
        found
    }
}
