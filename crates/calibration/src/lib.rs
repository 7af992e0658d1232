//! The search for the inputs with the least cost, which is a model's misfit and a prior's term.
//!
//! A [`Search`] asks for a point, and is told the misfit and its gradient there. It has no input or
//! output, and can be serialised between any two calls. [`Controls`] turn its variables into the
//! values that the model sees.
//!
//! Sums over cells are exact or have a fixed order, and nothing calls an elementary function but the
//! square root. So the bits depend on no build, processor or thread count.

mod confirmation;
mod contact;
mod controls;
mod curvature;
mod dense;
mod descent;
mod increment;
mod levels;
mod line;
mod modes;
mod posterior;
mod probes;
mod request;
mod search;
mod smoothing;
mod survey;
mod terrain;
mod unseen;
mod variance;
pub mod vector;

pub use controls::{Control, Controls, Departure, Invalid, Settings};
pub use posterior::{NeedsAllModes, Posterior};
pub use request::Request;
pub use search::{End, Limits, Search, Step};
pub use smoothing::Smoother;
pub use terrain::{Comparison, Failure, Point};
pub use variance::Heed;
