//! Python's keywords as a job's options.

use crate::errors::{InputError, from_job};
use pyo3::exceptions::PyTypeError;
use pyo3::prelude::*;
use pyo3::types::{PyBool, PyDict, PyFrozenSet, PySet, PyString};
use std::fmt::Display;
use std::str::FromStr;

#[pyclass(frozen)]
pub struct Options(pub ebbtide::Options);

#[pymethods]
impl Options {
    #[new]
    #[pyo3(signature = (**keywords))]
    fn new(py: Python, keywords: Option<Bound<PyDict>>) -> PyResult<Self> {
        let given = keywords.map_or_else(|| Ok(PyDict::new(py)), |all| all.copy())?;
        let mut keywords = Keywords { given, known: Vec::new() };
        let options = ebbtide::Options {
            wrt: keywords.take("wrt", names)?.unwrap_or_default(),
            slopes: keywords
                .take("slopes", |x| ebbtide::parse_slopes(&x.str()?.to_cow()?).map_err(from_job))?,
            memory: keywords.take("memory", size)?,
            max_recompute: keywords.take("max_recompute", number)?,
            disk: keywords.take("disk", size)?,
            machines: keywords.take("machines", number)?,
            threads: keywords.take("threads", number)?,
            ranks_per_process: keywords.take("ranks_per_process", number)?,
            checkpoint_interval: keywords.take("checkpoint_interval", number)?,
            fresh: keywords.take("fresh", |x| x.extract())?.unwrap_or_default(),
            series: keywords.take("series", |x| x.str()?.extract())?,
            inputs_name: keywords.take("inputs_name", |x| x.str()?.extract())?,
            interpret: keywords.take("interpret", |x| x.extract())?.unwrap_or_default(),
            vectors: keywords.take("vectors", |x| {
                x.extract::<String>()?.parse().map_err(|why| InputError::new_err(format!("{why}")))
            })?,
            delays: keywords.take("delays", number)?,
        };
        keywords.refuse_the_rest()?;
        if options.interpret && options.vectors.is_some() {
            return Err(InputError::new_err("`interpret` cannot be used with `vectors`"));
        }
        Ok(Self(options))
    }

    #[getter]
    fn wrt(&self) -> &[String] {
        &self.0.wrt
    }
}

struct Keywords<'py> {
    given: Bound<'py, PyDict>,
    known: Vec<&'static str>,
}

impl<'py> Keywords<'py> {
    /// `None` and `False` both leave an option out.
    fn take<T>(
        &mut self,
        name: &'static str,
        read: impl FnOnce(&Bound<'py, PyAny>) -> PyResult<T>,
    ) -> PyResult<Option<T>> {
        self.known.push(name);
        let value = self.given.call_method1("pop", (name, false))?;
        if value.is_none() || value.is(PyBool::new(value.py(), false)) {
            return Ok(None);
        }
        read(&value).map(Some).map_err(|why| {
            InputError::new_err(format!("`{name}` cannot be {value:?}: {}", why.value(value.py())))
        })
    }

    fn refuse_the_rest(self) -> PyResult<()> {
        let Some(name) = self.given.keys().into_iter().next() else { return Ok(()) };
        Err(PyTypeError::new_err(format!(
            "there is no option named `{name}`, only the function's own arguments and {}",
            self.known.join(", ")
        )))
    }
}

/// One text or several, each of which may list names with commas.
fn names(value: &Bound<PyAny>) -> PyResult<Vec<String>> {
    let mut texts: Vec<String> = match value.is_instance_of::<PyString>() {
        true => vec![value.extract()?],
        false => value.try_iter()?.map(|name| name?.extract()).collect::<PyResult<_>>()?,
    };
    // A set's order changes from one Python to the next.
    if value.is_instance_of::<PySet>() || value.is_instance_of::<PyFrozenSet>() {
        texts.sort();
    }
    Ok(texts.iter().flat_map(|text| text.split(',')).map(String::from).collect())
}

/// Bytes, or text such as `128MiB`.
fn size(value: &Bound<PyAny>) -> PyResult<u64> {
    ebbtide::parse_size(&value.str()?.to_cow()?).map_err(from_job)
}

/// A number, or text that spells one, as on the command line.
fn number<T: FromStr<Err: Display>>(value: &Bound<PyAny>) -> PyResult<T> {
    value.str()?.to_cow()?.parse().map_err(|why| InputError::new_err(format!("{why}")))
}
