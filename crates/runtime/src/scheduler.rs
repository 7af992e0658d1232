//! Decides which rank each thread runs next.
//!
//! Every rank has a home thread, whose queue it joins when it is woken. A thread takes the rank
//! that was woken last, because that one's neighbour has only just run, but first any that feed
//! other workers, and last any that have given way. A thread with nothing to do borrows from a busy
//! one, then spins, then sleeps. Meanwhile it does shares of the others' large operations.

use crate::profile::{self, Slice};
use crate::{Error, ModelFailure};
use ebbtide_blocks::Inbox;
use ebbtide_comm::{Exchange, Halt, Host};
use ebbtide_ir::Rank;
use ebbtide_ir::sharing::{Chore, Crew};
use parking_lot::{Condvar, Mutex};
use std::collections::VecDeque;
use std::future::poll_fn;
use std::sync::OnceLock;
use std::sync::atomic::Ordering::{Relaxed, SeqCst};
use std::sync::atomic::{AtomicBool, AtomicU8, AtomicU64, AtomicUsize};
use std::task::Poll;
use std::thread::{self, Thread};
use std::time::{Duration, Instant};

/// About what going to sleep and being woken would cost.
const SPIN: Duration = Duration::from_micros(200);
/// A thread that yields for this long has lost its core to other work for whole time slices.
const LOST_CORE: Duration = Duration::from_millis(2);
/// For so many times that loss it then sleeps at once, since one that is woken goes first.
const PENALTY: u32 = 20;

/// A task is waiting when neither is set. It is in a queue when only `WOKEN` is.
const WOKEN: u8 = 1;
const RUNNING: u8 = 2;
/// It goes behind all the others when it is next queued.
const GIVES_WAY: u8 = 4;

/// The urgent tasks, the others, and those that have given way. Each is in the order of waking.
type Queues = [VecDeque<usize>; 3];

/// Where one of the worker's ranks runs. Tasks are numbered in rank order.
pub struct Seat {
    pub rank: Rank,
    pub home: usize,
    pub feeds_other_workers: bool,
}

#[derive(Default)]
#[repr(align(128))]
struct Lane {
    queues: Mutex<Queues>,
    queued: AtomicUsize,
    is_busy: AtomicBool,
    is_asleep: AtomicBool,
    is_recruited: AtomicBool,
    chore: Mutex<Option<(Chore, Option<Slice>)>>,
    helped_ns: AtomicU64,
    thread: OnceLock<Thread>,
    spins_from: Mutex<Option<Instant>>,
}

#[repr(align(128))]
struct Apart<T>(T);

pub struct Scheduler {
    seats: Vec<Seat>,
    states: Vec<Apart<AtomicU8>>,
    lanes: Vec<Lane>,
    spinning: Apart<AtomicUsize>,
    sleeping: Apart<AtomicUsize>,
    /// The threads that are running tasks. The last to stop flushes what they have all sent.
    working: Apart<AtomicUsize>,
    unfinished: AtomicUsize,
    finished: (Mutex<()>, Condvar),
    halt: OnceLock<Error>,
    /// Whether ranks pause before every step, for a simulation to act in between.
    pub is_stepwise: AtomicBool,
    /// A block among others waits there, and not here.
    pub inbox: Inbox,
}

impl Scheduler {
    pub fn new(seats: Vec<Seat>, threads: usize) -> Self {
        let scheduler = Self {
            states: seats.iter().map(|_| Apart(AtomicU8::new(0))).collect(),
            lanes: (0..threads).map(|_| Lane::default()).collect(),
            spinning: Apart(0.into()),
            sleeping: Apart(0.into()),
            working: Apart(0.into()),
            unfinished: seats.len().into(),
            finished: Default::default(),
            halt: OnceLock::new(),
            is_stepwise: false.into(),
            inbox: Inbox::default(),
            seats,
        };
        scheduler.wake_all();
        scheduler
    }

    pub fn threads(&self) -> usize {
        self.lanes.len()
    }

    /// The time that threads have spent on shares of each other's operations.
    pub fn helped_s(&self) -> f64 {
        self.lanes.iter().map(|lane| lane.helped_ns.load(Relaxed) as f64 * 1e-9).sum()
    }

    /// Stops every rank. Only the first reason counts.
    pub fn halt(&self, why: Error) {
        if self.halt.set(why).is_ok() {
            self.inbox.halt();
            self.wake_all();
        }
    }

    #[inline]
    pub fn is_halted(&self) -> bool {
        self.why_halted().is_some()
    }

    #[inline]
    pub fn why_halted(&self) -> Option<&Error> {
        self.halt.get()
    }

    pub fn is_finished(&self) -> bool {
        self.unfinished.load(SeqCst) == 0
    }

    /// Says whether every task ended within the time.
    pub fn await_finish(&self, time: Duration) -> bool {
        let (lock, signal) = &self.finished;
        signal.wait_while_for(&mut lock.lock(), |()| !self.is_finished(), time);
        self.is_finished()
    }

    pub fn is_stepwise(&self) -> bool {
        self.is_stepwise.load(Relaxed)
    }

    pub async fn offer_pause(&self, task: usize) {
        if self.is_stepwise() {
            self.pause(task, WOKEN).await;
        }
    }

    /// Lets the tasks go first that others may be waiting for.
    pub async fn give_way(&self, task: usize) {
        self.pause(task, WOKEN | GIVES_WAY).await;
    }

    async fn pause(&self, task: usize, state: u8) {
        let mut pauses = true;
        poll_fn(|_| match std::mem::take(&mut pauses) {
            true => {
                self.states[task].0.fetch_or(state, SeqCst);
                Poll::Pending
            }
            false => Poll::Ready(()),
        })
        .await;
    }

    pub fn wake_all(&self) {
        (0..self.seats.len()).for_each(|task| self.wake_task(task));
    }

    /// One thread's work, until every task has ended.
    pub fn serve(&self, lane: usize, exchange: &Exchange, mut poll: impl FnMut(usize) -> Poll<()>) {
        let own = &self.lanes[lane];
        own.thread.get_or_init(thread::current);
        while let Some(task) = self.find(lane).or_else(|| self.await_work(lane, exchange)) {
            if !own.is_busy.load(Relaxed) {
                own.is_busy.store(true, SeqCst);
                self.working.0.fetch_add(1, SeqCst);
            }
            if own.queued.load(SeqCst) > 0 {
                self.call_for_help();
            }
            self.run(task, &mut poll);
            exchange.flush();
        }
    }

    /// Runs one of the tasks that can move, chosen by `choice`. Says whether there was one.
    pub fn serve_once(&self, choice: u64, mut poll: impl FnMut(usize) -> Poll<()>) -> bool {
        let mut index = self.lanes.iter().map(|lane| lane.queued.load(SeqCst) as u64).sum();
        index = choice.checked_rem(index).unwrap_or(0);
        let chosen = self.lanes.iter().flat_map(|lane| [(lane, 0), (lane, 1), (lane, 2)]).find_map(
            |(lane, class)| {
                lane.take(|queues| {
                    let task = queues[class].remove(index as usize);
                    index = index.saturating_sub(queues[class].len() as u64);
                    task
                })
            },
        );
        chosen.map(|task| self.run(task, &mut poll)).is_some()
    }

    fn run(&self, task: usize, poll: &mut impl FnMut(usize) -> Poll<()>) {
        let state = &self.states[task].0;
        state.swap(RUNNING, SeqCst);
        if poll(task).is_pending() {
            if state.fetch_and(!RUNNING, SeqCst) & WOKEN != 0 {
                self.enqueue(task);
            }
        } else if self.unfinished.fetch_sub(1, SeqCst) == 1 {
            // An ended task stays marked as running, so nothing queues it again.
            self.lanes.iter().for_each(|lane| _ = self.rouse(lane));
            let _held = self.finished.0.lock();
            self.finished.1.notify_all();
        }
    }

    fn wake_task(&self, task: usize) {
        if self.states[task].0.fetch_or(WOKEN, SeqCst) == 0 {
            self.enqueue(task);
        }
    }

    fn enqueue(&self, task: usize) {
        let seat = &self.seats[task];
        let lane = &self.lanes[seat.home];
        let gives_way = self.states[task].0.load(SeqCst) & GIVES_WAY != 0;
        let mut queues = lane.queues.lock();
        queues[if gives_way { 2 } else { usize::from(!seat.feeds_other_workers) }].push_back(task);
        lane.queued.fetch_add(1, SeqCst);
        drop(queues);
        if !self.rouse(lane) && lane.is_busy.load(SeqCst) {
            self.call_for_help();
        }
    }

    /// A task is waiting behind another, so some thread should be looking for work.
    fn call_for_help(&self) {
        if self.sleeping.0.load(SeqCst) > 0 && self.spinning.0.load(SeqCst) == 0 {
            self.lanes.iter().any(|lane| self.rouse(lane));
        }
    }

    /// Wakes a lane's thread if it sleeps, and counts it as spinning from now on.
    fn rouse(&self, lane: &Lane) -> bool {
        let slept = lane.is_asleep.load(SeqCst) && lane.is_asleep.swap(false, SeqCst);
        if slept {
            self.spinning.0.fetch_add(1, SeqCst);
            self.sleeping.0.fetch_sub(1, SeqCst);
            lane.thread.get().expect("a sleeping thread has started").unpark();
        }
        slept
    }

    fn find(&self, lane: usize) -> Option<usize> {
        self.lanes[lane].take(|[urgent, rest, last]| {
            urgent.pop_front().or_else(|| rest.pop_back()).or_else(|| last.pop_front())
        })
    }

    /// Takes the task that has waited longest behind another, from the nearest thread.
    fn borrow(&self, lane: usize) -> Option<usize> {
        let others = self.lanes[lane + 1..].iter().chain(&self.lanes[..lane]);
        let mut busy = others.filter(|other| other.is_busy.load(Relaxed));
        busy.find_map(|other| other.take(|queues| queues.iter_mut().find_map(VecDeque::pop_front)))
    }

    fn await_work(&self, lane: usize, exchange: &Exchange) -> Option<usize> {
        let own = &self.lanes[lane];
        if own.is_busy.swap(false, SeqCst) {
            self.working.0.fetch_sub(1, SeqCst);
        }
        self.spinning.0.fetch_add(1, SeqCst);
        let mut since = Instant::now();
        let found = loop {
            exchange.flush();
            let found = self.find(lane).or_else(|| self.borrow(lane));
            if found.is_some() || self.is_finished() {
                break found;
            }
            if own.do_chore() {
                since = Instant::now();
            }
            let now = Instant::now();
            if now - since < SPIN && *own.spins_from.lock() <= Some(now) {
                // Where threads outnumber cores, this hands the core to one that has work.
                thread::yield_now();
                let lost = now.elapsed();
                if lost > LOST_CORE {
                    *own.spins_from.lock() =
                        Some(now + (lost * PENALTY).min(Duration::from_secs(1)));
                }
                continue;
            }
            self.spinning.0.fetch_sub(1, SeqCst);
            self.sleeping.0.fetch_add(1, SeqCst);
            own.is_asleep.store(true, SeqCst);
            if own.queued.load(SeqCst) > 0 || own.is_recruited.load(SeqCst) || self.is_finished() {
                self.rouse(own);
            }
            while own.is_asleep.load(SeqCst) {
                thread::park();
            }
            since = Instant::now();
        };
        self.spinning.0.fetch_sub(1, SeqCst);
        found
    }
}

impl Crew for Scheduler {
    /// The threads that run ranks get equal parts of the rest.
    fn recruit(&self, most: usize) -> Vec<usize> {
        let fair = self.lanes.len() / self.working.0.load(Relaxed).clamp(1, self.lanes.len()) - 1;
        let is_won = |&lane: &usize| {
            let Lane { is_busy, queued, is_recruited, .. } = &self.lanes[lane];
            !is_busy.load(Relaxed) && queued.load(Relaxed) == 0 && !is_recruited.swap(true, SeqCst)
        };
        (0..self.lanes.len()).filter(is_won).take(most.min(fair)).collect()
    }

    fn hand(&self, lane: usize, chore: Chore) {
        *self.lanes[lane].chore.lock() = Some((chore, profile::doing()));
        self.rouse(&self.lanes[lane]);
    }

    fn dismiss(&self, lane: usize) {
        self.lanes[lane].is_recruited.store(false, SeqCst);
    }
}

impl Lane {
    /// Says whether it had one.
    fn do_chore(&self) -> bool {
        let chore = self.is_recruited.load(Relaxed).then(|| self.chore.lock().take());
        let Some((chore, with)) = chore.flatten() else { return false };
        let began = Instant::now();
        profile::help(with, || chore.perform());
        self.helped_ns.fetch_add(began.elapsed().as_nanos() as u64, Relaxed);
        true
    }

    fn take(&self, pop: impl FnOnce(&mut Queues) -> Option<usize>) -> Option<usize> {
        if self.queued.load(SeqCst) == 0 {
            return None;
        }
        let mut queues = self.queues.lock();
        pop(&mut queues).inspect(|_| _ = self.queued.fetch_sub(1, SeqCst))
    }
}

impl Host for Scheduler {
    fn wake(&self, rank: Rank) {
        let task = self.seats.binary_search_by_key(&rank, |seat| seat.rank);
        self.wake_task(task.expect("the rank is in this worker"));
    }

    fn will_flush(&self) -> bool {
        self.working.0.load(SeqCst) > 0
    }

    fn halt(&self, halt: Halt) {
        self.halt(match halt {
            // More memory would have held them, so the model is not to blame.
            Halt::Model(error) if matches!(*error, ebbtide_comm::Error::Backlog { .. }) => {
                Error::Backlog(error.to_string())
            }
            Halt::Model(error) => {
                let place = error.place();
                let (message, site) = (error.to_string(), Some(place.line));
                ModelFailure { message, rank: place.rank, step: place.step, site }.into()
            }
            Halt::Failed(reason) => postcard::from_bytes(&reason).map_or_else(
                |error| Error::Machine(format!("another worker's failure is unreadable: {error}")),
                Error::Model,
            ),
            Halt::Fault(ebbtide_comm::Fault::Link { peer, cause }) => {
                Error::Link { peer: peer.0, cause }
            }
            Halt::Fault(fault @ ebbtide_comm::Fault::Full(_)) => Error::Full(fault.to_string()),
            Halt::Fault(fault) => Error::Machine(fault.to_string()),
        });
    }
}
