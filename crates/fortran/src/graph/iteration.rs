//! An unrolled loop leaves no loop in the program, and yet it may be a solver. So where its tests rest
//! on what its earlier turns stored, the numbers that they steer pass through a loop of one turn that
//! has those tests. The rule on the slopes of loops then judges that, as it would any other.

use super::{Array, Axes, Axis, Graph, Node, Op};
use ebbtide_model::{Binary, DType, Reduction, Traced, for_loop, select};
use rustc_hash::{FxHashMap, FxHashSet};

/// What the turns of one unrolled loop have stored.
pub struct Turns {
    /// The moment at which each began.
    starts: Vec<u64>,
    stored: FxHashSet<u64>,
    stored_in: FxHashSet<(u64, usize)>,
    /// By node, whether it rests on the loop's state.
    judged: FxHashMap<u64, bool>,
}

impl Turns {
    pub fn new(graph: &Graph) -> Self {
        let (stored, stored_in, judged) = Default::default();
        Self { starts: vec![graph.moment()], stored, stored_in, judged }
    }

    pub fn next(&mut self, graph: &Graph) {
        self.starts.push(graph.moment());
    }

    /// Whether the loop has made it.
    pub fn has_made(&self, node: &Node) -> bool {
        node.array().is_some_and(|array| array.data.is_none() && array.id >= self.starts[0])
    }

    pub fn store(&mut self, node: &Node) {
        if let Some(array) = node.array().filter(|_| self.has_made(node)) {
            self.stored.insert(array.id);
            self.stored_in.insert((array.id, self.starts.len()));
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

    /// The reals that these tests compare, as one number for each turn of the lanes.
    pub fn compared(&self, graph: &Graph, tests: &[Node], lanes: &[Axis]) -> Option<Node> {
        let is_no_real = |array: &Array| array.id >= self.starts[0] && array.dtype != DType::Float;
        let reals = super::emit::in_order(tests, is_no_real).into_iter().flat_map(|x| &x.args);
        reals
            .filter(|arg| arg.dtype() == DType::Float && !arg.is_known())
            .map(|real| graph.along(&graph.checked(real), lanes))
            .reduce(|a, b| graph.binary(Binary::Max, &a, &b))
    }
}

impl Node {
    /// Whether this test compares `value` with something, as that of a maximum or a limit does.
    pub fn compares(&self, value: &Self) -> bool {
        self.array().is_some_and(|array| match array.op {
            Op::Checked => array.args[0].compares(value),
            Op::Binary(Binary::Less | Binary::LessEqual) => {
                array.args.iter().any(|x| x.is_same(value))
            }
            _ => false,
        })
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
