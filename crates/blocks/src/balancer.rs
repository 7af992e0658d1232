//! Lets the first block name new cuts, by how long every block has taken. See `journal/sliding-cuts.md`.
//!
//! The cuts of the first pass serve the reverse pass too, so they follow lasting speeds. And they are
//! first tried in thought: only once they would have saved more than a move costs are they taken.

use crate::itinerary::{Decision, DivisionId, Itinerary};
use crate::{Area, Slider};
use serde::{Deserialize, Serialize};

/// The least that the busiest block works for between two looks.
const WINDOW_S: f64 = 0.1;
/// The work after which an old speed counts for little, unless that is fewer looks than these.
const MEMORY_S: f64 = 5.0;
const MEMORY_LOOKS: f64 = 4.0;
/// Cuts that come so near to the best are as good.
const TOLERANCE: f64 = 1.03;
/// How much longer steps take when their repeats have no log.
const WITHOUT_LOG: f64 = 1.5;
/// What a move costs, with the way back: so many batches, and at least so long.
const MOVE_BATCHES: f64 = 1.0;
const MOVE_S: f64 = 0.05;
/// A block that takes so many times as long as most stalls its neighbours, however few its cells.
const ROBBED: f64 = 2.5;

/// What a block has done in the loops of one round.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Effort {
    pub block: usize,
    /// For each of its threads.
    pub busy_s: f64,
    /// Its [`cost`](crate::Layout::cost), for every step.
    pub cells: f64,
    pub steps: f64,
    pub batches: f64,
}

/// What new cuts would be for.
#[derive(Clone, Copy)]
pub enum Prospect {
    FirstPass,
    /// The repeats of the steps before this one, and whether those have a log.
    Repeats(u64, bool),
}

pub struct Balancer {
    slider: Slider,
    /// By block, the lasting time for a cell. Only their ratios mean anything.
    paces: Vec<f64>,
    looks: f64,
    /// By block, since the last look.
    window: Vec<Effort>,
    /// The cuts that the last look found best, and what such cuts would have saved lately.
    candidate: Option<Vec<Area>>,
    saved_s: f64,
    /// The last division that it has named.
    named: DivisionId,
}

impl Balancer {
    pub fn new(slider: Slider, blocks: usize) -> Self {
        let (paces, window) = (vec![1.0; blocks], vec![Effort::default(); blocks]);
        let (looks, candidate, saved_s, named) = Default::default();
        Self { slider, paces, looks, window, candidate, saved_s, named }
    }

    /// Takes all blocks' efforts in one round.
    pub fn judge(
        &mut self,
        efforts: &[Effort],
        itinerary: &Itinerary,
        prospect: Prospect,
    ) -> Option<Decision> {
        for effort in efforts {
            let Effort { busy_s, cells, steps, batches, .. } = self.window.get_mut(effort.block)?;
            (*busy_s, *cells) = (*busy_s + effort.busy_s, *cells + effort.cells);
            (*steps, *batches) = (*steps + effort.steps, *batches + effort.batches);
        }
        let busiest_s = self.window.iter().map(|it| it.busy_s).fold(0.0, f64::max);
        if busiest_s < WINDOW_S {
            return None;
        }
        let Effort { steps, batches, .. } = self.window[0];
        let seen = self.look(busiest_s);
        let usual = median(&self.paces);
        let best = self.slider.best(&self.paces, |block| self.paces[block] > ROBBED * usual);
        let best = best.or_else(|| self.slider.best(&self.paces, |_| false));
        let tried = std::mem::replace(&mut self.candidate, best.clone());
        // Its last decision is still on its way.
        if itinerary.newest() < self.named {
            return None;
        }

        let worth = |is_logged| if is_logged { WITHOUT_LOG } else { TOLERANCE };
        let (present, worth, of_repeats) = match prospect {
            Prospect::FirstPass => (itinerary.newest(), TOLERANCE, WITHOUT_LOG),
            Prospect::Repeats(step, has_log) => {
                let [first, now] = itinerary.forward(step);
                (now, worth(has_log && first == now), worth(has_log))
            }
        };
        let areas = |id| itinerary.division(id).areas();
        let (best, time) = (best?, |areas: &[Area], paces: &[f64]| self.slider.time(areas, paces));
        let gain = |new: &[Area], paces| time(areas(present), paces) - worth * time(new, paces);
        let saved_s = (self.saved_s + steps * gain(&tried?, &seen)).max(0.0);
        let pays = saved_s > MOVE_S.max(MOVE_BATCHES * busiest_s / batches);
        // Speeds that are back to what they were call for no move, whatever one would have saved.
        let is_lasting = gain(&best, &self.paces) > 0.0;
        let limit = of_repeats * time(&best, &self.paces);
        let ids = (0..=itinerary.newest().0).map(DivisionId);
        let is_abandoned = |&id: &DivisionId| time(areas(id), &self.paces) > limit;
        let abandoned = (pays && is_lasting).then(|| ids.filter(is_abandoned).collect());
        self.saved_s = if pays { 0.0 } else { saved_s };
        let decision = Decision { abandoned: abandoned?, areas: best };
        self.named = DivisionId(itinerary.newest().0 + 1);
        Some(decision)
    }

    /// Ends the window, and gives each block's seconds for a cell in it. One that had no cells is
    /// taken for a usual one, so that it is tried again in the end.
    fn look(&mut self, busiest_s: f64) -> Vec<f64> {
        let window = Vec::from_iter(self.window.iter_mut().map(std::mem::take));
        let shown = |it: &Effort| Some(it.busy_s / it.cells).filter(|pace| pace.is_normal());
        let working = || window.iter().zip(&self.paces).filter(|(it, _)| shown(it).is_some());
        let scale = working().map(|(it, _)| it.busy_s).sum::<f64>()
            / working().map(|(it, pace)| it.cells * pace).sum::<f64>();
        let usual = median(&self.paces);
        self.looks += 1.0;
        let weight = (busiest_s / MEMORY_S).min(1.0 / MEMORY_LOOKS).max(1.0 / self.looks);
        let update = |(effort, pace): (&Effort, &mut f64)| {
            let (seen, before) = (shown(effort).filter(|_| scale.is_normal()), *pace);
            *pace += weight * (seen.map_or(usual, |seen| seen / scale) - before);
            seen.unwrap_or(before * scale)
        };
        window.iter().zip(&mut self.paces).map(update).collect()
    }
}

fn median(all: &[f64]) -> f64 {
    let mut all = all.to_vec();
    all.sort_by(f64::total_cmp);
    all[(all.len() - 1) / 2]
}

#[cfg(test)]
mod tests;
