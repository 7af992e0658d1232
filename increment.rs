//! The inner loop of incremental 4D-Var: conjugate gradients on the cost's Gauss-Newton model.

use crate::vector::{Vector, blend, dot, each, is_finite, norm, only, times};
use crate::{Controls, Point};
use serde::{Deserialize, Serialize};

const MOST_PRODUCTS: usize = 30;
/// Far from the least the model is rough, so the gradient need fall only to this part.
const ROUGH: f64 = 0.1;

#[derive(Serialize, Deserialize)]
pub struct Increment {
    /// What the model sees at the point, and where that follows the variables.
    pub values: Vector,
    follows: Vec<bool>,
    /// The variables that the gradient does not press against a bound.
    free: Vec<bool>,
    step: Vector,
    direction: Vector,
    /// All so far. Each is kept orthogonal to those before, which rounding would soon undo.
    residuals: Vec<Vector>,
    enough: f64,
    has_ended: bool,
}

impl Increment {
    /// `first` is the steepness at the search's start.
    pub fn new(controls: &Controls, point: &Point, free: Vec<bool>, first: f64) -> Self {
        let (values, follows) = controls.values(&point.z);
        let direction = only(&times(-1.0, &point.gradient), |i| free[i]);
        let (step, residuals) = (vec![0.0; free.len()], vec![direction.clone()]);
        let enough = point.steepness * ROUGH.min((point.steepness / first).sqrt());
        Self { values, follows, free, step, direction, residuals, enough, has_ended: false }
    }

    /// The change of the values that it needs the product with, unless it has ended.
    pub fn question(&self, controls: &Controls) -> Option<Vector> {
        let parts = controls.split(&self.direction).flat_map(|(control, z)| {
            let change = control.change(z);
            each(z.len(), |i| control.scale[i] * change[i])
        });
        (!self.has_ended).then(|| only(&Vec::from_iter(parts), |i| self.follows[i]))
    }

    pub fn tell(&mut self, controls: &Controls, product: Option<&[f64]>) {
        self.has_ended = true;
        let Some(image) = product.map(|product| self.image(controls, product)) else { return };
        let last = self.residuals.last().expect("it starts with one");
        let length = dot(last, last) / dot(&self.direction, &image);
        if !(length > 0.0 && length.is_finite()) {
            return;
        }
        let size = last.len();
        self.step = each(size, |i| self.step[i] + length * self.direction[i]);
        let next = each(size, |i| last[i] - length * image[i]);
        let parts = self.residuals.iter().map(|old| -dot(old, &next) / dot(old, old));
        let next = blend(next.clone(), &Vec::from_iter(parts), &self.residuals);
        let turn = dot(&next, &next) / dot(last, last);
        self.direction = each(size, |i| next[i] + turn * self.direction[i]);
        self.has_ended = norm(&next) <= self.enough || self.residuals.len() == MOST_PRODUCTS;
        self.residuals.push(next);
    }

    /// The step, if it leads downhill.
    pub fn step(self, point: &Point) -> Option<Vector> {
        (is_finite(&self.step) && dot(&self.step, &point.gradient) < 0.0).then_some(self.step)
    }

    /// The product for the variables, with the prior's curvature.
    fn image(&self, controls: &Controls, product: &[f64]) -> Vector {
        let product = only(product, |i| self.follows[i]);
        let parts = controls.split(&product).zip(controls.split(&self.direction));
        let parts = parts.flat_map(|((c, product), (_, z))| {
            let prior = |i: usize| c.sigma.as_ref().map_or(0.0, |x| (c.scale[i] / x[i]).powi(2));
            let of_misfit = c.pull_back(product);
            each(z.len(), |i| of_misfit[i] + prior(i) * z[i])
        });
        only(&Vec::from_iter(parts), |i| self.free[i])
    }
}
