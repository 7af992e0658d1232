//! Serving results while the cluster has no leader.
//!
//! To a node, controllers that are switched off look like controllers that it cannot reach, which may
//! have removed a result or revoked a token since. So does a closed port, which a firewall can
//! feign. So it answers from the ledger's transcript only on the operator's word, or while most
//! controllers say themselves that they have no leader. For a user it then needs a lease too.

use super::accounts::bearer;
use super::{Node, Request};
use ebbtide_controller::OfflineLedger;
use ebbtide_controller::ledger::{Ledger, Moment};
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
#[derive(Clone, Default)]
pub struct ReadLease {
    /// When the heartbeat was sent that the view answers.
    asked: Option<Instant>,
    /// When the controllers were last found unable to have a leader, with the lease unbroken.
    renewed: Option<Instant>,
    /// The nodes that were left when the operator said that the controllers are lost.
    pub survivors: BTreeSet<String>,
    /// Whether the operator added that the others will never start with their disks again.
    pub is_for_good: bool,
}

/// The operator's word that most controllers are off or lost.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Salvage {
    survivors: BTreeSet<String>,
    is_for_good: bool,
}

impl ReadLease {
    pub fn new(asked: Instant) -> Self {
        Self { asked: Some(asked), ..Self::default() }
    }

    fn is_valid(&self, slack: u32) -> bool {
        self.asked.max(self.renewed).is_some_and(|since| since.elapsed() < LEASE * slack)
    }
}

/// What a node has lately had to do with a leader.
#[derive(Serialize, Deserialize)]
pub struct Contact {
    /// Whether its log, if it has one, can have been no part of a majority.
    is_idle: bool,
    is_controller: bool,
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
        let (began, slack, lease) =
            (Instant::now(), self.slack(), self.known.borrow().lease.clone());
        if self.is_answered() || !lease.is_valid(slack) {
            return;
        }
        let controllers = self.possible_voters();
        let are_idle =
            join_all(Vec::from_iter(controllers.iter().map(|at| self.is_idle(at)))).await;
        let may_vote = are_idle.iter().filter(|&&is_idle| is_idle != Some(true));
        let is_leaderless = 2 * may_vote.count() <= self.known.borrow().view.group.fewest;
        self.known.send_if_modified(|known| {
            if is_leaderless && known.lease.asked == lease.asked && lease.is_valid(slack) {
                known.lease.renewed = Some(began);
            } else if are_idle.contains(&Some(false)) {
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

    /// Gives `None` if the controller does not answer.
    async fn is_idle(&self, controller: &str) -> Option<bool> {
        let contact = self.calls.call(controller, Request::Contact, PROBE_PATIENCE * self.slack());
        contact.await.ok().map(|contact: Contact| contact.is_idle)
    }

    /// Whether a leader answers its heartbeats.
    pub fn is_answered(&self) -> bool {
        let heard = self.known.borrow().heard;
        heard.is_some_and(|heard| heard.elapsed() < (IDLE_HOLD + PING_INTERVAL) * self.slack())
    }

    pub(super) fn contact(&self) -> Contact {
        let is_idle = self.controller.as_ref().is_none_or(|it| it.is_idle(self.slack()));
        // An empty node cannot know where the vote of its address has gone.
        let is_controller = self.any_log().is_none_or(|log| log.last().is_some())
            && self.known.borrow().record.controllers.contains(&self.me.address);
        Contact {
            is_idle,
            is_controller,
            is_answered: self.is_answered(),
            leader: self.leader.borrow().clone(),
        }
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
    /// results until it has a leader or starts again. Gives those nodes. With no leader to tell them
    /// of new addresses, they find one another by the `named` ones.
    ///
    /// If a new ledger only waits for former members, that wait ends, and no node is given.
    pub async fn salvage(
        &self,
        asker: &str,
        named: Vec<String>,
        is_for_good: bool,
    ) -> Result<Vec<String>> {
        if asker != ADMIN {
            return Err(Error::rejected("only the operator may do that"));
        }
        // The loss may have come just now, and a leader answers the heartbeats that it was holding.
        sleep(2 * (IDLE_HOLD + PING_INTERVAL) * self.slack()).await;
        if self.is_answered() && self.give_up_on_former_members().await? {
            return Ok(Vec::new());
        }
        let contacts = self.contacts(self.everyone().into_iter().chain(named)).await;
        if let Some((node, _)) = contacts.iter().find(|(_, contact)| contact.is_answered) {
            let why = format!("the controllers are not lost: node {node} has a leader");
            return Err(Error::Rejected(why));
        }
        let salvage = Salvage { survivors: contacts.keys().cloned().collect(), is_for_good };
        let orders = contacts.keys().map(async |node| {
            let told =
                self.calls.call(node, Request::Salvage(salvage.clone()), SEARCH_PATIENCE).await;
            told.ok().map(|()| node.clone())
        });
        Ok(join_all(Vec::from_iter(orders)).await.into_iter().flatten().collect())
    }

    pub(super) fn begin_salvage(&self, Salvage { survivors, is_for_good }: Salvage) -> Result<()> {
        tracing::warn!(event = "salvaging");
        // First, since the log may go back as soon as the word is noted, and goes by the record then.
        let forgotten = if is_for_good { self.forget_lost_last_voters(&survivors) } else { Ok(()) };
        self.known.send_modify(|known| {
            (known.lease.survivors, known.lease.is_for_good) = (survivors, is_for_good)
        });
        forgotten
    }

    pub(super) fn is_salvaged(&self) -> bool {
        !self.known.borrow().lease.survivors.is_empty()
    }

    /// Whether the operator has said that the node at this address is lost for good.
    pub(super) fn is_given_up(&self, address: &str) -> bool {
        let lease = &self.known.borrow().lease;
        lease.is_for_good && !lease.survivors.contains(address)
    }

    /// Whether it has a lease that it has just had to renew.
    fn has_renewed_lease(&self) -> bool {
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
        let may_stand_in = || self.is_salvaged() || self.has_renewed_lease();
        while !may_stand_in() && Instant::now() < deadline {
            sleep_until(deadline.min(Instant::now() + TICK)).await;
        }
        let is_leased = self.has_renewed_lease();
        if user != ADMIN && !is_leased && !self.is_salvaged() {
            return None;
        }
        let withdrawn = self.known.borrow().view.withdrawn;
        let (ledger, contacts) = loop {
            // This node may have been paused, or be cut off from the leader alone.
            let ledger = OfflineLedger::find(&self.store, self.everyone(), self.logged(withdrawn));
            let (ledger, contacts) = join(ledger, self.contacts(self.everyone())).await;
            match contacts.values().any(|contact| contact.is_answered) {
                false => break (ledger, contacts),
                true if Instant::now() < deadline => sleep(PING_INTERVAL).await,
                true => return None,
            }
        };
        let controllers = self.known.borrow().record.controllers.clone();
        let answers = |at: &&String| contacts.get(*at).is_some_and(|it| it.is_controller);
        let do_most_answer = 2 * controllers.iter().filter(answers).count() > controllers.len();
        if !do_most_answer && !is_leased && !self.is_salvaged() {
            return None;
        }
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
