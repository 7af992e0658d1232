//! Tracing a Python model, and its inputs and outputs.

use crate::comm::Comm;
use crate::errors::from_trace;
use crate::operand::{self, Operand, Plain, Subscript};
use crate::run::Program;
use crate::site::{Answer, attempt, or_raise, traced};
use ebbtide_model::{self as model, Cause, DType, Pick, Type};
use pyo3::exceptions::{PyException, PyMemoryError};
use pyo3::prelude::*;
use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

/// An `ebbtide.files.Dataset`, which has opened any array that the library asks about.
struct Dataset {
    arrays: Py<PyAny>,
    names: Vec<String>,
}

impl model::Dataset for Dataset {
    fn names(&self) -> Vec<String> {
        self.names.clone()
    }

    fn ty(&self, name: &str) -> Option<Type> {
        let ty = |py: Python| {
            let array = self.arrays.bind(py).call_method1("kind", (name,))?;
            let dtype = operand::dtype(array.getattr("dtype")?.str()?.to_str()?)?;
            Ok(Type::new(dtype, &array.getattr("shape")?.extract::<Vec<usize>>()?))
        };
        self.names.iter().any(|known| known == name).then(|| or_raise(Python::attach(ty)))
    }

    fn values(&self, name: &str) -> Result<Arc<[f64]>, Cause> {
        let flat = |py: Python| self.arrays.call_method1(py, "flat", (name,))?.extract::<Plain>(py);
        Ok(Python::attach(flat)?.elements.into())
    }
}

/// An `ebbtide.tracing.forked.Forks`.
struct Forks<'py>(Bound<'py, PyAny>);

impl model::Forks for Forks<'_> {
    fn fork(&self, ranks: Range<usize>) -> Result<Option<Range<usize>>, model::Error> {
        let own = self.0.call_method1("fork", (ranks.start, ranks.end));
        let own: Option<_> = own.and_then(|own| own.extract()).map_err(interrupted)?;
        Ok(own.map(|(start, end)| start..end))
    }

    fn report(&self, digests: Option<Vec<model::Digest>>) -> ! {
        unreachable!("the process did not end: {:?}", self.0.call_method1("report", (digests,)))
    }

    fn collect(&self) -> Result<Vec<model::Digest>, model::Error> {
        self.0.call_method0("collect").and_then(|all| all.extract()).map_err(interrupted)
    }
}

fn interrupted(error: PyErr) -> model::Error {
    model::Error::Interrupted(error.into())
}

/// `notes` is a dict, which the model may add to as it is traced.
#[pyfunction]
pub fn trace(
    ranks: usize,
    plain_ranks: bool,
    dataset: Bound<PyAny>,
    model: Bound<PyAny>,
    notes: Bound<PyAny>,
    forks: Option<Bound<PyAny>>,
) -> PyResult<Program> {
    let names = dataset.getattr("names")?.extract()?;
    let dataset = Arc::new(Dataset { arrays: dataset.unbind(), names });
    let aim = if plain_ranks { model::Aim::PlainRanks } else { ebbtide::Problem::BLOCKS };
    let forks = forks.map(Forks);
    let forks = forks.as_ref().map(|forks| forks as _);
    let program = model::trace_serially(ranks, aim, dataset, forks, |comm| {
        let py = model.py();
        match model.call1((Comm(comm.clone()),)) {
            Err(e)
                if e.is_instance_of::<PyMemoryError>(py)
                    || !e.is_instance_of::<PyException>(py) =>
            {
                model::Error::interrupt(e)
            }
            outcome => drop(or_raise(outcome)),
        }
    });
    let mut program = program.map_err(from_trace)?;
    let notes: BTreeMap<String, String> = notes.extract()?;
    program.notes.extend(notes.into_iter().map(|(name, text)| (name.into(), text.into())));
    Ok(Program(Arc::new(program.into())))
}

#[pyclass(frozen)]
pub struct Input(pub model::Input);

#[pymethods]
impl Input {
    #[new]
    fn new(py: Python, name: &str) -> PyResult<Self> {
        attempt(py, || Self(model::input(name)))
    }

    fn read(&self, py: Python, index: Subscript) -> Answer {
        traced(py, || self.0.read_part(&index.of(self.0.shape())))
    }

    /// Notes that the model has taken the plain values.
    fn shape_program(&self, py: Python) -> Answer {
        traced(py, || drop(self.0.values()))
    }
}

#[pyfunction]
pub fn has_input(py: Python, name: &str) -> PyResult<bool> {
    attempt(py, || model::has_input(name))
}

#[pyfunction]
pub fn default_wrt(py: Python, names: Vec<String>) -> Answer {
    traced(py, || model::default_wrt(&names))
}

#[pyfunction]
pub fn add_misfit(py: Python, x: Operand, own: bool, compare: bool) -> Answer {
    traced(py, || add_term(x.into(), own, compare))
}

pub fn add_term(x: model::Traced, own: bool, compare: bool) {
    match (own, compare) {
        (_, false) => model::add_uncompared_misfit(x),
        (true, true) => model::add_own_misfit(x),
        (false, true) => model::add_misfit(x),
    }
}

#[pyfunction]
pub fn own_output(py: Python, name: &str) -> Answer {
    traced(py, || model::own_output(name))
}

#[pyfunction]
pub fn add_shared_misfit(py: Python, x: Operand, team: &Comm) -> Answer {
    traced(py, || model::add_shared_misfit(x, &team.0))
}

#[pyfunction]
pub fn rank_tolerance(py: Python, tolerance: f64) -> Answer {
    traced(py, || model::rank_tolerance(tolerance))
}

#[pyfunction]
pub fn check(py: Python, condition: Operand, message: &str) -> Answer {
    traced(py, || model::check(condition.get().cast(DType::Bool), message))
}

#[pyfunction]
pub fn record(py: Python, name: &str, x: Operand) -> Answer {
    traced(py, || model::record(name, x))
}

#[pyfunction]
pub fn record_part(
    py: Python,
    name: &str,
    x: Operand,
    shape: Vec<usize>,
    place: Vec<Vec<usize>>,
) -> Answer {
    let place: Vec<_> = place.into_iter().map(|indices| Pick::List(indices.into())).collect();
    traced(py, || model::record_part(name, &shape, &place, x))
}
