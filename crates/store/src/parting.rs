//! What a node does with its chunks when it is told to stop, since it may never come back.
//!
//! It needs no leader: the other nodes say for themselves whether they stay.

use crate::repair::{Repair, SAFE_COPIES};
use crate::{Backlog, Shelf, Store};
use std::sync::Arc;

pub struct Parting {
    shelf: Arc<Shelf>,
    repair: Repair,
    stage: Stage,
}

/// Time is short, so what the others plainly lack goes first, and only then do they read the rest.
#[derive(PartialEq)]
enum Stage {
    Unlisted,
    Copying,
    Proving,
}

impl Parting {
    /// The shelf takes no chunk from now on.
    pub fn new(shelf: Arc<Shelf>, store: Store) -> Self {
        shelf.shut();
        Self { repair: Repair::new(shelf.clone(), store), shelf, stage: Stage::Unlisted }
    }

    pub fn is_empty(&self) -> bool {
        self.stage == Stage::Unlisted && self.shelf.groups().is_ok_and(|groups| groups.is_empty())
    }

    /// Counts and copies for a few seconds, and tells whether it got anything done. Two copies
    /// will do, since repair makes the rest.
    pub async fn hand_over(&mut self) -> bool {
        if self.stage == Stage::Unlisted {
            let Ok(groups) = self.shelf.groups() else { return false };
            groups.into_iter().for_each(|group| self.repair.keep(group, SAFE_COPIES));
            self.stage = Stage::Copying;
        }
        let mut has_worked = self.turn().await;
        let is_copied = !has_worked || self.repair.backlog() == Backlog::default();
        if is_copied && self.stage == Stage::Copying {
            self.repair.set_wants_proof(true);
            self.stage = Stage::Proving;
            has_worked |= self.turn().await;
        }
        has_worked
    }

    async fn turn(&mut self) -> bool {
        self.repair.count_stalest().await | self.repair.copy_rarest().await
    }

    /// What the nodes that stay may still lack, unless that is nothing.
    pub fn backlog(&self) -> Option<Backlog> {
        let backlog = self.repair.backlog();
        (self.stage != Stage::Proving || backlog != Backlog::default()).then_some(backlog)
    }
}
