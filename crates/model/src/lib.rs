//! The library that models are written in, in the style of NumPy and mpi4py.
//!
//! A model is a function that [`trace`] calls once for each rank. Its arrays are [`Traced`]
//! handles: using one computes nothing, but adds an instruction to the rank's program. A mistake
//! ends the trace with an [`Error`] that names the model's own line.

mod adjoint_fields;
mod array;
mod comm;
mod control;
mod error;
mod grid;
mod input;
mod mesh;
mod output;
mod solve;
mod state;
mod trace;

pub use adjoint_fields::{record_adjoint, record_adjoint_part};
pub use array::*;
pub use comm::*;
pub use control::*;
pub use ebbtide_ir::{ANY, Binary, DType, NOBODY, Pick, Reduction, Slopes, Span, Type, Unary};
pub use error::{Cause, Error, raise};
pub use grid::*;
pub use input::*;
pub use mesh::Mesh;
pub use output::*;
pub use solve::*;
pub use state::{Carried, State};
pub use trace::{
    Aim, Digest, Forks, Moment, attempt, gist, same_each_time, set_site, tentatively, trace,
    trace_for, trace_for_blocks, trace_serially,
};
