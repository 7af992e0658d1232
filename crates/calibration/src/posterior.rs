//! Laplace's approximation to the posterior, with the Gauss-Newton matrix `G` for the misfit's Hessian.
//!
//! The values are `L x` from their mean, where the prior makes `x` white noise. The readings narrow only
//! the few directions in which `L' G L` has large eigenvalues, and all others keep their prior.

use crate::unseen::{Tangents, require_unseen};
use crate::variance::{Heed, Probing};
use crate::vector::{Vector, blend, dot, each};
use crate::{Controls, dense, modes};
use rayon::prelude::*;
use std::sync::Arc;

/// Leaving out an eigenvalue above this widens its direction's error bar by over 5%.
const NEGLIGIBLE: f64 = 0.1;
/// The rounding of a greater one would pass for what readings say, and narrow the error bars.
const STIFFEST: f64 = 1e13;

#[derive(Debug, PartialEq, thiserror::Error)]
pub enum NeedsAllModes {
    #[error(
        "with no `prior_sigma`, a direction that is left out would have no bound. Give every input \
         one, or ask for all {0} `modes`"
    )]
    NoPrior(usize),
    #[error(
        "some readings are so exact that their rounding would swamp the others. Check their standard \
         errors and the `prior_sigma`, or ask for all {0} `modes`"
    )]
    TooStiff(usize),
    /// Even all of them do not help.
    #[error(
        "the errors of the model's products hide what bounds some values. Check the readings' \
         standard errors and the `prior_sigma`, give the model's solvers a smaller `tolerance`, or \
         leave out inputs that have no effect"
    )]
    TooInexact,
    #[error(
        "nothing seems to bound some values, but that cannot be shown, since some residuals are in an \
         inner loop or are too many to record. Give those values a `prior_sigma`, or leave them out \
         by `mask`"
    )]
    Unrecorded,
}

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
    /// The values that nothing bounds.
    unbounded: Vec<usize>,
}

impl Posterior {
    /// Bounds that are so many standard deviations off narrow an error bar by under 5%.
    pub const FAR: f64 = 2.5;

    /// `multiply` gives the product of `G` with each of several changes of the values. It is asked for
    /// a little over twice as many as there are `modes`.
    pub fn new<E: From<NeedsAllModes>>(
        controls: Arc<Controls>,
        modes: usize,
        heed: Heed<E>,
        tangents: Tangents<E>,
        mut multiply: impl FnMut(Vec<Vector>) -> Result<Vec<Vector>, E>,
    ) -> Result<Self, E> {
        let size = controls.lower.len();
        let mut whitened = |xs: &[Vector]| {
            let products = multiply(xs.par_iter().map(|x| departure(&controls, x)).collect())?;
            Ok::<_, E>(products.par_iter().map(|slopes| pulled_back(&controls, slopes)).collect())
        };
        if modes >= size {
            return Self::dense(controls.clone(), heed, tangents, |xs| {
                let parts = xs.chunks(modes::WIDEST).map(&mut whitened);
                Ok(parts.collect::<Result<Vec<Vec<_>>, E>>()?.concat())
            });
        } else if controls.each.iter().any(|control| control.sigma.is_none()) {
            return Err(NeedsAllModes::NoPrior(size).into());
        }
        let mut found = modes::leading(size, modes + 1, NEGLIGIBLE, heed, whitened)?;
        if found[0].value > STIFFEST {
            return Err(NeedsAllModes::TooStiff(size).into());
        }
        let first_left_out = found.get(modes).map_or(0.0, |mode| mode.value);
        found.truncate(modes);
        let eigenvalues = each(modes.min(size), |k| found.get(k).map_or(0.0, |x| x.value.max(0.0)));
        let spreads = each(found.len(), |k| 1.0 / (1.0 + eigenvalues[k]).sqrt());
        let directions = found.into_iter().map(|mode| mode.vector).collect();
        Ok(Self {
            controls,
            eigenvalues,
            first_left_out,
            directions,
            spreads,
            unbounded: Vec::new(),
        })
    }

    /// From the whole of `L' G L`.
    fn dense<E: From<NeedsAllModes>>(
        controls: Arc<Controls>,
        heed: Heed<E>,
        tangents: Tangents<E>,
        mut multiply: impl FnMut(&[Vector]) -> Result<Vec<Vector>, E>,
    ) -> Result<Self, E> {
        let size = controls.lower.len();
        let matrix = multiply(&each(size, |i| each(size, |j| f64::from(i == j))))?;
        let priors = controls.each.iter().flat_map(|c| vec![c.sigma.is_some(); c.start.len()]);
        let priors = Vec::from_iter(priors);
        let all = dense::directions(&matrix, &priors, heed, multiply)?;
        let (mut variances, mut ways) = ([vec![0.0; size], vec![0.0; size]], Vec::new());
        for direction in &all {
            let sums = variances[usize::from(direction.is_free)].iter_mut();
            let shape = departure(&controls, &direction.vector);
            sums.zip(&shape).for_each(|(sum, x)| *sum += (direction.spread * x).powi(2));
            ways.extend(direction.is_free.then_some(shape));
        }
        // The errors put a little of each free direction in every value, but far less than this.
        let [bounded, free] = variances;
        let unbounded = Vec::from_iter((0..size).filter(|&i| free[i] > bounded[i]));
        for way in &mut ways {
            (0..size).filter(|&i| free[i] <= bounded[i]).for_each(|i| way[i] = 0.0);
        }
        if unbounded.len() < ways.len() || unbounded.iter().any(|&i| priors[i]) {
            return Err(NeedsAllModes::TooInexact.into());
        } else if !ways.is_empty() {
            require_unseen(&ways, tangents)?;
        }
        let kept = all.into_iter().filter(|direction| !direction.is_free);
        let (directions, spreads) = kept.map(|x| (x.vector, x.spread)).unzip();
        let plain = modes::all(size, |i, j| matrix[i][j], heed)?;
        let eigenvalues = plain.iter().map(|mode| mode.value.max(0.0)).collect();
        Ok(Self { controls, eigenvalues, first_left_out: 0.0, directions, spreads, unbounded })
    }

    /// How many of the best `values` have a bound so near that it would narrow their error bars.
    pub fn near_bounds(&self, values: &[f64]) -> usize {
        let cells = self.controls.each.iter().flat_map(|c| c.lower.iter().zip(&c.upper));
        let room = Vec::from_iter(cells.zip(values).map(|((low, up), x)| (x - low).min(up - x)));
        if room.iter().all(|x| x.is_infinite()) {
            return 0;
        }
        room.iter().zip(self.std()).filter(|&(&room, std)| room < Self::FAR * std).count()
    }

    /// If not, the error bars are wider than they need be.
    pub fn has_enough_modes(&self) -> bool {
        self.first_left_out <= NEGLIGIBLE
    }

    /// Each value's standard deviation. It is infinite if nothing bounds that value.
    pub fn std(&self) -> Vector {
        let Ok(std) = self.std_heeding::<std::convert::Infallible>(&mut || Ok(()));
        std
    }

    /// The same, for a caller that may not want to wait for a large smoothed field.
    pub fn std_heeding<E>(&self, heed: Heed<E>) -> Result<Vector, E> {
        let shapes: Vec<_> =
            self.directions.par_iter().map(|x| departure(&self.controls, x)).collect();
        let mut variance = self.variance_beside(&shapes, heed)?;
        for (shape, spread) in shapes.iter().zip(&self.spreads) {
            variance.iter_mut().zip(shape).for_each(|(sum, x)| *sum += (spread * x).powi(2));
        }
        self.unbounded.iter().for_each(|&i| variance[i] = f64::INFINITY);
        Ok(variance.into_iter().map(f64::sqrt).collect())
    }

    /// A draw's departure from the best values, from one standard normal number for each. There is
    /// none if some value has no bound.
    pub fn draw(&self, noise: &[f64]) -> Option<Vector> {
        let Self { directions, spreads, .. } = self;
        self.unbounded.is_empty().then_some(())?;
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
        self.eigenvalues.len() == self.controls.lower.len()
    }

    /// The prior's variance in all other directions.
    fn variance_beside<E>(&self, shapes: &[Vector], heed: Heed<E>) -> Result<Vector, E> {
        let (size, controls) = (self.controls.lower.len(), &*self.controls);
        if self.is_complete() {
            return Ok(vec![0.0; size]);
        }
        let cells = controls.each.iter().flat_map(|control| {
            control.sigma.iter().flatten().map(|x| (x * x, !control.smoother.is_identity()))
        });
        let (priors, is_smoothed): (Vector, Vec<_>) = cells.unzip();
        let taken = |i: usize| shapes.iter().map(|shape| shape[i].powi(2)).sum::<f64>();
        let left = each(size, |i| (priors[i] - taken(i)).max(0.0));
        // A large field's gain is an estimate. Its error would swamp a small rest, which is
        // therefore found by itself.
        let is_small = |i: usize| is_smoothed[i] && left[i] < 0.8 * priors[i];
        if !(0..size).any(is_small) {
            return Ok(left);
        }
        let rest = |x: Vector, cells: &[usize]| {
            let along =
                |k: usize| -cells.iter().map(|&i| x[i] * self.directions[k][i]).sum::<f64>();
            blend(departure(controls, &x), &each(shapes.len(), along), shapes)
        };
        let probed = Probing::scattered(size).variance(rest, heed)?;
        let kept =
            |i: usize| shapes.iter().zip(&self.spreads).map(move |(x, s)| (s * x[i]).powi(2));
        let at_most = |i: usize| priors[i] - kept(i).sum::<f64>();
        Ok(each(size, |i| if is_small(i) { probed[i].min(at_most(i)) } else { left[i] }))
    }
}

/// `L x`. With no prior all fields are as likely, so smoothing has no part in it.
fn departure(controls: &Controls, x: &[f64]) -> Vector {
    controls.times_scale(&controls.by_input(x, |c, x| match &c.sigma {
        Some(sigma) => c.change(&each(x.len(), |i| x[i] * sigma[i] / c.scale[i])),
        None => x.to_vec(),
    }))
}

/// `L' slopes`.
fn pulled_back(controls: &Controls, slopes: &[f64]) -> Vector {
    controls.by_input(slopes, |c, slopes| match &c.sigma {
        Some(sigma) => {
            let of_z = c.pull_back(slopes);
            each(slopes.len(), |i| of_z[i] * sigma[i] / c.scale[i])
        }
        None => each(slopes.len(), |i| c.scale[i] * slopes[i]),
    })
}
