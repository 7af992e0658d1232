//! Gradients of simulations whose processes talk only by messages.

pub mod check;
mod client;
mod error;
pub mod files;
mod meter;
mod options;
mod outcome;
mod problem;
mod progress;

pub use client::{Client, Watch, plan};
pub use ebbtide_cluster::{JobId, Vectors, Verified};
pub use ebbtide_ir as ir;
pub use ebbtide_ir::Program;
pub use ebbtide_runtime::{Plan, Tensor};
pub use error::{Error, Result};
pub use meter::watching;
pub use options::{Options, parse_size};
pub use outcome::{Outcome, Stats};
pub use problem::{Problem, Tensors, load_program, save_program};
pub use progress::Progress;
