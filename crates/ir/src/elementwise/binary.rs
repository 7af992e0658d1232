//! The operations of two arguments.

use super::Vector::{Arithmetic, Comparison, Guarded, Logic};
use super::{ChainRule, Definition, Gives, Nan, Scaled, Traits};
use crate::Binary::{self, *};
use crate::cost::{DIVISION, FUNCTION};
use crate::eval::loops::Rows;
use crate::{Unary, Value, math};
use std::hint::select_unpredictable;

type Loop = fn(Rows);
/// From the arguments and the output's cotangent `g`, to the arguments' cotangents. Both are
/// written, for a constant too, which a custom rule can make active. An unused one is pruned.
type Rule = fn(&mut dyn ChainRule, [Value; 2], Scaled) -> [Scaled; 2];

impl Binary {
    #[inline(always)]
    pub fn definition(self) -> Definition<Loop, Rule> {
        match self {
            Add => Definition {
                gives: Gives::CheckedNumber,
                value: |rows| rows.map(|a, b| a + b),
                derivative: Some(|_, _, g| [g, g]),
                traits: Traits::simple(Arithmetic("op_add"), Nan::Shows),
            },
            Sub => Definition {
                gives: Gives::CheckedNumber,
                value: |rows| rows.map(|a, b| a - b),
                derivative: Some(|_, _, g| [g, -g]),
                traits: Traits::simple(Arithmetic("op_sub"), Nan::Shows),
            },
            Mul => Definition {
                gives: Gives::CheckedNumber,
                value: |rows| rows.map(|a, b| a * b),
                derivative: Some(product),
                traits: Traits::simple(Arithmetic("op_mul"), Nan::Shows),
            },
            Div => Definition {
                gives: Gives::Float,
                value: |rows| rows.map(|a, b| a / b),
                derivative: Some(quotient),
                traits: Traits { nan: Nan::Shows, ..Traits::unbounded(DIVISION, "op_div") },
            },
            Scale => Definition {
                gives: Gives::Float,
                value: |rows| rows.map(scale),
                derivative: Some(product),
                traits: Traits::simple(Guarded("op_scale"), Nan::Shows),
            },
            Min => Definition {
                gives: Gives::Widest,
                value: |rows| rows.map(min),
                derivative: Some(|e, [a, b], g| extreme(e, [a, b], [a, b], g)),
                traits: Traits::simple(Arithmetic("op_min"), Nan::MayHide),
            },
            Max => Definition {
                gives: Gives::Widest,
                value: |rows| rows.map(max),
                derivative: Some(|e, [a, b], g| extreme(e, [a, b], [b, a], g)),
                traits: Traits::simple(Arithmetic("op_max"), Nan::MayHide),
            },
            Pow => Definition {
                gives: Gives::Float,
                value: |rows| rows.map(math::pow),
                derivative: Some(power),
                traits: Traits::unbounded(2 * FUNCTION, "op_pow"),
            },
            Atan2 => Definition {
                gives: Gives::Float,
                value: |rows| rows.map(math::atan2),
                derivative: Some(angle),
                traits: Traits::bounded(2 * FUNCTION, "op_atan2"),
            },
            Mod => Definition {
                gives: Gives::CheckedNumber,
                value: |rows| rows.map(math::modulo),
                derivative: Some(remainder),
                traits: Traits::unbounded(FUNCTION, "op_mod"),
            },
            Less => Definition {
                gives: Gives::Comparison,
                value: |rows| rows.map(|a, b| (a < b).into()),
                derivative: None,
                traits: Traits::simple(Comparison("op_less"), Nan::MayHide),
            },
            LessEqual => Definition {
                gives: Gives::Comparison,
                value: |rows| rows.map(|a, b| (a <= b).into()),
                derivative: None,
                traits: Traits::simple(Comparison("op_lessequal"), Nan::MayHide),
            },
            Equal => Definition {
                gives: Gives::Comparison,
                value: |rows| rows.map(|a, b| (a == b).into()),
                derivative: None,
                traits: Traits::simple(Comparison("op_equal"), Nan::MayHide),
            },
            NotEqual => Definition {
                gives: Gives::Comparison,
                value: |rows| rows.map(|a, b| (a != b).into()),
                derivative: None,
                traits: Traits::simple(Comparison("op_notequal"), Nan::MayHide),
            },
            And => Definition {
                gives: Gives::Logic,
                value: |rows| rows.map(|a, b| (a != 0.0 && b != 0.0).into()),
                derivative: None,
                traits: Traits::simple(Logic("and"), Nan::MayHide),
            },
            Or => Definition {
                gives: Gives::Logic,
                value: |rows| rows.map(|a, b| (a != 0.0 || b != 0.0).into()),
                derivative: None,
                traits: Traits::simple(Logic("or"), Nan::MayHide),
            },
        }
    }
}

#[inline(always)]
pub fn min(a: f64, b: f64) -> f64 {
    select_unpredictable((a < b) | a.is_nan(), a, b)
}

#[inline(always)]
pub fn max(a: f64, b: f64) -> f64 {
    select_unpredictable((a > b) | a.is_nan(), a, b)
}

#[inline]
pub fn scale(a: f64, b: f64) -> f64 {
    if a == 0.0 || b == 0.0 { 0.0 } else { a * b }
}

fn product(e: &mut dyn ChainRule, [a, b]: [Value; 2], g: Scaled) -> [Scaled; 2] {
    [e.times(g, b), e.times(g, a)]
}

/// One division serves both terms, and every other quotient with this divisor.
fn quotient(e: &mut dyn ChainRule, [a, b]: [Value; 2], g: Scaled) -> [Scaled; 2] {
    if let Some(number) = e.literal(b) {
        let over_b = e.times_number(g, 1.0 / number);
        let times_a = e.times(over_b, a);
        return [over_b, e.times_number(times_a, -1.0 / number)];
    }
    if let Some(number) = e.literal(a).filter(|number| (1e-50..1e50).contains(&number.abs())) {
        // The quotient is the reciprocal but for a constant, and is usually needed anyway. It is
        // squared, so that constant must be far from overflow and underflow.
        let y = e.output();
        let once = e.times(g, y);
        let twice = e.times(once, y);
        return [e.times_number(once, 1.0 / number), e.times_number(twice, -1.0 / number)];
    }
    let inverse = e.reciprocal(b);
    let over_b = e.times(g, inverse);
    let y = if e.output_is_free() { e.output() } else { e.binary(Mul, a, inverse) };
    [over_b, -e.times(over_b, y)]
}

/// `a` is chosen where `low < high`. A tie gives half to each, so that max(u, 0) + min(u, 0) has
/// slope 1 everywhere.
fn extreme(
    e: &mut dyn ChainRule,
    [a, b]: [Value; 2],
    [low, high]: [Value; 2],
    g: Scaled,
) -> [Scaled; 2] {
    let tie = e.binary(Equal, a, b);
    let half = e.with_number(Mul, g.value, 0.5);
    let shared = e.only_where(tie, half);
    [(low, high), (high, low)].map(|(low, high)| {
        let wins = e.binary(Less, low, high);
        g.on(e.select(wins, g.value, shared))
    })
}

fn power(e: &mut dyn ChainRule, [a, b]: [Value; 2], g: Scaled) -> [Scaled; 2] {
    let lower = match e.literal(b) {
        Some(2.0) => a,
        Some(number) => e.with_number(Pow, a, number - 1.0),
        None => {
            let less = e.with_number(Sub, b, 1.0);
            e.binary(Pow, a, less)
        }
    };
    let (y, log) = (e.output(), e.unary(Unary::Log, a));
    let (times_b, times_y) = (e.times(g, b), e.times(g, y));
    [e.times(times_b, lower), e.times(times_y, log)]
}

fn angle(e: &mut dyn ChainRule, [a, b]: [Value; 2], g: Scaled) -> [Scaled; 2] {
    // Sides whose squares might overflow or underflow are first scaled, by a power of two. Those near
    // the least float are not, since a cotangent that they are a factor of has lost its digits.
    let [size_a, size_b] = [a, b].map(|x| e.unary(Unary::Abs, x));
    let size = e.binary(Add, size_a, size_b);
    let large = f64::from_bits((1023 + 700) << 52);
    let mut unit = e.float(1.0 / large);
    for (limit, factor) in [(1e120, 1.0), (1e-120, large), (1e-300, 1.0)] {
        let (is_below, factor) = (e.with_number(Less, size, limit), e.float(factor));
        unit = e.select(is_below, factor, unit);
    }
    let [a, b] = [a, b].map(|x| e.binary(Mul, x, unit));
    let [aa, bb] = [a, b].map(|x| e.binary(Mul, x, x));
    let norm = e.binary(Add, aa, bb);
    let inverse = e.reciprocal(norm);
    let [for_a, for_b] = [b, a].map(|side| {
        let slope = e.binary(Scale, side, inverse);
        let slope = e.binary(Mul, slope, unit);
        e.times(g, slope)
    });
    [for_a, -for_b]
}

fn remainder(e: &mut dyn ChainRule, [a, b]: [Value; 2], g: Scaled) -> [Scaled; 2] {
    let whole = e.binary(Sub, a, e.whole_output());
    let quotient = e.binary(Div, whole, b);
    let quotient = e.unary(Unary::Round, quotient);
    [g, -e.times(g, quotient)]
}
