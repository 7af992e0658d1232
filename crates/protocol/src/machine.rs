//! A machine, as the scheduler and its users see it.

use crate::Vectors;
use ebbtide_store::Backlog;
use serde::{Deserialize, Serialize};

/// What a machine offers to jobs.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Capacity {
    pub cores: usize,
    pub memory_bytes: u64,
    pub vectors: Vectors,
}

/// A node, as users see it.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Machine {
    pub address: String,
    pub zone: Option<String>,
    pub capacity: Capacity,
    /// What jobs hold of it.
    pub used_cores: usize,
    pub used_bytes: u64,
    pub up: bool,
    pub controller: bool,
    pub leader: bool,
    pub drain: Option<Drain>,
    /// What it has yet to do, for its part of the store to have all its copies.
    pub backlog: Backlog,
}

/// How far the operator has got in taking a machine out of use.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Drain {
    Draining,
    /// Machines that stay have its jobs and its part of the store, and can do without its vote.
    Drained,
}
