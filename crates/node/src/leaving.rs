//! Stopping a node: a drain with a deadline, since the machine may be about to be taken away.

use super::Node;
use crate::farewells::{CALLED_AT_ONCE, Canvass};
use ebbtide_protocol::timeouts::{
    ELECTION_PATIENCE, HANDOVER_LIMIT, IDLE_HOLD, LEADING_HOLD, LEAVING_LINGER, STOPPING_TOGETHER,
};
use ebbtide_store::Parting;
use std::collections::BTreeSet;
use tokio::time::{Instant, sleep, timeout_at};

struct Vote {
    /// At any time since the node was told to stop.
    was_voter: bool,
    /// Whether the others may have no leader without it.
    is_needed: bool,
}

impl Node {
    /// Hands over the node's jobs, then its chunks, and its vote if that is needed. Returns when it
    /// may stop.
    pub async fn leave(&self) {
        let start = Instant::now();
        let (deadline, was_voter) = (start + HANDOVER_LIMIT, self.is_voter());
        self.shelf.give_notice();
        self.leaving.send_replace(true);
        // Until then its shelf stays open, since last checkpoints may have nowhere else to go.
        while self.is_needed_by_jobs(start) && Instant::now() < deadline {
            sleep(LEADING_HOLD).await;
        }
        if !self.shared_disk {
            let mut parting = Parting::new(self.shelf.clone(), self.store.clone());
            let mut vote = Vote { was_voter, is_needed: was_voter };
            _ = timeout_at(deadline, self.part(&mut parting, &mut vote)).await;
            if parting.backlog().is_some() || vote.is_needed {
                let chunks = parting.backlog().map(|backlog| backlog.chunks);
                tracing::warn!(event = "handover_cut_short", chunks, vote = vote.is_needed);
            }
        }
        if start.elapsed() >= LEADING_HOLD && self.controller.is_some() {
            // The others have yet to hear that they may go.
            sleep(2 * LEADING_HOLD).await;
        }
    }

    /// Ends once nothing is left, or all who could take it have said that they are stopping too.
    async fn part(&self, parting: &mut Parting, vote: &mut Vote) {
        let (mut canvass, controllers) = (Canvass::default(), self.record().controllers);
        let start = Instant::now();
        loop {
            self.canvass(&mut canvass).await;
            let has_heir = !canvass.staying.is_subset(&self.draining());
            // Otherwise every stopping node would offer its chunks to every other.
            let has_worked = (has_heir || parting.is_empty()) && parting.hand_over().await;
            vote.was_voter |= self.is_voter();
            vote.is_needed = vote.was_voter && self.is_vote_needed(&canvass.staying);
            let awaits_anyone = self.awaits_anyone(&canvass.staying);
            let is_kept = self.known.borrow().view.group.is_kept && !awaits_anyone;
            let may_pass = (vote.is_needed && !is_kept)
                || (vote.was_voter && start.elapsed() < STOPPING_TOGETHER);
            // Nobody can take over from a lone controller.
            let is_voting = self.voters > 1 && (may_pass || self.may_get_a_vote());
            if parting.backlog().is_none() && !is_voting {
                break;
            }
            if !has_heir && !awaits_anyone {
                if self.size() > CALLED_AT_ONCE {
                    // Those that it has not called may have yet to hear that all are stopping.
                    sleep(LEAVING_LINGER).await;
                }
                return;
            }
            if !has_worked {
                sleep(LEADING_HOLD / 4 * self.slack()).await;
            }
        }
        let has_passed = !self.is_voter() || self.record().controllers != controllers;
        if vote.was_voter && (has_passed || self.known.borrow().view.group.is_kept) {
            // Idle nodes learn either from the old controllers, with their next heartbeat.
            sleep(2 * IDLE_HOLD * self.slack()).await;
        }
    }

    /// Whether a node that is silent may stay. Those of `up` have one disk between them, so none need
    /// wait for another to come back.
    fn awaits_anyone(&self, staying: &BTreeSet<String>) -> bool {
        let (stopping, draining) = (self.stopping(), self.draining());
        let may_stay = |node: &String| {
            *node != self.me.address && !stopping.contains(node) && !draining.contains(node)
        };
        !self.knows_all && self.shelves().keys().any(|it| may_stay(it) && !staying.contains(it))
    }

    fn is_voter(&self) -> bool {
        let known = self.known.borrow();
        match known.heard {
            Some(_) => known.view.voters.contains_key(&self.me.id),
            None => {
                known.record.committed.is_some()
                    && known.record.controllers.contains(&self.me.address)
            }
        }
    }

    fn is_forsaken(&self) -> bool {
        let patience = ELECTION_PATIENCE * self.slack();
        self.known.borrow().heard.is_none_or(|heard| heard.elapsed() > patience)
    }

    fn is_needed_by_jobs(&self, told: Instant) -> bool {
        let (is_forsaken, known) = (self.is_forsaken(), self.known.borrow());
        let has_lingered = told.elapsed() > LEAVING_LINGER;
        let is_awaited = known.view.busy && (known.view.handing_over || !has_lingered);
        // A job may have begun elsewhere since a shared folder's controller last heard.
        let is_stale = self.shared_disk && self.controller.is_some() && !known.view.is_ending;
        !is_forsaken && (!known.worker_groups.is_empty() || is_awaited || is_stale)
    }

    /// Unless the voters that are up and will stay are a majority of a group that is settled.
    fn is_vote_needed(&self, staying: &BTreeSet<String>) -> bool {
        let (is_voter, draining, known) = (self.is_voter(), self.draining(), self.known.borrow());
        let (voters, members) = (&known.record.controllers, &known.roster.members);
        // Drained ones may be switched off at any time, so they count only for want of others.
        let counts = |node: &String| !draining.contains(node) || staying.is_subset(&draining);
        // One that has lost its log answers at the same address.
        let has_its_vote = |node: &String| {
            members.iter().all(|it| it.address != *node || known.view.voters.contains_key(&it.id))
        };
        let sitting =
            voters.iter().filter(|it| staying.contains(*it) && counts(it) && has_its_vote(it));
        known.view.group.is_changing || (is_voter && 2 * sitting.count() <= voters.len())
    }

    fn may_get_a_vote(&self) -> bool {
        let (is_forsaken, known) = (self.is_forsaken(), self.known.borrow());
        let (view, roster) = (&known.view, &known.roster);
        let has_spares = roster.members.iter().any(|member| !view.voters.contains_key(&member.id));
        // Only a roster that lists this node is sure to come with any vote that it has just been given.
        let is_stale = has_spares && !roster.notices.leaving.contains(&self.me.boot);
        !is_forsaken && (is_stale || view.learners.contains(&self.me.address))
    }

    /// The nodes that have been told to stop.
    pub(super) fn leavers(&self) -> BTreeSet<String> {
        // One that is leaving itself cannot wait for a leader to tell it.
        let is_leaving = *self.leaving.borrow();
        let heard = if is_leaving { self.stopping() } else { BTreeSet::new() };
        let known = self.known.borrow();
        let (members, leaving) = (&known.roster.members, &known.roster.notices.leaving);
        let told = members.iter().filter(|member| leaving.contains(&member.boot));
        let me = is_leaving.then_some(&self.me);
        told.chain(me).map(|member| member.address.clone()).chain(heard).collect()
    }
}
