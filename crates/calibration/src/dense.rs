//! A posterior in all its directions, from the whole of its precision matrix.
//!
//! A product is only as exact as the model's rounding and solvers, so what the matrix says of a soft
//! direction may be the error of the stiff ones. Products along the soft directions themselves have
//! only the square of that error, and their disagreement with the others measures it.

use crate::vector::{Vector, blend, dot, each, norm};
use crate::{Heed, modes};
use rayon::prelude::*;

/// A direction gets a product of its own if its curvature is below this part of its variables', or
/// within `MARGIN` times the matrix's asymmetry.
const SOFT: f64 = 1e-8;
const MARGIN: f64 = 1e4;
/// A curvature counts if it is this many times what errors could have made. Those are at least the
/// square of rounding, so it must also be above `FLAT` for each variable.
const CLEAR: f64 = 1e3;
const FLAT: f64 = 4e-30;

pub struct Direction {
    pub vector: Vector,
    /// The standard deviation along it. If it is free, that is only the least that it could be.
    pub spread: f64,
    pub is_free: bool,
}

/// Directions that vary independently. The precision is `matrix`, which `multiply` multiplies by, and
/// one on the diagonal for each variable that has a prior.
pub fn directions<E>(
    matrix: &[Vector],
    has_prior: &[bool],
    heed: Heed<E>,
    multiply: impl FnOnce(&[Vector]) -> Result<Vec<Vector>, E>,
) -> Result<Vec<Direction>, E> {
    let size = matrix.len();
    let entry = |i: usize, j: usize| matrix[i][j] + f64::from(i == j && has_prior[i]);
    // So that the variables' units do not decide what counts as soft.
    let units = each(size, |i| if entry(i, i) > 0.0 { 1.0 / entry(i, i).sqrt() } else { 0.0 });
    let scaled = |i: usize, j: usize| units[i] * entry(i, j) * units[j];
    let asymmetry = norm(&each(size, |i| norm(&each(size, |j| scaled(i, j) - scaled(j, i)))));
    let modes = modes::all(size, scaled, heed)?;
    let stiff = modes.partition_point(|mode| mode.value > SOFT.max(MARGIN * asymmetry));
    let unit = |i: usize| if units[i] > 0.0 { units[i] } else { 1.0 };
    let basis = each(size, |k| each(size, |i| unit(i) * modes[k].vector[i]));

    let in_basis = |(way, image): (&Vector, Vector)| {
        let image = each(size, |i| image[i] + if has_prior[i] { way[i] } else { 0.0 });
        each(size, |k| dot(&basis[k], &image))
    };
    let mut first = Vec::new();
    for ways in basis.chunks(modes::WIDEST) {
        heed()?;
        let images = ways.par_iter().map(|way| (way, blend(vec![0.0; size], way, matrix)));
        first.par_extend(images.map(in_basis));
    }
    let mut second = first[..stiff].to_vec();
    for product in basis[stiff..].iter().zip(multiply(&basis[stiff..])?) {
        heed()?;
        second.push(in_basis(product));
    }
    let error = |i: usize, j: usize| {
        let (early, late) = (i.min(j), i.max(j));
        let unlike = if early < stiff { second[late][early] - first[late][early] } else { 0.0 };
        (second[i][j] - second[j][i]).abs().max(unlike.abs())
    };
    let precision = each(size, |i| each(size, |j| second[i.max(j)][i.min(j)]));
    conjugated(basis, precision, error, heed)
}

/// By Cholesky's elimination, from the stiffest direction down to those that are lost in the errors.
fn conjugated<E>(
    mut basis: Vec<Vector>,
    mut precision: Vec<Vector>,
    error: impl Fn(usize, usize) -> f64,
    heed: Heed<E>,
) -> Result<Vec<Direction>, E> {
    let size = basis.len();
    let (mut is_free, mut doubts) = (vec![true; size], vec![FLAT * size as f64; size]);
    loop {
        let clear = (0..size).filter(|&k| is_free[k] && precision[k][k] > doubts[k]);
        let Some(k) = clear.max_by(|&a, &b| precision[a][a].total_cmp(&precision[b][b])) else {
            break;
        };
        heed()?;
        is_free[k] = false;
        let (row, way) = (precision[k].clone(), basis[k].clone());
        for other in (0..size).filter(|&other| is_free[other]) {
            let part = row[other] / row[k];
            (0..size).for_each(|i| precision[other][i] -= part * row[i]);
            (0..size).for_each(|i| basis[other][i] -= part * way[i]);
            doubts[other] += CLEAR * error(k, other).powi(2) / row[k] + part * part * doubts[k];
        }
    }
    let direction = |(k, vector): (usize, Vector)| Direction {
        vector,
        spread: 1.0 / precision[k][k].max(doubts[k]).sqrt(),
        is_free: is_free[k],
    };
    Ok(basis.into_iter().enumerate().map(direction).collect())
}
