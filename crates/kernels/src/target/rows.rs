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

/// Narrow vectors would ask for each line several times.
#[inline(always)]
pub unsafe fn ask(x: isize, address: *mut f64) {
    if LANES == GROUP || x & (GROUP - 1) == 0 {
        prefetch(address)
    }
}
