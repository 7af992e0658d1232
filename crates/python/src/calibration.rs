//! The search for the best inputs, which `ebbtide.calibration` answers with gradients.

use crate::errors::{InputError, RunError};
use ebbtide_calibration::{self as calibration, Comparison, Failure, Limits};
use numpy::{PyArray1, PyReadonlyArray1};
use pyo3::prelude::*;
use pyo3::types::PyDict;
use std::sync::Arc;

type Vector<'py, T = f64> = Bound<'py, PyArray1<T>>;

#[pyclass]
pub struct Controls(pub Arc<calibration::Controls>);

pub fn settings(given: &Bound<PyDict>) -> PyResult<calibration::Settings> {
    fn vector<T: numpy::Element + Copy>(
        given: &Bound<PyAny>,
        key: &str,
    ) -> PyResult<Option<Vec<T>>> {
        let array: Option<PyReadonlyArray1<T>> = given.get_item(key)?.extract()?;
        Ok(array.map(|array| array.as_array().to_vec()))
    }
    let given = given.as_any();
    Ok(calibration::Settings {
        name: given.get_item("name")?.extract()?,
        shape: given.get_item("shape")?.extract()?,
        free: vector(given, "free")?.unwrap_or_default(),
        wet: vector(given, "wet")?.unwrap_or_default(),
        start: vector(given, "start")?.unwrap_or_default(),
        lower: vector(given, "lower")?,
        upper: vector(given, "upper")?,
        scale: vector(given, "scale")?,
        prior_mean: vector(given, "prior_mean")?,
        prior_sigma: vector(given, "prior_sigma")?,
        smoothing: vector(given, "smoothing")?.unwrap_or_default(),
        periodic: given.get_item("periodic")?.extract()?,
    })
}

/// A bad setting, or Ctrl-C.
struct Raised(PyErr);

impl From<calibration::Invalid> for Raised {
    fn from(invalid: calibration::Invalid) -> Self {
        Self(InputError::new_err(invalid.to_string()))
    }
}

#[pyfunction]
pub fn add_up<'py>(py: Python<'py>, terms: Vec<PyReadonlyArray1<f64>>) -> PyResult<Vector<'py>> {
    let terms = terms.iter().map(|term| term.as_slice()).collect::<Result<Vec<_>, _>>()?;
    Ok(PyArray1::from_vec(py, calibration::vector::add_up(&terms)))
}

pub fn heed_signals() -> PyResult<()> {
    Python::attach(|py| py.check_signals())
}

#[pymethods]
impl Controls {
    #[new]
    fn new(py: Python, each: Vec<Bound<PyDict>>) -> PyResult<Self> {
        let each = each.iter().map(settings).collect::<PyResult<_>>()?;
        let made = || calibration::Controls::of(each, &mut || heed_signals().map_err(Raised));
        Ok(Self(py.detach(made).map_err(|Raised(error)| error)?.into()))
    }

    fn values<'py>(&self, z: PyReadonlyArray1<'py, f64>) -> PyResult<Vector<'py>> {
        Ok(PyArray1::from_vec(z.py(), self.0.values(z.as_slice()?)))
    }

    /// The prior's term and the cost's gradient for `z`, from the misfit's for the values.
    fn cost<'py>(
        &self,
        z: PyReadonlyArray1<f64>,
        slopes: PyReadonlyArray1<'py, f64>,
    ) -> PyResult<(f64, Vector<'py>)> {
        let z = z.as_slice()?;
        let (prior, gradient) = self.0.cost(z, &self.0.times_scale(slopes.as_slice()?));
        Ok((prior, PyArray1::from_vec(slopes.py(), gradient)))
    }

    /// For each input, as JSON.
    fn departures(&self, values: PyReadonlyArray1<f64>) -> PyResult<String> {
        Ok(serde_json::json!(self.0.departures(values.as_slice()?)).to_string())
    }
}

/// A question of the search. `tolerances` are those of the misfit and the gradient, if the answer
/// is to be compared.
#[pyclass(get_all)]
pub struct Question {
    values: Py<PyArray1<f64>>,
    tolerances: Option<(f64, f64)>,
}

/// A point that the search has reached. `answer` counts those that came before its own.
#[pyclass(get_all)]
pub struct Iterate {
    values: Py<PyArray1<f64>>,
    answer: usize,
    misfit: f64,
    prior: f64,
    steepness: f64,
    /// Whether it has converged, and why it has ended, if it has.
    end: Option<(bool, String)>,
}

#[derive(IntoPyObject)]
enum Step {
    /// The values, and the direction.
    Product(Py<PyArray1<f64>>, Py<PyArray1<f64>>),
    Question(Question),
    Iterate(Iterate),
}

#[pyclass]
pub struct Search(calibration::Search);

#[pymethods]
impl Search {
    #[new]
    #[pyo3(signature = (controls, iterations, tolerance, is_compared, is_gauss_newton = false))]
    fn new(
        controls: &Controls,
        iterations: usize,
        tolerance: f64,
        is_compared: bool,
        is_gauss_newton: bool,
    ) -> Self {
        let limits = Limits { iterations, tolerance, is_compared };
        let search = calibration::Search::new(controls.0.clone(), limits);
        Self(if is_gauss_newton { search.by_gauss_newton() } else { search })
    }

    fn advance(&mut self, py: Python) -> PyResult<Step> {
        use calibration::Step::{Ask, Ended, Multiply, Reached};
        let array = |values| PyArray1::from_vec(py, values).unbind();
        let step = py.detach(|| self.0.advance()).map_err(|Failure(why)| RunError::new_err(why))?;
        let (point, values, end) = match step {
            Ask { values, comparison } => {
                let tolerances = match comparison {
                    Comparison::None => None,
                    Comparison::Within { misfit, gradient } => Some((misfit, gradient)),
                };
                return Ok(Step::Question(Question { values: array(values), tolerances }));
            }
            Multiply { values, direction } => {
                return Ok(Step::Product(array(values), array(direction)));
            }
            Reached { point, values } => (point, values, None),
            Ended { point, values, end } => {
                (point, values, Some((end.is_converged(), end.to_string())))
            }
        };
        Ok(Step::Iterate(Iterate {
            values: array(values),
            answer: point.number,
            misfit: point.misfit,
            prior: point.prior,
            steepness: point.steepness,
            end,
        }))
    }

    fn tell(&mut self, misfit: f64, gradient: PyReadonlyArray1<f64>) -> PyResult<()> {
        self.0.tell(Ok((misfit, gradient.as_slice()?)));
        Ok(())
    }

    fn tell_of_failure(&mut self, why: String) {
        self.0.tell(Err(Failure(why)));
    }

    fn tell_product(&mut self, product: Option<PyReadonlyArray1<f64>>) -> PyResult<()> {
        self.0.tell_product(product.as_ref().map(|x| x.as_slice()).transpose()?);
        Ok(())
    }

    fn stop(&mut self) {
        self.0.stop();
    }
}
