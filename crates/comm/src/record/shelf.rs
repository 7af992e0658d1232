//! The chapters of a record that are on disk.
//!
//! Their index goes to disk too, a page at a time, so the memory that it takes has a fixed bound.

use super::{Chapter, Disk, damaged, encode};
use crate::MOST_STEPS;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use std::io;
use std::sync::Arc;

const PAGE_ENTRIES: usize = 8;
/// The most that the index holds in memory.
pub(super) const INDEX_BYTES: usize =
    (MOST_STEPS.ilog(PAGE_ENTRIES as u64) as usize + 1) * PAGE_ENTRIES * size_of::<Entry>();

/// Where a chapter is, or at a higher level a page of entries.
#[derive(Clone, Copy, Serialize, Deserialize)]
struct Entry {
    level: u8,
    /// The step after its last.
    end: u64,
    offset: u64,
    len: usize,
    checksum: [u8; 16],
}

#[derive(Clone)]
pub(super) struct Shelf {
    disk: Arc<dyn Disk>,
    /// In the order of their steps, and so of falling level.
    entries: Vec<Entry>,
}

impl Shelf {
    pub fn new(disk: Arc<dyn Disk>) -> Self {
        Self { disk, entries: Vec::new() }
    }

    /// The step after the last that is here.
    pub fn end(&self) -> u64 {
        self.entries.last().map_or(0, |entry| entry.end)
    }

    pub fn put(&mut self, chapter: &Chapter) -> io::Result<()> {
        let mut entry = self.write(chapter, 0, chapter.end())?;
        loop {
            self.entries.push(entry);
            let start = self.entries.partition_point(|other| other.level > entry.level);
            if self.entries.len() - start < PAGE_ENTRIES {
                return Ok(());
            }
            let page = self.entries.split_off(start);
            entry = self.write(&page, entry.level + 1, entry.end)?;
        }
    }

    /// The first chapter that ends after `step`, which is before [`end`](Self::end).
    pub fn get(&self, step: u64) -> io::Result<Chapter> {
        let find = |entries: &[Entry]| entries[entries.partition_point(|entry| entry.end <= step)];
        let mut entry = find(&self.entries);
        while entry.level > 0 {
            entry = find(&self.read::<Vec<Entry>>(entry)?);
        }
        self.read(entry)
    }

    pub fn chapters(&self) -> impl Iterator<Item = io::Result<Chapter>> {
        let from = |step| (step < self.end()).then(|| self.get(step));
        std::iter::successors(from(0), move |last| from(last.as_ref().ok()?.end()))
    }

    fn write(&self, contents: &impl Serialize, level: u8, end: u64) -> io::Result<Entry> {
        let bytes = encode(contents);
        let offset = self.disk.append(&bytes)?;
        Ok(Entry { level, end, offset, len: bytes.len(), checksum: checksum(&bytes) })
    }

    fn read<T: DeserializeOwned>(&self, entry: Entry) -> io::Result<T> {
        let mut bytes = vec![0; entry.len];
        self.disk.read(entry.offset, &mut bytes)?;
        if checksum(&bytes) != entry.checksum {
            return Err(damaged("its checksum is wrong"));
        }
        postcard::from_bytes(&bytes).map_err(damaged)
    }
}

fn checksum(bytes: &[u8]) -> [u8; 16] {
    *blake3::hash(bytes).as_bytes().first_chunk().expect("a hash is longer")
}
