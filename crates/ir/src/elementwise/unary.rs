//! The operations of one argument.

use super::Vector::{Arithmetic, Identity, Logic};
use super::{ChainRule, Definition, Gives, Nan, Scaled, Traits};
use crate::Binary::{Add, Div, Mul};
use crate::cost::{DIVISION, FUNCTION};
use crate::eval::loops::{map, map_lanes};
use crate::{Unary, Value, math};
use std::f64::consts::FRAC_2_SQRT_PI;

type Loop = fn(&mut [f64], &[f64]);
/// From the argument `x`, the output `y` and its cotangent `g`, to the cotangent of `x`.
type Rule = fn(&mut dyn ChainRule, [Value; 2], Scaled) -> Scaled;

impl Unary {
    #[inline(always)]
    pub fn definition(self) -> Definition<Loop, Rule> {
        use Unary::*;
        match self {
            Cast => Definition {
                gives: Gives::Stated,
                value: |out, x| map(out, x, |x| x),
                derivative: Some(|_, _, g| g),
                traits: Traits::simple(Identity, Nan::Shows),
            },
            Neg => Definition {
                gives: Gives::CheckedNumber,
                value: |out, x| map(out, x, |x| -x),
                derivative: Some(|_, _, g| -g),
                traits: Traits::simple(Arithmetic("op_neg"), Nan::Shows),
            },
            Abs => Definition {
                gives: Gives::Number,
                value: |out, x| map(out, x, f64::abs),
                derivative: Some(|e, [x, _], g| {
                    let sign = e.unary(Sign, x);
                    chain(e, g, 1.0, sign)
                }),
                traits: Traits::simple(Arithmetic("op_abs"), Nan::Shows),
            },
            Sign => Definition {
                gives: Gives::Number,
                value: |out, x| map(out, x, math::sign),
                derivative: None,
                traits: Traits::simple(Arithmetic("op_sign"), Nan::MayHide),
            },
            Floor => Definition {
                gives: Gives::Number,
                value: |out, x| map(out, x, math::floor),
                derivative: None,
                traits: Traits::simple(Arithmetic("op_floor"), Nan::MayHide),
            },
            Ceil => Definition {
                gives: Gives::Number,
                value: |out, x| map(out, x, math::ceil),
                derivative: None,
                traits: Traits::simple(Arithmetic("op_ceil"), Nan::MayHide),
            },
            Trunc => Definition {
                gives: Gives::Number,
                value: |out, x| map(out, x, math::trunc),
                derivative: None,
                traits: Traits::simple(Arithmetic("op_trunc"), Nan::MayHide),
            },
            Round => Definition {
                gives: Gives::Number,
                value: |out, x| map(out, x, math::round),
                derivative: None,
                traits: Traits::simple(Arithmetic("op_round"), Nan::MayHide),
            },
            Sqrt => Definition {
                gives: Gives::Float,
                value: |out, x| map(out, x, f64::sqrt),
                derivative: Some(|e, [_, y], g| over(e, g, 0.5, y)),
                traits: Traits::unbounded(DIVISION, "op_sqrt"),
            },
            Cbrt => Definition {
                gives: Gives::Float,
                value: |out, x| map(out, x, math::cbrt),
                derivative: Some(|e, [_, y], g| {
                    let square = e.binary(Mul, y, y);
                    over(e, g, 1.0 / 3.0, square)
                }),
                traits: Traits::bounded(FUNCTION, "op_cbrt"),
            },
            Exp => Definition {
                gives: Gives::Float,
                value: |out, x| map(out, x, math::exp),
                derivative: Some(|e, [_, y], g| chain(e, g, 1.0, y)),
                traits: Traits::unbounded(FUNCTION, "op_exp"),
            },
            Expm1 => Definition {
                gives: Gives::Float,
                value: |out, x| map(out, x, math::expm1),
                derivative: Some(|e, [x, _], g| {
                    let exp = e.unary(Exp, x);
                    chain(e, g, 1.0, exp)
                }),
                traits: Traits::unbounded(FUNCTION, "op_expm1"),
            },
            Log => Definition {
                gives: Gives::Float,
                value: |out, x| map(out, x, math::log),
                derivative: Some(|e, [x, _], g| over(e, g, 1.0, x)),
                traits: Traits::unbounded(FUNCTION, "op_log"),
            },
            Log1p => Definition {
                gives: Gives::Float,
                value: |out, x| map(out, x, math::log1p),
                derivative: Some(|e, [x, _], g| {
                    let sum = e.with_number(Add, x, 1.0);
                    over(e, g, 1.0, sum)
                }),
                traits: Traits::unbounded(FUNCTION, "op_log1p"),
            },
            Sin => Definition {
                gives: Gives::Float,
                value: |out, x| map_lanes(out, x, math::sin_lanes, math::sin),
                derivative: Some(|e, [x, _], g| {
                    let cos = e.unary(Cos, x);
                    chain(e, g, 1.0, cos)
                }),
                traits: Traits::bounded(FUNCTION, "op_sin"),
            },
            Cos => Definition {
                gives: Gives::Float,
                value: |out, x| map_lanes(out, x, math::cos_lanes, math::cos),
                derivative: Some(|e, [x, _], g| {
                    let sin = e.unary(Sin, x);
                    chain(e, g, -1.0, sin)
                }),
                traits: Traits::bounded(FUNCTION, "op_cos"),
            },
            Tanh => Definition {
                gives: Gives::Float,
                value: |out, x| map(out, x, math::tanh),
                // 1 - y^2 would lose its digits as y nears 1, and be 0 from x = 19 on.
                derivative: Some(|e, [x, _], g| {
                    let size = e.unary(Abs, x);
                    let exponent = e.with_number(Mul, size, -2.0);
                    let decay = e.unary(Exp, exponent);
                    let sum = e.with_number(Add, decay, 1.0);
                    let square = e.binary(Mul, sum, sum);
                    let quarter = e.binary(Div, decay, square);
                    chain(e, g, 4.0, quarter)
                }),
                traits: Traits::bounded(FUNCTION, "op_tanh"),
            },
            Atan => Definition {
                gives: Gives::Float,
                value: |out, x| map(out, x, math::atan),
                derivative: Some(|e, [x, _], g| {
                    let square = e.binary(Mul, x, x);
                    let sum = e.with_number(Add, square, 1.0);
                    over(e, g, 1.0, sum)
                }),
                traits: Traits::bounded(FUNCTION, "op_atan"),
            },
            Erf => Definition {
                gives: Gives::Float,
                value: |out, x| map(out, x, math::erf),
                derivative: Some(|e, [x, _], g| bell(e, g, FRAC_2_SQRT_PI, x)),
                traits: Traits::bounded(2 * FUNCTION, "op_erf"),
            },
            Erfc => Definition {
                gives: Gives::Float,
                value: |out, x| map(out, x, math::erfc),
                derivative: Some(|e, [x, _], g| bell(e, g, -FRAC_2_SQRT_PI, x)),
                traits: Traits::bounded(2 * FUNCTION, "op_erfc"),
            },
            Logistic => Definition {
                gives: Gives::Float,
                value: |out, x| map(out, x, math::logistic),
                // y (1 - y) would lose its digits as y nears 1.
                derivative: Some(|e, [x, y], g| {
                    let opposite = e.unary(Neg, x);
                    let rest = e.unary(Logistic, opposite);
                    let slope = e.binary(Mul, y, rest);
                    chain(e, g, 1.0, slope)
                }),
                traits: Traits::bounded(FUNCTION, "op_logistic"),
            },
            Not => Definition {
                gives: Gives::Logic,
                value: |out, x| map(out, x, |x| (x == 0.0).into()),
                derivative: None,
                traits: Traits::simple(Logic("not"), Nan::MayHide),
            },
        }
    }
}

/// `g * number * factor`.
fn chain(e: &mut dyn ChainRule, g: Scaled, number: f64, factor: Value) -> Scaled {
    let term = e.times(g, factor);
    e.times_number(term, number)
}

/// `g * number * exp(-x²)`.
fn bell(e: &mut dyn ChainRule, g: Scaled, number: f64, x: Value) -> Scaled {
    let square = e.binary(Mul, x, x);
    let exponent = e.unary(Unary::Neg, square);
    let decay = e.unary(Unary::Exp, exponent);
    chain(e, g, number, decay)
}

/// `g * number / divisor`.
fn over(e: &mut dyn ChainRule, g: Scaled, number: f64, divisor: Value) -> Scaled {
    let inverse = e.reciprocal(divisor);
    chain(e, g, number, inverse)
}
