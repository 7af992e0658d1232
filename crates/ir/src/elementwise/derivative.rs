//! What derivatives are written in. The `adjoint` crate implements it.

use crate::{Binary, Op, Unary, Value};

/// `by * value`, not yet multiplied out. Signs end up in subtractions, a chain of constant factors
/// in one product, and a factor on a sum over layers is applied after the sum.
#[derive(Clone, Copy)]
pub struct Scaled {
    pub value: Value,
    pub by: f64,
}

impl From<Value> for Scaled {
    fn from(value: Value) -> Self {
        Self { value, by: 1.0 }
    }
}

impl std::ops::Neg for Scaled {
    type Output = Self;

    fn neg(self) -> Self {
        Self { by: -self.by, ..self }
    }
}

impl Scaled {
    /// The same factor on another value.
    pub fn on(self, value: Value) -> Self {
        Self { value, ..self }
    }
}

/// Writes instructions whose types are known to fit.
pub trait Writer {
    /// Any pure operation whose type follows from its arguments.
    fn apply(&mut self, op: Op, args: &[Value]) -> Value;

    fn float(&mut self, x: f64) -> Value;

    fn unary(&mut self, f: Unary, x: Value) -> Value {
        self.apply(Op::Unary(f), &[x])
    }

    fn binary(&mut self, f: Binary, a: Value, b: Value) -> Value {
        self.apply(Op::Binary(f), &[a, b])
    }

    /// `f(a, number)`.
    fn with_number(&mut self, f: Binary, a: Value, number: f64) -> Value {
        let b = self.float(number);
        self.binary(f, a, b)
    }

    fn reciprocal(&mut self, x: Value) -> Value {
        let one = self.float(1.0);
        self.binary(Binary::Div, one, x)
    }

    fn select(&mut self, condition: Value, a: Value, b: Value) -> Value {
        self.apply(Op::Select, &[condition, a, b])
    }

    /// `x` where the condition holds, and zero elsewhere.
    fn only_where(&mut self, condition: Value, x: Value) -> Value {
        let zero = self.float(0.0);
        self.select(condition, x, zero)
    }
}

/// Writes the derivative of one instruction.
pub trait ChainRule: Writer {
    /// The one number that fills a value, if that is known.
    fn literal(&self, value: Value) -> Option<f64>;

    /// `term * factor`, where zero times anything is zero.
    fn times(&mut self, term: Scaled, factor: Value) -> Scaled;

    fn times_number(&mut self, term: Scaled, number: f64) -> Scaled;

    /// The instruction's output, right wherever its cotangent is not zero.
    fn output(&mut self) -> Value;

    /// Whether [`Self::output`] is read from the next state, with no computing.
    fn output_is_free(&self) -> bool;

    /// The output, right in every cell.
    fn whole_output(&self) -> Value;
}
