//! Cuts one of several blocks into tiles, with a thin *rim* along its borders.
//!
//! Only the rim reads halos, and it makes what the neighbours need next. So it runs first, and
//! those cells cross while the interior is computed.

use crate::pipeline::Pipeline;
use crate::tiling::{Prices, Tile, Tuning};
use crate::{Area, Layout};
use ebbtide_kernels::rows::GROUP;

/// A rim that costs more than this part of an undivided sweep leaves too little to hide behind.
const MOST_RIM: f64 = 0.8;

pub struct Cutter<'a> {
    layout: &'a Layout,
    /// Tiles cover the whole halo, but only these cells are work.
    wanted: &'a Area,
    prices: Prices,
    reach: i32,
    tasks: usize,
}

impl<'a> Cutter<'a> {
    pub fn new(
        (layout, wanted): (&'a Layout, &'a Area),
        pipeline: &Pipeline,
        threads: usize,
        tuning: &Tuning,
    ) -> Self {
        let prices = Prices::of(pipeline, tuning);
        let tasks = prices.tasks(layout, threads, tuning);
        Self { layout, wanted, prices, reach: pipeline.reach.widest(), tasks }
    }

    pub fn plain(&self) -> Vec<Tile> {
        self.cut(&Area::whole(self.layout.shape), self.tasks)
    }

    /// The rim and the interior each have half of the tasks.
    pub fn rimmed(&self) -> Vec<Tile> {
        let (whole, own) = (Area::whole(self.layout.shape), &self.layout.own);
        let inside = |own: &std::ops::Range<i32>, end: i32, by: i32| {
            let start = if own.start > 0 { own.start + by } else { 0 };
            start..if own.end < end { own.end - by } else { end }
        };
        let across = (self.reach as usize).next_multiple_of(GROUP) as i32;
        let rows = inside(&own.rows, whole.rows.end, self.reach);
        let columns = inside(&own.columns, whole.columns.end, across);
        let interior = Area { rows: rows.clone(), columns: columns.clone() };
        if interior.is_empty() {
            return self.plain();
        }
        let sides = [
            Area { columns: 0..columns.start, ..interior.clone() },
            Area { columns: columns.end..whole.columns.end, ..interior.clone() },
            Area { rows: 0..rows.start, ..whole.clone() },
            Area { rows: rows.end..whole.rows.end, ..whole.clone() },
        ];
        let (costs, tasks) = (sides.each_ref().map(|side| self.cost(side)), self.tasks.div_ceil(2));
        let plain = self.plain();
        let undivided: usize = plain.iter().map(|tile| self.cost(&tile.into())).sum();
        if costs.iter().sum::<usize>() as f64 > MOST_RIM * undivided as f64 {
            return plain;
        }
        let mut counts = costs.map(|cost| usize::from(cost > 0));
        for _ in counts.iter().sum()..tasks {
            let longest = (0..sides.len()).max_by_key(|&side| costs[side] / counts[side].max(1));
            counts[longest.expect("there are sides")] += 1;
        }
        let parts = sides.iter().zip(counts).chain([(&interior, tasks)]);
        parts.flat_map(|(area, tasks)| self.cut(area, tasks)).collect()
    }

    /// In about so many tiles of equal work, with the shape that wastes least.
    fn cut(&self, area: &Area, tasks: usize) -> Vec<Tile> {
        let (Prices { overlap, row_waste, widest, .. }, water) = (self.prices, self.water(area));
        let Tile { y, x } = self.water(&water.meet(self.wanted)).tile();
        let balanced = (tasks * x.len() * overlap) as f64 / (2 * y.len().max(1) * row_waste) as f64;
        let abreast = (balanced.sqrt().round() as usize).min(tasks);
        let abreast = abreast.max(x.len().div_ceil(widest)).clamp(1, x.len().max(1));
        let counts = Vec::from_iter((0..abreast).map(|nth| ((tasks + nth) / abreast).max(1)));
        let group = |x: i32| Area { columns: x..x + GROUP as i32, ..water.clone() };
        let strips = self.share(water.columns.clone().step_by(GROUP).map(group), &counts);
        let bands = |(strip, &count): (Area, &usize)| {
            let row = |y: i32| Area { rows: y..y + 1, ..strip.clone() };
            self.share(strip.rows.clone().map(row), &vec![1; count])
        };
        let tiles = strips.into_iter().zip(&counts).flat_map(bands).map(|area| self.water(&area));
        tiles.filter(|area| !area.is_empty()).map(|area| area.tile()).collect()
    }

    /// Joins consecutive slices into areas whose work is in proportion to the weights.
    fn share(&self, slices: impl Iterator<Item = Area> + Clone, weights: &[usize]) -> Vec<Area> {
        let all: usize = slices.clone().map(|slice| self.work(&slice)).sum();
        let owners =
            Vec::from_iter((0..).zip(weights).flat_map(|(nth, &weight)| vec![nth; weight]));
        let (mut areas, mut before) = (vec![Area::default(); weights.len()], 0);
        for slice in slices {
            let work = self.work(&slice);
            let middle = (2 * before + work) * owners.len() / (2 * all + 1);
            let area: &mut Area = &mut areas[owners[middle]];
            (*area, before) = (area.join(&slice), before + work);
        }
        areas
    }

    fn rows(&self, area: &Area) -> impl Iterator<Item = Area> {
        let Tile { y, x } = area.tile();
        y.map(move |y| Area::from(&Tile { y: y..y + 1, x: self.layout.trimmed(y, x.clone()) }))
    }

    /// Without the land around it, in whole groups.
    fn water(&self, area: &Area) -> Area {
        self.rows(area).fold(Area::default(), |all, row| all.join(&row))
    }

    /// In groups.
    fn work(&self, area: &Area) -> usize {
        self.rows(&area.meet(self.wanted)).map(|row| row.cells()).sum::<usize>() / GROUP
    }

    /// With its margins, as one task.
    fn cost(&self, area: &Area) -> usize {
        let Tile { y, x } = self.water(&area.meet(self.wanted)).tile();
        self.work(area) + y.len() * self.prices.row_waste + x.len() * self.prices.overlap / 2
    }
}
