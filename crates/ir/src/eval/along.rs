//! The operations that work along one axis: gathers, scatters, folds, scans and solves.

use super::EvalError;
use super::strided::{Axis, Nest, View, moved};
use crate::{Array, Type};

/// A dense array seen as `[outer, extent, inner]` around one of its axes.
#[derive(Clone, Copy, Debug)]
pub struct Along {
    outer: usize,
    extent: usize,
    inner: usize,
}

impl Along {
    pub fn new(shape: &[usize], axis: usize) -> Self {
        let (outer, inner) = (shape[..axis].iter().product(), shape[axis + 1..].iter().product());
        Self { outer, extent: shape[axis], inner }
    }

    pub fn check_indices(self, indices: &[f64]) -> Result<(), EvalError> {
        let inside = |index: f64| (index >= 0.0) & (index < self.extent as f64);
        // The first test has no early exit, so that it vectorises.
        if indices.iter().fold(true, |all, &index| all & inside(index)) {
            return Ok(());
        }
        let index = indices.iter().copied().find(|&index| !inside(index)).unwrap_or_default();
        Err(EvalError::Index { index, extent: self.extent })
    }

    pub fn gather(self, out: &mut [f64], x: &[f64], indices: &[f64]) {
        if out.is_empty() {
            return;
        }
        let slabs = out.chunks_exact_mut(indices.len() * self.inner);
        for (out, x) in slabs.zip(x.chunks_exact(self.extent * self.inner)) {
            if self.inner == 1 {
                out.iter_mut().zip(indices).for_each(|(y, &index)| *y = x[position(index)]);
                continue;
            }
            for (out, &index) in out.chunks_exact_mut(self.inner).zip(indices) {
                out.copy_from_slice(&x[position(index) * self.inner..][..self.inner]);
            }
        }
    }

    pub fn scatter(
        self,
        base: &mut [f64],
        indices: &[f64],
        part: &[f64],
        combine: impl Fn(f64, f64) -> f64,
    ) {
        if part.is_empty() {
            return;
        }
        let slabs = base.chunks_exact_mut(self.extent * self.inner);
        for (base, part) in slabs.zip(part.chunks_exact(indices.len() * self.inner)) {
            if self.inner == 1 {
                for (&index, &x) in indices.iter().zip(part) {
                    let y = &mut base[position(index)];
                    *y = combine(*y, x);
                }
                continue;
            }
            for (&index, part) in indices.iter().zip(part.chunks_exact(self.inner)) {
                let row = base[position(index) * self.inner..].iter_mut();
                row.zip(part).for_each(|(y, &x)| *y = combine(*y, x));
            }
        }
    }

    /// Starts from what `out` holds.
    pub fn fold(self, out: &mut [f64], x: &[f64], f: impl Fn(f64, f64) -> f64) {
        if x.is_empty() {
            return;
        }
        let slabs = x.chunks_exact(self.extent * self.inner);
        for (out, x) in out.chunks_exact_mut(self.inner).zip(slabs) {
            if let [y] = out {
                *y = x.iter().fold(*y, |y, &x| f(y, x));
                continue;
            }
            for row in x.chunks_exact(self.inner) {
                out.iter_mut().zip(row).for_each(|(y, &x)| *y = f(*y, x));
            }
        }
    }

    pub fn cumsum(self, out: &mut [f64], x: &[f64], reverse: bool) {
        if x.is_empty() {
            return;
        }
        let slab = x.len() / self.outer;
        for (out, x) in out.chunks_exact_mut(slab).zip(x.chunks_exact(slab)) {
            if self.inner == 1 {
                let (pairs, mut sum) = (out.iter_mut().zip(x), 0.0);
                let add = |(y, x): (&mut f64, &f64)| (*y, sum) = (sum + x, sum + x);
                if reverse {
                    pairs.rev().for_each(add)
                } else {
                    pairs.for_each(add)
                }
                continue;
            }
            let rows = out.chunks_exact_mut(self.inner).zip(x.chunks_exact(self.inner));
            if reverse { running_sums(rows.rev()) } else { running_sums(rows) }
        }
    }
}

/// A signed conversion is one instruction, and an unsigned one several.
#[inline(always)]
fn position(index: f64) -> usize {
    index as i64 as usize
}

fn running_sums<'a>(mut rows: impl Iterator<Item = (&'a mut [f64], &'a [f64])>) {
    let Some((mut before, x)) = rows.next() else { return };
    before.iter_mut().zip(x).for_each(|(y, x)| *y = 0.0 + x);
    for (out, x) in rows {
        out.iter_mut().zip(before.iter().zip(x)).for_each(|(y, (sum, x))| *y = sum + x);
        before = out;
    }
}

/// Tridiagonal systems. A row of them is solved side by side, which hides the divisions' latency.
#[derive(Clone, Debug)]
pub struct Systems {
    /// Both index the lower, main and upper diagonals, and the right side.
    across: Nest<4>,
    along: Axis<4>,
    scaled: bool,
}

impl Systems {
    pub fn new(args: [&Type; 4], axis: usize, scaled: bool) -> Self {
        let mut shape = args[3].shape.to_vec();
        let views = args.map(|arg| View::broadcast(&arg.shape, shape.len()));
        let along = Axis { len: shape[axis], strides: views.each_ref().map(|v| v.strides[axis]) };
        shape[axis] = shape[axis].min(1);
        Self { across: Nest::new(&shape, views), along, scaled }
    }

    pub fn solve(&self, out: &mut [f64], [lower, diagonal, upper, rhs]: [&[f64]; 4]) {
        const WIDTH: usize = 16;
        let times = |a, b| if self.scaled { super::elementwise::scale(a, b) } else { a * b };
        let (row, along) = (self.across.row, self.along);
        let mut ratios = Array::scratch(along.len * row.len.min(WIDTH));
        let ratios = ratios.make_mut();
        self.across.for_each_row(|first| {
            for offset in (0..row.len).step_by(WIDTH) {
                let width = WIDTH.min(row.len - offset);
                let at = |k: usize, j: usize| {
                    let level = moved(first, along.strides, k as isize);
                    moved(level, row.strides, (offset + j) as isize)
                };
                let (mut c, mut d, mut x) = ([0.0; WIDTH], [0.0; WIDTH], [0.0; WIDTH]);
                for k in 0..along.len {
                    for j in 0..width {
                        let [l, m, u, i] = at(k, j);
                        let lower = if k == 0 { 0.0 } else { lower[l] };
                        let upper = if k + 1 == along.len { 0.0 } else { upper[u] };
                        let p = 1.0 / (diagonal[m] - lower * c[j]);
                        (c[j], d[j]) = (upper * p, times(rhs[i] - times(lower, d[j]), p));
                        (ratios[k * width + j], out[i]) = (c[j], d[j]);
                    }
                }
                for k in (0..along.len).rev() {
                    for j in 0..width {
                        let [.., i] = at(k, j);
                        x[j] = out[i] - times(ratios[k * width + j], x[j]);
                        out[i] = x[j];
                    }
                }
            }
        });
    }
}
