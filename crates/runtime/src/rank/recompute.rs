//! Follows the schedule of a reversal, and so supplies the state before each step.
//!
//! Where payloads are kept, a repeated step waits for the network little or not at all. Such steps
//! run *early*, while a reversed step's cotangents travel, and take the room of the states that have
//! been reversed. What runs when depends only on the plan and on which steps are kept, so it is the
//! same on all ranks.
//!
//! An epoch that resumes lacks the earlier ones' snapshots, and may have far to go to its first
//! reversed step. So checkpoints can be taken at the states that it makes for the first time.
//! Several blocks make its later sweeps [beside the reversal](ebbtide_schedule::Early).

use super::Stop;
use super::timeline::{Snapshot, Timeline, Trail};
use super::witnesses::Chain;
use crate::code::ReverseCode;
use crate::{Boundary, PhasePlan};
use ebbtide_comm::{Endpoint, Pass};
use ebbtide_ir::Array;
use ebbtide_schedule::Action;
use std::collections::VecDeque;
use std::ops::Range;

/// The most steps to repeat during one that is reversed. Only the first may use the network.
const EARLY_STEPS: usize = 2;

pub struct Recomputation<'a> {
    code: &'a ReverseCode,
    plan: &'a PhasePlan,
    /// How many of a snapshot's values are the state.
    states: usize,
    /// The states that the schedule has given up, in the order of their reversal.
    pub ready: VecDeque<Vec<Array>>,
    /// What is left of the schedule's last action.
    action: Option<Action>,
    /// The state that an unfinished advance has come to.
    advanced: Option<Vec<Array>>,
    /// The snapshots that have been set aside for a piece of a later sweep.
    parked: Option<Vec<Snapshot>>,
    /// Whether the endpoint stands at the state on top of the stack.
    is_at_top: bool,
    /// The latest run of steps that this epoch has taken for the first time. It has taken none before.
    new_steps: Range<u64>,
    /// For so many more repeats the ranks stay online, so that a checkpoint becomes complete.
    online_steps: u32,
    pub chain: Chain,
}

impl<'a> Recomputation<'a> {
    pub fn new(
        code: &'a ReverseCode,
        plan: &'a PhasePlan,
        states: usize,
        resumed_from: Option<Boundary>,
    ) -> Self {
        let (ready, action, advanced, parked, is_at_top, online_steps) = Default::default();
        let first = resumed_from
            .map_or(0, |from| from.state().map_or(u64::MAX, |n| n.saturating_sub(plan.offset)));
        let (new_steps, chain) = (first..u64::MAX, Chain::default());
        Self {
            code,
            plan,
            states,
            ready,
            action,
            advanced,
            parked,
            is_at_top,
            new_steps,
            online_steps,
            chain,
        }
    }

    /// Notes that a step is repeated, and tells whether this epoch has not taken it before.
    fn is_new(&mut self, step: u64) -> bool {
        if step < self.new_steps.start {
            self.new_steps = step..step;
        }
        let is_new = step == self.new_steps.end;
        self.new_steps.end += u64::from(is_new);
        is_new
    }
}

/// Stands for a field that was not stored. See `journal/every-second-state.md`.
struct Hollow;

fn hollow() -> Array {
    Array::holding(Hollow)
}

pub fn is_hollow(state: &[Array]) -> bool {
    state.iter().any(|array| array.held::<Hollow>().is_some())
}

fn is_field(array: &Array) -> bool {
    array.held::<ebbtide_blocks::Field>().is_some()
}

impl Timeline {
    /// Inside reversed step `n`, makes the fields of its state again if those were not stored.
    pub async fn fill(
        &mut self,
        work: &Recomputation<'_>,
        n: u64,
        state: &mut [Array],
    ) -> Result<(), Stop> {
        if !is_hollow(state) {
            return Ok(());
        }
        let top = self.trail().snapshots.last().map(|top| &top.values);
        let mut values = work.ready.front().or(top).expect("it has a base")[..work.states].to_vec();
        let step = std::mem::replace(&mut self.machine.step, work.plan.step(n - 1, Pass::Repeat));
        self.machine.call(&work.code.again, &mut values).await?;
        self.machine.step = step;
        let made = state.iter_mut().zip(values).filter(|(_, it)| is_field(it));
        made.for_each(|(own, field)| *own = field);
        Ok(())
    }

    /// Gives the state before step `n`, which is the next that the schedule gives up.
    pub async fn recover(
        &mut self,
        work: &mut Recomputation<'_>,
        n: u64,
    ) -> Result<Vec<Array>, Stop> {
        let after = Boundary::reverse(work.plan.offset + n);
        loop {
            if let Some(state) = work.ready.pop_front() {
                return Ok(state);
            }
            match self.next_action(work) {
                Some(action) if work.ready.is_empty() => {
                    self.act(work, action, Some(after)).await?
                }
                _ => assert!(!work.ready.is_empty(), "a step is left"),
            }
        }
    }

    /// Replaces the arguments of a reversed step by its results.
    pub async fn reverse_step(
        &mut self,
        work: &mut Recomputation<'_>,
        values: &mut Vec<Array>,
    ) -> Result<(), Stop> {
        let (code, step) = (&work.code.step, self.machine.step);
        if self.early_action(work, 0).is_none() {
            return self.machine.call(code, values).await;
        }
        // A rank that fails here still owes its neighbours the repeated steps.
        let sent = self.machine.send_cotangents(code, values).await;
        self.machine.link.with(Endpoint::interrupt_step);
        for nth in 0..EARLY_STEPS {
            let Some(action) = self.early_action(work, nth) else { break };
            self.machine.around.scheduler.give_way(self.task).await;
            self.act(work, action, None).await?;
        }
        self.begin(step).await?;
        self.machine.finish(code, &mut sent?, values).await
    }

    /// The next action, if it may come before its time.
    fn early_action(&mut self, work: &mut Recomputation, nth: usize) -> Option<Action> {
        let (plan, is_keeping) = (work.plan, self.machine.link.0.keeps_payloads());
        let action = is_keeping.then(|| self.next_action(work))??;
        let Action::Advance { from, .. } = action else { return None };
        let held = (self.trail().snapshots.len() + work.ready.len()) as u64;
        let has_room = held + plan.repeat_room <= plan.schedule.snapshots;
        let is_offline = self.machine.link.0.is_kept_by_all(plan.offset + from);
        (has_room && (is_offline || nth == 0 && !plan.repeats_sums)).then_some(action)
    }

    /// The next action that makes a state. Those that the schedule gives up before it become ready.
    fn next_action(&mut self, work: &mut Recomputation) -> Option<Action> {
        let trail = self.trail();
        loop {
            work.action = work.action.or_else(|| match &mut trail.early {
                Some(early) => early.next(&mut trail.cursor),
                None => trail.cursor.next(),
            });
            let top = trail.snapshots.len() - 1;
            if work.action.take_if(|action| *action == Action::Forget).is_some() {
                trail.snapshots.remove(top - 1);
                continue;
            }
            if work.action.take_if(|action| matches!(action, Action::Reverse(_))).is_none() {
                return work.action;
            }
            work.ready.push_back(std::mem::take(&mut trail.snapshots[top].values));
            // A checkpoint needs what crossed the first state, until the phase is reversed.
            trail.snapshots.truncate(top.max(1));
            work.is_at_top = false;
        }
    }

    /// Does an action, or one step of it. Unless that is early, it comes `after` a boundary.
    async fn act(
        &mut self,
        work: &mut Recomputation<'_>,
        action: Action,
        after: Option<Boundary>,
    ) -> Result<(), Stop> {
        let plan = work.plan;
        work.action = None;
        let (from, to, rest) = match action {
            Action::Advance { from, to } => (from, to, Action::Advance { from: from + 1, to }),
            Action::Shelve { from, to } => (from, to, Action::Shelve { from: from + 1, to }),
            Action::Load(n) => {
                let snapshot = self.load(plan.offset + n)?;
                self.trail().snapshots.push(snapshot);
                return self.witness_top(plan, n);
            }
            Action::Unshelve(n) => {
                return self.unshelve(n).and_then(|()| self.witness_top(plan, n));
            }
            Action::Park(kept) => {
                work.parked = Some(self.trail().snapshots.split_off(kept as usize));
                self.machine.engine.set_early(true);
                return Ok(());
            }
            Action::Drop => {
                self.trail().snapshots.pop();
                return Ok(());
            }
            Action::Unpark => {
                self.trail().snapshots.extend(work.parked.take().expect("some were parked"));
                work.is_at_top = false;
                self.machine.engine.set_early(false);
                return Ok(());
            }
            Action::Reverse(_) | Action::Forget => unreachable!("it makes no state"),
        };
        let shelves = matches!(action, Action::Shelve { .. });
        self.machine.link.0.stay_online(shelves || work.online_steps > 0);
        work.online_steps = work.online_steps.saturating_sub(1);
        let top = self.trails.last_mut().and_then(|trail| trail.snapshots.last_mut());
        let top = top.expect("an advance starts from a snapshot");
        if work.advanced.is_none() {
            top.used_as = Some(from);
        }
        if !std::mem::replace(&mut work.is_at_top, true) {
            self.machine.link.restore(&top.crossing);
        }
        let mut values = work.advanced.take().unwrap_or_else(|| top.values[..work.states].into());
        let step = plan.step(from, Pass::Repeat);
        self.machine.engine.name_state(step, &values);
        self.begin(step).await?;
        self.machine.call(&work.code.again, &mut values).await?;
        let is_new = work.is_new(from);
        if is_new {
            self.machine.engine.remember(step, &values[work.states..]);
        }
        self.end(plan, None).await?;
        if shelves {
            self.shelve(from + 1, &values).map_err(super::shelf::fault)?;
        }
        // Nothing waits for a sweep that is early, so it takes no checkpoint's turn.
        if is_new
            && work.parked.is_none()
            && let Some(boundary) = after.map(|after| after.repeating(plan.offset + from + 1))
            && self.is_wanted(boundary).await?
        {
            self.save(boundary, Some(&values), &[]).await?;
            work.online_steps = self.machine.around.plan.windows.reverse + 2;
        }
        if work.parked.is_none() {
            work.chain.extend(from, self.machine.engine.has_witness(plan.offset + from + 1));
        }
        if from + 1 < to {
            values.truncate(work.states);
            (work.action, work.advanced) = (Some(rest), Some(values));
        } else {
            if shelves && work.parked.is_none() {
                self.pause_shelving().map_err(super::shelf::fault)?;
            }
            let may_repeat = to + 1 < self.trail().cursor.end();
            let Trail { cursor, snapshots, .. } = self.trail();
            if cursor.is_hollow(from) {
                let before = snapshots.last_mut().expect("it was made");
                before.values.iter_mut().filter(|it| is_field(it)).for_each(|it| *it = hollow());
                before.used_as = None;
            }
            if !cursor.is_hollow(to) {
                self.witness(plan, to, &values)?;
            }
            self.push(values, may_repeat);
        }
        Ok(())
    }
}
