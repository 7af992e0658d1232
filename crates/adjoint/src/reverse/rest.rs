//! What becomes of the infinite slope of a root at zero.
//!
//! A cotangent of zero must not drop it, since a square further on may have made that zero. So it
//! always goes back, unless the model discards the root, and fails the job if it reaches the gradient.
//! Masks and squares on the way drop it, as for a dry weir or a speed at rest.

use super::Reverser;
use super::infinities::NEARLY_ZERO;
use super::survey::{STEP, Singularities};
use ebbtide_ir::elementwise::{Scaled, Writer};
use ebbtide_ir::{Binary::*, Inst, Op, Unary::*, Value};

/// How far back the squares under a root are looked for.
const SQUARE_DEPTH: usize = 8 * STEP;

impl Reverser<'_> {
    /// Comes before the rule of the root `y` of `x`, which is steep where all the conditions hold.
    /// `used` are the cells that nothing discards, if there are others.
    pub fn meet_zero(&mut self, x: Value, y: Value, conditions: &[Value], used: Option<Value>) {
        let Some(g) = self.take(y) else { return };
        let points = conditions.iter().copied().reduce(|a, b| self.e.binary(And, a, b));
        let (points, mut value) = (points.expect("the argument is tested"), g.value);
        let mut at_rest = Some(points);
        if !self.e.is_square(x) {
            value = self.never_zero(g, points, used);
            let survey = Singularities { nil: NEARLY_ZERO, ..self.survey(x, SQUARE_DEPTH) };
            let is_flat = survey.has_power.then(|| self.flat_cells(&survey, x));
            at_rest = is_flat.map(|is_flat| self.e.binary(And, points, is_flat));
        }
        if let Some(at_rest) = at_rest {
            // Squares of zero would drop the infinity, but not those that have underflowed, as they
            // do ahead of a wave. So it is dropped here. A mark goes on.
            let (is_number, zero) = (self.e.binary(Equal, g.value, g.value), self.e.float(0.0));
            let cells = self.e.binary(And, at_rest, is_number);
            value = self.e.select(cells, zero, value);
        }
        self.add(y, g.on(value));
    }

    /// The cotangent, with none of its zeros left at the points that are used.
    fn never_zero(&mut self, g: Scaled, points: Value, used: Option<Value>) -> Value {
        let e = &mut *self.e;
        if self.activity.has_rules {
            // A custom rule could see the infinity's sign, so it must see that a zero has none.
            let tests = [e.with_number(Equal, g.value, 0.0)].into_iter().chain(used);
            let (cells, nan) = (tests.fold(points, |a, b| e.binary(And, a, b)), e.float(f64::NAN));
            return e.select(cells, nan, g.value);
        }
        // Infinities of two signs would add up to NaN, which a square may take for a mark.
        let (size, one) = (e.unary(Abs, g.value), e.float(1.0));
        let least = used.map_or(one, |used| e.only_where(used, one));
        let size = e.binary(Add, size, least);
        let positive = if g.by < 0.0 { e.unary(Neg, size) } else { size };
        e.select(points, positive, g.value)
    }

    /// Comes before an instruction's rule. A square that has underflowed drops the infinite slope of a
    /// root that could not see it, as the square of zero does.
    pub fn rest_if_underflowed(&mut self, Inst { op, args, outs, .. }: &Inst) {
        if *op == Op::Binary(Mul)
            && self.activity.is_under_root(outs[0])
            && (self.has_factor(args[0], args[1]) || self.has_factor(args[1], args[0]))
            && let Some(g) = self.take(outs[0])
        {
            let [square, size] = [self.primal.of(outs[0]), g.value].map(|x| self.e.unary(Abs, x));
            let is_nil = self.e.with_number(Less, square, NEARLY_ZERO * NEARLY_ZERO);
            let is_infinite = self.e.with_number(Equal, size, f64::INFINITY);
            let (cells, zero) = (self.e.binary(And, is_nil, is_infinite), self.e.float(0.0));
            let value = self.e.select(cells, zero, g.value);
            self.add(outs[0], g.on(value));
        }
    }
}
