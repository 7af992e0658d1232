//! What a leader cannot be sure of, while machines are silent.
//!
//! A controller that starts from an old disk cannot tell that from a power cut, after which the cluster
//! must go on without a dead machine. So it goes on, but says of nothing that it does not exist until
//! every member has been heard, or has been waited for as a result's holder is.
//!
//! Each node remembers whether it has been *sure* since it started. So an election alone casts no
//! doubt, and ends none.
//!
//! That time limit ends only the users' wait. The ledger first notes who is *unheard*, and
//! [deletions](super::deletions) wait for those for good.

use super::ledger::{Boot, Command, Member, NodeId, Stamp};
use super::raft::pause_as_leader;
use super::{Controller, Raft, Request};
use ebbtide_protocol::timeouts::{ABSENCE_NOTED, RESULT_AWAITED, SURVEY_PATIENCE};
use ebbtide_protocol::{Error, Result, stored};
use futures::future::join_all;
use std::collections::{BTreeMap, BTreeSet};
use std::convert::Infallible;
use tokio::time::Instant;

/// Lasts for one term.
#[derive(Default)]
pub struct Witnesses {
    /// The addresses from which heartbeats have come, and those that their folders had before.
    heard: BTreeSet<String>,
    /// The boots whose folders have started again since.
    succeeded: BTreeSet<Boot>,
    sure: BTreeSet<NodeId>,
    is_doubt_logged: bool,
}

impl Controller {
    /// To be called once the heartbeat's transcripts have been noted.
    pub(super) fn hear_witness(&self, beat: &super::Beat) {
        let mut witnesses = self.witnesses.lock().unwrap();
        witnesses.heard.extend(beat.former.address.iter().chain([&beat.member.address]).cloned());
        witnesses.succeeded.extend(beat.former.boot);
        // What has started may be only a copy of its folder.
        witnesses.succeeded.remove(&beat.member.boot);
        match beat.is_sure {
            true => witnesses.sure.insert(beat.member.id),
            false => witnesses.sure.remove(&beat.member.id),
        };
    }

    /// The members that are down only because their folders are now at other addresses.
    pub(super) fn moved_away(&self, raft: &Raft) -> BTreeMap<NodeId, Stamp> {
        let succeeded = self.witnesses.lock().unwrap().succeeded.clone();
        let voters = BTreeSet::from_iter(raft.voter_ids());
        let has_moved = |it: &&Member| succeeded.contains(&it.boot) && !voters.contains(&it.id);
        let ledger = self.ledger.borrow();
        let moved = ledger.members.values().filter(has_moved);
        moved.filter_map(|it| Some((it.id, it.down_since?))).collect()
    }

    /// The nodes that may have a transcript. An old disk's own record may be older than its ledger.
    pub(super) fn everyone(&self) -> BTreeSet<String> {
        let mut all = BTreeSet::from_iter(self.node.everyone());
        if !self.node.has_shared_disk() {
            all.extend(self.ledger.borrow().members.values().map(|it| it.address.clone()));
        }
        all
    }

    /// The same as [`Self::check_sure`], for a heartbeat's answer. Only a voter's own word counts, so
    /// the others of a large cluster are not worth a look at every member.
    pub(super) fn is_sure_for(&self, beat: &super::Beat, is_voter: bool) -> bool {
        beat.is_sure || self.are_most_sure() || (is_voter && self.check_sure().is_ok())
    }

    fn are_most_sure(&self) -> bool {
        let voters = Vec::from_iter(self.raft().into_iter().flat_map(|raft| raft.voter_ids()));
        let sure = &self.witnesses.lock().unwrap().sure;
        2 * voters.iter().filter(|id| sure.contains(id)).count() > voters.len()
    }

    /// Fails if the ledger may lack something that was acknowledged. It vouches for later reads only.
    pub(super) fn check_sure(&self) -> Result<()> {
        match self.silent() {
            none if none.is_empty() => Ok(()),
            silent => {
                Err(Error::unheard(&silent, "its controllers started, and waits up to 5 minutes"))
            }
        }
    }

    /// The machines that users still wait for.
    fn silent(&self) -> BTreeSet<String> {
        match self.node.has_shared_disk() || self.are_most_sure() {
            true => BTreeSet::new(),
            false => self.unheard_among(self.everyone()),
        }
    }

    /// The machines that deletions wait for. A cluster that is yet to be upgraded has only their stamps.
    fn unheard(&self) -> BTreeSet<String> {
        if self.node.has_shared_disk() {
            return BTreeSet::new();
        }
        let doubted = {
            let ledger = self.ledger.borrow();
            let is_doubted = |it: &&Member| it.down_since.is_some_and(|at| at <= ledger.doubted);
            let members = ledger.members.values().filter(is_doubted);
            members.map(|it| &it.address).chain(&ledger.unheard).cloned().collect()
        };
        self.unheard_among(doubted)
    }

    fn unheard_among(&self, mut all: BTreeSet<String>) -> BTreeSet<String> {
        self.ledger.borrow().notices.drained.keys().for_each(|address| _ = all.remove(address));
        self.node.outsiders().iter().for_each(|address| _ = all.remove(address));
        let mut unheard = &all - &self.witnesses.lock().unwrap().heard;
        unheard.extend(self.holders_of_news());
        unheard
    }

    /// The last lease of the results that some machine may know better than the ledger.
    pub(super) fn doubted_until(&self) -> Option<Stamp> {
        match self.holders_of_news().is_empty() {
            true => (!self.unheard().is_empty()).then(|| self.ledger.borrow().doubted),
            false => Some(Stamp::MAX),
        }
    }

    pub(super) fn has_logged_its_doubt(&self) -> bool {
        self.witnesses.lock().unwrap().is_doubt_logged
    }

    pub(super) async fn log_the_unheard(&self, raft: &Raft) -> Infallible {
        let mut told = None::<Instant>;
        loop {
            pause_as_leader(raft, ABSENCE_NOTED).await;
            let is_settled = self.ledger.borrow().unheard.is_empty();
            if is_settled && self.silent().is_empty() && self.unheard().is_empty() {
                told = None;
            } else if self.update_the_unheard().await.is_ok()
                && told.get_or_insert_with(Instant::now).elapsed() >= RESULT_AWAITED
            {
                told = None;
                self.tell_of_the_unheard().await;
            }
        }
    }

    async fn update_the_unheard(&self) -> Result<()> {
        self.confirm_lead().await?;
        let silent = self.silent();
        if !silent.is_empty() && !self.has_logged_its_doubt() {
            self.commit(Command::Doubt).await?;
        }
        let unheard = &self.unheard() | &silent;
        if stored::is_upgraded() && unheard != self.ledger.borrow().unheard {
            self.commit(Command::Unheard(unheard)).await?;
        }
        self.witnesses.lock().unwrap().is_doubt_logged |= !silent.is_empty();
        Ok(())
    }

    async fn tell_of_the_unheard(&self) {
        self.call_for_their_lives(Vec::from_iter(self.unheard())).await;
        let silent = Vec::from_iter(self.unheard());
        if !silent.is_empty() {
            tracing::warn!(event = "awaiting_witnesses", silent = silent.join(", "));
        }
    }

    /// One of another life is not waited for, but only its answer to a call shows that.
    pub(super) async fn call_for_their_lives(&self, nodes: Vec<String>) {
        let patience = SURVEY_PATIENCE * self.slack();
        let calls = nodes.iter().map(|node| self.node.request(node, Request::Ping, patience));
        join_all(Vec::from_iter(calls)).await;
    }
}
