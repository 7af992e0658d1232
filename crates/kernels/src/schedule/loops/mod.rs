//! Splits a row stage's passes into loops that fit sixteen registers, and chooses how vectors go
//! through them. See `journal/own-assembly.md`.
//!
//! A long loop reloads its coefficients in every layer, and its chains of operations fill the
//! processor's queues. Handing a few values from one short loop to the next can cost less.

mod work;

use super::anneal::Random;
use super::column::Action;
use super::cycles::{AWAITED, Gait, ROW_END, crowding};
use super::passes::{Passes, Users};
use super::stages::Stage;
use crate::graph::Graph;
use ebbtide_ir::cost::SIMPLE;
use work::Work;

/// A pass may have a loop for every so many of its values, up to `MOST_LOOPS`.
const VALUES_A_LOOP: usize = 8;
const MOST_LOOPS: usize = 8;
/// The moves for each value and loop, and the most values that they may price in all.
const MOVES: usize = 8;
const EFFORT: usize = 300_000;
/// At first, a move that loses about this many cycles in each layer is accepted.
const HEAT: f64 = 0.3;

/// The same stage, with a pass for each loop. One vector goes at a time, or two.
pub fn split(graph: &Graph, stage: &Stage) -> (Stage, Gait) {
    let Stage { column, passes, .. } = stage;
    let mut users = vec![Users::new(); column.steps.len()];
    for (id, step) in column.steps.iter().enumerate().rev() {
        if passes.place[id].is_some() || !users[id].is_empty() {
            step.args().for_each(|arg| users[arg].push(id));
        }
    }
    let works = (0..passes.passes.len()).map(|pass| Work::of(graph, stage, &users, pass));
    let works = Vec::from_iter(works);
    let awaited = column.steps.iter().zip(&passes.place).filter(|(step, place)| {
        step.layers == 1
            && place.is_some_and(|pass| pass < works.len())
            && matches!(step.action, Action::Pointwise(op) if op.traits().cost > SIMPLE)
    });
    let awaited = awaited.count() as f64 * AWAITED;
    let plan = |abreast: usize| {
        let each = Vec::from_iter(works.iter().map(|work| search(work, abreast)));
        let cycles = each.iter().map(|found| found.0).sum::<f64>()
            + (awaited + crowding(stage, abreast)) / abreast as f64;
        (cycles * (1.0 + ROW_END * (abreast - 1) as f64), abreast, each)
    };
    let (alone, paired) = rayon::join(|| plan(1), || plan(2));
    let (cycles, abreast, found) = if paired.0 < alone.0 { paired } else { alone };

    let (mut place, mut list, mut together) = (passes.place.clone(), Vec::new(), Vec::new());
    // For each pass that was, the first of its loops.
    let mut firsts = vec![0];
    for ((work, (_, loops)), &pass) in works.iter().zip(&found).zip(&passes.passes) {
        for nth in (0..MOST_LOOPS).filter(|&nth| work.steps(loops, nth).next().is_some()) {
            work.steps(loops, nth).for_each(|id| place[id] = Some(list.len()));
            let [joint, apart] = work.cycles(loops, nth, abreast);
            together.push(joint < apart);
            list.push(pass);
        }
        firsts.push(list.len());
    }
    for (_, place) in column.steps.iter().zip(&mut place).filter(|(step, _)| step.layers == 1) {
        *place = place.map(|pass| firsts[pass]);
    }
    let kept_until = (0..place.len()).map(|id| {
        let last = users[id].iter().filter_map(|&user| place[user]).max();
        last.filter(|&last| column.height(id) > 1 && place[id].is_some_and(|own| last > own))
    });
    let passes =
        Passes { passes: list, kept_until: kept_until.collect(), place, ready: Vec::new() };
    let (column, roots, ahead) = (column.clone(), stage.roots.clone(), stage.ahead.clone());
    (Stage { column, passes, roots, ahead, ..*stage }, Gait { abreast, together, cycles })
}

/// Anneals the latest loop that a few values may be in. Gives the cycles, and the loop of each value.
fn search(work: &Work, abreast: usize) -> (f64, Vec<usize>) {
    let (values, free) = (work.len(), work.free());
    let last = (values / VALUES_A_LOOP).clamp(1, MOST_LOOPS) - 1;
    let cycles = |loops: &[usize]| {
        let each = (0..=last).map(|nth| work.cycles(loops, nth, abreast));
        each.map(|[joint, apart]| joint.min(apart)).sum::<f64>()
    };
    let mut latest = vec![last; values];
    let mut best = (cycles(&latest), latest.clone());
    let moves = (MOVES * free.len() * last).min(EFFORT / values.max(1));
    let (mut random, mut now) = (Random(1), best.0);
    for done in 0..moves {
        let (mut trial, draw) = (latest.clone(), random.unit());
        let nth = (random.unit() * (last + 1) as f64) as usize;
        let early = Vec::from_iter(free.iter().copied().filter(|&at| latest[at] < last));
        // One more value is made early. Or one that was hands that on, changes its loop, or is let go.
        if let Some(at) = random.pick(&early).filter(|_| draw >= 0.5) {
            trial[at] = last;
            match random.pick(&work.neighbours(at)) {
                Some(other) if draw < 0.7 && free.contains(&other) => trial[other] = latest[at],
                _ if draw < 0.85 => trial[at] = nth,
                _ => {}
            }
        } else {
            trial[random.pick(&free).expect("there are moves")] = nth;
        }
        let loops = work.loops(&trial);
        let found = cycles(&loops);
        let heat = HEAT * work.layers * (1.0 - 1.2 * done as f64 / moves as f64).max(0.0);
        // Values that are made early to no effect would take up most of the later moves.
        if if found == now { draw >= 0.85 } else { found < now - heat * (1.0 - random.unit()).ln() }
        {
            (now, latest) = (found, trial);
            best = if found < best.0 { (found, loops) } else { best };
        }
    }
    best
}
