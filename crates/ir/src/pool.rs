//! The memory behind arrays, in three tiers.
//!
//! 1. Each thread keeps a few megabytes of freed blocks, last in first out, so that a kernel
//!    writes into a buffer that is still in its cache.
//! 2. The rest go, in batches, to a depot that all threads share, still sorted by exact size.
//! 3. A request that the depot cannot meet takes the best fit among the free ranges, into which a
//!    full depot is merged first. Only then are fresh pages touched, so the resident size follows
//!    what arrays hold, even when blocks cross threads or sizes change. Pages go back only on request.
//!
//! Fresh pages for large blocks come from a mapping that belongs to the thread. Threads that met in
//! one huge page would each clear a page for it, and all but one would be thrown away.

use crate::array::prefetch;
use rustc_hash::{FxBuildHasher, FxHashMap};
use std::cell::{Cell, RefCell};
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::ptr::NonNull;
use std::sync::{Mutex, MutexGuard, PoisonError};

/// The bytes of a cache line.
pub const LINE: usize = 64;
/// The most that one thread keeps to itself.
pub const THREAD_CACHE_BYTES: usize = 2 * CACHE_BYTES + TINY_BLOCKS * TINY_BYTES + HUGE_PAGE;
const PAGE: usize = 4 << 10;
const HUGE_PAGE: usize = 2 << 20;
/// Small and large blocks have a cache each, so that a run of snapshots evicts no halo buffers.
const CACHE_BYTES: usize = 2 << 20;
const SMALL_BYTES: usize = 32 << 10;
const TINY_BYTES: usize = 2 * LINE;
const TINY_BLOCKS: usize = 256;
const REFILL_BLOCKS: usize = 4;
/// The depot may hold this much while fresh pages are taken. Merging it on every miss would break
/// up blocks that are about to be wanted again.
pub const DEPOT_BYTES: usize = 16 << 20;
const MAPPING_BYTES: usize = 64 << 20;
const STOCKED_AT_ONCE: usize = 4 * HUGE_PAGE;

/// Small blocks come in eight sizes for each doubling, so that strips of nearly one length share.
#[inline]
pub(crate) fn block_size(bytes: usize) -> usize {
    let step = if bytes <= SMALL_BYTES { (bytes.next_power_of_two() / 16).max(LINE) } else { LINE };
    (bytes + step - 1) & !(step - 1)
}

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

/// The part of a mapping that was never handed out.
type Fresh = Range<usize>;

thread_local! {
    static METER: Cell<Meter> = const { Cell::new(Meter { held: 0, peak: 0 }) };
    static CACHES: RefCell<[Cache; 2]> = const { RefCell::new([Cache::new(), Cache::new()]) };
}

/// An initialised block that starts on a line.
pub(crate) fn take(bytes: usize) -> NonNull<u8> {
    METER.set(METER.get().plus(bytes as isize));
    let address = with_cache(bytes, |cache| cache.take(bytes));
    let address = address.unwrap_or_else(|| heap().take(bytes, None));
    NonNull::new(std::ptr::with_exposed_provenance_mut(address)).expect("mappings are not at 0")
}

/// # Safety
/// `block` came from `take(bytes)`, and is not used again.
pub(crate) unsafe fn give(block: NonNull<u8>, bytes: usize) {
    METER.set(METER.get().plus(-(bytes as isize)));
    let address = block.addr().get();
    if with_cache(bytes, |cache| cache.give(address, bytes)).is_none() {
        heap().release(address, bytes);
    }
}

/// Gives `None` on a thread that is ending.
#[inline]
fn with_cache<T>(bytes: usize, act: impl FnOnce(&mut Cache) -> T) -> Option<T> {
    CACHES.try_with(|caches| act(&mut caches.borrow_mut()[usize::from(bytes > SMALL_BYTES)])).ok()
}

/// For the start of a job, or of work that has other memory to fill. It hands the pages of free blocks
/// back. Those blocks are in no order, and reusing a few from all over the heap would leave no room
/// between them for larger ones.
pub fn tidy_pool() {
    let mut heap = heap();
    heap.merge_depot();
    for &(length, start) in heap.by_length.range((SMALL_BYTES, 0)..) {
        let (start, end) = (start.next_multiple_of(PAGE), (start + length) / PAGE * PAGE);
        let pages = std::ptr::with_exposed_provenance_mut(start);
        // SAFETY: they lie in a free range, and come back as zeros.
        unsafe { libc::madvise(pages, end - start, libc::MADV_DONTNEED) };
    }
}

/// Touches fresh pages ahead of need, until the pool has `bytes` in all or they are not wanted.
/// Some hypervisors serve page faults one at a time, so every thread that met one would queue.
pub fn stock_pool(bytes: usize, is_wanted: impl Fn() -> bool) {
    let lacking = || bytes.saturating_sub(heap().touched_bytes);
    let whole = lacking();
    if whole < MAPPING_BYTES {
        return;
    }
    let mut next = map(whole + HUGE_PAGE).start.next_multiple_of(HUGE_PAGE);
    while lacking() >= STOCKED_AT_ONCE && is_wanted() {
        for page in (next..next + STOCKED_AT_ONCE).step_by(PAGE) {
            // SAFETY: the pool grows by as much as is taken from this mapping, so the page is in it.
            unsafe { std::ptr::with_exposed_provenance_mut::<u8>(page).write_volatile(0) };
        }
        let mut heap = heap();
        heap.touched_bytes += STOCKED_AT_ONCE;
        heap.release(next, STOCKED_AT_ONCE);
        next += STOCKED_AT_ONCE;
    }
}

struct Cache {
    /// The bins of small blocks, by their number of lines, which need no search.
    by_lines: Vec<Vec<usize>>,
    bins: Bins,
    bytes: usize,
    fresh: Fresh,
    /// The bin of scalars and tickets, which are too many to look up.
    tiny: Vec<usize>,
}

impl Cache {
    const fn new() -> Self {
        let bins = Bins::with_hasher(FxBuildHasher);
        Self { by_lines: Vec::new(), bins, bytes: 0, fresh: 0..0, tiny: Vec::new() }
    }

    #[inline]
    fn bin(&mut self, bytes: usize) -> &mut Vec<usize> {
        if bytes / LINE < self.by_lines.len() {
            return &mut self.by_lines[bytes / LINE];
        }
        self.distant_bin(bytes)
    }

    #[inline(never)]
    fn distant_bin(&mut self, bytes: usize) -> &mut Vec<usize> {
        if bytes > SMALL_BYTES {
            return self.bins.entry(bytes).or_default();
        }
        self.by_lines.resize(bytes / LINE + 1, Vec::new());
        &mut self.by_lines[bytes / LINE]
    }

    #[inline]
    fn take(&mut self, bytes: usize) -> usize {
        if bytes == TINY_BYTES
            && let Some(address) = self.tiny.pop()
        {
            return address;
        }
        let pop = |bin: &mut Vec<usize>| {
            // The tickets that steps keep are freed in long runs, and are cold when taken again.
            if let Some(&later) = bin.iter().rev().nth(4) {
                prefetch(std::ptr::without_provenance::<u8>(later));
                prefetch(std::ptr::without_provenance::<u8>(later + LINE));
            }
            bin.pop()
        };
        match pop(self.bin(bytes)) {
            Some(address) => {
                self.bytes -= bytes;
                address
            }
            None => self.refill(bytes),
        }
    }

    #[inline]
    fn give(&mut self, address: usize, bytes: usize) {
        if bytes == TINY_BYTES && self.tiny.len() < TINY_BLOCKS {
            return self.tiny.push(address);
        }
        self.bin(bytes).push(address);
        self.bytes += bytes;
        if self.bytes > CACHE_BYTES {
            self.shed(CACHE_BYTES / 2);
        }
    }

    #[cold]
    fn refill(&mut self, bytes: usize) -> usize {
        let mut heap = heap();
        let waiting = heap.depot.get(&bytes).map_or(0, Vec::len).saturating_sub(1);
        let spare = waiting.min(REFILL_BLOCKS - 1).min((CACHE_BYTES - self.bytes) / 2 / bytes);
        self.bin(bytes).extend((0..spare).map(|_| heap.take(bytes, None)));
        self.bytes += spare * bytes;
        heap.take(bytes, (bytes > SMALL_BYTES).then_some(&mut self.fresh))
    }

    /// Sends the colder half of every bin to the depot, until at most `keep` bytes remain.
    #[cold]
    fn shed(&mut self, keep: usize) {
        let mut heap = heap();
        while self.bytes > keep {
            let small = (0..).step_by(LINE).zip(&mut self.by_lines);
            let bins = small.chain(self.bins.iter_mut().map(|(&bytes, bin)| (bytes, bin)));
            for (bytes, bin) in bins.filter(|(_, bin)| !bin.is_empty()) {
                let cold = bin.len().div_ceil(2);
                self.bytes -= cold * bytes;
                heap.depot.entry(bytes).or_default().extend(bin.drain(..cold));
            }
        }
    }
}

impl Drop for Cache {
    fn drop(&mut self) {
        self.bytes += self.tiny.len() * TINY_BYTES;
        let tiny = std::mem::take(&mut self.tiny);
        self.bin(TINY_BYTES).extend(tiny);
        self.shed(0);
        heap().left_over.extend(Some(self.fresh.clone()).filter(|fresh| !fresh.is_empty()));
    }
}

struct Heap {
    depot: Bins,
    /// The free ranges, as start to length, and again as (length, start).
    by_start: BTreeMap<usize, usize>,
    by_length: BTreeSet<(usize, usize)>,
    fresh: Fresh,
    /// What threads had left when they ended.
    left_over: Vec<Fresh>,
    touched_bytes: usize,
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
            left_over: Vec::new(),
            touched_bytes: 0,
        }
    }

    fn take(&mut self, bytes: usize, own: Option<&mut Fresh>) -> usize {
        let free = self.depot.get_mut(&bytes).and_then(Vec::pop).or_else(|| self.best_fit(bytes));
        free.unwrap_or_else(|| {
            if self.depot.iter().map(|(size, bin)| size * bin.len()).sum::<usize>() > DEPOT_BYTES {
                self.merge_depot();
            }
            self.best_fit(bytes).unwrap_or_else(|| self.take_fresh(bytes, own))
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

    fn take_fresh(&mut self, bytes: usize, own: Option<&mut Fresh>) -> usize {
        let fresh = own.unwrap_or(&mut self.fresh);
        if fresh.len() < bytes {
            let found = self.left_over.iter().position(|left| left.len() >= bytes);
            let next = found.map(|index| self.left_over.swap_remove(index));
            // The rest of the old mapping was never touched, so it costs no memory.
            *fresh = next.unwrap_or_else(|| map(mapping_for(bytes)));
        }
        self.touched_bytes += bytes;
        fresh.start += bytes;
        fresh.start - bytes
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

/// Where address space is limited, each thread cannot have a large mapping to spare.
fn mapping_for(bytes: usize) -> usize {
    match crate::address_space::limit() {
        Some(_) => HUGE_PAGE.next_multiple_of(bytes),
        None => bytes.max(MAPPING_BYTES),
    }
}

/// Maps `bytes` for good.
fn map(bytes: usize) -> Range<usize> {
    let mut mapping = memmap2::MmapMut::map_anon(bytes)
        .unwrap_or_else(|error| panic!("cannot get {bytes} bytes of memory: {error}"));
    // Huge pages only save time, so a system without them is no error.
    #[cfg(target_os = "linux")]
    let _ = mapping.advise(memmap2::Advice::HugePage);
    let start = mapping.as_mut_ptr().expose_provenance();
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
        const UNIT: usize = DEPOT_BYTES / 512;
        let mut heap = Heap::new();
        let blocks: Vec<usize> = (0..100).map(|_| heap.take(10 * UNIT, None)).collect();
        let fresh = heap.fresh.clone();
        heap.depot.insert(10 * UNIT, blocks);
        let larger: BTreeSet<usize> = (0..40).map(|_| heap.take(25 * UNIT, None)).collect();
        assert_eq!((larger.len(), heap.fresh), (40, fresh));
    }

    #[test]
    fn a_thread_that_only_frees_keeps_a_bounded_cache() {
        let arrays: Vec<Array> = (0..4000).map(|i| Array::filled(1000 + i % 7, i as f64)).collect();
        assert!(arrays.iter().enumerate().all(|(i, a)| a.iter().all(|&x| x == i as f64)));
        let cached = std::thread::spawn(|| {
            drop(arrays);
            let held = |cache: &Cache| {
                let small = (0..).step_by(LINE).zip(&cache.by_lines);
                let bins = small.chain(cache.bins.iter().map(|(&size, bin)| (size, bin)));
                bins.map(|(size, bin)| size * bin.len()).sum::<usize>()
            };
            CACHES.with_borrow(|caches| caches.iter().map(held).sum())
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
