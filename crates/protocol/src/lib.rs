//! What clients, nodes, controllers and workers share: the types that travel between them, the
//! formats that are stored, the keys that secure their links, and how long each waits for another.

mod account;
pub mod backoff;
pub mod credentials;
mod error;
mod history;
pub mod http;
mod job;
mod kind;
pub mod limits;
pub mod local;
mod machine;
mod memory;
pub mod orders;
mod part;
pub mod parts;
mod result;
pub mod scaling;
pub mod sealed;
mod search;
mod slabs;
pub mod stored;
pub mod timeouts;
pub mod tls;
pub mod tokens;
pub mod wire;

pub use account::{Access, Allowance, Change, EVERYONE, Terms, Usage, Users};
pub use ebbtide_store::Backlog;
pub use error::{At, Error, Result, abridge, abridge_failure};
pub use history::{Attempt, Reached, Spent};
pub use job::{
    Effort, InputSpec, JobId, Layout, Names, Spec, Stage, Status, Streamed, Times, Upload, Vectors,
};
pub use kind::Kind;
pub use machine::{Build, Capacity, Drain, Machine};
pub use memory::{Memory, PROCESS_BYTES};
pub use part::{PART_BYTES, Part};
pub use result::{Frame, Laps, OnDisk, Origin, Placed, Profile, Saved, Unloaded, Verified};
pub use search::{Asker, CALIBRATION, Case, Ending, Iterate, Search, Searching, Verdict};
pub use slabs::{Precision, Slabs};

pub fn random() -> u64 {
    getrandom::u64().expect("the system has random numbers")
}
