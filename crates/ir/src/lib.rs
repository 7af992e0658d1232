//! The intermediate representation that models are traced into.
//!
//! A [`Program`] holds one block of instructions for each rank. Differentiation turns each into
//! [`Sweeps`], the form that runs. This crate knows nothing of sockets, disks or Python.

mod array;
mod op;
mod program;
mod sweeps;
mod types;

pub use array::{Array, SLACK};
pub use op::*;
pub use program::*;
pub use sweeps::*;
pub use types::*;
