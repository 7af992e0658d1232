//! Follows roots and squares through states, branches and messages, where no one block sees both.

use super::Flow;
use crate::Hoisted;
use crate::graph::{Graph, Node};
use crate::reverse::is_followed;
use crate::signs::Signs;
use ebbtide_ir::{Binary::*, Inst, Op, Reduction, Unary::*};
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
    let each = far.into_iter().zip(carriers).zip(mixed).zip(under);
    each.map(|(((far, carriers), mixed), under)| FarRoots { far, carriers, mixed, under }).collect()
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
        let is_root = |Inst { op, args, .. }: &&Inst| {
            let is_low = match op {
                Op::Binary(Pow) => e.literal(args[1]).is_some_and(|n| 0.0 < n && n <= 0.5),
                _ => matches!(op, Op::Unary(Sqrt | Cbrt)),
            };
            is_low && !signs.is_positive(args[0]) && !e.is_square(args[0])
        };
        let is_active = |&(from, to): &(Node, Node)| active.reached(from) && active.reached(to);
        Self {
            roots: pure.iter().copied().filter(is_root).collect(),
            makers: pure.into_iter().map(|inst| (inst.outs[0].into(), inst)).collect(),
            edges: flow.edges.iter().copied().filter(is_active).collect(),
        }
    }

    /// A product with what a root has moved is not followed. A wave's speed times its height would
    /// otherwise give a whole sea a second cotangent.
    fn stays_steep(&self, from: Node, to: Node, after_roots: &Graph) -> bool {
        let Some(Inst { op, args, .. }) = self.makers.get(&to) else {
            return !matches!(to, Node::Inst(_));
        };
        match op {
            Op::Binary(Mul | Div | Scale | Pow | Atan2) => {
                !args.iter().all(|&x| after_roots.reached(x))
            }
            Op::Tridiagonal { .. } => from == args[3].into(),
            _ => true,
        }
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
