//! The inner loops of every strided copy.

use super::strided::{Axis, moved};
use crate::Threshold;
use crate::array::prefetch;
use crate::pool::LINE;

/// Shorter arrays are likely to be in the cache.
const LARGE_ARRAY: Threshold = Threshold(8192);
/// How many planes ahead a large array's rows are asked for.
const PLANES_AHEAD: isize = 2;

/// Rows that pair the elements of two arrays: the one that is written, and the one that is read.
///
/// # Safety
/// `fits` holds only if all the rows lie within arrays of those lengths.
pub unsafe trait Rows {
    fn row(&self) -> Axis<2>;
    fn plane_strides(&self) -> Option<[isize; 2]>;
    fn fits(&self, lens: [usize; 2]) -> bool;
    /// Gives the position of each row's first element.
    fn for_each_row(&self, visit: impl FnMut([usize; 2]));
}

/// Sets each element of `to` to `combine(itself, the element of from)`.
#[multiversion::multiversion(targets("x86_64+avx2"))]
pub fn transfer<R: Rows, F: Fn(f64, f64) -> f64>(
    rows: &R,
    to: &mut [f64],
    from: &[f64],
    combine: F,
) {
    assert!(rows.fits([to.len(), from.len()]));
    let Axis { len, strides } = rows.row();
    let is_large = to.len().max(from.len()) >= LARGE_ARRAY.get() && strides == [1, 1];
    let planes = rows.plane_strides().filter(|_| is_large);
    // With constants for its length and strides, a halo's short row takes a few instructions.
    macro_rules! rows {
        ($len:expr, $strides:expr) => {
            rows.for_each_row(
                #[inline(always)]
                |first| {
                    if let Some(planes) = planes {
                        let [i, j] = moved(first, planes, PLANES_AHEAD);
                        prefetch_row(to.as_ptr().wrapping_add(i), $len);
                        prefetch_row(from.as_ptr().wrapping_add(j), $len);
                    }
                    for step in 0..$len as isize {
                        let [i, j] = moved(first, $strides, step);
                        // SAFETY: the rows were just checked against both arrays.
                        let (y, x) = unsafe { (to.get_unchecked_mut(i), from.get_unchecked(j)) };
                        *y = combine(*y, *x);
                    }
                },
            )
        };
    }
    match (len, strides) {
        (2, [1, 1]) => rows!(2, [1, 1]),
        (3, [1, 1]) => rows!(3, [1, 1]),
        (4, [1, 1]) => rows!(4, [1, 1]),
        (5, [1, 1]) => rows!(5, [1, 1]),
        (6, [1, 1]) => rows!(6, [1, 1]),
        (2, [1, 0]) => rows!(2, [1, 0]),
        (3, [1, 0]) => rows!(3, [1, 0]),
        (_, [1, 1]) => rows!(len, [1, 1]),
        (_, [1, 0]) => rows!(len, [1, 0]),
        _ => rows!(len, strides),
    }
}

#[inline(always)]
fn prefetch_row(first: *const f64, len: usize) {
    let mut position = 0;
    while position + 1 < len {
        prefetch(first.wrapping_add(position));
        position += LINE / size_of::<f64>();
    }
    prefetch(first.wrapping_add(len).wrapping_sub(1));
}
