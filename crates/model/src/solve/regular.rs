//! Fails a gradient if the matrix leaves a level free that the model did not declare.
//!
//! Any change that makes such a matrix regular makes the level jump, so the slopes may be wrong
//! though both solves converge. The test is that a field of ones has a solution. That solve is left
//! out if no row's sum is negative and every row is joined to one whose sum is positive, which
//! shows the same.

use super::dots;
use super::norm::Norm;
use super::probe::Probe;
use crate::{Comm, Traced, for_loop, insist, only_when, select, while_loop};

/// A row's sum is taken for positive above this, relative to its size. A doubt only costs the solve.
const POSITIVE: f64 = 1e-7;
/// It is taken for negative below minus this.
const NEGATIVE: f64 = 1e-11;
/// How many products are taken between two counts of the rows that are left.
const STRIDE: u64 = 8;
/// The solve for ones stops at this norm of its weighed residual. A free level leaves 1 in some row.
pub const ROUGH: f64 = 0.9;
/// Its solution does not count if this share of a row's terms makes up the right side.
const NIL: f64 = 1e-13;

/// The norm of a high power is near the greatest row's, which is all that the test needs to be small.
fn weigh(residual: Traced) -> Traced {
    (0..3).fold(residual, |x, _| x * x)
}

pub struct Regular<'a> {
    pub comm: &'a Comm,
    pub apply: &'a dyn Fn(Traced) -> Traced,
    pub probe: &'a Probe,
    /// The rows that are tested.
    pub rows: Traced,
    pub most: u64,
}

impl Regular<'_> {
    /// `solve` gets as near as [`ROUGH`] if it can, and never fails.
    pub fn check(&self, weights: Traced, solve: impl FnOnce(Traced, Norm) -> Traced) {
        let (ones, sizes) = (select(self.rows, 1.0, 0.0), self.probe.sizes());
        only_when(!self.are_all_anchored(ones, sizes), || {
            let x = solve(ones / weights, Norm::After(weigh, weights));
            let is_solved = (weights * (self.apply)(x) - 1.0).abs().lt(1);
            let [a, b] = self.probe.joined.map(|(noise, _)| (self.apply)(weights * noise).abs());
            insist(
                !self.rows | is_solved & (NIL * (a + b) * x.abs()).lt(1),
                "conjugate gradients found no solution for a field of ones, so the matrix seems \
                 singular. If it leaves the level free, as under a rigid lid, pass `singular=True`, \
                 or a label for each closed basin (in Rust, call `solve_singular`). If it is \
                 regular, it must be symmetric, and may need a larger `most`",
            );
        });
    }

    /// Floods the rows from those whose sums are positive, one product at a time.
    fn are_all_anchored(&self, ones: Traced, sizes: Traced) -> Traced {
        let Self { comm, apply, probe, rows, most } = *self;
        let sums = apply(ones);
        let flooded = select(sums.gt(POSITIVE.max(probe.error) * sizes), ones, 0.0);
        let negative = select(sums.lt(-NEGATIVE * sizes), ones, 0.0);
        let [dry, negative] = dots(comm, [(ones, ones - flooded), (ones, negative)]);
        let strides = most.div_ceil(STRIDE);
        let (_, dry, _) = while_loop(
            strides,
            (flooded, dry, negative.eq(0)),
            |&(_, dry, spreads), taken| dry.gt(0) & spreads & taken.lt(strides),
            |(flooded, before, _), _| {
                let spread = |flooded, _| select(rows & apply(flooded).abs().gt(0), 1.0, flooded);
                let flooded = for_loop(STRIDE, flooded, spread);
                let dry = comm.sum(ones - flooded);
                (flooded, dry, dry.lt(before))
            },
        );
        dry.eq(0) & negative.eq(0)
    }
}
