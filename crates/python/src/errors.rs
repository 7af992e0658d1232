//! Rust's errors as the package's exceptions.

use pyo3::import_exception;
use pyo3::prelude::*;

import_exception!(ebbtide.errors, Error);
import_exception!(ebbtide.errors, InputError);
import_exception!(ebbtide.errors, Refused);
import_exception!(ebbtide.errors, RunError);
import_exception!(ebbtide.errors, TraceError);

#[pyfunction]
pub fn printable(text: &str) -> String {
    ebbtide::printable(text)
}

#[pyfunction]
pub fn printable_line(text: &str) -> String {
    ebbtide::printable_line(text)
}

pub fn from_job(error: ebbtide::Error) -> PyErr {
    let message = error.to_string();
    match error {
        ebbtide::Error::Refused(_) => Refused::new_err(message),
        ebbtide::Error::Input(_) | ebbtide::Error::Io { .. } => InputError::new_err(message),
        ebbtide::Error::Model(_) => RunError::new_err(message),
        _ => Error::new_err(message),
    }
}

pub fn from_trace(error: ebbtide_model::Error) -> PyErr {
    match error {
        ebbtide_model::Error::Foreign(foreign) => match foreign.downcast::<PyErr>() {
            Ok(exception) => *exception,
            Err(other) => Error::new_err(other.to_string()),
        },
        other => TraceError::new_err(other.to_string()),
    }
}
