//! The leader's reading and writing of the archive, which `ledger::results` describes.
//!
//! A page that cannot be read is never replaced, since its holders may come back. Until they do,
//! its new receipts stay in the ledger.

use super::ledger::{Command, Filing, Ledger, Page, Recount, Stamp};
use super::{Controller, Raft};
use ebbtide_protocol::timeouts::{ARCHIVE_INTERVAL, RESULT_AWAITED, SEARCH_INTERVAL};
use ebbtide_protocol::{Error, JobId, Result, Spec, Upload, stored};
use ebbtide_store::{Blob, Group, blocking};
use std::collections::BTreeMap;
use std::convert::Infallible;
use tokio::time::{Instant, sleep};

/// A page is searched for lapsed results once in this part of the shortest retention.
const SEARCHES_A_RETENTION: u64 = 10;
const RECALLED_AT_ONCE: usize = 500;
/// A search waits while the nodes have this many removals to hear of.
const MOST_BURIED: usize = 100_000;

/// What the leader has found in the pages in this term.
#[derive(Default)]
pub struct Searches {
    /// When each was last searched for lapsed results, and under which rules.
    done: BTreeMap<u8, (Instant, Stamp)>,
    /// Those that could not be read the last time.
    unread: BTreeMap<Group, Unread>,
    /// Those that were lost at the last recount, and the rules that it left.
    recounted: Option<(Vec<Group>, Stamp)>,
    pub gradients: super::filed_gradients::Index,
}

struct Unread {
    since: Instant,
    tried: Instant,
    is_lost: bool,
}

impl Searches {
    /// How many pages are lost, and how many are only out of reach.
    pub fn counts(&self, ledger: &Ledger) -> (usize, usize) {
        let unread =
            || ledger.results.pages.values().filter_map(|page| self.unread.get(&page.group));
        let lost = unread().filter(|unread| unread.is_lost).count();
        (lost, unread().count() - lost)
    }

    fn lost(&self, ledger: &Ledger) -> Vec<Group> {
        let pages = ledger.results.pages.values().map(|page| page.group);
        pages.filter(|page| self.unread.get(page).is_some_and(|unread| unread.is_lost)).collect()
    }

    fn is_recount_due(&self, ledger: &Ledger) -> bool {
        let lost = self.lost(ledger);
        (ledger.results.lacks_pages || !lost.is_empty())
            && self.recounted != Some((lost, ledger.results.rules_stamp))
    }

    fn has_just_failed(&self, page: Blob) -> bool {
        self.unread.get(&page.group).is_some_and(|unread| unread.tried.elapsed() < SEARCH_INTERVAL)
    }
}

impl Controller {
    /// Reads the ledger at a moment when it has the job, if the cluster has. `read` is also given
    /// the page that lacks the job, if one had to be searched. It gives `Lost` if that page is.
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

    /// Has the ledger recall the job that a submission names, and gives the page that lacks it.
    ///
    /// If its result is lost, or the page that would list it, another job takes its place, the same
    /// for all who ask. The old one is left as it is, since the holders may still come back.
    pub(super) async fn search_for(
        &self,
        user: &str,
        spec: &mut Spec,
    ) -> Result<Option<(JobId, Blob)>> {
        let (own, named) = (JobId::from(spec.identity()), self.ledger.borrow().id_for(user, spec));
        if spec.fresh.is_none() && named != own && self.ledger.borrow().jobs.contains_key(&named) {
            // The first run's result may have been filed. If its page cannot be read, the twin will do.
            _ = self.with_job(own, |_, _| ()).await;
        }
        loop {
            let id = self.ledger.borrow().id_for(user, spec);
            match self.with_job(id, |ledger, page| (ledger.result_of(id), page)).await {
                Ok((Some(result), _)) => match self.look_for(id, result).await {
                    Some(Error::Lost(_)) => spec.fresh = Some(result.group.lease),
                    _ => return Ok(None),
                },
                Ok((None, page)) => return Ok(page.map(|page| (id, page))),
                Err(Error::Lost(_)) => {
                    // Only a later page than all these can list a job that is named after them.
                    let ledger = self.ledger.borrow();
                    let newest = ledger.results.pages.values().map(|page| page.group.lease).max();
                    spec.fresh = newest.map(|lease| lease ^ spec.fresh.unwrap_or(0));
                    let id = ledger.id_for(user, spec);
                    return Ok(ledger.page_for(id).map(|page| (id, page)));
                }
                Err(error) => return Err(error),
            }
        }
    }

    /// After that search: the user's own result, if the submission would get another in its place.
    pub(super) async fn search_for_owned(&self, user: &str, spec: &Spec) -> Option<JobId> {
        let named = self.ledger.borrow().named_unless_owned(user, spec)?;
        // It may have been filed. If its page cannot be read, the other's will do.
        let names = [spec.identity(), spec.identity_with_settings()].map(JobId::from);
        for name in names.into_iter().filter(|&name| name != named) {
            _ = self.with_job(name, |_, _| ()).await;
        }
        let (id, result) = self.ledger.borrow().owned_result(user, spec)?;
        self.look_for(id, result).await.is_none().then_some(id)
    }

    /// Whether filed results that the latest rules have taken may still be counted.
    pub(super) fn is_removing(&self, ledger: &Ledger) -> bool {
        let (searches, results) = (&self.soft_state.lock().unwrap().searches, &ledger.results);
        let is_done = |(number, page): (&u8, &Blob)| {
            searches.done.get(number).is_some_and(|&(_, rules)| rules == results.rules_stamp)
                || searches.unread.get(&page.group).is_some_and(|unread| unread.is_lost)
        };
        ledger.may_have_lapsed()
            && (searches.is_recount_due(ledger) || !results.pages.iter().all(is_done))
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
            let searches = &self.soft_state.lock().unwrap().searches;
            let filing = ledger.filing_except(|page| searches.has_just_failed(page));
            let (filing, due) = (filing.map(|f| (old(&f), f)), due_page(&ledger, searches));
            (filing, due, ledger.results.rules_stamp)
        };
        if let Some((old, filing)) = filing {
            let receipts = match old {
                Some(old) => self.read_page(old).await,
                None => Ok(Page::new()),
            };
            // The other pages go first.
            let Ok(receipts) = receipts else { return Ok(true) };
            self.file(old, receipts, filing).await?;
        } else if let Some((number, page)) = due {
            let Ok(receipts) = self.read_page(page).await else { return Ok(true) };
            if !self.recall_lapsed(page, receipts).await? {
                let searches = &mut self.soft_state.lock().unwrap().searches;
                searches.done.insert(number, (Instant::now(), rules));
            }
        } else {
            return self.recount().await;
        }
        Ok(true)
    }

    /// Tells whether one was due.
    async fn recount(&self) -> Result<bool> {
        let ledger = {
            let ledger = self.ledger.borrow();
            if !self.soft_state.lock().unwrap().searches.is_recount_due(&ledger) {
                return Ok(false);
            }
            ledger.clone()
        };
        let (mut recount, mut lost) = (Recount::new(&ledger), Vec::new());
        for &page in ledger.results.pages.values() {
            match self.read_page(page).await {
                Err(Error::Lost(_)) => {
                    lost.push(page.group);
                    recount.add(&ledger, None);
                }
                read => recount.add(&ledger, Some(read?)),
            }
        }
        self.commit(Command::Recount(recount)).await?;
        let rules = self.ledger.borrow().results.rules_stamp;
        self.soft_state.lock().unwrap().searches.recounted = Some((lost, rules));
        Ok(true)
    }

    async fn file(&self, old: Option<Blob>, receipts: Page, filing: Filing) -> Result<()> {
        let (page, filed) = (filing.page, filing.stamps());
        let bytes = blocking(|| stored::encode(&filing.onto(receipts)));
        let upload = Upload::of(&bytes);
        self.commit(Command::PinPage(upload)).await?;
        let pinned = self.ledger.borrow().pinned(upload);
        let new = pinned.ok_or_else(|| Error::unavailable("the page has expired"))?;
        self.node.keep(new, bytes).await?;
        let _filing = self.filing.write().await;
        self.commit(Command::File { page, old, new, filed }).await.map(drop)
    }

    /// Recalling a receipt applies the rules to it. Tells whether it found any.
    async fn recall_lapsed(&self, page: Blob, receipts: Page) -> Result<bool> {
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

    /// A page counts as lost just when a result does.
    pub(super) async fn read_page(&self, page: Blob) -> Result<Page> {
        let roster_stamp = self.ledger.borrow().members_stamp;
        let read = self.node.read_kept(page, "a page of the archive").await;
        let error = match read.and_then(|bytes| blocking(|| stored::decode(&bytes))) {
            Ok(receipts) => {
                self.soft_state.lock().unwrap().searches.unread.remove(&page.group);
                return Ok(receipts);
            }
            Err(error) => error,
        };
        let unheld = self.node.unheld(&[page]).await;
        let unheld =
            unheld.and_then(|(asked, mut unheld)| Some((asked, unheld.remove(&page.group)?)));
        let is_certain = matches!(unheld, Some((asked, ebbtide_store::Error::Lost(_)))
            if asked == roster_stamp && self.has_asked_all(&self.ledger.borrow(), asked));

        let (now, searches) = (Instant::now(), &mut self.soft_state.lock().unwrap().searches);
        let new = Unread { since: now, tried: now, is_lost: false };
        let unread = searches.unread.entry(page.group).or_insert(new);
        unread.tried = now;
        if !unread.is_lost && (is_certain || now - unread.since > RESULT_AWAITED) {
            unread.is_lost = true;
            tracing::error!(event = "archive_damaged", reason = %error);
        }
        Err(match unread.is_lost {
            true => Error::Lost(
                "the page of the archive that would list this job is lost: no machine that is up \
                 has a sound copy; submit the job again"
                    .into(),
            ),
            false => Error::unavailable(error),
        })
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
    let due = pages.filter(|(number, page)| {
        !searches.done.get(number).is_some_and(is_done) && !searches.has_just_failed(*page)
    });
    due.min_by_key(|(number, _)| searches.done.get(number).map(|&(when, _)| when))
}
