//! The rules for work within a cell, a node or a particle, wherever the divided axes lie.

use super::forms::{Form, Forms, Layout, Layout::*};
use crate::trace::terms::hash;
use ebbtide_ir::*;
use std::ops::Range;

/// A layout, with so many whole axes `after` its divided ones, as the features of a cell are.
#[derive(Clone, Copy, PartialEq)]
pub(super) struct Placing {
    pub layout: Layout,
    pub after: usize,
}

impl From<Layout> for Placing {
    fn from(layout: Layout) -> Self {
        Self { layout, after: 0 }
    }
}

impl Placing {
    pub fn settled(self) -> Self {
        Self { layout: self.layout.settled(), ..self }
    }

    /// The divided ones among so many axes. Those that an array lacks are left out.
    pub fn axes(self, count: usize) -> Range<usize> {
        count.saturating_sub(self.after + self.layout.divided())..count.saturating_sub(self.after)
    }
}

/// Stands for the list of a tile's cells, row by row.
const CELLS: u64 = u64::MAX;

/// What is given for the axes that are not divided.
pub(super) fn others<T>(items: &[T], divided: Range<usize>) -> [&[T]; 2] {
    [&items[..divided.start], &items[divided.end..]]
}

impl Forms<'_> {
    /// As `joined`, with the divided axes anywhere.
    pub(super) fn joined_at(&self, values: &[Value]) -> Option<Placing> {
        let all = values.iter().map(|&x| Some(self.placed(x)?.1)).collect::<Option<Vec<_>>>()?;
        let Some(&first) = all.iter().find(|placing| placing.after > 0) else {
            return self.joined(values).map(Placing::from);
        };
        let mut layout = first.layout;
        for (&value, placing) in values.iter().zip(all) {
            self.operand_at(value, first)?;
            layout = if placing.after > 0 { layout.and(placing.layout)? } else { layout };
        }
        Some(Placing { layout, ..first })
    }

    /// The same for values that take each other's place, of which one may be a tile of a whole array.
    pub(super) fn common(&self, [a, b]: [Value; 2]) -> Option<Placing> {
        let as_fields = || self.like_field(a)?.layout.and(self.like_field(b)?.layout);
        self.joined_at(&[a, b]).or_else(|| as_fields().map(Placing::from))
    }

    /// As `operand`, with the divided axes anywhere.
    pub(super) fn operand_at(&self, value: Value, at: Placing) -> Option<u64> {
        if at.after == 0 {
            return self.operand(value, at.layout);
        }
        let ((formula, own), shape) = (self.placed(value)?, self.shape(value));
        let fits = match own.layout {
            Whole { .. } => {
                self.is_uniform(value) || shape[at.axes(shape.len())].iter().all(|&n| n == 1)
            }
            layout => own.after == at.after && layout.and(at.layout).is_some(),
        };
        fits.then(|| hash((formula, self.extents_at(value, at))))
    }

    pub(super) fn is_uniform(&self, value: Value) -> bool {
        self.numbers[value.0 as usize].is_some_and(|numbers| numbers.len() == 1)
    }

    /// As `extents`, with the divided axes anywhere.
    pub(super) fn extents_at(&self, value: Value, at: Placing) -> u64 {
        if at.after == 0 {
            return self.extents(value, at.layout);
        }
        let Type { dtype, shape, .. } = &self.tables[value];
        hash((dtype, others(shape, at.axes(shape.len())), at.layout.span(), at.after))
    }

    /// Of an instruction that leaves the divided axes as they are, though it may move them.
    pub(super) fn within(&self, inst: &Inst) -> Option<(u64, Placing)> {
        let (out, mut args, mut whole) = (inst.outs[0], inst.args.clone(), None);
        let is_lookup = matches!(inst.op, Op::Gather { .. }) && self.whole(args[0]).is_some();
        if let Op::Gather { .. } | Op::Scatter { .. } = inst.op {
            whole = Some(self.whole(args.remove(usize::from(!is_lookup)))?);
        }
        let from = self.joined_at(&args).filter(|from| from.layout.divided() > 0)?;
        let is_pointwise = matches!(inst.op, Op::Unary(_) | Op::Binary(_) | Op::Select)
            || matches!(inst.op, Op::Broadcast | Op::StopGradient);
        let (what, to) = self.moved(inst, &args, from, is_pointwise, is_lookup)?;
        let args = args.iter().map(|&x| self.operand_at(x, from)).collect::<Option<Vec<_>>>()?;
        Some((hash((inst.op.name(), what, args, whole, self.extents_at(out, to))), to))
    }

    /// What the instruction does along the other axes, and where it leaves the divided ones.
    fn moved(
        &self,
        inst: &Inst,
        args: &[Value],
        from: Placing,
        is_pointwise: bool,
        is_lookup: bool,
    ) -> Option<(u64, Placing)> {
        let is_held =
            |x: &&Value| self.placed(**x).is_some_and(|x| !matches!(x.1.layout, Whole { .. }));
        let (shape, made) = (self.shape(*args.iter().find(is_held)?), self.shape(inst.outs[0]));
        let (cells, axes) = (&shape[from.axes(shape.len())], from.axes(made.len()));
        // A part that is written may be the only operand with a share.
        let first = self.shape(args[0]);
        let is_kept = || first.get(axes.clone()) == Some(cells);
        let is_all = |region: &[Span]| {
            is_kept() && region[axes.clone()].iter().zip(cells).all(|(x, &n)| *x == (0..n).into())
        };
        let with_after = |after: usize| Placing { after, ..from };
        let (what, to) = match &inst.op {
            _ if is_pointwise => (0, from),
            Op::Reshape => return Some((0, self.reshaped(shape, made, from)?)),
            Op::Window { offset }
                if is_kept() && offset[axes.clone()].iter().all(|&by| by == 0) =>
            {
                (hash(others(offset, axes)), from)
            }
            Op::Slice(region) if is_all(region) => (hash(others(region, axes)), from),
            Op::Update { region, add } if is_all(region) => {
                (hash((others(region, axes), add)), from)
            }
            Op::Transpose { order } => {
                let start = order.iter().position(|&axis| axis == axes.start)?;
                let end = start + axes.len();
                order.get(start..end)?.iter().copied().eq(axes).then_some(())?;
                (hash(order), with_after(made.len() - end))
            }
            op @ (Op::Reduce { axis, .. }
            | Op::Cumsum { axis, .. }
            | Op::Tridiagonal { axis, .. })
                if !axes.contains(axis) =>
            {
                (hash(format!("{op:?}")), from)
            }
            &Op::Gather { axis } if is_lookup => {
                let rest = self.shape(inst.args[0]).len() - axis - 1;
                (hash(("lookup", axis)), with_after(from.after + rest))
            }
            op @ (&Op::Gather { axis } | &Op::Scatter { axis, .. }) => {
                let (axes, indexed) = (from.axes(first.len()), self.shape(inst.args[1]).len());
                let after = match op {
                    _ if axis < axes.start => from.after,
                    Op::Gather { .. } if axis >= axes.end => from.after + indexed - 1,
                    _ if axis >= axes.end && indexed == 1 => from.after,
                    _ => return None,
                };
                (hash(format!("{op:?}")), with_after(after))
            }
            _ => return None,
        };
        (made[to.axes(made.len())] == *cells).then_some((what, to))
    }

    /// A tile's cells may also be put in one row, and back again.
    fn reshaped(&self, shape: &[usize], made: &[usize], from: Placing) -> Option<Placing> {
        let sizes = |parts: [&[usize]; 2]| parts.map(|part| part.iter().product::<usize>());
        let axes = from.axes(shape.len());
        let find = |layout: Layout, cells: &[usize]| {
            (0..made.len()).map(|after| Placing { layout, after }).find(|to| {
                let new = to.axes(made.len());
                made[new.clone()] == *cells
                    && sizes(others(made, new)) == sizes(others(shape, axes.clone()))
            })
        };
        find(from.layout, &shape[axes.clone()]).or_else(|| {
            let tile = self.grid.filter(|grid| !grid.has_inland())?.tile_shape();
            let count = tile[0] * tile[1];
            match from.layout {
                Field { pad: 0, .. } => find(Listed { list: CELLS, owned: Some(count) }, &[count]),
                Listed { list: CELLS, .. } => find(Layout::field(0), &tile),
                _ => None,
            }
        })
    }

    /// An array that has a share, or one of its shape that is the same throughout that.
    pub(super) fn as_share(&self, value: Value) -> Option<(u64, Placing)> {
        let of_mesh = || {
            let layout = self.cuts?.of_length(*self.shape(value).last()?)?;
            Some(Form { formula: self.operand(value, layout)?, layout })
        };
        let form = self.as_field(value).or_else(of_mesh);
        form.map(Form::placed).or(self.placed(value))
    }
}
