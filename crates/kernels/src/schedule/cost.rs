//! What a layout costs: arithmetic, and traffic beyond the registers.

use super::Storage;
use super::column::{Action, Buffer};
use super::stages::{Layout, Stage};
use crate::frame::Bounds;
use ebbtide_ir::cost::DIVISION;
use rustc_hash::FxHashSet;

/// Prices, in halves of an addition. Times change little when any one is halved or doubled.
const RING_STORE: usize = 12;
/// Each row of a ring crowds the second-level cache.
const RING_ROW: usize = 4;
const LOAD: usize = 3;
/// Keeping a value for a later pass.
const KEPT: usize = 6;
/// The first load from a row, which comes from beyond the nearest cache.
const NEW_ROW: usize = 8;
/// A slow operation that a pass must wait for. In a stage without layers, many would overlap.
const AWAITED: usize = 16;
const PASS: usize = 8;
const STAGE: usize = 40;

/// A measure of the time for a tile.
pub fn cost(layout: &Layout, storage: Storage) -> usize {
    let lines = layout.rings.values().map(|ring| ring.rows * ring.layers).sum::<usize>();
    layout.stages.iter().map(|stage| stage_cost(stage, storage)).sum::<usize>()
        + lines * RING_ROW * area(&Bounds::centred([1; 2], [1; 2]), storage)
}

fn stage_cost(Stage { bounds, roots, column, passes, .. }: &Stage, storage: Storage) -> usize {
    let mut total = STAGE + passes.passes.iter().map(|pass| PASS * pass.layers).sum::<usize>();
    let (mut fetched, mut rows) = (FxHashSet::default(), FxHashSet::default());
    for (id, step) in column.steps.iter().enumerate() {
        let Some(pass) = passes.place[id] else { continue };
        let mut each = KEPT * usize::from(passes.kept_until[id].is_some());
        each += match step.action {
            Action::Zero | Action::Number(_) => 0,
            Action::Mask(_) => 2,
            Action::InLayers { .. } | Action::Recall(_) | Action::Pick(_) => 1,
            Action::Load { .. } => LOAD + NEW_ROW,
            Action::Store(Buffer::Ring(_)) => RING_STORE,
            Action::Store(_) | Action::Sum | Action::Cumsum { .. } => 2,
            Action::Pivot => 2 * DIVISION,
            Action::Eliminate { .. } | Action::Substitute { .. } => 6,
            Action::Pointwise(op) => match 2 * op.traits().cost {
                slow @ 3.. if step.layers == 1 && !passes.passes.is_empty() => slow * AWAITED,
                cost => cost,
            },
        };
        for arg in step.args().filter(|&arg| column.height(arg) > 1) {
            if passes.place[arg] != Some(pass) && fetched.insert((arg, pass)) {
                each += match column.steps[arg].action {
                    Action::Load { buffer, offset, .. } => {
                        LOAD + NEW_ROW * usize::from(rows.insert((buffer, offset[0])))
                    }
                    _ => LOAD,
                };
            }
        }
        total += each * step.layers;
    }
    // The mean rewards the search for each wide root that it moves out, and not only the last.
    let mean = roots.iter().map(|cells| area(cells, storage)).sum::<usize>() / roots.len();
    total * (area(bounds, storage) + mean) / 2
}

/// The work for these cells of a small tile, where a margin also spills into one more vector.
fn area(cells: &Bounds, storage: Storage) -> usize {
    let margins = |axis: usize| (cells.low[axis] + cells.high[axis]) as usize;
    match storage {
        Storage::Direct => (34 - margins(0).min(8)) * (36 - 2 * margins(1).min(8)),
        Storage::Rows => (40 - margins(0).min(16)) * 32,
    }
}
