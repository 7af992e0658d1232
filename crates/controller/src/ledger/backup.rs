//! What a backup keeps of a ledger, and how any ledger takes that back.
//!
//! Stamps and groups mean nothing to another ledger. So a backup has dates in place of stamps, and a
//! result that comes back is given a new group. A restore takes no result away.

use super::{Claim, Edition, Ledger, Moment, Owners, Page, RESULT_SERIAL, Receipt, Rights, Stamp};
use crate::telemetry::seconds;
use ebbtide_protocol::{Error, JobId, Result, Upload};
use ebbtide_store::{Blob, Group, Hash};
use serde::{Deserialize, Serialize};
use std::collections::BTreeSet;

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

impl Catalogue {
    /// Names its list of results.
    pub fn listing(&self) -> Hash {
        let Moment { era, stamp } = self.moment;
        ebbtide_protocol::stored::name_of(&(era, stamp, Vec::from_iter(self.receipts.keys())))
    }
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
    /// Leaves out the results and the moments that came after this one. A backup that named those
    /// would be a stranger to a ledger which is recovered from the store.
    pub fn as_of(mut self, moment: Moment) -> Self {
        if moment.stamp < self.last_change().stamp {
            self.saved.retain(|_, it| it.ended.max(it.result.group.lease) <= moment.stamp);
            self.history.eras.retain(|_, end| *end <= moment.stamp);
            let end = self.history.eras.entry(moment.era).or_default();
            (*end, self.history.changed) = (moment.stamp.max(*end), moment);
        }
        self
    }

    /// Tells of each of a backup's jobs whether this ledger has had its result. If it has, and now
    /// lacks it, then that has been removed.
    pub fn has_had(&self, backup: &Catalogue) -> impl Fn(JobId) -> bool + use<'_> {
        let (knows, omitted) =
            (self.knows(backup.moment), self.history.restored.get(&backup.listing()));
        move |job| knows || omitted.is_some_and(|omitted| !omitted.contains(&job))
    }

    pub(super) fn note_restored(&mut self, listing: Hash, omitted: BTreeSet<JobId>) {
        let known = self.history.restored.entry(listing);
        known.and_modify(|known| known.retain(|job| omitted.contains(job))).or_insert(omitted);
    }

    /// The age of a result that comes back counts from then, for the owners that it has kept too.
    pub(super) fn mend(&mut self, job: JobId) {
        let Some(mut receipt) = self.saved.get(&job).cloned() else { return };
        for (user, claim) in &mut receipt.owners {
            claim.rare.keep_s = self.reprieve_s(user, claim);
            claim.restore(self.now());
        }
        self.saved.insert(job, Receipt { touched: self.stamp, ..receipt });
    }

    /// Its receipts as a backup keeps them, with those that still stand of the ones on its pages.
    pub fn receipts(&self, mut filed: Page) -> Page {
        filed.retain(|&job, _| self.page_for(job).is_some());
        let mut all = filed;
        all.extend(self.saved.clone());
        all.retain(|_, receipt| {
            receipt.owners.retain(|user, claim| !self.has_lapsed(user, claim));
            for (user, claim) in &mut receipt.owners {
                claim.rare.keep_s = self.reprieve_s(user, claim);
            }
            receipt.dates = Some(self.dates_of(receipt));
            receipt.restamp(|stamp| self.calendar.date(stamp));
            !receipt.owners.is_empty()
        });
        all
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
        let (result, now) = (receipt.result, self.now());
        if self.page_for(id).is_some_and(|page| searched != Some(page)) {
            return Err(Error::unavailable("the archive changed while a result was restored"));
        } else if self.awaited(id) == Some(result) {
            self.results.awaited.remove(&id);
        } else if self.result_of(id) != Some(result) {
            return Err(Error::Lost(format!("job {id} was removed while it was restored")));
        }
        receipt.restamp(|date| self.stamp_at(date));
        if let Some(mut job) = self.jobs.remove(&id) {
            job.end_failed_claims(|_| true);
            for (user, claim) in job.owners {
                match claim.is_withdrawn {
                    true => _ = receipt.former.insert(user, claim),
                    false => self.add_own(&mut receipt.owners, user, claim.fulfilled(now.stamp)),
                }
            }
        }
        receipt.owners.values_mut().for_each(|claim| claim.restore(now));
        if let Some(own) = self.unsave(id) {
            if own.result != result {
                self.bury(own.result.group.lease);
            }
            for (user, claim) in own.owners {
                self.add_own(&mut receipt.owners, user, claim);
            }
            receipt = Receipt { result, owners: receipt.owners, ..own };
        }
        receipt.former.retain(|user, _| !receipt.owners.contains_key(user));
        receipt.withdrawn.retain(|user| !receipt.owners.contains_key(user));
        self.save(id, Receipt { touched: now.stamp, ..receipt });
        Ok(())
    }

    /// Puts one of this ledger's claims among a backup's.
    fn add_own(&self, owners: &mut Owners, user: String, mut claim: Claim) {
        if let Some(restored) = owners.get(&user).filter(|_| self.edition != Edition::First) {
            let askers = BTreeSet::from_iter(claim.searches());
            claim.absorb(restored);
            claim = claim.in_edition(self.edition);
            let has_gained = restored.rare.keep_s > Some(self.keep_s(&user, &claim))
                || askers != claim.searches().collect();
            // With a new moment, no earlier `limit` or removal holds against what it has gained.
            if has_gained && self.edition >= Edition::Third {
                claim.rare.keep_s = restored.rare.keep_s.max(self.reprieve_s(&user, &claim));
                claim.restore(self.now());
            }
        }
        owners.insert(user, claim);
    }

    pub(super) fn stamp_at(&self, date: u64) -> Stamp {
        self.calendar.stamp(date).min(self.stamp)
    }
}
