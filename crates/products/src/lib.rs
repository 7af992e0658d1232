//! Products with a model's Jacobian and Hessian, each as another program.
//!
//! A forward run or a gradient of that program gives the product. So schedules, checkpoints,
//! recovery and the comparison with one rank cover it, and know nothing of it.

mod beginnings;
mod coverage;
mod offset;
mod residuals;
mod tangent;
mod unfolded;
mod weights;
mod writer;

pub use beginnings::beginnings;
pub use ebbtide_adjoint::check_input;
pub use ebbtide_ir::REWRITTEN_FOR;
pub use offset::with_term;
pub use residuals::{with_residuals_recorded, with_residuals_shown};
pub use tangent::{Purpose, direction_of, tangent};
pub use weights::{Arrays, Weighted, weighted, weights_of};

use std::sync::Arc;

/// The name of the misfit among the outputs.
pub const MISFIT: &str = "misfit";
/// The note of a program from which the misfit's terms have been taken out.
pub const WITHOUT_MISFIT: &str = "without misfit";

/// Why a program has no such product.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Error {
    #[error(transparent)]
    Input(#[from] ebbtide_adjoint::Error),
    #[error("the model records no output `{name}`. It gives: {known}")]
    UnknownOutput { name: Arc<str>, known: String },
    #[error(
        "nothing shows that the output `{0}` is that of one rank. An earlier version traced this \
         program, so trace it again"
    )]
    Unchecked(Arc<str>),
    #[error(
        "{0}: this function has a custom rule, which gives it no tangent. If it is one of the \
         library's solvers, trace the model again with this version"
    )]
    CustomRule(Arc<str>),
    #[error("{0}: this solver does not use the right side that it is given, so it has no tangent")]
    DeafSolver(Arc<str>),
    #[error(
        "{site}: `{name}` is recorded inside a solver or a function with a custom rule, where it \
         has no derivative. Record that function's result"
    )]
    HiddenRecord { site: Arc<str>, name: Arc<str> },
    #[error(
        "{0}: this term of the misfit is no residual, so the Gauss-Newton matrix would leave it out. \
         Write `add_residuals(r)` in place of `add_misfit(0.5 * r**2)`"
    )]
    NoResidual(Arc<str>),
}
