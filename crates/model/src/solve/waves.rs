//! Fails a gradient if the matrix has a null vector that is no level, such as a chequerboard.
//!
//! The test is that noise has a solution.

use super::basins::Basins;
use super::norm::Norm;
use super::probe::Probe;
use super::{ROUNDING, dots};
use crate::{Comm, Reduction, Traced, insist, select};

/// What the solve may leave of the noise. A null vector leaves about 0.3.
const LEFT: f64 = 1e-7;
/// Rounding may leave this much more, if the matrix is nearly singular.
const MOST_EXCUSED: f64 = 1e-4;

pub struct Waves<'a> {
    pub comm: &'a Comm,
    pub apply: &'a dyn Fn(Traced) -> Traced,
    /// Those of [`Probe::weights`].
    pub weights: Traced,
    pub probe: &'a Probe,
    pub basins: Option<Basins<'a>>,
}

impl Waves<'_> {
    /// `solve` gets its residual's norm below the given number if it can, and never fails.
    pub fn check(&self, solve: impl FnOnce((Traced, Norm), f64) -> Traced) {
        let Self { comm, apply, weights, probe, .. } = *self;
        // Noise that is the same on every tile has no part in a wave that changes sign between them.
        let noise = 1.0 + super::fraction(probe.noise * comm.scan(1.0, Reduction::Sum));
        let b = select(probe.is_joined, (noise - 1.5) / weights, 0.0);
        let b = self.basins.iter().fold(b, |b, basins| basins.balanced(b));
        let x = solve((b, Norm::Weighted(weights)), LEFT / 2.0);
        let fields = [b - apply(x), b, apply(x * (probe.noise - 1.5))].map(|x| weights * x);
        let [left, size, terms] = dots(comm, fields.map(|x| (x, x))).map(Traced::sqrt);
        let rounding = (1e3 * ROUNDING * terms).minimum(MOST_EXCUSED);
        insist(
            left.le(LEFT + probe.error * size + rounding),
            "conjugate gradients found no solution for noise, so the matrix seems singular. If it \
             leaves the level free, pass `singular=True`. If it seems to leave a pattern free, such \
             as a chequerboard, add a small term that damps it. If its rows form groups that are \
             not joined, give each its label in `singular`. If it is regular, it may need a larger \
             `most`, or its diagonal for a preconditioner",
        );
    }
}
