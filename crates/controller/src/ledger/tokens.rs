//! Revoking tokens, and holding users' commands to that. The order of the log decides whether a
//! command came before a revocation, however long it was on its way.

use super::{Applied, Claim, Command, Ledger, Stamp};
use ebbtide_protocol::Result;
use ebbtide_protocol::credentials::{Bearer, PAST_ALL_DATES};

impl Ledger {
    pub fn check_token(&self, bearer: &Bearer) -> Result<()> {
        bearer.check(self.notices.revoked.get(&bearer.user).copied())
    }

    /// Applies a command that has come from outside.
    pub fn apply_for(&mut self, by: &Bearer, proposed: Stamp, command: Command) -> Result<Applied> {
        self.check_token(by)?;
        if let Command::Submit { user, spec, .. } = &command {
            self.make_room_for(user, spec)?;
            let earlier = self.jobs.get(&self.id_for(user, spec));
            let bytes = earlier.map_or(0, |job| job.spec.planned_bytes).max(spec.result_bytes());
            self.make_way(user, &Vec::from_iter(spec.uploads()), bytes);
            self.end_other_claims(user, spec);
        }
        let applied = self.apply(proposed, command)?;
        if let Applied::Submitted(id) = applied
            && let Some(claim) = self.jobs.get_mut(&id).and_then(|j| j.owners.get_mut(by.account()))
        {
            claim.token = by.granted;
        }
        Ok(applied)
    }

    /// A grant takes the number after its user's revocation, so any rise voids all grants so far.
    /// The date keeps it rising even for a cluster that has lost its revocations, or that has been
    /// put back from a backup, as its stamps have.
    pub(super) fn void(&mut self, user: String) {
        let least = PAST_ALL_DATES.saturating_add(self.calendar.date(self.stamp).max(self.stamp));
        let until = self.notices.revoked.entry(user).or_default();
        (*until, self.members_stamp) = (least.max(until.saturating_add(1)), self.stamp);
    }

    /// Takes a revocation back from a node, which a ledger before this one had made. Whatever jobs
    /// the void tokens have brought in meanwhile are cancelled.
    pub(super) fn recall_revocation(&mut self, user: String, until: u64) {
        let old = self.notices.revoked.entry(user.clone()).or_default();
        let (is_news, now) = (until > *old, self.stamp);
        (*old, self.members_stamp) = (until.max(*old), now);
        let account = Bearer { user, granted: Some(until) };
        // A backup also brings back jobs from before the revocation, and those stay.
        let is_later = |claim: &Claim| {
            claim.era == self.history.era
                || self.calendar.date(claim.asked) > until % PAST_ALL_DATES
        };
        for job in self.jobs.values_mut().filter(|job| is_news && job.is_live()) {
            job.withdraw(now, |owner, claim| {
                let is_void = claim.token.is_some_and(|token| token <= until);
                owner == account.account() && is_void && is_later(claim)
            });
        }
    }
}
