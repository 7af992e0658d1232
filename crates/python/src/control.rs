//! Loops, branches and custom rules, whose bodies are Python functions of flat states.

use crate::comm::{Comm, Request};
use crate::operand::{Export, Handle, Leaf, Operand, carried};
use crate::site::{Answer, attempt, or_raise, traced};
use ebbtide_model::{
    self as model, Carried, ConjugateGradient, DType, FixedPoint, Singular, Slopes, Traced,
};
use pyo3::conversion::FromPyObjectOwned;
use pyo3::prelude::*;
use pyo3::types::PyTuple;

const NOTHING: Vec<Traced> = Vec::new();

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
    means_turns: bool,
) -> Answer {
    let slopes = if means_turns { Slopes::Turns } else { Slopes::Unstated };
    traced(py, || {
        let go_on = |state: Vec<Carried>, turn| {
            let (more, state) = call(&go_on, (state, turn));
            (truth(more), carried(state))
        };
        let body = |state, turn| carried(call(&body, (state, turn)));
        model::polling_loop_with(slopes, most, carried(state), go_on, body)
    })
}

#[pyfunction]
pub fn same_each_time(
    py: Python,
    name: &str,
    given: Vec<Leaf>,
    body: Bound<PyAny>,
    again: Bound<PyAny>,
) -> Answer {
    let body = || {
        let (state, has_changed) = call(&body, NOTHING);
        (carried(state), has_changed)
    };
    let again = |others| carried(call(&again, vec![others]));
    traced(py, || model::same_each_time(name, &carried(given), body, again))
}

#[pyfunction]
pub fn tentatively(py: Python, body: Bound<PyAny>) -> PyResult<bool> {
    attempt(py, || model::tentatively(|| call(&body, NOTHING)))
}

#[pyfunction]
pub fn gist(py: Python, results: Vec<Leaf>) -> PyResult<u128> {
    attempt(py, || model::gist(&carried(results)))
}

#[pyclass(frozen)]
pub struct Moment(model::Moment);

#[pymethods]
impl Moment {
    #[new]
    fn now(py: Python) -> PyResult<Self> {
        attempt(py, || Self(model::Moment::now()))
    }

    fn precedes(&self, x: &Handle) -> bool {
        self.0.precedes(x.value)
    }
}

#[pyfunction]
pub fn when(py: Python, condition: Operand, then: Bound<PyAny>, otherwise: Bound<PyAny>) -> Answer {
    let otherwise = || {
        let (state, pairs): (_, Vec<(Request, Request)>) = call(&otherwise, NOTHING);
        (carried(state), pairs.into_iter().map(|(a, b)| (a.0, b.0)).collect())
    };
    let then = || carried(call(&then, NOTHING));
    traced(py, || model::when_completing(truth(condition), then, otherwise))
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
pub fn linear_solve(
    py: Python,
    b: Operand,
    functions: [Bound<PyAny>; 3],
    tolerance: f64,
    comm: Option<&Comm>,
) -> Answer {
    let [apply, solve, solve_transposed] = functions.each_ref().map(mapping);
    let method = model::LinearSolve { tolerance, comm: comm.map(|comm| &comm.0) };
    traced(py, || method.solve(apply, b.get(), solve, solve_transposed))
}

#[pyfunction]
pub fn fixed_point(
    py: Python,
    comm: &Comm,
    update: Bound<PyAny>,
    guess: Vec<Leaf>,
    limits: (f64, f64, u64),
) -> Answer {
    let (tolerance, absolute, most) = limits;
    let update = |x| carried(call(&update, vec![x]));
    traced(py, || FixedPoint { tolerance, absolute, most }.solve(&comm.0, update, carried(guess)))
}

#[pyfunction]
pub fn conjugate_gradient(
    py: Python,
    comm: &Comm,
    b: Operand,
    functions: [Bound<PyAny>; 2],
    limits: (f64, u64),
    guess: Option<Operand>,
    basins: (bool, Option<Operand>, bool),
) -> Answer {
    let ((tolerance, most), (is_singular, labels, removes_mean)) = (limits, basins);
    let [apply, precondition] = functions.each_ref().map(mapping);
    let method = ConjugateGradient { tolerance, most };
    traced(py, || {
        let (b, guess) = (b.get(), guess.map(|x| x.get()));
        if !is_singular {
            return method.solve_from(&comm.0, apply, b, precondition, guess);
        }
        let singular = labels.map_or(Singular::Everywhere, |x| Singular::Basins(x.get()));
        if removes_mean {
            return method.solve_without_mean(&comm.0, apply, b, precondition, guess, singular);
        }
        method.solve_singular(&comm.0, apply, b, precondition, guess, singular)
    })
}
