//! A matrix that sends a level field to zero, as that of a pressure under a rigid lid does.
//!
//! Such a system has a solution only if its right side adds up to zero. A model can see to that for
//! its own right side, but not for the adjoint's, which is often little more than rounding.

use super::dots;
use crate::{Comm, Traced, select};

/// What rounding leaves of a level field's image, relative to that of noise.
const NIL: f64 = 1e-14;
/// A right side's sum that is this small, relative to its terms, is taken for rounding.
const NEGLIGIBLE: f64 = 1e-9;

/// `b` without its mean over the `joined` rows, if the matrix is singular so. `image` is that of noise.
///
/// That is the exact derivative if the method gives solutions with no mean. A guess or a
/// preconditioner gives them one, and then only rounding is taken out.
pub fn without_level(
    comm: &Comm,
    apply: &impl Fn(Traced) -> Traced,
    b: Traced,
    (joined, image): (Traced, Traced),
    has_no_mean: bool,
) -> Traced {
    let level = select(joined, 1.0, 0.0);
    let terms = [apply(level).abs(), image.abs(), b, b.abs(), level];
    let [left, usual, sum, size, rows] = dots(comm, terms.map(|x| (level, select(joined, x, 0.0))));
    let is_singular = left.lt(NIL * usual);
    let may_go = sum.abs().le(NEGLIGIBLE * size) | has_no_mean;
    select(joined & is_singular & may_go, b - sum / rows, b)
}
