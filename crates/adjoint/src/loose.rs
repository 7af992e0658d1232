//! Finds the contexts whose sums are not simply started and then finished.
//!
//! Most sums are finished in the block that started them, before the next of their context starts.
//! Their reverse is their mirror image. The others are *loose*: only a run can tell which start a
//! finish belongs to, so their adjoints go by the record.

use crate::Hoisted;
use ebbtide_ir::{Block, Context, Op, Value};
use rustc_hash::FxHashSet;
use std::sync::Arc;

pub fn loose_sums(main: &Block) -> Vec<Context> {
    let mut loose = Vec::new();
    search(main, &mut Vec::new(), &mut loose);
    loose
}

/// Where a loose search for the least starts. The record would not tell its adjoint who had won.
pub fn loose_least(rank: &Hoisted, loose: &FxHashSet<Context>) -> Option<Arc<str>> {
    let mut site = None;
    rank.main.visit(&mut |inst| {
        if matches!(inst.op, Op::StartSum { context, keys: 1.., .. } if loose.contains(&context)) {
            site = Some(rank.emitter.tables.sites[inst.site.line as usize].clone());
        }
    });
    site
}

/// `open` holds the sums that the blocks around this one have started.
fn search(block: &Block, open: &mut Vec<(Context, Value)>, loose: &mut Vec<Context>) {
    let outer = open.len();
    for inst in &block.insts {
        match inst.op {
            Op::StartSum { context, .. } if open.iter().any(|sum| sum.0 == context) => {
                loose.push(context);
            }
            Op::StartSum { context, .. } => open.push((context, inst.outs[0])),
            Op::FinishSum { context } => {
                match open[outer..].iter().position(|&sum| sum == (context, inst.args[0])) {
                    Some(position) => _ = open.remove(outer + position),
                    None => loose.push(context),
                }
            }
            // Each stretch between time loops is a step of its own.
            Op::TimeLoop { .. } => loose.extend(open.drain(..).map(|sum| sum.0)),
            _ => {}
        }
        inst.op.blocks().for_each(|nested| search(nested, open, loose));
    }
    loose.extend(open.drain(outer..).map(|sum| sum.0));
}
