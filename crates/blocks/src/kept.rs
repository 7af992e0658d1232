//! Keeps the halos of a loop's states on disk, so that a repeated step needs no network.
//!
//! A sender may leave a strip out only if the receiver has it. So a halo is read back only once a
//! round has told all blocks that every one of them has kept it.

use crate::Fault;
use crate::margin::Margin;
use crate::sinks::Sink;
use ebbtide_ir::Array;
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};
use std::collections::VecDeque;
use std::io;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, OnceLock};
use twox_hash::XxHash3_64;

/// Room that only saves time. What comes back is checked.
pub trait Keep: Send + Sync {
    /// Gives where the bytes lie, unless it could not take them.
    fn write(&self, bytes: &[u8]) -> Option<u64>;
    fn read(&self, offset: u64, bytes: &mut [u8]) -> io::Result<()>;
    /// Replaces a step's note. It takes this even with no room, since all blocks must have the same.
    fn set_note(&self, step: u64, note: Vec<u8>) -> io::Result<()>;
    /// Gives it unchanged, or fails.
    fn note(&self, step: u64) -> io::Result<Option<Vec<u8>>>;
}

/// A step, and a place in the state before it.
pub type Name = (u64, usize);

/// A field's halo before and after it is deepened.
type Depths = [Margin; 2];

pub enum Way {
    /// From the owners, and perhaps kept.
    Fetched(Option<Arc<Kept>>),
    Read(Whole),
}

/// Knows which halos have been kept. Only those of the last few sweeps take memory.
pub struct Catalogue {
    keep: Arc<dyn Keep>,
    patches: usize,
    /// Those of which not all blocks may know yet whether they are whole.
    doubtful: FxHashMap<(Name, Depths), Arc<Kept>>,
    /// Their keys, after the sweeps that fetched them.
    order: VecDeque<(u64, (Name, Depths))>,
    /// Once one was not whole, no more are kept.
    has_failed: bool,
    pub has_kept: bool,
    /// The note that was used last, with its step, and whether it has changed.
    open: Option<(u64, Vec<Whole>, bool)>,
}

impl Catalogue {
    pub fn new(keep: Arc<dyn Keep>, patches: usize) -> Self {
        let (doubtful, order, has_failed, has_kept, open) = Default::default();
        Self { keep, patches, doubtful, order, has_failed, has_kept, open }
    }

    /// It looks only at the rounds that every block has waited for, which cover the `sure` batches.
    pub fn way(&mut self, key: (Name, Depths), [sure, sweep]: [u64; 2]) -> Result<Way, Fault> {
        while let Some((_, key)) = self.order.pop_front_if(|it| it.0 < sure) {
            let kept = self.doubtful.remove(&key).expect("each key has one");
            if kept.is_whole() {
                let ((step, place), depths) = key;
                let places = kept.places.iter().map(|place| place.get().copied()).collect();
                self.note(step, true)?.push(Whole { place, depths, places });
            }
            self.has_kept |= kept.is_whole();
            self.has_failed |= !kept.is_whole();
        }
        let ((step, place), depths) = key;
        let is_it = |whole: &&Whole| (whole.place, whole.depths) == (place, depths);
        if let Some(whole) = self.note(step, false)?.iter().find(is_it) {
            return Ok(Way::Read(whole.clone()));
        } else if self.has_failed || self.doubtful.contains_key(&key) {
            return Ok(Way::Fetched(None));
        }
        let kept = Arc::new(Kept::new(self.patches));
        self.doubtful.insert(key, kept.clone());
        self.order.push_back((sweep, key));
        Ok(Way::Fetched(Some(kept)))
    }

    fn note(&mut self, step: u64, changes: bool) -> Result<&mut Vec<Whole>, Fault> {
        if let Some((other, note, true)) = self.open.take_if(|open| open.0 != step) {
            let note = postcard::to_stdvec(&note).expect("a vector can grow");
            self.keep.set_note(other, note).or(Err(Fault::Damaged))?;
        }
        let (_, note, has_changed) = match &mut self.open {
            Some(open) => open,
            none => {
                let note = self.keep.note(step).or(Err(Fault::Damaged))?;
                let note = note.map(|note| postcard::from_bytes(&note).expect("it is unchanged"));
                none.insert((step, note.unwrap_or_default(), false))
            }
        };
        *has_changed |= changes;
        Ok(note)
    }
}

/// One deepening of one field's halo.
pub struct Kept {
    /// By patch, the offset and the checksum.
    places: Box<[OnceLock<[u64; 2]>]>,
    /// Counts the strips that were not written.
    pub failures: Arc<Sink>,
}

impl Kept {
    fn new(patches: usize) -> Self {
        let places = (0..patches).map(|_| OnceLock::new()).collect();
        Self { places, failures: Sink::Count(0.into()).into() }
    }

    /// Once its sweep's round has come back.
    fn is_whole(&self) -> bool {
        self.failures.result()[0].to_bits() == 0
    }

    pub fn write(&self, keep: &dyn Keep, patch: usize, strip: &Array) {
        match (keep.write(strip.as_bytes()), &*self.failures) {
            (Some(offset), _) => _ = self.places[patch].set([offset, checksum(strip)]),
            (None, Sink::Count(failures)) => _ = failures.fetch_add(1, Relaxed),
            (None, _) => unreachable!("it is a count"),
        }
    }
}

/// One that every block has kept.
#[derive(Clone, Serialize, Deserialize)]
pub struct Whole {
    place: usize,
    depths: Depths,
    /// As in [`Kept`].
    places: Vec<Option<[u64; 2]>>,
}

impl Whole {
    pub fn read(&self, keep: &dyn Keep, patch: usize, len: usize) -> Result<Array, Fault> {
        let [offset, sum] = self.places[patch].ok_or(Fault::Diverged)?;
        let mut strip = Array::scratch(len);
        let is_read = keep.read(offset, bytemuck::cast_slice_mut(strip.make_mut())).is_ok();
        (is_read && checksum(&strip) == sum).then_some(strip).ok_or(Fault::Damaged)
    }
}

fn checksum(strip: &Array) -> u64 {
    XxHash3_64::oneshot(strip.as_bytes())
}
