//! The room on disk in which a block keeps its halos.

use ebbtide_blocks::Keep;
use ebbtide_comm::{Allotment, Disk, Index, Volume};
use parking_lot::Mutex;
use std::io::{self, ErrorKind::StorageFull};
use std::sync::Arc;
use std::time::{Duration, Instant};

/// A slower disk costs more than fetching the halos again, though it is written behind the work.
const LEAST_BYTES_PER_S: f64 = 100e6;
/// So that one slow write is not taken for a slow disk.
const GRACE: Duration = Duration::from_secs(2);

pub struct KeptHalos {
    allotment: Option<Allotment>,
    /// The bytes so far, and how long the disk took over them.
    written: Mutex<Option<(u64, Duration)>>,
    notes: Mutex<Index<Vec<u8>>>,
}

impl KeptHalos {
    pub fn new(volume: Option<Arc<dyn Volume>>, most_bytes: Option<u64>) -> Self {
        // An earlier epoch had another division.
        let volume = volume.inspect(|volume| volume.clear());
        let allotment = volume.map(|volume| Allotment::new(volume, most_bytes, 0));
        Self { allotment, written: Some(Default::default()).into(), notes: Mutex::default() }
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
