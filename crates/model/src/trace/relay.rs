//! Sums that take each other's place in a loop's state.
//!
//! One instruction finishes whichever of them is there, so they need one context. Other sums keep
//! their own, since the reverse pass tells the sums of a context apart only by their order.

use ebbtide_ir::{Block, Context, Op, RankProgram};
use std::collections::HashMap;

/// Gives both sums of each pair the same context, on every rank.
pub(super) fn unite(ranks: &mut [RankProgram], pairs: impl Iterator<Item = [Context; 2]>) {
    let mut heirs = HashMap::new();
    for pair in pairs {
        let [a, b] = pair.map(|context| last_heir(&heirs, context));
        if a != b {
            heirs.insert(a.max(b), a.min(b));
        }
    }
    ranks.iter_mut().for_each(|rank| rename(&mut rank.main, &heirs));
}

fn last_heir(heirs: &HashMap<Context, Context>, context: Context) -> Context {
    heirs.get(&context).map_or(context, |&heir| last_heir(heirs, heir))
}

fn rename(block: &mut Block, heirs: &HashMap<Context, Context>) {
    for inst in &mut block.insts {
        match &mut inst.op {
            Op::StartSum { context, .. } | Op::FinishSum { context } => {
                *context = last_heir(heirs, *context);
            }
            op => op.blocks_mut().for_each(|nested| rename(nested, heirs)),
        }
    }
}
