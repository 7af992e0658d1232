//! A leader that is itself the trouble steps aside.
//!
//! Raft keeps a leader for as long as most controllers hear it, however slow its disk, and whether or
//! not it reaches any other node. So before the leader gives up on a node, it asks the other
//! controllers to call it. If one of them is better placed to lead, the lead goes to that one.

use super::failure_detector::FailureDetector;
use super::ledger::{Member, NodeId};
use super::raft::{Raft, Vote, pause_as_leader};
use super::{Controller, Request};
use ebbtide_protocol::timeouts::{
    DOUBTFUL, ELECTION_MAX, OPINION_PATIENCE, REACH_PATIENCE, SEARCH_INTERVAL, SLOW_WRITE,
    SLOWNESS_DOUBTED, STALL_BORNE, STEPPED_ASIDE, TICK,
};
use futures::future::join_all;
use serde::{Deserialize, Serialize};
use std::cmp::Reverse;
use std::time::Duration;
use tokio::runtime::Handle;
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep};

/// The most nodes that a controller is asked to call at once.
const SAMPLE: usize = 64;
/// A disk is faster only if it is so many times as fast.
const FASTER: u32 = 4;
/// A leader that has stepped aside so often of late, and leads again, has no successor that works.
const MOST_HANDOVERS: usize = 3;

/// How well a controller is placed to lead.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Fitness {
    /// Whether each of the nodes that it was asked about answers it, and can call it, as a heartbeat does.
    reaches: Vec<bool>,
    /// Of its log, if it has written enough of late to tell.
    write_time: Option<Duration>,
    has_stepped_aside: bool,
}

impl Fitness {
    fn reach(&self) -> usize {
        self.reaches.iter().filter(|&&reaches| reaches).count()
    }

    /// Whether another controller reaches that node, and this one does not.
    fn misses(&self, node: usize, others: &[(NodeId, Self)]) -> bool {
        !self.reaches[node] && others.iter().any(|(_, other)| other.reaches[node])
    }

    fn is_faster_than(&self, other: &Self) -> bool {
        let times = self.write_time.zip(other.write_time);
        times.is_some_and(|(own, other)| other >= SLOW_WRITE && own * FASTER <= other)
    }
}

/// The controller that reaches the most nodes, if those are more than the leader does, or as many
/// and its disk is faster. A mere sample may flatter each in turn, so then a slight gain does not
/// bring back one that has stepped aside.
fn successor(own: &Fitness, others: &[(NodeId, Fitness)], is_sample: bool) -> Option<NodeId> {
    let is_better = |other: &Fitness| match other.reach().checked_sub(own.reach()) {
        None => false,
        Some(0) => other.is_faster_than(own),
        Some(gain) => !(is_sample && other.has_stepped_aside) || 10 * gain >= own.reaches.len(),
    };
    let better = others.iter().filter(|(_, other)| is_better(other));
    better.min_by_key(|(_, other)| (Reverse(other.reach()), other.write_time)).map(|&(id, _)| id)
}

impl Controller {
    pub(super) async fn step_aside_if_unfit(&self, raft: &Raft) {
        if self.voters == 1 {
            return;
        }
        let mut slow_since = None;
        loop {
            pause_as_leader(raft, TICK).await;
            let term = self.log.vote();
            if !raft.is_leader() || self.soft_state.lock().unwrap().term != term {
                slow_since = None;
                continue;
            }
            if let Some(successor) = self.successor_of_the_sick(raft) {
                tracing::warn!(event = "stepping_aside", reason = "its disk does not work");
                self.pass_the_lead(raft, successor).await;
                continue;
            }
            let suspects = {
                let (ledger, soft_state) = (self.ledger.borrow(), self.soft_state.lock().unwrap());
                Vec::from_iter(
                    soft_state.detector.suspects(&ledger).into_iter().take(SAMPLE).cloned(),
                )
            };
            if suspects.is_empty() && self.log.write_time().is_none_or(|time| time < SLOW_WRITE) {
                slow_since = None;
                continue;
            }

            let (own, others) = self.canvass(raft, &suspects, false).await;
            let is_slow = others.iter().any(|(_, other)| other.is_faster_than(&own));
            slow_since = slow_since.or(Some(Instant::now())).filter(|_| is_slow);
            let mut cut_off = Vec::new();
            self.with_detector(term, |detector| {
                for (i, member) in suspects.into_iter().enumerate() {
                    let is_cut_off = own.misses(i, &others);
                    detector.note_opinion(member.boot, is_cut_off);
                    if own.reaches[i] {
                        detector.reach(member.boot);
                    }
                    cut_off.extend(
                        (is_cut_off && detector.of(member.boot) >= DOUBTFUL).then_some(member),
                    );
                }
            });
            if !cut_off.is_empty()
                || slow_since.is_some_and(|since| since.elapsed() >= SLOWNESS_DOUBTED)
            {
                slow_since = None;
                if !self.hand_over(raft, &cut_off).await {
                    self.with_detector(term, |detector| {
                        cut_off.iter().for_each(|m| detector.overrule(m.boot))
                    });
                }
            }
        }
    }

    /// A node that is down is no suspect, but may be back, and unable to call this leader alone.
    pub(super) async fn step_aside_for_the_absent(&self, raft: &Raft) {
        for round in (0..).take_while(|_| self.voters > 1) {
            pause_as_leader(raft, SEARCH_INTERVAL).await;
            let down = {
                let ledger = self.ledger.borrow();
                let down =
                    Vec::from_iter(ledger.members.values().filter(|m| m.down_since.is_some()));
                let turns = down.len().div_ceil(SAMPLE).max(1);
                Vec::from_iter(down.into_iter().skip(round % turns).step_by(turns).cloned())
            };
            if down.is_empty() || !raft.is_leader() {
                continue;
            }
            let (own, others) = self.canvass(raft, &down, true).await;
            let cut_off = down.into_iter().enumerate().filter(|&(i, _)| own.misses(i, &others));
            let cut_off = Vec::from_iter(cut_off.map(|(_, member)| member));
            if !cut_off.is_empty() && raft.is_leader() {
                self.hand_over(raft, &cut_off).await;
            }
        }
    }

    /// Tells whether any other controller was better placed.
    async fn hand_over(&self, raft: &Raft, cut_off: &[Member]) -> bool {
        let (sample, is_sample) = {
            let ledger = self.ledger.borrow();
            let rest = Vec::from_iter(ledger.up().filter(|member| !cut_off.contains(member)));
            let stride = rest.len().div_ceil(SAMPLE).max(1);
            let sample = rest.into_iter().step_by(stride).chain(cut_off);
            (Vec::from_iter(sample.cloned()), stride > 1)
        };
        let asks_all = cut_off.iter().any(|member| member.down_since.is_some());
        let (own, others) = self.canvass(raft, &sample, asks_all).await;
        let successor = successor(&own, &others, is_sample);
        let Some(successor) = successor.filter(|_| self.recent_handovers() < MOST_HANDOVERS) else {
            return false;
        };
        let write_s = own.write_time.map(|time| time.as_secs_f64());
        tracing::warn!(event = "stepping_aside", unreached = cut_off.len(), write_s);
        self.pass_the_lead(raft, successor).await;
        true
    }

    async fn pass_the_lead(&self, raft: &Raft, successor: NodeId) {
        self.handovers.lock().unwrap().push(Instant::now());
        _ = raft.trigger().transfer_leader(successor).await;
        let me = Some(self.log.id());
        _ = raft
            .wait(Some(ELECTION_MAX))
            .metrics(|now| now.current_leader != me, "a handover")
            .await;
    }

    fn successor_of_the_sick(&self, raft: &Raft) -> Option<NodeId> {
        let (ledger, soft_state) = (self.ledger.borrow(), self.soft_state.lock().unwrap());
        let is_due = soft_state.is_sick(ledger.members.get(&self.log.id())?.boot)
            && self.recent_handovers() < MOST_HANDOVERS;
        let stays = |id: &NodeId| ledger.members.get(id).is_some_and(|it| soft_state.stays(it));
        raft.voter_ids().find(|id| is_due && stays(id))
    }

    /// Raft has threads of its own, and would keep the lead for a node whose others all hang.
    pub(super) async fn fall_silent_if_stalled(&self, raft: &Raft) {
        let (raft, others, mut watch) = (raft.clone(), Handle::current(), JoinSet::new());
        let watching = async move {
            loop {
                pause_as_leader(&raft, 5 * TICK).await;
                let sign_of_life = others.spawn(async {});
                // Counted in ticks, so that a pause of the whole node is no stall.
                let mut waited = Duration::ZERO;
                while !sign_of_life.is_finished() && waited < STALL_BORNE {
                    sleep(5 * TICK).await;
                    waited += 5 * TICK;
                }
                if !sign_of_life.is_finished() {
                    let speak = |is_on| {
                        raft.runtime_config().heartbeat(is_on);
                        raft.runtime_config().elect(is_on);
                    };
                    speak(false);
                    _ = sign_of_life.await;
                    speak(true);
                }
            }
        };
        if self.voters > 1 {
            watch.spawn_on(watching, &self.node.raft_runtime());
            watch.join_next().await;
        }
    }

    /// This controller's fitness, and that of the others which answer. Unless it `asks_all`, it
    /// waits for none that is down.
    async fn canvass(
        &self,
        raft: &Raft,
        nodes: &[Member],
        asks_all: bool,
    ) -> (Fitness, Vec<(NodeId, Fitness)>) {
        let addresses = Vec::from_iter(nodes.iter().map(|node| node.address.clone()));
        let voters = {
            let ledger = self.ledger.borrow();
            let voters = raft.voter_ids().filter(|&id| id != self.log.id());
            let up = voters.filter_map(|id| {
                ledger.members.get(&id).filter(|m| asks_all || m.down_since.is_none())
            });
            Vec::from_iter(up.cloned())
        };
        let patience = REACH_PATIENCE + OPINION_PATIENCE;
        let asks = voters.into_iter().map(|voter| {
            let request = Request::Fitness(addresses.clone());
            async move {
                let fitness = self.node.call::<Fitness>(&voter.address, request, patience).await;
                Some((voter.id, fitness.ok().filter(|its| its.reaches.len() == nodes.len())?))
            }
        });
        let asks = join_all(Vec::from_iter(asks));
        let (own, others) = futures::join!(self.fitness(&addresses), asks);
        (own, others.into_iter().flatten().collect())
    }

    pub async fn fitness(&self, addresses: &[String]) -> Fitness {
        let calls = addresses.iter().map(|address| {
            let request = Request::CallBack(self.node.address().into());
            self.node.call::<()>(address, request, REACH_PATIENCE)
        });
        Fitness {
            reaches: join_all(Vec::from_iter(calls)).await.iter().map(Result::is_ok).collect(),
            write_time: self.log.write_time(),
            has_stepped_aside: self.recent_handovers() > 0,
        }
    }

    fn recent_handovers(&self) -> usize {
        let mut handovers = self.handovers.lock().unwrap();
        handovers.retain(|at| at.elapsed() < STEPPED_ASIDE);
        handovers.len()
    }

    /// What was learnt in one term says nothing in the next.
    fn with_detector(&self, term: Option<Vote>, act: impl FnOnce(&mut FailureDetector)) {
        let mut soft_state = self.soft_state.lock().unwrap();
        if soft_state.term == term {
            act(&mut soft_state.detector);
            self.news.notify_one();
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn fitness(reach: usize, write_ms: u64) -> Fitness {
        let reaches = (0..50).map(|node| node < reach).collect();
        Fitness {
            reaches,
            write_time: Some(Duration::from_millis(write_ms)),
            has_stepped_aside: false,
        }
    }

    #[test]
    fn the_lead_goes_only_to_a_controller_that_is_better_placed() {
        let among = |own, first, second| successor(&own, &[(1, first), (2, second)], true);
        assert_eq!(among(fitness(50, 400), fitness(50, 9), fitness(50, 3)), Some(2));
        assert_eq!(
            among(fitness(50, 400), fitness(50, 300), fitness(50, 200)),
            None,
            "all are slow"
        );
        assert_eq!(
            among(fitness(50, 20), fitness(50, 1), fitness(50, 1)),
            None,
            "it is fast enough"
        );
        assert_eq!(
            among(fitness(50, 400), fitness(49, 1), fitness(3, 1)),
            None,
            "reach comes first"
        );
        assert_eq!(among(fitness(3, 1), fitness(50, 400), fitness(40, 1)), Some(1));
        let former = || Fitness { has_stepped_aside: true, ..fitness(50, 1) };
        assert_eq!(among(fitness(49, 1), former(), former()), None);
        assert_eq!(among(fitness(3, 1), former(), former()), Some(1));
    }
}
