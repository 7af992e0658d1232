//! Keeps the halos of a loop's states on disk, so that a repeated step needs no network.
//!
//! A sender may leave a strip out only if the receiver has it. So a halo is read back only once a
//! round has told all blocks that every one of them has kept it. A block that has since taken a lost
//! one's seat is an *heir*. It fetches those halos, and sends none in return.

use crate::margin::Margin;
use crate::sinks::Sink;
use crate::{DivisionId, Fault};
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
    /// Says that these bytes will soon be read.
    fn expect(&self, offset: u64, bytes: u64);
    /// Replaces a step's note. It takes this even with no room, since all blocks must have the same.
    fn set_note(&self, step: u64, note: Vec<u8>) -> io::Result<()>;
    /// Gives it unchanged, or fails.
    fn note(&self, step: u64) -> io::Result<Option<Vec<u8>>>;
}

/// A step, and a place in the state before it.
pub type Name = (u64, usize);

/// A field's halo before and after it is deepened, and the division that it is of.
pub type Depths = ([Margin; 2], DivisionId);

pub enum Way {
    /// From the owners, and perhaps kept.
    Fetched(Option<Arc<Kept>>),
    /// From the log, or with `None` it is in place already. Only the blocks that it names fetch it.
    Held(Option<Found>, Arc<[usize]>),
}

/// Knows which halos have been kept. Only those of the last few sweeps take memory.
pub struct Catalogue {
    keep: Arc<dyn Keep>,
    /// Those of which not all blocks may know yet whether they are whole.
    doubtful: FxHashMap<(Name, Depths), Arc<Kept>>,
    /// Their keys, after the sweeps that fetched them.
    order: VecDeque<(u64, (Name, Depths))>,
    doubted_steps: FxHashMap<u64, u64>,
    /// Once one was not whole, no more are kept.
    has_failed: bool,
    pub has_kept: bool,
    /// The note that was used last, with its step, and whether it has changed.
    open: Option<(u64, Vec<Whole>, bool)>,
    /// As in [`History`].
    heirs: Vec<Vec<usize>>,
}

/// What a later epoch needs besides the notes.
#[derive(Clone, Serialize, Deserialize)]
pub struct History {
    /// For each epoch that has brought any.
    heirs: Vec<Vec<usize>>,
    /// Those that the notes lack, by step.
    late: Vec<(u64, Whole)>,
    has_kept: bool,
}

/// The halos that were still in doubt.
pub struct Doubts(Vec<((Name, Depths), Arc<Kept>)>);

impl History {
    /// Once their rounds have come.
    pub fn settle(&mut self, Doubts(doubts): Doubts) {
        for (((step, place), depths), kept) in doubts.into_iter().filter(|it| it.1.is_whole()) {
            let (entry, generation) = (kept.entry.get().copied(), self.heirs.len());
            self.late.push((step, Whole { place, depths, entry, generation }));
            self.has_kept = true;
        }
    }
}

impl Catalogue {
    pub fn new(keep: Arc<dyn Keep>) -> Self {
        let (doubtful, order, doubted_steps, has_failed, has_kept, open, heirs) =
            Default::default();
        Self { keep, doubtful, order, doubted_steps, has_failed, has_kept, open, heirs }
    }

    /// It leaves all its notes with the keep.
    pub fn history(&mut self) -> Result<(History, Doubts), Fault> {
        self.close_note(|_| true)?;
        let doubts = self.order.iter().map(|(_, key)| (*key, self.doubtful[key].clone()));
        let (heirs, has_kept) = (self.heirs.clone(), self.has_kept);
        Ok((History { heirs, late: Vec::new(), has_kept }, Doubts(doubts.collect())))
    }

    pub fn inherit(&mut self, history: History, heirs: &[usize]) -> Result<(), Fault> {
        (self.heirs, self.has_kept) = (history.heirs, history.has_kept);
        self.heirs.extend((!heirs.is_empty()).then(|| heirs.to_vec()));
        let mut late = history.late.into_iter();
        late.try_for_each(|(step, whole)| self.note(step, true).map(|note| note.push(whole)))
    }

    /// It looks only at the rounds that every block has waited for, which cover the `sure` batches.
    pub fn way(
        &mut self,
        key: (Name, Depths),
        patches: usize,
        [sure, sweep]: [u64; 2],
    ) -> Result<Way, Fault> {
        while let Some((sweep, key)) = self.order.pop_front_if(|it| it.0 < sure) {
            if self.doubt(key.0.0) == Some(sweep) {
                self.doubted_steps.remove(&key.0.0);
            }
            let kept = self.doubtful.remove(&key).expect("each key has one");
            if kept.is_whole() {
                let ((step, place), depths) = key;
                let (entry, generation) = (kept.entry.get().copied(), self.heirs.len());
                self.note(step, true)?.push(Whole { place, depths, entry, generation });
            }
            self.has_kept |= kept.is_whole();
            self.has_failed |= !kept.is_whole();
        }
        let ((step, place), depths) = key;
        let is_it = |whole: &&Whole| (whole.place, whole.depths) == (place, depths);
        if let Some(&Whole { entry, generation, .. }) = self.note(step, false)?.iter().find(is_it) {
            let lacking = self.heirs[generation..].concat().into();
            // A batch is queued long before it runs, so the disk has time.
            entry.inspect(|entry| self.keep.expect(entry.offset, entry.bytes));
            return Ok(Way::Held(Some(Found { entry, patches, table: OnceLock::new() }), lacking));
        } else if self.has_failed || self.doubtful.contains_key(&key) {
            return Ok(Way::Fetched(None));
        }
        let kept = Arc::new(Kept::new());
        self.doubtful.insert(key, kept.clone());
        self.order.push_back((sweep, key));
        self.doubted_steps.insert(step, sweep);
        Ok(Way::Fetched(Some(kept)))
    }

    /// The last batch that has kept a halo of this step's state, if that is still in doubt.
    pub fn doubt(&self, step: u64) -> Option<u64> {
        self.doubted_steps.get(&step).copied()
    }

    fn close_note(&mut self, is_of: impl Fn(u64) -> bool) -> Result<(), Fault> {
        if let Some((step, note, true)) = self.open.take_if(|open| is_of(open.0)) {
            let note = postcard::to_stdvec(&note).expect("a vector can grow");
            self.keep.set_note(step, note).or(Err(Fault::Damaged))?;
        }
        Ok(())
    }

    fn note(&mut self, step: u64, changes: bool) -> Result<&mut Vec<Whole>, Fault> {
        self.close_note(|other| other != step)?;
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
    /// Unless it is not written, or this block gets no cells of it.
    entry: OnceLock<Entry>,
    /// Counts the blocks that could not write it.
    pub failures: Arc<Sink>,
}

impl Kept {
    fn new() -> Self {
        Self { entry: OnceLock::new(), failures: Sink::Count(0.into()).into() }
    }

    /// Once its sweep's round has come back.
    fn is_whole(&self) -> bool {
        self.failures.result()[0].to_bits() == 0
    }
}

/// Where a halo lies. It begins with a table that has a [`Row`] for each patch, and the strips follow.
#[derive(Clone, Copy, Serialize, Deserialize)]
struct Entry {
    offset: u64,
    bytes: u64,
    /// Of the table, and so of all. No sound strip from elsewhere can pass for one of these.
    checksum: u64,
}

/// A strip's offset in its entry, its length, and its checksum.
type Row = [u64; 3];

/// Writes a batch's halos at once. Each comes with its strips, by patch.
pub fn write(keep: &dyn Keep, halos: &[(&Kept, Vec<Option<Vec<u8>>>)]) {
    let halos = halos.iter().filter(|(_, strips)| strips.iter().any(Option::is_some));
    let strips = halos.clone().flat_map(|(_, strips)| strips);
    let room = |strip: &Option<Vec<u8>>| size_of::<Row>() + strip.as_ref().map_or(0, Vec::len);
    let (mut bytes, mut entries) = (Vec::with_capacity(strips.map(room).sum()), Vec::new());
    for (kept, strips) in halos {
        let (start, mut table) = (bytes.len(), vec![Row::default(); strips.len()]);
        bytes.extend_from_slice(bytemuck::cast_slice(&table));
        for (row, strip) in table.iter_mut().zip(strips) {
            if let Some(strip) = strip {
                *row =
                    [(bytes.len() - start) as u64, strip.len() as u64, XxHash3_64::oneshot(strip)];
                bytes.extend_from_slice(strip);
            }
        }
        let table: &[u8] = bytemuck::cast_slice(&table);
        bytes[start..][..table.len()].copy_from_slice(table);
        let (offset, checksum) = (start as u64, XxHash3_64::oneshot(table));
        entries.push((kept, Entry { offset, bytes: bytes.len() as u64 - offset, checksum }));
    }
    let start = (!entries.is_empty()).then(|| keep.write(&bytes)).flatten();
    for (kept, entry) in entries {
        match (start, &*kept.failures) {
            (Some(start), _) => _ = kept.entry.set(Entry { offset: start + entry.offset, ..entry }),
            (None, Sink::Count(failures)) => _ = failures.fetch_add(1, Relaxed),
            (None, _) => unreachable!("it is a count"),
        }
    }
}

/// One that every block has kept.
#[derive(Clone, Serialize, Deserialize)]
struct Whole {
    place: usize,
    depths: Depths,
    entry: Option<Entry>,
    /// So many epochs had brought heirs by then. Later heirs have only another block's note.
    generation: usize,
}

/// One that a batch will read.
pub struct Found {
    entry: Option<Entry>,
    patches: usize,
    /// The first patch that needs it reads it for all.
    table: OnceLock<Result<Vec<Row>, Fault>>,
}

impl Found {
    pub fn read(&self, keep: &dyn Keep, patch: usize) -> Result<Vec<u8>, Fault> {
        let entry = self.entry.ok_or(Fault::Diverged)?;
        let read = |[offset, len, checksum]: Row| {
            let mut bytes = vec![0; len as usize];
            let is_read = keep.read(entry.offset + offset, &mut bytes).is_ok();
            (is_read && XxHash3_64::oneshot(&bytes) == checksum)
                .then_some(bytes)
                .ok_or(Fault::Damaged)
        };
        let table = self.table.get_or_init(|| {
            let bytes = read([0, (self.patches * size_of::<Row>()) as u64, entry.checksum])?;
            Ok(bytes.chunks(size_of::<Row>()).map(bytemuck::pod_read_unaligned).collect())
        });
        read(table.as_ref().map_err(|&fault| fault)?[patch])
    }
}

#[cfg(test)]
mod tests;
