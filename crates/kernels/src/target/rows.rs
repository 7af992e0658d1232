// What the stages of a kernel on a block's fields call. A row lies as `[x / GROUP, layer, x % GROUP]`.

use crate::prelude::*;

pub const GROUP: isize = 8;

pub type RowEntry = unsafe extern "C" fn(*const *mut f64, isize, isize, *const f64, *mut f64);

/// The first column of the vector that has this one.
#[inline(always)]
pub fn floor(column: isize) -> isize {
    column & -LANES
}

/// Where layer `k` lies of the vector that has the column `by` to the right of `x`.
#[inline(always)]
pub fn locate(x: isize, by: isize, layers: isize, k: isize) -> isize {
    if LANES == GROUP {
        // All the rows of one height then share an index.
        return index(x * layers + k * GROUP) + floor(by) * layers;
    }
    let x = x + floor(by);
    index((x & -GROUP) * layers + (x & (GROUP - 1)) + k * GROUP)
}

/// Goes through a row in the order of its addresses, so that narrow vectors ask at an even pace too.
#[inline(always)]
pub unsafe fn ask(row: *mut f64, x: isize, layers: isize, k: isize) {
    prefetch(at(row, index(x * layers + k * LANES)))
}

/// Asks for a line in the first-level cache.
#[inline(always)]
pub unsafe fn fetch(address: *mut f64) {
    use core::arch::x86_64::{_MM_HINT_T0, _mm_prefetch};
    _mm_prefetch::<_MM_HINT_T0>(address.cast())
}

/// Streams as many lines as can leave during so many operations on vectors.
#[inline(always)]
pub unsafe fn drain(backlog: *mut f64, operations: usize) {
    let backlog = &mut *backlog.cast::<Backlog>();
    let Some(Transfer { from, to, lines, next }) = backlog.current.as_mut() else { return };
    let count = (*lines).min(operations * LANES as usize * backlog.pace / Backlog::WORK + 1);
    let (source, target, end) = (*from, *to, count as isize * GROUP);
    (*from, *to, *lines) = (at(source, end), at(target, end), *lines - count);
    if *lines == 0 {
        backlog.current = *next;
    }
    let mut line = 0;
    while line < end {
        for vector in 0..GROUP / LANES {
            stream(at(target, line + vector * LANES), load(at(source, line + vector * LANES)));
        }
        line = index(line + GROUP);
    }
}
