//! The files that the client reads and writes itself.

mod earlier;
pub mod npz;
mod requirements;
mod variable;
mod whole;

pub use earlier::{Output, is_vacant};
pub use variable::{Values, Variable, name_axes};
pub use whole::{Reservation, is_zarr_store, replace_whole, write_whole};
