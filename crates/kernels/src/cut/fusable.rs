//! Which instructions a kernel can perform, and which of them can share a frame.

use crate::frame::{extents, last_three};
use ebbtide_ir::{Inst, Op, Reduction, Region, Span, Tables, Unary, Value, impure_ops};
use rustc_hash::FxHashMap;

/// A window that reaches further than this is a copy rather than part of a stencil.
pub const REACH: usize = 8;

/// The rows and columns of an array.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Plane {
    Fields,
    Own([usize; 2]),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Role {
    /// Left to the runtime.
    Plain,
    /// Only rearranges its operand, so every kernel that needs it can repeat it for nothing.
    View,
    Work,
}

pub fn plane(tables: &Tables, value: Value) -> Plane {
    let [_, rows, columns] = last_three(&tables[value].shape, 1);
    if tables[value].is_field { Plane::Fields } else { Plane::Own([rows, columns]) }
}

fn role_of_operation(inst: &Inst, tables: &Tables) -> Role {
    let of = |value: &Value| extents(&tables[*value].shape).filter(|extents| !extents.contains(&0));
    let (Some(Some(from)), [out]) = (inst.args.first().map(of), &inst.outs[..]) else {
        return Role::Plain;
    };
    let Some(to) = of(out).filter(|to| to[1] * to[2] > 1) else { return Role::Plain };
    if !inst.args.iter().all(|arg| of(arg).is_some()) {
        return Role::Plain;
    }
    let is_layers = |axis: usize| axis + 3 == tables[*out].shape.len() && from[0].max(to[0]) > 1;
    let is_one_layer = |region: &Region| {
        let [layers, rows, columns] = last_three(region, Span::from(0..0));
        let is_whole_plane = rows == (0..from[1]).into() && columns == (0..from[2]).into();
        // An axis before the layers has one entry, but a region may leave even that out.
        layers.len == 1 && is_whole_plane && region.iter().all(|span| span.len > 0)
    };
    let is_stencil = |offset: &[isize]| {
        let along = last_three(offset, 0);
        let is_near = |axis: usize| match from[axis].min(to[axis]) {
            1 => from[axis] == to[axis] && along[axis] == 0,
            _ => along[axis].unsigned_abs() <= REACH && from[axis].abs_diff(to[axis]) <= 2 * REACH,
        };
        let overlaps = along[0].unsigned_abs() < from[0].max(to[0]);
        offset.iter().rev().skip(3).all(|&along| along == 0) && overlaps && is_near(1) && is_near(2)
    };
    match &inst.op {
        Op::Unary(_) | Op::Binary(_) if inst.is_range_checked(tables) => Role::Work,
        _ if inst.is_range_checked(tables) => Role::Plain,
        Op::Gather { axis }
            if tables[inst.args[0]].shape[*axis] == from.iter().product()
                && of(&inst.args[1]) == Some(to) =>
        {
            Role::Work
        }
        Op::Unary(Unary::Cast) | Op::Broadcast | Op::StopGradient => Role::View,
        Op::Reshape if from == to => Role::View,
        Op::Window { offset } if is_stencil(offset) => Role::View,
        Op::Slice(region) if is_one_layer(region) => Role::View,
        Op::Unary(_) | Op::Binary(_) | Op::Select | Op::MulAdd { .. } => Role::Work,
        Op::Update { region, .. } if is_one_layer(region) => Role::Work,
        Op::Reduce { kind: Reduction::Sum, axis }
        | Op::Cumsum { axis, .. }
        | Op::Tridiagonal { axis, .. }
            if is_layers(*axis) =>
        {
            Role::Work
        }
        Op::Const(_) | Op::Reshape | Op::Transpose { .. } | Op::Window { .. } => Role::Plain,
        Op::Slice(_) | Op::Update { .. } | Op::Gather { .. } | Op::Scatter { .. } => Role::Plain,
        Op::Reduce { .. } | Op::Cumsum { .. } | Op::Tridiagonal { .. } => Role::Plain,
        Op::Fused(_) | ebbtide_ir::stack_ops!() | ebbtide_ir::frame_ops!() | impure_ops!() => {
            Role::Plain
        }
    }
}

/// A block's kernels on fields have no checks, and read nothing but fields and profiles.
pub fn role(inst: &Inst, tables: &Tables) -> Role {
    let is_field = |value: &Value| tables[*value].is_field;
    let is_operand = |value: &Value| is_field(value) || plane(tables, *value) == Plane::Own([1, 1]);
    let suits_rows = inst.outs.iter().all(is_field)
        && inst.args.iter().all(is_operand)
        && !may_fail(inst, tables);
    match suits_rows || !inst.args.iter().chain(&inst.outs).any(is_field) {
        true => role_of_operation(inst, tables),
        false => Role::Plain,
    }
}

/// The array that an instruction reads anywhere, and so from memory rather than from its frame.
pub fn table(inst: &Inst) -> Option<Value> {
    matches!(inst.op, Op::Gather { .. }).then(|| inst.args[0])
}

pub fn may_fail(inst: &Inst, tables: &Tables) -> bool {
    table(inst).is_some() || inst.is_range_checked(tables)
}

/// Planes that windows join, as a tile and its padded form.
#[derive(Default)]
pub struct Frames(FxHashMap<Plane, Plane>);

impl Frames {
    pub fn join(&mut self, a: Plane, b: Plane) {
        let (a, b) = (self.of(a), self.of(b));
        if a != b {
            self.0.insert(a, b);
        }
    }

    /// The plane that stands for all those joined with this one.
    pub fn of(&self, mut plane: Plane) -> Plane {
        while let Some(&next) = self.0.get(&plane) {
            plane = next;
        }
        plane
    }
}
