//! Gathers the kernels of all ranks into one library's source.

use crate::emit::{Code, PARAMETERS, SHARE, direct, rows};
use crate::graph::{Graph, Kind};
use crate::product::UNPLACED;
use crate::quick::quick_form;
use crate::rows::RowKernel;
use crate::schedule::{Storage, regions::Regions, schedule};
use ebbtide_ir::{Block, Fused, Op, Sweeps, Value};
use rayon::prelude::*;
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::sync::Arc;

/// The Rust text of a job's kernels, for any processor.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Source {
    pub(crate) text: String,
    pub(crate) kernels: Vec<Exports>,
}

/// What a library has for one kernel.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) enum Exports {
    Whole(Variants, Sharing),
    Rows(RowKernel),
    /// Nothing, since its loops are built in.
    Product,
}

/// How far a kernel's calls may be shared among threads.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Sharing {
    pub most: usize,
    /// The time for each column of its frame, in elements that are copied.
    pub column_size: usize,
}

/// About so many operations of a kernel take as long as copying an element.
const OPERATIONS_A_COPY: usize = 8;

enum Written {
    Whole(Vec<(Variants, Code)>),
    Rows(rows::RowCode),
}

/// Guarding every product against zero times NaN is slow and seldom needed. So a kernel with such
/// products is built twice, and the guarded one runs only if the quick one's output is not finite.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Variants {
    pub quick: bool,
    pub guarded: bool,
}

/// What is known of all the calls of one kernel.
pub(crate) struct Calls {
    /// For each of its numbers, the value that they share, if they do.
    pub numbers: Vec<Option<f64>>,
    /// The most rows and columns of any.
    pub frame: [usize; 2],
}

impl Calls {
    pub fn is_large(&self, tuning: &Tuning) -> bool {
        self.frame[0] * self.frame[1] >= tuning.least_shared
    }

    /// Into how many runs of rows it may be cut, if each starts so many turns early.
    pub fn most_bands(&self, warm_up: i32, tuning: &Tuning) -> usize {
        if self.is_large(tuning) { (self.frame[0] / (1 + warm_up as usize)).max(2) } else { 1 }
    }
}

/// What chooses a kernel's shape. It changes no bit of a result.
#[derive(Clone, Copy, Debug)]
pub struct Tuning {
    /// With this many columns in its frame, it is written so that threads can share it.
    pub least_shared: usize,
}

impl Default for Tuning {
    fn default() -> Self {
        Self { least_shared: 8 << 10 }
    }
}

/// Rewrites the pure stretches of every block into [`Op::Fused`] calls. Those on a block's fields
/// become [`RowKernel`]s, and no other kernel touches a field.
pub fn fuse(ranks: &mut [Sweeps]) -> Source {
    fuse_with(ranks, &Tuning::default())
}

/// Makes the same calls, but no code for them. That is enough to tell their memory, and far quicker.
pub fn outline(ranks: &mut [Sweeps]) {
    ranks.par_iter_mut().for_each(crate::cut::cut);
}

/// A graph, and whether it is on a block's fields.
type Kernel = (Graph, bool);

/// [`fuse`] with another threshold, so that tests can give small kernels every shape.
pub fn fuse_with(ranks: &mut [Sweeps], tuning: &Tuning) -> Source {
    let calls: Vec<Vec<(Kernel, Vec<f64>)>> = ranks
        .par_iter_mut()
        .map(|sweeps| {
            crate::cut::cut(sweeps);
            let calls = fused_in(Sweeps::blocks_mut(&mut sweeps.phases));
            let is_field = |&value: &Value| sweeps.tables[value].is_field;
            let each = calls.into_iter().map(|call| {
                let (graph, numbers) = Graph::of(&call.body, &sweeps.tables);
                ((graph, call.body.results.iter().any(is_field)), numbers)
            });
            each.collect()
        })
        .collect();

    let mut kernels: Vec<(&Kernel, Calls)> = Vec::new();
    let mut index_of: FxHashMap<&Kernel, usize> = FxHashMap::default();
    let mut fused = Vec::new();
    for (sweeps, calls) in ranks.iter_mut().zip(&calls) {
        for (call, (kernel, numbers)) in
            fused_in(Sweeps::blocks_mut(&mut sweeps.phases)).into_iter().zip(calls)
        {
            let index = *index_of.entry(kernel).or_insert_with(|| {
                let numbers = numbers.iter().copied().map(Some).collect();
                kernels.push((kernel, Calls { numbers, frame: [0; 2] }));
                kernels.len() - 1
            });
            let calls = &mut kernels[index].1;
            calls.frame = [0, 1].map(|axis| calls.frame[axis].max(numbers[axis] as usize));
            for (shared, number) in calls.numbers.iter_mut().zip(numbers) {
                *shared = shared.filter(|shared| shared.to_bits() == number.to_bits());
            }
            (call.kernel, call.numbers) = (index as u32, numbers.clone());
            fused.push(call);
        }
    }

    let write = |((graph, is_on_fields), calls): &(&Kernel, Calls)| match is_on_fields {
        true => Written::Rows(rows::emit(graph, &calls.numbers)),
        false => Written::Whole(codes(graph, calls, tuning)),
    };
    let written: Vec<_> = kernels.par_iter().map(write).collect();
    for call in fused {
        if let Written::Whole(codes) = &written[call.kernel as usize] {
            let each = codes.iter().map(|(_, code)| code.scratch(&call.numbers));
            call.scratch = each.max().unwrap_or(0);
        }
    }

    let (mut source, mut shared) = (Source::default(), BTreeMap::new());
    for (index, written) in written.into_iter().enumerate() {
        match written {
            Written::Whole(codes) => source.add_whole(&kernels[index].0.0, &codes),
            Written::Rows(code) => {
                shared.extend(code.shared);
                source.text += &format!("mod kernel{index} {{\n{}}}\n", code.text);
                source.kernels.push(Exports::Rows(code.kernel));
            }
        }
    }
    for (name, text) in shared {
        source.text += &format!("mod {name} {{\n{text}}}\n");
    }
    source.add_products(ranks);
    source
}

impl Source {
    /// Gives each line of the model one kernel for its products, so that a profile tells them apart.
    fn add_products(&mut self, ranks: &mut [Sweeps]) {
        let mut of_line = FxHashMap::default();
        for Sweeps { tables, phases } in ranks {
            let calls = calls_in(Sweeps::blocks_mut(phases)).into_iter();
            for call in calls.filter(|call| call.kernel == UNPLACED) {
                let line = tables.sites.get(call.body.insts[0].site.line as usize).cloned();
                call.kernel = *of_line.entry(line).or_insert_with(|| {
                    self.kernels.push(Exports::Product);
                    self.kernels.len() as u32 - 1
                });
            }
        }
    }

    fn add_whole(&mut self, graph: &Graph, codes: &[(Variants, Code)]) {
        let (index, mut entries) = (self.kernels.len(), String::new());
        for (nth, (variants, code)) in codes.iter().enumerate() {
            self.text += &format!("mod code{index}_{nth} {{\nuse crate::*;\n{}}}\n", code.text);
            for (wanted, name) in [(variants.quick, "quick"), (variants.guarded, "guarded")] {
                if wanted {
                    entries += &format!(
                        "#[export_name = concat!(module_path!(), \"::{name}\")]\n\
                         unsafe extern \"C\" fn {name}({PARAMETERS}, {SHARE}) -> Verdict {{\n\
                         super::code{index}_{nth}::walk::<{}>(arrays, scratch, numbers, nth, shares)\n}}\n",
                        name == "guarded",
                    );
                }
            }
        }
        self.text += &format!("mod kernel{index} {{\nuse crate::*;\n{entries}}}\n");
        let variants = Variants {
            quick: codes.iter().any(|(variants, _)| variants.quick),
            guarded: codes.iter().any(|(variants, _)| variants.guarded),
        };
        let [copied, work] = copied_and_work(graph);
        let most = codes.iter().map(|(_, code)| code.most_shares).min().unwrap_or(1);
        let column_size = copied / 2 + work / OPERATIONS_A_COPY;
        self.kernels.push(Exports::Whole(variants, Sharing { most, column_size }));
    }
}

/// One code for both forms, or one for each if their graphs differ.
fn codes(graph: &Graph, calls: &Calls, tuning: &Tuning) -> Vec<(Variants, Code)> {
    let (quick, guarded) = (quick_form(graph, &Regions::of(graph)), graph.scaled().contains(&true));
    let forms = match &quick {
        Some(quick) if quick != graph => vec![
            (quick, Variants { quick: true, guarded: false }),
            (graph, Variants { quick: false, guarded }),
        ],
        _ => vec![(graph, Variants { quick: quick.is_some(), guarded })],
    };
    let written = |(graph, variants)| (variants, code(graph, calls, tuning));
    forms.into_par_iter().map(written).collect()
}

fn code(graph: &Graph, calls: &Calls, tuning: &Tuning) -> Code {
    let regions = Regions::of(graph);
    direct::emit(graph, &regions, &schedule(graph, &regions, Storage::Direct), calls, tuning)
}

/// For each column, the elements of its arrays and the operations on them.
fn copied_and_work(graph: &Graph) -> [usize; 2] {
    let arrays = (0..graph.inputs).chain(graph.outputs.iter().copied()).map(|id| &graph.nodes[id]);
    let copied = arrays.filter(|node| !node.bounds.is_broadcast(1)).map(|node| node.layers);
    let work = graph.nodes.iter().map(|node| match node.kind {
        Kind::Pointwise(_) | Kind::Sum | Kind::Cumsum { .. } => node.layers,
        Kind::Tridiagonal { .. } => 10 * node.layers,
        _ => 0,
    });
    [copied.sum(), work.sum()]
}

/// The calls whose code is to be written.
fn fused_in<'a>(blocks: impl Iterator<Item = &'a mut Block>) -> Vec<&'a mut Fused> {
    calls_in(blocks).into_iter().filter(|call| call.kernel != UNPLACED).collect()
}

fn calls_in<'a>(blocks: impl Iterator<Item = &'a mut Block>) -> Vec<&'a mut Fused> {
    let mut found = Vec::new();
    for inst in blocks.flat_map(|block| &mut block.insts) {
        match &mut inst.op {
            Op::Fused(fused) => found.push(Arc::make_mut(fused)),
            other if other.blocks().next().is_some() => found.extend(calls_in(other.blocks_mut())),
            _ => {}
        }
    }
    found
}
