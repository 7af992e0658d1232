//! Runs the jobs that the board has ready.

use crate::board::{Board, Errand, Job, Urgency};
use crate::post::{COLLECTED, Label, ROUND};
use crate::shuffle::Shuffle;
use crate::sweep::Sweep;
use crate::{Fault, Inbox, Peers, Post, Span};
use parking_lot::{Condvar, Mutex, MutexGuard};
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU8, AtomicU64, Ordering::Relaxed};
use std::thread::JoinHandle;
use std::time::{Duration, Instant};

/// That of the threads which run jobs, beside the caller.
pub const THREAD_NAME: &str = "lanes";
/// About as long as it takes to wake a thread.
const SPIN: Duration = Duration::from_micros(40);

#[derive(Default)]
struct State {
    board: Board,
    fault: Option<Fault>,
    has_crashed: bool,
    /// Whether a caller that works is waiting for either news or a job.
    is_awaited: bool,
    /// The threads that have no job.
    idle: usize,
    busy: Duration,
    spans: Option<Vec<Span>>,
}

/// What threads look at without the lock, which guards every change.
#[derive(Default)]
#[repr(align(64))]
struct Signals {
    /// Whether a batch has ended, or a round's message come, since the caller last looked.
    has_news: AtomicBool,
    /// A bit for each urgency that should give way to a job that no idle thread will take.
    yielding: AtomicU8,
    /// Counts the times that `changed` was notified, for those that spin.
    changes: AtomicU64,
}

#[derive(Default)]
pub struct Shared {
    state: Mutex<State>,
    changed: Condvar,
    /// For a caller that does not work.
    news: Condvar,
    signals: Signals,
}

impl Shared {
    pub fn deliver(&self, label: Label, message: Vec<u8>) {
        let state = &mut *self.state.lock();
        if state.board.deliver(label, message) {
            self.pass_on(state);
        } else if matches!(label.part, ROUND | COLLECTED) {
            self.tell(state);
        }
    }

    pub fn fail(&self, fault: Fault) {
        self.stop(&mut self.state.lock(), fault);
    }

    fn stop(&self, state: &mut State, fault: Fault) {
        state.fault.get_or_insert(fault);
        self.pass_on(state);
        self.changed.notify_all();
        self.tell(state);
    }

    fn tell(&self, state: &mut State) {
        self.signals.has_news.store(true, Relaxed);
        self.news.notify_one();
        if state.is_awaited {
            self.signals.changes.fetch_add(1, Relaxed);
            self.changed.notify_all();
        }
    }

    /// The caller is thread 0.
    fn is_called_away(&self, thread: usize) -> bool {
        thread == 0 && self.signals.has_news.load(Relaxed)
    }

    /// The caller works until there is news, and the others until the end.
    fn work(&self, thread: usize, post: Option<&dyn Post>) {
        let (mut state, mut has_spun, mut last) = (self.state.lock(), false, None);
        while state.fault.is_none() && !self.is_called_away(thread) {
            if let Some(job) = state.board.take(thread, last) {
                last = Some(job.rank()).filter(|rank| rank.0 != Urgency::Border).or(last);
                self.pass_on(&state);
                self.attend(&mut state, thread, job);
                has_spun = false;
            } else if let Some(post) = post {
                MutexGuard::unlocked(&mut state, || post.idle());
            } else {
                self.rest(&mut state, thread, has_spun);
                has_spun = !has_spun;
            }
        }
        self.pass_on(&state);
    }

    fn attend(&self, state: &mut MutexGuard<State>, thread: usize, mut job: Box<Job>) {
        let started = Instant::now();
        let turns = state.board.shuffle.as_mut().map_or(i32::MAX, Shuffle::turns);
        let run = AssertUnwindSafe(|| self.run(thread, &mut job, turns));
        let outcome = MutexGuard::unlocked(state, || catch_unwind(run));
        let took = started.elapsed();
        job.progress.charge(took);
        state.busy += if thread == 0 { Duration::ZERO } else { took };
        if let Some(spans) = &mut state.spans {
            let (is_reverse, kernels) = match &job.errand {
                Errand::Lane(lane) => (lane.sweep.is_reverse, lane.sweep.plan.kernels.clone()),
                Errand::Patch(it, ..) | Errand::Keep(it, _) => (it.is_reverse(), Arc::default()),
                Errand::Chore(..) | Errand::Parcel(..) => (false, Arc::default()),
                Errand::Copy(it) => (it.is_reverse, Arc::default()),
            };
            let (time, is_reverse) = (started..Instant::now(), Some(is_reverse));
            spans.push(Span { thread, time, is_reverse, kernels });
        }
        match outcome {
            Ok(Ok(())) if state.board.give_back(thread, job) => self.tell(state),
            Ok(Ok(())) => {}
            Ok(Err(fault)) => self.stop(state, fault),
            Err(_) => {
                state.has_crashed = true;
                self.stop(state, Fault::Halted);
            }
        }
    }

    /// Takes a job as far as it can go within so many turns, or until the thread is wanted elsewhere.
    fn run(&self, thread: usize, job: &mut Job, turns: i32) -> Result<(), Fault> {
        match &mut job.errand {
            Errand::Patch(exchange, patch, message) => exchange.cross(*patch, message.take())?,
            Errand::Keep(exchange, _) => exchange.keep(),
            Errand::Chore(chore, _) => chore.run()?,
            Errand::Parcel(parcel, _, message) => parcel.run(message.take())?,
            Errand::Copy(staying) => staying.copy(),
            Errand::Lane(_) => {
                self.follow(thread, job, job.turn.saturating_add(turns));
                return Ok(());
            }
        }
        job.turn = job.end;
        Ok(())
    }

    fn follow(&self, thread: usize, job: &mut Job, pause: i32) {
        let (urgency, mut limit) = (job.rank().0, job.limit());
        while job.turn < limit.min(pause) {
            let Errand::Lane(lane) = &mut job.errand else { unreachable!("it has turns") };
            let until = limit.min(job.turn + lane.sweep.tiling.quantum);
            let done = match lane.advance(until) {
                Ok(done) => done,
                Err(turn) => return job.turn = turn,
            };
            job.turn = until;
            if until < job.end && job.progress.publish(done) {
                let state = &mut *self.state.lock();
                state.board.wake(&job.progress);
                self.pass_on(state);
            }
            let yields = self.signals.yielding.load(Relaxed) >> urgency as u8 & 1 == 1;
            if yields || self.is_called_away(thread) {
                return;
            }
            limit = if until == limit { job.limit() } else { limit };
        }
    }

    fn rest(&self, state: &mut MutexGuard<State>, thread: usize, has_spun: bool) {
        state.is_awaited |= thread == 0;
        state.idle += 1;
        if has_spun {
            self.changed.wait(state);
        } else {
            let (changes, started) = (&self.signals.changes, Instant::now());
            let seen = changes.load(Relaxed);
            MutexGuard::unlocked(state, || {
                while changes.load(Relaxed) == seen && started.elapsed() < SPIN {
                    std::hint::spin_loop();
                }
            });
        }
        state.idle -= 1;
        state.is_awaited &= thread != 0;
    }

    /// Wakes a thread for each job that is left over, as far as the next will not.
    fn pass_on(&self, state: &State) {
        let yielding = match state.board.most_urgent() {
            _ if state.fault.is_some() => !0,
            _ if state.board.shuffle.is_some() => 0,
            Some(urgency) if state.idle == 0 => !1 << urgency as u8,
            _ => 0,
        };
        if self.signals.yielding.load(Relaxed) != yielding {
            self.signals.yielding.store(yielding, Relaxed);
        }
        if state.board.ready() > 0 && state.idle > 0 {
            self.signals.changes.fetch_add(1, Relaxed);
            (0..state.board.ready().min(2)).for_each(|_| _ = self.changed.notify_one());
        }
    }
}

pub struct Threads {
    shared: Arc<Shared>,
    pub others: Vec<JoinHandle<()>>,
    /// Those that the work is cut for.
    count: usize,
    /// When the caller last stopped waiting, if spans are kept.
    resumed: Option<Instant>,
    /// Whether the caller is one of them.
    has_caller: bool,
    /// Whether the caller will wait for what it now submits.
    pub is_coming: bool,
    post: Option<Arc<dyn Post>>,
}

impl Threads {
    /// The caller of a lone block works whenever it would wait. Among several, a job of its own
    /// would hold up what the others wait for, and its halos could not leave while it is elsewhere.
    pub fn new(count: usize, peers: Option<Peers>, shuffle: Option<u64>) -> Self {
        let started = if shuffle.is_some() { 0 } else { count };
        let has_caller = peers.is_none() || started == 0;
        let (inbox, post) = peers.map(|peers| (peers.inbox, peers.post)).unzip();
        let Inbox(shared) = inbox.unwrap_or_default();
        shared.state.lock().board.shuffle = shuffle.map(Shuffle::new);
        let start = |nth: usize| {
            let shared = shared.clone();
            let named = std::thread::Builder::new().name(THREAD_NAME.into());
            named.spawn(move || shared.work(nth + 1, None)).expect("a thread can be started")
        };
        Self {
            others: (0..started.saturating_sub(has_caller.into())).map(start).collect(),
            count: count.max(1),
            resumed: None,
            shared,
            has_caller,
            is_coming: false,
            post,
        }
    }

    pub fn count(&self) -> usize {
        self.count
    }

    pub fn submit(&mut self, jobs: Vec<Job>, sweeps: Vec<Arc<Sweep>>) {
        let state = &mut *self.shared.state.lock();
        state.board.add(jobs, sweeps);
        // Once it has taken a job, it wakes others for the rest. A lone job would only be slower elsewhere.
        if !(self.is_coming && self.has_caller) {
            self.shared.pass_on(state);
        }
    }

    /// How many batches have ended. They are dropped here, where their arrays were made.
    pub fn ended(&mut self) -> Result<u64, Fault> {
        let mut state = self.shared.state.lock();
        assert!(!state.has_crashed, "a task of a block has crashed");
        self.shared.signals.has_news.store(false, Relaxed);
        let (ended, _sweeps) = (state.board.ended(), state.board.remove_ended());
        let fault = state.fault;
        drop(state);
        fault.map_or(Ok(ended), Err)
    }

    /// Returns once anything has happened since the last call of [`ended`](Self::ended).
    pub fn await_news(&mut self) {
        self.end_own_span();
        let Shared { state, news, .. } = &*self.shared;
        match self.has_caller {
            true => self.shared.work(0, self.post.as_deref()),
            false => news.wait_while(&mut state.lock(), |_| !self.shared.is_called_away(0)),
        }
        self.resumed = self.resumed.map(|_| Instant::now());
    }

    fn end_own_span(&self) {
        if let Some(time) = self.resumed.map(|resumed| resumed..Instant::now()) {
            let span = Span { thread: 0, time, is_reverse: None, kernels: Arc::default() };
            self.shared.state.lock().spans.get_or_insert_default().push(span);
        }
    }

    pub fn take_spans(&mut self) -> Vec<Span> {
        self.end_own_span();
        self.resumed = Some(Instant::now());
        self.shared.state.lock().spans.replace(Vec::new()).unwrap_or_default()
    }

    pub fn fail(&self, fault: Fault) {
        self.shared.fail(fault);
    }

    pub fn take(&self, label: Label) -> Option<Vec<u8>> {
        self.shared.state.lock().board.mail.remove(&label)
    }

    pub fn busy(&self) -> Duration {
        self.shared.state.lock().busy
    }

    pub fn ring_room(&self) -> usize {
        self.shared.state.lock().board.rack.room_bytes
    }

    pub fn add_ring_room(&self, bytes: usize) {
        let room = &mut self.shared.state.lock().board.rack.room_bytes;
        *room = room.saturating_add(bytes);
    }
}

impl Drop for Threads {
    fn drop(&mut self) {
        self.shared.fail(Fault::Halted);
        self.others.drain(..).for_each(|thread| _ = thread.join());
        // Unfinished jobs hold the post, which may hold the inbox.
        let _board = std::mem::take(&mut self.shared.state.lock().board);
    }
}
