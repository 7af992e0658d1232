//! The typing rules of fields: which outputs are fields, and what may be done along the grid's axes.
//!
//! A block holds only its own cells of a field. So an array that is taken for a field because of its
//! extents, or whose axes have been turned, would give a wrong answer.

use crate::problem::require;
use crate::{Op, Problem, Span, Type};

/// Whether the output of an instruction, which has this `shape`, is a field.
pub(crate) fn gives_field(
    op: &Op,
    args: &[&Type],
    stated: Option<&Type>,
    shape: &[usize],
) -> Result<bool, Problem> {
    let is_stated = stated.is_some_and(|ty| ty.is_field);
    let is_flat = |ty: &Type| ty.shape.iter().rev().take(2).all(|&extent| extent == 1);
    let Some(field) = args.iter().find(|ty| ty.is_field) else {
        return Ok(match op {
            Op::Const(_) | Op::Window { .. } | Op::Spread { .. } => is_stated,
            Op::EmptyStack | Op::Row => is_stated,
            Op::Broadcast => is_stated && args[0].shape.last().is_none_or(|&columns| columns == 1),
            _ => false,
        });
    };
    let Some((layers, plane)) = field.shape.split_last_chunk::<2>() else {
        return Err(Problem::Malformed(format!("{field} has no rows and columns")));
    };
    let (layers, keeps_plane) = (layers.len(), shape.ends_with(plane));
    let meet = |types: &[&Type]| types.iter().all(|ty| ty.is_field || is_flat(ty));
    let takes_plane = |region: &[Span]| region.ends_with(&plane.map(|cells| (0..cells).into()));
    let is_sound = match op {
        Op::Unary(_) | Op::Binary(_) | Op::Select | Op::Broadcast | Op::StopGradient => meet(args),
        Op::MulAdd { .. } => meet(args),
        Op::Reshape => keeps_plane,
        Op::Transpose { order } => order.ends_with(&[layers, layers + 1]),
        Op::Slice(region) => takes_plane(region),
        Op::Update { region, .. } => takes_plane(region) && meet(args),
        Op::Gather { axis } => *axis < layers && !args[1].is_field,
        Op::Scatter { axis, .. } => *axis + 2 < shape.len() && args[0].is_field && args[2].is_field,
        Op::Cumsum { axis, .. } | Op::Tridiagonal { axis, .. } => {
            *axis + 2 < shape.len() && meet(args)
        }
        Op::Push => args[0].is_field && args[2].is_field,
        Op::Row => is_stated,
        Op::Window { .. } | Op::Reduce { .. } => return Ok(keeps_plane),
        _ => return Ok(false),
    };
    require!(is_sound, Malformed, "`{}` mistakes the grid's axes of {field}", op.name());
    Ok(true)
}
