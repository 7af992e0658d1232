//! What each elementwise operation computes, and the loops that apply it.

use super::strided::{Nest, moved};
use crate::{Binary, Unary, math};
use std::hint::select_unpredictable;

#[inline(always)]
pub fn min(a: f64, b: f64) -> f64 {
    select_unpredictable((a < b) | a.is_nan(), a, b)
}

#[inline(always)]
pub fn max(a: f64, b: f64) -> f64 {
    select_unpredictable((a > b) | a.is_nan(), a, b)
}

pub fn unary(f: Unary, out: &mut [f64], x: &[f64]) {
    #[inline(always)]
    fn map(out: &mut [f64], x: &[f64], f: impl Fn(f64) -> f64) {
        out.iter_mut().zip(x).for_each(|(y, &x)| *y = f(x));
    }
    #[inline(always)]
    fn map_lanes(
        out: &mut [f64],
        x: &[f64],
        lanes: impl Fn([f64; 8]) -> [f64; 8],
        f: impl Fn(f64) -> f64,
    ) {
        let ((out, out_tail), (x, x_tail)) = (out.as_chunks_mut(), x.as_chunks());
        out.iter_mut().zip(x).for_each(|(y, &x)| *y = lanes(x));
        map(out_tail, x_tail, f);
    }
    match f {
        Unary::Cast => map(out, x, |x| x),
        Unary::Neg => map(out, x, |x| -x),
        Unary::Abs => map(out, x, f64::abs),
        Unary::Sign => map(out, x, math::sign),
        Unary::Floor => map(out, x, math::floor),
        Unary::Ceil => map(out, x, math::ceil),
        Unary::Trunc => map(out, x, math::trunc),
        Unary::Round => map(out, x, math::round),
        Unary::Sqrt => map(out, x, f64::sqrt),
        Unary::Cbrt => map(out, x, math::cbrt),
        Unary::Exp => map(out, x, math::exp),
        Unary::Expm1 => map(out, x, math::expm1),
        Unary::Log => map(out, x, math::log),
        Unary::Log1p => map(out, x, math::log1p),
        Unary::Sin => map_lanes(out, x, math::sin_lanes, math::sin),
        Unary::Cos => map_lanes(out, x, math::cos_lanes, math::cos),
        Unary::Tanh => map(out, x, math::tanh),
        Unary::Atan => map(out, x, math::atan),
        Unary::Not => map(out, x, |x| (x == 0.0).into()),
    }
}

pub fn binary(f: Binary, nest: &Nest<3>, out: &mut [f64], a: &[f64], b: &[f64]) {
    let rows = Rows { nest, out, a, b };
    match f {
        Binary::Add => rows.map(|a, b| a + b),
        Binary::Sub => rows.map(|a, b| a - b),
        Binary::Mul => rows.map(|a, b| a * b),
        Binary::Div => rows.map(|a, b| a / b),
        Binary::Scale => rows.map(scale),
        Binary::Min => rows.map(min),
        Binary::Max => rows.map(max),
        Binary::Pow => rows.map(math::pow),
        Binary::Atan2 => rows.map(math::atan2),
        Binary::Mod => rows.map(math::modulo),
        Binary::Less => rows.map(|a, b| (a < b).into()),
        Binary::LessEqual => rows.map(|a, b| (a <= b).into()),
        Binary::Equal => rows.map(|a, b| (a == b).into()),
        Binary::NotEqual => rows.map(|a, b| (a != b).into()),
        Binary::And => rows.map(|a, b| (a != 0.0 && b != 0.0).into()),
        Binary::Or => rows.map(|a, b| (a != 0.0 || b != 0.0).into()),
    }
}

struct Rows<'a> {
    nest: &'a Nest<3>,
    out: &'a mut [f64],
    a: &'a [f64],
    b: &'a [f64],
}

impl Rows<'_> {
    #[inline(never)]
    fn map(self, f: impl Fn(f64, f64) -> f64) {
        let Self { nest, out, a, b } = self;
        nest.for_each_row(|[i, j, k]| {
            let (out, a, b) = (out[i..][..nest.row.len].iter_mut(), &a[j..], &b[k..]);
            // Along a row of the output, an argument either keeps pace or stands still.
            match (nest.row.strides, a[0], b[0]) {
                ([_, 0, _], a, _) => out.zip(b).for_each(|(y, &b)| *y = f(a, b)),
                ([_, _, 0], _, b) => out.zip(a).for_each(|(y, &a)| *y = f(a, b)),
                _ => out.zip(a.iter().zip(b)).for_each(|(y, (&a, &b))| *y = f(a, b)),
            }
        });
    }
}

pub fn select(nest: &Nest<4>, out: &mut [f64], condition: &[f64], a: &[f64], b: &[f64]) {
    let pick = |condition: f64, a, b| select_unpredictable(condition != 0.0, a, b);
    nest.for_each_row(|first @ [i, c, j, k]| {
        let out = out[i..][..nest.row.len].iter_mut();
        let row = |out| Iterator::zip(out, &condition[c..]);
        match (nest.row.strides, a[j], b[k]) {
            ([_, 1, 1, 1], ..) => {
                let sides = a[j..].iter().zip(&b[k..]);
                row(out).zip(sides).for_each(|((y, &c), (&a, &b))| *y = pick(c, a, b));
            }
            ([_, 1, 1, 0], _, b) => {
                row(out).zip(&a[j..]).for_each(|((y, &c), &a)| *y = pick(c, a, b));
            }
            ([_, 1, 0, 1], a, _) => {
                row(out).zip(&b[k..]).for_each(|((y, &c), &b)| *y = pick(c, a, b));
            }
            (strides, ..) => out.zip(0..).for_each(|(y, step)| {
                let [_, c, j, k] = moved(first, strides, step);
                *y = pick(condition[c], a[j], b[k]);
            }),
        }
    });
}

#[inline]
pub fn scale(a: f64, b: f64) -> f64 {
    if a == 0.0 || b == 0.0 { 0.0 } else { a * b }
}
