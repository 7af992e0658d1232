//! Some steps of a batch that share one pipeline, and the plan that all with their pattern share.

use crate::margin::Margin;
use crate::memory::Line;
use crate::pipeline::Pipeline;
use crate::queue::{Pattern, Work};
use crate::rings::ring_bytes;
use crate::spans::{Shares, shares};
use crate::tiling::{Tile, Tiling, pieces};
use crate::{Area, DivisionId, Layout};
use ebbtide_kernels::Library;
use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use std::sync::Arc;

pub struct SweepPlan {
    /// The values that it reads from buffers, and those that it stores.
    pub inputs: Vec<usize>,
    pub results: Vec<usize>,
    /// How far beyond the wanted cells it stores any.
    pub extent: Margin,
    /// These two are as in a [`Pipeline`], and hold for both.
    pub reach: Margin,
    pub leads: [i32; 2],
    pub usual: Arc<Pipeline>,
    /// If the usual one has quick forms.
    pub guarded: Option<Arc<Pipeline>>,
    /// Whether its results are written past the caches.
    pub streams: bool,
    pub kernels: Shares,
    /// By how many lanes were wanted, and in which division. The first sweep with each decides which cells are work.
    tilings: Mutex<FxHashMap<(usize, DivisionId), Arc<Tiling>>>,
}

impl SweepPlan {
    pub fn new(pattern: &Pattern, library: &Library, streams: bool) -> Self {
        let usual = Arc::new(Pipeline::new(pattern, library, true));
        let guarded = usual.is_quick.then(|| Arc::new(Pipeline::new(pattern, library, false)));
        let both = || [&usual].into_iter().chain(&guarded);
        let results = Vec::from_iter(pattern.kept.iter().map(|&(value, _)| value));
        let mut inputs = Vec::from_iter(both().flat_map(|it| it.stored.clone()));
        inputs.retain(|value| !results.contains(value));
        inputs.sort_unstable();
        inputs.dedup();
        Self {
            inputs,
            results,
            extent: pattern.kept.iter().fold(Margin::default(), |all, it| all.max(it.1)),
            reach: both().fold(Margin::default(), |all, it| all.max(it.reach)),
            leads: [0, 1].map(|way| both().map(|it| it.leads()[way]).fold(0, i32::max)),
            usual,
            guarded,
            streams,
            kernels: shares(pattern, library),
            tilings: Mutex::default(),
        }
    }

    pub fn is_idle(&self) -> bool {
        self.usual.calls.is_empty()
    }

    /// Cuts up a tile whose rings alone would not fit in this room.
    pub fn narrowed(&self, Tile { y, x }: Tile, room_bytes: usize) -> impl Iterator<Item = Tile> {
        let most = (1..=x.len()).rfind(|&groups| self.ring_bytes(groups) <= room_bytes);
        pieces(x, most.unwrap_or(1)).map(move |x| Tile { y: y.clone(), x })
    }

    /// Whether the rings of any tile do.
    pub fn fits(&self, room_bytes: usize) -> bool {
        self.ring_bytes(1) <= room_bytes
    }

    fn ring_bytes(&self, groups: usize) -> usize {
        let pipelines = [&self.usual].into_iter().chain(&self.guarded);
        pipelines.map(|it| ring_bytes(it.ring_lines(groups))).fold(0, usize::max)
    }

    pub fn tiling(&self, key: (usize, DivisionId), make: impl FnOnce() -> Tiling) -> Arc<Tiling> {
        self.tilings.lock().entry(key).or_insert_with(|| make().into()).clone()
    }
}

pub struct Sweep {
    pub is_reverse: bool,
    pub plan: Arc<SweepPlan>,
    pub tiling: Arc<Tiling>,
    pub layout: Arc<Layout>,
    pub works: Vec<Work>,
    /// By value, where it is stored, or null.
    pub homes: Vec<*mut Line>,
    /// The cells that its batch is for. Tiles cover the whole halo, so that their waits chain there.
    pub wanted: Area,
}

// SAFETY: the block keeps the memory of `homes` until the batch has ended. A lane writes only its
// own tile there, and stays behind the jobs that it waits for.
unsafe impl Send for Sweep {}
// SAFETY: as for `Send`.
unsafe impl Sync for Sweep {}

impl Sweep {
    /// The part of a tile from which anything is stored or taken.
    pub fn work_in(&self, tile: &Tile) -> Area {
        Area::from(tile).meet(&self.wanted.grown(self.plan.extent))
    }
}
