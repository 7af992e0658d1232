//! Keeping up the voters: one that is gone, or no longer writes its log, makes way for a spare. If
//! those that are stopping would take the majority and too few nodes stay, the group shrinks for a time.
//!
//! Spares may be passing machines, so a vote goes back to a controller that the operator has named as
//! soon as that has caught up.
//!
//! Either the last nodes or those that stopped before them may lead without the others, but not both.
//! So a cluster that is stopped node by node keeps its votes, and outlives the loss of any minority.

use super::ledger::{Ledger, Member, NodeId};
use super::raft::{Raft, pause_as_leader};
use super::schedule::SoftState;
use super::{Controller, with_quorum};
use ebbtide_protocol::timeouts::{
    DOUBTFUL, DOWN, LEARNER_PATIENCE, SHRINKING_DOUBTED, TICK, Ticks,
};
use openraft::async_runtime::WatchReceiver;
use openraft::{BasicNode, ChangeMembers};
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};
use tokio::time::{Instant, timeout};

/// What nodes are told of the group, besides who is in it.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct GroupState {
    /// How many voters it has when enough nodes stay.
    pub seats: usize,
    /// The fewest that it may have before the nodes hear again.
    pub fewest: usize,
    /// Until a change is committed, it needs the voters that go too.
    pub is_changing: bool,
    /// Whether the voters that are stopping are to keep their votes, though the majority needs them.
    pub is_kept: bool,
}

/// What the leader means to do with the group.
#[derive(Clone, Copy)]
pub struct Intent {
    voters: usize,
    is_kept: bool,
}

impl GroupState {
    pub(super) fn of(raft: &Raft, seats: usize, intent: Option<Intent>) -> Self {
        let metrics = raft.metrics();
        let metrics = metrics.borrow_watched();
        let [latest, committed] =
            [&metrics.membership_config, &metrics.committed_membership_config]
                .map(|group| group.membership().get_joint_config());
        let (planned, is_kept) = (intent.map(|it| it.voters), intent.is_some_and(|it| it.is_kept));
        let fewest = latest.iter().map(BTreeSet::len).chain(planned).fold(seats, usize::min);
        Self { seats, fewest, is_changing: latest.len() > 1 || latest != committed, is_kept }
    }
}

/// How other nodes have kept up with the leader's log. One whose disk hangs still sends heartbeats.
#[derive(Default)]
pub struct Followers {
    /// The entry that each has yet to store, and since when.
    owed: BTreeMap<NodeId, (Option<u64>, Ticks)>,
    /// When each last took too long, unless it has caught up since.
    failed: BTreeMap<NodeId, Ticks>,
    /// Those that have just stored all that they owed.
    level: BTreeSet<NodeId>,
}

impl Followers {
    fn is_behind(&self, id: &NodeId, now: Ticks) -> bool {
        self.owed.get(id).is_some_and(|(_, since)| now - since >= DOUBTFUL)
    }

    fn note(&mut self, now: Ticks, last: Option<u64>, stored: &BTreeMap<NodeId, Option<u64>>) {
        self.owed.retain(|id, _| stored.contains_key(id));
        self.level.clear();
        for (&id, &stored) in stored {
            let (entry, since) = *self.owed.entry(id).or_insert((last, now));
            if stored >= entry {
                self.owed.remove(&id);
                self.failed.remove(&id);
                self.level.insert(id);
            } else if TICK * (now - since) as u32 > LEARNER_PATIENCE {
                self.owed.insert(id, (entry, now));
                self.failed.insert(id, now);
            }
        }
    }
}

impl SoftState {
    /// Whether it is up, works, and has not been told to stop.
    pub(super) fn stays(&self, member: &Member) -> bool {
        member.down_since.is_none()
            && self.is_fit(member.boot)
            && !self.followers.is_behind(&member.id, self.detector.now)
    }

    /// The nodes that a majority can rest on. A drained one may be switched off at any time.
    fn heirs(&self, ledger: &Ledger) -> BTreeSet<NodeId> {
        ledger.up().filter(|it| self.stays(it) && !ledger.is_drained(it)).map(|it| it.id).collect()
    }

    /// Whether the voters that are stopping would take the majority from those that stay.
    fn must_relieve(&self, ledger: &Ledger, current: &BTreeSet<NodeId>) -> bool {
        let heirs = self.heirs(ledger);
        ledger.up().any(|m| current.contains(&m.id) && self.is_leaving(m.boot))
            && !heirs.is_empty()
            && 2 * heirs.intersection(current).count() <= current.len()
    }

    /// Whether too few nodes stay, and the others do not all stop together, and could come back as a majority.
    fn goes_node_by_node(&self, ledger: &Ledger, current: &BTreeSet<NodeId>) -> bool {
        let heirs = self.heirs(ledger);
        let others = current.difference(&heirs).filter_map(|id| ledger.members.get(id));
        let others = Vec::from_iter(others.filter(|member| !ledger.is_drained(member)));
        let is_stopping_now = |&&Member { boot, down_since, .. }: &&Member| {
            down_since.is_none() && self.is_leaving(boot) && self.detector.of(boot) < DOUBTFUL
        };
        self.must_relieve(ledger, current)
            && 2 * heirs.len() <= current.len()
            && 2 * others.len() > current.len()
            && !others.iter().all(is_stopping_now)
    }

    /// The voters that there should be, spread over the zones. One that is drained stays only for
    /// want of another. One that is leaving keeps its vote if the majority can do without it, since
    /// most are only being restarted.
    pub(super) fn voters(
        &self,
        ledger: &Ledger,
        current: &BTreeSet<NodeId>,
        seats: usize,
    ) -> BTreeSet<NodeId> {
        self.voters_if(ledger, current, seats, |id| self.followers.level.contains(id))
    }

    /// The named controllers that would have their votes back if they had caught up.
    fn hopefuls(
        &self,
        ledger: &Ledger,
        current: &BTreeSet<NodeId>,
        seats: usize,
    ) -> BTreeSet<NodeId> {
        &self.voters_if(ledger, current, seats, |_| true) - current
    }

    fn voters_if(
        &self,
        ledger: &Ledger,
        current: &BTreeSet<NodeId>,
        seats: usize,
        has_caught_up: impl Fn(&NodeId) -> bool,
    ) -> BTreeSet<NodeId> {
        let (heirs, must_relieve) = (self.heirs(ledger), self.must_relieve(ledger, current));
        let may_shrink = must_relieve && !self.goes_node_by_node(ledger, current);
        // The largest group of which the heirs are a majority.
        let borne = (2 * heirs.len()).saturating_sub(1);
        let count = seats.min(if may_shrink { borne } else { borne.max(current.len()) });
        let should_go = |id: &NodeId| match must_relieve {
            true => !heirs.contains(id),
            false => ledger.members.get(id).is_some_and(|member| ledger.is_drained(member)),
        };
        let lost = |id: &NodeId| match ledger.members.get(id) {
            Some(member) => self.detector.is_gone_for_good(member),
            // It may be yet to join, but a spare must take its vote before that of one that works.
            None => self.detector.now > DOWN || current.iter().any(should_go),
        };
        let spares = ledger.up().filter(|m| !current.contains(&m.id) && self.is_fit(m.boot));
        // One that is drained may be switched off at any time.
        let spares = spares.filter(|member| !ledger.is_drained(member));
        let (lost, sound): (Vec<NodeId>, Vec<NodeId>) = current.iter().partition(|id| lost(id));
        let mut able: Vec<_> = sound.into_iter().chain(spares.map(|member| member.id)).collect();
        let is_full_spare =
            |id: &NodeId| !current.contains(id) && self.disks.is_full(ledger.members[id].boot);
        // Of two in one zone, it is not the leader that makes way.
        able.sort_by_key(|id| self.term.is_none_or(|term| term.leader_id.node_id != *id));
        let zone = |id: &NodeId| ledger.members.get(id).and_then(|member| member.zone.as_ref());
        let (up, mut chosen) = (BTreeSet::from_iter(ledger.up().map(|it| it.id)), BTreeSet::new());
        let is_named = |id: &NodeId| {
            ledger.members.get(id).is_some_and(|member| self.named.contains(&member.boot))
                && (current.contains(id) || has_caught_up(id))
        };
        // With two, one has the majority however the votes are spread.
        let may_outlive_a_zone = BTreeSet::from_iter(able.iter().map(zone)).len() > 2;
        // An even number would outlast no more losses than one fewer, and be stopped by more.
        let count = count.min(able.len() + lost.len());
        for _ in 0..count - usize::from(count > current.len() && count.is_multiple_of(2)) {
            let best = able.iter().filter(|id| !chosen.contains(*id)).min_by_key(|id| {
                let neighbours = chosen.iter().filter(|other| zone(other) == zone(id)).count();
                let is_away = should_go(id) && !up.contains(id);
                // Each that has failed gets its next try after all the others.
                (
                    should_go(id),
                    is_away,
                    self.followers.failed.get(id).filter(|_| current.contains(id) || !is_named(id)),
                    is_full_spare(id),
                    may_outlive_a_zone && neighbours > 0 && 2 * (neighbours + 1) >= count,
                    !is_named(id),
                    neighbours,
                )
            });
            chosen.extend(best.or(lost.iter().find(|id| !chosen.contains(*id))).copied());
        }
        chosen
    }
}

impl Controller {
    /// Not if a newcomer has been told to stop since it was chosen. One that is told later finds
    /// itself a learner or a voter, and waits. A smaller group must also still have its majority.
    fn is_still_wanted(&self, wanted: &BTreeSet<NodeId>, current: &BTreeSet<NodeId>) -> bool {
        let (ledger, soft_state) = (self.ledger.borrow(), self.soft_state.lock().unwrap());
        let mut newcomers = wanted.difference(current).filter_map(|id| ledger.members.get(id));
        let staying = ledger.up().filter(|it| wanted.contains(&it.id) && soft_state.stays(it));
        let may_shrink =
            2 * staying.count() > wanted.len() && !soft_state.goes_node_by_node(&ledger, current);
        !newcomers.any(|member| soft_state.is_leaving(member.boot))
            && (wanted.len() >= current.len() || may_shrink)
    }

    pub(super) async fn replace_voters(&self, raft: &Raft) {
        if self.voters == 1 {
            return;
        }
        let mut too_few_since = None;
        let is_doubted =
            |since: Option<Instant>| since.is_some_and(|it| it.elapsed() < SHRINKING_DOUBTED);
        loop {
            pause_as_leader(raft, 5 * TICK).await;
            let doubted_since = too_few_since.take();
            if !raft.is_leader() || self.confirm_lead().await.is_err() {
                continue;
            }
            let metrics = raft.metrics().borrow_watched().clone();
            let group = metrics.membership_config.membership();
            let stored = metrics.replication.iter().flatten();
            let stored = stored.map(|(&id, last)| (id, last.map(|last| last.index))).collect();
            let configs = group.get_joint_config();
            let current = configs.last().cloned().unwrap_or_default();
            let (wanted, newcomers, mut hopefuls) = {
                let ledger = self.ledger.borrow();
                let mut soft_state = self.soft_state.lock().unwrap();
                let now = soft_state.detector.now;
                soft_state.followers.note(now, metrics.last_log_index, &stored);
                let wanted = soft_state.voters(&ledger, &current, self.voters);
                let is_kept = wanted == current && soft_state.goes_node_by_node(&ledger, &current);
                if is_kept || wanted.len() < current.len() {
                    too_few_since = doubted_since.or(Some(Instant::now()));
                }
                let is_kept = is_kept && !is_doubted(too_few_since);
                soft_state.intent = Some(Intent { voters: wanted.len(), is_kept });
                let address = |id: &NodeId| (*id, BasicNode::new(&ledger.members[id].address));
                let newcomers: Vec<_> = wanted.difference(&current).map(address).collect();
                let hopefuls = soft_state.hopefuls(&ledger, &current, self.voters);
                (wanted, newcomers, BTreeMap::from_iter(hopefuls.iter().map(address)))
            };
            if configs.len() > 1 {
                // An earlier leader left a change half done.
                _ = with_quorum(raft.change_membership(current, false)).await;
            } else if wanted != current {
                if is_doubted(too_few_since) {
                    continue;
                }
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
                    && self.is_still_wanted(&wanted, &current)
                {
                    tracing::warn!(event = "replacing_controller");
                    _ = with_quorum(raft.change_membership(wanted, false)).await;
                }
            } else {
                let mut leftovers = BTreeSet::from_iter(group.non_write_voter_ids());
                leftovers.retain(|id| hopefuls.remove(id).is_none());
                if !leftovers.is_empty() {
                    let leftovers = ChangeMembers::RemoveNodes(leftovers);
                    _ = with_quorum(raft.change_membership(leftovers, false)).await;
                }
                // They are not waited for, since another voter may need a spare meanwhile.
                for (id, node) in hopefuls {
                    _ = with_quorum(raft.add_learner(id, node, false)).await;
                }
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
