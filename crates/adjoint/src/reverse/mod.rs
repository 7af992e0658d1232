//! Builds the reverse of each phase.
//!
//! A block is reversed by writing it out again without its communication ([`replay`]), and then
//! transposing its instructions, last first ([`rules`], [`messages`], [`control`]). Pruning leaves
//! only the forward values that the rules used, and [`delay`] moves each to its first use.

mod alarms;
mod asked;
mod control;
mod cotangents;
mod delay;
mod elementwise;
mod faint;
mod idle;
mod infinities;
mod keep;
mod kinks;
mod limits;
mod messages;
mod orders;
mod recover;
mod replay;
mod rest;
mod roots;
mod rules;
mod survey;

pub use alarms::Care;
pub use limits::check_limits;

use crate::activity::Activity;
use crate::emit::{Emitter, Names, Runs};
use crate::prune::prune;
use control::Carried;
use cotangents::Cotangents;
use ebbtide_ir::{
    Asked, Block, Context, Inst, Op, Phase, Reverse, Value, array_ops, message_ops, result_ops,
};
use faint::{Lane, Slot};
use infinities::Doubts;
use kinks::{Kinks, Later};
use recover::Recoveries;
use rustc_hash::{FxHashMap, FxHashSet};
use survey::Steady;

/// What one rank carries from each phase to the one before it.
pub struct RankReverser<'a> {
    activity: &'a Activity<'a>,
    loose: &'a FxHashSet<Context>,
    /// For each fixed value, the fixed values that add up to its cotangent so far.
    running: FxHashMap<Slot, Vec<Value>>,
    doubts: Doubts,
    later: Vec<Later>,
    steady: Steady,
    asked: Option<Asked>,
}

impl<'a> RankReverser<'a> {
    pub fn new(
        rank: &crate::Hoisted,
        activity: &'a Activity<'a>,
        loose: &'a FxHashSet<Context>,
    ) -> Self {
        let (running, doubts, later) = Default::default();
        let steady = survey::steady(&rank.main, activity);
        let asked = rank.whole.as_ref().map(|it| it.asked(&rank.main, &rank.emitter.tables, false));
        Self { activity, loose, running, doubts, later, steady, asked }
    }

    /// Ends the rank. A cotangent that no phase has taken would be missing from the gradient.
    pub fn finish(self) {
        let lost = Vec::from_iter(self.running.keys().filter(|&&(x, _)| self.activity.value(x)));
        assert!(lost.is_empty(), "the cotangents of {lost:?} were lost");
    }

    /// Ends a phase, whether it was reversed or not.
    pub fn leave(&mut self, phase: &Phase) {
        self.doubts.leave(&phase.first, &phase.finals);
    }

    /// Gives a phase its reverse, once the later ones have theirs. Returns the instructions that
    /// were hoisted out of it.
    pub fn reverse(&mut self, e: &mut Emitter, position: usize, phase: &mut Phase) -> Vec<Inst> {
        let body = std::mem::take(&mut phase.first);
        let runs = phase.steps.map_or(Runs::AtMostOnce, Runs::steps);
        let is_loop = phase.steps.is_some();
        if is_loop {
            e.open(Runs::AtMostOnce);
        }
        let mut reverser = Reverser::new(e, self, position, &body);
        let (mut first, kept) = reverser.keeping_step(&body, runs);
        let (start, mut step, carried) = reverser.reverse_step(&body, phase, runs, &kept);
        reverser.cotangents.finish();
        let replayed = reverser.replayed;

        prune(&mut step);
        let kept = drop_unused(&mut step, body.params.len() + phase.finals.len(), kept);
        delay::delay(&mut step, &replayed);

        first.results.extend(&kept);
        let again = Block { results: first.results[1..].to_vec(), ..first.clone() };
        let hoisted = if is_loop { e.close(Vec::new()).insts } else { Vec::new() };
        let types = Vec::from_iter(step.results.iter().map(|&last| e.tables[last].clone()));
        let finals: Vec<_> = types.into_iter().map(|ty| e.value(ty)).collect();
        for (target, &cotangent) in carried.into_iter().zip(&finals) {
            self.running.entry(target).or_default().push(cotangent);
        }
        phase.first = first;
        phase.reverse = Some(Reverse { kept: kept.len(), again, start, step, finals });
        self.later.push(Later::new(position, phase, body));
        hoisted
    }
}

/// The step is offered all that could be kept, as its parameters from `start` on. Removes those that
/// it did not use, and returns the forward values behind the others.
fn drop_unused(step: &mut Block, start: usize, kept: Vec<Value>) -> Vec<Value> {
    let mut params = std::mem::take(&mut step.params);
    let used = FxHashSet::from_iter(step.captures());
    let offered = params.drain(start..start + kept.len()).zip(kept);
    let (taken, kept): (Vec<_>, _) = offered.filter(|(param, _)| used.contains(param)).unzip();
    params.splice(start..start, taken);
    step.params = params;
    kept
}

/// The work on one phase. Values have their forward names, except as arguments to the emitter.
struct Reverser<'a> {
    e: &'a mut Emitter,
    activity: &'a Activity<'a>,
    loose: &'a FxHashSet<Context>,
    running: &'a mut FxHashMap<Slot, Vec<Value>>,
    doubts: &'a mut Doubts,
    later: &'a [Later],
    steady: &'a Steady,
    asked: &'a mut Option<Asked>,
    phase: usize,
    state: &'a [Value],
    definitions: FxHashMap<Value, &'a Inst>,
    summaries: FxHashSet<Value>,
    /// What the reverse step calls each forward value.
    primal: Names,
    /// What it calls each value that the forward step kept.
    kept: Names,
    /// What it calls the history of each state of an inner loop.
    histories: Names,
    /// The stacks that have been written so far.
    stacks: FxHashSet<Value>,
    recoveries: Recoveries,
    /// The values that replay has defined.
    replayed: FxHashSet<Value>,
    /// Those of the block being transposed.
    cotangents: Cotangents,
    /// For the request of a sum that is not loose, that of its adjoint.
    adjoint_sums: FxHashMap<Value, Value>,
    /// For the same request, its forward result.
    results: Names,
}

impl<'a> Reverser<'a> {
    fn new(e: &'a mut Emitter, rank: &'a mut RankReverser, phase: usize, body: &'a Block) -> Self {
        let mut definitions = FxHashMap::default();
        body.visit(&mut |inst| definitions.extend(inst.outs.iter().map(|&out| (out, inst))));
        let in_next_state = Recoveries::new(body, &body.results[1..], &definitions, &e.tables);
        Self {
            summaries: keep::summaries(body, &in_next_state, &e.tables),
            e,
            activity: rank.activity,
            loose: rank.loose,
            running: &mut rank.running,
            doubts: &mut rank.doubts,
            later: &rank.later,
            steady: &rank.steady,
            asked: &mut rank.asked,
            phase,
            state: &body.params,
            definitions,
            primal: Names::default(),
            kept: Names::default(),
            histories: Names::default(),
            stacks: FxHashSet::default(),
            recoveries: Recoveries::default(),
            replayed: FxHashSet::default(),
            cotangents: Cotangents::default(),
            adjoint_sums: FxHashMap::default(),
            results: Names::default(),
        }
    }

    /// `start`, `step`, and the fixed values whose cotangents the step ends with.
    fn reverse_step(
        &mut self,
        body: &'a Block,
        phase: &Phase,
        runs: Runs,
        kept: &[Value],
    ) -> (Block, Block, Vec<Slot>) {
        if phase.steps.is_none() {
            self.open_step(body, runs, kept);
            let (results, targets) = self.stretch(body);
            return (Block::default(), self.e.close(results), targets);
        }
        let carried = self.carried(body, &phase.initial, &body.params, &phase.finals);
        self.e.open(Runs::AtMostOnce);
        carried.iter().for_each(|item| self.resume(item.last));
        self.mark_lost();
        let adjoint_state = carried.iter().map(|item| self.after_loop(item)).collect();
        let start = self.e.close(adjoint_state);

        self.open_step(body, runs, kept);
        let results = self.turn(body, &carried);
        let targets = carried.iter().map(|&Carried { first, lane, .. }| (first, lane)).collect();
        (start, self.e.close(results), targets)
    }

    /// Opens the reverse step, with its parameters up to the adjoint state.
    fn open_step(&mut self, body: &'a Block, runs: Runs, kept: &[Value]) {
        self.e.open(runs);
        let [state, next, kept] = [&body.params[..], &body.results[1..], kept].map(|values| {
            Vec::from_iter(values.iter().map(|&value| self.e.param(self.e.tables[value].clone())))
        });
        self.primal.bind(&body.params, &state);
        self.kept.bind(&self.kept_in(body), &kept);
        self.recoveries = Recoveries::new(body, &next, &self.definitions, &self.e.tables);
        self.reverse_loose_sums(body);
    }

    fn stretch(&mut self, body: &'a Block) -> (Vec<Value>, Vec<Slot>) {
        // Not only its results: a value that only a custom rule answers for is read by nothing.
        let made = Vec::from_iter(body.insts.iter().flat_map(|inst| &inst.outs).copied());
        for slot in self.slots(&made) {
            self.resume(slot.0);
            if let Some(cotangent) = self.take_plain_from(slot) {
                self.add_to(slot, cotangent.into());
            }
        }
        let fixed = self.slots(&self.active_captures([body]));
        fixed.iter().for_each(|&(value, _)| self.resume(value));
        self.block(body, self.later);
        fixed.into_iter().filter_map(|slot| Some((self.take_plain_from(slot)?, slot))).unzip()
    }

    /// Takes over what later phases found of a fixed value's cotangent.
    fn resume(&mut self, value: Value) {
        for slot in Lane::ALL.map(|lane| (value, lane)) {
            let terms = self.running.remove(&slot).unwrap_or_default();
            terms.into_iter().for_each(|term| self.add_to(slot, term.into()));
        }
    }

    /// Turns the cotangents of a block's results into those of its parameters and captures. `later`
    /// are the phases that can read its values.
    fn block(&mut self, block: &'a Block, later: &'a [Later]) {
        self.replay(block);
        self.mark_lost();
        let local: FxHashSet<_> = block.insts.iter().flat_map(|inst| &inst.outs).collect();
        let mut kinks = Kinks::new(block, self.phase, later);
        for inst in block.insts.iter().rev() {
            if !self.activity.inst(inst, self.phase) {
                continue;
            }
            self.e.site = inst.site;
            if inst.op.communicates() || inst.op.blocks().next().is_some() {
                self.settle(|value| local.contains(&value));
            }
            if !inst.op.is_pure() && inst.op != Op::AddMisfit {
                self.check_alarms();
            }
            match &inst.op {
                Op::When { then, otherwise } => self.when(inst, [then, otherwise]),
                Op::Repeat { most, body, .. } => self.repeat(inst, *most, body),
                Op::Custom { reverse, .. } => self.custom(inst, reverse),
                Op::TimeLoop { .. } | Op::Fused(_) => unreachable!("it is in no traced step"),
                message_ops!() => self.message(inst),
                array_ops!() | Op::Step | Op::Read { .. } | result_ops!() => {
                    self.doubts.exponents.extend(roots::data_exponent(inst, self.e));
                    self.pass_faint(inst);
                    self.count_kinks(inst, &mut kinks);
                    self.rest_if_underflowed(inst);
                    let steering = self.heed_infinities(inst, &mut kinks);
                    self.rule(inst, steering);
                }
            }
            self.mark_lost();
        }
        self.check_alarms();
        self.doubts.leave(block, &[]);
    }

    fn active_captures<const N: usize>(&self, blocks: [&Block; N]) -> Vec<Value> {
        let mut seen = FxHashSet::default();
        let captures = blocks.into_iter().flat_map(Block::captures);
        captures.filter(|&value| self.activity.value(value) && seen.insert(value)).collect()
    }
}
