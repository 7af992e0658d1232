//! The memory of stored fields and of rings.

use ebbtide_kernels::rows::GROUP;
use memmap2::{Advice, MmapMut};
use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use std::sync::Arc;

/// A line of the cache. A group takes one for each of its layers.
pub type Line = [f64; GROUP];

const PAGE: usize = 4096;
/// The lines after which the sets of a second-level cache repeat.
const SETS: usize = 1024;

/// Fields that began at one place in their pages would crowd the same sets of the caches.
fn most_shift(lines: usize) -> usize {
    (lines / 32).clamp(1, SETS)
}

pub fn footprint(lines: usize) -> usize {
    ((lines + most_shift(lines)) * size_of::<Line>()).next_multiple_of(PAGE)
}

/// Lines that start out as zeros, and take no memory until they are written.
pub struct Lines {
    _map: MmapMut,
    pub first: *mut Line,
}

// SAFETY: it owns the memory, and whoever uses the pointer answers for that use.
unsafe impl Send for Lines {}
// SAFETY: as for `Send`.
unsafe impl Sync for Lines {}

impl Lines {
    pub fn new(lines: usize, shift: usize) -> Self {
        let mut map = MmapMut::map_anon(footprint(lines)).expect("the planned memory is there");
        // Small pages serve too, only more slowly.
        _ = map.advise(Advice::HugePage);
        let first = map.as_mut_ptr().cast::<Line>().wrapping_add(shift % most_shift(lines));
        Self { _map: map, first }
    }
}

/// Keeps what it has lent until it is trimmed, so that a sweep may go on using a buffer that has been
/// given back. The order of tasks makes the next writer of each cell wait for its last reader.
#[derive(Default)]
pub struct Pool(Mutex<Stock>);

#[derive(Default)]
struct Stock {
    /// By length, when one was last taken, and those that are spare.
    spare: FxHashMap<usize, (u64, Vec<Lines>)>,
    takings: u64,
    count: usize,
    bytes: usize,
}

pub struct Buffer {
    lines: Option<Lines>,
    length: usize,
    pool: Arc<Pool>,
}

impl Pool {
    pub fn take(self: &Arc<Self>, length: usize) -> Buffer {
        let stock = &mut *self.0.lock();
        stock.takings += 1;
        let (taken, spare) = stock.spare.entry(length).or_default();
        *taken = stock.takings;
        let lines = spare.pop().or_else(|| {
            stock.count += 1;
            stock.bytes += footprint(length);
            Some(Lines::new(length, stock.count * 397))
        });
        Buffer { lines, length, pool: self.clone() }
    }

    pub fn bytes(&self) -> usize {
        self.0.lock().bytes
    }

    pub fn has_spare(&self) -> bool {
        self.0.lock().spare.values().any(|(_, spare)| !spare.is_empty())
    }

    /// Frees spare buffers until it holds no more than this, beginning with the lengths that have not
    /// been wanted for longest.
    ///
    /// # Safety
    /// No sweep may still use a buffer that has been given back.
    pub unsafe fn trim(&self, most_bytes: usize) {
        let Stock { spare, bytes, .. } = &mut *self.0.lock();
        let mut lengths = Vec::from_iter(spare);
        lengths.sort_by_key(|(_, (taken, _))| *taken);
        for (&length, (_, spare)) in lengths {
            while *bytes > most_bytes && spare.pop().is_some() {
                *bytes -= footprint(length);
            }
        }
    }
}

impl Buffer {
    pub fn first(&self) -> *mut Line {
        self.lines.as_ref().expect("it is not dropped").first
    }
}

impl Drop for Buffer {
    fn drop(&mut self) {
        self.pool.0.lock().spare.entry(self.length).or_default().1.extend(self.lines.take());
    }
}
