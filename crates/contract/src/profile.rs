//! Where a worker's time went. A profile's size does not grow with the length of the run.

use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::{Instant, SystemTime};

/// Seconds of threads' time, for the first pass, the repeated steps and the adjoint steps.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Breakdown {
    pub kernels_s: [f64; 3],
    /// Interpreted instructions, messages, snapshots and checksums.
    pub other_s: [f64; 3],
    /// With no rank that could move. It counts for the pass that the thread was last in.
    pub waiting_s: [f64; 3],
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Activity {
    Kernel(u32),
    Other,
    Waiting,
}

/// A stretch in which a thread did one thing. Times count from the start of the worker's run.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Slice {
    pub start_ns: u64,
    pub end_ns: u64,
    pub activity: Activity,
    pub place: Place,
}

/// Where a rank stands.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Place {
    pub rank: u32,
    /// An index into the arrays of a [`Breakdown`].
    pub pass: u8,
    /// The step, if it is in a time loop.
    pub step: Option<u64>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct KernelTime {
    pub calls: u64,
    /// By pass.
    pub seconds: [f64; 3],
}

/// What durable checkpoints took from one worker.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct CheckpointTimes {
    pub count: u64,
    /// While the workers agreed on a boundary, which no rank could pass.
    pub agreeing_s: f64,
    /// Of the one thread that writes them, beside the ranks.
    pub writing_s: f64,
    /// When the first few began and ended, on the machine's [`wall_clock`].
    pub spans: Vec<[f64; 2]>,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct WorkerProfile {
    pub worker: u32,
    /// On the machine's [`wall_clock`].
    pub started: f64,
    /// From the start to the end of the first pass, and to the end of the run.
    pub turned_s: f64,
    pub ended_s: f64,
    /// The whole run, in equal intervals of `interval_s`.
    pub intervals: Vec<Breakdown>,
    pub interval_s: f64,
    /// For each thread, all that it did in a few evenly spaced bursts.
    pub threads: Vec<Vec<Slice>>,
    /// By position in the job's library.
    pub kernels: BTreeMap<u32, KernelTime>,
    /// The seconds that each rank ran for.
    pub ranks: BTreeMap<u32, f64>,
    pub checkpoints: CheckpointTimes,
}

/// Source lines, each with the number of a kernel's operations that come from it.
pub type Lines = BTreeMap<Arc<str>, u32>;

/// Seconds since 1970.
pub fn wall_clock() -> f64 {
    SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_secs_f64()
}

pub fn wall_clock_at(moment: Instant) -> f64 {
    wall_clock() - moment.elapsed().as_secs_f64()
}

impl Breakdown {
    pub fn busy_s(&self) -> f64 {
        self.kernels_s.iter().chain(&self.other_s).sum()
    }

    pub fn total_s(&self) -> f64 {
        self.busy_s() + self.waiting_s.iter().sum::<f64>()
    }
}

impl<'a> std::iter::Sum<&'a Self> for Breakdown {
    fn sum<I: Iterator<Item = &'a Self>>(parts: I) -> Self {
        parts.fold(Self::default(), |sum, part| Self {
            kernels_s: add(sum.kernels_s, part.kernels_s),
            other_s: add(sum.other_s, part.other_s),
            waiting_s: add(sum.waiting_s, part.waiting_s),
        })
    }
}

impl KernelTime {
    pub fn include(&mut self, other: &Self) {
        self.calls += other.calls;
        self.seconds = add(self.seconds, other.seconds);
    }
}

fn add(a: [f64; 3], b: [f64; 3]) -> [f64; 3] {
    std::array::from_fn(|pass| a[pass] + b[pass])
}

impl CheckpointTimes {
    const MOST_SPANS: usize = 64;

    pub fn note(&mut self, started: Instant) {
        self.count += 1;
        if self.spans.len() < Self::MOST_SPANS {
            self.spans.push([wall_clock_at(started), wall_clock()]);
        }
    }
}
