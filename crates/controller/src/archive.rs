//! The leader's reading and writing of the archive, which `ledger::results` describes.

use super::ledger::{Command, Filing, Ledger, Page, Stamp};
use super::{Controller, Raft};
use ebbtide_protocol::timeouts::ARCHIVE_INTERVAL;
use ebbtide_protocol::{Error, JobId, Result, Upload, stored};
use ebbtide_store::{Blob, blocking};
use std::collections::BTreeMap;
use std::convert::Infallible;
use tokio::time::{Instant, sleep};

/// A page is searched for lapsed results once in this part of the shortest retention.
const SEARCHES_A_RETENTION: u64 = 10;
const RECALLED_AT_ONCE: usize = 500;
/// A search waits while the nodes have this many removals to hear of.
const MOST_BURIED: usize = 100_000;

/// When each page was last searched for lapsed results, and under which rules.
pub type Searches = BTreeMap<u8, (Instant, Stamp)>;

impl Controller {
    /// Reads the ledger at a moment when it has the job, if the cluster has. `read` is also given
    /// the page that lacks the job, if one had to be searched.
    pub(super) async fn with_job<T>(
        &self,
        job: JobId,
        read: impl FnOnce(&Ledger, Option<Blob>) -> T,
    ) -> Result<T> {
        let mut searched = None;
        loop {
            let page = {
                let ledger = self.ledger.borrow();
                match ledger.page_for(job) {
                    Some(page) if searched != Some(page) => page,
                    lacking => return Ok(read(&ledger, lacking)),
                }
            };
            match self.read_page(page).await?.remove_entry(&job) {
                Some(found) => _ = self.commit(Command::Recall(page, [found].into())).await?,
                None => searched = Some(page),
            }
        }
    }

    /// Whether filed results that the latest rules have taken may still be counted.
    pub(super) fn is_removing(&self, ledger: &Ledger) -> bool {
        let (searches, results) = (&self.soft_state.lock().unwrap().searches, &ledger.results);
        let is_done = |page| searches.get(page).is_some_and(|&(_, r)| r == results.rules_stamp);
        ledger.may_have_lapsed() && !results.pages.keys().all(is_done)
    }

    pub(super) async fn keep_archive(&self, raft: &Raft) -> Infallible {
        loop {
            sleep(ARCHIVE_INTERVAL).await;
            while raft.is_leader() {
                match self.tend_archive().await {
                    Ok(true) => {}
                    Ok(false) => break,
                    Err(error) => {
                        tracing::warn!(event = "upkeep_failed", reason = %error);
                        sleep(5 * ARCHIVE_INTERVAL).await;
                    }
                }
            }
        }
    }

    /// Tells whether there was anything to do.
    async fn tend_archive(&self) -> Result<bool> {
        let (filing, due, rules) = {
            let ledger = self.ledger.borrow();
            let old = |filing: &Filing| ledger.results.pages.get(&filing.page).copied();
            let filing = ledger.filing().map(|filing| (old(&filing), filing));
            let due = due_page(&ledger, &self.soft_state.lock().unwrap().searches);
            (filing, due, ledger.results.rules_stamp)
        };
        if let Some((old, filing)) = filing {
            self.file(old, filing).await?;
        } else if let Some((number, page)) = due {
            if !self.recall_lapsed(page).await? {
                self.soft_state.lock().unwrap().searches.insert(number, (Instant::now(), rules));
            }
        } else {
            return Ok(false);
        }
        Ok(true)
    }

    async fn file(&self, old: Option<Blob>, filing: Filing) -> Result<()> {
        let receipts = match old {
            Some(old) => self.read_page(old).await?,
            None => Page::new(),
        };
        let (page, filed) = (filing.page, filing.stamps());
        let bytes = blocking(|| stored::encode(&filing.onto(receipts)));
        let upload = Upload::of(&bytes);
        self.commit(Command::PinPage(upload)).await?;
        let pinned = self.ledger.borrow().pinned(upload);
        let new = pinned.ok_or_else(|| Error::unavailable("the page has expired"))?;
        self.node.keep(new, bytes).await?;
        self.commit(Command::File { page, old, new, filed }).await.map(drop)
    }

    /// Recalling a receipt applies the rules to it. Tells whether it found any.
    async fn recall_lapsed(&self, page: Blob) -> Result<bool> {
        let receipts = self.read_page(page).await?;
        let lapsed: Page = {
            let ledger = self.ledger.borrow();
            let unlisted = receipts.into_iter().filter(|(id, _)| ledger.page_for(*id).is_some());
            let lapsed = unlisted.filter(|(_, receipt)| {
                receipt.owners.iter().any(|(user, claim)| ledger.has_lapsed(user, claim))
            });
            lapsed.take(RECALLED_AT_ONCE).collect()
        };
        if lapsed.is_empty() {
            return Ok(false);
        }
        self.commit(Command::Recall(page, lapsed)).await.map(|_| true)
    }

    /// A page that has lost all its copies must not stop the jobs whose ids pick it.
    async fn read_page(&self, page: Blob) -> Result<Page> {
        match self.node.read_kept(page, "a page of the archive").await {
            Err(Error::Lost(why)) => {
                tracing::error!(event = "archive_damaged", reason = why);
                Ok(Page::new())
            }
            bytes => blocking(|| stored::decode(&bytes?)),
        }
    }
}

fn due_page(ledger: &Ledger, searches: &Searches) -> Option<(u8, Blob)> {
    if !ledger.may_have_lapsed() || ledger.results.buried.len() > MOST_BURIED {
        return None;
    }
    let interval_s = ledger.shortest_keep_s().map(|keep_s| (keep_s / SEARCHES_A_RETENTION).max(1));
    let is_done = |&(when, rules): &(Instant, Stamp)| {
        rules == ledger.results.rules_stamp
            && interval_s.is_none_or(|interval_s| when.elapsed().as_secs() < interval_s)
    };
    let pages = ledger.results.pages.iter().map(|(&number, &page)| (number, page));
    let due = pages.filter(|(number, _)| !searches.get(number).is_some_and(is_done));
    due.min_by_key(|(number, _)| searches.get(number).map(|&(when, _)| when))
}
