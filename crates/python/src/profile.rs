//! Where a job's time went.

use crate::errors::from_job;
use crate::options::Options;
use crate::run::{Client, Outcome, Problem, Report, Watcher};
use ebbtide::profile::Part;
use pyo3::prelude::*;
use std::path::PathBuf;

#[pyclass(frozen)]
pub struct Profile(ebbtide::Profile);

#[pymethods]
impl Profile {
    /// `earlier` holds the caller's own stages, with their seconds.
    #[new]
    fn new(
        py: Python,
        client: &Client,
        problem: &Problem,
        options: &Options,
        forward: bool,
        earlier: Vec<(String, f64)>,
        watcher: Watcher,
    ) -> PyResult<Self> {
        let run = if forward { ebbtide::Client::profile_forward } else { ebbtide::Client::profile };
        let mut profile =
            watcher.wait(py, |watch| run(&client.0, &problem.0, &options.0, watch))?;
        earlier.iter().rev().for_each(|(name, seconds)| profile.add(Part::Before, name, *seconds));
        Ok(Self(profile))
    }

    fn report(&self) -> Report {
        (self.0.to_string(), self.0.to_json().to_string())
    }

    fn outcome(&self) -> Outcome {
        Outcome(self.0.outcome.clone())
    }

    fn save_trace(&self, py: Python, path: PathBuf) -> PyResult<()> {
        py.detach(|| self.0.save_trace(&path)).map_err(from_job)
    }
}
