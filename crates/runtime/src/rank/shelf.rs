//! A rank's snapshots on local disk: the second level of its schedule.
//!
//! Each has a slot of its own on the worker's volume, so nothing about them is held in memory. A
//! slot starts with a [`Label`], which is followed by a [`Contents`], the crossing and the arrays'
//! elements. Late messages that are on disk already stay where they are.

use super::Stop;
use super::machine::Machine;
use super::timeline::{Snapshot, Timeline};
use crate::{PhasePlan, Piece, Plan};
use ebbtide_blocks::Stored;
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
const GROUPS: usize = u64::BITS as usize;

/// The length of the contents, their checksum, and that of the elements.
type Label = [u64; 3];

#[derive(Serialize, Deserialize)]
struct Contents {
    extents: Vec<Extent>,
    /// The checksums of the state before, and of this one.
    witnesses: Witnesses,
}

#[derive(Serialize, Deserialize)]
enum Extent {
    Elements(usize),
    /// Of a block's field.
    Layers(usize),
}

impl Extent {
    fn of(array: &Array) -> Self {
        array.held::<Stored>().map_or(Self::Elements(array.len()), |x| Self::Layers(x.layers()))
    }
}

fn bytes(array: &Array) -> &[u8] {
    array.held::<Stored>().map_or_else(|| array.as_bytes(), Stored::bytes)
}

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
    /// One that awaits the messages which cross it, with its position. It takes the place of the
    /// snapshot in memory that its sweep has yet to store.
    waiting: Option<(u64, Snapshot, Witnesses)>,
}

/// Which of a loop's states a rank has written in the first pass.
#[derive(Default)]
pub struct Shelved {
    /// The position after the last.
    end: u64,
    /// The groups that lack one before that.
    lost: u64,
}

impl Shelved {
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

    /// Ends a sweep. What has not been written by now will not be.
    pub fn pause(&mut self) {
        (self.witness, self.waiting) = (None, None);
    }

    /// Frees the late messages of the snapshots here, none of which may be used afterwards.
    pub fn abandon(&mut self) {
        self.pause();
        self.overflows.clear();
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
        let mut stored = disk.position(n).map(|position| (position, values.to_vec()));
        // All blocks must end their sweeps alike, whether or not they have a disk.
        if let Some((_, values)) = &mut stored {
            let stored = values.iter_mut().try_for_each(|array| self.machine.engine.store(array));
            stored.map_err(|_| io::ErrorKind::Interrupted)?;
        }
        if self.shelf.allotment.is_none() {
            return Ok(());
        }
        self.write_if_complete()?;
        let witness = |machine: &Machine| machine.engine.lasting_witness(values);
        let shelf = &mut self.shelf;
        if let Some((position, values)) = stored {
            let snapshot = Snapshot::new(values, self.machine.link.snapshot(true));
            let witnesses = [shelf.witness.take(), witness(&self.machine)];
            shelf.waiting = Some((position, snapshot, witnesses));
        }
        if disk.position(n + 1).is_some() {
            shelf.witness = witness(&self.machine);
        }
        // No message crosses a block's state, and its next sweep writes halos into those fields.
        if self.machine.is_lazy { self.write_if_complete() } else { Ok(()) }
    }

    /// Ends the first pass's sweep. A loop that has stopped early may still owe the disk a state.
    pub async fn finish_shelving(&mut self) -> Result<(), Stop> {
        if let Some((_, snapshot, _)) = &self.shelf.waiting
            && let Some(open) = &snapshot.crossing.0
        {
            self.machine.until(|endpoint| endpoint.await_complete(open)).await?;
            self.shelf.has_failed |= self.write_if_complete().is_err();
        }
        self.shelf.pause();
        Ok(())
    }

    fn write_if_complete(&mut self) -> io::Result<()> {
        let (disk, Self { shelf, machine, trails, .. }) = (self.trail().cursor.disk(), self);
        let (Some(allotment), phase) = (&shelf.allotment, trails.len() - 1) else { return Ok(()) };
        let is_complete =
            |(_, snapshot, _): &mut (_, Snapshot, _)| machine.link.is_complete(&snapshot.crossing);
        if let Some((position, snapshot, witnesses)) = shelf.waiting.take_if(is_complete) {
            let slot = shelf.slot(phase, position);
            shelf.overflows.remove(&slot.start);
            let overflow = write(allotment, &slot, snapshot, witnesses)?;
            shelf.overflows.extend(overflow.map(|overflow| (slot.start, overflow)));
            let shelved = &mut trails[phase].shelved;
            shelved.lose_up_to(position, disk);
            shelved.end = position + 1;
        }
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

    /// Pushes state `n` of the loop that is being reversed.
    pub fn unshelve(&mut self, n: u64) -> Result<(), Stop> {
        let position = self.trail().cursor.disk().position(n).expect("the state is on disk");
        let (phase, shelf) = (self.trails.len() - 1, &mut self.shelf);
        let volume = &*shelf.allotment.as_ref().expect("all ranks hold the state").volume;
        let slot = shelf.slot(phase, position);
        let (snapshot, witnesses) = read(volume, &slot, &mut self.machine).map_err(fault)?;
        // No state is loaded twice, so its late messages can go when the snapshot does.
        if let Some((open, overflow)) =
            snapshot.crossing.0.as_ref().zip(shelf.overflows.remove(&slot.start))
        {
            open.rejoin(&overflow);
        }
        if let Some(next) = position.checked_sub(1).map(|next| shelf.slot(phase, next)) {
            volume.expect(next.start, next.end - next.start);
        }
        self.trails[phase].snapshots.push(snapshot);
        let offset = self.machine.around.plan.phases[phase].offset;
        for (state, witness) in (offset + n - 1..).zip(witnesses) {
            if let Some(witness) = witness {
                self.machine.engine.recall_witness(state, witness);
            }
        }
        Ok(())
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
    Snapshot { values, crossing, .. }: Snapshot,
    witnesses: Witnesses,
) -> io::Result<Option<Overflow>> {
    let contents = Contents { extents: values.iter().map(Extent::of).collect(), witnesses };
    let mut contents = postcard::to_stdvec(&contents).map_err(io::Error::other)?;
    let overflow = crossing.write_resident(&mut contents)?;
    let elements = || values.iter().map(bytes);
    let label: Label =
        [contents.len() as u64, digest(slot, [&contents[..]]), digest(slot, elements())];
    let mut offset = slot.start;
    for part in [bytemuck::bytes_of(&label), &contents].into_iter().chain(elements()) {
        if offset + part.len() as u64 > slot.end {
            return Err(io::ErrorKind::FileTooLarge.into());
        }
        allotment.write(offset, part)?;
        offset += part.len() as u64;
    }
    Ok(overflow)
}

fn read(
    volume: &dyn Volume,
    slot: &Range<u64>,
    Machine { link, engine, .. }: &mut Machine,
) -> io::Result<(Snapshot, Witnesses)> {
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
    let (Contents { extents, witnesses }, mut rest) =
        postcard::take_from_bytes(&contents).map_err(io::Error::other)?;
    let crossing = link.read_crossing(&mut rest)?;
    let mut sum = digest(slot, []);
    let mut take =
        |bytes: &mut [u8]| fill(bytes).map(|()| sum = XxHash3_64::oneshot_with_seed(sum, bytes));
    let array = |extent| match extent {
        Extent::Layers(layers) => engine.fields().expect("it wrote one").reload(layers, &mut take),
        Extent::Elements(len) => {
            let mut array = Array::scratch(len);
            take(bytemuck::cast_slice_mut(array.make_mut())).map(|()| array)
        }
    };
    let values = extents.into_iter().map(array).collect::<io::Result<_>>()?;
    require(sum == label[2])?;
    Ok((Snapshot::new(values, crossing), witnesses))
}
