//! Instructions that may be shared and moved.

use ebbtide_ir::{DType, Op, Type, Unary, Value, control_ops, message_ops, result_ops, stack_ops};
use std::hash::{Hash, Hasher};

/// An instruction with one output and no effects.
#[derive(Clone)]
pub struct Expression {
    pub op: Op,
    pub args: Vec<Value>,
    pub ty: Type,
}

impl Expression {
    /// Whether an index or an integer might be out of range.
    pub fn can_fail(&self) -> bool {
        match self.op {
            Op::Gather { .. } | Op::Scatter { .. } | stack_ops!() => true,
            Op::Read { .. } => !self.args.is_empty(),
            Op::Unary(Unary::Cast) => self.ty.dtype != DType::Float,
            Op::Const(_) | Op::Step => false,
            Op::Unary(_)
            | Op::Binary(_)
            | Op::Select
            | Op::MulAdd { .. }
            | Op::Broadcast
            | Op::Reshape
            | Op::Transpose { .. }
            | Op::Window { .. }
            | Op::Slice(_)
            | Op::Update { .. }
            | Op::Reduce { .. }
            | Op::Cumsum { .. }
            | Op::Tridiagonal { .. }
            | ebbtide_ir::frame_ops!()
            | Op::StopGradient => self.ty.dtype == DType::Int,
            Op::Fused(_) | result_ops!() | message_ops!() | control_ops!() => {
                unreachable!("it is no expression")
            }
        }
    }
}

impl PartialEq for Expression {
    fn eq(&self, other: &Self) -> bool {
        let same_op = match (&self.op, &other.op) {
            // By bits: 0 and -0 differ, and a NaN equals itself.
            (Op::Const(a), Op::Const(b)) => bits(a).eq(bits(b)),
            (a, b) => a == b,
        };
        same_op && self.args == other.args && self.ty == other.ty
    }
}

impl Eq for Expression {}

impl Hash for Expression {
    fn hash<H: Hasher>(&self, state: &mut H) {
        (std::mem::discriminant(&self.op), &self.args).hash(state);
        match &self.op {
            // A sample tells most masks apart, and `eq` the rest.
            Op::Const(numbers) => {
                let sample = numbers.iter().step_by((numbers.len() >> 12) | 1);
                sample.for_each(|x| x.to_bits().swap_bytes().hash(state))
            }
            Op::Unary(f) => f.hash(state),
            Op::Binary(f) => f.hash(state),
            Op::Window { offset } => offset.hash(state),
            Op::Slice(region) | Op::Update { region, .. } => region.hash(state),
            Op::Read { input, selection } => (input, selection).hash(state),
            _ => {}
        }
    }
}

fn bits(numbers: &[f64]) -> impl Iterator<Item = u64> {
    numbers.iter().map(|x| x.to_bits())
}
