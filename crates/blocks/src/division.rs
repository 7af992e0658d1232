//! Deals a frame out to blocks, in compact areas with work in proportion to their weights.

use crate::margin::Margin;
use crate::{Area, Cells, Layout};
use ebbtide_ir::Frame;
use ebbtide_kernels::rows::GROUP;

/// A cell of border costs about as much as so many cells of work, in halos and their messages.
const BORDER_CELLS: f64 = 6.0;

/// Every block makes the same one from the same arguments. No choice here changes a bit.
#[derive(Clone, Debug, PartialEq, Hash, serde::Serialize, serde::Deserialize)]
pub struct Division {
    frame: Area,
    pub(crate) depth: i32,
    areas: Vec<Area>,
    /// How many times the usual steps a forward sweep has.
    pub period: usize,
}

impl Division {
    /// `depth` is at least the kernels' [`halo_depth`](crate::halo_depth).
    pub fn new(frame: &Frame, weights: &[f64], depth: usize) -> Self {
        assert!(!weights.is_empty() && weights.iter().all(|&weight| weight > 0.0));
        let (whole, mut areas) = (Area::whole(frame.shape), Vec::new());
        match weights {
            [_] => areas.push(whole.clone()),
            _ => Work::new(&Layout::new(frame)).deal(whole.clone(), weights, &mut areas),
        }
        Self { frame: whole, depth: depth.next_multiple_of(GROUP) as i32, areas, period: 1 }
    }

    /// With sweeps and halos that are so many times as long and deep, for links that are slow to cross.
    pub fn with_period(self, period: usize) -> Self {
        Self { depth: self.depth * period as i32, period, ..self }
    }

    /// Forward and in reverse. Deeper halos have more room to spare for reversed sweeps, which are
    /// shorter, and a crossing costs more than their margins: see `journal/trials-within-a-run.md`.
    pub fn periods(&self) -> [usize; 2] {
        Self::periods_of(self.period)
    }

    pub fn periods_of(period: usize) -> [usize; 2] {
        [period, 2 * period - 1]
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

    /// With its halo.
    pub fn held(&self, block: usize) -> Area {
        self.areas[block].grown(Margin([[self.depth; 2]; 2])).meet(&self.frame)
    }
}

/// For each row and group, the computed groups that lie before both.
struct Work {
    before: Vec<u32>,
    width: usize,
}

impl Work {
    fn new(layout: &Layout) -> Self {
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

    fn cells(&self, area: &Area) -> f64 {
        let tile = area.tile();
        let at = |y: i32, x: i32| self.before[y as usize * self.width + x as usize];
        let strip = |x| at(tile.y.end, x) - at(tile.y.start, x);
        f64::from(strip(tile.x.end) - strip(tile.x.start)) * GROUP as f64
    }

    /// Cuts in two, again and again, where the slower side will be quickest.
    fn deal(&self, area: Area, weights: &[f64], areas: &mut Vec<Area>) {
        let count = weights.len();
        if count == 1 {
            return areas.push(area);
        }
        let counts = (count / 2).saturating_sub(2).max(1)..=(count / 2 + 2).min(count - 1);
        let choices = counts.flat_map(|first| [false, true].map(|is_across| (first, is_across)));
        let priced = choices.map(|(first, is_across)| {
            let teams = [&weights[..first], &weights[first..]];
            let shares = teams.map(|team| team.iter().sum::<f64>());
            let parts = self.cut(&area, is_across, shares[0] / (shares[0] + shares[1]));
            let time = |side: usize| self.cost(&parts[side], teams[side].len()) / shares[side];
            (time(0).max(time(1)), parts, teams)
        });
        let (_, parts, teams) = priced.min_by(|a, b| a.0.total_cmp(&b.0)).expect("there are two");
        parts.into_iter().zip(teams).for_each(|(part, team)| self.deal(part, team, areas));
    }

    /// Its work, and the borders of so many blocks that are as square as it lets them be.
    fn cost(&self, area: &Area, blocks: usize) -> f64 {
        let ([rows, columns], blocks) = (area.shape().map(|x| x.max(1) as f64), blocks as f64);
        let abreast = (blocks * columns / rows).sqrt().clamp(1.0, blocks);
        let borders = 2.0 * (abreast * rows + blocks / abreast * columns);
        self.cells(area) * (1.0 + BORDER_CELLS * borders / (rows * columns))
    }

    /// Between two rows or two groups, with a share of the work on the first side.
    fn cut(&self, area: &Area, is_across: bool, share: f64) -> [Area; 2] {
        let Area { rows, columns } = area.clone();
        let parts = |at: i32| match is_across {
            true => [rows.start..at, at..rows.end].map(|rows| Area { rows, ..area.clone() }),
            false => {
                [columns.start..at, at..columns.end].map(|x| Area { columns: x, ..area.clone() })
            }
        };
        let places =
            if is_across { rows.clone().step_by(1) } else { columns.clone().step_by(GROUP) };
        let error = |at: &i32| (self.cells(&parts(*at)[0]) - share * self.cells(area)).abs();
        let best = places.min_by(|a, b| error(a).total_cmp(&error(b)));
        best.map_or([area.clone(), area.clone()], parts)
    }
}
