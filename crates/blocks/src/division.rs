//! Deals a frame out to blocks, in compact areas with work in proportion to their weights.

use crate::margin::Margin;
use crate::{Area, Cells, Layout, Slider};
use ebbtide_ir::Frame;
use ebbtide_kernels::rows::GROUP;
use std::ops::Range;

/// A cell of border costs about as much as so many cells of work, in halos and their messages.
const BORDER_CELLS: f64 = 6.0;

/// Every block makes the same one from the same arguments. No choice here changes a bit.
#[derive(Clone, Debug, PartialEq, Hash, serde::Serialize, serde::Deserialize)]
pub struct Division {
    frame: Area,
    pub(crate) depth: i32,
    areas: Vec<Area>,
    /// The tree by which those were made. Each cut comes before those of its two sides.
    pub(crate) cuts: Vec<Cut>,
    /// Without it, no cut slides.
    pub(crate) leeway: Option<Leeway>,
    /// How many times the least depth its halos have.
    pub period: usize,
}

#[derive(Clone, Debug, PartialEq, Hash, serde::Serialize, serde::Deserialize)]
pub(crate) struct Cut {
    /// How many blocks lie before it.
    pub first: usize,
    pub is_across: bool,
}

/// What the plan has provided for.
#[derive(Clone, Debug, PartialEq, Hash, serde::Serialize, serde::Deserialize)]
pub(crate) struct Leeway {
    /// By block, the most groups of one layer.
    pub sizes: Vec<usize>,
    /// How far a cut may be from its planned place, if that is limited.
    pub distance: Option<i32>,
}

impl Division {
    /// `depth` is at least the kernels' [`halo_depth`](crate::halo_depth).
    pub fn new(frame: &Frame, weights: &[f64], depth: usize) -> Self {
        assert!(!weights.is_empty() && weights.iter().all(|&weight| weight > 0.0));
        let (whole, mut areas, mut cuts) = (Area::whole(frame.shape), Vec::new(), Vec::new());
        match weights {
            [_] => areas.push(whole.clone()),
            _ => Work::new(&Layout::new(frame)).deal(whole.clone(), weights, &mut areas, &mut cuts),
        }
        let depth = depth.next_multiple_of(GROUP) as i32;
        Self { frame: whole, depth, areas, cuts, leeway: None, period: 1 }
    }

    /// With its cuts slid to where the work follows the weights though margins count too. The tree
    /// for like blocks is tried first, since speeds may well return to that.
    pub fn evened(self, frame: &Frame, weights: &[f64]) -> Self {
        let paces = Vec::from_iter(weights.iter().map(|weight| weight.recip()));
        let Self { areas, cuts, .. } = Self::new(frame, &vec![1.0; weights.len()], 0);
        let slid = [Self { areas, cuts, ..self.clone() }, self].map(|division| {
            let slider = Slider::new(frame, division.clone());
            let areas = slider.best(&paces, |_| false).unwrap_or(division.areas);
            (slider.time(&areas, &paces), Self { areas, ..division })
        });
        slid.into_iter().min_by(|a, b| a.0.total_cmp(&b.0)).expect("there are two").1
    }

    /// Lets the cuts slide while no block's fields grow by more than a factor. If loops read inputs
    /// cell by cell, a block must have those for all that it could hold, so its cuts then stay near.
    pub fn with_leeway(self, frame: &Frame, growth: f64, loops_read: bool) -> Self {
        let whole = Layout::new(frame);
        let size = |block| (whole.size_within(&self.held(block)) as f64 * growth) as usize;
        let sizes = (0..self.blocks()).map(|block| size(block).min(whole.size)).collect();
        let side = (frame.cells() / self.blocks()).isqrt() as f64;
        let distance = (((growth - 1.0) * side) as usize).next_multiple_of(GROUP) as i32;
        Self { leeway: Some(Leeway { sizes, distance: loops_read.then_some(distance) }), ..self }
    }

    pub fn may_slide(&self) -> bool {
        self.leeway.is_some()
    }

    pub(crate) fn with_areas(&self, areas: Vec<Area>) -> Self {
        assert_eq!(areas.len(), self.blocks());
        Self { areas, ..self.clone() }
    }

    /// With halos that are so many times as deep, and longer batches, for links that are slow to cross.
    pub fn with_period(self, period: usize) -> Self {
        Self { depth: self.depth * period as i32, period, ..self }
    }

    /// How many times the usual steps a batch has, forward and in reverse. Repeats fill the reversed
    /// batches' waits, so the deepest halos go to the first pass: see `journal/robbed-machines.md`.
    pub fn periods(&self) -> [usize; 2] {
        Self::periods_of(self.period)
    }

    pub const fn periods_of(period: usize) -> [usize; 2] {
        if period == 1 { [1, 1] } else { [2 * (period - 1), 3] }
    }

    pub fn undivided(frame: &Frame) -> Self {
        Self::new(frame, &[1.0], 0)
    }

    pub fn blocks(&self) -> usize {
        self.areas.len()
    }

    /// These cover the frame once. Some are empty if it has too few cells.
    pub fn own(&self, block: usize) -> Area {
        self.areas[block].clone()
    }

    pub fn areas(&self) -> &[Area] {
        &self.areas
    }

    /// With its halo.
    pub fn held(&self, block: usize) -> Area {
        self.around(&self.areas[block])
    }

    /// All that a block may hold while a loop reads an input.
    pub fn range(&self, block: usize) -> Area {
        let Some(distance) = self.leeway.as_ref().and_then(|leeway| leeway.distance) else {
            return self.held(block);
        };
        // Even an empty area has a place, from which it can grow.
        let grown = |own: &Range<i32>| own.start - distance..own.end + distance;
        let Area { rows, columns } = &self.areas[block];
        self.around(&Area { rows: grown(rows), columns: grown(columns) })
    }

    pub(crate) fn around(&self, own: &Area) -> Area {
        own.grown(Margin([[self.depth; 2]; 2])).meet(&self.frame)
    }

    /// With the margin that a step computes in the mean.
    pub(crate) fn computed(&self, own: &Area) -> Area {
        own.grown(Margin([[self.depth / 2; 2]; 2])).meet(&self.frame)
    }
}

/// For each row and group, the computed groups that lie before both.
pub(crate) struct Work {
    before: Vec<u32>,
    width: usize,
}

impl Work {
    pub fn new(layout: &Layout) -> Self {
        let width = layout.groups + 1;
        let mut before = vec![0; (layout.shape[0] + 1) * width];
        for y in 0..layout.shape[0] {
            let mut in_row = 0;
            let lanes = layout.lanes(Cells::Computed, y as i32, 0..layout.groups as i32);
            for (x, &lanes) in (1..).zip(lanes) {
                in_row += u32::from(lanes != 0);
                before[(y + 1) * width + x] = before[y * width + x] + in_row;
            }
        }
        Self { before, width }
    }

    pub fn cells(&self, area: &Area) -> f64 {
        let tile = area.tile();
        let at = |y: i32, x: i32| self.before[y as usize * self.width + x as usize];
        let strip = |x| at(tile.y.end, x) - at(tile.y.start, x);
        f64::from(strip(tile.x.end) - strip(tile.x.start)) * GROUP as f64
    }

    /// Cuts in two, again and again, where the slower side will be quickest.
    fn deal(&self, area: Area, weights: &[f64], areas: &mut Vec<Area>, cuts: &mut Vec<Cut>) {
        let count = weights.len();
        if count == 1 {
            return areas.push(area);
        }
        let counts = (count / 2).saturating_sub(2).max(1)..=(count / 2 + 2).min(count - 1);
        let choices = counts.flat_map(|first| [false, true].map(|is_across| (first, is_across)));
        let priced = choices.map(|(first, is_across)| {
            let teams = [&weights[..first], &weights[first..]];
            let shares = teams.map(|team| team.iter().sum::<f64>());
            let at = self.place(&area, is_across, shares[0] / (shares[0] + shares[1]));
            let parts = area.split(is_across, at);
            let time = |side: usize| self.cost(&parts[side], teams[side].len()) / shares[side];
            (time(0).max(time(1)), parts, teams, Cut { first, is_across })
        });
        let (_, parts, teams, cut) =
            priced.min_by(|a, b| a.0.total_cmp(&b.0)).expect("there are two");
        cuts.push(cut);
        parts.into_iter().zip(teams).for_each(|(part, team)| self.deal(part, team, areas, cuts));
    }

    /// Its work, and the borders of so many blocks that are as square as it lets them be.
    fn cost(&self, area: &Area, blocks: usize) -> f64 {
        let ([rows, columns], blocks) = (area.shape().map(|x| x.max(1) as f64), blocks as f64);
        let abreast = (blocks * columns / rows).sqrt().clamp(1.0, blocks);
        let borders = 2.0 * (abreast * rows + blocks / abreast * columns);
        self.cells(area) * (1.0 + BORDER_CELLS * borders / (rows * columns))
    }

    /// The first place between two rows or two groups that best leaves a share of the work before it.
    pub fn place(&self, area: &Area, is_across: bool, share: f64) -> i32 {
        let (span, stride) = if is_across { (&area.rows, 1) } else { (&area.columns, GROUP) };
        let (places, aim) =
            (Vec::from_iter(span.clone().step_by(stride)), share * self.cells(area));
        let before = |at: i32| self.cells(&area.split(is_across, at)[0]);
        let first_with = |cells: f64| places.partition_point(|&at| before(at) < cells);
        let over = first_with(aim);
        let under = over.checked_sub(1).map(|last| first_with(before(places[last])));
        let choices = under.into_iter().chain([over]).filter_map(|nth| places.get(nth).copied());
        let error = |at: &i32| (before(*at) - aim).abs();
        choices.min_by(|a, b| error(a).total_cmp(&error(b))).unwrap_or(span.start)
    }
}
