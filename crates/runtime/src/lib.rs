//! Plans jobs, and runs their ranks as resumable tasks.
//!
//! [`prepare`] turns a program into a [`Job`], once. Each [`Worker`] runs some of its ranks and
//! gives a [`Share`], and [`merge`] makes the [`Outcome`]. [`run`] does all three in one process.

mod error;
mod graph;
mod inputs;
mod job;
mod outcome;
mod worker;

pub use error::*;
pub use graph::*;
pub use inputs::*;
pub use job::*;
pub use outcome::*;
pub use worker::*;
