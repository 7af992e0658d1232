//! Finds the values, messages and sums that may have a faint cotangent beside their plain one.
//!
//! Those come after a quotient or an exponential, and their every use leads to a divisor. In
//! `r / (1 + r)` two faint terms cancel, so one of them alone cannot be saved. Whatever else may be
//! huge with a huge slope behind it is found too, since that slope may be lost.

use super::{Activity, Flow};
use crate::Hoisted;
use crate::emit::Emitter;
use crate::graph::{Graph, Node, Shared};
use ebbtide_ir::{Binary::*, Context, Inst, Op, Reduction, Unary::*, Value};
use rayon::prelude::*;
use rustc_hash::{FxHashMap, FxHashSet};

/// The active paths of one rank, as a faint cotangent finds them.
#[derive(Default)]
struct Paths {
    quotients: Vec<Value>,
    exponentials: Vec<Value>,
    /// Those of them that may be a quotient in disguise, as `exp(-log(x))` is.
    powers: Vec<Value>,
    /// The edges that it can go back along.
    passable: Vec<(Node, Node)>,
    /// What has a use that is neither such an edge nor a divisor.
    open: Vec<Node>,
    /// The edges along which a huge number may stay huge.
    onward: Vec<(Node, Node)>,
}

pub(super) struct Found {
    pub carriers: Vec<Graph>,
    pub after_quotients: Vec<Graph>,
    pub after_powers: Vec<Graph>,
}

pub(super) fn find(
    ranks: &[Hoisted],
    flows: &[Flow],
    activities: &[Activity],
    loose: &FxHashSet<Context>,
) -> Found {
    let each = ranks.par_iter().zip(flows).zip(activities);
    let paths: Vec<_> = each.map(|((rank, flow), own)| own.paths(rank, flow, loose)).collect();
    let upstream = |paths: &Paths| {
        let mut graph = Graph::default();
        paths.open.iter().for_each(|&node| graph.link(Node::Source, node));
        paths.passable.iter().for_each(|&(from, to)| graph.link(to, from));
        graph
    };
    let mut open: Vec<_> = paths.par_iter().map(upstream).collect();
    Graph::search_together(&mut open);
    let downstream = |(paths, open): (&Paths, Graph)| {
        let mut graph = Graph::default();
        let sources = paths.quotients.iter().chain(&paths.exponentials);
        sources.filter(|&&x| !open.reached(x)).for_each(|&x| graph.link(Node::Source, x));
        paths.passable.iter().for_each(|&(from, to)| graph.link(from, to));
        graph
    };
    let mut carriers: Vec<_> = paths.par_iter().zip(open).map(downstream).collect();
    Graph::search_together(&mut carriers);
    let after_quotients = after(&paths, |paths| &paths.quotients);
    Found { carriers, after_quotients, after_powers: after(&paths, |paths| &paths.powers) }
}

/// What these values can make huge.
fn after(paths: &[Paths], sources: fn(&Paths) -> &Vec<Value>) -> Vec<Graph> {
    let onward = |paths: &Paths| {
        let mut graph = Graph::default();
        sources(paths).iter().for_each(|&source| graph.link(Node::Source, source));
        paths.onward.iter().for_each(|&(from, to)| graph.link(from, to));
        graph
    };
    let mut graphs: Vec<_> = paths.par_iter().map(onward).collect();
    Graph::search_together(&mut graphs);
    graphs
}

impl Activity<'_> {
    fn paths(&self, rank: &Hoisted, flow: &Flow, loose: &FxHashSet<Context>) -> Paths {
        let (e, mut paths, mut makers) = (flow.e, Paths::default(), FxHashMap::default());
        rank.main.visit(&mut |inst| {
            if inst.op.is_pure() && self.value(inst.outs[0]) {
                makers.insert(Node::Value(inst.outs[0]), inst);
                paths.quotients.extend(self.divisor(inst, e).map(|_| inst.outs[0]));
                if let Some(exponent) = exponent(inst, e) {
                    let has_base = inst.args.len() == 2 && self.value(inst.args[0]);
                    let is_power = has_base || self.follows_logarithm(exponent);
                    paths.exponentials.push(inst.outs[0]);
                    paths.powers.extend(is_power.then_some(inst.outs[0]));
                }
            }
        });
        paths.open.extend(flow.misfits.iter().map(|&misfit| Node::Value(misfit)));
        for &(from, to) in &flow.edges {
            let from = flow.last_results.get(&to).map_or(from, |&result| result.into());
            if from == Node::Source || !self.active.reached(from) || !self.active.reached(to) {
                continue;
            }
            if makers.get(&to).is_none_or(|inst| may_stay_huge(inst, from)) {
                paths.onward.push((from, to));
            }
            let is_passable = match (makers.get(&to), to) {
                (Some(inst), _) if let Some(at) = self.flattened(inst, e) => {
                    let mut others = inst.args.iter().enumerate().filter(|&(i, _)| i != at);
                    if others.all(|(_, &x)| from != x.into()) {
                        continue;
                    }
                    false
                }
                (Some(inst), _) => passes(&inst.op),
                // Where a loose sum starts, its total is not known, which sets the cotangent's unit.
                (_, Node::Shared(Shared::Sum(context))) => !loose.contains(&context),
                _ => matches!(to, Node::Value(_) | Node::Shared(Shared::Messages(..))),
            };
            if is_passable { paths.passable.push((from, to)) } else { paths.open.push(from) }
        }
        paths
    }

    /// The position of an active argument that is raised to a negative power, and that power.
    pub fn divisor(&self, inst: &Inst, e: &Emitter) -> Option<(usize, f64)> {
        let (at, power) = match inst.op {
            Op::Binary(Div) => (1, -1.0),
            Op::Binary(Pow) => (0, e.literal(inst.args[1]).filter(|&power| power < 0.0)?),
            _ => return None,
        };
        let is_plain = at == 1 || !self.value(inst.args[1]);
        (is_plain && self.value(inst.args[at])).then_some((at, power))
    }

    /// The position of an argument for which the slope is faint if that argument is huge.
    pub fn flattened(&self, inst: &Inst, e: &Emitter) -> Option<usize> {
        self.divisor(inst, e).map(|(at, _)| at).or((inst.op == Op::Unary(Atan)).then_some(0))
    }
}

/// The exponent of an exponential, or of a power if it is no literal.
fn exponent(inst: &Inst, e: &Emitter) -> Option<Value> {
    match inst.op {
        Op::Unary(Exp | Expm1) => Some(inst.args[0]),
        Op::Binary(Pow) => Some(inst.args[1]).filter(|&x| e.literal(x).is_none()),
        _ => None,
    }
}

/// A huge exponent gives zero or an infinity.
fn may_stay_huge(inst: &Inst, from: Node) -> bool {
    match inst.op {
        Op::Unary(_) => passes(&inst.op),
        Op::Binary(Pow) => from == inst.args[0].into(),
        _ => true,
    }
}

/// Whether the own rule of an operation with no active divisor serves for a faint cotangent.
fn passes(op: &Op) -> bool {
    match op {
        Op::Unary(Cast | Neg | Abs | Sqrt | Cbrt) => true,
        Op::Binary(Add | Sub | Mul | Div | Pow | Min | Max) | Op::Select => true,
        Op::Broadcast | Op::Reshape | Op::Transpose { .. } | Op::Window { .. } => true,
        Op::Slice(_) | Op::Update { .. } | Op::Gather { .. } | Op::Scatter { .. } => true,
        Op::Reduce { kind, .. } => *kind != Reduction::Product,
        _ => matches!(op, Op::Cumsum { .. } | ebbtide_ir::frame_ops!()),
    }
}
