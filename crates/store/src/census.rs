//! What the shelves hold and have room for, without reading any chunk.

use crate::{ChunkId, Group, Reply, Request, Store};
use futures::stream::{FuturesUnordered, StreamExt};
use std::collections::BTreeMap;
use std::ops::ControlFlow;
use std::time::Duration;
use tokio::time::timeout;

/// The nodes that are still silent so long after the last answer count as having nothing.
const PATIENCE: Duration = Duration::from_secs(4);

impl Store {
    /// Those of a group's chunks that fewer than `enough` nodes list, each with the copies that it
    /// lacks. A node does not list one that it has found damaged.
    pub async fn lacking(
        &self,
        group: Group,
        chunks: impl Iterator<Item = ChunkId>,
        enough: usize,
    ) -> BTreeMap<ChunkId, usize> {
        let mut lacking = BTreeMap::from_iter(chunks.map(|id| (id, enough)));
        let count = |reply| {
            for id in if let Reply::Listing(held) = reply { held } else { Vec::new() } {
                match lacking.get_mut(&id) {
                    Some(copies @ 2..) => *copies -= 1,
                    _ => _ = lacking.remove(&id),
                }
            }
            if lacking.is_empty() { ControlFlow::Break(()) } else { ControlFlow::Continue(()) }
        };
        self.ask_everyone(Request::List(vec![group]), count).await;
        lacking
    }

    /// The bytes that all the shelves could still take, if every node says.
    pub async fn room(&self) -> Option<u64> {
        let (mut all, mut unheard) = (0u64, self.peers.nodes().len());
        let add = |reply| {
            if let Reply::Room(bytes) = reply {
                (all, unheard) = (all.saturating_add(bytes), unheard.saturating_sub(1));
            }
            ControlFlow::Continue(())
        };
        self.ask_everyone(Request::Room, add).await;
        (unheard == 0).then_some(all)
    }

    async fn ask_everyone(&self, request: Request, mut take: impl FnMut(Reply) -> ControlFlow<()>) {
        let up = Vec::from_iter(self.peers.nodes().into_iter().filter(|(_, is_up)| *is_up));
        let mut replies = FuturesUnordered::new();
        up.iter().for_each(|(node, _)| replies.push(self.peers.ask(node, request.clone())));
        while let Ok(Some(reply)) = timeout(PATIENCE * self.peers.slack(), replies.next()).await {
            if reply.is_ok_and(|reply| take(reply).is_break()) {
                return;
            }
        }
    }
}
