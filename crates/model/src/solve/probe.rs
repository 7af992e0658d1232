//! What a few products show of a matrix, which is known only by what it does.

use super::noise;
use crate::trace::{Claim, Subject};
use crate::{Comm, Traced, select, zeros};
use std::cell::Cell;

thread_local! {
    /// The loosest tolerance among the solvers that have been traced since this was last cleared.
    static LOOSEST: Cell<f64> = const { Cell::new(0.0) };
}

/// A matrix that is itself applied by a solver is only as exact as that is.
pub fn note_solver(tolerance: f64) {
    LOOSEST.set(LOOSEST.get().max(tolerance));
}

pub struct Probe<const NOISES: usize = 2> {
    pub noise: Traced,
    pub image: Traced,
    pub row_sums: Traced,
    /// The rows that read other unknowns. The rest are *lone*, as on land or a closed edge.
    pub is_joined: Traced,
    /// Noises on those rows, each with its image.
    pub joined: [(Traced, Traced); NOISES],
    /// The relative error of a product, if a solver applies the matrix. Otherwise zero.
    pub error: f64,
    /// The tolerance of that solver.
    pub inner: f64,
}

impl<const NOISES: usize> Probe<NOISES> {
    pub fn new(
        comm: &Comm,
        apply: &dyn Fn(Traced) -> Traced,
        shape: &[usize],
        tolerance: f64,
    ) -> Self {
        Self::by(shape, || noise(comm, shape), apply, tolerance)
    }

    /// `noise` is asked for once the matrix has been applied.
    pub fn by(
        shape: &[usize],
        noise: impl FnOnce() -> Traced,
        apply: &dyn Fn(Traced) -> Traced,
        tolerance: f64,
    ) -> Self {
        let earlier = LOOSEST.take();
        let (row_sums, noise) = (apply(zeros(shape) + 1.0), noise());
        let (image, inner) = (apply(noise), LOOSEST.get());
        note_solver(earlier);
        let error = if inner > 0.0 { 10.0 * inner.max(tolerance) } else { 0.0 };
        let is_joined = !(image - row_sums * noise).abs().le(1e-13 * image.abs());
        let is_joined = Claim::without_grid(Subject::Found, &[row_sums], is_joined);
        let joined = std::array::from_fn(|i| {
            let v = select(is_joined, (0..i).fold(noise, |x, _| another(x)), 0.0);
            (v, apply(v))
        });
        Self { noise, image, row_sums, is_joined, joined, error, inner }
    }
}

impl Probe {
    /// What brings each row of a residual to like units, as far as the preconditioner knows them. A
    /// test's right side is divided by these, or it would be lost in the rounding of large rows.
    pub fn weights(&self, precondition: &dyn Fn(Traced) -> Traced) -> Traced {
        let [a, b] = [self.noise, another(self.noise)];
        let squares = (precondition(a).abs() + precondition(b).abs()) / (a + b);
        select(squares.gt(0) & squares.isfinite(), squares.sqrt(), 1.0)
    }

    /// Roughly how large each row is. One noise's image may vanish by chance.
    pub fn sizes(&self) -> Traced {
        self.joined[0].1.abs() + self.joined[1].1.abs()
    }
}

pub fn another(noise: Traced) -> Traced {
    1.0 + super::fraction(997.3 * noise)
}
