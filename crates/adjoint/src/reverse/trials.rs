//! Finds the iterations that may take one more turn on trial, after their test has ended them.
//!
//! A call that starts at its answer never applies its equation, so nothing else can show the slopes
//! of that. All the ranks that such a turn involves must take it, and it must not be able to fail.

use super::idle::needs;
use super::warm::Iteration;
use crate::graph::{Graph, Node, Shared};
use ebbtide_ir::{Block, Context, Group, Inst, Op, Value};
use rustc_hash::FxHashSet;

/// Those loops, by their indices.
pub type Trials = FxHashSet<Value>;

/// For each rank's main block. `iteration` is given a rank's number and a loop's body.
pub fn trials(
    ranks: &[&Block],
    iteration: impl Fn(usize, &Block) -> Option<Iteration>,
) -> Vec<Trials> {
    let survey = |(rank, &main): (usize, &&Block)| {
        let mut survey = Survey { fit: Trials::default(), barred: Graph::default() };
        for context in crate::loose::loose_sums(main) {
            survey.barred.link(Node::Source, Shared::Sum(context));
        }
        let is_fit = |body: &Block| iteration(rank, body).is_some_and(|x| is_fit(&x, body));
        survey.block(main, Node::Source, &is_fit);
        (survey.fit, survey.barred)
    };
    let (mut fit, mut barred): (Vec<_>, Vec<_>) = ranks.iter().enumerate().map(survey).unzip();
    Graph::search_together(&mut barred);
    fit.iter_mut().zip(barred).for_each(|(fit, barred)| fit.retain(|&x| !barred.reached(x)));
    fit
}

struct Survey {
    fit: Trials,
    /// Reaches the loops that share a context with anything else than fit loops.
    barred: Graph,
}

impl Survey {
    fn block(&mut self, block: &Block, user: Node, is_fit: &impl Fn(&Block) -> bool) {
        for Inst { op, .. } in &block.insts {
            let context = match op {
                Op::Repeat { most: 1.., body } if is_fit(body) => {
                    self.fit.insert(body.params[0]);
                    self.block(body, body.params[0].into(), is_fit);
                    continue;
                }
                Op::Send(channel) | Op::Wait(channel) => channel.context,
                Op::Post { channel, .. } | Op::Probe { channel, .. } => channel.context,
                Op::StartSum { context, .. } => *context,
                _ => {
                    op.blocks().for_each(|nested| self.block(nested, user, is_fit));
                    continue;
                }
            };
            self.barred.link(user, Shared::Sum(context));
            self.barred.link(Shared::Sum(context), user);
        }
    }
}

fn is_fit(iteration: &Iteration, body: &Block) -> bool {
    let (outer, mut is_safe) = (body.captures(), true);
    let constants = body.insts.iter().filter(|inst| matches!(inst.op, Op::Const(_)));
    let fixed = FxHashSet::from_iter(constants.map(|inst| inst.outs[0]).chain(outer));
    body.visit(&mut |inst @ Inst { op, args, .. }| {
        is_safe &= match op {
            Op::Gather { .. } | Op::Scatter { .. } | Op::Sample { .. } | Op::Spread { .. } => {
                args.get(1).is_none_or(|indices| fixed.contains(indices))
            }
            Op::Read { .. } => args.iter().all(|record| fixed.contains(record)),
            Op::Send(_) | Op::Post { .. } | Op::Wait(_) | Op::Step => true,
            Op::StartSum { .. } | Op::FinishSum { .. } | Op::When { .. } | Op::Check { .. } => true,
            Op::Custom { .. } => !crate::contains(inst, &|op| matches!(op, Op::Check { .. })),
            _ => op.is_pure(),
        }
    });
    // Turns that differ, as the terms of a series do, solve no one equation.
    let is_alike = |&slot: &usize| !needs(body, body.results[1 + slot]).contains(&body.params[0]);
    is_safe
        && iteration.may_be_exact
        && iteration.unknowns.iter().all(is_alike)
        && (!body.insts.iter().any(crate::communicates) || ends_together(body))
}

/// Whether one group's sums decide for all the ranks that a turn involves.
fn ends_together(body: &Block) -> bool {
    let (mut behind, mut is_told) = (FxHashSet::from_iter([body.results[0]]), false);
    for inst in body.insts.iter().rev().filter(|inst| !matches!(inst.op, Op::FinishSum { .. })) {
        if inst.outs.iter().any(|out| behind.contains(out)) {
            is_told |= crate::handles_messages(inst);
            behind.extend(inst.uses().filter(|_| !crate::communicates(inst)));
        }
    }
    let sums = sums(body);
    !is_told && sums.first().is_some_and(|first| sums.iter().all(|sum| sum.1 == first.1))
}

pub fn sums(body: &Block) -> Vec<(Context, &Group)> {
    let mut sums = Vec::new();
    body.visit(&mut |inst| {
        if let Op::StartSum { context, group, .. } = &inst.op {
            sums.push((*context, group));
        }
    });
    sums
}
