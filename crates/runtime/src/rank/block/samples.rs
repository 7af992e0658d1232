//! Gives a reversed step the samples and totals of the first pass, so that it need not wait for all
//! blocks to repeat its step. See `journal/sums.md`.
//!
//! They lie beside the kept halos, and only save time. A repeat still takes its own, so a block that
//! lacks any can wait for those, and the others need not know.

use super::awaited::Awaited;
use super::later::is_unsettled;
use super::{KeptHalos, OnBlock};
use ebbtide_blocks::Fault;
use ebbtide_comm::{Extent, Index};
use ebbtide_ir::Array;
use std::sync::Arc;

/// Some of the values that a step has kept, each after its place among them.
type Kept<T> = Vec<(usize, T)>;
/// By step.
pub type Written = Index<Kept<Extent>>;

pub struct Samples {
    disk: Option<Arc<KeptHalos>>,
    pub written: Written,
    unwritten: Awaited<(u64, Kept<Array>)>,
    /// Those of repeats, by their bytes. Their rounds hold them, though no step waits for them.
    skipped: Awaited<Array>,
}

impl Samples {
    /// All blocks have a disk, or none has.
    pub fn new(disk: Option<Arc<KeptHalos>>, room_bytes: usize) -> Self {
        let (written, unwritten) = Default::default();
        Self { disk, written, unwritten, skipped: Awaited::with_room(room_bytes) }
    }
}

impl OnBlock {
    pub(super) fn remember_samples(&mut self, step: u64, kept: &[Array]) {
        if self.samples.disk.is_some() && kept.iter().any(is_unsettled) {
            let awaited = kept.iter().cloned().enumerate().filter(|(_, it)| is_unsettled(it));
            self.samples.unwritten.push(&self.engine, 1, (step, awaited.collect()));
        }
    }

    /// Writes those that have come.
    pub(super) fn write_samples(&mut self) -> Result<(), Fault> {
        while let Some((step, mut kept)) = self.samples.unwritten.next_due(&self.engine) {
            kept.iter_mut().try_for_each(|(_, array)| self.await_numbers(array))?;
            let Samples { disk, written, .. } = &mut self.samples;
            let disk = disk.as_deref().expect("none is remembered without one");
            let write = |(place, array): &(usize, Array)| {
                Extent::write(disk, array.as_bytes()).map(|extent| (*place, extent))
            };
            let extents: Result<_, _> = kept.iter().map(write).collect();
            _ = extents.and_then(|extents| written.insert(step, extents, disk));
        }
        Ok(())
    }

    /// Their round has been closed, so a wait for it ends no batch. Every block is left with numbers.
    pub(super) fn recall_samples(&mut self, step: u64, kept: &mut [Array]) -> Result<(), Fault> {
        let Some(disk) = self.samples.disk.clone().filter(|_| kept.iter().any(is_unsettled)) else {
            return Ok(());
        };
        let extents = self.samples.written.get(step, &*disk).ok().flatten().unwrap_or_default();
        for (place, extent) in extents {
            if is_unsettled(&kept[place])
                && let Ok(bytes) = extent.read(&*disk)
            {
                let mut numbers = Array::scratch(bytes.len() / size_of::<f64>());
                bytemuck::cast_slice_mut(numbers.make_mut()).copy_from_slice(&bytes);
                let (weight, repeated) =
                    (numbers.block_bytes(), std::mem::replace(&mut kept[place], numbers));
                self.samples.skipped.push(&self.engine, weight, repeated);
            }
            while let Some(mut repeated) = self.samples.skipped.next_due(&self.engine) {
                self.await_numbers(&mut repeated)?;
            }
        }
        kept.iter_mut().try_for_each(|array| self.await_numbers(array))
    }
}
