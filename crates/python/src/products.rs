//! Products with a model's Jacobian and Hessian, and what a model says for their sake.

use crate::comm::Comm;
use crate::errors::from_job;
use crate::operand::{Operand, Plain};
use crate::options::Options;
use crate::run::{Client, Outcome, Problem, Watcher};
use crate::site::{Answer, traced};
use ebbtide::{Product, Tensor};
use ebbtide_model::{self as model, Pick};
use pyo3::prelude::*;
use std::collections::BTreeMap;

#[pyclass(frozen)]
pub struct Linearization(pub ebbtide::Linearization);

#[pymethods]
impl Linearization {
    #[new]
    fn new(problem: &Problem, options: &Options) -> PyResult<Self> {
        ebbtide::Linearization::new(problem.0.clone(), options.0.clone())
            .map(Self)
            .map_err(from_job)
    }

    fn at(&self, py: Python, values: BTreeMap<String, Plain>) -> PyResult<Self> {
        py.detach(|| self.0.at(tensors(values))).map(Self).map_err(from_job)
    }

    fn forward(&self, py: Python, client: &Client, watcher: Watcher) -> PyResult<Outcome> {
        watcher.wait(py, |watch| self.0.forward(&client.0, watch)).map(Outcome)
    }

    fn multiply(
        &self,
        py: Python,
        client: &Client,
        product: &str,
        results: Option<Vec<String>>,
        vector: BTreeMap<String, Plain>,
        watcher: Watcher,
    ) -> PyResult<Outcome> {
        let product = match product {
            "jvp" => Product::Jvp(results.map(|names| names.into_iter().map(Into::into).collect())),
            "vjp" => Product::Vjp,
            "gauss_newton" => Product::GaussNewton,
            "hvp" => Product::Hvp,
            other => unreachable!("`{other}` is no product"),
        };
        let vector = tensors(vector);
        watcher.wait(py, |watch| self.0.multiply(&client.0, &product, vector, watch)).map(Outcome)
    }
}

fn tensors(arrays: BTreeMap<String, Plain>) -> ebbtide::Tensors {
    let tensor = |Plain { shape, elements, .. }| Tensor { shape, elements };
    arrays.into_iter().map(|(name, x)| (name.into(), tensor(x))).collect()
}

#[pyfunction]
pub fn add_residuals(
    py: Python,
    x: Operand,
    own: bool,
    compare: bool,
    team: Option<&Comm>,
) -> Answer {
    traced(py, || {
        model::add_residuals_by(x, |terms| match team {
            Some(team) => model::add_shared_misfit(terms, &team.0),
            None => crate::trace::add_term(terms, own, compare),
        })
    })
}

/// `part` is a global shape, and the indices along each of its axes.
#[pyfunction]
pub fn record_adjoint(
    py: Python,
    name: &str,
    x: Operand,
    every: u64,
    part: Option<(Vec<usize>, Vec<Vec<usize>>)>,
) -> Answer {
    traced(py, || {
        let Some((shape, place)) = part else { return model::record_adjoint(name, x.get(), every) };
        let place = Vec::from_iter(place.into_iter().map(|indices| Pick::List(indices.into())));
        model::record_adjoint_part(name, &shape, &place, x.get(), every)
    })
}
