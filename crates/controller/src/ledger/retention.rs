//! Which claims have lapsed: by a retention, or since their owner has cleared out the old ones.
//!
//! Only a later `limit` shortens the life of a result. So a claim gets a *reprieve* where a restore or
//! a merger would put it under a shorter retention than it had. The operator's next retention for its
//! owner ends that.

use super::{Claim, Edition, Ledger, Moment, Receipt, Stamp};
use ebbtide_protocol::JobId;
use serde::{Deserialize, Serialize};
use std::time::Duration;

const CLEARINGS_KEPT: usize = 16;

/// The claims from before a restore stay for this long.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Reprieve {
    before: Stamp,
    keep_s: u64,
}

/// The operator has set a user's retention.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Ruling {
    moment: Moment,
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

    /// An unheard machine may know that the retention had been lifted, whenever the result was saved.
    /// So what that alone takes is only withheld.
    pub(super) fn release_lapsed(&mut self, id: JobId) {
        if let Some(receipt) = self.saved.get(&id).filter(|_| !self.unheard.is_empty()) {
            let mut owners = receipt.owners.clone();
            owners.retain(|user, claim| {
                self.has_lapsed(user, claim)
                    && !self.is_cleared(user, claim)
                    && self.accounts.get(user).is_none_or(|it| it.retention_set <= self.doubted)
            });
            if !owners.is_empty() {
                self.withhold_lapsed(id, Receipt { owners, ..receipt.clone() });
            }
        }
        self.release(id, Self::has_lapsed);
    }

    pub fn may_have_lapsed(&self) -> bool {
        self.shortest_keep_s().is_some()
            || self.accounts.values().any(|it| it.cleared > 0 || !it.clearings.is_empty())
    }

    pub(super) fn retention_s(&self, user: &str) -> u64 {
        self.terms(user).keep_s.unwrap_or(u64::MAX)
    }

    pub(crate) fn keep_s(&self, user: &str, claim: &Claim) -> u64 {
        self.retention_s(user).max(self.reprieve_s(user, claim).unwrap_or(0))
    }

    /// What a claim must be given as its own `keep_s`, before it gets another moment.
    pub(super) fn reprieve_s(&self, user: &str, claim: &Claim) -> Option<u64> {
        let (account, since) = (self.accounts.get(user)?, claim.moment().stamp);
        let all = account.reprieves.iter().filter(|it| since < it.before).map(|it| it.keep_s);
        let own =
            claim.rare.keep_s.filter(|_| since.max(claim.rare.reprieved) > account.retention_set);
        all.chain(own).max()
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

    /// The operator has set a user's retention, or the default.
    pub(super) fn end_reprieves(&mut self, user: Option<&str>) {
        let keep_s =
            user.map_or(self.allowance.keep_s.unwrap_or(u64::MAX), |it| self.retention_s(it));
        let ruling =
            (self.edition >= Edition::Third).then_some(Ruling { moment: self.now(), keep_s });
        for (name, account) in &mut self.accounts {
            if user.map_or(account.allowance.keep_s.is_none(), |user| user == name) {
                (account.reprieves, account.retention_set) = (Vec::new(), self.stamp);
                account.rulings = Vec::from_iter(ruling);
            }
        }
    }

    fn rulings(&self, user: &str) -> &[Ruling] {
        self.accounts.get(user).map_or(&[], |account| &account.rulings)
    }

    /// The longest retention that the operator has given the user here, unknown to the other ledger.
    pub(super) fn ruled_beyond(&self, other: &Self, user: &str) -> Option<u64> {
        self.rulings(user).iter().filter(|it| !other.knows(it.moment)).map(|it| it.keep_s).max()
    }

    /// How long a merger with the other ledger must keep one of this ledger's claims, of which the
    /// other may have a `copy`.
    fn keep_beside(&self, other: &Self, user: &str, claim: &Claim, copy: Option<&Claim>) -> u64 {
        let keep_s = self.keep_s(user, claim);
        if !claim.moments().all(|it| other.knows(it)) || other.ruled_beyond(self, user).is_none() {
            return keep_s;
        }
        // Of two rulings that did not know of each other, neither is the later.
        let rival_s = self.ruled_beyond(other, user).unwrap_or(0);
        other.keep_s(user, copy.unwrap_or(claim)).max(rival_s).min(keep_s)
    }

    /// Gives a merged ledger's claim the life that is owed to those which the two ledgers have held,
    /// even to one that has given way to a newer.
    pub(super) fn merge_lives(
        &self,
        user: &str,
        claim: &mut Claim,
        [ours, theirs]: [(&Self, Option<&Claim>); 2],
    ) {
        let mut keep_s = self.retention_s(user);
        for ((holder, held), (other, copy)) in [(ours, theirs), (theirs, ours)] {
            let Some(held) = held else { continue };
            keep_s = keep_s.max(holder.keep_beside(other, user, held, copy));
            let news = held.moments().filter(|&it| it != claim.moment() && !other.knows(it));
            let news = Vec::from_iter(news);
            add_new(&mut claim.rare.absorbed, &news);
        }
        if self.keep_s(user, claim) != keep_s {
            // The merger's own stamp is later than all of this ledger's.
            (claim.rare.keep_s, claim.rare.reprieved) = (Some(keep_s), self.stamp + 1);
        }
    }

    /// Gives a merged ledger's account the rulings of both, and the reprieves that those have not ended.
    /// Its claims are then looked at one by one.
    pub(super) fn merge_reprieves(&mut self, user: &str, [ours, theirs]: [&Self; 2]) {
        let merged = self.account(user);
        (merged.reprieves, merged.rulings) = Default::default();
        for (own, other) in [(ours, theirs), (theirs, ours)] {
            let Some(account) = own.accounts.get(user) else { continue };
            if other.ruled_beyond(own, user).is_none() {
                add_new(&mut merged.reprieves, &account.reprieves);
            }
            let stands = |it: &&Ruling| !other.knows(it.moment) || other.rulings(user).contains(it);
            add_new(&mut merged.rulings, account.rulings.iter().filter(stands));
            merged.retention_set = merged.retention_set.max(account.retention_set);
        }
    }

    /// For a merger that could not look at some claims: all keep what any may have had in this `side`.
    pub(super) fn reprieve_all(&mut self, side: &Self) {
        for (user, account) in &side.accounts {
            let all = Reprieve { before: self.stamp + 1, keep_s: side.retention_s(user) };
            let all = Some(all).filter(|it| it.keep_s > self.retention_s(user));
            let merged = self.account(user);
            add_new(&mut merged.reprieves, account.reprieves.iter().chain(&all));
            merged.retention_set = merged.retention_set.min(account.retention_set);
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

fn add_new<'a, T: Copy + PartialEq + 'a>(to: &mut Vec<T>, items: impl IntoIterator<Item = &'a T>) {
    for item in items {
        if !to.contains(item) {
            to.push(*item);
        }
    }
}
