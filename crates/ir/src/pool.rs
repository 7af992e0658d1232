//! The memory behind arrays, in three tiers.
//!
//! 1. Each thread keeps a few megabytes of freed blocks, last in first out, so that a kernel
//!    writes into a buffer that is still in its cache.
//! 2. The rest go, in batches, to a depot that all threads share, still sorted by exact size.
//! 3. A request that the depot cannot meet merges its blocks into free ranges, and takes the best
//!    fit. Only then are fresh pages touched, so the resident size follows what arrays hold, even
//!    when blocks cross threads or sizes change. Pages are never handed back.

use crate::SLACK;
use rustc_hash::{FxBuildHasher, FxHashMap};
use std::cell::{Cell, RefCell};
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::ptr::NonNull;
use std::sync::{Mutex, MutexGuard, PoisonError};

pub(crate) const LINE: usize = 64;
/// The most that one thread keeps to itself.
pub const THREAD_CACHE_BYTES: usize = 4 << 20;
const REFILL_BYTES: usize = THREAD_CACHE_BYTES / 4;
const REFILL_BLOCKS: usize = 16;
const MAPPING_BYTES: usize = 64 << 20;

/// The bytes of arrays made on a thread, less those freed on it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Meter {
    pub held: isize,
    pub peak: isize,
}

impl Meter {
    /// Makes this the thread's meter, and gives the one that it replaces.
    #[inline]
    pub fn install(self) -> Self {
        METER.replace(self)
    }

    #[inline]
    pub fn plus(self, bytes: isize) -> Self {
        let held = self.held + bytes;
        Self { held, peak: self.peak.max(held) }
    }
}

/// The addresses of free blocks, by size, the most recently freed last.
type Bins = FxHashMap<usize, Vec<usize>>;

thread_local! {
    static METER: Cell<Meter> = const { Cell::new(Meter { held: 0, peak: 0 }) };
    static CACHE: RefCell<Cache> =
        const { RefCell::new(Cache { bins: Bins::with_hasher(FxBuildHasher), bytes: 0 }) };
}

/// An initialised block that starts on a line, with readable slack on either side.
pub(crate) fn take(bytes: usize) -> NonNull<u8> {
    METER.set(METER.get().plus(bytes as isize));
    let address = CACHE.try_with(|cache| cache.borrow_mut().take(bytes));
    let address = address.unwrap_or_else(|_| heap().take(bytes));
    NonNull::new(std::ptr::with_exposed_provenance_mut(address)).expect("mappings are not at 0")
}

/// # Safety
/// `block` came from `take(bytes)`, and is not used again.
pub(crate) unsafe fn give(block: NonNull<u8>, bytes: usize) {
    METER.set(METER.get().plus(-(bytes as isize)));
    let address = block.addr().get();
    if CACHE.try_with(|cache| cache.borrow_mut().give(address, bytes)).is_err() {
        heap().release(address, bytes);
    }
}

/// For the start of a job. The blocks that the last one left are in no order, and reusing a few
/// from all over the heap would leave no room between them for larger ones.
pub fn tidy_pool() {
    heap().merge_depot();
}

struct Cache {
    bins: Bins,
    bytes: usize,
}

impl Cache {
    #[inline]
    fn take(&mut self, bytes: usize) -> usize {
        match self.bins.get_mut(&bytes).and_then(Vec::pop) {
            Some(address) => {
                self.bytes -= bytes;
                address
            }
            None => self.refill(bytes),
        }
    }

    #[inline]
    fn give(&mut self, address: usize, bytes: usize) {
        self.bins.entry(bytes).or_default().push(address);
        self.bytes += bytes;
        if self.bytes > THREAD_CACHE_BYTES {
            self.shed(THREAD_CACHE_BYTES / 2);
        }
    }

    #[cold]
    fn refill(&mut self, bytes: usize) -> usize {
        let room = REFILL_BYTES.min(THREAD_CACHE_BYTES - self.bytes);
        let spare = (room / bytes).min(REFILL_BLOCKS);
        let mut heap = heap();
        self.bins.entry(bytes).or_default().extend((0..spare).map(|_| heap.take(bytes)));
        self.bytes += spare * bytes;
        heap.take(bytes)
    }

    /// Sends the colder half of every bin to the depot, until at most `keep` bytes remain.
    #[cold]
    fn shed(&mut self, keep: usize) {
        let mut heap = heap();
        while self.bytes > keep {
            for (&bytes, bin) in self.bins.iter_mut().filter(|(_, bin)| !bin.is_empty()) {
                let cold = bin.len().div_ceil(2);
                self.bytes -= cold * bytes;
                heap.depot.entry(bytes).or_default().extend(bin.drain(..cold));
            }
        }
    }
}

impl Drop for Cache {
    fn drop(&mut self) {
        self.shed(0);
    }
}

struct Heap {
    depot: Bins,
    /// The free ranges, as start to length, and again as (length, start).
    by_start: BTreeMap<usize, usize>,
    by_length: BTreeSet<(usize, usize)>,
    /// The part of the newest mapping that was never handed out.
    fresh: Range<usize>,
}

fn heap() -> MutexGuard<'static, Heap> {
    static HEAP: Mutex<Heap> = Mutex::new(Heap::new());
    HEAP.lock().unwrap_or_else(PoisonError::into_inner)
}

impl Heap {
    const fn new() -> Self {
        Self {
            depot: Bins::with_hasher(FxBuildHasher),
            by_start: BTreeMap::new(),
            by_length: BTreeSet::new(),
            fresh: 0..0,
        }
    }

    fn take(&mut self, bytes: usize) -> usize {
        let free = self.depot.get_mut(&bytes).and_then(Vec::pop).or_else(|| self.best_fit(bytes));
        free.unwrap_or_else(|| {
            self.merge_depot();
            self.best_fit(bytes).unwrap_or_else(|| self.take_fresh(bytes))
        })
    }

    fn merge_depot(&mut self) {
        for (bytes, bin) in std::mem::take(&mut self.depot) {
            bin.into_iter().for_each(|start| self.release(start, bytes));
        }
    }

    fn best_fit(&mut self, bytes: usize) -> Option<usize> {
        let &(length, start) = self.by_length.range((bytes, 0)..).next()?;
        self.remove(start, length);
        if length > bytes {
            self.release(start + bytes, length - bytes);
        }
        Some(start)
    }

    fn take_fresh(&mut self, bytes: usize) -> usize {
        if self.fresh.len() < bytes {
            // The rest of the old mapping was never touched, so it costs no memory.
            self.fresh = map(bytes.max(MAPPING_BYTES));
        }
        self.fresh.start += bytes;
        self.fresh.start - bytes
    }

    fn release(&mut self, mut start: usize, mut length: usize) {
        if let Some(&after) = self.by_start.get(&(start + length)) {
            self.remove(start + length, after);
            length += after;
        }
        if let Some((&before, &its_length)) = self.by_start.range(..start).next_back()
            && before + its_length == start
        {
            self.remove(before, its_length);
            (start, length) = (before, length + its_length);
        }
        self.by_start.insert(start, length);
        self.by_length.insert((length, start));
    }

    fn remove(&mut self, start: usize, length: usize) {
        self.by_start.remove(&start);
        self.by_length.remove(&(length, start));
    }
}

/// Maps `bytes` for good, with slack around them.
fn map(bytes: usize) -> Range<usize> {
    const MARGIN: usize = SLACK * size_of::<f64>();
    let mut mapping = memmap2::MmapMut::map_anon(bytes + 2 * MARGIN)
        .unwrap_or_else(|error| panic!("cannot get {bytes} bytes of memory: {error}"));
    // Huge pages only save time, so a system without them is no error.
    #[cfg(target_os = "linux")]
    let _ = mapping.advise(memmap2::Advice::HugePage);
    let start = mapping.as_mut_ptr().expose_provenance() + MARGIN;
    std::mem::forget(mapping);
    start..start + bytes
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Array;

    #[test]
    fn the_block_just_freed_is_the_next_one_taken() {
        let (older, newer) = (Array::scratch(30_000), Array::scratch(30_000));
        let hot = newer.as_ptr();
        drop(older);
        drop(newer);
        assert_eq!(Array::scratch(30_000).as_ptr(), hot);
        assert!(hot.addr().is_multiple_of(LINE));
    }

    #[test]
    fn freed_blocks_serve_other_sizes_before_fresh_pages_do() {
        let mut heap = Heap::new();
        let blocks: Vec<usize> = (0..100).map(|_| heap.take(10 * LINE)).collect();
        let fresh = heap.fresh.clone();
        heap.depot.insert(10 * LINE, blocks);
        let larger: BTreeSet<usize> = (0..40).map(|_| heap.take(25 * LINE)).collect();
        assert_eq!((larger.len(), heap.fresh), (40, fresh));
    }

    #[test]
    fn a_thread_that_only_frees_keeps_a_bounded_cache() {
        let arrays: Vec<Array> = (0..4000).map(|i| Array::filled(1000 + i % 7, i as f64)).collect();
        assert!(arrays.iter().enumerate().all(|(i, a)| a.iter().all(|&x| x == i as f64)));
        let cached = std::thread::spawn(|| {
            drop(arrays);
            CACHE.with_borrow(|cache| cache.bins.iter().map(|(size, bin)| size * bin.len()).sum())
        });
        assert!((1..=THREAD_CACHE_BYTES).contains(&cached.join().unwrap()));
    }

    #[test]
    fn sharing_is_free_until_a_write() {
        let size = Array::footprint(9) as isize;
        Meter::default().install();
        let original = Array::filled(9, 1.0);
        let mut copy = original.clone();
        assert_eq!(METER.get().held, size);
        copy.make_mut()[0] = 2.0;
        assert_eq!((original[0], copy[0]), (1.0, 2.0));
        drop((original, copy));
        assert_eq!(METER.get(), Meter { held: 0, peak: 2 * size });
    }
}
