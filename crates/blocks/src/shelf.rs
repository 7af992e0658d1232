//! Writes a state's fields to disk behind the steps that follow it, and reads them back ahead of the
//! steps that need them. See `journal/snapshots-on-disk.md`.
//!
//! The rows go as they lie in memory, with their halos, in bands that each have a checksum.

use crate::board::{Errand, Job};
use crate::margin::Margin;
use crate::memory::Line;
use crate::order::Order;
use crate::{Area, Block, DivisionId, Fault, Field};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use std::io;
use std::ops::Range;
use std::sync::Arc;
use twox_hash::XxHash3_64;

/// A band of about this size is still in the cache when its checksum is taken.
const BAND_BYTES: usize = 512 << 10;

/// The room for one state's rows. What comes back is checked.
pub trait Slot: Send + Sync {
    fn write(&self, offset: u64, bytes: &[u8]) -> io::Result<()>;
    fn read(&self, offset: u64, bytes: &mut [u8]) -> io::Result<()>;
}

/// Says what a slot holds.
#[derive(Default, Serialize, Deserialize)]
pub struct Receipt {
    fields: Vec<Entry>,
}

#[derive(Serialize, Deserialize)]
struct Entry {
    layers: usize,
    /// With the width of a vector, the cells that it holds decide where each element lies.
    division: DivisionId,
    held: Area,
    vector: usize,
    halo: Margin,
    /// By band, unless it could not be written.
    checksums: Vec<Option<u64>>,
}

/// A state that is on its way to disk.
#[derive(Clone, Default)]
pub struct Shelving(Arc<Mutex<Written>>);

#[derive(Default)]
struct Written {
    receipt: Receipt,
    /// Those that have its jobs, once all are queued.
    batches: Option<u64>,
}

/// One whose jobs are not all queued. It holds the fields, so no lane waits to write over them.
pub(crate) struct Unwritten {
    fields: Vec<Field>,
    slot: Arc<dyn Slot>,
    shelving: Shelving,
    /// The batches that will each take a share.
    shares: usize,
    /// Those that are left, once it has let a batch pass.
    bands: Option<Vec<Band>>,
}

/// Some rows of a stored field.
struct Band {
    field: usize,
    nth: usize,
    rows: Range<i32>,
    memory: *mut [u8],
    /// In the slot.
    offset: u64,
}

// SAFETY: the block keeps the memory until the band's batch has ended, and orders all jobs on it.
unsafe impl Send for Band {}
// SAFETY: as for `Send`.
unsafe impl Sync for Band {}

pub enum Chore {
    Write(Transfer, Shelving),
    /// With the checksum of its one band.
    Read(Transfer, u64),
}

pub struct Transfer(Arc<dyn Slot>, Vec<Band>);

impl Chore {
    pub fn run(&self) -> Result<(), Fault> {
        match self {
            Self::Write(Transfer(slot, bands), Shelving(written)) => {
                for band in bands {
                    // SAFETY: the jobs that wrote these rows have ended, and their next writers wait.
                    let bytes = unsafe { &*band.memory };
                    let checksum = XxHash3_64::oneshot(bytes);
                    written.lock().receipt.fields[band.field].checksums[band.nth] =
                        slot.write(band.offset, bytes).ok().map(|()| checksum);
                }
                Ok(())
            }
            Self::Read(Transfer(slot, bands), checksum) => {
                let Band { memory, offset, .. } = bands[0];
                // SAFETY: the jobs that used these rows have passed, and their readers wait.
                let bytes = unsafe { &mut *memory };
                let is_read = slot.read(offset, bytes).is_ok();
                (is_read && XxHash3_64::oneshot(bytes) == *checksum)
                    .then_some(())
                    .ok_or(Fault::Lost)
            }
        }
    }
}

impl Block {
    /// What a slot must have for these.
    pub fn shelf_bytes(&self, fields: &[Field]) -> u64 {
        fields
            .iter()
            .map(|it| (self.layout.capacity * it.layers() * size_of::<Line>()) as u64)
            .sum()
    }

    /// Spreads the writing over so many forward `steps`, and holds the fields no longer. All blocks
    /// must call this alike, whether or not their slots take anything.
    pub fn shelve(&mut self, fields: Vec<Field>, slot: Arc<dyn Slot>, steps: u64) -> Shelving {
        self.end_shelving();
        let (shelving, batches) = (Shelving::default(), steps as usize / self.tuning.steps[0]);
        let shares = batches.saturating_sub(1);
        let unwritten = Unwritten { fields, slot, shelving: shelving.clone(), shares, bands: None };
        self.unwritten = Some(unwritten);
        if shares == 0 {
            self.end_shelving();
        }
        shelving
    }

    /// Queues what is left of that. All blocks must call this alike.
    pub fn end_shelving(&mut self) {
        if self.unwritten.is_some() {
            self.flush();
        }
        if let Some(mut unwritten) = self.unwritten.take() {
            unwritten.shares = 1;
            unwritten.begin();
            let job = self.write_share(unwritten);
            self.submit_chores(Vec::from_iter(job));
        }
    }

    /// Waits for a state whose jobs are all queued. Gives nothing if its slot did not take all.
    pub fn receipt(&mut self, Shelving(written): Shelving) -> Result<Option<Receipt>, Fault> {
        let batches = written.lock().batches.expect("its shelving has ended");
        self.advance(batches, 0)?;
        let receipt = std::mem::take(&mut written.lock().receipt);
        let is_whole = receipt.fields.iter().flat_map(|it| &it.checksums).all(Option::is_some);
        Ok(is_whole.then_some(receipt))
    }

    /// Only queues the reading, so a fault shows later. All blocks must call this alike.
    pub fn unshelve(
        &mut self,
        receipt: &Receipt,
        slot: Arc<dyn Slot>,
    ) -> Result<Vec<Field>, Fault> {
        self.flush();
        // It belongs to the chain of repeats, and takes its memory as they do.
        self.is_reverse = false;
        let (mut fields, mut jobs, mut offset) = (Vec::new(), Vec::new(), 0);
        for Entry { layers, division, held, vector, halo, checksums } in &receipt.fields {
            self.enter(*division);
            if (held, *vector) != (&self.layout.held, self.layout.vector.0) {
                self.threads.fail(Fault::Lost);
                return Err(Fault::Lost);
            }
            let field = Field::stored(*layers, self.buffer(*layers).into(), self.layout.clone());
            field.deepen(*halo);
            let own = bands(&field, fields.len(), &mut offset);
            let areas = Vec::from_iter(own.iter().map(|band| self.across(band.rows.clone())));
            let mut order = self.wave(areas.into_iter(), Margin::default());
            order.replaces(&mut field.buffer().uses());
            for (band, checksum) in own.into_iter().zip(checksums) {
                let (nth, checksum) = (band.nth, checksum.expect("a receipt is whole"));
                jobs.push(job(
                    &order,
                    nth,
                    Chore::Read(Transfer(slot.clone(), vec![band]), checksum),
                ));
            }
            fields.push(field);
        }
        self.fit_pool();
        self.submit_chores(jobs);
        Ok(fields)
    }

    /// Takes a state to where its step would be repeated now, so that no repeat need wait for that.
    pub fn bring_for_repeat(&mut self, step: u64, fields: &[Field]) {
        if let Some([_, id]) = self.team.as_ref().map(|team| team.course.itinerary.forward(step)) {
            self.enter(id);
            self.bring(fields);
        }
    }

    /// For a batch that is being launched. The first has made the fields, and writing them then would
    /// hold up the halos of the second.
    pub(crate) fn write_behind(&mut self) -> Option<Job> {
        let mut unwritten = self.unwritten.take()?;
        if unwritten.bands.is_some() {
            return self.write_share(unwritten);
        }
        unwritten.begin();
        self.unwritten = Some(unwritten);
        None
    }

    /// One job for a batch, since a file takes only one write at a time.
    fn write_share(&mut self, mut unwritten: Unwritten) -> Option<Job> {
        let Unwritten { fields, slot, shelving, shares, bands } = &mut unwritten;
        let bands = bands.as_mut().expect("it has begun");
        let share = Vec::from_iter(bands.drain(..bands.len().div_ceil(*shares)));
        let job = (!share.is_empty()).then(|| {
            // This covers any division's rows.
            let all = Area::whole(self.layout.frame);
            let mut order = self.wave([all].into_iter(), Margin::default());
            for own in share.chunk_by(|a, b| a.field == b.field) {
                order.reads(&mut fields[own[0].field].buffer().uses());
            }
            job(&order, 0, Chore::Write(Transfer(slot.clone(), share), shelving.clone()))
        });
        *shares -= 1;
        match *shares {
            0 => shelving.0.lock().batches = Some(self.submitted + 1),
            _ => self.unwritten = Some(unwritten),
        }
        job
    }

    fn across(&self, rows: Range<i32>) -> Area {
        Area { rows, ..Area::whole(self.layout.shape) }
    }

    /// As a batch of their own.
    fn submit_chores(&mut self, jobs: Vec<Job>) {
        self.threads.submit(jobs, Vec::new());
        self.submitted += 1;
    }
}

impl Unwritten {
    /// Once the fields have their buffers. Their halos can only grow from here on.
    fn begin(&mut self) {
        if self.bands.is_some() {
            return;
        }
        let (mut offset, each) = (0, self.fields.iter().enumerate());
        let bands = Vec::from_iter(each.flat_map(|(nth, field)| bands(field, nth, &mut offset)));
        let entry = |(nth, field): (usize, &Field)| Entry {
            layers: field.layers(),
            division: field.layout().division,
            held: field.layout().held.clone(),
            vector: field.layout().vector.0,
            halo: field.deepen(Margin::default()).0,
            checksums: bands.iter().filter(|band| band.field == nth).map(|_| None).collect(),
        };
        self.shelving.0.lock().receipt.fields = self.fields.iter().enumerate().map(entry).collect();
        self.fields.iter_mut().for_each(|field| *field = field.pinned());
        self.bands = Some(bands);
    }
}

/// They lie one after another in a slot, from the `offset` on. A field has at least one.
fn bands(field: &Field, place: usize, offset: &mut u64) -> Vec<Band> {
    let (layout, group_bytes) = (field.layout(), field.layers() * size_of::<Line>());
    let rows = layout.shape[0];
    let count = (layout.size * group_bytes / BAND_BYTES).clamp(1, rows);
    let band = |nth: usize| {
        let rows = (rows * nth / count) as i32..(rows * (nth + 1) / count) as i32;
        let [from, to] = [rows.start, rows.end].map(|y| layout.groups_before(y) * group_bytes);
        let first = field.buffer().first().cast::<u8>().wrapping_add(from);
        let memory = std::ptr::slice_from_raw_parts_mut(first, to - from);
        let offset = std::mem::replace(offset, *offset + (to - from) as u64);
        Band { field: place, nth, rows, memory, offset }
    };
    (0..count).map(band).collect()
}

fn job(order: &Order, nth: usize, chore: Chore) -> Job {
    let (area, progress) = &order.wave.parts[nth];
    let (errand, waits) = (Errand::Chore(chore), order.waits(area, [0, 0]));
    Job { errand, progress: progress.clone(), waits, turn: area.rows.start, end: area.rows.end }
}
