//! The plain types in which a cluster and an engine speak of a job.
//!
//! Nodes know the engine only by these, so an edit to it does not rebuild them, and one node can run
//! the workers of several builds.

mod arrays;
mod boundary;
mod checkpoint;
mod error;
mod excess;
mod forecast;
mod machine;
mod options;
mod outcome;
mod paced;
pub mod profile;
mod progress;
mod refusal;
mod share;
mod size;

pub use arrays::{Source, Stretch, Tensor};
pub use boundary::{Boundary, MOST_STEPS};
pub use checkpoint::{Anchors, Area, Part, writers_for};
pub use ebbtide_ir::Rank;
pub use error::{Error, ModelFailure};
pub use excess::Excess;
pub use forecast::{Corrections, Crew, Forecast};
pub use machine::{DiskSpace, SCARCE_BYTES, SPARED_BYTES, disk_room, free_disk, spare_memory};
pub use options::{Goal, Options};
pub use outcome::{Idleness, Outcome, Statistics};
pub use paced::{MOST_WAITING_BYTES, PacedFile};
pub use profile::{Lines, WorkerProfile, wall_clock};
pub use progress::Progress;
pub use refusal::Refusal;
pub use share::MachineShare;
pub use size::Size;
