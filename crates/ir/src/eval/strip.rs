//! An `Update` that takes its part straight out of another array, as halos are filled and packed.

use super::strided::{Axis, View, moved};
use super::transfer::{Rows, transfer};
use crate::Span;
use smallvec::SmallVec;

/// A region of a dense array.
#[derive(Clone, Copy)]
pub struct Part<'a> {
    pub shape: &'a [usize],
    pub region: &'a [Span],
}

/// Three loops over two arrays: the one that is written, and the one that is read. It is small,
/// since a rank has dozens, and they have left the cache by its next turn.
#[derive(Clone, Copy, Debug)]
pub struct Strip {
    /// The lengths that the loops stay within.
    lens: [u32; 2],
    start: [u32; 2],
    /// Outermost first.
    counts: [u32; 3],
    strides: [[i32; 2]; 3],
    adds: bool,
}

impl Strip {
    /// Pairs the elements of two regions in their order, whatever their shapes. `None` if that takes
    /// other loops.
    pub fn new(to: Part, from: Part, adds: bool) -> Option<Self> {
        let views = [to, from].map(|part| View::region(part.shape, part.region));
        let mut axes = [(to, &views[0]), (from, &views[1])].map(|(part, view)| {
            let nest = part.region.iter().map(|span| span.len).zip(view.strides.iter().copied());
            let mut axes = SmallVec::<[(usize, isize); 4]>::new();
            for (len, stride) in nest.filter(|(len, _)| *len != 1) {
                match axes.last_mut() {
                    Some(outer) if outer.1 == stride * len as isize => {
                        *outer = (outer.0 * len, stride)
                    }
                    _ => axes.push((len, stride)),
                }
            }
            axes
        });
        let (mut counts, mut strides) = ([1; 3], [[1; 2]; 3]);
        for level in (0..3).rev() {
            let [Some(&a), Some(&b)] = axes.each_ref().map(|axes| axes.last()) else { break };
            let count = Some(a.0.min(b.0)).filter(|&n| n > 0 && a.0.max(b.0).is_multiple_of(n))?;
            counts[level] = count.try_into().ok()?;
            for (side, (len, stride)) in [a, b].into_iter().enumerate() {
                strides[level][side] = stride.try_into().ok()?;
                axes[side].pop();
                axes[side].extend((len > count).then_some((len / count, stride * count as isize)));
            }
        }
        // A column is better taken as one long row than as many short ones.
        if counts[2] < 4 && strides[2] != [1, 1] && counts[1] > counts[2] {
            counts.swap(1, 2);
            strides.swap(1, 2);
        }
        let [Ok(to), Ok(from)] =
            [to, from].map(|part| part.shape.iter().product::<usize>().try_into())
        else {
            return None;
        };
        let start = views.map(|view| view.start as u32);
        let strip = Self { lens: [to, from], start, counts, strides, adds };
        (axes.iter().all(SmallVec::is_empty) && strip.stays_within()).then_some(strip)
    }

    fn stays_within(&self) -> bool {
        (0..2).all(|side| {
            let reach = |level: usize| {
                i128::from(self.strides[level][side]) * (i128::from(self.counts[level]) - 1)
            };
            let end = |pick: fn(i128, i128) -> i128| {
                i128::from(self.start[side]) + (0..3).map(|l| pick(reach(l), 0)).sum::<i128>()
            };
            0 <= end(i128::min) && end(i128::max) < self.lens[side].into()
        })
    }

    #[inline]
    pub fn apply(&self, to: &mut [f64], from: &[f64]) {
        match self.adds {
            true => transfer(self, to, from, |y, x| y + x),
            false => transfer(self, to, from, |_, x| x),
        }
    }

    #[inline]
    fn strides(&self, level: usize) -> [isize; 2] {
        self.strides[level].map(|stride| stride as isize)
    }
}

// SAFETY: `new` checked the loops against `lens`.
unsafe impl Rows for Strip {
    #[inline]
    fn row(&self) -> Axis<2> {
        Axis { len: self.counts[2] as usize, strides: self.strides(2) }
    }

    #[inline]
    fn plane_strides(&self) -> Option<[isize; 2]> {
        (self.counts[0] > 1).then(|| self.strides(0))
    }

    #[inline]
    fn fits(&self, lens: [usize; 2]) -> bool {
        lens == self.lens.map(|len| len as usize)
    }

    #[inline(always)]
    fn for_each_row(&self, mut visit: impl FnMut([usize; 2])) {
        let (planes, rows) = (self.strides(0), self.strides(1));
        let mut plane = self.start.map(|start| start as usize);
        for _ in 0..self.counts[0] {
            let mut at = plane;
            for _ in 0..self.counts[1] {
                visit(at);
                at = moved(at, rows, 1);
            }
            plane = moved(plane, planes, 1);
        }
    }
}
