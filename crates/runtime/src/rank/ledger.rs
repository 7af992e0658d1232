//! What a rank has added to the misfit, the gradients and the outputs.
//!
//! Each target has one open row. A write to another row closes it, and closed rows go to disk, so
//! that neither a long output nor the gradient of streamed forcing grows in memory.

use ebbtide_comm::Disk;
use ebbtide_ir::{Array, ExactSum};
use serde::{Deserialize, Serialize};
use std::io;

/// Closed rows go to disk when they take this much.
pub const LOG_BYTES: usize = 16 << 10;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Entry {
    pub target: usize,
    /// A gradient's record, or a number that orders an output's steps over the whole run.
    pub row: Option<u64>,
    pub elements: Array,
    /// The number of its last write, among all the rank's.
    order: u64,
}

#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Ledger {
    pub misfit: ExactSum,
    pub reference: crate::comparison::Tally,
    pub kinks: u64,
    writes: u64,
    open: Vec<Option<Entry>>,
    closed: Vec<Entry>,
    closed_bytes: usize,
    /// The newest page on disk. Each page starts with the one before it.
    #[serde(skip)]
    spilled: Option<Page>,
    /// The bytes that have gone to disk since this was last taken.
    #[serde(skip)]
    pub newly_spilled: u64,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
struct Page {
    offset: u64,
    len: usize,
    checksum: [u8; 32],
}

impl Ledger {
    pub fn new(targets: usize) -> Self {
        Self { open: vec![None; targets], ..Self::default() }
    }

    /// Writes over a target's row, or adds to it.
    pub fn write(
        &mut self,
        (target, row): (usize, Option<u64>),
        mut elements: Array,
        adds: bool,
        disk: &dyn Disk,
    ) -> io::Result<()> {
        match self.open[target].take() {
            Some(old) if old.row != row => self.close(old, disk)?,
            Some(Entry { elements: mut sums, .. }) if adds => {
                sums.make_mut().iter_mut().zip(&*elements).for_each(|(sum, x)| *sum += x);
                elements = sums;
            }
            _ => {}
        }
        self.writes += 1;
        self.open[target] = Some(Entry { target, row, elements, order: self.writes });
        Ok(())
    }

    pub fn close(&mut self, entry: Entry, disk: &dyn Disk) -> io::Result<()> {
        self.closed_bytes += size_of::<Entry>() + Array::footprint(entry.elements.len());
        self.closed.push(entry);
        if self.closed_bytes >= LOG_BYTES {
            let bytes =
                postcard::to_stdvec(&(self.spilled, &self.closed)).map_err(io::Error::other)?;
            let (offset, checksum) = (disk.append(&bytes)?, blake3::hash(&bytes).into());
            self.spilled = Some(Page { offset, len: bytes.len(), checksum });
            self.newly_spilled += bytes.len() as u64;
            self.closed.clear();
            self.closed_bytes = 0;
        }
        Ok(())
    }

    /// Reads back the rows that are on disk, a page at a time.
    pub fn spilled(
        &self,
        disk: &dyn Disk,
        mut visit: impl FnMut(Entry) -> io::Result<()>,
    ) -> io::Result<()> {
        let mut next = self.spilled;
        while let Some(Page { offset, len, checksum }) = next {
            let mut bytes = vec![0; len];
            disk.read(offset, &mut bytes)?;
            if blake3::hash(&bytes) != checksum {
                return Err(io::Error::other("the disk gave back other bytes than were written"));
            }
            let entries: Vec<Entry>;
            (next, entries) = postcard::from_bytes(&bytes).map_err(io::Error::other)?;
            entries.into_iter().try_for_each(&mut visit)?;
        }
        Ok(())
    }

    pub fn entries(&self, disk: &dyn Disk) -> io::Result<Vec<Entry>> {
        let mut entries: Vec<Entry> =
            self.open.iter().flatten().chain(&self.closed).cloned().collect();
        self.spilled(disk, |entry| {
            entries.push(entry);
            Ok(())
        })?;
        entries.sort_by_key(|entry| entry.order);
        Ok(entries)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::sync::Mutex;

    #[derive(Default)]
    struct MemoryDisk(Mutex<Vec<u8>>);

    impl Disk for MemoryDisk {
        fn append(&self, bytes: &[u8]) -> io::Result<u64> {
            let mut all = self.0.lock().unwrap();
            all.extend(bytes);
            Ok((all.len() - bytes.len()) as u64)
        }

        fn read(&self, offset: u64, bytes: &mut [u8]) -> io::Result<()> {
            bytes.copy_from_slice(&self.0.lock().unwrap()[offset as usize..][..bytes.len()]);
            Ok(())
        }
    }

    #[test]
    fn a_flipped_bit_in_a_spilled_row_is_an_error() {
        let (mut ledger, disk) = (Ledger::new(1), MemoryDisk::default());
        for row in 0..100 {
            ledger.write((0, Some(row)), [1.5; 64][..].into(), false, &disk).unwrap();
        }
        assert!(ledger.newly_spilled > 2 * LOG_BYTES as u64);
        for place in (0..ledger.newly_spilled as usize).step_by(97) {
            assert_eq!(ledger.entries(&disk).unwrap().len(), 100);
            disk.0.lock().unwrap()[place] ^= 1;
            assert!(ledger.entries(&disk).is_err(), "byte {place}");
            disk.0.lock().unwrap()[place] ^= 1;
        }
    }
}
