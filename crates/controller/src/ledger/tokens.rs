//! Revoking tokens, and holding users' commands to that. The order of the log decides whether a
//! command came before a revocation, however long it was on its way.

use super::{Applied, Claim, Command, Edition, Ledger, Stamp};
use ebbtide_protocol::Result;
use ebbtide_protocol::tokens::{Bearer, PAST_ALL_DATES, Revoked};

impl Ledger {
    pub fn check_token(&self, bearer: &Bearer) -> Result<()> {
        self.notices.revoked.check(bearer)
    }

    /// Applies a command that has come from outside.
    pub fn apply_for(&mut self, by: &Bearer, proposed: Stamp, command: Command) -> Result<Applied> {
        self.check_token(by)?;
        if let Command::Submit { user, spec, .. } = &command {
            self.make_room_for(user, spec)?;
            if !self.has_room_already(spec) {
                self.make_way(
                    user,
                    &Vec::from_iter(spec.uploads()),
                    self.bytes_to_come(user, spec),
                );
            }
            self.end_other_claims(user, spec);
        }
        let applied = self.apply(proposed, command)?;
        if let Applied::Submitted(id) = applied
            && let Some(claim) = self.jobs.get_mut(&id).and_then(|j| j.owners.get_mut(by.account()))
        {
            (claim.token, claim.grant) = (by.granted, Some(by.grant.clone().into()));
        }
        Ok(applied)
    }

    /// Voids all of a user's tokens, since none has seen this. The date in its number serves only to
    /// tell which jobs came before it.
    pub(super) fn void(&mut self, user: String) {
        let least = PAST_ALL_DATES.saturating_add(self.calendar.date(self.stamp).max(self.stamp));
        let last = self.notices.revoked.of(&user).into_values().max().unwrap_or(0);
        let name = match self.edition {
            Edition::First => user,
            _ => Revoked::name(&user, self.history.era),
        };
        self.notices.revoked.raise(name, least.max(last.saturating_add(1)));
        self.members_stamp = self.stamp;
    }

    /// Takes back an entry that a ledger before this one had made. Whatever jobs the void tokens
    /// have brought in meanwhile are cancelled.
    pub(super) fn recall_revocation(&mut self, name: String, number: u64) {
        let (revoked, now) = (&mut self.notices.revoked, self.stamp);
        let is_news = number > revoked.get(&name).unwrap_or(0);
        revoked.raise(name.clone(), number);
        self.members_stamp = now;
        let (user, era) = Revoked::user_and_era(&name);
        // A backup also brings back jobs from before the revocation, and those stay.
        let is_later = |claim: &Claim| {
            claim.era == self.history.era
                || self.calendar.date(claim.asked) > number % PAST_ALL_DATES
        };
        for job in self.jobs.values_mut().filter(|job| is_news && job.is_live()) {
            job.withdraw(now, |owner, claim| {
                let grant = *claim.grant.clone().unwrap_or_default();
                let by = Bearer { grant, ..Bearer::new(user, claim.token) };
                let is_void = match self.edition {
                    Edition::First => claim.token.is_some_and(|token| token <= number),
                    _ => revoked.voids(&by, era, number),
                };
                owner == by.account() && is_void && is_later(claim)
            });
        }
    }
}
