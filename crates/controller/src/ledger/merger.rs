//! Making one ledger of two whose histories have parted.
//!
//! One rule holds throughout. What one has and the other lacks was dropped if the other knows the
//! moment at which it was made, and is news if not. The leader works this out, and logs the outcome.

use super::history::{Moment, Subject};
use super::leaps::Gap;
use super::{Cause, Claim, Job, Ledger, Member, Owners, Page, Receipt, Setback, Stamp};
use ebbtide_protocol::{Allowance, Error, JobId, Result};
use ebbtide_store::Blob;
use serde::{Deserialize, Serialize};
use std::collections::BTreeSet;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Merged {
    /// Our last change, which must still be the last.
    as_of: Moment,
    ledger: Ledger,
    /// The jobs that are to be as that ledger has them. Others run on.
    taken: BTreeSet<JobId>,
}

pub struct Merger<'a> {
    ours: &'a Ledger,
    theirs: &'a Ledger,
    /// Whether theirs knows all that ours does and has run as long, so that no page need be read.
    is_behind: bool,
    /// The first stamp of the ledger that is behind in stamps at which it may have news for the other.
    first_news: Stamp,
    merged: Ledger,
    taken: BTreeSet<JobId>,
}

/// What one ledger has filed under a number.
#[derive(Clone, Copy, PartialEq)]
pub enum Shelved {
    Nothing,
    Page(Blob),
    /// The other ledger has gone on from it, and may have deleted it.
    Superseded,
}

#[derive(PartialEq)]
enum Newer {
    Ours,
    Theirs,
    /// Each has changed it unknown to the other.
    Both,
    Neither,
}

impl<'a> Merger<'a> {
    pub fn new(ours: &'a Ledger, theirs: &'a Ledger) -> Self {
        // One that has idled for longer would age all their results, so each claim must be looked at.
        let is_behind =
            theirs.knows(ours.last_change()) && ours.results.lived <= theirs.results.lived;
        let (base, other) = if is_behind { (theirs, ours) } else { (ours, theirs) };
        let mut merged = base.clone();
        merged.stamp = ours.stamp.max(theirs.stamp);
        merged.leaps.join(&other.leaps);
        merged.gaps.extend(&other.gaps);
        if is_behind {
            // Ours has nothing to age.
            merged.leaps.add(theirs.stamp, merged.stamp);
        }
        merged.results.lived = ours.results.lived.max(theirs.results.lived);
        merged.calendar = ours.calendar.after(&theirs.calendar, theirs.stamp);
        merged.members = theirs.members.clone();
        for &era in ours.history.eras.keys().chain(theirs.history.eras.keys()) {
            merged.history.eras.insert(era, ours.end_of(era).max(theirs.end_of(era)));
        }
        for (user, &until) in &other.notices.revoked {
            let known = merged.notices.revoked.entry(user.clone()).or_default();
            *known = until.max(*known);
        }
        let (first_news, taken) = (Stamp::MAX, BTreeSet::new());
        let mut this = Self { ours, theirs, is_behind, first_news, merged, taken };
        if is_behind {
            this.taken.extend(theirs.jobs.keys());
        } else {
            this.merge_rules();
            this.merge_jobs();
            this.forget_results();
        }
        this
    }

    /// The numbers that [`merge_page`](Self::merge_page) must be given, with ours and theirs.
    pub fn pages(&self) -> Vec<(u8, [Shelved; 2])> {
        let numbers = (0..=u8::MAX).filter(|_| !self.is_behind);
        numbers.map(|number| (number, self.shelved(number))).collect()
    }

    fn shelved(&self, number: u8) -> [Shelved; 2] {
        let of = |ledger: &Ledger| {
            ledger.results.pages.get(&number).copied().map_or(Shelved::Nothing, Shelved::Page)
        };
        match (self.newer(&Subject::Page(number)), [of(self.ours), of(self.theirs)]) {
            (_, [ours, theirs]) if ours == theirs => [ours, theirs],
            (Newer::Ours, [ours, _]) => [ours, Shelved::Superseded],
            (Newer::Theirs, [_, theirs]) => [Shelved::Superseded, theirs],
            (_, both) => both,
        }
    }

    /// Merges the results of one number, filed or not. A page is `None` if it is superseded or
    /// lost, and then says nothing of what it lacks.
    pub fn merge_page(&mut self, number: u8, pages: [Option<Page>; 2]) {
        self.merged.results.lacks_pages |= pages.iter().all(Option::is_none);
        let is_lost =
            |(page, shelved): (&Option<_>, _)| page.is_none() && shelved != Shelved::Superseded;
        if pages.iter().zip(self.shelved(number)).any(is_lost) {
            self.first_news = 0;
        }
        let takes_theirs = self.settle(Subject::Page(number)) == Newer::Theirs;
        if let Some(&page) = self.theirs.results.pages.get(&number).filter(|_| takes_theirs) {
            self.merged.results.pages.insert(number, page);
        }
        let (sides, kept) = ([self.ours, self.theirs], &pages[usize::from(takes_theirs)]);
        let listed = sides.iter().flat_map(|s| s.saved.keys().chain(s.results.erased.keys()));
        let filed = pages.iter().flatten().flat_map(Page::keys);
        for &id in BTreeSet::from_iter(listed.filter(|id| id.page() == number).chain(filed)) {
            let words = [0, 1].map(|side| match sides[side].saved.get(&id) {
                None if sides[side].results.erased.contains_key(&id) => Some(None),
                None => pages[side].as_ref().map(|page| page.get(&id)),
                listed => Some(listed),
            });
            words.into_iter().flatten().flatten().for_each(|old| self.note_news(&old.owners));
            let receipt = self.merge_receipts(id, words);
            for old in words.into_iter().flatten().flatten() {
                if receipt.as_ref().is_none_or(|receipt| receipt.result != old.result) {
                    self.merged.bury(old.result.group.lease);
                }
            }
            let on_page = kept.as_ref().and_then(|page| page.get(&id));
            let Some(receipt) = receipt else {
                self.merged.results.erased.insert(id, self.merged.stamp);
                continue;
            };
            let is_listed = sides.iter().any(|side| side.saved.contains_key(&id));
            let is_as_filed = on_page.is_some_and(|r| {
                (r.result, &r.owners, r.dates) == (receipt.result, &receipt.owners, receipt.dates)
            });
            match is_as_filed && !is_listed {
                true => self.merged.count(&receipt),
                false => self.merged.save(id, receipt),
            }
        }
    }

    fn note_news(&mut self, owners: &Owners) {
        let ahead = std::cmp::max_by_key(self.ours, self.theirs, |ledger| ledger.stamp);
        let news = owners.values().filter(|claim| !ahead.knows(claim.moment()));
        self.first_news = news.map(|claim| claim.moment().stamp).fold(self.first_news, Stamp::min);
    }

    pub fn finish(mut self) -> Merged {
        if !self.is_behind {
            let jobs = self.ours.jobs.values().chain(self.theirs.jobs.values());
            jobs.for_each(|job| self.note_news(&job.owners));
            let from = self.ours.stamp.min(self.theirs.stamp);
            let first = self.first_news.min(from);
            self.merged.gaps.insert(Gap { first, from, to: self.merged.stamp });
        }
        let Self { ours, theirs, merged, taken, .. } = &mut self;
        let inputs = |are_taken: bool| {
            let jobs = merged.jobs.iter().filter(|(id, _)| taken.contains(id) == are_taken);
            let jobs = jobs.filter(|(_, job)| job.is_live());
            BTreeSet::from_iter(jobs.flat_map(|(_, job)| job.spec.uploads()).map(|u| u.hash))
        };
        let pages = merged.results.pages.values();
        let pages = pages.filter(|&page| !ours.results.pages.values().any(|our| our == page));
        for hash in (&inputs(true) - &inputs(false)).into_iter().chain(pages.map(|p| p.hash)) {
            merged.pins.extend(theirs.pins.get(&hash).map(|pin| (hash, pin.clone())));
        }
        let reason = || "the controllers lost their ledger".into();
        for (_, job) in merged.jobs.iter_mut().filter(|(id, _)| taken.contains(id)) {
            if job.epoch().is_some() {
                job.interrupt(Setback { reason: reason(), cause: Cause::Departure }, merged.stamp);
            }
        }
        // Or the epoch that has saved a result would be taken for one that died.
        merged.history.epochs.retain(|id, _| merged.jobs.contains_key(id));
        Merged { as_of: ours.last_change(), ledger: self.merged, taken: self.taken }
    }

    fn newer(&self, subject: &Subject) -> Newer {
        let sides = [self.ours, self.theirs];
        let is_news = |side: usize| !sides[1 - side].knows(sides[side].moment_of(subject));
        match (is_news(0), is_news(1)) {
            (true, true) => Newer::Both,
            (true, false) => Newer::Ours,
            (false, true) => Newer::Theirs,
            (false, false) => Newer::Neither,
        }
    }

    /// The same, and gives the subject the moment that it is to have.
    fn settle(&mut self, subject: Subject) -> Newer {
        let newer = self.newer(&subject);
        if newer == Newer::Theirs {
            self.merged.history.subjects.insert(subject.clone(), self.theirs.moment_of(&subject));
        }
        newer
    }

    fn merge_rules(&mut self) {
        let (ours, theirs) = (self.ours, self.theirs);
        match self.settle(Subject::Allowance(None)) {
            Newer::Theirs => self.merged.allowance = theirs.allowance,
            Newer::Both => {
                self.merged.allowance = both(ours.allowance, theirs.allowance, Allowance::default())
            }
            _ => {}
        }
        if self.settle(Subject::Listed) == Newer::Theirs {
            self.merged.results.listed = theirs.results.listed;
        }
        match self.settle(Subject::Drains) {
            Newer::Theirs => self.merged.notices.drained = theirs.notices.drained.clone(),
            Newer::Both => self.merged.notices.drained.extend(theirs.notices.drained.clone()),
            _ => {}
        }
        for (user, other) in &theirs.accounts {
            let allowance = self.settle(Subject::Allowance(Some(user.clone())));
            self.merge_guests(user);
            let default = self.merged.allowance;
            let account = self.merged.account(user);
            match allowance {
                Newer::Theirs => account.allowance = other.allowance,
                Newer::Both => {
                    account.allowance = both(account.allowance, other.allowance, default)
                }
                _ => {}
            }
            // Each ledger's stamp means nothing for the other's news. The merger does their work.
            account.cleared = account.cleared.min(other.cleared);
        }
        self.merged.requests = theirs.requests.iter().chain(&ours.requests).copied().collect();
        self.merged.done = theirs.done.iter().chain(&ours.done).copied().collect();
    }

    fn merge_guests(&mut self, user: &str) {
        let sides = [self.ours, self.theirs];
        let guests = sides.map(|side| side.accounts.get(user).map(|account| &account.guests));
        let invited = guests.into_iter().flatten().flat_map(|guests| guests.keys());
        for name in BTreeSet::from_iter(invited.chain(self.theirs.named_guests(user))) {
            let [own, other] = guests.map(|guests| guests?.get(name).copied());
            let access = match self.settle(Subject::Guest(user.into(), name.clone())) {
                Newer::Theirs => other,
                Newer::Both => own.min(other),
                Newer::Ours | Newer::Neither => own,
            };
            let guests = &mut self.merged.account(user).guests;
            match access {
                Some(access) => guests.insert(name.clone(), access),
                None => guests.remove(name),
            };
        }
        self.settle(Subject::Guests(user.into()));
    }

    fn merge_jobs(&mut self) {
        let (ours, theirs) = (self.ours, self.theirs);
        self.merged.jobs.retain(|&id, _| {
            theirs.jobs.contains_key(&id) || !theirs.knows(ours.moment_of(&Subject::Job(id)))
        });
        for (&id, other) in &theirs.jobs {
            let newer = self.settle(Subject::Job(id));
            let job = match (ours.jobs.get(&id), newer) {
                (None, Newer::Theirs | Newer::Both) | (Some(_), Newer::Theirs) => other.clone(),
                (Some(own), Newer::Neither) if own.is_live() && !other.is_live() => other.clone(),
                (Some(own), Newer::Both) => match own.is_live() || !other.is_live() {
                    true => joined(own, other, ours),
                    false => joined(other, own, theirs),
                },
                _ => continue,
            };
            self.merged
                .history
                .subjects
                .entry(Subject::Job(id))
                .or_insert(theirs.moment_of(&Subject::Job(id)));
            let epochs = theirs.history.epochs.get(&id).into_iter().flatten();
            self.merged.history.epochs.entry(id).or_default().extend(epochs);
            self.merged.jobs.insert(id, job);
            self.taken.insert(id);
        }
    }

    /// They are counted again, page by page.
    fn forget_results(&mut self) {
        let Ledger { saved, results, accounts, stamp, .. } = &mut self.merged;
        (results.count, results.bytes, results.rules_stamp) = (0, 0, *stamp);
        (*saved, results.by_identity, results.erased) = Default::default();
        accounts.values_mut().for_each(|account| (account.results, account.result_bytes) = (0, 0));
        self.theirs.results.buried.keys().for_each(|&lease| self.merged.bury(lease));
    }

    /// A ledger's word is `None` if it cannot tell whether it has the receipt.
    fn merge_receipts(
        &mut self,
        id: JobId,
        words: [Option<Option<&Receipt>>; 2],
    ) -> Option<Receipt> {
        let sides = [(self.ours, words[0]), (self.theirs, words[1])];
        let stands = |user: &String, claim: &Claim| {
            sides.iter().all(|(ledger, word)| {
                let held = word.map(|receipt| receipt.and_then(|r| r.owners.get(user)));
                match held {
                    Some(Some(own)) if own.moment() == claim.moment() => {
                        !ledger.has_lapsed(user, own)
                    }
                    _ if !ledger.knows(claim.moment()) => true,
                    Some(_) => false,
                    None => !ledger.has_lapsed(user, claim),
                }
            })
        };
        let (mut first, mut asked_for_again, mut owners) = (None, None, Owners::new());
        for (ledger, word) in sides {
            let Some(receipt) = word.flatten() else { continue };
            for (user, claim) in receipt.owners.iter().filter(|(user, claim)| stands(user, claim)) {
                // The other ledger's longer life must not age a claim that it has not known.
                let is_shared = sides.iter().all(|(side, _)| side.knows(claim.moment()));
                let is_dated = is_shared || ledger.results.lived == self.merged.results.lived;
                if claim.asked > receipt.ended {
                    asked_for_again.get_or_insert((ledger, receipt));
                }
                let mut claim = claim.clone();
                claim.kept_from = claim.kept_from.filter(|_| is_dated);
                owners.entry(user.clone()).or_insert(claim);
                if !self.merged.results.buried.contains_key(&receipt.result.group.lease) {
                    first.get_or_insert((ledger, receipt));
                }
            }
        }
        // One ledger may have removed a result that the other has since given to somebody.
        let (ledger, receipt) = first.or(asked_for_again)?;
        let dates = Some(ledger.dates_of(receipt)).filter(|&d| d != self.merged.dates_of(receipt));
        let receipt = Receipt { dates: dates.or(receipt.dates), ..receipt.clone() };
        self.merged.results.buried.remove(&receipt.result.group.lease);
        let waiting = self.merged.jobs.remove(&id).filter(Job::is_live).map(|job| job.owners);
        for (user, claim) in waiting.into_iter().flatten().filter(|(_, c)| !c.is_withdrawn) {
            owners.entry(user).or_insert(claim);
        }
        Some(Receipt { owners, ..receipt })
    }
}

/// Limits that each ledger has changed. Either may hold a retention that the other has lifted.
fn both(ours: Allowance, theirs: Allowance, default: Allowance) -> Allowance {
    let length = |keep_s: &Option<u64>| keep_s.or(default.keep_s).unwrap_or(u64::MAX);
    let keep_s = std::cmp::max_by_key(ours.keep_s, theirs.keep_s, length);
    Allowance { keep_s, ..ours.or(theirs) }
}

/// A job of `ledger`, with the claims of another that are news to it.
fn joined(job: &Job, other: &Job, ledger: &Ledger) -> Job {
    let mut job = job.clone();
    for (user, claim) in other.owners.iter().filter(|(_, claim)| !ledger.knows(claim.moment())) {
        job.owners.entry(user.clone()).or_insert(claim.clone());
    }
    job
}

impl Ledger {
    /// Machines and running jobs have gone on while the leader worked, and are left as they are.
    pub(super) fn take_in(
        &mut self,
        Merged { as_of, ledger: mut new, taken }: Merged,
    ) -> Result<()> {
        if self.last_change() != as_of {
            return Err(Error::unavailable("the ledger changed while another was taken in"));
        }
        let now = self.stamp.max(new.stamp + 1);
        (self.stamp, self.members_stamp) = (now, now);
        // This may be a new ledger's first command, and so its first stamp.
        new.leaps.add(new.stamp, now);
        self.jobs.retain(|id, _| new.jobs.contains_key(id));
        self.jobs.extend(new.jobs.into_iter().filter(|(id, _)| taken.contains(id)));
        self.pins.append(&mut new.pins);
        // They may hold what the jobs need, and so are waited for.
        for (id, member) in new.members {
            if !self.members.values().any(|own| own.id == id || own.address == member.address) {
                self.members.insert(id, Member { down_since: Some(now), ..member });
            }
        }
        // Every node is to hear of every removal, whatever stamp it had got to.
        new.results.buried.values_mut().for_each(|(when, _)| *when = now);
        new.results.lived = new.results.lived.max(self.results.lived);
        (self.saved, self.results, self.accounts) = (new.saved, new.results, new.accounts);
        (self.notices, self.allowance, self.calendar) = (new.notices, new.allowance, new.calendar);
        (self.requests, self.done, self.leaps) = (new.requests, new.done, new.leaps);
        self.gaps = new.gaps;
        let (own, other) = (&mut self.history, new.history);
        (own.eras, own.subjects, own.epochs) = (other.eras, other.subjects, other.epochs);
        Ok(())
    }
}
