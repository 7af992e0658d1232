//! The work on one vector of neighbouring columns. Horizontal windows are gone by now: they have
//! become offsets on the loads.

use super::regions::Regions;
use crate::frame::{Bounds, Offset};
use crate::graph::{Graph, Pointwise};
use ebbtide_ir::Binary;
use rustc_hash::{FxBuildHasher, FxHashMap};

/// Memory that a kernel reads or writes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, PartialOrd, Ord)]
pub enum Buffer {
    Input(usize),
    /// The last few rows of this node of the graph.
    Ring(usize),
    Output(usize),
    /// No memory: what is stored is put to this one of the graph's checks.
    Check(usize),
}

impl Buffer {
    /// The node of the graph whose value it holds.
    pub fn node(self, graph: &Graph) -> usize {
        match self {
            Self::Input(id) | Self::Ring(id) => id,
            Self::Output(index) => graph.outputs[index],
            Self::Check(index) => graph.checks[index].0,
        }
    }

    /// Whether it is an input that is the same in every column.
    pub fn is_profile(self, graph: &Graph) -> bool {
        let bounds = graph.nodes[self.node(graph)].bounds;
        matches!(self, Self::Input(_)) && bounds.is_broadcast(0) && bounds.is_broadcast(1)
    }

    /// The place of an input or an output among a call's arrays.
    pub fn array(self, graph: &Graph) -> usize {
        match self {
            Self::Input(index) => index,
            Self::Output(index) => graph.inputs + index,
            Self::Ring(_) | Self::Check(_) => unreachable!("{self:?} is no array"),
        }
    }

    /// The cells of a ring, an output or a check that its stage computes. The rest are zero.
    pub fn cells(self, graph: &Graph, regions: &Regions) -> Bounds {
        let id = self.node(graph);
        regions.computed[id].unwrap_or(graph.nodes[id].bounds)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Layer {
    At(usize),
    /// This many layers below the current one, and zero past the ends.
    Down(i32),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Action {
    Zero,
    Number(usize),
    Load {
        buffer: Buffer,
        offset: Offset,
        layer: Layer,
    },
    Store(Buffer),
    Pointwise(Pointwise),
    /// The operand inside these cells, and zero outside.
    Mask(Bounds),
    /// The first operand in layers `from..to`, and the second in the others.
    InLayers {
        from: i32,
        to: i32,
    },
    /// Another layer of a value that would be costly to compute again.
    Recall(Layer),
    /// The top or the bottom layer of such a value, which stays in a register as its pass goes on.
    Pick(usize),
    Sum,
    Cumsum {
        reverse: bool,
    },
    /// `(lower, diagonal, upper) -> p` of the tridiagonal solve.
    Pivot,
    /// `(lower, p, rhs) -> d`.
    Eliminate {
        scaled: bool,
    },
    /// `(c, d) -> x`.
    Substitute {
        scaled: bool,
    },
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Step {
    pub action: Action,
    operands: [u32; 3],
    count: u8,
    /// The layers that the step runs over. With 1 it is *flat*, and serves for every layer.
    pub layers: usize,
}

impl Step {
    pub fn args(&self) -> impl Iterator<Item = usize> + Clone + use<> {
        self.operands.into_iter().take(self.count.into()).map(|operand| operand as usize)
    }

    pub fn gives_one_layer(&self) -> bool {
        matches!(self.action, Action::Sum | Action::Pick(_))
    }

    /// The operand that a choice by layer takes in the middle layers. The ends have code of their own.
    pub fn usual(&self) -> Option<usize> {
        let Action::InLayers { from, to } = self.action else { return None };
        Some(self.arg(usize::from(!(from..to).contains(&(self.layers as i32 / 2)))))
    }

    pub fn arg(&self, position: usize) -> usize {
        self.operands[position] as usize
    }
}

/// Steps in an order that puts operands first. Equal steps are made once.
#[derive(Clone, Default)]
pub struct Column {
    pub steps: Vec<Step>,
    /// The operations that computing a step at another layer would repeat, if it can be done.
    repeat_cost: Vec<Option<u32>>,
    known: FxHashMap<Step, usize>,
    moved: FxHashMap<(usize, Layer, usize), usize>,
}

/// Beyond this many operations, a value is recalled at another layer rather than computed again.
const WORTH_RECALLING: u32 = 2;

impl Column {
    pub fn with_capacity(steps: usize) -> Self {
        let (repeat_cost, moved) = (Vec::with_capacity(steps), FxHashMap::default());
        let known = FxHashMap::with_capacity_and_hasher(steps, FxBuildHasher);
        Self { steps: Vec::with_capacity(steps), repeat_cost, known, moved }
    }

    pub fn push(&mut self, action: Action, args: &[usize], layers: usize) -> usize {
        let operands = std::array::from_fn(|at| args.get(at).map_or(0, |&arg| arg as u32));
        let step = Step { action, operands, count: args.len() as u8, layers };
        *self.known.entry(step).or_insert_with(|| {
            let cost = match action {
                _ if layers == 1 => Some(0),
                Action::Sum | Action::Pick(_) | Action::Load { .. } => Some(0),
                Action::Pointwise(_) | Action::Mask(_) | Action::InLayers { .. } => {
                    let add =
                        |sum: u32, &arg: &usize| Some(sum.saturating_add(self.repeat_cost[arg]?));
                    args.iter().try_fold(1, add)
                }
                _ => None,
            };
            self.repeat_cost.push(cost);
            self.steps.push(step);
            self.steps.len() - 1
        })
    }

    /// The layers of a step's value: a sum runs over many and gives one.
    pub fn height(&self, id: usize) -> usize {
        if self.steps[id].gives_one_layer() { 1 } else { self.steps[id].layers }
    }

    pub fn zero(&mut self) -> usize {
        self.push(Action::Zero, &[], 1)
    }

    /// A step that is flat when all of its operands are.
    pub fn elementwise(&mut self, action: Action, args: &[usize]) -> usize {
        let layers = args.iter().map(|&arg| self.height(arg)).max().unwrap_or(1);
        self.push(action, args, layers)
    }

    pub fn binary(&mut self, binary: Binary, a: usize, b: usize) -> usize {
        self.elementwise(Action::Pointwise(Pointwise::Binary(binary)), &[a, b])
    }

    pub fn in_layers(
        &mut self,
        range: [i32; 2],
        inside: usize,
        outside: usize,
        layers: usize,
    ) -> usize {
        let (from, to) = (range[0].max(0), range[1].min(layers as i32));
        match to - from {
            ..=0 => outside,
            count if count == layers as i32 => inside,
            _ => self.push(Action::InLayers { from, to }, &[inside, outside], layers),
        }
    }

    /// `y[k] = x[k + down]`, for an `x` of `from` layers and a `y` of `to`.
    pub fn window(&mut self, x: usize, down: i32, from: usize, to: usize) -> usize {
        let zero = self.zero();
        let (first, end) = (-down, from as i32 - down);
        if down == 0 && from == to {
            return x;
        } else if end <= 0 || first >= to as i32 {
            return zero;
        }
        let layer = if to == 1 { Layer::At(down as usize) } else { Layer::Down(down) };
        if !self.repeat_cost[x].is_some_and(|cost| to == 1 || cost <= WORTH_RECALLING) {
            return match layer {
                Layer::At(at) if (at == 0 || at + 1 == from) => {
                    self.push(Action::Pick(at), &[x], from)
                }
                _ => self.push(Action::Recall(layer), &[x], to),
            };
        }
        let moved = self.repeated_at(x, layer, to);
        self.in_layers([first, end], moved, zero, to)
    }

    pub fn tridiagonal(
        &mut self,
        [lower, diagonal, upper, rhs]: [usize; 4],
        guard: Option<usize>,
        layers: usize,
    ) -> usize {
        let (zero, scaled) = (self.zero(), guard.is_none());
        let lower = self.in_layers([1, layers as i32], lower, zero, layers);
        let upper = self.in_layers([0, layers as i32 - 1], upper, zero, layers);
        let mut pivot = self.push(Action::Pivot, &[lower, diagonal, upper], layers);
        let factor = self.binary(Binary::Mul, upper, pivot);
        if let Some(index) = guard {
            let [guard, nan] = [index, index + 1].map(|at| self.push(Action::Number(at), &[], 1));
            let [a, b] = [diagonal, lower].map(|band| self.binary(Binary::Mul, band, pivot));
            let square = self.binary(Binary::Mul, b, b);
            let add = Pointwise::MulAdd { negates_product: false, negates_addend: false, scaled };
            let size = self.elementwise(Action::Pointwise(add), &[a, a, square]);
            let has_grown = self.binary(Binary::Less, size, guard);
            pivot =
                self.elementwise(Action::Pointwise(Pointwise::Select), &[has_grown, nan, pivot]);
        }
        let value = self.push(Action::Eliminate { scaled }, &[lower, pivot, rhs], layers);
        self.push(Action::Substitute { scaled }, &[factor, value], layers)
    }

    /// Builds `x` again, from loads at another layer.
    fn repeated_at(&mut self, x: usize, layer: Layer, layers: usize) -> usize {
        if self.height(x) == 1 {
            return x;
        } else if let Some(&moved) = self.moved.get(&(x, layer, layers)) {
            return moved;
        }
        let step = self.steps[x];
        let by = match layer {
            Layer::At(at) => at as i32,
            Layer::Down(down) => down,
        };
        let moved = match step.action {
            Action::Load { buffer, offset, layer: Layer::Down(down) } => {
                let layer = match layer {
                    Layer::At(_) => Layer::At((by + down) as usize),
                    Layer::Down(_) => Layer::Down(by + down),
                };
                self.push(Action::Load { buffer, offset, layer }, &[], layers)
            }
            // A fixed layer must choose first: the other side may load from past the ends.
            Action::InLayers { from, to } if layers == 1 => {
                self.repeated_at(step.arg(usize::from(!(from..to).contains(&by))), layer, layers)
            }
            action => {
                let args: Vec<_> =
                    step.args().map(|arg| self.repeated_at(arg, layer, layers)).collect();
                match action {
                    Action::InLayers { from, to } => {
                        self.in_layers([from - by, to - by], args[0], args[1], layers)
                    }
                    _ => self.elementwise(action, &args),
                }
            }
        };
        self.moved.insert((x, layer, layers), moved);
        moved
    }
}
