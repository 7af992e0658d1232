//! The loops that apply elementwise operations.

use super::strided::{Nest, moved};
use std::hint::select_unpredictable;

#[inline(always)]
pub fn map(out: &mut [f64], x: &[f64], f: impl Fn(f64) -> f64) {
    out.iter_mut().zip(x).for_each(|(y, &x)| *y = f(x));
}

#[inline(always)]
pub fn map_lanes(
    out: &mut [f64],
    x: &[f64],
    lanes: impl Fn([f64; 8]) -> [f64; 8],
    f: impl Fn(f64) -> f64,
) {
    let ((out, out_tail), (x, x_tail)) = (out.as_chunks_mut(), x.as_chunks());
    out.iter_mut().zip(x).for_each(|(y, &x)| *y = lanes(x));
    map(out_tail, x_tail, f);
}

/// The output and the two arguments of a binary operation.
pub struct Rows<'a> {
    /// `None` for single numbers.
    pub(super) nest: Option<&'a Nest<3>>,
    pub(super) out: &'a mut [f64],
    pub(super) a: &'a [f64],
    pub(super) b: &'a [f64],
}

impl Rows<'_> {
    #[inline(always)]
    pub fn map(self, f: impl Fn(f64, f64) -> f64) {
        match self.nest {
            Some(nest) => self.map_rows(nest, f),
            None => self.out[0] = f(self.a[0], self.b[0]),
        }
    }

    #[inline(never)]
    fn map_rows(self, nest: &Nest<3>, f: impl Fn(f64, f64) -> f64) {
        let Self { out, a, b, .. } = self;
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
