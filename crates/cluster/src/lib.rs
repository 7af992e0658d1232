//! Nodes, workers, controllers and the client that reaches them.
//!
//! Every machine runs a [`Node`]. A few of them are also controllers, whose leader gives each job an
//! epoch on some machines. The first of those leads the epoch: it has the job prepared, starts
//! `worker` processes on all of them, takes checkpoints and saves the result. Whatever goes wrong
//! ends the epoch, and the next goes on from the last checkpoint.
//!
//! `controller` and `node` reach the world only through a [`Host`]. `system` is the real one.

mod account;
mod client;
mod controller;
mod credentials;
mod error;
mod history;
mod host;
mod job;
pub mod limits;
mod map;
mod metrics;
mod node;
mod origin;
mod profile;
mod scaling;
pub mod sealed;
pub mod stored;
mod system;
pub mod wire;
pub mod worker;

pub use account::{Access, Allowance, Change, EVERYONE, Terms, Usage, Users};
pub use client::{Client, Memo, Submission, Traffic, Watch};
pub use controller::{Log, LogFile};
pub use credentials::{Bearer, FILE_NAME, grant, init, token_clock};
pub use ebbtide_store::Backlog;
pub use error::{Error, Result};
pub use history::{Attempt, Spent};
pub use host::*;
pub use job::*;
pub use node::Node;
pub use origin::Origin;
pub use profile::{Laps, Profile};
pub use system::{LocalNode, NodeOptions, down, run_node, up};
pub use worker::run_worker;
