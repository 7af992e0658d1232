//! The derivative of an extreme over the ranks, where several elements have it.
//!
//! Within one array the tied elements share equally. For `allreduce(x.max(), MAX)` to do the same
//! however `x` is divided, each rank's share must be in proportion to its count of them.

use super::Comm;
use crate::trace::{self, Mark, emit_as};
use crate::{Traced, constant, custom, index, select, stack, zeros};
use ebbtide_ir::DType::{self, Float};
use ebbtide_ir::{Binary, Op, Reduction, Type, Value};
use rustc_hash::{FxHashMap, FxHashSet};

impl Comm {
    /// Whether the reduction is an extreme with a derivative, which several ranks may have.
    pub(super) fn may_tie(&self, x: Traced, kind: Reduction) -> bool {
        matches!(kind, Reduction::Min | Reduction::Max) && x.dtype() == Float && self.size > 1
    }

    /// Gives `find(x)`, which is the least or the greatest of the ranks' `x`.
    #[track_caller]
    pub(super) fn sharing_ties(&self, x: Traced, find: impl FnOnce(Traced) -> Traced) -> Traced {
        let (own, links) = (x, from_extremes(x));
        custom(x, find, |x, found, cotangent| {
            trace::mark(constant(DType::Bool, &[0], &[0.0]), Mark::ExactRule);
            let count = select(x.eq(found), count_ties(own, &links), 0).cast(Float);
            let totals = self.add_up(stack(&[cotangent, count], 0));
            let [cotangent, all] = [0, 1].map(|row| totals.get(index![row]));
            select(count.gt(0), cotangent * (count / all), 0.0)
        })
    }
}

/// `x` stacked on its counts of ties. A wait may not start a sum, so they travel with it.
#[track_caller]
pub(super) fn with_counts(x: Traced) -> Traced {
    let counts = count_ties(x, &from_extremes(x));
    stack(&[x, counts.cast(Float).broadcast_to(&x.shape())], 0)
}

/// Gives the extreme that `find` picks among all the ranks' [`with_counts`].
pub(super) fn sharing_counted(pairs: &[Traced], find: impl Fn(&[Traced]) -> Traced) -> Traced {
    let [values, counts] =
        [0, 1].map(|row| Vec::from_iter(pairs.iter().map(|x| x.get(index![row]))));
    let found = find(&values);
    let (fixed, is_finite) = (found.stop_gradient(), found.isfinite());
    let (values, counts) = (stack(&values, 0), stack(&counts, 0).stop_gradient());
    let is_tied = values.eq(fixed) & is_finite;
    let counts = select(is_tied, counts, 0.0);
    // A request that is not complete gives zeros, and so no counts.
    let all = counts.sum_along(0);
    let shares = counts / select(all.gt(0), all, 1.0);
    // These are zeros, which carry each rank's share of the derivative.
    let slopes = shares * select(is_tied, values - fixed, 0.0);
    select(is_finite, fixed + slopes.sum_along(0), found)
}

/// The [`with_counts`] of the extreme that `find` picks of two others.
pub(super) fn joined(a: Traced, b: Traced, find: impl Fn(Traced, Traced) -> Traced) -> Traced {
    let found = sharing_counted(&[a, b], |values| find(values[0], values[1]));
    let count = |x: Traced| select(x.get(index![0]).eq(found), x.get(index![1]), 0.0);
    stack(&[found, (count(a) + count(b)).stop_gradient()], 0)
}

/// An operation, its arguments and its result.
type Link = (Op, Vec<Traced>, Traced);

/// What leads to `x` from the rank's own extremes, element by element, in the program's order.
#[track_caller]
fn from_extremes(x: Traced) -> Vec<Link> {
    let (mut open, size, mut links) = (FxHashSet::from_iter(x.value()), x.size(), Vec::new());
    trace::with(|recorder| {
        let blocks = recorder.builder.open_blocks();
        for inst in blocks.iter().flat_map(|insts| insts.iter()).rev() {
            if open.is_empty() {
                break;
            }
            let Some(&out) = inst.outs.first().filter(|&out| open.remove(out)) else { continue };
            match inst.op {
                _ if recorder.builder.type_of(out).elements() > size => continue,
                Op::Reduce { kind: Reduction::Min | Reduction::Max, .. } => {}
                Op::Unary(_) | Op::Binary(_) => open.extend(&inst.args),
                Op::Reshape | Op::Window { .. } | Op::Update { .. } => open.extend(&inst.args),
                _ => continue,
            }
            let args = inst.args.iter().map(|&arg| recorder.handle(arg)).collect();
            links.push((inst.op.clone(), args, recorder.handle(out)));
        }
    });
    links.reverse();
    links
}

/// For each element of `x`, how many of the rank's elements it stands for.
#[track_caller]
fn count_ties(x: Traced, links: &[Link]) -> Traced {
    let mut counts = FxHashMap::<Option<Value>, Traced>::default();
    for (op, args, out) in links {
        let count = |arg: &Traced| counts.get(&arg.value()).copied();
        let of_args = args.iter().map(|arg| count(arg).unwrap_or_else(|| zeros(&arg.shape())));
        let found = match op {
            &Op::Reduce { axis, .. } => args[0].eq(*out).sum_along(axis as isize),
            _ if args.iter().all(|arg| count(arg).is_none()) => continue,
            Op::Binary(Binary::Min | Binary::Max) => {
                let chosen = of_args.zip(args).map(|(count, arg)| select(arg.eq(*out), count, 0));
                chosen.fold(zeros(&out.shape()), |sum, count| sum + count)
            }
            Op::Unary(_) | Op::Binary(_) => of_args.fold(zeros(&out.shape()), |a, b| a + b),
            _ => emit_as(op.clone(), &Vec::from_iter(of_args), &Type::new(Float, &out.shape())),
        };
        counts.insert(out.value(), found.cast(Float).reshape(&out.shape()));
    }
    counts.get(&x.value()).map_or(1.into(), |&count| select(count.gt(0), count, 1))
}
