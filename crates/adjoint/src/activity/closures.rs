//! Finds the derivatives that custom rules would drop.
//!
//! A rule answers for the way from its function's arguments to its results. Here the activity
//! analysis also follows every other way through the function, and none of those may be active.

use super::calls::Calls;
use super::{Channels, Flow, active, contexts, varied};
use crate::graph::{Node, Shared};
use crate::{Error, hoist, loose::loose_sums};
use ebbtide_ir::{Block, Channel, ClassedProgram, Context, Inst, Op};
use rayon::prelude::*;
use rustc_hash::FxHashSet;
use std::sync::Arc;

/// Refuses a gradient that would pass through a custom function by a way that its rule does not
/// cover.
pub fn check_rules(program: &ClassedProgram, wrt: &[&str]) -> Result<(), Error> {
    let ranks: Vec<_> = program.classes.par_iter().map(|rank| hoist(rank, &[])).collect();
    let (channels, calls) = (Channels::new(&ranks, &program.counts()), Calls::new(program, &ranks));
    let loose = ranks.par_iter().flat_map_iter(|rank| loose_sums(&rank.main)).collect();
    let flow = |rank| Flow::new(rank, &channels, wrt, Some(Closures::new(&calls, &loose)));
    let flows: Vec<_> = ranks.par_iter().map(flow).collect();
    for (flow, active) in flows.iter().zip(active(&flows, &varied(&flows))) {
        let mut gaps = flow.closures.iter().flat_map(|closures| &closures.gaps);
        if let Some((_, error)) = gaps.find(|(node, _)| active.reached(*node)) {
            return Err(error.clone());
        }
    }
    Ok(())
}

pub(super) struct Closures<'a> {
    calls: &'a Calls,
    /// Only these sums can be finished outside the function that starts them.
    loose: &'a FxHashSet<Context>,
    /// The rule and the line of the outermost function that the walk is in.
    within: Option<(Node, Arc<str>)>,
    /// The ways that no rule covers.
    gaps: Vec<(Node, Error)>,
}

impl<'a> Closures<'a> {
    fn new(calls: &'a Calls, loose: &'a FxHashSet<Context>) -> Self {
        Self { calls, loose, within: None, gaps: Vec::new() }
    }
}

impl Flow<'_> {
    /// Links what a function's results take from anything but its arguments.
    pub(super) fn look_inside(&mut self, inst: &Inst, forward: &Block, rule: Node) {
        let site = self.e.tables.sites[inst.site.line as usize].clone();
        let Some(closures) = &mut self.closures else { return };
        closures.within = Some((rule, site.clone()));
        self.block(forward);
        for (&result, &out) in forward.results.iter().zip(&inst.outs) {
            let gap = self.gap(Error::Closure { site: site.clone() });
            self.link(result, gap);
            self.feed(gap, &[out]);
        }
        self.closures.iter_mut().for_each(|closures| closures.within = None);
    }

    /// Links an instruction that means something else inside a function. Returns whether it did.
    pub(super) fn inner_inst(&mut self, inst: &Inst) -> bool {
        let Inst { op, args, outs, .. } = inst;
        let Some(Closures { calls, loose, within, .. }) = &self.closures else { return false };
        let Some((rule, site)) = within.clone() else {
            if let Op::FinishSum { context } = *op {
                self.feed(Shared::LeftOpen(context), outs);
            }
            return false;
        };
        let messages = |channel: Channel| {
            Shared::InnerMessages(
                self.channels.joined(channel),
                calls.apart(&site, channel.context),
            )
        };
        match *op {
            Op::Send(channel) => self.link(args[0], messages(channel)),
            Op::Wait(channel) => self.feed(messages(channel), outs),
            Op::StartSum { context, .. } => {
                let is_loose = loose.contains(&context);
                self.link(args[0], Shared::InnerSum(context));
                if is_loose && self.e.tables[args[0]].dtype == ebbtide_ir::DType::Float {
                    let gap = self.gap(Error::SumLeftOpen { site });
                    self.link(args[0], gap);
                    self.link(rule, gap);
                    self.link(gap, Shared::LeftOpen(context));
                }
            }
            Op::FinishSum { context } => {
                self.feed(Shared::InnerSum(context), outs);
                self.feed(Shared::Sum(context), outs);
            }
            // Both its rule and what it closes over are ways through the outer function.
            Op::Custom { ref forward, .. } => {
                self.rule(inst, contexts(inst).into_iter().map(Shared::InnerRule));
                self.block(forward);
                self.pairs(&forward.results, outs);
            }
            _ => return false,
        }
        true
    }

    fn gap(&mut self, error: Error) -> Node {
        let node = self.node();
        self.closures.as_mut().expect("it looks inside").gaps.push((node, error));
        node
    }
}
