//! The search along one step, bent wherever it meets a bound. Each trial is a gradient, so it takes
//! the first that meets Wolfe's weak conditions.

use crate::terrain::{Asking, Comparison, Point, Terrain};
use crate::vector::{Vector, is_finite, most};

const TRIALS: usize = 10;
/// The cost must fall by this part of what its slope promised.
const FALL: f64 = 1e-4;
/// While the slope keeps this part of its steepness, longer steps are tried.
const STILL_STEEP: f64 = 0.9;
/// How much longer those are, and how much shorter one is after the model has failed.
const FACTOR: f64 = 4.0;

/// Gives a lower point, if it finds one. It moves no variable further than `reach`.
pub fn search(terrain: &Terrain, start: &Point, way: &[f64], reach: f64) -> Asking<Option<Point>> {
    let mut too_long = (reach / most(way)).min(terrain.clearance(start, way).max(1.0));
    let (mut length, mut best) = (too_long.min(1.0), None::<Point>);
    let mut last = Vector::new();
    for _ in 0..TRIALS {
        let (z, promise) = loop {
            let z = terrain.controls.moved(&start.z, length, way);
            let promise = start.slope(&start.z, &z);
            if promise < 0.0 && z != last && is_finite(&z) {
                break (z, promise);
            } else if best.is_some() || z == *start.z || !is_finite(&z) {
                return Ok(best);
            }
            // The bounds have bent it uphill, or to where it has just been.
            length /= 2.0;
        };
        last.clone_from(&z);
        let enough = best.as_ref().map_or(start.height() + FALL * promise, Point::height);
        match terrain.visit(z, Comparison::None)? {
            Ok(end) if end.height() <= enough => {
                length *= FACTOR;
                if end.slope(&start.z, &end.z) >= STILL_STEEP * promise || length >= too_long {
                    return Ok(Some(end));
                }
                best = Some(end);
            }
            _ if best.is_some() => break,
            end => {
                too_long = length;
                length *=
                    end.ok().and_then(|end| dip(start, &end, promise)).unwrap_or(1.0 / FACTOR);
            }
        }
    }
    Ok(best)
}

/// Where the cost seems least, as a part of a step that was too long. As in Moré and Thuente's
/// search, that is a cubic's least, or halfway from there to a parabola's if that is nearer.
fn dip(start: &Point, end: &Point, promise: f64) -> Option<f64> {
    let rise = (start.height() - end.height()) / promise;
    let slope = -end.slope(&start.z, &end.z) / promise;
    let bend = slope - 1.0 - 3.0 * rise;
    let root = (bend * bend + slope).max(0.0).sqrt();
    let cubic = 1.0 - (slope + root - bend) / (slope + 1.0 + 2.0 * root);
    let parabola = 0.5 / (rise + 1.0);
    cubic.is_finite().then(|| cubic.min(cubic.midpoint(parabola)).clamp(1e-3, 0.66))
}
