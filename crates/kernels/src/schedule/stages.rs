//! Lays a graph out as stages that walk down the rows together.
//!
//! A value that is read at a horizontal offset is either computed again at that offset, or
//! *stored*: an earlier stage, running a row or so ahead, leaves it in a ring of a few rows.

use super::column::{Action, Buffer, Column, Layer};
use super::passes::Passes;
use super::regions::Regions;
use crate::frame::{Bounds, Offset, add, opposite};
use crate::graph::{Graph, Kind};
use ebbtide_ir::Binary;
use std::collections::BTreeMap;

pub struct Stage {
    /// The cells that it covers.
    pub bounds: Bounds,
    /// The cells of each value that it writes.
    pub roots: Vec<Bounds>,
    /// How many rows ahead of the walk it runs.
    pub lead: i32,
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

impl Layout {
    /// `None` if the layout would repeat so much work that it is not worth finishing.
    pub fn new(
        graph: &Graph,
        regions: &Regions,
        stored: &[bool],
        most_steps: usize,
    ) -> Option<Self> {
        let levels = levels(graph, stored);
        let mut roots: BTreeMap<usize, Vec<(usize, Buffer)>> = BTreeMap::new();
        let rings = (0..stored.len()).filter(|&id| stored[id]).map(|id| (id, Buffer::Ring(id)));
        let outputs = graph.outputs.iter().enumerate().map(|(at, &id)| (id, Buffer::Output(at)));
        let checks = graph.checks.iter().enumerate().map(|(at, &(id, _))| (id, Buffer::Check(at)));
        for (id, buffer) in rings.chain(outputs).chain(checks) {
            roots.entry(levels[id]).or_default().push((id, buffer));
        }

        // Last stage first, since readers decide which rings exist and how far ahead they run.
        let mut layout =
            Self { stages: Vec::new(), rings: BTreeMap::new(), copies: vec![0; stored.len()] };
        let mut rows_read: BTreeMap<usize, [i32; 2]> = BTreeMap::new();
        for (level, mut roots) in roots.into_iter().rev() {
            roots.retain(|(id, buffer)| {
                !matches!(buffer, Buffer::Ring(_)) || rows_read.contains_key(id)
            });
            roots.sort();
            let cells =
                |&(id, _): &(usize, Buffer)| regions.computed[id].unwrap_or(graph.nodes[id].bounds);
            let Some(bounds) = roots.iter().map(cells).reduce(Bounds::hull) else { continue };
            let lead =
                roots.iter().filter_map(|(id, _)| Some(rows_read.get(id)?[1])).max().unwrap_or(0);

            let mut stage = Expansion {
                graph,
                regions,
                is_loaded: &|id| stored[id] && levels[id] < level,
                column: Column::default(),
                made: vec![Vec::new(); stored.len()],
                copies: &mut layout.copies,
                most_steps,
            };
            for &(id, buffer) in &roots {
                let value = stage.value(id, [0, 0])?;
                stage.column.push(Action::Store(buffer), &[value], graph.nodes[id].layers);
                if let Buffer::Ring(_) = buffer {
                    let rows = (lead - rows_read[&id][0] + 1) as usize;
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
                passes: Passes::of(&column),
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

/// The first stage that can compute each node. A stored value can be read at an offset only once
/// its own stage has finished the row. Work without layers gets stages of its own, the even ones,
/// since it often covers more cells and would drag the costly work over those too.
fn levels(graph: &Graph, stored: &[bool]) -> Vec<usize> {
    let count = graph.nodes.len();
    let (mut in_place, mut at_offset) = (vec![0; count], vec![0; count]);
    let (mut is_layered, mut levels) = (vec![false; count], vec![0; count]);
    for (id, node) in graph.nodes.iter().enumerate() {
        let latest = |levels: &[usize]| node.args.iter().map(|&arg| levels[arg]).max().unwrap_or(0);
        let earliest = latest(if node.offset() == [0, 0] { &in_place } else { &at_offset });
        let brings_layers =
            |&arg: &usize| is_layered[arg] && !(stored[arg] && graph.nodes[arg].layers == 1);
        is_layered[id] = node.layers > 1 || node.args.iter().any(brings_layers);
        levels[id] = earliest + usize::from((earliest % 2 == 1) != is_layered[id]);
        (in_place[id], at_offset[id]) = match stored[id] {
            true => (levels[id], levels[id] + 1),
            false => (earliest, latest(&at_offset)),
        };
    }
    levels
}

/// Turns nodes of the graph, at offsets, into the steps of one stage's column.
struct Expansion<'a> {
    graph: &'a Graph,
    regions: &'a Regions,
    is_loaded: &'a dyn Fn(usize) -> bool,
    column: Column,
    made: Vec<Vec<(Offset, usize)>>,
    copies: &'a mut [u32],
    most_steps: usize,
}

impl Expansion<'_> {
    /// The node's value at an offset. It is right within its computed region, and arbitrary outside.
    fn value(&mut self, id: usize, offset: Offset) -> Option<usize> {
        if let Some(&(_, step)) = self.made[id].iter().find(|(at, _)| *at == offset) {
            return Some(step);
        }
        let node = &self.graph.nodes[id];
        let step = match self.regions.computed[id] {
            None => self.column.zero(),
            Some(_) if node.kind == Kind::Input => self.load(Buffer::Input(id), id, offset),
            Some(_) if (self.is_loaded)(id) => self.load(Buffer::Ring(id), id, offset),
            Some(cells) => self.compute(id, cells, offset)?,
        };
        self.made[id].push((offset, step));
        (self.column.steps.len() <= self.most_steps).then_some(step)
    }

    fn load(&mut self, buffer: Buffer, id: usize, offset: Offset) -> usize {
        let node = &self.graph.nodes[id];
        let offset =
            [0, 1].map(|axis| if node.bounds.is_broadcast(axis) { 0 } else { offset[axis] });
        let layer = if node.layers == 1 { Layer::At(0) } else { Layer::Down(0) };
        self.column.push(Action::Load { buffer, offset, layer }, &[], node.layers)
    }

    fn compute(&mut self, id: usize, cells: Bounds, offset: Offset) -> Option<usize> {
        let node = &self.graph.nodes[id];
        let (read, offset) = (cells.moved(node.offset()), add(offset, node.offset()));
        let mut args = [0; 4];
        for (step, &arg) in args.iter_mut().zip(&node.args) {
            *step = self.value(arg, offset)?;
            if let Some(support) =
                self.regions.support[arg].filter(|support| !support.contains(read))
            {
                *step = self
                    .column
                    .elementwise(Action::Mask(support.moved(opposite(offset))), &[*step]);
            }
        }
        self.copies[id] += 1;
        let (column, layers) = (&mut self.column, node.layers);
        Some(match node.kind {
            Kind::Input | Kind::Zero => unreachable!("nothing to compute"),
            Kind::Number { index, .. } => column.push(Action::Number(index), &[], 1),
            Kind::Copy => args[0],
            Kind::Pointwise(op) => {
                column.elementwise(Action::Pointwise(op), &args[..node.args.len()])
            }
            Kind::Window { down, .. } => {
                column.window(args[0], down, self.graph.nodes[node.args[0]].layers, layers)
            }
            Kind::SetLayer { layer, add } => {
                let part = if add { column.binary(Binary::Add, args[0], args[1]) } else { args[1] };
                column.in_layers([layer as i32, layer as i32 + 1], part, args[0], layers)
            }
            Kind::Sum => {
                column.push(Action::Sum, &args[..1], self.graph.nodes[node.args[0]].layers)
            }
            Kind::Cumsum { reverse } => column.push(Action::Cumsum { reverse }, &args[..1], layers),
            Kind::Tridiagonal { scaled } => column.tridiagonal(args, scaled, layers),
        })
    }
}
