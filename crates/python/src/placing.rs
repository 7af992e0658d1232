//! Finds where points lie among the centres of a curved grid's cells.

use numpy::{PyArray1, PyReadonlyArray2, PyReadonlyArray3, PyUntypedArrayMethods};
use pyo3::prelude::*;
use std::array::from_fn;

/// Newton's method ends with a step of so few cells.
const SETTLED: f64 = 1e-5;
const MOST_STEPS: usize = 12;

type Point = [f64; 3];

/// For each point in space, the row and the column at which the centres, blended bilinearly, come
/// nearest to it. The search begins at its row and column in `starts`, and gives NaN if it fails.
#[pyfunction]
pub fn among_centres<'py>(
    centres: PyReadonlyArray3<'py, f64>,
    points: PyReadonlyArray2<f64>,
    starts: PyReadonlyArray2<f64>,
) -> PyResult<Bound<'py, PyArray1<f64>>> {
    let (py, shape) = (centres.py(), [centres.shape()[0], centres.shape()[1]]);
    let (centres, points) = (centres.as_slice()?.as_chunks().0, points.as_slice()?.as_chunks().0);
    let searches = points.iter().zip(starts.as_slice()?.as_chunks().0);
    let found = searches
        .flat_map(|(&point, &start)| search(centres, shape, point, start).unwrap_or([f64::NAN; 2]));
    Ok(PyArray1::from_vec(py, py.detach(|| found.collect())))
}

fn search(
    centres: &[Point],
    shape: [usize; 2],
    point: Point,
    mut at: [f64; 2],
) -> Option<[f64; 2]> {
    let dot = |a: Point, b: Point| a[0] * b[0] + a[1] * b[1] + a[2] * b[2];
    for _ in 0..MOST_STEPS {
        let cell: [usize; 2] = from_fn(|axis| (at[axis] as usize).min(shape[axis] - 2));
        let [down, along] = from_fn(|axis| at[axis] - cell[axis] as f64);
        let first = cell[0] * shape[1] + cell[1];
        let [a, b, c, d] = [0, 1, shape[1], shape[1] + 1].map(|offset| centres[first + offset]);
        let twist: Point = from_fn(|i| a[i] - b[i] - c[i] + d[i]);
        let by_row: Point = from_fn(|i| c[i] - a[i] + along * twist[i]);
        let by_column = from_fn(|i| b[i] - a[i] + down * twist[i]);
        let miss = from_fn(|i| point[i] - (a[i] + along * (b[i] - a[i]) + down * by_row[i]));

        let [rr, rc, cc] = [dot(by_row, by_row), dot(by_row, by_column), dot(by_column, by_column)];
        let [mr, mc] = [dot(miss, by_row), dot(miss, by_column)];
        let step = [cc * mr - rc * mc, rr * mc - rc * mr].map(|x| x / (rr * cc - rc * rc));
        at = from_fn(|axis| at[axis] + step[axis]);
        if step.iter().all(|cells| cells.abs() < SETTLED) {
            // The far side of the Earth has no step either.
            return (dot(miss, miss) < rr + cc).then_some(at);
        }
    }
    None
}
