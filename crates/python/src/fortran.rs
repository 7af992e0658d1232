//! Fortran sources, and the values that pass between them and Python.

use crate::errors::{InputError, TraceError};
use crate::operand::{self, Export, Operand, Plain};
use crate::site::{Answer, attempt, or_raise, refuse};
use ebbtide_fortran::{self as fortran, Call, Given, Moment, Options, Program, Reading};
use numpy::{PyArray1, PyArrayMethods};
use pyo3::prelude::*;
use pyo3::types::{PyDict, PyList, PyString, PyTuple};
use std::path::{Path, PathBuf};
use std::rc::Rc;
use std::sync::Arc;

#[pyclass(frozen)]
pub struct FortranSource(Arc<fortran::Source>);

#[pyclass(frozen, unsendable)]
pub struct FortranVariables(fortran::Variables);

/// Only within [`attempt`].
fn given(value: &Bound<PyAny>) -> PyResult<Given> {
    Ok(if value.is_none() {
        Given::Unset
    } else if let Ok(text) = value.cast::<PyString>() {
        Given::Text(text.extract()?)
    } else if value.is_instance_of::<PyDict>() {
        Given::Record(named(value)?)
    } else if let Ok(items) = value.cast::<PyList>() {
        Given::List(items.iter().map(|item| given(&item)).collect::<PyResult<_>>()?)
    } else {
        match value.extract()? {
            Operand::Traced(x) => x.into(),
            Operand::Plain(Plain { dtype, shape, elements }) => {
                Given::Known { dtype, shape, elements: elements.into() }
            }
        }
    })
}

fn named(values: &Bound<PyAny>) -> PyResult<Vec<(String, Given)>> {
    values
        .cast::<PyDict>()?
        .iter()
        .map(|(name, value)| Ok((name.extract()?, given(&value)?)))
        .collect()
}

impl Export for Given {
    fn export(self, py: Python) -> Answer {
        Ok(match self {
            Self::Traced(x) => x.export(py)?,
            Self::Known { dtype, shape, elements } => {
                let array = PyArray1::from_slice(py, &elements)
                    .reshape(&shape[..])?
                    .call_method1("astype", (operand::dtype_name(dtype),))?;
                if shape.is_empty() { array.call_method0("item")? } else { array }.unbind()
            }
            Self::Text(text) => PyString::new(py, &text).into_any().unbind(),
            Self::Record(parts) => {
                let dict = PyDict::new(py);
                parts
                    .into_iter()
                    .try_for_each(|(name, part)| dict.set_item(name, part.export(py)?))?;
                dict.into_any().unbind()
            }
            Self::List(items) => {
                items.export(py)?.bind(py).cast::<PyTuple>()?.to_list().into_any().unbind()
            }
            Self::Unset => py.None(),
        })
    }
}

fn from_netcdf<T>(ask: impl FnOnce(Bound<PyModule>) -> PyResult<T>) -> Result<T, String> {
    Python::attach(|py| ask(py.import("ebbtide.tracing.fortran_netcdf")?))
        .map_err(|error| error.to_string())
}

fn netcdf_header(path: &Path) -> Result<fortran::Header, String> {
    from_netcdf(|module| {
        let (dimensions, variables, attributes): (_, Vec<(_, _, _, Bound<PyAny>)>, Bound<PyAny>) =
            module.call_method1("header", (path,))?.extract()?;
        let variables = variables.into_iter().map(|(name, xtype, dimensions, attributes)| {
            Ok(fortran::Variable { name, xtype, dimensions, attributes: named(&attributes)? })
        });
        let variables = variables.collect::<PyResult<_>>()?;
        Ok(fortran::Header { dimensions, variables, attributes: named(&attributes)? })
    })
}

fn netcdf_values(path: &Path, name: &str, part: &[[usize; 3]]) -> Result<Given, String> {
    from_netcdf(|module| given(&module.call_method1("values", (path, name, part))?))
}

fn options(from: &Bound<PyAny>) -> PyResult<Options> {
    let defaults = Options::default();
    Ok(Options {
        replace: named(&from.get_item("replace")?)?,
        omit: from.get_item("omit")?.extract()?,
        unset: from.get_item("unset")?.extract()?,
        most: from.get_item("most")?.extract()?,
        means_turns: from.get_item("means_turns")?.extract()?,
        scratch: from.get_item("scratch")?.extract()?,
        folder: from.get_item("folder")?.extract()?,
        most_statements: from
            .get_item("most_statements")?
            .extract::<Option<_>>()?
            .unwrap_or(defaults.most_statements),
        netcdf: Some(fortran::Netcdf { header: netcdf_header, values: netcdf_values }),
        poll: || {
            Python::attach(|py| py.check_signals())
                .unwrap_or_else(|error| ebbtide_model::Error::interrupt(error))
        },
    })
}

fn call(from: &Bound<PyAny>) -> PyResult<Call> {
    let (routine, arguments, columns, variables): (_, Vec<(_, Bound<PyAny>)>, _, Bound<PyAny>) =
        from.extract()?;
    let arguments = arguments
        .into_iter()
        .map(|(keyword, value)| Ok((keyword, given(&value)?)))
        .collect::<PyResult<_>>()?;
    Ok(Call { routine, arguments, columns, variables: named(&variables)? })
}

fn program(from: &Bound<PyAny>) -> PyResult<Program> {
    Ok(Program {
        time_loop: from.get_item("time_loop")?.extract()?,
        steps: from.get_item("steps")?.extract()?,
        period: from.get_item("period")?.extract()?,
        peel: from.get_item("peel")?.extract()?,
        arguments: from.get_item("arguments")?.extract()?,
        stdin: from.get_item("stdin")?.extract()?,
        at: from.get_item("at")?.extract()?,
        forcing: from.get_item("forcing")?.extract()?,
        watches_turns: from.get_item("watches_turns")?.extract()?,
        runs_to_its_end: from.get_item("runs_to_its_end")?.extract()?,
    })
}

#[pymethods]
impl FortranSource {
    #[new]
    fn new(
        py: Python,
        paths: Vec<PathBuf>,
        flags: (Vec<String>, Vec<PathBuf>, Option<bool>, Option<usize>, bool),
    ) -> PyResult<Self> {
        let (defines, includes, fixed, line_length, promotes) = flags;
        let source = py.detach(|| {
            fortran::Source::read(
                &paths,
                &Reading { defines, includes, fixed, line_length, promotes },
            )
        });
        Ok(Self(source.map_err(InputError::new_err)?.into()))
    }

    #[getter]
    fn obstacles(&self) -> Vec<String> {
        self.0.obstacles().to_vec()
    }

    /// The last of the calls gives the values.
    fn call(
        &self,
        py: Python,
        settings: Bound<PyAny>,
        calls: Vec<Bound<PyAny>>,
    ) -> PyResult<(Py<PyAny>, Vec<String>)> {
        attempt(py, || {
            let calls = calls.iter().map(call).collect::<PyResult<Vec<_>>>()?;
            let (last, setup) = calls.split_last().expect("the Python layer gives one");
            let returned = self
                .0
                .call(&options(&settings)?, setup, last)
                .unwrap_or_else(|refusal| refuse(&refusal));
            Ok((
                returned.values.map_or_else(|all| all.export(py), |result| result.export(py))?,
                returned.unrolled,
            ))
        })?
    }

    /// `hook` gets the moment's name, the variables, a line or a variable's name, and the step.
    fn run(
        &self,
        py: Python,
        comm: &crate::comm::Comm,
        settings: Bound<PyAny>,
        hook: Py<PyAny>,
    ) -> PyResult<Vec<String>> {
        let hooks = move |moment: Moment, variables: &fortran::Variables| {
            let (name, which, step) = match moment {
                Moment::At(site) => ("at", site, None),
                Moment::Before => ("before", "", None),
                Moment::Force(variable, step) => ("forcing", variable, Some(step)),
                Moment::Each(step) => ("each", "", Some(step)),
                Moment::After => ("after", "", None),
                Moment::End => ("end", "", None),
            };
            Some(or_raise(Python::attach(|py| {
                let step = step.map(Given::from).export(py)?;
                given(&hook.bind(py).call1((
                    name,
                    FortranVariables(variables.clone()),
                    which,
                    step,
                ))?)
            })))
        };
        attempt(py, || {
            self.0
                .run(&comm.0, &options(&settings)?, &program(&settings)?, Rc::new(hooks))
                .map_err(TraceError::new_err)
        })?
    }
}

#[pymethods]
impl FortranVariables {
    fn get(&self, py: Python, expression: &str) -> Answer {
        attempt(py, || {
            self.0.get(expression).unwrap_or_else(|refusal| refuse(&refusal)).export(py)
        })?
    }

    fn shape(&self, variable: &str) -> PyResult<Vec<usize>> {
        self.0.shape(variable).map_err(TraceError::new_err)
    }

    fn start_afresh(&self) {
        self.0.start_afresh();
    }

    fn loop_lines(&self) -> PyResult<(String, String)> {
        self.0.loop_lines().map(Into::into).map_err(TraceError::new_err)
    }

    fn set(&self, py: Python, variable: &str, value: Bound<PyAny>) -> PyResult<()> {
        attempt(py, || {
            self.0
                .set(variable, &or_raise(given(&value)))
                .unwrap_or_else(|refusal| refuse(&refusal))
        })
    }
}
