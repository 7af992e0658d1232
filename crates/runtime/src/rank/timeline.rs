//! Takes one rank through the plan: every phase forwards, then the reversed ones backwards.

use super::checksum::checksum;
use super::ledger::Ledger;
use super::link::{Link, unmetered};
use super::machine::{Machine, Slots};
use super::{Contribution, Counters, Ending, Stop, Surroundings, Times};
use crate::code::{self, PhaseCode, RankCode, ReverseCode};
use crate::{Error, PhasePlan, Piece};
use ebbtide_comm::{Endpoint, Open, Pass, Step};
use ebbtide_ir::{Array, Site};
use ebbtide_schedule::{Action, Cursor};
use std::collections::VecDeque;
use std::mem::take;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::task::Poll;
use std::time::Instant;

/// What a snapshot takes besides its arrays, the references to them, and its messages.
pub const SNAPSHOT_BYTES: usize = 1024;

/// A state, by reference, with what the step that made it kept.
struct Snapshot {
    values: Vec<Array>,
    /// The messages and requests that cross it, if steps may be repeated from here.
    open: Option<Open>,
}

/// What the first pass leaves for a phase's reversal.
struct Trail {
    /// How many steps have run.
    steps: u64,
    /// What the last of them kept.
    kept: Vec<Array>,
    cursor: Cursor,
    /// The first has no values: those are fixed.
    snapshots: Vec<Snapshot>,
    /// Checksums of the first pass: of each stored state, and of the state before it, which is
    /// the last that the stretch before it recomputes.
    witnesses: Vec<(u64, u64)>,
}

struct Timeline {
    machine: Machine,
    counters: Arc<Counters>,
    /// The steps whose lagging blocks have not run, with their arguments.
    lagging: VecDeque<(Step, Vec<Array>)>,
}

/// The task of one rank. It is pending whenever its endpoint is, and needs no waker.
pub async fn run(
    piece: Piece,
    endpoint: Endpoint,
    around: Arc<Surroundings>,
    counters: Arc<Counters>,
) -> Ending {
    let RankCode { phases, slots, targets, kernel_calls, .. } = RankCode::new(&piece.sweeps);
    drop(piece.sweeps.phases);
    let machine = Machine {
        around: around.clone(),
        rank: piece.rank,
        tables: piece.sweeps.tables,
        ledger: Ledger::new(targets.len()),
        targets,
        slots: Slots(slots),
        link: Link(endpoint),
        step: Step { number: 0, in_loop: None, pass: Pass::First },
        careful: vec![false; kernel_calls],
        times: Times::default(),
        staged: Vec::new(),
    };
    let mut timeline = Timeline { machine, counters, lagging: VecDeque::new() };
    let ended = timeline.sweep(&phases, &around.plan.phases).await;
    let mut machine = timeline.machine;
    if let Some((_, reply)) = around.inspected.get().filter(|(rank, _)| *rank == machine.rank) {
        _ = reply.send(machine.link.with(|endpoint| endpoint.describe_record()));
    }
    let contribution = match ended.and_then(|()| contribution(&mut machine)) {
        Ok(contribution) => Some(contribution),
        Err(Stop::Halted) => None,
        Err(Stop::Machine(why)) => {
            around.scheduler.halt(Error::Machine(why));
            None
        }
        Err(Stop::Model(failure)) => {
            // The ranks agree on which failure came first, and then every worker is halted.
            let reason = postcard::to_stdvec(&failure).expect("memory can be written");
            machine.link.with(|endpoint| endpoint.fail(reason));
            _ = machine.until(|_| Poll::Pending).await;
            None
        }
    };
    Ending { contribution, times: machine.times }
}

fn contribution(machine: &mut Machine) -> Result<Contribution, Stop> {
    let Machine { rank, ledger, targets, around, .. } = machine;
    // Rows that come back from disk belong to the job's result.
    let entries = unmetered(|| ledger.entries(&*around.disk))?;
    let (misfit, kinks) = (take(&mut ledger.misfit), ledger.kinks);
    Ok(Contribution { rank: *rank, misfit, kinks, targets: take(targets), entries })
}

impl Timeline {
    async fn sweep(&mut self, phases: &[PhaseCode], plans: &[PhasePlan]) -> Result<(), Stop> {
        let mut trails = Vec::new();
        for (phase, plan) in phases.iter().zip(plans) {
            trails.push(self.flood(phase, plan).await?);
        }
        self.machine.until(Endpoint::finish_pass).await?;
        self.machine.times.turned = Some(Instant::now());
        for ((phase, plan), trail) in phases.iter().zip(plans).zip(trails).rev() {
            if let Some(reverse) = &phase.reverse {
                self.ebb(phase, reverse, plan, trail).await?;
            }
        }
        self.machine.until(Endpoint::finish_pass).await
    }

    /// The first pass over a phase.
    async fn flood(&mut self, phase: &PhaseCode, plan: &PhasePlan) -> Result<Trail, Stop> {
        let (states, made) = (phase.initial.len(), phase.pass.finals.len() + phase.kept());
        let repeats = phase.reverse.is_some() && plan.is_loop;
        let mut trail = Trail {
            steps: 0,
            kept: Vec::new(),
            cursor: Cursor::new(plan.schedule),
            snapshots: vec![self.snapshot(Vec::new(), repeats)],
            witnesses: Vec::new(),
        };
        let mut values = self.fixed(&phase.initial);
        self.machine.slots.clear(phase.pass.unneeded[0].iter().copied());

        let mut goes_on = true;
        while goes_on && trail.steps < plan.steps {
            let n = trail.steps;
            let is_stored = trail.cursor.stores(n);
            if is_stored {
                trail.snapshots.push(self.snapshot(values.clone(), n + 1 < plan.steps));
            }
            if is_stored || n > 0 && trail.cursor.wanted() == Some(n + 1) {
                trail.witnesses.push((n, checksum(&values)));
            }
            values.truncate(states);

            let step = plan.step(n, Pass::First);
            self.begin(step).await?;
            // The window has just ensured that the oldest step's sums are complete.
            self.catch_up(phase, self.machine.around.plan.window as usize - 1).await?;
            self.machine.step = step;
            self.machine.call(&phase.first, &mut values).await?;
            goes_on = values.remove(0)[0] != 0.0;
            if phase.lagging.instructions.is_empty() {
                values.truncate(made);
            } else {
                self.lagging.push_back((step, values.split_off(made)));
            }
            let stops = (plan.is_loop && !goes_on).then_some(phase.test_site);
            self.end(stops, |counters| &counters.forward).await?;
            trail.steps += 1;
        }
        self.catch_up(phase, 0).await?;
        trail.kept = values.split_off(phase.pass.finals.len());
        self.conclude(&phase.pass, values);
        Ok(trail)
    }

    /// Reverses a phase.
    async fn ebb(
        &mut self,
        phase: &PhaseCode,
        code: &ReverseCode,
        plan: &PhasePlan,
        mut trail: Trail,
    ) -> Result<(), Stop> {
        let states = phase.initial.len();
        trail.snapshots[0].values = self.fixed(&phase.initial);
        let mut next = self.fixed(&phase.pass.finals);
        next.append(&mut trail.kept);
        let mut adjoint = Vec::new();
        self.begin(Step { in_loop: None, ..plan.step(trail.steps, Pass::Reverse) }).await?;
        self.machine.call(&code.start, &mut adjoint).await?;
        self.machine.until(|endpoint| endpoint.end_step(None)).await?;
        self.machine.slots.clear(code.pass.unneeded[0].iter().copied());

        trail.cursor.turn(trail.steps, Vec::new());
        let (mut values, mut is_at_top) = (Vec::new(), false);
        let mut end = trail.steps;
        for action in trail.cursor {
            match action {
                Action::Advance { from, to } => {
                    let top = trail.snapshots.last().expect("the cursor's stack is not empty");
                    if let Some(open) = top.open.as_ref().filter(|_| !is_at_top) {
                        self.machine.link.with(|endpoint| endpoint.restore(open));
                    }
                    let mut values = top.values[..states].to_vec();
                    for n in from..to {
                        values.truncate(states);
                        self.begin(plan.step(n, Pass::Repeat)).await?;
                        self.machine.call(&code.again, &mut values).await?;
                        self.end(None, |counters| &counters.recomputed).await?;
                    }
                    trail.snapshots.push(self.snapshot(values, to + 1 < end));
                }
                Action::Load(_) => unreachable!(),
                Action::Reverse(n) => {
                    let top = trail.snapshots.pop().expect("the cursor's stack is not empty");
                    unmetered(|| drop(top.open));
                    self.begin(plan.step(n, Pass::Reverse)).await?;
                    values.extend_from_slice(&top.values[..states]);
                    values.append(&mut next);
                    values.append(&mut adjoint);
                    self.machine.call(&code.step, &mut values).await?;
                    std::mem::swap(&mut adjoint, &mut values);
                    let lent = &code.step[code.step.params][..states];
                    self.machine.slots.clear(lent.iter().map(|param| param.slot()));
                    (next, end) = (top.values, n);
                    // The step has just brought the state into the cache.
                    let witness = trail.witnesses.pop_if(|(state, _)| *state == n);
                    if witness.is_some_and(|(_, first)| first != checksum(&next)) {
                        return Err(Stop::Machine(format!(
                            "the state of rank {} before step {n} is not what the first pass made; \
                             this machine's memory may be faulty",
                            self.machine.rank.0
                        )));
                    }
                    self.end(None, |counters| &counters.reversed).await?;
                }
            }
            is_at_top = matches!(action, Action::Advance { .. });
        }
        self.conclude(&code.pass, adjoint);
        Ok(())
    }

    async fn begin(&mut self, step: Step) -> Result<(), Stop> {
        self.machine.step = step;
        self.machine.around.scheduler.offer_pause(self.machine.rank).await;
        self.machine.until(|endpoint| endpoint.begin_step(step)).await
    }

    async fn end(
        &mut self,
        stops: Option<Site>,
        counter: fn(&Counters) -> &AtomicU64,
    ) -> Result<(), Stop> {
        if self.machine.step.in_loop.is_some() {
            let counter = counter(&self.counters);
            counter.store(counter.load(Relaxed) + 1, Relaxed);
        }
        self.machine.until(|endpoint| endpoint.end_step(stops)).await
    }

    /// Runs lagging blocks until at most `behind` are left. The lag is fixed, so that the same
    /// failure comes first on every run.
    async fn catch_up(&mut self, phase: &PhaseCode, behind: usize) -> Result<(), Stop> {
        while self.lagging.len() > behind
            && let Some((step, mut deferred)) = self.lagging.pop_front()
        {
            self.machine.step = step;
            self.machine.call(&phase.lagging, &mut deferred).await?;
        }
        Ok(())
    }

    fn snapshot(&mut self, values: Vec<Array>, may_repeat: bool) -> Snapshot {
        Snapshot { values, open: may_repeat.then(|| self.machine.link.with(Endpoint::capture)) }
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
