//! The norms by which conjugate gradients judge a residual.

use super::dots;
use crate::{Comm, Traced, trace, when};

#[derive(Clone, Copy)]
pub enum Norm {
    Plain,
    /// No weight is below 1.
    Weighted(Traced),
    /// The plain norm of this function of the weighted residual.
    After(fn(Traced) -> Traced, Traced),
}

impl Norm {
    /// A residual's norm, and its product with the `descent` that the preconditioner made of it.
    /// A norm above the `target` may be given as a smaller one that is still above it.
    pub fn and_progress(
        self,
        comm: &Comm,
        residual: Traced,
        descent: Traced,
        target: Traced,
    ) -> [Traced; 2] {
        let weighed = || match self {
            Self::Plain => residual,
            Self::Weighted(weights) => weights * residual,
            Self::After(function, weights) => function(weights * residual),
        };
        let is_same = trace::with(|recorder| recorder.value(residual) == recorder.value(descent));
        if !is_same || matches!(self, Self::After(..)) {
            let weighed = weighed();
            let [error, progress] = dots(comm, [(weighed, weighed), (residual, descent)]);
            return [error.sqrt(), progress];
        }
        // With no preconditioner one sum serves for both, until the end is near.
        let square = |x| dots(comm, [(x, x)])[0];
        let progress = square(residual);
        let plain = progress.sqrt();
        match self {
            Self::Plain => [plain, progress],
            _ => [when(plain.gt(target), || plain, || square(weighed()).sqrt()), progress],
        }
    }
}
