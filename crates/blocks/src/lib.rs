//! Runs the work on a grid's fields, for a whole block of it, on many threads.
//!
//! A [`Block`] only queues what it is asked for. Every few steps the `queue` becomes a `sweep`: its
//! `pipeline` is a wavefront of the kernels' row stages, which each `task` takes down one tile of its
//! `tiling`. Only the fields that the caller still holds by then are stored, and the rest never
//! leave the cache. This crate knows nothing of programs, schedules or messages.

mod layout;
mod memory;
mod pipeline;
mod points;
mod queue;
mod sinks;
mod sources;
mod stored;
mod sweep;
mod task;
mod threads;
mod tiling;

pub use layout::{Cells, Layout};
pub use queue::Field;
pub use stored::Stored;
pub use tiling::Tuning;

use ebbtide_ir::{Array, Frame, Fused};
use ebbtide_kernels::Library;
use memory::Pool;
use points::Points;
use queue::{Batch, Pattern, Queue, Work};
use rustc_hash::FxHashMap;
use sinks::{Dense, Sink};
use sources::Source;
use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;
use sweep::{Plan, Sweep};
use threads::{Followers, Threads};

/// The steps of a sweep, forward and in reverse.
pub const SWEEP_STEPS: [usize; 2] = [4, 2];
/// What a thread's rings usually take at most.
pub const THREAD_BYTES: usize = 4 << 20;
/// The caller runs no further ahead of the threads.
const MOST_SWEEPS: u64 = 3;
/// An inner loop's turns are cut into sweeps too, since margins grow with every kernel.
const MOST_QUEUED: usize = 96;
/// Branches on data could make new patterns without end.
const MOST_PLANS: usize = 256;

pub enum Operand {
    Field(Field),
    Whole(Array),
}

/// What will leave the fields, once its sweep has run.
#[derive(Clone)]
pub struct Pending {
    sink: Arc<Sink>,
    sweep: u64,
}

pub struct Block {
    /// First, so that they end before the memory and the code that they use are dropped.
    threads: Threads,
    layout: Arc<Layout>,
    library: Arc<Library>,
    pool: Arc<Pool>,
    tuning: Tuning,
    queue: Queue,
    /// How many steps the queue has, and whether they are reversed.
    steps: (usize, bool),
    submitted: u64,
    last: Option<Arc<Plan>>,
    plans: FxHashMap<Pattern, Arc<Plan>>,
    /// By the numbers of two plans.
    followers: FxHashMap<[usize; 2], Followers>,
    /// By the address of their cells.
    points: FxHashMap<usize, Arc<Points>>,
    kinks: (u64, VecDeque<Pending>),
}

impl Block {
    /// The calling thread is one of the `threads`.
    pub fn new(frame: &Frame, library: Arc<Library>, threads: usize) -> Self {
        Self::tuned(frame, library, threads, Tuning::default())
    }

    /// The same with other thresholds, so that tests can give small grids every shape of sweep.
    pub fn tuned(frame: &Frame, library: Arc<Library>, threads: usize, tuning: Tuning) -> Self {
        let (threads, layout) = (Threads::new(threads), Layout::new(frame).into());
        let (pool, queue, steps, submitted, last, plans, followers, points, kinks) =
            Default::default();
        Self {
            threads,
            layout,
            library,
            pool,
            tuning,
            queue,
            steps,
            submitted,
            last,
            plans,
            followers,
            points,
            kinks,
        }
    }

    /// A sweep may end here, so fields that are no longer needed should have been dropped.
    pub fn begin_step(&mut self, is_reverse: bool) {
        let (count, was_reverse) = self.steps;
        if is_reverse != was_reverse || count >= self.tuning.steps[usize::from(is_reverse)] {
            self.flush();
        }
        self.steps = (self.steps.0 + 1, is_reverse);
    }

    /// From `[layers, rows, columns]`.
    pub fn import(&mut self, dense: Array) -> Field {
        let layers = dense.len() / self.layout.shape.iter().product::<usize>();
        self.source(Source::Dense(dense), layers)
    }

    /// With one number for each layer.
    pub fn fill(&mut self, profile: Array) -> Field {
        let layers = profile.len();
        self.source(Source::Profile(profile), layers)
    }

    /// As [`Op::Spread`](ebbtide_ir::Op::Spread).
    pub fn spread(&mut self, cells: Arc<[usize]>, values: Array, layers: usize) -> Field {
        let points = self.points(cells);
        self.source(Source::Spread(points, values), layers)
    }

    /// `layers` are those of each output.
    pub fn kernel(
        &mut self,
        call: &Arc<Fused>,
        args: Vec<Operand>,
        layers: &[usize],
    ) -> Vec<Field> {
        let cells: usize = self.layout.shape.iter().product();
        let length = |arg: &Operand| match arg {
            Operand::Field(field) => field.layers() * cells,
            Operand::Whole(array) => array.len(),
        };
        let lengths = args.iter().map(length).chain(layers.iter().map(|layers| layers * cells));
        assert!(lengths.eq(call.lengths.iter().copied()));
        if self.queue.len() >= MOST_QUEUED {
            self.flush();
        }
        let parted = args.into_iter().map(|arg| match arg {
            Operand::Field(field) => (Some(field), None),
            Operand::Whole(array) => (None, Some(array)),
        });
        let (fields, wholes): (Vec<_>, _) = parted.unzip();
        self.queue.push(
            Work::Kernel(call.clone(), wholes),
            fields.iter().map(Option::as_ref),
            layers,
        )
    }

    /// The exact sums of so many equal runs of layers.
    pub fn total(&mut self, field: &Field, totals: usize) -> Pending {
        assert!(field.layers().is_multiple_of(totals));
        self.sink(field, Sink::Totals(totals, vec![Default::default(); totals].into()))
    }

    /// As [`Op::Sample`](ebbtide_ir::Op::Sample).
    pub fn sample(&mut self, field: &Field, cells: Arc<[usize]>) -> Pending {
        let samples = Dense::zeros(field.layers() * cells.len());
        let points = self.points(cells);
        self.sink(field, Sink::Sample(points, samples))
    }

    /// One element, whose bits are the checksum of the exact cells.
    pub fn checksum(&mut self, field: &Field) -> Pending {
        self.sink(field, Sink::Checksum(0.into()))
    }

    pub fn wait(&mut self, pending: &Pending) -> Array {
        if pending.sweep == self.submitted {
            self.flush();
        }
        self.threads.await_sweeps(pending.sweep + 1);
        pending.sink.result()
    }

    /// As `[layers, rows, columns]`.
    pub fn export(&mut self, fields: &[Field], cells: Cells) -> Vec<Array> {
        let plane: usize = self.layout.shape.iter().product();
        let start = |field: &Field| {
            self.sink(field, Sink::Export(cells, Dense::zeros(field.layers() * plane)))
        };
        let pending = Vec::from_iter(fields.iter().map(start));
        pending.iter().map(|pending| self.wait(pending)).collect()
    }

    /// Counts the exact cells that are not zero.
    pub fn count_kinks(&mut self, field: &Field) {
        self.add_kinks(self.submitted.saturating_sub(MOST_SWEEPS));
        let pending = self.sink(field, Sink::Count(0.into()));
        self.kinks.1.push_back(pending);
    }

    /// Those counted since it was last called.
    pub fn take_kinks(&mut self) -> u64 {
        self.add_kinks(u64::MAX);
        std::mem::take(&mut self.kinks.0)
    }

    /// How long the threads other than the caller have worked, together.
    pub fn busy(&self) -> Duration {
        self.threads.busy()
    }

    /// The memory of all its fields and rings.
    pub fn peak_bytes(&self) -> usize {
        self.pool.bytes() + self.threads.ring_bytes()
    }

    fn add_kinks(&mut self, before_sweep: u64) {
        while let Some(pending) = self.kinks.1.pop_front_if(|pending| pending.sweep < before_sweep)
        {
            self.kinks.0 += self.wait(&pending)[0].to_bits();
        }
    }

    fn points(&mut self, cells: Arc<[usize]>) -> Arc<Points> {
        self.points
            .entry(cells.as_ptr().addr())
            .or_insert_with(|| Points::new(cells).into())
            .clone()
    }

    fn source(&mut self, source: Source, layers: usize) -> Field {
        self.queue.push(Work::Source(source), [], &[layers]).remove(0)
    }

    fn sink(&mut self, field: &Field, sink: Sink) -> Pending {
        let sink = Arc::new(sink);
        self.queue.push(Work::Sink(sink.clone()), [Some(field)], &[]);
        Pending { sink, sweep: self.submitted }
    }

    fn flush(&mut self) {
        self.steps.0 = 0;
        if self.queue.len() == 0 {
            return;
        }
        if self.plans.len() >= MOST_PLANS {
            self.plans.clear();
            self.followers.clear();
        }
        let Batch { pattern, works, homes } =
            std::mem::take(&mut self.queue).close(&self.pool, self.layout.size);
        let plan = self.plans.entry(pattern).or_insert_with_key(|pattern| {
            let (number, code) = (self.submitted as usize, (&*self.layout, &*self.library));
            Plan::new(number, pattern, code, self.threads.count(), &self.tuning).into()
        });
        let last = self.last.replace(plan.clone()).unwrap_or_else(|| plan.clone());
        let followers = self.followers.entry([last.number, plan.number]).or_insert_with(|| {
            tiling::followers((&last.tiles, last.reach), (&plan.tiles, plan.reach)).into()
        });
        let sweep = Sweep { plan: plan.clone(), layout: self.layout.clone(), works, homes };
        self.threads.submit(sweep, followers.clone());
        self.submitted += 1;
        self.threads.await_sweeps(self.submitted.saturating_sub(MOST_SWEEPS - 1));
    }
}
