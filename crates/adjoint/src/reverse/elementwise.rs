//! Applies the derivatives that elementwise operations state in their definitions.

use super::Reverser;
use ebbtide_ir::elementwise::{ChainRule, Scaled, Writer};
use ebbtide_ir::{Binary, Op, Unary, Value};

const ACTIVE: &str = "only an operation with a derivative is active";

impl Reverser<'_> {
    pub fn unary(&mut self, f: Unary, x: Value, y: Value, g: Scaled) -> Scaled {
        let values = [self.primal.of(x), self.output(y)];
        f.definition().derivative.expect(ACTIVE)(&mut Transposing { reverser: self, y }, values, g)
    }

    pub fn binary(&mut self, f: Binary, args: [Value; 2], y: Value, g: Scaled) -> [Scaled; 2] {
        let (rule, values) =
            (f.definition().derivative.expect(ACTIVE), args.map(|x| self.primal.of(x)));
        rule(&mut Transposing { reverser: self, y }, values, g)
    }
}

/// The reverser, at the instruction whose output is `y`.
struct Transposing<'r, 'a> {
    reverser: &'r mut Reverser<'a>,
    y: Value,
}

impl Writer for Transposing<'_, '_> {
    fn apply(&mut self, op: Op, args: &[Value]) -> Value {
        self.reverser.e.apply(op, args)
    }

    fn float(&mut self, x: f64) -> Value {
        self.reverser.e.float(x)
    }
}

impl ChainRule for Transposing<'_, '_> {
    fn literal(&self, value: Value) -> Option<f64> {
        self.reverser.e.literal(value)
    }

    fn times(&mut self, term: Scaled, factor: Value) -> Scaled {
        self.reverser.times(term, factor)
    }

    fn times_number(&mut self, term: Scaled, number: f64) -> Scaled {
        self.reverser.times_number(term, number)
    }

    fn output(&mut self) -> Value {
        self.reverser.output(self.y)
    }

    fn output_is_free(&self) -> bool {
        self.reverser.recoveries.covers(self.y)
    }

    fn whole_output(&self) -> Value {
        self.reverser.primal.of(self.y)
    }
}
