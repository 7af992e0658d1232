//! Loops over several arrays in step, with the index arithmetic worked out beforehand.

use super::transfer::{Rows, transfer};
use crate::sharing::{LEAST_SHARE, share_items};
use crate::{MAX_AXES, Span};
use smallvec::SmallVec;

/// From this length on, a row is worth calls of its own to clear and to copy.
const LONG_ROW: usize = 32;

/// Where an array's elements lie as the indices of a loop nest advance.
#[derive(Clone, Debug)]
pub struct View {
    pub start: isize,
    pub strides: SmallVec<[isize; MAX_AXES]>,
}

impl View {
    pub fn dense(shape: &[usize]) -> Self {
        let stride = |axis: usize| shape[axis + 1..].iter().product::<usize>() as isize;
        Self { start: 0, strides: (0..shape.len()).map(stride).collect() }
    }

    /// A dense array, broadcast to a shape of `axes` axes.
    pub fn broadcast(shape: &[usize], axes: usize) -> Self {
        let own = Self::dense(shape).strides.into_iter().zip(shape);
        let own = own.map(|(stride, &extent)| if extent == 1 { 0 } else { stride });
        Self { start: 0, strides: std::iter::repeat_n(0, axes - shape.len()).chain(own).collect() }
    }

    /// A region of a dense array.
    pub fn region(shape: &[usize], region: &[Span]) -> Self {
        let mut view = Self::dense(shape);
        for (stride, span) in view.strides.iter_mut().zip(region).filter(|(_, span)| span.len > 0) {
            view.start += span.start as isize * *stride;
            *stride *= if span.len > 1 { span.step } else { 0 };
        }
        view
    }
}

#[derive(Clone, Copy, Debug)]
pub struct Axis<const N: usize> {
    pub len: usize,
    pub strides: [isize; N],
}

/// A loop nest over `N` arrays, with as few and as long axes as their layouts allow.
#[derive(Clone, Debug)]
pub struct Nest<const N: usize> {
    start: [usize; N],
    /// The loops around `rows`, outermost first. Most nests have none.
    outer: Box<[Axis<N>]>,
    rows: Axis<N>,
    pub row: Axis<N>,
}

impl<const N: usize> Nest<N> {
    pub fn new(shape: &[usize], views: [View; N]) -> Self {
        let mut axes = SmallVec::<[Axis<N>; MAX_AXES]>::new();
        for (axis, &len) in shape.iter().enumerate().filter(|(_, len)| **len != 1) {
            let strides = views.each_ref().map(|view| view.strides[axis]);
            match axes.last_mut() {
                Some(outer) if outer.strides == strides.map(|stride| stride * len as isize) => {
                    *outer = Axis { len: outer.len * len, strides };
                }
                _ => axes.push(Axis { len, strides }),
            }
        }
        let once = Axis { len: 1, strides: [1; N] };
        let (row, mut rows) = (axes.pop().unwrap_or(once), axes.pop().unwrap_or(once));
        if shape.contains(&0) {
            axes.clear();
            rows.len = 0;
        }
        Self { start: views.map(|view| view.start as usize), outer: axes[..].into(), rows, row }
    }

    /// Turns very short rows into long ones, unless they are contiguous and have loops of their own.
    pub fn with_long_rows(mut self) -> Self {
        let is_contiguous = matches!(self.row.strides[..], [1, 0 | 1]);
        if (1..4).contains(&self.row.len) && self.rows.len > self.row.len && !is_contiguous {
            std::mem::swap(&mut self.row, &mut self.rows);
        }
        self
    }

    /// Works on `out`, which is the first array, in shares of its outermost axis.
    #[inline]
    pub fn in_shares(&self, out: &mut [f64], work: impl Fn(&Self, &mut [f64]) + Sync) {
        if out.len() < 2 * LEAST_SHARE.get() {
            return work(self, out);
        }
        let axes = || self.outer.iter().chain([&self.rows, &self.row]);
        let long = || axes().enumerate().filter(|(_, axis)| axis.len > 1);
        let rises = long().all(|(_, axis)| axis.strides[0] > 0);
        let (Some((at, axis)), true) = (long().max_by_key(|(_, axis)| axis.strides[0]), rises)
        else {
            return work(self, out);
        };
        let start = |index: usize| moved(self.start, axis.strides, index as isize);
        let part = |own: std::ops::Range<usize>, first: usize, out: &mut [f64]| {
            let mut part = Self { start: start(own.start), ..self.clone() };
            part.start[0] -= first;
            let cut = part.outer.iter_mut().chain([&mut part.rows, &mut part.row]).nth(at);
            cut.expect("it has the same axes").len = own.len();
            work(&part, out)
        };
        let size = axes().map(|axis| axis.len).product();
        share_items(size, (out, axis.len), |index| start(index)[0], part);
    }

    /// Whether every position in one of the arrays is below `len`.
    fn stays_within(&self, side: usize, len: usize) -> bool {
        let (mut low, mut high) = (self.start[side] as isize, self.start[side] as isize);
        for axis in self.outer.iter().chain([&self.rows, &self.row]) {
            if axis.len == 0 {
                return true;
            }
            let reach = axis.strides[side] * (axis.len as isize - 1);
            (low, high) = (low + reach.min(0), high + reach.max(0));
        }
        0 <= low && high < len as isize
    }

    /// Calls `visit` with the position of each row's first element in every array.
    #[inline(always)]
    pub fn for_each_row(&self, mut visit: impl FnMut([usize; N])) {
        let (mut plane, mut counts) = (self.start, [0; MAX_AXES]);
        'planes: loop {
            let mut at = plane;
            for _ in 0..self.rows.len {
                visit(at);
                at = moved(at, self.rows.strides, 1);
            }
            for (axis, count) in self.outer.iter().rev().zip(&mut counts) {
                *count += 1;
                if *count < axis.len {
                    plane = moved(plane, axis.strides, 1);
                    continue 'planes;
                }
                (plane, *count) = (moved(plane, axis.strides, 1 - axis.len as isize), 0);
            }
            return;
        }
    }
}

#[inline(always)]
pub fn moved<const N: usize>(at: [usize; N], strides: [isize; N], steps: isize) -> [usize; N] {
    std::array::from_fn(|i| at[i].wrapping_add_signed(strides[i] * steps))
}

impl Nest<2> {
    /// Fills an array that was just made.
    pub fn copy(&self, to: &mut [f64], from: &[f64]) {
        transfer(self, to, from, |_, x| x);
    }

    /// As `copy`, for a nest that covers a box of the array. The rest becomes zero.
    pub fn pad(&self, to: &mut [f64], from: &[f64]) {
        let Axis { len: len @ LONG_ROW.., strides: [1, 1] } = self.row else {
            to.fill(0.0);
            return self.copy(to, from);
        };
        let mut done = 0;
        self.for_each_row(|[i, j]| {
            to[done..i].fill(0.0);
            to[i..][..len].copy_from_slice(&from[j..][..len]);
            done = i + len;
        });
        to[done..].fill(0.0);
    }

    pub fn overwrite(&self, to: &mut [f64], from: &[f64]) {
        transfer(self, to, from, |_, x| x);
    }

    pub fn add(&self, to: &mut [f64], from: &[f64]) {
        transfer(self, to, from, |y, x| y + x);
    }
}

// SAFETY: `stays_within` bounds every loop.
unsafe impl Rows for Nest<2> {
    fn row(&self) -> Axis<2> {
        self.row
    }

    fn plane_strides(&self) -> Option<[isize; 2]> {
        self.outer.last().map(|planes| planes.strides)
    }

    fn fits(&self, lens: [usize; 2]) -> bool {
        self.stays_within(0, lens[0]) && self.stays_within(1, lens[1])
    }

    #[inline(always)]
    fn for_each_row(&self, visit: impl FnMut([usize; 2])) {
        self.for_each_row(visit)
    }
}
