//! Walking a schedule. The only state is the stack of stored steps, so a loop that stops early,
//! or resumes from a durable checkpoint, is simply planned afresh from what it holds.

use crate::{DiskLevel, Holding, Schedule};
use std::ops::Range;

/// State `n` is the one before step `n`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Action {
    /// Run from the state on top of the stack, and push state `to`.
    Advance { from: u64, to: u64 },
    /// Push this state, which is on durable storage.
    Load(u64),
    /// Take out the state beneath the top, which was loaded only to shorten the way there.
    Forget,
    /// The same as `Advance`, and write the states of the disk level that lie between.
    Shelve { from: u64, to: u64 },
    /// Push this state of the disk level.
    Unshelve(u64),
    /// Pop this state, and reverse its step. The state after it was popped last, or is the final.
    Reverse(u64),
    /// Set all but the lowest so many states aside. Only an [`Early`](crate::Early) sweep does that.
    Park(u64),
    /// Take out the top state, which is on disk too.
    Drop,
    /// Put the parked ones back on top.
    Unpark,
}

impl Action {
    /// Those that it repeats.
    pub fn steps(self) -> Option<Range<u64>> {
        match self {
            Self::Advance { from, to } | Self::Shelve { from, to } => Some(from..to),
            _ => None,
        }
    }

    /// The same as two actions, if it passes this state.
    pub(crate) fn cut_at(self, state: u64) -> Option<[Self; 2]> {
        let steps = self.steps().filter(|steps| steps.start < state && state < steps.end)?;
        Some([(steps.start, state), (state, steps.end)].map(|(from, to)| match self {
            Self::Shelve { .. } => Self::Shelve { from, to },
            _ => Self::Advance { from, to },
        }))
    }
}

#[derive(Clone, Debug)]
pub struct Cursor {
    schedule: Schedule,
    /// The stored states. The first is always 0.
    stack: Vec<u64>,
    /// The next state that the first pass stores.
    wanted: Option<u64>,
    end: u64,
    durable: Vec<u64>,
    holding: Holding,
    /// The positions that are not held, though their groups are. They are in order.
    holes: Vec<u64>,
    /// The states of the disk level after this one have been written since the turn.
    rewritten: u64,
    /// A longer sweep writes the disk level if it can, though that may not spare a step.
    in_memory: u64,
    /// The actions that follow the last, the next of them at the end.
    pending: Vec<Action>,
    /// The states of the last stretch that was [halved](Schedule::halves).
    halved: Range<u64>,
}

impl Cursor {
    pub fn new(schedule: Schedule) -> Self {
        let (stack, durable, holding, holes, pending) = Default::default();
        let mut cursor = Self {
            schedule,
            stack,
            wanted: None,
            end: 0,
            durable,
            holding,
            holes,
            rewritten: u64::MAX,
            in_memory: u64::MAX,
            pending,
            halved: 0..0,
        };
        cursor.store(0);
        if schedule.disk.states > 0 {
            cursor.wanted = Some(schedule.disk.steps());
        }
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

    /// The steps before this one remain to be reversed.
    pub fn end(&self) -> u64 {
        self.end
    }

    /// Says what became of the disk level. Until then, none of it is used.
    pub fn hold(&mut self, holding: Holding) {
        self.holding = holding;
    }

    /// Names positions of the disk level that an earlier epoch has not left it.
    pub fn lack(&mut self, holes: Vec<u64>) {
        self.holes = holes;
    }

    pub fn disk(&self) -> DiskLevel {
        self.schedule.disk
    }

    /// Forgets all that the first pass has stored of its `steps`, and holds at most so many states
    /// from now on. The disk level gets those that memory has no room for, at longer intervals.
    pub fn thin(&mut self, most: u64, steps: u64) {
        let Schedule { snapshots, disk, .. } = self.schedule;
        let states = disk.states.min(most.saturating_sub(snapshots));
        let disk = DiskLevel { states, period: disk.period.max(steps.div_ceil(states + 1)) };
        self.schedule = Schedule { snapshots: snapshots.min(most), disk, ..self.schedule };
        self.stack.truncate(1);
        self.holding.groups = 0;
    }

    /// The stretches of steps that the rest of the reversal repeats, in its order.
    pub fn repeats(self) -> impl Iterator<Item = Range<u64>> {
        self.filter_map(Action::steps)
    }

    /// The state that it will take from the disk level next, if that is there already, and memory has
    /// room for it from now on.
    pub fn next_from_disk(&self) -> Option<u64> {
        let mut scout = self.clone();
        while scout.depth() <= self.schedule.snapshots {
            match scout.next()? {
                Action::Unshelve(state) => return Some(state),
                Action::Shelve { .. } | Action::Load(_) => return None,
                _ => {}
            }
        }
        None
    }

    pub(crate) fn snapshots(&self) -> u64 {
        self.schedule.snapshots
    }

    /// As planned.
    pub(crate) fn repeats_a_step(&self) -> f64 {
        self.schedule.repeats() as f64 / self.schedule.steps.max(1) as f64
    }

    /// Those of the steps before `end`, if no states are left but the `durable` ones.
    pub(crate) fn repeats_after_loss(&self, end: u64, durable: &[u64]) -> u64 {
        let mut scout = self.clone();
        scout.hold(Holding { groups: 0, can_write: true });
        scout.turn(end, durable.into());
        scout.repeats().map(|steps| steps.end - steps.start).sum()
    }

    /// Leaves so many to early sweeps, which then use the disk for any more than `in_memory` steps.
    pub(crate) fn do_without(&mut self, snapshots: u64, in_memory: u64) {
        assert_eq!(self.depth(), 1, "it has stored states already");
        self.in_memory = in_memory;
        self.schedule.snapshots -= snapshots;
        self.schedule.stored = self.schedule.stored.min(self.schedule.snapshots);
    }

    /// Whether the state before the next step to reverse is at hand.
    pub(crate) fn can_reverse(&self) -> bool {
        self.stack.last().is_some_and(|state| state + 1 == self.end)
    }

    /// Whether a state of the latest advances keeps only its numbers, once the next has been made. Its
    /// fields are made again from the state before, so that the two steps are reversed together.
    pub fn is_hollow(&self, state: u64) -> bool {
        let Range { start, end } = self.halved;
        start < state && state + 3 <= end && (end - state) % 2 == 1
    }

    /// The snapshots that the stack takes.
    pub(crate) fn depth(&self) -> u64 {
        let (Range { start, end }, top) = (&self.halved, self.stack.last().copied().unwrap_or(0));
        let hollow_after = |state: u64| (end - state).saturating_sub(2) / 2;
        let is_in_it = start < &top && &top < end;
        let hollow = if is_in_it { hollow_after(*start) - hollow_after(top - 1) } else { 0 };
        self.stack.len() as u64 - hollow + u64::from(hollow > 0)
    }

    fn store(&mut self, state: u64) {
        let Schedule { steps, snapshots, stored, long_runs, .. } = self.schedule;
        let (steps, used) = (steps - state, self.depth());
        self.stack.push(state);
        self.wanted = (steps > 1 && used < stored).then(|| {
            let rest = Schedule::alone(steps, snapshots - used);
            state + Schedule { stored: stored - used, long_runs, ..rest }.stride()
        });
    }

    /// A way to a state after `from` that uses the disk level, given room for so many snapshots.
    fn shortcut(&self, from: u64, snapshots: u64) -> Option<(u64, Action)> {
        let disk = self.schedule.disk;
        let is_held = |&state: &u64| {
            let position = disk.position(state).filter(|it| self.holes.binary_search(it).is_err());
            let group = position.map_or(0, |position| disk.group(position));
            state > self.rewritten || self.holding.groups & group != 0
        };
        if let Some(state) = disk.within(from + 1..self.end).rfind(is_held) {
            return Some((state, Action::Unshelve(state)));
        }
        // States that an earlier epoch wrote are gone, and may be worth a sweep to write again.
        // That sweep would start from the last durable state, and so would the way without it.
        let durable = self.durable[..self.durable.partition_point(|&it| it < self.end)].last();
        let (top, from) = (from, durable.map_or(from, |&state| state.max(from)));
        let to = disk.within(from + 1..self.end).next_back().filter(|_| self.holding.can_write)?;
        let each = Schedule::repeats_in_stretch(disk.period, snapshots - 1);
        let pays_from = |from: u64| {
            let later = (to - from - 1) / disk.period;
            let first = Schedule::repeats_in_stretch(to - from - later * disk.period, snapshots);
            let with_disk = (to - from)
                .saturating_add(first)
                .saturating_add(later.saturating_mul(each))
                .saturating_add(Schedule::repeats_in_stretch(self.end - to, snapshots - 1));
            with_disk < Schedule::repeats_in_stretch(self.end - from, snapshots)
        };
        // A way that repeats steps twice may not keep that state, so the whole is compared too.
        let pays = pays_from(from) || self.end - from > snapshots && pays_from(top);
        (pays || self.end - from > self.in_memory).then_some((to, Action::Shelve { from: top, to }))
    }

    /// Spares an action all of its steps, or those before the latest durable state. That state
    /// stays on the stack only in the first case, since it would leave later steps a snapshot short.
    fn with_durable(&mut self, from: u64, to: u64, action: Action) -> (u64, Action) {
        while self.durable.pop_if(|state| *state >= self.end).is_some() {}
        let after = if let Action::Unshelve(_) = action { to } else { from };
        let Some(state) = self.durable.pop_if(|state| *state > after) else {
            return (to, action);
        };
        let rest = match action {
            _ if state >= to => return (state, Action::Load(state)),
            Action::Shelve { .. } => Action::Shelve { from: state, to },
            _ => Action::Advance { from: state, to },
        };
        self.pending = vec![Action::Forget, rest];
        (to, Action::Load(state))
    }

    fn choose(&mut self) -> Option<Action> {
        let (from, last) = (*self.stack.last()?, self.end.checked_sub(1)?);
        if from == last {
            self.stack.pop();
            self.end = last;
            self.halved = if last > self.halved.start { self.halved.clone() } else { 0..0 };
            return Some(Action::Reverse(last));
        } else if self.halved.contains(&from) {
            self.stack.push(from + 1);
            return Some(Action::Advance { from, to: from + 1 });
        }
        let snapshots = self.schedule.snapshots + 1 - self.depth();
        let (rest, long_runs) =
            (Schedule::alone(self.end - from, snapshots), self.schedule.long_runs);
        let to = from + Schedule { long_runs, ..rest }.stride();
        let mut way = (to, Action::Advance { from, to });
        if snapshots > 1 {
            let (to, action) = self.shortcut(from, snapshots).unwrap_or(way);
            way = self.with_durable(from, to, action);
        }
        if way.1 == (Action::Advance { from, to })
            && self.schedule.halves_stretch(self.end - from, snapshots)
        {
            self.halved = from..self.end;
            return self.choose();
        }
        self.stack.push(way.0);
        Some(way.1)
    }
}

impl Iterator for Cursor {
    type Item = Action;

    fn next(&mut self) -> Option<Action> {
        let action = self.pending.pop().or_else(|| self.choose())?;
        if let Action::Shelve { from, .. } = action {
            self.rewritten = from;
        }
        Some(action)
    }
}
