//! The Gauss-Newton matrix of a calibration's free cells, and the posterior that follows from it.

use crate::calibration::Controls;
use crate::errors::{InputError, from_job};
use crate::objective::Objective;
use crate::run::{Client, Watcher};
use numpy::{PyArray1, PyReadonlyArray1};
use pyo3::prelude::*;

type Vector<'py> = Bound<'py, PyArray1<f64>>;

#[pyclass(frozen)]
pub struct GaussNewton(ebbtide::GaussNewton);

#[pymethods]
impl GaussNewton {
    #[new]
    fn new(
        objective: &Objective,
        free: Vec<(String, PyReadonlyArray1<bool>)>,
        values: PyReadonlyArray1<f64>,
    ) -> PyResult<Self> {
        let free = free.into_iter().map(|(name, cells)| (name.into(), cells.as_array().to_vec()));
        let (model, values) = (objective.0.linearization().map_err(from_job)?, values.as_slice()?);
        ebbtide::GaussNewton::new(&model, free.collect(), values).map(Self).map_err(from_job)
    }

    fn multiply<'py>(
        &self,
        client: &Client,
        direction: PyReadonlyArray1<'py, f64>,
        watcher: Watcher,
    ) -> PyResult<Vector<'py>> {
        let (py, direction) = (direction.py(), direction.as_slice()?);
        let product = watcher.wait(py, |watch| self.0.multiply(&client.0, direction, watch))?;
        Ok(PyArray1::from_vec(py, product))
    }

    fn posterior(
        &self,
        py: Python,
        client: &Client,
        controls: &Controls,
        modes: usize,
        watcher: Watcher,
    ) -> PyResult<Posterior> {
        let controls = controls.0.clone();
        watcher.wait(py, |watch| self.0.posterior(&client.0, controls, modes, watch)).map(Posterior)
    }
}

#[pyclass(frozen)]
pub struct Posterior(ebbtide_calibration::Posterior);

#[pymethods]
impl Posterior {
    fn eigenvalues<'py>(&self, py: Python<'py>) -> Vector<'py> {
        PyArray1::from_slice(py, &self.0.eigenvalues)
    }

    fn first_left_out(&self) -> f64 {
        self.0.first_left_out
    }

    fn has_enough_modes(&self) -> bool {
        self.0.has_enough_modes()
    }

    fn std<'py>(&self, py: Python<'py>) -> Vector<'py> {
        PyArray1::from_vec(py, py.detach(|| self.0.std()))
    }

    fn draw<'py>(&self, noise: PyReadonlyArray1<'py, f64>) -> PyResult<Vector<'py>> {
        let unbounded = "there are no samples, since nothing bounds some values: give a `prior_sigma`";
        let draw = self.0.draw(noise.as_slice()?).ok_or_else(|| InputError::new_err(unbounded))?;
        Ok(PyArray1::from_vec(noise.py(), draw))
    }
}
