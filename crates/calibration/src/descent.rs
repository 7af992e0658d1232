//! The stages of a search: quasi-Newton steps, probes where those stall or claim to have arrived,
//! and the comparison of each iterate.

use crate::confirmation::confirm;
use crate::curvature::Curvature;
use crate::levels::{self, Finding};
use crate::probes::Probes;
use crate::survey::{FEW, Survey, survey};
use crate::terrain::{Answer, Asking, Terrain};
use crate::vector::{Vector, dot, each, is_finite, is_zero, most, norm, only, times};
use crate::{Comparison, End, Failure, Limits, Point, line};
use serde::{Deserialize, Serialize};

/// Once the gradient has fallen to this part of what it was, the steps before tell nothing of it.
const STALE: f64 = 1e-12;

#[derive(Clone, Serialize, Deserialize)]
pub enum Stage {
    /// From an opening, the first iteration goes to where the variables are zero.
    Entering,
    /// Whether a new iterate is the end.
    Judging {
        has_stalled: bool,
    },
    Aiming,
    Stepping(Vector),
    /// The steps have stopped helping, so it tries other lengths straight downhill.
    Stalled,
    /// Those do not help either.
    Stuck,
    /// Whether each variable's own units show a way down. If not, one of these stages is next.
    Surveying {
        if_least: Box<Stage>,
        if_not: Box<Stage>,
        seems_least: bool,
    },
    /// Whether a new iterate has the answer of one rank, and what comes if it has.
    Confirming(Box<Self>),
    Ended(Result<End, Failure>),
}

impl Stage {
    fn is_end(&self) -> bool {
        matches!(self, Self::Ended(_))
    }

    fn surveying(if_least: Self, if_not: Self, seems_least: bool) -> Self {
        Self::Surveying { if_least: if_least.into(), if_not: if_not.into(), seems_least }
    }
}

#[derive(Serialize, Deserialize)]
pub struct Descent {
    pub stage: Stage,
    pub best: Point,
    iterations: usize,
    /// Of the variables, for the curvature and the steepness. They are one until a survey finds better.
    units: Vector,
    curvature: Curvature,
    /// The steepness at the start, and where the curvature was last forgotten.
    pub first: f64,
    at_restart: f64,
    /// The steepness at which it next asks whether it has converged.
    enough: f64,
    /// Whether it has yet asked that in vain.
    was_misled: bool,
    /// Why the model failed, if it has on the way to the latest iterate or since.
    failure: Option<Failure>,
    /// How far any variable may move in one step. A failure of the model cuts it, and it then doubles.
    reach: f64,
    /// How far any moved to the latest iterate.
    last_move: f64,
}

impl Descent {
    pub fn new(best: Point, limits: Limits) -> Self {
        Self {
            stage: Stage::Judging { has_stalled: false },
            iterations: 0,
            units: vec![1.0; best.z.len()],
            curvature: Curvature::default(),
            first: best.steepness,
            at_restart: best.steepness,
            enough: limits.tolerance * best.steepness,
            was_misled: false,
            failure: None,
            reach: f64::INFINITY,
            last_move: 0.0,
            best,
        }
    }

    /// Gives the next stage. A stage changes nothing before its last visit, since it runs again
    /// after each.
    pub fn run_stage(
        &mut self,
        terrain: &Terrain,
        limits: Limits,
        answers: &[Answer],
    ) -> Asking<Stage> {
        let best = self.best.clone();
        let probes = Probes::new(terrain, &best, limits.tolerance);
        Ok(match &self.stage {
            Stage::Entering => match terrain.visit(best.z.to_vec(), Comparison::None)? {
                Ok(origin) => {
                    *self = Self { iterations: 1, ..Self::new(origin, limits) };
                    Stage::Confirming(self.stage.clone().into())
                }
                Err(failure) => Stage::Ended(Err(failure)),
            },
            &Stage::Judging { has_stalled } => {
                let onward = if has_stalled && probes.is_on_its_bounds() {
                    Stage::Stalled
                } else {
                    Stage::Aiming
                };
                self.judge(&probes, limits, onward)?
            }
            Stage::Aiming => Stage::Stepping(self.aim(terrain)),
            Stage::Stepping(way) => {
                let found = line::search(terrain, &best, way, self.reach)?;
                let failure = answers.iter().rev().find_map(|answer| answer.clone().err());
                let Some(lower) = found else {
                    self.failure = failure.or(self.failure.take());
                    return Ok(Stage::Stalled);
                };
                let next = self.step_to(terrain, lower);
                self.reach = if failure.is_some() { self.last_move } else { 2.0 * self.reach };
                self.failure = failure;
                next
            }
            Stage::Stalled => probes.step_down()?.map_or(Stage::Stuck, |lower| {
                self.forget(terrain, &best);
                self.step_to(terrain, lower)
            }),
            Stage::Stuck => match levels::explore(&probes)? {
                Finding::Lower(lower) => self.leave_a_level(terrain, lower, limits),
                finding => {
                    let is_tried = matches!(finding, Finding::Nothing);
                    let least = if is_tried {
                        self.unless_run_away(terrain, End::CostSettled)
                    } else {
                        End::Untried
                    };
                    let stuck = self.failure.clone().map_or(End::Kink, End::FailsNearby);
                    Stage::surveying(
                        Stage::Ended(Ok(least)),
                        Stage::Ended(Ok(stuck)),
                        probes.is_least()?,
                    )
                }
            },
            Stage::Surveying { if_least, if_not, seems_least } => {
                match survey(&probes, if_least.is_end())? {
                    Survey::Least => (**if_least).clone(),
                    Survey::Fair if *seems_least => (**if_least).clone(),
                    Survey::Fair | Survey::Rough => (**if_not).clone(),
                    Survey::Lower(..) if self.iterations == limits.iterations => {
                        Stage::Ended(Ok(End::Iterations))
                    }
                    Survey::Lower(lower, units) => {
                        (self.units, self.reach) = (units, f64::INFINITY);
                        self.first = self.steepness(terrain, &best);
                        self.leave_a_level(terrain, lower, limits)
                    }
                }
            }
            Stage::Confirming(next) if limits.is_compared => match confirm(terrain, &best.z)? {
                Ok(same) => {
                    self.best = same;
                    (**next).clone()
                }
                Err(difference) => Stage::Ended(Err(difference)),
            },
            Stage::Confirming(next) => (**next).clone(),
            ended @ Stage::Ended(_) => ended.clone(),
        })
    }

    fn judge(&mut self, probes: &Probes, limits: Limits, onward: Stage) -> Asking<Stage> {
        let (terrain, is_last) = (probes.terrain, self.iterations == limits.iterations);
        let onward = if is_last { Stage::Ended(Ok(End::Iterations)) } else { onward };
        let steepness = self.steepness(terrain, &self.best);
        if !steepness.is_finite() {
            return Ok(Stage::Ended(Ok(End::TooSteep)));
        } else if steepness > self.enough || !probes.is_on_its_bounds() {
            return Ok(onward);
        }
        // A small part of a very steep first gradient is steep too.
        let next = match probes.is_least()?.then(|| levels::explore(probes)).transpose()? {
            Some(Finding::Nothing) => {
                let end = self.unless_run_away(terrain, End::GradientFell);
                Stage::surveying(Stage::Ended(Ok(end)), onward, true)
            }
            Some(Finding::Untried) => Stage::Ended(Ok(End::Untried)),
            _ if is_last => onward,
            Some(Finding::Lower(lower)) => return Ok(self.leave_a_level(terrain, lower, limits)),
            // A few variables are worth a survey as soon as the gradient has misled.
            None if self.best.z.len() <= FEW && !self.was_misled => {
                Stage::surveying(onward.clone(), onward, false)
            }
            None => onward,
        };
        (self.enough, self.was_misled) = (steepness / 10.0, true);
        Ok(next)
    }

    /// Absurd values may only fit the readings' noise, or lie on a plateau where just their ratio is felt.
    fn unless_run_away(&self, terrain: &Terrain, end: End) -> End {
        if terrain.controls.is_absurd(&self.best.z) { End::RanAway } else { end }
    }

    /// The step to where the cost seems least. It also finds the forces for that step.
    fn aim(&mut self, terrain: &Terrain) -> Vector {
        let (best, controls) = (self.best.clone(), terrain.controls);
        let units = self.free_units(terrain, &best);
        let scaled = |vector: &[f64]| each(units.len(), |i| units[i] * vector[i]);
        let all_units = self.units.clone();
        let newton = |inverse: &dyn Fn(&[f64]) -> Vector| {
            let inverse = |gradient: &[f64]| scaled(&inverse(&scaled(gradient)));
            let forces = best.contact.as_ref().map(|contact| {
                let guess = (&contact.forces[..], &best.gradient[..]);
                controls.room(&best.z).forces(controls, &all_units, guess, inverse)
            });
            let from = best.as_iterate(controls, forces);
            (times(-1.0, &inverse(&from.gradient)), from)
        };
        let known = self.curvature.inverse(terrain.free(&best)).map(|inverse| newton(&inverse));
        let known = known.filter(|(step, from)| is_finite(step) && dot(step, &from.gradient) < 0.0);
        let step;
        (step, self.best) = known.unwrap_or_else(|| {
            self.forget(terrain, &best);
            let steepness = if self.at_restart > 0.0 { self.at_restart } else { 1.0 };
            let downhill = |pull: &[f64]| each(pull.len(), |i| pull[i] / steepness);
            let way = scaled(&downhill(&scaled(&best.gradient)));
            // The first step moves the furthest cell by its scale, and others are as long as the last.
            let length = match self.last_move {
                _ if is_zero(&way) => 1.0,
                0.0 => 1.0 / most(&controls.reaches(&way)),
                last => last / most(&way),
            };
            newton(&|pull| times(length, &downhill(pull)))
        });
        step
    }

    /// With zeros for the variables that the gradient presses against a bound.
    pub fn free_units(&self, terrain: &Terrain, at: &Point) -> Vector {
        let free = terrain.free(at);
        only(&self.units, |i| free[i])
    }

    fn steepness(&self, terrain: &Terrain, at: &Point) -> f64 {
        let free = terrain.free(at);
        norm(&only(&each(free.len(), |i| self.units[i] * at.gradient[i]), |i| free[i]))
    }

    pub fn remember(&mut self, step: &[f64], change: &[f64], rounding: f64) {
        let (units, count) = (&self.units, step.len());
        let step = each(count, |i| step[i] / units[i]);
        self.curvature.remember(step, each(count, |i| change[i] * units[i]), rounding);
    }

    fn step_to(&mut self, terrain: &Terrain, lower: Point) -> Stage {
        let (best, count) = (&self.best, lower.z.len());
        let is_stale = self.steepness(terrain, &lower) < STALE * self.at_restart;
        let has_stalled = !lower.is_down_from(best) || is_stale;
        let step = each(count, |i| lower.z[i] - best.z[i]);
        let change = each(count, |i| lower.gradient[i] - best.gradient[i]);
        self.remember(&step, &change, f64::EPSILON * dot(&best.gradient, &step).abs());
        self.arrive(terrain, lower, has_stalled)
    }

    /// The start may have had no gradient to measure the tolerance by.
    fn leave_a_level(&mut self, terrain: &Terrain, lower: Point, limits: Limits) -> Stage {
        self.forget(terrain, &lower);
        self.enough = limits.tolerance * self.first.max(self.at_restart);
        self.arrive(terrain, lower, false)
    }

    fn arrive(&mut self, terrain: &Terrain, at: Point, has_stalled: bool) -> Stage {
        self.last_move = most(&each(at.z.len(), |i| at.z[i] - self.best.z[i]));
        (self.best, self.iterations) = (at.as_iterate(terrain.controls, None), self.iterations + 1);
        Stage::Confirming(Stage::Judging { has_stalled }.into())
    }

    fn forget(&mut self, terrain: &Terrain, at: &Point) {
        (self.curvature, self.at_restart) = (Curvature::default(), self.steepness(terrain, at));
    }
}
