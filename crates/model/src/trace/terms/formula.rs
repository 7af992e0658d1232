//! Names what each line computes from which arrays, so that a rank that does otherwise is noticed.

use super::axis::Role;
use super::recipe::hash;
use super::survey::Survey;
use super::{Field, Made, Mark};
use crate::trace::sources::Source;
use ebbtide_ir::*;

/// The operations that only move elements, or sum them.
macro_rules! moves {
    () => {
        Op::Reshape
            | Op::Transpose { .. }
            | Op::Window { .. }
            | Op::Slice(_)
            | Op::Gather { .. }
            | Op::Broadcast
            | Op::Reduce { kind: Reduction::Sum, .. }
    };
}

impl Survey<'_> {
    /// Stand for what an instruction does to which arrays, whichever of their cells it takes. Labels
    /// say only which cells those are.
    pub fn formulas<'a>(&'a self, inst: &'a Inst) -> impl Iterator<Item = u64> + 'a {
        let is_copied = |x: &Value| self.marks.contains_key(x);
        let operands = match &inst.op {
            _ if inst.outs.iter().any(is_copied) => Vec::new(),
            Op::Unary(Unary::Cast) | Op::Record { .. } | moves!() | message_ops!() => Vec::new(),
            Op::Update { .. } | Op::Scatter { .. } => inst.args[inst.args.len() - 1..].to_vec(),
            op => op.blocks().flat_map(|x| &x.results).chain(&inst.args).copied().collect(),
        };
        operands.into_iter().enumerate().filter_map(|(place, x)| {
            Some(hash((self.line(inst.site), inst.op.name(), place, self.maker(x)?)))
        })
    }

    /// Stands for what last computed an array's elements, unless it is plain or not of floats.
    fn maker(&self, value: Value) -> Option<u64> {
        if self.is_plain(value) || self.tables[value].dtype != DType::Float || self.size(value) == 0
        {
            return None;
        }
        match (self.marks.get(&value), &self.sources[value]) {
            (Some(&Mark::Field(Field { made: Made::From(field), .. })), _) => self.maker(field),
            (Some(Mark::Result { .. }), _) | (_, Source::Opaque) => None,
            (_, Source::OneOf(inst, _)) => {
                let from_end = |values: &[Value]| values.iter().rev().position(|&x| x == value);
                let place =
                    inst.op.blocks().find_map(|x| from_end(&x.params)).or(from_end(&inst.outs));
                Some(hash((self.line(inst.site), place)))
            }
            (_, Source::Inst(inst)) => match &inst.op {
                Op::Read { input, .. } => Some(hash(input)),
                Op::Update { region, .. }
                    if !self.is_edge(inst.args[0], region)
                        && self.maker(inst.args[0]).is_some() =>
                {
                    Some(self.line(inst.site))
                }
                Op::Update { .. } | Op::Scatter { .. } => {
                    self.maker(inst.args[0]).or_else(|| self.maker(*inst.args.last()?))
                }
                Op::Unary(Unary::Cast) | moves!() => self.maker(inst.args[0]),
                op => Some(hash((self.line(inst.site), op.name()))),
            },
        }
    }

    /// Whether a region is a boundary or a source, which only some ranks may write.
    fn is_edge(&self, field: Value, region: &[Span]) -> bool {
        let mut axes = region.iter().zip(&self.cells[field].axes);
        axes.any(|(span, axis)| 2 * span.len <= axis.len() && axis.has(Role::Owned))
    }
}
