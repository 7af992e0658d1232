//! Unstructured meshes.

use crate::comm::Comm;
use crate::operand::{Export, Operand};
use crate::site::{Answer, attempt, traced, unknown};
use crate::trace::Input;
use ebbtide_model::{self as model, Traced};
use numpy::{PyArray1, PyReadonlyArray1};
use pyo3::prelude::*;

#[pyclass(frozen)]
pub struct Mesh(model::Mesh);

#[pymethods]
impl Mesh {
    #[new]
    fn new(
        py: Python,
        comm: &Comm,
        nodes: usize,
        elements: PyReadonlyArray1<usize>,
        corners: usize,
        layers: usize,
    ) -> PyResult<Self> {
        let elements = elements.as_slice()?;
        attempt(py, || Self(model::Mesh::new(&comm.0, nodes, elements, corners, layers)))
    }

    #[staticmethod]
    fn from_input(
        py: Python,
        comm: &Comm,
        nodes: usize,
        elements: &Input,
        layers: usize,
    ) -> PyResult<Self> {
        attempt(py, || Self(model::Mesh::from_input(&comm.0, nodes, &elements.0, layers)))
    }

    fn numbers<'py>(&self, py: Python<'py>, name: &str) -> PyResult<Bound<'py, PyArray1<i64>>> {
        let numbers = attempt(py, || match name {
            "owners" => self.0.owners(),
            "own_nodes" => self.0.own_nodes(),
            "padded_nodes" => self.0.padded_nodes(),
            "elements" => self.0.elements(),
            _ => unknown(name),
        })?;
        Ok(PyArray1::from_iter(py, numbers.iter().map(|&number| number as i64)))
    }

    fn owns_element(&self, py: Python) -> Answer {
        traced(py, || self.0.owns_element())
    }

    fn read(&self, py: Python, name: &str, input: &Input, record: Option<Operand>) -> Answer {
        traced(py, || {
            let (input, record) = (&input.0, record.map(Traced::from));
            match name {
                "own_nodes" => self.0.read(input, record),
                "padded_nodes" => self.0.read_padded(input, record),
                "elements" => self.0.read_elements(input, record),
                _ => unknown(name),
            }
        })
    }

    fn exchange(&self, py: Python, fields: Vec<Operand>) -> Answer {
        traced(py, || self.0.exchange(&Operand::all(&fields)))
    }

    fn assemble(&self, py: Python, corners: Vec<Operand>) -> Answer {
        traced(py, || self.0.assemble(&Operand::all(&corners)))
    }

    /// The methods that take only a field.
    fn apply(&self, py: Python, name: &str, field: Operand) -> Answer {
        attempt(py, || match name {
            "interior" => self.0.interior(field.get()).export(py),
            "at_corners" => self.0.at_corners(field.get()).export(py),
            "sum" => self.0.sum(field.get()).export(py),
            _ => unknown(name),
        })?
    }

    fn record_adjoint(&self, py: Python, name: &str, field: Operand, every: u64) -> Answer {
        traced(py, || self.0.record_adjoint(name, field.get(), every))
    }

    fn record(&self, py: Python, name: &str, field: Operand) -> Answer {
        traced(py, || self.0.record(name, field.get()))
    }
}
