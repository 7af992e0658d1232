//! Gathers the kernels of all ranks into one library's source.

use crate::emit::{PARAMETERS, emit};
use crate::graph::Graph;
use crate::schedule::{regions::Regions, schedule};
use ebbtide_ir::{Block, Fused, Op, Sweeps};
use rayon::prelude::*;
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};
use std::sync::Arc;

/// The Rust text of a job's kernels, for any processor.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Source {
    pub(crate) text: String,
    pub(crate) kernels: Vec<Variants>,
}

/// Guarding every product against zero times NaN is slow and seldom needed. So a kernel with such
/// products is built twice, and the guarded one runs only if the quick one's output is not finite.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Variants {
    pub quick: bool,
    pub guarded: bool,
}

/// A kernel, and for each of its numbers the value that all its calls share, if they do.
type Shared = (Graph, Vec<Option<f64>>);

/// Rewrites the pure stretches of every block into [`Op::Fused`] calls.
pub fn fuse(ranks: &mut [Sweeps]) -> Source {
    let calls: Vec<Vec<(Graph, Vec<f64>)>> = ranks
        .par_iter_mut()
        .map(|sweeps| {
            crate::cut::cut(sweeps);
            let calls = fused_in(Sweeps::blocks_mut(&mut sweeps.phases));
            calls.into_iter().map(|call| Graph::of(&call.body, &sweeps.tables)).collect()
        })
        .collect();

    let mut kernels: Vec<Shared> = Vec::new();
    let mut index_of: FxHashMap<&Graph, usize> = FxHashMap::default();
    let mut fused = Vec::new();
    for (sweeps, calls) in ranks.iter_mut().zip(&calls) {
        for (call, (graph, numbers)) in
            fused_in(Sweeps::blocks_mut(&mut sweeps.phases)).into_iter().zip(calls)
        {
            let index = *index_of.entry(graph).or_insert_with(|| {
                kernels.push((graph.clone(), numbers.iter().copied().map(Some).collect()));
                kernels.len() - 1
            });
            for (shared, number) in kernels[index].1.iter_mut().zip(numbers) {
                *shared = shared.filter(|shared| shared.to_bits() == number.to_bits());
            }
            (call.kernel, call.numbers) = (index as u32, numbers.clone());
            fused.push(call);
        }
    }

    let codes: Vec<_> = kernels
        .par_iter()
        .map(|(graph, numbers)| {
            let regions = Regions::of(graph);
            emit(graph, &regions, &schedule(graph, &regions), numbers)
        })
        .collect();
    for call in fused {
        call.scratch = codes[call.kernel as usize].scratch(&call.numbers);
    }

    let mut source = Source::default();
    for (index, ((graph, _), code)) in kernels.iter().zip(&codes).enumerate() {
        let variants =
            Variants { quick: !graph.can_hide_nan(), guarded: graph.scaled().contains(&true) };
        source.text += &format!("mod kernel{index} {{\nuse crate::*;\n{}", code.text);
        for (wanted, name) in [(variants.quick, "quick"), (variants.guarded, "guarded")] {
            if wanted {
                source.text += &format!(
                    "#[export_name = concat!(module_path!(), \"::{name}\")]\n\
                     unsafe extern \"C\" fn {name}({PARAMETERS}) -> Verdict {{\n\
                     walk::<{}>(arrays, scratch, numbers)\n}}\n",
                    name == "guarded",
                );
            }
        }
        source.text += "}\n";
        source.kernels.push(variants);
    }
    source
}

fn fused_in<'a>(blocks: impl Iterator<Item = &'a mut Block>) -> Vec<&'a mut Fused> {
    let mut found = Vec::new();
    for inst in blocks.flat_map(|block| &mut block.insts) {
        match &mut inst.op {
            Op::Fused(fused) => found.push(Arc::make_mut(fused)),
            other if other.blocks().next().is_some() => found.extend(fused_in(other.blocks_mut())),
            _ => {}
        }
    }
    found
}
