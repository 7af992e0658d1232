//! What a node and its worker say to each other. Programs, plans and states pass through the node
//! as plain bytes: only workers decode them, so no job can bring a node down.

mod deals;
mod pages;
mod room;

pub use deals::{SLOWNESS, give_pieces, usual_speed};
pub use pages::{PAGE_BYTES, STORED_PAGE_BYTES, page_checksum, paginate, place_of};
pub use room::check_room_to_compile;

use crate::credentials::Credentials;
use crate::{
    Capacity, Error, Iterate, JobId, Layout, Profile, Reached, Spec, Spent, Upload, Vectors,
};
use bytes::Bytes;
use ebbtide_contract::{
    Area, Boundary, Goal, Lines, MachineShare, Options, Part, Progress, Statistics,
};
use ebbtide_ir::Rank;
use ebbtide_store::Blob;
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};
use std::net::IpAddr;
use std::ops::RangeInclusive;
use std::path::{Path, PathBuf};
use std::sync::Arc;

/// By name, a job's inputs and where their elements are.
pub type Arrays<Place> = BTreeMap<Arc<str>, (crate::InputSpec, Place)>;

/// By input, what is read of it.
pub type Reads = BTreeMap<Arc<str>, BTreeSet<ebbtide_contract::Stretch>>;

/// All else that a node knows of the engine in its own executable.
#[derive(Clone, Copy)]
pub struct Engine {
    pub build: crate::Build,
    /// The widest that this processor has.
    pub vectors: Vectors,
    /// Given a scratch folder.
    pub has_compiler: fn(&Path) -> bool,
    /// Given the folder of compiled kernels.
    pub tidy_kernels: fn(&Path),
}

/// The first thing that a worker is sent.
#[derive(Serialize, Deserialize)]
pub struct Settings {
    pub credentials: Credentials,
    pub ip: IpAddr,
    pub ports: Option<RangeInclusive<u16>>,
    pub scratch: PathBuf,
    pub kernels: PathBuf,
}

#[derive(Debug, Serialize, Deserialize)]
pub enum Order {
    /// Answered by [`Event::Compiled`].
    Compile(Compilation),
    /// Answered by [`Event::Built`], given a [`Compiled::source`].
    Build(Bytes, Vectors),
    /// Answered by [`Event::Planned`].
    Plan(Planning),
    /// Answered by [`Event::Screened`], unless the job with this summary is refused.
    Screen(Bytes, Room),
    /// Answered by [`Event::Dealt`].
    Deal(Dealing),
    /// Answered by [`Event::Listening`]. The number spreads workers over the allowed ports.
    Listen(usize),
    /// Answered, in the end, by [`Event::Done`].
    Run(Box<Assignment>),
    /// Answered by [`Event::Proposed`]. No rank passes the proposal until the next order.
    Propose,
    /// Answered in the same way, but it holds no rank up.
    Locate,
    /// Answered by [`Event::Piece`]s, then [`Event::Captured`]. With no boundary it only lets the
    /// ranks go on, and is not answered. The fixed parts of `stored_stage` are not sent again.
    Capture { from: Option<Boundary>, stored_stage: Option<usize> },
    /// The answer to an [`Event::Need`].
    Supply(Need, Bytes),
    /// Answered by [`Event::Parcels`] with the same number, given one of [`Event::Asks`].
    HandOver(u64, Bytes),
    /// Answered by [`Event::Asks`], then by [`Event::ParcelsDue`] and any [`Event::Elements`] for each
    /// of those, and at last by [`Event::Merged`].
    Merge(Merging),
    /// The answer to an [`Event::ParcelsDue`]: all the workers' answers to the next batch.
    Parcels(Vec<Bytes>),
    /// Answered by [`Event::Errand`]s, and by the [`Event::Elements`] of the whole stored result
    /// before the last of them.
    Search(Box<Calibration>),
    /// The answer to an [`Errand::Read`].
    Part(Bytes),
    /// The answer to an [`Errand::Run`].
    Ran(Ran),
    /// In its place. Answered by the [`Event::Elements`] of the search's state, then [`Errand::Keep`].
    Pause,
}

#[derive(Debug, Serialize, Deserialize)]
pub enum Event {
    /// Sent several times a second, whatever the worker is doing.
    Pulse(Pulse),
    Compiled(Compiled),
    Built(Bytes),
    Planned(Planned),
    Screened,
    Dealt(Option<Vec<Portion>>),
    Listening(u16),
    /// The earliest boundary that can still be captured, if any.
    Proposed(Option<Boundary>),
    /// The next bytes of a rank's part of a checkpoint.
    Piece(u32, Part, Bytes),
    /// With `None` the ranks never got there, and what they sent is no checkpoint.
    /// A block also gives its number, and the cells that it has written.
    Captured(Option<Reached>, Option<(u32, Area)>),
    Need(Need),
    Parcels(u64, Vec<Bytes>),
    /// With the index of the worker's share.
    Done(Bytes),
    /// What all the workers are to hand over, batch by batch.
    Asks(Vec<Bytes>),
    ParcelsDue,
    /// The next bytes of one of the result's arrays.
    Elements(Bytes),
    /// The rest of the result, its misfit, and its sweeps' figures.
    Merged(Vec<crate::Frame>, f64, Statistics),
    Errand(Errand),
    Failed(Error),
    /// The link to this worker broke or stalled.
    LinkFailed(u32, String),
    BadCheckpoint(Boundary, String),
    /// More messages wait than the ranks have room for.
    Backlog(String),
    /// The worker has found its machine at fault, and its disk may be the cause.
    Faulty(Error),
    /// A bug, or a machine that has run out of something, such as threads.
    Panicked(String),
    /// The system has killed the worker. Whoever started it says this on its behalf.
    OutOfMemory,
    /// The same, if something else has.
    Killed,
}

impl Event {
    pub fn merged(saved: crate::Saved<Vec<usize>>) -> Self {
        let sweeps = Statistics { workers: Vec::new(), ..saved.outcome.statistics };
        let misfit = saved.outcome.misfit;
        Self::Merged(saved.frames(), misfit, sweeps)
    }
}

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Pulse {
    pub progress: Progress,
    /// Whether a checkpoint is worth its cost by now.
    pub due: bool,
    /// How long the process has been kept from running at all.
    pub frozen_s: f64,
    /// That of its slowest rank. Time loops have odd numbers.
    pub phase: usize,
    /// What its ranks have needed of the disk for their rows and messages.
    pub disk_bytes: u64,
    /// The planner's nanoseconds for all that its plain ranks have run. A block counts cells.
    pub work: u64,
    /// To other workers.
    pub sent_bytes: u64,
    /// Those that a block now computes for a step.
    pub cells: u64,
    /// A block's own cells, as in an [`Effort`](crate::Effort).
    pub area: Option<[i32; 4]>,
}

/// A piece of a rank's part of a stored checkpoint. Those after its last are empty.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Need {
    pub boundary: Boundary,
    pub rank: u32,
    pub part: Part,
    pub piece: u32,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Compilation {
    pub program: Bytes,
    pub ranks: u32,
    pub goal: Goal,
    pub fuses: bool,
    /// Whether its plain adjoint has been tried, and gave up.
    pub is_careful: bool,
}

/// A job that suits any machines, with any budget.
#[derive(Debug, Serialize, Deserialize)]
pub struct Compiled {
    /// What a worker needs to plan it.
    pub summary: Bytes,
    /// The sweeps of each class of ranks.
    pub classes: Vec<Bytes>,
    /// Of the kernels.
    pub source: Bytes,
    pub kernel_lines: BTreeMap<u32, Lines>,
    pub notes: ebbtide_ir::Notes,
    pub shaped_by: BTreeMap<Arc<str>, [u8; 32]>,
    /// The least that its result takes.
    pub result_bytes: u64,
    /// With the rows that data may ask for. A quota counts this.
    pub most_result_bytes: u64,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Room {
    pub options: Options,
    pub layout: Layout,
    /// What the ranks may use of each machine.
    pub seats: Vec<Capacity>,
    /// By seat, once they are known.
    #[serde(default)]
    pub disks: Vec<ebbtide_contract::DiskSpace>,
    /// Such a job is not refused because the disks have filled since it began.
    #[serde(default)]
    pub is_under_way: bool,
}

#[derive(Debug, Serialize, Deserialize)]
pub struct Planning {
    /// That of the [`Compiled`] job.
    pub summary: Bytes,
    pub room: Room,
    /// It stands if there is still room for it.
    pub earlier: Option<Deal>,
    /// By seat, the speeds by which blocks are sized.
    pub speeds: Vec<f64>,
    /// As in the planner's `Machines`.
    pub may_drift: bool,
    /// Whether this very job has found some of them too slow to keep.
    pub shuns_slow: bool,
}

/// Where a job's ranks have been.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Deal {
    /// By seat.
    pub ranks: Vec<Vec<u32>>,
    pub follows_speeds: bool,
    /// Whether some machine had no room for one more, so that memory may have shaped it.
    pub is_tight: bool,
}

#[derive(Debug, Serialize, Deserialize)]
pub struct Dealing {
    /// That of the [`Planned`] job.
    pub dealer: Bytes,
    /// By seat.
    pub machines: Vec<MachineShare>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Planned {
    pub plan: Bytes,
    pub steps: u64,
    pub anchors: Option<ebbtide_contract::Anchors>,
    /// The memory that the first seat needs for the result, once the ranks have ended.
    pub saving_bytes: u64,
    /// What the fullest rank will hold.
    pub rank_bytes: u64,
    /// In the order of their seats.
    pub workers: Vec<Portion>,
    /// By rank, the estimated work of each phase. Blocks have none, since they share all phases alike.
    pub phase_work: Vec<Vec<f64>>,
    /// Whether the ranks have been dealt by measured speeds.
    pub follows_speeds: bool,
    /// What a worker needs to deal the ranks out anew. Blocks have none, and are planned anew.
    pub dealer: Option<Bytes>,
}

/// One worker's portion of a job.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Portion {
    pub seat: usize,
    pub threads: usize,
    /// The estimated nanoseconds of its ranks, for the whole job.
    pub work: f64,
    /// The same, of its busiest rank.
    pub longest: f64,
    /// The most that its ranks will hold.
    pub bytes: u64,
    pub pieces: BTreeMap<u32, Bytes>,
    /// If its one piece is a block.
    pub area: Option<Area>,
    /// Those of its ranks. The lead fills them in from [`Compiled::classes`].
    pub classes: BTreeMap<u32, Bytes>,
    pub reads: Reads,
    pub is_profiled: bool,
}

/// What all the workers on one machine are told alike.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RunConfig {
    pub job: JobId,
    pub epoch: u64,
    pub plan: Bytes,
    pub kernels: Bytes,
    /// Each rank's worker.
    pub placement: Vec<u32>,
    /// Each worker's `host:port`.
    pub peers: Vec<String>,
    /// Blocks then queue little work, since a checkpoint waits for all of it.
    pub expects_faults: bool,
    pub delays: Option<u64>,
    /// The stored checkpoints, in order. The ranks go on from the last.
    pub resume: Vec<Boundary>,
}

#[derive(Debug, Serialize, Deserialize)]
pub struct Assignment {
    pub config: RunConfig,
    pub worker: u32,
    pub portion: Portion,
    /// As in the runtime's `Resume`.
    pub writers: BTreeMap<Boundary, Vec<Rank>>,
    /// Each input, and the file that holds its elements.
    pub inputs: Arrays<PathBuf>,
    /// With `None`, the worker does without the disk where it can.
    pub cache: Option<Lent>,
    /// A file in memory, in which the job's workers on this node count the rows that they record.
    pub count: PathBuf,
}

/// The node's files for a worker, in which an earlier epoch may have left something.
#[derive(Debug, Serialize, Deserialize)]
pub struct Lent {
    pub payloads: PathBuf,
    /// Only a block's outlast the worker.
    pub snapshots: Option<PathBuf>,
}

#[derive(Debug, Serialize, Deserialize)]
pub struct Merging {
    pub job: JobId,
    pub origin: crate::Origin,
    pub plan: Bytes,
    /// The index of each worker's share.
    pub shares: Vec<Bytes>,
    pub batch_bytes: usize,
    pub machines: usize,
    pub recoveries: u32,
    /// What earlier epochs spent on the way to the checkpoint that this one went on from.
    pub earlier: Spent,
    pub profile: Option<Profile>,
}

#[derive(Debug, Serialize, Deserialize)]
pub struct Calibration {
    pub job: JobId,
    pub spec: Spec,
    /// Of its uploads.
    pub blobs: Vec<Blob>,
    /// From when it last paused.
    pub state: Option<Blob>,
    pub recoveries: u32,
}

/// What a calibration's search has its node do.
#[derive(Debug, Serialize, Deserialize)]
pub enum Errand {
    /// Reads these chunks.
    Read(Blob, std::ops::Range<u64>),
    /// Sees a job to its end, given those of its uploads that are not the calibration's own.
    Run(Box<Spec>, Vec<(Upload, Bytes)>),
    Note(Iterate),
    Keep,
    /// With the misfit, and the number of gradients that were asked for.
    Save(f64, u64),
    /// It comes before `Save`.
    Judge(crate::Verdict),
}

#[derive(Debug, Serialize, Deserialize)]
pub struct Ran {
    /// The job's result, or the model's failure.
    pub end: Result<Blob, Error>,
    /// How long after the calibration's submission it ended. Less than zero, if it was saved before.
    pub after_s: f64,
}
