// What the stages of a kernel on a block's fields call. A row lies as `[x / LANES, layer, x % LANES]`.

use crate::prelude::*;

pub const GROUP: isize = 8;

pub type RowEntry = unsafe extern "C" fn(*const *mut f64, isize, isize, *const f64, *mut f64);

/// The first column of the vector that has this one.
#[inline(always)]
pub fn floor(column: isize) -> isize {
    column & -LANES
}

#[inline(always)]
pub fn starts_group(vector: isize) -> bool {
    vector & (GROUP - LANES) == 0
}

/// The first of two neighbours that go abreast from `x`. At the end of the row, one is made again.
#[inline(always)]
pub fn pair(x: isize, from: isize, to: isize) -> isize {
    x.max(floor(from)).min(floor(to - 1) - LANES).max(from & -GROUP)
}

/// A pass in assembly, which has all the registers to itself.
macro_rules! assembly {
    ($text:literal, $($operands:tt)*) => {
        core::arch::asm!($text, $($operands)*
            out("ymm0") _, out("ymm1") _, out("ymm2") _, out("ymm3") _, out("ymm4") _, out("ymm5") _,
            out("ymm6") _, out("ymm7") _, out("ymm8") _, out("ymm9") _, out("ymm10") _, out("ymm11") _,
            out("ymm12") _, out("ymm13") _, out("ymm14") _, out("ymm15") _, options(nostack))
    };
}
pub(crate) use assembly;

#[inline(always)]
pub unsafe fn row(rows: *const *mut f64, nth: usize) -> *mut f64 {
    *rows.add(nth)
}

/// The place of the vector that is so many layers on. All the rows of one height share it.
#[inline(always)]
pub fn deeper(place: isize, layers: isize) -> isize {
    index(place + layers * LANES)
}

/// The vector that has the column `by` to the right of the one at `place`, so many layers `down`.
#[inline(always)]
pub fn vector(row: *mut f64, place: isize, layers: isize, by: isize, down: isize) -> *mut f64 {
    at(row, place + (floor(by) * layers + down * LANES))
}

/// The columns from there on, where `BY` is `by % GROUP`.
#[inline(always)]
pub unsafe fn shifted<const BY: i32>(row: *mut f64, place: isize, layers: isize, by: isize, down: isize) -> V {
    let [low, high] = [vector(row, place, layers, by, down), vector(row, place, layers, by + LANES - 1, down)];
    join::<BY>(load(low), load(high))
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
    let mut done = 0;
    while done < end {
        for nth in 0..GROUP / LANES {
            stream(at(target, done + nth * LANES), load(at(source, done + nth * LANES)));
        }
        done = index(done + GROUP);
    }
}
