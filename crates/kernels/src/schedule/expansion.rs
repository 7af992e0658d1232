//! Turns nodes of the graph, at offsets, into the steps of one stage's column.
//!
//! A value counts as zero outside its support, so a reader that goes past it needs a mask. An
//! adjoint would be full of them. Its rings therefore hold zeros round their cells, and sums and
//! products of such *clean* values need no masks either. Should another factor be NaN out there,
//! the kernel's guarded form runs, as for any zero times NaN.

use super::Storage;
use super::column::{Action, Buffer, Column, Layer};
use super::regions::Regions;
use crate::frame::{Bounds, Offset, add, opposite};
use crate::graph::{Graph, Kind, Pointwise};
use ebbtide_ir::{Binary, Unary};
use rustc_hash::FxHashMap;

/// The most zeros that a ring has on either side of a row.
pub const RING_MARGIN: i32 = 8;

pub struct Expansion<'a> {
    pub graph: &'a Graph,
    pub regions: &'a Regions,
    pub storage: Storage,
    /// The stage's cells.
    pub bounds: Bounds,
    pub is_loaded: &'a dyn Fn(usize, Offset) -> bool,
    pub column: Column,
    pub made: FxHashMap<(usize, Offset), Made>,
    pub copies: &'a mut [u32],
    pub most_steps: usize,
}

/// A node's value at an offset. It is right within its computed region.
#[derive(Clone, Copy, Default)]
pub struct Made {
    pub step: usize,
    /// Whether it is zero outside its support. Otherwise it is arbitrary there.
    is_clean: bool,
    /// Whether it is likely to be infinite or NaN outside its computed region.
    is_wild: bool,
}

impl Expansion<'_> {
    pub fn value(&mut self, id: usize, offset: Offset) -> Option<Made> {
        if let Some(&made) = self.made.get(&(id, offset)) {
            return Some(made);
        }
        let node = &self.graph.nodes[id];
        let (step, is_clean) = match self.regions.computed[id] {
            None => (self.column.zero(), true),
            Some(_) if node.kind == Kind::Input => {
                (self.load(Buffer::Input(id), id, offset), false)
            }
            Some(cells) if (self.is_loaded)(id, offset) => {
                let is_clean = self.regions.signless[id] && self.stays_in_margins(cells, offset);
                (self.load(Buffer::Ring(id), id, offset), is_clean)
            }
            Some(cells) => {
                let made = self.compute(id, cells, offset)?;
                self.made.insert((id, offset), made);
                return (self.column.steps.len() <= self.most_steps).then_some(made);
            }
        };
        let made = Made { step, is_clean, is_wild: false };
        self.made.insert((id, offset), made);
        Some(made)
    }

    /// Computes a node so many rows `ahead`, and says whether it had to be stored. An output's rows
    /// serve as its ring.
    pub fn write(&mut self, id: usize, buffer: Buffer, ahead: i32) -> Option<bool> {
        let value = self.value(id, [ahead, 0])?.step;
        let is_there = self.storage == Storage::Rows
            && buffer == Buffer::Ring(id)
            && self.graph.outputs.contains(&id);
        if !is_there {
            self.column.push(Action::Store(buffer), &[value], self.graph.nodes[id].layers);
        }
        Some(!is_there)
    }

    /// Whether a ring has zeros wherever the stage reads past its cells.
    fn stays_in_margins(&self, cells: Bounds, offset: Offset) -> bool {
        let reach = self.bounds.moved(offset);
        match self.storage {
            // Rows follow each other, so one's right margin is also the next one's left.
            Storage::Direct => {
                let overhang = (cells.low[1] - reach.low[1]).max(cells.high[1] - reach.high[1]);
                overhang <= RING_MARGIN.min(cells.low[1] + cells.high[1])
            }
            Storage::Rows => true,
        }
    }

    fn load(&mut self, buffer: Buffer, id: usize, offset: Offset) -> usize {
        let node = &self.graph.nodes[id];
        let offset =
            [0, 1].map(|axis| if node.bounds.is_broadcast(axis) { 0 } else { offset[axis] });
        let layer = if node.layers == 1 { Layer::At(0) } else { Layer::Down(0) };
        self.column.push(Action::Load { buffer, offset, layer }, &[], node.layers)
    }

    fn masked(&mut self, made: Made, cells: Bounds, offset: Offset) -> Made {
        let mask = Action::Mask(cells.moved(opposite(offset)));
        Made { step: self.column.elementwise(mask, &[made.step]), is_clean: true, ..made }
    }

    fn compute(&mut self, id: usize, cells: Bounds, offset: Offset) -> Option<Made> {
        let node = &self.graph.nodes[id];
        let (read, offset) = (cells.moved(node.offset()), add(offset, node.offset()));
        let mut made = [Made::default(); 4];
        for (made, &arg) in made.iter_mut().zip(&node.args) {
            *made = self.value(arg, offset)?;
            let support = self.regions.support[arg].filter(|support| !support.contains(read));
            if let Some(support) =
                support.filter(|_| !made.is_clean && self.storage != Storage::Rows)
            {
                *made = self.masked(*made, support, offset);
            }
        }
        let is_clean = self.storage == Storage::Rows
            || self.regions.signless[id] && self.keeps_zeros(id, &mut made, offset);
        let is_wild = made.iter().any(|made| made.is_wild) || can_overflow(node.kind);
        let args = made.map(|made| made.step);
        self.copies[id] += 1;
        let (column, layers) = (&mut self.column, node.layers);
        let step = match node.kind {
            Kind::Input | Kind::Zero => unreachable!("nothing to compute"),
            Kind::Number { index, .. } => column.push(Action::Number(index), &[], 1),
            Kind::Copy => args[0],
            Kind::Pointwise(op) => {
                column.elementwise(Action::Pointwise(op), &args[..node.args.len()])
            }
            Kind::Window { down, .. } => {
                column.window(args[0], down, self.graph.nodes[node.args[0]].layers, layers)
            }
            Kind::SetLayer { layer, add } => {
                let part = if add { column.binary(Binary::Add, args[0], args[1]) } else { args[1] };
                column.in_layers([layer as i32, layer as i32 + 1], part, args[0], layers)
            }
            Kind::Sum => {
                column.push(Action::Sum, &args[..1], self.graph.nodes[node.args[0]].layers)
            }
            Kind::Cumsum { reverse } => {
                column.push(Action::Cumsum { reverse }, &args[..node.args.len()], layers)
            }
            Kind::Tridiagonal { guard } => column.tridiagonal(args, guard, layers),
        };
        Some(Made { step, is_clean, is_wild })
    }

    /// Whether a node is clean, given its operands. A wild factor without layers is masked to make
    /// it so, which is cheaper than masking the product in every layer.
    fn keeps_zeros(&mut self, id: usize, args: &mut [Made; 4], offset: Offset) -> bool {
        let (node, Regions { support, .. }) = (&self.graph.nodes[id], self.regions);
        let Some(own) = support[id] else { return true };
        let within = |position: usize| {
            let cells = support[node.args[position]];
            let cells = cells.map(|cells| cells.moved(opposite(node.offset())));
            args[position].is_clean && cells.is_none_or(|cells| own.contains(cells))
        };
        let is_finite = |position: usize| {
            matches!(self.graph.nodes[node.args[position]].kind, Kind::Number { finite: true, .. })
        };
        match node.kind {
            Kind::Copy | Kind::Window { .. } | Kind::Sum | Kind::Cumsum { .. } => {
                node.args.len() == 1 && within(0)
            }
            Kind::Pointwise(Pointwise::Unary(Unary::Neg)) => within(0),
            Kind::Pointwise(Pointwise::Select) => within(1) && within(2),
            Kind::SetLayer { .. }
            | Kind::Pointwise(Pointwise::Binary(Binary::Add | Binary::Sub)) => {
                within(0) && within(1)
            }
            Kind::Pointwise(Pointwise::Binary(Binary::Mul)) => {
                (0..2).any(|i| within(i) && is_finite(1 - i))
            }
            Kind::Pointwise(Pointwise::Binary(Binary::Scale)) => {
                let Some(other) = (0..2).find(|&i| within(i)).map(|i| 1 - i) else { return false };
                if args[other].is_wild && self.column.height(args[other].step) < node.layers {
                    args[other] = Made { is_wild: false, ..self.masked(args[other], own, offset) };
                }
                !args[other].is_wild
            }
            _ => false,
        }
    }
}

/// Whether zeros, or a neighbouring row's values, may well make it infinite or NaN.
fn can_overflow(kind: Kind) -> bool {
    match kind {
        Kind::Pointwise(op) => op.traits().blows_up,
        _ => matches!(kind, Kind::Tridiagonal { .. }),
    }
}
