//! Founding a ledger, and keeping a second from being founded.
//!
//! A first controller with an empty disk cannot tell a new cluster from one whose disk it has lost.
//! Two things tell it: the greetings of that cluster's nodes, and the [`BootstrapRecord`] that it left
//! outside its folder.

use super::{Node, Request};
use ebbtide_controller::ledger::NodeId;
use ebbtide_controller::{ClusterRecord, Controller, Log, RollCall};
use ebbtide_protocol::Error;
use ebbtide_protocol::timeouts::{
    ELECTION_PATIENCE, FOUNDING_GRACE, GREETING_INTERVAL, GREETING_SILENCE, SURVEY_INTERVAL,
    SURVEY_PATIENCE,
};
use ebbtide_protocol::tokens::Revoked;
use futures::future::{join, join_all};
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use tokio::time::{Instant, sleep};

/// What a first controller must know of its cluster if it comes back with nothing.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(rename = "Keepsake")]
pub struct BootstrapRecord {
    pub(super) members: BTreeSet<String>,
    pub(super) revoked: Revoked,
}

/// Tells a first controller that its cluster exists.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Greeting {
    from: String,
    is_leader: bool,
    record: ClusterRecord,
}

impl Node {
    /// `None` until the node has heard who the members are.
    pub fn bootstrap(&self) -> Option<BootstrapRecord> {
        let known = self.known.borrow();
        let members = known.record.members.iter().cloned().collect();
        known.heard.map(|_| BootstrapRecord { members, revoked: self.revocations.all() })
    }

    pub(super) async fn greet_founders(self: Arc<Self>) {
        loop {
            let (record, heard) = (self.record(), self.known.borrow().heard);
            let is_leader = self.leader.borrow().as_ref() == Some(&self.me.address);
            let is_forsaken = match heard {
                Some(heard) => heard.elapsed() > GREETING_SILENCE * self.slack(),
                None => record.committed.is_some(),
            };
            let is_told = |founder: &&String| match is_leader {
                // One that is up, and has a vote, has had its log all along.
                true => !record.controllers.contains(founder) || !self.is_up(founder),
                // At once, since a founder listens for less time than an election may take.
                false => is_forsaken || self.leader.borrow().is_none(),
            };
            let founders = self.founders.iter().filter(|&founder| *founder != self.me.address);
            let founders = founders.filter(is_told).filter(|_| self.ledger().is_some());
            let greetings = Vec::from_iter(founders.map(|founder| {
                let (from, record) = (self.me.address.clone(), record.clone());
                let greeting = Request::Greet(Greeting { from, is_leader, record });
                self.calls.call::<()>(founder, greeting, SURVEY_PATIENCE)
            }));
            let pause = GREETING_INTERVAL * if is_leader { 1 } else { self.slack() };
            join(join_all(greetings), sleep(pause)).await;
        }
    }

    fn is_up(&self, address: &str) -> bool {
        let members = &self.known.borrow().roster.members;
        members.iter().any(|member| member.address == address && member.down_since.is_none())
    }

    pub(super) fn hear_greeting(&self, Greeting { from, record, .. }: Greeting) {
        if self.known.borrow().record.members.is_empty() {
            let nodes = record.members.into_iter().chain(record.controllers).chain([from]);
            self.acquaintances.lock().unwrap().extend(nodes);
        }
    }

    /// Those of a node that has lost its own record: enough of them to find the rest by.
    pub(super) fn acquainted_record(&self) -> ClusterRecord {
        let mut record = self.known.borrow().record.clone();
        if record.members.is_empty() {
            record.members = self.acquaintances.lock().unwrap().iter().cloned().collect();
        }
        record.abridged(self.me.boot)
    }

    /// Stops a node that has helped to found a second ledger, while it could not hear of the first.
    /// One that a restore has put in the first one's place goes on.
    pub(super) fn yield_to(&self, Greeting { from, is_leader, record: theirs }: &Greeting) {
        let ours = self.record();
        let length = |record: &ClusterRecord| record.committed.map(|entry| entry.index);
        let is_unchanged =
            |c: &String| self.founders.contains(c) && !theirs.controllers.contains(c);
        if *is_leader
            && !self.life().is_replacement()
            && ours.controllers.contains(&self.me.address)
            && ours.controllers.iter().all(is_unchanged)
            && length(theirs) > length(&ours)
        {
            self.failure.send_replace(Some(Error::Rejected(format!(
                "this node has founded a second cluster with the key of the one that {from} leads. \
                 Move its folder away, and start it again to join that one"
            ))));
        }
    }

    /// A controller that starts again surveys the others and some witnesses, in case its disk is old.
    /// After a power cut, a large cluster's spares would swamp it with that. So they wait for a leader,
    /// whose word is newer than any witness's, unless Raft asks for them first.
    pub(super) async fn run_controller(&self, controller: &Controller) -> Error {
        let is_spare = controller.log.last().is_none()
            && !self.record().controllers.contains(&self.me.address);
        let needs_no_witness = is_spare
            && self.slack() > 1
            && tokio::select! {
                biased;
                () = self.joined() => true,
                () = controller.until_called() => false,
            };
        let record = || match needs_no_witness {
            true => ClusterRecord { members: vec![self.me.address.clone()], ..self.record() },
            false => self.record(),
        };
        controller.run(self.founders(&controller.log), record).await
    }

    /// Gives the first voters, with the log bound to a new ledger, once there is known to be no
    /// ledger that this would split. Gives `None` if this node is not the one to found it.
    async fn founders(&self, log: &Log) -> Option<BTreeMap<NodeId, String>> {
        let me = &self.me.address;
        let (start, mut awaited, mut in_the_way) = (Instant::now(), String::new(), String::new());
        let voters = loop {
            let record = self.acquainted_record();
            let is_ours = self.founders.first() == Some(me)
                && log.last().is_none()
                && self.known.borrow().heard.is_none()
                && match self.voters {
                    1 => self.shared_disk || record.controllers == [&**me],
                    _ => self.ledger().is_none(),
                };
            if !is_ours {
                return None;
            }
            // A lone controller that has lost only its log still knows who is revoked.
            if self.shared_disk || (self.voters == 1 && record.committed.is_some()) {
                break [(log.id(), me.clone())].into();
            }
            let waited = start.elapsed();
            let is_in_time = self.knows_all || waited >= FOUNDING_GRACE;
            let survey = RollCall::take(&self.calls, record.clone(), 1).await;
            let voters = match self.voters {
                1 => survey.successor(log.id(), me, waited),
                _ => survey.founders(),
            };
            if let Some(voters) = voters
                && is_in_time
                && self.acquainted_record() == record
                && (self.voters > 1 || self.gather_revocations(&survey).await)
            {
                if self.voters == 1 {
                    self.recall_chosen_life(&survey.members_heard()).await;
                }
                break voters;
            }
            let silent = survey.silent().join(", ");
            if silent != awaited && !silent.is_empty() {
                match record.members.is_empty() {
                    true => tracing::info!(event = "awaiting_controllers", silent),
                    false => tracing::warn!(event = "awaiting_former_members", silent),
                }
                awaited = silent;
            }
            // If their cluster has a leader, that takes this node in long before.
            let nodes = survey.remembering().join(", ");
            if waited > ELECTION_PATIENCE && nodes != in_the_way && !nodes.is_empty() {
                let advice = "these belong to a cluster that has no leader. Start its controllers, \
                              or for a new cluster stop these, and start this node again";
                tracing::warn!(event = "former_members_remain", nodes, advice);
                in_the_way = nodes;
            }
            sleep(SURVEY_INTERVAL).await;
        };
        let bound = log.bind(self.host.random().max(1)).map_err(Error::unavailable);
        bound.map(|()| voters).map_err(|error| self.failure.send_replace(Some(error))).ok()
    }

    /// Tells whether this node now has the revocations of all that have answered, and a note of each
    /// former member that has not.
    async fn gather_revocations(&self, survey: &RollCall) -> bool {
        let (heard, mut former) = (survey.members_heard(), survey.all_members());
        former.extend(self.everyone());
        let asks =
            former.iter().map(|node| self.calls.call(node, Request::Revoked, SURVEY_PATIENCE));
        let (lists, mut all) = (join_all(Vec::from_iter(asks)).await, Revoked::default());
        for (node, list) in former.iter().zip(lists) {
            match list {
                Ok(list) => all.add(&list),
                Err(_) if heard.contains(node) => return false,
                // Its disk is the one that is lost.
                Err(_) if survey.all_controllers().contains(node) => {}
                Err(_) => all.await_member(self.host.random(), node, false),
            }
        }
        self.keep_revoked(all).is_ok()
    }
}
