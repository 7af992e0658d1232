//! A kernel whose stages see nothing but rings, in a layout made for stencils.
//!
//! Rows of the inputs are copied into rings, and rows of the outputs out of them. There, lane `l`
//! of vector `i` holds column `l * vectors + i`, and a vector's layers lie together. A shift along
//! x is then an aligned load of another vector, and a stage reads each row from start to end.
//!
//! A stage is told its rings and its cells when it is called. The steps of a group therefore have
//! the same text, and are compiled once. `target/strips.rs` runs the table of tasks.

mod prefetch;
mod rings;
mod stage;
mod tasks;

use super::{Code, PARAMETERS, SHARE, WIDEST, number_texts, warm_up};
use crate::frame::Bounds;
use crate::graph::Graph;
use crate::schedule::column::Buffer;
use crate::schedule::regions::Regions;
use crate::schedule::stages::Layout;
use crate::source::{Calls, Tuning, Variants};
use rings::Rings;
use stage::Context;
use std::collections::BTreeMap;
use tasks::{Task, Tasks, Work};

/// A block is at least this many times as wide as the columns that it shares with its neighbours.
const LEAST_OVERLAPS: usize = 10;

/// The most rows of a stage, and the most masks.
pub const MOST_ARGUMENTS: usize = 1024;

/// `None` if a stage is too large.
pub fn emit(
    graph: &Graph,
    regions: &Regions,
    layout: &Layout,
    calls: &Calls,
    variants: Variants,
    tuning: &Tuning,
) -> Option<Code> {
    let tasks = Tasks::new(graph, layout);
    let reach = graph.reach(1);
    let capacity = capacity(calls.frame[1], reach[0] + reach[1], tasks.live_lines(graph), tuning);
    let is_one_width = calls.numbers[1].is_some();
    let abreast = if is_one_width && (capacity / WIDEST).is_multiple_of(3) { 3 } else { 2 };
    let least_vectors = abreast.max(tasks.widest_shift + 1);
    let capacity = capacity.max(least_vectors * WIDEST);
    let walks = tasks.walks();
    let rings = Rings::new(graph, &tasks, capacity, walks, calls.frame[0]);

    let copied = |task: &Task| match task.work {
        Work::Load(buffer) | Work::Store(buffer) => graph.nodes[buffer.node(graph)].layers,
        Work::Stage(_) => 0,
    };
    let spacing = prefetch::spacing(layout, tasks.list.iter().map(copied).sum());
    let numbers = number_texts(&calls.numbers);
    let context = Context { graph, regions, rings: &rings, numbers, spacing, abreast };
    let (mut table, mut shared) = (String::new(), BTreeMap::new());
    let (mut columns, mut slots) = (0, 0);
    for task in &tasks.list {
        let port = |buffer: Buffer, array: usize| {
            let cells = margins(graph.nodes[buffer.node(graph)].bounds);
            format!("Port {{ array: {array}, cells: {cells}, ring: {} }}", rings.text(buffer))
        };
        let work = match task.work {
            Work::Load(buffer) => format!("Load({})", port(buffer, buffer.array(graph))),
            Work::Store(buffer) => format!("Store({})", port(buffer, buffer.array(graph))),
            Work::Stage(index) => {
                let code = stage::emit(&context, &layout.stages[index]);
                if code.rows.len().max(code.masks.len()) > MOST_ARGUMENTS {
                    return None;
                }
                (columns, slots) = (columns.max(code.column_elements), slots.max(code.slots));
                let name = format!("stage_{:.16}", blake3::hash(code.text.as_bytes()).to_hex());
                let [quick, guarded] = variants.names(code.is_guarded);
                let rows = code.rows.iter().map(|&buffer| match tasks.has_ring(buffer) {
                    true => format!("Place::Ring({})", rings.text(buffer)),
                    false => format!("Place::Array({})", buffer.array(graph)),
                });
                let work = format!(
                    "Stage(Stage {{ run: [{name}::{quick}::run, {name}::{guarded}::run], \
                     rows: &[{}], masks: &[{}], slots: {} }})",
                    list(rows),
                    list(code.masks.iter().copied().map(margins)),
                    code.slots,
                );
                shared.insert(name, code.text);
                work
            }
        };
        line!(
            table,
            "Task {{ lead: {}, rows: {:?}, wanted: {:?}, writes: &[{}], work: Work::{work} }},",
            task.lead,
            task.rows,
            task.wanted,
            list(task.writes.iter().map(|&buffer| rings.text(buffer)))
        );
    }
    // Filling the last slot may write up to a vector beyond it.
    let queue = (slots * capacity / WIDEST + WIDEST).next_multiple_of(WIDEST);
    let warm_up = warm_up(graph, tasks.list.iter().map(|task| task.lead));
    let most_shares = calls.most_bands(warm_up, tuning);
    let text = format!(
        "use super::*;\nuse crate::strips::*;\n\
         const PIPELINE: &Pipeline = &Pipeline {{ capacity: {capacity}, reach: {reach:?}, \
         least_vectors: {least_vectors}, walks: {walks:?}, warm_up: {warm_up}, \
         queue: {columns}, rings: {}, \
         tasks: &[\n{table}] }};\n\
         pub unsafe fn walk<const GUARDED: bool>({PARAMETERS}, {SHARE}) -> Verdict {{\n\
         PIPELINE.run(GUARDED, arrays, scratch, numbers, [nth, shares])\n}}\n",
        columns + queue,
    );
    Some(Code { text, shared, elements: columns + queue + rings.elements, lines: 0, most_shares })
}

/// The columns of a block. A wide frame goes in several, so that the rings stay in the cache.
fn capacity(width: usize, overlap: usize, lines: usize, tuning: &Tuning) -> usize {
    let cached = tuning.ring_bytes / (lines.max(1) * size_of::<f64>());
    let most = cached.max(LEAST_OVERLAPS * overlap).max(WIDEST).min(tuning.widest_block);
    let inner = width.saturating_sub(overlap).max(1);
    let blocks = inner.div_ceil(most.saturating_sub(overlap).max(1));
    (inner.div_ceil(blocks) + overlap).next_multiple_of(WIDEST)
}

fn margins(Bounds { low, high }: Bounds) -> String {
    format!("Cells {{ low: {low:?}, high: {high:?} }}")
}

fn list(items: impl Iterator<Item = String>) -> String {
    Vec::from_iter(items).join(", ")
}
