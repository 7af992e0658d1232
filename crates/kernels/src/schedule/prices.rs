//! The cycles of many layouts of one row kernel. A search's move leaves most stages as they were, so
//! each stage is expanded and priced once.

use super::Storage;
use super::column::{Action, Buffer, Column};
use super::cycles::column_cycles;
use super::expansion::Expansion;
use super::regions::Regions;
use super::stages::{Choice, levels, roots};
use crate::frame::Bounds;
use crate::graph::Graph;
use rustc_hash::FxHashMap;

/// All that decides a stage's column: what it writes, and the stored nodes at which its work begins.
type Ends = (Vec<(usize, Buffer)>, Vec<usize>);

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
        let (mut is_read, mut last_met) = (vec![false; stored.len()], vec![None; stored.len()]);
        for (level, mut roots) in roots(graph, stored, &levels).into_iter().rev() {
            roots.retain(|&(id, buffer)| buffer != Buffer::Ring(id) || is_read[id]);
            roots.sort();
            let cells = roots.iter().map(|&(_, buffer)| buffer.cells(graph, regions));
            let Some(bounds) = cells.reduce(Bounds::hull) else { continue };
            let is_loaded = &|id: usize| stored[id] && levels[id] < level;
            let (mut open, mut loaded) =
                (Vec::from_iter(roots.iter().map(|root| root.0)), Vec::new());
            while let Some(id) = open.pop() {
                match is_loaded(id) {
                    _ if last_met[id].replace(level) == Some(level) => {}
                    true => loaded.push(id),
                    false => open.extend(&graph.nodes[id].args),
                }
            }
            let priced = self.stages.entry((roots, loaded)).or_insert_with_key(|(roots, _)| {
                let stage = Expansion {
                    graph,
                    regions,
                    storage: Storage::Rows,
                    bounds,
                    is_loaded,
                    column: Column::default(),
                    made: Default::default(),
                    copies: &mut vec![0; stored.len()],
                    most_steps,
                };
                price(stage, roots)
            });
            let Priced { cycles, rings_read } = priced.as_ref()?;
            rings_read.iter().for_each(|&id| is_read[id] = true);
            each.push(*cycles);
        }
        Some(each.into_iter().rev().sum())
    }
}

fn price(mut stage: Expansion, roots: &[(usize, Buffer)]) -> Option<Priced> {
    for &(id, buffer) in roots {
        stage.write(id, buffer)?;
    }
    let rings = stage.column.steps.iter().filter_map(|step| match step.action {
        Action::Load { buffer: Buffer::Ring(id), .. } => Some(id),
        _ => None,
    });
    Some(Priced { cycles: column_cycles(&stage.column), rings_read: rings.collect() })
}
