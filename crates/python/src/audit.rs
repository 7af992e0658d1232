//! Tells the package of each file that Python opens.
//!
//! An audit hook cannot be removed, and is called for every `id()`. One that was written in Python
//! slowed tracing by a sixth, so this one picks out the openings first.

use pyo3::ffi::PyObject;
use pyo3::prelude::*;
use std::ffi::{CStr, c_char, c_int, c_void};

type Hook = unsafe extern "C" fn(*const c_char, *mut PyObject, *mut c_void) -> c_int;

unsafe extern "C" {
    // Every supported Python exports it, though the limited API's headers leave it out.
    fn PySys_AddAuditHook(hook: Hook, data: *mut c_void) -> c_int;
}

/// From now on, calls `listener` with the path, mode and flags of each opening, in any thread.
#[pyfunction]
pub fn listen_to_openings(listener: Bound<PyAny>) -> PyResult<()> {
    let py = listener.py();
    // SAFETY: the thread is attached, and the listener is never released.
    match unsafe { PySys_AddAuditHook(hook, listener.into_ptr().cast()) } {
        0 => Ok(()),
        _ => Err(PyErr::fetch(py)),
    }
}

unsafe extern "C" fn hook(event: *const c_char, args: *mut PyObject, data: *mut c_void) -> c_int {
    // SAFETY: Python gives a terminated name, and calls from an attached thread with a tuple.
    unsafe {
        if CStr::from_ptr(event) != c"open" {
            return 0;
        }
        let answer = pyo3::ffi::PyObject_CallObject(data.cast(), args);
        pyo3::ffi::Py_XDECREF(answer);
        if answer.is_null() { -1 } else { 0 }
    }
}
