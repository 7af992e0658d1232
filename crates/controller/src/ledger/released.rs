//! The rules of earlier releases that today's have replaced. Controllers apply different parts of an
//! old log again, and must all come to the ledger that the release had.

use super::history::Subject;
use super::rights::{Limit, Newer};
use super::{Claim, Edition, Ledger, Rights, Stamp};
use ebbtide_protocol::{Allowance, Asker, JobId};
use std::collections::BTreeSet;

impl Claim {
    /// Forgets the searches that a command's edition did not note.
    pub(super) fn in_edition(mut self, edition: Edition) -> Self {
        if edition < Edition::Third {
            self.rare.searches.clear();
        }
        self
    }
}

impl Ledger {
    /// The one calibration that a job went with: a finished one that had used it, or else the asker.
    pub(super) fn released_search_for(&self, user: &str, id: JobId, asker: Asker) -> JobId {
        let earlier = self.saved.get(&id).and_then(|it| it.owners.get(user)?.released_search);
        let finished =
            earlier.filter(|it| self.saved.contains_key(it) && self.edition != Edition::First);
        finished.unwrap_or(asker.job)
    }

    /// Tells, for an owner's claim that names only this calibration, another that may have asked for
    /// it. Such claims outlast the upgrade, and 0.4.0 would have kept them for that one.
    pub(super) fn released_heirs_of(
        &self,
        search: JobId,
    ) -> impl Fn(&str, &Claim, Stamp) -> Option<JobId> {
        let unsaved = self.jobs.iter().filter(|(_, job)| job.is_search()).map(|(&id, job)| {
            (id, &job.owners, job.submitted..=if job.is_live() { Stamp::MAX } else { job.changed })
        });
        let saved = self.saved.iter().filter(|(_, receipt)| receipt.is_of_search());
        let saved = saved.map(|(&id, it)| (id, &it.owners, it.submitted..=it.ended));
        let others = saved.chain(unsaved).filter(|it| it.0 != search);
        let others = Vec::from_iter(others.filter(|_| self.edition != Edition::First));
        move |owner, claim, touched| {
            let heir = others.iter().find(|(_, owners, span)| {
                let Some(other @ Claim { series, .. }) = owners.get(owner) else { return false };
                // A release's restore kept the times of only one cluster, so they rule nothing out.
                // All that it left on a gradient which both had is that the receipt was touched.
                if self.edition >= Edition::Fourth && other.is_restored() && touched > claim.asked {
                    return claim.all_series().any(|it| Some(it) == series.as_ref())
                        || *series == claim.series;
                }
                // Only the first and the last asking are known, so any between them may have been.
                let first = series.as_deref().and_then(|series| claim.entry_into(series));
                let first = first.or((*series == claim.series).then_some(claim.asked));
                first.is_some_and(|first| first <= *span.end() && *span.start() <= claim.asked)
            });
            heir.map(|it| it.0)
        }
    }

    /// Of two backups that it could not order, 0.4.0 lifted a retention that only one had. Tells
    /// whether that is the case.
    pub(super) fn lift_released_retention(
        &mut self,
        user: &Option<String>,
        ours: &Rights,
        theirs: &Rights,
    ) -> bool {
        let is_lone = ours.allowance(user).keep_s.xor(theirs.allowance(user).keep_s).is_some();
        if is_lone {
            let endless = Allowance { keep_s: Some(u64::MAX), ..Allowance::default() };
            self.take_limit(user, Limit::Retention, endless, Newer::Theirs);
            self.note_change(self.now(), Some(Subject::Limit(user.clone(), Limit::Retention)));
        }
        is_lone
    }

    /// A restore up to 0.3.0. Sets the limits and shares that nobody has changed in this ledger.
    pub(super) fn restore_undated_rights(&mut self, rights: Rights) {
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
            self.restore_series(&user, theirs);
        }
        self.restore_revocations(&rights.revoked);
        self.results.rules_stamp = self.stamp;
    }
}
