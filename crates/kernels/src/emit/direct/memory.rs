//! The addresses and lane masks that one stage uses.
//!
//! Lanes that fall outside an array are loaded anyway, from anywhere nearby that is safe to read,
//! and masked if they matter. Stores to outputs are always masked.

use super::rings;
use crate::emit::WIDEST;
use crate::emit::body::Memory;
use crate::frame::{Bounds, Offset};
use crate::graph::{EXTENT_NAMES, Fit, Graph};
use crate::schedule::column::Buffer;
use crate::schedule::regions::Regions;
use crate::schedule::stages::{Layout, Stage};
use ebbtide_ir::SLACK;
use std::collections::BTreeMap;

/// The start of an input or an output, as an expression.
pub fn array(graph: &Graph, buffer: Buffer) -> String {
    format!("*arrays.add({})", buffer.array(graph))
}

/// How many cells the bounds span along an axis, as an expression.
pub fn span(bounds: Bounds, axis: usize) -> String {
    match bounds.is_broadcast(axis) {
        true => "1".into(),
        false => format!("({} - {})", EXTENT_NAMES[axis], bounds.low[axis] + bounds.high[axis]),
    }
}

pub struct Direct<'a> {
    pub graph: &'a Graph,
    regions: &'a Regions,
    layout: &'a Layout,
    pub stage: &'a Stage,
    /// The numbers of the row pointers, and of the masks, that have been asked for.
    rows: BTreeMap<(Buffer, i32), usize>,
    pub masks: BTreeMap<Bounds, usize>,
}

impl<'a> Direct<'a> {
    pub fn new(
        graph: &'a Graph,
        regions: &'a Regions,
        layout: &'a Layout,
        stage: &'a Stage,
    ) -> Self {
        Self { graph, regions, layout, stage, rows: BTreeMap::new(), masks: BTreeMap::new() }
    }

    /// The cells that a buffer holds, and its layers.
    fn shape(&self, buffer: Buffer) -> (Bounds, usize) {
        let node = &self.graph.nodes[buffer.node(self.graph)];
        match buffer {
            Buffer::Ring(id) => {
                (self.layout.stages[self.layout.rings[&id].stage].bounds, node.layers)
            }
            _ => (node.bounds, node.layers),
        }
    }

    /// The first lane's address. A vector may overhang a row, but by no more than the slack.
    fn address(&mut self, buffer: Buffer, offset: Offset, k: &str) -> String {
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
                && self.regions.pads_rings()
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

    fn lanes(&mut self, cells: Bounds) -> String {
        let count = self.masks.len();
        format!("cells{}", self.masks.entry(cells).or_insert(count))
    }

    fn written(&self, buffer: Buffer) -> Bounds {
        buffer.cells(self.graph, self.regions)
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
        format!("if is_own {{ clear_margins({array}, {shape}, {row}, {rows}, {columns}); }}\n")
    }
}

impl Memory for Direct<'_> {
    fn load(&mut self, buffer: Buffer, offset: Offset, k: &str) -> String {
        let read = if self.shape(buffer).0.is_broadcast(1) { "load_one" } else { "load" };
        format!("{read}({})", self.address(buffer, offset, k))
    }

    fn store(&mut self, buffer: Buffer, k: &str, value: &str) -> String {
        let written = self.written(buffer);
        if let Buffer::Check(index) = buffer {
            let fits = match self.graph.checks[index].1 {
                Fit::Exact => format!("is_exact({value})"),
                Fit::Int => format!("is_int({value})"),
                Fit::Bool => format!("is_bool({value})"),
                Fit::Index { last } => format!("is_index({value}, {})", self.number(last)),
            };
            let cells = self.mask(written);
            return format!("if is_own {{ misfits = or(misfits, and({cells}, not({fits}))); }}");
        }
        let address = self.address(buffer, [0, 0], k);
        if let Buffer::Output(_) = buffer {
            // The lanes that overhang the computed cells clear the margin on their way.
            let (cells, all) = (self.mask(written), self.shape(buffer).0);
            let (lanes, value) = match written == all {
                true => (cells, value.into()),
                false => (self.lanes(all), format!("keep({cells}, {value})")),
            };
            format!("if is_own {{ output({address}, {lanes}, {value}, &mut seen); }}")
        } else if self.regions.pads_rings() {
            format!("store({address}, keep({}, {value}));", self.mask(written))
        } else {
            format!("store({address}, {value});")
        }
    }

    fn mask(&mut self, cells: Bounds) -> String {
        self.lanes(cells.overlap(self.stage.bounds))
    }

    fn number(&self, index: usize) -> String {
        format!("number{index}")
    }
}
