//! What becomes of the infinite slope of a root at zero, as of a speed at rest.

use super::Reverser;
use super::infinities::{NEARLY_ZERO, STEP};
use super::survey::Survey;
use ebbtide_ir::elementwise::Writer;
use ebbtide_ir::{Binary::*, Unary::*, Value};

/// How far back the squares under a root are looked for.
const SQUARE_DEPTH: usize = 8 * STEP;

impl Reverser<'_> {
    /// Comes before the rule of the root `y` of `x`, which has a kink where all the conditions hold.
    pub fn tame_kinks(&mut self, x: Value, y: Value, conditions: &[Value]) {
        let Some(g) = self.take(y) else { return };
        let points = conditions.iter().copied().reduce(|a, b| self.e.binary(And, a, b));
        let (points, mut value) = (points.expect("the argument is tested"), g.value);
        let mut at_rest = Some(points);
        if !self.e.is_square(x) {
            // A zero drops the infinity, or the job fails, whatever its sign. But two signs would add
            // up to NaN, which a square may take for a mark. Only a custom rule could see the sign.
            if !self.activity.has_rules {
                let size = self.e.unary(Abs, value);
                let size = if g.by < 0.0 { self.e.unary(Neg, size) } else { size };
                value = self.e.select(points, size, value);
            }
            let survey = Survey { nil: NEARLY_ZERO, ..self.survey(x, SQUARE_DEPTH) };
            at_rest = survey.has_power.then(|| {
                let is_flat = self.flat_cells(&survey, x);
                self.e.binary(And, points, is_flat)
            });
        }
        // Squares of zero would drop it, but not those that have underflowed, as they do ahead of a
        // wave. A mark goes on.
        if let Some(at_rest) = at_rest {
            let (is_number, zero) = (self.e.binary(Equal, g.value, g.value), self.e.float(0.0));
            let cells = self.e.binary(And, at_rest, is_number);
            value = self.e.select(cells, zero, value);
        }
        self.add(y, g.on(value));
    }
}
