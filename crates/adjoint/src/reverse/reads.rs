//! Finds which cells of each value a block reads, as one box.

use super::kinks::singular_args;
use super::recover::hull;
use ebbtide_ir::{Block, Inst, Op, Span, Tables, Value, impure_ops};
use rustc_hash::FxHashMap;

/// A start and an end for each axis.
type Cells = Vec<(isize, isize)>;

pub struct Reads<'a> {
    tables: &'a Tables,
    cells: FxHashMap<Value, Cells>,
}

impl<'a> Reads<'a> {
    pub fn of(block: &Block, tables: &'a Tables) -> Self {
        let mut reads = Self { tables, cells: FxHashMap::default() };
        block.results.iter().for_each(|&result| reads.add(result, &[]));
        for inst in block.insts.iter().rev().filter(|i| !matches!(i.op, Op::AssumeEqual(_))) {
            for (position, value) in inst.uses().enumerate() {
                reads.add(value, &reads.behind(inst, position).unwrap_or_default());
            }
        }
        reads
    }

    /// Whether no cell of a value outside this region can affect the block or its reverse.
    pub fn lie_within(&self, value: Value, region: &[Span]) -> bool {
        let mut axes = self.cells.get(&value).into_iter().flatten().zip(hull(region));
        region.iter().all(|span| span.step == 1 && span.len > 0)
            && axes.all(|(read, given)| given.0 <= read.0 && read.1 <= given.1)
    }

    /// `last` is for the last axes. The others are read whole, as is one that is broadcast.
    fn add(&mut self, value: Value, last: &[(isize, isize)]) {
        let mut last = last.iter().rev();
        let clip = |&extent: &usize| match last.next() {
            Some(&(start, end)) if extent > 1 => (start.max(0), end.min(extent as isize)),
            _ => (0, extent as isize),
        };
        let mut new: Cells = self.tables[value].shape.iter().rev().map(clip).collect();
        new.reverse();
        for (new, old) in new.iter_mut().zip(self.cells.get(&value).into_iter().flatten()) {
            *new = (new.0.min(old.0), new.1.max(old.1));
        }
        self.cells.insert(value, new);
    }

    /// The cells of one argument that the read cells of the output come from. `None` is all.
    fn behind(&self, inst: &Inst, position: usize) -> Option<Cells> {
        let Inst { op, args, outs, .. } = inst;
        // Kinks are counted, and integers checked, in cells that nothing reads too.
        if !singular_args(op).is_empty() || inst.is_range_checked(self.tables) {
            return None;
        }
        let mut cells = self.cells.get(outs.first()?)?.clone();
        let moved = |by: Option<Vec<isize>>| {
            Some(cells.iter().zip(by?).map(|(&(start, end), by)| (start + by, end + by)).collect())
        };
        let starts = |region: &[Span], sign: isize| {
            region.iter().map(|s| (s.step == 1).then_some(sign * s.start as isize)).collect()
        };
        match op {
            Op::Unary(_) | Op::Binary(_) | Op::Select | Op::Broadcast | Op::StopGradient => {
                Some(cells)
            }
            Op::Reshape => {
                let [from, to] = [args[0], outs[0]].map(|x| self.tables[x].shape.iter().rev());
                from.zip(to).all(|(from, to)| from == to).then_some(cells)
            }
            Op::Window { offset } => moved(Some(offset.to_vec())),
            Op::Slice(region) => moved(starts(region, 1)),
            Op::Update { region, .. } if position == 1 => moved(starts(region, -1)),
            Op::Update { .. } => Some(cells),
            &Op::Reduce { axis, .. } | &Op::Cumsum { axis, .. } | &Op::Tridiagonal { axis, .. } => {
                cells[axis] = (0, isize::MAX);
                Some(cells)
            }
            Op::Const(_) | Op::Transpose { .. } | Op::Gather { .. } | Op::Scatter { .. } => None,
            Op::Fused(_) | impure_ops!() => None,
        }
    }
}
