//! The static types of values, and ways to name parts of an array.

use serde::{Deserialize, Serialize};
use std::sync::Arc;

/// What an element means. Every element is stored as an `f64`, so that kernels, messages and
/// snapshots have one representation to handle.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[derive(strum::Display, strum::EnumString)]
#[strum(serialize_all = "snake_case")]
pub enum DType {
    Float,
    /// A whole number of magnitude below 2^53.
    Int,
    /// 0 or 1.
    Bool,
}

impl DType {
    /// The narrowest element type that holds both: `Bool`, then `Int`, then `Float`.
    pub fn join(self, other: Self) -> Self {
        if self == Self::Bool || other == Self::Float { other } else { self }
    }

    /// Whether a number is an element of this type.
    #[inline]
    pub fn holds(self, x: f64) -> bool {
        match self {
            Self::Float => true,
            Self::Int => (x.abs() <= crate::MAX_INT) & (crate::math::round(x) == x),
            Self::Bool => (x == 0.0) | (x == 1.0),
        }
    }
}

/// A dense row-major array with fixed extents. A scalar has no axes; an extent may be zero.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Type {
    pub dtype: DType,
    pub shape: Arc<[usize]>,
    /// Whether its last two axes are the rows and the columns of a [`Frame`](crate::Frame).
    #[serde(default)]
    pub is_field: bool,
}

/// A type without its elements. Unlike bare extents, it keeps an array that is made with it a field.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Shape {
    extents: Arc<[usize]>,
    is_field: bool,
}

impl std::ops::Deref for Shape {
    type Target = [usize];

    fn deref(&self) -> &[usize] {
        &self.extents
    }
}

/// A [`Shape`], or the extents of an array that is no field.
pub trait Shaped {
    fn of(&self, dtype: DType) -> Type;
}

impl Shaped for Shape {
    fn of(&self, dtype: DType) -> Type {
        Type { dtype, shape: self.extents.clone(), is_field: self.is_field }
    }
}

impl<T: AsRef<[usize]> + ?Sized> Shaped for T {
    fn of(&self, dtype: DType) -> Type {
        Type::new(dtype, self.as_ref())
    }
}

impl Type {
    pub fn new(dtype: DType, shape: &[usize]) -> Self {
        Self::sharing(dtype, shape.into())
    }

    pub(crate) fn sharing(dtype: DType, shape: Arc<[usize]>) -> Self {
        Self { dtype, shape, is_field: false }
    }

    pub fn field(dtype: DType, shape: &[usize]) -> Self {
        Self { is_field: true, ..Self::new(dtype, shape) }
    }

    pub fn scalar(dtype: DType) -> Self {
        Self::sharing(dtype, Arc::default())
    }

    pub fn ticket() -> Self {
        Self::new(DType::Int, &[crate::TICKET_LEN])
    }

    pub fn with_dtype(&self, dtype: DType) -> Self {
        Self { dtype, ..self.clone() }
    }

    pub fn to_shape(&self) -> Shape {
        Shape { extents: self.shape.clone(), is_field: self.is_field }
    }

    /// The layers of a field.
    pub fn layers(&self) -> Option<usize> {
        self.is_field.then(|| self.shape.iter().rev().skip(2).product())
    }

    pub fn elements(&self) -> usize {
        self.shape.iter().product()
    }
}

/// The indices `start, start + step, ...` along one axis, `len` of them. `step` is not zero.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Span {
    pub start: usize,
    pub step: isize,
    pub len: usize,
}

impl From<std::ops::Range<usize>> for Span {
    fn from(range: std::ops::Range<usize>) -> Self {
        Self { start: range.start, step: 1, len: range.len() }
    }
}

/// A strided box: one span for each axis.
pub type Region = Arc<[Span]>;

/// The indices taken along one axis of a global array.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Pick {
    Span(Span),
    List(Arc<[usize]>),
}

impl Pick {
    /// How many indices are taken.
    pub fn count(&self) -> usize {
        match self {
            Self::Span(span) => span.len,
            Self::List(list) => list.len(),
        }
    }

    /// The index taken at a position in `0..count()`.
    pub fn index(&self, position: usize) -> usize {
        match self {
            Self::Span(span) => span.start.wrapping_add_signed(span.step * position as isize),
            Self::List(list) => list[position],
        }
    }
}

impl From<std::ops::Range<usize>> for Pick {
    fn from(range: std::ops::Range<usize>) -> Self {
        Self::Span(range.into())
    }
}

/// The outer product of one pick for each axis.
pub type Selection = Arc<[Pick]>;
