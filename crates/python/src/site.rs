//! The model's current line, and the way into and out of the modelling library.

use crate::errors::{TraceError, from_trace};
use crate::operand::Export;
use pyo3::intern;
use pyo3::prelude::*;
use pyo3::sync::PyOnceLock;
use pyo3::types::PyString;
use rustc_hash::FxHashMap;
use std::cell::RefCell;
use std::path::MAIN_SEPARATOR;
use std::rc::Rc;

pub type Answer = PyResult<Py<PyAny>>;

/// Runs library code on behalf of the model's current line.
pub fn attempt<T>(py: Python, call: impl FnOnce() -> T) -> PyResult<T> {
    ebbtide_model::attempt(&site(py)?, call).map_err(from_trace)
}

/// As [`attempt`], for code that gives traced values.
pub fn traced<T: Export>(py: Python, call: impl FnOnce() -> T) -> Answer {
    attempt(py, || call().export(py))?
}

/// Passes a Python exception up through the library, to be raised again by [`attempt`].
pub fn or_raise<T>(result: PyResult<T>) -> T {
    result.unwrap_or_else(|exception| ebbtide_model::raise(exception))
}

#[pyfunction]
pub fn trace_error(py: Python, message: &str) -> PyResult<PyErr> {
    Ok(TraceError::new_err(format!("{}: {message}", site(py)?)))
}

/// Ends an [`attempt`] with a mistake of the model's that only this layer can see.
pub fn refuse(message: &str) -> ! {
    ebbtide_model::raise(or_raise(Python::attach(|py| trace_error(py, message))))
}

/// `file:line` of the innermost frame outside the tracing layer and NumPy. The file's folder is
/// left out, so that a job is the same job wherever its model is kept.
fn site(py: Python) -> PyResult<Rc<str>> {
    static GET_FRAME: PyOnceLock<Py<PyAny>> = PyOnceLock::new();
    let mut frame = GET_FRAME.import(py, "sys", "_getframe")?.call0()?;
    while !frame.is_none() {
        if let Some(site) = known_site(&frame)? {
            return Ok(site);
        }
        frame = frame.getattr(intern!(py, "f_back"))?;
    }
    Ok("python".into())
}

/// Every rank comes through the same places, and Python is slow to find a line's number.
fn known_site(frame: &Bound<PyAny>) -> PyResult<Option<Rc<str>>> {
    const MOST: usize = 1 << 16;
    /// By the code's address, which holding it reserves, and the place in it.
    type Sites = FxHashMap<(usize, isize), (Py<PyAny>, Option<Rc<str>>)>;
    thread_local!(static SITES: RefCell<Sites> = RefCell::default());
    let py = frame.py();
    let code = frame.getattr(intern!(py, "f_code"))?;
    let key = (code.as_ptr().addr(), frame.getattr(intern!(py, "f_lasti"))?.extract()?);
    if let Some(site) = SITES.with_borrow(|sites| Some(sites.get(&key)?.1.clone())) {
        return Ok(site);
    }
    let site = own_site(frame, &code)?;
    if SITES.with_borrow(|sites| sites.len() >= MOST) {
        SITES.take();
    }
    SITES.with_borrow_mut(|sites| sites.insert(key, (code.unbind(), site.clone())));
    Ok(site)
}

/// A frame's `file:line`, unless it is a library's.
fn own_site(frame: &Bound<PyAny>, code: &Bound<PyAny>) -> PyResult<Option<Rc<str>>> {
    let libraries: Vec<String> =
        frame.py().import("ebbtide.tracing")?.getattr("LIBRARY_PATHS")?.extract()?;
    let file = code.getattr("co_filename")?;
    let file = file.cast::<PyString>()?.to_string_lossy();
    if libraries.iter().any(|library| file.starts_with(library)) {
        return Ok(None);
    }
    let line: u32 = frame.getattr("f_lineno")?.extract()?;
    let name = file.rsplit(MAIN_SEPARATOR).next().unwrap_or_default();
    Ok(Some(format!("{name}:{line}").into()))
}

/// For a name that the Python layer should never have given.
pub fn unknown(name: &str) -> ! {
    ebbtide_model::raise(format!("the native layer has nothing named `{name}`"))
}
