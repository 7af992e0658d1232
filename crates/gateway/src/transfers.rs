//! What bodies on their way may take of a node, however many there are and however slowly they move.
//!
//! Each user has a few turns, so that nobody waits for another's slow link. All share one budget of
//! memory. A body that finds no room in it goes a chunk at a time, from the store or by way of the disk.

use axum::body::Body;
use bytes::Bytes;
use ebbtide_controller::{Slots, Turns};
use ebbtide_node::{Permit, Unnamed};
use ebbtide_protocol::timeouts::TRANSFER_PATIENCE;
use ebbtide_protocol::{At, Error, Result};
use ebbtide_store::RESERVE_BYTES;
use futures::stream::{self, Stream, StreamExt, TryStreamExt};
use rustix::fs::fstatvfs;
use std::path::PathBuf;
use std::sync::Arc;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::time::timeout;

const TURNS_OF_A_USER: usize = 8;
const MEMORY_BYTES: u32 = 256 << 20;
/// Bodies outside that budget. Each has up to eight of the store's chunks in memory.
const STREAMS: usize = 24;
/// Those of them that may go to users who have one already. Two users can have all their turns.
const FURTHER_STREAMS: usize = 2 * (TURNS_OF_A_USER - 1);
/// A connection's own buffers take as much, so a body of this size needs no turn.
const PIECE_BYTES: usize = 64 << 10;

pub struct Transfers {
    pub scratch: PathBuf,
    turns: Turns,
    memory: Arc<Semaphore>,
    streams: Slots,
}

/// Leave to move one body, for as long as it is kept.
pub struct Turn {
    /// Whether the whole body may be held.
    pub is_in_memory: bool,
    permits: Vec<OwnedSemaphorePermit>,
}

impl Transfers {
    pub fn new(scratch: PathBuf) -> Self {
        let memory = Arc::new(Semaphore::new(MEMORY_BYTES as usize));
        let streams = Slots::new(STREAMS, FURTHER_STREAMS);
        Self { scratch, turns: Turns::new(TURNS_OF_A_USER), memory, streams }
    }

    pub async fn turn(&self, user: &str, bytes: u64) -> Turn {
        if bytes <= PIECE_BYTES as u64 {
            return Turn { is_in_memory: true, permits: Vec::new() };
        }
        let own = wait_for(self.turns.of(user), 1).await;
        let whole = |bytes| self.memory.clone().try_acquire_many_owned(bytes).ok();
        match u32::try_from(bytes).ok().and_then(whole) {
            Some(memory) => Turn { is_in_memory: true, permits: vec![own, memory] },
            None => {
                let [leave, stream] = self.streams.take(user).await;
                Turn { is_in_memory: false, permits: vec![own, leave, stream] }
            }
        }
    }

    /// An empty file for a body of this size. If the disk has little room, it waits for memory, and
    /// one that is larger than the budget has that to itself.
    pub async fn file(&self, user: &str, bytes: u64) -> Result<(Unnamed, Turn)> {
        let mut turn = self.turn(user, bytes).await;
        if !turn.is_in_memory {
            // The store may need as much again.
            let has_room = |file: &Unnamed| {
                let free = fstatvfs(&file.0).map_or(0, |s| s.f_bavail.saturating_mul(s.f_frsize));
                free >= RESERVE_BYTES + 4 * bytes
            };
            if let Some(file) = Unnamed::new_in(&self.scratch).ok().filter(has_room) {
                return Ok((file, turn));
            }
            let bytes = bytes.min(MEMORY_BYTES.into()) as u32;
            turn.permits.push(wait_for(self.memory.clone(), bytes).await);
        }
        Ok((Unnamed::in_memory()?, turn))
    }
}

impl Turn {
    /// An answer that keeps the turn until its last piece, and breaks off if the permit ends. The
    /// pieces are copies, so that those in a connection's buffer hold on to nothing larger.
    pub fn send(
        self,
        chunks: impl Stream<Item = Result<Bytes>> + Send + 'static,
        permit: Permit,
    ) -> Body {
        let split = |chunk: Bytes| {
            stream::iter((0..chunk.len()).step_by(PIECE_BYTES)).map(move |start| {
                let end = chunk.len().min(start + PIECE_BYTES);
                Ok::<_, Error>(Bytes::copy_from_slice(&chunk[start..end]))
            })
        };
        let pieces = chunks.map_ok(split).try_flatten().inspect(move |_| _ = &self.permits).boxed();
        Body::from_stream(stream::try_unfold((pieces, permit), async |(mut rest, mut permit)| {
            let Some(piece) = rest.try_next().await? else { return Ok(None) };
            permit.check().await.map(|()| Some((piece, (rest, permit))))
        }))
    }
}

async fn wait_for(semaphore: Arc<Semaphore>, count: u32) -> OwnedSemaphorePermit {
    semaphore.acquire_many_owned(count).await.expect("it is never closed")
}

/// A request's body, which fails if its sender stalls.
pub fn receive(body: Body) -> impl Stream<Item = Result<Bytes>> + Send + Unpin {
    let pieces = stream::try_unfold(body.into_data_stream(), async |mut rest| {
        let piece = timeout(TRANSFER_PATIENCE, rest.try_next()).await.at("the request's body")?;
        let piece = piece.map_err(|why| Error::Rejected(format!("cannot read the request: {why}")));
        Ok(piece?.map(|piece| (piece, rest)))
    });
    pieces.boxed()
}

#[test]
fn users_with_slow_links_leave_streams_for_the_others() {
    use futures::FutureExt;
    let transfers = Transfers::new(PathBuf::new());
    let turn = |user: usize| transfers.turn(&user.to_string(), 1 << 30).now_or_never();
    let held = Vec::from_iter(
        (0..8).map(|user| Vec::from_iter((0..TURNS_OF_A_USER).filter_map(|_| turn(user)))),
    );
    assert_eq!(Vec::from_iter(held.iter().map(Vec::len)), [8, 8, 1, 1, 1, 1, 1, 1]);
}
