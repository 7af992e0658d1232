//! Says, in a model's own terms, why an instruction is in no kernel.

use super::fusable::{Role, role};
use crate::frame::extents;
use crate::rows::RowKernel;
use ebbtide_ir::{Inst, Op, Reduction, Tables, Value, impure_ops, stack_ops};

impl RowKernel {
    /// Whether one could perform an instruction on a block.
    pub fn suits(inst: &Inst, tables: &Tables) -> bool {
        role(inst, tables) != Role::Plain
    }
}

/// For an instruction that cutting has left alone. `None` if it does no work on arrays.
pub fn why_unfused(inst: &Inst, tables: &Tables) -> Option<&'static str> {
    let any = |test: fn(&[usize]) -> bool| {
        inst.args.iter().chain(&inst.outs).any(|&x: &Value| test(&tables[x].shape))
    };
    let is_strided = |region: &ebbtide_ir::Region| region.iter().any(|span| span.step != 1);
    Some(match &inst.op {
        Op::Const(_) | Op::Reshape | Op::StopGradient | Op::Fused(_) | impure_ops!() => {
            return None;
        }
        stack_ops!() | ebbtide_ir::frame_ops!() => return None,
        _ if !any(|shape| shape.iter().product::<usize>() > 1) => return None,
        Op::Gather { .. } if tables[inst.outs[0]].elements() == 1 => return None,
        Op::Transpose { .. } => "it changes the order of axes, or needs the model's own order",
        _ if any(|shape| extents(shape).is_none()) => "an array has more than three axes",
        Op::Gather { .. } => "it looks up whole rows, or has no arithmetic beside it",
        Op::Scatter { .. } => "it writes to a list of indices",
        _ if inst.is_range_checked(tables) && inst.args.len() == 1 => "it works on integers",
        Op::Slice(region) | Op::Update { region, .. } if is_strided(region) => "a slice has a step",
        Op::Update { .. } => "it writes a strip or a layer, in place",
        _ if role(inst, tables) != Role::Plain => "it copies for a message, a result or the state",
        Op::Slice(_) | Op::Window { .. } => "it takes a strip, or reaches further than a stencil",
        Op::Reduce { kind, .. } if *kind != Reduction::Sum => {
            "it is a product, a least or a greatest"
        }
        Op::Reduce { .. } | Op::Cumsum { .. } | Op::Tridiagonal { .. } => {
            "it sums or solves along rows or columns, not layers"
        }
        Op::Unary(_) | Op::Binary(_) | Op::Select | Op::MulAdd { .. } | Op::Broadcast => {
            "it works on a single column"
        }
    })
}
