//! Removals that concern more than this ledger's own receipts.
//!
//! A removal that comes by a merger may be one that an old disk had missed, or one that a return to
//! a copy was meant to undo. The disks are the same in both stories, so the result is only *withheld*:
//! it is not served, and its bytes stay until somebody says which is meant.
//!
//! A removal that finds nothing may concern a result that an old disk has forgotten. So it is kept as
//! a *disclaimer*, which holds against what a merger brings.

use super::results::is_by;
use super::{Claim, Edition, Job, Ledger, Moment, Owners, Receipt, Stamp};
use ebbtide_protocol::credentials::ADMIN;
use ebbtide_protocol::timeouts::BURIALS_KEPT;
use ebbtide_protocol::{Error, JobId, Result};
use ebbtide_store::Blob;
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::time::Duration;

/// Of one user, who must not be able to make the ledger grow without end.
const DISCLAIMERS_KEPT: usize = 10_000;
/// The retention of a withheld claim that has no time left.
const LAPSED: Option<u64> = Some(0);

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Removals {
    /// When each job's result went, by stamp and by the time that retention counts.
    pub(super) recent: BTreeMap<JobId, (Stamp, Duration)>,
    /// By their groups' leases.
    pub(super) withheld: BTreeMap<Stamp, Withheld>,
    /// By user.
    disclaimers: BTreeMap<String, BTreeMap<JobId, Disclaimer>>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Withheld {
    job: JobId,
    /// Each claim has the retention of the ledger that had it.
    receipt: Receipt,
    /// Whether a receipt still names it, whose claims have lapsed. That one's end buries it.
    pub(super) is_listed: bool,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
struct Disclaimer {
    moment: Moment,
    saved_by: Option<f64>,
}

impl Ledger {
    /// Whether a copy that a node still has must not be served.
    pub fn has_removed(&self, job: JobId, result: Blob) -> bool {
        let lease = result.group.lease;
        self.knows_as_removed(job)
            || self.results.buried.contains_key(&lease)
            || (self.results.removals.withheld.contains_key(&lease)
                && self.standing_claims(job).is_empty())
    }

    pub fn removed_at(&self, job: JobId) -> Option<Stamp> {
        self.results.removals.recent.get(&job).map(|&(when, _)| when)
    }

    pub fn knows_as_removed(&self, job: JobId) -> bool {
        self.results.erased.contains_key(&job) || self.results.removals.recent.contains_key(&job)
    }

    /// Whether a removal by this user would find no result, now or in a moment.
    pub fn has_none_for(&self, user: &str, job: JobId) -> bool {
        let is_seen = self.saved.get(&job).is_some_and(|it| self.may_see(user, &it.owners));
        !is_seen && !self.jobs.contains_key(&job) && self.page_for(job).is_none()
    }

    pub fn removed_since(&self, since: Stamp) -> Vec<JobId> {
        let all = self.results.removals.recent.iter();
        all.filter(|(_, (when, _))| *when > since).map(|(&job, _)| job).collect()
    }

    pub(super) fn note_removed(&mut self, job: JobId) {
        if self.edition != Edition::First {
            self.results.removals.recent.insert(job, (self.stamp, self.results.lived));
        }
    }

    pub(super) fn discard(
        &mut self,
        job: JobId,
        lease: Stamp,
        searched: Option<Blob>,
    ) -> Result<()> {
        if self.page_for(job).is_some_and(|page| searched != Some(page)) {
            return Err(Error::unavailable("the archive changed while the result was removed"));
        }
        if !self.saved.contains_key(&job) && !self.jobs.contains_key(&job) {
            // A page that is lost may come back.
            self.results.erased.insert(job, self.stamp);
            self.note_removed(job);
            self.bury_unlisted(job, lease);
        }
        Ok(())
    }

    pub(super) fn bury_unlisted(&mut self, job: JobId, lease: Stamp) {
        // A result has its label before it has its receipt.
        let is_coming = self.awaited(job).is_some_and(|it| it.group.lease == lease)
            || self.epochs().any(|epoch| epoch.id == lease);
        if self.results.removals.recent.contains_key(&job) && !is_coming {
            self.bury(lease);
        }
    }

    /// An unfinished job may be the second run of one that was called saved, and would bring its result back.
    pub(super) fn check_finished(
        &self,
        user: &str,
        id: JobId,
        saved_by: Option<f64>,
    ) -> Result<()> {
        let is_meant = |job: &Job| {
            self.may_bring_back(job, saved_by)
                && job.claimants().any(|it| user == ADMIN || it == user)
        };
        if self.jobs.get(&id).is_some_and(is_meant)
            && self.withheld_from(user, id).is_none()
            && self.edition != Edition::First
        {
            return Err(Error::deferred(format_args!("job {id} has no result to remove yet")));
        }
        Ok(())
    }

    fn may_bring_back(&self, job: &Job, saved_by: Option<f64>) -> bool {
        job.is_live() && is_by(self.calendar.date(job.submitted), saved_by)
    }

    /// For a user's removal of a result that this ledger does not list as theirs.
    pub(super) fn disclaim(&mut self, user: &str, job: JobId, saved_by: Option<f64>) {
        if self.edition == Edition::First {
            return;
        }
        if user == ADMIN && saved_by.is_none() && !self.jobs.contains_key(&job) {
            self.note_removed(job);
        }
        let disclaimer = Disclaimer { moment: self.now(), saved_by };
        let own = self.results.removals.disclaimers.entry(user.into()).or_default();
        own.insert(job, disclaimer);
        if own.len() > DISCLAIMERS_KEPT {
            let oldest = own.values().map(|it| it.moment.stamp).min();
            own.retain(|_, it| Some(it.moment.stamp) != oldest);
        }
    }

    /// Whether it has given up an owner's claim on a result of the `holder`, unknown to that ledger.
    pub(super) fn disclaims(&self, owner: &str, job: JobId, holder: &Self, of: &Receipt) -> bool {
        self.disclaimers_beyond(holder, owner, job).any(|it| holder.was_saved_by(of, it.saved_by))
            || self.has_removed_the_same(owner, job, holder, of)
    }

    fn disclaimers_beyond(
        &self,
        other: &Self,
        owner: &str,
        job: JobId,
    ) -> impl Iterator<Item = Disclaimer> {
        let all = &self.results.removals.disclaimers;
        let found = [owner, ADMIN].map(|user| all.get(user)?.get(&job).copied());
        found.into_iter().flatten().filter(|it| !other.knows(it.moment))
    }

    /// For a merger: marks the claims on the `holder`'s unfinished jobs that the `other` has given up.
    pub(super) fn mark_disclaimed(&mut self, holder: &Self, other: &Self) {
        for (&id, job) in &mut self.jobs {
            let Some(held) = holder.jobs.get(&id) else { continue };
            for (owner, claim) in job.owners.iter_mut().filter(|(_, it)| !other.knows(it.moment()))
            {
                let mut found = other.disclaimers_beyond(holder, owner, id);
                claim.rare.is_disclaimed |=
                    found.any(|it| holder.may_bring_back(held, it.saved_by));
            }
        }
    }

    /// For a job that has just been saved.
    pub(super) fn withhold_disclaimed(&mut self, job: JobId) {
        if self.saved[&job].owners.values().any(|claim| claim.rare.is_disclaimed) {
            let mut receipt = self.saved[&job].clone();
            receipt.owners.retain(|_, claim| std::mem::take(&mut claim.rare.is_disclaimed));
            self.withhold(job, receipt, &self.clone(), true);
            self.release(job, |_, _, claim| claim.rare.is_disclaimed);
        }
    }

    /// Whether both ledgers finished one job after they had parted, and this one then removed it.
    fn has_removed_the_same(&self, owner: &str, job: JobId, holder: &Self, of: &Receipt) -> bool {
        self.removed_at(job).is_some_and(|removed| {
            let shared =
                self.history.eras.keys().map(|&era| self.end_of(era).min(holder.end_of(era)));
            let parted = shared.max().unwrap_or(0);
            (of.submitted..of.ended.min(removed)).contains(&parted)
                && of.owners.get(owner).is_some_and(|claim| claim.moment().stamp <= of.ended)
        })
    }

    /// For a merger. What this ledger has buried may be gone already.
    pub(super) fn add_removals(&mut self, other: &Self) {
        let (own, other) = (&mut self.results.removals, &other.results.removals);
        own.recent.extend(&other.recent);
        for (&lease, withheld) in &other.withheld {
            if !self.results.buried.contains_key(&lease) {
                own.withheld.entry(lease).or_insert_with(|| withheld.clone());
            }
        }
        for (user, disclaimers) in &other.disclaimers {
            own.disclaimers.entry(user.clone()).or_default().extend(disclaimers);
        }
    }

    /// Keeps the bytes of a result that the `former` ledger had, and that a merger has taken from it.
    pub(super) fn withhold(
        &mut self,
        job: JobId,
        mut receipt: Receipt,
        former: &Self,
        is_listed: bool,
    ) {
        receipt.dates = Some(former.dates_of(&receipt));
        for (user, claim) in &mut receipt.owners {
            (claim.rare.keep_s, claim.kept_from) =
                (Some(former.keep_s(user, claim)), Some(self.results.lived));
        }
        self.note_withheld(job, receipt, is_listed);
    }

    /// Keeps the bytes of a listed result for claims that have lapsed, until all machines are heard.
    pub(super) fn withhold_lapsed(&mut self, job: JobId, mut receipt: Receipt) {
        for claim in receipt.owners.values_mut() {
            claim.rare.keep_s = LAPSED;
        }
        self.note_withheld(job, receipt, true);
    }

    /// For a merger: those claims get the longer retention, if the two ledgers disagree.
    pub(super) fn reprieve_withheld(&mut self, sides: [&Self; 2]) {
        let withheld = self.results.removals.withheld.values_mut();
        for (user, claim) in withheld.flat_map(|it| &mut it.receipt.owners) {
            let [ours, theirs] = sides.map(|side| side.retention_s(user));
            if claim.rare.keep_s == LAPSED && ours != theirs {
                claim.rare.keep_s = Some(ours.max(theirs));
            }
        }
    }

    fn note_withheld(&mut self, job: JobId, mut receipt: Receipt, is_listed: bool) {
        let lease = receipt.result.group.lease;
        self.results.buried.remove(&lease);
        let earlier = self.results.removals.withheld.remove(&lease).map(|it| it.receipt.owners);
        for (user, claim) in earlier.filter(|_| self.edition >= Edition::Fourth).unwrap_or_default()
        {
            receipt.owners.entry(user).or_insert(claim);
        }
        self.results.removals.withheld.insert(lease, Withheld { job, receipt, is_listed });
    }

    /// The lease of the job's result, if that is withheld from this owner or the operator.
    pub fn withheld_from(&self, user: &str, job: JobId) -> Option<Stamp> {
        let is_theirs = |it: &Withheld| user == ADMIN || it.receipt.owners.contains_key(user);
        let mut all = self.results.removals.withheld.iter();
        all.find(|(_, it)| it.job == job && is_theirs(it)).map(|(&lease, _)| lease)
    }

    /// A withheld result goes as any other does: with its last claim.
    pub(super) fn release_withheld(&mut self, goes: impl Fn(&Self, JobId, &str, &Claim) -> bool) {
        for (lease, mut it) in std::mem::take(&mut self.results.removals.withheld) {
            it.receipt.owners.retain(|owner, claim| !goes(self, it.job, owner, claim));
            if !it.receipt.owners.is_empty() {
                self.results.removals.withheld.insert(lease, it);
            } else if !it.is_listed {
                self.bury(lease);
            }
        }
    }

    /// Gives a withheld result back to all who had it. Its age counts from now.
    pub(super) fn reinstate(&mut self, user: &str, job: JobId) -> Result<()> {
        let refusal = |why| Error::Rejected(format!("job {job} {why}"));
        let lease = self.withheld_from(user, job);
        let lease = lease.ok_or_else(|| refusal("is not withheld, and a removal is for good"))?;
        let is_replaced = self.result_of(job).is_some_and(|it| it.group.lease != lease);
        if is_replaced || self.jobs.get(&job).is_some_and(|job| job.is_live()) {
            return Err(refusal("has been submitted again"));
        }
        self.jobs.remove(&job);
        let Withheld { mut receipt, .. } =
            self.results.removals.withheld.remove(&lease).expect("it was just found");
        receipt.owners.values_mut().for_each(|claim| claim.restore(self.now()));
        receipt.owners.append(&mut self.standing_claims(job));
        self.unsave(job);
        self.save(job, Receipt { touched: self.stamp, ..receipt });
        Ok(())
    }

    fn standing_claims(&self, job: JobId) -> Owners {
        let mut owners = self.saved.get(&job).map(|it| it.owners.clone()).unwrap_or_default();
        owners.retain(|user, claim| !self.has_lapsed(user, claim));
        owners
    }

    /// Disclaimers from `before` go, unless a machine is away that may know what they concern.
    pub(super) fn expire_removals(&mut self, before: Stamp) {
        let lived = self.results.lived;
        self.release_withheld(|ledger, job, owner, claim| {
            let age = lived.saturating_sub(claim.kept_from.unwrap_or(lived));
            (Some(age.as_secs()) >= claim.rare.keep_s && ledger.unheard.is_empty())
                || ledger.standing_claims(job).contains_key(owner)
        });
        let are_all_up = self.up().count() == self.members.len();
        let Removals { recent, disclaimers, .. } = &mut self.results.removals;
        recent.retain(|_, (_, when)| lived.saturating_sub(*when) < BURIALS_KEPT);
        disclaimers.retain(|_, own| {
            own.retain(|_, it| it.moment.stamp > before || !are_all_up);
            !own.is_empty()
        });
    }
}
