//! Keeping in touch with the leader, and doing as its ledger says.

use super::last_resort::Vigil;
use super::worker_group::WorkerGroup;
use super::{Node, Request};
use ebbtide_controller::{
    Beat, Controller, Former, LeaderRequest, Role, StoreStatus, Survey, View,
};
use ebbtide_protocol::timeouts::{
    ELECTION_PATIENCE, IDLE_HOLD, LEADER_PATIENCE, LEADING_HOLD, RETRY_PAUSES, RETRY_SPREAD,
};
use ebbtide_protocol::{Error, Result, scaling};
use futures::future::select_ok;
use serde::de::DeserializeOwned;
use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;
use tokio::time::{Instant, sleep, timeout};

impl Node {
    pub(super) async fn beat(self: Arc<Self>) {
        let (mut pause, mut leaving) = (Backoff::default(), self.leaving.subscribe());
        let born = Instant::now();
        loop {
            let hold = IDLE_HOLD * self.slack();
            let is_new = self.known.borrow().record.members.is_empty();
            let slack =
                if is_new { scaling::newcomers_slack(born.elapsed()) } else { self.slack() };
            let beat = {
                let known = self.known.borrow();
                let epochs = known
                    .worker_groups
                    .iter()
                    .map(|(&id, worker_group)| (id, worker_group.epoch_status()));
                let leads = known
                    .worker_groups
                    .values()
                    .any(|worker_group| worker_group.epoch_status().is_some());
                let store_status = *self.store_status.lock().unwrap();
                Beat {
                    member: self.me.clone(),
                    former: match known.heard.is_none() && !self.shared_disk {
                        true => self.identity.former.clone(),
                        false => Former::default(),
                    },
                    leaving: *self.leaving.borrow(),
                    roster_stamp: known.roster.stamp,
                    bulletin: known.view.bulletin,
                    transcripts: self.transcripts.lock().unwrap().clone(),
                    store_status: match self.shared_disk {
                        true => StoreStatus {
                            tidy_stamp: u64::MAX,
                            scratch: store_status.scratch,
                            ..StoreStatus::default()
                        },
                        false => store_status,
                    },
                    epochs: epochs.collect(),
                    wall_clock: self.host.wall_clock(),
                    round_trip: self.host.round_trip(),
                    speed: self.rating.speed(),
                    hold: if leads || *self.leaving.borrow() { LEADING_HOLD } else { hold },
                }
            };
            let (asked, patience) = (Instant::now(), beat.hold + LEADER_PATIENCE * slack);
            let answer = tokio::select! {
                biased;
                _ = leaving.changed() => continue,
                answer = self.try_leader(LeaderRequest::Beat(beat), patience, slack) => answer,
            };
            match answer {
                Ok(view) => {
                    self.obey(view, asked);
                    pause = Backoff::default();
                }
                Err(_) => self.stand_back(&mut pause, slack).await,
            }
        }
    }

    /// Ends the epochs that are over before it begins the new ones, whose memory they hold.
    fn obey(self: &Arc<Self>, mut view: View, asked: Instant) {
        if view.is_ending && !*self.leaving.borrow() {
            self.leaving.send_replace(true);
        } else if !view.is_ending && self.known.borrow().view.is_ending {
            // It has come back at its old address, so no succession ends this life.
            self.failure.send_replace(Some(Error::unavailable("its controller has restarted")));
        }
        self.known.send_modify(|known| {
            // A ledger that is new, or has gone back, may have lower stamps than the node has heard.
            if view.stamp < known.view.stamp && known.record.committed.is_some() && self.voters > 1
            {
                return;
            }
            if let Some(delta) = view.roster.take() {
                known.roster.amend(delta);
                let addresses = known.roster.members.iter().map(|member| member.address.clone());
                known.record.members = addresses.collect();
            }
            known.record.committed = view.committed;
            // A lone controller may move, which its own log does not note.
            let address = |(id, logged): (&_, &String)| {
                let member = known.roster.members.iter().find(|member| member.id == *id);
                member.filter(|_| view.voters.len() == 1).map_or(logged, |m| &m.address).clone()
            };
            let addresses: BTreeSet<_> = view.voters.iter().map(address).collect();
            known.record.controllers = addresses.into_iter().collect();
            for (_, worker_group) in
                known.worker_groups.extract_if(.., |id, _| !view.roles.contains_key(id))
            {
                worker_group.ended.cancel();
            }
            for (id, role) in std::mem::take(&mut view.roles) {
                let worker_group =
                    known.worker_groups.entry(id).or_insert_with(|| Arc::new(WorkerGroup::new(id)));
                *worker_group.move_reason.lock().unwrap() =
                    if let Role::Move(why) = role { Some(why) } else { None };
                if let Role::Lead(allocation) = role {
                    self.lead(worker_group, *allocation);
                }
            }
            (known.view, known.heard) = (view, Some(Instant::now()));
            known.vigil = Vigil::new(asked);
        });
    }

    /// Waits until the leader has taken this node in.
    pub async fn joined(&self) {
        _ = self.known.subscribe().wait_for(|known| known.heard.is_some()).await;
    }

    /// Whether any job is to go on with no client.
    pub async fn has_detached_jobs(&self) -> Result<bool> {
        self.ask_leader(LeaderRequest::AnyDetached).await
    }

    /// The leader may get the request more than once.
    pub(super) async fn ask_leader<T: DeserializeOwned>(&self, ask: LeaderRequest) -> Result<T> {
        let (ask, slack) = (super::accounts::signed(ask), self.slack());
        let patience = ELECTION_PATIENCE * slack;
        let persist = async {
            let mut pause = Backoff::default();
            loop {
                match self.try_leader(ask.clone(), patience, slack).await {
                    Err(error) if error.is_transient() => self.stand_back(&mut pause, slack).await,
                    answer => return answer,
                }
            }
        };
        timeout(patience, persist).await.unwrap_or_else(|_| Err(Error::no_leader()))
    }

    /// In a crowd, at random, so that those who have failed together do not come back together.
    async fn stand_back(&self, pause: &mut Backoff, slack: u32) {
        match slack {
            1 => pause.wait().await,
            _ => sleep(RETRY_SPREAD * slack * (self.host.random() % 100) as u32 / 100).await,
        }
    }

    async fn try_leader<T: DeserializeOwned>(
        &self,
        ask: LeaderRequest,
        patience: Duration,
        slack: u32,
    ) -> Result<T> {
        let known = self.leader.borrow().clone();
        let leader = match known {
            Some(leader) => leader,
            None => self.find_leader(slack).await?,
        };
        self.leader.send_replace(Some(leader.clone()));
        // The heartbeat is the least patient, and so the first to find a paused leader's successor.
        let mut latest = self.leader.subscribe();
        let succeeded = latest.wait_for(|now| now.as_ref().is_some_and(|now| *now != leader));
        let answer = tokio::select! {
            biased;
            answer = self.calls.call(&leader, Request::Leader(ask), patience) => answer,
            _ = succeeded => return Err(Error::no_leader()),
        };
        if answer.as_ref().is_err_and(Error::is_transient) {
            self.leader.send_replace(None);
        }
        answer
    }

    async fn find_leader(&self, slack: u32) -> Result<String> {
        if self.shared_disk {
            // The folder names its controller. An earlier one's address may lead a copy's original.
            return self.first_to_lead(self.founders.iter().cloned().collect(), slack).await;
        }
        let record = self.acquainted_record();
        let mut usual: BTreeSet<_> =
            record.controllers.iter().chain(&self.founders).cloned().collect();
        // A controller may be elected before any heartbeat has told of it.
        usual.extend(self.controller.iter().flat_map(Controller::voter_addresses));
        let successors = async {
            // The controllers may all have been replaced while this node was away.
            sleep(LEADER_PATIENCE / 10 * slack).await;
            let survey = Survey::take(&self.calls, record.clone(), slack).await;
            self.first_to_lead(survey.all_controllers(), slack).await
        };
        // In a large cluster, a survey by every node would swamp the election that they wait for.
        let heard = self.known.borrow().heard;
        let is_recent =
            heard.is_some_and(|heard| heard.elapsed() < ELECTION_PATIENCE * (slack - 1));
        if (self.voters == 1 && record.committed.is_some()) || is_recent {
            return self.first_to_lead(usual, slack).await;
        }
        let searches: [futures::future::BoxFuture<_>; 2] =
            [Box::pin(self.first_to_lead(usual, slack)), Box::pin(successors)];
        Ok(select_ok(searches).await?.0)
    }

    async fn first_to_lead(&self, candidates: BTreeSet<String>, slack: u32) -> Result<String> {
        let pings = candidates.into_iter().map(|address| {
            Box::pin(async move {
                let ping = Request::Leader(LeaderRequest::Ping);
                let patience = LEADER_PATIENCE / 2 * slack;
                self.calls.call(&address, ping, patience).await.map(|()| address)
            })
        });
        let pings: Vec<_> = pings.collect();
        select_ok(pings).await.map(|(leader, _)| leader).map_err(|_| Error::no_leader())
    }
}

/// Pauses that grow.
#[derive(Default)]
pub(super) struct Backoff(Duration);

impl Backoff {
    pub async fn wait(&mut self) {
        self.0 = (self.0 * 3 / 2).clamp(RETRY_PAUSES.0, RETRY_PAUSES.1);
        sleep(self.0).await;
    }
}
