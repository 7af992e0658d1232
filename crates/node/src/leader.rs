//! Finding the leader, and asking it.
//!
//! A node has one search, for which all its requests wait. The controllers hold its calls until one
//! of them leads. So an election costs them the same however many requests are waiting for it.

use super::{Node, Request};
use ebbtide_controller::{Controller, LeaderRequest, RollCall};
use ebbtide_protocol::backoff::Backoff;
use ebbtide_protocol::timeouts::{
    ELECTION_PATIENCE, LEADER_PATIENCE, LEADER_SEARCH, LINK_INTERVAL, SURVEY_PATIENCE,
};
use ebbtide_protocol::{Error, Result, scaling};
use futures::future::join;
use futures::stream::{FuturesUnordered, StreamExt};
use serde::de::DeserializeOwned;
use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;
use tokio::time::{Instant, sleep, timeout};

/// Whether it may have come from a node that no longer leads. One that is busy is left to the client.
fn casts_doubt(error: &Error) -> bool {
    error.is_transient() && *error != Error::busy() && !error.is_deferred()
}

impl Node {
    /// The leader may get the request more than once.
    pub(super) async fn ask_leader<T: DeserializeOwned>(&self, ask: LeaderRequest) -> Result<T> {
        let (ask, patience) = (super::accounts::signed(ask), ELECTION_PATIENCE * self.slack());
        let persist = async {
            let (mut pause, began) = (Backoff::default(), Instant::now());
            loop {
                match self.try_leader(&self.leader().await, ask.clone(), patience).await {
                    Err(error) if casts_doubt(&error) => self.back_off(&mut pause).await,
                    // Nodes that start together are heard within moments.
                    Err(error) if error.is_deferred() && began.elapsed() < SURVEY_PATIENCE => {
                        self.back_off(&mut pause).await
                    }
                    answer => return answer,
                }
            }
        };
        timeout(patience, persist).await.unwrap_or_else(|_| Err(Error::no_leader()))
    }

    pub(super) async fn back_off(&self, pause: &mut Backoff) {
        pause.wait(self.slack(), self.host.random()).await;
    }

    /// Waits until one is known.
    pub(super) async fn leader(&self) -> String {
        let mut leader = self.leader.subscribe();
        let known = leader.wait_for(Option::is_some).await;
        known.ok().and_then(|known| known.clone()).expect("it was awaited")
    }

    /// A failure that may pass starts the search.
    pub(super) async fn try_leader<T: DeserializeOwned>(
        &self,
        leader: &str,
        ask: LeaderRequest,
        patience: Duration,
    ) -> Result<T> {
        // The heartbeat is the least patient, and so the first to give up on a paused leader.
        let mut latest = self.leader.subscribe();
        let succeeded = latest.wait_for(|now| now.as_ref().is_some_and(|now| now != leader));
        let answer = tokio::select! {
            biased;
            answer = self.calls.call(leader, Request::Leader(ask), patience) => answer,
            _ = succeeded => return Err(Error::no_leader()),
        };
        if answer.as_ref().is_err_and(casts_doubt) {
            self.leader.send_if_modified(|known| known.take_if(|known| known == leader).is_some());
        }
        answer
    }

    pub(super) async fn seek_leader(self: Arc<Self>) {
        let (mut leader, born) = (self.leader.subscribe(), Instant::now());
        loop {
            let known = leader.borrow_and_update().clone();
            tokio::select! {
                biased;
                _ = leader.changed() => {}
                found = self.next_leader(known, born) => drop(self.leader.send_replace(Some(found))),
            }
        }
    }

    async fn next_leader(&self, known: Option<String>, born: Instant) -> String {
        match known {
            Some(known) => self.successor_of(&known).await,
            None => tokio::select! {
                biased;
                found = self.usual_leader(born) => found,
                found = self.unknown_leader(born) => found,
            },
        }
    }

    /// A large cluster's heartbeats are slow to fail. So its nodes keep asking the other controllers,
    /// which also spares a new leader a handshake with each of them.
    async fn successor_of(&self, leader: &str) -> String {
        // Two that both claim the lead must not keep the node running between them.
        join(self.until_large(), sleep(LEADER_PATIENCE)).await;
        let pause = Backoff::from_now();
        loop {
            let others = self.possible_voters().into_iter().filter(|address| address != leader);
            if let Some(found) = self.first_to_lead(others, LINK_INTERVAL, pause).await {
                return found;
            }
        }
    }

    async fn usual_leader(&self, born: Instant) -> String {
        let pause = Backoff::from_now();
        loop {
            let round = LEADER_SEARCH * self.slack_at_age(born.elapsed());
            if let Some(found) = self.first_to_lead(self.usual_controllers(), round, pause).await {
                return found;
            }
        }
    }

    fn usual_controllers(&self) -> BTreeSet<String> {
        let mut usual = BTreeSet::from_iter(self.founders.iter().cloned());
        // A shared folder names its controller. An earlier one's address may lead a copy's original.
        if !self.shared_disk {
            usual.extend(self.known.borrow().record.controllers.iter().cloned());
            // A controller may be elected before any heartbeat has told of it.
            usual.extend(self.controller.iter().flat_map(Controller::voter_addresses));
        }
        usual
    }

    /// The controllers may all have been replaced while this node was away, so it asks other nodes.
    async fn unknown_leader(&self, born: Instant) -> String {
        sleep(LEADER_PATIENCE / 10).await;
        let mut awaited = Vec::new();
        loop {
            let (record, slack) = (self.acquainted_record(), self.slack_at_age(born.elapsed()));
            // In a large cluster, a survey by every node would swamp the election that they wait for.
            let heard = self.known.borrow().heard.unwrap_or(born);
            let is_early = heard.elapsed() < ELECTION_PATIENCE * (self.slack() - 1);
            let is_lone = self.shared_disk || (self.voters == 1 && record.committed.is_some());
            let mut named = BTreeSet::new();
            if !is_early && !is_lone {
                let survey = RollCall::take(&self.calls, record, slack).await;
                named = survey.all_controllers();
                let silent =
                    Vec::from_iter(survey.silent().into_iter().filter(|it| named.contains(it)));
                if !survey.heard_most() && silent != awaited {
                    tracing::info!(event = "awaiting_controllers", silent = silent.join(", "));
                    awaited = silent;
                }
            }
            let (unusual, round) = (&named - &self.usual_controllers(), SURVEY_PATIENCE * slack);
            if let Some(found) = self.first_to_lead(unusual, round, Backoff::from_now()).await {
                return found;
            }
        }
    }

    /// Takes the whole `round`, unless one of them leads before its end.
    async fn first_to_lead(
        &self,
        candidates: impl IntoIterator<Item = String>,
        round: Duration,
        pause: Backoff,
    ) -> Option<String> {
        let until_leading = |address: String| async move {
            let mut pause = pause;
            while self.calls.call(&address, Request::UntilLeading(round), round).await != Ok(true) {
                self.back_off(&mut pause).await;
            }
            address
        };
        let mut calls = FuturesUnordered::from_iter(candidates.into_iter().map(until_leading));
        tokio::select! {
            biased;
            () = sleep(round) => None,
            Some(leader) = calls.next() => Some(leader),
        }
    }

    /// A node that has yet to join cannot know the cluster's size.
    pub(super) fn slack_at_age(&self, age: Duration) -> u32 {
        let is_new = self.known.borrow().record.members.is_empty();
        if is_new { scaling::newcomers_slack(age) } else { self.slack() }
    }
}
