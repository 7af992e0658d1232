//! A scratch file that never has more waiting for its disk than that takes in a moment.
//!
//! The system would let gigabytes wait, and every sync of the Raft log or the store would queue
//! behind them. See `journal/slow-disks.md`.

use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;
use std::sync::{Arc, Condvar, Mutex};
use std::time::{Duration, Instant};

/// What may wait is what the disk has lately taken in this time, within the next two bounds.
const MOMENT: Duration = Duration::from_millis(500);
const LEAST_WAITING_BYTES: u64 = 8 << 20;
pub const MOST_WAITING_BYTES: u64 = 128 << 20;
/// So that one slow sync is not taken for a slow disk.
const GRACE: Duration = Duration::from_secs(2);
/// A disk keeps up if its writers wait for less than this part of the time.
const BEARABLE: f64 = 0.1;

#[derive(Debug)]
pub struct PacedFile {
    file: Arc<File>,
    pace: Arc<Pace>,
}

impl PacedFile {
    pub fn new(file: File) -> Self {
        Self { file: file.into(), pace: Arc::default() }
    }

    /// Waits while the disk is behind.
    pub fn write_at(&self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        const PIECE: usize = LEAST_WAITING_BYTES as usize / 2;
        for (at, piece) in (offset..).step_by(PIECE).zip(bytes.chunks(PIECE)) {
            self.file.write_all_at(piece, at)?;
            let file = self.file.clone();
            // Whoever reads the bytes checks them.
            self.pace.add(piece.len() as u64, move || _ = file.sync_data());
        }
        Ok(())
    }

    /// Whether it is worth writing what only saves time.
    pub fn keeps_up(&self) -> bool {
        self.pace.backlog.lock().unwrap().keeps_up()
    }

    pub fn file(&self) -> &Arc<File> {
        &self.file
    }
}

#[derive(Debug, Default)]
struct Pace {
    backlog: Mutex<Backlog>,
    has_shrunk: Condvar,
}

#[derive(Debug)]
struct Backlog {
    /// With those that are being synced.
    bytes: u64,
    most_bytes: u64,
    is_syncing: bool,
    began: Option<Instant>,
    waited: Duration,
}

impl Default for Backlog {
    fn default() -> Self {
        let most_bytes = 2 * LEAST_WAITING_BYTES;
        Self { bytes: 0, most_bytes, is_syncing: false, began: None, waited: Duration::ZERO }
    }
}

impl Backlog {
    /// The other half takes the writes that come meanwhile.
    fn is_due(&self) -> bool {
        self.bytes >= self.most_bytes / 2
    }

    /// A disk may pass a burst, so one quick sync only doubles the bound.
    fn note_sync(&mut self, bytes: u64, took: Duration) {
        let in_a_moment = bytes as f64 * MOMENT.div_duration_f64(took);
        let most = (in_a_moment as u64).min(2 * self.most_bytes);
        self.most_bytes = most.clamp(LEAST_WAITING_BYTES, MOST_WAITING_BYTES);
        self.bytes -= bytes;
    }

    fn keeps_up(&self) -> bool {
        self.began.is_none_or(|began| self.waited <= GRACE + began.elapsed().mul_f64(BEARABLE))
    }
}

impl Pace {
    fn add(self: &Arc<Self>, bytes: u64, sync: impl Fn() + Send + 'static) {
        let (mut backlog, now) = (self.backlog.lock().unwrap(), Instant::now());
        backlog.began.get_or_insert(now);
        backlog.bytes += bytes;
        if backlog.is_due() && !backlog.is_syncing {
            let (pace, thread) = (self.clone(), std::thread::Builder::new().name("syncing".into()));
            backlog.is_syncing = thread.spawn(move || pace.drain(sync)).is_ok();
        }
        let is_full = |it: &mut Backlog| it.is_syncing && it.bytes > it.most_bytes;
        if is_full(&mut backlog) {
            self.has_shrunk.wait_while(backlog, is_full).unwrap().waited += now.elapsed();
        }
    }

    fn drain(&self, sync: impl Fn()) {
        let mut backlog = self.backlog.lock().unwrap();
        while backlog.is_syncing {
            let (bytes, began) = (backlog.bytes, Instant::now());
            drop(backlog);
            sync();
            backlog = self.backlog.lock().unwrap();
            backlog.note_sync(bytes, began.elapsed());
            backlog.is_syncing = backlog.is_due();
            self.has_shrunk.notify_all();
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::sync::atomic::{AtomicU64, Ordering::SeqCst};

    #[test]
    fn a_writer_gets_no_further_ahead_of_its_disk_than_the_bound() {
        const PIECE: u64 = 1 << 20;
        let (pace, [written, synced]) = (Arc::<Pace>::default(), [0; 2].map(AtomicU64::new));
        let (written, synced) = (Arc::new(written), Arc::new(synced));
        for _ in 0..2000 {
            let all = written.fetch_add(PIECE, SeqCst) + PIECE;
            let (seen, taken) = (written.clone(), synced.clone());
            pace.add(PIECE, move || {
                let bytes = seen.load(SeqCst);
                std::thread::sleep(Duration::from_millis(5));
                taken.store(bytes, SeqCst);
            });
            assert!(all - synced.load(SeqCst) <= MOST_WAITING_BYTES);
        }
    }

    #[test]
    fn the_bound_is_what_the_disk_takes_in_a_moment() {
        let mut backlog = Backlog::default();
        let mut bound_at = |mib_per_s: u64, syncs| {
            for _ in 0..syncs {
                backlog.bytes = backlog.most_bytes / 2;
                let seconds = backlog.bytes as f64 / (mib_per_s << 20) as f64;
                backlog.note_sync(backlog.bytes, Duration::from_secs_f64(seconds));
            }
            (backlog.most_bytes as f64 / f64::from(1 << 20)).round()
        };
        assert_eq!([bound_at(5000, 1), bound_at(5000, 9)], [32.0, 128.0]);
        assert_eq!([bound_at(60, 1), bound_at(1, 1)], [30.0, 8.0]);
    }

    #[test]
    fn a_disk_keeps_up_until_its_writers_have_waited_for_a_tenth_of_the_time() {
        let began = Some(Instant::now());
        let after = |waited| Backlog { began, waited, ..Backlog::default() }.keeps_up();
        assert!(after(GRACE) && !after(GRACE + Duration::from_secs(3600)));
    }
}
