//! Freeing the results that epochs have left half stored.
//!
//! That this ledger has no receipt is not enough, since it may have gone back in time. But a result
//! gets its label last, and is reported only then. So no ledger has promised one that has none.

use super::ledger::{Command, RESULT_SERIAL};
use super::raft::pause_as_leader;
use super::{Controller, Raft};
use ebbtide_protocol::timeouts::ARCHIVE_INTERVAL;
use ebbtide_store::Group;
use std::collections::BTreeSet;

impl Controller {
    pub(super) async fn discard_leftovers(&self, raft: &Raft) {
        // These are whole, and go once their job is saved or forgotten.
        let mut labelled = BTreeSet::new();
        loop {
            pause_as_leader(raft, ARCHIVE_INTERVAL * self.slack()).await;
            let abandoned = BTreeSet::from_iter(self.ledger.borrow().abandoned_epochs());
            labelled.retain(|it| abandoned.contains(it));
            for (job, epoch) in &abandoned - &labelled {
                let Some(witnesses) = self.witnesses() else { break };
                let group = Group { lease: epoch, serial: RESULT_SERIAL };
                match self.node.store().is_labelled(witnesses, group, job.label()).await {
                    Ok(true) => _ = labelled.insert((job, epoch)),
                    Ok(false) if self.until_open().await.is_ok() => {
                        _ = self.commit(Command::Scrap(job, epoch)).await
                    }
                    _ => break,
                }
            }
        }
    }

    /// Nodes of which one would have a copy of any label. From three nodes on, that has two.
    fn witnesses(&self) -> Option<Vec<String>> {
        if self.node.has_shared_disk() {
            return Some(vec![self.node.address().into()]);
        }
        let ledger = self.ledger.borrow();
        let up = Vec::from_iter(ledger.up().map(|member| member.address.clone()));
        let away =
            ledger.members.values().filter(|it| it.down_since.is_some() && !ledger.is_drained(it));
        (!up.is_empty() && away.count() <= usize::from(up.len() >= 2)).then_some(up)
    }
}
