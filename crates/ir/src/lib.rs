//! The intermediate representation that models are traced into.
//!
//! A [`Program`] holds one block of instructions for each rank, and a [`ClassedProgram`] one for each
//! kind of rank. Differentiation turns each into [`Sweeps`], the form that runs. This crate knows nothing of sockets, disks or Python.

pub mod address_space;
mod array;
mod builder;
mod cells;
mod classes;
pub mod cost;
pub mod elementwise;
mod encoding;
mod eval;
mod exact_sum;
mod families;
mod fields;
mod frame;
mod huge_pages;
mod marks;
pub mod math;
mod op;
mod packed;
mod pool;
mod problem;
mod program;
mod reference;
mod selection;
mod shaping;
pub mod sharing;
mod sweeps;
mod text;
mod threshold;
mod types;
mod typing;
mod verify;
mod walk;

pub use array::{Array, SLACK, prefetch};
pub use builder::{BuildError, Builder, Built, Probed, Received, Request};
pub use cells::{Asked, CellSet, WrongCell};
pub use classes::{AsClasses, ClassedProgram, Member};
pub use eval::{BlockError, EvalError, Part, Prepared, PreparedBlock, Scalars, Strip};
pub use exact_sum::ExactSum;
pub use frame::{Blocks, Frame, WholeGrid};
pub use huge_pages::HugePages;
pub use marks::*;
pub use op::*;
pub use packed::PackedSweeps;
pub use pool::{DEPOT_BYTES, LINE, Meter, THREAD_CACHE_BYTES, stock_pool, tidy_pool};
pub use problem::*;
pub use program::*;
pub use reference::*;
pub use selection::*;
pub use shaping::*;
pub use sweeps::*;
pub use text::ParseError;
pub use threshold::Threshold;
pub use types::*;
pub use typing::output_types;
pub use verify::{VerifyError, check_output_name};

/// The text of [`math`], for compiled kernels to include.
pub const MATH_SOURCE: &str = include_str!("math.rs");
