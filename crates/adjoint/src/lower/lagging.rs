//! Lets a step go on without waiting for the sums that only checks, records and misfits read.

use crate::{Hoisted, Sums};
use ebbtide_ir::{Block, Context, Frame, Group, Inst, Op, Phase, Sweeps, Tables, Value};
use rustc_hash::{FxHashMap, FxHashSet};

/// The most elements that a step may leave behind for its lagging block. Whole fields would fill
/// memory, and could no longer be updated in place.
const MOST_DEFERRED: usize = 1024;

/// The sums that may be complete only after an open choice of the same step. Waiting for one of
/// them may decide which messages exist when the choice is made. The others have every rank for a
/// member, and each waits for them before it chooses.
pub fn sums_after_choices(rank: &Hoisted, job_has_choices: bool) -> Vec<Context> {
    let (main, wild) = (&rank.main, wild_contexts(rank));
    let chooses = |op: &Op| match op {
        Op::Wait(channel) => wild.contains(&channel.context),
        op => matches!(op, Op::Choose { .. } | Op::Probe { .. }),
    };
    let mut sums = Vec::new();
    for inst in &main.insts {
        let Op::TimeLoop { body, .. } = &inst.op else { continue };
        let mut has_chosen = false;
        body.visit(&mut |inst| match inst.op {
            // A turn's sums follow the choices of the turn before it.
            Op::Repeat { .. } => has_chosen |= crate::contains(inst, &chooses),
            Op::StartSum { context, group: Group::Only(_), .. } if job_has_choices => {
                sums.push(context);
            }
            Op::StartSum { context, .. } | Op::FinishSum { context } if has_chosen => {
                sums.push(context);
            }
            ref op => has_chosen |= chooses(op),
        });
    }
    sums
}

/// Whether the rank ever makes an open choice, which may depend on where any rank waits.
pub fn makes_choices(rank: &Hoisted) -> bool {
    let is_choice = |op: &Op| matches!(op, Op::Choose { .. } | Op::Probe { .. });
    let mut insts = rank.main.insts.iter();
    insts.any(|inst| crate::contains(inst, &is_choice)) || !wild_contexts(rank).is_empty()
}

/// Whether a receive from any source may still be open when the rank next communicates, or when its
/// block ends. Every round that closes while the rank waits, even for a sum, may then match it.
pub fn leaves_choices_open(rank: &Hoisted) -> bool {
    fn search(block: &Block, wild: &FxHashSet<Context>) -> bool {
        let mut calls = block.insts.iter().filter(|inst| crate::communicates(inst)).peekable();
        while let Some(Inst { op, outs, .. }) = calls.next() {
            let is_wild = matches!(op, Op::Post { channel, .. } if wild.contains(&channel.context));
            let awaits = |next: &&Inst| matches!(next.op, Op::Wait(_)) && next.args == *outs;
            if is_wild && !calls.peek().is_some_and(awaits)
                || op.blocks().any(|nested| search(nested, wild))
            {
                return true;
            }
        }
        false
    }
    search(&rank.main, &wild_contexts(rank))
}

/// The contexts in which a receive may be from any source, or have any tag.
fn wild_contexts(Hoisted { emitter, main, .. }: &Hoisted) -> FxHashSet<Context> {
    let mut wild = FxHashSet::default();
    main.visit(&mut |inst| {
        let may_be_any = |&x| emitter.literal(x).is_none_or(|x| x == ebbtide_ir::ANY as f64);
        if let Op::Post { channel, .. } = inst.op
            && inst.args.iter().any(may_be_any)
        {
            wild.insert(channel.context);
        }
    });
    wild
}

/// Moves what can wait from a time loop's `first` to its `lagging`. A loose sum cannot, since
/// its adjoint goes by the step in which the record says that it was finished.
///
/// A block has the gauges of all its ranks, so it may leave behind anything short of a field.
pub fn lag(rank: &mut Sweeps, sums: &Sums, frame: Option<&Frame>) {
    let most = frame.map_or(0, |frame| frame.cells() - 1).max(MOST_DEFERRED);
    rank.phases.iter_mut().for_each(|phase| lag_phase(phase, &rank.tables, sums, most));
}

fn lag_phase(phase: &mut Phase, tables: &Tables, sums: &Sums, most_deferred: usize) {
    let makers = phase.first.insts.iter().filter(|inst| {
        let mut sums_up = inst.sums_up(tables);
        inst.op.blocks().for_each(|block| block.visit(&mut |x| sums_up |= x.sums_up(tables)));
        sums_up
    });
    let made = makers.flat_map(|inst| inst.outs.iter().copied());
    let pending = made.filter(|&value| tables[value].elements() <= most_deferred).collect();
    let can_wait = what_can_wait(&phase.first, &pending, sums);
    if phase.steps.is_none() || can_wait.is_empty() {
        return;
    }
    let (mut late_values, mut lagging) = (FxHashSet::<Value>::default(), Block::default());
    let (mut is_late, mut follows_late_check) = (Vec::new(), false);
    let is_check = |op: &Op| matches!(op, Op::Check { .. });
    for (at, inst) in phase.first.insts.iter().enumerate() {
        // Of two checks that fail, the first is reported.
        let keeps_order =
            follows_late_check && is_check(&inst.op) && tables[inst.args[0]].elements() == 1;
        let late = keeps_order
            || can_wait.contains(&at)
            || inst.uses().any(|value| late_values.contains(&value));
        if late {
            follows_late_check |= crate::contains(inst, &is_check);
            late_values.extend(&inst.outs);
            lagging.insts.push(inst.clone());
        }
        is_late.push(late);
    }
    if !keeps_order_of_writes(&phase.first, &is_late) {
        return;
    }
    let fixed = FxHashSet::from_iter(phase.first.captures());
    lagging.params = lagging.captures().into_iter().filter(|v| !fixed.contains(v)).collect();
    if lagging.params.iter().map(|&value| tables[value].elements()).sum::<usize>() <= most_deferred
    {
        let mut is_late = is_late.into_iter();
        phase.first.insts.retain(|_| is_late.next() == Some(false));
        phase.first.results.extend(&lagging.params);
        phase.lagging = lagging;
    }
}

/// The last write of a step stays, so none may be put off past another to its row.
fn keeps_order_of_writes(step: &Block, is_late: &[bool]) -> bool {
    let (mut put_off, mut keeps_order) = (FxHashSet::default(), true);
    for (top, &is_late) in step.insts.iter().zip(is_late) {
        let mut note = |inst: &Inst| {
            let Op::Record { output, .. } = &inst.op else { return };
            let row = (output.clone(), inst.site.later);
            match is_late {
                true => _ = put_off.insert(row),
                false => keeps_order &= !put_off.contains(&row),
            }
        };
        note(top);
        top.op.blocks().for_each(|block| block.visit(&mut note));
    }
    keeps_order
}

/// The places of the instructions that would wait for the step's own sums, or for what is `pending`
/// from a block's fields, and that no result and no message needs.
fn what_can_wait(
    step: &Block,
    pending: &FxHashSet<Value>,
    Sums { after_choices, beside_open_choices, loose }: &Sums,
) -> FxHashSet<usize> {
    let mut urgent = FxHashSet::from_iter(step.results.iter().copied());
    let (mut can_wait, mut earliest_to_follow) = (FxHashSet::default(), u8::MAX);
    for (at, (inst, earliest)) in step.insts.iter().zip(earliest_steps(step)).enumerate().rev() {
        let messages_follow = earliest_to_follow <= inst.site.later;
        let is_urgent = inst.outs.iter().any(|out| urgent.contains(out));
        if let Op::FinishSum { context } = inst.op
            && !is_urgent
            && !loose.contains(&context)
            && !((messages_follow || *beside_open_choices) && after_choices.contains(&context))
        {
            can_wait.insert(at);
        } else if is_urgent || crate::communicates(inst) {
            urgent.extend(inst.uses());
            // A sum that starts early lets its other members send early.
            let starts_sum = crate::contains(inst, &|op| matches!(op, Op::StartSum { .. }));
            if starts_sum || crate::handles_messages(inst) {
                earliest_to_follow = earliest_to_follow.min(earliest);
            }
        } else if !pending.is_empty() && inst.uses().any(|value| pending.contains(&value)) {
            can_wait.insert(at);
        }
    }
    can_wait
}

/// A body may hold several of the model's steps. For each instruction, this gives the first of them
/// that has used one of its contexts: no choice of a step before that can take its messages. One rank
/// can tell this for all, since the steps of a body are copies of one step.
fn earliest_steps(body: &Block) -> Vec<u8> {
    let mut first_uses = FxHashMap::<Context, u8>::default();
    let earliest = |top: &Inst| {
        let mut earliest = top.site.later;
        let mut note = |inst: &Inst| match inst.op {
            Op::Send(channel) | Op::Wait(channel) | Op::Post { channel, .. } => {
                let first = first_uses.entry(channel.context).or_insert(top.site.later);
                earliest = earliest.min(*first);
            }
            Op::Choose { .. } | Op::Probe { .. } => earliest = 0,
            _ => {}
        };
        note(top);
        top.op.blocks().for_each(|block| block.visit(&mut note));
        earliest
    };
    body.insts.iter().map(earliest).collect()
}
