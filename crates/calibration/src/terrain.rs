//! The cost at any point, as one stage of a search sees it.
//!
//! A stage is ordinary code that visits one point after another. A visit that has no answer yet
//! unwinds it with a [`Question`], and it runs again from its top once the answer is there. So a
//! search's state is only its stage and a list of answers, however deep its probes are nested.

use crate::Controls;
use crate::vector::{Vector, each, is_finite, most, norm, only, sum, times};
use serde::{Deserialize, Serialize};
use std::cell::Cell;
use std::ops::Deref;
use std::sync::Arc;

/// As a part of the cost: a smaller fall may be rounding.
pub const ROUNDING: f64 = 1e-12;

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
    /// Of the cost, for `z`.
    pub gradient: Vector,
    /// Its norm, without the variables that it presses against a bound.
    pub steepness: f64,
    /// For each input, the norm of the misfit's gradient for its values.
    pub slopes: Vector,
}

impl Sounding {
    pub(crate) fn new(
        controls: &Controls,
        (z, follows): (&[f64], &[bool]),
        (misfit, slopes): (f64, &[f64]),
        number: usize,
    ) -> Self {
        let (prior, gradient) = controls.cost(z, slopes, follows);
        let steepness = norm(&only(&gradient, |i| !controls.blocks(i, z[i], gradient[i])));
        let slopes = controls.split(slopes).map(|(_, slopes)| norm(slopes)).collect();
        Self { number, misfit, prior, gradient, steepness, slopes }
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

    pub(crate) fn is_below(&self, other: &Self) -> bool {
        self.cost() < other.cost() - ROUNDING * other.cost().abs()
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
        let z = self.controls.moved(&from.z, length, way);
        if z == *from.z || !is_finite(&z) {
            return Ok(None);
        }
        Ok(self.visit(z, Comparison::None)?.ok())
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
