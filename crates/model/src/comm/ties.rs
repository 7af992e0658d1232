//! The derivative of an extreme over the ranks, where several elements have it.
//!
//! Within one array the tied elements share equally. For `allreduce(x.max(), MAX)` to do the same
//! however `x` is divided, each rank's share must be in proportion to its count of them.

use super::Comm;
use crate::trace::{self, Mark, emit};
use crate::{Traced, constant, custom, index, select, stack};
use ebbtide_ir::DType::{self, Float};
use ebbtide_ir::{AS_SHARE, Op, Reduction};

/// Any less is the share of a number that stands for no element, beside one that does. It is dropped.
const LEAST_SHARE: f64 = 1.0 / (1u128 << 80) as f64;

impl Comm {
    /// For each element of `x`, how many of the rank's elements it stands for, if the reduction is
    /// an extreme with a derivative, which several ranks may have. They are filled in when the trace
    /// is finished.
    #[track_caller]
    pub(super) fn tie_counts(&self, x: Traced, kind: Reduction) -> Option<Traced> {
        let is_extreme = matches!(kind, Reduction::Min | Reduction::Max) && x.dtype() == Float;
        let counts = (is_extreme && self.size > 1).then(|| emit(Op::StopGradient, &[x]))?;
        trace::with(|recorder| recorder.tie_counts.extend(counts.value()));
        Some(counts)
    }

    /// Gives `find(x)`, which is the least or the greatest of the ranks' `x`.
    #[track_caller]
    pub(super) fn sharing_ties(
        &self,
        x: Traced,
        counts: Traced,
        find: impl FnOnce(Traced) -> Traced,
    ) -> Traced {
        custom(x, find, |x, found, cotangent| {
            trace::mark(constant(DType::Bool, &[0], &[0.0]), Mark::ExactRule);
            let count = select(x.eq(found), counts, 0.0);
            let totals = self.add_up(stack(&[cotangent, count], 0));
            let [cotangent, all] = [0, 1].map(|row| totals.get(index![row]));
            let share = count / all;
            select(share.gt(LEAST_SHARE), trace::at_site_with(AS_SHARE, || cotangent * share), 0.0)
        })
    }
}

/// A wait may not start a sum, so the counts travel with `x`.
#[track_caller]
pub(super) fn with_counts(x: Traced, counts: Option<Traced>) -> Traced {
    counts.map_or(x, |counts| stack(&[x, counts], 0))
}

/// Gives the extreme that `find` picks among all the ranks' [`with_counts`].
pub(super) fn sharing_counted(pairs: &[Traced], find: impl Fn(&[Traced]) -> Traced) -> Traced {
    let [values, counts] =
        [0, 1].map(|row| Vec::from_iter(pairs.iter().map(|x| x.get(index![row]))));
    let found = find(&values);
    let (fixed, is_finite) = (found.stop_gradient(), found.isfinite());
    let (values, counts) = (stack(&values, 0), stack(&counts, 0).stop_gradient());
    let is_tied = values.eq(fixed) & is_finite;
    let counts = select(is_tied, counts, 0.0);
    // A request that is not complete gives zeros, and so no counts.
    let all = counts.sum_along(0);
    let shares = counts / select(all.gt(0), all, 1.0);
    // These are zeros, which carry each rank's share of the derivative.
    let slopes = shares * select(shares.gt(LEAST_SHARE), values - fixed, 0.0);
    select(is_finite, fixed + slopes.sum_along(0), found)
}

/// The [`with_counts`] of the extreme that `find` picks of two others.
pub(super) fn joined(a: Traced, b: Traced, find: impl Fn(Traced, Traced) -> Traced) -> Traced {
    let found = sharing_counted(&[a, b], |values| find(values[0], values[1]));
    let count = |x: Traced| select(x.get(index![0]).eq(found), x.get(index![1]), 0.0);
    stack(&[found, (count(a) + count(b)).stop_gradient()], 0)
}
