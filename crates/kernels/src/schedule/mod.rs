//! Decides how a kernel runs: what to store, what to compute again, and in which loops.
//! No choice here can change a bit of the result.

pub mod column;
mod cost;
pub mod expansion;
pub mod passes;
pub mod regions;
pub mod stages;

use crate::graph::{Graph, Kind};
use cost::cost;
use regions::Regions;
use stages::Layout;

/// The nodes that the search may lay out in all, which bounds its time for any kernel.
const SEARCH_EFFORT: usize = 1_500_000;

/// The cheapest layout that a local search over the stored set finds.
pub fn schedule(graph: &Graph, regions: &Regions) -> Layout {
    let count = graph.nodes.len();
    let mut neighbours: Vec<Vec<usize>> =
        graph.nodes.iter().map(|node| node.args.clone()).collect();
    let (mut storable, mut stored) = (vec![false; count], vec![false; count]);
    // A view of an input or a number is already as good as stored.
    let mut is_view = vec![true; count];
    for (id, node) in graph.nodes.iter().enumerate() {
        is_view[id] = match node.kind {
            Kind::Copy | Kind::Window { .. } => is_view[node.args[0]],
            _ => node.args.is_empty(),
        };
        storable[id] = !is_view[id] && regions.computed[id].is_some();
        for &arg in &node.args {
            neighbours[arg].push(id);
            stored[arg] |= storable[arg] && node.offset() != [0, 0];
            stored[id] |= storable[id] && node.layers == 1 && graph.nodes[arg].layers > 1;
        }
    }

    let mut best = Layout::new(graph, regions, &stored, usize::MAX).expect("no limit was set");
    let mut least = cost(&best);
    let mut tries = SEARCH_EFFORT / count;
    let (mut id, mut unchanged) = (0, 0);
    while unchanged < count && tries > 0 {
        // Store a value that is computed twice; or stop storing one, perhaps for a neighbour.
        let mut moves = Vec::new();
        if stored[id] {
            moves.push(vec![id]);
            let others = neighbours[id].iter().filter(|&&other| storable[other]);
            moves.extend(others.map(|&other| vec![id, other]));
        } else if storable[id] && best.copies[id] > 1 {
            moves.push(vec![id]);
        }
        unchanged += 1;
        for flips in moves {
            let mut trial = stored.clone();
            flips.iter().for_each(|&flip| trial[flip] ^= true);
            tries = tries.saturating_sub(1);
            if let Some(layout) = Layout::new(graph, regions, &trial, 8 * count)
                && let cost = cost(&layout)
                && cost < least
            {
                (stored, best, least, unchanged) = (trial, layout, cost, 0);
                break;
            }
        }
        id = (id + count - 1) % count;
    }
    best
}
