//! What the shelves hold and have room for, without reading any chunk.

use crate::ranking::USUAL_HOLDERS;
use crate::{Blob, ChunkId, Group, RESERVE_BYTES, Reply, Request, Shortfall, Store, blocking};
use futures::stream::{FuturesUnordered, StreamExt};
use std::collections::{BTreeMap, BTreeSet};
use std::ops::ControlFlow;
use std::time::Duration;
use tokio::time::timeout;

/// The nodes that are still silent so long after the last answer count as having nothing.
const PATIENCE: Duration = Duration::from_secs(4);
/// For a look that a user waits for.
const GLANCE: Duration = Duration::from_secs(1);

/// Of the disks of the nodes that are up and not drained.
#[derive(Clone, Copy, Debug)]
pub struct Room {
    /// What the store could still take.
    pub free: u64,
    /// The whole size of the largest.
    pub largest: u64,
    /// By the store or by anything else.
    pub used: u64,
    /// Whether no other node could come back with more.
    pub is_of_all: bool,
}

impl Store {
    /// What a [shortfall](Self::shortfall) would at least come to, since a node does not list a
    /// chunk that it has found damaged.
    pub async fn lacking(
        &self,
        group: Group,
        chunks: impl Iterator<Item = ChunkId>,
        enough: usize,
    ) -> Shortfall {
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
        let uncounted = if self.has_spares { BTreeSet::new() } else { self.peers.draining() };
        self.ask_all_but(uncounted, Request::List(vec![group]), count).await;
        lacking
    }

    /// Gives `None` if a node that is thought to be up does not say.
    pub async fn room(&self) -> Option<Room> {
        let (mut nodes, draining) = (self.peers.nodes(), self.peers.draining());
        nodes.retain(|node, _| !draining.contains(node));
        let mut unheard = nodes.values().filter(|&&is_up| is_up).count();
        let mut room = Room { free: 0, largest: 0, used: 0, is_of_all: unheard == nodes.len() };
        let add = |reply| {
            if let Reply::Room { free, used } = reply {
                (room.free, room.used) = (
                    room.free.saturating_add(free.saturating_sub(RESERVE_BYTES)),
                    room.used.saturating_add(used),
                );
                room.largest = room.largest.max(free.saturating_add(used));
                unheard = unheard.saturating_sub(1);
            }
            ControlFlow::Continue(())
        };
        self.ask_all_but(draining, Request::Room, add).await;
        (unheard == 0).then_some(room)
    }

    /// Whether a blob has no room for its copies now, and would if those others were deleted. It goes
    /// disk by disk, since one that has a chunk is of no use to that chunk's second copy.
    pub async fn is_crowded_out(&self, blob: Blob, copies: usize, others: &[Blob]) -> bool {
        let sized = |blob: Blob| blob.chunks().map(move |id| (id, blob.chunk_len(id.index) as u64));
        let sizes = BTreeMap::from_iter(others.iter().copied().flat_map(sized));
        let groups = &BTreeSet::from_iter(others.iter().chain([&blob]).map(|it| it.group));
        let look = |node: String| async move {
            let list = self.peers.ask(&node, Request::List(groups.iter().copied().collect()));
            match futures::future::try_join(list, self.peers.ask(&node, Request::Room)).await {
                Ok((Reply::Listing(held), Reply::Room { free, .. })) => {
                    Some((BTreeSet::from_iter(held), free))
                }
                _ => None,
            }
        };
        let disks = futures::future::join_all(self.staying().into_iter().map(look)).await;
        let disks = Vec::from_iter(disks.into_iter().flatten());
        let holders = |id| disks.iter().filter(|(held, _)| held.contains(&id)).count();
        let lacking =
            sized(blob).map(|(id, len)| (id, len, copies.saturating_sub(holders(id)) as u64));
        let lacking = Vec::from_iter(lacking.filter(|&(.., count)| count > 0));
        let fits = |deleted: &BTreeMap<ChunkId, u64>| {
            let useful = |(held, free): &(BTreeSet<ChunkId>, u64)| {
                let free = free.saturating_add(held.iter().filter_map(|id| deleted.get(id)).sum());
                let wanted = lacking.iter().filter(|(id, ..)| !held.contains(id));
                free.saturating_sub(RESERVE_BYTES).min(wanted.map(|(_, len, _)| len).sum())
            };
            disks.iter().map(useful).sum::<u64>()
                >= lacking.iter().map(|(_, len, count)| len * count).sum()
        };
        !fits(&BTreeMap::new()) && fits(&sizes)
    }

    /// The groups of those blobs that have a chunk which can be found in only one zone, each with that
    /// zone. It takes a moment at most, and none if the cluster has no zones.
    pub async fn confined(&self, blobs: &[Blob]) -> BTreeMap<Group, Option<String>> {
        let zones = self.peers.zones();
        if zones.0.is_empty() {
            return BTreeMap::new();
        }
        // Those that are yet to be seen in a second zone, each with the first.
        let chunks = blobs.iter().flat_map(|blob| blob.chunks());
        let mut sought = BTreeMap::from_iter(chunks.map(|id| (id, None)));
        for ranks in [0..USUAL_HOLDERS, USUAL_HOLDERS..usize::MAX] {
            let mut by_node = BTreeMap::<_, BTreeSet<_>>::new();
            blocking(|| {
                for (&id, &first) in &sought {
                    let nodes = self.keepers(id).into_iter().take(ranks.end).skip(ranks.start);
                    for node in nodes.filter(|node| first != Some(zones.0.get(node))) {
                        by_node.entry(node).or_default().insert(id.group);
                    }
                }
            });
            let mut listings = FuturesUnordered::new();
            for (node, groups) in by_node {
                let (zone, list) = (zones.0.get(&node), Request::List(Vec::from_iter(groups)));
                listings.push(async move { (zone, self.peers.ask(&node, list).await) });
            }
            let take_in = async {
                while !sought.is_empty()
                    && let Some((zone, reply)) = listings.next().await
                {
                    for id in if let Ok(Reply::Listing(held)) = reply { held } else { Vec::new() } {
                        if sought
                            .get_mut(&id)
                            .is_some_and(|first| *first.get_or_insert(zone) != zone)
                        {
                            sought.remove(&id);
                        }
                    }
                }
            };
            _ = timeout(GLANCE * self.peers.slack(), take_in).await;
        }
        sought.into_iter().filter_map(|(id, zone)| Some((id.group, zone?.cloned()))).collect()
    }

    async fn ask_all_but(
        &self,
        spared: BTreeSet<String>,
        request: Request,
        mut take: impl FnMut(Reply) -> ControlFlow<()>,
    ) {
        let up = Vec::from_iter(
            self.peers.nodes().into_iter().filter(|(node, is_up)| *is_up && !spared.contains(node)),
        );
        let mut replies = FuturesUnordered::new();
        up.iter().for_each(|(node, _)| replies.push(self.peers.ask(node, request.clone())));
        while let Ok(Some(reply)) = timeout(PATIENCE * self.peers.slack(), replies.next()).await {
            if reply.is_ok_and(|reply| take(reply).is_break()) {
                return;
            }
        }
    }
}
