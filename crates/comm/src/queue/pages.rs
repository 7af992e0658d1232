//! A queue's pages, in runs that its copies share until one of them changes.

use super::page::{Page, Seats};
use std::sync::Arc;

/// A copy has a reference to each run, and soon its own first and last run.
const RUN_PAGES: usize = 32;

/// A page, and the seats that are still in this queue. There is at least one.
pub(super) type Entry = (Arc<Page>, Seats);
/// A run, and a page within it.
pub(super) type Index = (usize, usize);

/// No run is empty.
#[derive(Clone, Default)]
pub(super) struct Pages(Vec<Arc<Vec<Entry>>>);

impl Pages {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn iter(&self) -> impl Iterator<Item = &Entry> {
        self.0.iter().flat_map(|run| run.iter())
    }

    pub fn indexed(&self) -> impl Iterator<Item = (Index, &Entry)> {
        let runs = self.0.iter().enumerate();
        runs.flat_map(|(r, run)| run.iter().enumerate().map(move |(p, entry)| ((r, p), entry)))
    }

    pub fn get(&self, (run, page): Index) -> &Entry {
        &self.0[run][page]
    }

    pub fn last(&self) -> Option<Index> {
        self.0.last().map(|run| (self.0.len() - 1, run.len() - 1))
    }

    pub fn push(&mut self, entry: Entry) {
        match self.0.last_mut().filter(|run| run.len() < RUN_PAGES) {
            Some(run) => Arc::make_mut(run).push(entry),
            None => self.0.push(vec![entry].into()),
        }
    }

    pub fn vacate(&mut self, (run, page): Index, seats: Seats) {
        let entries = Arc::make_mut(&mut self.0[run]);
        entries[page].1 &= !seats;
        if entries[page].1 == 0 {
            entries.remove(page);
        }
        if entries.is_empty() {
            self.0.remove(run);
        }
    }

    pub fn append(&mut self, other: &Self) {
        self.0.extend_from_slice(&other.0);
    }
}
