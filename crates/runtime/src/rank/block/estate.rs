//! What a block leaves on its disk for the next epoch, which may begin at any moment.
//!
//! All of it hangs from one root in the log. That says which snapshots are whole, and has a
//! testament for each of the last checkpoints. See `journal/snapshots-with-a-partner.md`.

use super::KeptHalos;
use super::samples::Written;
use crate::Boundary;
use ebbtide_blocks::{DivisionId, Memoir, Parcels};
use ebbtide_comm::{Extent, Index};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use std::collections::VecDeque;
use std::io;
use std::sync::Arc;

/// An epoch resumes from the last checkpoint that was stored, and later ones may have been begun.
const TESTAMENTS: usize = 4;

pub struct Estate {
    pub log: Arc<KeptHalos>,
    root: Mutex<Root>,
}

#[derive(Default, Serialize, Deserialize)]
struct Root {
    /// By a phase's first step plus a position on its disk level.
    slots: Index<Holding>,
    testaments: VecDeque<(Boundary, Extent)>,
    /// Those of all the ward's parcels.
    copied_bytes: u64,
}

/// What a block has of one state. Each part comes with the latest division that it names.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct Holding {
    pub label: Option<DivisionId>,
    /// Without these, the label is another block's.
    pub has_rows: bool,
    /// Where the list of the ward's parcels lies.
    pub copy: Option<(DivisionId, Extent)>,
}

/// The log as it was at a checkpoint.
#[derive(Serialize, Deserialize)]
pub struct Testament {
    pub memoir: Memoir,
    pub notes: Index<Vec<u8>>,
    pub samples: Written,
}

impl Estate {
    pub fn new(log: Arc<KeptHalos>) -> Self {
        let root = log.root().and_then(|root| root.decode(&*log).ok()).unwrap_or_default();
        Self { log, root: Mutex::new(root) }
    }

    /// Gives up all that earlier epochs have left.
    pub fn renounce(&self) {
        *self.root.lock() = Root::default();
        self.log.start_afresh();
    }

    pub fn testament(&self, boundary: Boundary) -> Option<Testament> {
        let root = self.root.lock();
        root.testaments.iter().rfind(|(at, _)| *at == boundary)?.1.decode(&self.log.reserve()).ok()
    }

    /// With `is_only`, it replaces all others.
    pub fn bequeath(&self, boundary: Boundary, testament: &Testament, is_only: bool) {
        let root = &mut *self.root.lock();
        let kept = if is_only { 0 } else { TESTAMENTS - 1 };
        root.testaments.drain(..root.testaments.len().saturating_sub(kept));
        root.testaments
            .extend(Extent::encode(&self.log.reserve(), testament).map(|it| (boundary, it)));
        self.commit(root);
    }

    pub fn holding(&self, slot: u64) -> Holding {
        self.root.lock().slots.get(slot, &self.log.reserve()).ok().flatten().unwrap_or_default()
    }

    pub fn change(&self, slot: u64, change: impl FnOnce(&mut Holding)) {
        let root = &mut *self.root.lock();
        let before = root.slots.get(slot, &self.log.reserve()).ok().flatten().unwrap_or_default();
        let mut after = before.clone();
        change(&mut after);
        if after != before {
            _ = root.slots.insert(slot, after, &self.log.reserve());
            self.commit(root);
        }
    }

    pub fn keep_parcel(&self, parcel: &[u8]) -> io::Result<Extent> {
        let copied_bytes = &mut self.root.lock().copied_bytes;
        *copied_bytes += parcel.len() as u64;
        match self.log.takes_copies(*copied_bytes) {
            true => Extent::write(&self.log.reserve(), parcel),
            false => Err(io::ErrorKind::StorageFull.into()),
        }
    }

    /// The ward's.
    pub fn parcels(&self, slot: u64) -> io::Result<Arc<dyn Parcels>> {
        let (_, list) = self.holding(slot).copy.ok_or(io::ErrorKind::NotFound)?;
        let extents: Vec<Extent> = list.decode(&self.log.reserve())?;
        extents.iter().for_each(|extent| self.log.expect_extent(extent));
        Ok(Arc::new(KeptParcels(self.log.clone(), extents)))
    }

    /// An old root might name what has been overwritten since, so it does not outlast a failure.
    fn commit(&self, root: &Root) {
        self.log.set_root(Extent::encode(&self.log.reserve(), root).ok());
    }
}

struct KeptParcels(Arc<KeptHalos>, Vec<Extent>);

impl Parcels for KeptParcels {
    fn count(&self) -> usize {
        self.1.len()
    }

    fn read(&self, nth: usize) -> io::Result<Vec<u8>> {
        self.1[nth].read(&*self.0)
    }
}
