//! All that a node asks of the world, so that a simulation can stand in for it. Timers are Tokio's,
//! whose clock a simulation drives too.

use crate::controller::Log;
use crate::worker::{Event, Order};
use crate::{Result, Vectors};
use async_trait::async_trait;
use bytes::Bytes;
use ebbtide_store::{Backlog, Disk};
use serde::{Deserialize, Serialize};
use std::io;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;
use tokio::sync::mpsc;

#[async_trait]
pub trait Host: Send + Sync {
    /// Has the node at `address` [`serve`](crate::Node::serve) a request, perhaps more than once.
    async fn call(&self, address: &str, request: Bytes) -> io::Result<Bytes>;
    /// The least time in which another machine has answered this one, if any has.
    fn round_trip(&self) -> Option<Duration> {
        None
    }
    fn start_worker(&self) -> io::Result<WorkerLink>;
    fn has_compiler(&self) -> bool {
        true
    }
    fn scratch_file(&self) -> Result<Box<dyn ScratchFile>>;
    /// An empty file that a worker writes too.
    fn cache_file(&self) -> Result<Box<dyn ScratchFile>> {
        self.scratch_file()
    }
    /// The time since 1970. Nothing that is promised depends on it.
    fn wall_clock(&self) -> Duration;
    fn random(&self) -> u64;
}

/// Dropping either end ends the worker, and a worker's end closes `events`.
pub struct WorkerLink {
    pub orders: mpsc::UnboundedSender<Order>,
    pub events: mpsc::Receiver<Event>,
}

/// A file that this node's workers can read, and that vanishes when it is dropped.
pub trait ScratchFile: Send + Sync {
    fn write_at(&self, offset: u64, bytes: &[u8]) -> io::Result<()>;
    fn path(&self) -> PathBuf;
}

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
    /// Its jobs, its part of the store and its vote have gone to others, as far as there are any.
    Drained,
}

/// What a node starts from.
pub struct Setup {
    pub host: Arc<dyn Host>,
    pub address: String,
    pub capacity: Capacity,
    /// The addresses of the first controllers. The cluster keeps up their number.
    pub founders: Vec<String>,
    pub disk: Arc<dyn Disk>,
    /// Whether all the nodes see the same `disk`.
    pub shared_disk: bool,
    /// Names the disk in messages.
    pub place: String,
    /// Without a log of its own, a node cannot become a controller.
    pub log: Option<Log>,
}
