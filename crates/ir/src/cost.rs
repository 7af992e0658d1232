//! The one table of what arithmetic costs, in additions for each element. The planner, the cutting
//! of kernels and their scheduling all read it. Each adds its own prices for memory.

use crate::{Op, impure_ops, stack_ops};

pub const SIMPLE: usize = 1;
pub const DIVISION: usize = 12;
pub const GATHER: usize = 12;
pub const SOLVE: usize = 24;
/// An elementary function, such as `exp`.
pub const FUNCTION: usize = 40;

impl Op {
    /// The cost for each element of the output, or of a reduction's argument. What only moves
    /// elements has none, and nested blocks are not counted.
    pub fn cost(&self) -> usize {
        match self {
            Self::Unary(f) => f.definition().traits.cost,
            Self::Binary(f) => f.definition().traits.cost,
            Self::Select | Self::Window { .. } | Self::Reduce { .. } | Self::Cumsum { .. } => {
                SIMPLE
            }
            Self::Total | Self::Spread { .. } | Self::MulAdd { .. } => SIMPLE,
            Self::Gather { .. } | Self::Sample { .. } => GATHER,
            Self::Tridiagonal { .. } => SOLVE,
            Self::Const(_) | Self::Broadcast | Self::Reshape | Self::Transpose { .. } => 0,
            Self::Slice(_) | Self::Update { .. } | Self::Scatter { .. } => 0,
            Self::StopGradient | Self::Fused(_) | stack_ops!() | impure_ops!() => 0,
        }
    }
}
