//! Measures a residual with each row divided by its size.
//!
//! A few huge rows, such as penalties, make the norm of the right side so large that the others
//! would pass unsolved. A matrix is known only by what it does, so noise has to show the sizes.

use super::{ROUNDING, dots};
use crate::{Comm, Traced, select, while_loop, zeros};

/// One vector's image may vanish in a row by chance. With three, no such row spoils a norm.
const PROBES: u64 = 3;
/// By how much the measure may miss the tolerance. It is rough, and equal rows should pass at once.
const MARGIN: f64 = 10.0;

/// A solution, and what it leaves of the right side.
#[derive(Clone, Copy)]
pub struct Attempt {
    pub b: Traced,
    pub x: Traced,
    pub residual: Traced,
    pub tolerance: f64,
}

pub struct Rows {
    /// The reciprocal of each row's size, or zero if the noise showed none.
    inverse: Traced,
    error: Traced,
    target: Traced,
    tolerance: f64,
    /// Whether every row with a residual has a size.
    pub are_all_seen: Traced,
}

impl Attempt {
    /// The noise is made of the last digits of the solution and the residual. It does not depend on
    /// the tiles, so the iterations may depend on it. But where both are level, it may see no size.
    pub fn by_values(self, comm: &Comm, apply: &impl Fn(Traced) -> Traced) -> Rows {
        let seeds = super::fraction(
            1e10 * ((self.x.abs() + 1e-150) * (self.residual.abs() + 1e-150)).log(),
        );
        // Land that no rank holds gets no noise, so neither may that which some rank does.
        let is_used = !(self.x.eq(0) & self.residual.eq(0));
        self.measure(comm, &|noise| apply(select(is_used, noise, 0.0)), seeds, true.into())
    }

    /// This noise is never level, but does depend on the tiles. Unless it `is_wanted`, all rows pass.
    pub fn by_places(
        self,
        comm: &Comm,
        apply: &impl Fn(Traced) -> Traced,
        is_wanted: Traced,
    ) -> Rows {
        self.measure(comm, apply, super::noise(comm, &self.x.shape()) - 1.0, is_wanted)
    }

    fn measure(
        self,
        comm: &Comm,
        apply: &impl Fn(Traced) -> Traced,
        seeds: Traced,
        is_wanted: Traced,
    ) -> Rows {
        let Self { b, x, residual, tolerance } = self;
        let (sizes, _) = while_loop(
            PROBES,
            (zeros(&x.shape()), seeds),
            |_, probes| is_wanted & probes.lt(PROBES),
            |(sizes, seeds), _| {
                (sizes + apply(2.0 * seeds - 1.0).abs(), super::fraction(997.3 * seeds))
            },
        );
        let is_seen = sizes.gt(0);
        let inverse = select(is_seen, 1.0 / select(is_seen, sizes, 1.0), 0.0);
        let vectors = [inverse * residual, inverse * b, x, select(is_seen, 0.0, residual)];
        let [error, side, length, unseen] = dots(comm, vectors.map(|x| (x, x))).map(Traced::sqrt);
        // The right side is no longer than the solution, unless a row seems smaller than it is.
        let target = tolerance * select(side.lt(length), side, length) + ROUNDING * length;
        Rows { inverse, error, target, tolerance, are_all_seen: unseen.eq(0) }
    }
}

impl Rows {
    pub fn pass(&self, slack: impl Into<Traced>) -> Traced {
        self.error.le(slack.into() * MARGIN * self.target)
    }

    /// A residual that meets `plain_target` after it is multiplied by these, passes here too.
    pub fn weights(&self, plain_target: Traced) -> Traced {
        // No start is asked to gain more than the first, in case a row only seems to be small.
        let goal = self.target + self.tolerance * self.error;
        let weights = self.inverse * (plain_target / select(goal.gt(0), goal, 1.0));
        select(!self.pass(1.0) & weights.gt(1), weights, 1.0)
    }
}
