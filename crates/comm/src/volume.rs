//! Local disk that is used only to save time. Whoever reads from it checks what comes back.

use crate::Exchange;
use crate::queue::Annex;
use rustix::fs::{Advice, StatVfs};
use std::fs::File;
use std::io;
use std::num::NonZero;
use std::os::unix::fs::FileExt;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::SeqCst};

/// With less than this free, the store may be refusing work, and a volume gives up all it holds.
const SCARCE_BYTES: u64 = 256 << 20;
/// No plan counts on the last of a disk, and no payloads grow into it.
const SPARED_BYTES: u64 = 2 * SCARCE_BYTES;
/// Snapshots stop only here, so that no job's payloads can take the room that a plan counted on.
const LAST_BYTES: u64 = SCARCE_BYTES + (64 << 20);

/// A file that is never synced.
pub trait Volume: std::fmt::Debug + Send + Sync {
    fn write(&self, offset: u64, bytes: &[u8]) -> io::Result<()>;
    fn read(&self, offset: u64, bytes: &mut [u8]) -> io::Result<()>;
    /// Says that these bytes will soon be read.
    fn expect(&self, _offset: u64, _len: u64) {}
    fn clear(&self);
    /// Of the disk that it is on.
    fn free_bytes(&self) -> u64;
}

/// A volume, and the terms on which it shares its disk with the store.
pub struct Allotment {
    pub volume: Arc<dyn Volume>,
    most_bytes: u64,
    spared_bytes: u64,
    held_bytes: AtomicU64,
    /// Late messages, which share the user's cap and come first.
    annex: Arc<Annex>,
    /// Snapshots leave gaps in their volume, and come before payloads.
    is_for_snapshots: bool,
    has_given_way: AtomicBool,
}

impl Allotment {
    /// With no cap, it stops growing once half of the space that was free is gone, whoever has
    /// taken it. What the volume holds already counts as free.
    pub(crate) fn for_payloads(
        volume: Arc<dyn Volume>,
        annex: Arc<Annex>,
        held_bytes: u64,
    ) -> Self {
        let (free, cap) = (volume.free_bytes().saturating_add(held_bytes), annex.left_bytes());
        let room = Self::room(free, cap.is_some());
        Self {
            volume,
            most_bytes: room.min(cap.unwrap_or(u64::MAX)),
            spared_bytes: free - room,
            held_bytes: held_bytes.into(),
            annex,
            is_for_snapshots: false,
            has_given_way: false.into(),
        }
    }

    /// For snapshots, without which a job repeats more steps than it may. They take no more than
    /// payloads would, or than those leave, but do not stop because others have taken space.
    pub fn for_snapshots(volume: Arc<dyn Volume>, exchange: &Exchange) -> Self {
        let (free, cap) = (volume.free_bytes(), exchange.annex.most_bytes);
        let left = free.min(SPARED_BYTES).saturating_sub(LAST_BYTES);
        Self {
            most_bytes: Self::room(free, cap.is_some()).max(left).min(cap.unwrap_or(u64::MAX)),
            spared_bytes: LAST_BYTES,
            is_for_snapshots: true,
            ..Self::for_payloads(volume, exchange.annex.clone(), 0)
        }
    }

    /// Empties a volume of snapshots that nobody is using, and sets aside so much of the cap for
    /// those to come.
    pub fn start_afresh(&self, planned_bytes: u64) {
        self.held_bytes.store(0, SeqCst);
        self.volume.clear();
        self.annex.shelved_bytes.store(planned_bytes, SeqCst);
    }

    /// How much of a disk's free space may be taken, with or without a limit from the user.
    pub fn room(free_bytes: u64, is_limited: bool) -> u64 {
        free_bytes.saturating_sub(SPARED_BYTES.max(if is_limited { 0 } else { free_bytes / 2 }))
    }

    pub fn most_bytes(&self) -> u64 {
        self.most_bytes
    }

    pub fn write(&self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        let len = bytes.len() as u64;
        let is_full = self.volume.free_bytes().saturating_sub(len) < self.spared_bytes;
        let (end, before) = (offset + len, self.held_bytes.load(SeqCst));
        let held = if self.is_for_snapshots { before + len } else { before.max(end) };
        if is_full || end > self.most_bytes || self.passes_cap(held) || self.has_given_way() {
            return Err(io::ErrorKind::StorageFull.into());
        }
        self.held_bytes.fetch_add(held - before, SeqCst);
        self.volume.write(offset, bytes)
    }

    /// Whether it would take room that late messages have.
    fn passes_cap(&self, held_bytes: u64) -> bool {
        let (annex, late) = (&self.annex, self.annex.taken_bytes());
        let cap = if self.is_for_snapshots { annex.most_bytes } else { annex.left_bytes() };
        late > 0 && cap.is_some_and(|cap| late + held_bytes > cap)
    }

    /// Empties the volume for good if its disk is nearly full, or late messages need its room. To
    /// be called now and then.
    pub fn give_way(&self) {
        let held = self.held_bytes.load(SeqCst);
        if held > 0 && (self.volume.free_bytes() < SCARCE_BYTES || self.passes_cap(held)) {
            self.has_given_way.store(true, SeqCst);
            self.held_bytes.store(0, SeqCst);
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
        _ = rustix::fs::fadvise(self, offset, NonZero::new(len), Advice::WillNeed);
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
}
