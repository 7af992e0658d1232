//! What a ledger has lived through, by which it tells what it has dropped from what it never knew.
//!
//! A ledger that is lost, or goes back with an old disk, uses stamps a second time. So each leader
//! draws an *era*, and a change is named by its era and its stamp.

use super::rights::Limit;
use super::{Applied, Command, Edition, Ledger, Life, Report, Stamp};
use ebbtide_protocol::{Change, JobId, Result, limits};
use ebbtide_store::Hash;
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};

pub type Era = u64;
/// That of all which the first two releases did.
pub(super) const RELEASED: Era = 0;

#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Moment {
    pub era: Era,
    pub stamp: Stamp,
}

/// What is changed as a whole. A result is not: each claim on it has a moment of its own.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Subject {
    Job(JobId),
    /// A user's, or everyone's. It stands for each limit that has no subject of its own.
    Allowance(Option<String>),
    /// Stands for each of a user's guests that has no subject of its own.
    Guests(String),
    /// A user's, by name.
    Guest(String, String),
    Listed,
    Drains,
    Page(u8),
    Limit(Option<String>, Limit),
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct History {
    pub(super) era: Era,
    /// The log's last entry that has been applied.
    pub index: u64,
    /// The last entry that a transcript must have, and its index.
    pub noted: (Moment, u64),
    /// The last that another ledger would be the worse for lacking.
    pub(super) changed: Moment,
    /// The last that took a result away, or somebody's access to one.
    #[serde(default)]
    pub withdrawn: Moment,
    /// While one controller's log is the only one: the last moment that a second disk is known to have.
    pub copied: Option<Moment>,
    /// The last stamp that was noted in each era.
    pub(super) eras: BTreeMap<Era, Stamp>,
    pub(super) life: Option<Life>,
    /// The addresses that have joined that life, if a return began it.
    #[serde(default)]
    pub(super) returned: BTreeSet<String>,
    pub(super) subjects: BTreeMap<Subject, Moment>,
    /// The epochs of unfinished jobs. Each may have stored a result, and died before it could tell.
    pub(super) epochs: BTreeMap<JobId, Vec<Stamp>>,
    /// When the limits and shares were decided that have come from backups.
    #[serde(default)]
    pub(super) origins: BTreeMap<Subject, Moment>,
    /// The `eras` of those backups. It has only their decisions, and so does not *know* these.
    #[serde(default)]
    pub(super) inherited: BTreeMap<Era, Stamp>,
    /// The listings of the backups whose results it has been given, each with those that it has not.
    #[serde(default)]
    pub(super) restored: BTreeMap<Hash, BTreeSet<JobId>>,
}

/// What a command means for the history, if it is accepted.
enum Bearing {
    None,
    Mark,
    Change(Option<Subject>),
    Limits(Vec<Subject>),
    Submission,
    Begin(JobId),
    Save(JobId, Stamp),
    Expiry,
}

impl Bearing {
    fn of(command: &Command, edition: Edition) -> Self {
        match command {
            Command::Mark => Self::Mark,
            // Or a ledger that is recovered from the store would wait for them again.
            Command::Lapse(_) if edition >= Edition::Fourth => Self::Mark,
            Command::Submit { .. } => Self::Submission,
            &Command::Begin { job, .. } => Self::Begin(job),
            &Command::Report(job, epoch, Report::Saved { .. }) => Self::Save(job, epoch),
            Command::Expire(_) => Self::Expiry,
            &Command::Cancel(_, job, _) => Self::Change(Some(Subject::Job(job))),
            Command::CarryDrain(_) | Command::LiftDrain(_) => Self::Change(Some(Subject::Drains)),
            &Command::File { page, .. } => Self::Change(Some(Subject::Page(page))),
            Command::Change(_, Change::Allow { user, allowance, reset }, _)
                if edition != Edition::First =>
            {
                let set = Limit::ALL.into_iter().filter(|it| *reset || it.of(allowance).is_some());
                Self::Limits(set.map(|limit| Subject::Limit(user.clone(), limit)).collect())
            }
            Command::Change(user, change, _) => Self::Change(match change {
                Change::Allow { user, .. } => Some(Subject::Allowance(user.clone())),
                Change::Share { with, .. } => Some(Subject::Guest(user.clone(), with.clone())),
                Change::List(_) => Some(Subject::Listed),
                Change::Drain { .. } => Some(Subject::Drains),
                _ => None,
            }),
            Command::Report(.., Report::Checkpoint(..) | Report::Failed(_))
            | Command::Stop(..)
            | Command::Recall(..)
            | Command::RestoreRights(_)
            | Command::MergeRights(..)
            | Command::Mend(_)
            | Command::Disclaim { .. }
            | Command::Restored(..)
            | Command::Bury(..)
            | Command::Choose { .. }
            | Command::Discard { .. }
            | Command::Restore { .. }
            | Command::TakeIn(_) => Self::Change(None),
            _ => Self::None,
        }
    }
}

impl Command {
    /// Whether it may take a result away, or somebody's access to one.
    pub(crate) fn is_withdrawal(&self) -> bool {
        let Self::Change(_, change, _) = self else {
            return matches!(
                self,
                Self::TakeIn(_)
                    | Self::RestoreRights(_)
                    | Self::MergeRights(..)
                    | Self::Disclaim { .. }
                    | Self::Discard { .. }
            );
        };
        match change {
            Change::Remove { .. } | Change::RemoveOlder { .. } => true,
            Change::Revoke { .. } | Change::Void { .. } => true,
            Change::Share { access, .. } => access.is_none(),
            Change::Allow { .. } | Change::List(_) | Change::Reinstate { .. } => false,
            Change::Drain { .. } | Change::Conclude { .. } | Change::Reach { .. } => false,
        }
    }
}

impl Ledger {
    pub fn knows(&self, Moment { era, stamp }: Moment) -> bool {
        stamp <= self.end_of(era)
    }

    pub(super) fn end_of(&self, era: Era) -> Stamp {
        match self.history.eras.get(&era) {
            None if era == RELEASED => self.stamp,
            end => end.copied().unwrap_or(0),
        }
    }

    /// When it was last changed, or a moment after that.
    pub(super) fn moment_of(&self, subject: &Subject) -> Moment {
        let released = Moment { era: RELEASED, stamp: self.end_of(RELEASED) };
        match (self.history.subjects.get(subject), subject) {
            (None, Subject::Guest(user, _)) => self.moment_of(&Subject::Guests(user.clone())),
            (None, Subject::Limit(user, _)) => self.moment_of(&Subject::Allowance(user.clone())),
            (moment, _) => moment.copied().unwrap_or(released),
        }
    }

    /// Those whom the user has invited or turned out, as far as that is remembered by name.
    pub(super) fn named_guests<'a>(&'a self, user: &'a str) -> impl Iterator<Item = &'a String> {
        let subjects = self.history.subjects.range(Subject::Guest(user.into(), String::new())..);
        subjects.map_while(move |(subject, _)| match subject {
            Subject::Guest(host, guest) if host == user => Some(guest),
            _ => None,
        })
    }

    /// That of the command which is being applied.
    pub(super) fn now(&self) -> Moment {
        Moment { era: self.history.era, stamp: self.stamp }
    }

    pub fn last_change(&self) -> Moment {
        match self.history.era {
            RELEASED => Moment { era: RELEASED, stamp: self.stamp },
            _ => self.history.changed,
        }
    }

    /// Whether a transcript that ends at this stamp is behind.
    pub fn is_noted_after(&self, stamp: Stamp) -> bool {
        self.history.noted.0.stamp.max(self.last_change().stamp) > stamp
    }

    /// Takes a lone controller's word for how far the store has the ledger. What came before it was
    /// alone is on other disks, or needed none.
    pub fn note_copied(&mut self, copied: Option<Moment>) {
        let known = self.history.copied.unwrap_or(self.last_change());
        self.history.copied = copied.map(|new| std::cmp::max_by_key(new, known, |it| it.stamp));
    }

    /// Whether some receipt is in the store as of this stamp, and the ledger does not say so yet.
    pub fn has_receipts_copied_by(&self, stamp: Stamp) -> bool {
        let has_any = |from: Moment| {
            self.saved.values().any(|it| (from.stamp + 1..=stamp).contains(&it.touched))
        };
        self.history.copied.is_some_and(has_any)
    }

    /// Has `apply` carry out the command of a log's entry, and notes what it did.
    pub fn in_era(
        &mut self,
        (era, index): (Option<Era>, u64),
        command: Command,
        apply: impl FnOnce(&mut Self, Command) -> Result<Applied>,
    ) -> Result<Applied> {
        let Some(era) = era else { return apply(self, command) };
        self.history.changed = self.last_change();
        self.history.eras.entry(RELEASED).or_insert(self.stamp);
        (self.history.era, self.history.index) = (era, index);
        let (bearing, is_withdrawal) =
            (Bearing::of(&command, self.edition), command.is_withdrawal());
        let (shed, applied) = (self.results.shed, apply(self, command));
        let now = Moment { era, stamp: self.stamp };
        if self.results.shed != shed {
            self.note_change(now, None);
        }
        let applied = applied?;
        if is_withdrawal {
            self.history.withdrawn = now;
        }
        match (bearing, &applied) {
            (Bearing::Mark, _) => self.note(now),
            (Bearing::Change(subject), _) => self.note_change(now, subject),
            (Bearing::Limits(all), _) => {
                self.note_change(now, None);
                all.into_iter().for_each(|limit| self.note_change(now, Some(limit)));
            }
            (Bearing::Submission, &Applied::Submitted(job)) => self.note_claims(now, job),
            (Bearing::Begin(job), _) => self.history.epochs.entry(job).or_default().push(now.stamp),
            (Bearing::Save(job, epoch), _) => {
                let epochs = self.history.epochs.remove(&job).into_iter().flatten();
                epochs.filter(|&other| other != epoch).for_each(|other| self.bury(other));
                self.history.subjects.remove(&Subject::Job(job));
                self.note_claims(now, job);
            }
            (Bearing::Expiry, _) => self.note_expiry(now),
            _ => {}
        }
        Ok(applied)
    }

    fn note(&mut self, now: Moment) {
        self.history.eras.insert(now.era, now.stamp);
        self.history.noted = (now, self.history.index);
    }

    pub(super) fn note_change(&mut self, now: Moment, subject: Option<Subject>) {
        self.note(now);
        self.history.changed = now;
        // A user must not be able to make the ledger grow without end.
        if let Some(Subject::Guest(user, _)) = &subject
            && self.named_guests(user).count() as u64 >= 2 * limits::GUESTS
        {
            let History { subjects, origins, .. } = &mut self.history;
            let is_guest = |it: &Subject| matches!(it, Subject::Guest(host, _) | Subject::Guests(host) if host == user);
            subjects.retain(|subject, _| !is_guest(subject));
            origins.retain(|subject, _| !is_guest(subject));
            subjects.insert(Subject::Guests(user.clone()), now);
        }
        if let Some(subject) = subject {
            self.history.origins.remove(&subject);
            self.history.subjects.insert(subject, now);
        }
    }

    fn note_claims(&mut self, now: Moment, id: JobId) {
        self.note_change(now, self.jobs.contains_key(&id).then_some(Subject::Job(id)));
        let of_job = self.jobs.get_mut(&id).map(|job| &mut job.owners);
        let of_result = self.saved.get_mut(&id).map(|receipt| &mut receipt.owners);
        let claims = of_job.into_iter().chain(of_result).flat_map(|owners| owners.values_mut());
        claims.filter(|claim| claim.asked == now.stamp).for_each(|claim| claim.era = now.era);
    }

    fn note_expiry(&mut self, now: Moment) {
        if self.members_stamp == now.stamp && self.edition >= Edition::Fourth {
            self.note(now);
        }
        let touched = self.saved.values().map(|receipt| &receipt.touched);
        if touched.chain(self.results.erased.values()).any(|&stamp| stamp == now.stamp) {
            self.note_change(now, None);
            self.history.withdrawn = now;
        }
        let History { subjects, epochs, .. } = &mut self.history;
        let is_forgotten = |job: &JobId| !self.jobs.contains_key(job);
        subjects.retain(|subject, _| !matches!(subject, Subject::Job(job) if is_forgotten(job)));
        let orphans = epochs.extract_if(.., |job, _| is_forgotten(job)).flat_map(|(_, all)| all);
        Vec::from_iter(orphans).into_iter().for_each(|epoch| self.bury(epoch));
    }
}
