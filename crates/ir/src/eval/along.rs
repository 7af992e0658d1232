//! The operations that work along one axis: gathers, scatters, folds, scans and solves.

use super::EvalError;
use super::strided::{Axis, Nest, View, moved};
use crate::array::prefetch;
use crate::sharing::share_items;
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

    /// The axis's extent, if its elements are neighbours in memory.
    pub fn last_extent(self) -> Option<usize> {
        (self.inner == 1).then_some(self.extent)
    }

    pub fn gather(self, out: &mut [f64], x: &[f64], indices: &[f64]) -> Result<(), EvalError> {
        if out.is_empty() || x.is_empty() {
            return self.check(indices);
        }
        let slabs = out.chunks_exact_mut(indices.len() * self.inner);
        for (out, x) in slabs.zip(x.chunks_exact(self.extent * self.inner)) {
            let part = |own, _, out: &mut [f64]| self.gather_slab(out, x, &indices[own]);
            let parts = share_items(out.len(), (out, indices.len()), |at| at * self.inner, part);
            parts.into_iter().collect::<Result<(), _>>()?;
        }
        Ok(())
    }

    fn gather_slab(self, out: &mut [f64], x: &[f64], indices: &[f64]) -> Result<(), EvalError> {
        if self.inner == 1 {
            for (y, &index) in out.iter_mut().zip(indices) {
                *y = x[position(index, x.len())?];
            }
            return Ok(());
        }
        for (out, &index) in out.chunks_exact_mut(self.inner).zip(indices) {
            out.copy_from_slice(&x[position(index, self.extent)? * self.inner..][..self.inner]);
        }
        Ok(())
    }

    pub fn scatter(
        self,
        base: &mut [f64],
        indices: &[f64],
        part: &[f64],
        combine: impl Fn(f64, f64) -> f64,
    ) -> Result<(), EvalError> {
        if part.is_empty() || base.is_empty() {
            return self.check(indices);
        }
        let slabs = base.chunks_exact_mut(self.extent * self.inner);
        for (base, part) in slabs.zip(part.chunks_exact(indices.len() * self.inner)) {
            if self.inner == 1 {
                scatter_elements(base, indices, part, &combine)?;
                continue;
            }
            for (&index, part) in indices.iter().zip(part.chunks_exact(self.inner)) {
                let row = base[position(index, self.extent)? * self.inner..].iter_mut();
                row.zip(part).for_each(|(y, &x)| *y = combine(*y, x));
            }
        }
        Ok(())
    }

    fn check(self, indices: &[f64]) -> Result<(), EvalError> {
        indices.iter().try_for_each(|&index| position(index, self.extent).map(drop))
    }

    /// As `fold`, for a least or greatest element, which can be sought in any order.
    pub fn extreme(self, out: &mut [f64], x: &[f64], f: impl Fn(f64, f64) -> f64 + Copy + Sync) {
        if self.inner != 1 || self.extent < 2 * EXTREME_LANES {
            return self.fold(out, x, f);
        }
        for (y, x) in out.iter_mut().zip(x.chunks_exact(self.extent)) {
            *y = fold_in_any_order(*y, x, f);
            // Only the sign of a zero shows the order, in which the last of a tie wins.
            if *y == 0.0 {
                *y = x.iter().copied().rfind(|&x| x == 0.0).unwrap_or(*y);
            }
        }
    }

    /// Starts from what `out` holds.
    pub fn fold(self, out: &mut [f64], x: &[f64], f: impl Fn(f64, f64) -> f64 + Sync) {
        let slab = self.extent * self.inner;
        let part = |own: std::ops::Range<usize>, _, out: &mut [f64]| {
            self.fold_slabs(out, &x[own.start * slab..own.end * slab], &f)
        };
        share_items(x.len(), (out, self.outer), |at| at * self.inner, part);
    }

    fn fold_slabs(self, out: &mut [f64], x: &[f64], f: impl Fn(f64, f64) -> f64) {
        if x.is_empty() {
            return;
        }
        if self.inner == 1 {
            return fold_rows(out, x, f);
        }
        let slabs = x.chunks_exact(self.extent * self.inner);
        for (out, x) in out.chunks_exact_mut(self.inner).zip(slabs) {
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

fn scatter_elements(
    base: &mut [f64],
    indices: &[f64],
    part: &[f64],
    combine: impl Fn(f64, f64) -> f64,
) -> Result<(), EvalError> {
    const RUN: usize = 64;
    const AHEAD: usize = 8 * RUN;
    for (indices, part) in indices.chunks(RUN).zip(part.chunks(RUN)) {
        for line in (AHEAD..AHEAD + RUN).step_by(8) {
            prefetch(indices.as_ptr().wrapping_add(line));
            prefetch(part.as_ptr().wrapping_add(line));
        }
        // Padding repeats one index, and each element would wait for the last one's store.
        let differences = |all, index: &f64| all | (index.to_bits() ^ indices[0].to_bits());
        if indices.last() == indices.first() && indices.iter().fold(0, differences) == 0 {
            let y = &mut base[position(indices[0], base.len())?];
            *y = part.iter().copied().fold(*y, &combine);
            continue;
        }
        for (&index, &x) in indices.iter().zip(part) {
            let y = &mut base[position(index, base.len())?];
            *y = combine(*y, x);
        }
    }
    Ok(())
}

const EXTREME_LANES: usize = 32;

#[multiversion::multiversion(targets("x86_64+avx512f+avx512dq+avx512vl", "x86_64+avx2"))]
fn fold_in_any_order<F: Fn(f64, f64) -> f64>(start: f64, x: &[f64], f: F) -> f64 {
    let (mut lanes, (groups, tail)) = ([start; EXTREME_LANES], x.as_chunks::<EXTREME_LANES>());
    for group in groups {
        for (lane, &x) in lanes.iter_mut().zip(group) {
            *lane = f(*lane, x);
        }
    }
    lanes.iter().chain(tail).copied().fold(start, f)
}

/// Each row is one chain of operations, so several are taken abreast.
fn fold_rows(out: &mut [f64], x: &[f64], f: impl Fn(f64, f64) -> f64) {
    const ABREAST: usize = 8;
    let len = x.len() / out.len();
    let (groups, rest) = out.as_chunks_mut::<ABREAST>();
    let (grouped, rows) = x.split_at(groups.len() * ABREAST * len);
    for (group, x) in groups.iter_mut().zip(grouped.chunks_exact(ABREAST * len)) {
        let rows: [&[f64]; ABREAST] = std::array::from_fn(|row| &x[row * len..][..len]);
        *group = (0..len).fold(*group, |y, at| std::array::from_fn(|i| f(y[i], rows[i][at])));
    }
    for (y, row) in rest.iter_mut().zip(rows.chunks_exact(len)) {
        *y = row.iter().fold(*y, |y, &x| f(y, x));
    }
}

/// Adding 2^52 leaves an index in the low bits, which is quicker than a conversion. Negative
/// numbers and NaNs come out as huge ones.
#[inline(always)]
pub fn position(index: f64, extent: usize) -> Result<usize, EvalError> {
    const SHIFT: f64 = (1u64 << 52) as f64;
    let position = (index + SHIFT).to_bits().wrapping_sub(SHIFT.to_bits()) as usize;
    if position < extent { Ok(position) } else { Err(EvalError::Index { index, extent }) }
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

    pub fn solve(&self, out: &mut [f64], args: [&[f64]; 4]) {
        solve(self, out, args);
    }
}

#[multiversion::multiversion(targets("x86_64+avx2+fma"))]
fn solve(systems: &Systems, out: &mut [f64], args: [&[f64]; 4]) {
    let (&Systems { ref across, along, scaled }, [lower, diagonal, upper, rhs]) = (systems, args);
    const WIDTH: usize = 16;
    let times = |a, b| if scaled { crate::elementwise::scale(a, b) } else { a * b };
    let minus_times = |c, a: f64, b| super::products::plus_product(scaled, -a, b, c);
    let row = across.row;
    let mut ratios = Array::scratch(along.len * row.len.min(WIDTH));
    let ratios = ratios.make_mut();
    across.for_each_row(|first| {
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
                    let p = 1.0 / (-lower).mul_add(c[j], diagonal[m]);
                    c[j] = upper * p;
                    let (a, b) = (diagonal[m] * p, lower * p);
                    let has_grown = !scaled && a.mul_add(a, b * b) < crate::PIVOT_GUARD;
                    let p = if has_grown { f64::NAN } else { p };
                    d[j] = times(minus_times(rhs[i], lower, d[j]), p);
                    (ratios[k * width + j], out[i]) = (c[j], d[j]);
                }
            }
            for k in (0..along.len).rev() {
                for j in 0..width {
                    let [.., i] = at(k, j);
                    x[j] = minus_times(out[i], ratios[k * width + j], x[j]);
                    out[i] = x[j];
                }
            }
        }
    });
}
