//! The cost at any point, as one stage of a search sees it.
//!
//! A stage is ordinary code that visits one point after another. A visit that has no answer yet
//! unwinds it with a [`Question`], and it runs again from its top once the answer is there. So a
//! search's state is only its stage and a list of answers, however deep its probes are nested.

use crate::Controls;
use crate::contact::{Contact, ROUGH};
use crate::vector::{Vector, each, is_finite, most, norm, only, sum, times};
use serde::{Deserialize, Serialize};
use std::cell::Cell;
use std::ops::Deref;
use std::sync::Arc;

/// As a part of the cost: a smaller fall may be rounding.
pub const ROUNDING: f64 = 1e-12;
/// A probe takes a smoothed value past its bound by at most this part of its input's size or scale.
const LEEWAY: f64 = 0.1;

/// Whether a gradient must agree with that of other ranks, if its model is not proved.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Comparison {
    None,
    /// Within these tolerances, where the model's own are less.
    Within {
        misfit: f64,
        gradient: f64,
    },
}

impl Comparison {
    pub const USUAL: Self = Self::Within { misfit: 0.0, gradient: 0.0 };
}

/// Why the model failed at a point. The words are passed on, and never read.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, thiserror::Error)]
#[error("{0}")]
pub struct Failure(pub String);

#[derive(Serialize, Deserialize)]
pub struct Question {
    pub z: Vector,
    pub comparison: Comparison,
}

pub type Asking<T> = Result<T, Question>;
pub type Answer = Result<Arc<Sounding>, Failure>;

/// What is known of the cost at one point.
#[derive(Serialize, Deserialize)]
pub struct Sounding {
    /// How many answers the search had before this one.
    pub number: usize,
    pub misfit: f64,
    pub prior: f64,
    /// What the Lagrangian adds to the cost, since the iterate from which it was visited.
    work: f64,
    pub(crate) contact: Option<Contact>,
    /// Of the Lagrangian, for `z`. That is the cost, unless smoothed values press on their bounds.
    pub gradient: Vector,
    /// Its norm, without the variables that it presses against a bound.
    pub steepness: f64,
    /// For each input, the norm of the misfit's gradient for its values.
    pub slopes: Vector,
    /// The same, less what their bounds bear, if they are smoothed.
    pub(crate) unborne: Vector,
}

impl Sounding {
    pub(crate) fn new(
        controls: &Controls,
        (z, from): (&[f64], Option<&Point>),
        (misfit, slopes): (f64, &[f64]),
        number: usize,
    ) -> Self {
        let (count, mut pulls, mut work) = (z.len(), controls.times_scale(slopes), 0.0);
        let before = from.and_then(|from| from.contact.as_ref());
        let contact = controls.may_touch().then(|| Contact {
            forces: before.map_or_else(|| vec![0.0; count].into(), |x| x.forces.clone()),
            slopes: pulls.clone().into(),
        });
        if let Some((from, Contact { forces, slopes })) = from.zip(before) {
            let (here, there) = (controls.room(z), controls.room(&from.z));
            let moved = controls.change(&each(count, |i| z[i] - from.z[i]));
            let past = each(count, |i| here.excess(i) - there.excess(i));
            let deeper = only(&past, |i| here.excess(i).abs() > there.excess(i).abs());
            // The model is never run past a bound. There its misfit is taken to keep its slope, and to
            // curve gently upwards, so that the Lagrangian has a least without a prior too.
            let inputs = controls.split(forces).zip(controls.sizes(&from.z));
            let springs = inputs.map(|((_, forces), size)| most(forces) / size.max(1.0));
            let springs = controls.spread(&Vec::from_iter(springs));
            work = sum(count, |i| {
                forces[i] * moved[i]
                    + 0.5 * (pulls[i] + slopes[i] + springs[i] * deeper[i]) * past[i]
            });
            pulls = each(count, |i| pulls[i] + forces[i] + springs[i] * deeper[i]);
        }
        let slopes = controls.split(slopes).map(|(_, slopes)| norm(slopes)).collect();
        Self { work, ..Self::pulled(controls, z, &pulls, contact, (number, misfit, slopes)) }
    }

    fn pulled(
        controls: &Controls,
        z: &[f64],
        pulls: &[f64],
        contact: Option<Contact>,
        (number, misfit, slopes): (usize, f64, Vector),
    ) -> Self {
        let (prior, gradient) = controls.cost(z, pulls);
        let steepness = norm(&only(&gradient, |i| !controls.blocks(i, z[i], gradient[i])));
        let unborne = controls.split(pulls).map(|(_, pulls)| norm(pulls)).collect();
        Self { number, misfit, prior, work: 0.0, contact, gradient, steepness, slopes, unborne }
    }
}

#[derive(Clone, Serialize, Deserialize)]
pub struct Point {
    pub z: Arc<Vector>,
    sounding: Arc<Sounding>,
}

impl Deref for Point {
    type Target = Sounding;

    fn deref(&self) -> &Sounding {
        &self.sounding
    }
}

impl Point {
    pub fn cost(&self) -> f64 {
        self.misfit + self.prior
    }

    /// The Lagrangian, whose gradient it has.
    pub(crate) fn height(&self) -> f64 {
        self.cost() + self.work
    }

    pub(crate) fn is_down_from(&self, other: &Self) -> bool {
        self.height() < other.height() - ROUNDING * other.cost().abs()
    }

    /// Whether it is better, and not only by leaving a bound or by passing one.
    pub(crate) fn is_below(&self, other: &Self) -> bool {
        self.is_down_from(other) && self.cost() < other.cost() - ROUNDING * other.cost().abs()
    }

    /// As an iterate from which others are visited, with its own forces or with new ones.
    pub(crate) fn as_iterate(&self, controls: &Controls, forces: Option<Vector>) -> Self {
        let Some(Contact { forces: own, slopes }) = self.contact.clone() else {
            return self.clone();
        };
        let forces = forces.map_or(own, Arc::new);
        let pulls = each(slopes.len(), |i| slopes[i] + forces[i]);
        let found = (self.number, self.misfit, self.slopes.clone());
        let sounding =
            Sounding::pulled(controls, &self.z, &pulls, Some(Contact { forces, slopes }), found);
        Self { z: self.z.clone(), sounding: sounding.into() }
    }

    /// How much the cost would change from `start` to `end`, if it kept its gradient here.
    pub(crate) fn slope(&self, start: &[f64], end: &[f64]) -> f64 {
        let gradient = &self.gradient;
        sum(start.len(), |i| gradient[i] * (end[i] - start[i]))
    }
}

pub struct Terrain<'a> {
    pub controls: &'a Controls,
    answers: &'a [Answer],
    visits: Cell<usize>,
}

impl<'a> Terrain<'a> {
    pub fn new(controls: &'a Controls, answers: &'a [Answer]) -> Self {
        Self { controls, answers, visits: Cell::new(0) }
    }

    pub fn visit(&self, z: Vector, comparison: Comparison) -> Asking<Result<Point, Failure>> {
        match self.answers.get(self.visits.replace(self.visits.get() + 1)) {
            Some(answer) => Ok(answer.clone().map(|sounding| Point { z: z.into(), sounding })),
            None => Err(Question { z, comparison }),
        }
    }

    /// Nothing, if the step is lost in rounding or the model fails.
    pub fn step(&self, from: &Point, length: f64, way: &[f64]) -> Asking<Option<Point>> {
        let z = self.controls.moved(&from.z, length.min(self.leeway(from, way)), way);
        if z == *from.z || !is_finite(&z) {
            return Ok(None);
        }
        Ok(self.visit(z, Comparison::None)?.ok())
    }

    /// The longest probe along a way that stays near the bounds of smoothed values.
    pub fn leeway(&self, from: &Point, way: &[f64]) -> f64 {
        let controls = self.controls;
        from.contact.as_ref().map_or(f64::INFINITY, |_| {
            let slack = controls.sizes(&from.z).into_iter().map(|size| LEEWAY * size.max(1.0));
            let slack = controls.spread(&Vec::from_iter(slack));
            controls.room(&from.z).length(&controls.change(way), &slack)
        })
    }

    /// The longest step along a way that stays within those bounds, but for values that slide on them.
    pub fn clearance(&self, from: &Point, way: &[f64]) -> f64 {
        let controls = self.controls;
        from.contact.as_ref().map_or(f64::INFINITY, |_| {
            let change = controls.by_input(&controls.change(way), |_, change| {
                let sliding = ROUGH * most(change);
                only(change, |i| change[i].abs() > sliding)
            });
            controls.room(&from.z).length(&change, &vec![0.0; way.len()])
        })
    }

    /// The variables that the gradient does not press against a bound.
    pub fn free(&self, point: &Point) -> Vec<bool> {
        each(point.z.len(), |i| !self.controls.blocks(i, point.z[i], point.gradient[i]))
    }

    /// The steepest way down, with a norm of one.
    pub fn downhill(&self, point: &Point) -> Vector {
        let free = self.free(point);
        each(free.len(), |i| if free[i] { -point.gradient[i] / point.steepness } else { 0.0 })
    }

    /// The step downhill that moves the furthest cell by its scale.
    pub fn stride(&self, point: &Point) -> Vector {
        let downhill = self.downhill(point);
        times(1.0 / most(&self.controls.reaches(&downhill)), &downhill)
    }
}
