//! Whether chunks are safe: each has enough copies that read whole, on disks that are there now and
//! will keep them, in two zones wherever two are up. That a write once succeeded proves none of it.

use crate::replicas::CHUNKS_AT_ONCE;
use crate::{Blob, ChunkId, Copies, Error, Hash, Reply, Request, Result, Store};
use bytes::Bytes;
use futures::future::join_all;
use futures::stream::{self, StreamExt, TryStreamExt};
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

    /// Makes the copies that a blob lacks from any sound one, as on a node that has been drained since.
    /// It is [lost](Error::Lost) if a chunk cannot be read. A second zone is left to repair.
    pub async fn mend(&self, blob: Blob, copies: Copies) -> Result<()> {
        let shortfall = self.shortfall(blob.chunks(), copies).await;
        let due = shortfall.into_iter().filter(|&(_, lacking)| lacking > 0);
        let writes = Vec::from_iter(due.map(|(id, _)| async move {
            let (payload, hash) = self.get_chunk(id).await.map_err(|_| Error::Lost(id.path()))?;
            self.put_chunk(id, payload, Some(hash), copies).await
        }));
        stream::iter(writes).buffer_unordered(CHUNKS_AT_ONCE).try_collect().await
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

    /// As [`Self::put_from`], but however long that takes and whichever machines go meanwhile, all
    /// of it is safe at the end. Only then does it get its label. It writes the chunks that are
    /// `due`, and leaves those there that another try must write.
    pub async fn save<E: From<Error>>(
        &self,
        blob: Blob,
        name: Hash,
        due: &mut BTreeSet<u64>,
        read: impl Fn(Range<usize>) -> Result<Bytes, E>,
        copies: Copies,
    ) -> Result<(), E> {
        for is_mending in [false, true] {
            let written = due.clone();
            self.put_chunks(blob, due, &read, copies).await?;
            let mut shortfall = self.shortfall(blob.chunks(), copies).await;
            // A write that has just settled for one zone has found that no other can take a copy.
            shortfall
                .retain(|id, lacking| *lacking > 0 || !(is_mending && written.contains(&id.index)));
            if shortfall.is_empty() {
                return Ok(self.label(blob, name, copies).await?);
            }
            *due = shortfall.into_keys().map(|id| id.index).collect();
        }
        Err(Error::Unavailable("copies were lost while others were being made".into()).into())
    }
}
