//! The derivative of an extreme over the ranks, where several elements have it.
//!
//! Within one array the tied elements share equally. For `allreduce(x.max(), MAX)` to do the same
//! however `x` is divided, each rank's share must be in proportion to its count of them.

use super::Comm;
use crate::trace::{self, Mark};
use crate::{Traced, constant, custom, index, select, stack};
use ebbtide_ir::{DType, Op, Reduction};
use rustc_hash::FxHashSet;

impl Comm {
    /// Gives `find(x)`, which is the least or the greatest of the ranks' `x`.
    #[track_caller]
    pub(super) fn sharing_ties(&self, x: Traced, find: impl FnOnce(Traced) -> Traced) -> Traced {
        let source = own_extreme(x);
        custom(x, find, |x, found, cotangent| {
            trace::mark(constant(DType::Bool, &[0], &[0.0]), Mark::ExactRule);
            let count = source.map_or(1.into(), |(among, axis, extreme)| {
                among.eq(extreme).sum_along(axis as isize).reshape(&x.shape())
            });
            let count = select(x.eq(found), count, 0).cast(DType::Float);
            let totals = self.add_up(stack(&[cotangent, count], 0));
            let [cotangent, all] = [0, 1].map(|row| totals.get(index![row]));
            select(count.gt(0), cotangent * (count / all), 0.0)
        })
    }
}

/// If `x` is a function of one extreme of the rank's, element by element: the array that it was
/// taken from, the axis, and the extreme.
#[track_caller]
fn own_extreme(x: Traced) -> Option<(Traced, usize, Traced)> {
    let (mut open, size, mut found) = (FxHashSet::from_iter([x.value()?]), x.size(), Vec::new());
    trace::with(|recorder| {
        let blocks = recorder.builder.open_blocks();
        for inst in blocks.iter().flat_map(|insts| insts.iter()).rev() {
            let Some(&out) = inst.outs.first().filter(|&out| open.remove(out)) else { continue };
            match inst.op {
                _ if recorder.builder.type_of(out).elements() != size => {}
                Op::Reduce { kind: Reduction::Min | Reduction::Max, axis } => {
                    found.push((recorder.handle(inst.args[0]), axis, recorder.handle(out)));
                }
                Op::Unary(_) | Op::Binary(_) | Op::Reshape => open.extend(&inst.args),
                _ => {}
            }
            if open.is_empty() {
                break;
            }
        }
    });
    found.pop().filter(|_| found.is_empty())
}
