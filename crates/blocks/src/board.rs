//! The jobs of the batches that have not ended, and which of them may run.
//!
//! A job that cannot go on sleeps on one of those that it waits for, or on its message. So the work
//! here does not grow with the depth of the queue.

use crate::halos::Exchange;
use crate::lane::Lane;
use crate::moves::Staying;
use crate::order::{END, Progress, Wait};
use crate::parcels::Parcel;
use crate::post::Label;
use crate::rings::Rack;
use crate::shelf::Chore;
use crate::shuffle::Shuffle;
use crate::sweep::Sweep;
use rustc_hash::FxHashMap;
use std::collections::{BTreeSet, VecDeque};
use std::sync::Arc;

pub enum Errand {
    Lane(Box<Lane>),
    /// With its message, once that has come.
    Patch(Arc<Exchange>, usize, Option<Vec<u8>>),
    /// Writing what the patches have brought to disk.
    Keep(Arc<Exchange>, Urgency),
    /// Taking rows of a snapshot to or from disk.
    Chore(Chore, Urgency),
    /// Taking cells of a snapshot to or from the partner. It has its message, once that has come.
    Parcel(Parcel, Urgency, Option<Vec<u8>>),
    /// Taking cells that stay with the block to another division's buffers.
    Copy(Staying),
}

/// Other blocks wait for borders, and for the adjoint behind them. Repeats fill the time that is left.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Urgency {
    Border,
    Reverse,
    /// Writes too. They follow one another, so if they came last they would end up holding all others.
    Forward,
}

/// Among jobs of one urgency, the oldest goes first.
pub type Rank = (Urgency, u64);

pub struct Job {
    pub errand: Errand,
    pub progress: Arc<Progress>,
    pub waits: Vec<Wait>,
    /// The next, and the one after its last.
    pub turn: i32,
    pub end: i32,
}

impl Job {
    pub fn rank(&self) -> Rank {
        let urgency = match &self.errand {
            Errand::Lane(lane) if lane.sweep.is_reverse => Urgency::Reverse,
            Errand::Lane(_) => Urgency::Forward,
            Errand::Patch(..) | Errand::Copy(_) => Urgency::Border,
            Errand::Keep(_, urgency) | Errand::Chore(_, urgency) => *urgency,
            Errand::Parcel(_, urgency, _) => *urgency,
        };
        (urgency, self.progress.number)
    }

    /// The turn before which it may go on.
    pub fn limit(&mut self) -> i32 {
        self.waits.retain(|wait| wait.on.done() < END);
        self.waits.iter().map(Wait::limit).fold(self.end, i32::min)
    }

    /// The limit that makes it worth a thread's while.
    fn worthwhile(&self) -> i32 {
        match &self.errand {
            Errand::Lane(lane) => self.end.min(self.turn + lane.sweep.tiling.grain),
            _ => self.end,
        }
    }

    fn lane(&mut self) -> Option<&mut Lane> {
        if let Errand::Lane(lane) = &mut self.errand { Some(lane) } else { None }
    }
}

struct Slot {
    /// Unless a thread has it, or it has ended.
    job: Option<Box<Job>>,
    batch: u64,
    /// The jobs that sleep on it, each after the row that wakes it.
    sleepers: Vec<(i32, u64)>,
}

struct Running {
    jobs: usize,
    left: usize,
    sweeps: Vec<Arc<Sweep>>,
}

#[derive(Default)]
pub struct Board {
    /// The numbers of the first of `batches`, and of `slots`.
    first_batch: u64,
    first_job: u64,
    batches: VecDeque<Running>,
    slots: VecDeque<Slot>,
    ready: BTreeSet<Rank>,
    /// The lanes that have rings and no thread.
    parked: BTreeSet<Rank>,
    pub rack: Rack,
    pub mail: FxHashMap<Label, Vec<u8>>,
    expected: FxHashMap<Label, u64>,
    pub shuffle: Option<Shuffle>,
}

impl Board {
    /// How many batches have ended, with all before them.
    pub fn ended(&self) -> u64 {
        self.first_batch + self.batches.iter().take_while(|it| it.left == 0).count() as u64
    }

    pub fn ready(&self) -> usize {
        self.ready.len()
    }

    pub fn most_urgent(&self) -> Option<Urgency> {
        self.ready.first().map(|rank| rank.0)
    }

    /// Adds a batch, whose jobs have the next numbers.
    pub fn add(&mut self, jobs: Vec<Job>, sweeps: Vec<Arc<Sweep>>) {
        let batch = self.first_batch + self.batches.len() as u64;
        self.batches.push_back(Running { jobs: jobs.len(), left: jobs.len(), sweeps });
        for job in jobs {
            let number = self.first_job + self.slots.len() as u64;
            assert_eq!(job.progress.number, number);
            self.slots.push_back(Slot { job: Some(job.into()), batch, sleepers: Vec::new() });
            self.file(number);
        }
    }

    /// Gives whether a job was waiting for it.
    pub fn deliver(&mut self, label: Label, message: Vec<u8>) -> bool {
        self.mail.insert(label, message);
        self.expected.remove(&label).map(|number| self.file(number)).is_some()
    }

    /// The most urgent job. A thread prefers its `last`, whose rings are still in its cache.
    pub fn take(&mut self, thread: usize, last: Option<Rank>) -> Option<Box<Job>> {
        let first = *self.ready.first()?;
        let rank = last.filter(|last| last.0 == first.0 && self.ready.contains(last));
        let shuffled = self.shuffle.as_mut().and_then(|it| it.choose(&self.ready));
        let rank @ (_, number) = shuffled.or(rank).unwrap_or(first);
        if let Some(lines) = self.lane(number).and_then(|lane| lane.lacking_lines()) {
            while !self.rack.has_room(lines) {
                let (_, parked) = self.parked.pop_last()?;
                let lane = self.lane(parked).expect("only lanes have rings");
                lane.stop();
                let rings = lane.rings.take().expect("it was parked");
                self.rack.give(None, rings);
            }
            let rings = self.rack.take(thread, lines);
            self.lane(number).expect("it lacks them").rings = Some(rings);
        }
        self.ready.remove(&rank);
        self.parked.remove(&rank);
        self.slot(number).job.take()
    }

    /// Takes a job back from a thread, and gives whether that has ended its batch.
    pub fn give_back(&mut self, thread: usize, mut job: Box<Job>) -> bool {
        let rank @ (_, number) = job.rank();
        if let Some(lane) = job.lane() {
            if lane.has_task() {
                self.parked.insert(rank);
            } else if let Some(rings) = lane.rings.take() {
                self.rack.give(Some(thread), rings);
            }
        }
        if job.turn < job.end {
            self.slot(number).job = Some(job);
            self.file(number);
            return false;
        }
        job.progress.publish(END);
        self.wake(&job.progress);
        let batch = self.slot(number).batch;
        let running = &mut self.batches[(batch - self.first_batch) as usize];
        running.left -= 1;
        running.left == 0
    }

    /// Looks again at the jobs that sleep on one which has come far enough for them.
    pub fn wake(&mut self, progress: &Progress) {
        let (done, sleepers) = (progress.done(), &mut self.slot(progress.number).sleepers);
        let woken = Vec::from_iter(sleepers.extract_if(.., |&mut (row, _)| row <= done));
        progress.reset_alarm(sleepers.iter().map(|&(row, _)| row).fold(END, i32::min));
        woken.into_iter().for_each(|(_, number)| self.file(number));
    }

    pub fn remove_ended(&mut self) -> Vec<Arc<Sweep>> {
        let mut sweeps = Vec::new();
        while let Some(running) = self.batches.pop_front_if(|it| it.left == 0) {
            self.slots.drain(..running.jobs);
            self.first_job += running.jobs as u64;
            self.first_batch += 1;
            sweeps.extend(running.sweeps);
        }
        sweeps
    }

    fn slot(&mut self, number: u64) -> &mut Slot {
        &mut self.slots[(number - self.first_job) as usize]
    }

    fn lane(&mut self, number: u64) -> Option<&mut Lane> {
        self.slot(number).job.as_mut()?.lane()
    }

    /// Makes a job ready, or lets it sleep. The newest of those before it is likely to pass last.
    fn file(&mut self, number: u64) {
        let slot = &mut self.slots[(number - self.first_job) as usize];
        let job = slot.job.as_mut().expect("no thread has it");
        let limit = job.worthwhile();
        let holds_up = |wait: &&Wait| wait.limit() < limit && wait.on.add_alarm(limit + wait.lag);
        if let Some(wait) = job.waits.iter().rfind(holds_up) {
            let (other, row) = (wait.on.number, limit + wait.lag);
            return self.slot(other).sleepers.push((row, number));
        }
        let awaited = match &mut job.errand {
            Errand::Patch(exchange, patch, message) => exchange.awaited(*patch).zip(Some(message)),
            Errand::Parcel(parcel, _, message) => parcel.awaited().zip(Some(message)),
            _ => None,
        };
        if let Some((label, message)) = awaited {
            *message = self.mail.remove(&label);
            if message.is_none() {
                self.expected.insert(label, number);
                return;
            }
        }
        self.ready.insert(job.rank());
    }
}
