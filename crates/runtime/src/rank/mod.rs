//! One rank as a resumable task: `timeline` walks the plan, `machine` runs each block, and
//! `ledger` keeps what the rank adds to the result.

mod checksum;
mod ledger;
mod link;
mod machine;
mod timeline;

pub use ledger::{Entry, LOG_BYTES};
pub use timeline::{SNAPSHOT_BYTES, run};

use crate::code::Target;
use crate::scheduler::Scheduler;
use crate::{Inputs, ModelFailure, Plan};
use ebbtide_comm::Disk;
use ebbtide_ir::{ExactSum, Pick, Rank};
use ebbtide_kernels::Library;
use serde::{Deserialize, Serialize};
use std::sync::atomic::AtomicU64;
use std::sync::mpsc::Sender;
use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant};

/// What all the ranks of a worker use.
pub struct Surroundings {
    pub plan: Plan,
    pub inputs: Inputs,
    pub library: Arc<Library>,
    pub disk: Arc<dyn Disk>,
    pub scheduler: Arc<Scheduler>,
    /// A rank that is asked for its record as text, and where to send it.
    pub inspected: OnceLock<(Rank, Sender<std::io::Result<String>>)>,
}

/// The steps of time loops that a rank has run, for whoever watches it.
#[derive(Default)]
#[repr(align(128))]
pub struct Counters {
    pub forward: AtomicU64,
    pub recomputed: AtomicU64,
    pub reversed: AtomicU64,
}

/// What a rank adds to the result.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Contribution {
    pub rank: Rank,
    pub misfit: ExactSum,
    pub kinks: u64,
    pub targets: Vec<Target>,
    /// In the order of their last writes.
    pub entries: Vec<Entry>,
}

/// What a rank's task gives when it ends.
pub struct Ending {
    /// `None` if it was stopped on the way.
    pub contribution: Option<Contribution>,
    pub times: Times,
}

#[derive(Clone, Copy, Default)]
pub struct Times {
    pub kernels: Duration,
    /// When the first pass ended.
    pub turned: Option<Instant>,
}

/// Why a rank goes no further.
enum Stop {
    /// The whole worker has been stopped.
    Halted,
    Model(Box<ModelFailure>),
    Machine(String),
}

impl From<std::io::Error> for Stop {
    fn from(error: std::io::Error) -> Self {
        Self::Machine(format!("cannot keep a rank's outputs on disk: {error}"))
    }
}

impl Contribution {
    /// What it wrote to one gradient or output, with where each part goes.
    pub fn writes(&self, name: &str, is_gradient: bool) -> impl Iterator<Item = (&Entry, &[Pick])> {
        self.entries.iter().filter_map(move |entry| {
            let target = &self.targets[entry.target];
            (*target.name == *name && target.is_gradient == is_gradient)
                .then_some((entry, &*target.selection))
        })
    }
}
