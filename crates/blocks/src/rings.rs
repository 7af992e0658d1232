//! The working memory of tasks. It grows with a sweep's layers and stages, so the threads share a
//! fixed room, and lanes that wait give theirs up when that is full.

use crate::MOST_QUEUED;
use crate::memory::{Line, Lines, footprint};
use crate::pipeline::Pipeline;
use crate::queue::{Kind, Node, Pattern};
use ebbtide_kernels::Source;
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
    /// Each with the thread in whose cache it is.
    free: Vec<(Option<usize>, Rings)>,
    lent_bytes: usize,
    pub room_bytes: usize,
}

impl Rack {
    /// For a task that touches at most so many lines. One may always run.
    pub fn has_room(&self, lines: usize) -> bool {
        self.lent_bytes == 0 || self.lent_bytes + ring_bytes(lines) <= self.room_bytes
    }

    pub fn take(&mut self, thread: usize, lines: usize) -> Rings {
        let (own, bytes) =
            (self.free.iter().rposition(|it| it.0 == Some(thread)), ring_bytes(lines));
        let mut rings = own.map(|at| self.free.remove(at).1).unwrap_or_default();
        let held = |it: &Self| it.free.iter().fold(it.lent_bytes, |all, free| all + free.1.bytes);
        while held(self) + rings.bytes.max(bytes) > self.room_bytes
            && let Some((_, other)) = self.free.pop()
        {
            rings = std::cmp::max_by_key(rings, other, |rings| rings.bytes);
        }
        rings.bytes = rings.bytes.max(bytes);
        self.lent_bytes += rings.bytes;
        rings
    }

    pub fn give(&mut self, thread: Option<usize>, rings: Rings) {
        self.lent_bytes -= rings.bytes;
        self.free.push((thread, rings));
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
        self.0.kept.retain(|&(value, _)| !args.contains(&Some(value)));
        self.0.kept.extend(outs.clone().map(|value| (value, Default::default())));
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
