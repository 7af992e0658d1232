//! The working memory of tasks. It grows with a sweep's layers and stages, so the threads share a
//! fixed room, and a task waits while the others fill that.

use crate::MOST_QUEUED;
use crate::memory::{Line, Lines, footprint};
use crate::pipeline::Pipeline;
use crate::queue::{Kind, Node, Pattern};
use ebbtide_kernels::Source;
use parking_lot::{Condvar, Mutex};
use std::ops::Range;

/// What each thread adds to that room, outside any budget.
pub const OWN_RING_BYTES: usize = 6 << 20;
const HUGE_PAGE: usize = 2 << 20;

/// One task's memory.
#[derive(Default)]
pub struct Rings {
    memory: Option<Lines>,
    pub capacity: usize,
    /// The most that its tasks may have touched.
    bytes: usize,
}

impl Rings {
    /// The start of so many lines.
    pub fn reserve(&mut self, lines: usize) -> *mut Line {
        if self.capacity < lines {
            (self.memory, self.capacity) = (Some(Lines::new(lines, 0)), lines);
        }
        self.memory.as_ref().map_or(std::ptr::null_mut(), |memory| memory.first)
    }
}

#[derive(Default)]
pub struct Rack {
    stock: Mutex<Stock>,
    returned: Condvar,
}

#[derive(Default)]
struct Stock {
    /// Each with the thread in whose cache it is.
    free: Vec<(usize, Rings)>,
    lent_bytes: usize,
    room_bytes: usize,
}

impl Rack {
    pub fn set_room(&self, bytes: usize) {
        self.stock.lock().room_bytes = bytes;
    }

    pub fn room_bytes(&self) -> usize {
        self.stock.lock().room_bytes
    }

    /// Does work that touches at most so many lines. One task may always run.
    pub fn lend<T>(&self, thread: usize, lines: usize, work: impl FnOnce(&mut Rings) -> T) -> T {
        let (mut stock, bytes) = (self.stock.lock(), ring_bytes(lines));
        let is_full = |it: &mut Stock| it.lent_bytes > 0 && it.lent_bytes + bytes > it.room_bytes;
        self.returned.wait_while(&mut stock, is_full);
        let own = stock.free.iter().position(|(last, _)| *last == thread);
        let mut rings = own.map(|at| stock.free.swap_remove(at).1).unwrap_or_default();
        let held = |it: &Stock| it.free.iter().fold(it.lent_bytes, |all, free| all + free.1.bytes);
        while held(&stock) + rings.bytes.max(bytes) > stock.room_bytes
            && let Some((_, other)) = stock.free.pop()
        {
            rings = std::cmp::max_by_key(rings, other, |rings| rings.bytes);
        }
        rings.bytes = rings.bytes.max(bytes);
        stock.lent_bytes += rings.bytes;
        drop(stock);
        work(&mut Loan { rack: self, thread, rings }.rings)
    }
}

/// It comes back even from a task that crashes, so that no other waits for ever.
struct Loan<'a> {
    rack: &'a Rack,
    thread: usize,
    rings: Rings,
}

impl Drop for Loan<'_> {
    fn drop(&mut self) {
        let mut stock = self.rack.stock.lock();
        stock.lent_bytes -= self.rings.bytes;
        stock.free.push((self.thread, std::mem::take(&mut self.rings)));
        self.rack.returned.notify_all();
    }
}

pub fn ring_bytes(lines: usize) -> usize {
    footprint(lines).next_multiple_of(HUGE_PAGE)
}

/// The work of a sweep, from which a plan learns what its rings take.
#[derive(Default)]
pub struct Sketch(Pattern);

impl Sketch {
    /// Whether a block would end the sweep here.
    pub fn is_full(&self) -> bool {
        self.0.nodes.len() >= MOST_QUEUED
    }

    /// Gives the number of a field that the sweep only reads.
    pub fn stored(&mut self, layers: usize) -> usize {
        self.0.layers.push(layers);
        self.0.layers.len() - 1
    }

    /// Gives the numbers of its outputs, which have these layers. With no kernel, it is a source.
    pub fn push(
        &mut self,
        kernel: Option<u32>,
        args: Vec<Option<usize>>,
        layers: &[usize],
    ) -> Range<usize> {
        let outs = self.0.layers.len()..self.0.layers.len() + layers.len();
        self.0.layers.extend(layers);
        self.0.kept.retain(|&value| !args.contains(&Some(value)));
        self.0.kept.extend(outs.clone());
        self.0.nodes.push(Node {
            kind: kernel.map_or(Kind::Source, Kind::Kernel),
            args,
            outs: outs.clone(),
        });
        outs
    }

    /// For one task, on a tile so narrow that its margins are most of its work.
    pub fn least_bytes(&self, source: &Source) -> usize {
        let rows = |kernel| source.row_kernel(kernel).expect("a kernel on fields has rows");
        let forms = [true, false].map(|is_quick| Pipeline::of(&self.0, &rows, None, is_quick));
        forms.iter().map(|it| ring_bytes(it.ring_lines(it.overhang as usize))).fold(0, usize::max)
    }
}
