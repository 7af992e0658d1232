//! The gradient for one part of a streamed input: a sum for each record, in pages on disk.
//!
//! A record that comes round again is added to where it lies, so that the table's size does not
//! depend on the number of steps.

use ebbtide_comm::Disk;
use ebbtide_ir::Array;
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, VecDeque};
use std::io;
use std::ops::RangeInclusive;
use std::sync::{Arc, Weak};

/// Short rows share a page of this many elements. A longer row is a page by itself.
pub const PAGE_ELEMENTS: usize = 512;
/// What a page on disk takes in memory: its slot and its place in the index, and both again for a
/// checkpoint's copy.
pub const INDEX_BYTES: usize = 224;

pub fn rows_in_page(row_len: usize) -> u64 {
    (PAGE_ELEMENTS / row_len.max(1)).max(1) as u64
}

#[derive(Clone, Serialize, Deserialize)]
pub struct Table {
    row_len: usize,
    /// The one page that is in memory, and its number.
    open: Option<(u64, Array)>,
    #[serde(skip)]
    stored: BTreeMap<u64, Arc<Slot>>,
    /// Slots that pages have left, oldest first. A checkpoint's copy of the table may yet read them.
    #[serde(skip)]
    left: VecDeque<(Weak<Slot>, u64)>,
    /// The most pages that it has had on disk at once.
    #[serde(skip)]
    most_stored: usize,
}

struct Slot {
    offset: u64,
    checksum: blake3::Hash,
}

impl Table {
    /// A row has at least one element.
    pub fn new(row_len: usize) -> Self {
        let (open, stored, left, most_stored) = Default::default();
        Self { row_len, open, stored, left, most_stored }
    }

    fn rows_in_page(&self) -> u64 {
        rows_in_page(self.row_len)
    }

    fn page_len(&self) -> usize {
        self.rows_in_page() as usize * self.row_len
    }

    /// Like [`Self::store`], it gives the bytes by which the table has grown on disk.
    pub fn add(&mut self, record: u64, terms: &[f64], disk: &dyn Disk) -> io::Result<u64> {
        let (number, row) = (record / self.rows_in_page(), record % self.rows_in_page());
        let grown = match self.open.take_if(|(open, _)| *open != number) {
            Some((other, page)) => self.store(other, &page, disk)?,
            None => 0,
        };
        let mut page = match self.open.take() {
            Some((_, page)) => page,
            None => self.take(number, disk)?,
        };
        let sums = &mut page.make_mut()[row as usize * self.row_len..];
        sums.iter_mut().zip(terms).for_each(|(sum, x)| *sum += x);
        self.open = Some((number, page));
        Ok(grown)
    }

    pub fn store(&mut self, number: u64, page: &Array, disk: &dyn Disk) -> io::Result<u64> {
        let is_free = |(slot, _): &mut (Weak<Slot>, u64)| slot.strong_count() == 0;
        let free = self.left.pop_back_if(is_free).or_else(|| self.left.pop_front_if(is_free));
        let bytes = page.as_bytes();
        let offset = free.map_or_else(|| disk.append(bytes), |(_, at)| disk.replace(at, bytes))?;
        self.stored.insert(number, Arc::new(Slot { offset, checksum: blake3::hash(bytes) }));
        let more = self.stored.len().saturating_sub(self.most_stored);
        self.most_stored += more;
        Ok((more * bytes.len()) as u64)
    }

    fn take(&mut self, number: u64, disk: &dyn Disk) -> io::Result<Array> {
        let Some(slot) = self.stored.remove(&number) else {
            return Ok(Array::filled(self.page_len(), 0.0));
        };
        self.left.push_back((Arc::downgrade(&slot), slot.offset));
        self.read(&slot, disk)
    }

    fn read(&self, slot: &Slot, disk: &dyn Disk) -> io::Result<Array> {
        let mut page = Array::scratch(self.page_len());
        let bytes = bytemuck::cast_slice_mut(page.make_mut());
        super::ledger::read_checked(disk, slot.offset, bytes, slot.checksum)?;
        Ok(page)
    }

    /// Reads back the pages that are on disk, one at a time.
    pub fn stored(&self, disk: &dyn Disk) -> impl Iterator<Item = io::Result<(u64, Array)>> {
        self.stored.iter().map(move |(&number, slot)| Ok((number, self.read(slot, disk)?)))
    }

    /// Gives each of these records that has a gradient, in no fixed order.
    pub fn rows(
        &self,
        disk: &dyn Disk,
        records: &RangeInclusive<u64>,
        mut visit: impl FnMut(u64, Array),
    ) -> io::Result<()> {
        let pages = records.start() / self.rows_in_page()..=records.end() / self.rows_in_page();
        let stored =
            self.stored.range(pages).map(|(&n, slot)| self.read(slot, disk).map(|it| (n, it)));
        for page in stored.chain(self.open.clone().map(Ok)) {
            let (number, page) = page?;
            let rows = (number * self.rows_in_page()..).zip(page.chunks(self.row_len));
            let written =
                rows.filter(|(n, row)| records.contains(n) && row.iter().any(|&x| x != 0.0));
            written.for_each(|(record, row)| visit(record, row.into()));
        }
        Ok(())
    }
}
