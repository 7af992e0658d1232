//! Runs the tasks that the board has ready.

use crate::board::{Board, Followers, Part};
use crate::post::{COLLECTED, Label, ROUND};
use crate::rings::{OWN_RING_BYTES, Rack};
use crate::sweep::Sweep;
use crate::{Fault, Inbox, Peers, Post, Span};
use parking_lot::{Condvar, Mutex, MutexGuard};
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::thread::JoinHandle;
use std::time::{Duration, Instant};

/// About as long as it takes to wake a thread.
const SPIN: Duration = Duration::from_micros(40);

#[derive(Default)]
struct State {
    board: Board,
    fault: Option<Fault>,
    has_crashed: bool,
    /// Whether a sweep has ended, or a round's message come, since the caller last looked.
    has_news: bool,
    /// Whether a caller that works is waiting for either that or a task.
    is_awaited: bool,
    busy: Duration,
    spans: Option<Vec<Span>>,
}

#[derive(Default)]
pub struct Shared {
    state: Mutex<State>,
    changed: Condvar,
    /// Counts the same changes, for those that spin.
    changes: AtomicU64,
    /// For a caller that does not work.
    news: Condvar,
    rack: Rack,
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
        self.changed.notify_all();
        self.tell(state);
    }

    fn tell(&self, state: &mut State) {
        state.has_news = true;
        self.news.notify_one();
        if state.is_awaited {
            self.changes.fetch_add(1, Relaxed);
            self.changed.notify_all();
        }
    }

    /// The caller works until there is news, and the others until the end.
    fn work(&self, thread: usize, post: Option<&dyn Post>) {
        let is_caller = thread == 0;
        let (mut state, mut has_spun) = (self.state.lock(), false);
        while state.fault.is_none() && !(is_caller && state.has_news) {
            if let Some((ticket, sweep, message)) = state.board.take() {
                self.pass_on(&state);
                let started = Instant::now();
                let is_noted = state.spans.is_some() && ticket.part == Part::Tile;
                let kernels = is_noted.then(|| sweep.plan.kernels.clone());
                let is_reverse = Some(sweep.is_reverse);
                let run = AssertUnwindSafe(move || match (ticket.part, &sweep.exchange) {
                    (Part::Patch, Some(x)) => x.cross(&sweep, ticket.index as usize, message),
                    (Part::Keep, Some(exchange)) => {
                        exchange.keep();
                        Ok(())
                    }
                    _ => {
                        sweep.run(ticket.index as usize, &self.rack, thread);
                        Ok(())
                    }
                });
                match MutexGuard::unlocked(&mut state, || catch_unwind(run)) {
                    Ok(Ok(())) if state.board.finish(ticket) => self.tell(&mut state),
                    Ok(Ok(())) => {}
                    Ok(Err(fault)) => self.stop(&mut state, fault),
                    Err(_) => {
                        state.has_crashed = true;
                        self.stop(&mut state, Fault::Halted);
                    }
                }
                state.busy += if is_caller { Duration::ZERO } else { started.elapsed() };
                if let Some(spans) = &mut state.spans {
                    let (time, kernels) = (started..Instant::now(), kernels.unwrap_or_default());
                    spans.push(Span { thread, time, is_reverse, kernels });
                }
                has_spun = false;
                continue;
            }
            if let Some(post) = post {
                MutexGuard::unlocked(&mut state, || post.idle());
                continue;
            }
            state.is_awaited |= is_caller;
            if std::mem::replace(&mut has_spun, true) {
                self.changed.wait(&mut state);
                has_spun = false;
            } else {
                let (seen, started) = (self.changes.load(Relaxed), Instant::now());
                MutexGuard::unlocked(&mut state, || {
                    while self.changes.load(Relaxed) == seen && started.elapsed() < SPIN {
                        std::hint::spin_loop();
                    }
                });
            }
            state.is_awaited &= !is_caller;
        }
        self.pass_on(&state);
    }

    /// Wakes a thread for each task that is left over, as far as the next will not.
    fn pass_on(&self, state: &State) {
        if state.board.ready() > 0 {
            self.changes.fetch_add(1, Relaxed);
            (0..state.board.ready().min(2)).for_each(|_| _ = self.changed.notify_one());
        }
    }
}

pub struct Threads {
    shared: Arc<Shared>,
    pub others: Vec<JoinHandle<()>>,
    /// When the caller last stopped waiting, if spans are kept.
    resumed: Option<Instant>,
    /// Whether the caller is one of them.
    has_caller: bool,
    post: Option<Arc<dyn Post>>,
}

impl Threads {
    /// The caller of a lone block works whenever it would wait. Among several, a task of its own
    /// would hold up what the others wait for, and its halos could not leave while it is elsewhere.
    pub fn new(count: usize, peers: Option<Peers>) -> Self {
        let has_caller = peers.is_none() || count == 0;
        let (inbox, post) = peers.map(|peers| (peers.inbox, peers.post)).unzip();
        let Inbox(shared) = inbox.unwrap_or_default();
        shared.rack.set_room(count.max(1) * OWN_RING_BYTES);
        let start = |nth: usize| {
            let shared = shared.clone();
            std::thread::spawn(move || shared.work(nth + 1, None))
        };
        Self {
            others: (0..count.saturating_sub(has_caller.into())).map(start).collect(),
            resumed: None,
            shared,
            has_caller,
            post,
        }
    }

    pub fn count(&self) -> usize {
        self.others.len() + usize::from(self.has_caller)
    }

    pub fn submit(&mut self, sweep: Sweep, followers: Followers) {
        let state = &mut *self.shared.state.lock();
        state.board.add(sweep, followers);
        self.shared.pass_on(state);
    }

    /// How many sweeps have ended. They are dropped here, where their arrays were made.
    pub fn ended(&mut self) -> Result<u64, Fault> {
        let mut state = self.shared.state.lock();
        assert!(!state.has_crashed, "a task of a block has crashed");
        state.has_news = false;
        let (ended, _sweeps) = (state.board.ended(), state.board.remove_ended());
        let fault = state.fault;
        drop(state);
        fault.map_or(Ok(ended), Err)
    }

    /// Returns once anything has happened since the last call of [`ended`](Self::ended).
    pub fn await_news(&mut self) {
        self.end_own_span();
        match self.has_caller {
            true => self.shared.work(0, self.post.as_deref()),
            false => self.shared.news.wait_while(&mut self.shared.state.lock(), |x| !x.has_news),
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

    pub fn rack(&self) -> &Rack {
        &self.shared.rack
    }
}

impl Drop for Threads {
    fn drop(&mut self) {
        self.shared.fail(Fault::Halted);
        self.others.drain(..).for_each(|thread| _ = thread.join());
        // Unfinished sweeps hold the post, which may hold the inbox.
        let _board = std::mem::take(&mut self.shared.state.lock().board);
    }
}
