//! What a kernel computes, without the extents and numbers that vary from rank to rank.

use crate::frame::{Bounds, Offset, extents, last_three};
use ebbtide_ir::{Binary, Block, Inst, Op, Tables, Unary, Value};
use rustc_hash::FxHashMap;

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct Graph {
    /// Operands come before their users, and the inputs come first.
    pub nodes: Vec<Node>,
    pub inputs: usize,
    pub outputs: Vec<usize>,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Node {
    pub kind: Kind,
    pub args: Vec<usize>,
    pub layers: usize,
    pub bounds: Bounds,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Kind {
    Input,
    Zero,
    /// An entry of the call's numbers. A positive, finite one times +0 is +0.
    Number {
        index: usize,
        finite: bool,
        positive: bool,
    },
    Copy,
    Pointwise(Pointwise),
    /// The operand this many layers down, and this far along the frame.
    Window {
        down: i32,
        offset: Offset,
    },
    SetLayer {
        layer: usize,
        add: bool,
    },
    Sum,
    Cumsum {
        reverse: bool,
    },
    Tridiagonal {
        scaled: bool,
    },
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Pointwise {
    Unary(Unary),
    Binary(Binary),
    Select,
}

/// A call's numbers start with the frame's rows and columns, and the pitch of a stored row.
pub const EXTENT_NAMES: [&str; 3] = ["ny", "nx", "pitch"];

impl Graph {
    /// The graph of a block of fusable instructions, and the numbers that this call gives it.
    pub fn of(body: &Block, tables: &Tables) -> (Self, Vec<f64>) {
        let extents = |value: Value| extents(&tables[value].shape).expect("a fusable shape");
        let values = body.params.iter().chain(body.insts.iter().map(|inst| &inst.outs[0]));
        let frame = values.fold([1, 1], |[rows, columns], &value| {
            [rows.max(extents(value)[1]), columns.max(extents(value)[2])]
        });
        // An odd count of cache lines spreads a column's layers over all the sets of the cache.
        let pitch = (frame[1].div_ceil(8) | 1) * 8;
        let mut numbers = vec![frame[0] as f64, frame[1] as f64, pitch as f64];

        let mut graph = Self { inputs: body.params.len(), ..Self::default() };
        let mut node_of = FxHashMap::default();
        let inputs = body.params.iter().map(|&value| (value, None));
        for (value, inst) in inputs.chain(body.insts.iter().map(|inst| (inst.outs[0], Some(inst))))
        {
            let [layers, rows, columns] = extents(value);
            let bounds = Bounds::centred([rows, columns], frame);
            let mut node = Node { kind: Kind::Input, args: Vec::new(), layers, bounds };
            if let Some(inst) = inst {
                node.args = inst.args.iter().map(|arg| node_of[arg]).collect();
                node.kind = graph.kind_of(inst, &node, &mut numbers);
            }
            node_of.insert(value, graph.nodes.len());
            graph.nodes.push(node);
        }
        graph.outputs = body.results.iter().map(|value| node_of[value]).collect();
        (graph, numbers)
    }

    fn kind_of(&self, inst: &Inst, node: &Node, numbers: &mut Vec<f64>) -> Kind {
        match &inst.op {
            Op::Const(elements) if elements[0].to_bits() == 0 => Kind::Zero,
            Op::Const(elements) => {
                let (index, number) = (numbers.len(), elements[0]);
                numbers.push(number);
                Kind::Number { index, finite: number.is_finite(), positive: number > 0.0 }
            }
            Op::Unary(Unary::Cast) | Op::Broadcast | Op::Reshape | Op::StopGradient => Kind::Copy,
            Op::Unary(unary) => Kind::Pointwise(Pointwise::Unary(*unary)),
            Op::Binary(binary) => Kind::Pointwise(Pointwise::Binary(*binary)),
            Op::Select => Kind::Pointwise(Pointwise::Select),
            Op::Window { offset } => {
                let [down, y, x] = last_three(offset, 0).map(|along| along as i32);
                let (from, to) = (self.nodes[node.args[0]].bounds.low, node.bounds.low);
                Kind::Window { down, offset: [y + from[0] - to[0], x + from[1] - to[1]] }
            }
            Op::Slice(region) => {
                Kind::Window { down: region[region.len() - 3].start as i32, offset: [0, 0] }
            }
            Op::Update { region, add } => {
                Kind::SetLayer { layer: region[region.len() - 3].start, add: *add }
            }
            Op::Reduce { .. } => Kind::Sum,
            Op::Cumsum { reverse, .. } => Kind::Cumsum { reverse: *reverse },
            Op::Tridiagonal { scaled, .. } => Kind::Tridiagonal { scaled: *scaled },
            other => unreachable!("{other:?} is not fusable"),
        }
    }

    /// For each node, whether it depends on a product in which zero times anything is zero.
    pub fn scaled(&self) -> Vec<bool> {
        let mut scaled = Vec::with_capacity(self.nodes.len());
        for node in &self.nodes {
            let inherited = node.args.iter().any(|&arg| scaled[arg]);
            let is_guarded = matches!(
                node.kind,
                Kind::Pointwise(Pointwise::Binary(Binary::Scale))
                    | Kind::Tridiagonal { scaled: true }
            );
            scaled.push(inherited || is_guarded);
        }
        scaled
    }

    /// Whether a NaN from an unguarded `Scale` could change an output without showing in it.
    pub fn can_hide_nan(&self) -> bool {
        use {Binary::*, Pointwise as P};
        let scaled = self.scaled();
        self.nodes.iter().any(|node| match node.kind {
            Kind::Pointwise(P::Binary(Add | Sub | Mul | Div | Scale) | P::Unary(Unary::Neg)) => {
                false
            }
            Kind::Pointwise(P::Select) => scaled[node.args[0]],
            Kind::Pointwise(_) => node.args.iter().any(|&arg| scaled[arg]),
            _ => false,
        })
    }
}

impl Node {
    /// Where the operands are read, from the cell being computed.
    pub fn offset(&self) -> Offset {
        match self.kind {
            Kind::Window { offset, .. } => offset,
            _ => [0, 0],
        }
    }
}
