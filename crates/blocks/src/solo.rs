//! Tiles for a sweep of a lone block that no other follows, as between sub-steps or a solver's sums.
//!
//! It lasts until its last tile ends, so the tiles should share out evenly, and be no more than that takes.

use crate::margin::Margin;
use crate::memory::Line;
use crate::pipeline::Pipeline;
use crate::tiling::{self, CALL_WORK, LINE_WORK, Tile};
use crate::{Layout, Tuning};
use ebbtide_kernels::rows::GROUP;
use std::collections::BTreeSet;

/// The most tiles that are tried for each thread.
const MOST_EACH: usize = 3;
/// Starting a tile, and handing it to a thread, take this part of the least work that pays for that.
const START: f64 = 0.25;

/// Those of the bands and strips with which it would end soonest.
pub fn tiles(layout: &Layout, pipeline: &Pipeline, threads: usize, tuning: &Tuning) -> Vec<Tile> {
    let [rows, groups] = [layout.shape[0], layout.groups];
    let needed = groups.div_ceil(tuning.least_groups);
    let ways = (1..=groups.min(2 * needed)).flat_map(|strips| {
        let few = (0..=threads.ilog2()).map(|power| 1 << power);
        let counts = few.chain((1..=MOST_EACH).map(|each| each * threads));
        let bands = BTreeSet::from_iter(counts.map(|count| (count / strips).clamp(1, rows)));
        bands.into_iter().map(move |bands| [rows.div_ceil(bands), groups.div_ceil(strips)])
    });
    let prices = Prices::new(pipeline, tuning);
    let timed = ways.map(|extents| {
        let (tiles, mut ends) = (tiling::tiles(layout, extents), vec![0.0; threads]);
        for (nth, tile) in tiles.iter().enumerate() {
            let first =
                ends.iter_mut().min_by(|a: &&mut f64, b| a.total_cmp(b)).expect("there is one");
            // The caller takes the first, and threads wake one another in turn.
            let start = START * tuning.least_work as f64 * f64::from((nth + 1).ilog2() + 1);
            *first += start + prices.of(layout, tile);
        }
        (ends.into_iter().fold(0.0, f64::max), tiles)
    });
    timed.min_by(|a, b| a.0.total_cmp(&b.0)).map(|(_, tiles)| tiles).unwrap_or_default()
}

/// In instructions.
struct Prices {
    /// For a group, by how far beyond a tile it is done.
    work: Vec<(Margin, f64)>,
    calls: usize,
    live_lines: usize,
    cached_lines: usize,
}

impl Prices {
    fn new(pipeline: &Pipeline, tuning: &Tuning) -> Self {
        let calls = pipeline.calls.iter().map(|call| (call.margin, call.work as f64));
        let read = pipeline.stored.iter().map(|&value| &pipeline.values[value]);
        let read = read.map(|it| (it.margin.unwrap_or_default(), LINE_WORK * it.layers as f64));
        let written = (Margin::default(), LINE_WORK * pipeline.results().sum::<usize>() as f64);
        Self {
            work: calls.chain(read).chain([written]).collect(),
            calls: pipeline.calls.len(),
            live_lines: pipeline.live_lines(),
            cached_lines: tuning.ring_bytes / size_of::<Line>(),
        }
    }

    fn of(&self, layout: &Layout, Tile { y, x }: &Tile) -> f64 {
        let water = y.clone().map(|y| layout.trimmed(y, x.clone()).len()).sum::<usize>() as f64;
        let (rows, groups) = (y.len() as f64, water / y.len() as f64);
        // No margin lies beyond the frame.
        let is_inner = [
            [y.start > 0, y.end < layout.shape[0] as i32],
            [x.start > 0, x.end < layout.groups as i32],
        ];
        let each = self.work.iter().map(|&(margin, work)| {
            let beyond = |axis: usize, grain: usize| {
                let sides = (0..2).filter(|&side| is_inner[axis][side]);
                sides
                    .map(|side| (margin.0[axis][side] as usize).next_multiple_of(grain))
                    .sum::<usize>() as f64
            };
            work * (rows + beyond(0, 1)) * (groups + beyond(1, layout.vector.0) / GROUP as f64)
        });
        let spilt = (self.live_lines as f64 * groups - self.cached_lines as f64).max(0.0);
        each.sum::<f64>() + rows * ((CALL_WORK * self.calls) as f64 + LINE_WORK * spilt)
    }
}
