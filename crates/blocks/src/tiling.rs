//! Cuts a block into the tiles of a sweep's lanes. No choice here changes a bit.

use crate::Layout;
use crate::margin::Margin;
use crate::memory::Line;
use crate::pipeline::Pipeline;
use crate::sweep::SweepPlan;
use ebbtide_kernels::rows::GROUP;
use std::ops::Range;
use std::sync::atomic::AtomicBool;

/// Roughly, the instructions that it takes to call a stage.
pub const CALL_WORK: usize = 300;
/// And those that take as long as a line on its way to or from memory.
pub const LINE_WORK: f64 = 8.0;

/// The thresholds that shape batches, sweeps and lanes. Pairs are for forward and reversed steps.
#[derive(Clone, Copy, Debug)]
pub struct Tuning {
    /// The steps of a batch. All of a job's blocks must agree on these.
    pub steps: [usize; 2],
    /// The most rows and groups of a patch of halo. They must agree on this too.
    pub patch: [usize; 2],
    /// The batches that may be running while the caller queues another, before and after the first
    /// reversed step. They must agree on these too.
    pub window: [u64; 2],
    /// The most steps of a sweep.
    pub fused: [usize; 2],
    /// The most sweeps that are expected to follow one another down the rows.
    pub followers: usize,
    /// What each thread adds to the room for rings.
    pub thread_bytes: usize,
    /// What the rows that a task has in use should take.
    pub ring_bytes: usize,
    /// A narrower tile would spend too much on its margins.
    pub least_groups: usize,
    /// With fewer, threads would wait for their neighbours in the sweep before.
    pub tasks_a_thread: f64,
    /// The instructions that pay for handing a task to another thread.
    pub least_work: usize,
    /// Fields that together take more are written past the caches.
    pub cached_bytes: usize,
    /// For tests. The work is cut for all the threads, but the caller does it alone, in an order that
    /// this seed chooses. So a missing wait shows on every run (`journal/a-seeded-order-of-jobs.md`).
    pub shuffle: Option<u64>,
}

impl Default for Tuning {
    fn default() -> Self {
        Self {
            steps: crate::SWEEP_STEPS,
            patch: [16, 8],
            // In reverse it holds one stretch of the schedule, and the repeats of the next.
            window: [8, 96],
            fused: crate::SWEEP_STEPS,
            followers: 4,
            thread_bytes: crate::OWN_RING_BYTES,
            // Margins cost more than rows that wait in the third-level cache, while all threads fit there.
            ring_bytes: (second_level_bytes() + (1 << 20)).min(2 << 20),
            least_groups: 12,
            tasks_a_thread: 2.0,
            least_work: 300_000,
            cached_bytes: 8 << 20,
            shuffle: None,
        }
    }
}

fn second_level_bytes() -> usize {
    (std::arch::x86_64::__cpuid(0x8000_0006).ecx as usize >> 16) << 10
}

#[derive(Clone)]
pub struct Tile {
    pub y: Range<i32>,
    /// In groups.
    pub x: Range<i32>,
}

pub struct Tiling {
    pub tiles: Vec<Tile>,
    /// By tile, whether quick forms have failed there.
    pub is_careful: Vec<AtomicBool>,
    /// The rows that a lane does before it tells others.
    pub quantum: i32,
    /// Those that it waits for once it has stopped, since its rings must come back into a cache.
    pub grain: i32,
}

impl Tiling {
    pub fn new(tiles: Vec<Tile>, plan: &SweepPlan, threads: usize, tuning: &Tuning) -> Self {
        let widest = tiles.iter().map(|tile| tile.x.len()).fold(1, usize::max);
        let quantum = tuning.least_work.div_ceil(2 * widest * plan.usual.work().max(1)) as i32;
        // The rows then have room for a few lanes for each thread.
        let rows: usize = tiles.iter().map(|tile| tile.y.len()).sum();
        let grain = ((rows / (3 * threads)) as i32 - plan.leads[0]).max(quantum);
        // Waits that are short by one row show only if lanes follow one another that closely.
        let grain = if tuning.shuffle.is_some() { quantum } else { grain };
        let is_careful = tiles.iter().map(|_| AtomicBool::new(false)).collect();
        Self { tiles, is_careful, quantum, grain }
    }
}

/// What the shape of a tile costs a sweep.
#[derive(Clone, Copy)]
pub struct Prices {
    /// A column wastes half of so many rows.
    pub overlap: usize,
    /// In groups: one at each end, and the row's calls.
    pub row_waste: usize,
    /// The most groups whose rings fit.
    pub widest: usize,
    work: usize,
}

impl Prices {
    pub fn of(pipeline: &Pipeline, tuning: &Tuning) -> Self {
        let fitting = tuning.ring_bytes / (pipeline.live_lines().max(1) * size_of::<Line>());
        Self {
            overlap: pipeline.reach.0[0].iter().sum::<i32>() as usize,
            row_waste: 2 + CALL_WORK * pipeline.calls.len() / pipeline.work().max(1),
            widest: fitting.max(tuning.least_groups),
            work: pipeline.work() + LINE_WORK as usize * pipeline.stored.len(),
        }
    }

    /// As many of the `wanted` lanes as have enough to do.
    pub fn tasks(&self, layout: &Layout, wanted: usize, tuning: &Tuning) -> usize {
        wanted.min(self.work * layout.size / tuning.least_work).max(1)
    }
}

/// The most rows and groups of a tile.
pub fn extents(layout: &Layout, pipeline: &Pipeline, lanes: usize, tuning: &Tuning) -> [usize; 2] {
    let prices @ Prices { overlap, row_waste, widest: fitting, .. } = Prices::of(pipeline, tuning);
    let tasks = prices.tasks(layout, lanes, tuning);
    let balanced = (layout.size / tasks * 2 * row_waste).checked_div(overlap).map(usize::isqrt);
    let groups = balanced.map_or(fitting, |balanced| balanced.min(fitting));
    let groups = groups.max(tuning.least_groups).min(layout.groups);
    let abreast = (layout.size / layout.shape[0]).min(layout.groups).div_ceil(groups).max(1);
    [layout.shape[0].div_ceil(tasks.div_ceil(abreast)).max(overlap), groups]
}

/// Roughly, the instructions that take as long as a sweep does for one group.
pub fn cost(layout: &Layout, pipeline: &Pipeline, lanes: usize, tuning: &Tuning) -> f64 {
    let [rows, groups] = extents(layout, pipeline, lanes, tuning);
    let whole = [layout.shape[0], layout.groups * GROUP];
    let cuts = [whole[0].div_ceil(rows) - 1, layout.groups.div_ceil(groups) - 1];
    let with_margin = |margin: Margin| {
        let along = |axis: usize, grain: usize| {
            let sides = margin.0[axis].map(|cells| (cells as usize).next_multiple_of(grain));
            1.0 + (cuts[axis] * (sides[0] + sides[1])) as f64 / whole[axis] as f64
        };
        along(0, 1) * along(1, layout.vector.0)
    };
    let work = pipeline.calls.iter().map(|call| call.work as f64 * with_margin(call.margin));
    let read = pipeline.stored.iter().map(|&value| &pipeline.values[value]);
    let read = read.map(|it| it.layers as f64 * with_margin(it.margin.unwrap_or_default()));
    let spilt =
        pipeline.live_lines().saturating_sub(tuning.ring_bytes / size_of::<Line>() / groups);
    let lines = read.sum::<f64>() + (pipeline.results().sum::<usize>() + spilt) as f64;
    work.sum::<f64>() + (CALL_WORK * pipeline.calls.len() / groups) as f64 + LINE_WORK * lines
}

/// In bands of rows, each cut evenly along its water.
pub fn tiles(layout: &Layout, [rows, groups]: [usize; 2]) -> Vec<Tile> {
    let mut tiles = Vec::new();
    for y in pieces(0..layout.shape[0] as i32, rows) {
        let water = |x: Range<i32>| {
            let rows = y.clone().map(|y| layout.trimmed(y, x.clone())).filter(|x| !x.is_empty());
            rows.reduce(|a, b| a.start.min(b.start)..a.end.max(b.end))
        };
        let parts = water(0..layout.groups as i32).into_iter().flat_map(|x| pieces(x, groups));
        tiles.extend(parts.filter_map(water).map(|x| Tile { y: y.clone(), x }));
    }
    tiles
}

pub fn pieces(whole: Range<i32>, most: usize) -> impl Iterator<Item = Range<i32>> {
    let count = whole.len().div_ceil(most);
    let edge = move |nth: usize| whole.start + (whole.len() * nth / count) as i32;
    (0..count).map(move |nth| edge(nth)..edge(nth + 1))
}
