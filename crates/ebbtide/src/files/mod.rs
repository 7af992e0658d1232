//! The files that the client reads and writes itself.

pub mod npz;
mod whole;

pub use whole::{Reservation, write_whole};
