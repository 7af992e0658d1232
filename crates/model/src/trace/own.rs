//! The terms that a model says are each rank's own, and what only they depend on.

use super::terms::Marks;
use super::{Mark, Sources, Trace};
use ebbtide_ir::*;
use rustc_hash::FxHashSet;
use std::collections::BTreeSet;
use std::sync::Arc;

/// The lines that add such terms, and then the other lines that add any, in the program's order. A
/// record counts as a term if the model compares its outputs.
pub(super) fn lines_of_terms(trace: &Trace) -> [Vec<Arc<str>>; 2] {
    let (mut own, mut others, mut seen) = (BTreeSet::new(), Vec::new(), FxHashSet::default());
    let has_outputs = compares_outputs(trace);
    for (RankProgram { tables, main }, marks) in trace.program.ranks.iter().zip(&trace.marks) {
        main.visit(&mut |inst| {
            let line = &tables.sites[inst.site.line as usize];
            match inst.op {
                Op::AddMisfit if is_own(inst, marks) => _ = own.insert(line.clone()),
                Op::AddMisfit if seen.insert(line) => others.push(line.clone()),
                Op::Record { .. } if has_outputs && seen.insert(line) => others.push(line.clone()),
                _ => {}
            }
        });
    }
    others.retain(|line| !own.contains(line));
    [own.into_iter().collect(), others]
}

pub(super) fn compares_outputs(trace: &Trace) -> bool {
    trace.recorders.iter().any(|rank| rank.compares_outputs)
}

pub(super) fn is_own(term: &Inst, marks: &Marks) -> bool {
    matches!(marks.get(&term.args[0]), Some(Mark::Own))
}

/// The values that lead to such terms, and to no other term, message or choice.
pub(super) fn private_values(rank: &RankProgram, marks: &Marks) -> FxHashSet<Value> {
    if !marks.values().any(|mark| matches!(mark, Mark::Own)) {
        return FxHashSet::default();
    }
    let (mut own, mut others) = (Vec::new(), Vec::new());
    rank.main.visit(&mut |inst| match &inst.op {
        Op::AddMisfit if is_own(inst, marks) => own.push(inst.args[0]),
        Op::AddMisfit | Op::When { .. } => others.push(inst.args[0]),
        Op::TimeLoop { body, .. } => others.push(body.results[0]),
        Op::Repeat { body, .. } => others.extend([inst.args[0], body.results[0]]),
        op if op.communicates() => others.extend(&inst.args),
        _ => {}
    });
    let sources = Sources::new(rank);
    let [own, others] = [own, others].map(|ends| {
        let mut found = FxHashSet::default();
        sources.walk(ends, |value, source| {
            found.insert(value);
            source.inputs().to_vec()
        });
        found
    });
    &own - &others
}
