//! Takes one rank through the plan: every phase forwards, then the reversed ones backwards.

use super::durable::{Durable, Resumed};
use super::link::Crossing;
use super::machine::Machine;
use super::recompute::{Recomputation, is_hollow};
use super::shelf::{Shelf, Shelved};
use super::{Counters, Stop};
use crate::code::{self, PhaseCode, ReverseCode};
use crate::{Boundary, PhasePlan};
use ebbtide_comm::{Endpoint, Pass, Step};
use ebbtide_ir::{Array, Site};
use ebbtide_schedule::{Cursor, Early};
use std::collections::VecDeque;
use std::mem::take;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Instant;

/// What a snapshot takes besides its arrays, the references to them, and its messages.
pub const SNAPSHOT_BYTES: usize = 1024;

/// A state, by reference, with what the step that made it kept.
pub struct Snapshot {
    pub values: Vec<Array>,
    pub crossing: Crossing,
    /// Its number, if steps have been repeated from it since its witness was last compared.
    pub used_as: Option<u64>,
}

impl Snapshot {
    pub fn new(values: Vec<Array>, crossing: Crossing) -> Self {
        Self { values, crossing, used_as: None }
    }
}

/// What the first pass leaves for a phase's reversal.
pub struct Trail {
    /// The steps that have run and are not yet reversed.
    pub steps: u64,
    /// What the last step kept.
    pub kept: Vec<Array>,
    pub cursor: Cursor,
    /// In a resumed epoch, it changes the order of the cursor's actions.
    pub early: Option<Early>,
    /// The first has no values until the reversal: those are fixed.
    pub snapshots: Vec<Snapshot>,
    pub shelved: Shelved,
}

impl Trail {
    pub fn new(plan: &PhasePlan, crossing: Crossing) -> Self {
        Self {
            steps: 0,
            kept: Vec::new(),
            cursor: Cursor::new(plan.schedule),
            early: None,
            snapshots: vec![Snapshot::new(Vec::new(), crossing)],
            shelved: Shelved::default(),
        }
    }
}

pub struct Timeline {
    pub machine: Machine,
    /// The rank's number among those of its worker.
    pub task: usize,
    /// One for each phase that has begun and is not yet reversed.
    pub trails: Vec<Trail>,
    /// The steps whose lagging blocks have not run, with their arguments.
    pub lagging: VecDeque<(Step, Vec<Array>)>,
    pub durable: Durable,
    pub shelf: Shelf,
    /// The steps of time loops so far, by [`Pass`]. The engine may only have queued the latest.
    pub counts: [u64; 3],
    /// The most that the first pass held, whose messages may use memory that is later for adjoints.
    pub first_pass_bytes: usize,
    /// Whether it has given up the first pass's snapshots, for the disk that their messages took.
    pub has_shed: bool,
    /// Whether it goes on with what an earlier epoch has left on disk.
    pub has_inherited: bool,
}

impl Timeline {
    pub async fn sweep(&mut self, phases: &[PhaseCode], plans: &[PhasePlan]) -> Result<(), Stop> {
        let from = self.machine.around.resume.get().map(|resume| resume.from);
        let mut resumed = from.map(|from| self.resume(from, plans)).transpose()?;
        self.inherit(from, plans).await?;
        if !from.is_some_and(Boundary::is_reverse) {
            for p in self.trails.len().saturating_sub(1)..phases.len() {
                self.machine.engine.begin_pass(p, false);
                self.flood(&phases[p], &plans[p], resumed.take()).await?;
            }
            self.machine.until(Endpoint::finish_pass).await?;
            self.first_pass_bytes = self.machine.link.take_peak_bytes();
            self.machine.times.turned = Some(Instant::now());
        }
        self.machine.until(Endpoint::compare_kept).await?;
        self.compare_shelves(plans).await?;
        self.fit_snapshots_to_disks(plans).await?;
        for p in (0..self.trails.len()).rev() {
            if let Some(reverse) = &phases[p].reverse {
                self.machine.engine.begin_pass(p, true);
                self.ebb(&phases[p], reverse, &plans[p], resumed.take()).await?;
            }
            self.trails.pop();
        }
        self.machine.until(Endpoint::finish_pass).await
    }

    /// The first pass over a phase.
    async fn flood(
        &mut self,
        phase: &PhaseCode,
        plan: &PhasePlan,
        resumed: Option<Resumed>,
    ) -> Result<(), Stop> {
        let (states, made) = (phase.initial.len(), phase.pass.finals.len() + phase.kept());
        let resumed = resumed.and_then(|(values, _)| values);
        let mut values = resumed.unwrap_or_else(|| self.enter(phase, plan));
        for n in self.trail().steps..plan.steps {
            self.keep_to_disk_cap()?;
            let boundary = Boundary::forward(plan.offset + n);
            if self.is_wanted(boundary).await? {
                self.save_flood(phase, boundary, &values).await?;
            }
            if self.machine.engine.can_end_save() {
                self.check_save(phase).await?;
            }
            self.shed_if_crowded();
            if plan.schedule.disk.states > 0 && !self.has_shed {
                // A state that cannot be written is only lost, and the reverse pass repeats more.
                self.shelf.has_failed |= self.shelve(n, &values).is_err();
            }
            let is_stored = self.trail().cursor.stores(n);
            if is_stored && !self.has_shed {
                self.push(values.clone(), n + 1 < plan.steps);
            }
            if is_stored || n > 0 && self.trail().cursor.wanted() == Some(n + 1) {
                self.witness(plan, n, &values)?;
            }
            values.truncate(states);

            let step = plan.step(n, Pass::First);
            self.machine.engine.name_state(step, &values);
            self.begin(step).await?;
            // The window has just ensured that the oldest step's sums are complete.
            self.catch_up(phase, self.machine.around.plan.windows.lag as usize - 1).await?;
            self.machine.step = step;
            if let Err(stop) = self.machine.call(&phase.first, &mut values).await {
                // A check of an earlier step may still be waiting to name the cause.
                if self.machine.can_wind_up(&stop) {
                    self.catch_up(phase, 0).await?;
                } else if matches!(stop, Stop::Model(_)) {
                    self.catch_up(phase, self.steps_that_need_all(phase)).await?;
                }
                return Err(stop);
            }
            self.machine.engine.settle(&mut values[0])?;
            let stops = values.remove(0)[0] == 0.0 && plan.is_loop;
            // What waits for a sum, such as a gauge's gap, is no part of the state.
            self.machine.watch.end_step(&values[..made]);
            self.machine.engine.remember(step, &values[phase.pass.finals.len()..made]);
            if phase.lagging.instructions.is_empty() {
                values.truncate(made);
            } else {
                self.lagging.push_back((step, values.split_off(made)));
            }
            self.end(plan, stops.then_some(phase.test_site)).await?;
            self.trail().steps += 1;
            if stops {
                break;
            }
        }
        self.catch_up(phase, 0).await?;
        self.check_save(phase).await?;
        self.finish_shelving().await?;
        self.trail().kept = values.split_off(phase.pass.finals.len());
        self.conclude(&phase.pass, values);
        Ok(())
    }

    /// Starts a phase's trail, and gives its first state.
    fn enter(&mut self, phase: &PhaseCode, plan: &PhasePlan) -> Vec<Array> {
        let crossing = self.machine.link.snapshot(phase.reverse.is_some() && plan.is_loop);
        self.trails.push(Trail::new(plan, crossing));
        let values = self.fixed(&phase.initial);
        self.machine.slots.clear(phase.pass.unneeded[0].iter().copied());
        values
    }

    /// Reverses a phase. `next` is always the state after the step that is reversed next.
    async fn ebb(
        &mut self,
        phase: &PhaseCode,
        code: &ReverseCode,
        plan: &PhasePlan,
        resumed: Option<Resumed>,
    ) -> Result<(), Stop> {
        let (last, mut adjoint) = match resumed {
            Some(resumed) => resumed,
            None => self.turn(phase, code, plan).await?,
        };
        let (initial, loadable) =
            (self.fixed(&phase.initial), self.loadable(self.trails.len() - 1, plan));
        let (states, trail) = (initial.len(), self.trail());
        trail.snapshots[0].values = initial;
        trail.cursor.turn(trail.steps + u64::from(last.is_none()), loadable);
        let (steps, cursor, offset) = (trail.steps, trail.cursor.clone(), plan.offset);
        let repeats = cursor.repeats().map(move |steps| offset + steps.start..offset + steps.end);
        self.machine.link.with(|endpoint| endpoint.foresee(|| Box::new(repeats)));

        // With its snapshots at hand, it has no far way to go.
        let has_lost = !self.has_inherited || self.trail().early.is_some();
        let from = self.machine.around.resume.get().map(|resume| resume.from).filter(|_| has_lost);
        let (mut values, mut recomputation) =
            (Vec::new(), Recomputation::new(code, plan, states, from));
        // Only the state that ends the phase cannot be recomputed.
        let end = last.is_some().then_some(steps);
        let mut next = match last {
            Some(last) => last,
            None => self.recover(&mut recomputation, steps).await?,
        };
        self.dismiss_witness(plan.offset, steps, &next)?;
        for n in (0..steps).rev() {
            let saved = (end == Some(n + 1)).then_some(&next[..]);
            self.keep_to_disk_cap()?;
            let boundary = Boundary::reverse(plan.offset + n);
            if self.is_wanted(boundary).await? {
                let Recomputation { ready, chain, .. } = &recomputation;
                let stored = (0..=n).rev().zip(ready).filter(|(_, state)| !is_hollow(state));
                for (n, state) in stored.filter(|it| !chain.vouches_for(it.0)) {
                    self.check_witness(plan.offset, n, state)?;
                }
                self.save(boundary, saved, &adjoint).await?;
            }
            let mut state = self.recover(&mut recomputation, n).await?;
            let step = plan.step(n, Pass::Reverse);
            self.begin(step).await?;
            self.fill(&recomputation, n, &mut state).await?;
            self.machine.engine.recall(step, &mut next[phase.pass.finals.len()..])?;
            values.extend_from_slice(&state[..states]);
            values.append(&mut next);
            values.append(&mut adjoint);
            self.reverse_step(&mut recomputation, &mut values).await?;
            std::mem::swap(&mut adjoint, &mut values);
            self.machine.watch.end_step(&adjoint);
            let lent = &code.step[code.step.params][..states];
            self.machine.slots.clear(lent.iter().map(|param| param.slot()));
            next = state;

            // The step has just brought the state into the cache.
            self.dismiss_witness(plan.offset, n, &next)?;
            self.end(plan, None).await?;
            self.trail().steps = n;
        }
        // What an early sweep has left unwritten is of no more use.
        _ = self.pause_shelving();
        self.conclude(&code.pass, adjoint);
        // A damaged state must show before the first block alone finds fault with a gradient.
        self.finish_work()
    }

    /// Gives a phase's last state and its first adjoint state.
    async fn turn(
        &mut self,
        phase: &PhaseCode,
        code: &ReverseCode,
        plan: &PhasePlan,
    ) -> Result<Resumed, Stop> {
        let (mut next, mut adjoint) = (self.fixed(&phase.pass.finals), Vec::new());
        next.append(&mut take(&mut self.trail().kept));
        self.begin(Step { in_loop: None, ..plan.step(plan.steps, Pass::Reverse) }).await?;
        self.machine.call(&code.start, &mut adjoint).await?;
        self.end(plan, None).await?;
        self.machine.slots.clear(code.pass.unneeded[0].iter().copied());
        Ok((Some(next), adjoint))
    }

    pub async fn begin(&mut self, step: Step) -> Result<(), Stop> {
        self.machine.step = step;
        crate::profile::begin_step(step);
        self.machine.around.scheduler.offer_pause(self.task).await;
        self.machine.until(|endpoint| endpoint.begin_step(step)).await?;
        self.machine.engine.begin_step(step, &self.machine.around.counters[self.task])?;
        let Durable { queued, unchecked, .. } = &self.durable;
        if queued.is_some() && unchecked.is_empty() && self.machine.engine.can_end_save() {
            self.end_save()?;
        }
        self.tend_saves();
        Ok(())
    }

    pub async fn end(&mut self, plan: &PhasePlan, stops: Option<Site>) -> Result<(), Stop> {
        if let Step { in_loop: Some(_), pass, .. } = self.machine.step {
            let (Machine { engine, around, .. }, pass_number) = (&mut self.machine, pass as usize);
            self.counts[pass_number] += plan.stride;
            engine.count(&around.counters[self.task].steps[pass_number], self.counts[pass_number]);
            if pass == Pass::First && self.machine.around.plan.is_reference(plan.offset) {
                self.machine.ledger.reference.steps += plan.stride;
            }
            if self.machine.link.0.is_offline() {
                self.counters().offline_steps.fetch_add(plan.stride, Relaxed);
            }
        }
        let Machine { engine, around, work, .. } = &mut self.machine;
        engine.end_step(*work, &around.counters[self.task]);
        self.machine.until(|endpoint| endpoint.end_step(stops)).await
    }

    /// Runs lagging blocks until at most `behind` are left. The lag is fixed, so that the same
    /// failure comes first on every run.
    pub async fn catch_up(&mut self, phase: &PhaseCode, behind: usize) -> Result<(), Stop> {
        while self.lagging.len() > behind
            && let Some((step, mut deferred)) = self.lagging.pop_front()
        {
            self.machine.step = step;
            self.machine.call(&phase.lagging, &mut deferred).await?;
        }
        Ok(())
    }

    /// The last lagging steps, which a block that has failed alone cannot run.
    fn steps_that_need_all(&self, phase: &PhaseCode) -> usize {
        let is_local = !phase.lagging.queues_work();
        let can_run = |(_, deferred): &&(Step, Vec<Array>)| {
            is_local && deferred.iter().all(|array| self.machine.engine.can_settle_alone(array))
        };
        self.lagging.iter().skip_while(can_run).count()
    }

    /// Waits for all that the engine has queued, and takes in what that shows.
    pub fn finish_work(&mut self) -> Result<(), Stop> {
        self.end_save()?;
        let Machine { engine, ledger, around, .. } = &mut self.machine;
        ledger.kinks += engine.finish(&around.counters[self.task])?;
        Ok(())
    }

    /// For when none of its steps has work left.
    pub fn show_counts(&self) {
        let counters = self.counters().steps.iter();
        counters.zip(self.counts).for_each(|(counter, n)| counter.store(n, Relaxed));
    }

    pub fn counters(&self) -> &Counters {
        &self.machine.around.counters[self.task]
    }

    pub fn trail(&mut self) -> &mut Trail {
        self.trails.last_mut().expect("a phase is under way")
    }

    pub fn push(&mut self, values: Vec<Array>, may_repeat: bool) {
        let crossing = self.machine.link.snapshot(may_repeat);
        self.trail().snapshots.push(Snapshot::new(values, crossing));
    }

    fn fixed(&self, slots: &[usize]) -> Vec<Array> {
        slots.iter().map(|&slot| self.machine.slots.0[slot].clone()).collect()
    }

    fn conclude(&mut self, pass: &code::Pass, finals: Vec<Array>) {
        let slots = &mut self.machine.slots;
        pass.finals.iter().zip(finals).for_each(|(&slot, array)| slots.0[slot] = array);
        slots.clear(pass.unneeded[1].iter().copied());
    }
}
