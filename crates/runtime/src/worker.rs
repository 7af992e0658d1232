//! Running one worker's share of the ranks.

use crate::coroutine::Coroutine;
use crate::planning::account::RECORD_BYTES;
use crate::profile::{self, Place, Recorder, WorkerProfile};
use crate::rank::{self, Counters, Ending, Links, Shelf, Surroundings};
use crate::scheduler::{Scheduler, Seat};
use crate::{Checkpoints, Error, Excess, Graph, Inputs, Load, Piece, Plan, Resume, Share};
use ebbtide_comm::{
    self as comm, Allotment, Disk, Exchange, Keeper, Keeping, Receiver, RecordLimits, Transport,
    Volume,
};
use ebbtide_contract::Progress;
use ebbtide_ir::{Meter, Rank};
use ebbtide_kernels::Library;
use parking_lot::Mutex;
use std::ops::ControlFlow;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::task::{Context, Poll, Waker};
use std::time::{Duration, Instant};

const WATCH_EVERY: Duration = Duration::from_millis(100);
/// A run's end waits up to this long for the thread that serves its copies.
const COPIES_PATIENCE: Duration = Duration::from_millis(10);

/// A worker's place in its job, and what it runs on.
pub struct Setup {
    /// The worker of each rank. Every worker holds at least one.
    pub placement: Arc<[comm::Worker]>,
    pub worker: comm::Worker,
    /// `None` if this is the only worker.
    pub transport: Option<Arc<dyn Transport>>,
    /// Built from [`PlannedJob::source`](crate::PlannedJob::source).
    pub library: Arc<Library>,
    /// Where long records, outputs and late messages go.
    pub disk: Arc<dyn Disk>,
    /// Where payloads are kept, if anywhere. An earlier epoch may have left some there.
    pub payloads: Option<Arc<dyn Volume>>,
    /// The same for snapshots, which only a block finds again.
    pub snapshots: Option<Arc<dyn Volume>>,
    /// The bytes of rows that have gone to disk, which all the job's workers on a machine add to.
    pub parts_bytes: Arc<dyn SharedCount>,
    pub threads: usize,
}

/// A number that other processes may add to as well.
pub trait SharedCount: Send + Sync {
    fn get(&self) -> &AtomicU64;
}

impl SharedCount for AtomicU64 {
    fn get(&self) -> &AtomicU64 {
        self
    }
}

pub struct Worker {
    pub(crate) around: Arc<Surroundings>,
    exchange: Arc<Exchange>,
    keeper: Option<Arc<Keeper>>,
    shelves: Option<Arc<Allotment>>,
    tasks: Vec<Mutex<Task>>,
    /// What the snapshots of the first pass will take.
    stored_bytes: usize,
    /// What those on disk leave of the user's cap.
    disk_left: Option<u64>,
    started: Instant,
    /// Filled in when the run ends.
    profile: Option<WorkerProfile>,
    recorders: Vec<Recorder>,
}

#[repr(align(128))]
struct Task {
    rank: Rank,
    future: Pin<Box<dyn Future<Output = Ending> + Send>>,
    ending: Option<Ending>,
    meter: Meter,
    keeping_bytes: usize,
    /// How many ranks' memory it has. That is 1 unless it is a block.
    ranks: f64,
    place: Place,
}

impl Worker {
    /// `pieces` are those of the ranks that the placement gives this worker.
    pub fn new(
        plan: &Plan,
        mut pieces: Vec<Piece>,
        inputs: &Inputs,
        setup: Setup,
    ) -> Result<Self, Error> {
        plan.check_inputs(inputs)?;
        pieces.sort_by_key(|piece| piece.rank);
        let placed =
            (0..).zip(setup.placement.iter()).filter(|(_, worker)| **worker == setup.worker);
        if pieces.is_empty()
            || setup.placement.len() != plan.pieces() as usize
            || !placed.map(|(rank, _)| Rank(rank)).eq(pieces.iter().map(|piece| piece.rank))
        {
            return Err(Error::invalid("a worker's pieces are not the ranks that it was given"));
        }
        ebbtide_ir::tidy_pool();
        let Setup {
            placement,
            worker,
            transport,
            library,
            disk,
            payloads,
            snapshots,
            parts_bytes,
            threads,
        } = setup;
        let threads = threads.clamp(1, plan.block.map_or(usize::MAX, |block| block.threads));
        let homes = threads.min(pieces.len());
        // A block has threads of its own.
        let lanes = if plan.block.is_some() { homes } else { threads };
        let scheduler = Arc::new(Scheduler::new(seats(&pieces, homes), lanes));
        // Blocks keep in step through their halos, so each takes its turns alone.
        let (links, transport, placement) = match transport {
            Some(transport) if plan.block.is_some() => {
                let links = Links::new(transport, scheduler.clone(), worker, plan.pieces());
                (Some(links), None, [worker].into())
            }
            transport => (None, transport, placement),
        };
        let disk_bytes = plan.disk_cap(pieces.len());
        let snapshots = snapshots.filter(|_| plan.disk_snapshots > 0);
        // What earlier epochs have left a block is part of its room.
        let held = payloads.iter().chain(&snapshots).filter(|_| links.is_some());
        let held_bytes = held.map(|volume| volume.held_bytes()).sum();
        let shelves = snapshots
            .map(|volume| Arc::new(Allotment::for_snapshots(volume, disk_bytes, held_bytes)));
        let halos = (plan.keeps_payloads && links.is_some()).then(|| {
            let share = pieces[0].load.bytes as f64 / plan.total_bytes as f64;
            let disk_bytes = disk_bytes.map(|all| (share * all as f64) as u64);
            let (volume, sizes) = (payloads.clone(), [held_bytes, shelf_bytes(plan, &pieces)]);
            Arc::new(rank::KeptHalos::new(volume, disk_bytes, sizes, identity(plan, &pieces[0])))
        });
        let copies = halos.clone().zip(links.clone()).filter(|_| plan.disk_snapshots > 0);
        let copies = copies.map(|(log, links)| {
            let room_bytes = pieces[0].snapshot_bytes.iter().fold(0, |most, &it| it.max(most));
            Arc::new(rank::Copies::new(rank::Estate::new(log), links, room_bytes as usize))
        });
        let keeper = (plan.keeps_payloads && placement.iter().any(|other| *other != worker))
            .then(|| Keeper::new(keeping(plan, &pieces, payloads, disk_bytes), scheduler.clone()));
        let disk_left = disk_bytes.map(|all| all.saturating_sub(shelf_bytes(plan, &pieces)));
        let stored = pieces.iter().map(|piece| plan.stored_bytes(&piece.snapshot_bytes));
        // A block's engine has memory of its own.
        let stored_bytes =
            if pieces[0].sizes.frame.is_some() { 0 } else { stored.sum::<u64>() as usize };
        let config = comm::Config {
            window: plan.windows.first,
            reverse_window: plan.windows.reverse,
            sums_lag: plan.sums_lag,
            record: (plan.phases.iter().any(|phase| phase.schedule.steps > 0))
                .then(|| RecordLimits { bytes: RECORD_BYTES, disk: disk.clone() }),
            disk: disk.clone(),
            placement,
            worker,
        };
        let exchange = Exchange::new(config, scheduler.clone(), transport);
        let inputs = crate::inputs::with_zeros(inputs, &plan.inputs);
        let around = Arc::new(Surroundings {
            plan: plan.clone(),
            inputs,
            library,
            threads,
            counters: pieces.iter().map(|_| Counters::default()).collect(),
            checkpoints: Arc::new(Checkpoints::new(
                scheduler.clone(),
                disk.clone(),
                pieces.len(),
                threads,
            )),
            disk,
            scheduler,
            halos,
            copies,
            links,
            resume: Default::default(),
            inspected: Default::default(),
            parts_bytes,
        });
        let mut shelved = 0;
        let tasks = pieces.into_iter().enumerate().map(|(task, piece)| {
            let (rank, sites) = (piece.rank, &piece.sweeps.tables.sites);
            let mut endpoint = exchange.endpoint(piece.rank_in_exchange(), sites, piece.reserve);
            endpoint.bound(&piece.sweeps.tables.bounds);
            endpoint.expect_gathers(&piece.gathers);
            keeper.iter().for_each(|keeper| endpoint.keep(keeper.clone()));
            let keeping_bytes = piece.keeping_bytes;
            let ranks =
                plan.block.map_or(1.0, |_| piece.load.bytes as f64 / plan.rank_bytes as f64);
            let shelf = Shelf::new(&around.plan, &piece, shelves.clone(), shelved);
            shelved = shelf.end;
            let around = around.clone();
            let future = Box::pin(async move {
                let would_block = around.links.is_some() && around.scheduler.is_stepwise();
                let run = || rank::run(task, piece, endpoint, shelf, around);
                if would_block { Coroutine::new(run()).await } else { run().await }
            });
            let place = Place { rank: rank.0, ..Place::default() };
            Mutex::new(Task {
                rank,
                future,
                ending: None,
                meter: Meter::default(),
                keeping_bytes,
                ranks,
                place,
            })
        });
        let (tasks, started) = (tasks.collect(), Instant::now());
        Ok(Self {
            tasks,
            stored_bytes,
            disk_left,
            around,
            exchange,
            keeper,
            shelves,
            started,
            profile: None,
            recorders: Vec::new(),
        })
    }

    /// Makes [`Worker::run`] note where its time goes, under this number, in its statistics.
    pub fn profile(&mut self, worker: u32) {
        self.profile = Some(WorkerProfile { worker, ..WorkerProfile::default() });
    }

    /// Makes the ranks start from a checkpoint. Call it once, before they run.
    pub fn resume(&self, resume: Resume) {
        assert!(self.around.resume.set(resume).is_ok(), "a worker starts only once");
    }

    /// Lets blocks take checkpoints more often, though they then hide fewer waits.
    pub fn shorten_queues(&self) {
        self.around.counters.iter().for_each(|counters| counters.pace.shorten());
    }

    /// The handle through which other threads take checkpoints while the ranks run.
    pub fn checkpoints(&self) -> Arc<Checkpoints> {
        self.around.checkpoints.clone()
    }

    /// Where the transport delivers what other workers send.
    pub fn receiver(&self) -> Arc<dyn Receiver> {
        self.around.links.as_ref().map_or(self.exchange.clone(), |links| links.receiver())
    }

    pub fn exchange(&self) -> &Arc<Exchange> {
        &self.exchange
    }

    /// Runs the ranks to their end. `watch` is called on the calling thread about ten times a
    /// second, and cancels the run by breaking.
    pub fn run(
        mut self,
        mut watch: impl FnMut(Progress) -> ControlFlow<()>,
    ) -> Result<Share, Error> {
        self.started = Instant::now();
        let (this, scheduler) = (&self, &*self.around.scheduler);
        self.recorders = std::thread::scope(|scope| {
            let lanes = (0..scheduler.threads()).map(|lane| scope.spawn(move || this.serve(lane)));
            let lanes: Vec<_> = lanes.collect();
            this.keeper.iter().for_each(|keeper| _ = scope.spawn(|| keeper.serve()));
            for copies in this.around.copies.iter() {
                scope.spawn(|| {
                    while !scheduler.is_finished() {
                        copies.serve(COPIES_PATIENCE);
                    }
                });
            }
            scope.spawn(|| ebbtide_ir::stock_pool(this.stored_bytes, || !scheduler.is_finished()));
            while !scheduler.await_finish(WATCH_EVERY) {
                this.tick();
                this.exchange.nudge();
                this.around.halos.iter().for_each(|halos| halos.give_way());
                this.shelves.iter().for_each(|shelves| shelves.give_way());
                if watch(this.progress()).is_break() {
                    scheduler.halt(Error::Cancelled);
                }
            }
            this.keeper.iter().for_each(|keeper| keeper.dismiss());
            lanes.into_iter().filter_map(|lane| lane.join().expect("a thread panicked")).collect()
        });
        self.finish()
    }

    fn serve(&self, lane: usize) -> Option<Recorder> {
        let scheduler = &self.around.scheduler;
        ebbtide_ir::sharing::join(scheduler.clone());
        let serve = || scheduler.serve(lane, &self.exchange, |task| self.poll(task));
        if self.profile.is_none() {
            serve();
            return None;
        }
        let share = self.tasks.len() as f64 / f64::from(self.around.plan.pieces());
        Some(Recorder::new(self.started, share, scheduler.threads()).during(serve))
    }

    /// For a simulation, instead of [`Worker::run`]: moves one rank, picked by `choice`, by at
    /// most one step, on this thread. Says whether any could move. Where there are several
    /// workers, nudge the exchange now and then, and call [`Worker::tick`].
    pub fn step(&self, choice: u64) -> bool {
        self.around.scheduler.is_stepwise.store(true, Relaxed);
        self.keeper.iter().for_each(|keeper| keeper.catch_up());
        self.around.copies.iter().for_each(|copies| copies.serve(Duration::ZERO));
        self.shelves.iter().for_each(|shelves| shelves.give_way());
        self.around.scheduler.serve_once(choice, |task| self.poll(task))
    }

    /// Tells blocks that a tenth of a second has passed.
    pub fn tick(&self) {
        self.around.counters.iter().for_each(|counters| counters.pace.tick());
        if self.around.links.is_some() {
            self.around.checkpoints.tick();
        }
    }

    /// For a simulation: the seconds that its block is taken to need for one step of a cell.
    pub fn set_cell_time(&self, seconds: f64) {
        self.around.links.iter().for_each(|links| *links.cell_s.lock() = seconds);
    }

    /// Takes the part of its cores' time that the machine's host has stolen lately.
    pub fn theft_reporter(&self) -> impl Fn(f64) + use<> {
        let links = self.around.links.as_ref().map(Arc::downgrade).unwrap_or_default();
        move |part| links.upgrade().into_iter().for_each(|links| *links.theft.lock() = part)
    }

    /// Those that its block now computes for a step, with its margins.
    pub fn cells(&self) -> u64 {
        self.around.counters[0].cells.load(Relaxed)
    }

    pub fn is_finished(&self) -> bool {
        self.around.scheduler.is_finished()
    }

    /// Tells the planner's nanoseconds for all that the plain ranks have run. Data may choose their
    /// branches and end their loops, so no plan knows that. A block counts cells, which its cuts decide.
    /// It also tells the present [`cells`](Self::cells).
    pub fn work_meter(&self) -> impl Fn() -> [u64; 2] + use<> {
        let around = Arc::downgrade(&self.around);
        move || {
            let around = around.upgrade();
            let counters = || around.iter().flat_map(|it| &it.counters);
            let work = counters().map(|it| it.work.load(Relaxed)).sum();
            [work, counters().map(|it| it.cells.load(Relaxed)).sum()]
        }
    }

    /// Tells the ends of the rows and of the columns that are its block's own just now.
    pub fn area_meter(&self) -> impl Fn() -> Option<[i32; 4]> + use<> {
        let around = Arc::downgrade(&self.around);
        move || {
            let area = around.upgrade()?.counters.first()?.area.lock().unwrap().clone();
            let (rows, columns) = (&area.rows, &area.columns);
            (!area.is_empty()).then_some([rows.start, rows.end, columns.start, columns.end])
        }
    }

    pub fn progress(&self) -> Progress {
        let counters = || self.around.counters.iter();
        let steps = counters().map(|counters| counters.steps.each_ref().map(|n| n.load(Relaxed)));
        let busy_s =
            counters().map(Counters::busy_s).sum::<f64>() + self.around.scheduler.helped_s();
        Progress { busy_s, ..self.around.plan.progress(steps.min().unwrap_or_default()) }
    }

    /// What the ranks made. A worker that has not finished counts as cancelled.
    pub fn finish(mut self) -> Result<Share, Error> {
        let mut share = Share::default();
        match self.around.scheduler.why_halted().cloned() {
            Some(Error::Model(failure)) => share.failure = Some(failure),
            // A link may close, or a cancellation come, after the last rank is done.
            _ if self.tasks.iter().all(|task| task.lock().is_complete()) => {}
            why => return Err(why.unwrap_or(Error::Cancelled)),
        }
        let (progress, total_s) = (self.progress(), self.started.elapsed().as_secs_f64());
        let mut turned = self.started;
        let keeping_share = self.keeper.as_ref().map_or(0.0, |keeper| keeper.peak_share());
        for (task, counters) in self.tasks.into_iter().zip(&self.around.counters) {
            let Task { rank, ending: Some(ending), meter, keeping_bytes, ranks, .. } =
                task.into_inner()
            else {
                continue;
            };
            if let Some(profile) = &mut self.profile {
                profile.ranks.insert(rank.0, counters.busy_s());
            }
            share.statistics.offline_steps = counters.offline_steps.load(Relaxed);
            let bytes = (meter.peak as usize + ending.message_bytes).max(ending.first_pass_bytes);
            let bytes = (bytes as f64 / ranks).round();
            let peak = &mut share.statistics.peak_rank_bytes;
            *peak = (bytes as u64 + (keeping_share * keeping_bytes as f64) as u64).max(*peak);
            share.contributions.extend(ending.contribution);
            share.symptoms.extend(ending.symptom);
            share.origins.extend(ending.origins);
            turned = turned.max(ending.times.turned.unwrap_or(turned));
        }
        // Another process gathers the result.
        ebbtide_ir::tidy_pool();
        let statistics = &mut share.statistics;
        statistics.busy_s = progress.busy_s;
        statistics.thread_s = total_s * self.around.threads as f64;
        statistics.forward_s = (turned - self.started).as_secs_f64();
        if !self.around.plan.wrt.is_empty() {
            statistics.reverse_s = total_s - statistics.forward_s;
        }
        (statistics.steps, statistics.recomputed_steps) =
            (progress.forward_steps, progress.recomputed_steps);
        let plan = &self.around.plan;
        if self.around.resume.get().is_none() {
            share.excesses.extend(Excess::of_repeats(
                plan.max_recompute,
                plan.recomputed_steps,
                statistics,
            ));
        }
        if let Some([late, index]) = self.exchange.unplanned_bytes() {
            statistics.peak_rank_bytes += index / self.around.counters.len() as u64;
            let is_over = statistics.peak_rank_bytes > plan.budget_bytes.max(plan.rank_bytes);
            share.excesses.extend((plan.has_budget && is_over).then_some(Excess::Memory));
            let taken = late + self.keeper.map_or(0, |keeper| keeper.disk_bytes());
            share
                .excesses
                .extend(self.disk_left.filter(|&left| taken > left).and(Some(Excess::Disk)));
        }
        if let Some(mut profile) = self.profile {
            (profile.turned_s, profile.ended_s) = (statistics.forward_s, total_s);
            profile.started = profile::wall_clock_at(self.started);
            profile.checkpoints = self.around.checkpoints.times();
            Recorder::gather(self.recorders, &mut profile);
            statistics.workers.push(profile);
        }
        if share.failure.is_some() && self.around.links.is_some() {
            // The other blocks may not meet it, and would wait for this one for ever.
            return Err(crate::merge(&self.around.plan, vec![share]).expect_err("it has a failure"));
        }
        Ok(share)
    }

    fn poll(&self, task: usize) -> Poll<()> {
        let (busy_ns, task) = (&self.around.counters[task].busy_ns, &mut *self.tasks[task].lock());
        let (started, outer) = (Instant::now(), task.meter.install());
        let poll = || task.future.as_mut().poll(&mut Context::from_waker(Waker::noop()));
        let polled = profile::turn(&mut task.place, || catch_unwind(AssertUnwindSafe(poll)));
        task.meter = outer.install();
        // Among several blocks, this thread only queues work and waits for it.
        if self.around.links.is_none() {
            busy_ns.store(busy_ns.load(Relaxed) + started.elapsed().as_nanos() as u64, Relaxed);
        }
        match polled {
            Ok(polled) => polled.map(|ending| task.ending = Some(ending)),
            // The other ranks would wait for this one for ever.
            Err(panic) => {
                let why = panic
                    .downcast_ref::<String>()
                    .map(String::as_str)
                    .or(panic.downcast_ref().copied());
                let why = format!(
                    "rank {} crashed: {}",
                    task.rank.0,
                    why.unwrap_or("see the worker's log")
                );
                self.around.scheduler.halt(Error::Machine(why));
                Poll::Ready(())
            }
        }
    }
}

impl Piece {
    fn rank_in_exchange(&self) -> Rank {
        self.sizes.frame.as_ref().map_or(self.rank, |_| Rank(0))
    }
}

impl Task {
    fn is_complete(&self) -> bool {
        self.ending.as_ref().is_some_and(|ending| ending.contribution.is_some())
    }
}

/// Of all that decides what a block's volumes hold, and where. Each job has its own volumes.
fn identity(plan: &Plan, piece: &Piece) -> u64 {
    let Piece { rank, fingerprint, snapshot_bytes, .. } = piece;
    let all = (crate::build(), &plan.division, &plan.phases, rank, fingerprint, snapshot_bytes);
    twox_hash::XxHash3_64::oneshot(&postcard::to_stdvec(&all).expect("a vector can grow"))
}

fn shelf_bytes(plan: &Plan, pieces: &[Piece]) -> u64 {
    pieces.iter().map(|piece| plan.shelf_bytes(piece.snapshot_bytes.iter().copied())).sum()
}

fn keeping(
    plan: &Plan,
    pieces: &[Piece],
    volume: Option<Arc<dyn Volume>>,
    disk_bytes: Option<u64>,
) -> Keeping {
    let fingerprints: Vec<_> = pieces.iter().map(|piece| piece.fingerprint).collect();
    Keeping {
        steps: plan.reversed_steps(),
        window: plan.windows.reverse,
        ranks: pieces.iter().map(|piece| piece.rank).collect(),
        memory_bytes: pieces.iter().map(|piece| piece.keeping_bytes).sum(),
        volume,
        disk_bytes,
        shelf_bytes: shelf_bytes(plan, pieces),
        identity: blake3::hash(fingerprints.as_flattened()).into(),
    }
}

/// Gives each thread a compact block of the worker's part of the graph.
fn seats(pieces: &[Piece], threads: usize) -> Vec<Seat> {
    let task = |peer: u32| pieces.binary_search_by_key(&peer, |piece| piece.rank.0).ok();
    let inner = |Piece { load, .. }: &Piece| Load {
        edges: load
            .edges
            .iter()
            .filter_map(|&(peer, bytes)| Some((task(peer)? as u32, bytes)))
            .collect(),
        ..*load
    };
    let graph = Graph { ranks: pieces.iter().map(inner).collect() };
    let homes = graph.partition(&vec![1.0; threads]);
    let seat = |((piece, inner), home): ((&Piece, &Load), usize)| Seat {
        rank: piece.rank_in_exchange(),
        home,
        feeds_other_workers: inner.edges.len() < piece.load.edges.len(),
    };
    pieces.iter().zip(&graph.ranks).zip(homes).map(seat).collect()
}
