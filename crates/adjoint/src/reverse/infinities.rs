//! Keeps "zero times anything is zero" from hiding a slope behind an infinity.
//!
//! The mean `2 / (1 / a + 1 / b)` has a slope of 2 at `a = 0`, but the chain rule gives zero times
//! infinity. So where an operation makes a finite value of an infinite one, and that value has a
//! cotangent, the infinite one gets NaN. The NaN goes back to the zero that caused it. There a mask
//! may still drop it, and otherwise the job fails.
//!
//! A zero that is a square would drop the NaN too, and `1 / (1 + 1 / a²)` is indeed flat at 0. But
//! a root or a logarithm on the way undoes the square, so the NaN is then taken past that as well.
//! No NaN is given where the [orders](super::orders) of the infinities show that the slope is zero.
//!
//! All this steering changes a term only where the cotangent is NaN, and is written as a selection on
//! that. A kernel's quick form then leaves it out, so it costs nothing until there is such a NaN.

use super::Reverser;
use super::kinks::Kinks;
use super::roots::{Roots, data_exponent, may_be_root};
use super::survey::{STEP, Singularities, behind};
use crate::activity::{is_logarithm, pole};
use ebbtide_ir::elementwise::{Scaled, Writer};
use ebbtide_ir::{Binary, Block, Inst, Op, Reduction, Unary, Value};
use rustc_hash::{FxHashMap, FxHashSet};
use {Binary::*, Unary::*};

/// How far the NaN is kept away from finite arguments. Further back it spreads, so that a job may
/// fail though a mask would have dropped it.
const DEPTH: usize = 10 * STEP;
/// The same, for an infinity that can come only from the state or a message. Few do.
const UNSEEN_DEPTH: usize = 3 * STEP;
/// How far back the order of an infinity is worked out.
const ORDER_DEPTH: usize = 16 * STEP;
/// A divisor or a base that is smaller than this is the cause of an infinite result.
pub const NEARLY_ZERO: f64 = 1e-100;

/// The values whose cotangents may hold such a NaN.
#[derive(Default)]
pub struct Doubts {
    /// Those that may be infinite.
    infinite: FxHashMap<Value, Doubt>,
    /// Those that may be the zero behind a root's infinity.
    zero: FxHashMap<Value, Doubt>,
    /// What `has_cause` has answered.
    causes: FxHashMap<(Value, usize), bool>,
    /// The exponents from data that have been met, and that the reverse can still read.
    pub exponents: FxHashSet<Value>,
}

impl Doubts {
    /// A block's values are out of sight once it is reversed, and so are these others.
    pub fn leave(&mut self, block: &Block, others: &[Value]) {
        let values = block.insts.iter().flat_map(|inst| &inst.outs).chain(&block.params);
        values.chain(others).for_each(|value| _ = self.exponents.remove(value));
    }
}

#[derive(Clone, Default)]
struct Doubt {
    /// How far back it is followed.
    depth: usize,
    roots: Roots,
}

impl Doubt {
    fn widen(&mut self, depth: usize, roots: Roots) {
        *self = Self { depth: depth.max(self.depth), roots: roots.or(&self.roots) };
    }
}

/// What becomes of a NaN in the cotangent of one instruction.
#[derive(Clone, Copy, Default)]
pub struct Steering {
    /// Where the result is infinite, it goes only to the arguments that made it so.
    routes: bool,
    /// The cells in which it goes to an exponent too, since a logarithm may undo the exponential.
    undone: Option<Value>,
    /// For each argument, the cells in which it goes there though the operation is flat.
    flat: [Option<Value>; 2],
}

impl Steering {
    pub fn is_needed(self) -> bool {
        self.routes || self.flat != [None; 2]
    }
}

/// The position of an exponential's exponent.
fn exponent(op: &Op) -> Option<usize> {
    match op {
        Op::Unary(Exp | Expm1) => Some(0),
        Op::Binary(Pow) => Some(1),
        _ => None,
    }
}

impl<'a> Reverser<'a> {
    /// Comes before the instruction's own rule, which has to [`steer`](Self::steer) its terms.
    pub fn heed_infinities(&mut self, inst: &Inst, kinks: &mut Kinks<'a>) -> Steering {
        let (Some(&y), true) = (inst.outs.first(), inst.op.is_pure()) else {
            return Steering::default();
        };
        let absorbed = Vec::from_iter((0..inst.args.len()).filter(|&at| self.absorbs(inst, at)));
        if !self.activity.is_careful(self.phase) {
            self.set_alarms(inst);
            absorbed.into_iter().for_each(|at| self.watch_for_kinks(inst, at, kinks));
            return Steering::default();
        }
        let flat = self.flat_zeros(inst).unwrap_or_default();
        let doubt = self.doubts.infinite.get(&y).cloned();
        let doubt = doubt.filter(|doubt| self.has_cause(y, doubt.depth));
        if let Some(Doubt { depth, roots }) = &doubt {
            let (own, later) = (Roots::of(inst, self.e), roots.behind(&inst.op));
            for (at, &x) in inst.args.iter().enumerate() {
                // A root sees no infinity that was made finite before it.
                let shown = match data_exponent(inst, self.e) {
                    _ if !absorbed.contains(&at) => later.clone(),
                    Some(exponent) if at == 0 => later.if_positive(exponent),
                    _ => Roots::default(),
                };
                self.doubt(x, behind(&inst.op, *depth), shown.or(&own));
            }
            if let Some(at) = pole(inst, self.e) {
                self.doubt_zero(inst.args[at], DEPTH, later.or(&own));
            }
        }
        if !absorbed.is_empty()
            && let Some(g) = self.take(y)
        {
            if inst.op == Op::Binary(Atan2) && absorbed.len() == 2 {
                // As at the origin, the angle has no limit there, and squares would drop the marks.
                let tests = Vec::from_iter(inst.args.iter().map(|&x| self.is_infinite(x)));
                self.count_unless_masked(y, tests, kinks);
            }
            absorbed.into_iter().for_each(|at| self.spoil(inst, at, g, kinks));
            self.add(y, g);
        }
        let mixes = matches!(inst.op, Op::Binary(Add | Sub | Mul | Div | Pow))
            || matches!(inst.op, Op::Unary(Exp | Expm1) | Op::Reduce { kind: Reduction::Sum, .. });
        let undone = doubt.as_ref().and_then(|doubt| self.undone_cells(inst, &doubt.roots));
        Steering { routes: mixes && doubt.is_some(), undone, flat }
    }

    /// Some infinities count as kinks even with no cotangent, so they set off an alarm too.
    fn watch_for_kinks(&mut self, inst: &Inst, at: usize, kinks: &mut Kinks<'a>) {
        let (y, is_angle) = (inst.outs[0], inst.op == Op::Binary(Atan2));
        let is_slow = || self.survey_behind(inst, at).is_some_and(|survey| survey.has_slow_pole);
        if self.has_cotangent(y) && (is_angle || is_slow()) {
            let tests = vec![self.is_infinite(inst.args[at]), self.is_finite(self.primal.of(y))];
            let cells = self.unless_masked(y, tests, kinks);
            self.alarm_where(cells);
        }
    }

    /// `None` for a root, which leaves an infinity infinite.
    fn survey_behind(&self, inst: &Inst, at: usize) -> Option<Singularities<'a>> {
        let can_vanish = inst.op == Op::Binary(Pow) && pole(inst, self.e).is_some();
        let is_root = at == 0 && may_be_root(inst, self.e) && !can_vanish;
        (!is_root).then(|| self.survey(inst.outs[0], ORDER_DEPTH))
    }

    fn undone_cells(&mut self, inst: &Inst, roots: &Roots) -> Option<Value> {
        let x = inst.args[exponent(&inst.op)?];
        (!roots.is_empty() && self.activity.follows_pole(x)).then(|| {
            let (cells, has_root) = (self.is_infinite(x), self.cells_with(roots, inst.outs[0]));
            has_root.map_or(cells, |has_root| self.e.binary(And, cells, has_root))
        })
    }

    /// The term for one argument, given that of the plain rule and the result's cotangent.
    pub fn steer(
        &mut self,
        inst: &Inst,
        steering: Steering,
        at: usize,
        g: Scaled,
        mut term: Scaled,
    ) -> Scaled {
        let is_number = self.e.literal(g.value).is_some_and(|x| !x.is_nan());
        if !steering.is_needed() || is_number || !self.activity.value(inst.args[at]) {
            return term;
        }
        let is_marked = self.e.binary(NotEqual, g.value, g.value);
        let flat = steering.flat[at];
        let innocent = steering.routes.then(|| self.innocent_cells(inst, at, steering.undone));
        let zero = self.e.float(0.0);
        let (mut cells, mut instead) = match (flat, innocent) {
            (Some(flat), _) => (flat, g.value),
            (None, Some(innocent)) => (innocent, zero),
            (None, None) => return term,
        };
        if let (Some(flat), Some(innocent)) = (flat, innocent) {
            (cells, instead) =
                (self.e.binary(Or, flat, innocent), self.e.only_where(flat, g.value));
        }
        let cells = self.e.binary(And, is_marked, cells);
        term.value = self.e.select(cells, instead, term.value);
        term
    }

    /// Where an operation is flat since its arguments are zero, though a root undoes that.
    fn flat_zeros(&mut self, inst: &Inst) -> Option<[Option<Value>; 2]> {
        let Inst { op, args, outs, .. } = inst;
        let Doubt { depth, roots } = self.doubts.zero.get(&outs[0])?.clone();
        for (at, &x) in args.iter().enumerate() {
            // A divisor that is zero does not make a zero.
            if pole(inst, self.e) != Some(at) || may_be_root(inst, self.e) {
                self.doubt_zero(x, behind(op, depth), roots.behind(op));
            }
        }
        let (y, zeros) = (outs[0], |count: usize| Vec::from_iter(&args[..count]));
        let is_decay = |at: usize| self.activity.follows_pole(args[at]);
        let cases = match op {
            Op::Binary(Mul) => [Some(zeros(2)), Some(zeros(2))],
            Op::Binary(Pow) => [Some(zeros(1)), is_decay(1).then(|| vec![&y])],
            Op::Unary(Abs | Cos) => [Some(zeros(1)), None],
            Op::Unary(Exp) if is_decay(0) => [Some(vec![&y]), None],
            _ => return None,
        };
        Some([0, 1].map(|at| {
            // An inactive factor is a mask.
            let zeros =
                cases[at].as_ref().filter(|x| x.iter().all(|&&x| self.activity.value(x)))?;
            let mut tests = Vec::from_iter(self.cells_with(&roots, y));
            if exponent(op) == Some(at) {
                // One that has only underflowed hides no slope.
                tests.push(self.is_infinite(args[at]));
            }
            tests.extend(zeros.iter().map(|&&x| self.e.with_number(Equal, self.primal.of(x), 0.0)));
            tests.into_iter().reduce(|a, b| self.e.binary(And, a, b))
        }))
    }

    /// Whether the slope is zero at an infinite argument, though that of the whole may not be.
    pub fn absorbs(&self, inst: &Inst, at: usize) -> bool {
        let can = match (&inst.op, at) {
            (Op::Binary(Div) | Op::Tridiagonal { .. } | Op::Binary(Pow), 1) => true,
            (_, 0) if may_be_root(inst, self.e) => true,
            (Op::Binary(Pow), 0) => pole(inst, self.e).is_some(),
            (Op::Binary(Atan2) | Op::Unary(Atan | Exp | Expm1 | Tanh), _) => true,
            (Op::Unary(Erf | Erfc | Logistic), _) => true,
            _ => false,
        };
        can && self.feels_pole(inst, at)
    }

    /// Whether an infinite argument may make the result zero.
    pub fn may_make_zero(&self, inst: &Inst) -> bool {
        let can = |at| match inst.op {
            Op::Binary(Pow) if at == 1 => true,
            Op::Unary(Exp | Erfc | Logistic) => true,
            _ => pole(inst, self.e) == Some(at),
        };
        (0..inst.args.len()).any(|at| can(at) && self.feels_pole(inst, at))
    }

    /// An exponential flattens every pole but that of a logarithm.
    fn feels_pole(&self, inst: &Inst, at: usize) -> bool {
        match (&inst.op, at) {
            (Op::Unary(Exp | Expm1 | Tanh | Erf | Erfc | Logistic), _) | (Op::Binary(Pow), 1) => {
                self.activity.follows_logarithm(inst.args[at])
            }
            _ => self.activity.follows_pole(inst.args[at]),
        }
    }

    /// Gives NaN to the infinite cells of an argument, where they count.
    fn spoil(&mut self, inst: &Inst, at: usize, g: Scaled, kinks: &mut Kinks<'a>) {
        let zero_or_nan = self.nan_if_lost(inst, at);
        let term = if let Op::Tridiagonal { axis, .. } = inst.op {
            let squares = self.e.binary(Scale, g.value, g.value);
            let column = self.e.reduce(Reduction::Sum, squares, axis);
            // One cell's cotangent is the whole column's. A quick kernel need not find that out.
            let [wide, own] = [column, g.value].map(|g| self.e.binary(Scale, g, zero_or_nan));
            let is_marked = self.e.binary(NotEqual, zero_or_nan, zero_or_nan);
            let is_used = self.e.with_number(NotEqual, column, 0.0);
            let cells = self.e.binary(And, is_marked, is_used);
            g.on(self.e.select(cells, wide, own))
        } else {
            let factor = match inst.op {
                Op::Binary(Div) => Some(inst.args[0]),
                _ => data_exponent(inst, self.e).filter(|_| at == 0),
            };
            let counts = factor.map_or(g, |factor| self.times(g, self.primal.of(factor)));
            let marks = self.e.binary(Scale, counts.value, zero_or_nan);
            counts.on(self.heed_orders(inst, at, g.value, marks, kinks))
        };
        self.add(inst.args[at], term);
        let roots = if at == 0 { Roots::of(inst, self.e) } else { Roots::default() };
        if !roots.is_empty() {
            self.count_marks(inst, &roots, term.value);
        }
        self.doubt(inst.args[at], DEPTH, roots);
    }

    /// Takes the marks away where the result is flat, and counts a kink where it is steep but has none.
    fn heed_orders(
        &mut self,
        inst: &Inst,
        at: usize,
        g: Value,
        marks: Value,
        kinks: &mut Kinks<'a>,
    ) -> Value {
        let y = inst.outs[0];
        let Some(survey) = self.survey_behind(inst, at) else { return marks };
        if !survey.has_bent_pole && !survey.has_slow_pole {
            return marks;
        }
        let (was_infinite, is_finite) =
            (self.is_infinite(inst.args[at]), self.is_finite(self.primal.of(y)));
        let absorbs = self.e.binary(And, was_infinite, is_finite);
        if survey.has_slow_pole {
            // As for `sqrt(p)²`, a zero further on hides what the slope is.
            let is_hidden = self.e.with_number(Equal, g, 0.0);
            let tests = vec![absorbs, is_hidden, self.steep_cells(&survey, y)];
            self.count_unless_masked(y, tests, kinks);
        }
        if !survey.has_bent_pole {
            return marks;
        }
        // An infinite cotangent, or another mark, says that a root further on may undo the flatness.
        let tests =
            [self.flat_cells(&survey, y), self.is_finite(g), self.e.binary(NotEqual, marks, marks)];
        let cells = tests.into_iter().fold(absorbs, |a, b| self.e.binary(And, a, b));
        let zero = self.e.float(0.0);
        self.e.select(cells, zero, marks)
    }

    pub fn is_finite(&mut self, value: Value) -> Value {
        let size = self.e.unary(Abs, value);
        self.e.with_number(Less, size, f64::INFINITY)
    }

    /// A root's marks count as kinks, since a square that lies in the state will drop them.
    fn count_marks(&mut self, root: &Inst, roots: &Roots, marks: Value) {
        let is_infinite = self.is_infinite(root.args[0]);
        let has_root = self.cells_with(roots, root.outs[0]);
        let counts = has_root.map_or(is_infinite, |cells| self.e.binary(And, is_infinite, cells));
        let (is_marked, zero) = (self.e.binary(NotEqual, marks, marks), self.e.float(0.0));
        let others = self.e.unary(Not, counts);
        let others = self.e.binary(And, is_marked, others);
        let points = self.e.select(others, zero, marks);
        self.e.push(Op::CountKinks, vec![points], None);
    }

    /// Where the result is infinite, and not through this argument. An overflow has no argument to
    /// blame: the slope beyond it is truly zero.
    fn innocent_cells(&mut self, inst: &Inst, at: usize, undone: Option<Value>) -> Value {
        let arg = inst.args[at];
        let mut causes = Vec::from_iter(undone.filter(|_| exponent(&inst.op) == Some(at)));
        if self.feels_pole(inst, at) {
            causes.push(self.is_infinite(arg));
        }
        if pole(inst, self.e) == Some(at) {
            let size = self.e.unary(Abs, self.primal.of(arg));
            causes.push(self.e.with_number(Less, size, NEARLY_ZERO));
        }
        let is_infinite = self.is_infinite(inst.outs[0]);
        // Of two truths, `a < b` is "not a, but b".
        causes.into_iter().fold(is_infinite, |cells, is_cause| self.e.binary(Less, is_cause, cells))
    }

    pub fn is_infinite(&mut self, x: Value) -> Value {
        let size = self.e.unary(Abs, self.primal.of(x));
        self.e.with_number(Equal, size, f64::INFINITY)
    }

    fn doubt(&mut self, x: Value, depth: usize, roots: Roots) {
        if let Some(depth) = self.depth_left(x, depth) {
            self.doubts.infinite.entry(x).or_default().widen(depth, roots);
        }
    }

    fn doubt_zero(&mut self, x: Value, depth: usize, roots: Roots) {
        if let Some(depth) = self.depth_left(x, depth).filter(|_| !roots.is_empty()) {
            self.doubts.zero.entry(x).or_default().widen(depth, roots);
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
