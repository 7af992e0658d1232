//! The room on disk in which a block keeps its halos, and all else that is only appended.

use ebbtide_blocks::Keep;
use ebbtide_comm::{Allotment, Disk, Extent, Index, Volume};
use parking_lot::{Mutex, MutexGuard};
use std::io::{self, ErrorKind::StorageFull};
use std::sync::Arc;
use twox_hash::XxHash3_64;

/// The volume begins with a checksum, and the places that a later epoch starts from.
const HEAD_BYTES: u64 = 64;
/// Notes and samples follow, as far as they fit in this part of the snapshots' room. An heir needs them
/// all at once, and among the halos each would take a read of its own.
const FRONT_PART: u64 = 256;

pub struct KeptHalos {
    allotment: Option<Allotment>,
    /// The same volume on the terms of snapshots, and the last part of it, which halos leave free.
    reserve: Option<Allotment>,
    reserved_bytes: u64,
    /// Where the halos begin.
    front: u64,
    /// It seeds the head's checksum, so that no other block, plan or build has a root here.
    identity: u64,
    written: Mutex<Written>,
    notes: Mutex<Index<Vec<u8>>>,
}

#[derive(Default)]
struct Written {
    notes_end: u64,
    end: u64,
    /// It then takes no more halos, so that no notes pile up in memory.
    has_failed: bool,
}

impl Written {
    fn append(&mut self, allotment: Option<&Allotment>, bytes: &[u8]) -> io::Result<u64> {
        let offset = self.end;
        allotment.ok_or(StorageFull)?.write(offset, bytes)?;
        self.end += bytes.len() as u64;
        Ok(offset)
    }
}

/// For what lets a job outlive a loss. A long job's halos would leave that no room.
pub struct Reserve<'a>(&'a KeptHalos);

impl KeptHalos {
    /// It goes on after the root, if the volume has one. `held_bytes` are what earlier epochs have left, and
    /// `shelf_bytes` the room of the block's snapshots, which `most_bytes` includes.
    pub fn new(
        volume: Option<Arc<dyn Volume>>,
        most_bytes: Option<u64>,
        [held_bytes, shelf_bytes]: [u64; 2],
        identity: u64,
    ) -> Self {
        let allotment = volume.clone().map(|it| Allotment::new(it, most_bytes, held_bytes));
        let allotment = allotment.map(|it| it.beside(shelf_bytes));
        let reserve = volume
            .map(|it| Allotment::for_snapshots(it, most_bytes, held_bytes).beside(shelf_bytes));
        // A copy is packed, and has no halo and no room for cuts to slide.
        let reserved_bytes =
            shelf_bytes.min(allotment.as_ref().map_or(0, Allotment::most_bytes)) / 4;
        let (front, (written, notes)) = (HEAD_BYTES + shelf_bytes / FRONT_PART, Default::default());
        let this = Self { allotment, reserve, reserved_bytes, front, identity, written, notes };
        let (notes_end, end) = match this.head() {
            Some((Some(root), notes_end)) => (notes_end, root.offset + root.len as u64),
            _ => (HEAD_BYTES, front),
        };
        this.expect(0, notes_end);
        *this.written.lock() = Written { notes_end, end, ..Written::default() };
        this
    }

    /// All that it names was written before it.
    pub fn root(&self) -> Option<Extent> {
        self.head()?.0
    }

    fn head(&self) -> Option<(Option<Extent>, u64)> {
        let mut head = [0; HEAD_BYTES as usize];
        Disk::read(self, 0, &mut head).ok()?;
        let (checksum, rest) = head.split_first_chunk()?;
        (*checksum == self.checksum(rest)).then(|| postcard::from_bytes(rest).ok())?
    }

    /// This takes no new room, and so is written even to a full disk.
    pub fn set_root(&self, root: Option<Extent>) {
        let mut head = [0; HEAD_BYTES as usize];
        let (checksum, rest) = head.split_first_chunk_mut().expect("it is longer");
        postcard::to_slice(&(root, self.written.lock().notes_end), rest).expect("it has room");
        *checksum = self.checksum(rest);
        let is_wanted =
            |it: &&Allotment| !it.has_given_way() && (root.is_some() || self.root().is_some());
        self.reserve.iter().filter(is_wanted).for_each(|it| _ = it.volume.write(0, &head));
    }

    fn checksum(&self, head: &[u8]) -> [u8; 8] {
        XxHash3_64::oneshot_with_seed(self.identity, head).to_le_bytes()
    }

    /// It writes over what is there, since freeing that would take time.
    pub fn start_afresh(&self) {
        self.set_root(None);
        *self.written.lock() =
            Written { notes_end: HEAD_BYTES, end: self.front, ..Written::default() };
    }

    pub fn notes(&self) -> MutexGuard<'_, Index<Vec<u8>>> {
        self.notes.lock()
    }

    pub fn reserve(&self) -> Reserve<'_> {
        Reserve(self)
    }

    /// Whether copies may come to so many bytes. They take at most a quarter of the room, since halos
    /// spare every job time, and they leave the last of it to the root.
    pub fn takes_copies(&self, bytes: u64) -> bool {
        let (most, written) = (self.most_bytes(), self.written.lock());
        let keeps_up = self.allotment.as_ref().is_some_and(|it| it.volume.keeps_up());
        bytes <= most / 4 && written.end <= most - self.reserved_bytes / 8 && keeps_up
    }

    fn most_bytes(&self) -> u64 {
        self.allotment.as_ref().map_or(0, Allotment::most_bytes)
    }

    pub fn expect_extent(&self, extent: &Extent) {
        self.expect(extent.offset, extent.len as u64);
    }

    fn append_to(&self, is_note: bool, bytes: &[u8]) -> io::Result<u64> {
        let (written, len) = (&mut *self.written.lock(), bytes.len() as u64);
        let fits = written.end + len <= self.most_bytes() - self.reserved_bytes;
        let is_open = fits && !written.has_failed;
        let (allotment, at) = (self.allotment.as_ref().filter(|_| is_open), written.notes_end);
        let offset = match allotment.filter(|_| is_note && at + len <= self.front) {
            Some(allotment) => {
                written.notes_end += len;
                allotment.write(at, bytes).map(|()| at)
            }
            None => written.append(allotment, bytes),
        };
        written.has_failed = offset.is_err();
        offset
    }

    pub fn give_way(&self) {
        self.reserve.iter().chain(&self.allotment).for_each(Allotment::give_way);
    }
}

impl Keep for KeptHalos {
    fn write(&self, bytes: &[u8]) -> Option<u64> {
        self.append_to(false, bytes).ok()
    }

    fn read(&self, offset: u64, bytes: &mut [u8]) -> io::Result<()> {
        Disk::read(self, offset, bytes)
    }

    fn expect(&self, offset: u64, bytes: u64) {
        self.allotment.iter().for_each(|allotment| allotment.volume.expect(offset, bytes));
    }

    fn set_note(&self, step: u64, note: Vec<u8>) -> io::Result<()> {
        self.notes.lock().insert(step, note, self)
    }

    fn note(&self, step: u64) -> io::Result<Option<Vec<u8>>> {
        self.notes.lock().get(step, self)
    }
}

impl Disk for KeptHalos {
    fn append(&self, bytes: &[u8]) -> io::Result<u64> {
        self.append_to(true, bytes)
    }

    fn read(&self, offset: u64, bytes: &mut [u8]) -> io::Result<()> {
        self.allotment.as_ref().ok_or(io::ErrorKind::NotFound)?.volume.read(offset, bytes)
    }
}

impl Disk for Reserve<'_> {
    fn append(&self, bytes: &[u8]) -> io::Result<u64> {
        let Self(log) = self;
        let has_given_way = log.allotment.as_ref().is_some_and(Allotment::has_given_way);
        log.written.lock().append(log.reserve.as_ref().filter(|_| !has_given_way), bytes)
    }

    fn read(&self, offset: u64, bytes: &mut [u8]) -> io::Result<()> {
        Disk::read(self.0, offset, bytes)
    }
}
