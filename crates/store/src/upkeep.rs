//! Keeping one node's shelf in order: clean-up, scrubbing, repair and trimming.

use crate::repair::Repair;
use crate::{Backlog, Error, Group, Result, Shelf, Store};
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;
use tokio::task::JoinSet;
use tokio::time::{Instant, timeout};

/// How often every chunk is read, and its other copies are counted again.
const SCRUB_INTERVAL: Duration = Duration::from_secs(3600);
/// However large the shelf, a round spends only about so long on that, and the next goes on.
const SCRUBBING: Duration = Duration::from_millis(200);
/// A round waits so long for its deletions, and then goes on beside them.
const TIDYING: Duration = Duration::from_millis(200);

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
    repair: Repair,
    /// The groups whose fates need not be asked for again.
    lasting: BTreeSet<Group>,
    /// The last piece of each log, when its copies were last counted.
    log_ends: BTreeMap<Group, Option<u64>>,
    /// The groups that have yet to be read in this scrub, and when it began.
    unscrubbed: Vec<Group>,
    scrubbed: Instant,
    /// The versions of the nodes under which this one began to drain, and last took in its fates.
    draining_since: Option<u64>,
    tended: u64,
    /// The dead groups whose deletion is yet to begin.
    doomed: BTreeSet<Group>,
    /// All that changes the disk is done in this one task, since it may hang and repair must not.
    /// It gives the groups that it could not delete.
    tidying: JoinSet<BTreeMap<Group, Error>>,
}

impl Upkeep {
    pub fn new(shelf: Arc<Shelf>, store: Store) -> Self {
        Self {
            repair: Repair::new(shelf.clone(), store.clone()),
            shelf,
            store,
            lasting: BTreeSet::new(),
            log_ends: BTreeMap::new(),
            unscrubbed: Vec::new(),
            scrubbed: Instant::now(),
            draining_since: None,
            tended: 0,
            doomed: BTreeSet::new(),
            tidying: JoinSet::new(),
        }
    }

    /// To be called with a greater `version` when a node has come, gone, restarted or been drained.
    pub fn nodes_changed(&mut self, version: u64) {
        self.repair.nodes_changed(version);
        let is_draining = self.store.peers.draining().contains(&self.store.me);
        if self.shelf.set_closed(is_draining) || is_draining != self.draining_since.is_some() {
            self.draining_since = is_draining.then(|| self.repair.version());
            self.repair.set_wants_proof(is_draining);
        }
    }

    /// If this node is draining and others have all its chunks, the version as of which they do.
    pub fn drained_as_of(&self) -> Option<u64> {
        let placed = self.all_placed_as_of();
        // The nodes that it has handed its chunks to may have been drained or lost since.
        let is_needed = self.backlog().lone_chunks > 0;
        let since = self.draining_since.filter(|_| self.shelf.is_closed());
        since.and_then(|since| (placed >= since && !is_needed).then_some(placed))
    }

    /// The version of the nodes since which every chunk here has been seen in all its places.
    pub fn placed_as_of(&self) -> u64 {
        self.repair.placed_as_of()
    }

    /// The same, with the groups that have come since their fates were last taken in.
    pub fn all_placed_as_of(&self) -> u64 {
        self.placed_as_of().min(self.tended)
    }

    pub fn backlog(&self) -> Backlog {
        self.repair.backlog()
    }

    /// The groups on the shelf whose fates must be asked for.
    pub fn unsure(&self) -> Result<Vec<Group>> {
        let mut groups = self.shelf.groups()?;
        groups.retain(|group| !self.lasting.contains(group));
        Ok(groups)
    }

    pub fn lasts(&self, group: &Group) -> bool {
        self.lasting.contains(group)
    }

    /// To be called when what lasts is to have another number of copies.
    pub fn doubt_fates(&mut self) {
        self.lasting.clear();
    }

    /// Deletes what is dead, takes in what is to be kept, and scrubs for a moment. What fails is
    /// tried again in the next round.
    pub async fn tend(&mut self, fates: &[(Group, Fate)]) -> Result<()> {
        for &(group, fate) in fates {
            self.doomed.remove(&group);
            self.lasting.remove(&group);
            match fate {
                // The leader is about to merge it, and learns of it from its holders.
                Fate::Open if group.is_log() && !self.shelf.is_closed() => {}
                // It may be a result a moment from now, whichever machines have gone by then.
                Fate::Open => self.repair.keep_open(group),
                Fate::Kept { copies } if group.is_log() => {
                    self.repair.keep(group, copies);
                    // One piece that a holder has missed makes all its later ones useless.
                    let end = self.shelf.end_of(group).ok();
                    if self.log_ends.insert(group, end) != Some(end) {
                        self.repair.count_again(group);
                    }
                }
                Fate::Kept { copies } => self.repair.keep(group, copies),
                Fate::Lasting { copies } => {
                    self.repair.keep(group, copies);
                    self.lasting.insert(group);
                }
                Fate::Dead => {
                    self.repair.forget(group);
                    self.log_ends.remove(&group);
                    self.doomed.insert(group);
                }
            }
        }
        self.tended = self.repair.version();
        let scrubbed = self.scrub();
        if self.tidying.is_empty() {
            let doomed = std::mem::take(&mut self.doomed);
            self.tidying.spawn(tidy(self.shelf.clone(), self.store.clone(), doomed));
        }
        if let Ok(Some(Ok(mut failures))) = timeout(TIDYING, self.tidying.join_next()).await {
            self.doomed.extend(failures.keys());
            failures.pop_first().map_or(Ok(()), |(_, error)| Err(error))?;
        }
        scrubbed
    }

    /// Counts and makes copies for a few seconds, and tells how things stand after each. Gives
    /// whether it got anything done.
    pub async fn repair(&mut self, tell: impl Fn(&Self)) -> bool {
        if self.shelf.is_shut() {
            // Its `Parting` needs all the time that is left.
            return false;
        }
        let has_counted = self.repair.count_stalest().await;
        tell(self);
        let has_copied = self.repair.copy_rarest().await;
        tell(self);
        has_counted || has_copied
    }

    /// Some of the groups of which the shelf may have surplus copies.
    pub fn surplus(&self) -> Vec<Group> {
        self.repair.surplus()
    }

    /// Deletes those copies for a moment, in the `allowed` groups alone. Tells whether any has gone.
    pub async fn trim(&mut self, surplus: &[Group], allowed: Vec<Group>) -> bool {
        self.repair.trim(surplus, allowed).await
    }

    fn scrub(&mut self) -> Result<()> {
        let start = Instant::now();
        if self.unscrubbed.is_empty() && self.scrubbed.elapsed() >= SCRUB_INTERVAL {
            (self.unscrubbed, self.scrubbed) = (self.shelf.groups()?, start);
        }
        while start.elapsed() < SCRUBBING
            && let Some(group) = self.unscrubbed.pop()
        {
            self.repair.count_again(group);
            for id in self.shelf.chunks(group)? {
                // Damage is noted for repair, and one bad chunk must not hide the next.
                _ = self.shelf.get(id);
            }
        }
        Ok(())
    }
}

/// Deletes these groups, and fetches the damaged chunks again.
async fn tidy(shelf: Arc<Shelf>, store: Store, doomed: BTreeSet<Group>) -> BTreeMap<Group, Error> {
    let failure = |group| Some((group, shelf.remove(group).err()?));
    let failures = doomed.into_iter().filter_map(failure).collect();
    for id in shelf.take_damaged() {
        let fetched = store.get_chunk(id).await;
        match fetched.and_then(|(payload, hash)| shelf.put(id, &id.seal(payload, hash))) {
            // The search has read this copy too. A holder that returns will send its own.
            Ok(()) | Err(Error::Lost(_)) => shelf.forget_damaged(id),
            Err(_) => shelf.note_damaged(id),
        }
    }
    failures
}

impl Shelf {
    /// Deletes the dead groups.
    pub fn clean(&self, fates: &[(Group, Fate)]) -> Result<()> {
        let mut dead = fates.iter().filter(|(_, fate)| *fate == Fate::Dead);
        dead.try_for_each(|&(group, _)| self.remove(group))
    }
}
