//! Laplace's approximation to the posterior, with the Gauss-Newton matrix `G` for the misfit's Hessian.
//!
//! The values are `L x` from their mean, where the prior makes `x` white noise. The readings narrow only
//! the few directions in which `L' G L` has large eigenvalues, and all others keep their prior.

use crate::Controls;
use crate::modes::{self, Mode};
use crate::vector::{Vector, blend, dot, each, most, uneven};
use rayon::prelude::*;
use std::sync::Arc;

/// Leaving out an eigenvalue above this widens its direction's error bar by over 5%.
const NEGLIGIBLE: f64 = 0.1;
/// With no prior, a direction is free if its curvature is this part of its variables' own.
const FREE: f64 = 1e-11;
/// A smoothed prior's variance is exact for so many variables, and is estimated to 2% for more.
const PROBES: usize = 4093;
/// The probes are added up in so many parts, whatever the threads.
const PARTS: usize = 16;

#[derive(Debug, PartialEq, thiserror::Error)]
#[error(
    "with no `prior_sigma`, a direction that is left out would have no bound. Give every input one, \
     or ask for all {0} `modes`"
)]
pub struct NeedsPrior(usize);

pub struct Posterior {
    controls: Arc<Controls>,
    /// How much more the readings say than the prior does, in each mode, from the greatest down. For an
    /// input with no prior, its scale stands in.
    pub eigenvalues: Vector,
    /// An estimate of the next one.
    pub first_left_out: f64,
    /// In `x`. They are orthonormal, unless they span all of it.
    directions: Vec<Vector>,
    /// The standard deviation along each.
    spreads: Vector,
}

impl Posterior {
    /// `multiply` gives the product of `G` with each of several changes of the values. It is asked for
    /// a little over twice as many as there are `modes`.
    pub fn new<E: From<NeedsPrior>>(
        controls: Arc<Controls>,
        modes: usize,
        mut multiply: impl FnMut(Vec<Vector>) -> Result<Vec<Vector>, E>,
    ) -> Result<Self, E> {
        let size = controls.lower.len();
        let mut whitened = |xs: &[Vector]| {
            let products = multiply(xs.par_iter().map(|x| departure(&controls, x)).collect())?;
            Ok::<_, E>(products.par_iter().map(|slopes| pulled_back(&controls, slopes)).collect())
        };
        if controls.each.iter().any(|control| control.sigma.is_none()) {
            if modes < size {
                return Err(NeedsPrior(size).into());
            }
            let matrix = whitened(&each(size, |i| each(size, |j| f64::from(i == j))))?;
            return Ok(Self::dense(controls, matrix));
        }
        let mut found = modes::leading(size, modes.saturating_add(1), whitened)?;
        let first_left_out = found.get(modes).map_or(0.0, |mode| mode.value);
        found.truncate(modes);
        let eigenvalues = each(modes.min(size), |k| found.get(k).map_or(0.0, |x| x.value.max(0.0)));
        let spreads = each(found.len(), |k| 1.0 / (1.0 + eigenvalues[k]).sqrt());
        let directions = found.into_iter().map(|mode| mode.vector).collect();
        Ok(Self { controls, eigenvalues, first_left_out, directions, spreads })
    }

    /// From the whole of `L' G L`.
    fn dense(controls: Arc<Controls>, matrix: Vec<Vector>) -> Self {
        let size = matrix.len();
        let priors = controls.each.iter().flat_map(|c| vec![c.sigma.is_some(); c.start.len()]);
        let priors = Vec::from_iter(priors);
        let entry = |i: usize, j: usize| matrix[i][j] + f64::from(i == j && priors[i]);
        // So that the variables' units do not decide what counts as free.
        let units = each(size, |i| if entry(i, i) > 0.0 { 1.0 / entry(i, i).sqrt() } else { 1.0 });
        let in_x = |Mode { value, vector }| {
            let spread = if value > FREE { 1.0 / f64::sqrt(value) } else { f64::INFINITY };
            (each(size, |i| units[i] * vector[i]), spread)
        };
        let scaled = modes::all(size, |i, j| units[i] * entry(i, j) * units[j]);
        let (directions, spreads) = scaled.into_iter().map(in_x).unzip();
        let plain = modes::all(size, |i, j| matrix[i][j]);
        let eigenvalues = plain.iter().map(|mode| mode.value.max(0.0)).collect();
        Self { controls, eigenvalues, first_left_out: 0.0, directions, spreads }
    }

    /// If not, the error bars are wider than they need be.
    pub fn has_enough_modes(&self) -> bool {
        self.first_left_out <= NEGLIGIBLE
    }

    /// Each value's standard deviation. It is infinite if nothing bounds that value.
    pub fn std(&self) -> Vector {
        let shapes: Vec<_> = self.directions.par_iter().map(|x| departure(&self.controls, x)).collect();
        let scales = Vec::from_iter(self.controls.each.iter().flat_map(|control| &control.scale));
        let mut variance = self.variance_beside(&shapes);
        for (shape, &spread) in shapes.iter().zip(&self.spreads) {
            let rounding = 1e-8 * most(&each(shape.len(), |i| shape[i] / scales[i]));
            for (i, sum) in variance.iter_mut().enumerate() {
                if spread.is_finite() || shape[i].abs() > rounding * scales[i] {
                    *sum += (spread * shape[i]).powi(2);
                }
            }
        }
        variance.into_iter().map(f64::sqrt).collect()
    }

    /// A draw's departure from the best values, from one standard normal number for each. There is
    /// none if some value has no bound.
    pub fn draw(&self, noise: &[f64]) -> Option<Vector> {
        let Self { directions, spreads, .. } = self;
        spreads.iter().all(|spread| spread.is_finite()).then_some(())?;
        let (rest, weights) = match self.is_complete() {
            true => (vec![0.0; noise.len()], each(spreads.len(), |k| spreads[k] * noise[k])),
            false => {
                let weight = |k: usize| (spreads[k] - 1.0) * dot(&directions[k], noise);
                (noise.to_vec(), each(spreads.len(), weight))
            }
        };
        Some(departure(&self.controls, &blend(rest, &weights, directions)))
    }

    fn is_complete(&self) -> bool {
        self.directions.len() == self.controls.lower.len()
    }

    /// The prior's variance in all other directions. That is found by itself, since an estimate of the
    /// whole prior's, less the modes', could be negative.
    fn variance_beside(&self, shapes: &[Vector]) -> Vector {
        let (size, controls) = (self.controls.lower.len(), &*self.controls);
        if self.is_complete() {
            return vec![0.0; size];
        } else if controls.each.iter().all(|control| control.smoother.is_identity()) {
            let sigmas = departure(controls, &vec![1.0; size]);
            let taken = |i: usize| shapes.iter().map(|shape| shape[i].powi(2)).sum::<f64>();
            return each(size, |i| (sigmas[i].powi(2) - taken(i)).max(0.0));
        }
        let add = |sum: Vector, more: Vector| each(size, |i| sum[i] + more[i]);
        // Each variable is in one probe, with a random sign.
        let squares = |probe: usize| {
            let (cells, mut x) = ((probe..size).step_by(PROBES), vec![0.0; size]);
            cells.clone().for_each(|i| x[i] = (uneven(i) - 0.75).signum());
            let along = |k: usize| -cells.clone().map(|i| x[i] * self.directions[k][i]).sum::<f64>();
            let rest = blend(departure(controls, &x), &each(shapes.len(), along), shapes);
            each(size, |i| rest[i] * rest[i])
        };
        let part = |first| (first..size.min(PROBES)).step_by(PARTS).map(squares).reduce(add);
        let parts: Vec<_> = (0..PARTS).into_par_iter().filter_map(part).collect();
        parts.into_iter().fold(vec![0.0; size], add)
    }
}

/// `L x`.
fn departure(controls: &Controls, x: &[f64]) -> Vector {
    let parts = controls.split(x).flat_map(|(c, x)| {
        let sigma = c.sigma.as_ref().unwrap_or(&c.scale);
        let change = c.change(&each(x.len(), |i| x[i] * sigma[i] / c.scale[i]));
        each(x.len(), |i| c.scale[i] * change[i])
    });
    parts.collect()
}

/// `L' slopes`.
fn pulled_back(controls: &Controls, slopes: &[f64]) -> Vector {
    let parts = controls.split(slopes).flat_map(|(c, slopes)| {
        let (sigma, of_z) = (c.sigma.as_ref().unwrap_or(&c.scale), c.pull_back(slopes));
        each(slopes.len(), |i| of_z[i] * sigma[i] / c.scale[i])
    });
    parts.collect()
}
