//! Functions of traced arrays, under NumPy's names.

use crate::operand::{self, Operand, Subscript};
use crate::site::{Answer, traced, unknown};
use ebbtide_model::{self as model, Continuation, DType, Reduction, Side, Traced};
use pyo3::prelude::*;

pub fn reduction(name: &str) -> Reduction {
    match name {
        "sum" => Reduction::Sum,
        "prod" => Reduction::Product,
        "min" => Reduction::Min,
        "max" => Reduction::Max,
        _ => unknown(name),
    }
}

/// Calls the method of `Traced` that has the ufunc's name, or else takes one of the other arms.
macro_rules! by_name {
    ($name:ident, $x:ident $arguments:tt, [$($method:ident)+] $($arms:tt)+) => {
        match $name {
            $(stringify!($method) => $x.$method $arguments,)+
            $($arms)+
        }
    };
}

#[pyfunction]
pub fn unary(py: Python, name: &str, x: Operand) -> Answer {
    traced(py, || {
        let x = x.get();
        by_name!(name, x(), [
                sign sqrt cbrt exp exp2 expm1 log log2 log10 log1p sin cos tan
                sinh cosh tanh arcsin arccos arctan arcsinh arccosh arctanh isnan isinf isfinite
                signbit stop_gradient erf erfc logistic
            ]
            "positive" => x,
            "negative" => -x,
            "absolute" | "floor" | "ceil" | "trunc" if x.dtype() == DType::Bool => x,
            "floor" => x.floor(),
            "ceil" => x.ceil(),
            "trunc" => x.trunc(),
            "absolute" => x.abs(),
            "rint" => x.cast(DType::Float).round(),
            "invert" => !x,
            _ => unknown(name),
        )
    })
}

#[pyfunction]
pub fn binary(py: Python, name: &str, a: Operand, b: Operand) -> Answer {
    traced(py, || {
        let (a, b) = (a.get(), b.get());
        let logical = || a.dtype() == DType::Bool && b.dtype() == DType::Bool;
        by_name!(name, a(b), [
                minimum maximum fmin fmax arctan2 hypot floor_divide copysign heaviside logaddexp
            ]
            "add" if logical() => a | b,
            "multiply" if logical() => a & b,
            "matmul" if logical() => a.matmul(b).gt(0),
            "matmul" => a.matmul(b),
            "add" => a + b,
            "subtract" => a - b,
            "multiply" => a * b,
            "divide" => a / b,
            "remainder" => a % b,
            "power" => a.pow(b),
            "less" => a.lt(b),
            "less_equal" => a.le(b),
            "greater" => a.gt(b),
            "greater_equal" => a.ge(b),
            "equal" => a.eq(b),
            "not_equal" => a.ne(b),
            "bitwise_and" => a & b,
            "bitwise_or" => a | b,
            "bitwise_xor" => a.xor(b),
            _ => unknown(name),
        )
    })
}

/// The functions that take an array and one axis.
#[pyfunction]
pub fn along(py: Python, name: &str, x: Operand, axis: isize) -> Answer {
    traced(py, || {
        let x = x.get();
        by_name!(name, x(axis), [argmin argmax argsort sort cumsum cumprod diff expand_dims]
            _ => unknown(name),
        )
    })
}

#[pyfunction]
pub fn select(py: Python, condition: Operand, a: Operand, b: Operand) -> Answer {
    traced(py, || model::select(condition.get().cast(DType::Bool), a, b))
}

#[pyfunction]
pub fn floats_from(py: Python, x: &crate::operand::Handle) -> PyResult<Option<Vec<String>>> {
    let names = crate::site::attempt(py, || x.value.floats_from())?;
    Ok(names.map(|names| names.iter().map(|name| name.to_string()).collect()))
}

#[pyfunction]
pub fn typed_like(py: Python, x: Operand, other: Operand) -> Answer {
    traced(py, || x.get().typed_like(other.get()))
}

#[pyfunction]
pub fn cast(py: Python, x: Operand, dtype: &str) -> Answer {
    let dtype = operand::dtype(dtype)?;
    traced(py, || x.get().cast(dtype))
}

#[pyfunction]
pub fn reduce(py: Python, name: &str, x: Operand, axes: Vec<isize>, keepdims: bool) -> Answer {
    traced(py, || match name {
        "mean" => x.get().mean_over(&axes, keepdims),
        _ => x.get().reduce(reduction(name), &axes, keepdims),
    })
}

#[pyfunction]
pub fn var(py: Python, x: Operand, axes: Vec<isize>, ddof: f64, keepdims: bool) -> Answer {
    traced(py, || x.get().var_over(&axes, ddof, keepdims))
}

#[pyfunction]
pub fn searchsorted(py: Python, sorted: Operand, values: Operand, right: bool) -> Answer {
    traced(py, || sorted.get().searchsorted(values, if right { Side::Right } else { Side::Left }))
}

#[pyfunction]
pub fn interp(py: Python, x: Operand, knots: Operand, values: Operand) -> Answer {
    traced(py, || x.get().interp(knots.get(), values.get()))
}

#[pyfunction]
pub fn bilinear(
    py: Python,
    field: Operand,
    y: Operand,
    x: Operand,
    wet: Option<Operand>,
) -> Answer {
    traced(py, || match wet {
        Some(wet) => field.get().bilinear_in(wet, y, x),
        None => field.get().bilinear(y, x),
    })
}

#[pyfunction]
pub fn extend(py: Python, x: Operand, widths: Vec<(usize, usize)>, mode: &str) -> Answer {
    traced(py, || {
        let continuation = match mode {
            "edge" => Continuation::Edge,
            "wrap" => Continuation::Wrap,
            "reflect" => Continuation::Reflect,
            "symmetric" => Continuation::Symmetric,
            _ => unknown(mode),
        };
        x.get().extend(&widths, continuation)
    })
}

#[pyfunction]
pub fn reshape(py: Python, x: Operand, shape: Vec<usize>) -> Answer {
    traced(py, || x.get().reshape(&shape))
}

#[pyfunction]
pub fn broadcast_to(py: Python, x: Operand, shape: Vec<usize>) -> Answer {
    traced(py, || x.get().broadcast_to(&shape))
}

#[pyfunction]
pub fn transpose(py: Python, x: Operand, order: Vec<isize>) -> Answer {
    traced(py, || x.get().transpose(&order))
}

#[pyfunction]
pub fn shift(py: Python, x: Operand, offset: Vec<isize>) -> Answer {
    traced(py, || x.get().shift(&offset))
}

#[pyfunction]
pub fn roll(py: Python, x: Operand, cells: isize, axis: isize) -> Answer {
    traced(py, || x.get().roll(cells, axis))
}

#[pyfunction]
pub fn pad(py: Python, x: Operand, widths: Vec<(usize, usize)>, fill: Operand) -> Answer {
    traced(py, || x.get().pad(&widths, fill))
}

#[pyfunction]
pub fn concatenate(py: Python, parts: Vec<Operand>, axis: isize) -> Answer {
    traced(py, || model::concatenate(&Operand::all(&parts), axis))
}

#[pyfunction]
pub fn tridiagonal(py: Python, system: [Operand; 4], axis: isize) -> Answer {
    traced(py, || {
        let [lower, diagonal, upper, rhs] = system.map(Traced::from);
        model::tridiagonal(lower, diagonal, upper, rhs, axis)
    })
}

#[pyfunction]
pub fn get(py: Python, x: Operand, index: Subscript) -> Answer {
    traced(py, || {
        let x = x.get();
        x.get(&index.of(&x.shape()))
    })
}

#[pyfunction]
pub fn set(py: Python, x: Operand, index: Subscript, part: Operand) -> Answer {
    traced(py, || {
        let x = x.get();
        x.set(&index.of(&x.shape()), part)
    })
}

#[pyfunction]
pub fn add_at(py: Python, x: Operand, index: Subscript, part: Operand) -> Answer {
    traced(py, || {
        let x = x.get();
        x.add_at(&index.of(&x.shape()), part)
    })
}

/// `f` is the operation's name in the text form.
#[pyfunction]
pub fn combine_at(py: Python, x: Operand, index: Subscript, f: &str, part: Operand) -> Answer {
    let f = f.parse().map_err(|_| pyo3::exceptions::PyValueError::new_err(f.to_owned()))?;
    traced(py, || {
        let x = x.get();
        x.combine_at(&index.of(&x.shape()), f, part)
    })
}
