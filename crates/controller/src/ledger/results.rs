//! Saved results: whose they are, when they go, and where their receipts are filed.
//!
//! The ledger holds only the latest receipts. The rest are in the *archive*: 256 pages in the store,
//! of which a job's id picks one. A page is never changed, only replaced. A receipt is recalled to
//! the ledger before anything is done with it, and what the ledger says overrides the page.

use super::removals::Removals;
use super::{Claim, Edition, Ledger, Owners, RESULT_SERIAL, Stamp};
use ebbtide_protocol::credentials::ADMIN;
use ebbtide_protocol::timeouts::{BURIALS_KEPT, EXPIRY_INTERVAL};
use ebbtide_protocol::{Attempt, Error, JobId, Result, Upload};
use ebbtide_store::{Blob, Group, Hash};
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

/// Four days of a busy laboratory, in about 2 MB.
const LISTED: u64 = 8192;
/// A machine may return after any time, so burials stay beyond [`BURIALS_KEPT`], up to about 1.5 MB.
const OLD_BURIALS_KEPT: usize = 1 << 16;
const LEFT_KEPT: usize = 2000;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Receipt {
    pub(super) identity: Hash,
    /// When it last changed, or came from the archive.
    pub(super) touched: Stamp,
    pub owners: Owners,
    /// Those for whom the job had ended, while it went on for others.
    #[serde(default)]
    pub former: Owners,
    /// The same from a release, which noted only their names.
    pub withdrawn: BTreeSet<String>,
    pub result: Blob,
    /// What its program added up, which is the model's misfit only if its kind says so.
    pub misfit: f64,
    pub(super) kind: Option<ebbtide_protocol::Kind>,
    pub submitted: Stamp,
    pub started: Stamp,
    pub ended: Stamp,
    /// The dates of those three, if it comes from a ledger whose stamps had other dates.
    pub(super) dates: Option<[u64; 3]>,
    pub ranks: u32,
    pub cores: usize,
    pub steps: u64,
    pub recoveries: u32,
    pub attempts: Vec<Attempt>,
}

pub type Page = BTreeMap<JobId, Receipt>;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Results {
    /// Of all, filed or not.
    pub count: u64,
    pub bytes: u64,
    /// Of those in the ledger.
    pub(super) by_identity: BTreeMap<Hash, JobId>,
    pub pages: BTreeMap<u8, Blob>,
    /// When each was removed, for as long as its page may still have it.
    pub(super) erased: BTreeMap<JobId, Stamp>,
    /// When the result of each epoch was removed, by stamp and by `lived`.
    pub buried: BTreeMap<Stamp, (Stamp, Duration)>,
    /// How long leaders have been at work. Retention goes by this, which no wrong clock can hurry.
    pub(super) lived: Duration,
    /// When the rules last changed that say which results go.
    pub rules_stamp: Stamp,
    pub(super) listed: Option<u64>,
    /// Whether the users' charges leave out the results of some page.
    #[serde(default)]
    pub lacks_pages: bool,
    /// Those that are on their way back from a backup.
    #[serde(default)]
    pub(super) awaited: BTreeMap<JobId, Blob>,
    /// How many of calibrations' gradients have given way to a quota.
    #[serde(default)]
    pub(super) shed: u64,
    #[serde(default)]
    pub left: BTreeMap<JobId, Left>,
    #[serde(default)]
    pub(super) removals: Removals,
    /// By their groups' leases.
    #[serde(default)]
    pub twins: BTreeMap<Stamp, super::Twin>,
}

/// Those for whom a job had ended before others saved it, and then removed it. It stays ended for them.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Left {
    pub former: Owners,
    pub ranks: u32,
    pub(super) removed: Stamp,
}

/// What is to move from the ledger to one page: receipts, and with `None` their removal.
pub struct Filing {
    pub page: u8,
    entries: Vec<(JobId, Stamp, Option<Receipt>)>,
}

impl Results {
    fn listed(&self) -> usize {
        self.listed.unwrap_or(LISTED) as usize
    }
}

impl Filing {
    pub fn stamps(&self) -> Vec<(JobId, Stamp)> {
        self.entries.iter().map(|&(id, stamp, _)| (id, stamp)).collect()
    }

    pub fn onto(self, mut page: Page) -> Page {
        for (id, _, receipt) in self.entries {
            match receipt {
                Some(receipt) => page.insert(id, receipt),
                None => page.remove(&id),
            };
        }
        page
    }
}

pub(super) fn is_by(date: u64, seconds: Option<f64>) -> bool {
    // A time in seconds is rounded.
    seconds.is_none_or(|seconds| date as f64 <= 1e6 * seconds + 1.0)
}

impl Ledger {
    /// The page that must be searched before the job can be said not to exist.
    pub fn page_for(&self, job: JobId) -> Option<Blob> {
        let is_known = self.jobs.contains_key(&job)
            || self.saved.contains_key(&job)
            || self.results.erased.contains_key(&job);
        self.results.pages.get(&job.page()).copied().filter(|_| !is_known)
    }

    pub fn result_of(&self, job: JobId) -> Option<Blob> {
        self.saved.get(&job).map(|receipt| receipt.result)
    }

    /// When it was submitted, started and saved, in microseconds since 1970.
    pub fn dates_of(&self, receipt: &Receipt) -> [u64; 3] {
        let stamps = [receipt.submitted, receipt.started, receipt.ended];
        receipt.dates.unwrap_or(stamps.map(|stamp| self.calendar.date(stamp)))
    }

    pub(super) fn was_saved_by(&self, receipt: &Receipt, seconds: Option<f64>) -> bool {
        is_by(self.dates_of(receipt)[2], seconds)
    }

    /// The last to be saved of the listed jobs that a user sees, each with its last epoch.
    pub fn last_saved(&self, user: &str, count: usize) -> Vec<(Stamp, &JobId)> {
        let sees = |owners| self.may_see(user, owners);
        let mut all =
            Vec::from_iter(self.saved.iter().filter(|(_, r)| sees(&r.owners) || sees(&r.former)));
        all.sort_by_key(|(_, receipt)| (receipt.ended, receipt.result.group));
        all.iter()
            .rev()
            .take(count)
            .map(|&(id, receipt)| (receipt.result.group.lease, id))
            .collect()
    }

    pub fn is_overfull(&self) -> bool {
        self.saved.len() + self.results.erased.len() > self.results.listed()
    }

    /// If the ledger holds too much: of the older half, the part that is for one page.
    pub fn filing_except(&self, is_unread: impl Fn(Blob) -> bool) -> Option<Filing> {
        if !self.is_overfull() {
            return None;
        }
        let mut old: Vec<_> = self.saved.iter().map(|(&id, r)| (id, r.touched, Some(r))).collect();
        old.sort_by_key(|&(_, touched, _)| touched);
        old.truncate(old.len().saturating_sub(self.results.listed() / 2));
        let is_dated = |receipt: &Receipt| receipt.owners.values().all(|c| c.kept_from.is_some());
        old.retain(|(.., receipt)| receipt.is_some_and(is_dated));
        old.extend(self.results.erased.iter().map(|(&id, &when)| (id, when, None)));
        old.retain(|(id, ..)| self.results.pages.get(&id.page()).is_none_or(|&p| !is_unread(p)));
        old.sort_by_key(|(id, ..)| id.page());
        let most = old.chunk_by(|a, b| a.0.page() == b.0.page()).max_by_key(|part| part.len())?;
        let entries = most.iter().map(|&(id, stamp, receipt)| (id, stamp, receipt.cloned()));
        Some(Filing { page: most[0].0.page(), entries: entries.collect() })
    }

    pub fn buried_since(&self, since: Stamp) -> impl Iterator<Item = Group> {
        let buried = self.results.buried.iter().filter(move |(_, (when, _))| *when > since);
        buried.map(|(&lease, _)| Group { lease, serial: RESULT_SERIAL })
    }

    /// Has the nodes delete what this epoch saved, unless that is withheld.
    pub(super) fn bury(&mut self, epoch: Stamp) {
        match self.results.removals.withheld.get_mut(&epoch) {
            Some(withheld) => withheld.is_listed = false,
            None => _ = self.results.buried.insert(epoch, (self.stamp, self.results.lived)),
        }
    }

    pub(super) fn count(&mut self, receipt: &Receipt) {
        for user in receipt.owners.keys() {
            self.allocation(user, receipt.result);
        }
        self.results.count += 1;
        self.results.bytes += receipt.result.len;
    }

    pub(super) fn save(&mut self, id: JobId, receipt: Receipt) {
        self.count(&receipt);
        if let Some(left) = self.results.left.get_mut(&id) {
            left.former.retain(|user, _| !receipt.owners.contains_key(user));
        }
        self.results.erased.remove(&id);
        self.results.removals.recent.remove(&id);
        self.results.by_identity.insert(receipt.identity, id);
        self.saved.insert(id, receipt);
    }

    /// Undoes that, for a receipt that is about to be saved anew.
    pub(super) fn unsave(&mut self, id: JobId) -> Option<Receipt> {
        let receipt = self.saved.get(&id)?.clone();
        receipt.owners.keys().for_each(|user| self.refund(user, receipt.result));
        self.unlist(id);
        self.results.count = self.results.count.saturating_sub(1);
        self.results.bytes = self.results.bytes.saturating_sub(receipt.result.len);
        Some(receipt)
    }

    pub(super) fn claim_result(&mut self, id: JobId, user: String, mut claim: Claim) -> Result<()> {
        let &Receipt { ref owners, result, .. } = &self.saved[&id];
        claim.rare.keep_s = owners.get(&user).and_then(|former| self.reprieve_s(&user, former));
        claim.rare.joined = owners.get(&user).map_or(Some(self.stamp), |former| former.rare.joined);
        if !owners.contains_key(&user) {
            if !claim.is_for_searches() || self.edition == Edition::First {
                self.check_storage(&user, std::iter::empty(), result.len)?;
            }
            self.allocation(&user, result);
        }
        self.results.removals.withheld.remove(&result.group.lease);
        let receipt = self.saved.get_mut(&id).expect("it was just read");
        receipt.withdrawn.remove(&user);
        let claim = match receipt.former.remove(&user) {
            Some(former) => claim.after(Some(&former)),
            None => claim.after_saved(receipt.owners.get(&user)),
        };
        receipt.owners.insert(user, claim.in_edition(self.edition));
        receipt.touched = self.stamp;
        Ok(())
    }

    /// The operator removes it for all its owners. What is gone already is no error, so that a
    /// request can be repeated.
    pub(super) fn remove(
        &mut self,
        user: &str,
        id: JobId,
        saved_by: Option<f64>,
        searched: Option<Blob>,
    ) -> Result<()> {
        if self.page_for(id) != searched {
            return Err(Error::unavailable("the archive changed while the result was removed"));
        }
        self.check_finished(user, id, saved_by)?;
        self.release_withheld(|_, job, owner, _| job == id && (user == ADMIN || owner == user));
        let is_meant = |receipt: &&Receipt| {
            self.was_saved_by(receipt, saved_by) && self.may_see(user, &receipt.owners)
        };
        let Some(receipt) = self.saved.get(&id).filter(is_meant) else {
            self.remove_stopped_search(user, id);
            self.disclaim(user, id, saved_by);
            return Ok(());
        };
        if user != ADMIN && !receipt.owners.contains_key(user) {
            return Err(Error::Rejected(format!(
                "only its owners can remove the result of job {id}"
            )));
        }
        self.release(id, |_, owner, _| user == ADMIN || owner == user);
        self.release_gradients_of(user, id);
        Ok(())
    }

    pub(super) fn recall(&mut self, page: Blob, receipts: Page) {
        for (id, receipt) in receipts {
            if self.page_for(id) == Some(page) {
                self.results.by_identity.entry(receipt.identity).or_insert(id);
                self.saved.insert(id, Receipt { touched: self.stamp, ..receipt });
                self.release_lapsed(id);
            }
        }
    }

    /// What has changed since it was written to the new page stays in the ledger.
    pub(super) fn file(
        &mut self,
        number: u8,
        (old, new): (Option<Blob>, Blob),
        filed: &[(JobId, Stamp)],
    ) -> Result<()> {
        let is_pinned = self.pinned(Upload { hash: new.hash, len: new.len }) == Some(new);
        if !is_pinned || self.results.pages.get(&number) != old.as_ref() {
            return Err(Error::Rejected("the archive has changed".into()));
        }
        for page in old.iter().chain([&new]) {
            // Readers of the old page get time to finish.
            self.pins.entry(page.hash).and_modify(|pin| (pin.used, pin.loose) = (self.stamp, None));
        }
        self.results.pages.insert(number, new);
        for &(id, stamp) in filed {
            if self.saved.get(&id).is_some_and(|receipt| receipt.touched == stamp) {
                self.unlist(id);
            } else if self.results.erased.get(&id) == Some(&stamp) {
                self.results.erased.remove(&id);
            }
        }
        Ok(())
    }

    pub(super) fn age_results(&mut self, lived: Duration) {
        self.results.lived += lived.min(EXPIRY_INTERVAL);
        for claim in self.saved.values_mut().flat_map(|receipt| receipt.owners.values_mut()) {
            claim.kept_from.get_or_insert(self.results.lived);
        }
        self.prune_results();
        let Results { buried, lived, .. } = &mut self.results;
        if let Some(surplus @ 1..) = buried.len().checked_sub(OLD_BURIALS_KEPT) {
            let mut ages = Vec::from_iter(buried.iter().map(|(&lease, &(_, when))| (when, lease)));
            let (oldest, ..) = ages.select_nth_unstable(surplus);
            for (_, lease) in oldest.iter().filter(|(when, _)| *lived - *when >= BURIALS_KEPT) {
                buried.remove(lease);
            }
        }
    }

    pub(super) fn prune_results(&mut self) {
        if self.may_have_lapsed() {
            let all: Vec<_> = self.saved.keys().copied().collect();
            all.into_iter().for_each(|id| self.release_lapsed(id));
        }
    }

    fn allocation(&mut self, user: &str, result: Blob) {
        let account = self.account(user);
        account.results += 1;
        account.result_bytes += result.len;
    }

    fn refund(&mut self, user: &str, result: Blob) {
        let account = self.account(user);
        // A merger cannot count the receipts on a page that was lost at the time.
        account.results = account.results.saturating_sub(1);
        account.result_bytes = account.result_bytes.saturating_sub(result.len);
    }

    /// The one way in which a result goes: with its last claim.
    pub(super) fn release(&mut self, id: JobId, goes: impl Fn(&Self, &str, &Claim) -> bool) {
        let Some(receipt) = self.saved.get(&id) else { return };
        let leaving = receipt.owners.iter().filter(|(user, claim)| goes(self, user, claim));
        let (leaving, result) = (Vec::from_iter(leaving.map(|(u, _)| u.clone())), receipt.result);
        for user in leaving {
            self.refund(&user, result);
            let receipt = self.saved.get_mut(&id).expect("it has had an owner until now");
            receipt.owners.remove(&user);
            receipt.touched = self.stamp;
        }
        if self.saved[&id].owners.is_empty() {
            let Receipt { mut former, ranks, .. } = self.unsave(id).expect("it was just read");
            former.extend(self.results.left.remove(&id).into_iter().flat_map(|it| it.former));
            if !former.is_empty() && self.results.left.len() < LEFT_KEPT {
                self.results.left.insert(id, Left { former, ranks, removed: self.stamp });
            }
            self.results.erased.insert(id, self.stamp);
            self.note_removed(id);
            self.bury(result.group.lease);
        }
    }

    fn unlist(&mut self, id: JobId) {
        let identity = self.saved.remove(&id).expect("it is listed").identity;
        if self.results.by_identity.get(&identity) == Some(&id) {
            self.results.by_identity.remove(&identity);
        }
    }
}
