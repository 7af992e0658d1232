//! Stopping a node: a drain with a deadline, since the machine may be about to be taken away.

use super::Node;
use ebbtide_protocol::timeouts::{
    ELECTION_PATIENCE, HANDOVER_LIMIT, IDLE_HOLD, LEADING_HOLD, LEAVING_LINGER,
};
use ebbtide_store::Parting;
use std::collections::BTreeSet;
use tokio::time::{Instant, sleep, timeout_at};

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
            if timeout_at(deadline, self.part(&mut parting, was_voter)).await.is_err() {
                let chunks = parting.backlog().map(|backlog| backlog.chunks);
                tracing::warn!(event = "handover_cut_short", chunks);
            }
        }
        if start.elapsed() >= LEADING_HOLD && self.controller.is_some() {
            // The others have yet to hear that they may go.
            sleep(2 * LEADING_HOLD).await;
        }
    }

    /// A cluster that stops as a whole has nobody to hand anything to.
    async fn part(&self, parting: &mut Parting, mut was_voter: bool) {
        while parting.has_heir(&self.record().controllers).await {
            was_voter |= self.is_voter();
            while parting.hand_over().await {}
            if parting.backlog().is_none() && !self.is_needed_as_voter() {
                break;
            }
            sleep(LEADING_HOLD / 4).await;
        }
        if was_voter && !self.is_voter() {
            // Idle nodes learn of the new controllers from the old, with their next heartbeat.
            sleep(2 * IDLE_HOLD * self.slack()).await;
        }
    }

    fn is_voter(&self) -> bool {
        self.known.borrow().view.voters.contains_key(&self.me.id)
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

    fn is_needed_as_voter(&self) -> bool {
        let (is_forsaken, known) = (self.is_forsaken(), self.known.borrow());
        let (voters, roster) =
            (BTreeSet::from_iter(known.view.voters.keys().copied()), &known.roster);
        if is_forsaken || self.voters == 1 {
            return false;
        }
        let has_spares = roster.members.iter().any(|member| !voters.contains(&member.id));
        // Only a roster that lists this node is sure to list those that left before it, and to come
        // with any vote that it has just been given.
        let is_stale = has_spares && !roster.notices.leaving.contains(&self.me.boot);
        let is_changing = voters.len() > self.voters;
        let must_relieve = || roster.notices.must_relieve(&voters, roster.members.iter());
        is_stale
            || known.view.learners.contains(&self.me.address)
            || (voters.contains(&self.me.id) && (is_changing || must_relieve()))
    }

    /// The nodes that have been told to stop.
    pub(super) fn leavers(&self) -> BTreeSet<String> {
        let known = self.known.borrow();
        let (members, leaving) = (&known.roster.members, &known.roster.notices.leaving);
        let told = members.iter().filter(|member| leaving.contains(&member.boot));
        let me = self.leaving.borrow().then_some(&self.me);
        told.chain(me).map(|member| member.address.clone()).collect()
    }
}
