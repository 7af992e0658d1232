//! How large the terms were that an array is the sum of, which says how much of it may be rounding.
//!
//! The divergence of a flow that has none is nothing else, and its own size cannot show that.

use crate::trace::{self, emit_as};
use crate::{DType, Traced, select};
use ebbtide_ir::{Binary::*, Inst, Op, Reduction, Unary, Value};
use rustc_hash::FxHashMap;

/// How many operations back it looks.
const DEPTH: usize = 16;
/// So many zeros and ones may be added up to make a mask.
const MASKS: f64 = 8.0;

/// Works `x` out again with each term's sign dropped. What a loop, a branch or a message has
/// brought is one term.
pub fn size_of_terms(x: Traced) -> Traced {
    x.value().map_or_else(|| x.abs(), |value| size(value, DEPTH, &mut FxHashMap::default()))
}

fn size(value: Value, depth: usize, known: &mut FxHashMap<Value, Traced>) -> Traced {
    if let Some(&size) = known.get(&value) {
        return size;
    }
    let handle = |value| trace::with(|recorder| recorder.handle(value));
    let x = handle(value);
    let start = trace::with(|recorder| recorder.starts.get(&value).copied());
    let maker = maker(value).filter(|_| start.is_none() && depth > 0 && x.dtype() == DType::Float);
    let again = maker.and_then(|Inst { op, args, .. }| {
        let (terms, op): (&[usize], _) = match op {
            Op::Unary(Unary::Neg) | Op::StopGradient => (&[0], Op::Reshape),
            Op::Binary(Add | Sub) => (&[0, 1], Op::Binary(Add)),
            Op::Binary(Mul) | Op::Update { .. } => (&[0, 1], op),
            Op::Select => (&[1, 2], op),
            Op::Scatter { .. } => (&[0, 2], op),
            Op::Binary(Div)
            | Op::Broadcast
            | Op::Reshape
            | Op::Transpose { .. }
            | Op::Window { .. }
            | Op::Slice(_)
            | Op::Gather { .. }
            | Op::Cumsum { .. }
            | Op::Reduce { kind: Reduction::Sum, .. } => (&[0], op),
            _ => return None,
        };
        let operand = |(position, &arg): (usize, &Value)| match terms.contains(&position) {
            // The zeros of a mask such as `1 - land` have no rounding, whatever they multiply.
            true if op == Op::Binary(Mul) => {
                let size = size(arg, depth - 1, known);
                select(handle(arg).eq(0) & size.eq(size.floor()) & size.le(MASKS), 0.0, size)
            }
            true => size(arg, depth - 1, known),
            false => handle(arg),
        };
        Some(emit_as(op.clone(), &Vec::from_iter(args.iter().enumerate().map(operand)), &x.ty()))
    });
    let own = again.unwrap_or(x).cast(DType::Float).abs();
    // A state keeps the rounding of its start, however far the rest has decayed.
    *known.entry(value).or_insert(start.flatten().map_or(own, |start| own + size_of_terms(start)))
}

fn maker(value: Value) -> Option<Inst> {
    trace::with(|recorder| {
        let mut insts = recorder.builder.open_blocks().into_iter().flatten();
        insts.rfind(|inst| inst.outs.contains(&value)).filter(|inst| inst.op.is_pure()).cloned()
    })
}
