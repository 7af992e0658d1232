//! The bounds of smoothed values. Each such value depends on many variables, so its bound is a linear
//! constraint on them, which the search meets by sequential quadratic programming.
//!
//! A step is the least of the cost's quadratic model within the bounds. It is found through Lagrange's
//! multipliers, which are the forces with which the values press on their bounds. However rough those
//! are, it is a quasi-Newton step for their Lagrangian, so the line search follows that. What a value
//! then passes its bound by is cut off before the model sees it, and the next step takes it back.

use crate::Controls;
use crate::vector::{Vector, each, is_finite, most, quick_dot, sum, update};
use serde::{Deserialize, Serialize};
use std::mem::{replace, swap};
use std::sync::Arc;

/// The forces are good enough once they miss the bounds by this part of their step.
pub const ROUGH: f64 = 1e-2;
/// Until then they get about so many turns times cells, within these limits on the turns.
const WORK: usize = 1 << 23;
const FEWEST_TURNS: usize = 10;
const MOST_TURNS: usize = 2000;
/// Poor forces cost gradients. So a large field gets up to so many turns, while each `FEWEST_TURNS` of
/// them gain this part of what the step promises. See journal/quick-rounds.md.
const NEEDED_TURNS: usize = 60;
const WORTHWHILE: f64 = 0.1;

/// What a point must keep for its Lagrangian, for each value in units of its scale.
#[derive(Clone, Serialize, Deserialize)]
pub struct Contact {
    /// Positive on an upper bound, and negative on a lower one.
    pub forces: Arc<Vector>,
    /// The misfit's gradient.
    pub slopes: Arc<Vector>,
}

/// How far each smoothed value may change either way, in units of its scale.
pub struct Room {
    pub down: Vector,
    pub up: Vector,
}

impl Room {
    /// How far a value is past its bound.
    pub fn excess(&self, cell: usize) -> f64 {
        self.miss(cell, 0.0, 0.0)
    }

    /// How far a change leaves a value past its bounds, or off the one that it is said to press on.
    pub fn miss(&self, cell: usize, force: f64, change: f64) -> f64 {
        let (down, up) = (self.down[cell], self.up[cell]);
        match force {
            0.0 => change - change.max(down).min(up),
            ..0.0 => change - down,
            _ => change - up,
        }
    }

    /// The longest multiple of a change that takes no value more than `slack` further past a bound.
    pub fn length(&self, change: &[f64], slack: &[f64]) -> f64 {
        let of_cell = |i: usize| {
            let ahead = if change[i] > 0.0 { self.up[i] } else { -self.down[i] };
            (ahead.max(0.0) + slack[i]) / change[i].abs()
        };
        (0..change.len()).map(of_cell).fold(f64::INFINITY, f64::min)
    }

    /// The forces, from a guess at them. `gradient` is the Lagrangian's with that guess, and `inverse`
    /// multiplies by the inverse Hessian.
    ///
    /// This is Beck and Teboulle's FISTA on the dual problem, with O'Donoghue and Candès's restarts.
    pub fn forces(
        &self,
        controls: &Controls,
        units: &[f64],
        (guess, gradient): (&[f64], &[f64]),
        inverse: impl Fn(&[f64]) -> Vector,
    ) -> Vector {
        let count = guess.len();
        let (promise, unforced) = {
            let step = inverse(gradient);
            (quick_dot(gradient, &step) / 2.0, controls.change(&step))
        };
        // What the turns make greatest, but for a constant.
        let dual = |(forces, change): &(Vector, Vector)| {
            sum(count, |i| {
                let bound = if forces[i] > 0.0 { self.up[i] } else { self.down[i] };
                let borne = if forces[i] == 0.0 { 0.0 } else { forces[i] * bound };
                (forces[i] - guess[i]) * (change[i] - unforced[i]) / 2.0 - borne
            })
        };
        let mut now = (guess.to_vec(), each(count, |i| -unforced[i]));
        let (mut before, mut run) = (now.clone(), 0.0);
        // A force for each unit of a miss. It starts high, and is cut to what the problem bears.
        let mut rate = most(&each(count, |i| gradient[i] * units[i]))
            / most(&each(count, |i| unforced[i] / units[i]));
        if !rate.is_normal() {
            rate = 1.0;
        }
        // These are large, and are kept from turn to turn.
        let [mut next, mut added, mut assumed, mut spare] = [(); 4].map(|()| vec![0.0; count]);
        let (cheap, mut reached) = ((WORK / count).min(MOST_TURNS), f64::NEG_INFINITY);
        for turn in 0..cheap.max(NEEDED_TURNS) {
            if cheap < NEEDED_TURNS && turn.is_multiple_of(FEWEST_TURNS) {
                let earlier = replace(&mut reached, dual(&now));
                if turn >= cheap && reached - earlier < WORTHWHILE * promise {
                    break;
                }
            }
            update(&mut spare, |i, _| self.miss(i, now.0[i], now.1[i]));
            let mut inputs = std::iter::zip(controls.greatest(&spare), controls.greatest(&now.1));
            if inputs.all(|(miss, change)| miss <= ROUGH * change) {
                break;
            }
            let momentum = run / (run + 3.0);
            let ahead = |now: f64, before: f64| now + momentum * (now - before);
            let force = |i: usize| ahead(now.0[i], before.0[i]);
            update(&mut next, |i, _| {
                let rate = rate / units[i] / units[i];
                rate * self.miss(i, 0.0, ahead(now.1[i], before.1[i]) + force(i) / rate)
            });
            update(&mut added, |i, _| next[i] - force(i));
            let yielded = controls.change(&inverse(&controls.pull_back(&added)));
            update(&mut assumed, |i, _| added[i] / rate * units[i] * units[i]);
            let overshoot = quick_dot(&added, &yielded) / quick_dot(&added, &assumed);
            if !is_finite(&yielded) {
                break;
            } else if overshoot > 1.0 {
                rate /= 1.5 * overshoot;
                continue;
            }
            update(&mut spare, |i, _| next[i] - now.0[i]);
            let has_turned = quick_dot(&assumed, &spare) < 0.0;
            (run, rate) = (if has_turned { 0.0 } else { run + 1.0 }, 1.05 * rate);
            update(&mut before.1, |i, before| ahead(now.1[i], before) - yielded[i]);
            swap(&mut before.0, &mut next);
            swap(&mut before, &mut now);
        }
        now.0
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Control, Settings};
    use std::cell::Cell;

    #[test]
    fn a_large_field_gets_more_turns_while_its_forces_hold_it_back() {
        let count = WORK / FEWEST_TURNS;
        let settings = Settings {
            shape: vec![count],
            free: vec![true; count],
            wet: vec![true; count],
            start: vec![0.0; count],
            upper: Some(vec![1.0; count]),
            scale: Some(vec![1.0; count]),
            smoothing: vec![4.0],
            ..Settings::default()
        };
        let controls = Controls::new(vec![Control::new(settings).unwrap()]);
        let (zeros, units) = (vec![0.0; count], vec![1.0; count]);
        // A few values are past their bound, and a pull on the others promises a gain.
        let room = controls.room(&each(count, |i| f64::from(i < 100)));
        let turns = |pull: f64| {
            let (gradient, calls) = (each(count, |i| pull * f64::from(i > 1000)), Cell::new(0));
            room.forces(&controls, &units, (&zeros, &gradient), |x| {
                calls.set(calls.get() + 1);
                x.to_vec()
            });
            calls.get() - 1
        };
        assert!(turns(1e-6) > 2 * FEWEST_TURNS);
        assert_eq!(turns(0.1), FEWEST_TURNS);
    }
}
