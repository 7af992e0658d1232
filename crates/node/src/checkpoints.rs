//! How a node writes and reads its workers' parts of durable checkpoints.

mod reading;

pub use reading::Stored;

use super::Node;
use super::epoch_error::EpochError;
use super::worker_group::{BLOBS_AT_ONCE, WorkerGroup};
use ebbtide_contract::{Area, Boundary, Part, Rank, writers_for};
use ebbtide_controller::ledger::DURABLE_COPIES;
use ebbtide_protocol::orders::{Event, Order, Portion};
use ebbtide_protocol::timeouts::CAPTURE_HOLD;
use ebbtide_protocol::{Error, Reached, Result, scaling};
use ebbtide_store::{Blob, Copies, Group};
use futures::future::try_join_all;
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::{Arc, Mutex};
use std::time::Duration;
use tokio::sync::Semaphore;
use tokio::time::{Instant, timeout};

/// The pieces of one part, by rank.
pub type Pieces = BTreeMap<u32, Vec<Blob>>;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Manifest {
    pub fixed: Pieces,
    pub moving: Pieces,
    /// The only one that may use the checkpoint.
    #[serde(default)]
    pub build: u64,
    /// Which adjoint the job has. No other fits the checkpoint.
    #[serde(default, rename = "fallen_back")]
    pub variant: u32,
    /// If its ranks are blocks, areas that cover their cells in both parts.
    #[serde(default)]
    pub areas: Vec<Area>,
}

impl Manifest {
    const CAREFUL: u32 = 1 << 31;

    pub fn variant(is_careful: bool) -> u32 {
        if is_careful { Self::CAREFUL } else { 0 }
    }

    pub fn pieces(&self) -> Vec<Blob> {
        self.fixed.values().chain(self.moving.values()).flatten().copied().collect()
    }

    fn part(&self, part: Part) -> &Pieces {
        if part == Part::Fixed { &self.fixed } else { &self.moving }
    }

    pub fn is_careful(&self) -> bool {
        self.variant & Self::CAREFUL != 0
    }
}

/// A manifest that could not be read is no trouble until a rank needs its checkpoint.
pub type Manifests = BTreeMap<Boundary, Result<Manifest, EpochError>>;

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Capture {
    pub from: Option<Boundary>,
    pub stored_stage: Option<usize>,
    pub fixed: Group,
    pub moving: Group,
}

/// `None` while it is under way. The inner error spoils only the checkpoint.
pub type Capturing = Result<Option<Result<Captured>>, EpochError>;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Captured {
    /// For how long pieces were being stored. The wait for ranks that lag is no part of that.
    pub took: Duration,
    pub written: Manifest,
    /// By block.
    pub areas: BTreeMap<u32, Area>,
    /// Of the node's disk.
    pub free_bytes: u64,
    /// By worker.
    pub reached: Vec<Option<Reached>>,
}

impl Node {
    pub(super) fn checkpoint_copies(&self) -> Copies {
        self.copies(scaling::checkpoint_copies(self.size()))
    }
}

impl WorkerGroup {
    pub(super) async fn locate(
        &self,
        order: fn() -> Order,
    ) -> Result<Option<Boundary>, EpochError> {
        let mut handles = self.handles.lock().await;
        let proposals = try_join_all(handles.iter_mut().map(|handle| async {
            handle.order(order());
            match handle.answer().await {
                Event::Proposed(boundary) => Ok(boundary),
                _ => Err(EpochError::out_of_turn()),
            }
        }));
        Ok(latest(proposals.await?))
    }

    /// In a task of its own, since the ranks may come to no boundary for longer than any call lasts.
    pub(super) fn begin_capture(self: &Arc<Self>, node: &Node, capture: Capture) {
        _ = self.capturing.send_replace(Ok(None));
        let (group, Some(node)) = (self.clone(), node.calls.node.upgrade()) else { return };
        tokio::spawn(self.ended.clone().run_until_cancelled_owned(async move {
            _ = group.capturing.send_replace(group.capture(&node, capture).await.map(Some));
        }));
    }

    pub(super) async fn await_capture(&self) -> Capturing {
        let mut capturing = self.capturing.subscribe();
        _ = timeout(CAPTURE_HOLD, capturing.wait_for(|it| !matches!(it, Ok(None)))).await;
        self.capturing.borrow().clone()
    }

    async fn capture(&self, node: &Node, capture: Capture) -> Result<Result<Captured>, EpochError> {
        let Capture { from, stored_stage, fixed, moving } = capture;
        let mut handles = self.handles.lock().await;
        handles.iter().for_each(|handle| handle.order(Order::Capture { from, stored_stage }));
        let free_bytes = node.store_status.lock().unwrap().scratch.free_bytes;
        if from.is_none() {
            let (took, written, areas) = Default::default();
            return Ok(Ok(Captured { took, written, areas, free_bytes, reached: vec![None] }));
        }
        // Many checkpoints share the fixed parts, so no two machines may have all their copies.
        let (fixed, moving) =
            ((fixed, node.copies(DURABLE_COPIES)), (moving, node.checkpoint_copies()));
        let (room, writes) = (Arc::new(Semaphore::new(BLOBS_AT_ONCE)), Mutex::new(Vec::new()));
        let reached = try_join_all(handles.iter_mut().map(|handle| async {
            loop {
                let (rank, part, piece) = match handle.answer().await {
                    Event::Piece(rank, part, piece) => (rank, part, piece),
                    Event::Captured(reached, area) => return Ok((reached, area)),
                    _ => return Err(EpochError::out_of_turn()),
                };
                let (store, turn) = (node.store.clone(), room.clone().acquire_owned().await);
                let (group, copies) = if part == Part::Fixed { fixed } else { moving };
                writes.lock().unwrap().push(tokio::spawn(async move {
                    let (_turn, began) = (turn, Instant::now());
                    let blob = store.put_here(group, piece, copies).await;
                    (rank, part, blob, began..Instant::now())
                }));
            }
        }));
        let (reached, areas): (_, Vec<_>) = reached.await?.into_iter().unzip();
        let (areas, mut written) = (areas.into_iter().flatten().collect(), Manifest::default());
        let writes = try_join_all(writes.into_inner().unwrap()).await;
        let writes = writes.map_err(Error::unavailable)?;
        let took = covered(writes.iter().map(|(.., span)| span.clone()).collect());
        let listed = writes.into_iter().try_for_each(|(rank, part, blob, _)| {
            let pieces = if part == Part::Fixed { &mut written.fixed } else { &mut written.moving };
            pieces.entry(rank).or_default().push(blob?);
            Ok(())
        });
        Ok(listed.map(|()| Captured { took, written, areas, free_bytes, reached }))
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
pub fn latest(proposals: Vec<Option<Boundary>>) -> Option<Boundary> {
    proposals.into_iter().try_fold(Boundary(0), |latest, proposal| Some(latest.max(proposal?)))
}

impl Manifest {
    /// Those whose parts a worker reads.
    fn writers(&self, portion: &Portion) -> Vec<Rank> {
        let ranks = portion.pieces.keys().map(|&rank| Rank(rank));
        match &portion.area {
            Some(own) => ranks.flat_map(|block| writers_for(&self.areas, block, own)).collect(),
            None => ranks.collect(),
        }
    }
}

/// As in a block's [`Assignment`](ebbtide_protocol::orders::Assignment).
pub fn writers(manifests: &Manifests, portion: &Portion) -> BTreeMap<Boundary, Vec<Rank>> {
    let each = manifests.iter().filter(|_| portion.area.is_some());
    each.filter_map(|(&at, read)| Some((at, read.as_ref().ok()?.writers(portion)))).collect()
}

/// Cuts the manifests down to what some workers read.
pub fn excerpts(manifests: &Manifests, portions: &BTreeMap<u32, Portion>) -> Manifests {
    let excerpt = |at: &Boundary, whole: &Manifest| {
        let ranks = Vec::from_iter(portions.values().flat_map(|portion| whole.writers(portion)));
        let of = |all: &Pieces| {
            ranks.iter().filter_map(|r| Some((r.0, all.get(&r.0)?.clone()))).collect()
        };
        let is_resumed = manifests.keys().rfind(|it| !it.is_repeat()) == Some(at);
        let fixed = if is_resumed { of(&whole.fixed) } else { Pieces::new() };
        Manifest { fixed, moving: of(&whole.moving), areas: Vec::new(), ..*whole }
    };
    let each = manifests.iter();
    each.map(|(at, read)| (*at, read.as_ref().map(|it| excerpt(at, it)).map_err(EpochError::clone)))
        .collect()
}

#[test]
fn only_the_time_in_which_pieces_are_stored_counts() {
    let start = Instant::now();
    let spans = [(20, 21), (0, 3), (1, 2), (2, 4)]
        .map(|(from, to)| start + Duration::from_secs(from)..start + Duration::from_secs(to));
    assert_eq!(covered(spans.into()), Duration::from_secs(5));
}
