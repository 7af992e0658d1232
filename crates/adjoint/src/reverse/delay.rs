//! Moves each replayed instruction to just before its first use.
//!
//! Kernels are cut at messages in program order. A forward value that is computed next to its use
//! is fused with it, where one computed at the top of the step would go through memory.
//! Replayed instructions have no effects, so they may move, be copied or never run.

use ebbtide_ir::{Block, Inst, Op, Value};
use rustc_hash::{FxHashMap, FxHashSet};

/// The most instructions that are copied into a branch for one value, so that they run only when it
/// is taken. Longer chains run before it, which keeps the code's size linear.
const MOST_COPIED: usize = 16;

pub fn delay(block: &mut Block, replayed: &FxHashSet<Value>) {
    let mut waiting = Waiting::default();
    let mut placed = Vec::with_capacity(block.insts.len());
    for mut inst in std::mem::take(&mut block.insts) {
        if inst.outs.first().is_some_and(|out| replayed.contains(out)) {
            waiting.add(inst);
            continue;
        }
        waiting.place(&inst.args, &mut placed);
        let is_branch = matches!(inst.op, Op::When { .. });
        let mut captures: Vec<_> = inst.op.blocks().flat_map(Block::captures).collect();
        captures.retain(|&value| !is_branch || waiting.short_chain(value).is_none());
        waiting.place(&captures, &mut placed);
        for nested in inst.op.blocks_mut() {
            waiting.copy_into(nested);
            delay(nested, replayed);
        }
        placed.push(inst);
    }
    waiting.place(&block.results, &mut placed);
    block.insts = placed;
}

#[derive(Default)]
struct Waiting {
    /// In their first order. Each is taken out when it is placed.
    insts: Vec<Option<Inst>>,
    positions: FxHashMap<Value, usize>,
}

impl Waiting {
    fn add(&mut self, inst: Inst) {
        self.positions.extend(inst.outs.iter().map(|&out| (out, self.insts.len())));
        self.insts.push(Some(inst));
    }

    /// Places the waiting instructions that these values need.
    fn place(&mut self, values: &[Value], placed: &mut Vec<Inst>) {
        let (mut wanted, mut found) = (values.to_vec(), Vec::new());
        while let Some(value) = wanted.pop() {
            let Some(&position) = self.positions.get(&value) else { continue };
            let Some(inst) = self.insts[position].take() else { continue };
            wanted.extend(inst.uses());
            found.push((position, inst));
        }
        found.sort_by_key(|&(position, _)| position);
        placed.extend(found.into_iter().map(|(_, inst)| inst));
    }

    /// The positions of the waiting instructions that a value needs, if they are few and simple.
    fn short_chain(&self, value: Value) -> Option<Vec<usize>> {
        let (mut wanted, mut found) = (vec![value], Vec::new());
        while let Some(value) = wanted.pop() {
            let Some(&position) = self.positions.get(&value) else { continue };
            let Some(inst) = self.insts[position].as_ref() else { continue };
            if found.contains(&position) {
                continue;
            }
            if found.len() == MOST_COPIED || inst.op.blocks().next().is_some() {
                return None;
            }
            found.push(position);
            wanted.extend(&inst.args);
        }
        Some(found)
    }

    fn copy_into(&self, branch: &mut Block) {
        let chains = branch.captures().into_iter().filter_map(|value| self.short_chain(value));
        let mut positions: Vec<_> = chains.flatten().collect();
        positions.sort_unstable();
        positions.dedup();
        let copies = positions.into_iter().filter_map(|position| self.insts[position].clone());
        branch.insts.splice(0..0, copies);
    }
}
