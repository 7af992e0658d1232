//! Judges a point in each variable's own units, which it measures. Those that the user's scales imply
//! may be wrong by many powers of ten, and one stiff variable then hides the gradients of all others.

use crate::line;
use crate::probes::Probes;
use crate::terrain::{Asking, Point, Terrain};
use crate::vector::{Vector, dot, each, is_finite, most, normalised, only, times, uneven};

/// Each probe at least halves the powers of ten by which the units are out.
const ROUNDS: usize = 10;
/// Units will do if the curvatures in them seem to be within this factor for each variable. A probe's
/// cross terms cancel in some variables by chance, and the more variables the nearer to nothing.
const ALIKE: f64 = 30.0;
/// No probe moves a value by less than this part of it, and no change below `ROUNDING` of it matters.
const PROBE: f64 = 1e-7;
const ROUNDING: f64 = 1e-14;
/// Up to so many variables get a probe each.
pub const FEW: usize = 32;
/// A variable adds nothing to others if they leave it less than this part of its curvature.
const REDUNDANT: f64 = 1e-8;
/// A value that did not start at zero grows by this factor only if the cost feels that well.
pub const ABSURD: f64 = 1e3;
/// Among many, no unit is more than this many times the least that has a strong pull.
const WIDEST: f64 = 1e4;
/// A floor that curves downwards is followed if a step along it takes this part off the cost. For
/// less, cells that the readings hardly feel would chase their noise.
const CLEAR: f64 = 1e-3;

pub enum Survey {
    /// The usual units are fair, so the usual probes were right.
    Fair,
    /// A way down that leads far, and units in which the cost curves about equally for all variables.
    Lower(Point, Vector),
    Least,
    /// There is no such way, but the cost does not turn upwards as it does at a smooth least.
    Rough,
}

/// Only a survey that `may_end` the search tries a floor that curves downwards.
pub fn survey(probes: &Probes, may_end: bool) -> Asking<Survey> {
    let Probes { terrain, point, part, .. } = *probes;
    let (controls, count) = (terrain.controls, point.z.len());
    let values = controls.values(&point.z);
    let (now, start) = (controls.magnitudes(&values), controls.magnitudes(&controls.start()));
    let sizes = each(count, |i| now[i].max(start[i]));
    let Some(steps) = unlike_steps(probes, &sizes)? else { return Ok(Survey::Fair) };
    let ahead =
        controls.moved(&point.z, -1.0, &each(count, |i| steps[i].copysign(point.gradient[i])));
    let short = only(&steps, |i| !controls.blocks(i, ahead[i], point.gradient[i]));
    // By its effect on the cost, the largest value is `1 / PROBE` steps. Among many variables some
    // are always near zero or hardly felt, so there a change must also be felt beside that value.
    let felt = part / 10.0 / PROBE;
    let is_absurd = |i: usize, change: f64| {
        start[i] > 0.0 && change * steps[i] > ABSURD * sizes[i] && change < felt
    };
    let (Newton { newton, falling, units, is_explained }, least) = match count <= FEW {
        true => (newton_of_few(probes, &steps, &short, is_absurd)?, ROUNDING / PROBE),
        false => (newton_of_many(probes, &steps, &short)?, felt),
    };
    let near = |i: usize| (part * now[i].max(1e-6 * start[i])).max(least * steps[i]);
    // That step ignores the bounds of smoothed values, so the others' part is tried by itself too.
    let plain = point
        .contact
        .as_ref()
        .map(|_| controls.by_input(&newton, |c, own| only(own, |_| c.smoother.is_identity())));
    let is_far = |step: &&Vector| (0..count).any(|i| step[i].abs() > near(i));
    for step in [&newton].into_iter().chain(&plain).filter(is_far) {
        let reach = terrain.leeway(point, step) * most(step);
        if let Some(lower) = line::search(terrain, point, step, reach)?
            && lower.is_below(point)
        {
            return Ok(Survey::Lower(lower, normalised(&units)));
        }
    }
    if let Some(step) = falling.filter(|_| may_end)
        && (0..count).any(|i| step[i].abs() > felt * steps[i])
        && let Some(lower) =
            line::search(terrain, point, &step, terrain.leeway(point, &step) * most(&step))?
        && lower.is_below(point)
        && point.cost() - lower.cost() > CLEAR * point.cost().abs()
    {
        return Ok(Survey::Lower(lower, normalised(&units)));
    }
    let downhill = normalised(&each(count, |i| -short[i] * point.gradient[i]));
    if !is_finite(&downhill) {
        return Ok(Survey::Fair);
    }
    let (way, length) = (each(count, |i| short[i] * downhill[i]), part / PROBE);
    let usual = controls.even_step(&times(part, &controls.sizes(&point.z)));
    let usual = 1.0 / most(&each(count, |i| way[i] / usual[i]));
    // The first step is long for a value that is hardly felt, and may take it out of its range.
    let climbs = probes.climb(length, &way)?.is_some()
        || (usual < length && probes.climb(usual, &way)?.is_some());
    // Only a probe for each value can overrule the usual ones.
    let is_whole = is_explained && controls.each.iter().all(|c| c.smoother.is_identity());
    Ok(match climbs {
        true if is_whole && !is_far(&&newton) => Survey::Least,
        true => Survey::Fair,
        false => Survey::Rough,
    })
}

struct Newton {
    newton: Vector,
    /// A step along a valley whose floor curves downwards, which Newton's leaves out.
    falling: Option<Vector>,
    /// To go on in.
    units: Vector,
    /// Whether the cost was seen to curve upwards in every direction.
    is_explained: bool,
}

/// A cell that the readings hardly feel would have to go to absurd values, so the stiffest variables
/// come first, and one that adds nothing to them stays.
fn newton_of_few(
    probes: &Probes,
    steps: &[f64],
    short: &[f64],
    is_absurd: impl Fn(usize, f64) -> bool,
) -> Asking<Newton> {
    let (Probes { terrain, point, .. }, count) = (*probes, steps.len());
    let mut order = Vec::from_iter((0..count).filter(|&i| short[i] > 0.0));
    order.sort_by(|&a, &b| steps[a].total_cmp(&steps[b]));
    let (size, mut rows) = (order.len(), Vec::new());
    for &cell in &order {
        let beyond = probe(terrain, point, only(steps, |i| i == cell))?;
        rows.push(beyond.map_or(vec![0.0; size], |beyond| {
            let moved = (beyond.z[cell] - point.z[cell]) / steps[cell];
            let felt = |i: usize| (beyond.gradient[i] - point.gradient[i]) * steps[i] / moved;
            order.iter().copied().map(felt).collect()
        }));
    }
    let own = each(size, |k| rows[k][k].abs());
    let mut pulls = each(size, |k| -point.gradient[order[k]] * steps[order[k]]);
    let (mut kept, mut errors) = (Vec::new(), times(REDUNDANT, &own));
    let mut falling = None;
    for k in 0..size {
        let is_sane = !is_absurd(order[k], (pulls[k] / rows[k][k]).abs());
        if rows[k][k] < -errors[k] && is_sane && falling.is_none() {
            let (mut way, mut step) = (vec![0.0; size], vec![0.0; count]);
            way[k] = -pulls[k] / rows[k][k];
            kept.iter().rev().for_each(|&j: &usize| way[j] = -dot(&rows[j], &way) / rows[j][j]);
            order.iter().zip(way).for_each(|(&i, far)| step[i] = far * steps[i]);
            falling = Some(step);
        } else if rows[k][k] > errors[k] && is_sane {
            kept.push(k);
            let pivot = rows[k].clone();
            for later in k + 1..size {
                let part = rows[later][k] / pivot[k];
                errors[later] += 10.0 * (part * (rows[later][k] - pivot[later])).abs();
                rows[later].iter_mut().zip(&pivot).for_each(|(x, pivot)| *x -= part * pivot);
                pulls[later] -= part * pulls[k];
            }
        }
    }
    let (mut solution, mut newton, mut units) = (vec![0.0; size], vec![0.0; count], steps.to_vec());
    let alone = each(kept.len(), |k| pulls[kept[k]] / rows[kept[k]][kept[k]]);
    let noise = (ROUNDING / PROBE).max(REDUNDANT * most(&alone));
    let needed = &kept[..alone.iter().rposition(|x| x.abs() > noise).map_or(0, |last| last + 1)];
    for &k in needed.iter().rev() {
        solution[k] = (pulls[k] - dot(&rows[k], &solution)) / rows[k][k];
        newton[order[k]] = solution[k] * steps[order[k]];
        units[order[k]] *= (own[kept[0]] / own[k]).sqrt();
    }
    let widest = most(&each(needed.len(), |k| units[order[needed[k]]]));
    let units = terrain.controls.widest(each(count, |i| units[i].min(widest)));
    Ok(Newton { newton, falling, units, is_explained: kept.len() == size })
}

/// Cells that are felt far less than some that are still pulled on wait for a later survey.
fn newton_of_many(probes: &Probes, steps: &[f64], short: &[f64]) -> Asking<Newton> {
    let count = steps.len();
    let pulls = normalised(&each(count, |i| short[i] * probes.point.gradient[i]));
    let pulled = (0..count).filter(|&i| pulls[i].abs() > 0.1).map(|i| steps[i]);
    let widest = WIDEST * pulled.fold(f64::INFINITY, f64::min);
    let [units, short] = [steps, short].map(|steps| each(count, |i| steps[i].min(widest)));
    let mut newton = vec![0.0; count];
    probes.newton_steps(&short, None, |step| {
        newton = each(count, |i| short[i] * step[i]);
        Ok(false)
    })?;
    Ok(Newton { newton, falling: None, units, is_explained: false })
}

/// A variable that has no room for its step goes the other way.
fn probe(terrain: &Terrain, point: &Point, step: Vector) -> Asking<Option<Point>> {
    let ahead = terrain.controls.moved(&point.z, 1.0, &step);
    let fits = |i: usize| ahead[i] == point.z[i] + step[i];
    terrain.step(point, 1.0, &each(step.len(), |i| if fits(i) { step[i] } else { -step[i] }))
}

/// A step for each variable, all with about the same effect on the cost, unless those are like the
/// steps that the other probes take. This is Ruiz's equilibration, from products with random signs.
fn unlike_steps(probes: &Probes, sizes: &[f64]) -> Asking<Option<Vector>> {
    let Probes { terrain, point, .. } = *probes;
    let (controls, count) = (terrain.controls, sizes.len());
    let rescaled = |steps: &[f64]| match most(&each(count, |i| sizes[i] / steps[i])) {
        0.0 => PROBE / most(steps),
        largest => PROBE * largest,
    };
    let usual = controls.sizes(&point.z).into_iter().map(|x| if x > 0.0 { x } else { 1.0 });
    let mut steps = times(PROBE, &controls.widest(controls.even_step(&Vec::from_iter(usual))));
    let kinds =
        controls.each.iter().map(|c| if c.smoother.is_identity() { c.start.len() } else { 1 });
    let (kinds, mut found) = (kinds.sum::<usize>(), None);
    for round in 0..ROUNDS * usize::from(count > 1) {
        let step = each(count, |i| {
            let noise = 4.0 * uneven(round * count + i) - 3.0;
            steps[i] * (noise + noise.signum()) / 2.0
        });
        let beyond = probe(terrain, point, step)?;
        let has_failed = beyond.is_none();
        let beyond = beyond.unwrap_or_else(|| point.clone());
        let felt = each(count, |i| steps[i] * (beyond.gradient[i] - point.gradient[i]).abs());
        // A gradient that has not changed at all may have lost that much in rounding.
        let lost = |i: usize| steps[i] * f64::EPSILON * point.gradient[i].abs();
        let effects = normalised(&controls.widest(each(count, |i| felt[i].max(lost(i)))));
        let faintest = effects.iter().filter(|&&x| x > 0.0).fold(1.0, |least, x| x.min(least));
        let are_alike = !has_failed && faintest * ALIKE * kinds as f64 >= 1.0;
        let smallest = sizes.iter().copied().filter(|&size| size > 0.0).reduce(f64::min);
        if let Some(smallest) = smallest.filter(|_| round == 0 && !are_alike) {
            // The usual step may be far too long for a small value, so it begins with each one's own.
            steps = each(count, |i| PROBE * sizes[i].max(smallest));
            found = Some(steps.clone());
            continue;
        } else if are_alike || has_failed {
            break;
        }
        let is_felt = |i: usize| effects[i] > 0.0;
        let next =
            each(count, |i| if is_felt(i) { steps[i] / effects[i].sqrt() } else { f64::NAN });
        let factor = rescaled(&next);
        let next = each(count, |i| if is_felt(i) { factor * next[i] } else { steps[i] });
        if !is_finite(&next) {
            break;
        }
        (steps, found) = (next.clone(), Some(next));
    }
    Ok(found)
}
