//! The one place that lets nodes delete a result's files.
//!
//! The ledger must have *buried* the result, and no machine that might overturn that may be unheard,
//! however long it has been away. A second result of one job, its *twin*, is buried only once the
//! one that is kept has been read whole. See `journal/deleting-results.md`.

use super::ledger::{Command, Ledger, RESULT_SERIAL, Stamp, Twin};
use super::raft::pause_as_leader;
use super::{Controller, Raft};
use ebbtide_protocol::credentials::ADMIN;
use ebbtide_protocol::timeouts::ARCHIVE_INTERVAL;
use ebbtide_protocol::{Result, stored};
use ebbtide_store::{Fate, Group};
use std::collections::BTreeSet;
use std::convert::Infallible;
use tokio::time::{Instant, sleep};

/// The leader has other work, so it rests this many times as long as it has read.
const REST_A_READING: u32 = 4;

impl Controller {
    /// The fates of a node's groups, and of the results that were buried since the stamp. Also gives
    /// the next stamp to ask with.
    pub(super) fn fates(
        &self,
        mut groups: Vec<Group>,
        since: Stamp,
    ) -> (Vec<(Group, Fate)>, Stamp) {
        let (is_sure, held) = (self.check_sure().is_ok(), self.doubted_until());
        let ledger = self.ledger.borrow();
        if !is_sure {
            return (cautious_fates(&ledger, &groups), since.min(ledger.stamp));
        }
        groups.extend(ledger.buried_since(since));
        let mut fates = ledger.fates(&groups);
        for (group, fate) in &mut fates {
            if *fate == Fate::Dead && group.serial == RESULT_SERIAL && Some(group.lease) <= held {
                *fate = Fate::Kept { copies: ledger.durable_copies() };
            }
        }
        (fates, ledger.stamp)
    }

    pub(super) async fn choose_among_twins(&self, raft: &Raft) -> Infallible {
        loop {
            pause_as_leader(raft, ARCHIVE_INTERVAL).await;
            let mut twins = Vec::from_iter(self.ledger.borrow().results.twins.values().copied());
            if stored::is_upgraded() {
                twins.extend(self.unlogged_twins.lock().unwrap().iter());
            }
            let start = Instant::now();
            for twin in twins {
                // What fails is tried again in the next round.
                _ = self.choose(twin).await;
            }
            sleep(REST_A_READING * start.elapsed()).await;
        }
    }

    async fn choose(&self, twin @ Twin { job, result, .. }: Twin) -> Result<()> {
        self.confirm_lead().await?;
        self.until_open().await?;
        let look = |it: &Ledger, _| (it.result_of(job), it.withheld_from(ADMIN, job).is_some());
        let kept = match self.with_job(job, look).await? {
            (Some(listed), _) if self.is_readable(listed).await => Some(listed),
            (Some(_), _) => Some(result),
            (None, true) => return Ok(()),
            (None, false) => None,
        };
        if let Some(kept) = kept
            && !self.node.is_safe(kept).await
        {
            return Ok(());
        }
        self.commit(Command::Choose { twin, kept }).await?;
        self.unlogged_twins.lock().unwrap().retain(|it| *it != twin);
        Ok(())
    }
}

/// The fates that a leader gives while it is not sure. A group that it does not know may be an input,
/// a checkpoint or a page of what it has forgotten, and a result may have a forgotten owner.
fn cautious_fates(ledger: &Ledger, groups: &[Group]) -> Vec<(Group, Fate)> {
    let running = BTreeSet::from_iter(ledger.epochs().map(|epoch| epoch.id));
    let mut fates = ledger.fates(groups);
    for (group, fate) in &mut fates {
        if *fate == Fate::Dead && !running.contains(&group.lease) {
            *fate = Fate::Open;
        }
    }
    fates
}
