//! Gathers and scatters whose constant indices only name a slice, or pad an array with its cells.

use super::{Rewriter, lengths};
use crate::writer::{at_position, long_extents};
use ebbtide_ir::{Inst, Op, Value};

/// The most cells that a gather may add to a run of consecutive ones.
const MOST_PADDING: usize = 6;

impl Rewriter<'_> {
    pub(super) fn lookup(&mut self, inst: &Inst) -> Option<Value> {
        let (x, shape) = (inst.args[0], self.w.shape(inst.args[0]));
        if long_extents(&shape).count() < 2 || self.w.shape(inst.args[1]).len() > 1 {
            return None;
        }
        match (&inst.op, &self.known.indices(inst, self.w.tables)?[..]) {
            (&Op::Gather { axis }, &[index]) => {
                let part = self.read(x, &at_position(&shape, axis, index));
                Some(self.w.reshape(part, &self.w.shape(inst.outs[0])))
            }
            (&Op::Scatter { axis, add }, &[index]) => {
                let region = at_position(&shape, axis, index);
                let part = self.w.reshape(inst.args[2], &lengths(&region));
                Some(self.write(x, &region, part, add))
            }
            (&Op::Gather { axis }, indices) => self.pad(x, axis, indices),
            _ => None,
        }
    }

    fn pad(&mut self, x: Value, axis: usize, indices: &[usize]) -> Option<Value> {
        let shape = self.w.shape(x);
        let added = indices.len().checked_sub(shape[axis]).filter(|&n| n <= MOST_PADDING)?;
        let holds_all = |&start: &usize| (0..shape[axis]).all(|i| indices[start + i] == i);
        let before = (0..=added).find(holds_all)?;

        let (mut offset, mut padded) = (vec![0; shape.len()], shape.clone());
        (offset[axis], padded[axis]) = (-(before as isize), indices.len());
        let mut out = self.w.window(x, &offset, &padded);
        for position in (0..before).chain(before + shape[axis]..indices.len()) {
            let cells = self.read(x, &at_position(&shape, axis, indices[position]));
            out = self.write(out, &at_position(&padded, axis, position), cells, false);
        }
        Some(out)
    }
}
