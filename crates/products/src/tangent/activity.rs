//! Finds the values that need tangents: those that vary with the direction, and lead to a result.
//!
//! That is found over all ranks at once, so that both ends of a message agree on what it holds.

use super::extremes::sum_and_share;
use super::solvers::is_fixed_point;
use crate::Error;
use crate::unfolded::{line, visit};
use ebbtide_ir::*;
use rayon::prelude::*;
use rustc_hash::FxHashSet;
use std::collections::BTreeMap;
use std::sync::Arc;

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
enum Node {
    Direction,
    Results,
    Value(u32, Value),
    /// One of a rank's functions with a rule of the model's, by its number.
    Function(u32, u32),
    /// One of its calls of the library's solvers, by its first output.
    Solver(u32, Value),
    Messages(Context, Option<u32>),
    Sum(Context),
    Extreme(Context),
    /// Where the functions, or the solvers, that use a context meet.
    Partners(Context),
}

type Edges = Vec<(Node, Node)>;

pub struct Activity {
    varied: FxHashSet<Node>,
    /// Those that lead to a result, whether or not they vary.
    useful: FxHashSet<Node>,
    nodes: FxHashSet<Node>,
    /// The contexts in which some tag is traced or `ANY`, so that tags tell nothing apart.
    untagged: FxHashSet<Context>,
    /// The contexts of the messages that carry tangents.
    widened: FxHashSet<Context>,
    pub has_extremes_over_ranks: bool,
}

impl Activity {
    /// If it `follows_signs`, a sign's argument has a tangent, which says the side that it leaves 0 on.
    pub fn new(
        ranks: &[RankProgram],
        along: &[Arc<str>],
        follows_signs: bool,
    ) -> Result<Self, Error> {
        let mut untagged = FxHashSet::default();
        for rank in ranks {
            rank.main.visit(&mut |inst| {
                untagged.extend(channel(&inst.op).filter(|x| x.tag.is_none()).map(|x| x.context));
            });
        }
        let flow = |(rank, RankProgram { tables, main }): (usize, &RankProgram)| {
            let (rank, untagged, paths) = (rank as u32, &untagged, Paths::default());
            let mut flow = Flow { rank, tables, along, follows_signs, untagged, paths };
            flow.block(main);
            flow.paths
        };
        let paths: Vec<_> = ranks.par_iter().enumerate().map(flow).collect();
        let edges = || paths.iter().flat_map(|paths| &paths.edges).copied();
        let varied = reached(edges().collect(), Node::Direction);
        let useful = reached(edges().map(|(from, to)| (to, from)).collect(), Node::Results);
        let mut nodes = &varied & &useful;

        let mut functions = paths.iter().flat_map(|paths| &paths.functions);
        if let Some((_, site)) = functions.find(|(function, _)| nodes.contains(function)) {
            return Err(Error::CustomRule(site.clone()));
        }
        // A solver that one rank needs runs on all that it talks to.
        let needs = paths.iter().flat_map(|paths| &paths.solvers);
        let needs =
            needs.map(|&(from, to)| (if nodes.contains(&from) { Node::Results } else { from }, to));
        nodes.extend(reached(needs.collect(), Node::Results));
        let context =
            |node: &Node| if let Node::Messages(context, _) = *node { Some(context) } else { None };
        let has_extremes_over_ranks = nodes.iter().any(|node| matches!(node, Node::Extreme(_)));
        Ok(Self {
            has_extremes_over_ranks,
            widened: nodes.iter().filter_map(context).collect(),
            varied,
            useful,
            nodes,
            untagged,
        })
    }

    pub fn value(&self, rank: usize, value: Value) -> bool {
        self.nodes.contains(&Node::Value(rank as u32, value))
    }

    /// Whether a value varies with the direction, though it may lead to no result.
    pub fn varies(&self, rank: usize, value: Value) -> bool {
        self.varied.contains(&Node::Value(rank as u32, value))
    }

    /// Whether a value leads to a result, though it may not vary.
    pub fn matters(&self, rank: usize, value: Value) -> bool {
        self.useful.contains(&Node::Value(rank as u32, value))
    }

    /// Whether this is a part of one of the library's solvers, and some rank needs its tangent.
    pub fn solver(&self, rank: usize, inst: &Inst) -> bool {
        inst.outs.first().is_some_and(|&out| self.nodes.contains(&Node::Solver(rank as u32, out)))
    }

    /// Whether the messages or the sum that an operation touches carry tangents.
    pub fn carries(&self, op: &Op) -> bool {
        meeting(op, &self.untagged).is_some_and(|node| self.nodes.contains(&node))
    }

    /// Makes room for the tangents in a rank's [`Tables::bounds`].
    pub fn widen(&self, bounds: &mut BTreeMap<Context, u64>) {
        let widened = bounds.iter_mut().filter(|(context, _)| self.widened.contains(context));
        widened.for_each(|(_, most)| *most = most.saturating_mul(2));
    }
}

fn reached(mut edges: Edges, start: Node) -> FxHashSet<Node> {
    edges.par_sort_unstable();
    let (mut found, mut open) = (FxHashSet::from_iter([start]), vec![start]);
    while let Some(node) = open.pop() {
        let own = edges[edges.partition_point(|&(from, _)| from < node)..].iter();
        let next = own.take_while(|&&(from, _)| from == node).map(|&(_, to)| to);
        open.extend(next.filter(|&to| found.insert(to)));
    }
    found
}

fn channel(op: &Op) -> Option<Channel> {
    match *op {
        Op::Send(channel) | Op::Wait(channel) => Some(channel),
        Op::Post { channel, .. } | Op::Probe { channel, .. } => Some(channel),
        _ => None,
    }
}

/// Where an end of a message or a sum meets the others.
fn meeting(op: &Op, untagged: &FxHashSet<Context>) -> Option<Node> {
    if let Op::StartSum { context, .. } | Op::FinishSum { context } = *op {
        return Some(Node::Sum(context));
    }
    let Channel { context, tag } = channel(op)?;
    Some(Node::Messages(context, tag.filter(|_| !untagged.contains(&context))))
}

/// What one rank adds to the graphs.
#[derive(Default)]
struct Paths {
    /// Those along which a small change travels.
    edges: Edges,
    /// From what may need a solver's tangent, to that solver.
    solvers: Edges,
    /// Those with a rule of the model's, each with its line.
    functions: Vec<(Node, Arc<str>)>,
}

struct Flow<'a> {
    rank: u32,
    tables: &'a Tables,
    along: &'a [Arc<str>],
    follows_signs: bool,
    untagged: &'a FxHashSet<Context>,
    paths: Paths,
}

impl Flow<'_> {
    fn block(&mut self, block: &Block) {
        block.insts.iter().for_each(|inst| self.inst(inst));
    }

    fn inst(&mut self, inst: &Inst) {
        let Inst { op, args, outs, .. } = inst;
        let meeting = || meeting(op, self.untagged).expect("it communicates");
        match op {
            Op::Read { input, .. } if self.along.contains(input) => {
                self.feed(Node::Direction, outs)
            }
            Op::AddMisfit | Op::Record { .. } => self.drain(args, Node::Results),
            Op::Send(_) | Op::StartSum { .. } => self.drain(&args[..1], meeting()),
            Op::Wait(_) | Op::FinishSum { .. } => self.feed(meeting(), outs),
            Op::When { .. } => op.blocks().for_each(|branch| {
                self.block(branch);
                self.pairs(&branch.results, outs);
            }),
            Op::Repeat { body, .. } | Op::TimeLoop { body, .. } => {
                let lead = args.len() - outs.len();
                let state = &body.params[lead..];
                self.block(body);
                self.pairs(&args[lead..], state);
                self.pairs(&body.results[1..], state);
                self.pairs(state, outs);
                if is_fixed_point(body) {
                    self.solver(inst, state);
                }
            }
            Op::Custom { forward, role, .. } => match role {
                Role::Model if sum_and_share(self.tables, inst).is_some() => self.extreme(inst),
                Role::Model => self.function(inst, forward),
                Role::Solver => {}
                Role::Solution => {
                    // The residual is differentiated for the solution too.
                    self.pairs(&[args[1], outs[0]], &[outs[0], args[0]]);
                    self.solver(inst, outs);
                }
                Role::Test => {
                    self.pairs(args, outs);
                    self.solver(inst, outs);
                }
                Role::Series => self.pairs(args, outs),
            },
            Op::StopGradient => {}
            Op::Unary(ebbtide_ir::Unary::Sign) if self.follows_signs => self.pairs(args, outs),
            Op::Unary(f) if f.definition().derivative.is_none() => {}
            Op::Binary(f) if f.definition().derivative.is_none() => {}
            // Indices and conditions are no floats, so they never vary.
            op if op.is_pure() => args.iter().for_each(|&arg| self.feed(self.node(arg), outs)),
            _ => {}
        }
    }

    fn extreme(&mut self, inst: &Inst) {
        let (mut first, rule) = (None, inst.op.blocks().nth(1).expect("it has a rule"));
        rule.visit(&mut |inner| first = first.or(meeting(&inner.op, self.untagged)));
        if let Some(Node::Messages(context, _) | Node::Sum(context)) = first {
            self.drain(&inst.args, Node::Extreme(context));
            self.feed(Node::Extreme(context), &inst.outs);
        }
        self.solver(inst, &inst.outs);
    }

    /// Any way into such a function may lead to any way out.
    fn function(&mut self, inst: &Inst, forward: &Block) {
        let function = Node::Function(self.rank, self.paths.functions.len() as u32);
        self.paths.functions.push((function, line(self.tables, inst)));
        self.drain(&inst.args, function);
        self.drain(&forward.captures(), function);
        self.feed(function, &inst.outs);
        forward.visit(&mut |inner| match (&inner.op, meeting(&inner.op, self.untagged)) {
            (Op::Read { input, .. }, _) if self.along.contains(input) => {
                self.paths.edges.push((Node::Direction, function));
            }
            (_, Some(Node::Messages(context, _))) => {
                let partners = Node::Partners(context);
                self.paths.edges.extend([(function, partners), (partners, function)]);
            }
            (_, Some(sum)) => self.paths.edges.extend([(function, sum), (sum, function)]),
            (_, None) => {}
        });
    }

    fn solver(&mut self, inst: &Inst, unknowns: &[Value]) {
        let solver = Node::Solver(self.rank, inst.outs[0]);
        let rank = self.rank;
        self.paths.solvers.extend(unknowns.iter().map(|&x| (Node::Value(rank, x), solver)));
        visit(inst, &mut |inner| {
            if let Some(Node::Messages(context, _) | Node::Sum(context)) =
                meeting(&inner.op, self.untagged)
            {
                let partners = Node::Partners(context);
                self.paths.solvers.extend([(solver, partners), (partners, solver)]);
            }
        });
    }

    fn node(&self, value: Value) -> Node {
        Node::Value(self.rank, value)
    }

    /// Links to those of the values that are real numbers.
    fn feed(&mut self, from: Node, values: &[Value]) {
        for &value in values.iter().filter(|&&value| self.tables[value].dtype == DType::Float) {
            self.paths.edges.push((from, self.node(value)));
        }
    }

    fn drain(&mut self, values: &[Value], to: Node) {
        values.iter().for_each(|&value| self.paths.edges.push((self.node(value), to)));
    }

    fn pairs(&mut self, from: &[Value], to: &[Value]) {
        from.iter().zip(to).for_each(|(&from, &to)| self.feed(self.node(from), &[to]));
    }
}
