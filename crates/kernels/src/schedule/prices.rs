//! The cycles of many layouts of one row kernel. A search's move leaves most stages as they were, so
//! each stage is expanded and priced once.

use super::Storage;
use super::column::{Action, Buffer, Column};
use super::cycles::column_cycles;
use super::ends::{Ends, Level};
use super::expansion::Expansion;
use super::regions::Regions;
use super::stages::{Choice, levels, roots};
use crate::frame::Bounds;
use crate::graph::Graph;
use rustc_hash::{FxBuildHasher, FxHashMap};

/// Room for so many spares most stages the growing of their tables.
const USUAL_STEPS: usize = 448;

struct Priced {
    cycles: f64,
    rings_read: Vec<usize>,
}

pub struct Prices<'a> {
    graph: &'a Graph,
    regions: &'a Regions,
    most_steps: usize,
    stages: FxHashMap<Ends, Option<Priced>>,
}

impl<'a> Prices<'a> {
    pub fn new(graph: &'a Graph, regions: &'a Regions, most_steps: usize) -> Self {
        Self { graph, regions, most_steps, stages: FxHashMap::default() }
    }

    /// Those of [`Layout::new`](super::stages::Layout::new).
    pub fn cycles(&mut self, choice: &Choice) -> Option<f64> {
        let (&Self { graph, regions, most_steps, .. }, stored) = (&*self, &choice.stored);
        let (levels, mut each) = (levels(graph, choice), Vec::new());
        let mut is_read = vec![false; stored.len()];
        for (level, mut roots) in roots(graph, stored, &levels).into_iter().rev() {
            roots.retain(|&(id, buffer)| buffer != Buffer::Ring(id) || is_read[id]);
            let cells = roots.iter().map(|&(_, buffer)| buffer.cells(graph, regions));
            let Some(bounds) = cells.reduce(Bounds::hull) else { continue };
            let level = Level { graph, choice, levels: &levels, level };
            let priced = self.stages.entry(level.ends(roots)).or_insert_with_key(|ends| {
                let stage = Expansion {
                    graph,
                    regions,
                    storage: Storage::Rows,
                    bounds,
                    is_loaded: &|id, offset| level.is_loaded(ends, id, offset),
                    column: Column::with_capacity(USUAL_STEPS),
                    made: FxHashMap::with_capacity_and_hasher(USUAL_STEPS, FxBuildHasher),
                    copies: &mut vec![0; stored.len()],
                    most_steps,
                };
                price(stage, level, ends)
            });
            let Priced { cycles, rings_read } = priced.as_ref()?;
            rings_read.iter().for_each(|&id| is_read[id] = true);
            each.push(*cycles);
        }
        Some(each.into_iter().rev().sum())
    }
}

fn price(mut stage: Expansion, level: Level, ends: &Ends) -> Option<Priced> {
    for &(id, buffer) in &ends.roots {
        stage.write(id, buffer, level.ahead(ends, id))?;
    }
    let rings = stage.column.steps.iter().filter_map(|step| match step.action {
        Action::Load { buffer: Buffer::Ring(id), .. } => Some(id),
        _ => None,
    });
    Some(Priced { cycles: column_cycles(&stage.column), rings_read: rings.collect() })
}
