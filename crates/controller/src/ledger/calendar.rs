//! The dates of stamps. Stamps stand still while there is no leader, and dates do not.

use super::Stamp;
use serde::{Deserialize, Serialize};

/// An embedded cluster has one for each start.
const OFFSETS_KEPT: usize = 4096;

/// From which stamp on the date is how many microseconds ahead.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Calendar(Vec<(Stamp, i64)>);

impl Calendar {
    pub fn offset(&self, stamp: Stamp) -> i64 {
        self.0[..self.0.partition_point(|&(from, _)| from <= stamp)].last().map_or(0, |last| last.1)
    }

    /// In microseconds since 1970.
    pub fn date(&self, stamp: Stamp) -> u64 {
        stamp.saturating_add_signed(self.offset(stamp))
    }

    /// The stamp that the ledger had on a date.
    pub(super) fn stamp(&self, date: u64) -> Stamp {
        let has_begun = |&(from, offset): &(Stamp, i64)| from.saturating_add_signed(offset) <= date;
        let begun = self.0.iter().rposition(has_begun);
        let stamp = date.saturating_sub_signed(begun.map_or(0, |at| self.0[at].1));
        let next = self.0.get(begun.map_or(0, |at| at + 1));
        next.map_or(stamp, |&(from, _)| stamp.min(from.saturating_sub(1)))
    }

    pub fn seconds(&self, stamp: Stamp) -> f64 {
        std::time::Duration::from_micros(self.date(stamp)).as_secs_f64()
    }

    /// The last stamp up to which it has had the same leaders as another. Each leader finds an offset
    /// of its own, to the microsecond, so this does not rest on any clock being right.
    pub(super) fn shared_with(&self, other: &Self) -> Stamp {
        let last = self.0.iter().rfind(|entry| other.0.binary_search(entry).is_ok());
        let next = self.0.iter().chain(&other.0).filter(|&entry| Some(entry) > last).min();
        next.map_or(Stamp::MAX, |&(from, _)| from.saturating_sub(1))
    }

    /// With the dates of another, as far as its `end`.
    pub(super) fn after(&self, earlier: &Self, end: Stamp) -> Self {
        let later = self.0.iter().filter(|&&(from, _)| from > end + 1).copied();
        let mut joined = earlier.clone();
        let own = [(end + 1, self.offset(end + 1))].into_iter().chain(later);
        own.for_each(|(from, offset)| joined.set(from, offset));
        joined
    }

    pub(super) fn set(&mut self, now: Stamp, offset: i64) {
        if self.offset(now) != offset {
            self.0.push((now, offset));
        }
        if self.0.len() > OFFSETS_KEPT {
            // Of the older half, the one whose loss moves its dates least.
            let step = |&i: &usize| self.0[i].1.abs_diff(self.0[i - 1].1);
            let least = (1..OFFSETS_KEPT / 2).min_by_key(step).expect("there are many");
            self.0.remove(least);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn it_stays_small_and_forgets_only_short_stops() {
        let (mut calendar, mut offsets) = (Calendar::default(), vec![0]);
        for start in 1..3 * OFFSETS_KEPT {
            offsets.push(offsets[start - 1] + if start % 100 == 0 { 1 << 40 } else { 1 });
            calendar.set(10 * start as Stamp, offsets[start]);
        }
        assert_eq!(calendar.0.len(), OFFSETS_KEPT);
        for (start, &offset) in offsets.iter().enumerate() {
            let error = calendar.offset(10 * start as Stamp + 5).abs_diff(offset);
            assert!(error < if start > 5 * OFFSETS_KEPT / 2 { 1 } else { 100 });
        }
    }
}
