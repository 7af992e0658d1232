//! Durable checkpoints: how an epoch's lead takes them, and how its nodes write and read them.

use super::Node;
use super::epoch_error::EpochError;
use super::lead::Lead;
use super::preparation::PreparedJob;
use super::stragglers::Move;
use super::worker_group::{BLOBS_AT_ONCE, Task, WorkerGroup};
use bytes::Bytes;
use ebbtide_controller::Allocation;
use ebbtide_controller::ledger::{Cause, Checkpoint, Report};
use ebbtide_protocol::timeouts::{CHECKPOINT_SETTLING, RESTART};
use ebbtide_protocol::{Error, Reached, Result, Spent, scaling, stored};
use ebbtide_runtime::{BUILD, Boundary, Part};
use ebbtide_store::{Blob, Copies, Group};
use ebbtide_worker::{Event, Need, Order};
use futures::future::{join_all, try_join_all};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::ops::Range;
use std::pin::pin;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Mutex, Weak};
use std::time::Duration;
use tokio::sync::Semaphore;
use tokio::time::Instant;

/// Across machines a checkpoint fills the links, and slows the ranks. So the job rests this
/// many times as long as most machines took to store the last, which costs it about 2%.
const REST_ACROSS_MACHINES: u32 = 16;

/// One in so many of a job's steps. The checkpoints that the first pass leaves are about that close.
const NEAR: u64 = 16;

/// The pieces of one part, by rank.
type Pieces = BTreeMap<u32, Vec<Blob>>;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Manifest {
    fixed: Pieces,
    moving: Pieces,
    /// The only one that may use the checkpoint.
    #[serde(default)]
    build: u64,
    /// Which division the job is compared with, as in its compilation. No other fits the checkpoint.
    #[serde(default)]
    pub fallen_back: u32,
}

/// A manifest that could not be read is no trouble until a rank needs its checkpoint.
pub type Manifests = BTreeMap<Boundary, Result<Manifest, EpochError>>;

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Capture {
    from: Option<Boundary>,
    stored_stage: Option<usize>,
    fixed: Group,
    moving: Group,
}

#[derive(Debug, Serialize, Deserialize)]
pub struct Captured {
    /// For how long pieces were being stored. The wait for ranks that lag is no part of that.
    took: Duration,
    written: Manifest,
    /// By worker.
    reached: Vec<Option<Reached>>,
}

/// The fixed parts of the epoch's last checkpoint that the job can go on from, which the next may share.
struct Fixed {
    stage: usize,
    group: Group,
    pieces: Pieces,
}

impl Node {
    fn checkpoint_copies(&self) -> Copies {
        self.copies(scaling::checkpoint_copies(self.size()))
    }
}

impl Lead {
    /// Those of the checkpoints that the epoch begins with. Each lists every rank, so they are read
    /// once, and not by every machine.
    pub async fn manifests(&self) -> Result<Manifests, EpochError> {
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
        let manifests: Manifests = join_all(reads.collect::<Vec<_>>()).await.into_iter().collect();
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
            let spoilt = match self.checkpoint(number, &mut fixed, ending.is_some()).await {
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
            self.commit(capture, spent, captured, fixed).await.map(|()| took)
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
        let fallen_back = self.fallen_back.load(Relaxed);
        let mut manifest = Manifest { build: BUILD, fallen_back, ..Manifest::default() };
        for Captured { written, .. } in captured {
            manifest.fixed.extend(written.fixed);
            manifest.moving.extend(written.moving);
        }
        let shared = stored.as_ref().filter(|stored| stored.stage == reached.stage);
        let fixed = shared.map_or(capture.fixed, |shared| shared.group);
        manifest.fixed = shared.map_or(manifest.fixed, |shared| shared.pieces.clone());
        let ranks = self.ranks.load(Relaxed) as usize;
        assert!(
            manifest.fixed.len() == ranks && manifest.moving.len() == ranks,
            "a rank is missing"
        );
        let copies = self.node.checkpoint_copies();
        let blob =
            self.node.store.put_here(capture.moving, stored::encode(&manifest), copies).await?;
        self.report(Report::Checkpoint(Checkpoint { manifest: blob, fixed, reached }, spent)).await;
        self.has_checkpoint.store(true, Relaxed);
        // The ledger may drop any other at once, and its groups are then dead for good.
        if !reached.boundary.is_repeat() {
            *stored = Some(Fixed { stage: reached.stage, group: fixed, pieces: manifest.fixed });
        }
        Ok(())
    }
}

impl WorkerGroup {
    pub(super) async fn propose(&self) -> Result<Option<Boundary>, EpochError> {
        let mut handles = self.handles.lock().await;
        let proposals = try_join_all(handles.iter_mut().map(|handle| async {
            handle.order(Order::Propose);
            match handle.answer().await {
                Event::Proposed(boundary) => Ok(boundary),
                _ => Err(EpochError::out_of_turn()),
            }
        }));
        Ok(latest(proposals.await?))
    }

    pub(super) async fn capture(
        &self,
        node: &Node,
        capture: Capture,
    ) -> Result<Result<Captured>, EpochError> {
        let Capture { from, stored_stage, fixed, moving } = capture;
        let mut handles = self.handles.lock().await;
        handles.iter().for_each(|handle| handle.order(Order::Capture { from, stored_stage }));
        if from.is_none() {
            let (took, written) = Default::default();
            return Ok(Ok(Captured { took, written, reached: vec![None] }));
        }
        let copies = node.checkpoint_copies();
        let (room, writes) = (Arc::new(Semaphore::new(BLOBS_AT_ONCE)), Mutex::new(Vec::new()));
        let reached = try_join_all(handles.iter_mut().map(|handle| async {
            loop {
                let (rank, part, piece) = match handle.answer().await {
                    Event::Piece(rank, part, piece) => (rank, part, piece),
                    Event::Captured(reached) => return Ok(reached),
                    _ => return Err(EpochError::out_of_turn()),
                };
                let (store, turn) = (node.store.clone(), room.clone().acquire_owned().await);
                let group = if part == Part::Fixed { fixed } else { moving };
                writes.lock().unwrap().push(tokio::spawn(async move {
                    let (_turn, began) = (turn, Instant::now());
                    let blob = store.put_here(group, piece, copies).await;
                    (rank, part, blob, began..Instant::now())
                }));
            }
        }));
        let (reached, mut written) = (reached.await?, Manifest::default());
        let writes = try_join_all(writes.into_inner().unwrap()).await;
        let writes = writes.map_err(Error::unavailable)?;
        let took = covered(writes.iter().map(|(.., span)| span.clone()).collect());
        let listed = writes.into_iter().try_for_each(|(rank, part, blob, _)| {
            let pieces = if part == Part::Fixed { &mut written.fixed } else { &mut written.moving };
            pieces.entry(rank).or_default().push(blob?);
            Ok(())
        });
        Ok(listed.map(|()| Captured { took, written, reached }))
    }
}

/// The time that lies within any of the spans.
fn covered(mut spans: Vec<Range<Instant>>) -> Duration {
    spans.sort_by_key(|span| span.start);
    let mut counted = None;
    let rest = |Range { start, end }: Range<Instant>| {
        let start = counted.map_or(start, |counted| start.max(counted));
        counted = counted.max(Some(end));
        end.saturating_duration_since(start)
    };
    spans.into_iter().map(rest).sum()
}

/// The boundary that suits all proposals.
fn latest(proposals: Vec<Option<Boundary>>) -> Option<Boundary> {
    proposals.into_iter().try_fold(Boundary(0), |latest, proposal| Some(latest.max(proposal?)))
}

/// Cuts the manifests down to some ranks.
pub fn excerpts(manifests: &Manifests, ranks: impl Iterator<Item = u32> + Clone) -> Manifests {
    let of = |all: &Pieces| ranks.clone().filter_map(|r| Some((r, all.get(&r)?.clone()))).collect();
    let excerpt = |whole: &Manifest| Manifest {
        fixed: of(&whole.fixed),
        moving: of(&whole.moving),
        ..*whole
    };
    let each = manifests.iter();
    each.map(|(&at, read)| (at, read.as_ref().map(excerpt).map_err(EpochError::clone))).collect()
}

/// The checkpoints that an epoch began with, read as its ranks come to need them.
pub struct Stored {
    node: Weak<Node>,
    manifests: Manifests,
    impatient: bool,
    room: Semaphore,
}

impl Stored {
    pub fn new(node: Weak<Node>, manifests: Manifests, impatient: bool) -> Self {
        Self { node, manifests, impatient, room: Semaphore::new(BLOBS_AT_ONCE) }
    }

    pub async fn read(&self, need: Need) -> Result<Bytes, EpochError> {
        let node = self.node.upgrade().ok_or_else(EpochError::out_of_turn)?;
        let manifest = self.manifests.get(&need.boundary).ok_or_else(EpochError::out_of_turn)?;
        let manifest = manifest.as_ref().map_err(EpochError::clone)?;
        let pieces = if need.part == Part::Fixed { &manifest.fixed } else { &manifest.moving };
        let piece = pieces.get(&need.rank).and_then(|pieces| pieces.get(need.piece as usize));
        let Some(&piece) = piece else { return Ok(Bytes::new()) };
        let (membership, _turn) = (node.membership(), self.room.acquire().await);
        let read = node.epochs_store().get(piece).await;
        read.map_err(|error| membership.on_checkpoint(need.boundary, error.into(), self.impatient))
    }
}

#[test]
fn only_the_time_in_which_pieces_are_stored_counts() {
    let start = Instant::now();
    let spans = [(20, 21), (0, 3), (1, 2), (2, 4)]
        .map(|(from, to)| start + Duration::from_secs(from)..start + Duration::from_secs(to));
    assert_eq!(covered(spans.into()), Duration::from_secs(5));
}
