//! The loops of a sum of products. Each result adds its terms in their order, from zero, so vectors
//! run along the results, and a few rows of those stay in registers.

use crate::{Isa, Verdict};
use ebbtide_ir::sharing::share_items;
use smallvec::SmallVec;
use std::ops::Range;

/// The rows of results that share each load of a factor.
const ROWS: usize = 4;
/// If a sum's terms lie far apart, all the results take this many at a time, which prefetchers follow.
const STREAMS: usize = 8;
/// Otherwise they take so many that the factors' parts stay in the cache.
const RUN: usize = 256;
/// About so many terms take as long as copying an element.
const TERMS_A_COPY: usize = 4;

/// One loop, with its strides in the two factors and in the result.
#[derive(Clone, Copy)]
struct Axis {
    extent: usize,
    strides: [usize; 3],
}

const IDLE: Axis = Axis { extent: 1, strides: [0; 3] };

#[derive(Clone)]
pub struct Nest {
    is_scaled: bool,
    /// The summed one, and then those of the result, outermost first. It has at least two of those.
    axes: SmallVec<[Axis; 8]>,
}

impl Nest {
    /// The shapes are those of the two factors and the result, which broadcast to that of the terms.
    pub fn new(terms: &[usize], shapes: [&[usize]; 3], is_scaled: bool) -> Self {
        let axis = |(at, &extent): (usize, &usize)| {
            let stride = |shape: &[usize]| match (at + shape.len()).checked_sub(terms.len()) {
                Some(own) if shape[own] > 1 => shape[own + 1..].iter().product(),
                _ => 0,
            };
            Axis { extent, strides: shapes.map(stride) }
        };
        let long = terms.iter().enumerate().map(axis).filter(|axis| axis.extent > 1);
        let (summed, kept): (Vec<_>, Vec<_>) = long.partition(|axis| axis.strides[2] == 0);
        let mut axes = SmallVec::from_elem(IDLE, 3 - kept.len().min(2));
        axes[0] = summed.first().copied().unwrap_or(IDLE);
        axes.extend(kept);
        Self { is_scaled, axes }
    }

    pub fn numbers(&self) -> Vec<f64> {
        let axes = self.axes.iter().flat_map(|axis| [axis.extent].into_iter().chain(axis.strides));
        [usize::from(self.is_scaled)].into_iter().chain(axes).map(|x| x as f64).collect()
    }

    fn from_numbers(numbers: &[f64]) -> Self {
        let axis = |numbers: &[f64; 4]| {
            let [extent, strides @ ..] = numbers.map(|x| x as usize);
            Axis { extent, strides }
        };
        Self {
            is_scaled: numbers[0] != 0.0,
            axes: numbers[1..].as_chunks().0.iter().map(axis).collect(),
        }
    }

    fn elements(&self, array: usize) -> usize {
        self.axes.iter().filter(|axis| axis.strides[array] > 0).map(|axis| axis.extent).product()
    }

    /// Whether a factor is read so often across its rows that it had better be transposed first.
    fn is_packed(&self, factor: usize) -> bool {
        let terms: usize = self.axes.iter().map(|axis| axis.extent).product();
        self.axes[self.axes.len() - 1].strides[factor] > 1 && ROWS * self.elements(factor) <= terms
    }

    pub fn scratch(&self) -> usize {
        let packed = (0..2).filter(|&factor| self.is_packed(factor));
        packed.map(|factor| self.elements(factor)).sum()
    }

    /// Copies a factor into the order of the loops.
    fn pack(&mut self, factor: usize, from: &[f64], to: &mut [f64]) {
        let own = self.axes.iter().copied().filter(|axis| axis.strides[factor] > 0);
        let mut next = to.iter_mut();
        each_start(&SmallVec::<[_; 8]>::from_iter(own), [0; 3], &mut |start| {
            *next.next().expect("it has room for all") = from[start[factor]];
        });
        let own = self.axes.iter_mut().rev().filter(|axis| axis.strides[factor] > 0);
        own.fold(1, |stride, axis| {
            axis.strides[factor] = stride;
            stride * axis.extent
        });
    }
}

fn moved(start: [usize; 3], axis: Axis, by: usize) -> [usize; 3] {
    [0, 1, 2].map(|array| start[array] + by * axis.strides[array])
}

fn each_start(axes: &[Axis], start: [usize; 3], visit: &mut dyn FnMut([usize; 3])) {
    let Some((&axis, inner)) = axes.split_first() else { return visit(start) };
    (0..axis.extent).for_each(|by| each_start(inner, moved(start, axis, by), visit));
}

/// `careful` is as for any kernel. The processor must have `isa`.
pub fn perform(
    isa: Isa,
    numbers: &[f64],
    factors: [&[f64]; 2],
    out: &mut [f64],
    mut scratch: &mut [f64],
    careful: &mut bool,
) -> Verdict {
    assert!(isa <= Isa::best());
    let (mut nest, mut factors) = (Nest::from_numbers(numbers), factors);
    assert!([factors[0].len(), factors[1].len(), out.len()] == [0, 1, 2].map(|x| nest.elements(x)));
    for (at, factor) in factors.iter_mut().enumerate() {
        if nest.is_packed(at) {
            let packed = scratch.split_off_mut(..factor.len()).expect("a call has its scratch");
            nest.pack(at, factor, packed);
            *factor = packed;
        }
    }
    // The second factor is the one that runs along the vectors, if only one does.
    let [.., Axis { strides: [first, second, _], .. }] = nest.axes[..] else { unreachable!() };
    if second == 0 || first == 1 {
        factors.swap(0, 1);
        nest.axes.iter_mut().for_each(|axis| axis.strides.swap(0, 1));
    }
    // Threads share the result's outermost axis.
    let at = (1..nest.axes.len()).find(|&at| nest.axes[at].extent > 1).unwrap_or(1);
    let (shared, terms) = (nest.axes[at], nest.axes.iter().map(|axis| axis.extent));
    let part = |own: Range<usize>, _, out: &mut [f64]| {
        let (mut nest, mut careful) = (nest.clone(), *careful);
        nest.axes[at].extent = own.len();
        let [a, b, _] = moved([0; 3], shared, own.start);
        // SAFETY: the strides are those of arrays of these lengths, and `isa` was checked.
        (unsafe { nest.sum(isa, [&factors[0][a..], &factors[1][b..]], out, &mut careful) }, careful)
    };
    let size = terms.product::<usize>() / TERMS_A_COPY;
    let parts = share_items(size, (out, shared.extent), |index| index * shared.strides[2], part);
    *careful = parts.iter().any(|&(_, careful)| careful);
    if parts.iter().all(|&(is_finite, _)| is_finite) { Verdict::Finite } else { Verdict::NotFinite }
}

impl Nest {
    /// Says whether all the results are finite. The loops must stay within the arrays.
    unsafe fn sum(
        &self,
        isa: Isa,
        factors: [&[f64]; 2],
        out: &mut [f64],
        careful: &mut bool,
    ) -> bool {
        let [summed, ref outer @ .., rows, columns] = self.axes[..] else { unreachable!() };
        let is_far = summed.strides[..2].iter().all(|&stride| stride > RUN);
        let run = if is_far { STREAMS } else { RUN };
        loop {
            let mut is_finite = true;
            let is_guarded = self.is_scaled && *careful;
            for first in (0..summed.extent).step_by(run) {
                let terms = Axis { extent: run.min(summed.extent - first), ..summed };
                let (is_first, is_last) = (first == 0, first + run >= summed.extent);
                each_start(outer, moved([0; 3], summed, first), &mut |start| {
                    let [a, b] = factors.map(<[f64]>::as_ptr);
                    let matrix = Matrix {
                        a,
                        b,
                        out: out.as_mut_ptr(),
                        terms,
                        rows,
                        columns,
                        is_guarded,
                        is_first,
                        is_last,
                    };
                    // SAFETY: the caller vouches for the reach and for `isa`.
                    is_finite &= unsafe {
                        match isa {
                            Isa::Avx512 => matrix.add_with_avx512(start),
                            Isa::Avx2 => matrix.add_with_avx2(start),
                            Isa::Sse2 => matrix.add::<4>(start),
                        }
                    };
                });
            }
            if is_finite || !self.is_scaled || std::mem::replace(careful, true) {
                return is_finite;
            }
        }
    }
}

/// Adding 1 to an exponent of all ones carries into the sign. This becomes vector code, which tests
/// of each number do not.
#[inline(always)]
fn are_finite(numbers: &[f64]) -> bool {
    numbers.iter().fold(0, |signs, x| signs | (x.abs().to_bits() + (1 << 52))) >> 63 == 0
}

/// The three innermost loops. Each method adds their terms to the results, from where `start` is in
/// each array. All that the loops reach from there must be within the arrays.
struct Matrix {
    a: *const f64,
    b: *const f64,
    out: *mut f64,
    terms: Axis,
    rows: Axis,
    columns: Axis,
    is_guarded: bool,
    /// Whether these terms begin the sums, and whether they end them.
    is_first: bool,
    is_last: bool,
}

impl Matrix {
    #[target_feature(enable = "avx512f")]
    unsafe fn add_with_avx512(&self, start: [usize; 3]) -> bool {
        // SAFETY: the caller vouches for the reach.
        unsafe { self.add::<16>(start) }
    }

    #[target_feature(enable = "avx2")]
    unsafe fn add_with_avx2(&self, start: [usize; 3]) -> bool {
        // SAFETY: the caller vouches for the reach.
        unsafe { self.add::<8>(start) }
    }

    /// The usual strides are spelt out, so that each gets loops of its own. It gives false if it
    /// has ended a sum that is not finite.
    #[inline(always)]
    unsafe fn add<const WIDTH: usize>(&self, start: [usize; 3]) -> bool {
        let steps = [self.columns.strides[0], self.columns.strides[1], self.rows.strides[1]];
        // SAFETY: the caller vouches for the reach, and these results lie side by side.
        unsafe {
            match (steps, self.is_guarded) {
                ([0, 1, 0], false) => self.add_rows::<WIDTH, false>(start, [0, 1, 0]),
                ([0, 1, down], false) => self.add_rows::<WIDTH, false>(start, [0, 1, down]),
                ([0, 1, down], true) => self.add_rows::<WIDTH, true>(start, [0, 1, down]),
                ([1, 1, down], false) => self.add_rows::<WIDTH, false>(start, [1, 1, down]),
                ([0, along, down], false) => self.add_rows::<8, false>(start, [0, along, down]),
                (_, false) => self.add_rows::<4, false>(start, steps),
                (_, true) => self.add_rows::<4, true>(start, steps),
            }
            let results = self.rows.extent * self.columns.extent;
            !self.is_last || are_finite(std::slice::from_raw_parts(self.out.add(start[2]), results))
        }
    }

    /// `steps` are both factors' strides along a row, and the second's from row to row.
    #[inline(always)]
    unsafe fn add_rows<const WIDTH: usize, const GUARDED: bool>(
        &self,
        start: [usize; 3],
        steps: [usize; 3],
    ) {
        // Lanes that are loaded one by one leave no registers for the addresses of more rows.
        let whole = if steps[1] > 1 { 0 } else { self.rows.extent / ROWS * ROWS };
        // SAFETY: these are parts of the same loops.
        unsafe {
            for row in (0..whole).step_by(ROWS) {
                self.add_band::<ROWS, WIDTH, GUARDED>(moved(start, self.rows, row), steps);
            }
            for row in whole..self.rows.extent {
                self.add_band::<1, WIDTH, GUARDED>(moved(start, self.rows, row), steps);
            }
        }
    }

    #[inline(always)]
    unsafe fn add_band<const HEIGHT: usize, const WIDTH: usize, const GUARDED: bool>(
        &self,
        start: [usize; 3],
        steps: [usize; 3],
    ) {
        let mut done = 0;
        while let left @ 1.. = self.columns.extent - done {
            let start = moved(start, self.columns, done);
            // SAFETY: no tile is wider than what is left.
            done += unsafe {
                match left {
                    _ if left >= WIDTH => self.add_tile::<HEIGHT, WIDTH, GUARDED>(start, steps),
                    4.. => self.add_tile::<HEIGHT, 4, GUARDED>(start, steps),
                    _ => self.add_tile::<HEIGHT, 1, GUARDED>(start, steps),
                }
            };
        }
    }

    /// Gives its width.
    #[inline(always)]
    unsafe fn add_tile<const HEIGHT: usize, const WIDTH: usize, const GUARDED: bool>(
        &self,
        start: [usize; 3],
        steps: [usize; 3],
    ) -> usize {
        // SAFETY: the caller vouches for the reach, and the results of a row lie side by side.
        unsafe {
            let out = |row| self.out.add(moved(start, self.rows, row)[2]).cast::<[f64; WIDTH]>();
            let mut sums: [_; HEIGHT] = match self.is_first {
                true => [[0.0; WIDTH]; HEIGHT],
                false => std::array::from_fn(|row| *out(row)),
            };
            for term in 0..self.terms.extent {
                let [a, b, _] = moved(start, self.terms, term);
                for (row, sums) in sums.iter_mut().enumerate() {
                    let (a, b) = (a + row * self.rows.strides[0], b + row * steps[2]);
                    for (column, sum) in sums.iter_mut().enumerate() {
                        let a = *self.a.add(a + column * steps[0]);
                        let b = *self.b.add(b + column * steps[1]);
                        *sum += if GUARDED && (a == 0.0) | (b == 0.0) { 0.0 } else { a * b };
                    }
                }
            }
            for (row, sums) in sums.into_iter().enumerate() {
                *out(row) = sums;
            }
        }
        WIDTH
    }
}
