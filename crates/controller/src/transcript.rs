//! The ledger's copy in the store, which outlives the controllers' logs.
//!
//! A *transcript* is a group whose first piece is the whole ledger, and whose later pieces are the
//! log's entries since. The group is named by the era, and each piece by the last stamp that it notes.

use super::ledger::{Ledger, Moment, Origin, Page};
use super::raft::Proposal;
use ebbtide_protocol::timeouts::SEARCH_PATIENCE;
use ebbtide_protocol::tokens::Bearer;
use ebbtide_protocol::{Error, JobId, Result, stored};
use ebbtide_store::{Blob, Group, Logs, Store, blocking};
use futures::future::join;
use serde::{Deserialize, Serialize};
use std::cmp::Reverse;

#[derive(Debug, Serialize, Deserialize)]
pub enum Piece {
    Ledger(Box<Ledger>),
    /// Those from index `first` on, each with its own. They may overlap the piece before.
    Entries {
        first: u64,
        entries: Vec<(u64, Proposal)>,
    },
}

/// The transcripts and the last moment of each, newest first.
pub fn newest_first(logs: &Logs) -> Vec<(Group, Moment)> {
    let ends = logs.ends().map(|(group, stamp)| (group, Moment { era: group.lease, stamp }));
    let mut ends = Vec::from_iter(ends);
    ends.sort_by_key(|(_, end)| Reverse(end.stamp));
    ends
}

/// The ledger as far as the pieces that have been found go without a gap.
pub async fn replay(store: &Store, logs: &Logs, group: Group) -> Result<Ledger> {
    let mut pieces = store.read_log(logs, group).await.into_iter();
    let mut next = || pieces.next().transpose().map(|p| p.map(|bytes| stored::decode(&bytes)));
    blocking(|| {
        let Some(Piece::Ledger(mut ledger)) = next()?.transpose()? else {
            return Err(Error::Lost("the start of a transcript of the ledger is missing".into()));
        };
        let mut reached = ledger.history.index;
        while let Ok(Some(Ok(Piece::Entries { first, entries }))) = next()
            && first <= reached + 1
        {
            for (index, proposal) in entries {
                if index > reached {
                    reached = index;
                    _ = proposal.apply(index, &mut ledger);
                }
            }
        }
        Ok(*ledger)
    })
}

/// The last word of a ledger whose controllers cannot be asked.
pub struct OfflineLedger(Ledger);

impl OfflineLedger {
    /// The latest of the store's transcripts and of the `logged` ledgers that controllers still have.
    /// None will do that is older than a transcript, since it may lack a removal or a revocation.
    pub async fn find(
        store: &Store,
        nodes: Vec<String>,
        logged: impl Future<Output = Vec<Ledger>>,
    ) -> Option<Self> {
        let (logs, mut ledgers) = join(store.find_logs(nodes, SEARCH_PATIENCE), logged).await;
        if let Some(&(group, end)) = newest_first(&logs).first() {
            ledgers.extend(replay(store, &logs, group).await);
            ledgers.retain(|ledger| ledger.knows(end));
        }
        ledgers.into_iter().max_by_key(|ledger| ledger.history.noted.0.stamp).map(Self)
    }

    pub fn knows(&self, moment: Moment) -> bool {
        self.0.knows(moment)
    }

    pub fn descends_from(&self, origin: &Origin) -> bool {
        self.0.descends_from(origin)
    }

    pub fn check_token(&self, bearer: &Bearer) -> Result<()> {
        self.0.check_token(bearer)
    }

    pub fn has_removed(&self, job: JobId, result: Blob) -> bool {
        self.0.has_removed(job, result)
    }

    /// All its results, but for those whose pages cannot be read.
    pub async fn results(&self, store: &Store) -> Vec<(JobId, Blob)> {
        let ledger = &self.0;
        let mut all = Vec::from_iter(ledger.saved.iter().map(|(&job, it)| (job, it.result)));
        for &page in ledger.results.pages.values() {
            let page =
                store.get(page).await.ok().and_then(|it| stored::decode::<Page, _>(&it).ok());
            let filed =
                page.into_iter().flatten().filter(|&(job, _)| ledger.page_for(job).is_some());
            all.extend(filed.map(|(job, receipt)| (job, receipt.result)));
        }
        all
    }

    /// The job's result, if the user may have it.
    pub async fn result(&self, store: &Store, user: &str, job: JobId) -> Option<Blob> {
        let ledger = &self.0;
        let mut receipt = match ledger.page_for(job) {
            Some(page) => {
                stored::decode::<Page, _>(&store.get(page).await.ok()?).ok()?.remove(&job)?
            }
            None => ledger.saved.get(&job)?.clone(),
        };
        receipt.owners.retain(|owner, claim| !ledger.has_lapsed(owner, claim));
        ledger.may_see(user, &receipt.owners).then_some(receipt.result)
    }
}
