//! Which jobs must wait for which, and by how many rows.
//!
//! Work is queued in the program's order, but only the buffers that it shares order it. Each
//! remembers the jobs that write and read it. A later job waits for those whose cells it meets.

use crate::board::{Errand, Job};
use crate::margin::Margin;
use crate::{Area, DivisionId};
use std::collections::VecDeque;
use std::sync::Arc;
use std::sync::atomic::{AtomicI32, AtomicU64, Ordering::SeqCst};
use std::time::Duration;

/// The progress of a job that has ended.
pub const END: i32 = i32::MAX / 2;

/// A job's place, which others follow without a lock.
#[repr(align(64))]
pub struct Progress {
    /// Among the block's jobs, in the order in which they were queued.
    pub number: u64,
    /// It writes no row before this, and reads none before this less its reach.
    done: AtomicI32,
    /// The least `done` for which another job sleeps.
    alarm: AtomicI32,
    /// The nanoseconds of its round, if they count towards the block's speed.
    timer: Option<Arc<AtomicU64>>,
}

impl Progress {
    pub fn new(number: u64, first_row: i32, timer: Option<Arc<AtomicU64>>) -> Arc<Self> {
        Arc::new(Self { number, done: first_row.into(), alarm: END.into(), timer })
    }

    pub fn charge(&self, time: Duration) {
        self.timer.iter().for_each(|timer| _ = timer.fetch_add(time.as_nanos() as u64, SeqCst));
    }

    pub fn done(&self) -> i32 {
        self.done.load(SeqCst)
    }

    /// Gives whether that wakes a job.
    pub fn publish(&self, done: i32) -> bool {
        self.done.store(done, SeqCst);
        done >= self.alarm.load(SeqCst)
    }

    /// Gives whether the job is still before that row, and so will hear the alarm.
    pub fn add_alarm(&self, row: i32) -> bool {
        self.alarm.fetch_min(row, SeqCst);
        self.done() < row
    }

    pub fn reset_alarm(&self, row: i32) {
        self.alarm.store(row, SeqCst);
    }
}

/// A job takes only the turns that are more than `lag` rows behind another.
pub struct Wait {
    pub on: Arc<Progress>,
    pub lag: i32,
}

impl Wait {
    pub fn for_end(on: Arc<Progress>) -> Self {
        Self { on, lag: END / 2 }
    }

    pub fn limit(&self) -> i32 {
        self.on.done() - self.lag
    }
}

/// Jobs that do the same to the same buffers, each in an area of its own.
pub struct Wave {
    pub batch: u64,
    pub is_reverse: bool,
    /// Another division's cells lie elsewhere in a buffer, so its jobs can only be waited out.
    pub division: DivisionId,
    /// How far beyond its area a job reads.
    pub reach: Margin,
    pub parts: Vec<(Area, Arc<Progress>)>,
}

/// The waves that may still use a buffer.
#[derive(Default)]
pub struct Uses {
    writers: Vec<Arc<Wave>>,
    readers: VecDeque<Arc<Wave>>,
    /// Whether the last was reversed.
    pub is_reverse: bool,
    /// Whether an early sweep took the buffer.
    pub is_early: bool,
    /// The batch after the last one's.
    pub end: u64,
}

/// Gathers what a new wave must wait for.
pub struct Order {
    pub wave: Arc<Wave>,
    /// So many batches have ended.
    ended: u64,
    earlier: Vec<(Arc<Wave>, Hazard)>,
}

#[derive(Clone, Copy, PartialEq)]
enum Hazard {
    ReadAfterWrite,
    WriteAfterRead,
    WriteAfterWrite,
}

impl Order {
    pub fn new(wave: Wave, ended: u64) -> Self {
        Self { wave: wave.into(), ended, earlier: Vec::new() }
    }

    pub fn reads(&mut self, uses: &mut Uses) {
        self.prune(uses);
        self.follow(&uses.writers, Hazard::ReadAfterWrite);
        uses.readers.push_back(self.wave.clone());
    }

    /// For a wave that writes some cells of a field.
    pub fn amends(&mut self, uses: &mut Uses) {
        self.prune(uses);
        self.follow(&uses.writers, Hazard::WriteAfterWrite);
        self.follow(&uses.readers, Hazard::WriteAfterRead);
        uses.writers.push(self.wave.clone());
    }

    /// For a wave whose areas cover the block. Whoever waits for it then waits for all before it.
    pub fn replaces(&mut self, uses: &mut Uses) {
        self.amends(uses);
        // A block may have no cells in this division.
        if !self.wave.parts.is_empty() {
            uses.readers.clear();
            uses.writers.drain(..uses.writers.len() - 1);
        }
    }

    fn prune(&self, uses: &mut Uses) {
        uses.writers.retain(|wave| wave.batch >= self.ended);
        while uses.readers.pop_front_if(|wave| wave.batch < self.ended).is_some() {}
        (uses.is_reverse, uses.end) = (self.wave.is_reverse, self.wave.batch + 1);
    }

    fn follow<'a>(&mut self, waves: impl IntoIterator<Item = &'a Arc<Wave>>, hazard: Hazard) {
        for wave in waves {
            if !self.earlier.iter().any(|known| Arc::ptr_eq(&known.0, wave) && known.1 == hazard) {
                self.earlier.push((wave.clone(), hazard));
            }
        }
    }

    /// For one of its parts, whose turns reach no further than their own rows.
    pub(crate) fn job(&self, nth: usize, errand: Errand) -> Job {
        let (area, progress) = &self.wave.parts[nth];
        let waits = self.waits(area, [0, 0]);
        Job { errand, progress: progress.clone(), waits, turn: area.rows.start, end: area.rows.end }
    }

    /// For the job in an area, whose turns read and write so many rows ahead. The oldest come first.
    pub fn waits(&self, area: &Area, [read_lead, write_lead]: [i32; 2]) -> Vec<Wait> {
        let mut waits = Vec::new();
        for (wave, hazard) in &self.earlier {
            if wave.division != self.wave.division {
                waits.extend(wave.parts.iter().map(|(_, on)| Wait::for_end(on.clone())));
                continue;
            }
            let (met, lag) = match hazard {
                Hazard::ReadAfterWrite => (area.grown(self.wave.reach), read_lead),
                Hazard::WriteAfterRead => {
                    (area.grown(wave.reach.turned()), write_lead + wave.reach.0[0][0])
                }
                Hazard::WriteAfterWrite => (area.clone(), write_lead),
            };
            let parts = wave.parts.iter().filter(|(area, _)| !area.meet(&met).is_empty());
            let running = parts.filter(|(_, on)| on.done() < END);
            waits.extend(running.map(|(_, on)| Wait { on: on.clone(), lag }));
        }
        waits.sort_unstable_by_key(|wait| (wait.on.number, -wait.lag));
        waits.dedup_by_key(|wait| wait.on.number);
        waits
    }
}
