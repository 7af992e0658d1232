//! Cuts one of several blocks into tiles of equal work, since its neighbours wait for the longest.

use crate::pipeline::Pipeline;
use crate::tiling::{Prices, Tile, Tuning};
use crate::{Area, Layout};
use ebbtide_kernels::rows::GROUP;

/// Of a strip that is cut only to shorten a wait.
const LEAST_GROUPS: usize = 9;

pub struct Cutter<'a> {
    layout: &'a Layout,
    /// Tiles cover the whole halo, but only these cells are work.
    wanted: &'a Area,
    prices: Prices,
    tasks: usize,
}

impl<'a> Cutter<'a> {
    pub fn new(
        (layout, wanted): (&'a Layout, &'a Area),
        pipeline: &Pipeline,
        lanes: usize,
        tuning: &Tuning,
    ) -> Self {
        let prices = Prices::of(pipeline, tuning);
        let tasks = prices.tasks(layout, lanes, tuning);
        Self { layout, wanted, prices, tasks }
    }

    /// About one for each task, with the shape that wastes least.
    pub fn tiles(&self) -> Vec<Tile> {
        let Self { prices: Prices { overlap, row_waste, widest, .. }, tasks, .. } = *self;
        let water = self.water(&Area::whole(self.layout.shape));
        let Tile { y, x } = self.water(&water.meet(self.wanted)).tile();
        let balanced = (tasks * x.len() * overlap) as f64 / (2 * y.len().max(1) * row_waste) as f64;
        // A row comes through two strips in half the time, and the neighbours wait for that.
        let least = (x.len() / LEAST_GROUPS).min(2);
        let abreast = (balanced.sqrt().round() as usize).max(least).min(tasks);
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
}
