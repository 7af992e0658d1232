//! The Gauss-Newton matrix of a calibration's free cells, and the posterior that follows from it.

use crate::calibration::{Controls, heed_signals};
use crate::errors::InputError;
use crate::run::{Client, Watcher};
use numpy::{PyArray1, PyReadonlyArray1};
use pyo3::prelude::*;

type Vector<'py> = Bound<'py, PyArray1<f64>>;

#[pyclass(frozen)]
pub struct GaussNewton(pub ebbtide::GaussNewton);

#[pymethods]
impl GaussNewton {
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
        let (controls, mut interruption) = (controls.0.clone(), None);
        let mut heed = || {
            heed_signals().map_err(|raised| {
                interruption = Some(raised);
                ebbtide::Error::Cancelled
            })
        };
        let posterior = watcher.wait(py, |watch| {
            self.0.posterior_heeding(&client.0, controls, modes, watch, &mut heed)
        });
        interruption.map_or(posterior.map(Posterior), Err)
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

    fn std<'py>(&self, py: Python<'py>) -> PyResult<Vector<'py>> {
        Ok(PyArray1::from_vec(py, py.detach(|| self.0.std_heeding(&mut heed_signals))?))
    }

    fn draw<'py>(&self, noise: PyReadonlyArray1<'py, f64>) -> PyResult<Vector<'py>> {
        let unbounded =
            "there are no samples, since nothing bounds some values: give a `prior_sigma`";
        let draw = self.0.draw(noise.as_slice()?).ok_or_else(|| InputError::new_err(unbounded))?;
        Ok(PyArray1::from_vec(noise.py(), draw))
    }
}
