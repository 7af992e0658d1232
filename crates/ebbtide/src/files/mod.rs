//! The files that the client reads and writes itself.

pub mod npz;
mod variable;
mod whole;

pub use variable::{Values, Variable, name_axes};
pub use whole::{Reservation, is_zarr_store, replace_whole, write_whole};
