//! Jobs that outlive their clients.

use crate::errors::from_job;
use crate::options::Options;
use crate::run::{Client, Outcome, Problem, Report, Watcher, report};
use ebbtide::JobId;
use pyo3::prelude::*;

fn job(id: &str) -> ebbtide::Result<JobId> {
    Ok(id.parse()?)
}

#[pyfunction]
pub fn submit(
    py: Python,
    client: &Client,
    problem: &Problem,
    options: &Options,
) -> PyResult<String> {
    Ok(py.detach(|| client.0.submit(&problem.0, &options.0)).map_err(from_job)?.to_string())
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
