//! Decides how a kernel runs: what to store, what to compute again, and in which loops.
//! No choice here can change a bit of the result.

pub mod column;
pub mod passes;
pub mod regions;
pub mod stages;

use crate::graph::{Graph, Kind, Pointwise};
use column::{Action, Buffer};
use ebbtide_ir::{Binary, Unary};
use regions::Regions;
use rustc_hash::FxHashSet;
use stages::{Layout, Stage};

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

fn knob(name: &str, default: usize) -> usize {
    std::env::var(name).map_or(default, |v| v.parse().unwrap())
}
static KNOBS: std::sync::LazyLock<[usize; 5]> = std::sync::LazyLock::new(|| {
    [
        knob("K_STORE", 16),
        knob("K_LOAD", 2),
        knob("K_ROW", 4),
        knob("K_PASS", 8),
        knob("K_STAGE", 40),
    ]
});

/// The time for one vector of columns, in halves of an addition.
fn cost(layout: &Layout) -> usize {
    layout.stages.iter().map(stage_cost).sum()
}

fn stage_cost(Stage { bounds, column, passes, .. }: &Stage) -> usize {
    let [k_store, k_load, k_row, k_pass, k_stage] = *KNOBS;
    let mut total = k_stage + passes.passes.iter().map(|pass| k_pass * pass.layers).sum::<usize>();
    let (mut fetched, mut rows) = (FxHashSet::default(), FxHashSet::default());
    for (id, step) in column.steps.iter().enumerate() {
        let Some(pass) = passes.place[id] else { continue };
        let mut each = 2 * usize::from(passes.kept_until[id].is_some());
        each += match step.action {
            Action::Zero | Action::Number(_) => 0,
            Action::Mask(_) | Action::InLayers { .. } | Action::Recall(_) => 1,
            Action::Load { .. } => k_load + k_row,
            Action::Store(Buffer::Ring(_)) => k_store,
            Action::Store(_) | Action::Sum | Action::Cumsum { .. } => 2,
            Action::Pivot => 24,
            Action::Eliminate { .. } | Action::Substitute { .. } => 6,
            Action::Pointwise(op) => pointwise_cost(op),
        };
        for arg in step.args().filter(|&arg| column.height(arg) > 1) {
            if passes.place[arg] != Some(pass) && fetched.insert((arg, pass)) {
                each += match column.steps[arg].action {
                    Action::Load { buffer, offset, .. } => {
                        k_load + k_row * usize::from(rows.insert((buffer, offset[0])))
                    }
                    _ => 1,
                };
            }
        }
        total += each * step.layers;
    }
    // A margin is a good part of a small tile, where it also spills into one more vector.
    let [rows, columns] = [0, 1].map(|axis| (bounds.low[axis] + bounds.high[axis]).min(8) as usize);
    total * (34 - rows) * (36 - 2 * columns)
}

fn pointwise_cost(op: Pointwise) -> usize {
    use {Binary::*, Unary::*};
    match op {
        Pointwise::Unary(Cbrt | Exp | Expm1 | Log | Log1p | Sin | Cos | Tanh | Atan) => 80,
        Pointwise::Binary(Pow | Atan2 | Mod) => 160,
        Pointwise::Unary(Sqrt) | Pointwise::Binary(Div) => 24,
        _ => 2,
    }
}
