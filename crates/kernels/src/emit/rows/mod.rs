//! A kernel on a block's fields. It has no walk of its own: it lists its stages, with the rows that
//! each takes and the cells that those depend on, and the block puts them in order.

mod assembly;
mod stage;

use super::number_texts;
use crate::graph::Graph;
use crate::quick::{hiding_inputs, origins, quick_form};
use crate::rows::{Place, RowForm, RowKernel};
use crate::schedule::anneal::anneal;
use crate::schedule::column::Buffer;
use crate::schedule::regions::Regions;
use crate::schedule::stages::Layout;
use rayon::prelude::*;
use std::collections::BTreeMap;

pub struct RowCode {
    pub kernel: RowKernel,
    /// The inside of a module, whose `exact` and `quick` give the entry of a stage.
    pub text: String,
    /// The stages' modules by name. Equal stages have one, whatever their kernels.
    pub shared: BTreeMap<String, String>,
}

/// What the stages of a form have in common.
struct Context<'a> {
    graph: &'a Graph,
    layout: &'a Layout,
    numbers: &'a [String],
    is_guarded: bool,
}

impl Context<'_> {
    fn place(&self, buffer: Buffer) -> Place {
        match buffer {
            Buffer::Input(index) => Place::Input(index),
            Buffer::Output(index) => Place::Output(index),
            Buffer::Ring(id) => match self.graph.outputs.iter().position(|&out| out == id) {
                Some(index) => Place::Output(index),
                None => Place::Temporary(self.layout.rings.range(..id).count()),
            },
            Buffer::Check(_) => unreachable!("work that may fail is not fused on fields"),
        }
    }
}

pub fn emit(graph: &Graph, numbers: &[Option<f64>]) -> RowCode {
    let numbers = number_texts(numbers);
    let is_guarded = graph.scaled().contains(&true);
    let quick = is_guarded.then(|| quick_form(graph, &Regions::endless(graph))).flatten();
    let layout = |graph, is_hurried| anneal(graph, &Regions::endless(graph), is_hurried);
    let own = quick.as_ref().filter(|&quick| quick != graph);
    let (exact_layout, own_layout) =
        rayon::join(|| layout(graph, own.is_some()), || own.map(|quick| layout(quick, false)));

    let (mut text, mut shared) = (String::from("use crate::rows::RowEntry;\n"), BTreeMap::new());
    let mut form = |name: &str, context: Context| {
        let (mut stages, mut entries) = (Vec::new(), String::new());
        let each = context.layout.stages.par_iter().zip(stage::prefetches(&context));
        let each = each.map(|(stage, prefetches)| stage::emit(&context, stage, &prefetches));
        for (stage, code) in each.collect::<Vec<_>>() {
            let module = format!("row_{:.16}", blake3::hash(code.as_bytes()).to_hex());
            line!(entries, "{} => super::{module}::run,", stages.len());
            shared.insert(module, code);
            stages.push(stage);
        }
        line!(
            text,
            "#[export_name = concat!(module_path!(), \"::{name}\")]\n\
             unsafe extern \"C\" fn {name}(stage: usize) -> RowEntry {{\n\
             match stage {{\n{entries}_ => core::hint::unreachable_unchecked() }} }}"
        );
        let temporaries = context.layout.rings.values().map(|ring| ring.layers).collect();
        RowForm { stages, temporaries, hides: hiding_inputs(context.graph) }
    };
    let numbers = &numbers[..];
    let exact = form("exact", Context { graph, layout: &exact_layout, numbers, is_guarded });
    let layout = own_layout.as_ref().unwrap_or(&exact_layout);
    let quick = quick
        .as_ref()
        .map(|graph| form("quick", Context { graph, layout, numbers, is_guarded: false }));
    RowCode { kernel: RowKernel { exact, quick, origins: origins(graph) }, text, shared }
}
