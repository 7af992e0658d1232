//! The graph of a kernel's quick form, which leaves out what deals only with NaNs.
//!
//! Each value of a quick form is right or NaN, and a NaN in an output calls in the guarded form. So
//! `select(g != g && c, r, t)` may be taken for `t`, if `t` shows every NaN of `g`: it is right where
//! `g` is a number, and NaN elsewhere. An adjoint steers its marks for infinities by such selections.

use crate::frame::Bounds;
use crate::graph::{Graph, Kind, Node, Pointwise};
use crate::schedule::regions::Regions;
use ebbtide_ir::Binary;
use ebbtide_ir::elementwise::Nan;

/// How many operations back a condition, or a NaN, is followed.
const DEPTH: usize = 6;

/// `None` if a NaN from an unguarded `Scale` could change an output without showing in it.
pub fn quick_form(graph: &Graph, regions: &Regions) -> Option<Graph> {
    let scaled = graph.scaled();
    let bare = with_bare_marks(graph, regions);
    let proof = Proof { nodes: &bare.nodes, support: &regions.support };
    let (mut quick, mut stand_ins) = (bare.clone(), Vec::new());
    for (id, node) in quick.nodes.iter_mut().enumerate() {
        let is_select = node.kind == Kind::Pointwise(Pointwise::Select);
        // Other conditions test data, such as observations, in which NaNs are usual.
        let is_skipped = is_select && scaled[node.args[0]] && proof.is_otherwise_or_nan(id);
        node.args.iter_mut().for_each(|arg| *arg = stand_ins[*arg]);
        stand_ins.push(if is_skipped { node.args[2] } else { id });
        if is_skipped {
            // It may still be an output.
            (node.kind, node.args) = (Kind::Copy, vec![node.args[2]]);
        }
    }
    // A stand-in may be NaN in vain, as the value that it stands for might have been.
    let mut may_be_nan = scaled.clone();
    stand_ins.iter().zip(scaled).for_each(|(&stand_in, scaled)| may_be_nan[stand_in] |= scaled);

    let is_live = live(&quick);
    let hides = |node: &Node| hidden_by(node).iter().any(|&arg| may_be_nan[arg]);
    let can_hide = quick.checks.iter().any(|&(id, _)| may_be_nan[id])
        || quick.nodes.iter().zip(&is_live).any(|(node, &is_live)| is_live && hides(node));
    (!can_hide).then(|| if quick == *graph { quick } else { only(quick, &is_live) })
}

/// A mark `x - x` is zero or NaN, so it is itself right or NaN for its product with any cotangent.
/// A solve's marks then need not wait between its passes, since few layers have one of their own.
fn with_bare_marks(graph: &Graph, regions: &Regions) -> Graph {
    let is = |id: usize, f| graph.nodes[id].kind == Kind::Pointwise(Pointwise::Binary(f));
    let mut bare = graph.clone();
    for (id, node) in bare.nodes.iter_mut().enumerate().filter(|&(id, _)| is(id, Binary::Scale)) {
        let mark = node.args[1];
        let is_mark =
            is(mark, Binary::Sub) && graph.nodes[mark].args[0] == graph.nodes[mark].args[1];
        if is_mark && node.layers > 1 && regions.support[id] == regions.support[mark] {
            (node.kind, node.args) = (Kind::Copy, vec![mark]);
        }
    }
    bare
}

/// For each input, whether a NaN in it could change an output without showing there.
pub fn hiding_inputs(graph: &Graph) -> Vec<bool> {
    let (is_live, mut hides) = (live(graph), vec![false; graph.nodes.len()]);
    for (id, node) in graph.nodes.iter().enumerate().rev().filter(|&(id, _)| is_live[id]) {
        let args = if hides[id] { &node.args } else { hidden_by(node) };
        args.iter().for_each(|&arg| hides[arg] = true);
    }
    hides.truncate(graph.inputs);
    hides
}

/// See [`RowKernel::origins`](crate::RowKernel::origins).
pub fn origins(graph: &Graph) -> Vec<(bool, Vec<usize>)> {
    let scaled = graph.scaled();
    let of_output = |&output: &usize| {
        let mut leads = Vec::from_iter((0..graph.nodes.len()).map(|id| id == output));
        for (id, node) in graph.nodes.iter().enumerate().rev() {
            node.args.iter().for_each(|&arg| leads[arg] |= leads[id]);
        }
        (scaled[output], (0..graph.inputs).filter(|&input| leads[input]).collect())
    };
    graph.outputs.iter().map(of_output).collect()
}

/// The operands whose NaNs may change a node's value to another number.
fn hidden_by(node: &Node) -> &[usize] {
    match node.kind {
        Kind::Pointwise(Pointwise::Select) => &node.args[..1],
        Kind::Pointwise(op) if op.traits().nan == Nan::MayHide => &node.args,
        _ => &[],
    }
}

struct Proof<'a> {
    nodes: &'a [Node],
    support: &'a [Option<Bounds>],
}

impl Proof<'_> {
    /// Whether a selection differs from its last operand only where that is NaN in a quick form.
    fn is_otherwise_or_nan(&self, id: usize) -> bool {
        let [condition, _, otherwise] = self.nodes[id].args[..] else { return false };
        let extent = |id: usize| (self.nodes[id].layers, self.nodes[id].bounds, self.support[id]);
        extent(id) == extent(otherwise) && self.implies_nan(condition, otherwise, DEPTH)
    }

    fn implies_nan(&self, condition: usize, id: usize, depth: usize) -> bool {
        let Node { kind: Kind::Pointwise(Pointwise::Binary(op)), args, .. } =
            &self.nodes[condition]
        else {
            return false;
        };
        match op {
            Binary::NotEqual => {
                args[0] == args[1] && self.shows(id, args[0], self.support[id], DEPTH)
            }
            Binary::And => depth > 0 && args.iter().any(|&x| self.implies_nan(x, id, depth - 1)),
            _ => false,
        }
    }

    /// Whether a node is NaN wherever another is, in these cells. Outside them both forms give zero.
    fn shows(&self, id: usize, nan: usize, cells: Option<Bounds>, depth: usize) -> bool {
        let Node { kind, args, .. } = &self.nodes[id];
        let passes = matches!(kind, Kind::Copy | Kind::Pointwise(Pointwise::Binary(Binary::Scale)));
        // Outside its support, not even a quick product is computed.
        let is_computed = cells.is_none_or(|x| self.support[id].is_some_and(|own| own.contains(x)));
        id == nan
            || passes
                && is_computed
                && depth > 0
                && args.iter().any(|&arg| self.shows(arg, nan, cells, depth - 1))
    }
}

fn live(graph: &Graph) -> Vec<bool> {
    let mut is_live = vec![false; graph.nodes.len()];
    let checked = graph.checks.iter().map(|&(id, _)| id);
    (0..graph.inputs).chain(graph.outputs.clone()).chain(checked).for_each(|id| is_live[id] = true);
    for (id, node) in graph.nodes.iter().enumerate().rev() {
        if is_live[id] {
            node.args.iter().for_each(|&arg| is_live[arg] = true);
        }
    }
    is_live
}

fn only(mut graph: Graph, is_kept: &[bool]) -> Graph {
    let before = |count: &mut usize, &is_kept: &bool| {
        Some(std::mem::replace(count, *count + usize::from(is_kept)))
    };
    let places = Vec::from_iter(is_kept.iter().scan(0, before));
    let nodes = graph.nodes.into_iter().zip(is_kept);
    graph.nodes = nodes.filter_map(|(node, &is_kept)| is_kept.then_some(node)).collect();
    let args = graph.nodes.iter_mut().flat_map(|node| &mut node.args);
    let checked = graph.checks.iter_mut().map(|(id, _)| id);
    args.chain(&mut graph.outputs).chain(checked).for_each(|id| *id = places[*id]);
    graph
}

#[test]
fn a_cotangents_size_shows_its_nans_and_its_sign_does_not() {
    use ebbtide_ir::Unary;
    let has_quick_form = |f| {
        let bounds = Bounds::centred([4, 4], [4, 4]);
        let node = |kind, args: &[usize]| Node { kind, args: args.into(), layers: 1, bounds };
        let nodes = vec![
            node(Kind::Input, &[]),
            node(Kind::Pointwise(Pointwise::Binary(Binary::Scale)), &[0, 0]),
            node(Kind::Pointwise(Pointwise::Unary(f)), &[1]),
        ];
        let graph = Graph { nodes, inputs: 1, outputs: vec![2], checks: Vec::new() };
        quick_form(&graph, &Regions::of(&graph)).is_some()
    };
    assert!(has_quick_form(Unary::Abs) && !has_quick_form(Unary::Sign));
}
