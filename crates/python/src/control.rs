//! Loops, branches and custom rules, whose bodies are Python functions of flat states.

use crate::comm::Comm;
use crate::operand::{Export, Leaf, Operand, carried};
use crate::site::{Answer, or_raise, traced};
use ebbtide_model::{self as model, Carried, ConjugateGradient, DType, Traced};
use pyo3::conversion::FromPyObjectOwned;
use pyo3::prelude::*;
use pyo3::types::PyTuple;

/// Calls back into the model, with a tuple or a list of arguments.
pub fn call<'py, T: FromPyObjectOwned<'py>>(body: &Bound<'py, PyAny>, arguments: impl Export) -> T {
    let py = body.py();
    let answer = || body.call1(arguments.export(py)?.bind(py).cast::<PyTuple>()?);
    or_raise(answer().and_then(|answer| answer.extract().map_err(Into::into)))
}

/// A function of the model's from one array to another.
fn mapping(function: &Bound<PyAny>) -> impl Fn(Traced) -> Traced {
    |x| call::<Operand>(function, vec![x]).get()
}

fn truth(condition: Operand) -> Traced {
    condition.get().cast(DType::Bool)
}

#[pyfunction]
pub fn time_loop(py: Python, steps: u64, state: Vec<Leaf>, step: Bound<PyAny>) -> Answer {
    traced(py, || {
        model::time_loop_until(steps, carried(state), |state, n| {
            let (next, stop) = call(&step, (state, n));
            (carried(next), truth(stop))
        })
    })
}

#[pyfunction]
pub fn while_loop(
    py: Python,
    most: u64,
    state: Vec<Leaf>,
    go_on: Bound<PyAny>,
    body: Bound<PyAny>,
) -> Answer {
    traced(py, || {
        let go_on = |state: &Vec<Carried>, turn| truth(call(&go_on, (state.clone(), turn)));
        let body = |state, turn| carried(call(&body, (state, turn)));
        model::while_loop(most, carried(state), go_on, body)
    })
}

#[pyfunction]
pub fn same_each_time(py: Python, name: &str, body: Bound<PyAny>, again: Bound<PyAny>) -> Answer {
    let take = |body| carried(call(body, Vec::<Traced>::new()));
    traced(py, || model::same_each_time(name, || take(&body), || take(&again)))
}

#[pyfunction]
pub fn when(py: Python, condition: Operand, then: Bound<PyAny>, otherwise: Bound<PyAny>) -> Answer {
    let branch = |body| carried(call(body, Vec::<Traced>::new()));
    traced(py, || model::when(truth(condition), || branch(&then), || branch(&otherwise)))
}

#[pyfunction]
pub fn custom(py: Python, x: Vec<Leaf>, forward: Bound<PyAny>, reverse: Bound<PyAny>) -> Answer {
    traced(py, || {
        let forward = |x| carried(call(&forward, vec![x]));
        let reverse = |x, y, cotangents| carried(call(&reverse, vec![x, y, cotangents]));
        model::custom(carried(x), forward, reverse)
    })
}

#[pyfunction]
pub fn interpolate_in_time(
    py: Python,
    times: Operand,
    time: Operand,
    read: Bound<PyAny>,
) -> Answer {
    traced(py, || model::interpolate_in_time(times.get(), time, mapping(&read)))
}

#[pyfunction]
pub fn linear_solve(py: Python, b: Operand, functions: [Bound<PyAny>; 3]) -> Answer {
    let [apply, solve, solve_transposed] = functions.each_ref().map(mapping);
    traced(py, || model::linear_solve(apply, b.get(), solve, solve_transposed))
}

#[pyfunction]
pub fn conjugate_gradient(
    py: Python,
    comm: &Comm,
    b: Operand,
    functions: [Bound<PyAny>; 2],
    tolerance: f64,
    most: u64,
) -> Answer {
    let [apply, precondition] = functions.each_ref().map(mapping);
    let method = ConjugateGradient { tolerance, most };
    traced(py, || method.solve_preconditioned(&comm.0, apply, b.get(), precondition))
}
