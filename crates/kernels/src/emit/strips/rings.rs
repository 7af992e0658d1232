//! Where the rings lie in scratch memory.
//!
//! All the rings of one height share a run of rows, and slide along it by a row at each turn of the
//! walk. A ring's neighbouring rows are then a constant apart, and it writes where the ring ahead
//! of it has only just been read, which is still in the cache.

use super::tasks::{Life, Tasks};
use crate::emit::WIDEST;
use crate::graph::Graph;
use crate::schedule::column::Buffer;
use std::collections::BTreeMap;

pub struct Rings {
    capacity: usize,
    /// Where each ring's row 0 starts, and its layers.
    starts: BTreeMap<Buffer, (isize, usize)>,
    pub elements: usize,
}

impl Rings {
    /// `rows` are those of the tallest frame.
    pub fn new(
        graph: &Graph,
        tasks: &Tasks,
        capacity: usize,
        walks: [i32; 2],
        rows: usize,
    ) -> Self {
        let mut this = Self { capacity, starts: BTreeMap::new(), elements: 0 };
        let mut heights: BTreeMap<usize, Vec<(Buffer, Life)>> = BTreeMap::new();
        for (&buffer, &life) in &tasks.lives {
            heights.entry(graph.nodes[buffer.node(graph)].layers).or_default().push((buffer, life));
        }
        let turns = (rows as isize - (walks[0] + walks[1]) as isize).max(1) as usize;
        for (layers, rings) in heights {
            let (delays, stride) = (delays(rings, tasks.list.len()), this.stride(layers));
            let longest = delays.last().map_or(0, |&(.., delay)| delay);
            for (buffer, life, delay) in delays {
                let ahead = (longest - delay) as i32 - walks[0] - tasks.list[life.writer].lead;
                let start = this.elements as isize + ahead as isize * stride as isize;
                this.starts.insert(buffer, (start, layers));
            }
            this.elements += (longest + turns) * stride;
        }
        this
    }

    /// The elements from a row to the next. Padding spreads a stage's rows over the cache's sets.
    pub fn stride(&self, layers: usize) -> usize {
        let lines = self.capacity / WIDEST * layers;
        WIDEST * if lines < 64 { lines | 1 } else { (lines - 17).next_multiple_of(32) + 17 }
    }

    pub fn text(&self, buffer: Buffer) -> String {
        let (start, layers) = self.starts[&buffer];
        format!("Ring {{ start: {start}, stride: {}, layers: {layers} }}", self.stride(layers))
    }
}

/// The order in which rings take over a row of memory, and how many turns after the first each
/// writes it. A turn has `tasks` tasks.
fn delays(mut waiting: Vec<(Buffer, Life)>, tasks: usize) -> Vec<(Buffer, Life, usize)> {
    let (mut order, mut free_from) = (Vec::new(), 0usize);
    while !waiting.is_empty() {
        let delay = |life: &Life| free_from.saturating_sub(life.writer).div_ceil(tasks);
        let written = |&at: &usize| delay(&waiting[at].1) * tasks + waiting[at].1.writer;
        let (buffer, life) = waiting.remove((0..waiting.len()).min_by_key(written).unwrap_or(0));
        let delay = delay(&life);
        order.push((buffer, life, delay));
        free_from = delay * tasks + life.writer + life.length + 1;
    }
    order
}
