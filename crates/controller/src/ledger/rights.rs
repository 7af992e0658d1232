//! Limits, shares and revocations, as a backup keeps them and a restore takes them in.
//!
//! Each single limit and share is decided by itself. A decision keeps its moment through any number
//! of backups and restores, and so of two decisions the later is the one whose ledger descends from
//! the other. No date is compared. What was decided on this very cluster always stays.
//!
//! Retentions are not ordered, since a wrong order would delete results. The longest holds.

use super::accounts::Account;
use super::history::{RELEASED, Subject};
use super::{Edition, Era, Ledger, Moment, Page, Stamp};
use ebbtide_protocol::tokens::{Issuer, Revoked};
use ebbtide_protocol::{Access, Allowance};
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};
use std::mem::take;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Rights {
    pub(super) allowance: Allowance,
    pub(super) listed: Option<u64>,
    pub(super) accounts: BTreeMap<String, Account>,
    pub revoked: Revoked,
    /// When each limit and share was last set or undone.
    #[serde(default)]
    decided: BTreeMap<Subject, Moment>,
    /// How far into each era its decisions go.
    #[serde(default)]
    lineage: BTreeMap<Era, Stamp>,
    /// Whose retentions may have been set or reset, by releases too, which did not note that.
    #[serde(default)]
    retentions: BTreeSet<Option<String>>,
}

/// One part of an [`Allowance`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Limit {
    Weight,
    Jobs,
    Storage,
    Retention,
}

impl Limit {
    pub(super) const ALL: [Self; 4] = [Self::Weight, Self::Jobs, Self::Storage, Self::Retention];

    pub(super) fn of(self, allowance: &Allowance) -> Option<u64> {
        match self {
            Self::Weight => allowance.weight.map(u64::from),
            Self::Jobs => allowance.jobs,
            Self::Storage => allowance.storage_bytes,
            Self::Retention => allowance.keep_s,
        }
    }
}

/// Which of two ledgers has the later word on something.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Newer {
    Ours,
    Theirs,
    /// Each has changed it unknown to the other.
    Both,
    Neither,
}

impl Rights {
    /// A release's backup does not say when anything was decided, so all dates from its `moment`.
    pub fn or_as_of(mut self, moment: Moment) -> Self {
        if self.lineage.is_empty() {
            let guests = self.accounts.keys().cloned().map(Subject::Guests);
            // A retention that it lacks may have been reset.
            let users = self.accounts.keys().cloned().map(Some).chain([None]);
            let retentions = users.map(|user| Subject::Limit(user, Limit::Retention));
            let all = self.set().into_iter().chain(guests).chain(retentions);
            self.decided = all.map(|it| (it, moment)).collect();
            self.lineage.insert(moment.era, moment.stamp);
        }
        self
    }

    /// Takes out each user's calibrations, as rights that decide nothing. They are nearly all of the
    /// bytes, and one entry of the log must not have them all.
    pub fn split_off_series(&mut self) -> Vec<Self> {
        let part = |(user, account): (&String, &mut Account)| {
            let mut own = Account::default();
            (own.courses, own.conclusions) =
                (take(&mut account.courses), take(&mut account.conclusions));
            let is_empty = own.courses.is_empty() && own.conclusions.is_empty();
            (!is_empty).then(|| Self { accounts: [(user.clone(), own)].into(), ..Self::default() })
        };
        self.accounts.iter_mut().filter_map(part).collect()
    }

    /// The limits and shares that have a value.
    fn set(&self) -> Vec<Subject> {
        let mut set = Vec::from_iter(self.listed.map(|_| Subject::Listed));
        for user in self.accounts.keys().cloned().map(Some).chain([None]) {
            let limits =
                Limit::ALL.into_iter().filter(|it| it.of(&self.allowance(&user)).is_some());
            set.extend(limits.map(|limit| Subject::Limit(user.clone(), limit)));
        }
        for (user, account) in &self.accounts {
            set.extend(account.guests.keys().map(|it| Subject::Guest(user.clone(), it.clone())));
        }
        set
    }

    pub(super) fn allowance(&self, user: &Option<String>) -> Allowance {
        let own = |user| self.accounts.get(user).map(|it| it.allowance).unwrap_or_default();
        user.as_ref().map_or(self.allowance, own)
    }

    /// A user's, or the default. The longest stands for none.
    fn retention_s(&self, user: &Option<String>) -> u64 {
        self.allowance(user).or(self.allowance).keep_s.unwrap_or(u64::MAX)
    }

    /// Has each of a backup's claims take along the retention that it had there.
    pub fn give_retentions(&self, receipts: &mut Page) {
        for (user, claim) in receipts.values_mut().flat_map(|receipt| &mut receipt.owners) {
            claim.rare.keep_s = claim.rare.keep_s.max(Some(self.retention_s(&Some(user.clone()))));
        }
    }

    fn has_retention(&self, user: &Option<String>) -> bool {
        self.retentions.contains(user)
            || self.decided.contains_key(&Subject::Limit(user.clone(), Limit::Retention))
    }

    fn decision(&self, subject: &Subject) -> Option<(&Subject, &Moment)> {
        match (self.decided.get_key_value(subject), subject) {
            (None, Subject::Guest(user, _)) => self.decision(&Subject::Guests(user.clone())),
            (found, _) => found,
        }
    }

    fn descends_from(&self, Moment { era, stamp }: Moment) -> bool {
        self.lineage.get(&era).is_some_and(|&end| stamp <= end)
    }

    fn newer(&self, theirs: &Self, subject: &Subject) -> Newer {
        match [self, theirs].map(|side| side.decision(subject).map(|(_, &moment)| moment)) {
            [_, Some(other)] if self.descends_from(other) => Newer::Ours,
            // Even with no decision to show, since a release did not note which limit it had reset.
            [Some(own), _] if theirs.descends_from(own) => Newer::Theirs,
            [None, Some(_)] => Newer::Theirs,
            [Some(_), Some(_)] => Newer::Both,
            [_, None] => Newer::Neither,
        }
    }
}

impl Ledger {
    pub fn rights(&self) -> Rights {
        let mut accounts = self.accounts.clone();
        for conclusion in accounts.values_mut().flat_map(|it| it.conclusions.values_mut()) {
            conclusion.at = self.calendar.date(conclusion.at);
        }
        // The era of the first releases has the same name in every cluster.
        let eras = self.history.eras.iter().filter(|(era, _)| **era != RELEASED);
        let mut lineage = self.history.inherited.clone();
        extend_lineage(&mut lineage, eras.clone());
        let noted = self.history.subjects.iter().filter(|(_, moment)| moment.era != RELEASED);
        let decided = noted.filter(|(subject, _)| subject.is_right()).map(|(subject, moment)| {
            (subject.clone(), *self.history.origins.get(subject).unwrap_or(moment))
        });
        let mut retentions = BTreeSet::from_iter(accounts.keys().cloned().map(Some).chain([None]));
        retentions
            .retain(|it| self.moment_of(&Subject::Limit(it.clone(), Limit::Retention)).stamp > 0);
        let mut rights = Rights {
            retentions,
            allowance: self.allowance,
            listed: self.results.listed,
            accounts,
            revoked: self.notices.revoked.clone().without_members(),
            decided: decided.collect(),
            lineage,
        };
        // What a release has set without a note comes before all else in this ledger.
        let first = eras.min_by_key(|(_, end)| **end).map_or(self.history.era, |(&era, _)| era);
        for subject in rights.set() {
            if rights.decision(&subject).is_none() {
                let noted = Some(self.moment_of(&subject)).filter(|it| it.era != RELEASED);
                rights.decided.insert(subject, noted.unwrap_or(Moment { era: first, stamp: 1 }));
            }
        }
        rights
    }

    /// `issuers` are those of the tokens that this cluster grants.
    pub(super) fn restore_rights(&mut self, theirs: Rights, issuers: &[Issuer]) {
        let ours = self.rights();
        self.with_reprieves(|ledger| {
            ledger.restore_decisions(&ours, &theirs);
            if ledger.edition >= Edition::Third {
                let users = theirs.accounts.keys().cloned().map(Some).chain([None]);
                users.for_each(|user| ledger.restore_retention(user, &ours, &theirs));
            }
        });
        theirs.accounts.into_iter().for_each(|(user, it)| self.restore_series(&user, it));
        issuers.iter().for_each(|&issuer| self.notices.revoked.exempt(issuer, &theirs.revoked));
        self.restore_revocations(&theirs.revoked);
        self.results.rules_stamp = self.stamp;
    }

    fn restore_decisions(&mut self, ours: &Rights, theirs: &Rights) {
        if !theirs.lineage.iter().all(|(&era, &stamp)| ours.descends_from(Moment { era, stamp })) {
            let all = [ours, theirs].map(|it| it.decided.keys().cloned().chain(it.set()));
            let all = BTreeSet::from_iter(all.into_iter().flatten());
            let open = Vec::from_iter(all.into_iter().filter(|it| !self.has_decided(ours, it)));
            open.into_iter().for_each(|subject| self.restore_one(subject, ours, theirs));
            extend_lineage(&mut self.history.inherited, &theirs.lineage);
        }
    }

    /// Unless the operator has set it here, it is the longest that any backup has set or reset.
    fn restore_retention(&mut self, user: Option<String>, ours: &Rights, theirs: &Rights) {
        let subject = Subject::Limit(user.clone(), Limit::Retention);
        if !theirs.has_retention(&user) || self.has_decided(ours, &subject) {
            return;
        }
        let [own, mut new] = [ours, theirs].map(|it| it.allowance(&user));
        if ours.has_retention(&user) {
            // A user's own does not give way to a default, which may yet be shortened.
            let longest = ours.retention_s(&user).max(theirs.retention_s(&user));
            new.keep_s = own.keep_s.or(new.keep_s).and(Some(longest));
            if new.keep_s == own.keep_s {
                return;
            }
        }
        self.take_limit(&user, Limit::Retention, new, Newer::Theirs);
        self.note_change(self.now(), Some(subject.clone()));
        self.history.origins.insert(subject, self.now());
    }

    /// Whether it was set or undone on this cluster, and not by a restore.
    fn has_decided(&self, ours: &Rights, subject: &Subject) -> bool {
        ours.decision(subject).is_some_and(|(noted, _)| {
            self.moment_of(noted).stamp > 0 && !self.history.origins.contains_key(noted)
        })
    }

    fn restore_one(&mut self, subject: Subject, ours: &Rights, theirs: &Rights) {
        let newer = ours.newer(theirs, &subject);
        let is_theirs = match &subject {
            _ if matches!(newer, Newer::Ours | Newer::Neither) => return,
            Subject::Limit(_, Limit::Retention) if self.edition >= Edition::Third => return,
            Subject::Limit(user, Limit::Retention)
                if newer == Newer::Both && self.lift_released_retention(user, ours, theirs) =>
            {
                return;
            }
            Subject::Limit(user, limit) => {
                self.take_limit(user, *limit, theirs.allowance(user), newer)
            }
            Subject::Guest(user, guest) => {
                let access = theirs.accounts.get(user).and_then(|it| it.guests.get(guest));
                self.take_share(user, guest, access.copied(), newer)
            }
            Subject::Listed if newer == Newer::Theirs => {
                self.results.listed = theirs.listed;
                true
            }
            _ => newer == Newer::Theirs,
        };
        let decision = theirs.decision(&subject).filter(|_| is_theirs).or(ours.decision(&subject));
        self.note_change(self.now(), Some(subject.clone()));
        self.history.origins.extend(decision.map(|(_, &moment)| (subject, moment)));
    }

    /// Takes another ledger's limit, if that is `newer`, and tells whether it has it now. If neither
    /// knew of the other's, the longer retention holds.
    pub(super) fn take_limit(
        &mut self,
        user: &Option<String>,
        limit: Limit,
        theirs: Allowance,
        newer: Newer,
    ) -> bool {
        let (default, ours) = match user {
            Some(user) => (self.allowance.keep_s, &mut self.account(user).allowance),
            None => (None, &mut self.allowance),
        };
        let length = |keep_s: &Option<u64>| keep_s.or(default).unwrap_or(u64::MAX);
        let keep_s = std::cmp::max_by_key(ours.keep_s, theirs.keep_s, length);
        let new = match newer {
            Newer::Theirs => theirs,
            Newer::Both => Allowance { keep_s, ..ours.or(theirs) },
            Newer::Ours | Newer::Neither => *ours,
        };
        match limit {
            Limit::Weight => ours.weight = new.weight,
            Limit::Jobs => ours.jobs = new.jobs,
            Limit::Storage => ours.storage_bytes = new.storage_bytes,
            Limit::Retention => ours.keep_s = new.keep_s,
        }
        limit.of(ours) == limit.of(&theirs)
    }

    /// The same for a share, of which the lesser holds.
    pub(super) fn take_share(
        &mut self,
        user: &str,
        guest: &str,
        theirs: Option<Access>,
        newer: Newer,
    ) -> bool {
        let guests = &mut self.account(user).guests;
        let ours = guests.remove(guest);
        let access = match newer {
            Newer::Theirs => theirs,
            Newer::Both => ours.min(theirs),
            Newer::Ours | Newer::Neither => ours,
        };
        guests.extend(access.map(|access| (guest.into(), access)));
        access == theirs
    }

    pub(super) fn restore_series(&mut self, user: &str, theirs: Account) {
        for (series, mut course) in theirs.courses {
            course.changed = course.changed.min(self.stamp);
            self.account(user).courses.entry(series).or_insert(course);
        }
        for (series, mut conclusion) in theirs.conclusions {
            conclusion.at = self.stamp_at(conclusion.at);
            self.account(user).conclusions.entry(series).or_insert(conclusion);
        }
    }

    pub(super) fn restore_revocations(&mut self, theirs: &Revoked) {
        for (name, number) in theirs.beyond(&Revoked::default()) {
            self.recall_revocation(name, number);
        }
    }
}

impl Subject {
    fn is_right(&self) -> bool {
        matches!(self, Self::Limit(..) | Self::Guest(..) | Self::Guests(_) | Self::Listed)
    }
}

pub(super) fn extend_lineage<'a>(
    lineage: &mut BTreeMap<Era, Stamp>,
    eras: impl IntoIterator<Item = (&'a Era, &'a Stamp)>,
) {
    for (&era, &end) in eras {
        let known = lineage.entry(era).or_default();
        *known = end.max(*known);
    }
}
