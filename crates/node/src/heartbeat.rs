//! Keeping in touch with the leader, and doing as its ledger says.

use super::Node;
use super::last_resort::ReadLease;
use super::worker_group::WorkerGroup;
use ebbtide_controller::{Beat, Former, LeaderRequest, Role, StoreStatus, View};
use ebbtide_protocol::backoff::Backoff;
use ebbtide_protocol::timeouts::{IDLE_HOLD, LEADER_PATIENCE, LEADING_HOLD, RESULT_AWAITED};
use ebbtide_protocol::{Error, Result};
use std::collections::BTreeSet;
use std::sync::Arc;
use tokio::time::Instant;

/// In a cluster of up to so many, working nodes beat as often as leads, and so are missed sooner.
const MOST_WATCHED: usize = 50;

impl Node {
    pub(super) async fn beat(self: Arc<Self>) {
        let (mut pause, mut leaving) = (Backoff::default(), self.leaving.subscribe());
        let (born, mut joined) = (Instant::now(), None::<Instant>);
        loop {
            let leader = self.leader().await;
            // A folder that had joined a return's life, and not noted it, would pass for a later return.
            if joined.is_none() && self.life().is_return() {
                self.write_allegiance();
            }
            let (hold, slack) = (IDLE_HOLD * self.slack(), self.slack_at_age(born.elapsed()));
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
                let is_watched = !known.worker_groups.is_empty()
                    && known.up.is_some_and(|up| up <= MOST_WATCHED);
                let store_status = *self.store_status.lock().unwrap();
                Beat {
                    member: self.me.clone(),
                    former: match known.heard.is_none() && !self.shared_disk {
                        true => self.identity.former.clone(),
                        false => Former::default(),
                    },
                    is_named: self.founders.contains(&self.me.address),
                    leaving: *self.leaving.borrow(),
                    is_sure: known.view.is_sure
                        || (!known.view.has_unlogged_doubt
                            && joined.is_some_and(|at| at.elapsed() > RESULT_AWAITED)),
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
                    hold: if leads || is_watched || *self.leaving.borrow() {
                        LEADING_HOLD
                    } else {
                        hold
                    },
                }
            };
            let (asked, patience) = (Instant::now(), beat.hold + LEADER_PATIENCE * slack);
            let answer = tokio::select! {
                biased;
                _ = leaving.changed() => continue,
                answer = self.try_leader(&leader, LeaderRequest::Beat(beat), patience) => answer,
            };
            match answer {
                Ok::<View, _>(view) => {
                    view.unneeded.iter().for_each(|&build| self.host.forget_build(build));
                    self.obey(view, asked);
                    let build = self.known.borrow().roster.notices.build;
                    self.follow_version(build.map(|build| build.version));
                    self.reopen_shelf();
                    self.note_leavers();
                    joined.get_or_insert(asked);
                    pause = Backoff::default();
                }
                Err(_) => self.back_off(&mut pause).await,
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
        let mut lapsed = BTreeSet::new();
        self.known.send_modify(|known| {
            // A ledger that is new, or has gone back, may have lower stamps than the node has heard.
            if view.stamp < known.view.stamp && known.record.committed.is_some() && self.voters > 1
            {
                return;
            }
            if let Some(delta) = view.roster.take() {
                lapsed.extend(delta.lapsed(&known.roster).map(|member| member.address.clone()));
                known.roster.amend(delta);
                known.up =
                    Some(known.roster.members.iter().filter(|m| m.down_since.is_none()).count());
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
            known.record.seats = view.group.seats;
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
            known.lease = ReadLease::new(asked);
        });
        if !lapsed.is_empty() {
            self.acquaintances.lock().unwrap().retain(|address| !lapsed.contains(address));
        }
    }

    /// Waits until the leader has taken this node in.
    pub async fn joined(&self) {
        _ = self.known.subscribe().wait_for(|known| known.heard.is_some()).await;
    }

    /// Whether any job is to go on with no client.
    pub async fn has_detached_jobs(&self) -> Result<bool> {
        self.ask_leader(LeaderRequest::AnyDetached).await
    }
}
