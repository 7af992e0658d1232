//! Compares each iterate with a run on other ranks. The trials between them only choose the length
//! of a step, so they are spared that.
//!
//! A fit makes the misfit and the gradient vanish, and leaves the model's rounding as it was, so a
//! right model may differ there. It must then agree a short step to either side, and the iterate
//! may differ by no more than the gentler side was allowed to.

use crate::terrain::{Asking, Comparison, Failure, Point, Terrain};
use crate::vector::{each, uneven};

/// The tolerance of a comparison, unless the model states another.
const TOLERANCE: f64 = 1e-8;
/// The steps that are tried, as parts of each input's size.
const STEPS: [f64; 4] = [1e-2, 1e-3, 1e-4, 1e-5];
/// An input that has come to zero is as large as this part of its scale.
const LEAST_SIZE: f64 = 0.1;

pub fn confirm(terrain: &Terrain, z: &[f64]) -> Asking<Result<Point, Failure>> {
    let difference = match terrain.visit(z.to_vec(), Comparison::USUAL)? {
        Ok(same) => return Ok(Ok(same)),
        Err(difference) => difference,
    };
    let Ok(end) = &terrain.visit(z.to_vec(), Comparison::None)? else { return Ok(Err(difference)) };
    let mut allowed = None::<[f64; 2]>;
    for sign in [1.0, -1.0] {
        let Some(side) = beside(terrain, end, sign)? else { continue };
        if terrain.visit(side.z.to_vec(), Comparison::USUAL)?.is_err() {
            return Ok(Err(difference));
        }
        // A misfit falls as the square of its residuals.
        let misfit = tolerance(side.misfit.abs().sqrt(), end.misfit.abs().sqrt());
        let slopes = side.slopes.iter().zip(&end.slopes);
        let gradient = slopes.map(|(&side, &end)| tolerance(side, end)).fold(0.0, f64::max);
        allowed =
            Some(allowed.map_or([misfit, gradient], |[a, b]| [misfit.min(a), gradient.min(b)]));
    }
    let Some([misfit, gradient]) = allowed else { return Ok(Err(difference)) };
    Ok(terrain.visit(end.z.to_vec(), Comparison::Within { misfit, gradient })?.or(Err(difference)))
}

/// A point that is so near that the cost climbs to it as a parabola does. A mistake of some part
/// of its gradient then moves the least by only that part of the step.
fn beside(terrain: &Terrain, end: &Point, sign: f64) -> Asking<Option<Point>> {
    let sizes = terrain.controls.sizes(&end.z);
    let even = terrain.controls.even_step(&each(sizes.len(), |k| sizes[k].max(LEAST_SIZE)));
    let way = each(even.len(), |i| sign * uneven(i) * even[i]);
    for length in STEPS {
        if let Some(near) = terrain.step(end, length, &way)? {
            let [first, last] = [end, &near].map(|point| point.slope(&end.z, &near.z));
            if (last - first).abs() < 3.0 * (near.height() - end.height() - first).abs() {
                return Ok(Some(near));
            }
        }
    }
    Ok(None)
}

/// What the size at the `side` allows, as a part of that at the `end`, rounded up to a power of ten.
fn tolerance(side: f64, end: f64) -> f64 {
    let powers = [TOLERANCE, 1e-7, 1e-6, 1e-5, 1e-4, 1e-3, 1e-2, 1e-1];
    powers.into_iter().find(|power| end == 0.0 || TOLERANCE * side <= power * end).unwrap_or(1.0)
}
