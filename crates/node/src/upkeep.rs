//! Keeping this node's part of the store as the ledger says.

use super::Node;
use ebbtide_controller::LeaderRequest;
use ebbtide_controller::ledger::Stamp;
use ebbtide_protocol::Result;
use ebbtide_protocol::timeouts::UPKEEP_INTERVAL;
use ebbtide_store::{Fate, Group, Upkeep};
use std::sync::Arc;
use tokio::time::{Instant, sleep_until};

/// Listing years of results takes a while, so the rests grow to this many times as long.
const REST_A_LISTING: u32 = 30;

impl Node {
    pub(super) async fn keep_shelf(self: Arc<Self>) {
        let mut upkeep = Upkeep::new(self.shelf.clone(), self.store.clone());
        let (mut members_stamp, mut heard) = (0, 0);
        self.joined().await;
        loop {
            let start = Instant::now();
            let is_full = self.shelf.is_full();
            self.store_status.lock().unwrap().is_full = is_full;
            let unsure = upkeep.unsure();
            let rest = (UPKEEP_INTERVAL * self.slack()).max(REST_A_LISTING * start.elapsed());
            // A drain is not over until what came before it has been listed.
            let mut listed_under = None;
            if let Ok(unsure) = unsure
                && let Ok((fates, as_of)) = self.fates(unsure, heard).await
            {
                listed_under = Some(members_stamp);
                match upkeep.tend(&fates).await {
                    Ok(()) => heard = as_of,
                    Err(error) => tracing::warn!(event = "upkeep_failed", reason = %error),
                }
            }
            // Repair needs no leader, and rests only when it can do no more.
            let end = Instant::now() + rest;
            while Instant::now() < end {
                let stamp = self.known.borrow().roster.places_stamp;
                if std::mem::replace(&mut members_stamp, stamp) != stamp {
                    upkeep.nodes_changed(stamp);
                }
                let tell = |upkeep: &Upkeep| {
                    let placed = listed_under.map_or(0, |stamp| upkeep.placed_as_of().min(stamp));
                    let (backlog, mut status) =
                        (upkeep.backlog(), self.store_status.lock().unwrap());
                    (status.tidy_stamp, status.backlog) = (placed.max(status.tidy_stamp), backlog);
                };
                if !upkeep.repair(tell).await {
                    sleep_until(end).await;
                }
            }
        }
    }

    /// Deletes what is dead, as a node does before it stops.
    pub async fn clean(&self) -> Result<()> {
        Ok(self.shelf.clean(&self.fates(self.shelf.groups()?, Stamp::MAX).await?.0)?)
    }

    async fn fates(&self, groups: Vec<Group>, heard: Stamp) -> Result<(Vec<(Group, Fate)>, Stamp)> {
        self.ask_leader(LeaderRequest::Fates(groups, heard)).await
    }
}
