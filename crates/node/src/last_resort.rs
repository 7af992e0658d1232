//! Serving results while the cluster has no leader.
//!
//! To a node, controllers that are switched off look like controllers that it cannot reach, which may
//! have removed a result or revoked a token since. So it answers a user from the ledger's transcript
//! only while it has a lease, of which the leader takes account, or on the operator's word.

use super::accounts::bearer;
use super::{Node, Request};
use ebbtide_controller::ledger::{Ledger, Moment};
use ebbtide_controller::{Environment, OfflineLedger, Probe};
use ebbtide_protocol::credentials::ADMIN;
use ebbtide_protocol::timeouts::{
    ELECTION_PATIENCE, IDLE_HOLD, LEASE, LEASE_RENEWAL, PING_INTERVAL, PROBE_PATIENCE,
    SEARCH_PATIENCE, TICK,
};
use ebbtide_protocol::{Error, JobId, Result};
use ebbtide_store::Blob;
use futures::future::{join, join_all};
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use tokio::time::{Instant, sleep, sleep_until};

/// It begins afresh with every view.
#[derive(Clone, Copy, Default)]
pub struct ReadLease {
    /// When the heartbeat was sent that the view answers.
    asked: Option<Instant>,
    /// When the controllers were last found unable to have a leader, with the lease unbroken.
    renewed: Option<Instant>,
    /// Whether the operator has said that they are lost.
    is_salvaged: bool,
}

impl ReadLease {
    pub fn new(asked: Instant) -> Self {
        Self { asked: Some(asked), ..Self::default() }
    }

    fn is_valid(&self, slack: u32) -> bool {
        self.asked.max(self.renewed).is_some_and(|since| since.elapsed() < LEASE * slack)
    }
}

/// How a controller stands.
#[derive(PartialEq)]
enum Found {
    Led,
    Idle,
    Closed,
    Silent,
}

/// What a node has lately had to do with a leader.
#[derive(Serialize, Deserialize)]
pub struct Contact {
    /// Whether its log, if it has one, can have been no part of a majority.
    is_idle: bool,
    /// Whether a leader answers its heartbeats.
    pub is_answered: bool,
    pub leader: Option<String>,
}

impl Node {
    pub(super) async fn keep_lease(self: Arc<Self>) {
        loop {
            join(self.renew_lease(), sleep(LEASE_RENEWAL * self.slack())).await;
        }
    }

    async fn renew_lease(&self) {
        let (began, slack, lease) = (Instant::now(), self.slack(), self.known.borrow().lease);
        if self.is_answered() || !lease.is_valid(slack) {
            return;
        }
        let controllers = self.possible_voters();
        let found = join_all(Vec::from_iter(controllers.iter().map(|at| self.look_at(at)))).await;
        let may_vote = |(at, found): &(&String, &Found)| match found {
            Found::Idle => false,
            // A firewall can make a port look closed too, and one end vouches for no other.
            Found::Closed => self.ends.seen(at) <= lease.asked,
            Found::Led | Found::Silent => true,
        };
        let fewest = self.known.borrow().view.group.fewest;
        let is_leaderless = 2 * controllers.iter().zip(&found).filter(may_vote).count() <= fewest;
        self.known.send_if_modified(|known| {
            if is_leaderless && known.lease.asked == lease.asked && lease.is_valid(slack) {
                known.lease.renewed = Some(began);
            } else if found.contains(&Found::Led) {
                // They may have come back too soon for their leader to have seen a break.
                known.lease.renewed = None;
            }
            false
        });
    }

    pub(super) fn possible_voters(&self) -> BTreeSet<String> {
        let known = self.known.borrow();
        known.record.controllers.iter().chain(&known.view.learners).cloned().collect()
    }

    pub(super) fn has_lease(&self) -> bool {
        let slack = self.slack();
        self.known.borrow().lease.is_valid(slack)
    }

    /// A leader that this node does not reach has reached it.
    pub(super) fn end_lease(&self) {
        self.known.send_modify(|known| known.lease = ReadLease::default());
    }

    async fn look_at(&self, controller: &str) -> Found {
        let patience = PROBE_PATIENCE * self.slack();
        let probe = self.calls.probe(controller, ebbtide_controller::Request::RaftStatus, patience);
        let answers = join(probe, self.calls.call(controller, Request::Contact, patience)).await;
        if answers.1.is_ok() {
            self.ends.forget(controller);
        }
        match answers {
            (_, Ok(Contact { is_idle: true, .. })) => Found::Idle,
            (_, Ok(_)) => Found::Led,
            (Probe::Refused, _) => Found::Closed,
            _ => Found::Silent,
        }
    }

    /// Whether a leader answers its heartbeats.
    pub fn is_answered(&self) -> bool {
        let heard = self.known.borrow().heard;
        heard.is_some_and(|heard| heard.elapsed() < (IDLE_HOLD + PING_INTERVAL) * self.slack())
    }

    pub(super) fn contact(&self) -> Contact {
        let is_idle = self.controller.as_ref().is_none_or(|it| it.is_idle(self.slack()));
        Contact { is_idle, is_answered: self.is_answered(), leader: self.leader.borrow().clone() }
    }

    /// Of those nodes that answer.
    pub(super) async fn contacts(
        &self,
        nodes: impl IntoIterator<Item = String>,
    ) -> BTreeMap<String, Contact> {
        let asks = nodes.into_iter().map(async |node| {
            let contact = self.calls.call(&node, Request::Contact, SEARCH_PATIENCE).await;
            Some((node, contact.ok()?))
        });
        join_all(Vec::from_iter(asks)).await.into_iter().flatten().collect()
    }

    /// The operator says that most controllers are lost. Every node that can be reached then serves
    /// results until it has a leader or starts again. Gives those nodes.
    pub async fn salvage(&self, asker: &str) -> Result<Vec<String>> {
        if asker != ADMIN {
            return Err(Error::rejected("only the operator may do that"));
        }
        // The loss may have come just now, and a leader answers the heartbeats that it was holding.
        sleep(2 * (IDLE_HOLD + PING_INTERVAL) * self.slack()).await;
        let contacts = self.contacts(self.everyone()).await;
        if let Some((node, _)) = contacts.iter().find(|(_, contact)| contact.is_answered) {
            let why = format!("the controllers are not lost: node {node} has a leader");
            return Err(Error::Rejected(why));
        }
        let orders = contacts.keys().map(async |node| {
            let told = self.calls.call(node, Request::Salvage, SEARCH_PATIENCE).await;
            told.ok().map(|()| node.clone())
        });
        Ok(join_all(Vec::from_iter(orders)).await.into_iter().flatten().collect())
    }

    pub(super) fn begin_salvage(&self) {
        tracing::warn!(event = "salvaging");
        self.known.send_modify(|known| known.lease.is_salvaged = true);
    }

    pub(super) fn is_salvaged(&self) -> bool {
        self.known.borrow().lease.is_salvaged
    }

    /// Whether it has a lease that it has just had to renew.
    fn has_seen_the_end(&self) -> bool {
        let renewed = self.known.borrow().lease.renewed;
        renewed.is_some_and(|then| then.elapsed() < 2 * PING_INTERVAL * self.slack())
    }

    /// The ledgers of the controllers that are left, if they know of that moment. Of five, those
    /// that are lost may have had every copy of the transcript.
    async fn logged(&self, moment: Moment) -> Vec<Ledger> {
        let asks = self.possible_voters().into_iter().map(async |controller| {
            self.calls.call::<Ledger>(&controller, Request::Logged, SEARCH_PATIENCE).await.ok()
        });
        let ledgers = join_all(Vec::from_iter(asks)).await.into_iter().flatten();
        ledgers.filter(|ledger| ledger.knows(moment)).collect()
    }

    /// Finds a result with no leader, once that has had its time to answer. In a large cluster a
    /// node waits for the leader for longer than a client waits for the node.
    pub(super) async fn last_resort(&self, user: &str, job: JobId) -> Option<Blob> {
        let deadline = Instant::now() + ELECTION_PATIENCE;
        let may_stand_in = || self.is_salvaged() || self.has_seen_the_end();
        while !may_stand_in() && Instant::now() < deadline {
            sleep_until(deadline.min(Instant::now() + TICK)).await;
        }
        let is_leased = self.has_seen_the_end();
        if user != ADMIN && !is_leased && !self.is_salvaged() {
            return None;
        }
        let withdrawn = self.known.borrow().view.withdrawn;
        let ledger = loop {
            // This node may have been paused, or be cut off from the leader alone.
            let ledger = OfflineLedger::find(&self.store, self.everyone(), self.logged(withdrawn));
            let (ledger, contacts) = join(ledger, self.contacts(self.everyone())).await;
            match contacts.values().any(|contact| contact.is_answered) {
                false => break ledger,
                true if Instant::now() < deadline => sleep(PING_INTERVAL).await,
                true => return None,
            }
        };
        let mut found = None;
        if let Some(ledger) = &ledger {
            bearer().iter().try_for_each(|bearer| ledger.check_token(bearer)).ok()?;
            found = ledger.result(&self.store, user, job).await;
            let is_trusted = self.is_salvaged() || (is_leased && ledger.knows(withdrawn));
            if is_trusted && found.is_some() {
                return found;
            }
        }
        if user != ADMIN {
            return None;
        }
        // The operator holds the nodes' key, and gets whatever is not known to have been removed.
        sleep_until(deadline).await;
        if found.is_some() {
            return found;
        }
        let labelled = self.store.find(job.label()).await.ok();
        labelled.filter(|&blob| !ledger.is_some_and(|t| t.has_removed(job, blob)))
    }
}
