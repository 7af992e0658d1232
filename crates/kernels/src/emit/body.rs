//! The statements for one vector of columns: flat steps, and passes over the layers `k`.

use super::WIDEST;
use super::memory::Memory;
use crate::frame::Offset;
use crate::graph::{Fit, Pointwise};
use crate::schedule::column::{Action, Buffer, Layer};
use crate::schedule::stages::Stage;
use ebbtide_ir::{Binary, Unary};
use std::collections::{BTreeMap, BTreeSet};

/// A solve with fewer steps than this in its pass waits on its own divisions, so two vectors are
/// taken abreast. With more, there is enough to do meanwhile, and too few registers.
const LIGHT_PASS: usize = 64;

pub struct Body<'a> {
    pub memory: Memory<'a>,
    /// How many vectors the unmasked copy of the body takes at once.
    pub abreast: usize,
    pub column_elements: usize,
    /// Where each value that outlives its pass is kept.
    slots: BTreeMap<usize, usize>,
    /// The layered steps that the current pass already has in variables.
    in_scope: BTreeSet<usize>,
    /// Statements for each vector, each run followed by a loop's head or end, which they share.
    /// In a variable's name, `#` stands for its vector.
    sections: Vec<(String, String)>,
    statements: String,
}

impl<'a> Body<'a> {
    /// `in_pass` has further statements for each pass.
    pub fn new(memory: Memory<'a>, in_pass: &[String]) -> Self {
        let Stage { column, passes, .. } = memory.stage;
        let steps_in =
            |pass: usize| (0..column.steps.len()).filter(move |&id| passes.place[id] == Some(pass));
        let waits = |pass: usize| {
            let layered = steps_in(pass).map(|id| column.steps[id]).filter(|step| step.layers > 1);
            layered.clone().any(|step| step.action == Action::Pivot) && layered.count() < LIGHT_PASS
        };
        let abreast = 1 + usize::from((0..passes.passes.len()).any(waits));
        let (slots, in_scope, sections, statements) = Default::default();
        let mut body =
            Self { memory, abreast, column_elements: 0, slots, in_scope, sections, statements };

        let slot_size =
            abreast * WIDEST * passes.passes.iter().map(|pass| pass.layers).max().unwrap_or(0);
        let mut busy_until: Vec<usize> = Vec::new();
        for pass in 0..=passes.passes.len() {
            let (flat, layered): (Vec<_>, Vec<_>) =
                steps_in(pass).partition(|&id| column.steps[id].layers == 1);
            for (id, until) in layered.iter().filter_map(|&id| Some((id, passes.kept_until[id]?))) {
                // A slot is free again once its last reader's pass is over.
                let slot =
                    busy_until.iter().position(|&busy| busy < pass).unwrap_or(busy_until.len());
                busy_until.resize(busy_until.len().max(slot + 1), 0);
                busy_until[slot] = until;
                body.slots.insert(id, slot * slot_size);
            }
            flat.into_iter().for_each(|id| body.step(id));
            if let Some(first) = in_pass.get(pass).filter(|_| !layered.is_empty()) {
                body.pass(pass, &layered, first);
            }
        }
        body.end_section(String::new());
        body.column_elements = busy_until.len() * slot_size;
        body
    }

    /// The body for this many neighbouring vectors.
    pub fn text(&self, vectors: usize) -> String {
        // A watch of its own, or each vector's outputs would wait on those of the last.
        let mut text = String::from("{ let (first, mut seen) = (i, splat(0.0));\n");
        for (statements, shared) in &self.sections {
            for vector in 0..vectors {
                line!(text, "let (vector, i) = ({vector}, first + {vector} * LANES);");
                text += &statements.replace('#', &format!("_{vector}"));
            }
            text += shared;
        }
        text + "watch = op_add(watch, seen);\n}\n"
    }

    fn end_section(&mut self, shared: String) {
        self.sections.push((std::mem::take(&mut self.statements), shared));
    }

    fn pass(&mut self, pass: usize, steps: &[usize], first: &str) {
        let Stage { column, passes, .. } = self.memory.stage;
        for id in steps.iter().filter(|&&id| !column.steps[id].is_elementwise()) {
            line!(self.statements, "let mut carry{id}# = splat(0.0);");
        }
        let order = if passes.passes[pass].reverse == Some(true) { ".rev()" } else { "" };
        self.end_section(format!("for k in (0..{}isize){order} {{\n", passes.passes[pass].layers));
        self.statements += first;
        steps.iter().for_each(|&id| self.step(id));
        self.end_section("}\n".into());
        self.in_scope.clear();
        for id in steps.iter().filter(|&&id| column.steps[id].action == Action::Sum) {
            line!(self.statements, "let v{id}# = carry{id}#;");
        }
    }

    fn step(&mut self, id: usize) {
        let Stage { column, passes, .. } = self.memory.stage;
        let step = column.steps[id];
        let args: Vec<String> = match step.action {
            Action::Recall(_) => Vec::new(),
            _ => step.args().map(|arg| self.operand(arg)).collect(),
        };
        let (all, carry) = (args.join(", "), format!("&mut carry{id}#"));
        let product = |scaled: bool| function(if scaled { Binary::Scale } else { Binary::Mul });
        let value = match step.action {
            Action::Zero => "splat(0.0)".into(),
            Action::Number(index) => format!("splat(number{index})"),
            Action::Load { buffer, offset, layer } => self.load(buffer, offset, layer),
            Action::Store(Buffer::Check(index)) => return self.check(index, &all),
            Action::Store(buffer) => return self.store(buffer, &all),
            Action::Pointwise(op) => self.pointwise(id, op, &args),
            Action::Mask(cells) => format!("keep({}, {all})", self.memory.mask(cells)),
            Action::InLayers { from, to } => {
                format!("if ({from}..{to}).contains(&k) {{ {} }} else {{ {} }}", args[0], args[1])
            }
            // Within one pass, it is the layer just visited.
            Action::Recall(_) if passes.place[step.arg(0)] == passes.place[id] => {
                format!("core::mem::replace({carry}, v{}#)", step.arg(0))
            }
            Action::Recall(layer) => {
                let layers = column.steps[step.arg(0)].layers;
                at_layer(layer, layers, |k| format!("load({})", self.slot(step.arg(0), k)))
            }
            Action::Sum | Action::Cumsum { .. } => format!("accumulate({carry}, {all})"),
            Action::Pivot => format!("pivot({carry}, {all})"),
            Action::Eliminate { scaled } => {
                format!("eliminate({carry}, {all}, {})", product(scaled))
            }
            Action::Substitute { scaled } => {
                format!("substitute({carry}, {all}, {})", product(scaled))
            }
        };
        line!(self.statements, "let v{id}# = {value};");
        self.in_scope.insert(id);
        if self.slots.contains_key(&id) {
            line!(self.statements, "store({}, v{id}#);", self.slot(id, "k"));
        }
    }

    /// The variable that holds a step, fetched first if this pass has not met it yet.
    fn operand(&mut self, id: usize) -> String {
        let column = &self.memory.stage.column;
        if column.height(id) > 1 && self.in_scope.insert(id) {
            if column.steps[id].is_layered_load() {
                self.step(id);
            } else {
                line!(self.statements, "let v{id}# = load({});", self.slot(id, "k"));
            }
        }
        format!("v{id}#")
    }

    fn slot(&self, id: usize, k: &str) -> String {
        format!("at(scratch, {} + ({k} * {} + vector) * LANES)", self.slots[&id], self.abreast)
    }

    /// A test gives a lane mask `m`, beside the 0 or 1 that is its value.
    fn pointwise(&mut self, id: usize, op: Pointwise, args: &[String]) -> String {
        let Stage { column, passes, .. } = self.memory.stage;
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
            Pointwise::Gather { table, last } => {
                format!("gather(input{table}, keep(is_index({0}, number{last}), {0}))", args[0])
            }
            Pointwise::Unary(Unary::Not) => format!("not({})", truth(0)),
            Pointwise::Binary(Binary::And) => format!("and({}, {})", truth(0), truth(1)),
            Pointwise::Binary(Binary::Or) => format!("or({}, {})", truth(0), truth(1)),
            Pointwise::Unary(unary) => format!("{}({})", function(unary), args[0]),
            Pointwise::Binary(binary) => format!("{}({}, {})", function(binary), args[0], args[1]),
        };
        if !is_test(op) {
            return call;
        }
        line!(self.statements, "let m{id}# = {call};");
        format!("keep(m{id}#, splat(1.0))")
    }

    fn load(&mut self, buffer: Buffer, offset: Offset, layer: Layer) -> String {
        let (bounds, layers) = self.memory.shape(buffer);
        let read = if bounds.is_broadcast(1) { "load_one" } else { "load" };
        at_layer(layer, layers, |k| format!("{read}({})", self.memory.address(buffer, offset, k)))
    }

    fn check(&mut self, index: usize, value: &str) {
        let fits = match self.memory.graph.checks[index].1 {
            Fit::Exact => format!("is_exact({value})"),
            Fit::Int => format!("is_int({value})"),
            Fit::Bool => format!("is_bool({value})"),
            Fit::Index { last } => format!("is_index({value}, number{last})"),
        };
        let cells = self.memory.mask(self.memory.written(Buffer::Check(index)));
        line!(self.statements, "misfits = or(misfits, and({cells}, not({fits})));");
    }

    fn store(&mut self, buffer: Buffer, value: &str) {
        let k = if self.memory.shape(buffer).1 > 1 { "k" } else { "0" };
        let address = self.memory.address(buffer, [0, 0], k);
        if let Buffer::Output(_) = buffer {
            let cells = self.memory.mask(self.memory.written(buffer));
            line!(self.statements, "output({address}, {cells}, {value}, &mut seen);");
        } else {
            line!(self.statements, "store({address}, {value});");
        }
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

/// The prelude names its functions after the operations.
fn function(op: impl std::fmt::Debug) -> String {
    format!("op_{op:?}").to_lowercase()
}
