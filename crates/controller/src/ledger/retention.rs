//! Which claims have lapsed: by a retention, or since their owner has cleared out the old ones.
//!
//! Only the operator may shorten the life of a result. So when a restore brings a shorter retention,
//! the results that are there get a *reprieve*, until the operator sets one. So do those that later
//! restores bring.

use super::{Claim, Edition, Ledger, Page, Rights, Stamp};
use serde::{Deserialize, Serialize};
use std::time::Duration;

const CLEARINGS_KEPT: usize = 16;

/// The claims from before a restore stay for this long.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Reprieve {
    before: Stamp,
    keep_s: u64,
}

/// A user has given up the claims that had this age then.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Clearing {
    at: Stamp,
    age: Duration,
}

impl Ledger {
    /// Whether retention, or its owner's command, takes this claim.
    pub fn has_lapsed(&self, user: &str, claim: &Claim) -> bool {
        let age = claim.kept_from.map(|from| self.results.lived.saturating_sub(from));
        age.is_some_and(|age| age.as_secs() >= self.keep_s(user, claim))
            || self.is_cleared(user, claim)
    }

    pub fn may_have_lapsed(&self) -> bool {
        self.shortest_keep_s().is_some()
            || self.accounts.values().any(|it| it.cleared > 0 || !it.clearings.is_empty())
    }

    fn retention_s(&self, user: &str) -> u64 {
        self.terms(user).keep_s.unwrap_or(u64::MAX)
    }

    pub(super) fn keep_s(&self, user: &str, claim: &Claim) -> u64 {
        self.retention_s(user).max(self.reprieve_s(user, claim).unwrap_or(0))
    }

    /// What a claim must be given as its own `keep_s`, before it gets another moment.
    pub(super) fn reprieve_s(&self, user: &str, claim: &Claim) -> Option<u64> {
        let (account, since) = (self.accounts.get(user)?, claim.moment().stamp);
        let all = account.reprieves.iter().filter(|it| since < it.before).map(|it| it.keep_s);
        all.chain(claim.rare.keep_s.filter(|_| since > account.retention_set)).max()
    }

    /// Changes the limits in a way that makes no result lapse.
    pub(super) fn with_reprieves(&mut self, change: impl FnOnce(&mut Self)) {
        let users = self.accounts.keys();
        let earlier = Vec::from_iter(users.map(|user| (user.clone(), self.retention_s(user))));
        change(self);
        for (user, keep_s) in earlier {
            if self.retention_s(&user) < keep_s {
                let reprieve = Reprieve { before: self.stamp, keep_s };
                self.account(&user).reprieves.push(reprieve);
            }
        }
    }

    /// Lets a backup's claims keep its retention, where another backup has brought a shorter one.
    pub fn reprieve(&self, receipts: &mut Page, theirs: &Rights) {
        let ours = self.rights();
        for (user, claim) in receipts.values_mut().flat_map(|receipt| &mut receipt.owners) {
            let keep_s = theirs.retention_s(user);
            if self.retention_s(user) < keep_s && !self.has_decided_retention(&ours, user) {
                claim.rare.keep_s = claim.rare.keep_s.max(Some(keep_s));
            }
        }
    }

    /// The operator has set a user's retention, or the default.
    pub(super) fn end_reprieves(&mut self, user: Option<&str>) {
        for (name, account) in &mut self.accounts {
            if user.map_or(account.allowance.keep_s.is_none(), |user| user == name) {
                (account.reprieves, account.retention_set) = (Vec::new(), self.stamp);
            }
        }
    }

    fn is_cleared(&self, user: &str, claim: &Claim) -> bool {
        let takes = |&Clearing { at, age }: &Clearing| self.was_older(claim.moment(), at, age);
        let account = self.accounts.get(user);
        account
            .is_some_and(|it| claim.moment().stamp < it.cleared || it.clearings.iter().any(takes))
    }

    /// Gives up a user's claims that are older than `age`.
    pub(super) fn clear(&mut self, user: &str, age: Duration) {
        let (before, at) = (self.claimed_before(age), self.stamp);
        let has_gaps = !self.gaps.is_empty() && self.edition != Edition::First;
        let account = self.account(user);
        account.cleared = before.max(account.cleared);
        if has_gaps {
            account.clearings.retain(|earlier| earlier.age < age);
            account.clearings.push(Clearing { at, age });
            super::job::keep_last(&mut account.clearings, CLEARINGS_KEPT);
        }
        self.results.rules_stamp = at;
        self.prune_results();
        self.release_withheld(|ledger, _, owner, claim| {
            owner == user && ledger.was_older(claim.moment(), at, age)
        });
    }
}
