//! Finds the roots that must stay in their loop, though they do not change in it.
//!
//! A root of zero that moves fails the job, unless `where` discards it. From before the loop, the
//! adjoint could not see a condition that changes with the state.

use crate::signs::steep_roots;
use ebbtide_ir::{Block, Inst, Op, Value};
use rustc_hash::FxHashSet;

pub fn pinned(main: &Block, wrt: &[&str]) -> FxHashSet<Value> {
    let (mut roots, mut pinned) = (steep_roots(main), FxHashSet::default());
    if roots.is_empty() {
        return pinned;
    }
    let moving = varying(main, |input| wrt.contains(&input));
    roots.retain(|root| moving.contains(root));
    main.visit(&mut |inst| {
        let (Op::TimeLoop { body, .. } | Op::Repeat { body, .. }) = &inst.op else { return };
        let (changing, mut insts) = (varying(body, |_| false), Vec::new());
        body.visit(&mut |inst| insts.extend(inst.op.is_pure().then_some(inst)));
        let mut guarded = FxHashSet::default();
        for Inst { op, args, outs, .. } in insts.into_iter().rev() {
            if guarded.contains(&outs[0]) || *op == Op::Select && changing.contains(&args[0]) {
                guarded.extend(args.iter().copied());
                pinned.extend(roots.get(&outs[0]).filter(|root| !changing.contains(root)));
            }
        }
    });
    pinned
}

/// The values of a block that follow from some inputs, or from anything that is no mere expression.
fn varying(block: &Block, is_source: impl Fn(&str) -> bool) -> FxHashSet<Value> {
    let mut found = FxHashSet::from_iter(block.params.iter().copied());
    block.visit(&mut |Inst { op, args, outs, .. }| {
        found.extend(op.blocks().flat_map(|nested| &nested.params));
        let varies = match op {
            Op::Read { input, .. } => is_source(input),
            _ => !op.is_pure(),
        };
        if varies || args.iter().any(|arg| found.contains(arg)) {
            found.extend(outs);
        }
    });
    found
}
