//! Puts off the wait for a sum until the sends and sums that do not need it are under way.
//!
//! They then cross the network together, and so do their adjoints, since the reverse is the mirror
//! image. Only the wait and a little arithmetic on its result move, and only to just after a
//! message, so no kernel is cut in two.

use ebbtide_ir::{Block, Inst, Op, Tables, Value};
use rustc_hash::FxHashSet;

/// The most elements of a value that may be put off with its sum.
const FEW: usize = 64;

/// For a job without open choices, to which it makes no difference where a rank waits.
pub fn overlap(block: &mut Block, tables: &Tables) {
    // What has come since the last message, and whether each needs a sum that is being put off.
    let mut held: Vec<(Inst, bool)> = Vec::new();
    let mut late = FxHashSet::<Value>::default();
    for mut inst in std::mem::take(&mut block.insts) {
        inst.op.blocks_mut().for_each(|nested| overlap(nested, tables));
        let needs_sum = inst.args.iter().any(|arg| late.contains(arg));
        let is_local = inst.op.is_pure() || matches!(inst.op, Op::Step | Op::Read { .. });
        let is_small = inst.outs.iter().all(|&out| tables[out].elements() <= FEW);
        // The sums of one context stay one after another, which keeps their adjoints simple.
        let is_start = match inst.op {
            Op::Send(_) | Op::Post { .. } => true,
            Op::StartSum { context, .. } => {
                held.iter().all(|(inst, _)| inst.op != Op::FinishSum { context })
            }
            _ => false,
        };
        if matches!(inst.op, Op::FinishSum { .. }) || (is_local && needs_sum && is_small) {
            late.extend(&inst.outs);
            held.push((inst, true));
        } else if is_local && !needs_sum {
            held.push((inst, false));
        } else if is_start && !needs_sum {
            block.insts.extend(held.extract_if(.., |held| !held.1).map(|held| held.0));
            block.insts.push(inst);
        } else {
            late.clear();
            block.insts.extend(held.drain(..).map(|held| held.0));
            block.insts.push(inst);
        }
    }
    block.insts.extend(held.into_iter().map(|held| held.0));
}
