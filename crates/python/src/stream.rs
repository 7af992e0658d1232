//! An input that Python reads a part at a time.

use crate::errors::from_job;
use ebbtide::{Precision, Source, Version};
use numpy::PyReadonlyArray1;
use pyo3::exceptions::{PyKeyboardInterrupt, PyValueError};
use pyo3::prelude::*;
use std::io;
use std::sync::Arc;

#[pyclass(frozen)]
pub struct Stream(pub ebbtide::Stream);

#[pymethods]
impl Stream {
    /// `read(start, count)` gives row-major elements, as `read_again` does once they are hashed.
    /// The precision and the version are JSON.
    #[new]
    fn new(
        shape: Vec<usize>,
        facts: &str,
        read: Py<PyAny>,
        read_again: Py<PyAny>,
    ) -> PyResult<Self> {
        let facts = serde_json::from_str(facts).map_err(|it| PyValueError::new_err(it.to_string()));
        let (precision, version): (Precision, Option<Version>) = facts?;
        let source = Arc::new(Reader(read));
        let stream = ebbtide::Stream { shape, precision, source, version };
        Ok(Self(stream.pinned_with(Arc::new(Reader(read_again)))))
    }

    fn checksum(&self, py: Python, name: &str) -> PyResult<String> {
        let checksum = py.detach(|| self.0.checksum(name));
        py.check_signals()?;
        checksum.map_err(|error| from_job(error.into()))
    }
}

struct Reader(Py<PyAny>);

#[derive(FromPyObject)]
enum Elements<'py> {
    Doubles(PyReadonlyArray1<'py, f64>),
    Singles(PyReadonlyArray1<'py, f32>),
}

impl Source for Reader {
    fn read(&self, start: usize, into: &mut [f64]) -> io::Result<()> {
        fn widen<T: Copy + Into<f64>>(given: &[T], into: &mut [f64]) {
            assert_eq!(given.len(), into.len());
            into.iter_mut().zip(given).for_each(|(x, &given)| *x = given.into());
        }
        Python::attach(|py| {
            let mut read = || {
                match self.0.bind(py).call1((start, into.len()))?.extract()? {
                    Elements::Doubles(given) => widen(given.as_slice()?, into),
                    Elements::Singles(given) => widen(given.as_slice()?, into),
                }
                PyResult::Ok(())
            };
            read().map_err(|error| {
                if !error.is_instance_of::<PyKeyboardInterrupt>(py) {
                    return io::Error::other(error.value(py).to_string());
                }
                // SAFETY: it only notes a signal, which Python raises again once the call is over.
                unsafe { pyo3::ffi::PyErr_SetInterrupt() };
                io::ErrorKind::Interrupted.into()
            })
        })
    }
}
