//! Follows roots and squares through states, branches and messages, where no one block sees both.

use super::Flow;
use crate::Hoisted;
use crate::emit::Emitter;
use crate::graph::{Graph, Node};
use crate::reverse::is_followed;
use crate::signs::Signs;
use ebbtide_ir::{Binary::*, Inst, Op, Reduction, Unary::*, Value};
use rayon::prelude::*;
use rustc_hash::FxHashMap;

#[derive(Default)]
pub struct FarRoots {
    /// What may have a root's infinite slope, from another block, rank or cell.
    pub far: Graph,
    /// Those values, and the ways to them from their roots.
    pub carriers: Graph,
    /// What may be zero though no root is.
    pub mixed: Graph,
    /// The terms under a root whose block cannot see that they are squares.
    pub under: Graph,
    /// What may have the slope of a root below the square root, and the lowest order of those.
    low: Graph,
    lowest: f64,
}

impl FarRoots {
    /// The lowest power of ε with which a far value may move.
    pub fn order(&self, x: Value) -> f64 {
        if self.low.reached(x) { self.lowest } else { 0.5 }
    }
}

struct Rank<'a> {
    makers: FxHashMap<Node, &'a Inst>,
    /// The active ones.
    edges: Vec<(Node, Node)>,
    /// Those whose square may have a slope at zero.
    roots: Vec<&'a Inst>,
}

pub(super) fn find(ranks: &[Hoisted], flows: &[Flow], active: &[Graph]) -> Vec<FarRoots> {
    let each = ranks.par_iter().zip(flows).zip(active);
    let ranks: Vec<_> = each.map(|((rank, flow), active)| Rank::new(rank, flow, active)).collect();
    if ranks.iter().all(|rank| rank.roots.is_empty()) {
        return ranks.iter().map(|_| FarRoots::default()).collect();
    }
    let from_roots = |passes: &(dyn Fn(usize, Node, Node) -> bool + Sync)| {
        search(&ranks, |r, rank| {
            let sources = rank.roots.iter().map(|root| (Node::Source, root.outs[0].into()));
            sources
                .chain(rank.edges.iter().copied().filter(move |&(from, to)| passes(r, from, to)))
                .collect()
        })
    };
    let after = from_roots(&|_, from, _| from != Node::Source);
    let steep = from_roots(&|r, from, to| {
        from != Node::Source && ranks[r].stays_steep(from, to, &after[r])
    });
    let ways = |r: usize| {
        let is_steep = |node| node != Node::Source && steep[r].reached(node);
        Vec::from_iter(ranks[r].edges.iter().copied().filter(|&(a, b)| is_steep(a) && is_steep(b)))
    };
    let far = search(&ranks, |r, rank| {
        let stays =
            |op: &Op| is_followed(op) && !matches!(op, Op::Window { .. } | Op::Update { .. });
        let is_in_sight = |to| rank.makers.get(&to).is_some_and(|inst| stays(&inst.op));
        let link = |(from, to)| (if is_in_sight(to) { from } else { Node::Source }, to);
        ways(r).into_iter().map(link).collect()
    });
    let carriers = search(&ranks, |r, _| {
        let links =
            |(from, to)| [Some((to, from)), far[r].reached(to).then_some((Node::Source, to))];
        ways(r).into_iter().flat_map(links).flatten().collect()
    });
    let mixed = search(&ranks, |r, rank| {
        let link = |&(from, to): &(Node, Node)| {
            let is_other = from == Node::Source || !steep[r].reached(from);
            let mixes = match rank.makers.get(&to).map(|inst| (&inst.op, &inst.args)) {
                Some((Op::Unary(Sqrt | Cbrt) | Op::Binary(Pow), _)) => return None,
                Some((Op::Binary(Mul | Div), _)) => false,
                Some((Op::Binary(Add), args)) => !args.iter().all(|&x| steep[r].reached(x)),
                Some((Op::Unary(Log | Sin | Cos) | Op::Binary(Sub), _)) => true,
                _ => is_other,
            };
            steep[r].reached(to).then_some((if mixes { Node::Source } else { from }, to))
        };
        rank.edges.iter().filter_map(link).collect()
    });
    let under = search(&ranks, |_, rank| {
        let adds = |to| rank.makers.get(to).is_none_or(|inst| keeps_squares(inst));
        let back = rank.edges.iter().filter(|(_, to)| adds(to)).map(|&(from, to)| (to, from));
        rank.roots.iter().map(|root| (Node::Source, root.args[0].into())).chain(back).collect()
    });
    let low_roots = |r: usize| {
        let is_root = |x| steep[r].reached(x) && !mixed[r].reached(x);
        Vec::from_iter(ranks[r].roots.iter().filter_map(|root| {
            let order = exponent(root, flows[r].e)? / if is_root(root.args[0]) { 2.0 } else { 1.0 };
            (order < 0.5).then_some((root.outs[0], order))
        }))
    };
    let lowest = (0..ranks.len()).flat_map(low_roots).fold(0.5, |least, root| root.1.min(least));
    let low = search(&ranks, |r, _| {
        low_roots(r).iter().map(|root| (Node::Source, root.0.into())).chain(ways(r)).collect()
    });
    let each = far.into_iter().zip(carriers).zip(mixed).zip(under).zip(low);
    let gather = |((((far, carriers), mixed), under), low)| FarRoots {
        far,
        carriers,
        mixed,
        under,
        low,
        lowest,
    };
    each.map(gather).collect()
}

fn exponent(Inst { op, args, .. }: &Inst, e: &Emitter) -> Option<f64> {
    match op {
        Op::Unary(Sqrt) => Some(0.5),
        Op::Unary(Cbrt) => Some(1.0 / 3.0),
        Op::Binary(Pow) => e.literal(args[1]),
        _ => None,
    }
}

fn search(ranks: &[Rank], links: impl Fn(usize, &Rank) -> Vec<(Node, Node)> + Sync) -> Vec<Graph> {
    let graph = |(r, rank)| {
        let mut graph = Graph::default();
        links(r, rank).into_iter().for_each(|(from, to)| graph.link(from, to));
        graph
    };
    let mut graphs: Vec<_> = ranks.par_iter().enumerate().map(graph).collect();
    Graph::search_together(&mut graphs);
    graphs
}

impl<'a> Rank<'a> {
    fn new(rank: &'a Hoisted, flow: &Flow, active: &Graph) -> Self {
        let (e, mut definitions, mut pure) = (flow.e, FxHashMap::default(), Vec::new());
        rank.main.visit(&mut |inst| {
            if inst.op.is_pure() {
                definitions.insert(inst.outs[0], inst);
                pure.extend(active.reached(inst.outs[0]).then_some(inst));
            }
        });
        let signs = Signs { e, definitions: &definitions, may_make_zero: &|_| false };
        let is_root = |inst: &&Inst| {
            let is_low = exponent(inst, e).is_some_and(|n| 0.0 < n && n <= 0.5);
            is_low && !signs.is_positive(inst.args[0]) && !e.is_square(inst.args[0])
        };
        let is_active = |&(from, to): &(Node, Node)| active.reached(from) && active.reached(to);
        Self {
            roots: pure.iter().copied().filter(is_root).collect(),
            makers: pure.into_iter().map(|inst| (inst.outs[0].into(), inst)).collect(),
            edges: flow.edges.iter().copied().filter(is_active).collect(),
        }
    }

    /// A product with what a root has moved is not followed. A wave's speed times its height would
    /// otherwise give a whole sea a second cotangent. But a factor with a level only weighs the other.
    fn stays_steep(&self, from: Node, to: Node, after_roots: &Graph) -> bool {
        let Some(Inst { op, args, .. }) = self.makers.get(&to) else { return true };
        let is_weighed = |[x, by]: [Value; 2]| {
            from == x.into() && self.has_level(by, after_roots) && !self.has_level(x, after_roots)
        };
        match op {
            Op::Binary(Mul | Div) if is_weighed([args[0], args[1]]) => true,
            Op::Binary(Mul) if is_weighed([args[1], args[0]]) => true,
            Op::Binary(Mul | Div | Scale | Pow | Atan2) => {
                !args.iter().all(|&x| after_roots.reached(x))
            }
            Op::Tridiagonal { .. } => from == args[3].into(),
            _ => true,
        }
    }

    /// Whether it has a part that no root has moved, as `1 + c` and `exp(c)` do.
    fn has_level(&self, x: Value, after_roots: &Graph) -> bool {
        self.makers.get(&x.into()).is_some_and(|Inst { op, args, .. }| match op {
            Op::Binary(Add | Sub) => !args.iter().all(|&x| after_roots.reached(x)),
            _ => matches!(op, Op::Unary(Exp | Cos)),
        })
    }
}

/// Whether it may add up, weigh or move squares.
fn keeps_squares(Inst { op, args, .. }: &Inst) -> bool {
    match op {
        Op::Binary(f) => matches!(f, Add | Div | Max) || *f == Mul && args[0] != args[1],
        Op::Reduce { kind, .. } => *kind != Reduction::Product,
        _ => !matches!(op, Op::Unary(_) | Op::Tridiagonal { .. }),
    }
}
