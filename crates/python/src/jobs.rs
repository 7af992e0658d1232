//! Jobs that outlive their clients.

use crate::calibration::settings;
use crate::errors::from_job;
use crate::objective::Objective;
use crate::options::Options;
use crate::run::{Client, Outcome, Problem, Report, Watcher, report};
use ebbtide::JobId;
use ebbtide::calibration::Request;
use pyo3::prelude::*;
use pyo3::types::PyDict;

fn job(id: &str) -> ebbtide::Result<JobId> {
    Ok(id.parse()?)
}

#[pyfunction]
pub fn submit(
    py: Python,
    client: &Client,
    problem: &Problem,
    options: &Options,
    forward: bool,
) -> PyResult<String> {
    let submit = if forward { ebbtide::Client::submit_forward } else { ebbtide::Client::submit };
    Ok(py.detach(|| submit(&client.0, &problem.0, &options.0)).map_err(from_job)?.to_string())
}

#[pyfunction]
pub fn submit_calibration(
    py: Python,
    client: &Client,
    objectives: Vec<PyRef<Objective>>,
    controls: Vec<Bound<PyDict>>,
    text: String,
    course: (usize, f64, bool),
) -> PyResult<String> {
    let controls = controls.iter().map(settings).collect::<PyResult<_>>()?;
    let (iterations, tolerance, is_gauss_newton) = course;
    let request = Request { controls, iterations, tolerance, is_gauss_newton, text };
    let objectives = Vec::from_iter(objectives.iter().map(|objective| &objective.0));
    let id = py.detach(|| client.0.submit_calibration(&objectives, &request));
    Ok(id.map_err(from_job)?.to_string())
}

#[pyfunction]
pub fn list_jobs(py: Python, client: &Client) -> PyResult<Vec<Report>> {
    Ok(py.detach(|| client.0.jobs()).map_err(from_job)?.iter().map(report).collect())
}

#[pyfunction]
pub fn status(py: Python, client: &Client, id: &str) -> PyResult<Report> {
    Ok(report(&py.detach(|| client.0.status(job(id)?)).map_err(from_job)?))
}

#[pyfunction]
pub fn wait_for_job(py: Python, client: &Client, id: &str, watcher: Watcher) -> PyResult<Report> {
    Ok(report(&watcher.wait(py, |watch| client.0.wait(job(id)?, watch))?))
}

#[pyfunction]
pub fn result(py: Python, client: &Client, id: &str) -> PyResult<Outcome> {
    py.detach(|| client.0.result(job(id)?)).map(Outcome).map_err(from_job)
}

#[pyfunction]
pub fn cancel(py: Python, client: &Client, id: &str) -> PyResult<Report> {
    Ok(report(&py.detach(|| client.0.cancel(job(id)?)).map_err(from_job)?))
}

#[pyfunction]
pub fn remove(py: Python, client: &Client, id: &str) -> PyResult<()> {
    py.detach(|| client.0.remove(job(id)?)).map_err(from_job)
}

#[pyfunction]
pub fn verify(py: Python, client: &Client, id: &str) -> PyResult<Report> {
    Ok(report(&py.detach(|| client.0.verify(job(id)?)).map_err(from_job)?))
}
