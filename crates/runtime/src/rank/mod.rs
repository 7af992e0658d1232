//! One rank as a resumable task: `timeline` walks the plan, `machine` runs each block on an
//! `engine`, and `ledger` keeps what the rank adds to the result.

mod block;
mod checksum;
mod durable;
mod engine;
mod inheritance;
mod ledger;
mod link;
mod machine;
mod recompute;
mod saved;
mod shelf;
mod table;
mod thinning;
mod timeline;
mod watch;
mod witnesses;

pub use block::{Copies, Estate, KeptHalos, Links};
pub use ledger::Rows;
pub use ledger::{Entry, log_bytes};
pub use saved::Saved;
pub use shelf::Shelf;
pub use table::{INDEX_BYTES, PAGE_ELEMENTS, rows_in_page};
pub use timeline::SNAPSHOT_BYTES;

use crate::code::{RankCode, Target};
use crate::origin::{Origin, Symptom};
use crate::scheduler::Scheduler;
use crate::{Checkpoints, Error, Inputs, Piece, Plan, Resume, SharedCount};
use block::OnBlock;
use durable::Durable;
use ebbtide_comm::{Disk, Endpoint, Pass, Step};
use ebbtide_ir::{ExactSum, Rank};
use ebbtide_kernels::Library;
use engine::{Engine, Plain};
use ledger::Ledger;
use link::{Link, unmetered};
use machine::{Machine, Slots};
use serde::{Deserialize, Serialize};
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::mpsc::Sender;
use std::sync::{Arc, OnceLock};
use std::task::Poll;
use std::time::Instant;
use timeline::Timeline;
use watch::Watch;

/// What all the ranks of a worker use.
pub struct Surroundings {
    pub plan: Plan,
    pub inputs: Inputs,
    pub library: Arc<Library>,
    /// Those that work for its ranks, or for its block.
    pub threads: usize,
    pub disk: Arc<dyn Disk>,
    pub scheduler: Arc<Scheduler>,
    pub halos: Option<Arc<KeptHalos>>,
    /// If it has those, and snapshots on disk.
    pub copies: Option<Arc<Copies>>,
    /// If it is one of several blocks.
    pub links: Option<Arc<Links>>,
    pub counters: Vec<Counters>,
    pub checkpoints: Arc<Checkpoints>,
    pub resume: OnceLock<Resume>,
    /// A rank that is asked for its record as text, and where to send it.
    pub inspected: OnceLock<(Rank, Sender<std::io::Result<String>>)>,
    /// The bytes of the rows that the machine's ranks have put on disk for the result.
    pub parts_bytes: Arc<dyn SharedCount>,
}

/// What a rank has done so far, for whoever watches it.
#[derive(Default)]
#[repr(align(128))]
pub struct Counters {
    /// The steps of time loops that the work has come to, by [`Pass`].
    pub steps: [Arc<AtomicU64>; 3],
    /// The repeated steps that used no network.
    pub offline_steps: AtomicU64,
    pub busy_ns: AtomicU64,
    /// As in its [`Machine`]. A block among several counts the cells that its steps compute.
    pub work: Arc<AtomicU64>,
    /// Those that a block now computes for a step, with its margins.
    pub cells: Arc<AtomicU64>,
    /// A block's own cells.
    pub area: std::sync::Mutex<ebbtide_blocks::Area>,
    /// That of a block's other threads.
    pub helped_ns: Arc<AtomicU64>,
    pub pace: Arc<ebbtide_blocks::Pace>,
}

impl Counters {
    pub fn busy_s(&self) -> f64 {
        (self.busy_ns.load(Relaxed) + self.helped_ns.load(Relaxed)) as f64 * 1e-9
    }
}

/// What a rank adds to the result.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Contribution {
    pub rank: Rank,
    pub misfit: ExactSum,
    pub(crate) reference: crate::comparison::Tally,
    pub kinks: u64,
    pub loops: Vec<(Arc<str>, crate::Idleness)>,
    pub targets: Vec<Target>,
    #[serde(skip)]
    pub rows: Rows,
}

/// What a rank's task gives when it ends.
pub struct Ending {
    /// `None` if it was stopped on the way.
    pub contribution: Option<Contribution>,
    pub symptom: Option<Symptom>,
    pub origins: Vec<Origin>,
    pub times: Times,
    pub first_pass_bytes: usize,
    /// The most that its messages and their record took after that pass.
    pub message_bytes: usize,
}

#[derive(Clone, Copy, Default)]
pub struct Times {
    /// When the first pass ended.
    pub turned: Option<Instant>,
}

/// Why a rank goes no further.
enum Stop {
    /// The whole worker has been stopped.
    Halted,
    Model(Box<Symptom>),
    Fault(Box<Error>),
}

impl Stop {
    fn machine(why: String) -> Self {
        Self::Fault(Box::new(Error::Machine(why)))
    }

    fn drifted(whose: impl std::fmt::Display, step: u64) -> Self {
        Self::machine(format!(
            "the state of {whose} before step {step} is not what the first pass made; \
             this machine's memory may be faulty"
        ))
    }

    fn disk(what: &str, error: &std::io::Error) -> Self {
        let kind = if ebbtide_persist::is_full(error) { Error::Full } else { Error::Machine };
        Self::Fault(Box::new(kind(format!("{what}: {error}"))))
    }
}

impl From<ebbtide_blocks::Fault> for Stop {
    fn from(fault: ebbtide_blocks::Fault) -> Self {
        match fault {
            ebbtide_blocks::Fault::Halted => Self::Halted,
            _ => Self::machine(fault.to_string()),
        }
    }
}

impl From<std::io::Error> for Stop {
    fn from(error: std::io::Error) -> Self {
        Self::disk("cannot keep a rank's outputs on disk", &error)
    }
}

/// The task of one rank. It is pending whenever its endpoint is, and needs no waker.
pub async fn run(
    task: usize,
    piece: Piece,
    endpoint: Endpoint,
    shelf: Shelf,
    around: Arc<Surroundings>,
) -> Ending {
    let sweeps = piece.member.sweeps(&piece.sweeps);
    let RankCode { phases, mut slots, field_slots, targets, watched, fixed } =
        RankCode::new(&sweeps, &piece.sizes);
    let mut engine: Box<dyn Engine> = match &piece.sizes.frame {
        Some(frame) => {
            let mut block = OnBlock::new(frame, &piece, &around, &around.counters[task]);
            field_slots.into_iter().for_each(|(slot, x)| slots[slot] = block.constant(frame, &x));
            Box::new(block)
        }
        None => Box::new(Plain::new(piece.rank)),
    };
    drop((sweeps.phases, piece.sweeps, piece.member));
    let machine = Machine {
        around: around.clone(),
        rank: piece.rank,
        tables: sweeps.tables,
        ledger: Ledger::new(targets.len()),
        targets,
        slots: Slots(slots),
        link: Link(endpoint, None),
        step: Step { number: 0, in_loop: None, pass: Pass::First },
        watch: Watch::new(watched.len()),
        careful: vec![false; watched.len()],
        watched,
        times: Times::default(),
        staged: Vec::new(),
        is_lazy: engine.fields().is_some(),
        engine,
        fails_alone: false,
        work: 0,
        lent_bytes: piece.lent_bytes as usize,
    };
    let durable = Durable { fingerprint: piece.fingerprint, fixed, ..Durable::default() };
    let mut timeline = Timeline {
        machine,
        task,
        trails: Vec::new(),
        lagging: Default::default(),
        durable,
        shelf,
        counts: [0; 3],
        first_pass_bytes: 0,
        has_shed: false,
        has_inherited: false,
    };
    let mut ended = timeline.sweep(&phases, &around.plan.phases).await;
    // A damaged state could pass for a failure of the model, which is never retried.
    if matches!(ended, Ok(()) | Err(Stop::Model(_))) && !timeline.machine.fails_alone {
        ended = timeline.finish_work().and(ended);
    }
    if ended.is_ok() {
        timeline.show_counts();
    }
    let (mut machine, first_pass_bytes) = (timeline.machine, timeline.first_pass_bytes);
    if let Some((_, reply)) = around.inspected.get().filter(|(rank, _)| *rank == machine.rank) {
        _ = reply.send(machine.link.with(|endpoint| endpoint.describe_record()));
    }
    // A block's threads and fields go now, though the rank may have long to wait.
    machine.engine = Box::new(Plain::new(machine.rank));
    let (mut contribution, mut symptom) = (None, None);
    if !machine.keeps_results() {
        machine.ledger = Ledger::default();
    }
    match ended {
        Ok(()) => {
            // From here on they belong to the job's result.
            let rows = Rows::new(unmetered(|| machine.ledger.clone()), around.disk.clone());
            let site = |(&line, &idleness)| (machine.tables.sites[line as usize].clone(), idleness);
            let loops = machine.ledger.loops.iter().map(site).collect();
            let Machine { rank, ledger: Ledger { misfit, reference, kinks, .. }, targets, .. } =
                machine;
            contribution =
                Some(Contribution { rank, misfit, reference, kinks, loops, targets, rows });
        }
        Err(Stop::Halted) => {}
        Err(Stop::Fault(error)) => around.scheduler.halt(*error),
        Err(Stop::Model(own)) => {
            // The ranks agree on which failure came first, and then every worker is halted.
            let reason = postcard::to_stdvec(&own.failure).expect("memory can be written");
            machine.link.with(|endpoint| endpoint.fail(reason));
            _ = machine.until(|_| Poll::Pending).await;
            symptom = Some(*own);
        }
    }
    let (origins, message_bytes) = (machine.watch.origins, machine.link.0.peak_bytes());
    Ending { contribution, symptom, origins, times: machine.times, first_pass_bytes, message_bytes }
}
