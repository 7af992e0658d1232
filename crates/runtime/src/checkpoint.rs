//! Durable checkpoints: agreeing on a boundary, and handing over what each rank holds there.
//!
//! Whoever runs the workers asks each to [`propose`](Checkpoints::propose), and gives all of them
//! the latest answer to [`decide`](Checkpoints::decide). Ranks wait only between those two calls.
//! At the boundary each rank takes references to its arrays and goes on, and another thread
//! [`take`](Checkpoints::take)s them to be written. A checkpoint that has every rank can be resumed
//! from, on any placement and under any budget.

pub use ebbtide_contract::{Boundary, Part, writers_for};

use crate::hold::Hold;
use crate::rank::Saved;
use crate::scheduler::Scheduler;
use crate::{CheckpointTimes, Plan};
use ebbtide_comm::Disk;
use ebbtide_contract::Area;
use ebbtide_ir::Rank;
use parking_lot::{Condvar, Mutex};
use std::collections::{BTreeMap, VecDeque};
use std::io;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::sync::{Arc, OnceLock};
use std::task::Poll;
use std::time::{Duration, Instant};

/// The share of a worker's time that checkpoints may take.
const OVERHEAD: f64 = 0.02;
/// Whoever stores a checkpoint shares the ranks' cores, and slows them by up to a half while it
/// does. So it rests this many times as long as it worked.
const REST: u32 = 10;
/// The tenths of a second that an agreement on a boundary may take before it holds a block up.
const AGREEING_TICKS: usize = 3;
const LEAST_INTERVAL: Duration = Duration::from_secs(2);

/// One rank's share of a checkpoint. It counts against the rank's budget until it is dropped.
pub struct Checkpoint {
    pub rank: Rank,
    pub boundary: Boundary,
    /// `None` only as it is dropped.
    saved: Option<Arc<Saved>>,
    owner: Arc<Checkpoints>,
}

impl Checkpoint {
    /// Whether the worker's ranks have ended, so that writing more would only keep the result waiting.
    pub fn is_late(&self) -> bool {
        self.owner.scheduler.is_finished()
    }

    /// The cells that a block writes.
    pub fn area(&self) -> Area {
        plain_area(self.saved.as_ref().expect("it is not dropped").area())
    }

    /// Streams a part out in many small writes, so `out` should buffer.
    pub fn write(&self, part: Part, out: &mut dyn io::Write) -> io::Result<()> {
        let started = Instant::now();
        let written =
            self.saved.as_ref().expect("it is not dropped").write(part, &*self.owner.disk, out);
        let (took, round) = (started.elapsed(), &self.owner.round);
        match part {
            // The next checkpoint will not write it again, so it need not be put off for that.
            Part::Fixed => round.lock().on_fixed += took,
            Part::Moving => round.lock().cost += took / self.owner.threads,
        }
        self.owner.times.lock().writing_s += took.as_secs_f64();
        written
    }
}

impl Drop for Checkpoint {
    fn drop(&mut self) {
        // A block that is short of memory waits for this.
        self.saved = None;
        let mut round = self.owner.round.lock();
        (round.unwritten, round.ended) = (round.unwritten - 1, Instant::now());
        if round.unwritten == 0 {
            self.owner.times.lock().note(round.started);
            drop(round);
            self.owner.scheduler.wake_all();
        }
    }
}

/// A block's cells, as a cluster knows them.
pub(crate) fn plain_area(ebbtide_blocks::Area { rows, columns }: ebbtide_blocks::Area) -> Area {
    Area { rows, columns }
}

/// Where a new epoch's ranks find what an earlier one wrote. It is read from their own threads.
pub trait CheckpointSource: Send + Sync {
    /// A part comes in pieces of one size, numbered from 0. The last may be shorter, and the rest are empty.
    /// Only an error that shows [damage](ebbtide_persist::Verdict) condemns the checkpoint.
    fn read(&self, boundary: Boundary, rank: Rank, part: Part, piece: u32) -> io::Result<Vec<u8>>;
}

/// All of a job's workers must be given the same boundaries.
#[derive(Clone)]
pub struct Resume {
    pub from: Boundary,
    /// Other checkpoints. The reverse pass reads those that hold a [state](Boundary::state) as it
    /// comes to them, instead of recomputing from the start.
    pub earlier: Vec<Boundary>,
    /// For each checkpoint of a job on blocks, the [`writers_for`] this worker's.
    pub writers: BTreeMap<Boundary, Vec<Rank>>,
    pub source: Arc<dyn CheckpointSource>,
}

/// One worker's side of taking checkpoints.
pub struct Checkpoints {
    scheduler: Arc<Scheduler>,
    disk: Arc<dyn Disk>,
    /// Those of the worker, with which the writing shares its cores.
    threads: u32,
    /// For each rank, one more than the place of the greatest boundary that it has reached.
    reached: Vec<Reached>,
    /// Whether ranks must look at the round before they pass a boundary.
    is_open: AtomicBool,
    round: Mutex<Round>,
    has_ready: Condvar,
    times: Mutex<CheckpointTimes>,
    hold: OnceLock<Mutex<Hold>>,
}

#[derive(Default)]
#[repr(align(128))]
struct Reached(AtomicU64);

struct Round {
    order: Order,
    /// The ranks that have yet to reach the chosen boundary.
    coming: usize,
    /// The ranks whose shares have yet to be dropped.
    unwritten: usize,
    ready: VecDeque<(Rank, Boundary, Arc<Saved>)>,
    started: Instant,
    ended: Instant,
    /// The time that the last checkpoint took away from each thread.
    cost: Duration,
    /// For how long it wrote fixed parts.
    on_fixed: Duration,
    /// How far it had come at the last ticks, if it proposes boundaries ahead.
    marks: VecDeque<Boundary>,
    /// The stage whose fixed part is not wanted.
    stored_stage: Option<usize>,
}

#[derive(Clone, Copy)]
enum Order {
    None,
    HoldAt(Boundary),
    SaveFrom(Boundary),
}

impl Checkpoints {
    pub(crate) fn new(
        scheduler: Arc<Scheduler>,
        disk: Arc<dyn Disk>,
        ranks: usize,
        threads: usize,
    ) -> Self {
        let (order, ready, now, cost) =
            (Order::None, VecDeque::new(), Instant::now(), Duration::ZERO);
        let round = Round {
            order,
            coming: 0,
            unwritten: 0,
            ready,
            started: now,
            ended: now,
            cost,
            on_fixed: cost,
            marks: VecDeque::new(),
            stored_stage: None,
        };
        let reached = (0..ranks).map(|_| Reached::default()).collect();
        Self {
            scheduler,
            disk,
            threads: threads as u32,
            reached,
            is_open: false.into(),
            round: round.into(),
            has_ready: Condvar::new(),
            times: Mutex::default(),
            hold: OnceLock::new(),
        }
    }

    pub(crate) fn times(&self) -> CheckpointTimes {
        self.times.lock().clone()
    }

    /// Whether enough time has passed, by what the last checkpoint cost and how long it took.
    pub fn is_due(&self) -> bool {
        let round = self.round.lock();
        let rest = round
            .cost
            .div_f64(OVERHEAD)
            .max(REST * (round.ended - round.started).saturating_sub(round.on_fixed))
            .max(LEAST_INTERVAL);
        let rests = self.hold.get().map_or(1, |hold| hold.lock().rests());
        round.unwritten == 0 && round.ended.elapsed() >= rest.max(rests * LEAST_INTERVAL)
    }

    /// For tests. The ranks wait once they have done so many forward steps, or reversed ones.
    pub fn hold_at(&self, steps: [Option<u64>; 2]) {
        if self.hold.get_or_init(Mutex::default).lock().move_to(steps) {
            self.scheduler.wake_all();
        }
    }

    pub(crate) fn is_held(&self, boundary: Boundary, plan: &Plan) -> bool {
        self.hold.get().is_some_and(|hold| hold.lock().stops(boundary, plan))
    }

    /// The first that no rank has reached.
    pub fn next_boundary(&self) -> Boundary {
        Boundary::at_place(self.reached.iter().map(|it| it.0.load(SeqCst)).fold(0, u64::max))
    }

    /// The last that every rank has reached.
    pub fn last_boundary(&self) -> Boundary {
        let next = self.reached.iter().map(|it| it.0.load(SeqCst)).min();
        Boundary::at_place(next.unwrap_or(0).saturating_sub(1))
    }

    /// Says that a stage's fixed part will not be written. All workers must say so before one decision.
    pub fn spare_fixed_part(&self, stage: Option<usize>) {
        self.round.lock().stored_stage = stage;
    }

    pub(crate) fn has_fixed_part(&self, stage: usize) -> bool {
        self.round.lock().stored_stage != Some(stage)
    }

    /// From now on it proposes the boundary that it will soon have come to.
    pub(crate) fn tick(&self) {
        let marks = &mut self.round.lock().marks;
        marks.extend(Some(self.next_boundary()).filter(|&next| next > Boundary(0)));
        marks.drain(..marks.len().saturating_sub(AGREEING_TICKS));
    }

    /// A boundary that this worker can still save. Its ranks stop there until
    /// [`decide`](Self::decide). `None` while the last checkpoint is under way, since the budget
    /// has room for only one.
    pub fn propose(&self) -> Option<Boundary> {
        let mut round = self.round.lock();
        if round.unwritten > 0 {
            return None;
        }
        // A rank notes its boundary and then reads the flag, so it is seen here or it sees this.
        self.is_open.store(true, SeqCst);
        let next = self.next_boundary();
        // In reverse, the queue is deep enough to last while its caller is held.
        let mark = round.marks.front().filter(|_| !next.is_reverse());
        let ahead = mark.map(|mark| Boundary::forward(2 * next.step() - mark.step()));
        // One that has stood still would name the boundary that it has just passed.
        let earliest = ahead.map_or(next, |ahead| ahead.max(next));
        (round.order, round.started) = (Order::HoldAt(earliest), Instant::now());
        Some(earliest)
    }

    /// Lets the ranks go on, to save the first boundary that is not before the given one. That
    /// must be no earlier than any worker's proposal. `None` calls the checkpoint off.
    pub fn decide(&self, from: Option<Boundary>) {
        let mut round = self.round.lock();
        let Order::HoldAt(proposed) = round.order else { return };
        assert!(from.is_none_or(|from| from >= proposed), "some rank has passed that boundary");
        round.order = from.map_or(Order::None, Order::SaveFrom);
        let ranks = if from.is_some() { self.reached.len() } else { 0 };
        (round.coming, round.unwritten, round.cost) = (ranks, ranks, round.started.elapsed());
        round.on_fixed = Duration::ZERO;
        self.times.lock().agreeing_s += round.cost.as_secs_f64();
        self.is_open.store(from.is_some(), SeqCst);
        drop(round);
        if let Some((hold, from)) = self.hold.get().zip(from) {
            hold.lock().note_checkpoint(from);
        }
        self.scheduler.wake_all();
    }

    /// The next rank's share, if one is ready within the time. A rank that fails a check before
    /// the boundary gives none, and a job may end before its ranks give any.
    pub fn take(self: &Arc<Self>, within: Duration) -> Option<Checkpoint> {
        let mut round = self.round.lock();
        self.has_ready.wait_while_for(&mut round, |round| round.ready.is_empty(), within);
        let (rank, boundary, saved) = round.ready.pop_front()?;
        Some(Checkpoint { rank, boundary, saved: Some(saved), owner: self.clone() })
    }

    /// Whether a rank must save the boundary that it has reached, given the last one that it saved.
    pub(crate) fn ask(
        &self,
        task: usize,
        boundary: Boundary,
        saved: Option<Boundary>,
    ) -> Poll<bool> {
        // The repeats before one reversed step may go back to earlier states.
        self.reached[task].0.fetch_max(boundary.place() + 1, SeqCst);
        if !self.is_open.load(SeqCst) {
            return Poll::Ready(false);
        }
        let mut round = self.round.lock();
        match round.order {
            Order::HoldAt(at) if boundary >= at => Poll::Pending,
            Order::SaveFrom(from) if boundary >= from && saved < Some(from) => {
                // The way here may have been a long recomputation, which is no cost of saving.
                if round.coming == self.reached.len() {
                    round.started = Instant::now();
                }
                round.coming -= 1;
                self.is_open.store(round.coming > 0, SeqCst);
                Poll::Ready(true)
            }
            _ => Poll::Ready(false),
        }
    }

    pub(crate) fn hand_over(&self, rank: Rank, boundary: Boundary, saved: Arc<Saved>) {
        self.round.lock().ready.push_back((rank, boundary, saved));
        self.has_ready.notify_one();
    }
}
