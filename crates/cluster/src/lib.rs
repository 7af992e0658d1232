//! Nodes, workers, controllers and the client that reaches them.
#![allow(unused)]

use ebbtide_ir::Program;
use ebbtide_runtime::{Inputs, Options, Outcome, Progress};
use serde::{Deserialize, Serialize};
use std::ops::ControlFlow;
use std::path::{Path, PathBuf};

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, thiserror::Error)]
pub enum Error {
    /// The job itself is wrong, was refused, failed or was cancelled.
    #[error(transparent)]
    Job(#[from] ebbtide_runtime::Error),
    /// The cluster has not the machines or the disk for the job.
    #[error("{0}")]
    Refused(String),
    /// The request is wrong, or is not allowed.
    #[error("{0}")]
    Rejected(String),
    /// A node, a disk or a link failed. Another attempt may succeed.
    #[error("{0}")]
    Unavailable(String),
}
pub type Result<T, E = Error> = std::result::Result<T, E>;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct JobId(u128);
impl std::fmt::Display for JobId {
    fn fmt(&self, f: &mut std::fmt::Formatter) -> std::fmt::Result {
        write!(f, "{:032x}", self.0)
    }
}
impl std::str::FromStr for JobId {
    type Err = Error;
    fn from_str(text: &str) -> Result<Self> {
        todo!()
    }
}

#[derive(
    Clone,
    Copy,
    Debug,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    Serialize,
    Deserialize,
    clap::ValueEnum
)]
pub enum Vectors {
    Sse2,
    Avx2,
    Avx512,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Layout {
    pub machines: Option<usize>,
    pub threads: Option<usize>,
    pub ranks_per_process: Option<usize>,
    pub vectors: Option<Vectors>,
    pub delays: Option<u64>,
}

pub struct Submission<'a> {
    pub program: &'a Program,
    pub inputs: &'a Inputs,
    pub options: Options,
    pub layout: Layout,
    pub fresh: bool,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Stage {
    Queued,
    Starting,
    Running,
    Saving,
    Saved,
    Failed(Error),
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Status {
    pub job: JobId,
    pub stage: Stage,
    pub progress: Progress,
    pub steps: u64,
    pub machines: usize,
    pub recoveries: u32,
    pub note: Option<String>,
}

pub struct Saved {
    pub job: JobId,
    pub outcome: Outcome,
    pub machines: usize,
    pub recoveries: u32,
    pub reused: bool,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Verified {
    pub checksum: String,
    pub copies: usize,
}

#[derive(Clone, Debug, Serialize)]
pub struct LocalNode {
    pub pid: u32,
    pub dir: PathBuf,
    pub address: String,
}

pub type Watch<'a> = &'a mut dyn FnMut(&Status) -> ControlFlow<()>;

pub struct Client {}
impl Client {
    pub fn connect(path: &Path) -> Result<Self> {
        todo!()
    }
    pub fn embedded(executable: &Path, dir: Option<&Path>) -> Result<Self> {
        todo!()
    }
    pub fn run(&self, submission: &Submission, watch: Watch) -> Result<Saved> {
        todo!()
    }
    pub fn submit(&self, submission: &Submission) -> Result<JobId> {
        todo!()
    }
    pub fn status(&self, job: JobId) -> Result<Status> {
        todo!()
    }
    pub fn jobs(&self) -> Result<Vec<Status>> {
        todo!()
    }
    pub fn wait(&self, job: JobId, watch: Watch) -> Result<Status> {
        todo!()
    }
    pub fn result(&self, job: JobId) -> Result<Saved> {
        todo!()
    }
    pub fn cancel(&self, job: JobId) -> Result<Status> {
        todo!()
    }
    pub fn verify(&self, job: JobId) -> Result<Verified> {
        todo!()
    }
}

#[derive(Debug, clap::Args)]
pub struct NodeOptions {
    #[arg(long)]
    pub dir: PathBuf,
}
pub fn run_node(options: NodeOptions) -> Result<()> {
    todo!()
}
pub fn run_worker() -> ! {
    todo!()
}
pub fn up(
    executable: &Path,
    dir: &Path,
    nodes: usize,
    threads: Option<usize>,
) -> Result<Vec<LocalNode>> {
    todo!()
}
pub fn down(dir: &Path) -> Result<()> {
    todo!()
}
pub fn init(file: &Path, controllers: &[String]) -> Result<()> {
    todo!()
}
pub fn grant(cluster: &Path, user: &str, file: &Path) -> Result<()> {
    todo!()
}
