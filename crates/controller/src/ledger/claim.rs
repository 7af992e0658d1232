//! Who has asked for a job, and in which series.

use super::{Era, Moment, Stamp};
use ebbtide_protocol::tokens::Grant;
use ebbtide_protocol::{Error, JobId, Names};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::time::Duration;

/// A job stays in so many series besides its latest, so that one user's claim has a bounded size.
const EARLIER_SERIES: usize = 100;

/// By user.
pub type Owners = BTreeMap<String, Claim>;

/// One user's interest in a job.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Claim {
    /// The series that it was last submitted in.
    pub series: Option<String>,
    /// Those before that, oldest first. Calibrations from one start share their first gradient.
    #[serde(default)]
    earlier_series: Vec<String>,
    /// When it was submitted in each of them, and in the latest.
    #[serde(default)]
    entered: BTreeMap<String, Stamp>,
    /// The job has ended for this user, and may go on for others.
    pub is_withdrawn: bool,
    pub(super) withdrawn_at: Option<Stamp>,
    /// When it had started, if it had by then.
    pub started: Option<Stamp>,
    /// Why it ended, unless the user cancelled it.
    pub failure: Option<Error>,
    #[serde(default)]
    pub names: Names,
    /// When the user last submitted it, or it was saved.
    pub(super) asked: Stamp,
    #[serde(default)]
    pub(super) era: Era,
    /// The same by the time that retention counts, which is known at the next expiry.
    pub(super) kept_from: Option<Duration>,
    /// The number of the token with which an unfinished job was submitted.
    pub(super) token: Option<u64>,
    pub(super) grant: Option<Box<Grant>>,
    /// When it came back from a backup. Its age counts from then.
    restored: Option<Stamp>,
    /// The calibration that it goes with, unless the user has asked for it too.
    pub search: Option<JobId>,
    #[serde(default)]
    pub rare: Rare,
}

/// What few claims have. The others spend one byte of the ledger on it.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(from = "StoredRare", into = "StoredRare")]
pub struct Rare {
    /// The retention that it had before a restore brought a shorter one.
    pub(super) keep_s: Option<u64>,
    /// Whether a ledger that did not know the unfinished job has removed its result.
    pub(super) is_disclaimed: bool,
    /// When the user became an owner, if the result was saved by then.
    pub joined: Option<Stamp>,
}

type StoredRare = Option<(Option<u64>, bool, Option<Stamp>)>;

impl From<StoredRare> for Rare {
    fn from(stored: StoredRare) -> Self {
        let (keep_s, is_disclaimed, joined) = stored.unwrap_or_default();
        Self { keep_s, is_disclaimed, joined }
    }
}

impl From<Rare> for StoredRare {
    fn from(rare: Rare) -> Self {
        (rare != Rare::default()).then_some((rare.keep_s, rare.is_disclaimed, rare.joined))
    }
}

impl Claim {
    pub(super) fn new(series: Option<String>, names: Names, now: Stamp) -> Self {
        let (earlier_series, withdrawn_at) = (Vec::new(), None);
        Self {
            entered: series.iter().map(|name| (name.clone(), now)).collect(),
            series,
            earlier_series,
            is_withdrawn: false,
            withdrawn_at,
            started: None,
            failure: None,
            names,
            asked: now,
            era: Era::default(),
            kept_from: None,
            token: None,
            grant: None,
            restored: None,
            search: None,
            rare: Rare::default(),
        }
    }

    /// Takes the place of a user's former claim, and stays in its series.
    pub(super) fn after(mut self, former: Option<&Self>) -> Self {
        self.search.take_if(|_| former.is_some_and(|it| it.search.is_none() && !it.is_withdrawn));
        let others = former.into_iter().flat_map(Self::all_series);
        let mut others =
            Vec::from_iter(others.filter(|&s| self.series.as_ref() != Some(s)).cloned());
        self.earlier_series = others.split_off(others.len().saturating_sub(EARLIER_SERIES));
        let entered = former.iter().flat_map(|former| &former.entered);
        let earlier = entered.filter(|(name, _)| self.earlier_series.contains(name));
        self.entered.extend(earlier.map(|(name, &when)| (name.clone(), when)));
        self
    }

    /// As it stands once the job is saved. Retention counts from then.
    pub(super) fn fulfilled(&self, now: Stamp) -> Self {
        Self { asked: now, token: None, grant: None, ..self.clone() }
    }

    /// A series that asks again for a saved job keeps it in its first place.
    pub(super) fn after_saved(self, former: Option<&Self>) -> Self {
        let mut claim = self.after(former);
        for (name, when) in &mut claim.entered {
            *when = former.and_then(|former| former.entry_into(name)).unwrap_or(*when);
        }
        claim
    }

    /// Stands for the same user's claim in another ledger too. So it is in the series of both, and
    /// goes with a calibration only if both do.
    pub(super) fn absorb(&mut self, other: &Self) {
        self.search.take_if(|_| other.search.is_none());
        let is_new = |name: &&String| self.all_series().all(|own| own != *name);
        let mut new = Vec::from_iter(other.all_series().filter(is_new).cloned());
        super::job::keep_last(&mut new, EARLIER_SERIES.saturating_sub(self.earlier_series.len()));
        self.entered.extend(new.iter().filter_map(|it| Some((it.clone(), other.entry_into(it)?))));
        self.earlier_series.splice(..0, new);
    }

    pub(super) fn end(&mut self, started: Option<Stamp>, at: Stamp, failure: Option<Error>) {
        if !self.is_withdrawn {
            (self.is_withdrawn, self.withdrawn_at) = (true, Some(at));
            (self.started, self.failure) = (started, failure);
        }
    }

    /// Releases did not note this.
    pub fn entry_into(&self, series: &str) -> Option<Stamp> {
        self.entered.get(series).copied()
    }

    pub fn asked(&self) -> Stamp {
        self.asked
    }

    /// When the job ended for the user. The first release did not note that.
    pub fn withdrawal(&self) -> Option<Stamp> {
        self.is_withdrawn.then(|| self.withdrawn_at.unwrap_or(self.asked))
    }

    /// When it entered this ledger.
    pub(super) fn moment(&self) -> Moment {
        Moment { era: self.era, stamp: self.restored.unwrap_or(self.asked) }
    }

    pub(super) fn restore(&mut self, now: Moment) {
        (self.era, self.restored, self.kept_from) = (now.era, Some(now.stamp), None);
        self.rare.joined = None;
    }

    pub(super) fn restamp(&mut self, new: impl Fn(Stamp) -> Stamp) {
        let stamps = self.entered.values_mut().chain(&mut self.withdrawn_at);
        stamps.chain(&mut self.started).chain([&mut self.asked]).for_each(|at| *at = new(*at));
    }

    pub fn all_series(&self) -> impl Iterator<Item = &String> {
        self.earlier_series.iter().chain(&self.series)
    }
}
