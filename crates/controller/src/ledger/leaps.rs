//! Ages, in a ledger whose stamps have leapt.
//!
//! Two ledgers that are merged go on from the later of their stamps, though no time has passed. A new
//! ledger's stamps start at the date, so the leap can be all the time for which the cluster was stopped.

use super::{Era, Ledger, Moment, Stamp};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::time::Duration;

/// The stamps that count towards no age: from where to where, in order and apart.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Leaps(Vec<(Stamp, Stamp)>);

/// The stamps by which one of two merged ledgers was ahead. That time has passed for all that it knew,
/// but not for the other's news.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Gap {
    /// No claim from before this was such news.
    pub first: Stamp,
    pub from: Stamp,
    pub to: Stamp,
    /// The eras of that news, each with the stamp after which it begins. Releases did not note this.
    pub news: Option<BTreeMap<Era, Stamp>>,
}

impl Ledger {
    /// With all gaps, for ages that may as well seem too low.
    pub(super) fn all_leaps(&self) -> Leaps {
        let mut leaps = self.leaps.clone();
        self.gaps.iter().for_each(|gap| leaps.add(gap.from, gap.to));
        leaps
    }

    /// Whether what was made at that moment was older than `age` at a stamp.
    pub(super) fn was_older(&self, made: Moment, at: Stamp, age: Duration) -> bool {
        let was_news = |gap: &&Gap| match &gap.news {
            Some(news) => news.get(&made.era).is_some_and(|&known| made.stamp > known),
            None => made.stamp >= gap.first,
        };
        let mut leaps = self.leaps.clone();
        self.gaps.iter().filter(was_news).for_each(|gap| leaps.add(gap.from, gap.to));
        made.stamp < leaps.before(at, age)
    }

    /// Every claim with a stamp below this is older than `age`.
    pub(super) fn claimed_before(&self, age: Duration) -> Stamp {
        let (mut leaps, mut before) = (self.leaps.clone(), 0);
        // They are in order, so no gap that is yet to be added bears on a claim below `first`.
        for gap in &self.gaps {
            before = before.max(leaps.before(self.stamp, age).min(gap.first));
            leaps.add(gap.from, gap.to);
        }
        before.max(leaps.before(self.stamp, age))
    }
}

impl Leaps {
    pub fn add(&mut self, mut from: Stamp, mut to: Stamp) {
        let (start, end) = (from, to);
        for met in self.0.extract_if(.., |leap| leap.0 <= end && start <= leap.1) {
            (from, to) = (from.min(met.0), to.max(met.1));
        }
        self.0.insert(self.0.partition_point(|leap| leap.0 < from), (from, to));
    }

    pub fn join(&mut self, other: &Self) {
        other.0.iter().for_each(|&(from, to)| self.add(from, to));
    }

    /// What is older than `age` at `now` has a stamp below this.
    pub fn before(&self, now: Stamp, age: Duration) -> Stamp {
        let (mut end, mut left) = (now, age.as_micros().try_into().unwrap_or(Stamp::MAX));
        for &(from, to) in self.0.iter().rev().filter(|leap| leap.0 < now) {
            let lived = end.saturating_sub(to);
            if left <= lived {
                break;
            }
            (end, left) = (from, left - lived);
        }
        end.saturating_sub(left)
    }
}

#[test]
fn a_leap_ages_nothing() {
    let mut leaps = Leaps::default();
    [(500, 600), (100, 200), (150, 300)].into_iter().for_each(|(from, to)| leaps.add(from, to));
    let before = |age| leaps.before(610, Duration::from_micros(age));
    assert_eq!([0, 10, 11, 210, 211, 1000].map(before), [610, 600, 499, 300, 99, 0]);
}
