//! Writes a scheduled kernel as Rust. Only numbers and our own names reach the text.

mod prefetch;

use crate::frame::{Bounds, Offset};
use crate::graph::{EXTENT_NAMES, Graph, Pointwise};
use crate::schedule::column::{Action, Buffer, Layer};
use crate::schedule::regions::Regions;
use crate::schedule::stages::{Layout, Stage};
use ebbtide_ir::{Binary, SLACK, Unary};
use prefetch::Prefetches;
use std::collections::{BTreeMap, BTreeSet};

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

macro_rules! line {
    ($text:expr, $($format:tt)*) => {{
        let line = format!($($format)*);
        $text.push_str(&line);
        $text.push('\n');
    }};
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
    let arrays =
        (0..graph.inputs).map(Buffer::Input).chain((0..graph.outputs.len()).map(Buffer::Output));
    for (index, buffer) in arrays.enumerate() {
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
    line!(text, "let mut watch = splat(0.0);\nfor walk in {}..ny + {} {{", -first, -last);
    let mut column_elements = 0;
    for index in 0..layout.stages.len() {
        let mut writer = StageWriter::new(graph, regions, layout, &prefetches, index);
        column_elements = column_elements.max(writer.assign_slots());
        text += &writer.write();
    }
    line!(text, "}}\nconst COLUMNS: isize = {column_elements};\nis_clean(watch)");
    Code { text, column_elements, ring_lines }
}

fn name(buffer: Buffer) -> String {
    match buffer {
        Buffer::Input(index) => format!("input{index}"),
        Buffer::Ring(id) => format!("ring{id}"),
        Buffer::Output(index) => format!("output{index}"),
    }
}

/// How many cells the bounds span along an axis, as an expression.
fn span(bounds: Bounds, axis: usize) -> String {
    match bounds.is_broadcast(axis) {
        true => "1".into(),
        false => format!("({} - {})", EXTENT_NAMES[axis], bounds.low[axis] + bounds.high[axis]),
    }
}

struct StageWriter<'a> {
    graph: &'a Graph,
    regions: &'a Regions,
    layout: &'a Layout,
    prefetches: &'a Prefetches,
    index: usize,
    stage: &'a Stage,
    /// The pointers to rows, and the lane masks, that the body uses.
    rows: BTreeMap<(Buffer, i32), usize>,
    masks: BTreeMap<Bounds, usize>,
    /// Where each value that outlives its pass is kept.
    slots: BTreeMap<usize, usize>,
    /// The steps that the current pass already has in variables.
    in_scope: BTreeSet<usize>,
    body: String,
    parts: Vec<(String, bool)>,
    abreast: usize,
}

impl<'a> StageWriter<'a> {
    fn new(
        graph: &'a Graph,
        regions: &'a Regions,
        layout: &'a Layout,
        prefetches: &'a Prefetches,
        index: usize,
    ) -> Self {
        let stage = &layout.stages[index];
        let (rows, masks, slots, in_scope, body, parts) = Default::default();
 let abreast = if stage.column.steps.iter().any(|s| s.action == Action::Pivot) { std::env::var("K_B").map_or(2, |v| v.parse().unwrap()) } else { std::env::var("K_B0").map_or(1, |v| v.parse().unwrap()) };
        Self { parts, abreast,
            graph,
            regions,
            layout,
            prefetches,
            index,
            stage,
            rows,
            masks,
            slots,
            in_scope,
            body,
        }
    }

    /// Returns the elements used. A slot is reused once its last reader's pass is over.
    fn assign_slots(&mut self) -> usize {
        let passes = &self.stage.passes;
        let size = self.abreast * WIDEST * passes.passes.iter().map(|pass| pass.layers).max().unwrap_or(0);
        let mut busy_until: Vec<usize> = Vec::new();
        for pass in 0..passes.passes.len() {
            for id in (0..passes.place.len()).filter(|&id| passes.place[id] == Some(pass)) {
                let Some(until) = passes.kept_until[id] else { continue };
                let slot =
                    busy_until.iter().position(|&busy| busy < pass).unwrap_or(busy_until.len());
                busy_until.resize(busy_until.len().max(slot + 1), 0);
                busy_until[slot] = until;
                self.slots.insert(id, slot * size);
            }
        }
        busy_until.len() * size
    }

    fn write(mut self) -> String {
        let Stage { bounds, lead, column, passes } = self.stage;
        for pass in 0..=passes.passes.len() {
            let here = (0..column.steps.len()).filter(|&id| passes.place[id] == Some(pass));
            let (flat, layered): (Vec<_>, Vec<_>) =
                here.partition(|&id| column.steps[id].layers == 1);
            flat.into_iter().for_each(|id| self.step(id));
            if !layered.is_empty() {
                self.pass(pass, &layered);
            }
        }

        self.once(String::new());
        let mut text = String::new();
        line!(
            text,
            "let j = walk + {lead};\nif {} <= j && j < ny - {} {{",
            bounds.low[0],
            bounds.high[0]
        );
        for (&(buffer, down), index) in &self.rows {
            line!(text, "let row{index} = {};", self.row(buffer, down));
        }
        text.extend(self.prefetches.before_row.get(&self.index).cloned());
        line!(text, "let mut i = {};\nwhile i < nx - {} {{", bounds.low[1], bounds.high[1]);
        // Most vectors lie inside every mask, and get a copy of the body without them.
        let inner = self.masks.keys().copied().reduce(Bounds::overlap).unwrap_or(*bounds);
        let Bounds { low, high } = inner.overlap(*bounds);
        let (rows, columns) = (
            format!("{} <= j && j < ny - {}", low[0], high[0]),
            format!("{} <= i && i + {} * LANES <= nx - {}", low[1], self.abreast, high[1]),
        );
        if !self.masks.is_empty() {
            line!(text, "if QUICK && {rows} && {columns} {{");
            self.masks
                .values()
                .for_each(|index| line!(text, "let cells{index} = lanes_below(LANES);"));
            line!(text, "{{ let start = i;\n{}}}\ni += {} * LANES;\ncontinue;\n}}", self.blocks(self.abreast), self.abreast);
        }
        for (cells, index) in &self.masks {
            line!(text, "let cells{index} = {};", self.lanes_within(*cells));
        }
        line!(text, "{{ let start = i;\n{}}}\ni += LANES;\n}}}}", self.blocks(1));
        for step in &column.steps {
            if let Action::Store(Buffer::Output(index)) = step.action {
                text += &self.clear_margins(index);
            }
        }
        text
    }

    fn once(&mut self, text: String) {
        self.parts.extend([(std::mem::take(&mut self.body), true), (text, false)]);
    }

    fn blocks(&self, count: usize) -> String {
        let mut text = String::new();
        for (part, each) in &self.parts {
            if !each { text += part; continue; }
            for block in 0..count {
                line!(text, "let block = {block}; let i = start + block * LANES;\n{}", part.replace('#', &format!("_{block}")));
            }
        }
        text
    }

    fn pass(&mut self, pass: usize, steps: &[usize]) {
        let Stage { column, passes, .. } = self.stage;
        for &id in steps {
            if !matches!(column.steps[id].action, Action::Pointwise(_) | Action::Mask(_)) {
                line!(self.body, "let mut carry{id}# = splat(0.0);");
            }
        }
        let order = if passes.passes[pass].reverse == Some(true) { ".rev()" } else { "" };
        self.once(format!("for k in (0..{}isize){order} {{\n", passes.passes[pass].layers));
        self.body.extend(self.prefetches.in_pass.get(&(self.index, pass)).cloned());
        steps.iter().for_each(|&id| self.step(id));
        self.once("}\n".into());
        self.in_scope.retain(|&id| column.steps[id].layers == 1);
        for &id in steps.iter().filter(|&&id| column.steps[id].action == Action::Sum) {
            line!(self.body, "let v{id}# = carry{id}#;");
        }
    }

    fn step(&mut self, id: usize) {
        let step = self.stage.column.steps[id];
        let args: Vec<String> = match step.action {
            Action::Recall(_) => Vec::new(),
            _ => step.args().map(|arg| self.operand(arg)).collect(),
        };
        let all = args.join(", ");
        let value = match step.action {
            Action::Zero => "splat(0.0)".into(),
            Action::Number(index) => format!("splat(number{index})"),
            Action::Load { buffer, offset, layer } => self.load(buffer, offset, layer),
            Action::Store(buffer) => return self.store(buffer, &args[0]),
            Action::Pointwise(op) => self.pointwise(id, op, &args),
            Action::Mask(cells) => format!("keep({}, {all})", self.mask(cells)),
            Action::InLayers { from, to } => {
                format!("if ({from}..{to}).contains(&k) {{ {} }} else {{ {} }}", args[0], args[1])
            }
            Action::Recall(layer)
                if self.stage.passes.place[step.arg(0)] == self.stage.passes.place[id] =>
            {
                debug_assert!(matches!(layer, Layer::Down(-1 | 1)));
                format!("core::mem::replace(&mut carry{id}#, v{}#)", step.arg(0))
            }
            Action::Recall(layer) => {
                let layers = self.stage.column.steps[step.arg(0)].layers;
                at_layer(layer, layers, |k| format!("load({})", self.slot(step.arg(0), k)))
            }
            Action::Sum | Action::Cumsum { .. } => format!("accumulate(&mut carry{id}#, {all})"),
            Action::Pivot => format!("pivot(&mut carry{id}#, {all})"),
            Action::Eliminate { scaled } => {
                format!("eliminate(&mut carry{id}#, {all}, {})", product(scaled))
            }
            Action::Substitute { scaled } => {
                format!("substitute(&mut carry{id}#, {all}, {})", product(scaled))
            }
        };
        line!(self.body, "let v{id}# = {value};");
        self.in_scope.insert(id);
        if self.slots.contains_key(&id) {
            line!(self.body, "store({}, v{id}#);", self.slot(id, "k"));
        }
    }

    /// The variable that holds a step, fetched first if this pass has not met it yet.
    fn operand(&mut self, id: usize) -> String {
        if self.stage.column.height(id) > 1 && !self.in_scope.contains(&id) {
            if self.stage.column.steps[id].is_layered_load() {
                self.step(id);
            } else {
                line!(self.body, "let v{id}# = load({});", self.slot(id, "k"));
                self.in_scope.insert(id);
            }
        }
        format!("v{id}#")
    }

    fn slot(&self, id: usize, k: &str) -> String {
        format!("at(scratch, {} + ({k} * {} + block) * LANES)", self.slots[&id], self.abreast)
    }

    /// A test gives a lane mask `m`, beside the 0 or 1 that is its value.
    fn pointwise(&mut self, id: usize, op: Pointwise, args: &[String]) -> String {
        let Stage { column, passes, .. } = self.stage;
        let truth = |position: usize| {
            let arg = column.steps[id].arg(position);
            let in_scope = column.steps[arg].layers == 1 || passes.place[arg] == passes.place[id];
            match column.steps[arg].action {
                Action::Pointwise(op) if is_test(op) && in_scope => format!("m{arg}#"),
                _ => format!("truth(v{arg}#)"),
            }
        };
        let call = match op {
            Pointwise::Select => format!("select({}, {}, {})", truth(0), args[1], args[2]),
            Pointwise::Unary(Unary::Not) => format!("not({})", truth(0)),
            Pointwise::Binary(Binary::And) => format!("and({}, {})", truth(0), truth(1)),
            Pointwise::Binary(Binary::Or) => format!("or({}, {})", truth(0), truth(1)),
            Pointwise::Unary(unary) => format!("{}({})", function(unary), args[0]),
            Pointwise::Binary(binary) => format!("{}({}, {})", function(binary), args[0], args[1]),
        };
        if !is_test(op) {
            return call;
        }
        line!(self.body, "let m{id}# = {call};");
        format!("keep(m{id}#, splat(1.0))")
    }

    fn load(&mut self, buffer: Buffer, offset: Offset, layer: Layer) -> String {
        let (bounds, layers) = self.shape(buffer);
        let read = if bounds.is_broadcast(1) { "load_one" } else { "load" };
        at_layer(layer, layers, |k| format!("{read}({})", self.address(buffer, offset, k)))
    }

    fn store(&mut self, buffer: Buffer, value: &str) {
        let layered = self.shape(buffer).1 > 1;
        let address = self.address(buffer, [0, 0], if layered { "k" } else { "0" });
        let Buffer::Output(index) = buffer else {
            return line!(self.body, "store({address}, {value});");
        };
        let cells = self.mask(self.written(index));
        line!(self.body, "output({address}, {cells}, {value}, &mut watch);");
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

    /// The start of a row. Past an input's edge any row will do, since its lanes are masked.
    fn row(&self, buffer: Buffer, down: i32) -> String {
        let ((bounds, layers), name) = (self.shape(buffer), name(buffer));
        let reach = self.stage.bounds.moved([down, 0]);
        let mut row = format!("(j + {})", down - bounds.low[0]);
        if let Buffer::Ring(id) = buffer {
            let rows = self.layout.rings[&id].rows;
            return format!("at({name}, {row}.rem_euclid({rows}) * {layers} * pitch)");
        } else if bounds.is_broadcast(0) {
            return name;
        } else if reach.low[0] < bounds.low[0] || reach.high[0] < bounds.high[0] {
            row = format!("{row}.min({} - 1).max(0)", span(bounds, 0));
        }
        format!("at({name}, {row} * {})", span(bounds, 1))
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

    fn mask(&mut self, cells: Bounds) -> String {
        let count = self.masks.len();
        format!("cells{}", self.masks.entry(cells).or_insert(count))
    }

    fn lanes_within(&self, cells: Bounds) -> String {
        let Bounds { low, high } = cells.overlap(self.stage.bounds);
        format!(
            "lanes_within({} <= j && j < ny - {}, {} - i, nx - {} - i)",
            low[0], high[0], low[1], high[1]
        )
    }

    /// The cells of an output that the stage computes; the rest are zero.
    fn written(&self, index: usize) -> Bounds {
        let id = self.graph.outputs[index];
        self.regions.computed[id].unwrap_or(self.graph.nodes[id].bounds)
    }

    fn clear_margins(&self, index: usize) -> String {
        let (written, (bounds, layers)) = (self.written(index), self.shape(Buffer::Output(index)));
        if written == bounds {
            return String::new();
        }
        let [low, high] = [0, 1].map(|side| {
            let margins = |cells: Bounds| [cells.low, cells.high][side];
            [0, 1].map(|axis| margins(written)[axis] - margins(bounds)[axis])
        });
        let (rows, columns, row) = (span(bounds, 0), span(bounds, 1), -bounds.low[0]);
        format!(
            "clear_margins(output{index}, [{layers}, {rows}, {columns}], j + {row}, {low:?}, {high:?});\n"
        )
    }
}

/// Reads a layer of something with `layers` of them, given the way to read layer `k`.
fn at_layer(layer: Layer, layers: usize, mut read: impl FnMut(&str) -> String) -> String {
    match layer {
        Layer::At(at) => {
            assert!(at < layers);
            read(&at.to_string())
        }
        Layer::Down(down) => {
            let k = format!("(k + {down})");
            format!("if (0..{layers}).contains(&{k}) {{ {} }} else {{ splat(0.0) }}", read(&k))
        }
    }
}

fn is_test(op: Pointwise) -> bool {
    use Binary::*;
    matches!(
        op,
        Pointwise::Unary(Unary::Not)
            | Pointwise::Binary(Less | LessEqual | Equal | NotEqual | And | Or)
    )
}

fn product(scaled: bool) -> String {
    function(if scaled { Binary::Scale } else { Binary::Mul })
}

/// The prelude names its functions after the operations.
fn function(op: impl std::fmt::Debug) -> String {
    format!("op_{op:?}").to_lowercase()
}
