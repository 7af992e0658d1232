//! Forgetting the machines that have left, once they can have nothing that the others lack.
//!
//! Until then a member that is down counts towards the cluster's size, and controllers that start again
//! wait for its word. One that comes back after all simply joins, and what it knows is taken in.

use super::ledger::{Command, DURABLE_COPIES, Ledger, Member, NodeId, Stamp};
use super::raft::{Raft, pause_as_leader};
use super::{Controller, Probe, Request};
use ebbtide_protocol::timeouts::{ABSENCE_NOTED, PROBE_PATIENCE, RESULT_AWAITED};
use futures::future::join_all;
use std::collections::{BTreeMap, BTreeSet};
use std::convert::Infallible;

impl Controller {
    /// The addresses of those that have lapsed within a day. Former voters among them may lead again.
    pub fn lapsed(&self) -> Vec<String> {
        self.ledger.borrow().lapsed.keys().cloned().collect()
    }

    pub(super) async fn let_members_lapse(&self, raft: &Raft) -> Infallible {
        loop {
            pause_as_leader(raft, ABSENCE_NOTED).await;
            let are_all_up = |ledger: &Ledger| ledger.up().count() == ledger.members.len();
            if self.node.has_shared_disk()
                || are_all_up(&self.ledger.borrow())
                || self.confirm_lead().await.is_err()
            {
                continue;
            }
            // Only this leader has been told, and the next would wait for their old addresses.
            let moved = self.moved_away(raft);
            if !moved.is_empty() {
                _ = self.commit(Command::Lapse(moved)).await;
            }
            if self.check_sure().is_err() || !self.holders_of_news().is_empty() {
                self.doubt_the_absent().await;
                self.call_the_absent().await;
                continue;
            }
            let due = self.silent_among(self.due_to_lapse(raft)).await;
            if !due.is_empty() && self.is_all_at_hand().await {
                _ = self.commit(Command::Lapse(due)).await;
            }
        }
    }

    /// The leader stops waiting for them in the end, but never learns whether they knew more.
    async fn doubt_the_absent(&self) {
        let is_news = |ledger: &Ledger| {
            ledger.members.values().any(|member| member.down_since > Some(ledger.doubted))
        };
        if is_news(&self.ledger.borrow()) {
            _ = self.commit(Command::Doubt).await;
        }
    }

    async fn call_the_absent(&self) {
        let mut absent = Vec::from_iter(self.ledger.borrow().members.values().cloned());
        absent.retain(|member| member.down_since.is_some());
        self.call_for_their_lives(absent.into_iter().map(|it| it.address).collect()).await;
    }

    /// Those that no result waits for any more, and since whose loss all chunks have been repaired.
    fn due_to_lapse(&self, raft: &Raft) -> Vec<Member> {
        let (ledger, voters) = (self.ledger.borrow(), BTreeSet::from_iter(raft.voter_ids()));
        // A smaller cluster would acknowledge data with fewer copies.
        if ledger.up().filter(|member| !ledger.is_drained(member)).count() < DURABLE_COPIES {
            return Vec::new();
        }
        let waited = self.time(&ledger).stamp.saturating_sub(RESULT_AWAITED.as_micros() as Stamp);
        let latest = waited.min(self.soft_state.lock().unwrap().repaired_as_of(&ledger));
        let is_due = |member: &&Member| {
            let is_trusted = |since| since > ledger.doubted || ledger.is_drained(member);
            !voters.contains(&member.id)
                && member.down_since.is_some_and(|since| since <= latest && is_trusted(since))
        };
        ledger.members.values().filter(is_due).cloned().collect()
    }

    /// One that the leader can call must still be told of each removal, in case it has been salvaged.
    async fn silent_among(&self, members: Vec<Member>) -> BTreeMap<NodeId, Stamp> {
        let probes = members.iter().map(async |member| {
            let probe =
                self.node.probe(&member.address, Request::Ping, PROBE_PATIENCE * self.slack());
            let is_silent = !matches!(probe.await, Probe::Answered);
            member.down_since.filter(|_| is_silent).map(|since| (member.id, since))
        });
        join_all(Vec::from_iter(probes)).await.into_iter().flatten().collect()
    }

    /// Whether the nodes that are up have all that is awaited for longer than a result: the ledger's
    /// transcript, the pages of the archive, and the states of searches.
    async fn is_all_at_hand(&self) -> bool {
        let blobs = {
            let ledger = self.ledger.borrow();
            let searches = ledger.jobs.values().filter(|job| job.is_search());
            let states = searches.filter_map(|job| Some(job.checkpoints.last()?.manifest));
            Vec::from_iter(ledger.results.pages.values().copied().chain(states))
        };
        self.node.unheld(&blobs).await.is_some_and(|(_, unheld)| unheld.is_empty())
            && self.is_transcript_safe().await
    }
}
