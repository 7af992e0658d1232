//! Writes a state's fields to disk behind the steps that follow it, and reads them back ahead of the
//! steps that need them. See `journal/snapshots-on-disk.md`.
//!
//! Only the groups that are right go to disk, as they lie in memory, in bands that each have a checksum.

use crate::board::{Errand, Job, Urgency};
use crate::margin::Margin;
use crate::memory::Line;
use crate::order::Wait;
use crate::parcels::{Absence, Courier, Parcel, Portion};
use crate::{Area, Block, DivisionId, Fault, Field};
use parking_lot::Mutex;
use rustc_hash::FxBuildHasher;
use serde::{Deserialize, Serialize};
use std::hash::BuildHasher;
use std::io;
use std::ops::Range;
use std::sync::Arc;
use twox_hash::XxHash3_64;

/// A band of about this size is still in the cache when its checksum is taken.
const BAND_BYTES: usize = 256 << 10;

/// The room for one state's rows. What comes back is checked.
pub trait Slot: Send + Sync {
    fn write(&self, offset: u64, bytes: &[u8]) -> io::Result<()>;
    fn read(&self, offset: u64, bytes: &mut [u8]) -> io::Result<()>;
}

/// Says what a slot holds.
#[derive(Default, Serialize, Deserialize)]
pub struct Receipt {
    fields: Vec<Entry>,
    /// How many make a whole copy.
    pub parcels: usize,
}

impl Receipt {
    /// The latest in which any of its fields lies.
    pub fn division(&self) -> DivisionId {
        self.fields.iter().map(|entry| entry.division).max().unwrap_or_default()
    }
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
    courier: Option<Arc<dyn Courier>>,
    /// The same for the copy. Each follows its field.
    parcels: Vec<(usize, Parcel)>,
}

/// Some rows of a stored field.
struct Band {
    field: usize,
    nth: usize,
    rows: Range<i32>,
    /// Of each row that has any.
    runs: Vec<*mut [u8]>,
    /// In the slot.
    offset: u64,
}

// SAFETY: the block keeps the memory until the band's batch has ended, and orders all jobs on it.
unsafe impl Send for Band {}
// SAFETY: as for `Send`.
unsafe impl Sync for Band {}

pub struct Chore {
    slot: Arc<dyn Slot>,
    band: Band,
    way: Way,
}

enum Way {
    Write(Shelving),
    /// With the band's checksum.
    Read(u64),
}

impl Band {
    fn bytes(&self) -> usize {
        self.runs.iter().map(|run| run.len()).sum()
    }
}

impl Chore {
    pub fn run(&self) -> Result<(), Fault> {
        let Self { slot, band, way } = self;
        let mut bytes = Vec::with_capacity(band.bytes());
        match way {
            Way::Write(Shelving(written)) => {
                // SAFETY: the jobs that wrote these rows have ended, and their next writers wait.
                band.runs.iter().for_each(|&run| bytes.extend_from_slice(unsafe { &*run }));
                let checksum = XxHash3_64::oneshot(&bytes);
                let checksum = slot.write(band.offset, &bytes).ok().map(|()| checksum);
                written.lock().receipt.fields[band.field].checksums[band.nth] = checksum;
            }
            Way::Read(checksum) => {
                bytes.resize(band.bytes(), 0);
                let is_read = bytes.is_empty() || slot.read(band.offset, &mut bytes).is_ok();
                if !is_read || XxHash3_64::oneshot(&bytes) != *checksum {
                    return Err(Fault::Lost);
                }
                let mut rest = &bytes[..];
                for &run in &band.runs {
                    let own = rest.split_off(..run.len()).expect("they were counted");
                    // SAFETY: the jobs that used these rows have passed, and their readers wait.
                    unsafe { &mut *run }.copy_from_slice(own);
                }
            }
        }
        Ok(())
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
    pub fn shelve(
        &mut self,
        fields: Vec<Field>,
        slot: Arc<dyn Slot>,
        courier: Option<Arc<dyn Courier>>,
        steps: u64,
    ) -> Shelving {
        self.end_shelving();
        let (shelving, batches) = (Shelving::default(), steps as usize / self.tuning.steps[0]);
        let shares = batches.saturating_sub(1);
        let (bands, parcels) = Default::default();
        self.unwritten = Some(Unwritten {
            fields,
            slot,
            shelving: shelving.clone(),
            shares,
            bands,
            courier,
            parcels,
        });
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
            let jobs = self.write_share(unwritten);
            self.submit_chores(jobs);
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
        absence: Absence,
    ) -> Result<Vec<Field>, Fault> {
        self.flush();
        // It belongs to the chain of repeats, and takes its memory as they do.
        self.is_reverse = false;
        let (mut fields, mut jobs, mut offset) = (Vec::new(), Vec::new(), 0);
        let is_absent = self.team.iter().any(|team| absence.blocks.contains(&team.peers.block));
        if let Some(team) = &mut self.team {
            // Blocks may have their receipts from different epochs.
            let shapes = receipt.fields.iter().map(|it| (it.layers, it.division, it.halo));
            team.digest =
                FxBuildHasher.hash_one((team.digest, Vec::from_iter(shapes), &absence.blocks));
        }
        let mut unpacked = 0;
        for Entry { layers, division, held, vector, halo, checksums } in &receipt.fields {
            self.enter(*division);
            if !is_absent && (held, *vector) != (&self.layout.held, self.layout.vector.0) {
                self.threads.fail(Fault::Lost);
                return Err(Fault::Lost);
            }
            let field = Field::stored(*layers, self.buffer(*layers).into(), self.layout.clone());
            field.deepen(*halo);
            if let Some(parcels) = absence.parcels.as_ref().filter(|_| fields.is_empty()) {
                self.return_parcels(parcels, &field, &mut jobs);
            }
            if is_absent {
                self.unpack(&field, &mut unpacked, &mut jobs);
                fields.push(field);
                continue;
            }
            let own = bands(&field, fields.len(), &mut offset);
            let areas = Vec::from_iter(own.iter().map(|band| self.across(band.rows.clone())));
            let mut order = self.wave(areas.into_iter(), Margin::default());
            order.replaces(&mut field.buffer().uses());
            for (band, checksum) in own.into_iter().zip(checksums) {
                let (nth, checksum) = (band.nth, checksum.expect("a receipt is whole"));
                let chore = Chore { slot: slot.clone(), band, way: Way::Read(checksum) };
                jobs.push(order.job(nth, Errand::Chore(chore, Urgency::Forward)));
            }
            fields.push(field);
        }
        if !absence.blocks.is_empty() {
            self.complete_halos(&fields, &absence.blocks, &mut jobs);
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
    pub(crate) fn write_behind(&mut self) -> Vec<Job> {
        let Some(mut unwritten) = self.unwritten.take() else { return Vec::new() };
        if unwritten.bands.is_some() {
            return self.write_share(unwritten);
        }
        unwritten.begin();
        self.unwritten = Some(unwritten);
        Vec::new()
    }

    fn write_share(&mut self, mut unwritten: Unwritten) -> Vec<Job> {
        let Unwritten { fields, slot, shelving, shares, bands, parcels, .. } = &mut unwritten;
        let bands = bands.as_mut().expect("it has begun");
        let write = |band: Band| {
            let field = &fields[band.field];
            let chore = Chore { slot: slot.clone(), band, way: Way::Write(shelving.clone()) };
            let mut job = self.job_behind(field, Errand::Chore(chore, Urgency::Forward));
            job.waits.extend(self.last_writes[1].replace(job.progress.clone()).map(Wait::for_end));
            job
        };
        let mut jobs = Vec::from_iter(bands.drain(..bands.len().div_ceil(*shares)).map(write));
        for (field, parcel) in parcels.drain(..parcels.len().div_ceil(*shares)) {
            jobs.push(
                self.job_behind(&fields[field], Errand::Parcel(parcel, Urgency::Forward, None)),
            );
        }
        *shares -= 1;
        match *shares {
            0 => shelving.0.lock().batches = Some(self.submitted + 1),
            _ => self.unwritten = Some(unwritten),
        }
        jobs
    }

    /// One that reads a field which is on its way to disk.
    fn job_behind(&mut self, field: &Field, errand: Errand) -> Job {
        // This covers any division's rows.
        let all = Area::whole(self.layout.frame);
        let (mut order, buffer) = (self.wave([all].into_iter(), Margin::default()), field.buffer());
        order.reads(&mut buffer.uses());
        // Forward steps then take the buffer only once this has ended, or if memory has no other.
        buffer.uses().is_reverse = true;
        order.job(0, errand)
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
        for (courier, (place, field)) in
            self.courier.iter().cycle().zip(self.fields.iter().enumerate())
        {
            for portion in Portion::all_of(field) {
                self.parcels
                    .push((place, Parcel::Pack(portion, self.parcels.len(), courier.clone())));
            }
        }
        let fields = self.fields.iter().enumerate().map(entry).collect();
        self.shelving.0.lock().receipt = Receipt { fields, parcels: self.parcels.len() };
        self.fields.iter_mut().for_each(|field| *field = field.pinned());
        self.bands = Some(bands);
    }
}

/// They lie one after another in a slot, from the `offset` on. A field has at least one.
fn bands(field: &Field, place: usize, offset: &mut u64) -> Vec<Band> {
    let (layout, group_bytes) = (field.layout(), field.layers() * size_of::<Line>());
    let right = layout.own.grown(field.deepen(Margin::default()).0).tile();
    let (rows, first) = (layout.shape[0], field.buffer().first().cast::<u8>());
    let count = (layout.size * group_bytes).div_ceil(BAND_BYTES).clamp(1, rows);
    let run = |y: i32| {
        let x = Some(layout.trimmed(y, right.x.clone())).filter(|x| !x.is_empty())?;
        let from = (layout.start(y) + x.start as isize) as usize * group_bytes;
        Some(std::ptr::slice_from_raw_parts_mut(first.wrapping_add(from), x.len() * group_bytes))
    };
    let band = |nth: usize| {
        let rows = (rows * nth / count) as i32..(rows * (nth + 1) / count) as i32;
        let runs = rows.clone().filter(|y| right.y.contains(y)).filter_map(run).collect();
        let band = Band { field: place, nth, rows, runs, offset: *offset };
        *offset += band.bytes() as u64;
        band
    };
    (0..count).map(band).collect()
}
