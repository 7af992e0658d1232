//! The room on disk in which a block keeps its halos, and all else that is only appended.

use ebbtide_blocks::Keep;
use ebbtide_comm::{Allotment, Disk, Extent, Index, Volume};
use parking_lot::{Mutex, MutexGuard};
use std::io::{self, ErrorKind::StorageFull};
use std::sync::Arc;
use std::time::{Duration, Instant};
use twox_hash::XxHash3_64;

/// A slower disk costs more than fetching the halos again, though it is written behind the work.
const LEAST_BYTES_PER_S: f64 = 100e6;
/// So that one slow write is not taken for a slow disk.
const GRACE: Duration = Duration::from_secs(2);
/// The volume begins with a checksum, and the place of the root that a later epoch starts from.
const HEAD_BYTES: usize = 64;

pub struct KeptHalos {
    allotment: Option<Allotment>,
    /// It seeds the head's checksum, so that no other block, plan or build has a root here.
    identity: u64,
    /// The bytes so far, and how long the disk took over them.
    written: Mutex<Option<(u64, Duration)>>,
    notes: Mutex<Index<Vec<u8>>>,
}

impl KeptHalos {
    /// It goes on after the root, if the volume has one. `held_bytes` are what earlier epochs have left.
    pub fn new(
        volume: Option<Arc<dyn Volume>>,
        most_bytes: Option<u64>,
        held_bytes: u64,
        identity: u64,
    ) -> Self {
        let allotment = volume.map(|volume| Allotment::new(volume, most_bytes, held_bytes));
        let this = Self { allotment, identity, written: None.into(), notes: Mutex::default() };
        let end = this.root().map_or(HEAD_BYTES as u64, |root| root.offset + root.len as u64);
        *this.written.lock() = Some((end, Duration::ZERO));
        this
    }

    /// All that it names was written before it.
    pub fn root(&self) -> Option<Extent> {
        let mut head = [0; HEAD_BYTES];
        Disk::read(self, 0, &mut head).ok()?;
        let (checksum, rest) = head.split_first_chunk()?;
        (*checksum == self.checksum(rest)).then(|| postcard::from_bytes(rest).ok())??
    }

    /// This takes no new room, and so is written even to a full disk.
    pub fn set_root(&self, root: Option<Extent>) {
        let mut head = [0; HEAD_BYTES];
        let (checksum, rest) = head.split_first_chunk_mut().expect("it is longer");
        postcard::to_slice(&root, rest).expect("it has room");
        *checksum = self.checksum(rest);
        let is_wanted =
            |it: &&Allotment| !it.has_given_way() && (root.is_some() || self.root().is_some());
        self.allotment.iter().filter(is_wanted).for_each(|it| _ = it.volume.write(0, &head));
    }

    fn checksum(&self, head: &[u8]) -> [u8; 8] {
        XxHash3_64::oneshot_with_seed(self.identity, head).to_le_bytes()
    }

    /// It writes over what is there, since freeing that would take time.
    pub fn start_afresh(&self) {
        self.set_root(None);
        *self.written.lock() = Some((HEAD_BYTES as u64, Duration::ZERO));
    }

    pub fn notes(&self) -> MutexGuard<'_, Index<Vec<u8>>> {
        self.notes.lock()
    }

    pub fn most_bytes(&self) -> u64 {
        self.allotment.as_ref().map_or(0, Allotment::most_bytes)
    }

    pub fn expect_extent(&self, extent: &Extent) {
        self.expect(extent.offset, extent.len as u64);
    }

    pub fn give_way(&self) {
        self.allotment.iter().for_each(Allotment::give_way);
    }
}

impl Keep for KeptHalos {
    fn write(&self, bytes: &[u8]) -> Option<u64> {
        self.append(bytes).ok()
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
    /// Once it has failed it takes nothing more, so that no notes pile up in memory.
    fn append(&self, bytes: &[u8]) -> io::Result<u64> {
        let mut written = self.written.lock();
        let (now, (offset, spent)) = (Instant::now(), written.take().ok_or(StorageFull)?);
        let is_quick = spent <= GRACE + Duration::from_secs_f64(offset as f64 / LEAST_BYTES_PER_S);
        self.allotment.as_ref().filter(|_| is_quick).ok_or(StorageFull)?.write(offset, bytes)?;
        *written = Some((offset + bytes.len() as u64, spent + now.elapsed()));
        Ok(offset)
    }

    fn read(&self, offset: u64, bytes: &mut [u8]) -> io::Result<()> {
        self.allotment.as_ref().ok_or(io::ErrorKind::NotFound)?.volume.read(offset, bytes)
    }
}
