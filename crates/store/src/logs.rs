//! Groups that grow piece by piece, and that can be found by one who knows nothing of them.

use crate::{ChunkId, Copies, Group, Hash, Home, Reply, Request, Result, Shelf, Store};
use bytes::Bytes;
use futures::future::join_all;
use futures::stream::{self, StreamExt};
use std::collections::BTreeMap;
use std::time::Duration;
use tokio::time::timeout;

const PIECES_AT_ONCE: usize = 8;

/// What a search has found.
pub struct Logs {
    holders: BTreeMap<ChunkId, Vec<String>>,
    is_complete: bool,
}

impl Logs {
    /// Whether every node that was asked has answered.
    pub fn is_complete(&self) -> bool {
        self.is_complete
    }

    /// Whether each piece of a log is also on some other node than this.
    pub fn outlives(&self, log: Group, node: &str) -> bool {
        let mut pieces = self.holders.iter().filter(|(id, _)| id.group == log);
        pieces.all(|(_, holders)| holders.iter().any(|holder| holder != node))
    }

    /// Whether the log's first piece has been found, and each that has is on two nodes.
    pub fn has_two_of_each(&self, log: Group) -> bool {
        let mut pieces = self.holders.iter().filter(|(id, _)| id.group == log);
        pieces.clone().any(|(id, _)| id.index == log.first_piece())
            && pieces.all(|(_, holders)| holders.len() > 1)
    }

    /// Each log, and the number of its last piece.
    pub fn ends(&self) -> impl Iterator<Item = (Group, u64)> {
        BTreeMap::from_iter(self.holders.keys().map(|id| (id.group, id.index))).into_iter()
    }
}

impl Store {
    /// Adds a piece to a log, on this node and its neighbours. Its `number` is above all before.
    pub async fn append(
        &self,
        log: Group,
        number: u64,
        piece: Bytes,
        copies: Copies,
    ) -> Result<()> {
        let (name, home) = (Hash([0; 32]), Some(Home::of(&self.me)));
        self.put_chunk(ChunkId { group: log, name, index: number, home }, piece, None, copies).await
    }

    pub async fn find_logs(&self, nodes: Vec<String>, patience: Duration) -> Logs {
        let asks = nodes.iter().map(|node| timeout(patience, self.peers.ask(node, Request::Logs)));
        let mut logs = Logs { holders: BTreeMap::new(), is_complete: true };
        for (node, reply) in nodes.iter().zip(join_all(Vec::from_iter(asks)).await) {
            let Ok(Ok(Reply::Listing(pieces))) = reply else {
                logs.is_complete = false;
                continue;
            };
            pieces
                .into_iter()
                .for_each(|id| logs.holders.entry(id).or_default().push(node.clone()));
        }
        logs
    }

    /// The pieces of a log that have been found, in order.
    pub async fn read_log(&self, logs: &Logs, log: Group) -> Vec<Result<Bytes>> {
        let pieces = logs.holders.iter().filter(|(id, _)| id.group == log);
        let reads = pieces.map(|(&id, holders)| async move {
            Ok(self.fetch(holders.clone(), Request::Get(id), id.name).await?.0)
        });
        stream::iter(Vec::from_iter(reads)).buffered(PIECES_AT_ONCE).collect().await
    }
}

impl Shelf {
    /// The number of the last piece that it has of a log, or else that of the log's first.
    pub fn end_of(&self, log: Group) -> Result<u64> {
        Ok(self.chunks(log)?.iter().map(|id| id.index).max().unwrap_or(log.first_piece()))
    }
}
