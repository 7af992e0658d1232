//! Runs the tasks of consecutive sweeps. Each waits only for its neighbours in the sweep before.

use crate::memory::Line;
use crate::sweep::Sweep;
use crate::task::Rings;
use parking_lot::{Condvar, Mutex, MutexGuard};
use std::cmp::Reverse;
use std::collections::{BinaryHeap, VecDeque};
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::thread::JoinHandle;
use std::time::{Duration, Instant};

/// About as long as it takes to wake a thread.
const SPIN: Duration = Duration::from_micros(40);

pub type Followers = Arc<Vec<Vec<u32>>>;

struct Running {
    sweep: Arc<Sweep>,
    /// By task, how many it still waits for, or `None` once it has ended.
    awaited: Vec<Option<u32>>,
    left: usize,
    /// In the next sweep, once there is one.
    followers: Option<Followers>,
}

#[derive(Default)]
struct Board {
    /// The number of the first of `sweeps`.
    first: u64,
    sweeps: VecDeque<Running>,
    /// Sweeps and their tasks, the oldest first.
    ready: BinaryHeap<Reverse<(u64, u32)>>,
    is_awaited: bool,
    is_closed: bool,
    busy: Duration,
    ring_lines: usize,
}

impl Board {
    /// How many sweeps have ended, with all before them.
    fn ended(&self) -> u64 {
        self.first + self.sweeps.iter().take_while(|running| running.left == 0).count() as u64
    }

    fn finish(&mut self, sweep: u64, task: u32) {
        let at = (sweep - self.first) as usize;
        let running = &mut self.sweeps[at];
        (running.awaited[task as usize], running.left) = (None, running.left - 1);
        for &next in running.followers.clone().iter().flat_map(|all| &all[task as usize]) {
            let awaited = self.sweeps[at + 1].awaited[next as usize].as_mut().expect("it waits");
            *awaited -= 1;
            if *awaited == 0 {
                self.ready.push(Reverse((sweep + 1, next)));
            }
        }
    }
}

#[derive(Default)]
struct Shared {
    board: Mutex<Board>,
    changed: Condvar,
    /// Counts the same changes, for those that spin.
    changes: AtomicU64,
}

impl Shared {
    fn work_until(&self, rings: &mut Rings, is_caller: bool, is_over: impl Fn(&Board) -> bool) {
        let (mut board, mut has_spun) = (self.board.lock(), false);
        while !board.is_closed && !is_over(&board) {
            if let Some(Reverse((number, task))) = board.ready.pop() {
                self.pass_on(&board);
                let sweep = board.sweeps[(number - board.first) as usize].sweep.clone();
                let (started, peak) = (Instant::now(), rings.peak);
                let rings_used = &mut *rings;
                let run = AssertUnwindSafe(move || sweep.run(task as usize, rings_used));
                board.is_closed |= MutexGuard::unlocked(&mut board, || catch_unwind(run)).is_err();
                board.busy += if is_caller { Duration::ZERO } else { started.elapsed() };
                board.ring_lines += rings.peak - peak;
                board.finish(number, task);
                let has_ended = board.sweeps[(number - board.first) as usize].left == 0;
                if board.is_closed || has_ended && board.is_awaited && !is_caller {
                    self.changes.fetch_add(1, Relaxed);
                    self.changed.notify_all();
                }
                has_spun = false;
                continue;
            }
            board.is_awaited |= is_caller;
            if std::mem::replace(&mut has_spun, true) {
                self.changed.wait(&mut board);
                has_spun = false;
            } else {
                let (seen, started) = (self.changes.load(Relaxed), Instant::now());
                MutexGuard::unlocked(&mut board, || {
                    while self.changes.load(Relaxed) == seen && started.elapsed() < SPIN {
                        std::hint::spin_loop();
                    }
                });
            }
            board.is_awaited &= !is_caller;
        }
        self.pass_on(&board);
    }

    /// Wakes a thread for each task that is left over, as far as the next will not.
    fn pass_on(&self, board: &Board) {
        if !board.ready.is_empty() {
            self.changes.fetch_add(1, Relaxed);
            (0..board.ready.len().min(2)).for_each(|_| _ = self.changed.notify_one());
        }
    }
}

/// The caller is one of them, and works whenever it would wait.
pub struct Threads {
    shared: Arc<Shared>,
    others: Vec<JoinHandle<()>>,
    rings: Rings,
}

impl Threads {
    pub fn new(count: usize) -> Self {
        let shared = Arc::new(Shared::default());
        let start = |_| {
            let shared = shared.clone();
            std::thread::spawn(move || shared.work_until(&mut Rings::default(), false, |_| false))
        };
        Self { others: (1..count).map(start).collect(), shared, rings: Rings::default() }
    }

    pub fn count(&self) -> usize {
        self.others.len() + 1
    }

    /// `followers` are those of the last sweep's tasks.
    pub fn submit(&mut self, sweep: Sweep, followers: Followers) {
        let board = &mut *self.shared.board.lock();
        let mut awaited = vec![0; sweep.plan.tiles.len()];
        if let Some(last) = board.sweeps.back_mut() {
            let unfinished = last.awaited.iter().zip(&*followers).filter(|(x, _)| x.is_some());
            unfinished.flat_map(|(_, next)| next).for_each(|&next| awaited[next as usize] += 1);
            last.followers = Some(followers);
        }
        let number = board.first + board.sweeps.len() as u64;
        let free = (0..).zip(&awaited).filter(|(_, count)| **count == 0);
        board.ready.extend(free.map(|(task, _)| Reverse((number, task))));
        let (left, awaited) = (awaited.len(), awaited.into_iter().map(Some).collect());
        board.sweeps.push_back(Running { sweep: sweep.into(), awaited, left, followers: None });
        self.shared.pass_on(board);
    }

    /// Returns once so many sweeps have ended. They are dropped here, where their arrays were made.
    pub fn await_sweeps(&mut self, count: u64) {
        self.shared.work_until(&mut self.rings, true, |board| board.ended() >= count);
        let mut board = self.shared.board.lock();
        assert!(!board.is_closed, "a task of a block has crashed");
        let ended = board.ended();
        let count = (ended - std::mem::replace(&mut board.first, ended)) as usize;
        let _ended = Vec::from_iter(board.sweeps.drain(..count));
        drop(board);
    }

    pub fn busy(&self) -> Duration {
        self.shared.board.lock().busy
    }

    pub fn ring_bytes(&self) -> usize {
        self.shared.board.lock().ring_lines * size_of::<Line>()
    }
}

impl Drop for Threads {
    fn drop(&mut self) {
        self.shared.board.lock().is_closed = true;
        self.shared.changed.notify_all();
        self.others.drain(..).for_each(|thread| _ = thread.join());
    }
}
