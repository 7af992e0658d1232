//! What one rank's first pass did with messages, step by step.
//!
//! Steps with the same events share one pattern, and neighbouring steps with the same pattern share
//! one run. When the patterns and runs outgrow half the record's memory, they go to disk as a
//! chapter; the other half holds the chapter that is being replayed.

mod disk;
mod shelf;
mod text;

pub use disk::{Disk, FileDisk};

use crate::{Found, items};
use ebbtide_ir::{Context, Rank};
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};
use shelf::{INDEX_BYTES, Shelf};
use std::io;
use std::sync::Arc;

/// A pattern's entries in its chapter's list and index, with their spare capacity.
const PATTERN_BYTES: usize = 112;

/// The memory for each send, wait, choice, probe or sum of one step, beyond [`RecordLimits::bytes`].
/// A step's events are held while they are noted, and can take both chapters past their share.
pub const EVENT_BYTES: usize = 4 * size_of::<Event>();

#[derive(Clone)]
pub struct RecordLimits {
    /// The memory that one rank's record may take.
    pub bytes: usize,
    pub disk: Arc<dyn Disk>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) enum Event {
    /// Its sequence number is its position among the step's sends.
    Sent {
        to: Rank,
        tag: i64,
        count: u32,
    },
    /// `age` counts the steps since it was sent, so that a pattern can repeat.
    Received {
        from: Rank,
        age: u32,
        sequence: u32,
        tag: i64,
        count: u32,
    },
    Chose(i64),
    Probed(Option<Found>),
    Summed {
        kind: SumKind,
        /// Whether the step ended without waiting for it.
        is_left_open: bool,
    },
}

/// The members of a sum start all those of its kind in one order.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) struct SumKind {
    pub context: Context,
    /// A hash of the members.
    pub group: u64,
    pub totals: u32,
}

#[derive(Clone, Default, Serialize, Deserialize)]
struct Chapter {
    patterns: Vec<Arc<[Event]>>,
    runs: Vec<Run>,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
struct Run {
    first: u64,
    steps: u32,
    pattern: u32,
}

impl Run {
    fn end(&self) -> u64 {
        self.first + u64::from(self.steps)
    }
}

impl Chapter {
    fn end(&self) -> u64 {
        self.runs.last().map_or(0, Run::end)
    }

    fn events(&self, step: u64) -> Option<&Arc<[Event]>> {
        let run = self.runs.get(self.runs.partition_point(|run| run.end() <= step))?;
        self.patterns.get(run.pattern as usize).filter(|_| run.first <= step)
    }
}

/// A record as it was at one moment. What was on disk stays there until this is written.
#[derive(Default)]
pub struct SavedRecord(Option<(Shelf, Chapter)>);

impl SavedRecord {
    pub fn write(&self, out: &mut dyn io::Write) -> io::Result<()> {
        if let Some((shelf, latest)) = &self.0 {
            shelf.chapters().try_for_each(|chapter| items::put(&Some(chapter?), out))?;
            items::put(&Some(latest), out)?;
        }
        items::put(&None::<Chapter>, out)
    }
}

pub(crate) struct Record {
    most_bytes: usize,
    shelf: Shelf,
    /// The chapter that is being written, with the position of each of its patterns.
    latest: Chapter,
    positions: FxHashMap<Arc<[Event]>, u32>,
    latest_bytes: usize,
    /// The events of the step that is being recorded.
    noted: Vec<Event>,
    /// The shelved chapter that was last needed.
    reopened: Chapter,
    /// The step that is being replayed, how far it has come, and how many sums it has passed.
    replayed: Arc<[Event]>,
    cursor: usize,
    sums_passed: u32,
}

impl Record {
    pub fn new(limits: RecordLimits) -> Self {
        Self {
            most_bytes: limits.bytes,
            shelf: Shelf::new(limits.disk),
            latest: Chapter::default(),
            positions: FxHashMap::default(),
            latest_bytes: 0,
            noted: Vec::new(),
            reopened: Chapter::default(),
            replayed: Arc::default(),
            cursor: 0,
            sums_passed: 0,
        }
    }

    pub fn push(&mut self, event: Event) {
        self.noted.push(event);
    }

    /// Marks some of the `count` sums that have been pushed, by their positions, last first.
    pub fn leave_open(&mut self, positions: impl Iterator<Item = u32>, count: u32) {
        let flags = self.noted.iter_mut().rev().filter_map(|event| match event {
            Event::Summed { is_left_open, .. } => Some(is_left_open),
            _ => None,
        });
        let mut flags = (0..count).rev().zip(flags);
        for position in positions {
            *flags.find(|(at, _)| *at == position).expect("the sum was pushed").1 = true;
        }
    }

    /// Files what has been pushed as the events of `step`, which is later than all before it.
    pub fn end_step(&mut self, step: u64) -> io::Result<()> {
        let Chapter { patterns, runs } = &mut self.latest;
        match runs.last_mut() {
            Some(run) if run.end() == step && *patterns[run.pattern as usize] == self.noted => {
                run.steps += 1;
            }
            _ => {
                let pattern = self.positions.get(&self.noted[..]).copied().unwrap_or_else(|| {
                    let (events, position) = (Arc::from(&self.noted[..]), patterns.len() as u32);
                    self.latest_bytes += PATTERN_BYTES + size_of_val(&self.noted[..]);
                    self.positions.insert(Arc::clone(&events), position);
                    patterns.push(events);
                    position
                });
                runs.push(Run { first: step, steps: 1, pattern });
                self.latest_bytes += 2 * size_of::<Run>();
            }
        }
        self.noted.clear();
        if 2 * self.latest_bytes + INDEX_BYTES > self.most_bytes {
            self.shelf.put(&self.latest)?;
            (self.latest, self.positions, self.latest_bytes) = Default::default();
        }
        Ok(())
    }

    pub fn peak_bytes(&self) -> usize {
        let chapters = if self.shelf.end() == 0 { self.latest_bytes } else { self.most_bytes };
        chapters + self.noted.capacity() * size_of::<Event>()
    }

    /// The step after the last that has been recorded.
    pub fn end(&self) -> u64 {
        self.latest.end().max(self.shelf.end())
    }

    /// Starts to replay a step.
    pub fn replay(&mut self, step: u64) -> io::Result<()> {
        let is_shelved = step < self.shelf.end();
        if is_shelved && self.reopened.events(step).is_none() {
            // The old one goes first, so that the two are never in memory together.
            self.reopened = Chapter::default();
            self.reopened = self.shelf.get(step)?;
        }
        let chapter = if is_shelved { &self.reopened } else { &self.latest };
        let events = chapter.events(step).ok_or_else(|| damaged("it lacks a step"))?;
        (self.replayed, self.cursor, self.sums_passed) = (events.clone(), 0, 0);
        Ok(())
    }

    /// The next event that is not a sum: a repeated step may leave those out.
    pub fn peek(&self) -> Option<Event> {
        self.replayed[self.cursor..].iter().copied().find(|e| !matches!(e, Event::Summed { .. }))
    }

    pub fn next(&mut self) -> Option<Event> {
        std::iter::from_fn(|| self.advance()).find(|event| !matches!(event, Event::Summed { .. }))
    }

    /// The position among the step's sums of the next one of this kind.
    pub fn next_sum(&mut self, wanted: SumKind) -> Option<u32> {
        loop {
            let Event::Summed { kind, .. } = self.advance()? else { return None };
            if kind == wanted {
                return Some(self.sums_passed - 1);
            }
        }
    }

    /// A step's sums of one kind: each one's position among all, and whether it was left open.
    pub fn sums(&mut self, step: u64, wanted: SumKind) -> io::Result<Vec<(u32, bool)>> {
        self.replay(step)?;
        let mut sums = Vec::new();
        while let Some(event) = self.advance() {
            if let Event::Summed { kind, is_left_open } = event
                && kind == wanted
            {
                sums.push((self.sums_passed - 1, is_left_open));
            }
        }
        Ok(sums)
    }

    pub fn is_replayed(&self) -> bool {
        self.peek().is_none()
    }

    pub fn save(&self) -> SavedRecord {
        SavedRecord(Some((self.shelf.clone(), self.latest.clone())))
    }

    /// Gives an empty record, if the run keeps one, the steps before `end` of a saved one, whatever
    /// its limits were.
    pub fn load(mut own: Option<&mut Self>, saved: &mut dyn io::Read, end: u64) -> io::Result<()> {
        while let Some(chapter) = items::take::<Option<Chapter>>(saved)? {
            own.iter_mut().try_for_each(|own| own.extend(&chapter, end))?;
        }
        if own.is_none_or(|own| own.end() == end) {
            Ok(())
        } else {
            Err(damaged("it ends too soon"))
        }
    }

    fn extend(&mut self, chapter: &Chapter, end: u64) -> io::Result<()> {
        for run in &chapter.runs {
            let events = chapter.patterns.get(run.pattern as usize);
            let events = events.ok_or_else(|| damaged("it lacks a pattern"))?;
            for step in run.first..end.min(run.first.saturating_add(run.steps.into())) {
                self.noted.extend_from_slice(events);
                self.end_step(step)?;
            }
        }
        Ok(())
    }

    fn advance(&mut self) -> Option<Event> {
        let event = *self.replayed.get(self.cursor)?;
        self.cursor += 1;
        self.sums_passed += u32::from(matches!(event, Event::Summed { .. }));
        Some(event)
    }

    fn chapters(&self) -> impl Iterator<Item = io::Result<Chapter>> {
        self.shelf.chapters().chain([Ok(self.latest.clone())])
    }
}

fn encode(contents: &impl Serialize) -> Vec<u8> {
    postcard::to_stdvec(contents).expect("memory can be written")
}

fn damaged(why: impl std::fmt::Display) -> io::Error {
    io::Error::new(io::ErrorKind::InvalidData, format!("the record is damaged: {why}"))
}
