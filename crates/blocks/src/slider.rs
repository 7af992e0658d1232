//! Slides a division's cuts to where its blocks would end together, as far as its leeway goes.

use crate::division::{Cut, Work};
use crate::{Area, Division, Layout};
use ebbtide_ir::Frame;
use ebbtide_kernels::rows::GROUP;

/// Each corrects the weights for the margins and the rounding of the one before.
const TRIALS: usize = 24;

pub struct Slider {
    home: Division,
    /// Of the undivided frame.
    whole: Layout,
    work: Work,
}

impl Slider {
    pub fn new(frame: &Frame, home: Division) -> Self {
        let whole = Layout::new(frame);
        Self { home, work: Work::new(&whole), whole }
    }

    /// As [`Layout::cost`].
    pub fn cost(&self, own: &Area) -> f64 {
        self.work.cells(&self.home.computed(own))
    }

    /// Of all blocks.
    pub fn planned_cost(&self) -> f64 {
        self.home.areas().iter().map(|own| self.cost(own)).sum()
    }

    /// The slowest block's time for a step, given each one's time for a cell.
    pub fn time(&self, areas: &[Area], paces: &[f64]) -> f64 {
        areas.iter().zip(paces).map(|(own, pace)| self.cost(own) * pace).fold(0.0, f64::max)
    }

    /// The areas that take least time, unless it finds none that fit. A block that is `spared` gets
    /// no cells, as far as the cuts can slide.
    pub fn best(&self, paces: &[f64], spared: impl Fn(usize) -> bool) -> Option<Vec<Area>> {
        let weight = |(block, pace): (usize, &f64)| if spared(block) { 0.0 } else { 1.0 / pace };
        let mut weights = Vec::from_iter(paces.iter().enumerate().map(weight));
        let (mut limits, mut aim, mut best) = (vec![1.0f64; paces.len()], None, None);
        for _ in 0..TRIALS {
            let areas = self.divide(&weights);
            let (time, all) = (self.time(&areas, paces), weights.iter().sum::<f64>());
            let (target, mut fits) = (aim.unwrap_or(time), true);
            for (block, (weight, own)) in weights.iter_mut().zip(&areas).enumerate() {
                let fullness = self.fullness(block, own);
                if fullness > 1.0 {
                    // Cuts are rounded, so aiming at the brim would mostly pass it.
                    (limits[block], fits) = (limits[block] * 0.99, false);
                }
                let by_time = target / (self.cost(own) * paces[block]);
                *weight *= by_time.min(limits[block] / fullness).clamp(0.5, 2.0);
            }
            aim = Some(target * all / weights.iter().sum::<f64>());
            if fits && best.as_ref().is_none_or(|&(least, _)| time < least) {
                best = Some((time, areas));
            }
        }
        best.map(|(_, areas)| areas)
    }

    /// The part of its memory that a block would need for an area.
    fn fullness(&self, block: usize, own: &Area) -> f64 {
        let Some(leeway) = &self.home.leeway else { return 0.0 };
        let (held, at_home) = (self.home.around(own), self.home.held(block));
        let of_fields = self.whole.size_within(&held) as f64;
        // What a loop reads is dense, and has the land too.
        let of_inputs = leeway.distance.map_or(0.0, |_| {
            (held.cells() * self.whole.size_within(&at_home)) as f64 / at_home.cells().max(1) as f64
        });
        of_fields.max(of_inputs) / leeway.sizes[block] as f64
    }

    /// With work in proportion to the weights, of which some may be zero.
    pub fn divide(&self, weights: &[f64]) -> Vec<Area> {
        let mut areas = Vec::new();
        self.deal(Area::whole(self.whole.frame), weights, &mut self.home.cuts.iter(), &mut areas);
        areas
    }

    fn deal<'a>(
        &self,
        area: Area,
        weights: &[f64],
        cuts: &mut impl Iterator<Item = &'a Cut>,
        areas: &mut Vec<Area>,
    ) {
        if weights.len() == 1 {
            return areas.push(area);
        }
        let &Cut { first, is_across } = cuts.next().expect("each team has one");
        let teams = [&weights[..first], &weights[first..]];
        let [before, after] = teams.map(|team| team.iter().sum::<f64>());
        let span = if is_across { &area.rows } else { &area.columns };
        let mut place = match after > 0.0 {
            true => self.work.place(&area, is_across, before / (before + after)),
            false => span.end,
        };
        if let Some(distance) = self.home.leeway.as_ref().and_then(|it| it.distance) {
            // The first block beyond a cut begins at it.
            let Area { rows, columns } = self.home.own(areas.len() + first);
            let (at, stride) =
                if is_across { (rows.start, 1) } else { (columns.start, GROUP as i32) };
            let ends = [at - distance + stride - 1, at + distance].map(|end| end / stride * stride);
            place = place.clamp(ends[0], ends[1]).clamp(span.start, span.end);
        }
        let parts = area.split(is_across, place).into_iter().zip(teams);
        parts.for_each(|(part, team)| self.deal(part, team, cuts, areas));
    }
}
