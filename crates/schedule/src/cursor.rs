//! Walking a schedule. The only state is the stack of stored steps, so a loop that stops early,
//! or resumes from a durable checkpoint, is simply planned afresh from what it holds.

use crate::Schedule;
use std::ops::Range;

/// State `n` is the one before step `n`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Action {
    /// Run from the state on top of the stack, and push state `to`.
    Advance { from: u64, to: u64 },
    /// Push this state, which is on durable storage.
    Load(u64),
    /// Pop this state, and reverse its step. The state after it was popped last, or is the final.
    Reverse(u64),
}

#[derive(Clone, Debug)]
pub struct Cursor {
    schedule: Schedule,
    /// The stored states. The first is always 0.
    stack: Vec<u64>,
    /// The next state that the first pass stores.
    wanted: Option<u64>,
    /// The steps before this one remain to be reversed.
    end: u64,
    durable: Vec<u64>,
}

impl Cursor {
    pub fn new(schedule: Schedule) -> Self {
        let mut cursor =
            Self { schedule, stack: Vec::new(), wanted: None, end: 0, durable: Vec::new() };
        cursor.store(0);
        cursor
    }

    /// The next state that the first pass should store.
    pub fn wanted(&self) -> Option<u64> {
        self.wanted
    }

    /// Whether the first pass stores this state. It asks before each step that it runs, in order,
    /// and may start anywhere. State 0 is on the stack already.
    pub fn stores(&mut self, state: u64) -> bool {
        // Only the state before the last step may go on top of a full set of snapshots.
        let has_room = self.depth() < self.schedule.snapshots || state + 1 == self.schedule.steps;
        let stores = has_room && self.wanted.is_some_and(|wanted| state >= wanted);
        if stores {
            self.store(state);
        }
        stores
    }

    /// Starts the reversal of the steps before `end`. `durable` lists, in order, the states that
    /// can be loaded instead of recomputed.
    pub fn turn(&mut self, end: u64, durable: Vec<u64>) {
        (self.end, self.durable) = (end, durable);
    }

    /// The stretches of steps that the rest of the reversal repeats, in its order.
    pub fn repeats(self) -> impl Iterator<Item = Range<u64>> {
        self.filter_map(|action| match action {
            Action::Advance { from, to } => Some(from..to),
            _ => None,
        })
    }

    fn depth(&self) -> u64 {
        self.stack.len() as u64
    }

    fn store(&mut self, state: u64) {
        let Schedule { steps, snapshots, stored } = self.schedule;
        let (steps, used) = (steps - state, self.depth());
        self.stack.push(state);
        self.wanted = (steps > 1 && used < stored).then(|| {
            state + Schedule { steps, snapshots: snapshots - used, stored: stored - used }.stride()
        });
    }
}

impl Iterator for Cursor {
    type Item = Action;

    fn next(&mut self) -> Option<Action> {
        let (from, last) = (*self.stack.last()?, self.end.checked_sub(1)?);
        if from == last {
            self.stack.pop();
            self.end = last;
            return Some(Action::Reverse(last));
        }
        let snapshots = self.schedule.snapshots + 1 - self.depth();
        while self.durable.pop_if(|state| *state > last).is_some() {}
        if let Some(state) = self.durable.pop_if(|state| *state > from && snapshots > 1) {
            self.stack.push(state);
            return Some(Action::Load(state));
        }
        let to = from + Schedule::alone(self.end - from, snapshots).stride();
        self.stack.push(to);
        Some(Action::Advance { from, to })
    }
}
