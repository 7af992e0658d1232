//! Keeps the halos of a loop's states on disk, so that a repeated step needs no network.
//!
//! A sender may leave a strip out only if the receiver has it. So a halo is read back only once a
//! round has told all blocks that every one of them has kept it.

use crate::Fault;
use crate::sinks::Sink;
use ebbtide_ir::Array;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, OnceLock};
use twox_hash::XxHash3_64;

/// Room that only saves time. What comes back is checked.
pub trait Keep: Send + Sync {
    /// Gives where the bytes lie, unless it could not take them.
    fn write(&self, bytes: &[u8]) -> Option<u64>;
    fn read(&self, offset: u64, bytes: &mut [u8]) -> std::io::Result<()>;
}

/// A step, and a place in the state before it.
pub type Name = (u64, usize);

/// One deepening of one field's halo.
pub struct Kept {
    /// By patch, the offset and the checksum.
    places: Box<[OnceLock<[u64; 2]>]>,
    /// Counts the strips that were not written.
    pub failures: Arc<Sink>,
    /// The one that fetched it.
    pub sweep: u64,
}

impl Kept {
    pub fn new(patches: usize, sweep: u64) -> Self {
        let places = (0..patches).map(|_| OnceLock::new()).collect();
        Self { places, failures: Sink::Count(0.into()).into(), sweep }
    }

    /// Once its sweep's round has come back.
    pub fn is_whole(&self) -> bool {
        self.failures.result()[0].to_bits() == 0
    }

    pub fn write(&self, keep: &dyn Keep, patch: usize, strip: &Array) {
        match (keep.write(strip.as_bytes()), &*self.failures) {
            (Some(offset), _) => _ = self.places[patch].set([offset, checksum(strip)]),
            (None, Sink::Count(failures)) => _ = failures.fetch_add(1, Relaxed),
            (None, _) => unreachable!("it is a count"),
        }
    }

    pub fn read(&self, keep: &dyn Keep, patch: usize, len: usize) -> Result<Array, Fault> {
        let &[offset, sum] = self.places[patch].get().ok_or(Fault::Diverged)?;
        let mut strip = Array::scratch(len);
        let is_read = keep.read(offset, bytemuck::cast_slice_mut(strip.make_mut())).is_ok();
        (is_read && checksum(&strip) == sum).then_some(strip).ok_or(Fault::Damaged)
    }
}

fn checksum(strip: &Array) -> u64 {
    XxHash3_64::oneshot(strip.as_bytes())
}
