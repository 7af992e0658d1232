//! Supplies workers with the pieces of stored checkpoints, and fetches those that they will need next.

use super::{Manifest, Manifests};
use crate::Node;
use crate::epoch_error::EpochError;
use crate::worker_group::BLOBS_AT_ONCE;
use bytes::Bytes;
use ebbtide_contract::{Boundary, Part};
use ebbtide_protocol::orders::Need;
use ebbtide_store::Blob;
use std::collections::VecDeque;
use std::sync::{Mutex, Weak};
use tokio::sync::Semaphore;
use tokio::task::JoinSet;

/// How many pieces are read ahead of one shard, and of all together.
const PIECES_AHEAD: usize = 4;
const MOST_AHEAD: usize = 24;

/// The checkpoints that an epoch began with, read as its ranks come to need them.
pub struct Stored {
    node: Weak<Node>,
    manifests: Manifests,
    room: Semaphore,
    /// The pieces that are fetched before they are asked for, oldest first.
    ahead: Mutex<VecDeque<(Need, JoinSet<Option<Bytes>>)>>,
}

impl Stored {
    pub fn new(node: Weak<Node>, manifests: Manifests) -> Self {
        Self { node, manifests, room: Semaphore::new(BLOBS_AT_ONCE), ahead: Mutex::default() }
    }

    pub fn has_any(&self) -> bool {
        !self.manifests.is_empty()
    }

    /// What a log calls the reading of this piece.
    pub fn phase_of(&self, need: Need) -> &'static str {
        match need.part {
            Part::Fixed => "fixed",
            _ if self.manifests.keys().next_back() == Some(&need.boundary) => "checkpoint",
            _ => "anchor",
        }
    }

    pub async fn read(&self, need: Need) -> Result<Bytes, EpochError> {
        let node = self.node.upgrade().ok_or_else(EpochError::out_of_turn)?;
        let manifest = self.manifests.get(&need.boundary).ok_or_else(EpochError::out_of_turn)?;
        let manifest = manifest.as_ref().map_err(EpochError::clone)?;
        let pieces = if need.part == Part::Fixed { &manifest.fixed } else { &manifest.moving };
        let rest = pieces.get(&need.rank).and_then(|pieces| pieces.get(need.piece as usize..));
        let Some((&piece, later)) = rest.and_then(<[_]>::split_first) else {
            return Ok(Bytes::new());
        };
        let depth = PIECES_AHEAD.min(MOST_AHEAD / pieces.len());
        // A failure is met again below, where its meaning can be told.
        if let Some(mut fetching) = self.read_ahead(&node, need, later, depth)
            && let Some(Ok(Some(bytes))) = fetching.join_next().await
        {
            return Ok(bytes);
        }
        let (membership, _turn) = (node.membership(), self.room.acquire().await);
        let read = node.epochs_store().get(piece).await;
        read.map_err(|error| membership.on_checkpoint(need.boundary, error))
    }

    /// A block asks for one piece at a time, while all its threads wait. So this starts on the `later`
    /// ones and then on the next anchor, and gives the fetch of the one that is needed now, if any.
    fn read_ahead(
        &self,
        node: &Node,
        need: Need,
        later: &[Blob],
        depth: usize,
    ) -> Option<JoinSet<Option<Bytes>>> {
        let (mut ahead, anchor) = (self.ahead.lock().unwrap(), self.anchor_before(need.boundary));
        ahead.retain(|(it, _)| it.boundary == need.boundary || Some(it.boundary) == anchor);
        let begun = ahead.iter().position(|(it, _)| *it == need).and_then(|at| ahead.remove(at));
        let own =
            (need.piece + 1..).zip(later).map(|(piece, &blob)| (Need { piece, ..need }, blob));
        let next = anchor.filter(|_| later.len() <= depth).into_iter();
        for (wanted, blob) in own.take(depth).chain(next.flat_map(|at| self.first_pieces(at))) {
            let has_room = wanted.boundary == need.boundary || ahead.len() < MOST_AHEAD;
            if has_room && ahead.iter().all(|(it, _)| *it != wanted) {
                let (store, mut fetch) = (node.epochs_store(), JoinSet::new());
                fetch.spawn(async move { store.get(blob).await.ok() });
                ahead.push_back((wanted, fetch));
            }
        }
        let surplus = ahead.len().saturating_sub(MOST_AHEAD);
        ahead.drain(..surplus);
        begun.map(|(_, fetch)| fetch)
    }

    /// The one that a reverse pass loads after this checkpoint.
    fn anchor_before(&self, at: Boundary) -> Option<Boundary> {
        let end = at.state().unwrap_or(at.step() + 2);
        let earlier =
            self.manifests.keys().filter(|it| it.state().is_some_and(|state| state < end));
        earlier.max_by_key(|it| it.state()).copied()
    }

    fn first_pieces(&self, boundary: Boundary) -> impl Iterator<Item = (Need, Blob)> {
        self.manifests[&boundary].iter().flat_map(move |Manifest { moving, .. }| {
            moving.iter().flat_map(move |(&rank, blobs)| {
                let need = move |piece| Need { boundary, rank, part: Part::Moving, piece };
                (0..).map(need).zip(blobs.iter().copied()).take(MOST_AHEAD / moving.len())
            })
        })
    }
}
