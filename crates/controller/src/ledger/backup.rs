//! What a backup keeps of a ledger, and how any ledger takes that back.
//!
//! Stamps and groups mean nothing to another ledger. So a backup has dates in place of stamps, and a
//! result that comes back is given a new group. A restore takes no result away.

use super::accounts::Account;
use super::history::Subject;
use super::{Job, Ledger, Moment, Page, RESULT_SERIAL, Receipt, Stamp};
use crate::telemetry::seconds;
use ebbtide_protocol::{Allowance, Error, JobId, Result, Upload};
use ebbtide_store::{Blob, Group, Hash};
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};

/// Lists a backup.
#[derive(Debug, Serialize, Deserialize)]
pub struct Catalogue {
    /// When it began, in seconds since 1970.
    pub date_s: u64,
    /// The last change of its ledger.
    pub moment: Moment,
    /// Tells its cluster's keys from another's.
    pub keys: Hash,
    pub rights: Rights,
    pub receipts: Page,
    /// What the cluster had lost.
    pub losses: Vec<String>,
}

/// Limits, shares and revocations.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Rights {
    allowance: Allowance,
    listed: Option<u64>,
    accounts: BTreeMap<String, Account>,
    pub revoked: BTreeMap<String, u64>,
}

impl Receipt {
    pub fn with_result(self, result: Blob) -> Self {
        Self { result, ..self }
    }

    fn restamp(&mut self, new: impl Fn(Stamp) -> Stamp) {
        for stamp in [&mut self.submitted, &mut self.started, &mut self.ended] {
            *stamp = new(*stamp);
        }
        let new_s = |time: f64| seconds(0, new((1e6 * time).round() as Stamp));
        for attempt in &mut self.attempts {
            (attempt.began, attempt.ended) = (new_s(attempt.began), attempt.ended.map(new_s));
        }
        let claims = self.owners.values_mut().chain(self.former.values_mut());
        claims.for_each(|claim| claim.restamp(&new));
    }
}

impl Ledger {
    pub fn rights(&self) -> Rights {
        let mut accounts = self.accounts.clone();
        for conclusion in accounts.values_mut().flat_map(|it| it.conclusions.values_mut()) {
            conclusion.at = self.calendar.date(conclusion.at);
        }
        let revoked = self.notices.revoked.clone();
        Rights { allowance: self.allowance, listed: self.results.listed, accounts, revoked }
    }

    /// Its receipts as a backup keeps them, with those that still stand of the ones on its pages.
    pub fn receipts(&self, mut filed: Page) -> Page {
        filed.retain(|&job, _| self.page_for(job).is_some());
        let mut all = filed;
        all.extend(self.saved.clone());
        all.retain(|_, receipt| {
            receipt.owners.retain(|user, claim| !self.has_lapsed(user, claim));
            receipt.dates = Some(self.dates_of(receipt));
            receipt.restamp(|stamp| self.calendar.date(stamp));
            !receipt.owners.is_empty()
        });
        all
    }

    /// Sets the limits and shares that nobody has changed in this ledger.
    pub(super) fn restore_rights(&mut self, rights: Rights) {
        let is_open = |ledger: &Self, subject| ledger.moment_of(&subject).stamp == 0;
        if is_open(self, Subject::Allowance(None)) {
            self.allowance = rights.allowance;
        }
        if is_open(self, Subject::Listed) {
            self.results.listed = rights.listed;
        }
        for (user, theirs) in rights.accounts {
            if is_open(self, Subject::Allowance(Some(user.clone()))) {
                self.account(&user).allowance = theirs.allowance;
            }
            let guests = self.account(&user).guests.keys().chain(theirs.guests.keys());
            for guest in BTreeSet::from_iter(guests.cloned()) {
                if is_open(self, Subject::Guest(user.clone(), guest.clone())) {
                    let guests = &mut self.account(&user).guests;
                    match theirs.guests.get(&guest) {
                        Some(&access) => guests.insert(guest, access),
                        None => guests.remove(&guest),
                    };
                }
            }
            for (series, mut course) in theirs.courses {
                course.changed = course.changed.min(self.stamp);
                self.account(&user).courses.entry(series).or_insert(course);
            }
            for (series, mut conclusion) in theirs.conclusions {
                conclusion.at = self.stamp_at(conclusion.at);
                self.account(&user).conclusions.entry(series).or_insert(conclusion);
            }
        }
        rights.revoked.into_iter().for_each(|(user, until)| self.recall_revocation(user, until));
        self.results.rules_stamp = self.stamp;
    }

    /// Where the bytes of a result that is on its way back are to be stored.
    pub fn awaited(&self, job: JobId) -> Option<Blob> {
        self.results.awaited.get(&job).copied()
    }

    /// A restore that is repeated goes on in the same group.
    pub(super) fn await_result(&mut self, job: JobId, Upload { hash, len }: Upload) {
        if self.awaited(job).is_none_or(|blob| (blob.hash, blob.len) != (hash, len)) {
            let group = Group { lease: self.stamp, serial: RESULT_SERIAL };
            let old = self.results.awaited.insert(job, Blob { group, hash, len, home: None });
            old.inspect(|old| self.bury(old.group.lease));
        }
    }

    /// Lists a result whose bytes are stored. If the job is known, it keeps its owners too.
    pub(super) fn restore(
        &mut self,
        id: JobId,
        mut receipt: Receipt,
        searched: Option<Blob>,
    ) -> Result<()> {
        let (result, now) = (receipt.result, Moment { era: self.history.era, stamp: self.stamp });
        if self.page_for(id).is_some_and(|page| searched != Some(page)) {
            return Err(Error::unavailable("the archive changed while a result was restored"));
        } else if self.awaited(id) == Some(result) {
            self.results.awaited.remove(&id);
        } else if self.result_of(id) != Some(result) {
            return Err(Error::Lost(format!("job {id} was removed while it was restored")));
        }
        receipt.restamp(|date| self.stamp_at(date));
        let waiting = self.jobs.remove(&id).filter(Job::is_live).map(|job| job.owners);
        let waiting = waiting.into_iter().flatten().filter(|(_, claim)| !claim.is_withdrawn);
        receipt.owners.extend(waiting.map(|(user, claim)| (user, claim.fulfilled(now.stamp))));
        receipt.owners.values_mut().for_each(|claim| claim.restore(now));
        if let Some(mut own) = self.unsave(id) {
            if own.result != result {
                self.bury(own.result.group.lease);
            }
            receipt.owners.append(&mut own.owners);
            receipt = Receipt { result, owners: receipt.owners, ..own };
        }
        receipt.former.retain(|user, _| !receipt.owners.contains_key(user));
        receipt.withdrawn.retain(|user| !receipt.owners.contains_key(user));
        self.save(id, Receipt { touched: now.stamp, ..receipt });
        Ok(())
    }

    fn stamp_at(&self, date: u64) -> Stamp {
        self.calendar.stamp(date).min(self.stamp)
    }
}
