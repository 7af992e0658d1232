//! Which cells of each value have to be computed: those that are needed and may not be zero.
//!
//! A model computes on whole padded arrays and trims the result, and its adjoint pads cotangents
//! with zeros. Neither costs anything here.

use crate::frame::{Bounds, opposite};
use crate::graph::{Graph, Kind, Pointwise};
use ebbtide_ir::{Binary, Unary};

pub struct Regions {
    /// Outside this a value counts as zero, whatever its expression gives. `None` is nowhere.
    pub support: Vec<Option<Bounds>>,
    /// The part of the support that some output or check depends on.
    pub computed: Vec<Option<Bounds>>,
    /// Whether a value comes after a `Scale`, so that the sign of its zeros is free.
    pub signless: Vec<bool>,
}

impl Regions {
    pub fn of(graph: &Graph) -> Self {
        let signless = graph.signless();
        let support = supports(graph, &signless);
        let mut computed = vec![None; graph.nodes.len()];
        for &id in graph.outputs.iter().chain(graph.checks.iter().map(|(id, _)| id)) {
            computed[id] = support[id];
        }
        for (id, node) in graph.nodes.iter().enumerate().rev() {
            let read = computed[id].map(|cells: Bounds| cells.moved(node.offset()));
            for &arg in &node.args {
                computed[arg] = hull(computed[arg], overlap(read, support[arg]));
            }
        }
        Self { support, computed, signless }
    }

    /// For a frame without edges, where a value is computed everywhere or nowhere.
    pub fn endless(graph: &Graph) -> Self {
        let mut regions = Self::of(graph);
        let all = regions.support.iter_mut().chain(&mut regions.computed);
        all.flatten().for_each(|cells| *cells = Bounds::EVERYWHERE);
        regions
    }

    /// Whether rings hold zeros round their cells. Only adjoint products have a use for those.
    pub fn pads_rings(&self) -> bool {
        self.signless.contains(&true)
    }
}

/// Where the sign of a zero matters, only +0 may be left out.
fn supports(graph: &Graph, signless: &[bool]) -> Vec<Option<Bounds>> {
    let mut support: Vec<Option<Bounds>> = Vec::with_capacity(graph.nodes.len());
    for (id, node) in graph.nodes.iter().enumerate() {
        let of = |position: usize| support[node.args[position]];
        let keeps_zero = |position: usize| {
            matches!(graph.nodes[node.args[position]].kind,
                Kind::Number { finite: true, positive, .. } if positive || signless[id])
        };
        let cells = match node.kind {
            Kind::Zero => None,
            Kind::Cumsum { .. } if node.args.len() == 2 => overlap(of(0), of(1)),
            Kind::Pointwise(Pointwise::MulAdd { scaled: true, .. }) => {
                hull(overlap(of(0), of(1)), of(2))
            }
            Kind::Copy | Kind::Sum | Kind::Cumsum { .. } => of(0),
            Kind::Window { offset, .. } => of(0).map(|cells| cells.moved(opposite(offset))),
            Kind::Tridiagonal { guard: None } => of(3),
            Kind::SetLayer { .. } => hull(of(0), of(1)),
            Kind::Pointwise(Pointwise::Select) => hull(of(1), of(2)),
            Kind::Pointwise(Pointwise::Unary(Unary::Neg)) if signless[id] => of(0),
            Kind::Pointwise(Pointwise::Binary(binary)) => match binary {
                Binary::Add | Binary::Sub => hull(of(0), of(1)),
                Binary::Scale => overlap(of(0), of(1)),
                Binary::Mul if keeps_zero(1) => of(0),
                Binary::Mul if keeps_zero(0) => of(1),
                _ => Some(node.bounds),
            },
            _ => Some(node.bounds),
        };
        support.push(overlap(cells, Some(node.bounds)));
    }
    support
}

fn hull(a: Option<Bounds>, b: Option<Bounds>) -> Option<Bounds> {
    a.into_iter().chain(b).reduce(Bounds::hull)
}

fn overlap(a: Option<Bounds>, b: Option<Bounds>) -> Option<Bounds> {
    Some(a?.overlap(b?))
}
