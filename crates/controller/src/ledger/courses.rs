//! The iterates of each user's latest calibrations, by their series. A series' jobs cannot show
//! these: some are only trials, and those that a logbook has answered never reach the cluster.

use super::{Ledger, Stamp};
use ebbtide_protocol::{Iterate, Verdict};
use serde::{Deserialize, Serialize};

const COURSES_KEPT: usize = 100;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Course {
    /// They are [thinned](Iterate::thin).
    pub iterates: Vec<Iterate>,
    /// Whether the latest run has yet to come as far as an earlier one did.
    pub(super) is_behind: bool,
    pub(super) changed: Stamp,
    /// All that its search asked for, once that has ended.
    gradients: Option<u64>,
    /// That of a search in the cluster, until its result is saved.
    pub(super) verdict: Option<Verdict>,
}

impl Course {
    pub fn gradients(&self) -> Option<u64> {
        self.gradients.or(self.iterates.last().map(|last| last.gradients))
    }

    pub(super) fn end(&mut self, gradients: Option<u64>) {
        (self.gradients, self.is_behind) = (gradients.or(self.gradients), false);
    }

    /// Tells whether the iterate is news.
    pub(super) fn reach(&mut self, new: Iterate, is_fresh: bool) -> bool {
        let at = self.iterates.partition_point(|old| old.iteration < new.iteration);
        let is_known = |old: &Iterate| old.iteration > new.iteration || *old == new;
        let is_news = is_fresh || !self.iterates.get(at).is_some_and(is_known);
        if is_news {
            self.iterates.truncate(at);
            self.iterates.push(new);
            Iterate::thin(&mut self.iterates);
            self.gradients = None;
        }
        self.is_behind = self.iterates.last() != Some(&new);
        is_news
    }
}

impl Ledger {
    pub fn course(&self, user: &str, series: &str) -> Option<&Course> {
        self.accounts.get(user)?.courses.get(series)
    }

    /// A run that is not fresh passes an earlier one's points, and leaves its later ones standing.
    pub(super) fn reach(&mut self, user: &str, series: &str, iterates: &[Iterate], is_fresh: bool) {
        if !iterates.is_empty() {
            let mut course = self.course(user, series).cloned().unwrap_or_default();
            let news = iterates.iter().filter(|&&it| course.reach(it, is_fresh)).count();
            self.show_course(user, series, course, news > 0);
        }
    }

    pub(super) fn show_course(&mut self, user: &str, series: &str, course: Course, is_news: bool) {
        let (changed, account) = (self.stamp, self.account(user));
        account.courses.insert(series.into(), Course { changed, verdict: None, ..course });
        if is_news {
            account.conclusions.remove(series);
        }
        if account.courses.len() > COURSES_KEPT {
            let oldest = account.courses.iter().min_by_key(|(_, course)| course.changed);
            let oldest = oldest.expect("there are many").0.clone();
            account.courses.remove(&oldest);
        }
    }
}

#[test]
fn a_long_course_keeps_its_ends_and_its_least_misfit_and_stays_small() {
    let mut course = Course::default();
    let at = |iteration| Iterate {
        iteration,
        misfit: f64::from(iteration != 77),
        prior: 0.0,
        gradients: iteration + 1,
    };
    assert!((0..=5001).all(|n| course.reach(at(n), false)));
    assert!((0..5001).all(|n| !course.reach(at(n), false) && course.is_behind));
    assert_eq!([course.iterates.first(), course.iterates.last()], [Some(&at(0)), Some(&at(5001))]);
    assert!(course.iterates.contains(&at(77)));
    assert!((64..=129).contains(&course.iterates.len()));
}
