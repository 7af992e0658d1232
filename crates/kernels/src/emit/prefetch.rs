//! Asks for the rows of layered arrays before a kernel needs them.
//!
//! A row is a short run of cells in every layer, which makes more streams than the processor
//! follows by itself. The requests go out in address order rather than in the order of use, since
//! the processor then extends them, and are spread over the passes so that memory is never idle.

use super::{name, span};
use crate::graph::Graph;
use crate::schedule::column::{Action, Buffer, Layer};
use crate::schedule::stages::Layout;
use std::collections::BTreeMap;

/// The statements that prefetch, for each place in a kernel that has some.
#[derive(Default)]
pub struct Prefetches {
    pub before_walk: String,
    /// By stage.
    pub before_row: BTreeMap<usize, String>,
    /// By stage and pass.
    pub in_pass: BTreeMap<(usize, usize), String>,
}

impl Prefetches {
    pub fn plan(graph: &Graph, layout: &Layout) -> Self {
        // For each array, the furthest row ahead of the walk that a stage touches.
        let mut fronts: BTreeMap<Buffer, i32> = BTreeMap::new();
        // For each pass, its steps and the streams that it has been given.
        let mut shares: BTreeMap<(usize, usize), [usize; 2]> = BTreeMap::new();
        for (index, stage) in layout.stages.iter().enumerate() {
            for (step, place) in stage.column.steps.iter().zip(&stage.passes.place) {
                if let (Some(pass), 2..) = (place, step.layers) {
                    shares.entry((index, *pass)).or_default()[0] +=
                        if step.action == Action::Pivot { 20 } else { 1 };
                }
                let (buffer, row) = match step.action {
                    Action::Load {
                        buffer: buffer @ Buffer::Input(_),
                        offset,
                        layer: Layer::Down(_),
                    } => (buffer, offset[0]),
                    Action::Store(buffer @ Buffer::Output(_)) if step.layers > 1 => (buffer, 0),
                    _ => continue,
                };
                let front = fronts.entry(buffer).or_insert(i32::MIN);
                *front = (stage.lead + row).max(*front);
            }
        }

        let first_walk =
            layout.stages.iter().map(|stage| stage.bounds.low[0] - stage.lead).min().unwrap_or(0);
        let mut this = Self::default();
        for (buffer, front) in fronts {
            let node = &graph.nodes[buffer.node(graph)];
            let same_layers = |(stage, pass): (usize, usize)| {
                layout.stages[stage].passes.passes[pass].layers == node.layers
            };
            let candidates = shares.iter_mut().filter(|(place, _)| same_layers(**place));
            let Some((&place, share)) =
                candidates.max_by_key(|(_, [steps, streams])| 2 * steps / (2 * streams + 1))
            else {
                continue;
            };
            if node.bounds.is_broadcast(0) || node.bounds.is_broadcast(1) {
                continue;
            }
            share[1] += 1;
            let (name, [rows, columns]) =
                (name(buffer), [0, 1].map(|axis| span(node.bounds, axis)));
            let d: i32 = std::env::var("K_AHEAD").map_or(1, |v| v.parse().unwrap());
            let (next, layers) = (front + d - node.bounds.low[0], node.layers);
            if std::env::var("K_NOPRO").is_err() {
                this.before_walk += &format!(
                    "prefetch_rows({name}, [{layers}, {rows}, {columns}], {});\n",
                    first_walk + next
                );
            }
            let (stage, cursor) = (&layout.stages[place.0], format!("ahead{}", place.1));
            let (before, inside) = (
                this.before_row.entry(place.0).or_default(),
                this.in_pass.entry(place).or_default(),
            );
            // Arrays of one shape share a position.
            let cursor = format!(
                "{cursor}_{}_{}",
                node.bounds.low[0] + node.bounds.high[0],
                node.bounds.low[1] + node.bounds.high[1]
            );
            let advance =
                format!("{cursor}.advance({}, {rows} * {columns});\n", span(stage.bounds, 1));
            if !inside.contains(&advance) {
                *before += &format!("let mut {cursor} = Ahead::START;\n");
                *inside += &advance;
            }
            *inside +=
                &format!("prefetch(at({name}, (walk + {next}) * {columns} + {cursor}.offset));\n");
        }
        this
    }
}
