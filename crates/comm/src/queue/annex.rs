//! The room on a worker's disk for messages that wait there.

use crate::{Disk, Fault, lock};
use ebbtide_persist::damaged;
use std::collections::BTreeMap;
use std::io;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, Mutex, OnceLock};
use twox_hash::XxHash3_64;

pub(crate) struct Annex {
    disk: Arc<dyn Disk>,
    /// The start and the end of each stretch that is needed no longer. No two touch.
    holes: Mutex<BTreeMap<u64, u64>>,
    /// What it has taken of the disk, and how much of that is in use.
    taken_bytes: AtomicU64,
    used_bytes: AtomicU64,
    /// The stretches that are in use, and the most that have been.
    extents: [AtomicU64; 2],
    /// Whether some rank has had more messages waiting than was planned, whatever the timing.
    pub is_unplanned: AtomicBool,
    failure: OnceLock<Fault>,
}

/// Some bytes on the disk.
#[derive(Clone, Copy)]
pub(super) struct Extent {
    pub offset: u64,
    pub len: usize,
}

impl Annex {
    pub fn new(disk: Arc<dyn Disk>) -> Arc<Self> {
        let (holes, taken_bytes, used_bytes, extents, is_unplanned, failure) = Default::default();
        Arc::new(Self { disk, holes, taken_bytes, used_bytes, extents, is_unplanned, failure })
    }

    pub fn taken_bytes(&self) -> u64 {
        self.taken_bytes.load(Relaxed)
    }

    /// The most memory that the index of its pages has taken. Each has two stretches.
    pub fn peak_index_bytes(&self) -> u64 {
        self.extents[1].load(Relaxed) / 2 * super::INDEX_BYTES as u64
    }

    /// Whether it uses more than it leaves.
    pub fn is_crowded(&self) -> bool {
        let used = self.used_bytes.load(Relaxed);
        used > 0 && 2 * used > self.disk.free_bytes().saturating_add(self.taken_bytes())
    }

    /// Once there is one, a queue may have overlooked a message, so no rank may act on what it found.
    pub fn failure(&self) -> Option<&Fault> {
        self.failure.get()
    }

    pub(super) fn noting_failure<T>(&self, result: io::Result<T>) -> Option<T> {
        result.map_err(|error| self.failure.set(Fault::of_disk(&error))).ok()
    }

    pub(super) fn store(&self, bytes: &[u8]) -> io::Result<Extent> {
        let len = bytes.len();
        let offset = match self.take_hole(len as u64) {
            _ if len == 0 => 0,
            Some(offset) => self.disk.replace(offset, bytes)?,
            None => self.append(bytes)?,
        };
        self.used_bytes.fetch_add(len as u64, Relaxed);
        self.extents[1].fetch_max(self.extents[0].fetch_add(1, Relaxed) + 1, Relaxed);
        Ok(Extent { offset, len })
    }

    fn append(&self, bytes: &[u8]) -> io::Result<u64> {
        let len = bytes.len() as u64;
        let needed = self.taken_bytes.fetch_add(len, Relaxed) + len;
        self.disk.append(bytes).inspect_err(|error| {
            if ebbtide_persist::is_full(error) {
                _ = self.failure.set(Fault::Full(format!(
                    "the job's late messages need {:.2}MiB or more of it, and the job cannot go \
                     on there until that is free. Free the disk, or carry the requests in the \
                     state, so that memory is planned for them",
                    needed as f64 / f64::from(1 << 20)
                )));
            }
        })
    }

    pub(super) fn read(&self, offset: u64, bytes: &mut [u8], checksum: u64) -> io::Result<()> {
        self.disk.read(offset, bytes)?;
        if XxHash3_64::oneshot(bytes) == checksum {
            Ok(())
        } else {
            Err(damaged("its checksum is wrong"))
        }
    }

    pub(super) fn free(&self, Extent { offset, len }: Extent) {
        self.used_bytes.fetch_sub(len as u64, Relaxed);
        self.extents[0].fetch_sub(1, Relaxed);
        if len > 0 {
            let (mut holes, end) = (lock(&self.holes), offset + len as u64);
            let end = holes.remove(&end).unwrap_or(end);
            let before = holes.range(..offset).next_back().filter(|(_, end)| **end == offset);
            let start = before.map_or(offset, |(&start, _)| start);
            holes.insert(start, end);
        }
    }

    fn take_hole(&self, len: u64) -> Option<u64> {
        let mut holes = lock(&self.holes);
        let (&start, &end) = holes.iter().find(|&(start, end)| end - start >= len)?;
        holes.remove(&start);
        if start + len < end {
            holes.insert(start + len, end);
        }
        Some(start)
    }
}
