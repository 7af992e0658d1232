//! The memory of stored fields and of rings.

use ebbtide_kernels::rows::GROUP;
use memmap2::{Advice, MmapMut};
use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use std::sync::Arc;

/// A line of the cache. A group takes one for each of its layers.
pub type Line = [f64; GROUP];

const PAGE: usize = 4096;
const HUGE_PAGE: usize = 2 << 20;
/// The lines after which the sets of a second-level cache repeat.
const SETS: usize = 1024;

/// Fields that began at one place in their pages would crowd the same sets of the caches.
fn most_shift(lines: usize) -> usize {
    (lines / 32).clamp(1, SETS)
}

fn pages(lines: usize) -> usize {
    (lines * size_of::<Line>()).next_multiple_of(PAGE)
}

/// Some lines, between two stretches of `slack` that are only ever read.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub struct Length {
    pub lines: usize,
    pub slack: usize,
}

impl Length {
    /// The slack then lies in pages of its own, which take no memory. A huge page would bring it in.
    fn is_small(self) -> bool {
        pages(self.lines) < HUGE_PAGE
    }

    fn most_shift(self) -> usize {
        // Small pages lie anywhere in the larger caches.
        most_shift(self.lines).min(if self.is_small() { PAGE / size_of::<Line>() } else { SETS })
    }

    /// The most memory that it takes.
    pub fn bytes(self) -> usize {
        pages(self.lines + self.most_shift() - 1 + if self.is_small() { 0 } else { 2 * self.slack })
    }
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
        Self::with_slack(Length { lines, slack: 0 }, shift)
    }

    /// Its first line is that of the slack.
    fn with_slack(length: Length, shift: usize) -> Self {
        let (apart, advice) = match length.is_small() {
            true => (pages(length.slack), Advice::NoHugePage),
            false => (0, Advice::HugePage),
        };
        let mut map =
            MmapMut::map_anon(length.bytes() + 2 * apart).expect("the planned memory is there");
        // A system without huge pages serves too, only more slowly.
        _ = map.advise(advice);
        let skipped = (apart / size_of::<Line>()).saturating_sub(length.slack);
        let first =
            map.as_mut_ptr().cast::<Line>().wrapping_add(skipped + shift % length.most_shift());
        Self { _map: map, first }
    }
}

/// Keeps all that it has lent, so that a sweep may go on using a buffer that has been given back.
/// The order of tasks makes the next writer of each cell wait for its last reader.
#[derive(Default)]
pub struct Pool(Mutex<Stock>);

#[derive(Default)]
struct Stock {
    spare: FxHashMap<Length, Vec<Lines>>,
    count: usize,
    bytes: usize,
}

pub struct Buffer {
    lines: Option<Lines>,
    length: Length,
    pool: Arc<Pool>,
}

impl Pool {
    pub fn take(self: &Arc<Self>, length: Length) -> Buffer {
        let stock = &mut *self.0.lock();
        let lines = stock.spare.entry(length).or_default().pop().or_else(|| {
            stock.count += 1;
            stock.bytes += length.bytes();
            Some(Lines::with_slack(length, stock.count * 397))
        });
        Buffer { lines, length, pool: self.clone() }
    }

    pub fn bytes(&self) -> usize {
        self.0.lock().bytes
    }
}

impl Buffer {
    pub fn first(&self) -> *mut Line {
        self.lines.as_ref().expect("it is not dropped").first
    }
}

impl Drop for Buffer {
    fn drop(&mut self) {
        self.pool.0.lock().spare.entry(self.length).or_default().extend(self.lines.take());
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_slack_is_mapped_and_every_written_page_is_counted() {
        for lines in [0, 1, 63, 64, 342, 4096, 32_700, 32_768, 100_000] {
            for (slack, shift) in
                [0, 1, 64, 700].into_iter().flat_map(|x| [(x, 0), (x, 63), (x, 1023)])
            {
                let length = Length { lines, slack };
                let Lines { _map: map, first } = Lines::with_slack(length, shift);
                let at = |line| first.wrapping_add(line).addr() - map.as_ptr().addr();
                assert!(at(0) <= map.len() && at(lines + 2 * slack) <= map.len());
                let written = at(slack + lines).div_ceil(PAGE) - at(slack) / PAGE;
                assert!(written * PAGE <= length.bytes());
                assert!(length.is_small() || map.len() == length.bytes());
            }
        }
    }
}
