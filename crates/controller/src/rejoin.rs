//! Coming back with a disk that may be old.
//!
//! Raft trusts a voter to remember its votes and its log. A lost or damaged log is easy: its node
//! draws a new id, and the leader replaces the old one. An old disk looks like a plain restart, so
//! every restart is treated as one: the node asks the others how far things had got, takes on the
//! highest vote, and helps to elect nobody, itself included, whose log falls short.

use super::ledger::NodeId;
use super::log::LedgerId;
use super::raft::{LogId, Vote};
use super::{Environment, Request};
use ebbtide_protocol::timeouts::{REJOIN_GRACE, RESULT_AWAITED, SURVEY_PATIENCE};
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

/// How many nodes other than the controllers are asked.
const WITNESSES: usize = 16;
/// How long a wiped lone controller waits for half of its former members, before one will do.
const MEMBERS_AWAITED: Duration = Duration::from_secs(20);

/// What every node, controller or not, keeps on its disk about the cluster.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(rename = "Memento")]
pub struct ClusterRecord {
    /// The newest entry that it has heard to be committed.
    pub committed: Option<LogId>,
    pub controllers: Vec<String>,
    pub members: Vec<String>,
    /// How many controllers the leader would keep. There are fewer when too few nodes have stayed.
    #[serde(default)]
    pub seats: usize,
}

impl ClusterRecord {
    /// How many controllers the cluster is to have. A file whose addresses have been edited, as a
    /// client's may be, makes no cluster of several into one that has a lone controller.
    pub fn voters(&self, founders: usize) -> usize {
        match (self.controllers.len().max(self.seats), founders) {
            (1, _) => 1,
            (_, 3 | 5) => founders,
            (..=4, _) => 3,
            _ => 5,
        }
    }

    /// With only as many members as a survey asks, drawn so that not all nodes ask the same.
    pub fn abridged(&self, draw: u64) -> Self {
        let (head, tail) = self.members.split_at(draw as usize % self.members.len().max(1));
        let members = tail.iter().chain(head).take(WITNESSES + self.controllers.len());
        let (committed, controllers) = (self.committed, self.controllers.clone());
        Self { committed, controllers, members: members.cloned().collect(), seats: self.seats }
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RaftStatus {
    pub id: NodeId,
    pub ledger: Option<LedgerId>,
    pub vote: Option<Vote>,
    pub last_entry: Option<LogId>,
    pub record: ClusterRecord,
}

/// The statuses of the nodes that answered, by address.
pub struct RollCall {
    controllers: Vec<String>,
    /// The other nodes that were asked.
    witnesses: Vec<String>,
    heard: BTreeMap<String, RaftStatus>,
}

impl RollCall {
    pub async fn take(node: &dyn Environment, mut record: ClusterRecord, slack: u32) -> Self {
        loop {
            let others = record.members.iter().filter(|m| !record.controllers.contains(m));
            let witnesses = Vec::from_iter(others.take(WITNESSES).cloned());
            let asks = record.controllers.iter().chain(&witnesses).map(|address| async {
                let status = node
                    .call::<RaftStatus>(address, Request::RaftStatus, SURVEY_PATIENCE * slack)
                    .await;
                Some((address.clone(), status.ok()?))
            });
            let asks: Vec<_> = asks.collect();
            let heard: BTreeMap<_, _> =
                futures::future::join_all(asks).await.into_iter().flatten().collect();
            let newest = heard.values().map(|t| &t.record).max_by_key(|m| m.committed);
            match newest.filter(|newest| newest.committed > record.committed) {
                Some(newest) if newest.controllers != record.controllers => record = newest.clone(),
                _ => return Self { controllers: record.controllers, witnesses, heard },
            }
        }
    }

    fn of_controllers(&self) -> impl Iterator<Item = &RaftStatus> {
        self.controllers.iter().filter_map(|address| self.heard.get(address))
    }

    /// Whatever a majority once held is then in the answers.
    pub fn heard_all(&self) -> bool {
        self.of_controllers().count() == self.controllers.len()
    }

    /// All that any answer names. After an old disk, the newest entry need not be the leader's.
    pub fn all_controllers(&self) -> BTreeSet<String> {
        let named = self.heard.values().flat_map(|status| &status.record.controllers);
        self.controllers.iter().chain(named).cloned().collect()
    }

    /// Those that answered, and all that they name.
    pub fn all_members(&self) -> BTreeSet<String> {
        let named = self.heard.values().flat_map(|status| &status.record.members);
        self.heard.keys().chain(named).cloned().collect()
    }

    pub fn members_heard(&self) -> Vec<String> {
        self.heard.keys().cloned().collect()
    }

    /// The nodes that answered, and have been part of a ledger.
    pub fn remembering(&self) -> Vec<String> {
        let nodes = self.heard.iter().filter(|(_, status)| status.ledger.is_some());
        nodes.map(|(address, _)| address.clone()).collect()
    }

    /// The nodes that did not answer.
    pub fn silent(&self) -> Vec<String> {
        let addresses = self.controllers.iter().chain(&self.witnesses);
        addresses.filter(|&address| !self.heard.contains_key(address)).cloned().collect()
    }

    pub fn heard_most(&self) -> bool {
        2 * self.of_controllers().count() > self.controllers.len()
    }

    /// Whether those that answered would be a majority without the one that asks.
    pub fn heard_most_besides_one(&self) -> bool {
        2 * self.of_controllers().count() > self.controllers.len() + 2
    }

    /// The least log that may hold every committed entry. What nodes have only heard of counts while
    /// a silent controller may still bring it. After that it can come only from the transcript.
    pub fn floor(&self, waited: Duration) -> Option<LogId> {
        let is_awaited = !self.heard_all() && waited < RESULT_AWAITED;
        let heard = self.heard.values().filter(|_| is_awaited);
        let committed = heard.map(|status| status.record.committed);
        self.of_controllers().map(|status| status.last_entry).chain(committed).max()?
    }

    /// A vote that is no lower than any that node `me` may have cast and forgotten.
    pub fn vote_for(&self, me: NodeId) -> Option<Vote> {
        let votes = self.of_controllers().filter_map(|status| status.vote);
        let (term, node) = votes.map(|vote| (vote.leader_id.term, vote.leader_id.node_id)).max()?;
        // It must not lead again in a term whose entries it may have forgotten.
        Some(Vote::new(term + u64::from(node == me), node))
    }

    /// A lone controller, if it may found a ledger in place of one that it has lost. The longer it
    /// has `waited`, the fewer nodes that remember that ledger will do: the rest may be gone for good.
    pub fn successor(
        &self,
        id: NodeId,
        me: &str,
        waited: Duration,
    ) -> Option<BTreeMap<NodeId, String>> {
        let others = self.witnesses.iter().filter_map(|address| self.heard.get(address));
        let remembering = others.filter(|status| status.ledger.is_some()).count();
        let has_enough = self.silent().is_empty()
            || (waited >= REJOIN_GRACE && 2 * remembering >= self.witnesses.len())
            || (waited >= MEMBERS_AWAITED && remembering > 0);
        // Its machine may have been replaced by one at another address.
        let is_vacant = matches!(&self.controllers[..], [only]
            if only == me || (waited >= MEMBERS_AWAITED && !self.heard.contains_key(only)));
        let is_lost = is_vacant && self.heard.values().all(|s| s.last_entry.is_none());
        (has_enough && is_lost).then(|| [(id, me.into())].into())
    }

    /// The controllers' ids, if every node has answered and none has ever been part of a ledger.
    pub fn founders(&self) -> Option<BTreeMap<NodeId, String>> {
        let ids = self.of_controllers().map(|status| status.id);
        (self.silent().is_empty() && self.heard.values().all(|status| status.ledger.is_none()))
            .then(|| ids.zip(self.controllers.iter().cloned()).collect())
    }
}

#[cfg(test)]
mod tests;
