//! The one home of each elementwise operation: its type, value, derivative, cost and vector code.
//!
//! The verifier, the interpreter, differentiation, the kernel compiler and the planner all read a
//! [`Definition`]. No field has a default, so a new operation must state each of them.

mod binary;
mod derivative;
mod unary;

pub(crate) use binary::{max, min, scale};
pub use derivative::{ChainRule, Scaled, Writer};

use crate::cost::SIMPLE;

pub struct Definition<Loop, Rule> {
    pub gives: Gives,
    /// The interpreter's loop, which defines the bits.
    pub(crate) value: Loop,
    /// `None` if the result is constant between its jumps.
    pub derivative: Option<Rule>,
    pub traits: Traits,
}

/// What kernels need to know, whatever the number of arguments.
#[derive(Clone, Copy)]
pub struct Traits {
    /// The time for one element, in additions.
    pub cost: usize,
    pub vector: Vector,
    pub nan: Nan,
    /// Whether zeros, or other ordinary numbers, may well make it infinite or NaN.
    pub blows_up: bool,
}

/// The result's element type.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Gives {
    /// Whichever the instruction states.
    Stated,
    Float,
    /// The widest of the arguments' types.
    Widest,
    /// The same, but at least `int`.
    Number,
    /// As for `Number`. An integer result has its range checked, and its zero made positive.
    CheckedNumber,
    /// `bool`, from any types.
    Comparison,
    /// `bool`, from `bool`s.
    Logic,
}

/// How a kernel computes it, by a function of the vector preludes in `kernels/src/target`.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Vector {
    /// The argument is the result.
    Identity,
    /// From vectors to a vector.
    Arithmetic(&'static str),
    /// The same, with a quick form and a guarded one.
    Guarded(&'static str),
    /// From vectors to a lane mask.
    Comparison(&'static str),
    /// From lane masks to a lane mask.
    Logic(&'static str),
}

/// What becomes of an argument that is NaN.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Nan {
    /// Kernels may rely on finding it in the result.
    Shows,
    MayHide,
}

impl Traits {
    /// One instruction of the processor's, or a few, that keeps ordinary numbers finite.
    #[inline(always)]
    const fn simple(vector: Vector, nan: Nan) -> Self {
        Self { cost: SIMPLE, vector, nan, blows_up: false }
    }

    #[inline(always)]
    const fn bounded(cost: usize, function: &'static str) -> Self {
        Self { cost, vector: Vector::Arithmetic(function), nan: Nan::MayHide, blows_up: false }
    }

    #[inline(always)]
    const fn unbounded(cost: usize, function: &'static str) -> Self {
        Self { blows_up: true, ..Self::bounded(cost, function) }
    }
}
