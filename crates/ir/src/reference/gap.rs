//! The one judgement of whether two answers agree, for misfits, gradients, outputs and checks.
//!
//! All its figures have the unit of the answer itself, so no verdict changes with a unit.

/// How far apart two answers are.
#[derive(Clone, Copy, Debug, Default)]
pub struct Gap {
    /// The norm of their difference.
    pub width: f64,
    /// The greater of their own norms.
    pub size: f64,
    /// The magnitude of the terms that were summed to make them. Where those cancel, their rounding
    /// is all that is left.
    pub terms: f64,
}

/// From the best to the worst.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Agreement {
    WithinTolerance,
    WithinRounding,
    None,
}

impl Gap {
    /// What is left of terms that cancel, relative to those terms.
    pub(super) const ROUNDING: f64 = 1e-12;

    pub fn judge(self, tolerance: f64) -> Agreement {
        let is_within = |most: f64| most.is_finite() && self.width <= most;
        if is_within(tolerance * self.size) {
            Agreement::WithinTolerance
        } else if is_within(Self::ROUNDING * self.terms) {
            Agreement::WithinRounding
        } else {
            Agreement::None
        }
    }

    pub fn relative(self) -> f64 {
        self.width / self.size.max(f64::MIN_POSITIVE)
    }
}
