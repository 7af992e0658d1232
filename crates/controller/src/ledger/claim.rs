//! Who has asked for a job, and in which series.

use super::{Era, Moment, Stamp};
use ebbtide_protocol::tokens::Grant;
use ebbtide_protocol::{Error, JobId, Names};
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

/// A job stays in so many series besides its latest, so that one user's claim has a bounded size.
const EARLIER_SERIES: usize = 100;
/// For the same reason, a job that more calibrations have asked for counts as the user's own.
const MOST_SEARCHES: usize = 100;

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
    /// One calibration that it goes with, beside [`Rare::searches`]. Releases up to 0.4.0 noted no others.
    #[serde(rename = "search")]
    pub(super) released_search: Option<JobId>,
    #[serde(default)]
    pub rare: Rare,
}

/// What few claims have. The others spend one byte of the ledger on it.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(from = "Option<StoredRare>", into = "Option<StoredRare>")]
pub struct Rare {
    /// Its own retention, which a restore or a merger has given it, until the next `limit`.
    pub(super) keep_s: Option<u64>,
    /// Whether a ledger that did not know the unfinished job has removed its result.
    pub(super) is_disclaimed: bool,
    /// When the user became an owner, if the result was saved by then.
    pub joined: Option<Stamp>,
    /// When a merger gave it `keep_s`.
    pub(super) reprieved: Stamp,
    /// The moments of the claims that mergers have made one with it, and whose lives it must last for.
    pub(super) absorbed: Vec<Moment>,
    /// The calibrations that have asked for it, unless the user has too. It goes with the last of them.
    pub(super) searches: BTreeSet<JobId>,
}

#[derive(Default, Serialize, Deserialize)]
struct StoredRare(
    Option<u64>,
    bool,
    Option<Stamp>,
    #[serde(default)] Stamp,
    #[serde(default)] Vec<Moment>,
    #[serde(default)] BTreeSet<JobId>,
);

impl From<Option<StoredRare>> for Rare {
    fn from(stored: Option<StoredRare>) -> Self {
        let StoredRare(keep_s, is_disclaimed, joined, reprieved, absorbed, searches) =
            stored.unwrap_or_default();
        Self { keep_s, is_disclaimed, joined, reprieved, absorbed, searches }
    }
}

impl From<Rare> for Option<StoredRare> {
    fn from(rare: Rare) -> Self {
        let is_needed = rare != Rare::default();
        let Rare { keep_s, is_disclaimed, joined, reprieved, absorbed, searches } = rare;
        is_needed.then_some(StoredRare(
            keep_s,
            is_disclaimed,
            joined,
            reprieved,
            absorbed,
            searches,
        ))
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
            released_search: None,
            rare: Rare::default(),
        }
    }

    /// Takes the place of a user's former claim, and stays in its series.
    pub(super) fn after(mut self, former: Option<&Self>) -> Self {
        if let Some(former) = former.filter(|it| !it.is_withdrawn) {
            self.take_askers(former);
        }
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

    /// Stands for the same user's claim in another ledger too. So it has the series and the
    /// askers of both.
    pub(super) fn absorb(&mut self, other: &Self) {
        self.take_askers(other);
        let is_new = |name: &&String| self.all_series().all(|own| own != *name);
        let mut new = Vec::from_iter(other.all_series().filter(is_new).cloned());
        super::job::keep_last(&mut new, EARLIER_SERIES.saturating_sub(self.earlier_series.len()));
        self.entered.extend(new.iter().filter_map(|it| Some((it.clone(), other.entry_into(it)?))));
        self.earlier_series.splice(..0, new);
    }

    /// The calibrations that it goes with.
    pub fn searches(&self) -> impl Iterator<Item = JobId> {
        self.rare.searches.iter().copied().chain(self.released_search)
    }

    /// Whether only calibrations have asked for it.
    pub(super) fn is_for_searches(&self) -> bool {
        self.searches().next().is_some()
    }

    /// As it is once a calibration has been removed. The `heir` stands in for a release's one search.
    pub(super) fn without(&self, search: JobId, heir: Option<JobId>) -> Self {
        let mut rest = self.clone();
        rest.rare.searches.remove(&search);
        if rest.released_search == Some(search) {
            rest.released_search = heir;
        }
        rest
    }

    fn take_askers(&mut self, other: &Self) {
        let are_both_for_searches = self.is_for_searches() && other.is_for_searches();
        self.released_search = self.released_search.or(other.released_search);
        self.rare.searches.extend(other.searches());
        self.rare.searches.retain(|&it| Some(it) != self.released_search);
        if !are_both_for_searches || self.rare.searches.len() > MOST_SEARCHES {
            (self.rare.searches, self.released_search) = Default::default();
        }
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

    pub(super) fn is_restored(&self) -> bool {
        self.restored.is_some()
    }

    /// With those of the claims that it has absorbed.
    pub(super) fn moments(&self) -> impl Iterator<Item = Moment> {
        self.rare.absorbed.iter().copied().chain([self.moment()])
    }

    pub(super) fn restore(&mut self, now: Moment) {
        (self.era, self.restored, self.kept_from) = (now.era, Some(now.stamp), None);
        (self.rare.joined, self.rare.reprieved, self.rare.absorbed) = Default::default();
    }

    pub(super) fn restamp(&mut self, new: impl Fn(Stamp) -> Stamp) {
        let stamps = self.entered.values_mut().chain(&mut self.withdrawn_at);
        stamps.chain(&mut self.started).chain([&mut self.asked]).for_each(|at| *at = new(*at));
    }

    pub fn all_series(&self) -> impl Iterator<Item = &String> {
        self.earlier_series.iter().chain(&self.series)
    }
}
