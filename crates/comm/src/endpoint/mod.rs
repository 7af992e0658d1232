//! One rank's end of the exchange.

mod backlog;
mod bounds;
mod calls;
mod gather;
mod kept;
mod matcher;
mod open;
mod stored;
mod sums;

pub use backlog::{Crowding, Reserve};
pub use calls::{Expected, Found, MOST_A_STEP, Outgoing, Received};
pub use gather::Gather;
pub use open::Open;
pub use stored::Overflow;

use crate::exchange::{Choice, Closure, Exchange, Outcome, Trigger, Waiting};
use crate::message::{Kind, Message};
use crate::queue::Queue;
use crate::record::Record;
use crate::testing::{Dice, Disturbance, Pace};
use crate::{Awaited, Config, Error, Fault, Halt, Misuse, Pass, Place, Receiver};
use calls::{ordinal_of, step_of};
use ebbtide_ir::{Context, Rank, Site};
use kept::Kept;
use matcher::Matcher;
use open::{Captured, OpenSum};
use std::collections::VecDeque;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::sync::{Arc, Weak};
use std::task::{Poll, ready};
use sums::AdjointSum;

#[derive(Clone, Copy, Debug)]
pub struct Step {
    /// Counted over the whole run, in which a stretch outside the time loops is one step.
    pub number: u64,
    /// Its number within its time loop as the model counts, which errors show.
    pub in_loop: Option<u64>,
    pub pass: Pass,
}

/// With delays, a step without messages waits about as long as one with halos would.
const SILENT_DELAYS: u32 = 10;

/// All ranks make the same sequence of calls to [`begin_step`](Self::begin_step) and
/// [`finish_pass`](Self::finish_pass). After a call has returned `Pending`, the rank makes no other
/// until that one is ready, and tries it again when it is woken. A rank that has made a mistake
/// stays pending, and every worker's host is soon told to halt.
pub struct Endpoint {
    exchange: Arc<Exchange>,
    rank: Rank,
    /// How many turns this rank has ended.
    turn: u64,
    /// The same, with the steps that are no turns: those that it has repeated offline, which count
    /// as the start of the turn that follows them, and those that have interrupted a turn.
    tick: u64,
    shares_turn: bool,
    is_interrupted: bool,
    /// The step that is under way, or else the last one.
    step: Step,
    in_step: bool,
    closure: Closure,
    /// The round in which the pending call last blocked, if there is such a call.
    blocked_in: Option<u32>,
    /// Whether the pending call is a `finish_pass` that has taken its turn.
    is_finishing: bool,
    must_flush: bool,
    made: Made,
    /// In tests, what makes the rank dawdle.
    dice: Option<Dice>,
    pace: Pace,

    /// Messages of turns that this rank has not begun.
    early: Queue,
    matcher: Matcher,
    gathers: Vec<Gather>,
    /// Messages that repeated steps take by their identity.
    repeated: Queue,
    cotangents: Queue,
    sums: Vec<OpenSum>,
    adjoint_sums: Vec<AdjointSum>,
    record: Option<Record>,
    kept: Option<Kept>,
    /// The result of the conference that is under way.
    conference: Option<Arc<Outcome>>,
    /// An empty buffer, to swap with the mailbox's.
    spare: Queue,
    reserve: Reserve,
    lateness: backlog::Lateness,
    bounds: bounds::Bounds,
    /// What the captures that are still in use hold.
    captured_bytes: Arc<AtomicUsize>,
    peak_message_bytes: usize,

    /// The step that comes next, going forward.
    boundary: u64,
    /// The tick and boundary of the last restore.
    restored: (u64, u64),
    /// Captures that may yet gain a late message, each with the turns that must be settled to rule
    /// that out, and its tick.
    incomplete: VecDeque<(u64, u64, Weak<Captured>)>,
}

/// What the step under way has made so far.
#[derive(Default)]
struct Made {
    messages: u32,
    receives: u32,
    sums: u32,
    /// Whether it has taken a message that only a closed round would otherwise have given.
    has_gathered: bool,
    /// By context and the hash of a group.
    sums_by_context: Vec<((Context, u64), u32)>,
}

/// Why a call cannot complete yet.
struct Obstacle {
    trigger: Trigger,
    choice: Choice,
    awaits: Option<Awaited>,
}

impl Endpoint {
    pub(crate) fn new(exchange: Arc<Exchange>, rank: Rank, reserve: Reserve) -> Self {
        Self {
            record: exchange.config.record.clone().map(Record::new),
            exchange,
            rank,
            turn: 0,
            tick: 0,
            shares_turn: false,
            is_interrupted: false,
            kept: None,
            conference: None,
            step: Step { number: 0, in_loop: None, pass: Pass::First },
            in_step: false,
            closure: Closure::default(),
            blocked_in: None,
            is_finishing: false,
            must_flush: false,
            made: Made::default(),
            dice: None,
            pace: Pace::default(),
            early: Queue::default(),
            matcher: Matcher::default(),
            gathers: Vec::new(),
            repeated: Queue::default(),
            cotangents: Queue::default(),
            sums: Vec::new(),
            adjoint_sums: Vec::new(),
            spare: Queue::default(),
            reserve,
            lateness: Default::default(),
            bounds: Default::default(),
            captured_bytes: Arc::default(),
            peak_message_bytes: 0,
            boundary: 0,
            restored: (0, 0),
            incomplete: VecDeque::new(),
        }
    }

    /// Is pending while the step would be more than a window ahead of the slowest rank.
    pub fn begin_step(&mut self, step: Step) -> Poll<()> {
        assert!(!self.in_step && step.number < crate::MOST_STEPS);
        if let Some(&Disturbance { delays, arrival_order }) = self.exchange.disturbance.get() {
            self.matcher.in_arrival_order = arrival_order;
            self.dice = self.dice.take().or(delays.map(|seed| Dice::new(seed, self.rank.0.into())));
        }
        let Config { window, reverse_window, .. } = self.exchange.config;
        let window = u64::from(if step.pass == Pass::First { window } else { reverse_window });
        // Only the loops of the first pass can do without their sums for a while.
        let has_released = match (step.pass, step.in_loop) {
            (Pass::First, Some(_)) => false,
            (Pass::First, None) => self.exchange.release(self.turn + 1),
            (Pass::Repeat | Pass::Reverse, _) => self.exchange.turn_back(),
        };
        if has_released {
            self.flush_soon();
        }
        self.is_interrupted &= step.pass == Pass::Repeat;
        self.shares_turn = self.is_interrupted || self.can_go_offline(step);
        if !self.shares_turn {
            ready!(self.await_settled((self.turn + 1).saturating_sub(window)));
        }
        if step.pass == Pass::Repeat {
            ready!(self.recall(step.number));
            let record = self.record.as_mut().expect("a run that repeats steps keeps a record");
            if let Err(error) = record.replay(step.number) {
                return self.fail_on_disk(&error);
            }
        }
        (self.step, self.in_step, self.closure) = (step, true, Closure::default());
        // A block makes no calls here, and sends too seldom for its messages' delays to set it apart.
        let was_silent = (self.made.messages, self.made.receives, self.made.sums) == (0, 0, 0);
        if let Some(dice) = self.dice.as_mut().filter(|_| was_silent && step.in_loop.is_some())
            && !self.exchange.is_hurried(step.pass)
        {
            match self.exchange.config.placement.len() {
                1 => std::thread::sleep(SILENT_DELAYS * dice.delay()),
                _ => self.pace.await_step(),
            }
        }
        (self.made.messages, self.made.receives, self.made.sums) = (0, 0, 0);
        self.made.sums_by_context.clear();
        self.bounds.used.clear();
        (self.made.has_gathered, self.matcher.gathered) = (false, None);
        self.matcher.enter(step.number, 0);
        let is_keeping = step.pass == Pass::First;
        self.kept.iter_mut().filter(|_| is_keeping).for_each(|kept| kept.open(self.turn, step));
        let settled = self.exchange.settled();
        std::mem::swap(&mut self.early, &mut self.spare);
        self.sort_mail();
        self.absorb(true);
        self.kept.iter_mut().for_each(|kept| kept.hand_over(settled, window as usize));
        Poll::Ready(())
    }

    /// Sets a reversed step aside, so that others can be repeated in its turn before it is begun
    /// again. It may only have sent cotangents so far, and those others may start sums only if all
    /// workers have kept them. All ranks must interrupt the same steps.
    pub fn interrupt_step(&mut self) {
        assert!(self.in_step && self.step.pass == Pass::Reverse);
        (self.tick, self.in_step, self.is_interrupted) = (self.tick + 1, false, true);
        self.flush_soon();
    }

    /// `stops` is the line of the loop's test, if that has just failed in the first pass.
    pub fn end_step(&mut self, stops: Option<Site>) -> Poll<()> {
        ready!(self.resume_call());
        match (self.step.pass, &mut self.record) {
            (Pass::First, Some(record)) => {
                let step = self.step.number;
                let own = self.sums.iter().rev().take_while(|sum| step_of(sum.request) == step);
                record.leave_open(own.map(|sum| ordinal_of(sum.request)), self.made.sums);
                if let Err(error) = record.end_step(step) {
                    return self.fail_on_disk(&error);
                }
            }
            (Pass::Repeat, Some(record)) if !record.is_replayed() => {
                return self.misuse(Misuse::Diverged, Site::default());
            }
            _ => {}
        }
        if self.step.pass != Pass::Reverse {
            self.boundary = self.step.number + 1;
        }
        self.tidy_backlog();
        if self.shares_turn {
            (self.tick, self.in_step) = (self.tick + 1, false);
            self.flush_soon();
            return Poll::Ready(());
        }
        ready!(self.mind_leaks());
        self.adjoint_sums.clear();
        self.end_turn(stops.map(|site| self.place(site)));
        Poll::Ready(())
    }

    /// Ends the first pass, or the reverse pass. It is ready only once every rank of the job has
    /// come this far without an error, and has received all that was sent to it.
    pub fn finish_pass(&mut self) -> Poll<()> {
        if !self.is_finishing {
            self.exchange.hasten(self.turn + 1);
            ready!(self.await_settled(self.turn));
            self.absorb(true);
            if let Some(header) = self.matcher.oldest_unreceived() {
                let (sent, tag) = (header.origin(), header.tag);
                return self.stop(Error::Unreceived { sent, destination: self.rank, tag }.into());
            }
            self.matcher = Matcher::default();
            self.sums.clear();
            self.end_turn(None);
            self.is_finishing = true;
        }
        ready!(self.await_settled(self.turn));
        self.is_finishing = false;
        Poll::Ready(())
    }

    /// Stops the rank for a reason of the caller's own. Of all the ranks that fail or make a
    /// mistake, the lowest of the earliest turn is the one that every worker hears about.
    pub fn fail(&mut self, reason: Vec<u8>) {
        let _: Poll<()> = self.stop(Halt::Failed(reason));
    }

    /// Starts this rank's messages on their way to other workers. Blocking and ending a step do so
    /// too; this is for the moment before a long computation.
    pub fn flush(&mut self) {
        if std::mem::take(&mut self.must_flush) {
            self.exchange.flush_now();
        }
    }

    /// Lets the frames share a write with other ranks'. Theirs may be due as well.
    fn flush_soon(&mut self) {
        self.must_flush = false;
        self.exchange.flush();
    }

    /// The most memory that waiting messages and captures have taken, plus the most that the record has.
    pub fn peak_bytes(&self) -> usize {
        self.peak_message_bytes + self.record.as_ref().map_or(0, Record::peak_bytes)
    }

    /// Gives [`peak_bytes`](Self::peak_bytes), and measures messages afresh from now on.
    pub fn take_peak_bytes(&mut self) -> usize {
        let peak = self.peak_bytes();
        self.peak_message_bytes = 0;
        self.measure();
        peak
    }

    fn end_turn(&mut self, stops: Option<Place>) {
        (self.turn, self.tick, self.in_step) = (self.turn + 1, self.tick + 1, false);
        self.exchange.end_turn(self.rank, self.turn - 1, stops);
        self.flush_soon();
    }

    fn await_settled(&mut self, turns: u64) -> Poll<()> {
        let has_come = |this: &Self| this.exchange.settled() >= turns;
        self.attempt(Site::default(), has_come, |this| match has_come(this) {
            true => Ok(()),
            false => {
                Err(Obstacle { trigger: Trigger::Settlement, choice: Choice::None, awaits: None })
            }
        })
    }

    /// Every call starts here. A blocked rank does nothing until it has been woken, which keeps
    /// the census true however often it is polled.
    fn resume_call(&mut self) -> Poll<()> {
        if self.blocked_in.is_some() && !self.absorb(false) {
            Poll::Pending
        } else {
            Poll::Ready(())
        }
    }

    /// Tries a call against the messages at hand, then against new ones, and blocks if neither will
    /// do. `has_come` looks for what it may be waiting for besides messages.
    fn attempt<T>(
        &mut self,
        site: Site,
        has_come: impl Fn(&Self) -> bool,
        mut call: impl FnMut(&mut Self) -> Result<T, Obstacle>,
    ) -> Poll<T> {
        ready!(self.resume_call());
        ready!(self.dawdle());
        loop {
            let outcome = call(self);
            if let Some(fault) = self.exchange.annex.failure() {
                return self.stop(Halt::Fault(fault.clone()));
            }
            let Obstacle { mut trigger, mut choice, awaits } = match outcome {
                Ok(result) => {
                    self.blocked_in = None;
                    return Poll::Ready(result);
                }
                Err(obstacle) => obstacle,
            };
            if self.in_step && self.matcher.has_open_choices() {
                trigger = Trigger::MessageOrSum;
                if self.matcher.awaits_closure() {
                    choice = Choice::Ready;
                }
            }
            let loop_step = self.loop_step();
            let waiting = Waiting { turn: self.turn, trigger, choice, site, loop_step, awaits };
            if self.exchange.block(self.rank, waiting, || has_come(self)) {
                self.blocked_in = Some(self.closure.round);
                self.flush_soon();
                return Poll::Pending;
            }
            self.absorb(true);
        }
    }

    fn dawdle(&mut self) -> Poll<()> {
        let Some(dice) = &mut self.dice else { return Poll::Ready(()) };
        match dice.below(32) {
            0 => std::thread::sleep(dice.delay()),
            1..8 => {}
            _ => return Poll::Ready(()),
        }
        self.exchange.host.wake(self.rank);
        Poll::Pending
    }

    /// Takes in new messages and closures. Returns whether the rank is awake.
    fn absorb(&mut self, even_if_blocked: bool) -> bool {
        // Read first: whatever is settled by now is in the mailbox by now.
        let settled = self.incomplete.front().map(|_| self.exchange.settled());
        let awake = self.exchange.collect(self.rank, &mut self.spare, even_if_blocked);
        if !awake && !even_if_blocked {
            return false;
        }
        if !self.spare.is_empty() {
            self.sort_mail();
            self.measure();
        }
        while self.incomplete.pop_front_if(|(turn, ..)| Some(*turn) <= settled).is_some() {}
        if self.in_step && self.blocked_in.is_some() {
            self.closure = self.exchange.closure(self.turn);
            self.matcher.enter(self.step.number, self.closure.round);
        }
        awake
    }

    fn measure(&mut self) {
        let matched: usize = self.matcher.matched().map(Message::bytes).sum();
        let bytes = matched + self.queued_bytes() + self.captured_bytes.load(Relaxed);
        self.peak_message_bytes = self.peak_message_bytes.max(bytes);
    }

    /// Empties `spare`.
    fn sort_mail(&mut self) {
        let mut mail = std::mem::take(&mut self.spare);
        mail.drain(|mut message| {
            message.payload.prefetch();
            if message.header.tick >= self.tick + u64::from(self.in_step) {
                self.early.push(message);
            } else {
                self.note_message(&mut message);
                let open = self.incomplete.iter().rev();
                let open = open.take_while(|(_, tick, _)| message.header.tick < *tick);
                let open = open.filter_map(|(.., open)| open.upgrade());
                open.for_each(|open| open.offer(&message, self.reserve, &self.exchange.annex));
                self.file(message);
            }
            self.tidy_arrivals();
        });
        self.spare = mail;
    }

    fn file(&mut self, message: Message) {
        match message.header.kind {
            Kind::Ordinary(Pass::First | Pass::Reverse) => self.matcher.arrive(message),
            Kind::Adjoint => self.cotangents.push(message),
            Kind::Ordinary(Pass::Repeat) => {
                // What was sent before the last restore is of use only if it will not be sent again.
                let (tick, boundary) = self.restored;
                if message.header.tick >= tick || message.header.stamp.step < boundary {
                    self.repeated.push(message);
                }
            }
        }
    }

    fn loop_step(&self) -> Option<u32> {
        self.step.in_loop.map(|step| step as u32)
    }

    fn place(&self, site: Site) -> Place {
        Place::new(self.rank, self.loop_step(), site)
    }

    fn misuse<T>(&mut self, misuse: Misuse, site: Site) -> Poll<T> {
        self.stop(Error::Misuse { at: self.place(site), misuse }.into())
    }

    fn fail_on_disk<T>(&mut self, error: &std::io::Error) -> Poll<T> {
        self.stop(Halt::Fault(Fault::of_disk(error)))
    }

    /// Blocks the rank for good.
    fn stop<T>(&mut self, halt: Halt) -> Poll<T> {
        // A model is not to blame for what follows from a message that could not be read.
        let halt = self.exchange.annex.failure().cloned().map_or(halt, Halt::Fault);
        if let Halt::Fault(fault) = &halt {
            self.exchange.fault(fault.clone());
        }
        if self.shares_turn {
            // No census would find it, and the first pass has shown that the model is not to blame.
            self.exchange.fault(Fault::Kept("a repeated step failed".into()));
        }
        let waiting = Waiting {
            turn: self.turn,
            trigger: Trigger::Nothing,
            choice: Choice::Failed(Box::new(halt)),
            site: Site::default(),
            loop_step: None,
            awaits: None,
        };
        self.exchange.block(self.rank, waiting, || false);
        self.blocked_in = Some(self.closure.round);
        self.flush_soon();
        Poll::Pending
    }
}
