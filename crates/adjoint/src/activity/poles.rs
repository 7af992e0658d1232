//! Finds the values that may be infinite only because something active is exactly zero.

use super::Flow;
use crate::emit::Emitter;
use crate::graph::{Graph, Node};
use ebbtide_ir::{Binary, Inst, Op, Unary, Value};
use rayon::prelude::*;

/// The position of the argument at whose zero an operation is infinite, as a divisor's.
pub fn pole(inst: &Inst, e: &Emitter) -> Option<usize> {
    match inst.op {
        Op::Binary(Binary::Div) => Some(1),
        Op::Binary(Binary::Pow) if e.literal(inst.args[1]).is_none_or(|x| x < 0.0) => Some(0),
        _ => is_logarithm(&inst.op).then_some(0),
    }
}

pub fn is_logarithm(op: &Op) -> bool {
    matches!(op, Op::Unary(Unary::Log | Unary::Log1p))
}

pub struct Pole {
    pub arg: Value,
    pub out: Value,
    pub is_logarithm: bool,
}

/// For each rank, the active values that come after the active poles which pass the test.
pub(super) fn after(flows: &[Flow], active: &[Graph], test: fn(&Pole) -> bool) -> Vec<Graph> {
    let sources = |(flow, active): (&Flow, &Graph)| {
        let poles = flow.poles.iter().filter(|pole| test(pole) && active.reached(pole.arg));
        Vec::from_iter(poles.map(|pole| pole.out).filter(|&out| active.reached(out)))
    };
    let sources: Vec<_> = flows.par_iter().zip(active).map(sources).collect();
    let has_any = sources.iter().any(|sources| !sources.is_empty());
    let graph = |((flow, active), sources): ((&Flow, &Graph), Vec<Value>)| {
        let mut graph = Graph::default();
        sources.into_iter().for_each(|out| graph.link(Node::Source, out));
        for &(from, to) in flow.edges.iter().filter(|_| has_any) {
            if from != Node::Source && active.reached(to) {
                graph.link(from, to);
            }
        }
        graph
    };
    let mut graphs: Vec<_> = flows.par_iter().zip(active).zip(sources).map(graph).collect();
    Graph::search_together(&mut graphs);
    graphs
}
