//! When an epoch takes a durable checkpoint, and how it commits one.

use super::Lead;
use super::preparation::PreparedJob;
use super::stragglers::Move;
use crate::checkpoints::{Capture, Captured, Manifest, Manifests, Pieces, latest};
use crate::epoch_error::EpochError;
use crate::worker_group::Task;
use ebbtide_controller::Allocation;
use ebbtide_controller::ledger::{Cause, Checkpoint, Report};
use ebbtide_protocol::timeouts::{CHECKPOINT_SETTLING, RESTART};
use ebbtide_protocol::{Error, Result, Spent, stored};
use ebbtide_runtime::{BUILD, Boundary};
use ebbtide_store::Group;
use ebbtide_worker::Portion;
use futures::future::{FutureExt, join_all};
use std::pin::pin;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;
use tokio::time::Instant;

/// Across machines a checkpoint fills the links, and slows the ranks. So the job rests this
/// many times as long as most machines took to store the last, which costs it about 2%.
const REST_ACROSS_MACHINES: u32 = 16;

/// One in so many of a job's steps. The checkpoints that the first pass leaves are about that close.
const NEAR: u64 = 16;

/// The fixed parts of the epoch's last checkpoint that the job can go on from, which the next may share.
struct Fixed {
    stage: usize,
    group: Group,
    pieces: Pieces,
}

impl Lead {
    /// Those of the checkpoints that the epoch begins with. Each lists every rank, so they are read
    /// once, and not by every machine.
    pub async fn manifests(&self) -> Result<&Manifests, EpochError> {
        let reads = self.allocation.resume.iter().map(|checkpoint| async move {
            let (at, membership) = (checkpoint.reached.boundary, self.node.membership());
            let read =
                async { stored::decode(&self.node.epochs_store().get(checkpoint.manifest).await?) };
            (
                at,
                read.await.map_err(|error| {
                    membership.on_checkpoint(at, error, self.allocation.impatient)
                }),
            )
        });
        let reads = join_all(reads.collect::<Vec<_>>());
        let manifests = self.manifests.get_or_init(|| reads.map(Manifests::from_iter)).await;
        if manifests.values().flatten().any(|manifest| manifest.build != BUILD) {
            let reason = "another version of Ebbtide took its checkpoints, so it starts again";
            return Err(EpochError::setback(Cause::Upgrade, reason));
        }
        Ok(manifests)
    }

    /// Returns only when the epoch cannot go on. If the job is to move, it takes a last checkpoint.
    pub async fn keep_checkpoints(&self, ready: &PreparedJob) -> EpochError {
        let (mut seat_statuses, mut last_call) =
            (self.seat_statuses.subscribe(), pin!(self.find_move(ready)));
        let least =
            Duration::from_secs(self.allocation.spec.layout.checkpoint_interval_s.unwrap_or(0));
        let (mut fixed, mut took) = (None, [Duration::ZERO; 2]);
        let mut stored_at: Option<Instant> = None;
        for number in 1.. {
            // One slow checkpoint, as when a disk hesitates, must not leave a long stretch with none.
            let rest =
                took[0].min(took[1]) * if self.spans_machines() { REST_ACROSS_MACHINES } else { 0 };
            let due = async {
                tokio::time::sleep(CHECKPOINT_SETTLING.max(least).max(rest)).await;
                _ = seat_statuses
                    .wait_for(|all| all.iter().all(|seat_status| seat_status.due))
                    .await;
            };
            let ending = tokio::select! {
                biased;
                reason = &mut last_call => Some(reason),
                () = due => None,
            };
            // Another would wait for the slow machine to catch up with the others.
            if let Some(Move::Asked(Cause::Redealt, why)) = ending
                && stored_at.is_some_and(|at| at.elapsed() < RESTART)
            {
                return EpochError::setback(Cause::Redealt, why);
            }
            let spoilt = match self.checkpoint(ready, number, &mut fixed, ending.is_some()).await {
                Ok(taken) => taken.map(|latest| took = [took[1], latest]).err(),
                Err(failure) => return failure,
            };
            stored_at = spoilt.is_none().then(Instant::now);
            if let Some(Error::Full(_)) = spoilt {
                self.report(Report::Shed).await;
            }
            let note = spoilt.as_ref().map(|why| format!("no checkpoint: {why}"));
            self.tell(|status| status.note = note);
            match ending {
                Some(Move::Asked(..)) if spoilt.is_some() => last_call.set(self.find_move(ready)),
                Some(Move::Asked(cause, why)) => return EpochError::setback(cause, why),
                Some(Move::Leave(failure)) => return failure,
                None => {}
            }
        }
        unreachable!("numbers do not run out")
    }

    /// Gives the time that the median machine took. A failure of the store spoils the checkpoint,
    /// not the epoch.
    async fn checkpoint(
        &self,
        ready: &PreparedJob,
        number: u64,
        fixed: &mut Option<Fixed>,
        is_last: bool,
    ) -> Result<Result<Duration>, EpochError> {
        let from = latest(self.ask_all(|_| Task::Propose).await?);
        let capture = Capture {
            from: from.map(|from| match is_last || self.are_repeats_ending(from, number) {
                true => from.next_resumable(),
                false => from,
            }),
            stored_stage: fixed.as_ref().map(|fixed| fixed.stage),
            fixed: self.group(2 * number - 1),
            moving: self.group(2 * number),
        };
        let spent = self.spent();
        let captured = self.ask_all::<Result<Captured>>(|_| Task::Capture(capture)).await?;
        Ok(async {
            let mut captured = captured.into_iter().collect::<Result<Vec<_>>>()?;
            captured.sort_by_key(|worker_group| worker_group.took);
            let took = captured[captured.len() / 2].took;
            self.commit(&ready.planned.workers, capture, spent, captured, fixed)
                .await
                .map(|()| took)
        }
        .await)
    }

    /// A checkpoint among repeats saves none of the steps that have been reversed, so their end is
    /// awaited if it is near. But it may have been too far for an epoch that gained nothing.
    fn are_repeats_ending(&self, at: Boundary, number: u64) -> bool {
        let Allocation { resume, causes, .. } = &self.allocation;
        let states = resume.iter().filter_map(|checkpoint| checkpoint.reached.boundary.state());
        let left = at.state().map_or(0, |state| at.step().saturating_sub(state));
        let is_stuck = causes.len() as u64 > number;
        !is_stuck && left <= states.fold(at.step(), u64::max) / NEAR
    }

    async fn commit(
        &self,
        workers: &[Portion],
        capture: Capture,
        spent: Spent,
        captured: Vec<Captured>,
        stored: &mut Option<Fixed>,
    ) -> Result<()> {
        let mut all = captured.iter().flat_map(|worker_group| &worker_group.reached);
        let Some(&Some(reached)) = all.next() else { return Ok(()) };
        if !all.all(|other| *other == Some(reached)) {
            return Ok(());
        }
        let variant =
            Manifest::variant(self.fallen_back.load(Relaxed), self.is_careful.load(Relaxed));
        let areas = workers.iter().filter_map(|portion| portion.area.clone()).collect();
        let mut manifest = Manifest { build: BUILD, variant, areas, ..Manifest::default() };
        for Captured { written, .. } in captured {
            manifest.fixed.extend(written.fixed);
            manifest.moving.extend(written.moving);
        }
        let shared = stored.as_ref().filter(|stored| stored.stage == reached.stage);
        let fixed = shared.map_or(capture.fixed, |shared| shared.group);
        manifest.fixed = shared.map_or(manifest.fixed, |shared| shared.pieces.clone());
        let ranks = workers.iter().map(|portion| portion.pieces.len()).sum::<usize>();
        assert!(
            manifest.fixed.len() == ranks && manifest.moving.len() == ranks,
            "a rank is missing"
        );
        let copies = self.node.checkpoint_copies();
        let blob =
            self.node.store().put_here(capture.moving, stored::encode(&manifest), copies).await?;
        self.report(Report::Checkpoint(
            Checkpoint { manifest: blob, fixed, reached, anchors: None },
            spent,
        ))
        .await;
        self.has_checkpoint.store(true, Relaxed);
        // The ledger may drop any other at once, and its groups are then dead for good.
        if !reached.boundary.is_repeat() {
            *stored = Some(Fixed { stage: reached.stage, group: fixed, pieces: manifest.fixed });
        }
        Ok(())
    }
}
