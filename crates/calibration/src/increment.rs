//! The inner loop of incremental 4D-Var: conjugate gradients on the cost's Gauss-Newton model.

use crate::terrain::Terrain;
use crate::vector::{Vector, blend, dot, each, is_finite, norm, times};
use crate::{Controls, Point};
use serde::{Deserialize, Serialize};

const MOST_PRODUCTS: usize = 30;
/// Far from the least the model is rough, so the gradient need fall only to this part.
const ROUGH: f64 = 0.1;

#[derive(Serialize, Deserialize)]
pub struct Increment {
    /// What the model sees at the point.
    pub values: Vector,
    /// Which precondition it. They are zero for variables that the gradient presses against a bound.
    units: Vector,
    step: Vector,
    direction: Vector,
    /// All so far. Each is kept orthogonal to those before, which rounding would soon undo.
    residuals: Vec<Vector>,
    enough: f64,
    has_ended: bool,
}

impl Increment {
    /// `first` is the steepness at the search's start.
    pub fn new(controls: &Controls, point: &Point, units: Vector, first: f64) -> Self {
        let values = controls.values(&point.z);
        let residual = each(units.len(), |i| -point.gradient[i] * units[i]);
        let (direction, steepness) =
            (each(units.len(), |i| residual[i] * units[i]), norm(&residual));
        let (step, residuals) = (vec![0.0; units.len()], vec![residual]);
        let enough = steepness * ROUGH.min((steepness / first).sqrt());
        Self { values, units, step, direction, residuals, enough, has_ended: false }
    }

    /// The change of the values that it needs the product with, unless it has ended.
    pub fn question(&self, controls: &Controls) -> Option<Vector> {
        (!self.has_ended).then(|| controls.times_scale(&controls.change(&self.direction)))
    }

    /// Gives what that adds to the step from the point, and the gradient's change over it.
    pub fn tell(
        &mut self,
        terrain: &Terrain,
        point: &Point,
        product: Option<&[f64]>,
    ) -> Option<[Vector; 2]> {
        self.has_ended = true;
        let image = self.image(terrain.controls, product?);
        let last = self.residuals.last().expect("it starts with one");
        let length = dot(last, last) / dot(&self.direction, &image);
        if !(length > 0.0 && length.is_finite()) {
            return None;
        }
        let size = last.len();
        let added = times(length, &self.direction);
        let step = each(size, |i| self.step[i] + added[i]);
        // The model knows no bounds, so their forces drive it ever further where no reading resists.
        if terrain.leeway(point, &step) < 1.0 {
            return None;
        }
        self.step = step;
        let next = each(size, |i| last[i] - length * image[i] * self.units[i]);
        let parts = self.residuals.iter().map(|old| -dot(old, &next) / dot(old, old));
        let next = blend(next.clone(), &Vec::from_iter(parts), &self.residuals);
        let turn = dot(&next, &next) / dot(last, last);
        self.direction = each(size, |i| self.units[i] * next[i] + turn * self.direction[i]);
        self.has_ended = norm(&next) <= self.enough || self.residuals.len() == MOST_PRODUCTS;
        self.residuals.push(next);
        Some([added, times(length, &image)])
    }

    /// The step, if it leads downhill.
    pub fn step(self, point: &Point) -> Option<Vector> {
        (is_finite(&self.step) && dot(&self.step, &point.gradient) < 0.0).then_some(self.step)
    }

    /// The product for the variables, with the prior's curvature.
    fn image(&self, controls: &Controls, product: &[f64]) -> Vector {
        let parts = controls.split(product).zip(controls.split(&self.direction));
        let parts = parts.flat_map(|((c, product), (_, z))| {
            let prior = |i: usize| c.sigma.as_ref().map_or(0.0, |x| (c.scale[i] / x[i]).powi(2));
            let of_misfit = c.pull_back(product);
            each(z.len(), |i| of_misfit[i] + prior(i) * z[i])
        });
        parts.collect()
    }
}
