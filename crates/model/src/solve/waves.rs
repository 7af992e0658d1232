//! Fails a gradient if the matrix has a null vector that is no level, such as a chequerboard.
//!
//! The test is that noise has a solution. If no entry off the diagonal is positive, each null vector
//! has one sign (Perron and Frobenius), so the [test of levels](super::regular) has shown enough.
//! It has not where a level is declared free, since that basin may really be several.

use super::basins::Basins;
use super::probe::{Probe, another};
use crate::{Comm, Reduction, Traced, for_loop, insist, only_when, select, zeros};

/// Each of these products shows a given positive entry about one time in four.
const PROBES: u64 = 16;
/// What the solve may leave of the noise. A null vector leaves about 0.3.
const LEFT: f64 = 1e-4;

pub struct Waves<'a> {
    pub comm: &'a Comm,
    pub apply: &'a dyn Fn(Traced) -> Traced,
    pub probe: &'a Probe,
    pub basins: Option<Basins<'a>>,
}

impl Waves<'_> {
    /// `solve` gets its residual's norm below the given number if it can, and never fails.
    pub fn check(&self, solve: impl FnOnce(Traced, f64) -> Traced) {
        let Self { comm, apply, probe, .. } = *self;
        // Noise that is the same on every tile has no part in a wave that changes sign between them.
        let noise = 1.0 + super::fraction(probe.noise * comm.scan(1.0, Reduction::Sum));
        let is_in_doubt = self.basins.as_ref().map_or_else(|| self.repels(noise), |_| true.into());
        only_when(is_in_doubt, || {
            let b = select(probe.is_joined, noise - 1.5, 0.0);
            let b = self.basins.iter().fold(b, |b, basins| basins.balanced(b));
            let residual = b - apply(solve(b, LEFT / 2.0));
            let [left, size] = super::dots(comm, [(residual, residual), (b, b)]).map(Traced::sqrt);
            insist(
                left.le(LEFT + probe.error * size),
                "conjugate gradients found no solution for noise, so the matrix seems to leave a \
                 pattern free, such as a chequerboard. Add a small term that damps it. If its rows \
                 form groups that are not joined, give each its label in `singular`. If it is \
                 regular, it may need a larger `most`",
            );
        });
    }

    /// Whether some entry off the diagonal is positive. A row whose own unknown is zero shows the
    /// sign of the entry for its greatest neighbour.
    fn repels(&self, noise: Traced) -> Traced {
        let (found, _) = for_loop(PROBES, (zeros(&noise.shape()), noise), |(found, noise), _| {
            let is_zero = noise.lt(1.6) | !self.probe.is_joined;
            let x = select(is_zero, 0.0, super::regular::weigh(noise - 1.6));
            (select(is_zero & (self.apply)(x).gt(0), 1.0, found), another(noise))
        });
        self.comm.sum(found).gt(0)
    }
}
