//! A batch of work that is ready to run, and the plan that all with its pattern share.

use crate::Layout;
use crate::memory::Line;
use crate::pipeline::{Margin, Pipeline};
use crate::queue::{Pattern, Work};
use crate::task::{Rings, Task};
use crate::tiling::{self, Tile, Tuning};
use ebbtide_kernels::Library;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

pub struct Plan {
    /// Tells it from the block's other plans.
    pub number: usize,
    pub tiles: Vec<Tile>,
    pub reach: Margin,
    usual: Pipeline,
    /// If the usual one has quick forms.
    guarded: Option<Pipeline>,
    /// By tile, whether those have failed there.
    is_careful: Vec<AtomicBool>,
    streams: bool,
}

impl Plan {
    pub fn new(
        number: usize,
        pattern: &Pattern,
        (layout, library): (&Layout, &Library),
        threads: usize,
        tuning: &Tuning,
    ) -> Self {
        let usual = Pipeline::new(pattern, library, true);
        let guarded = usual.is_quick.then(|| Pipeline::new(pattern, library, false));
        let mut reach = usual.reach;
        guarded.iter().for_each(|guarded| reach.cover(guarded.reach, [0, 0]));
        let tiles = tiling::tiles(layout, tiling::extents(layout, &usual, threads, tuning));
        let layers: usize = pattern.kept.iter().map(|&value| pattern.layers[value]).sum();
        let streams = layers * layout.size * size_of::<Line>() > tuning.cached_bytes;
        let is_careful = tiles.iter().map(|_| AtomicBool::new(false)).collect();
        Self { number, tiles, reach, usual, guarded, is_careful, streams }
    }
}

pub struct Sweep {
    pub plan: Arc<Plan>,
    pub layout: Arc<Layout>,
    pub works: Vec<Work>,
    pub homes: Vec<*mut Line>,
}

// SAFETY: the block keeps the memory of `homes` until its threads have ended. A task writes only its
// own tile there, and starts only after those that it follows.
unsafe impl Send for Sweep {}
// SAFETY: as for `Send`.
unsafe impl Sync for Sweep {}

impl Sweep {
    /// A task changes nothing that it reads, so it can be run again.
    pub fn run(&self, tile: usize, rings: &mut Rings) {
        let Plan { tiles, usual, guarded, is_careful, streams, .. } = &*self.plan;
        let mut run = |pipeline| Task::new(self, pipeline, &tiles[tile], *streams, rings).run();
        if is_careful[tile].load(Relaxed) || !run(usual) {
            is_careful[tile].store(true, Relaxed);
            run(guarded.as_ref().expect("only quick forms give up"));
        }
    }
}
