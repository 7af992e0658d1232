//! What a leader cannot be sure of, while machines are silent.
//!
//! A controller that starts from an old disk cannot tell that from a power cut, after which the cluster
//! must go on without a dead machine. So it goes on, but says of nothing that it does not exist, and
//! deletes nothing, until every member has been heard, or has been waited for as a result's holder is.
//!
//! Each node remembers whether it has been *sure* since it started. So an election alone casts no
//! doubt, and ends none.

use super::Controller;
use super::ledger::{Ledger, NodeId};
use ebbtide_protocol::{Error, Result};
use ebbtide_store::{Fate, Group};
use std::collections::BTreeSet;

/// Lasts for one term.
#[derive(Default)]
pub struct Witnesses {
    /// The addresses from which heartbeats have come, and those that their folders had before.
    heard: BTreeSet<String>,
    sure: BTreeSet<NodeId>,
}

impl Controller {
    /// To be called once the heartbeat's transcripts have been noted.
    pub(super) fn hear_witness(&self, beat: &super::Beat) {
        let mut witnesses = self.witnesses.lock().unwrap();
        witnesses.heard.extend(beat.former.address.iter().chain([&beat.member.address]).cloned());
        match beat.is_sure {
            true => witnesses.sure.insert(beat.member.id),
            false => witnesses.sure.remove(&beat.member.id),
        };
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
        if self.node.has_shared_disk() || self.are_most_sure() {
            return Ok(());
        }
        let mut silent = self.everyone();
        self.ledger.borrow().notices.drained.keys().for_each(|address| _ = silent.remove(address));
        self.node.outsiders().iter().for_each(|address| _ = silent.remove(address));
        let mut silent = &silent - &self.witnesses.lock().unwrap().heard;
        silent.extend(self.holders_of_news());
        match silent.is_empty() {
            true => Ok(()),
            false => {
                Err(Error::unheard(&silent, "its controllers started, and waits up to 5 minutes"))
            }
        }
    }
}

/// The fates that a leader gives while it is not sure. A group that it does not know may be an input,
/// a checkpoint or a page of what it has forgotten, and a result may have a forgotten owner.
pub fn cautious_fates(ledger: &Ledger, groups: &[Group]) -> Vec<(Group, Fate)> {
    let running = BTreeSet::from_iter(ledger.epochs().map(|epoch| epoch.id));
    let mut fates = ledger.fates(groups);
    for (group, fate) in &mut fates {
        if *fate == Fate::Dead && !running.contains(&group.lease) {
            *fate = Fate::Open;
        }
    }
    fates
}
