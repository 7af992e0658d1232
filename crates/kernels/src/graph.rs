//! What a kernel computes, without the extents and numbers that vary from rank to rank.

use crate::frame::{Bounds, Offset, extents, last_three};
use ebbtide_ir::cost::{GATHER, SIMPLE};
use ebbtide_ir::elementwise::{Nan, Traits, Vector};
use ebbtide_ir::{Binary, Block, DType, Inst, Op, PIVOT_GUARD, Tables, Unary, Value, impure_ops};
use rustc_hash::{FxHashMap, FxHashSet};

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct Graph {
    /// Operands come before their users, and the inputs come first.
    pub nodes: Vec<Node>,
    pub inputs: usize,
    pub outputs: Vec<usize>,
    /// The nodes whose every cell the interpreter would check. Zero passes each kind of check.
    pub checks: Vec<(usize, Fit)>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Fit {
    /// A whole number is small enough to be exact.
    Exact,
    Int,
    Bool,
    /// An index is at most this entry of the call's numbers.
    Index {
        last: usize,
    },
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
    /// It may have weights as a second operand.
    Cumsum {
        reverse: bool,
    },
    Tridiagonal {
        /// The entry of the call's numbers that holds [`PIVOT_GUARD`], unless it is scaled. NaN follows it.
        guard: Option<usize>,
    },
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Pointwise {
    Unary(Unary),
    Binary(Binary),
    Select,
    MulAdd {
        negates_product: bool,
        negates_addend: bool,
        scaled: bool,
    },
    /// The elements of an input at these indices. `last` is as in [`Fit::Index`].
    Gather {
        table: usize,
        last: usize,
    },
}

impl Pointwise {
    /// Whether it gives a lane mask.
    pub fn is_test(self) -> bool {
        matches!(self.traits().vector, Vector::Comparison(_) | Vector::Logic(_))
    }

    #[inline(always)]
    pub fn traits(self) -> Traits {
        let own = |cost, name| Traits {
            cost,
            vector: Vector::Arithmetic(name),
            nan: Nan::MayHide,
            blows_up: false,
        };
        match self {
            Self::Unary(f) => f.definition().traits,
            Self::Binary(f) => f.definition().traits,
            Self::Select => own(SIMPLE, "select"),
            Self::MulAdd { .. } => Traits { nan: Nan::Shows, ..own(SIMPLE, "mul_add") },
            Self::Gather { .. } => own(GATHER, "gather"),
        }
    }
}

/// A call's numbers start with the frame's rows and columns, and the pitch of a stored row.
pub const EXTENT_NAMES: [&str; 3] = ["ny", "nx", "pitch"];

impl Graph {
    /// The graph of a block of fusable instructions, and the numbers that this call gives it.
    pub fn of(body: &Block, tables: &Tables) -> (Self, Vec<f64>) {
        let extents = |value: Value| extents(&tables[value].shape).expect("a fusable shape");
        // A table that is only gathered from has no place in the frame.
        let in_frame = body.insts.iter().flat_map(|inst| operands(inst).iter().chain(&inst.outs));
        let in_frame: FxHashSet<Value> = in_frame.copied().collect();
        let frame = in_frame.iter().fold([1, 1], |[rows, columns], &value| {
            [rows.max(extents(value)[1]), columns.max(extents(value)[2])]
        });
        // An odd count of cache lines spreads a column's layers over all the sets of the cache.
        let pitch = (frame[1].div_ceil(8) | 1) * 8;
        let mut numbers = vec![frame[0] as f64, frame[1] as f64, pitch as f64];

        let input = |value: Value| {
            let [layers, rows, columns] =
                if in_frame.contains(&value) { extents(value) } else { [1; 3] };
            let bounds = Bounds::centred([rows, columns], frame);
            Node { kind: Kind::Input, args: Vec::new(), layers, bounds }
        };
        let nodes = body.params.iter().map(|&param| input(param)).collect();
        let mut graph = Self { nodes, inputs: body.params.len(), ..Self::default() };
        let mut node_of: FxHashMap<Value, usize> = body.params.iter().copied().zip(0..).collect();
        for inst in &body.insts {
            let mut node = input(inst.outs[0]);
            node.args = operands(inst).iter().map(|arg| node_of[arg]).collect();
            node.kind = if let Op::Gather { .. } = inst.op {
                let (table, last) = (node_of[&inst.args[0]], numbers.len());
                numbers.push((tables[inst.args[0]].elements() - 1) as f64);
                graph.checks.push((node.args[0], Fit::Index { last }));
                Kind::Pointwise(Pointwise::Gather { table, last })
            } else {
                graph.kind_of(inst, &node, &mut numbers)
            };
            graph.nodes.push(node);
            if inst.is_range_checked(tables) {
                graph.check_latest(match (&inst.op, tables[inst.outs[0]].dtype) {
                    (Op::Unary(Unary::Cast), DType::Bool) => Fit::Bool,
                    (Op::Unary(Unary::Cast), _) => Fit::Int,
                    _ => Fit::Exact,
                });
            }
            node_of.insert(inst.outs[0], graph.nodes.len() - 1);
        }
        graph.outputs = body.results.iter().map(|value| node_of[value]).collect();
        (graph, numbers)
    }

    /// Also adds +0 to it, since integers have only one zero.
    fn check_latest(&mut self, fit: Fit) {
        let id = self.nodes.len() - 1;
        let Node { layers, bounds, .. } = self.nodes[id];
        let sum = Kind::Pointwise(Pointwise::Binary(Binary::Add));
        self.nodes.push(Node { kind: Kind::Zero, args: Vec::new(), layers, bounds });
        self.nodes.push(Node { kind: sum, args: vec![id, id + 1], layers, bounds });
        self.checks.push((id + 2, fit));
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
            &Op::MulAdd { negates_product, negates_addend, scaled } => {
                Kind::Pointwise(Pointwise::MulAdd { negates_product, negates_addend, scaled })
            }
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
            Op::Tridiagonal { scaled: true, .. } => Kind::Tridiagonal { guard: None },
            // Solves with one matrix share their factors only if they share this too.
            Op::Tridiagonal { scaled: false, .. } => {
                let known = self.nodes.iter().find_map(|node| match node.kind {
                    Kind::Tridiagonal { guard } => guard,
                    _ => None,
                });
                let guard = known.unwrap_or_else(|| {
                    numbers.extend([PIVOT_GUARD, f64::NAN]);
                    numbers.len() - 2
                });
                Kind::Tridiagonal { guard: Some(guard) }
            }
            other @ (Op::Transpose { .. }
            | Op::Gather { .. }
            | Op::Scatter { .. }
            | Op::Fused(_)
            | ebbtide_ir::stack_ops!()
            | ebbtide_ir::frame_ops!()
            | impure_ops!()) => unreachable!("{other:?} is not fusable"),
        }
    }

    /// For each node, whether it depends on a product in which zero times anything is zero.
    pub fn scaled(&self) -> Vec<bool> {
        self.after_guarded_products(|_| true)
    }

    /// For each node, whether the sign of its zeros is free. Adding zero makes them all positive.
    pub fn signless(&self) -> Vec<bool> {
        self.after_guarded_products(|node| {
            node.kind != Kind::Pointwise(Pointwise::Binary(Binary::Add))
                || node.args.iter().all(|&arg| self.nodes[arg].kind != Kind::Zero)
        })
    }

    fn after_guarded_products(&self, inherits: impl Fn(&Node) -> bool) -> Vec<bool> {
        let mut scaled = Vec::with_capacity(self.nodes.len());
        for node in &self.nodes {
            let inherited = inherits(node) && node.args.iter().any(|&arg| scaled[arg]);
            let is_guarded = match node.kind {
                Kind::Pointwise(Pointwise::Binary(binary)) => binary == Binary::Scale,
                Kind::Pointwise(Pointwise::MulAdd { scaled, .. }) => scaled,
                Kind::Tridiagonal { guard } => guard.is_none(),
                Kind::Cumsum { .. } => node.args.len() == 2,
                _ => false,
            };
            scaled.push(inherited || is_guarded);
        }
        scaled
    }

    /// How many cells before and after it, along an axis, an output depends on.
    pub fn reach(&self, axis: usize) -> [usize; 2] {
        let mut reach = vec![[0; 2]; self.nodes.len()];
        for (id, node) in self.nodes.iter().enumerate().rev() {
            let ([left, right], by) = (reach[id], node.offset()[axis]);
            for &arg in &node.args {
                reach[arg] = [reach[arg][0].max(left - by), reach[arg][1].max(right + by)];
            }
        }
        [0, 1].map(|side| reach.iter().map(|reach| reach[side]).max().unwrap_or(0) as usize)
    }
}

/// The arguments that are read cell by cell.
fn operands(inst: &Inst) -> &[Value] {
    &inst.args[usize::from(crate::cut::table(inst).is_some())..]
}

impl Node {
    /// Whether it takes a pass over the layers.
    pub fn is_column_wide(&self) -> bool {
        matches!(self.kind, Kind::Sum | Kind::Cumsum { .. } | Kind::Tridiagonal { .. })
    }

    /// Where the operands are read, from the cell being computed.
    pub fn offset(&self) -> Offset {
        match self.kind {
            Kind::Window { offset, .. } => offset,
            _ => [0, 0],
        }
    }
}
