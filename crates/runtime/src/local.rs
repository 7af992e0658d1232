//! A whole job inside this process.

use crate::{Error, Inputs, Options, Outcome, PlannedJob, Setup, Worker, merge, prepare};
use ebbtide_comm::testing::{Disturbance, Loopback, SmallDisk};
use ebbtide_comm::{self as comm, FileDisk, Volume};
use ebbtide_ir::{AsClasses, ClassedProgram, Rank};
use ebbtide_kernels::{Isa, Library};
use std::ops::ControlFlow;
use std::path::PathBuf;
use std::sync::atomic::AtomicU64;
use std::sync::{Arc, OnceLock};

/// How to run a whole job inside this process.
#[derive(Clone, Debug, Default)]
pub struct Local {
    /// Threads for each worker. With `None`, the cores are shared out.
    pub threads: Option<usize>,
    /// Simulated workers, between which messages travel as bytes. Zero means one. Blocks have one each.
    pub workers: usize,
    // Gains coverage of the real links; what that finds was not measured. Off, since simulated
    // links need no ports. Turn it on in tests of the transport. See journal/random-programs.md.
    /// Joins those workers by real sockets on the loopback interface.
    pub sockets: bool,
    // Gains other orders of arrival: it exposed a planted matching bug in 102 of 300 random
    // programs. Off, since it only slows a run. Turn it on in tests that timing changes no bit. See
    // journal/random-programs.md.
    /// Delays messages at random, from this seed.
    pub delays: Option<u64>,
    // Gains a test that the reverse pass follows the record: 21,572 of 99,999 random programs took
    // another course with it. Off, since answers then depend on timing. Turn it on only in tests.
    // See journal/random-programs.md.
    /// For tests of the record: open receives take whatever comes first, so that runs differ.
    pub arrival_order: bool,
    /// With `None`, the widest that the processor has.
    pub vectors: Option<Isa>,
    /// Where compiled kernels are kept. With `None`, they are built afresh.
    pub cache: Option<PathBuf>,
    /// Where the first workers keep payloads. The rest get temporary files.
    pub payloads: Vec<Arc<dyn Volume>>,
    /// The same, for snapshots.
    pub snapshots: Vec<Arc<dyn Volume>>,
    /// Where all the workers put records, outputs and late messages. With `None`, temporary files.
    pub disk: Option<Arc<SmallDisk>>,
    /// The job's kernels, if they are built already.
    pub library: Option<Arc<Library>>,
}

fn temporary() -> Option<Arc<dyn Volume>> {
    Some(Arc::new(tempfile::tempfile().ok()?))
}

/// Prepares a job, runs it inside this process, and merges the result.
pub fn run(
    program: &impl AsClasses,
    inputs: &Inputs,
    options: &Options,
    local: &Local,
) -> Result<Outcome, Error> {
    with_care_if_needed(&program.as_classes(), |program| {
        local.run(&prepare(program, options)?, inputs)
    })
}

/// Does some work that runs a program, and does it again if the plain adjoint gives up.
pub fn with_care_if_needed<T>(
    program: &ClassedProgram,
    work: impl Fn(&ClassedProgram) -> Result<T, Error>,
) -> Result<T, Error> {
    let outcome = work(program);
    if !outcome.as_ref().is_err_and(Error::needs_care) {
        return outcome;
    }
    let mut careful = program.clone();
    crate::insist_on(crate::Care::Full, &mut careful.notes);
    work(&careful)
}

impl Local {
    pub fn run(&self, job: &PlannedJob, inputs: &Inputs) -> Result<Outcome, Error> {
        Self::run_workers(job, self.workers(job, inputs)?)
    }

    /// Runs a gradient, and gives one rank's communication record beside its transpose.
    pub fn record(&self, job: &PlannedJob, inputs: &Inputs, rank: Rank) -> Result<String, Error> {
        let (workers, (reply, replies)) = (self.workers(job, inputs)?, std::sync::mpsc::channel());
        workers.iter().for_each(|worker| _ = worker.around.inspected.set((rank, reply.clone())));
        Self::run_workers(job, workers)?;
        let record = replies.try_recv().map_err(|_| Error::invalid("the job has no such rank"))?;
        record.map_err(|error| Error::Machine(error.to_string()))
    }

    fn run_workers(job: &PlannedJob, workers: Vec<Worker>) -> Result<Outcome, Error> {
        let fault = OnceLock::new();
        let watch = |_| {
            if fault.get().is_some() { ControlFlow::Break(()) } else { ControlFlow::Continue(()) }
        };
        let shares = std::thread::scope(|scope| {
            let run = |worker: Worker| worker.run(watch).map_err(|error| _ = fault.set(error)).ok();
            let threads: Vec<_> =
                workers.into_iter().map(|w| scope.spawn(move || run(w))).collect();
            threads
                .into_iter()
                .filter_map(|thread| thread.join().expect("a worker panicked"))
                .collect()
        });
        fault.into_inner().map_or_else(|| merge(&job.plan, shares), Err)
    }

    /// The job's workers, joined by a network of their own.
    pub fn workers(&self, job: &PlannedJob, inputs: &Inputs) -> Result<Vec<Worker>, Error> {
        job.plan.check_inputs(inputs)?;
        let pieces = job.pieces.len();
        let count = job.plan.block.map_or(self.workers.clamp(1, pieces), |_| pieces);
        let cores = std::thread::available_parallelism().map_or(1, usize::from);
        let parts = match job.plan.block {
            Some(_) => (0..count).collect(),
            None => job.graph.partition(&vec![1.0; count]),
        };
        let placement: Arc<[comm::Worker]> =
            parts.iter().map(|&part| comm::Worker(part as u32)).collect();
        let library = self.library(job).map_err(|error| Error::Machine(error.to_string()))?;
        let network = (count > 1).then(|| Loopback::new(count, self.delays, self.sockets));
        let parts_bytes = Arc::new(AtomicU64::new(0));
        let workers = (0..count as u32).map(comm::Worker).map(|worker| {
            let own = job.pieces.iter().zip(&*placement).filter(|(_, place)| **place == worker);
            let setup = Setup {
                placement: placement.clone(),
                worker,
                transport: network.as_ref().map(|network| network.transport(worker)),
                library: library.clone(),
                disk: match &self.disk {
                    Some(disk) => disk.clone(),
                    None => Arc::new(FileDisk::new(std::env::temp_dir())),
                },
                payloads: self.payloads.get(worker.0 as usize).cloned().or_else(temporary),
                snapshots: self.snapshots.get(worker.0 as usize).cloned().or_else(temporary),
                parts_bytes: parts_bytes.clone(),
                threads: self.threads.unwrap_or(cores.min(job.plan.ranks as usize) / count),
            };
            let ranks = Worker::new(
                &job.plan,
                own.map(|(piece, _)| piece.clone()).collect(),
                inputs,
                setup,
            )?;
            ranks
                .exchange()
                .disturb(Disturbance { delays: self.delays, arrival_order: self.arrival_order });
            network.iter().for_each(|network| network.start(worker, ranks.receiver()));
            Ok(ranks)
        });
        workers.collect()
    }

    fn library(&self, job: &PlannedJob) -> Result<Arc<Library>, Box<dyn std::error::Error>> {
        if let Some(library) = &self.library {
            return Ok(library.clone());
        }
        let scratch = tempfile::tempdir()?;
        let cache = self.cache.as_deref().unwrap_or(scratch.path());
        Ok(job.source.build(self.vectors.unwrap_or_else(Isa::best), cache)?.load(cache)?.into())
    }
}
