//! Going on after voters that were stopped have been lost, with the majority that they held.
//!
//! A voter that is silent may be leading elsewhere, and one that has been wiped may first have passed
//! its vote to machines that this log does not know. So all of this waits for `salvage --for-good`.

use super::{Move, Whereabouts};
use crate::{Node, RECORD_FILE, Request};
use ebbtide_controller::ledger::NodeId;
use ebbtide_controller::{ClusterRecord, Log, LogId, RaftStatus};
use ebbtide_protocol::timeouts::SURVEY_PATIENCE;
use ebbtide_protocol::{At, Result, stored};
use ebbtide_store::blocking;
use std::collections::BTreeSet;

impl Node {
    pub(super) async fn do_without_lost_voters(&self, own: &Whereabouts) -> Option<Move> {
        let is_for_good = self.known.borrow().lease.is_for_good;
        let (log, voters) = (self.any_log().filter(|_| is_for_good)?, own.voters.last()?);
        let (answers, mut lost) =
            (self.whereabouts_of(voters.values().collect()).await, Vec::new());
        for (&id, address) in voters {
            // One that has no room to open its log refuses this.
            let status =
                self.calls.call::<RaftStatus>(address, Request::RaftStatus, SURVEY_PATIENCE);
            let is_lost = match answers.get(address) {
                Some(it) => it.log.is_none() && status.await.is_ok_and(|status| status.id != id),
                None => self.is_given_up(address),
            };
            lost.extend(is_lost.then_some(id));
        }
        if 2 * lost.len() <= voters.len() {
            return None;
        }
        let everyone = own.record.members.iter().chain(&self.founders).chain(own.addresses());
        let nodes = self.whereabouts_of(everyone.collect()).await;
        let kin = || nodes.values().filter(|it| it.ledger == own.ledger);
        if kin().any(|it| it.has_leader || it.log.is_some_and(|(id, _)| lost.contains(&id))) {
            return None;
        }
        // Too few to elect a leader are of more use as they are, since a restart ends a salvage.
        let can_elect = 2 * kin().filter(|it| it.log.is_some()).count() > self.voters;
        if let Some(entry) = log.shrunk_at().filter(|_| can_elect) {
            // What the former voters have missed comes back from the transcript.
            let reason = "the last controllers have lost their logs";
            tracing::warn!(event = "ledger_went_back", reason);
            return Some(Move::Back(entry));
        }
        let mut left = voters.iter().filter(|(id, _)| !lost.contains(id));
        let is_last = !own.is_displaced
            && left.all(|(_, at)| answers.get(at).is_some_and(|it| standing(it) <= standing(own)))
            && !kin().any(|it| it.supersedes(own))
            && blocking(|| was_needed_by_the_rest(log, &lost));
        is_last.then_some(Move::Alone)
    }

    /// Or the former voters would wait for the entries that this node has heard of.
    pub(crate) fn forget_lost_last_voters(&self, survivors: &BTreeSet<String>) -> Result<()> {
        let last = self.record().controllers;
        let lost = last.iter().filter(|address| !survivors.contains(*address));
        if last.len() < self.voters && 2 * lost.count() > last.len() {
            self.inherit(|_| None)?;
            self.known.send_modify(|known| known.record.committed = None);
        }
        Ok(())
    }

    pub(super) fn go_back(&self, log: &Log, entry: u64) -> Result<()> {
        // The last voters may have led for long, so a machine that turns up after all is worth hearing.
        self.await_members(|_| true)?;
        log.rewind(entry).at("the controller's log")?;
        match self.record().committed {
            // Empty nodes answer for the last voters.
            Some(_) => Ok(()),
            None => self.note_voters(log, None),
        }
    }

    pub(super) fn go_on_alone(&self) -> Result<()> {
        tracing::warn!(event = "going_on_alone");
        let controller = self.controller.as_ref().expect("its log is not displaced");
        // The others may have come back without it, before they were lost.
        self.await_members(|node| !self.is_given_up(node))?;
        controller.take_all_votes().at("the controller's log")?;
        self.note_voters(&controller.log, controller.log.last())
    }

    /// For the next start, which waits until most of the recorded controllers answer.
    fn note_voters(&self, log: &Log, committed: Option<LogId>) -> Result<()> {
        let voters = BTreeSet::from_iter(log.voters().into_iter().flat_map(|it| it.into_values()));
        let (controllers, seats) = (Vec::from_iter(voters), self.voters);
        let record =
            ClusterRecord { committed, controllers, seats, ..self.known.borrow().record.clone() };
        self.known.send_modify(|known| known.record.clone_from(&record));
        blocking(|| self.disk.write(RECORD_FILE, &[&stored::seal(&record)])).at(RECORD_FILE)
    }
}

/// Orders the voters that are left, alike for each of them. Only the last leader's log can still grow.
fn standing(voter: &Whereabouts) -> Option<(LogId, bool, NodeId)> {
    voter.log.map(|(id, last)| (last, last.leader_id.node_id == id, id))
}

/// Whether the log ends with so many voters stopping or down that the `lost` ones which stay are no
/// majority. They can then have agreed on nothing without one that is left, unless others came back.
fn was_needed_by_the_rest(log: &Log, lost: &[NodeId]) -> bool {
    log.replay().is_ok_and(|ledger| {
        let leaving = &ledger.notices.leaving;
        let staying =
            ledger.up().filter(|it| !leaving.contains(&it.boot) && !ledger.is_drained(it));
        let staying = Vec::from_iter(staying.map(|member| member.id));
        let voters = log.voters().pop().unwrap_or_default();
        let has_gone = |it: &&NodeId| ledger.members.contains_key(it) && !staying.contains(it);
        staying.contains(&log.id())
            && 2 * lost.iter().filter(|it| !has_gone(it)).count() <= voters.len()
    })
}
