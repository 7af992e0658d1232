//! The addresses and lane masks that one stage uses.
//!
//! Lanes that fall outside an array are loaded anyway, from anywhere nearby that is safe to read,
//! and masked if they matter. Stores to outputs are always masked.

use super::{WIDEST, rings};
use crate::frame::{Bounds, Offset};
use crate::graph::{EXTENT_NAMES, Graph};
use crate::schedule::column::Buffer;
use crate::schedule::regions::Regions;
use crate::schedule::stages::{Layout, Stage};
use ebbtide_ir::SLACK;
use std::collections::BTreeMap;

/// The start of an input or an output, as an expression.
pub fn array(graph: &Graph, buffer: Buffer) -> String {
    match buffer {
        Buffer::Input(index) => format!("*arrays.add({index})"),
        Buffer::Output(index) => format!("*arrays.add({})", graph.inputs + index),
        Buffer::Ring(_) | Buffer::Check(_) => unreachable!("{buffer:?} is no array"),
    }
}

/// How many cells the bounds span along an axis, as an expression.
pub fn span(bounds: Bounds, axis: usize) -> String {
    match bounds.is_broadcast(axis) {
        true => "1".into(),
        false => format!("({} - {})", EXTENT_NAMES[axis], bounds.low[axis] + bounds.high[axis]),
    }
}

pub struct Memory<'a> {
    pub graph: &'a Graph,
    regions: &'a Regions,
    layout: &'a Layout,
    pub stage: &'a Stage,
    /// The numbers of the row pointers, and of the masks, that have been asked for.
    rows: BTreeMap<(Buffer, i32), usize>,
    pub masks: BTreeMap<Bounds, usize>,
}

impl<'a> Memory<'a> {
    pub fn new(
        graph: &'a Graph,
        regions: &'a Regions,
        layout: &'a Layout,
        stage: &'a Stage,
    ) -> Self {
        Self { graph, regions, layout, stage, rows: BTreeMap::new(), masks: BTreeMap::new() }
    }

    /// The cells that a buffer holds, and its layers.
    pub fn shape(&self, buffer: Buffer) -> (Bounds, usize) {
        let node = &self.graph.nodes[buffer.node(self.graph)];
        match buffer {
            Buffer::Ring(id) => {
                (self.layout.stages[self.layout.rings[&id].stage].bounds, node.layers)
            }
            _ => (node.bounds, node.layers),
        }
    }

    /// The first lane's address. A vector may overhang a row, but by no more than the slack.
    pub fn address(&mut self, buffer: Buffer, offset: Offset, k: &str) -> String {
        let (bounds, _) = self.shape(buffer);
        let count = self.rows.len();
        let row = *self.rows.entry((buffer, offset[0])).or_insert(count);
        let (width, stride) = match buffer {
            Buffer::Ring(_) => ("pitch".into(), "pitch".into()),
            _ => (span(bounds, 1), format!("{} * {}", span(bounds, 0), span(bounds, 1))),
        };
        let reach = self.stage.bounds.moved(offset);
        let overhang = (bounds.low[1] - reach.low[1]).max(bounds.high[1] - reach.high[1]);
        let shift = offset[1] - bounds.low[1];
        let (column, shift) = if bounds.is_broadcast(1) {
            ("0".into(), 0)
        } else if overhang > (SLACK - WIDEST) as i32 {
            (format!("(i + {shift}).min({width}).max(-LANES)"), 0)
        } else {
            ("i".into(), shift)
        };
        format!("at(at(row{row}, index({k} * {stride} + {column})), {shift})")
    }

    /// Defines the row pointers that the addresses have used.
    pub fn row_pointers(&self) -> String {
        let mut text = String::new();
        for (&(buffer, down), index) in &self.rows {
            line!(
                text,
                "let row{index} = at({}, {});",
                self.start(buffer),
                self.row_start(buffer, down)
            );
            if let Buffer::Ring(_) = buffer
                && let (Bounds { low, high }, _) = self.shape(buffer)
                && self.pads_rings()
            {
                let is_stored =
                    format!("{} <= j + {down} && j + {down} < ny - {}", low[0], high[0]);
                line!(
                    text,
                    "let row{index} = if {is_stored} {{ row{index} }} else {{ {} }};",
                    rings::zeros()
                );
            }
        }
        text
    }

    fn start(&self, buffer: Buffer) -> String {
        match buffer {
            Buffer::Ring(id) => rings::start(self.layout, id),
            _ => array(self.graph, buffer),
        }
    }

    /// Whether the rings hold zeros round their cells.
    pub fn pads_rings(&self) -> bool {
        rings::are_padded(self.regions)
    }

    fn row_start(&self, buffer: Buffer, down: i32) -> String {
        let (bounds, layers) = self.shape(buffer);
        let reach = self.stage.bounds.moved([down, 0]);
        let row = format!("(j + {})", down - bounds.low[0]);
        if let Buffer::Ring(id) = buffer {
            format!("{row}.rem_euclid({}) * {layers} * pitch", self.layout.rings[&id].rows)
        } else if bounds.is_broadcast(0) {
            "0".into()
        } else if reach.low[0] < bounds.low[0] || reach.high[0] < bounds.high[0] {
            format!("{row}.min({} - 1).max(0) * {}", span(bounds, 0), span(bounds, 1))
        } else {
            format!("{row} * {}", span(bounds, 1))
        }
    }

    /// The lanes that lie in these cells and in the stage's.
    pub fn mask(&mut self, cells: Bounds) -> String {
        self.lanes(cells.overlap(self.stage.bounds))
    }

    pub fn lanes(&mut self, cells: Bounds) -> String {
        let count = self.masks.len();
        format!("cells{}", self.masks.entry(cells).or_insert(count))
    }

    /// The cells of a ring, an output or a check that the stage computes; the rest are zero.
    pub fn written(&self, buffer: Buffer) -> Bounds {
        let id = buffer.node(self.graph);
        self.regions.computed[id].unwrap_or(self.graph.nodes[id].bounds)
    }

    pub fn clear_margins(&self, output: usize) -> String {
        let (written, (bounds, layers)) =
            (self.written(Buffer::Output(output)), self.shape(Buffer::Output(output)));
        if written == bounds {
            return String::new();
        }
        let Bounds { low, high } = self.stage.bounds;
        let (top, left) = (bounds.low[0], bounds.low[1]);
        let rows = format!("[{}, ny - {}]", low[0] - top, high[0] + top);
        let columns = format!("vectors({}, nx - {}, origin).map(|i| i - {left})", low[1], high[1]);
        let shape = format!("[{layers}, {}, {}]", span(bounds, 0), span(bounds, 1));
        let array = array(self.graph, Buffer::Output(output));
        let row = format!("walk + {}", self.stage.lead - top);
        format!("clear_margins({array}, {shape}, {row}, {rows}, {columns});\n")
    }
}
