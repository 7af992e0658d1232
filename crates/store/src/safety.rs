//! Whether chunks are safe: each has enough copies that read whole, on disks that are there now and
//! will keep them, in two zones wherever two are up. That a write once succeeded proves none of it.

use crate::replicas::CHUNKS_AT_ONCE;
use crate::{Blob, ChunkId, Copies, Error, Hash, Reply, Request, Result, Store};
use bytes::Bytes;
use futures::future::join_all;
use futures::stream::{self, StreamExt};
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

/// The chunks stay on their nodes, so more can be checked at once than are sent.
const MOST_PROOFS_AT_ONCE: usize = 64;

/// The chunks that are not safe, each with the copies that it lacks. One that lacks none is in one zone.
pub type Shortfall = BTreeMap<ChunkId, usize>;

impl Store {
    /// Has the holders read their copies. One that finds damage lists that chunk no longer.
    pub async fn shortfall(
        &self,
        chunks: impl Iterator<Item = ChunkId>,
        Copies { required, .. }: Copies,
    ) -> Shortfall {
        let copies = Copies { required, wanted: required };
        let proofs = Vec::from_iter(chunks.map(|id| async move {
            (id, self.ask_takers(id, Request::Prove(vec![id]), copies).await.nodes)
        }));
        let at_once = (2 * self.peers.nodes().len()).clamp(CHUNKS_AT_ONCE, MOST_PROOFS_AT_ONCE);
        let mut held: Vec<_> = stream::iter(proofs).buffer_unordered(at_once).collect().await;
        if held.len() > at_once {
            self.discount_the_departed(&mut held).await;
        }
        let lack = |(id, holders): (ChunkId, Vec<String>)| {
            let is_confined = self.zones_for(copies).is_some_and(|zones| !zones.part(&holders));
            let lacking = required.saturating_sub(holders.len());
            (lacking > 0 || is_confined).then_some((id, lacking))
        };
        crate::blocking(|| held.into_iter().filter_map(lack).collect())
    }

    /// Reading takes long, and the first holders may have gone by its end. Listing takes a moment.
    async fn discount_the_departed(&self, held: &mut [(ChunkId, Vec<String>)]) {
        let groups = Vec::from_iter(BTreeSet::from_iter(held.iter().map(|(id, _)| id.group)));
        let nodes = BTreeSet::from_iter(held.iter().flat_map(|(_, holders)| holders.clone()));
        let listings = nodes.into_iter().map(|node| {
            let request = Request::List(groups.clone());
            async move {
                match self.peers.ask(&node, request).await {
                    Ok(Reply::Listing(chunks)) => (node, BTreeSet::from_iter(chunks)),
                    _ => (node, BTreeSet::new()),
                }
            }
        });
        let listings = BTreeMap::from_iter(join_all(Vec::from_iter(listings)).await);
        for (id, holders) in held {
            holders.retain(|node| listings[node].contains(id));
        }
    }

    /// As [`Self::put_from`] and [`Self::label`], but all of it is safe at the moment when this
    /// returns, however long it has taken and whichever machines have gone meanwhile.
    pub async fn save<E: From<Error>>(
        &self,
        blob: Blob,
        name: Hash,
        read: impl Fn(Range<usize>) -> Result<Bytes, E>,
        copies: Copies,
    ) -> Result<(), E> {
        let all = || blob.chunks().chain([blob.label(name)]);
        let mut unsafe_chunks = Vec::from_iter(all());
        for is_mending in [false, true] {
            let parts = unsafe_chunks.iter().filter(|&&id| id != blob.label(name));
            self.put_chunks(blob, Vec::from_iter(parts.map(|id| id.index)), &read, copies).await?;
            self.label(blob, name, copies).await?;
            let mut shortfall = self.shortfall(all(), copies).await;
            // A write that has just settled for one zone has found that no other can take a copy.
            let rewritten = BTreeSet::from_iter(unsafe_chunks.drain(..).filter(|_| is_mending));
            shortfall.retain(|id, lacking| *lacking > 0 || !rewritten.contains(id));
            if shortfall.is_empty() {
                return Ok(());
            }
            unsafe_chunks.extend(shortfall.into_keys());
        }
        Err(Error::Unavailable("copies were lost while others were being made".into()).into())
    }
}
