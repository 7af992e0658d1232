//! The terms and the outputs that a model says are each rank's own, and which of them are compared.

use super::terms::Marks;
use super::{Mark, Source, Sources, Trace};
use ebbtide_ir::*;
use rustc_hash::{FxHashMap, FxHashSet};
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

/// Ends the site of a term that is not compared, since a helper's line may add others too.
pub(crate) const UNCOMPARED: &str = ", as its own";

/// Whether a term counts as it is on every rank.
pub(super) fn is_own(inst: &Inst, marks: &Marks) -> bool {
    inst.op == Op::AddMisfit && matches!(marks.get(&inst.args[0]), Some(Mark::Own))
}

pub(super) fn is_uncompared(term: &Inst, tables: &Tables) -> bool {
    tables.sites[term.site.line as usize].ends_with(UNCOMPARED)
}

pub(super) fn has_own_terms(trace: &Trace) -> bool {
    trace.marks.iter().flat_map(Marks::values).any(|mark| matches!(mark, Mark::Own))
}

/// Takes some own terms out of the comparison. `picks` is given a rank and what it adds.
pub(super) fn exempt(trace: &mut Trace, picks: impl Fn(usize, Value) -> bool) {
    fn edit(block: &mut Block, tables: &mut Tables, picks: &impl Fn(&Inst) -> bool) {
        for inst in &mut block.insts {
            inst.op.blocks_mut().for_each(|nested| edit(nested, tables, picks));
            if picks(inst) && !is_uncompared(inst, tables) {
                let line = std::mem::replace(&mut inst.site.line, tables.sites.len() as u32);
                tables.sites.push(format!("{}{UNCOMPARED}", tables.sites[line as usize]).into());
            }
        }
    }
    for (rank, RankProgram { tables, main }) in trace.program.ranks.iter_mut().enumerate() {
        edit(main, tables, &|inst| is_own(inst, &trace.marks[rank]) && picks(rank, inst.args[0]));
    }
}

/// The lines whose terms are not compared, and then those of the other terms and of the records.
pub(super) fn lines_of_terms(trace: &Trace) -> [Vec<Arc<str>>; 3] {
    let (mut lines, mut seen) = (<[Vec<_>; 3]>::default(), FxHashSet::default());
    for RankProgram { tables, main } in &trace.program.ranks {
        main.visit(&mut |inst| {
            let kind = match inst.op {
                Op::AddMisfit => usize::from(!is_uncompared(inst, tables)),
                Op::Record { .. } => 2,
                _ => return,
            };
            let line = &tables.sites[inst.site.line as usize];
            if seen.insert((kind, line)) {
                lines[kind].push(line.clone());
            }
        });
    }
    lines
}

/// By name, the shapes of the outputs.
pub(super) fn outputs(trace: &Trace) -> BTreeMap<Arc<str>, Arc<[usize]>> {
    let mut shapes = BTreeMap::new();
    for rank in &trace.program.ranks {
        rank.main.visit(&mut |inst| match &inst.op {
            Op::Record { output, shape, .. } if adjoint_output(output).is_none() => {
                shapes.insert(output.clone(), shape.clone());
            }
            _ => {}
        });
    }
    shapes
}

/// The outputs that the model says change with the rank count: by a word, or by giving them an axis
/// with a place for each rank.
pub(super) fn own_outputs(job: &Trace, fewest: Option<&Trace>) -> BTreeSet<Arc<str>> {
    let ranks = [job].into_iter().chain(fewest).flat_map(|trace| &trace.recorders);
    let mut names = BTreeSet::from_iter(ranks.flat_map(|rank| rank.own_outputs.iter().cloned()));
    if let Some(fewest) = fewest {
        let (counts, theirs) = ((&job.marks.len(), &fewest.marks.len()), outputs(fewest));
        let is_by_rank = |(name, shape): &(Arc<str>, Arc<[usize]>)| {
            theirs.get(name).is_some_and(|other| shape.iter().zip(&**other).any(|x| x == counts))
        };
        names.extend(outputs(job).into_iter().filter(is_by_rank).map(|(name, _)| name));
    }
    names
}

/// Whether `comm.rank` goes into an output as it is, on every rank, as into a map of who owns what.
pub(super) fn holds_rank_numbers(trace: &Trace, name: &str) -> bool {
    // On two ranks, any switch between the first rank and the rest looks the same.
    if trace.marks.len() <= 2 {
        return false;
    }
    let (mut calls, mut places) = (FxHashSet::default(), FxHashMap::<_, usize>::default());
    // The first pass finds the collectives that bring it together.
    for is_counted in [false, true] {
        for (rank, (program, marks)) in trace.program.ranks.iter().zip(&trace.marks).enumerate() {
            let (mut ends, mut orders) = (Vec::new(), FxHashMap::<_, usize>::default());
            program.main.visit(&mut |inst| match (
                &inst.op,
                inst.outs.first().and_then(|out| marks.get(out)),
            ) {
                (Op::Record { output, .. }, _) if **output == *name => ends.push(inst.args[0]),
                (_, Some(Mark::Gives { call, given, .. })) if calls.contains(call) => {
                    ends.push(*given)
                }
                _ => {}
            });
            Sources::new(program).walk(ends, |value, source| match (marks.get(&value), source) {
                (Some(&Mark::Result { call, .. }), _) => {
                    calls.insert(call);
                    Vec::new()
                }
                (_, Source::Inst(Inst { op: Op::Const(numbers), site, .. })) => {
                    let line = &program.tables.sites[site.line as usize];
                    let order = *orders.entry(line).and_modify(|order| *order += 1).or_default();
                    *places.entry((line, order)).or_default() +=
                        usize::from(is_counted && **numbers == [rank as f64]);
                    Vec::new()
                }
                (_, Source::Inst(inst)) => moved_from(inst),
                _ => Vec::new(),
            });
        }
    }
    places.values().any(|&ranks| ranks == trace.marks.len())
}

/// The arguments whose elements an instruction only puts in other places.
fn moved_from(Inst { op, args, .. }: &Inst) -> Vec<Value> {
    match op {
        Op::Select => args[1..].to_vec(),
        Op::Update { .. } | Op::Scatter { .. } => vec![args[0], args[args.len() - 1]],
        Op::Unary(Unary::Cast)
        | Op::Broadcast
        | Op::Reshape
        | Op::Transpose { .. }
        | Op::Window { .. }
        | Op::Slice(_)
        | Op::Gather { .. } => vec![args[0]],
        _ => Vec::new(),
    }
}
