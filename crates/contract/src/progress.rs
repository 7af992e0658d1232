//! How far a job has come.

use serde::{Deserialize, Serialize};

/// How far a worker's slowest rank has come.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Progress {
    pub forward_steps: u64,
    pub recomputed_steps: u64,
    pub reversed_steps: u64,
    /// The estimated part of the whole job that is done, from 0 to 1.
    pub fraction: f64,
    /// The time that all the worker's ranks have been running for, together.
    pub busy_s: f64,
}
