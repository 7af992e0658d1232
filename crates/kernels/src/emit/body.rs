//! The statements for one vector of columns: flat steps, and passes over the layers `k`.

use super::WIDEST;
use super::memory::{Memory, array};
use crate::frame::Offset;
use crate::graph::{Fit, Pointwise};
use crate::schedule::column::{Action, Buffer, Layer};
use crate::schedule::stages::Stage;
use ebbtide_ir::elementwise::Vector;
use std::collections::{BTreeMap, BTreeSet};

pub struct Body<'a> {
    pub memory: Memory<'a>,
    pub text: String,
    pub column_elements: usize,
    /// Where each value that outlives its pass is kept.
    slots: BTreeMap<usize, usize>,
    /// The layered steps that the current pass already has in variables.
    in_scope: BTreeSet<usize>,
}

impl<'a> Body<'a> {
    /// `in_pass` has further statements for each pass.
    pub fn new(memory: Memory<'a>, in_pass: &[String]) -> Self {
        let Stage { column, passes, .. } = memory.stage;
        // A watch of its own, or each vector's outputs would wait on those of the last.
        let text = "let mut seen = splat(0.0);\n".into();
        let (slots, in_scope) = Default::default();
        let mut body = Self { memory, text, column_elements: 0, slots, in_scope };

        let slot_size = WIDEST * passes.passes.iter().map(|pass| pass.layers).max().unwrap_or(0);
        let mut busy_until: Vec<usize> = Vec::new();
        for pass in 0..=passes.passes.len() {
            let steps = (0..column.steps.len()).filter(|&id| passes.place[id] == Some(pass));
            let (flat, layered): (Vec<_>, Vec<_>) =
                steps.partition(|&id| column.steps[id].layers == 1);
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
        line!(body.text, "watch = op_add(watch, seen);");
        body.column_elements = busy_until.len() * slot_size;
        body
    }

    fn pass(&mut self, pass: usize, steps: &[usize], first: &str) {
        let Stage { column, passes, .. } = self.memory.stage;
        for id in steps.iter().filter(|&&id| !column.steps[id].is_elementwise()) {
            line!(self.text, "let mut carry{id} = splat(0.0);");
        }
        let order = if passes.passes[pass].reverse == Some(true) { ".rev()" } else { "" };
        line!(self.text, "for k in (0..{}isize){order} {{", passes.passes[pass].layers);
        self.text += first;
        steps.iter().for_each(|&id| self.step(id));
        line!(self.text, "}}");
        self.in_scope.clear();
        for id in steps.iter().filter(|&&id| column.steps[id].action == Action::Sum) {
            line!(self.text, "let v{id} = carry{id};");
        }
    }

    fn step(&mut self, id: usize) {
        let Stage { column, passes, .. } = self.memory.stage;
        let step = column.steps[id];
        let args: Vec<String> = match step.action {
            Action::Recall(_) => Vec::new(),
            _ => step.args().map(|arg| self.operand(arg)).collect(),
        };
        let (all, carry) = (args.join(", "), format!("&mut carry{id}"));
        let guard = |scaled: bool| if scaled { "GUARDED" } else { "false" };
        let value = match step.action {
            Action::Zero => "splat(0.0)".into(),
            Action::Number(index) => format!("splat(number{index})"),
            Action::Load { buffer, offset, layer } => self.load(buffer, offset, layer, step.layers),
            Action::Store(Buffer::Check(index)) => return self.check(index, &all),
            Action::Store(buffer) => return self.store(buffer, &all),
            Action::Pointwise(op) => self.pointwise(id, op, &args),
            Action::Mask(cells) => format!("keep({}, {all})", self.memory.mask(cells)),
            Action::InLayers { from, to } => {
                format!("if {from} <= k && k < {to} {{ {} }} else {{ {} }}", args[0], args[1])
            }
            // Within one pass, it is the layer just visited.
            Action::Recall(_) if passes.place[step.arg(0)] == passes.place[id] => {
                format!("core::mem::replace({carry}, v{})", step.arg(0))
            }
            Action::Recall(layer) => {
                let layers = column.steps[step.arg(0)].layers;
                at_layer(layer, [layers, step.layers], |k| {
                    format!("load({})", self.slot(step.arg(0), k))
                })
            }
            Action::Sum | Action::Cumsum { .. } => format!("accumulate({carry}, {all})"),
            Action::Pivot => format!("pivot({carry}, {all})"),
            Action::Eliminate { scaled } => {
                format!("eliminate::<{}>({carry}, {all})", guard(scaled))
            }
            Action::Substitute { scaled } => {
                format!("substitute::<{}>({carry}, {all})", guard(scaled))
            }
        };
        line!(self.text, "let v{id} = {value};");
        self.in_scope.insert(id);
        if self.slots.contains_key(&id) {
            line!(self.text, "store({}, v{id});", self.slot(id, "k"));
        }
    }

    /// The variable that holds a step, fetched first if this pass has not met it yet.
    fn operand(&mut self, id: usize) -> String {
        let column = &self.memory.stage.column;
        if column.height(id) > 1 && self.in_scope.insert(id) {
            if column.steps[id].is_layered_load() {
                self.step(id);
            } else {
                line!(self.text, "let v{id} = load({});", self.slot(id, "k"));
            }
        }
        format!("v{id}")
    }

    fn slot(&self, id: usize, k: &str) -> String {
        format!("at(scratch, {} + {k} * LANES)", self.slots[&id])
    }

    /// A test gives a lane mask `m`, beside the 0 or 1 that is its value.
    fn pointwise(&mut self, id: usize, op: Pointwise, args: &[String]) -> String {
        let Stage { column, passes, .. } = self.memory.stage;
        let truth = |position: usize| {
            let arg = column.steps[id].arg(position);
            let in_scope = column.steps[arg].layers == 1 || passes.place[arg] == passes.place[id];
            match column.steps[arg].action {
                Action::Pointwise(op) if is_test(op) && in_scope => format!("m{arg}"),
                _ => format!("truth(v{arg})"),
            }
        };
        let call = match op {
            Pointwise::Select => format!("select({}, {}, {})", truth(0), args[1], args[2]),
            Pointwise::Gather { table, last } => {
                let table = array(self.memory.graph, Buffer::Input(table));
                format!("gather({table}, keep(is_index({0}, number{last}), {0}))", args[0])
            }
            Pointwise::Unary(_) | Pointwise::Binary(_) => match op.traits().vector {
                Vector::Identity => args[0].clone(),
                Vector::Arithmetic(name) | Vector::Comparison(name) => {
                    format!("{name}({})", args.join(", "))
                }
                Vector::Guarded(name) => format!("{name}::<GUARDED>({})", args.join(", ")),
                Vector::Logic(name) => {
                    format!("{name}({})", Vec::from_iter((0..args.len()).map(truth)).join(", "))
                }
            },
        };
        if !is_test(op) {
            return call;
        }
        line!(self.text, "let m{id} = {call};");
        format!("keep(m{id}, splat(1.0))")
    }

    fn load(&mut self, buffer: Buffer, offset: Offset, layer: Layer, within: usize) -> String {
        let (bounds, layers) = self.memory.shape(buffer);
        let read = if bounds.is_broadcast(1) { "load_one" } else { "load" };
        at_layer(layer, [layers, within], |k| {
            format!("{read}({})", self.memory.address(buffer, offset, k))
        })
    }

    fn check(&mut self, index: usize, value: &str) {
        let fits = match self.memory.graph.checks[index].1 {
            Fit::Exact => format!("is_exact({value})"),
            Fit::Int => format!("is_int({value})"),
            Fit::Bool => format!("is_bool({value})"),
            Fit::Index { last } => format!("is_index({value}, number{last})"),
        };
        let cells = self.memory.mask(self.memory.written(Buffer::Check(index)));
        line!(self.text, "misfits = or(misfits, and({cells}, not({fits})));");
    }

    fn store(&mut self, buffer: Buffer, value: &str) {
        let k = if self.memory.shape(buffer).1 > 1 { "k" } else { "0" };
        let address = self.memory.address(buffer, [0, 0], k);
        if let Buffer::Output(_) = buffer {
            // The lanes that overhang the computed cells clear the margin on their way.
            let (written, all) = (self.memory.written(buffer), self.memory.shape(buffer).0);
            let cells = self.memory.mask(written);
            let (lanes, value) = match written == all {
                true => (cells, value.into()),
                false => (self.memory.lanes(all), format!("keep({cells}, {value})")),
            };
            line!(self.text, "output({address}, {lanes}, {value}, &mut seen);");
        } else if self.memory.pads_rings() {
            let cells = self.memory.mask(self.memory.written(buffer));
            line!(self.text, "store({address}, keep({cells}, {value}));");
        } else {
            line!(self.text, "store({address}, {value});");
        }
    }
}

/// In a pass over `within` layers, reads one of `layers`, given the way to read layer `k`.
fn at_layer(
    layer: Layer,
    [layers, within]: [usize; 2],
    mut read: impl FnMut(&str) -> String,
) -> String {
    match layer {
        Layer::At(at) => {
            assert!(at < layers);
            read(&at.to_string())
        }
        Layer::Down(0) if layers >= within => read("k"),
        Layer::Down(down) => {
            let k = format!("(k + {down})");
            format!("if 0 <= {k} && {k} < {layers} {{ {} }} else {{ splat(0.0) }}", read(&k))
        }
    }
}

fn is_test(op: Pointwise) -> bool {
    matches!(op.traits().vector, Vector::Comparison(_) | Vector::Logic(_))
}
