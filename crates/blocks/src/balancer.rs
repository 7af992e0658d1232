//! Lets the first block name new cuts, by how long every block has taken. See `journal/sliding-cuts.md`.
//!
//! Shares follow lasting speeds, and a machine that its host robs gets none, since it delays every
//! batch however few its cells. New cuts are first tried in thought: only once they would have saved
//! more than a move costs are they taken.

use crate::itinerary::{Decision, DivisionId, Itinerary};
use crate::{Area, Slider};
use serde::{Deserialize, Serialize};
use std::ops::Range;

/// The least that the busiest block works for between two looks.
const WINDOW_S: f64 = 0.1;
/// The work after which an old speed counts for little, unless that is fewer looks than these.
const MEMORY_S: f64 = 5.0;
const MEMORY_LOOKS: f64 = 4.0;
/// Cuts that come so near to the best are as good.
const TOLERANCE: f64 = 1.03;
/// What steps wait for the network when their repeats have no log, over a usual block's work.
const WITHOUT_LOG: f64 = 1.0;
/// What a move costs, with the way back: so many batches, and at least so long.
const MOVE_BATCHES: f64 = 1.0;
const MOVE_S: f64 = 0.05;
/// One off the log also carries snapshots. A new epoch's slow start must not pay for it.
const LEAVING_S: f64 = 0.5;
/// A block that takes so many times as long as most stalls its neighbours, however few its cells.
const CRAWLING: f64 = 2.5;
/// A batch waits this long for a machine, times the part of its time that is stolen beyond what all
/// suffer: see `journal/robbed-machines.md`.
const STALL_S: f64 = 0.1;
const HARMLESS_THEFT: f64 = 0.07;
/// The part of those waits that is left in reverse, where repeats fill them.
const REVERSE_STALLS: f64 = 0.2;
/// The work after which a theft that has ended counts for little.
const THEFT_MEMORY_S: f64 = 5.0;
/// The part of a machine's lead in the first pass that is gone in reverse, and the most of it.
const PASSING: f64 = 0.6;
const MOST_PASSING: f64 = 0.2;
/// The first pass's part of the work that its cuts divide, if they are retraced.
const FIRST_PASS: f64 = 0.3;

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
    /// As [`Post::theft`](crate::Post::theft) was when the round ended.
    pub theft: f64,
}

/// What new cuts would be for.
pub enum Prospect {
    /// And whether the reverse pass will retrace them, for their log.
    FirstPass(bool),
    /// The repeats of the steps that come next, and whether those have a log.
    Repeats(Range<u64>, bool),
}

/// By block.
#[derive(Clone)]
struct Weather {
    /// The seconds for a cell's step.
    paces: Vec<f64>,
    thefts: Vec<f64>,
}

impl Weather {
    /// What a batch waits for these blocks. Their stalls partly overlap.
    fn stall_s(&self, blocks: impl Iterator<Item = usize>) -> f64 {
        STALL_S * blocks.map(|block| harm(self.thefts[block]).powi(2)).sum::<f64>().sqrt()
    }

    /// For cuts that serve both passes. Thefts will have ended by then, and so will a part of the
    /// leads that are common among the machines. A lag is believed, since one that lasts holds all up.
    fn foreseen(mut self) -> Self {
        let usual = median(&self.paces);
        let lag = |pace: f64| (pace / usual).ln();
        let spread = median(&Vec::from_iter(self.paces.iter().map(|&pace| lag(pace).abs())));
        let most = MOST_PASSING.min(2.0 * spread);
        for pace in &mut self.paces {
            *pace /= (PASSING * lag(*pace)).min(0.0).max(-most).exp();
        }
        self.thefts.iter_mut().for_each(|it| *it -= (1.0 - FIRST_PASS) * harm(*it));
        self
    }
}

pub struct Balancer {
    slider: Slider,
    lasting: Weather,
    /// By block, when it last had cells.
    has_crawled: Vec<bool>,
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
        let lasting = Weather { paces: vec![1.0; blocks], thefts: vec![0.0; blocks] };
        let (looks, candidate, saved_s, named) = Default::default();
        let window = vec![Effort::default(); blocks];
        let has_crawled = vec![false; blocks];
        Self { slider, lasting, has_crawled, looks, window, candidate, saved_s, named }
    }

    /// Takes all blocks' efforts in one round.
    pub fn judge(
        &mut self,
        efforts: &[Effort],
        itinerary: &Itinerary,
        prospect: Prospect,
    ) -> Option<Decision> {
        for effort in efforts {
            let Effort { busy_s, cells, steps, batches, theft, .. } =
                self.window.get_mut(effort.block)?;
            (*busy_s, *cells) = (*busy_s + effort.busy_s, *cells + effort.cells);
            (*steps, *batches) = (*steps + effort.steps, *batches + effort.batches);
            *theft = effort.theft;
        }
        let busiest_s = self.window.iter().map(|it| it.busy_s).fold(0.0, f64::max);
        if busiest_s < WINDOW_S {
            return None;
        }
        let Effort { steps, batches, .. } = self.window[0];
        let is_retraced = matches!(prospect, Prospect::FirstPass(true));
        let [seen, lasting] = [self.look(busiest_s), self.lasting.clone()]
            .map(|weather| if is_retraced { weather.foreseen() } else { weather });
        let best = self.best(&lasting, steps / batches);
        let tried = std::mem::replace(&mut self.candidate, best.clone());
        // Its last decision is still on its way.
        if itinerary.newest() < self.named {
            return None;
        }

        let of_repeats =
            if matches!(prospect, Prospect::Repeats(_, false)) { 0.0 } else { WITHOUT_LOG };
        let (legs, has_log, stalled) = match prospect {
            Prospect::FirstPass(_) => (vec![[itinerary.newest(); 2]], false, batches),
            Prospect::Repeats(steps, has_log) => {
                (itinerary.legs(steps).collect(), has_log, REVERSE_STALLS * batches)
            }
        };
        // Of as many steps as the window had.
        let time = |areas: &[Area], weather: &Weather, waits: f64| {
            let working = (0..areas.len()).filter(|&block| !areas[block].is_empty());
            let usual = median(&weather.paces) * self.slider.planned_cost() / areas.len() as f64;
            steps * (self.slider.time(areas, &weather.paces) + waits * usual)
                + stalled * weather.stall_s(working)
        };
        let areas = |id| itinerary.division(id).areas();
        let elsewhere = if has_log { WITHOUT_LOG } else { 0.0 };
        // A leg may also go back to where it first ran.
        let gain = |new: &[Area], weather| {
            let gain = |&[first, now]: &[DivisionId; 2]| {
                let retraced = time(areas(first), weather, 0.0);
                let present =
                    if first == now { retraced } else { time(areas(now), weather, elsewhere) };
                present - TOLERANCE * retraced.min(time(new, weather, elsewhere))
            };
            legs.iter().map(gain).fold(f64::MIN, f64::max)
        };
        let best = best?;
        let saved_s = (self.saved_s + gain(&tried?, &seen)).max(0.0);
        let least_s = if has_log { LEAVING_S } else { MOVE_S };
        let pays = saved_s > least_s.max(MOVE_BATCHES * busiest_s / batches);
        // Speeds that are back to what they were call for no move, whatever one would have saved.
        let is_lasting = gain(&best, &lasting) > 0.0;
        let limit = time(&best, &lasting, of_repeats);
        let ids = (0..=itinerary.newest().0).map(DivisionId);
        let is_abandoned = |&id: &DivisionId| time(areas(id), &lasting, 0.0) > limit;
        let abandoned = (pays && is_lasting).then(|| ids.filter(is_abandoned).collect());
        self.saved_s = if pays { 0.0 } else { saved_s };
        let decision = Decision { abandoned: abandoned?, areas: best };
        self.named = DivisionId(itinerary.newest().0 + 1);
        Some(decision)
    }

    /// For batches of so many steps. It spares the worst machines, as far as that pays and the others
    /// have room for their cells.
    fn best(&self, weather: &Weather, steps: f64) -> Option<Vec<Area>> {
        let Weather { paces, thefts } = weather;
        let crawl = CRAWLING * median(paces);
        let badness = |block: usize| if paces[block] > crawl { 1.0 } else { thefts[block] };
        let mut order = Vec::from_iter(0..paces.len());
        order.sort_by(|&a, &b| badness(b).total_cmp(&badness(a)));
        let work = steps * self.slider.planned_cost();
        let batch_s = |spared: &usize| {
            let rest = order[*spared..].iter().copied();
            work / rest.clone().map(|it| paces[it].recip()).sum::<f64>() + weather.stall_s(rest)
        };
        let counts = paces.iter().filter(|&&pace| pace > crawl).count()..paces.len();
        let most = counts.min_by(|a, b| batch_s(a).total_cmp(&batch_s(b)))?;
        let fewer = |&count: &usize| (count > 0).then(|| count - count.div_ceil(4));
        let sparing = |count: usize| self.slider.best(paces, |it| order[..count].contains(&it));
        std::iter::successors(Some(most), fewer).find_map(sparing)
    }

    /// Ends the window, and gives what it showed. A block that had no cells keeps its pace. If that was a
    /// crawl, it is taken for a usual one, so that it is tried again.
    fn look(&mut self, busiest_s: f64) -> Weather {
        let window = Vec::from_iter(self.window.iter_mut().map(std::mem::take));
        let Weather { paces, thefts } = &mut self.lasting;
        let shown = |it: &Effort| Some(it.busy_s / it.cells).filter(|pace| pace.is_normal());
        let working = || window.iter().zip(&*paces).filter(|(it, _)| shown(it).is_some());
        // Steps differ in their cost, so only the ratios of the paces last.
        let scale = working().map(|(it, _)| it.busy_s).sum::<f64>()
            / working().map(|(it, pace)| it.cells * pace).sum::<f64>();
        paces.iter_mut().filter(|_| scale.is_normal()).for_each(|pace| *pace *= scale);
        let usual = median(paces);
        self.looks += 1.0;
        let weight = (busiest_s / MEMORY_S).min(1.0 / MEMORY_LOOKS).max(1.0 / self.looks);
        let update = |((effort, pace), has_crawled): ((&Effort, &mut f64), &mut bool)| {
            let before = *pace;
            *has_crawled = before > CRAWLING * usual || *has_crawled && shown(effort).is_none();
            let supposed = if *has_crawled { usual } else { before };
            *pace += weight * (shown(effort).unwrap_or(supposed) - before);
            shown(effort).unwrap_or(before)
        };
        let paces = window.iter().zip(paces).zip(&mut self.has_crawled).map(update).collect();
        let fading = (-busiest_s / THEFT_MEMORY_S).exp();
        thefts.iter_mut().zip(&window).for_each(|(it, now)| *it = now.theft.max(*it * fading));
        Weather { paces, thefts: window.iter().map(|it| it.theft).collect() }
    }
}

fn harm(theft: f64) -> f64 {
    (theft - HARMLESS_THEFT).max(0.0)
}

fn median(all: &[f64]) -> f64 {
    let mut all = all.to_vec();
    all.sort_by(f64::total_cmp);
    all[(all.len() - 1) / 2]
}

#[cfg(test)]
mod tests;
