//! Keeping up the voters: one that is gone, or no longer writes its log, makes way for a spare.

use super::ledger::{Ledger, NodeId};
use super::raft::{Raft, pause_as_leader};
use super::schedule::SoftState;
use super::{Controller, with_quorum};
use ebbtide_protocol::timeouts::{DOWN, LEARNER_PATIENCE, TICK, Ticks};
use openraft::async_runtime::WatchReceiver;
use openraft::{BasicNode, ChangeMembers};
use std::collections::{BTreeMap, BTreeSet};
use tokio::time::timeout;

/// How other nodes have kept up with the leader's log. One whose disk hangs still sends heartbeats.
#[derive(Default)]
pub struct Followers {
    /// The entry that each has yet to store, and since when.
    owed: BTreeMap<NodeId, (Option<u64>, Ticks)>,
    /// When each last took too long, unless it has caught up since.
    failed: BTreeMap<NodeId, Ticks>,
}

impl Followers {
    fn note(&mut self, now: Ticks, last: Option<u64>, stored: &BTreeMap<NodeId, Option<u64>>) {
        self.owed.retain(|id, _| stored.contains_key(id));
        for (&id, &stored) in stored {
            let (entry, since) = *self.owed.entry(id).or_insert((last, now));
            if stored >= entry {
                self.owed.remove(&id);
                self.failed.remove(&id);
            } else if TICK * (now - since) as u32 > LEARNER_PATIENCE {
                self.owed.insert(id, (entry, now));
                self.failed.insert(id, now);
            }
        }
    }
}

impl SoftState {
    /// The voters that there should be, spread over the zones. One that is drained stays only for
    /// want of another.
    pub(super) fn voters(
        &self,
        ledger: &Ledger,
        current: &BTreeSet<NodeId>,
        count: usize,
    ) -> BTreeSet<NodeId> {
        let must_relieve = ledger.notices.must_relieve(current, ledger.members.values());
        let should_go = |id: &NodeId| {
            let is_leaving = |boot| must_relieve && self.is_leaving(boot);
            ledger.members.get(id).is_some_and(|m| ledger.is_drained(m) || is_leaving(m.boot))
        };
        let lost = |id: &NodeId| match ledger.members.get(id) {
            Some(member) => self.detector.is_gone_for_good(member),
            // It may be yet to join, but a spare must take its vote before that of one that works.
            None => self.detector.now > DOWN || current.iter().any(should_go),
        };
        let spares = ledger.up().filter(|m| !current.contains(&m.id) && self.is_fit(m.boot));
        let (lost, sound): (Vec<NodeId>, Vec<NodeId>) = current.iter().partition(|id| lost(id));
        let mut able: Vec<_> = sound.into_iter().chain(spares.map(|member| member.id)).collect();
        let is_full_spare =
            |id: &NodeId| !current.contains(id) && self.disks.is_full(ledger.members[id].boot);
        // Of two in one zone, it is not the leader that makes way.
        able.sort_by_key(|id| self.term.is_none_or(|term| term.leader_id.node_id != *id));
        let zone = |id: &NodeId| ledger.members.get(id).and_then(|member| member.zone.as_ref());
        let mut chosen = BTreeSet::new();
        for _ in 0..count {
            let best = able.iter().filter(|id| !chosen.contains(*id)).min_by_key(|id| {
                let neighbours = chosen.iter().filter(|other| zone(other) == zone(id)).count();
                // Each that has failed gets its next try after all the others.
                (should_go(id), self.followers.failed.get(id), is_full_spare(id), neighbours)
            });
            chosen.extend(best.or(lost.iter().find(|id| !chosen.contains(*id))).copied());
        }
        chosen
    }
}

impl Controller {
    /// Whether a newcomer has been told to stop since it was chosen. One that is told later finds
    /// itself a learner or a voter, and waits.
    fn any_leaves(&self, wanted: &BTreeSet<NodeId>, current: &BTreeSet<NodeId>) -> bool {
        let (ledger, soft_state) = (self.ledger.borrow(), self.soft_state.lock().unwrap());
        let mut newcomers = wanted.difference(current).filter_map(|id| ledger.members.get(id));
        newcomers.any(|member| soft_state.is_leaving(member.boot))
    }

    pub(super) async fn replace_voters(&self, raft: &Raft) {
        if self.voters == 1 {
            return;
        }
        loop {
            pause_as_leader(raft, 5 * TICK).await;
            if !raft.is_leader() || self.confirm_lead().await.is_err() {
                continue;
            }
            let metrics = raft.metrics().borrow_watched().clone();
            let group = metrics.membership_config.membership();
            let stored = metrics.replication.iter().flatten();
            let stored = stored.map(|(&id, last)| (id, last.map(|last| last.index))).collect();
            let configs = group.get_joint_config();
            let current = configs.last().cloned().unwrap_or_default();
            let (wanted, newcomers) = {
                let ledger = self.ledger.borrow();
                let mut soft_state = self.soft_state.lock().unwrap();
                let now = soft_state.detector.now;
                soft_state.followers.note(now, metrics.last_log_index, &stored);
                let wanted = soft_state.voters(&ledger, &current, self.voters);
                let address = |id: &NodeId| (*id, BasicNode::new(&ledger.members[id].address));
                let newcomers: Vec<_> = wanted.difference(&current).map(address).collect();
                (wanted, newcomers)
            };
            if configs.len() > 1 {
                // An earlier leader left a change half done.
                _ = with_quorum(raft.change_membership(current, false)).await;
            } else if wanted != current {
                // One at a time, since Raft refuses a change while another is under way.
                let mut have_learnt = true;
                for (id, node) in newcomers {
                    let learnt = timeout(LEARNER_PATIENCE, raft.add_learner(id, node, true)).await;
                    have_learnt &= matches!(learnt, Ok(Ok(_)));
                    if learnt.is_err() {
                        tracing::warn!(event = "spare_has_not_learnt");
                        let SoftState { followers, detector, .. } =
                            &mut *self.soft_state.lock().unwrap();
                        followers.failed.insert(id, detector.now);
                    }
                }
                // A node renews its lease by asking the controllers, so it must know who they may be.
                if have_learnt
                    && self.tell_all().await.is_ok()
                    && !self.any_leaves(&wanted, &current)
                {
                    tracing::warn!(event = "replacing_controller");
                    _ = with_quorum(raft.change_membership(wanted, false)).await;
                }
            } else if group.non_write_voter_ids().next().is_some() {
                let leftovers = ChangeMembers::RemoveNodes(group.non_write_voter_ids().collect());
                _ = with_quorum(raft.change_membership(leftovers, false)).await;
            }
        }
    }
}

#[test]
fn a_voter_fails_by_storing_nothing_and_not_by_being_behind() {
    let mut followers = Followers::default();
    for now in 1..1000 {
        followers.note(now, Some(now), &[(1, Some(now.saturating_sub(20))), (2, Some(5))].into());
    }
    assert!(followers.failed.keys().eq(&[2]));
    followers.note(1000, Some(1000), &[(2, Some(1000))].into());
    assert!(followers.failed.is_empty());
}
