//! Making sure that no node goes on giving what has been taken away.
//!
//! A node may serve results with no leader while it holds a *lease*. An answered heartbeat gives it
//! one, and it renews that only by finding that the controllers can have no leader. So the leader
//! calls a removal or a revocation done only once each node has heard of it, or has been silent for
//! a whole lease in which the leader never lacked a majority.

use super::ledger::{Era, Member, Stamp};
use super::{Controller, Request};
use ebbtide_protocol::timeouts::{
    ELECTION_PATIENCE, LEAD_BROKEN, LEASE, PROBE_PATIENCE, SLACK_REMEMBERED,
};
use ebbtide_protocol::{Error, Result, scaling};
use futures::future::join_all;
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use tokio::time::{Instant, timeout};

/// Numbers the news that every node must have. A node's heartbeat returns the last that it got.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Bulletin {
    era: Era,
    number: u64,
}

/// Lasts for one term.
#[derive(Default)]
pub struct Leases {
    /// From when to when a majority has confirmed the lead without a break.
    steady: Option<(Instant, Instant)>,
    /// No lease is left of a heartbeat from before this.
    lapsed: Option<Instant>,
    /// By address: when its last heartbeat came, and the last bulletin that it had.
    holders: BTreeMap<String, (Instant, u64)>,
}

impl Leases {
    fn may_lack(&self, address: &str, bulletin: u64) -> bool {
        match self.holders.get(address) {
            Some(&(came, had)) => had < bulletin && Some(came) > self.lapsed,
            None => self.lapsed.is_none(),
        }
    }
}

impl Controller {
    pub(super) fn slack(&self) -> u32 {
        scaling::slack(self.ledger.borrow().up().count())
    }

    /// The most that a node with a lease may go by. It may not have heard that others have gone.
    fn slack_of_leases(&self) -> u32 {
        let ledger = self.ledger.borrow();
        let lately = ledger.stamp.saturating_sub(SLACK_REMEMBERED.as_micros() as Stamp);
        let was_up = |member: &&Member| member.down_since.is_none_or(|since| since > lately);
        scaling::slack(ledger.members.values().filter(was_up).count())
    }

    /// A majority has just confirmed the lead, which it was `asked` to.
    pub(super) fn note_lead(&self, asked: Instant) {
        let (slack, lease) = (self.slack(), LEASE * self.slack_of_leases());
        self.note_leader();
        self.leases.send_modify(|leases| {
            let (since, until) = match leases.steady {
                Some((since, until)) if until.elapsed() <= LEAD_BROKEN * slack => {
                    (since, until.max(asked))
                }
                _ => (Instant::now(), asked),
            };
            leases.steady = Some((since, until));
            let lapsed = until.checked_sub(lease).filter(|&lapsed| lapsed >= since);
            leases.lapsed = leases.lapsed.max(lapsed);
        });
    }

    pub(super) fn note_leader(&self) {
        *self.last_led.lock().unwrap() = Some(Instant::now());
    }

    /// Whether it has neither led nor followed for so long that a leader which needs it has had a
    /// break. Controllers are not all asked at the same moment.
    pub fn is_idle(&self, slack: u32) -> bool {
        let last_led = *self.last_led.lock().unwrap();
        last_led.is_none_or(|then| then.elapsed() > (LEAD_BROKEN + PROBE_PATIENCE) * slack)
    }

    pub(super) fn bulletin(&self) -> Bulletin {
        Bulletin { era: self.transcription.borrow().era, number: *self.bulletins.borrow() }
    }

    /// Gives the number of the last bulletin that the node has had from this leader.
    pub(super) fn grant_lease(&self, address: &str, had: Bulletin) -> u64 {
        let had = if had.era == self.bulletin().era { had.number } else { 0 };
        self.leases.send_modify(|leases| {
            // A heartbeat that was delayed may come after a later one.
            let before = leases.holders.get(address).map_or(0, |&(_, before)| before);
            leases.holders.insert(address.into(), (Instant::now(), had.max(before)));
        });
        had
    }

    pub(super) async fn until_bulletin_after(&self, had: u64) {
        _ = self.bulletins.subscribe().wait_for(|&number| number > had).await;
    }

    /// Returns once every node that has a lease has been given a view as of now.
    pub(super) async fn tell_all(&self) -> Result<()> {
        self.bulletins.send_modify(|number| *number += 1);
        let number = *self.bulletins.borrow();
        let mut members =
            Vec::from_iter(self.ledger.borrow().members.values().map(|m| m.address.clone()));
        // The nodes of a shared folder start afresh with its controller.
        members.retain(|_| !self.node.has_shared_disk());
        let all_have_it = |leases: &Leases| {
            !members.iter().chain(leases.holders.keys()).any(|node| leases.may_lack(node, number))
        };
        let mut leases = self.leases.subscribe();
        let told =
            timeout(ELECTION_PATIENCE * self.slack_of_leases(), leases.wait_for(all_have_it)).await;
        told.map(drop)
            .map_err(|_| Error::unavailable("some nodes have yet to hear of the change"))?;
        // One that has been salvaged goes on serving without a lease.
        let lacks_it = |node: &&String| {
            self.leases.borrow().holders.get(*node).is_none_or(|&(_, had)| had < number)
        };
        let patience = PROBE_PATIENCE * self.slack();
        let calls = members.iter().filter(lacks_it);
        let calls = calls.map(|node| self.node.probe(node, Request::Led, patience));
        join_all(Vec::from_iter(calls)).await;
        Ok(())
    }
}
