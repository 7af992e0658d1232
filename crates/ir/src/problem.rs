//! What can be wrong with a program before it runs, and the limits on its size.

use crate::Type;
use std::fmt;

pub const MAX_RANKS: usize = 1 << 16;
pub const MAX_AXES: usize = 8;
/// The most elements of any array, counting an empty axis as 1. Index arithmetic within this limit
/// cannot overflow.
pub const MAX_ELEMENTS: usize = 1 << 40;
/// The most totals in one sum across ranks.
pub const MOST_TOTALS: usize = 1 << 20;
/// The most steps of all time loops together, and the most turns of an inner loop.
pub const MAX_STEPS: u64 = 1 << 31;
/// The most steps of a model that one step of a time loop stands for.
pub const MAX_STRIDE: u32 = 16;
/// How deeply a traced program may nest its blocks.
pub const MAX_DEPTH: usize = 32;
/// Passes may add blocks of their own.
pub(crate) const MAX_LOWERED_DEPTH: usize = 3 * MAX_DEPTH;
/// The most values in one rank's program.
pub const MAX_VALUES: usize = 1 << 24;
/// The greatest magnitude of an `Int`. 2^53 itself is left out, because 2^53 + 1 rounds to it.
pub const MAX_INT: f64 = ((1u64 << 53) - 1) as f64;

/// Why an instruction is not valid. The variants follow NumPy's classes of error.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Problem {
    #[error("{0}")]
    Shape(String),
    #[error("{0}")]
    DType(String),
    /// An axis, a slice or an index is out of range.
    #[error("{0}")]
    Bounds(String),
    #[error(
        "this value was made inside a loop or branch that has ended; \
         return it from there, as a result or as part of the state"
    )]
    Escaped,
    #[error("{0}")]
    Limit(String),
    /// The program breaks a rule of the IR that is not about types.
    #[error("{0}")]
    Malformed(String),
}

impl Problem {
    pub(crate) fn nested_time_loop() -> Self {
        Self::Malformed("a time loop cannot be inside another loop or a branch".into())
    }
}

/// Returns the given kind of [`Problem`] unless the condition holds.
macro_rules! require {
    ($condition:expr, $kind:ident, $($message:tt)+) => {
        if !$condition {
            return Err($crate::Problem::$kind(format!($($message)+)).into());
        }
    };
}
pub(crate) use require;

/// Prints extents as NumPy does: `()`, `(3,)`, `(3, 4)`.
pub struct ShapeText<'a>(pub &'a [usize]);

impl fmt::Display for ShapeText<'_> {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let extents: Vec<_> = self.0.iter().map(usize::to_string).collect();
        write!(f, "({}{})", extents.join(", "), if extents.len() == 1 { "," } else { "" })
    }
}

impl fmt::Display for Type {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        match *self.shape {
            [] => write!(f, "{}", self.dtype),
            _ if self.is_field => write!(f, "field {}{:?}", self.dtype, self.shape),
            _ => write!(f, "{}{:?}", self.dtype, self.shape),
        }
    }
}
