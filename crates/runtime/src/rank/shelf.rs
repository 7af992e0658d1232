//! A rank's snapshots on local disk: the second level of its schedule.
//!
//! Each has a slot of its own on the worker's volume, so nothing about them is held in memory. A
//! slot starts with a [`Label`], which is followed by a [`Contents`], the crossing and the arrays'
//! elements. Late messages that are on disk already stay where they are. A block's fields end the slot.

use super::Stop;
use super::block::Shipment;
use super::checksum::checksum;
use super::machine::Machine;
use super::timeline::{Snapshot, Timeline};
use crate::{PhasePlan, Piece, Plan};
use ebbtide_blocks::{Absence, Receipt, Slot};
use ebbtide_comm::{Allotment, Overflow, Volume};
use ebbtide_ir::Array;
use ebbtide_schedule::{DiskLevel, Holding};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::io;
use std::ops::Range;
use std::sync::Arc;
use twox_hash::XxHash3_64;

const VERSION: u64 = 1;
const USUAL_LABEL_BYTES: u64 = 16 << 10;
const GROUPS: usize = u64::BITS as usize;

/// The length of the contents, their checksum, and that of the elements.
type Label = [u64; 3];

#[derive(Serialize, Deserialize)]
struct Contents {
    lengths: Vec<usize>,
    /// The rest are as in [`Unlabelled`].
    witnesses: Witnesses,
    fields: Vec<usize>,
    row_bytes: u64,
    receipt: Option<Receipt>,
}

/// A state that is yet to be written, apart from its fields.
pub struct Unlabelled {
    pub position: u64,
    pub snapshot: Snapshot,
    pub witnesses: Witnesses,
    /// The places of a block's fields among the values, and what they take of the slot.
    pub fields: Vec<usize>,
    pub row_bytes: u64,
    /// Once those have been written.
    pub receipt: Option<Receipt>,
    /// If the block has a partner.
    pub shipment: Option<Arc<Shipment>>,
}

/// All of a slot but a block's fields. It is the same on all blocks, apart from the receipt's checksums.
#[derive(Serialize, Deserialize)]
pub struct Sealed {
    /// With the crossing.
    contents: Vec<u8>,
    elements: Vec<Vec<u8>>,
}

/// The part of a slot that has a block's fields.
pub struct Rows(Option<Arc<Allotment>>, Range<u64>);

impl Rows {
    pub fn last(self, bytes: u64) -> Self {
        let Self(allotment, Range { start, end }) = self;
        Self(allotment.filter(|_| bytes <= end - start), end.saturating_sub(bytes)..end)
    }

    fn allotment(&self) -> io::Result<&Allotment> {
        self.0.as_deref().ok_or(io::ErrorKind::StorageFull.into())
    }
}

impl Slot for Rows {
    fn write(&self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        self.allotment()?.write(self.1.start + offset, bytes)
    }

    fn read(&self, offset: u64, bytes: &mut [u8]) -> io::Result<()> {
        self.allotment()?.volume.read(self.1.start + offset, bytes)
    }
}

/// The checksums of the state before, and of this one.
type Witnesses = [Option<u64>; 2];

/// Where a rank's slots are.
#[derive(Default)]
pub struct Shelf {
    allotment: Option<Arc<Allotment>>,
    /// By phase: where the first slot starts, and its length.
    slots: Vec<(u64, u64)>,
    /// Where the last slot ends.
    pub end: u64,
    /// By the start of a slot, the messages that its snapshot has elsewhere on disk.
    overflows: BTreeMap<u64, Overflow>,
    pub has_failed: bool,
    /// The checksum of the state before the next that goes to disk.
    witness: Option<u64>,
    /// One that awaits the messages which cross it. It takes the place of the
    /// snapshot in memory that its sweep has yet to store.
    waiting: Option<Unlabelled>,
    /// The next that the reversal wants, if that has been read already.
    ahead: Option<Snapshot>,
}

/// Which of a loop's states a rank has written in the first pass.
#[derive(Default)]
pub struct Shelved {
    /// The position after the last.
    end: u64,
    /// The groups that lack one before that.
    lost: u64,
    /// For the positions that earlier epochs have passed: the blocks that have a state only with their
    /// partners, unless it is lost.
    inherited: Vec<Option<Arc<[usize]>>>,
}

impl Shelved {
    /// For each position in turn.
    pub fn inherit(&mut self, position: u64, absent: Option<Arc<[usize]>>) {
        self.inherited.push(absent);
        self.end = position + 1;
    }

    /// How many states it has from earlier epochs.
    pub fn inherited(&self) -> u64 {
        self.inherited.iter().flatten().count() as u64
    }

    /// The positions of those that it lacks.
    pub fn holes(&self) -> impl Iterator<Item = u64> {
        (0..).zip(&self.inherited).filter(|(_, it)| it.is_none()).map(|(position, _)| position)
    }

    /// Whether an inherited state, or the loop's first, is less than two stretches before this one.
    pub fn leads_to(&self, state: u64, disk: DiskLevel) -> bool {
        let is_held =
            |nth: usize| nth == 0 || self.inherited.get(nth - 1).is_some_and(Option::is_some);
        let last = state.checked_div(disk.period).filter(|_| !self.inherited.is_empty());
        last.is_some_and(|last| is_held(last as usize) || is_held(last as usize - 1))
    }

    fn lose_up_to(&mut self, end: u64, disk: DiskLevel) {
        self.lost |= (self.end..end).fold(0, |lost, at| lost | disk.group(at));
    }
}

impl Shelf {
    /// Lays a rank's slots out from `start` on.
    pub fn new(plan: &Plan, piece: &Piece, allotment: Option<Arc<Allotment>>, start: u64) -> Self {
        let mut shelf = Self { allotment, end: start, ..Self::default() };
        for (phase, &len) in plan.phases.iter().zip(&piece.snapshot_bytes) {
            shelf.slots.push((shelf.end, len));
            shelf.end += phase.schedule.disk.states * len;
        }
        shelf
    }

    fn pause(&mut self) {
        (self.witness, self.waiting) = (None, None);
    }

    /// Frees the late messages of the snapshots here, none of which may be used afterwards.
    pub fn abandon(&mut self) {
        self.pause();
        self.overflows.clear();
    }

    /// Says that a slot's label will soon be read.
    pub fn expect_label(&self, (phase, position): (usize, u64)) {
        let start = self.slot(phase, position).start;
        self.allotment.iter().for_each(|it| it.volume.expect(start, USUAL_LABEL_BYTES));
    }

    pub fn sealed(&self, (phase, position): (usize, u64)) -> io::Result<Sealed> {
        let allotment = self.allotment.as_ref().ok_or(io::ErrorKind::NotFound)?;
        let (contents, values) = unseal(&*allotment.volume, &self.slot(phase, position))?;
        Ok(Sealed { contents, elements: values.iter().map(|it| it.as_bytes().into()).collect() })
    }

    /// Takes another block's.
    pub fn seal(&self, (phase, position): (usize, u64), sealed: &Sealed) -> io::Result<()> {
        let allotment = self.allotment.as_ref().ok_or(io::ErrorKind::StorageFull)?;
        let elements = sealed.elements.iter().map(Vec::as_slice);
        seal(allotment, &self.slot(phase, position), &sealed.contents, elements, 0)
    }

    fn slot(&self, phase: usize, position: u64) -> Range<u64> {
        let (first, len) = self.slots[phase];
        first + position * len..first + (position + 1) * len
    }
}

impl Timeline {
    /// Sees to the disk level when a sweep has come to state `n`.
    pub fn shelve(&mut self, n: u64, values: &[Array]) -> io::Result<()> {
        let disk = self.trail().cursor.disk();
        if self.machine.is_lazy {
            return self.shelve_behind(n, values);
        } else if self.shelf.allotment.is_none() {
            return Ok(());
        }
        self.write_if_complete()?;
        if let Some(position) = disk.position(n) {
            let witnesses = [self.shelf.witness.take(), Some(checksum(values))];
            self.shelf.waiting =
                Some(Unlabelled { witnesses, ..self.unlabelled(position, values) });
        }
        if disk.position(n + 1).is_some() {
            self.shelf.witness = Some(checksum(values));
        }
        Ok(())
    }

    /// The same for a block. All must queue the same work, whatever becomes of their disks.
    fn shelve_behind(&mut self, n: u64, values: &[Array]) -> io::Result<()> {
        let disk = self.trail().cursor.disk();
        let labelled =
            if n.is_multiple_of(disk.period) { self.label_fields(false) } else { Ok(()) };
        if let Some(position) = disk.position(n) {
            let (phase, around) = (self.trails.len() - 1, &self.machine.around);
            let number = around.plan.phases[phase].offset + position;
            let shipment = around.copies.as_ref().map(|copies| copies.begin(number));
            // A thinned schedule has other states in the same slots.
            let shipment = shipment.filter(|_| !self.has_shed);
            if let Some(inherited) = self.trail().shelved.inherited.get_mut(position as usize) {
                *inherited = None;
            }
            let rows = Rows(self.shelf.allotment.clone(), self.shelf.slot(phase, position));
            let state = Unlabelled { shipment, ..self.unlabelled(position, values) };
            self.machine.fields().shelve(state, rows, disk.period);
        }
        if let Some(position) = disk.position(n + 1) {
            self.machine.fields().precede_shelving(position, values);
        }
        labelled
    }

    fn unlabelled(&mut self, position: u64, values: &[Array]) -> Unlabelled {
        let snapshot = Snapshot::new(values.into(), self.machine.link.snapshot(true));
        let (witnesses, fields, row_bytes, receipt, shipment) = Default::default();
        Unlabelled { position, snapshot, witnesses, fields, row_bytes, receipt, shipment }
    }

    /// For the states whose fields and numbers are ready, or for `all`.
    fn label_fields(&mut self, all: bool) -> io::Result<()> {
        let states = self.machine.fields().end_shelving(all).map_err(io::Error::other)?;
        self.label_all(states)
    }

    fn label_all(&mut self, states: Vec<Unlabelled>) -> io::Result<()> {
        let label = |state: Unlabelled| match state.receipt {
            Some(_) => self.label(state),
            None => Err(io::ErrorKind::StorageFull.into()),
        };
        Vec::from_iter(states.into_iter().map(label)).into_iter().collect()
    }

    /// Ends a sweep. What has not been written by now will not be.
    pub fn pause_shelving(&mut self) -> io::Result<()> {
        self.shelf.pause();
        if self.machine.is_lazy { self.label_fields(true) } else { Ok(()) }
    }

    /// Ends the first pass's sweep. A loop that has stopped early may still owe the disk a state.
    pub async fn finish_shelving(&mut self) -> Result<(), Stop> {
        if let Some(Unlabelled { snapshot, .. }) = &self.shelf.waiting
            && let Some(open) = &snapshot.crossing.0
        {
            self.machine.until(|endpoint| endpoint.await_complete(open)).await?;
            self.shelf.has_failed |= self.write_if_complete().is_err();
        }
        self.shelf.has_failed |= self.pause_shelving().is_err();
        Ok(())
    }

    fn write_if_complete(&mut self) -> io::Result<()> {
        let Self { shelf, machine, .. } = self;
        let is_complete = |it: &mut Unlabelled| machine.link.is_complete(&it.snapshot.crossing);
        shelf.waiting.take_if(is_complete).map_or(Ok(()), |state| self.label(state))
    }

    fn label(&mut self, mut state: Unlabelled) -> io::Result<()> {
        let (disk, Self { shelf, trails, machine, .. }) = (self.trail().cursor.disk(), self);
        let (position, phase) = (state.position, trails.len() - 1);
        let allotment = shelf.allotment.as_ref().ok_or(io::ErrorKind::StorageFull)?;
        let slot = shelf.slot(phase, position);
        shelf.overflows.remove(&slot.start);
        let receipt = state.receipt.as_ref().map(|receipt| (receipt.parcels, receipt.division()));
        let shipped = state.shipment.take().zip(receipt).zip(machine.around.copies.as_ref());
        let overflow = write(allotment, &slot, state)?;
        if let Some(((shipment, (parcels, division)), copies)) =
            shipped.filter(|_| overflow.is_none())
        {
            shipment.end(parcels, division);
            copies
                .estate
                .change(shipment.slot, |it| (it.label, it.has_rows) = (Some(division), true));
        }
        shelf.overflows.extend(overflow.map(|overflow| (slot.start, overflow)));
        let shelved = &mut trails[phase].shelved;
        shelved.lose_up_to(position, disk);
        shelved.end = position + 1;
        Ok(())
    }

    /// Finds which states all the ranks hold, so that they follow one schedule.
    pub async fn compare_shelves(&mut self, plans: &[PhasePlan]) -> Result<(), Stop> {
        let loops = self.trails.iter_mut().zip(plans);
        for (trail, plan) in loops.filter(|(_, plan)| plan.schedule.disk.states > 0) {
            let (shelved, disk) = (&mut trail.shelved, plan.schedule.disk);
            // A reversal that resumes has written none, and needs the state after its steps too.
            let passed = trail.steps.saturating_sub(1) / disk.period;
            let needed = if shelved.end == 0 { disk.states } else { disk.states.min(passed) };
            shelved.lose_up_to(needed, disk);
            let allotment = self.shelf.allotment.as_ref().filter(|room| !room.has_given_way());
            let has_room = allotment.is_some_and(|room| self.shelf.end <= room.most_bytes());
            let lost = allotment.map_or(u64::MAX, |_| shelved.lost);
            let mut lacks =
                u128::from(self.shelf.has_failed || !has_room) << GROUPS | u128::from(lost);
            if let Some(links) = &self.machine.around.links {
                lacks = links.any(lacks).await.ok_or(Stop::Halted)?;
            }
            let lacks = (0..=GROUPS).map(|bit| lacks >> bit & 1 == 1);
            let share: Vec<f64> = lacks.map(f64::from).collect();
            let mut hold = |totals: Array| {
                let all_have = totals[..GROUPS].iter().map(|&lacking| u64::from(lacking == 0.0));
                let groups = all_have.rfold(0, |groups, bit| groups << 1 | bit);
                trail.cursor.hold(Holding { groups, can_write: totals[GROUPS] == 0.0 });
            };
            self.machine.until(|end| end.confer(share.len(), &share).map(&mut hold)).await?;
        }
        Ok(())
    }

    /// Pushes state `n` of the loop that is being reversed. Several blocks also read the next, which may
    /// have to come from other machines, and then has the time of a whole stretch for that.
    pub fn unshelve(&mut self, n: u64) -> Result<(), Stop> {
        let snapshot = self.shelf.ahead.take().map_or_else(|| self.read_shelved(n), Ok)?;
        let (is_among, trail) = (self.machine.around.links.is_some(), self.trail());
        trail.snapshots.push(snapshot);
        if is_among
            && trail.early.is_none()
            && let Some(next) = trail.cursor.next_from_disk()
        {
            self.shelf.ahead = Some(self.read_shelved(next)?);
        }
        Ok(())
    }

    fn absence(&self, position: u64) -> io::Result<Absence> {
        let (phase, around) = (self.trails.len() - 1, &self.machine.around);
        let blocks = self.trails[phase].shelved.inherited.get(position as usize).cloned();
        let blocks = blocks.flatten().unwrap_or_default();
        let has_ward = around.links.as_ref().is_some_and(|links| blocks.contains(&links.ward()));
        let slot = around.plan.phases[phase].offset + position;
        let parcels = around.copies.as_ref().filter(|_| has_ward).map(|it| it.estate.parcels(slot));
        Ok(Absence { blocks, parcels: parcels.transpose()? })
    }

    fn read_shelved(&mut self, n: u64) -> Result<Snapshot, Stop> {
        let position = self.trail().cursor.disk().position(n).expect("the state is on disk");
        if self.machine.is_lazy {
            // A sweep that ran early did not wait for its labels.
            let states = self.machine.fields().await_shelving(position)?;
            self.label_all(states).map_err(fault)?;
        }
        let absence = self.absence(position).map_err(fault)?;
        let (phase, shelf) = (self.trails.len() - 1, &mut self.shelf);
        let allotment = shelf.allotment.as_ref().expect("all ranks hold the state");
        let offset = self.machine.around.plan.phases[phase].offset;
        let slot = shelf.slot(phase, position);
        let (mut snapshot, Contents { witnesses, fields, row_bytes, receipt, .. }) =
            read(&*allotment.volume, &slot, &self.machine).map_err(fault)?;
        if let Some(receipt) = receipt {
            let rows = Rows(Some(allotment.clone()), slot.clone()).last(row_bytes);
            let read = self.machine.fields().unshelve(offset + n, &receipt, rows, absence)?;
            fields.into_iter().zip(read).for_each(|(place, field)| snapshot.values[place] = field);
        }
        // No state is loaded twice, so its late messages can go when the snapshot does.
        if let Some((open, overflow)) =
            snapshot.crossing.0.as_ref().zip(shelf.overflows.remove(&slot.start))
        {
            open.rejoin(&overflow);
        }
        if let Some(next) = position.checked_sub(1).map(|next| shelf.slot(phase, next)) {
            allotment.volume.expect(next.start, next.end - next.start);
        }
        for (state, witness) in (offset + n - 1..).zip(witnesses) {
            if let Some(witness) = witness {
                self.machine.engine.recall_witness(state, witness);
            }
        }
        Ok(snapshot)
    }
}

pub fn fault(error: io::Error) -> Stop {
    Stop::machine(format!("a snapshot on disk could not be used: {error}"))
}

/// It takes in the slot's place, so that no other slot's bytes will do.
fn digest<'a>(slot: &Range<u64>, parts: impl IntoIterator<Item = &'a [u8]>) -> u64 {
    parts.into_iter().fold(VERSION << 56 ^ slot.start, XxHash3_64::oneshot_with_seed)
}

fn write(
    allotment: &Allotment,
    slot: &Range<u64>,
    Unlabelled { snapshot, witnesses, fields, row_bytes, receipt, .. }: Unlabelled,
) -> io::Result<Option<Overflow>> {
    let Snapshot { values, crossing, .. } = snapshot;
    let lengths = values.iter().map(|array| array.len()).collect();
    let contents = Contents { lengths, witnesses, fields, row_bytes, receipt };
    let mut contents = postcard::to_stdvec(&contents).map_err(io::Error::other)?;
    let overflow = crossing.write_resident(&mut contents)?;
    seal(allotment, slot, &contents, values.iter().map(Array::as_bytes), row_bytes)?;
    Ok(overflow)
}

fn seal<'a>(
    allotment: &Allotment,
    slot: &Range<u64>,
    contents: &[u8],
    elements: impl Iterator<Item = &'a [u8]> + Clone,
    row_bytes: u64,
) -> io::Result<()> {
    let label: Label =
        [contents.len() as u64, digest(slot, [contents]), digest(slot, elements.clone())];
    let mut offset = slot.start;
    let mut put = |part: &[u8]| {
        offset += part.len() as u64;
        match offset + row_bytes > slot.end {
            true => Err(io::ErrorKind::FileTooLarge.into()),
            false => allotment.write(offset - part.len() as u64, part),
        }
    };
    put(bytemuck::bytes_of(&label))?;
    put(contents)?;
    elements.into_iter().try_for_each(put)
}

fn read(
    volume: &dyn Volume,
    slot: &Range<u64>,
    Machine { link, .. }: &Machine,
) -> io::Result<(Snapshot, Contents)> {
    let (contents, values) = unseal(volume, slot)?;
    let (contents, mut rest) = postcard::take_from_bytes(&contents).map_err(io::Error::other)?;
    Ok((Snapshot::new(values, link.read_crossing(&mut rest)?), contents))
}

/// Gives the bytes of the contents and the crossing, and the arrays.
fn unseal(volume: &dyn Volume, slot: &Range<u64>) -> io::Result<(Vec<u8>, Vec<Array>)> {
    let mut offset = slot.start;
    let mut fill = |bytes: &mut [u8]| {
        offset += bytes.len() as u64;
        volume.read(offset - bytes.len() as u64, bytes)
    };
    let require =
        |holds: bool| holds.then_some(()).ok_or_else(|| io::Error::other("its checksum is wrong"));
    let mut label = Label::default();
    fill(bytemuck::bytes_of_mut(&mut label))?;
    let mut contents = vec![0; label[0].min(slot.end - slot.start) as usize];
    fill(&mut contents)?;
    require(digest(slot, [&contents[..]]) == label[1])?;
    let Contents { lengths, .. } = postcard::from_bytes(&contents).map_err(io::Error::other)?;
    let mut sum = digest(slot, []);
    let mut take =
        |bytes: &mut [u8]| fill(bytes).map(|()| sum = XxHash3_64::oneshot_with_seed(sum, bytes));
    let array = |&len| {
        let mut array = Array::scratch(len);
        take(bytemuck::cast_slice_mut(array.make_mut())).map(|()| array)
    };
    let values = lengths.iter().map(array).collect::<io::Result<_>>()?;
    require(sum == label[2])?;
    Ok((contents, values))
}
