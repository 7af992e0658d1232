//! The statements for one vector of columns: flat steps, and passes over the layers `k`.

use super::WIDEST;
use crate::frame::{Bounds, Offset};
use crate::graph::{Graph, Pointwise};
use crate::schedule::column::{Action, Buffer, Layer};
use crate::schedule::stages::Stage;
use ebbtide_ir::cost::SIMPLE;
use ebbtide_ir::elementwise::Vector;
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

/// Ends each name that differs between the vectors that go abreast, and stands for their number.
pub const EACH: char = '$';

/// Statements, and the text that opens and closes the loop round them, if any.
struct Segment {
    around: [String; 2],
    /// Comes before each run of that loop.
    before: String,
    text: String,
    pass: Option<usize>,
}

/// How a stage reaches what it does not compute. Each method gives Rust text.
pub trait Memory {
    /// Then a layer's stores follow all its loads, which the optimiser can so share, and flat values
    /// are made late, so that fewer are spilled round the passes.
    const IS_ROWS: bool = false;

    fn load(&mut self, buffer: Buffer, offset: Offset, k: &str) -> String;
    fn store(&mut self, buffer: Buffer, k: &str, value: &str) -> String;
    /// The lanes that lie in these cells and in the stage's.
    fn mask(&mut self, cells: Bounds) -> String;
    fn number(&self, index: usize) -> String;

    /// What goes with the pass that has just been written.
    fn round_pass(&mut self, _pass: usize) -> RoundPass {
        RoundPass::default()
    }
}

#[derive(Default)]
pub struct RoundPass {
    /// Comes before the loop, once for each vector.
    pub start: String,
    /// Comes before the loop, once for the vectors that go through it together.
    pub before: String,
    /// Ends each layer.
    pub advance: String,
}

pub struct Body<'a, M> {
    graph: &'a Graph,
    stage: &'a Stage,
    pub memory: M,
    segments: Vec<Segment>,
    /// The statements of the segment under way.
    text: String,
    /// Those that end it.
    stores: String,
    pub column_elements: usize,
    /// Where each value that outlives its pass is kept.
    pub slots: BTreeMap<usize, usize>,
    /// The layered steps that the current pass already has in variables.
    in_scope: BTreeSet<usize>,
    /// The layers in which the current pass does otherwise than in the one above.
    seams: BTreeSet<i32>,
    /// Those that were put off, and are in variables now.
    flat_in_scope: BTreeSet<usize>,
    is_in_pass: bool,
}

impl<'a, M: Memory> Body<'a, M> {
    /// `in_pass` has further statements for each pass.
    pub fn new(graph: &'a Graph, stage: &'a Stage, memory: M, in_pass: &[String]) -> Self {
        let Stage { column, passes, .. } = stage;
        let (
            segments,
            text,
            stores,
            column_elements,
            slots,
            in_scope,
            seams,
            flat_in_scope,
            is_in_pass,
        ) = Default::default();
        let mut body = Self {
            graph,
            stage,
            memory,
            segments,
            text,
            stores,
            column_elements,
            slots,
            in_scope,
            seams,
            flat_in_scope,
            is_in_pass,
        };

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
            for id in flat {
                if !body.is_put_off(id) {
                    body.step(id);
                }
            }
            if let Some(first) = in_pass.get(pass).filter(|_| !layered.is_empty()) {
                body.pass(pass, &layered, first);
            }
        }
        body.column_elements = busy_until.len() * slot_size;
        body.end_segment(String::new(), Default::default(), None);
        body
    }

    /// The statements for this many vectors, which go through each pass together.
    pub fn text(&self, abreast: usize) -> String {
        self.text_with(abreast, |_| true, |_, _| None)
    }

    /// The same, but they go through some passes one after another. `own_loop` may give the text for
    /// a pass of some vectors.
    pub fn text_with(
        &self,
        abreast: usize,
        is_together: impl Fn(usize) -> bool,
        mut own_loop: impl FnMut(usize, Range<usize>) -> Option<String>,
    ) -> String {
        let mut all = String::new();
        for Segment { around: [open, close], before, text, pass } in &self.segments {
            let count = if pass.is_none_or(&is_together) { abreast } else { 1 };
            for vectors in (0..abreast).step_by(count).map(|first| first..first + count) {
                let usual = || format!("{open}{}{close}", for_some(text, vectors.clone()));
                all += before;
                all += &pass.and_then(|pass| own_loop(pass, vectors.clone())).unwrap_or_else(usual);
            }
        }
        all
    }

    fn end_segment(&mut self, before: String, around: [String; 2], pass: Option<usize>) {
        self.segments.push(Segment { around, before, text: std::mem::take(&mut self.text), pass });
    }

    fn add_before_pass(&mut self, text: &str) {
        self.segments.last_mut().expect("a segment ends before each pass").text += text;
    }

    fn pass(&mut self, pass: usize, steps: &[usize], first: &str) {
        let Stage { column, passes, .. } = self.stage;
        for id in steps.iter().filter(|&&id| !column.steps[id].is_elementwise()) {
            line!(self.text, "let mut carry{id}{EACH} = splat(0.0);");
        }
        self.end_segment(String::new(), Default::default(), None);
        self.is_in_pass = true;
        self.text += first;
        steps.iter().for_each(|&id| self.step(id));
        let (layers, reverse) =
            (passes.passes[pass].layers, passes.passes[pass].reverse == Some(true));
        let RoundPass { start, before, advance } = self.memory.round_pass(pass);
        self.add_before_pass(&start);
        self.text += &(std::mem::take(&mut self.stores) + &advance);
        // The guarded form seldom runs, and is not worth compiling three times.
        let seams = std::mem::take(&mut self.seams);
        let [top, bottom] = [1, layers as i32 - 1]
            .map(|seam| if seams.contains(&seam) { "!GUARDED" } else { "false" });
        let around = match seams.is_empty() {
            true if reverse => [format!("for k in (0..{layers}isize).rev() {{\n"), "}\n".into()],
            true => [format!("for k in 0..{layers}isize {{\n"), "}\n".into()],
            false => {
                let head = format!("peeled([{top}, {bottom}], {layers}, {reverse}");
                [format!("{head}, #[inline(always)] |k: isize| {{\n"), "});\n".into()]
            }
        };
        self.end_segment(before, around, Some(pass));
        self.in_scope.clear();
        self.is_in_pass = false;
        // A row is as near as the stack.
        self.flat_in_scope
            .retain(|&id| !matches!(column.steps[id].action, Action::Load { offset: [_, 0], .. }));
        for id in steps.iter().filter(|&&id| column.steps[id].gives_one_layer()) {
            line!(self.text, "let v{id}{EACH} = carry{id}{EACH};");
        }
    }

    fn step(&mut self, id: usize) {
        let Stage { column, passes, .. } = self.stage;
        let step = column.steps[id];
        let args: Vec<String> = match step.action {
            Action::Recall(_) => Vec::new(),
            _ => step.args().map(|arg| self.operand(arg)).collect(),
        };
        let (all, carry) = (args.join(", "), format!("&mut carry{id}{EACH}"));
        let value = match step.action {
            Action::Zero => "splat(0.0)".into(),
            Action::Number(index) => format!("splat({})", self.memory.number(index)),
            Action::Load { buffer, offset, layer } => {
                let layers = self.graph.nodes[buffer.node(self.graph)].layers;
                self.at_layer(layer, [layers, step.layers], |this, k| {
                    this.memory.load(buffer, offset, k)
                })
            }
            Action::Store(buffer) => {
                let k = if step.layers > 1 { "k" } else { "0" };
                let store = self.memory.store(buffer, k, &all);
                return self.store(store, step.layers);
            }
            Action::Pointwise(op) => self.pointwise(id, op, &args),
            Action::Mask(cells) => format!("keep({}, {all})", self.memory.mask(cells)),
            Action::InLayers { from, to } => {
                self.seams.extend([from, to]);
                format!("in_layers({from}, {to}, k, {all})")
            }
            // Within one pass, it is the layer just visited.
            Action::Recall(_) if passes.place[step.arg(0)] == passes.place[id] => {
                format!("core::mem::replace({carry}, v{}{EACH})", step.arg(0))
            }
            Action::Recall(layer) => {
                let layers = column.steps[step.arg(0)].layers;
                self.at_layer(layer, [layers, step.layers], |this, k| {
                    format!("load({})", this.slot(step.arg(0), k))
                })
            }
            Action::Pick(at) => {
                let reverse = passes.place[id].and_then(|pass| passes.passes[pass].reverse);
                let last = if reverse == Some(true) { 0 } else { step.layers - 1 };
                let picked = format!("core::mem::replace({carry}, {all})");
                match at == last {
                    true => picked,
                    false => {
                        self.seams.extend([at as i32, at as i32 + 1]);
                        format!("if k == {at} {{ {picked} }} else {{ {all} }}")
                    }
                }
            }
            Action::Cumsum { .. } if args.len() == 2 => {
                format!("accumulate_product::<GUARDED>({carry}, {all})")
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
        line!(self.text, "let v{id}{EACH} = {value};");
        self.in_scope.insert(id);
        if self.slots.contains_key(&id) {
            self.store(format!("store({}, v{id}{EACH});", self.slot(id, "k")), step.layers);
        }
    }

    fn store(&mut self, statement: String, layers: usize) {
        let text = if M::IS_ROWS && layers > 1 { &mut self.stores } else { &mut self.text };
        line!(text, "{statement}");
    }

    /// Whether a flat step waits until something needs it. A division is better begun early.
    fn is_put_off(&self, id: usize) -> bool {
        let step = self.stage.column.steps[id];
        let is_quick = match step.action {
            Action::Pointwise(op) => op.traits().cost == SIMPLE,
            action => matches!(action, Action::Load { .. }),
        };
        M::IS_ROWS && step.layers == 1 && is_quick
    }

    /// The variable that holds a step, fetched first if this pass has not met it yet.
    fn operand(&mut self, id: usize) -> String {
        let column = &self.stage.column;
        if self.is_put_off(id) && self.flat_in_scope.insert(id) {
            if std::mem::take(&mut self.is_in_pass) {
                let layer = std::mem::take(&mut self.text);
                self.step(id);
                let before = std::mem::replace(&mut self.text, layer);
                self.add_before_pass(&before);
                self.is_in_pass = true;
            } else {
                self.step(id);
            }
        }
        if column.height(id) > 1 && self.in_scope.insert(id) {
            if self.stage.passes.place[id].is_none() {
                self.step(id);
            } else {
                line!(self.text, "let v{id}{EACH} = load({});", self.slot(id, "k"));
            }
        }
        format!("v{id}{EACH}")
    }

    fn slot(&self, id: usize, k: &str) -> String {
        format!("slot(kept{EACH}, {}, {k})", self.slots[&id])
    }

    /// In a pass over `within` layers, reads one of `layers`, given the way to read layer `k`.
    fn at_layer(
        &mut self,
        layer: Layer,
        [layers, within]: [usize; 2],
        read: impl Fn(&mut Self, &str) -> String,
    ) -> String {
        match layer {
            Layer::At(at) => {
                assert!(at < layers);
                read(self, &at.to_string())
            }
            Layer::Down(0) if layers >= within => read(self, "k"),
            Layer::Down(down) => {
                let [from, to] = [-down, layers as i32 - down];
                self.seams.extend([from, to]);
                let value = read(self, &format!("(k + {down})"));
                format!("if is_within({from}, {to}, k) {{ {value} }} else {{ splat(0.0) }}")
            }
        }
    }

    /// A test gives a lane mask `m`, beside the 0 or 1 that is its value.
    fn pointwise(&mut self, id: usize, op: Pointwise, args: &[String]) -> String {
        let Stage { column, passes, .. } = self.stage;
        let truth = |position: usize| {
            let arg = column.steps[id].arg(position);
            let in_scope = column.steps[arg].layers == 1 || passes.place[arg] == passes.place[id];
            match column.steps[arg].action {
                Action::Pointwise(op) if op.is_test() && in_scope => format!("m{arg}{EACH}"),
                _ => format!("truth(v{arg}{EACH})"),
            }
        };
        let is_zero = |at: usize| column.steps[column.steps[id].arg(at)].action == Action::Zero;
        // Whether a choice tests that this side of it is positive.
        let is_tested = |at: usize| {
            let test = column.steps[column.steps[id].arg(0)];
            test.action == Action::Pointwise(Pointwise::Binary(ebbtide_ir::Binary::Less))
                && column.steps[test.arg(0)].action == Action::Zero
                && test.arg(1) == column.steps[id].arg(at)
        };
        let call = match op {
            Pointwise::Select if is_zero(2) && is_tested(1) => format!("if_positive({})", args[1]),
            Pointwise::Select if is_zero(1) && is_tested(2) => {
                format!("unless_positive({})", args[2])
            }
            // With AVX2, the optimiser would test the mask again to find these out.
            Pointwise::Select if is_zero(2) => format!("keep({}, {})", truth(0), args[1]),
            Pointwise::Select if is_zero(1) => format!("keep(not({}), {})", truth(0), args[2]),
            Pointwise::Select => format!("select({}, {}, {})", truth(0), args[1], args[2]),
            Pointwise::MulAdd { negates_product, negates_addend, scaled } => {
                // The negations become part of the instruction.
                let signed = |negates: bool, x| if negates { format!("op_neg({x})") } else { x };
                let a = signed(!negates_product, args[0].clone());
                let c = signed(negates_addend, args[2].clone());
                format!("minus_scaled::<{}>({c}, {a}, {})", guard(scaled), args[1])
            }
            Pointwise::Gather { table, last } => {
                let (index, last) = (&args[0], self.memory.number(last));
                format!("gather(*arrays.add({table}), keep(is_index({index}, {last}), {index}))")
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
        if !op.is_test() {
            return call;
        }
        line!(self.text, "let m{id}{EACH} = {call};");
        format!("keep(m{id}{EACH}, splat(1.0))")
    }
}

/// The statements once for each of the vectors that go abreast.
pub fn for_each(text: &str, abreast: usize) -> String {
    for_some(text, 0..abreast)
}

fn for_some(text: &str, vectors: Range<usize>) -> String {
    vectors.map(|nth| text.replace(EACH, &format!("_{nth}"))).collect()
}

fn guard(scaled: bool) -> &'static str {
    if scaled { "GUARDED" } else { "false" }
}
