//! A rank's side of durable checkpoints: saving a boundary, and going on from one.

use super::Stop;
use super::link::Crossing;
use super::saved::{self, Moving, Saved, SavedPhase};
use super::timeline::{Snapshot, Timeline, Trail};
use crate::code::PhaseCode;
use crate::{Boundary, Error, Part, PhasePlan};
use ebbtide_comm::{Endpoint, Open, Packed};
use ebbtide_ir::Array;
use ebbtide_persist::{Verdict, damaged};
use std::future::poll_fn;
use std::io;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

#[derive(Default)]
pub struct Durable {
    pub fingerprint: [u8; 32],
    /// How many slots, from the first, hold fixed values.
    pub fixed: usize,
    pub last: Option<Boundary>,
    /// A save that awaits the messages which cross its boundary.
    pub incomplete: Option<Box<Saved>>,
    /// One that is being written. The rank drops it last, so that its meter sees the arrays go.
    pub lent: Option<Arc<Saved>>,
}

/// The state and the adjoint state that a rank goes on from. With no state, it recomputes that.
pub type Resumed = (Option<Vec<Array>>, Vec<Array>);

impl Timeline {
    /// Passes a boundary of the phase on top of the trails, and saves it if that is wanted.
    pub async fn pass(
        &mut self,
        boundary: Boundary,
        phase: &PhaseCode,
        values: Option<&[Array]>,
        adjoint: &[Array],
    ) -> Result<(), Stop> {
        if self.is_wanted(boundary).await? {
            // No checkpoint is complete past an unfinished check.
            self.catch_up(phase, 0).await?;
            self.save(boundary, values, adjoint)?;
        }
        Ok(())
    }

    /// Comes to a boundary, and tells whether it must be saved.
    pub async fn is_wanted(&mut self, boundary: Boundary) -> Result<bool, Stop> {
        poll_fn(|_| {
            self.machine.heed_halt()?;
            self.machine.around.checkpoints.ask(self.task, boundary, self.durable.last).map(Ok)
        })
        .await
    }

    pub fn save(
        &mut self,
        boundary: Boundary,
        values: Option<&[Array]>,
        adjoint: &[Array],
    ) -> Result<(), Stop> {
        let mut record = Vec::new();
        self.machine.link.with(|endpoint| endpoint.save_record(&mut record))?;
        let phase = |trail: &Trail| SavedPhase {
            steps: trail.steps,
            kept: trail.kept.clone(),
            start: trail.snapshots[0].crossing.clone(),
        };
        let moving = Moving {
            values: values.map(|values| Packed(values.into())),
            adjoint: Packed(adjoint.into()),
            crossing: Crossing(Some(self.machine.link.with(Endpoint::capture))),
            phases: self.trails.iter().map(phase).collect(),
            counts: self.counters().steps.each_ref().map(|count| count.load(Relaxed)),
            record,
            ledger: self.machine.ledger.clone(),
        };
        let Durable { fingerprint, fixed, .. } = self.durable;
        let saved =
            Saved { fingerprint, fixed: Packed(self.machine.slots.0[..fixed].into()), moving };
        self.durable = Durable {
            fingerprint,
            fixed,
            last: Some(boundary),
            incomplete: Some(saved.into()),
            lent: None,
        };
        Ok(())
    }

    /// Hands a save over once it is complete, and lets go of one that has been written.
    pub fn tend_saves(&mut self) {
        let Self { durable, machine, .. } = self;
        durable.lent.take_if(|saved| Arc::strong_count(saved) == 1);
        let is_complete = |saved: &mut Box<Saved>| machine.link.is_complete(&saved.moving.crossing);
        if let Some((saved, boundary)) = durable.incomplete.take_if(is_complete).zip(durable.last) {
            let saved = durable.lent.insert(saved.into()).clone();
            machine.around.checkpoints.hand_over(machine.rank, boundary, saved);
        }
    }

    /// Puts the rank where it was at a boundary, with every schedule planned afresh.
    pub fn resume(&mut self, from: Boundary, plans: &[PhasePlan]) -> Result<Resumed, Stop> {
        let mut resume = || {
            let Packed(fixed) =
                saved::read(&self.fetch(from, Part::Fixed)?, self.durable.fingerprint)?.0;
            self.machine.slots.0.iter_mut().zip(fixed).for_each(|(slot, array)| *slot = array);
            let bytes = self.fetch(from, Part::Moving)?;
            let (moving, mut rows): (Moving, _) = saved::read(&bytes, self.durable.fingerprint)?;
            let machine = &mut self.machine;
            machine.ledger = moving.ledger;
            rows.try_for_each(|row| machine.ledger.close(row?, &*machine.around.disk))?;
            let open: &Open = moving.crossing.0.as_ref().ok_or(io::ErrorKind::InvalidData)?;
            machine.link.with(|endpoint| endpoint.resume(open, &moving.record))?;
            self.counters()
                .steps
                .iter()
                .zip(moving.counts)
                .for_each(|(count, n)| count.store(n, Relaxed));
            let trail = |(phase, plan): (SavedPhase, &PhasePlan)| Trail {
                steps: phase.steps,
                kept: phase.kept,
                ..Trail::new(plan, phase.start)
            };
            self.trails = moving.phases.into_iter().zip(plans).map(trail).collect();
            Ok((moving.values.map(|values| values.0), moving.adjoint.0))
        };
        resume().map_err(|error| failed_to_resume(from, error))
    }

    /// The states of a phase that earlier epochs stored, in order.
    pub fn loadable(&self, plan: &PhasePlan) -> Vec<u64> {
        let steps = self.stored().filter_map(Boundary::state);
        let mut states: Vec<u64> = steps.filter_map(|step| step.checked_sub(plan.offset)).collect();
        states.sort_unstable();
        states
    }

    fn stored(&self) -> impl Iterator<Item = Boundary> {
        let resume = self.machine.around.resume.get().into_iter();
        resume.flat_map(|resume| resume.earlier.iter().copied().chain([resume.from]))
    }

    /// Reads a state that is [`loadable`](Self::loadable), numbered over the whole run.
    pub fn load(&self, state: u64) -> Result<Snapshot, Stop> {
        let boundary = self.stored().find(|at| at.state() == Some(state)).expect("it is stored");
        let load = || {
            let bytes = self.fetch(boundary, Part::Moving)?;
            let (Moving { values, crossing, .. }, _) =
                saved::read(&bytes, self.durable.fingerprint)?;
            let Packed(values) = values.ok_or_else(|| damaged("it has no state"))?;
            Ok(Snapshot { values, crossing })
        };
        load().map_err(|error| failed_to_resume(boundary, error))
    }

    fn fetch(&self, boundary: Boundary, part: Part) -> io::Result<Vec<u8>> {
        let resume =
            self.machine.around.resume.get().expect("only a resumed job reads checkpoints");
        resume.source.read(boundary, self.machine.rank, part)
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
