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
use std::sync::{Arc, Mutex, Weak};
use tokio::sync::Semaphore;
use tokio::task::JoinSet;
use tokio::time::Instant;

/// How many pieces are read ahead of one shard, and of all together.
const PIECES_AHEAD: usize = 4;
const MOST_AHEAD: usize = 24;

/// Gives a piece, and when it ended.
type Fetch = JoinSet<(Result<Bytes, EpochError>, Instant)>;

/// The checkpoints that an epoch began with, read as its ranks come to need them.
pub struct Stored {
    node: Weak<Node>,
    manifests: Manifests,
    room: Semaphore,
    /// The pieces that are fetched before they are asked for, oldest first.
    ahead: Mutex<VecDeque<(Need, Fetch)>>,
}

impl Stored {
    /// It fetches the start of the last one while the workers get ready.
    pub fn new(node: Weak<Node>, manifests: Manifests) -> Self {
        let last = manifests.iter().next_back().zip(node.upgrade());
        let ahead = last.into_iter().flat_map(|((&at, manifest), node)| {
            let parts = [Part::Fixed, Part::Moving].into_iter();
            let first =
                parts.flat_map(move |part| first_pieces(at, manifest, part, MOST_AHEAD / 2));
            first.map(move |(need, blob)| (need, fetch(&node, at, blob)))
        });
        let ahead = Mutex::new(ahead.collect());
        Self { node, manifests, room: Semaphore::new(BLOBS_AT_ONCE), ahead }
    }

    pub fn has_any(&self) -> bool {
        !self.manifests.is_empty()
    }

    /// What a log calls the reading of this piece.
    pub fn phase_of(&self, need: Need) -> &'static str {
        match need.part {
            Part::Fixed => "fixed",
            _ if self.is_last(need.boundary) => "checkpoint",
            _ => "anchor",
        }
    }

    pub async fn read(&self, need: Need) -> Result<Bytes, EpochError> {
        let node = self.node.upgrade().ok_or_else(EpochError::out_of_turn)?;
        let manifest = self.manifests.get(&need.boundary).ok_or_else(EpochError::out_of_turn)?;
        let manifest = manifest.as_ref().map_err(EpochError::clone)?;
        let pieces = manifest.part(need.part);
        let rest = pieces.get(&need.rank).and_then(|pieces| pieces.get(need.piece as usize..));
        let Some((&piece, later)) = rest.and_then(<[_]>::split_first) else {
            return Ok(Bytes::new());
        };
        let depth = PIECES_AHEAD.min(MOST_AHEAD / pieces.len());
        let asked = Instant::now();
        if let Some(mut fetching) = self.read_ahead(&node, need, later, depth)
            && let Some(Ok((read, ended))) = fetching.join_next().await
            // An older failure may have passed.
            && (read.is_ok() || ended > asked)
        {
            return read;
        }
        let _turn = self.room.acquire().await;
        read(&node, need.boundary, piece).await
    }

    /// A block asks for one piece at a time, while all its threads wait. So this starts on the `later`
    /// ones and then on the next anchor, and gives the fetch of the one that is needed now, if any.
    fn read_ahead(
        &self,
        node: &Arc<Node>,
        need: Need,
        later: &[Blob],
        depth: usize,
    ) -> Option<Fetch> {
        let (mut ahead, anchor) = (self.ahead.lock().unwrap(), self.anchor_before(need.boundary));
        ahead.retain(|(it, _)| it.boundary == need.boundary || Some(it.boundary) == anchor);
        let begun = ahead.iter().position(|(it, _)| *it == need).and_then(|at| ahead.remove(at));
        let own =
            (need.piece + 1..).zip(later).map(|(piece, &blob)| (Need { piece, ..need }, blob));
        // Until one anchor has been asked for, the survivors' snapshots may make all of them needless.
        let next = anchor.filter(|_| later.len() <= depth && !self.is_last(need.boundary));
        let next = next.map(|at| first_pieces(at, &self.manifests[&at], Part::Moving, MOST_AHEAD));
        for (wanted, blob) in own.take(depth).chain(next.into_iter().flatten()) {
            let has_room = wanted.boundary == need.boundary || ahead.len() < MOST_AHEAD;
            if has_room && ahead.iter().all(|(it, _)| *it != wanted) {
                ahead.push_back((wanted, fetch(node, wanted.boundary, blob)));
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

    fn is_last(&self, boundary: Boundary) -> bool {
        self.manifests.keys().next_back() == Some(&boundary)
    }
}

/// As many of each rank's as make up the `most`.
fn first_pieces(
    boundary: Boundary,
    manifest: &Result<Manifest, EpochError>,
    part: Part,
    most: usize,
) -> impl Iterator<Item = (Need, Blob)> {
    manifest.iter().map(move |it| it.part(part)).flat_map(move |pieces| {
        pieces.iter().flat_map(move |(&rank, blobs)| {
            let need = move |piece| Need { boundary, rank, part, piece };
            (0..).map(need).zip(blobs.iter().copied()).take(most / pieces.len())
        })
    })
}

async fn read(node: &Node, of: Boundary, piece: Blob) -> Result<Bytes, EpochError> {
    let membership = node.membership();
    node.epochs_store().get(piece).await.map_err(|error| membership.on_checkpoint(of, error))
}

fn fetch(node: &Arc<Node>, of: Boundary, piece: Blob) -> Fetch {
    let (node, mut fetch) = (node.clone(), JoinSet::new());
    fetch.spawn(async move { (read(&node, of, piece).await, Instant::now()) });
    fetch
}
