//! The operations that add a product with one rounding.

use super::strided::{Axis, Nest, View, moved};

/// `a * b + c`. If it is `scaled`, zero times anything is zero.
#[inline(always)]
pub fn plus_product(scaled: bool, a: f64, b: f64, c: f64) -> f64 {
    if scaled && (a == 0.0 || b == 0.0) { c } else { a.mul_add(b, c) }
}

#[derive(Clone, Debug)]
pub struct MulAdd {
    /// The output, and then the arguments.
    pub nest: Nest<4>,
    pub negates_product: bool,
    pub negates_addend: bool,
    pub scaled: bool,
}

#[multiversion::multiversion(targets("x86_64+avx2+fma"))]
pub fn mul_add(work: &MulAdd, out: &mut [f64], args: [&[f64]; 3]) {
    let (&MulAdd { ref nest, negates_product, negates_addend, scaled }, [a, b, c]) = (work, args);
    let signed = |negates: bool, x: f64| if negates { -x } else { x };
    nest.for_each_row(|first| {
        for step in 0..nest.row.len {
            let [y, i, j, k] = moved(first, nest.row.strides, step as isize);
            let (a, c) = (signed(negates_product, a[i]), signed(negates_addend, c[k]));
            out[y] = plus_product(scaled, a, b[j], c);
        }
    });
}

/// Running sums of scaled products.
#[derive(Clone, Debug)]
pub struct WeightedSums {
    /// Both index the terms and their weights.
    across: Nest<2>,
    along: Axis<2>,
    reverse: bool,
}

impl WeightedSums {
    pub fn new(terms: &[usize], weights: &[usize], axis: usize, reverse: bool) -> Self {
        let mut shape = terms.to_vec();
        let views = [terms, weights].map(|arg| View::broadcast(arg, shape.len()));
        let along = Axis { len: shape[axis], strides: views.each_ref().map(|v| v.strides[axis]) };
        shape[axis] = shape[axis].min(1);
        Self { across: Nest::new(&shape, views), along, reverse }
    }
}

#[multiversion::multiversion(targets("x86_64+avx2+fma"))]
pub fn weighted_sums(work: &WeightedSums, out: &mut [f64], terms: &[f64], weights: &[f64]) {
    let &WeightedSums { ref across, along, reverse } = work;
    across.for_each_row(|first| {
        let at = |nth: usize, step: usize| {
            let k = if reverse { along.len - 1 - nth } else { nth };
            moved(moved(first, along.strides, k as isize), across.row.strides, step as isize)
        };
        for nth in 0..along.len {
            for step in 0..across.row.len {
                let before = nth.checked_sub(1).map_or(0.0, |nth| out[at(nth, step)[0]]);
                let [i, j] = at(nth, step);
                out[i] = plus_product(true, terms[i], weights[j], before);
            }
        }
    });
}
