//! Lays a graph out as stages that walk down the rows together.
//!
//! A value that is read at a horizontal offset is either computed again at that offset, or
//! *stored*: an earlier stage, running a row or so ahead, leaves it in a ring of a few rows.

use super::Storage;
use super::column::{Action, Buffer, Column};
use super::ends::{Ends, Level};
use super::expansion::Expansion;
use super::passes::Passes;
use super::regions::Regions;
use super::skew::Skew;
use crate::frame::Bounds;
use crate::graph::Graph;
use std::collections::BTreeMap;

pub struct Stage {
    /// The cells that it covers.
    pub bounds: Bounds,
    /// The cells of each value that it writes.
    pub roots: Vec<Bounds>,
    /// How many rows ahead of the walk it runs.
    pub lead: i32,
    /// How many rows beyond its own it writes each buffer. That is none without a [`Skew`].
    pub ahead: BTreeMap<Buffer, i32>,
    pub column: Column,
    pub passes: Passes,
}

#[derive(Clone, Copy)]
pub struct Ring {
    pub stage: usize,
    pub rows: usize,
    pub layers: usize,
}

pub struct Layout {
    pub stages: Vec<Stage>,
    /// By node of the graph.
    pub rings: BTreeMap<usize, Ring>,
    /// How many times each node is computed for a cell.
    pub copies: Vec<u32>,
}

/// What a search decides, for each node.
#[derive(Clone)]
pub struct Choice {
    pub stored: Vec<bool>,
    /// Whether it waits for the stage after the first that could store it.
    pub is_late: Vec<bool>,
    pub skew: Option<Skew>,
}

impl Choice {
    pub fn none(nodes: usize) -> Self {
        Self { stored: vec![false; nodes], is_late: vec![false; nodes], skew: None }
    }

    pub fn lag(&self, id: usize) -> i32 {
        self.skew.as_ref().map_or(0, |skew| skew.lag(id))
    }

    /// See [`Skew::waits`].
    pub fn waits(&self, graph: &Graph, id: usize, arg: usize) -> bool {
        self.skew.as_ref().is_some_and(|skew| skew.waits(graph, id, arg))
    }
}

impl Layout {
    /// `None` if the layout would repeat so much work that it is not worth finishing.
    pub fn new(
        graph: &Graph,
        regions: &Regions,
        storage: Storage,
        choice: &Choice,
        most_steps: usize,
    ) -> Option<Self> {
        let (levels, stored) = (levels(graph, choice), &choice.stored);
        // Last stage first, since readers decide which rings exist and how far ahead they run.
        let mut layout =
            Self { stages: Vec::new(), rings: BTreeMap::new(), copies: vec![0; stored.len()] };
        let mut rows_read: BTreeMap<usize, [i32; 2]> = BTreeMap::new();
        for (level, mut roots) in roots(graph, stored, &levels).into_iter().rev() {
            roots.retain(|(id, buffer)| {
                !matches!(buffer, Buffer::Ring(_)) || rows_read.contains_key(id)
            });
            let level = Level { graph, choice, levels: &levels, level };
            let ends =
                if choice.skew.is_some() { level.ends(roots) } else { Ends::of_one_row(roots) };
            let roots = &ends.roots;
            let cells = |&(_, buffer): &(usize, Buffer)| buffer.cells(graph, regions);
            let Some(bounds) = roots.iter().map(cells).reduce(Bounds::hull) else { continue };
            let lead =
                roots.iter().filter_map(|(id, _)| Some(rows_read.get(id)?[1])).max().unwrap_or(0);

            let mut stage = Expansion {
                graph,
                regions,
                storage,
                bounds,
                is_loaded: &|id, offset| level.is_loaded(&ends, id, offset),
                column: Column::default(),
                made: Default::default(),
                copies: &mut layout.copies,
                most_steps,
            };
            for &(id, buffer) in roots {
                if stage.write(id, buffer, level.ahead(&ends, id))? && buffer == Buffer::Ring(id) {
                    let rows = rows_read.get(&id).map_or(1, |read| lead - read[0] + 1) as usize;
                    layout.rings.insert(
                        id,
                        Ring { stage: layout.stages.len(), rows, layers: graph.nodes[id].layers },
                    );
                }
            }
            let column = stage.column;
            for step in &column.steps {
                if let Action::Load { buffer: Buffer::Ring(id), offset, .. } = step.action {
                    let row = lead + offset[0];
                    let [first, last] = rows_read.entry(id).or_insert([row, row]);
                    (*first, *last) = (row.min(*first), row.max(*last));
                }
            }
            layout.stages.push(Stage {
                bounds,
                roots: roots.iter().map(cells).collect(),
                lead,
                ahead: roots.iter().map(|&(id, to)| (to, level.ahead(&ends, id))).collect(),
                passes: Passes::of(&column, storage),
                column,
            });
        }
        layout.stages.reverse();
        layout
            .rings
            .values_mut()
            .for_each(|ring| ring.stage = layout.stages.len() - 1 - ring.stage);
        Some(layout)
    }
}

/// By stage, the nodes that it may have to write, and where to.
pub fn roots(
    graph: &Graph,
    stored: &[bool],
    levels: &[usize],
) -> BTreeMap<usize, Vec<(usize, Buffer)>> {
    let mut roots = BTreeMap::<_, Vec<_>>::new();
    let rings = (0..stored.len()).filter(|&id| stored[id]).map(|id| (id, Buffer::Ring(id)));
    let outputs = graph.outputs.iter().enumerate().map(|(at, &id)| (id, Buffer::Output(at)));
    let checks = graph.checks.iter().enumerate().map(|(at, &(id, _))| (id, Buffer::Check(at)));
    for (id, buffer) in rings.chain(outputs).chain(checks) {
        roots.entry(levels[id]).or_default().push((id, buffer));
    }
    roots
}

/// The first stage that can compute each node. A stored value can be read at an offset only once
/// its own stage has finished the row. Work that needs no pass over the layers gets stages of its
/// own, the even ones. It often covers more cells or reads further ahead, and would drag the costly
/// work along.
pub fn levels(graph: &Graph, choice: &Choice) -> Vec<usize> {
    let (count, Choice { stored, is_late, skew }) = (graph.nodes.len(), choice);
    let (mut in_place, mut at_offset) = (vec![0usize; count], vec![0; count]);
    let (mut needs_pass, mut levels) = (vec![false; count], vec![0; count]);
    for (id, node) in graph.nodes.iter().enumerate() {
        // In a skewed stage another row is one of its own, and the rows of earlier turns are whole.
        let latest = |levels: &[usize]| {
            let of = |&arg: &usize| {
                if choice.waits(graph, id, arg) { in_place[arg] } else { levels[arg] }
            };
            node.args.iter().map(of).max().unwrap_or(0)
        };
        let [down, across] = node.offset();
        let is_in_place = across == 0 && (down == 0 || skew.is_some());
        let earliest = latest(if is_in_place { &in_place } else { &at_offset });
        let brings_pass = |&arg: &usize| needs_pass[arg] && !stored[arg];
        needs_pass[id] = node.is_column_wide() || node.args.iter().any(brings_pass);
        let is_layered = node.layers > 1 || needs_pass[id];
        levels[id] = earliest
            + usize::from((earliest % 2 == 1) != is_layered)
            + 2 * usize::from(is_late[id]);
        (in_place[id], at_offset[id]) = match stored[id] {
            true => (levels[id], levels[id] + 1),
            false => (earliest, latest(&at_offset)),
        };
    }
    levels
}
