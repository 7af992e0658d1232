//! The room on disk in which a block keeps its halos.

use ebbtide_blocks::Keep;
use ebbtide_comm::{Allotment, Volume};
use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::{Duration, Instant};

/// A disk that takes more of the time than this costs more than fetching the halos again.
const MOST_SHARE: f64 = 0.5;
/// So that one slow write is not taken for a slow disk.
const GRACE: Duration = Duration::from_secs(2);

pub struct KeptHalos {
    allotment: Option<Allotment>,
    end: AtomicU64,
    started: Instant,
    writing_ns: AtomicU64,
}

impl KeptHalos {
    pub fn new(volume: Option<Arc<dyn Volume>>, most_bytes: Option<u64>) -> Self {
        // An earlier epoch had another division.
        let volume = volume.inspect(|volume| volume.clear());
        let allotment = volume.map(|volume| Allotment::new(volume, most_bytes, 0));
        Self { allotment, end: 0.into(), started: Instant::now(), writing_ns: 0.into() }
    }

    pub fn give_way(&self) {
        self.allotment.iter().for_each(Allotment::give_way);
    }
}

impl Keep for KeptHalos {
    fn write(&self, bytes: &[u8]) -> Option<u64> {
        let (now, spent) = (Instant::now(), Duration::from_nanos(self.writing_ns.load(Relaxed)));
        let is_quick = spent <= GRACE + (now - self.started).mul_f64(MOST_SHARE);
        let offset = self.end.fetch_add(bytes.len() as u64, Relaxed);
        self.allotment.as_ref().filter(|_| is_quick)?.write(offset, bytes).ok()?;
        self.writing_ns.fetch_add(now.elapsed().as_nanos() as u64, Relaxed);
        Some(offset)
    }

    fn read(&self, offset: u64, bytes: &mut [u8]) -> io::Result<()> {
        self.allotment.as_ref().ok_or(io::ErrorKind::NotFound)?.volume.read(offset, bytes)
    }
}
