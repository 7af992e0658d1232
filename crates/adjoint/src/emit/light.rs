//! Values that are cheaper to compute again than to load.
//!
//! Memory traffic bounds a kernel, and it gets a shifted or broadcast array for nothing. So such a
//! value, though hoisted like any other, is written again inside the loop that uses it.

use super::{Emitter, Expression};
use ebbtide_ir::cost::SIMPLE;
use ebbtide_ir::{Op, Type, Unary, Value};

/// The most instructions that are repeated for one value.
const MOST_COST: usize = 8;

#[derive(Clone)]
pub struct Light {
    expression: Expression,
    cost: usize,
    /// The most long axes of any stored array that it is made from.
    width: usize,
}

impl Emitter {
    /// Axes decide, not sizes, so that tiles of all sizes get the same code and share kernels.
    pub(super) fn lightness(&self, expression: &Expression) -> Option<Box<Light>> {
        let Expression { op, args, ty } = expression;
        let (mut cost, mut width) = (1, 0);
        for &arg in args {
            let light = self.facts(arg).light.as_ref();
            cost += light.map_or(0, |light| light.cost);
            width = width.max(light.map_or(long_axes(&self.tables[arg]), |light| light.width));
        }
        let is_light = match op {
            Op::Broadcast | Op::Window { .. } => true,
            Op::Reshape => significant(&self.tables[args[0]]) == significant(ty),
            Op::Binary(_) if op.cost() > SIMPLE => false,
            Op::Binary(_) | Op::Select | Op::Unary(Unary::Neg | Unary::Abs | Unary::Not) => {
                long_axes(ty) > width
            }
            _ => false,
        };
        (is_light && long_axes(ty) > 0 && cost <= MOST_COST)
            .then(|| Box::new(Light { expression: expression.clone(), cost, width }))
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

fn long_axes(ty: &Type) -> usize {
    ty.shape.iter().filter(|&&extent| extent != 1).count()
}

/// A shape without its leading axes of extent 1.
fn significant(ty: &Type) -> &[usize] {
    &ty.shape[ty.shape.iter().take_while(|&&extent| extent == 1).count()..]
}
