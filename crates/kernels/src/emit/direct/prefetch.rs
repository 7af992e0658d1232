//! Asks for the rows of arrays before a kernel needs them.
//!
//! A row is a short run of cells in every layer, which makes more streams than the processor
//! follows by itself. The requests go out in address order rather than in the order of use, since
//! the processor then extends them, and are spread over the passes so that memory is never idle.

use super::memory::{array, span};
use crate::graph::Graph;
use crate::schedule::column::{Action, Buffer};
use crate::schedule::stages::{Layout, Stage};
use std::collections::BTreeMap;

/// How many elements ahead a kernel with no layers asks, if its arrays are large enough to be cold.
const FLAT_LEAD: usize = 256;
const LARGE_PLANE: usize = 4096;

/// The statements that prefetch, by their place in a kernel.
pub struct Prefetches {
    pub before_walk: String,
    pub before_stages: String,
    pub stages: Vec<InStage>,
}

pub struct InStage {
    pub before_row: String,
    pub each_vector: String,
    pub in_pass: Vec<String>,
}

/// A pass's part of the prefetching.
struct Share {
    stage: usize,
    pass: usize,
    layers: usize,
    time: usize,
    arrays: usize,
}

impl Prefetches {
    pub fn plan(graph: &Graph, layout: &Layout) -> Self {
        let stages = layout.stages.iter().map(|stage| InStage {
            before_row: String::new(),
            each_vector: String::new(),
            in_pass: vec![String::new(); stage.passes.passes.len()],
        });
        let mut this = Self {
            before_walk: String::new(),
            before_stages: String::new(),
            stages: stages.collect(),
        };
        let mut shares: Vec<Share> = layout.stages.iter().enumerate().flat_map(shares).collect();
        let starts = layout.stages.iter().map(|stage| stage.bounds.low[0] - stage.lead);
        let first_walk = starts.min().unwrap_or(0);

        for (buffer, front) in fronts(graph, layout) {
            let node = &graph.nodes[buffer.node(graph)];
            let (bounds, layers) = (node.bounds, node.layers);
            let is_streamed = !bounds.is_broadcast(0) && !bounds.is_broadcast(1);
            if layers == 1 && is_streamed {
                let (array, columns) = (array(graph, buffer), span(bounds, 1));
                let row = front - bounds.low[0];
                if shares.is_empty() {
                    // With no layers, a row may be the whole of a long array.
                    let cell = format!("(walk + {row}) * {columns} + i + {FLAT_LEAD}");
                    let text = &mut this.stages[0].each_vector;
                    line!(text, "if ny * nx >= {LARGE_PLANE} {{ prefetch(at({array}, {cell})); }}");
                } else {
                    line!(
                        this.before_stages,
                        "prefetch_row({array}, walk + {row} + 1, {columns});"
                    );
                }
            }
            let able = shares.iter_mut().filter(|share| is_streamed && share.layers == layers);
            let Some(share) = able.max_by_key(|share| 2 * share.time / (2 * share.arrays + 1))
            else {
                continue;
            };
            share.arrays += 1;
            let (name, rows, columns) = (array(graph, buffer), span(bounds, 0), span(bounds, 1));
            let next = front + 1 - bounds.low[0];
            line!(
                this.before_walk,
                "prefetch_rows({name}, [{layers}, {rows}, {columns}], {});",
                first_walk + next
            );

            // A pass's arrays of one shape share a position.
            let margins = [0, 1].map(|axis| bounds.low[axis] + bounds.high[axis]);
            let ahead = format!("ahead{}_{}_{}", share.pass, margins[0], margins[1]);
            let width = span(layout.stages[share.stage].bounds, 1);
            let advance = format!("{ahead}.advance({width}, {rows} * {columns});");
            let InStage { before_row, in_pass, .. } = &mut this.stages[share.stage];
            if !in_pass[share.pass].contains(&advance) {
                line!(before_row, "let mut {ahead} = Ahead::START;");
                line!(in_pass[share.pass], "{advance}");
            }
            line!(
                in_pass[share.pass],
                "prefetch(at({name}, (walk + {next}) * {columns} + {ahead}.offset));"
            );
        }
        this
    }
}

fn shares((index, stage): (usize, &Stage)) -> impl Iterator<Item = Share> {
    stage.passes.passes.iter().enumerate().filter_map(move |(pass, shape)| {
        let steps = stage.column.steps.iter().zip(&stage.passes.place);
        let steps = steps.filter(|(step, place)| step.layers > 1 && **place == Some(pass));
        let time = steps.map(|(step, _)| if step.action == Action::Pivot { 20 } else { 1 }).sum();
        (time > 0).then_some(Share { stage: index, pass, layers: shape.layers, time, arrays: 0 })
    })
}

/// For each input and output, the furthest row ahead of the walk that a stage touches.
fn fronts(graph: &Graph, layout: &Layout) -> BTreeMap<Buffer, i32> {
    let mut fronts = BTreeMap::new();
    for stage in &layout.stages {
        for step in &stage.column.steps {
            let (buffer, row) = match step.action {
                Action::Load { buffer: buffer @ Buffer::Input(id), offset, .. }
                    if step.layers > 1 || graph.nodes[id].layers == 1 =>
                {
                    (buffer, offset[0])
                }
                Action::Store(buffer @ Buffer::Output(_)) => (buffer, 0),
                _ => continue,
            };
            let front = fronts.entry(buffer).or_insert(i32::MIN);
            *front = (stage.lead + row).max(*front);
        }
    }
    fronts
}
