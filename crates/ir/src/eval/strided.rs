//! Loops over several arrays in step, with the index arithmetic worked out beforehand.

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

    /// Turns very short rows, such as those of a halo's columns, into long strided ones.
    pub fn with_long_rows(mut self) -> Self {
        if self.row.len < 4 && self.rows.len > self.row.len && self.row.len > 0 {
            std::mem::swap(&mut self.row, &mut self.rows);
        }
        self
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
        self.transfer(to, from, |_, x| x, |_| ());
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

    /// Writes over part of an array, which has often left the cache by the time its halo arrives.
    pub fn overwrite(&self, to: &mut [f64], from: &[f64]) {
        self.transfer(to, from, |_, x| x, prefetch);
    }

    pub fn add(&self, to: &mut [f64], from: &[f64]) {
        self.transfer(to, from, |y, x| y + x, |_| ());
    }

    /// Sets each element of `to` to `combine(itself, the element of from)`, having called `touch`
    /// on its cache line.
    #[inline(always)]
    fn transfer(
        &self,
        to: &mut [f64],
        from: &[f64],
        combine: impl Fn(f64, f64) -> f64,
        touch: impl Fn(&f64),
    ) {
        let Axis { len, strides } = self.row;
        match strides {
            [1, 1] => self.for_each_row(|[i, j]| {
                let (row, from) = (&mut to[i..][..len], &from[j..][..len]);
                row.iter().step_by(8).for_each(&touch);
                row.iter_mut().zip(from).for_each(|(y, &x)| *y = combine(*y, x));
            }),
            [1, 0] => self.for_each_row(|[i, j]| {
                let (row, x) = (&mut to[i..][..len], from[j]);
                row.iter().step_by(8).for_each(&touch);
                row.iter_mut().for_each(|y| *y = combine(*y, x));
            }),
            _ => self.for_each_row(|first| {
                let ends = [first, moved(first, strides, len as isize - 1)];
                assert!(ends.iter().all(|&[i, j]| i < to.len() && j < from.len()));
                for step in 0..len as isize {
                    let [i, j] = moved(first, strides, step);
                    // SAFETY: `i` and `j` lie between the row's ends, which were just checked.
                    let (y, x) = unsafe { (to.get_unchecked_mut(i), from.get_unchecked(j)) };
                    touch(y);
                    *y = combine(*y, *x);
                }
            }),
        }
    }
}

/// Stores that miss the cache wait for their lines one after another, but prefetches overlap.
#[inline(always)]
fn prefetch(element: &f64) {
    use std::arch::x86_64::{_MM_HINT_T0, _mm_prefetch};
    // SAFETY: every x86-64 processor has SSE, and a prefetch cannot fault.
    unsafe { _mm_prefetch::<_MM_HINT_T0>(std::ptr::from_ref(element).cast()) }
}
