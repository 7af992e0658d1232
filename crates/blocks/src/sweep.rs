//! A batch of work that is ready to run, and the plan that all with its pattern share.

use crate::halos::{Borders, Exchange};
use crate::margin::Margin;
use crate::memory::Line;
use crate::pipeline::Pipeline;
use crate::queue::{Pattern, Work};
use crate::rings::{Rack, ring_bytes};
use crate::spans::{Shares, shares};
use crate::task::Task;
use crate::tiling::{Tile, Tuning, pieces};
use crate::{Area, Layout};
use ebbtide_kernels::Library;
use std::collections::BTreeMap;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, OnceLock};

pub struct Plan {
    /// The stored values that it reads, and what a task needs of each.
    pub inputs: Vec<(usize, Margin)>,
    /// What it needs of any of those, and of any value at all.
    pub reach: Margin,
    pub span: Margin,
    /// The values that it stores, and how far its later stages need each.
    pub results: Vec<(usize, Margin)>,
    pub kernels: Shares,
    usual: Pipeline,
    /// If the usual one has quick forms.
    guarded: Option<Pipeline>,
    streams: bool,
    /// Its first sweep decides which cells are work.
    tiling: OnceLock<Arc<Tiling>>,
}

pub struct Tiling {
    /// Tells it from the block's others.
    pub number: usize,
    pub tiles: Vec<Tile>,
    pub reach: Margin,
    /// By tile, the patches of halo that have any of its cells.
    pub patches_on: Vec<Vec<u32>>,
    /// By patch, the tiles that wait for it.
    pub tiles_beside: Vec<Vec<u32>>,
    /// By tile, whether quick forms have failed there.
    is_careful: Vec<AtomicBool>,
}

impl Tiling {
    pub fn new(number: usize, tiles: Vec<Tile>, reach: Margin, borders: Option<&Borders>) -> Self {
        let beside =
            |reach| borders.map(|borders| borders.tiles(&tiles, reach)).unwrap_or_default();
        let (tiles_beside, mut patches_on) = (beside(reach), vec![Vec::new(); tiles.len()]);
        for (patch, under) in (0..).zip(beside(Margin::default())) {
            under.into_iter().for_each(|tile| patches_on[tile as usize].push(patch));
        }
        let is_careful = tiles.iter().map(|_| AtomicBool::new(false)).collect();
        Self { number, tiles, reach, patches_on, tiles_beside, is_careful }
    }
}

impl Plan {
    pub fn new(pattern: &Pattern, layout: &Layout, library: &Library, tuning: &Tuning) -> Self {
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
        let made = |&value: &usize| {
            let margin = |it: &Pipeline| it.values[value].margin.unwrap_or_default();
            (value, margin(&usual).zip(margin(guarded.as_ref().unwrap_or(&usual)), i32::min))
        };
        let results = pattern.kept.iter().map(made).collect();
        let layers: usize = pattern.kept.iter().map(|&value| pattern.layers[value]).sum();
        let streams = layers * layout.size * size_of::<Line>() > tuning.cached_bytes;
        let (inputs, kernels) = (inputs.into_iter().collect(), shares(pattern, library));
        Self {
            inputs,
            reach,
            span,
            results,
            kernels,
            usual,
            guarded,
            streams,
            tiling: Default::default(),
        }
    }

    /// Cuts up a tile whose rings alone would not fit in this room.
    pub fn narrowed(&self, Tile { y, x }: Tile, room_bytes: usize) -> impl Iterator<Item = Tile> {
        let pipelines = || [&self.usual].into_iter().chain(&self.guarded);
        let fits =
            |&groups: &usize| pipelines().all(|it| ring_bytes(it.ring_lines(groups)) <= room_bytes);
        let most = (1..=x.len()).rfind(fits).unwrap_or(1);
        pieces(x, most).map(move |x| Tile { y: y.clone(), x })
    }

    pub fn tiling(&self, make: impl FnOnce(&Pipeline) -> Tiling) -> Arc<Tiling> {
        self.tiling.get_or_init(|| make(&self.usual).into()).clone()
    }
}

pub struct Sweep {
    pub is_reverse: bool,
    pub plan: Arc<Plan>,
    pub tiling: Arc<Tiling>,
    pub layout: Arc<Layout>,
    pub works: Vec<Work>,
    pub homes: Vec<*mut Line>,
    /// The cells whose results count. Tiles cover the whole halo, so that their waits chain there.
    pub wanted: Area,
    /// The results that are stored so much beyond those.
    pub further: Vec<(usize, Margin)>,
    pub exchange: Option<Exchange>,
}

// SAFETY: the block keeps the memory of `homes` until the sweep has ended. A task writes only its
// own tile there, and starts only after those that it follows.
unsafe impl Send for Sweep {}
// SAFETY: as for `Send`.
unsafe impl Sync for Sweep {}

impl Sweep {
    #[inline]
    pub fn further(&self, value: usize) -> Margin {
        self.further.iter().find(|it| it.0 == value).map(|it| it.1).unwrap_or_default()
    }

    /// A task changes nothing that it reads, so it can be run again.
    pub fn run(&self, tile: usize, rack: &Rack, thread: usize) {
        let Plan { usual, guarded, streams, .. } = &*self.plan;
        let Tiling { tiles, is_careful, .. } = &*self.tiling;
        let most = self.further.iter().fold(Margin::default(), |most, it| most.max(it.1));
        if Area::from(&tiles[tile]).meet(&self.wanted.grown(most)).is_empty() {
            return;
        }
        let run = |pipeline: &Pipeline| {
            rack.lend(thread, pipeline.ring_lines(tiles[tile].x.len()), |rings| {
                Task::new(self, pipeline, &tiles[tile], *streams, rings).run()
            })
        };
        if is_careful[tile].load(Relaxed) || !run(usual) {
            is_careful[tile].store(true, Relaxed);
            run(guarded.as_ref().expect("only quick forms give up"));
        }
    }
}
