//! Keeping one node's shelf in order: clean-up, scrubbing and repair.

use crate::{ChunkId, Error, Group, Reply, Request, Result, Shelf, Store};
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;
use tokio::time::Instant;

/// How often every chunk is read, and its other copies are counted again.
const SCRUB_INTERVAL: Duration = Duration::from_secs(3600);
/// However large the shelf, a round spends only about so long on each, and the next goes on.
const SCRUBBING: Duration = Duration::from_millis(200);
const SPREADING: Duration = Duration::from_secs(10);

/// What is to become of a group.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Fate {
    /// It may still be being written.
    Open,
    Kept {
        copies: usize,
    },
    /// Kept for so long that there is no use in asking again. Its death will be told unasked.
    Lasting {
        copies: usize,
    },
    /// It will never be wanted again.
    Dead,
}

pub struct Upkeep {
    shelf: Arc<Shelf>,
    store: Store,
    /// Groups whose chunks on this shelf were last seen to have all their copies.
    settled: BTreeSet<Group>,
    /// The copies that each should have.
    lasting: BTreeMap<Group, usize>,
    /// The groups that have yet to be read in this scrub, and when it began.
    unscrubbed: Vec<Group>,
    scrubbed: Instant,
}

impl Upkeep {
    pub fn new(shelf: Arc<Shelf>, store: Store) -> Self {
        Self {
            shelf,
            store,
            settled: BTreeSet::new(),
            lasting: BTreeMap::new(),
            unscrubbed: Vec::new(),
            scrubbed: Instant::now(),
        }
    }

    /// To be called when a node has come, gone or restarted.
    pub fn nodes_changed(&mut self) {
        self.settled.clear();
    }

    /// The groups on the shelf whose fates must be asked for.
    pub fn unsure(&self) -> Result<Vec<Group>> {
        let mut groups = self.shelf.groups()?;
        groups.retain(|group| !self.lasting.contains_key(group));
        Ok(groups)
    }

    /// One round over the shelf's groups. What fails is tried again in the next round. Tells whether
    /// all that is kept has its copies.
    pub async fn tend(&mut self, fates: &[(Group, Fate)]) -> Result<bool> {
        self.shelf.clean(fates)?;
        let mut kept = Vec::new();
        for &(group, fate) in fates {
            match fate {
                Fate::Open => {}
                Fate::Kept { copies } => kept.push((group, copies)),
                Fate::Lasting { copies } => _ = self.lasting.insert(group, copies),
                Fate::Dead => _ = (self.settled.remove(&group), self.lasting.remove(&group)),
            }
        }
        self.scrub()?;
        for id in self.shelf.take_damaged() {
            if !matches!(self.fetch_again(id).await, Ok(()) | Err(Error::Lost(_))) {
                self.shelf.note_damaged(id);
            }
        }
        // The newest are the likeliest to lack a copy.
        kept.extend(self.lasting.iter().rev().map(|(&group, &copies)| (group, copies)));
        kept.retain(|(group, _)| !self.settled.contains(group));
        let (start, mut failed, mut is_tidy) = (Instant::now(), BTreeSet::new(), true);
        let mut has_gained = false;
        for (group, copies) in kept {
            if has_gained && start.elapsed() > SPREADING {
                return Ok(false);
            }
            match self.spread(group, copies, &mut failed).await? {
                true => has_gained |= self.settled.insert(group),
                false => is_tidy = false,
            }
        }
        Ok(is_tidy)
    }

    fn scrub(&mut self) -> Result<()> {
        let start = Instant::now();
        if self.unscrubbed.is_empty() && self.scrubbed.elapsed() >= SCRUB_INTERVAL {
            (self.unscrubbed, self.scrubbed) = (self.shelf.groups()?, start);
        }
        while start.elapsed() < SCRUBBING
            && let Some(group) = self.unscrubbed.pop()
        {
            self.settled.remove(&group);
            for id in self.shelf.chunks(group)? {
                self.shelf.get(id)?;
            }
        }
        Ok(())
    }

    async fn fetch_again(&self, id: ChunkId) -> Result<()> {
        let (payload, hash) = self.store.get_chunk(id).await?;
        self.shelf.put(id, &id.seal(payload, hash))
    }

    /// Sends this shelf's chunks to the nodes that should have them and do not, passing over those
    /// that have `failed` in this round. Tells whether every chunk now has its copies.
    async fn spread(
        &self,
        group: Group,
        copies: usize,
        failed: &mut BTreeSet<String>,
    ) -> Result<bool> {
        let mut listings = BTreeMap::new();
        let mut complete = true;
        for id in self.shelf.chunks(group)? {
            let nodes = self.store.ranked(id);
            let mut lacking = copies.min(nodes.len());
            for node in nodes {
                if lacking == 0 || failed.contains(&node) {
                    continue;
                }
                match self.supply(&node, id, &mut listings).await {
                    Ok(()) => lacking -= 1,
                    Err(Error::Lost(_)) => break,
                    Err(_) => _ = failed.insert(node),
                }
            }
            complete &= lacking == 0;
        }
        Ok(complete)
    }

    async fn supply(
        &self,
        node: &str,
        id: ChunkId,
        listings: &mut BTreeMap<String, BTreeSet<ChunkId>>,
    ) -> Result<()> {
        let peers = &self.store.peers;
        if !listings.contains_key(node) {
            let held = match peers.ask(node, Request::List(id.group)).await? {
                Reply::Listing(held) => held,
                _ => Vec::new(),
            };
            listings.insert(node.to_owned(), held.into_iter().collect());
        }
        if !listings[node].contains(&id) {
            let sealed = self.shelf.get(id)?.ok_or_else(|| Error::Lost(id.path()))?;
            peers.ask(node, Request::Put(id, sealed)).await?;
        }
        Ok(())
    }
}

impl Shelf {
    /// Deletes the dead groups.
    pub fn clean(&self, fates: &[(Group, Fate)]) -> Result<()> {
        let mut dead = fates.iter().filter(|(_, fate)| *fate == Fate::Dead);
        dead.try_for_each(|&(group, _)| self.remove(group))
    }
}
