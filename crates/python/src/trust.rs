//! Checking a gradient, and showing how it is computed.

use crate::options::Options;
use crate::run::{Client, Problem, Report, Watcher, report};
use pyo3::prelude::*;

/// The model traced for one rank, or why it could not be.
#[derive(FromPyObject)]
pub enum OneRank {
    Traced(Py<Problem>),
    Failed(String),
}

#[pyfunction]
pub fn check_gradient(
    py: Python,
    client: &Client,
    problem: &Problem,
    one_rank: OneRank,
    options: &Options,
    watcher: Watcher,
    with_gfortran: Bound<PyAny>,
) -> PyResult<Report> {
    let one_rank = || match one_rank {
        OneRank::Traced(problem) => Ok(problem.get().0.clone()),
        OneRank::Failed(why) => Err(ebbtide::Error::Input(why)),
    };
    let mut check =
        watcher.wait(py, |watch| client.0.check(&problem.0, one_rank, &options.0, watch))?;
    if ebbtide::check::Gfortran::applies_to(&problem.0) {
        check = check.with_gfortran(&with_gfortran.call0()?.extract::<String>()?);
    }
    Ok(report(&check))
}

#[pyfunction]
pub fn inspect(py: Python, problem: &Problem, options: &Options, rank: u32) -> PyResult<Report> {
    let inspection = py.detach(|| ebbtide::inspect(&problem.0, &options.0, rank));
    Ok(report(&inspection.map_err(crate::errors::from_job)?))
}
