//! Traces unchanged Fortran into a model, through the modelling library's public interface.
//!
//! An interpreter runs the source once for each rank. What it knows, such as sizes and subscripts, it
//! computes. What it does not becomes traced arrays, with all the turns of a loop as one operation. A
//! source is either traced rightly, or refused by its file and line. See journal/fortran.md.
//!
//! - `read` turns files into a syntax tree.
//! - `graph` holds values, and the masks under which statements run.
//! - `memory` holds variables, and tells whether a loop's turns can run at once.
//! - `run` gives each statement its meaning.

mod graph;
mod halt;
mod memory;
mod read;
mod run;

pub use read::{Reading, Source};
pub use run::{
    Call, Given, Header, Hooks, Moment, Netcdf, Options, Program, Returned, Variable, Variables,
};
