//! Keeping this node's part of the store as the ledger says.

use super::Node;
use ebbtide_controller::LeaderRequest;
use ebbtide_controller::ledger::{Member, Stamp};
use ebbtide_protocol::Result;
use ebbtide_protocol::timeouts::UPKEEP_INTERVAL;
use ebbtide_store::{Fate, Group, Shelf, Upkeep, Zones, extra_copies};
use std::collections::BTreeSet;
use std::sync::Arc;
use tokio::time::{Instant, sleep_until};

/// Listing years of results takes a while, so the rests grow to this many times as long.
const REST_A_LISTING: u32 = 30;

/// Those of these groups, each with its last stamp.
pub(super) fn transcripts(shelf: &Shelf, groups: Vec<Group>) -> Vec<(Group, Stamp)> {
    let logs = groups.into_iter().filter(|group| group.is_log());
    logs.filter_map(|log| Some((log, shelf.end_of(log).ok()?))).collect()
}

impl Node {
    pub(super) async fn keep_shelf(self: Arc<Self>) {
        let mut upkeep = Upkeep::new(self.shelf.clone(), self.store.clone());
        // It first asks about all that it has, and so needs to hear of no earlier burial.
        let (mut members_stamp, mut heard, mut extra) = (0, Stamp::MAX, 0);
        self.joined().await;
        loop {
            let start = Instant::now();
            let is_full = self.shelf.is_full();
            self.store_status.lock().unwrap().is_full = is_full;
            let now = extra_copies(self.size());
            if std::mem::replace(&mut extra, now) != now {
                upkeep.doubt_fates();
            }
            let unsure = upkeep.unsure();
            let rest = (UPKEEP_INTERVAL * self.slack()).max(REST_A_LISTING * start.elapsed());
            if let Ok(mut unsure) = unsure
                && let Ok((mut fates, as_of)) = self.fates(unsure.clone(), heard).await
            {
                // A burial that must wait is told to all, whether or not they have the result.
                unsure.sort();
                fates.retain(|(group, fate)| {
                    *fate == Fate::Dead
                        || upkeep.lasts(group)
                        || unsure.binary_search(group).is_ok()
                });
                heard = heard.min(as_of);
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
                    let drained = upkeep.drained_as_of().unwrap_or(0);
                    let (backlog, mut status) =
                        (upkeep.backlog(), self.store_status.lock().unwrap());
                    (status.tidy_stamp, status.backlog) = (drained, backlog);
                    status.placed_stamp = status.placed_stamp.max(upkeep.all_placed_as_of());
                };
                if !upkeep.repair(tell).await && !self.trim(&mut upkeep).await {
                    sleep_until(end).await;
                }
            }
        }
    }

    /// Other nodes count on this shelf as soon as they hear that its drain has ended.
    pub(super) fn reopen_shelf(&self) {
        if !self.draining().contains(&self.me.address) && self.shelf.reopen() {
            self.store_status.lock().unwrap().tidy_stamp = 0;
        }
    }

    /// Tells whether any surplus copy has gone.
    async fn trim(&self, upkeep: &mut Upkeep) -> bool {
        let surplus = upkeep.surplus();
        if surplus.is_empty() {
            return false;
        }
        let ask = LeaderRequest::MayTrim(surplus.clone(), self.known.borrow().roster.stamp);
        match self.ask_leader(ask).await {
            Ok(Some(allowed)) => upkeep.trim(&surplus, allowed).await,
            _ => false,
        }
    }

    pub(super) fn zones(&self) -> Zones {
        let zone = |member: &Member| Some((member.address.clone(), member.zone.clone()?));
        Zones(self.known.borrow().roster.members.iter().filter_map(zone).collect())
    }

    /// The nodes that are to hold nothing. If the operator has drained them all, the controllers
    /// go on holding the store, as they go on voting.
    pub(super) fn draining(&self) -> BTreeSet<String> {
        let known = self.known.borrow();
        let mut drained = BTreeSet::from_iter(known.roster.notices.drained.keys().cloned());
        if self.shared_disk {
            drained.clear();
        } else if known.roster.members.iter().all(|member| drained.contains(&member.address)) {
            drained.retain(|address| !known.view.voters.values().any(|voter| voter == address));
        }
        drained
    }

    /// Deletes what is dead, as a node does before it stops.
    pub async fn clean(&self) -> Result<()> {
        Ok(self.shelf.clean(&self.fates(self.shelf.groups()?, Stamp::MAX).await?.0)?)
    }

    async fn fates(&self, groups: Vec<Group>, heard: Stamp) -> Result<(Vec<(Group, Fate)>, Stamp)> {
        let (logs, groups): (Vec<_>, _) = groups.into_iter().partition(|group| group.is_log());
        let of_groups = self.ask_leader(LeaderRequest::Fates(groups, heard));
        let ((mut fates, as_of), mut of_logs): ((Vec<_>, _), _) =
            futures::try_join!(of_groups, self.fates_of_transcripts(logs))?;
        self.spare_inherited(&mut fates);
        fates.append(&mut of_logs);
        Ok((fates, as_of))
    }

    async fn fates_of_transcripts(&self, logs: Vec<Group>) -> Result<Vec<(Group, Fate)>> {
        let held = transcripts(&self.shelf, logs);
        self.transcripts.lock().unwrap().clone_from(&held);
        match held {
            none if none.is_empty() => Ok(Vec::new()),
            held => {
                self.ask_leader(LeaderRequest::Transcripts(self.me.address.clone(), held)).await
            }
        }
    }
}
