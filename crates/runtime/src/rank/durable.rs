//! A rank's side of durable checkpoints: saving a boundary, and going on from one.

use super::block;
use super::ledger::Ledger;
use super::link::Crossing;
use super::saved::{Reader, Saved, Tally};
use super::timeline::{Snapshot, Timeline, Trail};
use super::{Stop, Surroundings};
use crate::code::PhaseCode;
use crate::{Boundary, Error, Part, PhasePlan};
use ebbtide_comm::{Endpoint, Open, Pass, Step, items};
use ebbtide_ir::Array;
use ebbtide_persist::{Verdict, damaged};
use std::collections::VecDeque;
use std::future::poll_fn;
use std::io;
use std::sync::Arc;
use std::task::Poll;

#[derive(Default)]
pub struct Durable {
    pub fingerprint: [u8; 32],
    /// How many slots, from the first, hold fixed values.
    pub fixed: usize,
    pub last: Option<Boundary>,
    /// A save that awaits the work which the engine had queued at its boundary.
    pub queued: Option<Box<Saved>>,
    /// The steps before that boundary whose lagging blocks had not run, and which its ledger lacks.
    pub unchecked: VecDeque<(Step, Vec<Array>)>,
    /// One that awaits the messages which cross its boundary.
    pub incomplete: Option<Box<Saved>>,
    /// One that is being written. The rank drops it last, so that its meter sees the arrays go.
    pub lent: Option<Arc<Saved>>,
}

/// The state and the adjoint state that a rank goes on from. With no state, it recomputes that.
pub type Resumed = (Option<Vec<Array>>, Vec<Array>);

impl Timeline {
    /// Comes to a boundary, and tells whether it must be saved.
    pub async fn is_wanted(&mut self, boundary: Boundary) -> Result<bool, Stop> {
        poll_fn(|_| {
            self.machine.heed_halt()?;
            let Surroundings { checkpoints, plan, .. } = &*self.machine.around;
            if checkpoints.is_held(boundary, plan) {
                return Poll::Pending;
            }
            checkpoints.ask(self.task, boundary, self.durable.last).map(Ok)
        })
        .await
    }

    pub async fn save(
        &mut self,
        boundary: Boundary,
        values: Option<&[Array]>,
        adjoint: &[Array],
    ) -> Result<(), Stop> {
        self.check_used_snapshots()?;
        self.end_save()?;
        let phase = |trail: &Trail| (trail.kept.clone(), trail.snapshots[0].crossing.clone());
        let tally = Tally {
            steps: self.trails.iter().map(|trail| trail.steps).collect(),
            counts: self.counts,
            ledger: self.machine.ledger.clone(),
        };
        let Durable { fingerprint, fixed, .. } = self.durable;
        // Fields that are not written need not come to the checkpoint's division.
        let Surroundings { checkpoints, plan, .. } = &*self.machine.around;
        let fixed = if checkpoints.has_fixed_part(plan.stage(boundary)) { fixed } else { 0 };
        let mut saved = Saved {
            fingerprint,
            fixed: self.machine.slots.0[..fixed].into(),
            values: values.map(Vec::from),
            crossing: Crossing(Some(self.machine.link.with(Endpoint::capture))),
            adjoint: adjoint.into(),
            tally,
            phases: self.trails.iter().map(phase).collect(),
            record: self.machine.link.0.save_record(),
        };
        self.machine.engine.begin_save(&mut saved.arrays_mut());
        let Durable { last, queued, incomplete, lent, .. } = &mut self.durable;
        (*last, *queued, *incomplete, *lent) = (Some(boundary), Some(saved.into()), None, None);
        // The caller of a lone block does its work, and so loses nothing by waiting.
        if self.machine.around.links.is_none() {
            self.end_save()?;
        }
        if self.machine.around.plan.block.is_some_and(|block| block.waits_for_writes()) {
            self.await_writing().await?;
        }
        Ok(())
    }

    /// The same in the first pass, where no checkpoint is complete past an unfinished check. One of
    /// several blocks goes on meanwhile, and leaves its checks to [`check_save`](Self::check_save).
    pub async fn save_flood(
        &mut self,
        phase: &PhaseCode,
        boundary: Boundary,
        values: &[Array],
    ) -> Result<(), Stop> {
        if self.machine.around.links.is_none() || phase.lagging.queues_work() {
            self.catch_up(phase, 0).await?;
        }
        self.save(boundary, Some(values), &[]).await?;
        self.durable.unchecked = self.lagging.clone();
        Ok(())
    }

    /// Runs the lagging blocks that a save lacks on its own ledger, and waits for their sums. Blocks
    /// do that at different times, so it changes nothing else. The job runs them again in their turn.
    pub async fn check_save(&mut self, phase: &PhaseCode) -> Result<(), Stop> {
        let (Durable { queued, unchecked, .. }, machine) = (&mut self.durable, &mut self.machine);
        let Some(saved) = queued.as_mut().filter(|_| !unchecked.is_empty()) else { return Ok(()) };
        saved.tally.ledger.is_copy = true;
        std::mem::swap(&mut machine.ledger, &mut saved.tally.ledger);
        let mut checked = Ok(());
        while checked.is_ok()
            && let Some((step, mut deferred)) = unchecked.front().cloned()
        {
            deferred.iter_mut().try_for_each(|array| machine.engine.settle(array))?;
            machine.step = Step { pass: Pass::Repeat, ..step };
            checked = machine.call(&phase.lagging, &mut deferred).await;
            unchecked.pop_front_if(|_| checked.is_ok());
        }
        std::mem::swap(&mut machine.ledger, &mut saved.tally.ledger);
        match checked {
            // The job will meet that failure itself, on all blocks alike.
            Ok(()) | Err(Stop::Model(_)) => {
                machine.fails_alone = false;
                self.end_save()
            }
            Err(stop) => Err(stop),
        }
    }

    /// Waits for the work that a save needs, if one does. It drops one that has not passed its checks.
    pub fn end_save(&mut self) -> Result<(), Stop> {
        if let Some(mut saved) = self.durable.queued.take() {
            let kinks = self.machine.engine.end_save(&mut saved.arrays_mut())?;
            if let Some((block, boundary)) = self.machine.engine.fields().zip(self.durable.last) {
                block.bequeath(boundary)?;
            }
            saved.tally.ledger.kinks += kinks;
            self.machine.ledger.kinks += kinks;
            let unchecked = std::mem::take(&mut self.durable.unchecked);
            self.durable.incomplete = unchecked.is_empty().then_some(saved);
        }
        Ok(())
    }

    /// Makes no new arrays until the save has let go of its own.
    async fn await_writing(&mut self) -> Result<(), Stop> {
        if let Some(open) = self.durable.incomplete.as_ref().and_then(|it| it.crossing.0.as_ref()) {
            self.machine.until(|endpoint| endpoint.await_complete(open)).await?;
        }
        poll_fn(|_| {
            self.machine.heed_halt()?;
            self.tend_saves();
            if self.durable.lent.is_some() { Poll::Pending } else { Poll::Ready(Ok(())) }
        })
        .await
    }

    /// Hands a save over once it is complete, and lets go of one that has been written.
    pub fn tend_saves(&mut self) {
        let Self { durable, machine, .. } = self;
        durable.lent.take_if(|saved| Arc::strong_count(saved) == 1);
        let is_complete = |saved: &mut Box<Saved>| machine.link.is_complete(&saved.crossing);
        if let Some((saved, boundary)) = durable.incomplete.take_if(is_complete).zip(durable.last) {
            let saved = durable.lent.insert(saved.into()).clone();
            machine.around.checkpoints.hand_over(machine.rank, boundary, saved);
        }
    }

    /// Puts the rank where it was at a boundary, with every schedule planned afresh.
    pub fn resume(&mut self, from: Boundary, plans: &[PhasePlan]) -> Result<Resumed, Stop> {
        let around = self.machine.around.clone();
        let mut resume = || {
            let fixed = &mut self.open(&around, from, Part::Fixed, false)?;
            let fixed = block::read(fixed)?;
            self.machine.slots.0.iter_mut().zip(fixed).for_each(|(slot, array)| *slot = array);
            let moving = &mut self.open(&around, from, Part::Moving, false)?;
            let link = &self.machine.link;
            let (values, crossing) = moving.snapshot(link)?;
            let adjoint = block::read(moving)?;
            let Tally { steps, counts, ledger } = items::take(moving)?;
            let trail = |(steps, plan)| {
                let kept = block::read(moving)?;
                Ok(Trail { steps, kept, ..Trail::new(plan, link.read_crossing(moving)?) })
            };
            self.trails = steps.into_iter().zip(plans).map(trail).collect::<io::Result<_>>()?;
            let open: &Open = crossing.0.as_ref().ok_or(io::ErrorKind::InvalidData)?;
            self.machine.link.with(|endpoint| endpoint.resume(open, moving))?;
            let keeps_results = self.machine.keeps_results();
            self.machine.ledger = if keeps_results { ledger } else { Ledger::default() };
            while keeps_results && moving.has_more()? {
                self.machine.ledger.close(items::take(moving)?, &*around.disk)?;
            }
            self.counts = counts;
            self.show_counts();
            Ok((values, adjoint))
        };
        resume().map_err(|error| failed_to_resume(from, error))
    }

    /// The states of a phase that earlier epochs stored, in order. It leaves out those that an
    /// inherited snapshot makes needless.
    pub fn loadable(&self, phase: usize, plan: &PhasePlan) -> Vec<u64> {
        let steps = self.stored().filter_map(Boundary::state);
        let mut states: Vec<u64> = steps.filter_map(|step| step.checked_sub(plan.offset)).collect();
        states.retain(|&state| !self.trails[phase].shelved.leads_to(state, plan.schedule.disk));
        states.sort_unstable();
        states
    }

    fn stored(&self) -> impl Iterator<Item = Boundary> {
        let resume = self.machine.around.resume.get().into_iter();
        resume.flat_map(|resume| resume.earlier.iter().copied().chain([resume.from]))
    }

    /// Reads a state that is [`loadable`](Self::loadable), numbered over the whole run.
    pub fn load(&mut self, state: u64) -> Result<Snapshot, Stop> {
        let boundary = self.stored().find(|at| at.state() == Some(state)).expect("it is stored");
        let around = self.machine.around.clone();
        let mut load = || {
            let (values, crossing) =
                self.open(&around, boundary, Part::Moving, true)?.snapshot(&self.machine.link)?;
            Ok(Snapshot::new(values.ok_or_else(|| damaged("it has no state"))?, crossing))
        };
        load().map_err(|error| failed_to_resume(boundary, error))
    }

    fn open<'a>(
        &mut self,
        around: &'a Surroundings,
        at: Boundary,
        part: Part,
        only_state: bool,
    ) -> io::Result<Reader<'a>> {
        let resume = around.resume.get().expect("only a resumed job reads checkpoints");
        let own = std::slice::from_ref(&self.machine.rank);
        let writers = resume.writers.get(&at).map_or(own, Vec::as_slice);
        let (fingerprint, block) = (self.durable.fingerprint, self.machine.engine.fields());
        Reader::open(&*resume.source, (at, writers, part), fingerprint, block, only_state)
    }
}

/// Resuming also writes to this machine's disk, whose faults must not cost the job its checkpoint.
fn failed_to_resume(boundary: Boundary, error: io::Error) -> Stop {
    match Verdict::of(&error) {
        Verdict::Damaged => {
            Stop::Fault(Box::new(Error::Checkpoint { boundary, cause: error.to_string() }))
        }
        Verdict::Wait | Verdict::Stop => Stop::disk("cannot go on from a checkpoint", &error),
    }
}
