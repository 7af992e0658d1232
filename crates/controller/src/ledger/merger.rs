//! Making one ledger of two whose histories have parted.
//!
//! One rule holds throughout. What one has and the other lacks was dropped if the other knows the
//! moment at which it was made, and is news if not. The leader works this out, and logs the outcome.

use super::checkpoints::reach;
use super::history::{Moment, RELEASED, Subject};
use super::leaps::Gap;
use super::rights::{Limit, Newer, extend_lineage};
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

impl Merged {
    pub fn twins(&self) -> impl Iterator<Item = super::Twin> {
        self.ledger.results.twins.values().copied()
    }
}

pub struct Merger<'a> {
    ours: &'a Ledger,
    theirs: &'a Ledger,
    /// Whether theirs knows all that ours does and has run as long, so that it can be taken as it is.
    is_behind: bool,
    /// The first stamp of the ledger that is behind in stamps at which it may have news for the other.
    first_news: Stamp,
    has_lost_a_page: bool,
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

impl<'a> Merger<'a> {
    pub fn new(ours: &'a Ledger, theirs: &'a Ledger) -> Self {
        // One that has idled for longer would age all their results, so each claim must be looked at.
        let is_behind =
            theirs.knows(ours.last_change()) && ours.results.lived <= theirs.results.lived;
        let (base, other) = if is_behind { (theirs, ours) } else { (ours, theirs) };
        let mut merged = base.clone();
        merged.stamp = ours.stamp.max(theirs.stamp);
        merged.leaps.join(&other.leaps);
        merged.gaps.extend(other.gaps.iter().cloned());
        if is_behind {
            // Ours has nothing to age.
            merged.leaps.add(theirs.stamp, merged.stamp);
        }
        merged.results.lived = ours.results.lived.max(theirs.results.lived);
        merged.calendar = ours.calendar.after(&theirs.calendar, theirs.stamp);
        merged.members = theirs.members.clone();
        // No version is given up, and a new ledger's build only stands in for that of the lost one.
        let standing = |ledger: &&Ledger| {
            let is_run = |build| ledger.members.values().any(|it| it.builds.contains(&build));
            ledger.notices.build.map(|build| (build.version, is_run(build)))
        };
        merged.notices.build = std::cmp::max_by_key(other, base, standing).notices.build;
        merged.unheard = theirs.unheard.clone();
        merged.results.twins.extend(&other.results.twins);
        for &era in ours.history.eras.keys().chain(theirs.history.eras.keys()) {
            merged.history.eras.insert(era, ours.end_of(era).max(theirs.end_of(era)));
        }
        merged.notices.revoked.add(&other.notices.revoked);
        extend_lineage(&mut merged.history.inherited, &other.history.inherited);
        for (&listing, omitted) in &other.history.restored {
            merged.note_restored(listing, omitted.clone());
        }
        let (first_news, taken) = (Stamp::MAX, BTreeSet::new());
        let mut this =
            Self { ours, theirs, is_behind, first_news, has_lost_a_page: false, merged, taken };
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
            (self.first_news, self.has_lost_a_page) = (0, true);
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
                match &receipt {
                    None => self.merged.bury(old.result.group.lease),
                    Some(kept) if kept.result != old.result => self.merged.note_twin(id, old),
                    Some(_) => {}
                }
            }
            if let Some(Receipt { result, .. }) = &receipt {
                self.merged.results.twins.remove(&result.group.lease);
                self.merged.results.removals.withheld.remove(&result.group.lease);
            }
            if let Some(theirs) = words[1].flatten() {
                self.withhold_the_reprieved(id, theirs, receipt.as_ref());
            }
            let on_page = kept.as_ref().and_then(|page| page.get(&id));
            let Some(receipt) = receipt else {
                self.merged.results.erased.insert(id, self.merged.stamp);
                // Nothing tells whether our disclaimer came before their result or after it.
                if let Some(theirs) = words[1].flatten()
                    && !self.ours.results.buried.contains_key(&theirs.result.group.lease)
                    && theirs
                        .owners
                        .keys()
                        .any(|it| self.ours.disclaims(it, id, self.theirs, theirs))
                {
                    self.merged.withhold(id, theirs.clone(), self.theirs, false);
                }
                continue;
            };
            self.merged.results.removals.recent.remove(&id);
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

    /// The pages of theirs that we have gone on from, each with ours, if they have set a retention
    /// meanwhile. Only those can tell which results have lapsed here for want of it.
    pub fn outdated_pages(&self) -> Vec<[Blob; 2]> {
        let Self { ours, theirs, .. } = self;
        let has_ruled = theirs.accounts.keys().any(|it| theirs.ruled_beyond(ours, it).is_some());
        let outdated = self.pages().into_iter().filter_map(|(number, shelved)| match shelved {
            [Shelved::Page(own), Shelved::Superseded] if has_ruled => {
                Some([own, *theirs.results.pages.get(&number)?])
            }
            _ => None,
        });
        outdated.collect()
    }

    /// For each of those, once the pages are merged.
    pub fn reprieve(&mut self, [own, theirs]: [Page; 2]) {
        let ledger = self.theirs;
        for (&id, receipt) in theirs.iter().filter(|(id, _)| ledger.page_for(**id).is_some()) {
            let filed = self.merged.page_for(id).and(own.get(&id));
            let next = self.merged.saved.get(&id).or(filed).cloned();
            self.withhold_the_reprieved(id, receipt, next.as_ref());
        }
    }

    /// The other ledger has set a retention that we did not know of. A claim that we have dropped may
    /// have lapsed only for that reason, and nothing tells that from a removal.
    fn withhold_the_reprieved(&mut self, id: JobId, receipt: &Receipt, next: Option<&Receipt>) {
        let Self { ours, theirs, merged, .. } = self;
        let mut owners = receipt.owners.clone();
        owners.retain(|user, claim| {
            theirs.ruled_beyond(ours, user).is_some()
                && !theirs.has_lapsed(user, claim)
                && next.is_none_or(|next| !next.owners.contains_key(user))
        });
        if !owners.is_empty() {
            let receipt = Receipt { owners, ..next.unwrap_or(receipt).clone() };
            merged.withhold(id, receipt, theirs, next.is_some());
            tracing::warn!(event = "result_withheld", job = %id);
        }
    }

    /// Once the pages are merged: the numbers that [`withhold`](Self::withhold) must be given, with
    /// the page that we had, and the one that we are to have.
    pub fn own_pages(&self) -> Vec<(u8, [Option<Blob>; 2])> {
        let listed = self.ours.saved.keys().map(|id| id.page());
        let numbers = BTreeSet::from_iter(listed.chain(self.ours.results.pages.keys().copied()));
        let pages = |n| [self.ours, &self.merged].map(|it| it.results.pages.get(&n).copied());
        numbers.into_iter().map(|number| (number, pages(number))).collect()
    }

    /// Withholds our results from the owners that the merger takes away. A page is `None` if it is unread.
    pub fn withhold(&mut self, number: u8, [before, after]: [Option<Page>; 2]) {
        let Self { ours, merged, .. } = self;
        let filed = before.iter().flatten().filter(|(id, _)| ours.page_for(**id).is_some());
        for (&id, own) in ours.saved.iter().filter(|(id, _)| id.page() == number).chain(filed) {
            let next = match (merged.page_for(id), &after) {
                (None, _) => merged.saved.get(&id),
                (Some(_), Some(page)) => page.get(&id),
                (Some(_), None) => Some(own).filter(|_| !merged.has_removed(id, own.result)),
            };
            let is_listed = next.is_some_and(|it| it.result == own.result);
            let stays = |user: &str| {
                next.and_then(|it| it.owners.get(user))
                    .is_some_and(|it| !merged.has_lapsed(user, it))
            };
            let is_replaced =
                !is_listed && next.is_some_and(|it| it.owners.keys().any(|it| stays(it)));
            let mut own = own.clone();
            own.owners.retain(|user, claim| !ours.has_lapsed(user, claim) && !stays(user));
            if let Some(next) = next.filter(|_| is_replaced) {
                own = Receipt { owners: own.owners, ..next.clone() };
            }
            if !own.owners.is_empty() {
                merged.withhold(id, own, ours, is_listed || is_replaced);
                tracing::warn!(event = "result_withheld", job = %id);
            }
        }
    }

    fn note_news(&mut self, owners: &Owners) {
        let ahead = std::cmp::max_by_key(self.ours, self.theirs, |ledger| ledger.stamp);
        let news = owners.values().filter(|claim| !ahead.knows(claim.moment()));
        self.first_news = news.map(|claim| claim.moment().stamp).fold(self.first_news, Stamp::min);
    }

    pub fn finish(mut self) -> Merged {
        if self.has_lost_a_page {
            [self.ours, self.theirs].into_iter().for_each(|side| self.merged.reprieve_all(side));
        }
        if !self.is_behind {
            let jobs = self.ours.jobs.values().chain(self.theirs.jobs.values());
            jobs.for_each(|job| self.note_news(&job.owners));
            let from = self.ours.stamp.min(self.theirs.stamp);
            let first = self.first_news.min(from);
            let ahead = std::cmp::max_by_key(self.ours, self.theirs, |ledger| ledger.stamp);
            let eras = self.merged.history.eras.keys().chain(&[RELEASED]);
            let known = eras.map(|&era| (era, ahead.end_of(era)));
            let news = Some(known.filter(|&(era, end)| end < self.merged.end_of(era)).collect());
            self.merged.gaps.insert(Gap { first, from, to: self.merged.stamp, news });
        }
        let Self { ours, theirs, merged, taken, .. } = &mut self;
        merged.reprieve_withheld([ours, theirs]);
        merged.results.buried.retain(|lease, _| !merged.results.twins.contains_key(lease));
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
                job.interrupt(
                    Setback { reason: reason(), cause: Cause::Departure },
                    merged.stamp,
                    merged.edition,
                );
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
        let (own, other) = (&mut self.merged.history, &self.theirs.history);
        // A limit with no subject of its own may never have been set.
        let is_noted =
            !matches!(subject, Subject::Limit(..)) || other.subjects.contains_key(&subject);
        let origin = other.origins.get(&subject);
        if matches!(newer, Newer::Theirs | Newer::Both) && is_noted && origin.is_none() {
            own.origins.remove(&subject);
        }
        if newer == Newer::Theirs && is_noted {
            own.subjects.insert(subject.clone(), self.theirs.moment_of(&subject));
            own.origins.extend(origin.map(|&origin| (subject, origin)));
        }
        newer
    }

    fn merge_limits(&mut self, user: Option<String>, theirs: Allowance) {
        for limit in Limit::ALL {
            let newer = self.settle(Subject::Limit(user.clone(), limit));
            self.merged.take_limit(&user, limit, theirs, newer);
        }
        self.settle(Subject::Allowance(user));
    }

    fn merge_rules(&mut self) {
        let (ours, theirs) = (self.ours, self.theirs);
        self.merge_limits(None, theirs.allowance);
        if self.settle(Subject::Listed) == Newer::Theirs {
            self.merged.results.listed = theirs.results.listed;
        }
        match self.settle(Subject::Drains) {
            Newer::Theirs => self.merged.notices.drained = theirs.notices.drained.clone(),
            Newer::Both => self.merged.notices.drained.extend(theirs.notices.drained.clone()),
            _ => {}
        }
        let boots = &mut self.merged.notices.drained_boots;
        boots.retain(|boot| !theirs.notices.drained_boots.contains(boot));
        boots.extend(&theirs.notices.drained_boots);
        for (user, other) in &theirs.accounts {
            self.merge_limits(Some(user.clone()), other.allowance);
            self.merge_guests(user);
            self.merged.merge_reprieves(user, [ours, theirs]);
            let account = self.merged.account(user);
            // Each ledger's stamp means nothing for the other's news. The merger does their work.
            account.cleared = account.cleared.min(other.cleared);
            account.clearings.retain(|it| other.clearings.contains(it));
        }
        self.merged.requests = theirs.requests.iter().chain(&ours.requests).copied().collect();
        self.merged.done = theirs.done.iter().chain(&ours.done).copied().collect();
    }

    fn merge_guests(&mut self, user: &str) {
        let sides = [self.ours, self.theirs];
        let guests = sides.map(|side| side.accounts.get(user).map(|account| &account.guests));
        let invited = guests.into_iter().flatten().flat_map(|guests| guests.keys());
        for name in BTreeSet::from_iter(invited.chain(self.theirs.named_guests(user))) {
            let newer = self.settle(Subject::Guest(user.into(), name.clone()));
            self.merged.take_share(
                user,
                name,
                guests[1].and_then(|it| it.get(name).copied()),
                newer,
            );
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
            let own = ours.jobs.get(&id);
            let is_further =
                |job: &Job, than: &Job| reach(&job.checkpoints) > reach(&than.checkpoints);
            let mut job = match (own, newer) {
                (None, Newer::Theirs | Newer::Both) | (Some(_), Newer::Theirs) => other.clone(),
                (Some(own), Newer::Neither) if own.is_live() && !other.is_live() => other.clone(),
                (Some(own), Newer::Both) => match own.is_live() || !other.is_live() {
                    true => joined(own, other, ours),
                    false => joined(other, own, theirs),
                },
                (Some(own), _) if is_further(other, own) => own.clone(),
                _ => continue,
            };
            if let Some(further) = own.into_iter().chain([other]).find(|it| is_further(it, &job)) {
                job.checkpoints.clone_from(&further.checkpoints);
            }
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
        self.merged.mark_disclaimed(ours, theirs);
        self.merged.mark_disclaimed(theirs, ours);
    }

    /// They are counted again, page by page.
    fn forget_results(&mut self) {
        let Ledger { saved, results, accounts, stamp, .. } = &mut self.merged;
        (results.count, results.bytes, results.rules_stamp) = (0, 0, *stamp);
        (*saved, results.by_identity, results.erased) = Default::default();
        accounts.values_mut().for_each(|account| (account.results, account.result_bytes) = (0, 0));
        self.merged.add_removals(self.theirs);
        self.theirs.results.buried.keys().for_each(|&lease| self.merged.bury(lease));
    }

    /// A ledger's word is `None` if it cannot tell whether it has the receipt.
    fn merge_receipts(
        &mut self,
        id: JobId,
        words: [Option<Option<&Receipt>>; 2],
    ) -> Option<Receipt> {
        let sides = [(self.ours, words[0]), (self.theirs, words[1])];
        let stands = |holder: &Ledger, receipt: &Receipt, user: &String, claim: &Claim| {
            sides.iter().all(|(ledger, word)| {
                let held = word.map(|receipt| receipt.and_then(|r| r.owners.get(user)));
                match held {
                    Some(Some(own)) if own.moment() == claim.moment() => {
                        !ledger.has_lapsed(user, own)
                    }
                    _ if !ledger.knows(claim.moment()) => {
                        !ledger.disclaims(user, id, holder, receipt)
                    }
                    // Each has merged the same two claims, and kept its own.
                    Some(Some(own)) if holder.knows(own.moment()) => {
                        !ledger.has_lapsed(user, own) && !holder.has_lapsed(user, claim)
                    }
                    Some(_) => false,
                    None => !ledger.has_lapsed(user, claim),
                }
            })
        };
        let (mut first, mut buried_in_error, mut owners) = (None, None, Owners::new());
        for (ledger, word) in sides {
            let Some(receipt) = word.flatten() else { continue };
            let claims = receipt.owners.iter();
            for (user, claim) in claims.filter(|(user, it)| stands(ledger, receipt, user, it)) {
                // The other ledger's longer life must not age a claim that it has not known.
                let is_shared = sides.iter().all(|(side, _)| side.knows(claim.moment()));
                let is_dated = is_shared || ledger.results.lived == self.merged.results.lived;
                let is_unfinished = sides.iter().any(|(side, _)| side.jobs.contains_key(&id));
                let is_in_both = words.iter().all(|word| word.flatten().is_some());
                let is_later = claim.asked.max(claim.moment().stamp) > receipt.ended;
                if is_later || (is_unfinished && !is_shared) || is_in_both {
                    buried_in_error.get_or_insert((ledger, receipt));
                }
                let mut claim = claim.clone();
                claim.kept_from = claim.kept_from.filter(|_| is_dated);
                owners.entry(user.clone()).and_modify(|it| it.absorb(&claim)).or_insert(claim);
                if !self.merged.results.buried.contains_key(&receipt.result.group.lease) {
                    first.get_or_insert((ledger, receipt));
                }
            }
        }
        for (user, claim) in &mut owners {
            let held = sides
                .map(|(ledger, word)| (ledger, word.flatten().and_then(|it| it.owners.get(user))));
            self.merged.merge_lives(user, claim, held);
        }
        // One ledger may have removed a result that the other has since given to somebody, or
        // have taken it for half saved, or for a second copy of its own.
        let (ledger, receipt) = first.or(buried_in_error)?;
        let dates = Some(ledger.dates_of(receipt)).filter(|&d| d != self.merged.dates_of(receipt));
        let receipt = Receipt { dates: dates.or(receipt.dates), ..receipt.clone() };
        self.merged.results.buried.remove(&receipt.result.group.lease);
        let waiting = self.merged.jobs.remove(&id).filter(Job::is_live).map(|job| job.owners);
        let waiting = waiting.into_iter().flatten();
        for (user, claim) in waiting.filter(|(_, it)| !it.is_withdrawn && !it.rare.is_disclaimed) {
            owners.entry(user).and_modify(|it| it.absorb(&claim)).or_insert(claim);
        }
        Some(Receipt { owners, ..receipt })
    }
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
        (self.stamp, self.members_stamp, self.doubted) = (now, now, now);
        // This may be a new ledger's first command, and so its first stamp.
        new.leaps.add(new.stamp, now);
        self.jobs.retain(|id, _| new.jobs.contains_key(id));
        self.jobs.extend(new.jobs.into_iter().filter(|(id, _)| taken.contains(id)));
        self.pins.append(&mut new.pins);
        self.unheard.append(&mut new.unheard);
        // What the other ledger brings has come from the store.
        self.history.copied = None;
        // They may hold what the jobs need, and so are waited for.
        for (id, member) in new.members {
            if !self.members.values().any(|own| own.id == id || own.address == member.address) {
                self.members.insert(id, Member { down_since: Some(now), ..member });
            }
        }
        // Every node is to hear of every removal, whatever stamp it had got to.
        new.results.buried.values_mut().for_each(|(when, _)| *when = now);
        new.results.removals.recent.values_mut().for_each(|(when, _)| *when = now);
        new.results.lived = new.results.lived.max(self.results.lived);
        (self.saved, self.results, self.accounts) = (new.saved, new.results, new.accounts);
        (self.notices, self.allowance, self.calendar) = (new.notices, new.allowance, new.calendar);
        (self.requests, self.done, self.leaps) = (new.requests, new.done, new.leaps);
        self.gaps = new.gaps;
        let (own, other) = (&mut self.history, new.history);
        (own.eras, own.subjects, own.epochs) = (other.eras, other.subjects, other.epochs);
        (own.origins, own.inherited, own.restored) =
            (other.origins, other.inherited, other.restored);
        Ok(())
    }
}
