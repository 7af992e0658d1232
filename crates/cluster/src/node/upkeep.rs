//! Keeping this node's part of the store as the ledger says.

use super::Node;
use crate::Result;
use crate::controller::Ask;
use crate::controller::ledger::Stamp;
use ebbtide_store::{Fate, Group, Upkeep};
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;
use tokio::time::{Instant, sleep};

const INTERVAL: Duration = Duration::from_secs(2);
/// Listing years of results takes a while, so the rests grow to this many times as long.
const REST_A_LISTING: u32 = 30;

impl Node {
    pub(super) async fn keep_shelf(self: Arc<Self>) {
        let mut upkeep = Upkeep::new(self.shelf.clone(), self.store.clone());
        let (mut roster_stamp, mut heard) = (0, 0);
        self.joined().await;
        loop {
            let stamp = self.known.borrow().roster.stamp;
            if std::mem::replace(&mut roster_stamp, stamp) != stamp {
                upkeep.nodes_changed();
            }
            let start = Instant::now();
            let unsure = upkeep.unsure();
            let rest = (INTERVAL * self.slack()).max(REST_A_LISTING * start.elapsed());
            if let Ok(unsure) = unsure
                && let Ok((fates, as_of)) = self.fates(unsure, heard).await
            {
                match upkeep.tend(&fates).await {
                    Ok(is_tidy) => {
                        heard = as_of;
                        self.tidy_stamp.fetch_max(if is_tidy { stamp } else { 0 }, Relaxed);
                    }
                    Err(error) => tracing::warn!(event = "upkeep_failed", reason = %error),
                }
            }
            sleep(rest).await;
        }
    }

    /// Deletes what is dead, as a node does before it stops.
    pub(crate) async fn clean(&self) -> Result<()> {
        Ok(self.shelf.clean(&self.fates(self.shelf.groups()?, Stamp::MAX).await?.0)?)
    }

    async fn fates(&self, groups: Vec<Group>, heard: Stamp) -> Result<(Vec<(Group, Fate)>, Stamp)> {
        self.ask_leader(Ask::Fates(groups, heard)).await
    }
}
