//! Values that are cheaper to compute again than to load.
//!
//! Memory traffic bounds a kernel, and it gets a shifted or broadcast array for nothing. So such a
//! value, though hoisted like any other, is written again inside the loop that uses it. So is simple
//! work on a single layered array, such as a mask: a loop then loads that, and not each of its forms.

use super::{Emitter, Expression};
use ebbtide_ir::cost::SIMPLE;
use ebbtide_ir::{DType, Op, Type, Unary, Value};

/// The most instructions that are repeated for one value.
const MOST_COST: usize = 8;

#[derive(Clone)]
pub struct Light {
    expression: Expression,
    cost: usize,
    /// The most long axes of any stored array that it is made from.
    width: usize,
    /// The stored arrays with layers that it is made from.
    layered: Vec<Value>,
}

impl Emitter {
    /// Axes decide, not sizes, so that tiles of all sizes get the same code and share kernels.
    pub(super) fn lightness(&self, expression: &Expression) -> Option<Box<Light>> {
        let Expression { op, args, ty } = expression;
        let (mut cost, mut width, mut layered) = (1, 0, Vec::new());
        for &arg in args {
            let light = self.facts(arg).light.as_ref();
            cost += light.map_or(0, |light| light.cost);
            width = width.max(light.map_or(long_axes(&self.tables[arg]), |light| light.width));
            match light {
                Some(light) => layered.extend(&light.layered),
                None => layered.extend((long_axes(&self.tables[arg]) > 2).then_some(arg)),
            }
        }
        layered.dedup();
        let is_light = match op {
            // A block would have to spread a line along its rows in each turn.
            Op::Broadcast => {
                !ty.is_field
                    || self.tables[args[0]].is_field
                    || !varies_by_row(&self.tables[args[0]])
            }
            // No kernel can add the margin of a block's frame for nothing.
            Op::Window { .. } => self.tables[args[0]].is_field || !ty.is_field,
            Op::Reshape => significant(&self.tables[args[0]]) == significant(ty),
            Op::Binary(_) if op.cost() > SIMPLE => false,
            Op::Binary(_) | Op::Select | Op::Unary(Unary::Neg | Unary::Abs | Unary::Not) => {
                long_axes(ty) > width && !is_section(ty) || layered.len() == 1
            }
            Op::Unary(Unary::Cast) => {
                layered.len() == 1 && self.tables[args[0]].dtype == DType::Bool
            }
            _ => false,
        };
        (is_light && long_axes(ty) > 0 && cost <= MOST_COST)
            .then(|| Box::new(Light { expression: expression.clone(), cost, width, layered }))
    }

    /// Gives an instruction at `depth` its own copies of the light values from outside its loop, if
    /// it can fuse with them or will overwrite them.
    pub(super) fn freshen(&mut self, op: &Op, args: &mut [Value], depth: usize) {
        let only_reads = matches!(op, Op::Slice(_) | Op::Gather { .. } | Op::Transpose { .. });
        if only_reads || !(op.is_pure() || matches!(op, Op::Repeat { .. })) {
            return;
        }
        for arg in args {
            let facts = self.facts(*arg);
            let Some(light) = &facts.light else { continue };
            if self.outside_loop(facts.depth).is_none_or(|outside| outside >= depth) {
                continue;
            }
            let copies = self.scopes[..=depth].iter().map(|scope| &scope.copies);
            let found = copies.rev().find_map(|copies| copies.get(arg).copied());
            let expression = light.expression.clone();
            let copy = found.unwrap_or_else(|| self.write(expression, depth));
            self.scopes[depth].copies.insert(*arg, copy);
            *arg = copy;
        }
    }
}

fn varies_by_row(ty: &Type) -> bool {
    matches!(*ty.shape, [.., rows, _] if rows > 1)
}

fn long_axes(ty: &Type) -> usize {
    ty.shape.iter().filter(|&&extent| extent != 1).count()
}

/// Whether it has layers, but only one row or one column. Making it would take a kernel of its own,
/// and part that of its users in two.
fn is_section(ty: &Type) -> bool {
    matches!(*ty.shape, [.., layers, rows, columns] if layers > 1 && (rows > 1) != (columns > 1))
}

/// A shape without its leading axes of extent 1.
fn significant(ty: &Type) -> &[usize] {
    &ty.shape[ty.shape.iter().take_while(|&&extent| extent == 1).count()..]
}
