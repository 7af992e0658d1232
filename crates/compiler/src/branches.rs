//! Parts a branch's work on fields from what it does with their totals and samples, which can then lag.

use ebbtide_ir::{Block, Inst, Op, Sweeps, Tables, Value};
use rustc_hash::{FxHashMap, FxHashSet};
use std::mem::take;

/// Each such branch of a time loop's step becomes two, with the same condition.
pub fn part_branches(Sweeps { tables, phases }: &mut Sweeps) {
    for step in phases.iter_mut().filter(|phase| phase.steps.is_some()).map(|it| &mut it.first) {
        for mut inst in take(&mut step.insts) {
            let later = part(&mut inst, tables);
            step.insts.extend([Some(inst), later].into_iter().flatten());
        }
    }
}

fn part(inst: &mut Inst, tables: &mut Tables) -> Option<Inst> {
    let Inst { op: Op::When { then, otherwise }, args, outs, site } = inst else { return None };
    let mut later = [take_rest(then, tables), take_rest(otherwise, tables)];
    if later.iter().all(|rest| rest.insts.is_empty()) {
        return None;
    }
    let branches = [then, otherwise];
    for (own, rest) in later.iter_mut().enumerate() {
        let made = FxHashSet::from_iter(branches[own].insts.iter().flat_map(|it| it.outs.clone()));
        let mut names = FxHashMap::default();
        for value in rest.captures().into_iter().filter(|value| made.contains(value)) {
            let [out, blank] = [(); 2].map(|()| tables.new_value(tables[value].clone()));
            let op = Op::Const([0.0].into());
            branches[1 - own].insts.push(Inst { op, args: vec![], outs: vec![blank], site: *site });
            branches[1 - own].results.push(blank);
            branches[own].results.push(value);
            outs.push(out);
            names.insert(value, out);
        }
        rest.map_values(&mut |value| *names.get(&value).unwrap_or(&value));
    }
    let [then, otherwise] = later.map(Box::new);
    Some(Inst { op: Op::When { then, otherwise }, args: args.clone(), outs: vec![], site: *site })
}

/// Takes out what neither the branch's results nor its fields need. That must have all its
/// effects, so that they keep their order.
fn take_rest(branch: &mut Block, tables: &Tables) -> Block {
    let is_field = |value: Value| tables[value].is_field;
    let mut needed = FxHashSet::from_iter(branch.results.iter().copied());
    let (mut staying, mut rest) = (Vec::new(), Vec::new());
    for inst in branch.insts.iter().rev() {
        if inst.uses().any(is_field) || inst.outs.iter().any(|out| needed.contains(out)) {
            needed.extend(inst.uses());
            staying.insert(0, inst.clone());
        } else {
            rest.insert(0, inst.clone());
        }
    }
    let waits = staying.iter().any(|inst| inst.sums_up(tables));
    if !waits || staying.iter().any(|inst| inst.op.has_effects()) {
        return Block::default();
    }
    branch.insts = staying;
    Block { insts: rest, ..Block::default() }
}
