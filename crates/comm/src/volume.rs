//! Local disk that is used only to save time. Whoever reads from it checks what comes back.

use ebbtide_contract::{SCARCE_BYTES, SPARED_BYTES, disk_room};
use rustix::fs::{Advice, StatVfs};
use std::fs::File;
use std::io;
use std::num::NonZero;
use std::os::unix::fs::{FileExt, MetadataExt};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};

/// Snapshots stop only here, so that no job's payloads can take the room that a plan counted on.
const LAST_BYTES: u64 = SCARCE_BYTES + (64 << 20);

/// A file that need not outlast a power cut.
pub trait Volume: std::fmt::Debug + Send + Sync {
    fn write(&self, offset: u64, bytes: &[u8]) -> io::Result<()>;
    fn read(&self, offset: u64, bytes: &mut [u8]) -> io::Result<()>;
    /// Says that these bytes will soon be read.
    fn expect(&self, _offset: u64, _len: u64) {}
    fn clear(&self);
    /// Of the disk that it is on.
    fn free_bytes(&self) -> u64;
    /// Whether its writes seldom wait for that disk.
    fn keeps_up(&self) -> bool {
        true
    }
    /// What it takes of that disk.
    fn held_bytes(&self) -> u64 {
        0
    }
}

/// A volume, and the terms on which it shares its disk with the store.
pub struct Allotment {
    pub volume: Arc<dyn Volume>,
    most_bytes: u64,
    spared_bytes: u64,
    /// Whether it waits for a slow disk. Otherwise it leaves that to those that do.
    is_needed: bool,
    is_used: AtomicBool,
    has_given_way: AtomicBool,
}

impl Allotment {
    /// With no `most_bytes`, it stops growing once half of the space that was free is gone, whoever
    /// has taken it. What the volume holds already counts as free.
    pub fn new(volume: Arc<dyn Volume>, most_bytes: Option<u64>, held_bytes: u64) -> Self {
        let free = volume.free_bytes().saturating_add(held_bytes);
        let room = disk_room(free, most_bytes.is_some());
        Self {
            volume,
            most_bytes: room.min(most_bytes.unwrap_or(u64::MAX)),
            spared_bytes: free - room,
            is_needed: false,
            is_used: (held_bytes > 0).into(),
            has_given_way: false.into(),
        }
    }

    /// For snapshots, without which a job repeats more steps than it may. They take no more than
    /// payloads would, or than those leave, but do not stop because others have taken space.
    pub fn for_snapshots(
        volume: Arc<dyn Volume>,
        most_bytes: Option<u64>,
        held_bytes: u64,
    ) -> Self {
        let usual = Self::new(volume, most_bytes, held_bytes);
        let left = usual.volume.free_bytes().min(SPARED_BYTES).saturating_sub(LAST_BYTES);
        let most_bytes = usual.most_bytes.max(left.min(most_bytes.unwrap_or(u64::MAX)));
        Self { most_bytes, spared_bytes: LAST_BYTES, is_needed: true, ..usual }
    }

    /// Leaves so much of its room to the job's snapshots.
    pub fn beside(self, shelf_bytes: u64) -> Self {
        Self { most_bytes: self.most_bytes.saturating_sub(shelf_bytes), ..self }
    }

    pub fn most_bytes(&self) -> u64 {
        self.most_bytes
    }

    pub fn write(&self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        let len = bytes.len() as u64;
        let is_full = self.volume.free_bytes().saturating_sub(len) < self.spared_bytes;
        let is_slow = !self.is_needed && !self.volume.keeps_up();
        if is_full || is_slow || offset + len > self.most_bytes || self.has_given_way() {
            return Err(io::ErrorKind::StorageFull.into());
        }
        self.is_used.store(true, SeqCst);
        self.volume.write(offset, bytes)
    }

    /// Empties the volume for good if its disk is nearly full. To be called now and then.
    pub fn give_way(&self) {
        if self.is_used.load(SeqCst) && self.volume.free_bytes() < SCARCE_BYTES {
            self.has_given_way.store(true, SeqCst);
            self.is_used.store(false, SeqCst);
            self.volume.clear();
        }
    }

    pub fn has_given_way(&self) -> bool {
        self.has_given_way.load(SeqCst)
    }
}

impl Volume for File {
    fn write(&self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        self.write_all_at(bytes, offset)
    }

    fn read(&self, offset: u64, bytes: &mut [u8]) -> io::Result<()> {
        self.read_exact_at(bytes, offset)
    }

    fn expect(&self, offset: u64, len: u64) {
        // Linux cuts each request to the disk's read-ahead, of which this is the default.
        const PIECE: u64 = 128 << 10;
        for start in (0..len).step_by(PIECE as usize) {
            let len = NonZero::new(PIECE.min(len - start));
            _ = rustix::fs::fadvise(self, offset + start, len, Advice::WillNeed);
        }
    }

    fn clear(&self) {
        // Once a file has been cut to nothing, even from nothing, ext4 writes it all out on closing.
        if self.metadata().is_ok_and(|file| file.len() > 0) {
            _ = self.set_len(0);
        }
    }

    fn free_bytes(&self) -> u64 {
        let free = |space: StatVfs| space.f_bavail.saturating_mul(space.f_frsize);
        rustix::fs::fstatvfs(self).map_or(0, free)
    }

    fn held_bytes(&self) -> u64 {
        self.metadata().map_or(0, |file| 512 * file.blocks())
    }
}
