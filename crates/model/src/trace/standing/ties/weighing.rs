//! Chooses the stages that share by counts. The trace of one rank decides for every division, since
//! they must all have its gradient.

use super::{Level, Stages, is_reduction};
use crate::trace::{Mark, Sources, Trace};
use ebbtide_ir::*;
use rustc_hash::{FxHashMap, FxHashSet};
use std::sync::Arc;

/// A line's reductions, or its extremes of two.
type Key = (Arc<str>, bool);

fn key(inst: &Inst, tables: &Tables) -> Key {
    (tables.sites[inst.site.line as usize].clone(), is_reduction(&inst.op))
}

#[derive(Default)]
pub(in crate::trace) struct Weighing {
    keys: FxHashMap<Key, bool>,
    /// For the lines that one rank never runs, such as its workers' copies of its own.
    otherwise: bool,
}

impl Weighing {
    /// A stage is weighed only if that changes no derivative but the collective's.
    pub fn of(trace: &Trace) -> Self {
        let [program @ RankProgram { tables, main }] = &trace.program.ranks[..] else {
            return Self::default();
        };
        let stages = Stages::of(trace, 0, None);
        if stages.places.is_empty() || may_cancel(&stages, program) {
            return Self::default();
        }
        let elsewhere = used_elsewhere(&stages, program, trace);
        let mut keys = FxHashMap::default();
        let mut others = Vec::new();
        main.visit(&mut |inst| {
            if stages.is_stage(inst, tables) {
                let is_cut =
                    is_reduction(&inst.op) && stages.counted[&inst.args[0]].level != Level::Whole;
                *keys.entry(key(inst, tables)).or_insert(true) &=
                    !is_cut && !elsewhere.contains(&inst.outs[0]);
            } else if is_greatest(&inst.op).is_some() {
                others.push(key(inst, tables));
            }
        });
        let otherwise = !keys.is_empty() && keys.values().all(|&is_weighed| is_weighed);
        others.into_iter().for_each(|key| _ = keys.entry(key).or_insert(false));
        Self { keys, otherwise }
    }

    pub(super) fn has(&self, inst: &Inst, tables: &Tables) -> bool {
        self.keys.get(&key(inst, tables)).copied().unwrap_or(self.otherwise)
    }

    /// The lines at which the job's reductions are sure to share a tie as those of the `fewest` do.
    pub fn settled_lines(&self, job: &Trace, fewest: &Trace) -> FxHashSet<Arc<str>> {
        // A stage takes the elements of an array that all ranks hold once for each of them.
        let of_whole = |inst: &Inst, tables: &Tables| {
            let is_whole = is_reduction(&inst.op) && tables[inst.outs[0]].elements() == 1;
            is_whole.then(|| (key(inst, tables), tables[inst.args[0]].elements()))
        };
        let mut undivided = FxHashSet::default();
        for (rank, RankProgram { tables, main }) in fewest.program.ranks.iter().enumerate() {
            let stages = Stages::of(fewest, rank, Some(self));
            main.visit(&mut |inst| {
                undivided.extend(of_whole(inst, tables).filter(|_| !stages.is_stage(inst, tables)));
            });
        }
        // Counts do not come out of a team's extreme, which may be a stage of the job's.
        let is_of_team =
            |mark: &Mark| matches!(mark, Mark::Result { team: Some(_), is_sum: false, .. });
        let mut is_in_doubt = job.marks.iter().flat_map(|marks| marks.values()).any(is_of_team);
        let (mut lines, mut has_stages, mut has_shared) = (FxHashMap::default(), false, false);
        for (rank, RankProgram { tables, main }) in job.program.ranks.iter().enumerate() {
            let stages = Stages::of(job, rank, Some(self));
            main.visit(&mut |inst| {
                let is_stage = stages.is_stage(inst, tables);
                has_stages |= is_stage;
                is_in_doubt |= is_stage && !self.has(inst, tables);
                // A floor or a cap may act on some ranks and not on others.
                let is_choice = matches!(inst.op, Op::Binary(Binary::Min | Binary::Max));
                is_in_doubt |= is_choice && !is_stage && stages.needed.contains(&inst.outs[0]);
                if is_reduction(&inst.op) && tables[inst.outs[0]].dtype == DType::Float {
                    let is_counted = stages.needed.contains(&inst.outs[0]);
                    let is_shared = of_whole(inst, tables).is_some_and(|x| undivided.contains(&x));
                    has_shared |= is_counted && is_shared && !is_stage;
                    *lines.entry(key(inst, tables).0).or_insert(true) &= is_counted;
                }
            });
        }
        is_in_doubt |= has_stages && has_shared;
        lines
            .into_iter()
            .filter(|(_, is_counted)| *is_counted && !is_in_doubt)
            .map(|x| x.0)
            .collect()
    }
}

fn is_greatest(op: &Op) -> Option<bool> {
    match op {
        Op::Reduce { kind: Reduction::Max, .. } | Op::Binary(Binary::Max) => Some(true),
        Op::Reduce { kind: Reduction::Min, .. } | Op::Binary(Binary::Min) => Some(false),
        _ => None,
    }
}

/// The greater and the lesser of two add up to their sum only if both share by halves. A model may
/// have such a pair if it chooses among extremes in both directions, or among the same ones twice.
fn may_cancel(stages: &Stages, program: &RankProgram) -> bool {
    let (sources, mut last_choices) = (Sources::new(program), FxHashMap::default());
    let (mut directions, mut is_forked) = (FxHashSet::default(), false);
    program.main.visit(&mut |inst| {
        let Some(direction) = is_greatest(&inst.op) else { return };
        if inst.args.iter().all(|x| stages.counted.contains_key(x)) {
            directions.insert(direction);
            let mut before = FxHashSet::default();
            sources.walk([inst.outs[0]], |value, source| {
                before.insert(value);
                source.inputs().iter().copied().filter(|x| stages.counted.contains_key(x)).collect()
            });
            // Through a loop's state, it may lead to a choice that stands before it.
            let later = last_choices.get(&inst.outs[0]).copied();
            for &value in &before {
                let last = last_choices.insert(value, inst.outs[0]);
                is_forked |=
                    last.is_some_and(|last| !before.contains(&last) && Some(last) != later);
            }
        }
    });
    is_forked || directions.len() > 1
}

/// The values from extremes whose derivative comes from anything but an extreme over the ranks.
fn used_elsewhere(stages: &Stages, program: &RankProgram, trace: &Trace) -> FxHashSet<Value> {
    let (RankProgram { tables, main }, mut places) = (program, FxHashSet::default());
    let mut ends = Vec::new();
    main.visit(&mut |inst| {
        let is_followed = |out: &Value| {
            let mark = trace.marks[0].get(out);
            tables[*out].dtype != DType::Float
                || stages.origin(*out).is_some()
                || matches!(mark, Some(Mark::Result { is_sum: false, .. }))
        };
        let is_end = match inst.op {
            Op::StopGradient => {
                places.extend(stages.places.contains(&inst.outs[0]).then_some(inst.site));
                false
            }
            Op::Record { .. } | Op::TimeLoop { .. } | Op::Repeat { .. } | Op::When { .. } => false,
            // A collective that does not block sends even to a lone rank.
            Op::Send(_) => !places.contains(&inst.site),
            Op::AddMisfit | Op::StartSum { .. } | Op::Custom { .. } => true,
            _ => !inst.outs.iter().all(is_followed),
        };
        ends.extend(inst.args.iter().filter(|_| is_end));
    });
    let mut found = FxHashSet::default();
    Sources::new(program).walk(ends, |value, source| {
        let has_slope = stages.counted.contains_key(&value) && tables[value].dtype == DType::Float;
        found.insert(value);
        if has_slope { source.inputs().to_vec() } else { Vec::new() }
    });
    found
}
