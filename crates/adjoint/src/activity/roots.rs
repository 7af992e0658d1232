//! Finds the terms under a root, through states, branches and messages, where no one block sees both.

use super::Flow;
use crate::Hoisted;
use crate::graph::{Graph, Node};
use crate::signs::steep_roots;
use ebbtide_ir::{Binary::*, Inst, Op, Reduction};
use rayon::prelude::*;
use rustc_hash::FxHashMap;

/// For each rank, the terms under a root whose block cannot see that they are squares.
pub(super) fn under(ranks: &[Hoisted], flows: &[Flow], active: &[Graph]) -> Vec<Graph> {
    let sources = |((rank, flow), active): ((&Hoisted, &Flow), &Graph)| {
        let (roots, mut found) = (steep_roots(&rank.main), Vec::new());
        rank.main.visit(&mut |Inst { args, outs, .. }| {
            let is_root = outs.first().is_some_and(|y| roots.contains(y) && active.reached(*y));
            found.extend(args.first().filter(|&&x| is_root && !flow.e.is_square(x)));
        });
        found
    };
    let each = || ranks.par_iter().zip(flows).zip(active);
    let sources: Vec<Vec<ebbtide_ir::Value>> = each().map(sources).collect();
    if sources.iter().all(Vec::is_empty) {
        return ranks.iter().map(|_| Graph::default()).collect();
    }
    let graphs = each().zip(sources).map(|(((rank, flow), active), sources)| {
        let (mut graph, mut makers) = (Graph::default(), FxHashMap::<Node, _>::default());
        rank.main.visit(&mut |inst| {
            makers.extend(inst.op.is_pure().then(|| (inst.outs[0].into(), inst)));
        });
        sources.into_iter().for_each(|x| graph.link(Node::Source, x));
        for &(from, to) in &flow.edges {
            let adds = makers.get(&to).is_none_or(|inst| keeps_squares(inst));
            if adds && active.reached(from) && active.reached(to) {
                graph.link(to, from);
            }
        }
        graph
    });
    let mut graphs: Vec<_> = graphs.collect();
    Graph::search_together(&mut graphs);
    graphs
}

/// Whether it may add up, weigh or move squares.
fn keeps_squares(Inst { op, args, .. }: &Inst) -> bool {
    match op {
        Op::Binary(f) => matches!(f, Add | Div | Max) || *f == Mul && args[0] != args[1],
        Op::Reduce { kind, .. } => *kind != Reduction::Product,
        _ => !matches!(op, Op::Unary(_) | Op::Tridiagonal { .. }),
    }
}
