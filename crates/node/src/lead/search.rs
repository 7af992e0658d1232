//! Leading an epoch of a calibration: a worker searches, and this runs its errands.

use super::Lead;
use crate::epoch_error::EpochError;
use crate::spool::Spool;
use crate::worker_process::WorkerProcess;
use bytes::Bytes;
use ebbtide_contract::Boundary;
use ebbtide_controller::ledger::{Cause, Checkpoint, Report};
use ebbtide_controller::{Allocation, MoveReason};
use ebbtide_protocol::backoff::Backoff;
use ebbtide_protocol::orders::{Calibration, Errand, Event, Order, Ran};
use ebbtide_protocol::timeouts::{LEADING_HOLD, STEP_AWAITED};
use ebbtide_protocol::{Asker, Error, Reached, Spec, Stage, Upload};
use ebbtide_store::Blob;
use futures::FutureExt;
use std::collections::BTreeMap;
use std::ops::Range;
use tokio::time::sleep;

/// So often is a job submitted again because its inputs or its result have gone.
const MOST_LOSSES: usize = 5;

impl Lead {
    pub async fn search(&self, owner: &str) -> Result<Report, EpochError> {
        match self.run_errands(owner).await {
            // These are its gradients' ends, which no other plan or machine of its own would change.
            Err(EpochError::Fatal(error @ (Error::Job(_) | Error::Refused(_)))) => {
                Ok(Report::Failed(error))
            }
            other => other,
        }
    }

    async fn reason_to_pause(&self) -> EpochError {
        loop {
            let asked = *self.worker_group.move_reason.lock().unwrap();
            if self.node.is_leaving() || asked == Some(MoveReason::Drain) {
                let reason = format!("node {} is being stopped or drained", self.node.me().address);
                return EpochError::setback(Cause::Departure, reason);
            } else if asked.is_some() {
                return EpochError::setback(Cause::Moved, "giving its memory to other jobs");
            }
            sleep(LEADING_HOLD).await;
        }
    }

    /// A search that is asked to pause, and comes to no gradient, goes without its state.
    async fn unless_overdue<T>(
        &self,
        work: impl Future<Output = Result<T, EpochError>>,
    ) -> Result<T, EpochError> {
        let overdue = self.reason_to_pause().then(|reason| sleep(STEP_AWAITED).map(|()| reason));
        tokio::select! {
            biased;
            done = work => done,
            reason = overdue => Err(reason),
        }
    }

    /// Has a worker that waits for a gradient hand over its state, which is the job's checkpoint.
    async fn keep_state(&self, mut worker: WorkerProcess) -> Result<(), EpochError> {
        _ = worker.0.orders.send(Order::Pause);
        let mut state = Spool::default();
        while let Event::Elements(bytes) = worker.answer().await? {
            state.add(self.node.host(), bytes)?;
        }
        drop(worker);
        let (group, hash) = (self.group(2), state.hash().await?);
        let manifest = Blob { group, hash, len: state.len(), home: None };
        let copies = self.node.checkpoint_copies();
        self.node.store().put_from(manifest, |part| state.read(part), copies).await?;
        let boundary = Boundary(self.allocation.recoveries.into());
        let reached = Reached { boundary, stage: 0, progress: Default::default() };
        let checkpoint = Checkpoint { manifest, fixed: group, reached, anchors: None };
        self.report(Report::Checkpoint(checkpoint, self.spent())).await;
        self.report(Report::Shed).await;
        Ok(())
    }

    async fn run_errands(&self, owner: &str) -> Result<Report, EpochError> {
        let Allocation { job, spec, blobs, recoveries, .. } = self.allocation.clone();
        let state = self.allocation.resume.last().map(|checkpoint| checkpoint.manifest);
        let order = Order::Search(Calibration { job, spec, blobs, state, recoveries }.into());
        let (mut worker, mut result) = (self.node.start_worker(order)?, Spool::default());
        self.tell(|status| status.stage = Stage::Running);
        let mut verdict = None;
        let misfit = loop {
            let answer = match self.unless_overdue(worker.answer()).await? {
                Event::Errand(Errand::Read(blob, chunks)) => {
                    Order::Part(self.unless_overdue(self.read(blob, chunks)).await?)
                }
                // A gradient may take hours, and a worker that dies meanwhile can catch up in them.
                Event::Errand(Errand::Run(spec, new)) => tokio::select! {
                    biased;
                    reason = self.reason_to_pause() => {
                        // Without it, the next epoch only has further to retrace.
                        _ = self.keep_state(worker).await;
                        return Err(reason);
                    }
                    ran = self.see_through(owner, *spec, &new) => Order::Ran(ran?),
                    event = worker.answer() => return event.and(Err(EpochError::out_of_turn())),
                },
                Event::Errand(Errand::Note(iterate)) => {
                    self.report(Report::Reached(iterate)).await;
                    continue;
                }
                Event::Elements(bytes) => {
                    result.add(self.node.host(), bytes)?;
                    continue;
                }
                Event::Errand(Errand::Judge(given)) => {
                    verdict = Some(given);
                    continue;
                }
                Event::Errand(Errand::Save(misfit, gradients)) => {
                    self.report(Report::Searched { gradients, verdict }).await;
                    break misfit;
                }
                _ => return Err(EpochError::out_of_turn()),
            };
            _ = worker.0.orders.send(answer);
        };
        drop(worker);
        self.tell(|status| status.stage = Stage::Saving);
        Ok(Report::Saved {
            result: self.unless_overdue(self.save(result)).await?,
            steps: 0,
            misfit,
            spent: self.spent(),
        })
    }

    async fn read(&self, blob: Blob, chunks: Range<u64>) -> Result<Bytes, EpochError> {
        let (membership, mut all) = (self.node.membership(), BTreeMap::new());
        let take = |index, chunk| Ok::<_, ebbtide_store::Error>(_ = all.insert(index, chunk));
        match self.node.epochs_store().read_chunks(blob, &Vec::from_iter(chunks), take).await {
            Ok(()) => Ok(Vec::from_iter(all.into_values()).concat().into()),
            Err(error) if self.allocation.blobs.contains(&blob) => {
                Err(membership.on_input(error.into()))
            }
            Err(error)
                if let Some(state) =
                    self.allocation.resume.iter().find(|it| it.manifest == blob) =>
            {
                Err(membership.on_state(state.reached.boundary, error, self.allocation.impatient))
            }
            // If it is gone for good, the next epoch has it computed again.
            Err(error) => Err(EpochError::setback(
                membership.unanswered(),
                format_args!("cannot read a gradient: {}", Error::from(error)),
            )),
        }
    }

    /// Only a failure of the model is an answer. To step round a refusal would make the result
    /// depend on the budget.
    async fn see_through(
        &self,
        owner: &str,
        spec: Spec,
        new: &[(Upload, Bytes)],
    ) -> Result<Ran, EpochError> {
        let asker = Asker { job: self.allocation.job, epoch: self.worker_group.epoch };
        let spec = Spec { asked_by: Some(asker), detached: true, request: None, ..spec };
        let (mut pause, mut losses) = (Backoff::default(), 0);
        loop {
            let trouble = match self.node.run_for_search(owner, asker.job, &spec, new).await {
                Ok(ran) => {
                    self.tell(|status| status.note = None);
                    match &ran.end {
                        Ok(_) | Err(Error::Job(ebbtide_contract::Error::Model(_))) => {
                            return Ok(ran);
                        }
                        Err(lost @ Error::Lost(_)) => lost.clone(),
                        Err(other) => return Err(EpochError::Fatal(other.clone())),
                    }
                }
                Err(error) => error,
            };
            match trouble {
                Error::Unavailable(_) | Error::Full(_) => {}
                // A result that has been removed is no job of its user's.
                Error::Lost(_) | Error::Rejected(_) if losses < MOST_LOSSES => losses += 1,
                _ => return Err(EpochError::Fatal(trouble)),
            }
            self.tell(|status| status.note = Some(trouble.to_string()));
            self.node.back_off(&mut pause).await;
        }
    }
}
