//! When an epoch takes a durable checkpoint, and how it commits one.

use super::Lead;
use super::pacing::{Pacing, Taken};
use super::preparation::PreparedJob;
use super::stragglers::{LASTING, Move};
use crate::checkpoints::{Capture, Captured, Manifest, Manifests, Pieces, latest};
use crate::epoch_error::EpochError;
use crate::worker_group::Task;
use ebbtide_contract::{Anchors, Area, Boundary};
use ebbtide_controller::Allocation;
use ebbtide_controller::ledger::{Cause, Checkpoint, Report};
use ebbtide_protocol::orders::Portion;
use ebbtide_protocol::timeouts::{CHECKPOINT_SETTLING, RESTART, SHEDDING, STRAGGLER_WINDOW};
use ebbtide_protocol::{Error, Result, Spent, stored};
use ebbtide_store::Group;
use futures::future::{FutureExt, join_all};
use std::collections::BTreeMap;
use std::pin::pin;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;
use tokio::time::{Instant, sleep};

/// The ledger lists a job's anchors, and each new lead reads all their manifests.
const MOST_ANCHORS: u64 = 256;
const MOST_PIECES: u64 = 1 << 16;
/// Anchors take at most one in so many of the bytes that are free on any of the job's disks.
const DISK_SHARE: u64 = 4;

/// Each checkpoint has the choice of so many, for its two groups.
const SERIALS: u64 = 4;

const LONGEST_REST_WHEN_FULL: Duration = Duration::from_secs(30);

/// A straggler has been slow for at least so long by the time that it is left.
const SLOWNESS_BORNE: Duration = STRAGGLER_WINDOW.saturating_mul(LASTING);

/// One in so many of a job's steps. The checkpoints that the first pass leaves are about that close.
const NEAR: u64 = 16;

/// The fixed parts of the epoch's last checkpoint that the job can go on from, which the next may share.
struct Fixed {
    stage: usize,
    group: Group,
    pieces: Pieces,
    areas: Vec<Area>,
    /// Of that checkpoint's other parts.
    moving: Group,
    /// Those of both passes that it has saved.
    steps: u64,
}

impl Lead {
    /// Those of the checkpoints that the epoch begins with. Each lists every rank, so they are read
    /// once, and not by every machine.
    pub async fn manifests(&self) -> Result<&Manifests, EpochError> {
        let reads = self.allocation.resume.iter().map(|checkpoint| async move {
            let (at, membership) = (checkpoint.reached.boundary, self.node.membership());
            let manifest = match self.node.epochs_store().get(checkpoint.manifest).await {
                Ok(bytes) => {
                    stored::decode(&bytes).map_err(|it| EpochError::lost_checkpoint(at, it))
                }
                Err(error) => Err(membership.on_checkpoint(at, error)),
            };
            (at, manifest)
        });
        let reads = join_all(reads.collect::<Vec<_>>());
        let manifests = self.manifests.get_or_init(|| reads.map(Manifests::from_iter)).await;
        self.worker_group.stopwatch.note("manifests");
        if manifests
            .values()
            .flatten()
            .any(|manifest| manifest.build != u64::from(self.node.build()))
        {
            let reason = "another version of Ebbtide took its checkpoints, so it starts again";
            return Err(EpochError::setback(Cause::Upgrade, reason));
        }
        Ok(manifests)
    }

    /// Returns only when the epoch cannot go on. If the job is to move, it takes a last checkpoint.
    pub async fn keep_checkpoints(&self, ready: &PreparedJob) -> EpochError {
        let (mut seat_statuses, mut last_call) =
            (self.seat_statuses.subscribe(), pin!(self.find_move(ready)));
        let asked =
            Duration::from_secs(self.allocation.spec.layout.checkpoint_interval_s.unwrap_or(0));
        let is_fault = |cause: &Cause| !matches!(cause, Cause::Moved | Cause::Redealt);
        let are_blocks = ready.planned.dealer.is_none();
        // Blocks that have kept their snapshots have lost so little that one fault changes nothing.
        let is_wary = !ready.is_inherited || self.expects_faults();
        let fault = (is_wary && self.allocation.causes.iter().any(is_fault)).then_some(self.born);
        let pacing = Pacing::new(ready.planned.anchors, fault);
        let (mut fixed, mut pacing) = (None, pacing.on_blocks(are_blocks && self.has_own_disks()));
        // Where the last checkpoint lies, if the job can go on from it, and where the job was at a notice.
        let (mut saved, mut told) = (None, None);
        let mut stored_at: Option<Instant> = None;
        let mut least = asked;
        // A reason to move that was found during the last checkpoint.
        let mut found = None;
        for number in 1.. {
            let rest = match self.spans_machines() {
                true => pacing.rest(self.node.slack()),
                false => CHECKPOINT_SETTLING,
            };
            let rest = rest.max(least);
            let due = async {
                if self.has_own_disks() {
                    _ = seat_statuses.wait_for(|all| super::have_begun(all)).await;
                    return sleep(rest).await;
                }
                // On one disk, the workers know best what a checkpoint costs.
                sleep(rest).await;
                _ = seat_statuses.wait_for(|all| all.iter().all(|it| it.due)).await;
            };
            let ending = match found.take() {
                Some(reason) => Some(reason),
                None => tokio::select! {
                    biased;
                    reason = &mut last_call => Some(reason),
                    () = due => None,
                },
            };
            // The few steps since then were slow, and are done again sooner than they could be saved.
            let at_once = move |reason: &Move| match reason {
                _ if stored_at.is_none_or(|at| at.elapsed() >= SLOWNESS_BORNE) => None,
                Move::Shun(failure) => Some(failure.clone()),
                // Blocks are dealt anew only for a straggler.
                Move::Asked(cause @ Cause::Redealt, why) if are_blocks => {
                    Some(EpochError::setback(*cause, why))
                }
                _ => None,
            };
            if let Some(failure) = ending.as_ref().and_then(at_once) {
                return failure;
            }
            // Another would wait for the slow machine to catch up with the others.
            if stored_at.is_some_and(|at| at.elapsed() < RESTART) {
                match ending {
                    Some(Move::Asked(Cause::Redealt, why)) => {
                        return EpochError::setback(Cause::Redealt, why);
                    }
                    // A notice is short, and another checkpoint would wait for the blocks' whole queue.
                    Some(Move::Leave(failure)) if are_blocks && told.is_some() && saved >= told => {
                        return failure;
                    }
                    _ => {}
                }
            }
            let mut taking = Box::pin(self.checkpoint(ready, number, &mut fixed, ending.is_some()));
            // A slow machine makes checkpoints long, so it is watched during them too.
            let taken = tokio::select! {
                biased;
                taken = &mut taking => taken,
                reason = &mut last_call, if ending.is_none() => {
                    if let Some(failure) = at_once(&reason) {
                        return failure;
                    }
                    (found, told) = (Some(reason), self.steps_of_the_furthest());
                    (&mut taking).await
                }
            };
            drop(taking);
            saved = fixed.as_ref().map(|it| it.steps);
            let spoilt = match taken {
                Ok(taken) => {
                    taken.map(|taken| taken.into_iter().for_each(|it| pacing.note(it))).err()
                }
                Err(failure) => return failure,
            };
            stored_at = spoilt.is_none().then(Instant::now);
            if spoilt.is_some() {
                self.report(Report::Spoilt(SERIALS * number)).await;
            }
            if let Some(Error::Full(_)) = spoilt {
                self.report(Report::Shed).await;
                // Each try fills the disks for a while, for other jobs too.
                least = (2 * least).clamp(SHEDDING, LONGEST_REST_WHEN_FULL).max(asked);
            } else {
                least = asked;
            }
            let note = spoilt.as_ref().map(|why| format!("no checkpoint: {why}"));
            self.tell(|status| status.note = note);
            match ending {
                Some(Move::Asked(..)) if spoilt.is_some() => last_call.set(self.find_move(ready)),
                Some(Move::Asked(cause, why)) => return EpochError::setback(cause, why),
                Some(Move::Leave(failure) | Move::Shun(failure)) => return failure,
                None => {}
            }
        }
        unreachable!("numbers do not run out")
    }

    /// A failure of the store spoils the checkpoint, not the epoch.
    async fn checkpoint(
        &self,
        ready: &PreparedJob,
        number: u64,
        fixed: &mut Option<Fixed>,
        is_last: bool,
    ) -> Result<Result<Option<Taken>>, EpochError> {
        // Blocks propose a boundary that they have yet to come to, and work on while they agree.
        let (began, are_blocks) = (Instant::now(), ready.planned.dealer.is_none());
        let place = if are_blocks { self.locate().await? } else { None };
        let from = latest(self.ask_all(|_| Task::Propose).await?);
        let held = if are_blocks { Duration::ZERO } else { began.elapsed() };
        let stride = ready.planned.anchors.map_or(1, |it| it.stride);
        let moving = self.next_group(number, fixed);
        let capture = Capture {
            from: from.map(|from| match from.is_reverse() {
                false if !is_last => Boundary(from.next_resumable().0.next_multiple_of(stride)),
                // Blocks often wait where a stretch begins, which does not tell how long that is.
                true if are_blocks && number > 1 && from.state() == Some(1) => {
                    from.next_resumable()
                }
                true if !is_last && !self.are_repeats_ending(from, number) => from,
                _ => from.next_resumable(),
            }),
            stored_stage: fixed.as_ref().map(|fixed| fixed.stage),
            fixed: self.group(moving.serial - 1),
            moving,
        };
        let spent = self.spent();
        let mut captured: Vec<Option<Result<Captured>>> =
            self.ask_all(|_| Task::Capture(capture)).await?;
        while captured.iter().any(Option::is_none) {
            captured = self.ask_all(|_| Task::AwaitCapture).await?;
        }
        let mut captured = match captured.into_iter().flatten().collect::<Result<Vec<_>>>() {
            Ok(captured) => captured,
            Err(spoilt) => return Ok(Err(spoilt)),
        };
        captured.sort_by_key(|worker_group| worker_group.took);
        let (stored, anchors) = (captured[captured.len() / 2].took, self.anchors(ready, &captured));
        let pieces = captured.iter().flat_map(|it| it.written.pieces());
        let (workers, bytes) = (&ready.planned.workers, pieces.map(|it| it.len).sum::<u64>());
        let committed = self.commit(workers, capture, spent, captured, anchors, fixed).await;
        tracing::info!(
            event = "checkpoint_taken",
            job = %self.allocation.job,
            total_s = began.elapsed().as_secs_f64(),
            storing_s = stored.as_secs_f64(),
            bytes
        );
        let (ended, from) = (Instant::now(), from.map(|from| place.unwrap_or(from)));
        let is_measured = from.is_some_and(|from| !from.is_reverse());
        let to = if is_measured { self.locate().await?.or(from) } else { from };
        let taken =
            |(from, to)| Taken { began: (began, from), ended: (ended, to), held, stored, anchors };
        Ok(committed.map(|()| from.zip(to).map(taken)))
    }

    fn steps_of_the_furthest(&self) -> Option<u64> {
        let all = self.seat_statuses.borrow();
        all.iter().filter_map(|it| it.progress).map(|at| at.forward_steps + at.reversed_steps).max()
    }

    /// How far the ranks have come. Only a job on several machines measures its checkpoints by that.
    async fn locate(&self) -> Result<Option<Boundary>, EpochError> {
        match self.spans_machines() {
            true => Ok(latest(self.ask_all(|_| Task::Locate).await?)),
            false => Ok(None),
        }
    }

    /// One with other holders than the last checkpoint's, so that no two machines can take both.
    fn next_group(&self, number: u64, last: &Option<Fixed>) -> Group {
        let resumed = self.allocation.resume.last().map(|it| it.manifest.group);
        let last = last.as_ref().map(|it| it.moving).or(resumed);
        let is_far = last.is_some_and(|group| !group.skips_a_neighbour());
        self.group(SERIALS * number - if is_far { 0 } else { 2 })
    }

    fn has_own_disks(&self) -> bool {
        self.spans_machines() && !self.node.shares_disk()
    }

    /// How many the job should keep, if each is like this checkpoint.
    fn anchors(&self, ready: &PreparedJob, captured: &[Captured]) -> Option<u16> {
        let Anchors { steps, apart, .. } =
            ready.planned.anchors.filter(|_| self.has_own_disks())?;
        let at = captured.iter().flat_map(|it| &it.reached).flatten().next()?.boundary;
        let left = if at.is_reverse() { steps.min(at.step()) } else { steps };
        let pieces = || captured.iter().map(|it| it.written.moving.values().flatten());
        let bytes: u64 = pieces().map(|own| own.map(|piece| piece.len).sum()).max()?;
        let free_bytes = captured.iter().map(|it| it.free_bytes).min()?;
        let room = free_bytes / DISK_SHARE / self.node.checkpoint_copies().wanted as u64;
        let listed = MOST_PIECES.checked_div(pieces().flatten().count() as u64)?;
        // The ledger thins them unevenly, and leaves some gaps twice as long as others.
        let useful = 2 * left / apart;
        Some(useful.min(room.checked_div(bytes)?).min(listed).min(MOST_ANCHORS) as u16)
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
        anchors: Option<u16>,
        stored: &mut Option<Fixed>,
    ) -> Result<()> {
        let mut all = captured.iter().flat_map(|worker_group| &worker_group.reached);
        let Some(&Some(reached)) = all.next() else { return Ok(()) };
        if !all.all(|other| *other == Some(reached)) {
            return Ok(());
        }
        let variant = Manifest::variant(self.is_careful.load(Relaxed));
        let areas = BTreeMap::from_iter(captured.iter().flat_map(|it| it.areas.clone()));
        let areas = Vec::from_iter(areas.into_values());
        let mut manifest =
            Manifest { build: self.node.build().into(), variant, areas, ..Manifest::default() };
        for Captured { written, .. } in captured {
            manifest.fixed.extend(written.fixed);
            manifest.moving.extend(written.moving);
        }
        let shared = stored.as_ref().filter(|stored| stored.stage == reached.stage);
        let fixed = shared.map_or(capture.fixed, |shared| shared.group);
        // Cuts may have slid since the fixed parts were written.
        let of_fixed = shared.map_or(&manifest.areas, |shared| &shared.areas).clone();
        manifest.areas.iter_mut().zip(&of_fixed).for_each(|(area, old)| *area = area.join(old));
        manifest.fixed = shared.map_or(manifest.fixed, |shared| shared.pieces.clone());
        let ranks = workers.iter().map(|portion| portion.pieces.len()).sum::<usize>();
        assert!(
            manifest.fixed.len() == ranks && manifest.moving.len() == ranks,
            "a rank is missing"
        );
        let copies = self.node.checkpoint_copies();
        let blob =
            self.node.store().put_here(capture.moving, stored::encode(&manifest), copies).await?;
        let checkpoint = Checkpoint { manifest: blob, fixed, reached, anchors };
        self.report(Report::Checkpoint(checkpoint, spent)).await;
        self.has_checkpoint.store(true, Relaxed);
        *self.stored.lock().unwrap() = Some(manifest.pieces());
        // The ledger may drop any other at once, and its groups are then dead for good.
        if !reached.boundary.is_repeat() {
            *stored = Some(Fixed {
                stage: reached.stage,
                group: fixed,
                pieces: manifest.fixed,
                areas: of_fixed,
                moving: capture.moving,
                steps: reached.progress.forward_steps + reached.progress.reversed_steps,
            });
        }
        Ok(())
    }
}
