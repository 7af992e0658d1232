//! What a rank has added to the misfit, the gradients and the outputs.
//!
//! Each target has one open row. A write to another row of an output closes it, and closed rows go
//! to disk, so that a long output does not grow in memory. Nor does the gradient of streamed
//! forcing, which has a [`Table`].

use super::table::Table;
use crate::Idleness;
use ebbtide_comm::Disk;
use ebbtide_ir::{Array, ExactSum};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::io;
use std::ops::RangeInclusive;
use std::sync::Arc;

/// Closed rows go to disk when they take this much.
pub const LOG_BYTES: usize = 16 << 10;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Entry {
    pub target: usize,
    /// A gradient's record, or a number that orders an output's steps over the whole run.
    pub row: Option<u64>,
    pub elements: Array,
    /// The number of its last write, among all the rank's. Zero for a record's gradient.
    order: u64,
}

#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Ledger {
    pub misfit: ExactSum,
    pub reference: crate::comparison::Tally,
    pub kinks: u64,
    /// By source line, the loops that test their state.
    pub loops: BTreeMap<u32, Idleness>,
    writes: u64,
    open: Vec<Option<Entry>>,
    tables: BTreeMap<usize, Table>,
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
        if let Some(record) = row.filter(|_| adds) {
            if !elements.is_empty() {
                let table = self.tables.entry(target).or_insert_with(|| Table::new(elements.len()));
                self.newly_spilled += table.add(record, &elements, disk)?;
            }
            return Ok(());
        }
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

    /// It also takes back what [`Self::spilled`] gave.
    pub fn close(&mut self, entry: Entry, disk: &dyn Disk) -> io::Result<()> {
        if let Some((table, page)) = self.tables.get_mut(&entry.target).zip(entry.row) {
            self.newly_spilled += table.store(page, &entry.elements, disk)?;
            return Ok(());
        }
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

    /// Reads back all that is on disk, a page at a time. A table's page has its number for a row.
    pub fn spilled(
        &self,
        disk: &dyn Disk,
        mut visit: impl FnMut(Entry) -> io::Result<()>,
    ) -> io::Result<()> {
        for (&target, table) in &self.tables {
            for page in table.stored(disk) {
                let (number, elements) = page?;
                visit(Entry { target, row: Some(number), elements, order: 0 })?;
            }
        }
        self.logged(disk, |_, entries| entries.into_iter().try_for_each(&mut visit))
    }

    fn logged(
        &self,
        disk: &dyn Disk,
        mut visit: impl FnMut(Page, Vec<Entry>) -> io::Result<()>,
    ) -> io::Result<()> {
        let mut next = self.spilled;
        while let Some(page) = next {
            let entries;
            (next, entries) = page.read(disk)?;
            visit(page, entries)?;
        }
        Ok(())
    }

    fn held(&self) -> impl Iterator<Item = &Entry> {
        self.open.iter().flatten().chain(&self.closed)
    }
}

impl Page {
    /// Gives the page before it too.
    fn read(self, disk: &dyn Disk) -> io::Result<(Option<Self>, Vec<Entry>)> {
        let mut bytes = vec![0; self.len];
        read_checked(disk, self.offset, &mut bytes, self.checksum.into())?;
        postcard::from_bytes(&bytes).map_err(io::Error::other)
    }
}

/// The ledger of a rank that has ended.
#[derive(Clone, Default)]
pub struct Rows {
    kept: Option<(Ledger, Arc<dyn Disk>)>,
    /// By target, each page that has rows of it, with the least and the greatest of those.
    pages: BTreeMap<usize, Vec<(Page, [u64; 2])>>,
}

impl std::fmt::Debug for Rows {
    fn fmt(&self, f: &mut std::fmt::Formatter) -> std::fmt::Result {
        f.debug_struct("Rows").finish_non_exhaustive()
    }
}

impl Rows {
    pub(crate) fn new(ledger: Ledger, disk: Arc<dyn Disk>) -> Self {
        Self { kept: Some((ledger, disk)), pages: BTreeMap::new() }
    }

    /// Finds where the outputs' rows are, for [`Self::read`]. `visit` gets each with its target.
    pub(crate) fn index(&mut self, mut visit: impl FnMut(usize, u64)) -> io::Result<()> {
        let Some((ledger, disk)) = &self.kept else { return Ok(()) };
        let row = |entry: &Entry| Some((entry.target, entry.row?));
        ledger.held().filter_map(row).for_each(|(target, row)| visit(target, row));
        ledger.logged(&**disk, |page, entries| {
            for &Entry { target, row, .. } in &entries {
                row.inspect(|&row| visit(target, row));
                let (pages, row) = (self.pages.entry(target).or_default(), row.unwrap_or(0));
                match pages.last_mut() {
                    Some((last, ends)) if last.offset == page.offset => {
                        *ends = [row.min(ends[0]), row.max(ends[1])]
                    }
                    _ => pages.push((page, [row; 2])),
                }
            }
            Ok(())
        })
    }

    /// Some rows of some targets, in the order of their last writes.
    pub(crate) fn read(
        &self,
        is_asked: impl Fn(usize) -> bool,
        rows: &RangeInclusive<u64>,
    ) -> io::Result<Vec<Entry>> {
        let Some((ledger, disk)) = &self.kept else { return Ok(Vec::new()) };
        let is_wanted = |it: &Entry| is_asked(it.target) && rows.contains(&it.row.unwrap_or(0));
        let mut entries = Vec::from_iter(ledger.held().filter(|it| is_wanted(it)).cloned());
        let pages = self.pages.iter().filter(|(target, _)| is_asked(**target)).flat_map(|it| it.1);
        let pages = pages.filter(|(_, [first, last])| first <= rows.end() && last >= rows.start());
        for page in BTreeMap::from_iter(pages.map(|(page, _)| (page.offset, page))).into_values() {
            entries.extend(page.read(&**disk)?.1.into_iter().filter(is_wanted));
        }
        for (&target, table) in ledger.tables.iter().filter(|(target, _)| is_asked(**target)) {
            table.rows(&**disk, rows, |record, elements| {
                entries.push(Entry { target, row: Some(record), elements, order: 0 });
            })?;
        }
        entries.sort_by_key(|entry| (entry.order, entry.target, entry.row));
        Ok(entries)
    }
}

pub(super) fn read_checked(
    disk: &dyn Disk,
    offset: u64,
    bytes: &mut [u8],
    checksum: blake3::Hash,
) -> io::Result<()> {
    disk.read(offset, bytes)?;
    let wrong = || io::Error::other("the disk gave back other bytes than were written");
    (blake3::hash(bytes) == checksum).then_some(()).ok_or_else(wrong)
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

        fn replace(&self, offset: u64, bytes: &[u8]) -> io::Result<u64> {
            self.0.lock().unwrap()[offset as usize..][..bytes.len()].copy_from_slice(bytes);
            Ok(offset)
        }

        fn read(&self, offset: u64, bytes: &mut [u8]) -> io::Result<()> {
            bytes.copy_from_slice(&self.0.lock().unwrap()[offset as usize..][..bytes.len()]);
            Ok(())
        }
    }

    impl Ledger {
        fn entries(&self, disk: &MemoryDisk) -> io::Result<Vec<Entry>> {
            let copy = MemoryDisk(disk.0.lock().unwrap().clone().into());
            let mut rows = Rows::new(self.clone(), Arc::new(copy));
            rows.index(|_, _| ())?;
            rows.read(|_| true, &(0..=u64::MAX))
        }
    }

    #[test]
    fn records_that_come_round_take_no_more_room_and_spoil_no_checkpoint() {
        for len in [1, 200, 1000] {
            let (mut ledger, disk) = (Ledger::new(1), MemoryDisk::default());
            let records = [0, 1, 700, 5000, 5001];
            let go_round = |ledger: &mut Ledger, disk: &MemoryDisk| {
                for record in records {
                    ledger.write((0, Some(record)), Array::filled(len, 1.0), true, disk).unwrap();
                }
            };
            for round in 0..100 {
                let saved = ledger.clone();
                go_round(&mut ledger, &disk);
                go_round(&mut ledger, &disk);

                let bytes = postcard::to_stdvec(&saved).unwrap();
                let mut resumed: Ledger = postcard::from_bytes(&bytes).unwrap();
                let other = MemoryDisk::default();
                saved.spilled(&disk, |entry| resumed.close(entry, &other)).unwrap();
                go_round(&mut resumed, &other);
                let entries = resumed.entries(&other).unwrap();
                let sums = entries.iter().map(|entry| (entry.row, entry.elements[len - 1]));
                assert!(sums.eq(records.map(|record| (Some(record), f64::from(2 * round + 1)))));
            }
            let most = 2 * records.len() * 8 * len.max(super::super::PAGE_ELEMENTS);
            assert!(disk.0.lock().unwrap().len() <= most && ledger.newly_spilled <= most as u64);
            disk.0.lock().unwrap().iter_mut().step_by(997).for_each(|byte| *byte ^= 1);
            assert!(ledger.entries(&disk).is_err());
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
