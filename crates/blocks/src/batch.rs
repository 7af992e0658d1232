//! The plan of a batch: how far each value is needed, and which of its steps share a sweep.

use crate::margin::Margin;
use crate::queue::{Kind, Node, Pattern};
use crate::sweep::SweepPlan;
use crate::{Layout, Tuning};
use ebbtide_kernels::Library;
use ebbtide_kernels::rows::{Place, RowKernel};
use rustc_hash::FxHashMap;
use std::ops::Range;
use std::sync::Arc;

/// All batches with one pattern share it. Only its sweeps may differ from block to block.
pub struct Plan {
    /// The stored values that it reads, and how far beyond the wanted cells.
    pub inputs: Vec<(usize, Margin)>,
    /// The values that it keeps, and how far beyond those they are right.
    pub results: Vec<(usize, Margin)>,
    /// The widest margin of any value.
    pub span: Margin,
    pub sweeps: Vec<Part>,
}

pub struct Part {
    pub nodes: Range<usize>,
    pub plan: Arc<SweepPlan>,
    /// The values that no later sweep of the batch uses.
    pub spent: Vec<usize>,
}

impl Plan {
    /// A sweep has at most so many `steps`.
    pub fn new(
        pattern: &Pattern,
        steps: usize,
        is_lone: bool,
        (layout, library, tuning): (&Layout, &Library, &Tuning),
    ) -> Self {
        let Needs { margins, span } = Needs::of(pattern, library);
        let needed = |value: usize| Some((value, margins[value]?));
        let made_by = |nodes: &[Node]| Vec::from_iter(nodes.iter().flat_map(|it| it.outs.clone()));
        let made = made_by(&pattern.nodes);
        let inputs = (0..margins.len()).filter(|value| !made.contains(value));

        let (mut is_kept, mut is_read) = (vec![false; margins.len()], vec![false; margins.len()]);
        pattern.kept.iter().for_each(|&(value, _)| is_kept[value] = true);
        let mut sweeps = Vec::new();
        for nodes in cut(pattern, steps).into_iter().rev() {
            let made = made_by(&pattern.nodes[nodes.clone()]);
            let stored = made.iter().filter(|&&value| is_kept[value] || is_read[value]);
            let part = Pattern {
                layers: pattern.layers.clone(),
                kept: stored.copied().filter_map(needed).collect(),
                nodes: pattern.nodes[nodes.clone()].into(),
                steps: Vec::new(),
            };
            // Among several, the next sweep follows so closely that its rows should stay in the cache.
            let lasting = part.kept.iter().filter(|&&(value, _)| is_lone || is_kept[value]);
            let layers = lasting.map(|&(value, _)| pattern.layers[value]).sum();
            let streams = layout.field_bytes(layers) > tuning.cached_bytes;
            let plan = SweepPlan::new(&part, library, streams);
            let used = plan.inputs.iter().chain(&plan.results);
            let spent = used.copied().filter(|&value| !is_read[value]).collect();
            plan.inputs.iter().for_each(|&value| is_read[value] = true);
            sweeps.extend((!plan.is_idle()).then(|| Part { nodes, plan: plan.into(), spent }));
        }
        sweeps.reverse();
        Self {
            inputs: inputs.filter_map(needed).collect(),
            results: pattern.kept.iter().filter_map(|&(value, _)| needed(value)).collect(),
            span,
            sweeps,
        }
    }
}

/// The nodes of each sweep.
fn cut(pattern: &Pattern, steps: usize) -> Vec<Range<usize>> {
    let inner = pattern.steps.iter().copied().step_by(steps).skip(1);
    let edges = Vec::from_iter([0].into_iter().chain(inner).chain([pattern.nodes.len()]));
    edges.windows(2).map(|pair| pair[0]..pair[1]).collect()
}

/// They hold for either form of each kernel, and so however a block cuts the batch into sweeps.
struct Needs {
    /// By value, unless nothing depends on it.
    margins: Vec<Option<Margin>>,
    span: Margin,
}

impl Needs {
    fn of(pattern: &Pattern, library: &Library) -> Self {
        let mut this = Self { margins: vec![None; pattern.layers.len()], span: Margin::default() };
        pattern.kept.iter().for_each(|&(value, margin)| this.margins[value] = Some(margin));
        for node in pattern.nodes.iter().rev() {
            match (node.kind, node.args.first()) {
                (Kind::Kernel(kernel), _) => {
                    this.trace(node, library.row_kernel(kernel).expect("it works on fields"))
                }
                (Kind::Sink, Some(&Some(value))) => _ = this.margins[value].get_or_insert_default(),
                _ => {}
            }
        }
        this
    }

    fn trace(&mut self, node: &Node, kernel: &RowKernel) {
        for form in [&kernel.exact].into_iter().chain(&kernel.quick) {
            let outputs = node.outs.clone().enumerate();
            let outputs =
                outputs.flat_map(|(at, out)| Some((Place::Output(at), self.margins[out]?)));
            let mut needed = FxHashMap::from_iter(outputs);
            for link in form.stages.iter().rev().flat_map(|stage| &stage.links) {
                if let Some(&written) = needed.get(&link.written) {
                    needed.entry(link.read).or_default().cover(written, link.offset);
                }
            }
            for (place, margin) in needed {
                self.span = self.span.max(margin);
                if let Place::Input(at) = place {
                    let value = node.args[at].expect("rows are of fields");
                    self.margins[value].get_or_insert_default().cover(margin, [0, 0]);
                }
            }
        }
    }
}
