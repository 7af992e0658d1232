//! What a node does with its chunks when it is told to stop, since it may never come back.
//!
//! It needs no leader: the other nodes say for themselves whether they stay.

use crate::repair::{Repair, SAFE_COPIES};
use crate::replicas::ONE;
use crate::{Backlog, Group, Hash, Request, Shelf, Store};
use std::sync::Arc;

/// When a large cluster stops as a whole, its nodes must not all call one another.
const ASKED_WHETHER_THEY_STAY: usize = 32;

pub struct Parting {
    shelf: Arc<Shelf>,
    store: Store,
    repair: Repair,
    is_listed: bool,
}

impl Parting {
    /// The shelf takes no chunk from now on.
    pub fn new(shelf: Arc<Shelf>, store: Store) -> Self {
        shelf.shut();
        Self { repair: Repair::new(shelf.clone(), store.clone()), shelf, store, is_listed: false }
    }

    /// Whether some node answers that it stays: one of the `likely`, or of a sample of the others.
    pub async fn has_heir(&self, likely: &[String]) -> bool {
        let anywhere = Group { lease: 0, serial: 0 };
        let id = crate::ChunkId::label(anywhere, Hash::of(self.store.me.as_bytes()));
        let mut nodes = self.store.keepers(id);
        nodes.sort_by_key(|node| !likely.contains(node));
        nodes.truncate(ASKED_WHETHER_THEY_STAY);
        !self.store.gather(nodes, Request::Vouch(Vec::new()), ONE).await.0.is_empty()
    }

    /// Counts and copies for a few seconds, and tells whether it got anything done. Two copies
    /// will do, since repair makes the rest.
    pub async fn hand_over(&mut self) -> bool {
        if !self.is_listed {
            let Ok(groups) = self.shelf.groups() else { return false };
            groups.into_iter().for_each(|group| self.repair.keep(group, SAFE_COPIES));
            self.is_listed = true;
        }
        self.repair.count_stalest().await | self.repair.copy_rarest().await
    }

    /// What the nodes that stay may still lack, unless that is nothing.
    pub fn backlog(&self) -> Option<Backlog> {
        let backlog = self.repair.backlog();
        (!self.is_listed || backlog != Backlog::default()).then_some(backlog)
    }
}
