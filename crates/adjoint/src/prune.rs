//! Removes dead code: instructions, the results of branches, and the state of loops.

use crate::graph::{Graph, Node, Shared};
use ebbtide_ir::{Block, Inst, Op, Sweeps, Value, array_ops, message_ops, result_ops};
use rayon::prelude::*;

/// Keeps a block's effects and results, and what they need.
pub fn prune(block: &mut Block) {
    let mut needs = Needs::new(Run::First);
    needs.outermost(block);
    needs.graph.search(&[Node::Source]);
    Sweeper { live: &needs.graph, position: 0 }.block(block);
}

/// Takes checks, records and misfits out of the repeated steps, with the sums that only they need.
/// A sum that any rank needs stays on all.
pub fn prune_repeats(ranks: &mut [Sweeps]) {
    fn repeats(rank: &mut Sweeps) -> impl Iterator<Item = &mut Block> {
        rank.phases.iter_mut().filter_map(|phase| Some(&mut phase.reverse.as_mut()?.again))
    }
    let graph = |rank: &mut Sweeps| {
        let mut needs = Needs::new(Run::Again);
        repeats(rank).for_each(|block| needs.outermost(block));
        needs.graph
    };
    let mut graphs: Vec<_> = ranks.par_iter_mut().map(graph).collect();
    Graph::search_together(&mut graphs);
    ranks.par_iter_mut().zip(graphs).for_each(|(rank, live)| {
        let mut sweeper = Sweeper { live: &live, position: 0 };
        repeats(rank).for_each(|block| sweeper.block(block));
    });
}

#[derive(Clone, Copy, PartialEq)]
enum Run {
    First,
    Again,
}

/// Links each value and instruction to what it needs.
struct Needs {
    graph: Graph,
    run: Run,
    position: u32,
}

impl Needs {
    fn new(run: Run) -> Self {
        Self { graph: Graph::default(), run, position: 0 }
    }

    fn outermost(&mut self, block: &Block) {
        self.all(Node::Source, &block.results);
        block.insts.iter().for_each(|inst| self.inst(inst, None));
    }

    fn inst(&mut self, inst: &Inst, parent: Option<Node>) {
        let this = Node::Inst(self.position);
        self.position += 1;
        inst.outs.iter().for_each(|&out| self.graph.link(out, this));
        if let Some(parent) = parent {
            self.graph.link(this, parent);
        }
        match &inst.op {
            Op::When { then, otherwise } => {
                self.all(this, &inst.args);
                self.pairs(&inst.outs, &then.results);
                self.pairs(&inst.outs, &otherwise.results);
            }
            Op::Repeat { body, .. } | Op::TimeLoop { body, .. } => {
                let lead = inst.args.len() - inst.outs.len();
                self.all(this, &inst.args[..lead]);
                self.all(this, &body.results[..1]);
                self.pairs(&inst.outs, &body.params[lead..]);
                self.pairs(&body.params[lead..], &inst.args[lead..]);
                self.pairs(&body.params[lead..], &body.results[1..]);
                if matches!(inst.op, Op::TimeLoop { .. }) {
                    self.graph.link(Node::Source, this);
                }
            }
            Op::Custom { forward, reverse, .. } => {
                [&inst.args, &forward.results, &reverse.results]
                    .into_iter()
                    .for_each(|values| self.all(this, values));
            }
            Op::StartSum { context, .. } | Op::FinishSum { context } if self.run == Run::Again => {
                self.all(this, &inst.args);
                self.graph.link(this, Shared::Sum(*context));
                self.graph.link(Shared::Sum(*context), this);
            }
            op @ (array_ops!()
            | Op::Step
            | Op::Read { .. }
            | result_ops!()
            | message_ops!()
            | Op::Fused(_)) => {
                self.all(this, &inst.args);
                if op.communicates() || (self.run == Run::First && op.has_effects()) {
                    self.graph.link(Node::Source, this);
                }
            }
        }
        let nested = inst.op.blocks().flat_map(|block| &block.insts);
        nested.for_each(|inner| self.inst(inner, Some(this)));
    }

    fn all(&mut self, from: Node, to: &[Value]) {
        to.iter().for_each(|&value| self.graph.link(from, value));
    }

    fn pairs(&mut self, from: &[Value], to: &[Value]) {
        from.iter().zip(to).for_each(|(&from, &to)| self.graph.link(from, to));
    }
}

/// Walks in the same order as [`Needs`], and deletes what it did not reach.
struct Sweeper<'a> {
    live: &'a Graph,
    position: u32,
}

impl Sweeper<'_> {
    fn block(&mut self, block: &mut Block) {
        block.insts.retain_mut(|inst| {
            let is_live = self.live.reached(Node::Inst(self.position));
            self.position += 1;
            inst.op.blocks_mut().for_each(|nested| self.block(nested));
            self.narrow(inst);
            is_live
        });
    }

    fn narrow(&self, inst: &mut Inst) {
        let live = |values: &[Value]| Vec::from_iter(values.iter().map(|&v| self.live.reached(v)));
        match &mut inst.op {
            Op::When { then, otherwise } => {
                let keep = live(&inst.outs);
                for values in [&mut inst.outs, &mut then.results, &mut otherwise.results] {
                    retain_last(values, &keep);
                }
            }
            Op::Repeat { body, .. } | Op::TimeLoop { body, .. } => {
                let keep = live(&body.params[body.params.len() - inst.outs.len()..]);
                for values in [&mut inst.outs, &mut inst.args, &mut body.params, &mut body.results]
                {
                    retain_last(values, &keep);
                }
            }
            _ => {}
        }
    }
}

/// Filters the end of a list, by one flag for each value there.
fn retain_last(values: &mut Vec<Value>, keep: &[bool]) {
    let lead = std::iter::repeat_n(&true, values.len() - keep.len());
    let mut flags = lead.chain(keep);
    values.retain(|_| flags.next() == Some(&true));
}
