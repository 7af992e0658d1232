//! Tells what became of the work in a rank's time loops.

use ebbtide_ir::{Block, Inst, Op, Sweeps, Tables};
use serde::Serialize;
use std::collections::BTreeMap;
use std::sync::Arc;

#[derive(Clone, Debug, Default, Serialize)]
pub struct Fusion {
    /// Those of one step and of its adjoint, in their order.
    pub kernels: Vec<Call>,
    /// The most elements first.
    pub unfused: Vec<Unfused>,
}

#[derive(Clone, Debug, Serialize)]
pub struct Call {
    pub number: u32,
    pub is_adjoint: bool,
    /// Each source line with its count of operations, the greatest first.
    pub lines: Vec<(Arc<str>, u32)>,
}

/// Operations of one source line, or of its adjoint, that run one at a time for the same reason.
#[derive(Clone, Debug, Serialize)]
pub struct Unfused {
    pub line: Arc<str>,
    pub reason: &'static str,
    pub operations: usize,
    /// In a step and its adjoint, with every branch and inner loop counted once.
    pub elements: usize,
}

impl Fusion {
    /// Of sweeps that have been through every pass.
    pub fn of(Sweeps { tables, phases }: &Sweeps) -> Self {
        let mut fusion = Self::default();
        for phase in phases.iter().filter(|phase| phase.steps.is_some()) {
            fusion.add(&phase.first, false, tables);
            fusion.add(&phase.lagging, false, tables);
            phase.reverse.iter().for_each(|reverse| fusion.add(&reverse.step, true, tables));
        }
        fusion.unfused.sort_by_key(|work| (work.line.clone(), work.reason));
        fusion.unfused.dedup_by(|later, first| {
            let is_same = (&later.line, later.reason) == (&first.line, first.reason);
            if is_same {
                first.operations += later.operations;
                first.elements += later.elements;
            }
            is_same
        });
        fusion.unfused.sort_by_key(|work| std::cmp::Reverse(work.elements));
        fusion
    }

    fn add(&mut self, block: &Block, is_adjoint: bool, tables: &Tables) {
        let line =
            |inst: &Inst| tables.sites.get(inst.site.line as usize).cloned().unwrap_or_default();
        for inst in &block.insts {
            if let Op::Fused(call) = &inst.op {
                let mut lines = BTreeMap::new();
                let work = call.body.insts.iter().filter(|inst| !matches!(inst.op, Op::Const(_)));
                work.for_each(|inst| *lines.entry(line(inst)).or_default() += 1);
                let mut lines = Vec::from_iter(lines);
                lines.sort_by_key(|&(_, operations)| std::cmp::Reverse(operations));
                self.kernels.push(Call { number: call.kernel, is_adjoint, lines });
            } else if let Some(reason) = ebbtide_kernels::why_unfused(inst, tables) {
                let touched = match inst.op {
                    Op::Update { .. } | Op::Scatter { .. } => inst.args[inst.args.len() - 1],
                    Op::Reduce { .. } => inst.args[0],
                    _ => inst.outs[0],
                };
                let elements = tables[touched].elements();
                self.unfused.push(Unfused { line: line(inst), reason, operations: 1, elements });
            } else {
                inst.op.blocks().for_each(|nested| self.add(nested, is_adjoint, tables));
            }
        }
    }
}
