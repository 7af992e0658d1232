//! The variance that a linear map makes of white noise, by probing. Each variable is in one probe,
//! with a random sign, so the only error is the cross terms of variables that share a probe.

use crate::Smoother;
use crate::vector::{GRAIN, Vector, each, uneven};
use rayon::prelude::*;

/// With a probe for each variable the variance is exact. With more variables than this, a standard
/// deviation is off by about 1% rms at worst.
const PROBES: usize = 4096;
/// So many run side by side. They are added up in order, whatever the threads.
const AT_ONCE: usize = 16;

/// Is called now and then during long work, and may end it with an error.
pub type Heed<'a, E> = &'a mut dyn FnMut() -> Result<(), E>;

/// The variables of each probe.
pub struct Probing(Vec<Vec<usize>>);

impl Probing {
    /// For any map. A regular pattern would put neighbours in one probe on some grids.
    pub fn scattered(size: usize) -> Self {
        let at_random = |i: usize| ((uneven(size + i) - 0.5) * (2 * PROBES) as f64) as usize;
        Self::of((0..size).map(|i| if size <= PROBES { i } else { at_random(i) }))
    }

    /// For smoothing over these lengths. Cells that are far apart have hardly any cross terms.
    pub fn spaced(shape: &[usize], free: &[bool], lengths: &[f64], periodic: &[usize]) -> Self {
        let places = || (0..free.len()).filter(|&at| free[at]);
        let apart = |axis: usize, times: f64| match lengths[axis] {
            0.0 => 1,
            length => shape[axis].min((times * length) as usize + 2),
        };
        // A periodic axis has a whole number of stretches, or a short one would lie at its seam.
        let gap = |axis: usize, times: f64| match periodic.contains(&axis) {
            true => shape[axis].div_ceil(shape[axis] / apart(axis, times)),
            false => apart(axis, times),
        };
        let gaps = [6.0, 5.0, 4.0, 3.0].map(|times| each(shape.len(), |axis| gap(axis, times)));
        let gaps = gaps.into_iter().find(|gaps| gaps.iter().product::<usize>() <= PROBES);
        let size = places().count();
        let Some(gaps) = gaps.filter(|_| size > PROBES) else { return Self::scattered(size) };
        Self::of(places().map(|at| {
            let within = |axis: usize, cell: usize| {
                let (n, stretches) = (shape[axis], shape[axis].div_ceil(gaps[axis]));
                match periodic.contains(&axis) {
                    true => cell - (cell * stretches / n * n).div_ceil(stretches),
                    false => cell % gaps[axis],
                }
            };
            let further = |(at, probe): (usize, usize), axis: usize| {
                (at / shape[axis], probe * gaps[axis] + within(axis, at % shape[axis]))
            };
            (0..shape.len()).rev().fold((at, 0), further).1
        }))
    }

    fn of(probes: impl Iterator<Item = usize>) -> Self {
        let mut members = vec![Vec::new(); PROBES];
        probes.enumerate().for_each(|(variable, probe)| members[probe].push(variable));
        members.retain(|variables| !variables.is_empty());
        Self(members)
    }

    /// What [`Self::variance`] gives for a smoother, which takes several probes in each sweep.
    pub fn smoothed<E>(&self, smoother: &Smoother, heed: Heed<E>) -> Result<Vector, E> {
        let size = self.0.iter().map(Vec::len).sum();
        let (mut variance, mut images) = (vec![0.0; size], vec![[0.0; AT_ONCE]; size]);
        for some in self.0.chunks(AT_ONCE) {
            heed()?;
            for (lane, variables) in some.iter().enumerate() {
                variables.iter().for_each(|&i| images[i][lane] = sign(i));
            }
            smoother.apply_to_each(&mut images);
            let cells = variance.par_iter_mut().zip(&mut images).with_min_len(GRAIN / AT_ONCE);
            cells.for_each(|(sum, cell)| std::mem::take(cell).iter().for_each(|x| *sum += x * x));
        }
        Ok(variance)
    }

    /// `map` gets a probe, and the variables in which that is not zero.
    pub fn variance<E>(
        &self,
        map: impl Fn(Vector, &[usize]) -> Vector + Sync,
        heed: Heed<E>,
    ) -> Result<Vector, E> {
        let size = self.0.iter().map(Vec::len).sum();
        let image = |variables: &Vec<usize>| {
            let mut probe = vec![0.0; size];
            variables.iter().for_each(|&i| probe[i] = sign(i));
            map(probe, variables)
        };
        let mut variance = vec![0.0; size];
        for some in self.0.chunks(AT_ONCE.max((1 << 18) / size)) {
            heed()?;
            for image in some.par_iter().map(image).collect::<Vec<_>>() {
                variance.iter_mut().zip(image).for_each(|(sum, x)| *sum += x * x);
            }
        }
        Ok(variance)
    }
}

fn sign(variable: usize) -> f64 {
    (uneven(variable) - 0.75).signum()
}
