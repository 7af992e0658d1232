//! Spreads the prefetching of the arrays' rows over the stages.
//!
//! A stage asks for lines at an even pace, from a queue that is filled before each call with the
//! rows that are copied next. A *slot* of the queue holds the lines of one layer of one row.

use crate::schedule::stages::{Layout, Stage};

/// The most steps between two prefetches with which the stages get through `slots` in a turn.
/// It is a power of two, so that kernels tend to agree on it and can share their stages.
pub fn spacing(layout: &Layout, slots: usize) -> usize {
    let asked = |spacing: usize| {
        let loops = layout.stages.iter().flat_map(|stage| in_passes(stage, spacing));
        loops.map(|(count, layers)| count * layers).sum::<usize>()
    };
    [128, 64, 32, 16].into_iter().find(|&spacing| asked(spacing) >= slots).unwrap_or(8)
}

/// How many lines each pass asks for in each layer, and its layers. With no passes, the stage does.
pub fn in_passes(stage: &Stage, spacing: usize) -> Vec<(usize, usize)> {
    let placed = || stage.column.steps.iter().zip(&stage.passes.place);
    let count = |steps: usize| (steps + spacing / 2) / spacing;
    if stage.passes.passes.is_empty() {
        return vec![(count(placed().count()), 1)];
    }
    let each = stage.passes.passes.iter().enumerate().map(|(pass, shape)| {
        let steps = placed().filter(|(step, place)| step.layers > 1 && **place == Some(pass));
        (count(steps.count()), shape.layers)
    });
    each.collect()
}
