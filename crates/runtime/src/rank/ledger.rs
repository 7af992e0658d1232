//! What a rank has added to the misfit, the gradients and the outputs.
//!
//! Each target has one open row. A write to another row of an output closes it, and closed rows go
//! to disk, so that a long output does not grow in memory. A page has rows of only one output, since
//! outputs are gathered one at a time. The gradient of streamed forcing has a [`Table`] instead.

use super::table::Table;
use crate::Idleness;
use ebbtide_comm::{Disk, Extent, Index};
use ebbtide_ir::{Array, ExactSum};
use parking_lot::Mutex;
use roaring::RoaringTreemap;
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::io;
use std::ops::RangeInclusive;
use std::sync::Arc;

/// The index lists the pages of so many neighbouring rows together.
const INDEXED_ROWS: u64 = 32;

/// The most that the closed rows of so many targets take before they go to disk.
pub fn log_bytes(targets: usize) -> usize {
    targets.max(16) << 10
}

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
    logs: BTreeMap<usize, Log>,
    /// The bytes that have gone to disk since this was last taken.
    #[serde(skip)]
    pub newly_spilled: u64,
    /// A checkpoint's copy keeps the few rows that it closes, or the disk would have them twice.
    #[serde(skip)]
    pub is_copy: bool,
}

/// An output's closed rows.
#[derive(Clone, Default, Serialize, Deserialize)]
struct Log {
    /// Those of the next page, encoded one after another.
    closed: Vec<u8>,
    /// The newest page on disk. Each page starts with the one before it.
    #[serde(skip)]
    spilled: Option<Extent>,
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
        let log = self.logs.entry(entry.target).or_default();
        postcard::to_io(&entry, &mut log.closed).map_err(io::Error::other)?;
        if !self.is_copy && log.closed.len() * self.open.len() >= log_bytes(self.open.len()) {
            drop(entry);
            let mut page = postcard::to_stdvec(&log.spilled).map_err(io::Error::other)?;
            page.extend(std::mem::take(&mut log.closed));
            log.spilled = Some(Extent::write(disk, &page)?);
            self.newly_spilled += page.len() as u64;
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
        let mut each = |_, entries: Vec<Entry>| entries.into_iter().try_for_each(&mut visit);
        self.logs.values().try_for_each(|log| log.pages(disk, &mut each))
    }

    /// A target's rows that are in memory.
    fn held(&self, target: usize) -> io::Result<Vec<Entry>> {
        let mut entries = decode(self.logs.get(&target).map_or(&[], |log| &log.closed))?;
        entries.extend(self.open[target].clone());
        Ok(entries)
    }
}

impl Log {
    fn pages(
        &self,
        disk: &dyn Disk,
        mut visit: impl FnMut(Extent, Vec<Entry>) -> io::Result<()>,
    ) -> io::Result<()> {
        let mut next = self.spilled;
        while let Some(page) = next {
            let entries;
            (next, entries) = read_page(page, disk)?;
            visit(page, entries)?;
        }
        Ok(())
    }
}

/// Gives the page before it too.
fn read_page(page: Extent, disk: &dyn Disk) -> io::Result<(Option<Extent>, Vec<Entry>)> {
    let bytes = page.read(disk)?;
    let (before, entries) = postcard::take_from_bytes(&bytes).map_err(io::Error::other)?;
    Ok((before, decode(entries)?))
}

fn decode(mut bytes: &[u8]) -> io::Result<Vec<Entry>> {
    let mut entries = Vec::new();
    while !bytes.is_empty() {
        let entry;
        (entry, bytes) = postcard::take_from_bytes(bytes).map_err(io::Error::other)?;
        entries.push(entry);
    }
    Ok(entries)
}

/// The ledger of a rank that has ended.
#[derive(Clone, Default)]
pub struct Rows {
    kept: Option<(Ledger, Arc<dyn Disk>)>,
    /// By [`key`].
    pages: Arc<Mutex<Index<Pages>>>,
    /// By target, the least and the greatest row on disk.
    ends: BTreeMap<usize, [u64; 2]>,
}

/// Each with its least and its greatest row.
type Pages = Vec<(Extent, [u64; 2])>;

fn key(target: usize, row: u64) -> u64 {
    (target as u64) << u32::BITS | (row / INDEXED_ROWS)
}

impl std::fmt::Debug for Rows {
    fn fmt(&self, f: &mut std::fmt::Formatter) -> std::fmt::Result {
        f.debug_struct("Rows").finish_non_exhaustive()
    }
}

impl Rows {
    pub(crate) fn new(ledger: Ledger, disk: Arc<dyn Disk>) -> Self {
        Self { kept: Some((ledger, disk)), ..Self::default() }
    }

    /// Finds where the outputs' rows are, for [`Self::read`]. `visit` gets those of each target.
    pub(crate) fn index(&mut self, mut visit: impl FnMut(usize, RoaringTreemap)) -> io::Result<()> {
        let Some((ledger, disk)) = &self.kept else { return Ok(()) };
        let (disk, index) = (&**disk, &mut *self.pages.lock());
        for target in 0..ledger.open.len() {
            let mut written =
                RoaringTreemap::from_iter(ledger.held(target)?.iter().flat_map(|it| it.row));
            ledger.logs.get(&target).unwrap_or(&Log::default()).pages(disk, |page, entries| {
                let mut rows = Vec::from_iter(entries.iter().map(|entry| entry.row.unwrap_or(0)));
                rows.sort_unstable();
                written.extend(entries.iter().filter_map(|entry| entry.row));
                let ends = [rows[0], rows[rows.len() - 1]];
                let all = self.ends.entry(target).or_insert(ends);
                *all = [ends[0].min(all[0]), ends[1].max(all[1])];
                rows.dedup_by_key(|row| key(target, *row));
                rows.into_iter().map(|row| key(target, row)).try_for_each(|key| {
                    let mut pages = index.get(key, disk)?.unwrap_or_default();
                    pages.push((page, ends));
                    index.insert(key, pages, disk)
                })
            })?;
            written.optimize();
            visit(target, written);
        }
        Ok(())
    }

    /// Some rows of some targets, in the order of their last writes.
    pub(crate) fn read(
        &self,
        is_asked: impl Fn(usize) -> bool,
        rows: &RangeInclusive<u64>,
    ) -> io::Result<Vec<Entry>> {
        let Some((ledger, disk)) = &self.kept else { return Ok(Vec::new()) };
        let (disk, mut entries) = (&**disk, Vec::new());
        let is_wanted = |entry: &Entry| rows.contains(&entry.row.unwrap_or(0));
        for target in (0..ledger.open.len()).filter(|&target| is_asked(target)) {
            entries.extend(ledger.held(target)?.into_iter().filter(is_wanted));
            let Some(&[least, greatest]) = self.ends.get(&target) else { continue };
            let (first, last) = (least.max(*rows.start()), greatest.min(*rows.end()));
            let mut pages = BTreeMap::new();
            for key in key(target, first)..=key(target, last) {
                let listed = self.pages.lock().get(key, disk)?.into_iter().flatten();
                let listed = listed.filter(|(_, ends)| ends[0] <= last && first <= ends[1]);
                pages.extend(listed.map(|(page, _)| (page.offset, page)));
            }
            for page in pages.into_values() {
                entries.extend(read_page(page, disk)?.1.into_iter().filter(is_wanted));
            }
        }
        for (&target, table) in ledger.tables.iter().filter(|(target, _)| is_asked(**target)) {
            table.rows(disk, rows, |record, elements| {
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
    use ebbtide_comm::testing::MemoryDisk;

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
    fn any_rows_of_one_of_many_outputs_are_found_after_a_resume() {
        let (mut ledger, disk) = (Ledger::new(40), MemoryDisk::default());
        // A lagging block writes its rows late, and a later loop's numbers start far on.
        let all = Vec::from_iter((0..900).chain(300_000..300_900).map(|n| 3 * (n ^ 4)));
        for (&row, target) in all.iter().flat_map(|row| (0..40).map(move |target| (row, target))) {
            let elements = Array::filled(1 + target, row as f64);
            ledger.write((target, Some(row)), elements, false, &disk).unwrap();
        }
        let bytes = postcard::to_stdvec(&ledger).unwrap();
        let (mut resumed, other): (Ledger, MemoryDisk) =
            (postcard::from_bytes(&bytes).unwrap(), Default::default());
        ledger.spilled(&disk, |entry| resumed.close(entry, &other)).unwrap();
        let (mut rows, mut count) = (Rows::new(resumed, Arc::new(other)), 0);
        rows.index(|_, rows| count += rows.len() as usize).unwrap();
        assert_eq!(count, 40 * all.len());
        for (target, asked) in [(0, 0..=u64::MAX), (7, 100..=100), (39, 999..=900_300), (1, 3..=3)]
        {
            let found = rows.read(|other| other == target, &asked).unwrap();
            let found = found.iter().map(|it| (it.row.unwrap(), it.elements[target]));
            assert!(found.eq(all.iter().filter(|n| asked.contains(n)).map(|&n| (n, n as f64))));
        }
    }

    #[test]
    fn a_flipped_bit_in_a_spilled_row_is_an_error() {
        let (mut ledger, disk) = (Ledger::new(1), MemoryDisk::default());
        for row in 0..100 {
            ledger.write((0, Some(row)), [1.5; 64][..].into(), false, &disk).unwrap();
        }
        assert!(ledger.newly_spilled > 2 * log_bytes(1) as u64);
        for place in (0..ledger.newly_spilled as usize).step_by(97) {
            assert_eq!(ledger.entries(&disk).unwrap().len(), 100);
            disk.0.lock().unwrap()[place] ^= 1;
            assert!(ledger.entries(&disk).is_err(), "byte {place}");
            disk.0.lock().unwrap()[place] ^= 1;
        }
    }
}
