//! Orders a block's step round its sub-steps, so that the work between two loops is one kernel.
//!
//! Such a loop reaches too far to share a sweep with its neighbours, so all that passes it goes through
//! memory. Fields are therefore made as late as they can be, and what leaves them is awaited last.
//! See journal/sub-steps-on-blocks.md.

use super::is_fusable;
use ebbtide_ir::{Block, Inst, Op, Tables, Value};
use rustc_hash::FxHashMap;

/// Whether it is an inner loop that shifts fields.
pub fn is_sub_stepping(inst: &Inst, tables: &Tables) -> bool {
    let mut shifts = false;
    if let Op::Repeat { body, .. } = &inst.op {
        body.visit(&mut |Inst { op, args, outs, .. }| {
            shifts |= matches!(op, Op::Window { offset } if !offset.ends_with(&[0, 0]))
                && tables[args[0]].is_field
                && tables[outs[0]].is_field;
        });
    }
    shifts
}

/// Whether it makes a field of arrays that are none.
pub fn is_source(inst: &Inst, tables: &Tables) -> bool {
    inst.outs.iter().any(|&out| tables[out].is_field) && !inst.uses().any(|x| tables[x].is_field)
}

/// The order within a segment.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Part {
    /// It depends on no field, and comes before all segments.
    Dense,
    Source,
    Work,
    Sink,
    Loop,
    /// No work on fields depends on it, and it comes after all segments.
    Rest,
}

pub fn arrange(block: &mut Block, tables: &Tables) {
    let insts = std::mem::take(&mut block.insts);
    let (mut makers, mut last_result) = (FxHashMap::<Value, usize>::default(), None);
    let (mut before, mut keys) = (Vec::new(), Vec::<(usize, Part)>::new());
    let mut loops = 0;
    for (at, inst) in insts.iter().enumerate() {
        let mut earlier = Vec::from_iter(inst.uses().filter_map(|x| makers.get(&x).copied()));
        // Results keep their order, since a later one may overwrite an earlier.
        let is_result =
            inst.op.has_effects() && !matches!(inst.op, Op::Check { .. } | Op::CountKinks);
        earlier.extend(is_result.then(|| last_result.replace(at)).flatten());
        let after = |&at: &usize| keys[at].0 + usize::from(keys[at].1 == Part::Loop);
        let segment = earlier.iter().map(after).max().unwrap_or(0);
        let is_dense = earlier.iter().all(|&at| keys[at].1 == Part::Dense);
        let takes_field = inst.uses().any(|x| tables[x].is_field);
        keys.push(match inst.op {
            _ if is_sub_stepping(inst, tables) => {
                loops += 1;
                (loops - 1, Part::Loop)
            }
            _ if is_dense && is_source(inst, tables) && !is_fusable(inst, tables) && !is_result => {
                (segment, Part::Source)
            }
            _ if inst.outs.iter().any(|&out| tables[out].is_field) => (segment, Part::Work),
            _ if is_dense && !takes_field => (0, Part::Dense),
            _ if inst.sums_up(tables) || inst.op == Op::CountKinks => (segment, Part::Sink),
            _ => (segment, Part::Rest),
        });
        makers.extend(inst.outs.iter().map(|&out| (out, at)));
        before.push(earlier);
    }

    // The key of each one's first user.
    let mut due = vec![(loops, Part::Rest); insts.len()];
    for at in (0..insts.len()).rev() {
        keys[at] = match keys[at] {
            (_, Part::Source) => (due[at].0, Part::Source),
            (_, Part::Rest) if due[at].1 == Part::Rest => due[at],
            (segment, Part::Rest) => (segment, Part::Work),
            key => key,
        }
        .min(due[at]);
        before[at].iter().for_each(|&earlier| due[earlier] = due[earlier].min(keys[at]));
    }
    let mut keyed = Vec::from_iter(keys.into_iter().zip(insts));
    keyed.sort_by_key(|&(key, _)| key);
    block.insts = keyed.into_iter().map(|(_, inst)| inst).collect();
}
