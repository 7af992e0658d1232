//! Bringing calibrations' gradients back from the archive, before a command that would delete them.

use super::Controller;
use super::ledger::{Command, Page, Receipt};
use ebbtide_protocol::{Change, Error, JobId, Result};
use ebbtide_store::Blob;
use std::collections::{BTreeMap, BTreeSet};
use tokio::sync::RwLockReadGuard;

/// The users and calibrations that have gradients on each page. A page never changes, so each is
/// read for this only once.
pub type Index = BTreeMap<u8, (Blob, BTreeSet<(String, JobId)>)>;

impl Controller {
    /// Nothing is filed for as long as the guard is held.
    pub(super) async fn recall_gradients(
        &self,
        command: &Command,
    ) -> Result<Option<RwLockReadGuard<'_, ()>>> {
        let removed = match *command {
            Command::Change(_, Change::Remove { job, .. }, _) | Command::Disclaim { job, .. } => {
                Some(job)
            }
            _ => None,
        };
        let removed = removed.filter(|&job| self.ledger.borrow().may_be_a_search(job));
        let lacks = self.ledger.borrow().lacks_for(command);
        if removed.is_none() && lacks.is_empty() {
            return Ok(None);
        }
        let guard = self.filing.read().await;
        if let Some(job) = removed {
            self.recall_some(|_, search| search == job, u64::MAX).await?;
        }
        for (user, bytes) in lacks {
            // The listed ones may be enough.
            _ = self.recall_some(|owner, _| owner == user, bytes).await;
        }
        Ok(Some(guard))
    }

    /// Goes on until it has found so many bytes. Fails in the end if a page is out of reach.
    async fn recall_some(
        &self,
        is_meant: impl Fn(&str, JobId) -> bool,
        mut bytes: u64,
    ) -> Result<()> {
        let (mut pages, mut outcome) = (self.ledger.borrow().results.pages.clone(), Ok(()));
        pages.retain(|number, page| {
            let searches = &self.soft_state.lock().unwrap().searches;
            let known = searches.gradients.get(number).filter(|(known, _)| known == page);
            known.is_none_or(|(_, all)| all.iter().any(|(user, search)| is_meant(user, *search)))
        });
        for (number, page) in pages {
            let mut receipts: Page = match self.read_page(page).await {
                Ok(receipts) => receipts,
                Err(Error::Lost(_)) => continue,
                Err(error) => {
                    outcome = Err(error);
                    continue;
                }
            };
            let all = receipts
                .values()
                .flat_map(askers)
                .map(|(user, it)| (user.to_owned(), it))
                .collect();
            self.soft_state.lock().unwrap().searches.gradients.insert(number, (page, all));
            receipts.retain(|&id, receipt| {
                askers(receipt).any(|(user, search)| is_meant(user, search))
                    && self.ledger.borrow().page_for(id).is_some()
            });
            bytes = bytes.saturating_sub(receipts.values().map(|it| it.result.len).sum());
            if !receipts.is_empty() {
                self.commit(Command::Recall(page, receipts)).await?;
            }
            if bytes == 0 {
                break;
            }
        }
        outcome
    }
}

fn askers(receipt: &Receipt) -> impl Iterator<Item = (&str, JobId)> {
    receipt.owners.iter().flat_map(|(user, claim)| claim.searches().map(|it| (&**user, it)))
}
