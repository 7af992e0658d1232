//! Asks which of a program's loops must state their slopes, before any pass has unrolled them.

use super::{Channels, Flow, varied};
use crate::graph::{Graph, Node};
use crate::{Error, Hoisted, check_loops, contains, hoist};
use ebbtide_ir::{ClassedProgram, Op, RankProgram, Slopes};
use rayon::prelude::*;

pub fn check_slopes(program: &ClassedProgram, wrt: &[&str]) -> Result<(), Error> {
    let is_unstated = |op: &Op| matches!(op, Op::Repeat { slopes: Slopes::Unstated, .. });
    let has_loop = |class: &RankProgram| class.main.insts.iter().any(|x| contains(x, &is_unstated));
    if wrt.is_empty() || !program.classes.par_iter().any(has_loop) {
        return Ok(());
    }
    let ranks: Vec<Hoisted> = program.classes.par_iter().map(|rank| hoist(rank, &[])).collect();
    let channels = Channels::new(&ranks, &program.counts());
    let flows: Vec<_> =
        ranks.par_iter().map(|rank| Flow::new(rank, &channels, wrt, None)).collect();
    let (varied, mut useful) = (varied(&flows), Vec::from_iter(flows.iter().map(useful)));
    Graph::search_together(&mut useful);
    let mains = Vec::from_iter(ranks.iter().map(|rank| (&rank.main, &rank.emitter.tables)));
    check_loops(&mains, |rank, x| varied[rank].reached(x), |rank, x| useful[rank].reached(x))
}

/// Leads from the misfit to all that a small change of which would move it.
fn useful(flow: &Flow) -> Graph {
    let mut graph = Graph::default();
    flow.misfits.iter().for_each(|&misfit| graph.link(Node::Source, misfit));
    flow.edges.iter().for_each(|&(from, to)| graph.link(to, from));
    graph
}
