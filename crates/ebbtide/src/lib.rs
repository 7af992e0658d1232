//! Gradients of simulations whose processes talk only by messages.
//!
//! A model is a function in the style of NumPy and MPI. [`Problem::trace`] calls it once for each
//! rank, and a [`Client`] runs the traced program on a cluster, which may be this machine alone.
//!
//! ```no_run
//! use ebbtide::{Arrays, Client, Index, Options, Problem, add_misfit, input, time_loop, watching};
//!
//! let inputs = Arrays::default().with("start", &[4], [1.0, 2.0, 3.0, 4.0]);
//! let problem = Problem::trace(4, inputs, |comm| {
//!     let mine = input("start").read_part(&[Index::At(comm.rank() as isize)]);
//!     add_misfit(time_loop(100, mine, |u, _| u / (1.0 + comm.sum(u))));
//! })?;
//!
//! let client = Client::embedded(".venv/bin/ebbtide".as_ref(), None)?;
//! let options = Options { wrt: vec!["start".into()], ..Options::default() };
//! let outcome = watching(|watch| client.gradient(&problem, &options, watch))?;
//! println!("{:?}", outcome.gradient["start"].elements);
//! # Ok::<(), ebbtide::Error>(())
//! ```

mod cells;
pub mod check;
mod client;
#[doc(hidden)]
pub mod convert;
mod error;
pub mod files;
mod gauss_newton;
mod inspect;
mod linearization;
mod meter;
mod objective;
mod options;
mod outcome;
mod printable;
mod problem;
pub mod profile;
mod progress;
mod saved_calibration;
mod side_by_side;

pub use client::{Client, Watch, plan};
pub use ebbtide_calibration as calibration;
pub use ebbtide_client::{Stream, Traffic, Version};
pub use ebbtide_ir as ir;
pub use ebbtide_ir::ClassedProgram as Program;
pub use ebbtide_model::{Error as TraceError, *};
pub use ebbtide_protocol::{
    Access, Allowance, Backlog, Capacity, Change, Drain, Iterate, JobId, Kind, Machine, OnDisk,
    Origin, Precision, Terms, Times, Unloaded, Usage, Users, Vectors,
};
pub use ebbtide_runtime::{Plan, Source, Tensor};
pub use error::{Error, Result};
pub use gauss_newton::GaussNewton;
pub use inspect::{Inspection, inspect, inspect_pass};
pub use linearization::{Linearization, Product};
pub use meter::watching;
pub use objective::Objective;
pub use options::{Options, parse_size, parse_slopes};
pub use outcome::{Outcome, Stats, Verified};
pub use printable::{printable, printable_line};
pub use problem::{Problem, Streams, Tensors, load_program, save_program};
pub use profile::Profile;
pub use progress::Progress;
