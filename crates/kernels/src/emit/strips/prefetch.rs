//! Plans the prefetching of the arrays' rows.
//!
//! The stages ask for lines at an even pace, from a queue that is filled at each turn of the walk.
//! A *slot* of the queue holds the lines of one layer of one row. Each row is asked for as late as
//! the pace allows, since a long kernel's turn would push it out of the cache again.

use crate::schedule::stages::{Layout, Stage};
use std::ops::Range;

/// The slots between a row's last and its use, in which memory answers.
const LEAD: isize = 8;

/// Some layers of the row that a task copies, this many turns after they are queued.
pub struct Fetch {
    pub task: usize,
    pub layers: Range<isize>,
    pub turns: isize,
    pub slot: isize,
}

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

/// `copies` has each copying task, the slots before it, and its layers. A turn has `slots`.
/// What they have no room for is not prefetched.
pub fn plan(copies: &[(usize, usize, usize)], slots: usize) -> Vec<Fetch> {
    let slots = slots as isize;
    let starts = |mut end: isize| {
        let start = |&(_, due, layers): &(usize, usize, usize)| {
            end = end.min(due as isize - LEAD) - layers as isize;
            end
        };
        Vec::from_iter(copies.iter().rev().map(start))
    };
    // The end of a turn must leave room for the start of the next.
    let limit = starts(slots).last().map_or(slots, |first| slots.min(first + slots));
    let mut fetches = Vec::new();
    for (&(task, _, layers), start) in copies.iter().rev().zip(starts(limit)) {
        for turns in 0..3 {
            let first = (limit - slots).max(start).max(-turns * slots);
            let end = (start + layers as isize).min((1 - turns) * slots);
            if first < end {
                let (layers, slot) = (first - start..end - start, first + turns * slots);
                fetches.push(Fetch { task, layers, turns, slot });
            }
        }
    }
    // In this order, what one writes past its last slot is written over.
    fetches.sort_by_key(|fetch| fetch.slot);
    fetches
}
