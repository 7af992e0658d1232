//! The beginnings of a program that fails, whose outputs show the way to the failure.

use crate::unfolded::{Unfolded, line, retain, visit};
use ebbtide_ir::{Binary, Block, ClassedProgram, DType, Inst, Op, RankProgram, Type, Value};
use std::collections::BTreeSet;
use std::sync::Arc;

/// A place in the main block where a failure may have been.
#[derive(PartialEq)]
struct Cut {
    /// How many time loops have begun by then.
    loops: usize,
    /// The outputs that have been recorded since the last of them.
    recorded: BTreeSet<Arc<str>>,
}

/// The programs that end just before a failure of this rank at this line: in this step of a time
/// loop, or with no step, outside the loops. A line may be in several places, so there is one for
/// each, the longest first. Those that go past the failure fail too.
pub fn beginnings(
    program: &ClassedProgram,
    rank: usize,
    site: Option<&str>,
    step: Option<u64>,
) -> impl Iterator<Item = ClassedProgram> {
    let unfolded = || Unfolded::new(program, "until its failure");
    let ranks = unfolded().program.ranks;
    let failed = ranks.get(rank).unwrap_or(&ranks[0]);
    let known = Some(cuts(failed, site, step.is_some())).filter(|cuts| !cuts.is_empty());
    let cuts = known.unwrap_or_else(|| cuts(failed, None, step.is_some()));
    // A sum of terms that are all finite may overflow, which has no place.
    let has_terms = site.is_some() || step.is_some();
    cuts.into_iter().rev().map(move |cut| {
        let mut job = unfolded();
        for rank in &mut job.program.ranks {
            retain(&mut rank.main, &|inst| has_terms || !matches!(inst.op, Op::AddMisfit));
            cut.shorten(&mut rank.main);
        }
        if let Some(step) = step {
            let turns = job.program.ranks.iter().map(|rank| turns_needed(rank, step)).max();
            job.program
                .ranks
                .iter_mut()
                .for_each(|rank| end_before(rank, step, turns.unwrap_or(0)));
        }
        job.fold()
    })
}

fn is_loop(inst: &Inst) -> bool {
    matches!(inst.op, Op::TimeLoop { .. })
}

fn outputs_of(top: &Inst) -> Vec<Arc<str>> {
    let mut outputs = Vec::new();
    visit(top, &mut |inst| {
        if let Op::Record { output, .. } = &inst.op {
            outputs.push(output.clone());
        }
    });
    outputs
}

fn records(top: &Inst) -> bool {
    !outputs_of(top).is_empty()
}

fn is_no_test(inst: &Inst) -> bool {
    !matches!(inst.op, Op::AddMisfit | Op::Check { .. })
}

fn cuts(rank: &RankProgram, site: Option<&str>, in_loop: bool) -> Vec<Cut> {
    let (mut cuts, mut loops, mut recorded) = (Vec::new(), 0, BTreeSet::new());
    for top in &rank.main.insts {
        if is_loop(top) {
            (loops, recorded) = (loops + 1, BTreeSet::new());
        }
        let mut is_there = site.is_none();
        visit(top, &mut |inst| is_there |= site == Some(&line(&rank.tables, inst)));
        if is_there && is_loop(top) == in_loop {
            cuts.push(Cut { loops, recorded: recorded.clone() });
        }
        recorded.extend(outputs_of(top).into_iter().filter(|_| !is_loop(top)));
    }
    cuts.extend((site.is_none() && !in_loop).then_some(Cut { loops, recorded }));
    cuts.dedup();
    cuts
}

impl Cut {
    /// Ranks have only their loops in common. So between those, all their messages stay.
    fn shorten(&self, main: &mut Block) {
        let loops = Vec::from_iter((0..main.insts.len()).filter(|&at| is_loop(&main.insts[at])));
        main.insts.truncate(loops.get(self.loops).copied().unwrap_or(usize::MAX));
        let start = self.loops.checked_sub(1).map_or(0, |last| loops[last] + 1);
        let mut rest = Block { insts: main.insts.split_off(start), ..Block::default() };
        retain(&mut rest, &|inst| match &inst.op {
            Op::Record { output, .. } => self.recorded.contains(output),
            _ => true,
        });
        let end = rest.insts.iter().rposition(records).map_or(0, |last| last + 1);
        let mut beyond = Block { insts: rest.insts.split_off(end), ..Block::default() };
        retain(&mut beyond, &is_no_test);
        rest.insts.extend(beyond.insts);
        main.insts.extend(rest.insts.into_iter().filter(|_| !self.recorded.is_empty()));
    }
}

/// In how many turns of its loop an instruction comes before this step of the model's.
fn turns_before(step: u64, stride: u32, inst: &Inst) -> u64 {
    step.saturating_sub(inst.site.later.into()).div_ceil(stride.into())
}

/// Of the last loop: its whole turns before this step, and one more if that has rows.
fn turns_needed(rank: &RankProgram, step: u64) -> u64 {
    let Some(Inst { op: Op::TimeLoop { stride, body, .. }, .. }) = rank.main.insts.last() else {
        return 0;
    };
    let turns = |inst| turns_before(step, *stride, inst);
    let with_rows = body.insts.iter().filter(|inst| records(inst)).map(turns).max();
    with_rows.or(body.insts.iter().map(turns).min()).unwrap_or(0)
}

/// Ends the last loop before one of the model's steps, which may be amid a group of them.
fn end_before(RankProgram { tables, main }: &mut RankProgram, step: u64, needed: u64) {
    let Some(Inst { op: Op::TimeLoop { steps, stride, body }, .. }) = main.insts.last_mut() else {
        return;
    };
    let turns = |inst: &Inst| turns_before(step, *stride, inst);
    *steps = needed.min(*steps);
    retain(body, &is_no_test);
    for mut top in std::mem::take(&mut body.insts) {
        if records(&top) && turns(&top) < *steps {
            let mut emit = |op, args, dtype| {
                let out = tables.new_value(Type::new(dtype, &[]));
                body.insts.push(Inst { op, args, outs: vec![out], site: top.site });
                out
            };
            let first = emit(Op::Step, vec![], DType::Int);
            let end = turns(&top) * u64::from(*stride);
            let end = emit(Op::Const([end as f64].into()), vec![], DType::Int);
            record_only_if(emit(Op::Binary(Binary::Less), vec![first, end], DType::Bool), &mut top);
        }
        body.insts.push(top);
    }
    if *steps == 0 {
        main.insts.pop();
    }
}

fn record_only_if(condition: Value, inst: &mut Inst) {
    if let Op::Record { .. } = inst.op {
        let then = Block { insts: vec![inst.clone()], ..Block::default() }.into();
        (inst.op, inst.args) = (Op::When { then, otherwise: Box::default() }, vec![condition]);
    } else {
        let nested = inst.op.blocks_mut().flat_map(|block| &mut block.insts);
        nested.for_each(|inst| record_only_if(condition, inst));
    }
}
