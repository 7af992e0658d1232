//! Writes a scheduled kernel as Rust. Only numbers and our own names reach the text.

/// Appends a formatted line.
macro_rules! line {
    ($text:expr, $($format:tt)*) => {{
        let line = format!($($format)*);
        $text.push_str(&line);
        $text.push('\n');
    }};
}

mod body;
mod memory;
mod prefetch;

use crate::frame::Bounds;
use crate::graph::{EXTENT_NAMES, Graph};
use crate::schedule::column::{Action, Buffer};
use crate::schedule::regions::Regions;
use crate::schedule::stages::Layout;
use body::Body;
use ebbtide_ir::SLACK;
use memory::{Memory, name};
use prefetch::Prefetches;

/// The lanes of the widest vector, which scratch memory is sized and aligned for.
pub const WIDEST: usize = 8;

/// A kernel's statements, and the scratch memory that they use.
pub struct Code {
    pub text: String,
    /// The elements that hold values between the passes over a column.
    column_elements: usize,
    /// The lines, each a pitch long, in all the rings.
    ring_lines: usize,
}

impl Code {
    pub fn scratch(&self, numbers: &[f64]) -> usize {
        WIDEST + 2 * SLACK + self.column_elements + self.ring_lines * numbers[2] as usize
    }
}

/// `numbers` has the value of each number that all calls share; the others are read at run time.
pub fn emit(graph: &Graph, regions: &Regions, layout: &Layout, numbers: &[Option<f64>]) -> Code {
    let mut text = String::new();
    for (index, number) in numbers.iter().enumerate() {
        let value = match number {
            Some(number) => format!("f64::from_bits({:#x})", number.to_bits()),
            None => format!("*numbers.add({index})"),
        };
        match EXTENT_NAMES.get(index) {
            Some(name) => line!(text, "let {name} = {value} as isize;"),
            None => line!(text, "let number{index} = {value};"),
        }
    }
    let outputs = (0..graph.outputs.len()).map(Buffer::Output);
    for (index, buffer) in (0..graph.inputs).map(Buffer::Input).chain(outputs).enumerate() {
        line!(text, "let {} = *arrays.add({index});", name(buffer));
    }
    let mut ring_lines = 0;
    for (&id, ring) in &layout.rings {
        line!(text, "let ring{id} = at(scratch, COLUMNS + {SLACK} + {ring_lines} * pitch);");
        ring_lines += ring.rows * graph.nodes[id].layers;
    }

    let prefetches = Prefetches::plan(graph, layout);
    text += &prefetches.before_walk;
    let leads = layout.stages.iter().map(|stage| stage.lead);
    let (first, last) = (leads.clone().max().unwrap_or(0), leads.min().unwrap_or(0));
    line!(text, "let (mut watch, mut misfits) = (splat(0.0), lanes_below(0));");
    line!(text, "for walk in {}..ny + {} {{", -first, -last);
    let mut column_elements = 0;
    for (stage, ahead) in layout.stages.iter().zip(&prefetches.stages) {
        let body = Body::new(Memory::new(graph, regions, layout, stage), &ahead.in_pass);
        column_elements = column_elements.max(body.column_elements);
        write_row(&mut text, &body, &ahead.before_row);
    }
    line!(text, "}}\nconst COLUMNS: isize = {column_elements};\nverdict(watch, misfits)");
    Code { text, column_elements, ring_lines }
}

/// One stage's loop along row `j`, a vector of columns from `i` at a time.
fn write_row(text: &mut String, body: &Body, before: &str) {
    let (memory, abreast) = (&body.memory, body.abreast);
    let stage = memory.stage;
    let rows = |cells: Bounds| format!("{} <= j && j < ny - {}", cells.low[0], cells.high[0]);
    line!(text, "let j = walk + {};\nif {} {{", stage.lead, rows(stage.bounds));
    line!(text, "{}{before}let mut i = {};", memory.row_pointers(), stage.bounds.low[1]);
    line!(text, "while i < nx - {} {{", stage.bounds.high[1]);

    // Most vectors lie inside every mask, and get a copy of the body without them.
    if !memory.masks.is_empty() || abreast > 1 {
        let inner = memory.masks.keys().copied().fold(stage.bounds, Bounds::overlap);
        let columns =
            format!("{} <= i && i + {abreast} * LANES <= nx - {}", inner.low[1], inner.high[1]);
        line!(text, "if QUICK && {} && {columns} {{", rows(inner));
        for index in memory.masks.values() {
            line!(text, "let cells{index} = lanes_below(LANES);");
        }
        line!(text, "{}i += {abreast} * LANES;\ncontinue;\n}}", body.text(abreast));
    }
    for (&cells, index) in &memory.masks {
        let cells = cells.overlap(stage.bounds);
        let lanes = format!("{} - i, nx - {} - i", cells.low[1], cells.high[1]);
        line!(text, "let cells{index} = lanes_within({}, {lanes});", rows(cells));
    }
    line!(text, "{}i += LANES;\n}}}}", body.text(1));
    for step in &stage.column.steps {
        if let Action::Store(Buffer::Output(index)) = step.action {
            *text += &memory.clear_margins(index);
        }
    }
}
