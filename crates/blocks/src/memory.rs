//! The memory of stored fields and of rings.

use crate::order::Uses;
use ebbtide_kernels::rows::GROUP;
use memmap2::{Advice, MmapMut, UncheckedAdvice};
use parking_lot::{Mutex, MutexGuard};
use rustc_hash::FxHashMap;
use std::collections::VecDeque;
use std::ops::Range;
use std::sync::Arc;

/// A line of the cache. A group takes one for each of its layers.
pub type Line = [f64; GROUP];

const PAGE: usize = 4096;
const HUGE_PAGE: usize = 2 << 20;
/// Buffers of these sizes are made several at a time, so that they too have huge pages. That halves the
/// time of a sweep on flat fields in a virtual machine: see `journal/solvers-on-blocks.md`.
const SHARING: Range<usize> = 128 << 10..HUGE_PAGE;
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
    map: Arc<MmapMut>,
    /// Its own bytes of that.
    part: Range<usize>,
    pub first: *mut Line,
}

// SAFETY: it owns the memory, and whoever uses the pointer answers for that use.
unsafe impl Send for Lines {}
// SAFETY: as for `Send`.
unsafe impl Sync for Lines {}

impl Lines {
    pub fn new(lines: usize, shift: usize) -> Self {
        Self::together(lines, &[shift]).remove(0)
    }

    /// One for each shift, in a mapping that they share.
    fn together(lines: usize, shifts: &[usize]) -> Vec<Self> {
        let (each, all) = (footprint(lines), shifts.len() * footprint(lines));
        // The system begins a mapping on a huge page if it ends on one.
        let (length, advised) = match shifts {
            [_] => (all, all),
            _ => (all.next_multiple_of(HUGE_PAGE), all - all % HUGE_PAGE),
        };
        let mut map = MmapMut::map_anon(length).expect("the planned memory is there");
        // Small pages serve too, only more slowly.
        _ = map.advise_range(Advice::HugePage, 0, advised);
        let (start, map) = (map.as_mut_ptr(), Arc::new(map));
        let one = |(at, shift): (usize, &usize)| {
            let first =
                start.wrapping_add(at).cast::<Line>().wrapping_add(shift % most_shift(lines));
            Self { map: map.clone(), part: at..at + each, first }
        };
        (0..).step_by(each).zip(shifts).map(one).collect()
    }
}

impl Drop for Lines {
    fn drop(&mut self) {
        if Arc::strong_count(&self.map) > 1 {
            let Range { start, end } = self.part;
            // SAFETY: these whole pages are its own, and nothing reads them again.
            _ = unsafe {
                self.map.unchecked_advise_range(UncheckedAdvice::DontNeed, start, end - start)
            };
        }
    }
}

/// Keeps what it has lent until it is trimmed, so that a sweep may go on using a buffer that has been
/// given back. Its [`Uses`] make the next writer of each cell wait for the last reader.
#[derive(Default)]
pub struct Pool(Mutex<Stock>);

#[derive(Default)]
struct Stock {
    /// By length, when one was last taken, and those that are spare, in the order of their return.
    spare: FxHashMap<usize, (u64, VecDeque<(Lines, Uses)>)>,
    takings: u64,
    count: usize,
    bytes: usize,
}

pub struct Buffer {
    lines: Option<Lines>,
    uses: Mutex<Uses>,
    length: usize,
    pool: Arc<Pool>,
}

/// Work that waits for no other chain but by the buffers that it takes.
#[derive(Clone, Copy, PartialEq)]
pub enum Chain {
    Forward,
    Reverse,
    Early,
}

impl Chain {
    pub fn of(is_reverse: bool, is_early: bool) -> Self {
        match (is_reverse, is_early) {
            (true, _) => Self::Reverse,
            (_, true) => Self::Early,
            _ => Self::Forward,
        }
    }
}

impl Pool {
    /// The last that work of the same chain has freed is still in the cache, and adds no wait.
    /// Of the others, the first will be free soonest. So repeats run into the room of reversed states.
    /// But they need not wait for one of a batch that has not `ended` while there is room for more.
    pub fn take(
        self: &Arc<Self>,
        length: usize,
        chain: Option<Chain>,
        (ended, room_bytes): (u64, usize),
    ) -> Buffer {
        let stock = &mut *self.0.lock();
        stock.takings += 1;
        let (taken, spare) = stock.spare.entry(length).or_default();
        *taken = stock.takings;
        let own =
            spare.iter().rposition(|(_, it)| chain == Some(Chain::of(it.is_reverse, it.is_early)));
        let is_full = stock.bytes + footprint(length) > room_bytes;
        let other = spare.front().filter(|(_, uses)| is_full || uses.end <= ended).map(|_| 0);
        let (lines, mut uses) =
            own.or(other).and_then(|at| spare.remove(at)).unwrap_or_else(|| {
                let (each, room) = (footprint(length), room_bytes.saturating_sub(stock.bytes));
                let shares = SHARING.contains(&each) && room >= 8 * HUGE_PAGE;
                let count = if shares { (2 * HUGE_PAGE).div_ceil(each) } else { 1 };
                let shifts = Vec::from_iter((1..=count).map(|nth| (stock.count + nth) * 397));
                (stock.count, stock.bytes) = (stock.count + count, stock.bytes + count * each);
                let mut made =
                    Lines::together(length, &shifts).into_iter().map(|it| (it, Uses::default()));
                let first = made.next().expect("there is one");
                made.for_each(|other| spare.push_front(other));
                first
            });
        uses.is_early = chain == Some(Chain::Early);
        Buffer { lines: Some(lines), uses: uses.into(), length, pool: self.clone() }
    }

    pub fn bytes(&self) -> usize {
        self.0.lock().bytes
    }

    pub fn has_spare(&self) -> bool {
        self.0.lock().spare.values().any(|(_, spare)| !spare.is_empty())
    }

    /// Frees spare buffers until it holds no more than this, beginning with the lengths that have not
    /// been wanted for longest. It leaves those of the batches that have not `ended`.
    pub fn trim(&self, most_bytes: usize, ended: u64) {
        let Stock { spare, bytes, .. } = &mut *self.0.lock();
        let mut lengths = Vec::from_iter(spare);
        lengths.sort_by_key(|(_, (taken, _))| *taken);
        for (&length, (_, spare)) in lengths {
            spare.retain(|(_, uses)| {
                let is_freed = *bytes > most_bytes && uses.end <= ended;
                *bytes -= if is_freed { footprint(length) } else { 0 };
                !is_freed
            });
        }
    }
}

impl Buffer {
    pub fn uses(&self) -> MutexGuard<'_, Uses> {
        self.uses.lock()
    }

    pub fn first(&self) -> *mut Line {
        self.lines.as_ref().expect("it is not dropped").first
    }
}

impl Drop for Buffer {
    fn drop(&mut self) {
        let spare = self.lines.take().map(|lines| (lines, std::mem::take(self.uses.get_mut())));
        self.pool.0.lock().spare.entry(self.length).or_default().1.extend(spare);
    }
}
