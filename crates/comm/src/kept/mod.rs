//! Keeping what came from other workers in the first pass, so that a repeated step need not wait
//! for it again.
//!
//! Steps are kept in *blocks*. A worker holds a block whole or not at all, and once the first pass
//! is over every worker learns which the others hold. A repeated step sends nothing to a worker that
//! holds its block. If all of them do, the step is *offline*: no other worker hears of it.
//!
//! Ranks pack and unpack their own parts of a step, and leave the disk to the worker's [`Keeper`].
//! A part is packed as its difference from those before it, back to the start of a short *run*.

mod clerk;
mod log;

use crate::compression::DEPTH;
use crate::{Host, Volume, lock};
use bytes::Bytes;
use clerk::Clerk;
use ebbtide_ir::Rank;
use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, Condvar, Mutex, OnceLock};
use std::task::Poll;

/// A set of blocks fits in two totals of a sum.
pub(crate) const BLOCKS: usize = 96;
/// Lets a model with small messages go on for a while as the disk hesitates.
const LEAST_STEP_BYTES: usize = 4 << 10;

/// A longer run packs better, but has more steps to read before one in its middle.
const RUN_STEPS: u64 = 32;

/// One bit for each block.
pub(crate) type Blocks = u128;
/// The stretches of steps that a reversal will repeat, in its order.
pub type Repeats = Box<dyn Iterator<Item = Range<u64>> + Send>;

/// All of a job's workers must have the same `steps` and `window`.
pub struct Keeping {
    /// The steps that may be repeated lie within these.
    pub steps: Range<u64>,
    /// That of the reverse pass.
    pub window: u32,
    /// This worker's ranks, in order.
    pub ranks: Vec<Rank>,
    /// The sum of their [`Keeping::rank_bytes`].
    pub memory_bytes: usize,
    /// With `None` this worker keeps nothing, and the others send to it.
    pub volume: Option<Arc<dyn Volume>>,
    /// With `None`, half of what the disk has free.
    pub disk_bytes: Option<u64>,
    /// What snapshots take of that, or of the room that a job has by default.
    pub shelf_bytes: u64,
    /// Of the ranks' programs. What the volume holds under the same is used again.
    pub identity: [u8; 32],
}

impl Keeping {
    /// The memory for a rank that receives at most `step_bytes` in a step. Each step that is read
    /// ahead holds a page, of up to a step and a half, and the messages of the ranks that have begun
    /// it. In the first pass, the same memory holds what is on its way to the disk. The last few
    /// steps are held besides, to pack or unpack the next.
    pub fn rank_bytes(window: u32, step_bytes: f64) -> f64 {
        Self::steps_held(window) as f64 * step_bytes.max(LEAST_STEP_BYTES as f64)
    }

    /// How many steps are read ahead of the worker's slowest rank.
    fn depth(window: u32) -> usize {
        (window as usize / 2).max(2)
    }

    fn steps_held(window: u32) -> usize {
        3 * (Self::depth(window) + 1) + DEPTH
    }

    fn step_bytes(&self) -> usize {
        self.memory_bytes / Self::steps_held(self.window)
    }

    /// For the parts that await the clerk, which holds a step and a page besides.
    fn room(&self) -> usize {
        self.memory_bytes - (3 + DEPTH) * self.step_bytes()
    }

    /// What the ranks together may hold to pack with.
    pub(crate) fn history_bytes(&self) -> usize {
        DEPTH * self.step_bytes()
    }

    /// The first step of a step's run. No run is in two blocks.
    pub(crate) fn run_start(&self, step: u64) -> u64 {
        step - (step - self.steps.start) % self.block_steps() % RUN_STEPS
    }

    /// The first step that must be unpacked for this one, if the last was the one before `next`.
    pub(crate) fn lead_in(&self, next: u64, step: u64) -> u64 {
        if next <= step { next.max(self.run_start(step)) } else { self.run_start(step) }
    }

    fn block_steps(&self) -> u64 {
        (self.steps.end - self.steps.start).div_ceil(BLOCKS as u64)
    }

    pub(crate) fn block(&self, step: u64) -> Option<usize> {
        self.steps
            .contains(&step)
            .then(|| ((step - self.steps.start) / self.block_steps()) as usize)
    }
}

pub struct Keeper {
    pub(crate) keeping: Keeping,
    host: Arc<dyn Host>,
    /// Whether each block may yet be written whole. It changes under the lock of `desk`.
    wanted: [AtomicBool; BLOCKS],
    desk: Mutex<Desk>,
    has_work: Condvar,
    clerk: Mutex<Clerk>,
    /// The blocks that each worker holds, and those that all do.
    pub(crate) holders: OnceLock<(Vec<Blocks>, Blocks)>,
}

/// What ranks and the clerk leave for each other.
#[derive(Default)]
struct Desk {
    /// By step: how many ranks have given their part, and the parts.
    unwritten: BTreeMap<u64, (usize, Vec<Vec<u8>>)>,
    /// How many ranks have given all that they will.
    closed: usize,
    /// The blocks that this worker holds, once all is written.
    held: Option<Blocks>,
    foreseen: usize,
    repeats: VecDeque<Repeats>,
    ready: VecDeque<Ready>,
    /// How many steps every rank has taken its part of.
    released: usize,
    waiting: Vec<Rank>,
    is_called: bool,
    is_dismissed: bool,
    bytes: usize,
    peak_bytes: usize,
}

/// A step that has been read.
struct Ready {
    step: u64,
    /// None for a step outside the loops.
    parts: Vec<Bytes>,
    untaken: usize,
    page_bytes: usize,
}

impl Desk {
    fn charge(&mut self, bytes: usize) {
        self.bytes += bytes;
        self.peak_bytes = self.peak_bytes.max(self.bytes);
    }
}

impl Keeper {
    pub fn new(keeping: Keeping, host: Arc<dyn Host>) -> Arc<Self> {
        let clerk = Clerk::new(&keeping);
        Arc::new(Self {
            wanted: std::array::from_fn(|block| clerk.lacks(block).into()),
            keeping,
            host,
            desk: Mutex::default(),
            has_work: Condvar::new(),
            clerk: clerk.into(),
            holders: OnceLock::new(),
        })
    }

    /// The most of its memory that has been in use, from 0 to 1.
    pub fn peak_share(&self) -> f64 {
        let bytes = lock(&self.desk).peak_bytes + self.keeping.history_bytes();
        bytes as f64 / self.keeping.memory_bytes as f64
    }

    /// What its payloads take of the disk.
    pub fn disk_bytes(&self) -> u64 {
        lock(&self.clerk).log.as_ref().map_or(0, log::Log::disk_bytes)
    }

    pub(crate) fn wants(&self, step: u64) -> bool {
        self.keeping.block(step).is_some_and(|block| self.wanted[block].load(Relaxed))
    }

    /// Notes where the first pass starts, which after a resume may be within a block.
    pub(crate) fn start_at(&self, step: u64) {
        let block = self.keeping.block(step);
        if block == step.checked_sub(1).and_then(|before| self.keeping.block(before)) {
            self.give_up(&mut lock(&self.desk), |other| Some(other) == block);
        }
    }

    /// Whether a part of this step would find plenty of room, or help to make some.
    pub(crate) fn is_ready_for(&self, step: u64) -> bool {
        let desk = lock(&self.desk);
        let is_oldest = desk.unwritten.first_key_value().is_some_and(|(first, _)| step <= *first);
        is_oldest || desk.bytes <= self.keeping.room() / 2
    }

    /// Takes a rank's part of a step. A disk that falls behind loses the block, and holds up no rank.
    pub(crate) fn put(&self, seat: usize, step: u64, part: Vec<u8>) {
        let mut desk = lock(&self.desk);
        if desk.bytes + part.capacity() > self.keeping.room() {
            self.give_up(&mut desk, |block| Some(block) == self.keeping.block(step));
        }
        self.take_in(&mut desk, seat, step, part);
        desk.peak_bytes = desk.peak_bytes.max(desk.bytes);
    }

    /// Does without the block of a step.
    pub(crate) fn lose(&self, step: u64) {
        self.give_up(&mut lock(&self.desk), |block| Some(block) == self.keeping.block(step));
    }

    /// Takes a rank's last parts. They count as its own memory, since it will have no others to hold.
    pub(crate) fn close(&self, seat: usize, parts: Vec<(u64, Vec<u8>)>) {
        let mut desk = lock(&self.desk);
        parts.into_iter().for_each(|(step, part)| self.take_in(&mut desk, seat, step, part));
        desk.closed += 1;
        self.call(&mut desk);
    }

    fn take_in(&self, desk: &mut Desk, seat: usize, step: u64, part: Vec<u8>) {
        if !self.wants(step) {
            return;
        }
        desk.bytes += part.capacity();
        let ranks = self.keeping.ranks.len();
        let (given, parts) = desk.unwritten.entry(step).or_insert_with(|| (0, vec![vec![]; ranks]));
        (parts[seat], *given) = (part, *given + 1);
        if *given == ranks {
            self.call(desk);
        }
    }

    /// The blocks that this worker holds. It is pending until all its ranks have closed.
    pub(crate) fn held(&self, rank: Rank) -> Poll<Blocks> {
        let mut desk = lock(&self.desk);
        desk.held.map(Poll::Ready).unwrap_or_else(|| {
            desk.waiting.push(rank);
            Poll::Pending
        })
    }

    /// Learns the repeats of the job's `nth` reversal, from whichever rank comes to it first.
    pub(crate) fn foresee(&self, nth: usize, repeats: impl FnOnce() -> Repeats) {
        let mut desk = lock(&self.desk);
        if desk.foreseen == nth {
            desk.foreseen += 1;
            desk.repeats.push_back(repeats());
            self.call(&mut desk);
        }
    }

    /// A rank's part of the `nth` step that is read from this worker's blocks. Only a few steps
    /// are read ahead, so this is also what keeps the ranks together while they are offline.
    pub(crate) fn take(&self, seat: usize, nth: usize, step: u64) -> Poll<Bytes> {
        let desk = &mut *lock(&self.desk);
        let Some(ready) = desk.ready.get_mut(nth - desk.released) else {
            desk.waiting.push(self.keeping.ranks[seat]);
            return Poll::Pending;
        };
        assert_eq!(ready.step, step, "steps are repeated in the order that was foreseen");
        ready.untaken -= 1;
        let part = ready.parts.get_mut(seat).map(std::mem::take).unwrap_or_default();
        if let Some(taken) = desk.ready.pop_front_if(|ready| ready.untaken == 0) {
            (desk.released, desk.bytes) = (desk.released + 1, desk.bytes - taken.page_bytes);
            self.call(desk);
        }
        Poll::Ready(part)
    }

    fn give_up(&self, desk: &mut Desk, is_lost: impl Fn(usize) -> bool) {
        (0..BLOCKS).filter(|&b| is_lost(b)).for_each(|b| self.wanted[b].store(false, Relaxed));
        for (_, (_, parts)) in desk.unwritten.extract_if(.., |&step, _| !self.wants(step)) {
            desk.bytes -= parts.iter().map(Vec::capacity).sum::<usize>();
        }
    }

    fn call(&self, desk: &mut Desk) {
        if !std::mem::replace(&mut desk.is_called, true) {
            self.has_work.notify_one();
        }
    }
}
