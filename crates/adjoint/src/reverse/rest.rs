//! What becomes of the infinite slope of a root at zero, as of a speed at rest.

use super::Reverser;
use super::infinities::{NEARLY_ZERO, STEP};
use super::survey::Singularities;
use ebbtide_ir::elementwise::Writer;
use ebbtide_ir::{Binary::*, Inst, Op, Unary::*, Value};

/// How far back the squares under a root are looked for.
const SQUARE_DEPTH: usize = 8 * STEP;
/// A cotangent below this counts as zero. In a drag it has the speed's own components for a factor,
/// which shows a speed at rest even if its squares are out of sight.
const FAINT: f64 = 1e-140;

impl Reverser<'_> {
    /// Comes before the rule of the root `y` of `x`, which has a kink where all the conditions hold.
    pub fn tame_kinks(&mut self, x: Value, y: Value, conditions: &[Value]) {
        let Some(g) = self.take(y) else { return };
        let points = conditions.iter().copied().reduce(|a, b| self.e.binary(And, a, b));
        let (points, mut value) = (points.expect("the argument is tested"), g.value);
        // Squares of zero would drop the infinity, but not those that have underflowed, as they do
        // ahead of a wave. So it is dropped here. A mark goes on.
        let mut is_dropped = self.e.binary(Equal, g.value, g.value);
        if !self.e.is_square(x) {
            let size = self.e.unary(Abs, value);
            // A zero drops the infinity, or the job fails, whatever its sign. But two signs would add
            // up to NaN, which a square may take for a mark. Only a custom rule could see the sign.
            if !self.activity.has_rules {
                let signed = if g.by < 0.0 { self.e.unary(Neg, size) } else { size };
                value = self.e.select(points, signed, value);
            }
            let mut at_rest = self.e.with_number(Less, size, FAINT / g.by.abs());
            let survey = Singularities { nil: NEARLY_ZERO, ..self.survey(x, SQUARE_DEPTH) };
            if survey.has_power {
                let is_flat = self.flat_cells(&survey, x);
                at_rest = self.e.binary(Or, at_rest, is_flat);
            }
            is_dropped = self.e.binary(And, is_dropped, at_rest);
        }
        let (cells, zero) = (self.e.binary(And, points, is_dropped), self.e.float(0.0));
        let value = self.e.select(cells, zero, value);
        self.add(y, g.on(value));
    }

    /// Comes before an instruction's rule. A square that has underflowed drops the infinite slope of a
    /// root that could not see it, as the square of zero does.
    pub fn rest_if_underflowed(&mut self, Inst { op, args, outs, .. }: &Inst) {
        if *op == Op::Binary(Mul)
            && self.activity.roots.under.reached(outs[0])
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
