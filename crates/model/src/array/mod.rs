//! Traced arrays, with NumPy's rules for types, broadcasting and indexing.

mod elementwise;
mod index;
mod operators;
mod reduce;
mod search;
mod shape;

pub use elementwise::select;
pub(crate) use index::Access;
pub use index::Index;
pub use reduce::tridiagonal;
pub use search::{Side, interpolate_in_time};
pub use shape::{Continuation, concatenate, stack};

use crate::error::ensure;
use crate::trace::{self, emit_as};
use ebbtide_ir::{DType, Op, ShapeText, Type, Value};
use std::sync::Arc;

/// An array that the job will compute. It is immutable, and belongs to one rank's trace.
#[derive(Clone, Copy, Debug)]
pub struct Traced(pub(crate) Handle);

#[derive(Clone, Copy, Debug)]
pub(crate) enum Handle {
    /// A scalar that is known while tracing. It enters the program only where it is used.
    Number(f64, DType),
    Value {
        trace: u32,
        value: Value,
    },
}

impl Traced {
    #[track_caller]
    pub fn ty(self) -> Type {
        trace::with(|recorder| match self.0 {
            Handle::Number(_, dtype) => Type::scalar(dtype),
            Handle::Value { .. } => {
                let value = recorder.value(self);
                recorder.builder.type_of(value).clone()
            }
        })
    }

    #[track_caller]
    pub fn shape(self) -> Arc<[usize]> {
        self.ty().shape
    }

    #[track_caller]
    pub fn dtype(self) -> DType {
        self.ty().dtype
    }

    /// The number of elements.
    #[track_caller]
    pub fn size(self) -> usize {
        self.ty().elements()
    }

    /// The value of a scalar that is known while tracing.
    pub fn known(self) -> Option<f64> {
        match self.0 {
            Handle::Number(number, _) => Some(number),
            Handle::Value { .. } => None,
        }
    }

    /// Its place in the program, unless it is a plain number.
    pub(crate) fn value(self) -> Option<Value> {
        match self.0 {
            Handle::Number(..) => None,
            Handle::Value { value, .. } => Some(value),
        }
    }

    /// The numbers of a constant: one for each element, or one for all.
    fn constants(self) -> Option<Vec<f64>> {
        match self.0 {
            Handle::Number(number, _) => Some(vec![number]),
            Handle::Value { .. } => trace::with(|recorder| {
                let value = recorder.value(self);
                recorder.builder.known(value).map(<[f64]>::to_vec)
            }),
        }
    }

    /// The position of an axis that may be counted from the end.
    #[track_caller]
    pub(crate) fn axis(self, axis: isize) -> usize {
        let shape = self.shape();
        let (axes, text) = (shape.len() as isize, ShapeText(&shape));
        ensure!((-axes..axes).contains(&axis), Bounds, "shape {text} has no axis {axis}");
        axis.rem_euclid(axes) as usize
    }
}

macro_rules! numbers {
    ($dtype:ident: $($type:ty),+) => {$(
        impl From<$type> for Traced {
            fn from(number: $type) -> Self {
                Self(Handle::Number(number as f64, DType::$dtype))
            }
        }
    )+};
}
numbers!(Int: i32, i64, u64, isize, usize);

impl From<f64> for Traced {
    fn from(number: f64) -> Self {
        Self(Handle::Number(number, DType::Float))
    }
}

impl From<bool> for Traced {
    fn from(truth: bool) -> Self {
        Self(Handle::Number(truth.into(), DType::Bool))
    }
}

impl From<&[f64]> for Traced {
    #[track_caller]
    fn from(numbers: &[f64]) -> Self {
        constant(DType::Float, &[numbers.len()], numbers)
    }
}

impl From<&[usize]> for Traced {
    #[track_caller]
    fn from(indices: &[usize]) -> Self {
        let numbers: Vec<_> = indices.iter().map(|&index| index as f64).collect();
        constant(DType::Int, &[numbers.len()], &numbers)
    }
}

/// An array with the given elements in row-major order, or filled with one number.
#[track_caller]
pub fn constant(dtype: DType, shape: &[usize], numbers: &[f64]) -> Traced {
    match (shape, numbers) {
        ([], &[number]) if dtype.holds(number) => Traced(Handle::Number(number, dtype)),
        _ => emit_as(Op::Const(numbers.into()), &[], &Type::new(dtype, shape)),
    }
}

#[track_caller]
pub fn full(shape: &[usize], fill: impl Into<Traced>) -> Traced {
    fill.into().broadcast_to(shape)
}

#[track_caller]
pub fn zeros(shape: &[usize]) -> Traced {
    full(shape, 0.0)
}

/// The integers from 0 to `count - 1`.
#[track_caller]
pub fn arange(count: usize) -> Traced {
    Traced::from(&Vec::from_iter(0..count)[..])
}

/// `shape` with another extent along one axis.
pub(crate) fn resized(shape: &[usize], axis: usize, extent: usize) -> Vec<usize> {
    [&shape[..axis], &[extent], &shape[axis + 1..]].concat()
}

/// Spans or picks that take all of each axis.
pub(crate) fn whole<T: From<std::ops::Range<usize>>>(shape: &[usize]) -> Vec<T> {
    shape.iter().map(|&extent| (0..extent).into()).collect()
}
