//! Finds the roots that must stay where they are written, neither hoisted nor shared.
//!
//! A root of zero that moves fails the job, unless `where` discards it. From an outer block, the
//! adjoint could not see that selection.

use crate::signs::steep_roots;
use ebbtide_ir::{Block, Inst, Op, Value};
use rustc_hash::FxHashSet;

/// Those that may move with `wrt`, and that lead to a selection or lie in a branch.
pub fn pinned(main: &Block, wrt: &[&str]) -> FxHashSet<Value> {
    let mut roots = steep_roots(main);
    if roots.is_empty() {
        return roots;
    }
    let (mut moving, mut pure) = (FxHashSet::<Value>::default(), Vec::new());
    let mut guarded = FxHashSet::<Value>::default();
    main.visit(&mut |inst @ Inst { op, args, outs, .. }| {
        moving.extend(op.blocks().flat_map(|nested| &nested.params));
        let is_source = match op {
            Op::Read { input, .. } => wrt.contains(&&**input),
            _ => !op.is_pure(),
        };
        if is_source || args.iter().any(|arg| moving.contains(arg)) {
            moving.extend(outs);
        }
        for branch in op.blocks().filter(|_| matches!(op, Op::When { .. })) {
            branch.visit(&mut |inner| guarded.extend(&inner.outs));
        }
        pure.extend(op.is_pure().then_some(inst));
    });
    for Inst { op, args, outs, .. } in pure.into_iter().rev() {
        if *op == Op::Select || guarded.contains(&outs[0]) {
            guarded.extend(args);
        }
    }
    roots.retain(|root| moving.contains(root) && guarded.contains(root));
    roots
}
