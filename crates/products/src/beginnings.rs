//! The beginnings of a program that fails, whose outputs show the way to the failure.

use crate::unfolded::{Unfolded, line, retain, visit};
use ebbtide_ir::{
    Binary, Block, ClassedProgram, Context, DType, Inst, Op, RankProgram, Type, Value,
};
use std::cmp::Ordering;
use std::collections::BTreeSet;
use std::ops::Range;
use std::slice::from_ref;
use std::sync::Arc;

/// A place in the main block where a failure may have been.
struct Cut {
    /// How many time loops have begun by then.
    loops: usize,
    /// For each rank, how many of its instructions since the last of them came first.
    passed: Vec<usize>,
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
    let failed = if rank < ranks.len() { rank } else { 0 };
    let known = Some(cuts(&ranks, failed, site, step.is_some())).filter(|cuts| !cuts.is_empty());
    let cuts = known.unwrap_or_else(|| cuts(&ranks, failed, None, step.is_some()));
    // A sum of terms that are all finite may overflow, which has no place.
    let has_terms = site.is_some() || step.is_some();
    cuts.into_iter().rev().map(move |cut| {
        let mut job = unfolded();
        for rank in &mut job.program.ranks {
            retain(&mut rank.main, &|inst| has_terms || !matches!(inst.op, Op::AddMisfit));
        }
        cut.shorten(&mut job.program.ranks);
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

/// Where a rank's instructions lie between so many time loops and the next.
fn stretch(main: &Block, loops: usize) -> Range<usize> {
    let all = Vec::from_iter((0..main.insts.len()).filter(|&at| is_loop(&main.insts[at])));
    let start = loops.checked_sub(1).map_or(0, |last| all[last] + 1);
    start..all.get(loops).copied().unwrap_or(main.insts.len())
}

fn is_at(rank: &RankProgram, top: &Inst, site: &str) -> bool {
    let mut is_there = false;
    visit(top, &mut |inst| is_there |= *line(&rank.tables, inst) == *site);
    is_there
}

/// Of two source positions, if they are in one file.
fn order(a: &str, b: &str) -> Option<Ordering> {
    let [(file, a), (other, b)] = [a.rsplit_once(':')?, b.rsplit_once(':')?];
    let number = |text: &str| text.split(|c: char| !c.is_ascii_digit()).next()?.parse::<u32>().ok();
    (file == other).then_some(number(a)?.cmp(&number(b)?))
}

fn contexts(insts: &[Inst]) -> BTreeSet<Context> {
    let mut all = BTreeSet::new();
    for top in insts {
        visit(top, &mut |inst| match &inst.op {
            Op::Send(channel) | Op::Wait(channel) => _ = all.insert(channel.context),
            Op::StartSum { context, .. } | Op::FinishSum { context } => _ = all.insert(*context),
            _ => {}
        });
    }
    all
}

fn cuts(ranks: &[RankProgram], failed: usize, site: Option<&str>, in_loop: bool) -> Vec<Cut> {
    let (own, mut places, mut loops, mut passed) = (&ranks[failed], Vec::new(), 0, 0);
    // Places with no record, message or loop between them have the same beginning.
    let mut is_new = true;
    for top in &own.main.insts {
        if is_loop(top) {
            (loops, passed, is_new) = (loops + 1, 0, true);
        }
        if is_new && is_loop(top) == in_loop && site.is_none_or(|site| is_at(own, top, site)) {
            places.push((loops, passed));
            is_new = false;
        }
        is_new |= records(top) || !contexts(from_ref(top)).is_empty();
        passed += usize::from(!is_loop(top));
    }
    places.extend((site.is_none() && !in_loop).then_some((loops, passed)));
    let cut = |(loops, passed)| {
        let (before, after) = own.main.insts[stretch(&own.main, loops)].split_at(passed);
        let of_rank = |(number, rank): (usize, &RankProgram)| match site {
            _ if number == failed || in_loop => passed,
            None if after.is_empty() => stretch(&rank.main, loops).len(),
            _ => passed_by(rank, loops, [before, after], site),
        };
        Cut { loops, passed: ranks.iter().enumerate().map(of_rank).collect() }
    };
    let mut cuts = Vec::from_iter(places.into_iter().map(cut));
    cuts.dedup_by_key(|cut| (cut.loops, cut.records(ranks)));
    cuts
}

/// How far another rank had come, by what the failing one does `before` and `after` its failure.
/// It is past their finished collectives and their common records, and then goes on to that line.
fn passed_by(
    rank: &RankProgram,
    loops: usize,
    [before, after]: [&[Inst]; 2],
    site: Option<&str>,
) -> usize {
    let insts = &rank.main.insts[stretch(&rank.main, loops)];
    let finished = &contexts(before) - &contexts(after);
    let [mut earlier, later] =
        [before, after].map(|it| Vec::from_iter(it.iter().flat_map(outputs_of)));
    let (mut passed, mut end) = (0, insts.len());
    'rank: for (at, top) in insts.iter().enumerate() {
        let mut is_common = !contexts(from_ref(top)).is_disjoint(&finished);
        for output in outputs_of(top) {
            if let Some(place) = earlier.iter().position(|name| *name == output) {
                earlier.remove(place);
                is_common = true;
            } else if later.contains(&output) {
                end = at;
                break 'rank;
            }
        }
        if is_common {
            passed = at + 1;
        }
    }
    let at_line = (passed..end).find(|&at| site.is_some_and(|site| is_at(rank, &insts[at], site)));
    // A rank that lacks the line goes on until it steps over it, or needs a message.
    let steps_over = |at: usize| {
        let [from, to] =
            [at.checked_sub(1), Some(at)].map(|it| order(&line(&rank.tables, &insts[it?]), site?));
        to == Some(Ordering::Greater) && from != to
    };
    let stops = |&at: &usize| steps_over(at) || !contexts(from_ref(&insts[at])).is_empty();
    let end = at_line.or_else(|| (passed..end).find(stops)).unwrap_or(end);
    // Its tests beyond its last record may fail too, and show nothing.
    insts[..end].iter().rposition(records).map_or(0, |last| last + 1)
}

impl Cut {
    fn records(&self, ranks: &[RankProgram]) -> usize {
        let own = ranks.iter().zip(&self.passed);
        let insts = own.flat_map(|(rank, &passed)| {
            &rank.main.insts[stretch(&rank.main, self.loops)][..passed]
        });
        insts.filter(|top| records(top)).count()
    }

    /// Ranks have only their loops in common. So between those, all their messages stay.
    fn shorten(&self, ranks: &mut [RankProgram]) {
        let has_records = self.records(ranks) > 0;
        for (RankProgram { main, .. }, passed) in ranks.iter_mut().zip(&self.passed) {
            let Range { start, end } = stretch(main, self.loops);
            main.insts.truncate(end);
            let mut beyond =
                Block { insts: main.insts.split_off(start + passed), ..Block::default() };
            retain(&mut beyond, &|inst| is_no_test(inst) && !matches!(inst.op, Op::Record { .. }));
            main.insts.extend(beyond.insts);
            main.insts.truncate(if has_records { end } else { start });
        }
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
