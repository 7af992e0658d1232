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

/// An executable, as far as a cluster must tell it from others.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Build {
    /// Differs between any two whose engines or formats differ. A job's id has it as its numerics.
    pub id: u32,
    /// The newest in which it stores and speaks.
    pub version: u32,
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
    /// The ids of the builds that it can run jobs with, its own first.
    #[serde(default)]
    pub builds: Vec<u32>,
    /// The one that new jobs get, which is the same for all machines.
    pub cluster_build: Option<u32>,
    /// What it has for its workers' files.
    #[serde(default)]
    pub disk: ebbtide_contract::DiskSpace,
}

/// How far the operator has got in taking a machine out of use.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Drain {
    Draining,
    /// Machines that stay have its jobs and its part of the store, and can do without its vote.
    Drained,
}
