//! The library's writers, so that a file is the same whether Python or the command has saved it.

use ebbtide::files::{self, Values, Variable, npz};
use numpy::{PyReadonlyArrayDyn, PyUntypedArrayMethods};
use pyo3::prelude::*;
use pyo3::pybacked::PyBackedBytes;
use std::fs::File;
use std::io::{self, BufWriter, Write};
use std::path::PathBuf;

#[derive(FromPyObject)]
pub enum Array<'py> {
    /// In row-major order.
    Doubles(PyReadonlyArrayDyn<'py, f64>),
    Npy(PyBackedBytes),
}

/// `make` is given the path to write to.
#[pyfunction]
pub fn replace_whole(py: Python, path: PathBuf, make: Py<PyAny>) -> io::Result<()> {
    py.detach(|| {
        files::replace_whole(&path, |staged| {
            Python::attach(|py| make.call1(py, (staged,))).map(drop).map_err(io::Error::other)
        })
    })
}

/// Each array has its name, units and axes. `attributes` is JSON.
#[pyfunction]
pub fn write_npz(
    py: Python,
    path: PathBuf,
    arrays: Vec<(String, Array, Option<String>, Vec<String>)>,
    attributes: Option<&str>,
) -> io::Result<()> {
    let mut variables = Vec::new();
    for (name, array, units, axes) in &arrays {
        let values = match array {
            Array::Doubles(array) => {
                let elements = array.as_slice().map_err(io::Error::other)?;
                Values::Doubles { shape: array.shape(), elements }
            }
            Array::Npy(bytes) => Values::Npy(bytes),
        };
        let (name, units, axes) = (name.clone(), units.clone(), axes.clone());
        variables.push(Variable { name, values, units, axes });
    }
    py.detach(|| {
        let mut file = BufWriter::new(File::create(path)?);
        npz::write(&mut file, &variables, attributes.map(serde_json::from_str).transpose()?)?;
        file.flush()
    })
}

#[pyfunction]
pub fn name_axes(variable: &str, axes: Vec<Option<String>>, variables: Vec<String>) -> Vec<String> {
    files::name_axes(variable, axes, &variables)
}

/// What a result's `input_checksums` has for an array, which is given in parts.
#[pyclass]
pub struct Checksum(blake3::Hasher);

#[pymethods]
impl Checksum {
    #[new]
    fn new() -> Self {
        Self(blake3::Hasher::new())
    }

    fn add(&mut self, little_endian_doubles: &[u8]) {
        self.0.update(little_endian_doubles);
    }

    fn __str__(&self) -> String {
        self.0.finalize().to_string()
    }
}
