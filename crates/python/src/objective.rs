//! Many gradients of one problem.

use crate::errors::from_job;
use crate::options::Options;
use crate::posterior::GaussNewton;
use crate::run::{Client, Outcome, Problem, Watcher};
use ebbtide_protocol::{Ending, Verdict};
use numpy::{PyArray1, PyReadonlyArray1};
use pyo3::prelude::*;

#[pyclass]
pub struct Objective(pub ebbtide::Objective);

#[pymethods]
impl Objective {
    #[new]
    fn new(problem: &Problem, options: &Options) -> PyResult<Self> {
        ebbtide::Objective::new(problem.0.clone(), options.0.clone()).map(Self).map_err(from_job)
    }

    fn elements<'py>(&self, py: Python<'py>, name: &str) -> Option<Bound<'py, PyArray1<f64>>> {
        self.0.elements(name).map(|elements| PyArray1::from_slice(py, elements))
    }

    fn set(&mut self, name: &str, elements: PyReadonlyArray1<f64>) -> PyResult<()> {
        self.0.set(name, elements.as_slice()?).map_err(from_job)
    }

    fn stream_again(&mut self, name: &str) {
        self.0.stream_again(name);
    }

    fn set_compared(&mut self, is_wanted: bool) {
        self.0.set_compared(is_wanted);
    }

    fn compare_within(&mut self, misfit: f64, gradient: f64) {
        self.0.compare_within(misfit, gradient);
    }

    fn is_compared(&self) -> bool {
        self.0.is_compared()
    }

    fn set_series(&mut self, series: String) {
        self.0.set_series(series);
    }

    /// Tells the cluster how the series has ended. Only its page shows that, so a failure is no error.
    fn conclude(
        &self,
        py: Python,
        client: &Client,
        series: String,
        refusal: Option<String>,
        end: Option<(Option<(u64, bool)>, String)>,
    ) {
        // A search with a result gives its gradients, and whether it has converged.
        let gradients = end.as_ref().and_then(|(result, _)| Some(result.as_ref()?.0));
        let verdict = end.map(|(result, reason)| match result {
            Some((_, is_converged)) => Verdict::of_result(is_converged, reason),
            None => Verdict::new(Ending::Failed, reason),
        });
        let change = ebbtide::Change::conclude(series, refusal, gradients, verdict);
        _ = py.detach(|| client.0.change(&change));
    }

    /// The same for the points that it has come to.
    fn reach(
        &self,
        py: Python,
        client: &Client,
        series: &str,
        all: Vec<(u64, f64, f64, u64)>,
        fresh: bool,
    ) {
        let iterate = |(iteration, misfit, prior, gradients)| ebbtide::Iterate {
            iteration,
            misfit,
            prior,
            gradients,
        };
        let iterates = Vec::from_iter(all.into_iter().map(iterate));
        _ = py.detach(|| client.0.note_iterates(series, &iterates, fresh));
    }

    fn fingerprint(&self) -> String {
        self.0.fingerprint()
    }

    /// The bytes hashed, and those sent.
    fn traffic(&self) -> (u64, u64) {
        let traffic = self.0.traffic();
        (traffic.hashed_bytes, traffic.sent_bytes)
    }

    #[staticmethod]
    fn gauss_newton(
        events: Vec<PyRef<Self>>,
        free: Vec<(String, PyReadonlyArray1<bool>)>,
        owners: Vec<Option<usize>>,
        values: PyReadonlyArray1<f64>,
        is_in_series: bool,
    ) -> PyResult<GaussNewton> {
        let free = free.into_iter().map(|(name, cells)| (name.into(), cells.as_array().to_vec()));
        let models = events.iter().map(|event| match is_in_series {
            true => event.0.linearization_in_series(),
            false => event.0.linearization(),
        });
        let models: Vec<_> = models.collect::<Result<_, _>>().map_err(from_job)?;
        ebbtide::GaussNewton::of_members(
            &Vec::from_iter(&models),
            free.collect(),
            owners,
            values.as_slice()?,
        )
        .map(GaussNewton)
        .map_err(from_job)
    }

    #[staticmethod]
    fn evaluate(
        py: Python,
        events: Vec<PyRef<Self>>,
        client: &Client,
        watcher: Watcher,
    ) -> PyResult<Vec<Outcome>> {
        let events = Vec::from_iter(events.iter().map(|event| &event.0));
        let outcomes = watcher
            .wait(py, |watch| ebbtide::Objective::evaluate_all(&events, &client.0, watch))?;
        Ok(outcomes.into_iter().map(Outcome).collect())
    }
}
