//! The little linear algebra that a search needs, with the same bits everywhere.

use ebbtide_ir::ExactSum;
use rayon::prelude::*;
use std::ops::Range;

pub type Vector = Vec<f64>;

/// Fewer numbers than this are not worth a thread.
pub(crate) const GRAIN: usize = 1 << 14;

pub fn each<T: Send>(count: usize, element: impl Fn(usize) -> T + Sync) -> Vec<T> {
    if count < 2 * GRAIN {
        return (0..count).map(element).collect();
    }
    (0..count).into_par_iter().with_min_len(GRAIN).map(&element).collect()
}

/// Gives each element a new value, from its place and its old one.
pub(crate) fn update(vector: &mut [f64], element: impl Fn(usize, f64) -> f64 + Sync) {
    vector.par_chunks_mut(GRAIN).enumerate().for_each(|(piece, part)| {
        (piece * GRAIN..).zip(part).for_each(|(i, x)| *x = element(i, *x));
    });
}

/// What each piece of some elements gives. The pieces are the same on any number of threads.
fn of_pieces<T: Send>(count: usize, of_piece: impl Fn(Range<usize>) -> T + Sync) -> Vec<T> {
    let of_piece = |piece: usize| of_piece(piece * GRAIN..count.min((piece + 1) * GRAIN));
    (0..count.div_ceil(GRAIN)).into_par_iter().map(of_piece).collect()
}

pub(crate) fn exact_sum(count: usize, term: impl Fn(usize) -> f64 + Sync) -> ExactSum {
    const PIECE: usize = 1 << 14;
    let of_piece = |piece: usize| {
        let terms = Vec::from_iter((piece * PIECE..count.min((piece + 1) * PIECE)).map(&term));
        let mut sum = ExactSum::default();
        sum.add_slice(&terms);
        sum
    };
    if count <= PIECE {
        return of_piece(0);
    }
    let pieces = (0..count.div_ceil(PIECE)).into_par_iter().map(of_piece);
    pieces.reduce(ExactSum::default, |mut sum, more| {
        sum.merge(&more);
        sum
    })
}

pub fn sum(count: usize, term: impl Fn(usize) -> f64 + Sync) -> f64 {
    exact_sum(count, term).round()
}

pub fn dot(a: &[f64], b: &[f64]) -> f64 {
    sum(a.len(), |i| a[i] * b[i])
}

/// Each element's sum over some vectors, rounded once. So their order does not matter.
pub fn add_up(terms: &[impl AsRef<[f64]> + Sync]) -> Vector {
    each(terms.first().map_or(0, |first| first.as_ref().len()), |i| match terms {
        [one] => one.as_ref()[i],
        [one, other] => one.as_ref()[i] + other.as_ref()[i],
        _ => {
            let mut sum = ExactSum::default();
            terms.iter().for_each(|term| sum.add(term.as_ref()[i]));
            sum.round()
        }
    })
}

/// In a fixed order, for inner loops that need no exact sum.
pub(crate) fn quick_dot(a: &[f64], b: &[f64]) -> f64 {
    of_pieces(a.len(), |piece| dot_of_piece(&a[piece.clone()], &b[piece])).into_iter().sum()
}

fn dot_of_piece(a: &[f64], b: &[f64]) -> f64 {
    let ((a, a_rest), (b, b_rest)) = (a.as_chunks::<8>(), b.as_chunks::<8>());
    let add = |sums: [f64; 8], (a, b): (&[f64; 8], &[f64; 8])| {
        std::array::from_fn(|k| sums[k] + a[k] * b[k])
    };
    let sums = a.iter().zip(b).fold([0.0; 8], add);
    sums.into_iter().chain(a_rest.iter().zip(b_rest).map(|(a, b)| a * b)).sum()
}

/// Scaled, since the squares could overflow or vanish.
pub fn norm(vector: &[f64]) -> f64 {
    let most = most(vector).max(f64::MIN_POSITIVE);
    most * sum(vector.len(), |i| (vector[i] / most) * (vector[i] / most)).sqrt()
}

/// The greatest magnitude.
pub fn most(vector: &[f64]) -> f64 {
    most_of(vector.len(), |i| vector[i])
}

pub(crate) fn most_of(count: usize, element: impl Fn(usize) -> f64 + Sync) -> f64 {
    let greater = |most: f64, x: f64| if x.abs() > most { x.abs() } else { most };
    of_pieces(count, |piece| piece.map(&element).fold(0.0, greater)).into_iter().fold(0.0, greater)
}

pub fn times(factor: f64, vector: &[f64]) -> Vector {
    each(vector.len(), |i| factor * vector[i])
}

/// With a greatest magnitude of one.
pub(crate) fn normalised(vector: &[f64]) -> Vector {
    let most = most(vector);
    vector.iter().map(|x| x / most).collect()
}

/// With zeros in the other cells.
pub(crate) fn only(vector: &[f64], is_kept: impl Fn(usize) -> bool + Sync) -> Vector {
    each(vector.len(), |i| if is_kept(i) { vector[i] } else { 0.0 })
}

pub(crate) fn is_zero(vector: &[f64]) -> bool {
    vector.iter().all(|&x| x == 0.0)
}

pub(crate) fn is_finite(vector: &[f64]) -> bool {
    vector.par_chunks(GRAIN).all(|piece| piece.iter().all(|x| x.is_finite()))
}

/// Adds each row times its weight.
pub(crate) fn blend(mut onto: Vector, weights: &[f64], rows: &[Vector]) -> Vector {
    onto.par_chunks_mut(GRAIN).enumerate().for_each(|(piece, onto)| {
        for (weight, row) in weights.iter().zip(rows) {
            onto.iter_mut().zip(&row[piece * GRAIN..]).for_each(|(sum, x)| *sum += weight * x);
        }
    });
    onto
}

/// A number from a half to one that has no pattern from cell to cell. It is SplitMix64's.
pub(crate) fn uneven(cell: usize) -> f64 {
    let mut bits = (cell as u64 + 1).wrapping_mul(0x9e37_79b9_7f4a_7c15);
    bits = (bits ^ bits >> 30).wrapping_mul(0xbf58_476d_1ce4_e5b9);
    bits = (bits ^ bits >> 27).wrapping_mul(0x94d0_49bb_1331_11eb);
    f64::from_bits(0.5f64.to_bits() | bits >> 12)
}

/// A small matrix, eliminated by Gauss and Jordan with full pivoting.
pub(crate) struct Elimination {
    /// The row and the column of each pivot, with what that column held by then.
    pivots: Vec<(usize, usize, Vector)>,
}

impl Elimination {
    /// Unknowns are zero if their pivots are no more than `negligible`, as a part of the greatest entry.
    pub fn new(size: usize, entry: impl Fn(usize, usize) -> f64 + Sync, negligible: f64) -> Self {
        let mut table = each(size, |i| each(size, |j| entry(i, j)));
        let least = negligible * most(&each(size, |i| most(&table[i])));
        let (mut rows, mut columns) = (each(size, |i| i), each(size, |j| j));
        let mut pivots = Vec::new();
        loop {
            let (mut greatest, mut pivot) = (least, None);
            for &row in &rows {
                for &column in &columns {
                    if table[row][column].abs() > greatest {
                        (greatest, pivot) = (table[row][column].abs(), Some((row, column)));
                    }
                }
            }
            let Some((row, column)) = pivot else { return Self { pivots } };
            pivots.push((row, column, each(size, |i| table[i][column])));
            let unit = each(size, |j| table[row][j] / table[row][column]);
            for other in &mut table {
                let factor = other[column];
                other.iter_mut().zip(&unit).for_each(|(x, unit)| *x -= factor * unit);
            }
            table[row] = unit;
            rows.retain(|&open| open != row);
            columns.retain(|&open| open != column);
        }
    }

    pub fn solve(&self, mut right: Vector) -> Vector {
        for (row, _, factors) in &self.pivots {
            let unit = right[*row] / factors[*row];
            right.iter_mut().zip(factors).for_each(|(x, factor)| *x -= factor * unit);
            right[*row] = unit;
        }
        let mut solution = vec![0.0; right.len()];
        self.pivots.iter().for_each(|&(row, column, _)| solution[column] = right[row]);
        solution
    }
}
