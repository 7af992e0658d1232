//! What a node and its worker say to each other. Programs, plans and states pass through the node
//! as plain bytes: only workers decode them, so no job can bring a node down.

use crate::{Capacity, Error, JobId, Layout, Vectors};
use bytes::Bytes;
use ebbtide_runtime::{Options, Progress};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::path::PathBuf;
use std::sync::Arc;

/// By name, the shapes of a job's inputs and where their elements are.
pub type Arrays<Place> = BTreeMap<Arc<str>, (Vec<usize>, Place)>;

/// A step boundary that all ranks pass, counted along the epoch's schedule.
pub type Position = u64;

#[derive(Debug, Serialize, Deserialize)]
pub enum Order {
    /// Answered by [`Event::Prepared`].
    Prepare(Preparation),
    /// Answered by [`Event::Listening`]. The number spreads workers over the allowed ports.
    Listen(usize),
    /// Answered, in the end, by [`Event::Done`] with the worker's share.
    Run(Box<Assignment>),
    /// Answered by [`Event::Proposed`]. No rank passes the proposal until the next order.
    Propose,
    /// Answered by an [`Event::Rank`] for each rank, then [`Event::Captured`]. `None` only lets the
    /// ranks go on, and is not answered.
    Capture(Option<Position>),
    /// Answered by [`Event::Done`] with the result as it is stored.
    Merge(Merging),
}

#[derive(Debug, Serialize, Deserialize)]
pub enum Event {
    /// Sent several times a second, whatever the worker is doing.
    Pulse(Progress),
    Prepared(Prepared),
    Listening(u16),
    /// The earliest position that can still be captured, if any.
    Proposed(Option<Position>),
    Rank(u32, Bytes),
    /// With `None` the ranks never got there, and what they sent is no checkpoint.
    Captured(Option<Progress>),
    Done(Bytes),
    Failed(Error),
    /// The link to this worker broke or stalled.
    LinkFailed(u32, String),
}

#[derive(Debug, Serialize, Deserialize)]
pub struct Preparation {
    pub program: Bytes,
    pub ranks: u32,
    pub options: Options,
    pub layout: Layout,
    /// What the ranks may use of each machine.
    pub seats: Vec<Capacity>,
}

#[derive(Debug, Serialize, Deserialize)]
pub struct Prepared {
    pub plan: Bytes,
    pub steps: u64,
    pub kernels: BTreeMap<Vectors, Bytes>,
    /// In the order of their seats.
    pub workers: Vec<Part>,
}

/// One worker's part of a job.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Part {
    pub seat: usize,
    pub threads: usize,
    pub pieces: BTreeMap<u32, Bytes>,
}

/// What all the workers on one machine are told alike.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Briefing {
    pub job: JobId,
    pub epoch: u64,
    pub plan: Bytes,
    pub kernels: Bytes,
    /// Each rank's worker.
    pub placement: Vec<u32>,
    /// Each worker's `host:port`.
    pub peers: Vec<String>,
    pub delays: Option<u64>,
}

#[derive(Debug, Serialize, Deserialize)]
pub struct Assignment {
    pub briefing: Briefing,
    pub worker: u32,
    pub part: Part,
    /// Each input's shape, and the file that holds its elements.
    pub inputs: Arrays<PathBuf>,
    /// Each rank's state at the checkpoint to go on from. Empty to start from the inputs.
    pub resume: BTreeMap<u32, Bytes>,
}

#[derive(Debug, Serialize, Deserialize)]
pub struct Merging {
    pub job: JobId,
    pub plan: Bytes,
    pub shares: Vec<Bytes>,
    pub machines: usize,
    pub recoveries: u32,
}
