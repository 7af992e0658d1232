//! Lets a resumed reversal make its long sweeps early, a few steps at a time.
//!
//! It has only a few durable states, and must sweep from each to the next before it can reverse the
//! steps between them. Those steps wait for the network, as the reversed ones do. So each sweep runs
//! beside the reversal of the steps after it. The actions are the cursor's own, in another order.
//! `journal/survivors.md` has the figures.

use crate::binomial::least;
use crate::{Action, Cursor};
use std::collections::VecDeque;

/// While a piece runs, it holds so many more states: its start, and one that is being written.
const PASSING: u64 = 2;
/// The repeats that it may add to each step of a first pass that has yet to end.
const LATER_STEPS: f64 = 0.5;

/// Where the turns between sweeping and reversing cut no batch of steps in two.
#[derive(Clone, Copy, Debug)]
pub struct Rhythm {
    /// A piece of a sweep ends at a multiple of this, counted from so many steps before the loop.
    pub forward: u64,
    pub offset: u64,
    /// The most steps that are reversed between two pieces.
    pub reverse: u64,
}

/// Stands between a cursor and whoever carries its actions out.
#[derive(Debug)]
pub struct Early {
    rhythm: Rhythm,
    /// The most states that the sweeps may hold between their pieces.
    room: u64,
    /// A copy of the cursor, which has passed the last of the sweeps.
    scout: Option<Cursor>,
    /// Those that have begun, as they are due. Only the last has work left.
    sweeps: VecDeque<Sweep>,
    /// The steps that have been reversed since the last piece.
    reversed: u64,
    ready: VecDeque<Action>,
}

#[derive(Debug)]
struct Sweep {
    /// The cursor comes to it once this step has been reversed.
    due: u64,
    /// How many of the cursor's actions it stands for.
    actions: usize,
    left: VecDeque<Action>,
    /// The states that it has put on the stack. Those of the last sweep are lowest, above the first state.
    held: u64,
    /// Its last state, if it has left that on disk.
    shelved: Option<u64>,
}

impl Early {
    /// For a loop that has no states before `end` but the `durable` ones, which are in order. It takes
    /// its room from a cursor that has stored nothing yet, unless that has too little. A loss may
    /// cost each step one more repeat than was planned, and it takes no room that would cost more.
    pub fn new(cursor: &mut Cursor, durable: &[u64], end: u64, rhythm: Rhythm) -> Option<Self> {
        let states = || durable.iter().copied().filter(|&state| state < end);
        let gaps = [0].into_iter().chain(states()).zip(states().chain([end]));
        let longest = gaps.map(|(from, to)| to - from).max().filter(|&steps| steps > 0)?;
        let snapshots = cursor.snapshots();
        let most = Some(snapshots / 4).filter(|&most| most >= 2)?;
        // One is left over, so that a short sweep does not keep the next from beginning.
        let reach = |room: u64| (room - 1).saturating_mul(snapshots - 2 * room);
        let (room, in_memory) = match cursor.disk().states {
            0 => (least(2, most, |room| reach(room) >= longest), u64::MAX),
            // A disk level's stretches may leave no more. The queue hides a sweep of one or two.
            _ => (1, 2 * snapshots),
        };
        let allowed = ((cursor.repeats_a_step() + 1.0) * end as f64) as u64;
        let fits = |&room: &u64| {
            let mut trial = cursor.clone();
            trial.do_without(room, in_memory);
            trial.repeats_after_loss(end, durable) <= allowed
                && trial.repeats_a_step() <= cursor.repeats_a_step() + LATER_STEPS
        };
        let less = |&room: &u64| Some(room / 2).filter(|&room| room >= 2);
        let room = std::iter::successors(Some(room), less).find(fits)?;
        cursor.do_without(room, in_memory);
        let (scout, sweeps, reversed, ready) = Default::default();
        Some(Self { rhythm, room, scout, sweeps, reversed, ready })
    }

    pub fn next(&mut self, cursor: &mut Cursor) -> Option<Action> {
        if let Some(action) = self.ready.pop_front() {
            return Some(action);
        }
        let action = cursor.next()?;
        if let Action::Reverse(_) = action {
            self.follow_reversed(cursor);
        }
        Some(action)
    }

    fn follow_reversed(&mut self, cursor: &mut Cursor) {
        if self.sweeps.back().is_none_or(|last| last.left.is_empty()) {
            self.sweeps.extend(Sweep::next_of(self.scout.get_or_insert_with(|| cursor.clone())));
        }
        self.reversed += 1;
        let is_turn = self.reversed >= self.rhythm.reverse || !cursor.can_reverse();
        if let Some(sweep) = self.sweeps.pop_front_if(|sweep| sweep.due == cursor.end()) {
            cursor.take(sweep.actions).for_each(drop);
            (self.ready, self.reversed) = (sweep.left, 0);
            self.ready.extend(sweep.shelved.map(Action::Unshelve));
        } else if is_turn && cursor.depth() + PASSING <= cursor.snapshots() {
            let reversed = std::mem::take(&mut self.reversed);
            let room = self.room - self.sweeps.iter().rev().skip(1).map(|it| it.held).sum::<u64>();
            // The next that is due gains on the reversal, or the queue would wait for its last piece.
            let least = reversed + u64::from(self.sweeps.len() == 1);
            if let Some(sweep) = self.sweeps.back_mut() {
                let pace = sweep.steps().div_ceil((cursor.end() - sweep.due).div_ceil(reversed));
                self.ready = sweep.piece(pace.max(least), self.rhythm, room);
            }
        }
    }
}

impl Sweep {
    /// The next that needs no state in memory but the first.
    fn next_of(scout: &mut Cursor) -> Option<Self> {
        let first = loop {
            match (scout.depth(), scout.next()?) {
                (2.., _) | (_, Action::Unshelve(_)) => {}
                (_, first) => break first,
            }
        };
        let (due, mut left) = (scout.end(), VecDeque::new());
        for action in [first].into_iter().chain(scout) {
            let has_shelved = left.iter().any(|it| matches!(it, Action::Shelve { .. }));
            match action {
                Action::Forget => {}
                // From here on the states are reversed as they are.
                Action::Advance { from, to } if to == from + 1 => break,
                Action::Reverse(_) | Action::Unshelve(_) => break,
                _ if has_shelved => break,
                _ => {}
            }
            left.push_back(action);
        }
        (!left.is_empty()).then_some(Self {
            due,
            actions: left.len(),
            left,
            held: 0,
            shelved: None,
        })
    }

    fn steps(&self) -> u64 {
        self.left.iter().filter_map(|action| action.steps()).map(|it| it.end - it.start).sum()
    }

    /// The actions for at least so many steps, as far as it has the `room` for the states that they leave.
    fn piece(&mut self, steps: u64, rhythm: Rhythm, room: u64) -> VecDeque<Action> {
        let start = self.left.iter().find_map(|action| action.steps()).map_or(0, |it| it.start);
        let end = (rhythm.offset + start + steps).next_multiple_of(rhythm.forward) - rhythm.offset;
        let (kept, mut piece) = (1 + self.held, VecDeque::new());
        while let Some(&action) = self.left.front()
            && let replaces = self.left.get(1) == Some(&Action::Forget)
            && (action == Action::Forget || replaces || self.held < room)
            && action.steps().is_none_or(|steps| steps.start < end)
        {
            if let Some([before, after]) = action.cut_at(end) {
                self.left[0] = after;
                // The state at the cut is forgotten once the next has been made, as its start may be.
                self.left.insert(usize::from(!replaces), Action::Forget);
                self.left.push_front(before);
                continue;
            }
            self.held = if action == Action::Forget { self.held - 1 } else { self.held + 1 };
            piece.extend(self.left.pop_front());
        }
        let last = piece.iter().rfind(|&&action| action != Action::Forget);
        if let Some(&Action::Shelve { to, .. }) = last.filter(|_| self.left.is_empty()) {
            (self.held, self.shelved) = (self.held - 1, Some(to));
            piece.push_back(Action::Drop);
        }
        if !piece.is_empty() {
            piece.push_front(Action::Park(kept));
            piece.push_back(Action::Unpark);
        }
        piece
    }
}
