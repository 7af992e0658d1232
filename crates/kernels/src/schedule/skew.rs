//! Lets one stage work on several rows, so that an adjoint scatters along y.
//!
//! Each node has a *lag*: its row `y` is made in turn `y + lag`. A cotangent's is as small as its
//! operands allow, so the terms that come from one row are all made together, from one reading of
//! that row. A sum that lacks later terms waits in a ring, from which its own stage reads it back.

use crate::graph::{Graph, Node};
use std::sync::Arc;

#[derive(Clone)]
pub struct Skew {
    lags: Arc<[i32]>,
}

impl Skew {
    /// `None` if no cotangent is read in another row.
    pub fn of(graph: &Graph) -> Option<Self> {
        let is_cotangent = graph.scaled();
        let nodes = || graph.nodes.iter().enumerate();
        if !nodes().any(|(id, node)| is_cotangent[id] && node.offset()[0] != 0) {
            return None;
        }
        let earliest = |lags: &[Option<i32>], node: &Node| {
            Some(node.args.iter().filter_map(|&arg| lags[arg]).max()? + node.offset()[0])
        };
        let mut lags = vec![None; graph.nodes.len()];
        for (id, node) in nodes().filter(|&(id, _)| is_cotangent[id]) {
            lags[id] = earliest(&lags, node).or(Some(0));
        }
        // What they need is made as late as they allow, and the rest as soon as it can be.
        for (id, node) in nodes().rev() {
            let Some(due) = lags[id].map(|lag| lag - node.offset()[0]) else { continue };
            node.args.iter().for_each(|&arg| lags[arg] = Some(due.min(lags[arg].unwrap_or(due))));
        }
        for (id, node) in nodes() {
            lags[id] = lags[id].or(earliest(&lags, node)).or(Some(0));
        }
        Some(Self { lags: lags.into_iter().flatten().collect() })
    }

    pub fn lag(&self, id: usize) -> i32 {
        self.lags[id]
    }

    /// Whether a node reads what its operand made in an earlier turn.
    pub fn waits(&self, graph: &Graph, id: usize, arg: usize) -> bool {
        self.lags[id] - graph.nodes[id].offset()[0] > self.lags[arg]
    }
}
