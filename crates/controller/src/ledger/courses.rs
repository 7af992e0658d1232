//! The iterates of each user's latest calibrations, by their series. A series' jobs cannot show
//! these: some are only trials, and those that a logbook has answered never reach the cluster.

use super::{Ledger, Stamp};
use ebbtide_protocol::Iterate;
use serde::{Deserialize, Serialize};

const COURSES_KEPT: usize = 100;
const ITERATES_KEPT: u64 = 128;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Course {
    /// The latest, and of a long course every second or fourth before it, and so on.
    pub iterates: Vec<Iterate>,
    /// Whether the latest run has yet to come as far as an earlier one did.
    pub(super) is_behind: bool,
    pub(super) changed: Stamp,
}

impl Course {
    /// Tells whether the iterate is news.
    fn reach(&mut self, new: Iterate, is_fresh: bool) -> bool {
        let at = self.iterates.partition_point(|old| old.iteration < new.iteration);
        let is_known = |old: &Iterate| old.iteration > new.iteration || *old == new;
        let is_news = is_fresh || !self.iterates.get(at).is_some_and(is_known);
        if is_news {
            let stride = new.iteration.div_ceil(ITERATES_KEPT).next_power_of_two();
            self.iterates.truncate(at);
            self.iterates.retain(|old| old.iteration.is_multiple_of(stride));
            self.iterates.push(new);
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
    pub(super) fn reach(&mut self, user: &str, series: &str, iterate: Iterate, is_fresh: bool) {
        let (now, account) = (self.stamp, self.account(user));
        let course = account.courses.entry(series.into()).or_default();
        course.changed = now;
        if course.reach(iterate, is_fresh) {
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
fn a_long_course_keeps_its_ends_and_stays_small() {
    let mut course = Course::default();
    let at = |iteration| Iterate { iteration, misfit: 1.0, prior: 0.0, gradients: iteration + 1 };
    assert!((0..=5001).all(|n| course.reach(at(n), false)));
    assert!((0..5001).all(|n| !course.reach(at(n), false) && course.is_behind));
    assert_eq!([course.iterates.first(), course.iterates.last()], [Some(&at(0)), Some(&at(5001))]);
    assert!((64..=129).contains(&course.iterates.len()));
}
