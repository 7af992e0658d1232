//! An unrolled loop leaves no loop in the program, and yet it may be a solver. So where its tests rest
//! on what its earlier turns stored, the numbers that they steer pass through a loop of one turn that
//! has those tests. The rule on the slopes of loops then judges that, as it would any other.

use super::{Array, Axes, Axis, Function, Graph, Mask, Node, Op};
use ebbtide_model::{Binary, DType, Reduction, Traced, Unary, for_loop, select};
use rustc_hash::{FxHashMap, FxHashSet};

/// How far a term is followed to a factor of zero.
const MOST_FACTORS: usize = 8;

/// What the turns of one unrolled loop have stored.
pub struct Turns {
    /// The moment at which each began.
    starts: Vec<u64>,
    stored: FxHashSet<u64>,
    /// By node and variable, the turn in which that first had it.
    held: FxHashMap<(u64, usize), usize>,
    /// Each node with a turn that gave it to such a variable again, as scratch that never changes.
    stored_in: FxHashSet<(u64, usize)>,
    /// By node, whether it rests on the loop's state.
    judged: FxHashMap<u64, bool>,
}

impl Turns {
    pub fn new(graph: &Graph) -> Self {
        let (stored, held, stored_in, judged) = Default::default();
        Self { starts: vec![graph.moment()], stored, held, stored_in, judged }
    }

    pub fn next(&mut self, graph: &Graph) {
        self.starts.push(graph.moment());
    }

    /// Whether the loop has made it.
    pub fn has_made(&self, node: &Node) -> bool {
        node.array().is_some_and(|array| array.data.is_none() && array.id >= self.starts[0])
    }

    pub fn store(&mut self, node: &Node, variable: usize) {
        if let Some(array) = node.array().filter(|_| self.has_made(node)) {
            self.stored.insert(array.id);
            let turn = self.starts.len();
            if *self.held.entry((array.id, variable)).or_insert(turn) < turn {
                self.stored_in.insert((array.id, turn));
            }
        }
    }

    /// Whether `reader` has this from an earlier turn.
    fn is_state(&self, array: &Array, reader: &Array) -> bool {
        let turn = self.starts.partition_point(|&start| start <= reader.id);
        let is_stored = self.stored.contains(&array.id)
            || array.dtype == DType::Float && matches!(array.op, Op::Choice(_));
        is_stored && array.id < self.starts[turn - 1] && !self.stored_in.contains(&(array.id, turn))
    }

    /// What comes by a message, or from a loop of the program's, may rest on anything.
    pub fn rests_on_state(&mut self, test: &Node) -> bool {
        let is_new =
            |array: &Array| array.id >= self.starts[0] && !self.judged.contains_key(&array.id);
        for array in super::emit::in_order([test], is_new) {
            let own = array.args.iter().filter(|arg| self.has_made(arg)).filter_map(Node::array);
            let rests = array.op == Op::Leaf && array.rests_on_reals
                || own.into_iter().any(|arg| {
                    self.judged.get(&arg.id) == Some(&true) || self.is_state(arg, array)
                });
            self.judged.insert(array.id, rests);
        }
        test.array().is_some_and(|array| self.judged.get(&array.id) == Some(&true))
    }

    /// Whether the present turn has worked it out, and has not just read it.
    pub fn is_new(&self, mut node: &Node) -> bool {
        while let Some(Array { op: Op::Take(_), args, .. }) = node.array() {
            node = &args[0];
        }
        self.has_made(node) && node.array().is_some_and(|x| Some(&x.id) >= self.starts.last())
    }

    /// The comparisons and the signs that the present turn has taken on its way to a value.
    pub fn tests_behind(&self, value: &Node) -> Vec<Node> {
        let start = self.starts[self.starts.len() - 1];
        let arrays = super::emit::in_order([value], |array| array.id >= start);
        let is_a_test = |node: &&Node| {
            node.dtype() == DType::Bool
                || node.array().is_some_and(|array| array.op == Op::Function(Function::CopySign))
        };
        arrays.into_iter().flat_map(|array| &array.args).filter(is_a_test).cloned().collect()
    }

    /// If a value adds a term to the loop's state, the masks that can make that term zero.
    pub fn zeroing(&self, value: &Node) -> Vec<Mask> {
        let value = value.array().filter(|_| self.has_made(value));
        let Some(sum @ Array { op: Op::Binary(Binary::Add | Binary::Sub), args, .. }) = value
        else {
            return Vec::new();
        };
        let is_old = |mut node: &Node| loop {
            match node.array() {
                Some(array) if self.is_state(array, sum) => break true,
                Some(Array { op: Op::Take(_), args, .. }) => node = &args[0],
                _ => break false,
            }
        };
        let mut masks = Vec::new();
        for (old, term) in [(0, 1), (1, 0)] {
            if is_old(&args[old]) {
                masks_that_give(&args[term], 0.0, MOST_FACTORS, &mut masks);
            }
        }
        masks
    }

    /// The reals that these tests compare, as one number for each turn of the lanes.
    pub fn compared(&self, graph: &Graph, tests: &[Node], lanes: &[Axis]) -> Option<Node> {
        let is_flat = |array: &Array| array.id >= self.starts[0] && !array.has_slope;
        let reals = super::emit::in_order(tests, is_flat).into_iter().flat_map(|x| &x.args);
        reals
            .filter(|arg| arg.has_slope())
            .map(|real| graph.along(&graph.checked(real), lanes))
            .reduce(|a, b| graph.binary(Binary::Max, &a, &b))
    }
}

fn masks_that_give(node: &Node, number: f64, depth: usize, masks: &mut Vec<Mask>) {
    let Some(Array { op, args, .. }) = node.array().filter(|_| depth > 0) else { return };
    let (parts, number) = match op {
        &Op::Choice(mask) => {
            return masks
                .extend(args[1..].iter().any(|x| x.number() == Some(number)).then_some(mask));
        }
        Op::Cast(_) | Op::Checked | Op::Within(_) => (&args[..], number),
        Op::Binary(Binary::Mul) | Op::Unary(Unary::Neg) if number == 0.0 => (&args[..], number),
        Op::Binary(Binary::Div) if number == 0.0 => (&args[..1], number),
        Op::Binary(Binary::Sub) if let Some(whole) = args[0].number() => {
            (&args[1..], whole - number)
        }
        _ => return,
    };
    parts.iter().for_each(|part| masks_that_give(part, number, depth - 1, masks));
}

impl Node {
    /// What this test compares `value` with, if it does.
    pub fn compares(&self, value: &Self) -> Option<&Self> {
        let array = self.array()?;
        match array.op {
            Op::Checked => array.args[0].compares(value),
            Op::Binary(Binary::Less | Binary::LessEqual) => {
                array.args.iter().position(|x| x.is_same(value)).map(|at| &array.args[1 - at])
            }
            _ => None,
        }
    }

    /// The line that made it.
    pub fn site(&self) -> Option<&crate::read::syntax::Site> {
        self.array().map(|array| &array.site)
    }
}

impl Graph {
    fn along(&self, node: &Node, axes: &[Axis]) -> Node {
        let others = Axes::from_iter(node.axes().iter().filter(|x| !axes.contains(x)).copied());
        self.reduce(Reduction::Max, node, &others)
    }

    /// The same numbers, which tests of `compared` may have left unchanged.
    pub fn steered(&self, node: &Node, compared: &Node) -> Node {
        let compared = self.checked(&self.along(compared, node.axes()));
        self.made(Op::Steered, &[node, &compared], node.axes().into(), DType::Float, |_| {})
    }
}

/// Both sides of its test have the numbers of `x`. What is compared must change, to count as state.
pub(super) fn steered(x: Traced, compared: Traced) -> Traced {
    let turn = |state: Vec<Traced>, _| vec![select(state[1].lt(0.0), state[0], x), -state[1]];
    for_loop(1, vec![x, compared], turn)[0]
}
