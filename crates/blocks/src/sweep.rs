//! A batch of work that is ready to run, and the plan that all with its pattern share.

use crate::halos::{Borders, Exchange};
use crate::margin::Margin;
use crate::memory::Line;
use crate::pipeline::Pipeline;
use crate::queue::{Pattern, Work};
use crate::spans::{Shares, shares};
use crate::task::{Rings, Task};
use crate::tiling::{self, Tile, Tuning};
use crate::{Area, Layout};
use ebbtide_kernels::Library;
use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

pub struct Plan {
    /// Tells it from the block's other plans.
    pub number: usize,
    pub tiles: Vec<Tile>,
    /// The stored values that it reads, and what a task needs of each.
    pub inputs: Vec<(usize, Margin)>,
    /// What it needs of any of those, and of any value at all.
    pub reach: Margin,
    pub span: Margin,
    /// By tile, the patches of halo that have any of its cells.
    pub patches_on: Vec<Vec<u32>>,
    /// By patch, the tiles that wait for it.
    pub tiles_beside: Vec<Vec<u32>>,
    pub kernels: Shares,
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
        borders: Option<&Borders>,
    ) -> Self {
        let usual = Pipeline::new(pattern, library, true);
        let guarded = usual.is_quick.then(|| Pipeline::new(pattern, library, false));
        let (mut inputs, mut span) = (BTreeMap::<usize, Margin>::new(), Margin::default());
        for Pipeline { values, stored, .. } in [&usual].into_iter().chain(&guarded) {
            span = values.iter().filter_map(|value| value.margin).fold(span, Margin::max);
            for &value in stored {
                let margin = values[value].margin.unwrap_or_default();
                inputs.entry(value).or_default().cover(margin, [0, 0]);
            }
        }
        let reach = inputs.values().copied().fold(Margin::default(), Margin::max);
        // Even a lone thread needs several tasks, to work on some while the others' halos cross.
        let threads = if borders.is_some() { threads.max(2) } else { threads };
        let mut tiles = tiling::tiles(layout, tiling::extents(layout, &usual, threads, tuning));
        let is_inner = |area: Area| area.meet(&Area::whole(layout.shape)) == area.meet(&layout.own);
        tiles.sort_by_key(|tile| is_inner(Area::from(tile).grown(reach)));
        let beside =
            |reach| borders.map(|borders| borders.tiles(&tiles, reach)).unwrap_or_default();
        let (tiles_beside, mut patches_on) = (beside(reach), vec![Vec::new(); tiles.len()]);
        for (patch, under) in (0..).zip(beside(Margin::default())) {
            under.into_iter().for_each(|tile| patches_on[tile as usize].push(patch));
        }
        let layers: usize = pattern.kept.iter().map(|&value| pattern.layers[value]).sum();
        let streams = layers * layout.size * size_of::<Line>() > tuning.cached_bytes;
        let is_careful = tiles.iter().map(|_| AtomicBool::new(false)).collect();
        let inputs = inputs.into_iter().collect();
        Self {
            number,
            tiles,
            inputs,
            reach,
            span,
            patches_on,
            tiles_beside,
            kernels: shares(pattern, library),
            usual,
            guarded,
            is_careful,
            streams,
        }
    }
}

pub struct Sweep {
    pub is_reverse: bool,
    pub plan: Arc<Plan>,
    pub layout: Arc<Layout>,
    pub works: Vec<Work>,
    pub homes: Vec<*mut Line>,
    /// The cells whose results count. Tiles cover the whole halo, so that their waits chain there.
    pub wanted: Area,
    pub exchange: Option<Exchange>,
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
        let area = Area::from(&tiles[tile]).meet(&self.wanted);
        if area.is_empty() {
            return;
        }
        let mut run = |pipeline| Task::new(self, pipeline, &area.tile(), *streams, rings).run();
        if is_careful[tile].load(Relaxed) || !run(usual) {
            is_careful[tile].store(true, Relaxed);
            run(guarded.as_ref().expect("only quick forms give up"));
        }
    }
}
