//! Where a job's time went.

pub(crate) mod text;
mod trace;

use crate::{Error, Outcome, Result};
pub use ebbtide_compiler::Unfused;
use ebbtide_compiler::{Fusion, compile_classes};
use ebbtide_ir::ClassedProgram;
use ebbtide_protocol::Saved;
use ebbtide_runtime::{Breakdown, KernelTime, WorkerProfile};
use serde::Serialize;
use std::collections::BTreeMap;
use std::sync::Arc;

/// It prints as a summary, and [`Profile::save_trace`] writes a timeline.
#[derive(Clone, Debug, Serialize)]
pub struct Profile {
    #[serde(skip)]
    pub outcome: Outcome,
    /// They follow one another, and add up to the wait.
    pub stages: Vec<Stage>,
    /// Of all the threads, during the sweeps.
    pub threads: Breakdown,
    /// The costliest first.
    pub kernels: Vec<Kernel>,
    /// The slowest rank's work on arrays that is in no kernel, the most elements first.
    pub unfused: Vec<Unfused>,
    pub checkpoints: Checkpoints,
    /// If so, what is said of a rank here is of a block.
    pub is_on_blocks: bool,
    /// The seconds that each rank ran for.
    pub ranks_s: Vec<f64>,
    pub slowest_rank: usize,
    pub nodes: Vec<MachineTime>,
    /// The one of `nodes` whose threads waited least, and so set the pace.
    pub slowest_machine: usize,
    #[serde(skip)]
    workers: Vec<Worker>,
}

#[derive(Clone, Debug, Serialize)]
pub struct Stage {
    pub name: String,
    pub part: Part,
    pub seconds: f64,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize)]
#[serde(rename_all = "lowercase")]
pub enum Part {
    Before,
    Sweeps,
    After,
}

#[derive(Clone, Debug, Serialize)]
pub struct Kernel {
    pub number: u32,
    #[serde(flatten)]
    pub time: KernelTime,
    /// Each source line with its count of operations, the greatest first.
    pub lines: Vec<(Arc<str>, u32)>,
}

/// The seconds are those of the worker that spent most.
#[derive(Clone, Debug, Default, Serialize)]
pub struct Checkpoints {
    pub count: u64,
    pub agreeing_s: f64,
    pub writing_s: f64,
}

#[derive(Clone, Debug, Serialize)]
pub struct MachineTime {
    pub address: String,
    pub ranks: Vec<u32>,
    pub threads: usize,
    /// The part of its threads' time in which they ran a rank.
    pub busy: f64,
}

#[derive(Clone, Debug)]
struct Worker {
    machine: usize,
    /// How long after the first worker it started.
    late_s: f64,
    profile: WorkerProfile,
}

impl Profile {
    /// `asked` is on the [`wall_clock`](ebbtide_runtime::wall_clock).
    pub(crate) fn new(mut saved: Saved, asked: f64, started: std::time::Instant) -> Result<Self> {
        let mut workers = std::mem::take(&mut saved.outcome.statistics.workers);
        let job = saved.profile.take().filter(|_| !workers.is_empty()).ok_or_else(|| {
            Error::Input("the job was taken over by a request without a profile: ask again".into())
        })?;
        workers.sort_by_key(|profile| profile.worker);
        let outcome = Outcome::new(saved, started);
        // The first worker is on the lead's machine, so it has the lead's clock.
        let first = workers[0].started;
        let stages = stages(&job, asked, &workers, &outcome);
        let worker = |profile: WorkerProfile| Worker {
            machine: job.seats[profile.worker as usize],
            late_s: profile.started.min(job.merged - profile.ended_s).max(job.began) - first,
            profile,
        };
        let workers: Vec<_> = workers.into_iter().map(worker).collect();
        let profiles = || workers.iter().map(|worker| &worker.profile);
        let ranks: BTreeMap<_, _> = profiles().flat_map(|profile| &profile.ranks).collect();
        let ranks_s: Vec<f64> = ranks.into_values().copied().collect();
        let machines = job.nodes.iter().enumerate().map(|(at, node)| machine(node, at, &workers));
        let machines: Vec<_> = machines.collect();
        let checkpoints = profiles().map(|profile| &profile.checkpoints);
        Ok(Self {
            outcome,
            stages,
            threads: profiles().flat_map(|profile| &profile.intervals).sum(),
            kernels: kernels(&job, &workers),
            unfused: Vec::new(),
            is_on_blocks: false,
            checkpoints: checkpoints.fold(Checkpoints::default(), |most, own| Checkpoints {
                count: most.count.max(own.count),
                agreeing_s: most.agreeing_s.max(own.agreeing_s),
                writing_s: most.writing_s.max(own.writing_s),
            }),
            slowest_rank: greatest(ranks_s.iter().copied()),
            ranks_s,
            slowest_machine: greatest(machines.iter().map(|machine| machine.busy)),
            nodes: machines,
            workers,
        })
    }

    /// Compiles the program again, here, so that the cluster need keep nothing for this.
    pub(crate) fn find_unfused(&mut self, program: &ClassedProgram) -> Result<()> {
        let wrt = Vec::from_iter(self.outcome.gradient.keys());
        let compiled =
            compile_classes(program, &wrt, true).map_err(|e| Error::Input(e.to_string()))?;
        self.is_on_blocks = ebbtide_compiler::frame_of(program).is_some();
        let rank = if self.is_on_blocks { 0 } else { self.slowest_rank };
        self.unfused = Fusion::of(&compiled.rank(rank)).unfused;
        Ok(())
    }

    /// Counts what the caller did before all the other stages, or after them.
    pub fn add(&mut self, part: Part, name: &str, seconds: f64) {
        let at = if part == Part::Before { 0 } else { self.stages.len() };
        self.stages.insert(at, Stage { name: name.into(), part, seconds });
        self.outcome.stats.total_s += seconds;
    }

    pub fn seconds(&self, part: Part) -> f64 {
        self.stages.iter().filter(|stage| stage.part == part).map(|stage| stage.seconds).sum()
    }

    /// The figures of the profile, after those of its job.
    pub fn to_json(&self) -> serde_json::Value {
        let mut all = self.outcome.to_json();
        all["before_s"] = self.seconds(Part::Before).into();
        all["after_s"] = self.seconds(Part::After).into();
        if let (Some(all), serde_json::Value::Object(own)) =
            (all.as_object_mut(), serde_json::json!(self))
        {
            all.extend(own);
        }
        all
    }
}

fn stages(
    job: &ebbtide_protocol::Profile,
    asked: f64,
    workers: &[WorkerProfile],
    outcome: &Outcome,
) -> Vec<Stage> {
    // Of the last attempt alone.
    let slowest = |of: fn(&WorkerProfile) -> f64| workers.iter().map(of).fold(0.0, f64::max);
    let (forward_s, reverse_s) = (slowest(|w| w.turned_s), slowest(|w| w.ended_s - w.turned_s));
    let sweeps = workers[0].started;
    let [sending, fetching] = job.client.each_ref().map(|laps| &laps.0);
    let (sent, seen) = (sending.last().map_or(asked, |lap| lap.1), fetching[0].1);
    // The lead's clock is taken for the client's, as far as the order of events allows.
    let skew = (sent - job.began).max(0.0).min(seen - job.merged);
    let (mut stages, mut now) = (Vec::new(), asked);
    let mut end = |part, name: &str, at: f64| {
        if at > now || part == Part::Sweeps {
            stages.push(Stage { name: name.into(), part, seconds: (at - now).max(0.0) });
            now = now.max(at);
        }
    };
    let stats = &outcome.stats;
    sending.iter().for_each(|(name, at)| end(Part::Before, name, *at));
    let queue = if stats.recoveries > 0 { "interrupted attempts" } else { "waiting for machines" };
    end(Part::Before, queue, job.began + skew);
    job.preparation.0.iter().for_each(|(name, at)| end(Part::Before, name, at + skew));
    end(Part::Before, "starting workers", sweeps + skew);
    end(Part::Sweeps, "first pass", sweeps + skew + forward_s);
    if !outcome.gradient.is_empty() {
        end(Part::Sweeps, "reverse pass", sweeps + skew + forward_s + reverse_s);
    }
    end(Part::After, "gathering", job.merged + skew);
    fetching.iter().for_each(|(name, at)| end(Part::After, name, *at));
    end(Part::After, "checksumming", asked + stats.total_s);
    stages
}

fn kernels(job: &ebbtide_protocol::Profile, workers: &[Worker]) -> Vec<Kernel> {
    let mut times = BTreeMap::<u32, KernelTime>::new();
    for (number, time) in workers.iter().flat_map(|worker| &worker.profile.kernels) {
        times.entry(*number).or_default().include(time);
    }
    let kernel = |(number, time)| {
        let mut lines = Vec::from_iter(job.kernels.get(&number).cloned().unwrap_or_default());
        lines.sort_by_key(|&(_, operations)| std::cmp::Reverse(operations));
        Kernel { number, time, lines }
    };
    let mut kernels: Vec<_> = times.into_iter().map(kernel).collect();
    kernels.sort_by(|a, b| b.seconds().total_cmp(&a.seconds()));
    kernels
}

impl Kernel {
    pub fn seconds(&self) -> f64 {
        self.time.seconds.iter().sum()
    }
}

fn machine(address: &str, machine: usize, workers: &[Worker]) -> MachineTime {
    let own = || workers.iter().filter(|w| w.machine == machine).map(|worker| &worker.profile);
    let time: Breakdown = own().flat_map(|profile| &profile.intervals).sum();
    MachineTime {
        address: address.into(),
        ranks: own().flat_map(|profile| profile.ranks.keys().copied()).collect(),
        threads: own().map(|profile| profile.threads.len()).sum(),
        busy: time.busy_s() / time.total_s().max(f64::MIN_POSITIVE),
    }
}

fn greatest(values: impl Iterator<Item = f64>) -> usize {
    values.enumerate().max_by(|a, b| a.1.total_cmp(&b.1)).map_or(0, |(at, _)| at)
}

/// The names of the columns of a [`Breakdown`].
const PASSES: [&str; 3] = ["first pass", "recomputation", "adjoint"];
