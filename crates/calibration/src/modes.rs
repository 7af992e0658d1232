//! The eigenvalues and eigenvectors of symmetric matrices, from the greatest down.

use crate::Heed;
use crate::vector::{Vector, blend, dot, each, norm, times, uneven};
use rayon::prelude::*;

/// What is left of a product counts as rounding if it is this part of the greatest product.
const ROUNDING: f64 = 1e-13;
/// The most products that are asked for at once.
pub const WIDEST: usize = 32;
/// Eigenvalues within this factor are too alike for a few products to tell their modes apart.
const ALIKE: f64 = 1.25;
/// Jacobi's method takes about ten.
const SWEEPS: usize = 60;
/// So many entries are turned in some tens of milliseconds.
const UNHEEDING: usize = 1 << 22;

pub struct Mode {
    pub value: f64,
    pub vector: Vector,
}

/// Up to `count` modes of a matrix that has no negative eigenvalue. Modes that it leaves out are zero.
///
/// A block finds no more modes of one eigenvalue than it is wide. So if it finds that many, above what is
/// `negligible`, the search starts again with a wider one.
pub fn leading<E>(
    size: usize,
    count: usize,
    negligible: f64,
    heed: Heed<E>,
    mut multiply: impl FnMut(&[Vector]) -> Result<Vec<Vector>, E>,
) -> Result<Vec<Mode>, E> {
    let mut width = (count / 4).clamp(4, WIDEST);
    let mut products = 2 * count + width;
    loop {
        let modes = lanczos(size, count, [width, products.min(size)], heed, &mut multiply)?;
        let is_full =
            |run: &[Mode]| run[0].value > negligible && run[0].value < ALIKE * run[width - 1].value;
        if products >= size || !modes.windows(width).any(is_full) {
            return Ok(modes);
        }
        (width, products) = (2 * width, 2 * products);
    }
}

/// Lanczos's method in blocks. The products of a block do not depend on each other.
fn lanczos<E>(
    size: usize,
    count: usize,
    [width, products]: [usize; 2],
    heed: Heed<E>,
    mut multiply: impl FnMut(&[Vector]) -> Result<Vec<Vector>, E>,
) -> Result<Vec<Mode>, E> {
    let (mut basis, mut triangle, mut images) = (Vec::new(), Vec::<Vector>::new(), Vec::new());
    let mut noises = (0..).map(|draw| each(size, |i| uneven(draw * size + i) - 0.75));
    let mut greatest = 0.0;
    while basis.len() < products {
        let (start, end) = (basis.len(), products.min(basis.len() + width));
        for image in images {
            basis.extend(rest_of(image, &basis, ROUNDING * greatest).filter(|_| basis.len() < end));
        }
        while basis.len() < end {
            basis.extend(rest_of(noises.next().expect("they never end"), &basis, 1e-8));
        }
        let parts = basis[start..].chunks(WIDEST).map(&mut multiply);
        images = parts.collect::<Result<Vec<_>, E>>()?.concat();
        triangle.par_extend(images.par_iter().map(|image| each(end, |k| dot(&basis[k], image))));
        let latest = images.iter().map(|image| norm(image)).fold(0.0, f64::max);
        greatest = latest.max(greatest);
        if latest <= ROUNDING * greatest {
            break;
        }
    }
    let mut modes = all(basis.len(), |i, j| triangle[i.max(j)][i.min(j)], heed)?;
    modes.truncate(count);
    modes
        .par_iter_mut()
        .for_each(|mode| mode.vector = blend(vec![0.0; size], &mode.vector, &basis));
    Ok(modes)
}

/// The unit vector along what an orthonormal basis leaves of a vector, if that is longer than `least`.
fn rest_of(mut vector: Vector, basis: &[Vector], least: f64) -> Option<Vector> {
    // The second pass takes out the rounding of the first.
    for _ in 0..2 {
        let parts: Vector = basis.par_iter().map(|row| -dot(row, &vector)).collect();
        vector = blend(vector, &parts, basis);
    }
    let length = norm(&vector);
    (length > least).then(|| times(1.0 / length, &vector))
}

/// By Jacobi's rotations.
pub fn all<E>(
    size: usize,
    entry: impl Fn(usize, usize) -> f64 + Sync,
    heed: Heed<E>,
) -> Result<Vec<Mode>, E> {
    let mut matrix = each(size, |i| each(size, |j| entry(i, j).midpoint(entry(j, i))));
    let mut vectors = each(size, |i| each(size, |j| f64::from(i == j)));
    let mut work = 0;
    for _ in 0..SWEEPS {
        for (p, q) in (0..size).flat_map(|q| (0..q).map(move |p| (p, q))) {
            let [first, second, off] = [matrix[p][p], matrix[q][q], matrix[p][q]];
            if off.abs() <= f64::EPSILON * first.abs().sqrt() * second.abs().sqrt() {
                continue;
            }
            work += size;
            if work > UNHEEDING {
                work = 0;
                heed()?;
            }
            let ratio = (second - first) / (2.0 * off);
            let tangent = ratio.signum() / (ratio.abs() + (1.0 + ratio * ratio).sqrt());
            let cosine = 1.0 / (1.0 + tangent * tangent).sqrt();
            let turn = |a: f64, b: f64| (cosine * (a - tangent * b), cosine * (b + tangent * a));
            for rows in [&mut matrix, &mut vectors] {
                let [upper, lower] = rows.get_disjoint_mut([p, q]).expect("they differ");
                upper.iter_mut().zip(lower).for_each(|(a, b)| (*a, *b) = turn(*a, *b));
            }
            matrix.iter_mut().for_each(|row| (row[p], row[q]) = turn(row[p], row[q]));
            (matrix[p][q], matrix[q][p]) = (0.0, 0.0);
        }
    }
    let modes =
        vectors.into_iter().enumerate().map(|(i, vector)| Mode { value: matrix[i][i], vector });
    let mut modes = Vec::from_iter(modes);
    modes.sort_by(|a, b| b.value.total_cmp(&a.value));
    Ok(modes)
}
