//! Telling a machine that has come to stay from one that keeps coming and going.

use ebbtide_protocol::timeouts::{PROBATION, RETURNS_REMEMBERED, Ticks};
use std::collections::BTreeMap;

/// When each address has lately become fit for work.
#[derive(Default)]
pub struct Arrivals(BTreeMap<String, Vec<Ticks>>);

impl Arrivals {
    pub fn note(&mut self, now: Ticks, address: &str) {
        self.0.entry(address.into()).or_default().push(now);
    }

    pub fn forget_the_past(&mut self, now: Ticks) {
        self.0.retain(|_, times| {
            times.retain(|time| now - time < RETURNS_REMEMBERED);
            !times.is_empty()
        });
    }

    /// Whether it has been up for long enough that a job may move for its sake.
    pub fn is_steady(&self, now: Ticks, address: &str) -> bool {
        let times = self.0.get(address).and_then(|times| times.split_last());
        times.is_none_or(|(last, earlier)| now - last >= PROBATION * earlier.len() as Ticks)
    }
}
