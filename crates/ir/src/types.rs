//! The static types of values, and ways to name parts of an array.

use serde::{Deserialize, Serialize};
use std::sync::Arc;

/// What an element means. Every element is stored as an `f64`, so that kernels, messages and
/// snapshots have one representation to handle.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum DType {
    Float,
    /// A whole number of magnitude at most 2^53.
    Int,
    /// 0 or 1.
    Bool,
}

/// A dense row-major array with fixed extents. A scalar has no axes; an extent may be zero.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Type {
    pub dtype: DType,
    pub shape: Arc<[usize]>,
}

impl Type {
    pub fn new(dtype: DType, shape: &[usize]) -> Self {
        Self { dtype, shape: shape.into() }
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

/// The outer product of one pick for each axis.
pub type Selection = Arc<[Pick]>;
