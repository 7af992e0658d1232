//! Immutable values with named axes.
//!
//! A value is computed at once if all that it rests on is known. Otherwise it is a node of a graph,
//! which becomes instructions only if a result or an effect needs it. So work that is undone, or
//! that only feeds a PRINT, leaves nothing in the program.

mod axes;
mod elementwise;
mod emit;
mod iteration;
mod masks;
mod moves;
mod unset;

pub use axes::*;
pub use elementwise::Function;
pub use emit::Effect;
pub use iteration::Turns;
pub use masks::Mask;
pub use moves::{Pick, Place};
pub use unset::is_mark;

use crate::halt::Halt;
use crate::read::syntax::Site;
use ebbtide_model::{Binary, DType, Reduction, Traced, Unary};
use rustc_hash::{FxBuildHasher, FxHashMap};
use smallvec::SmallVec;
use std::borrow::Cow;
use std::cell::{Cell, RefCell};
use std::hash::BuildHasher;
use std::rc::Rc;

const MOST_NODES: usize = 1 << 20;
const MOST_KNOWN_ELEMENTS: usize = 1 << 28;
/// So many elements of a known array count as much work as one statement.
const ELEMENTS_PER_STATEMENT: usize = 256;

#[derive(Clone)]
pub enum Node {
    Number(f64, DType),
    Array(Rc<Array>),
}

#[derive(Clone, PartialEq, Eq, Hash)]
enum Op {
    Known,
    /// It gets its instruction from outside, by [`Graph::bind`].
    Leaf,
    Unary(Unary),
    Binary(Binary),
    Function(Function),
    Cast(DType),
    Select,
    /// As `Select`, where the first argument is this mask.
    Choice(Mask),
    /// The same numbers, which have been checked to be set wherever they count.
    Checked,
    /// The same, checked to be no larger than this.
    Within(u64),
    /// The first argument, which is unset where the second says. The third is a known bound on that.
    Doubted,
    /// The first argument, which tests of the second steer in an unrolled loop.
    Steered,
    Take(Rc<[(Axis, Pick)]>),
    /// The first argument, with each of the others put in its place.
    Assemble(Rc<[Vec<Place>]>),
    /// The second argument counts along these axes of the first, as if they were one.
    Gather(Axes),
    /// Likewise, with values to put there, or with `true` to add. A position past the end is dropped.
    Scatter(Axes, bool),
    Reduce(Reduction, Axes),
}

pub struct Array {
    id: u64,
    axes: Axes,
    dtype: DType,
    op: Op,
    args: SmallVec<[Node; 3]>,
    /// Its elements, if they are known.
    data: Option<Vec<f64>>,
    may_be_unset: bool,
    rests_on_reals: bool,
    /// Whether a small change of those can move it.
    has_slope: bool,
    /// Bounds on a traced integer.
    range: (f64, f64),
    /// If it is one of a few known arrays, by masks, how many they are. Otherwise 0.
    choices: u8,
    /// If it follows from the step's number alone, what it is in each step.
    history: Option<Node>,
    site: Site,
    /// Its instruction, with the number of the block that holds it.
    emitted: Cell<Option<(Traced, u32)>>,
}

/// A long chain would otherwise overflow the stack.
impl Drop for Array {
    fn drop(&mut self) {
        let mut open = std::mem::take(&mut self.args);
        while let Some(node) = open.pop() {
            if let Node::Array(array) = node
                && let Some(mut array) = Rc::into_inner(array)
            {
                open.append(&mut array.args);
            }
        }
    }
}

type Identity = (u64, Option<DType>);
type Recipe = (Op, SmallVec<[Identity; 3]>);
const UNBOUNDED: (f64, f64) = (f64::NEG_INFINITY, f64::INFINITY);

impl From<bool> for Node {
    fn from(truth: bool) -> Self {
        Self::Number(truth.into(), DType::Bool)
    }
}

impl From<i64> for Node {
    fn from(number: i64) -> Self {
        Self::Number(number as f64, DType::Int)
    }
}

impl From<f64> for Node {
    fn from(number: f64) -> Self {
        Self::Number(number, DType::Float)
    }
}

impl Node {
    fn array(&self) -> Option<&Array> {
        match self {
            Self::Number(..) => None,
            Self::Array(array) => Some(array),
        }
    }

    fn identity(&self) -> Identity {
        match self {
            Self::Number(number, dtype) => (number.to_bits(), Some(*dtype)),
            Self::Array(array) => (array.id, None),
        }
    }

    pub fn axes(&self) -> &[Axis] {
        self.array().map_or(&[], |array| &array.axes)
    }

    pub fn dtype(&self) -> DType {
        match self {
            Self::Number(_, dtype) => *dtype,
            Self::Array(array) => array.dtype,
        }
    }

    pub fn known(&self) -> Option<&[f64]> {
        match self {
            Self::Number(number, _) => Some(std::slice::from_ref(number)),
            Self::Array(array) => array.data.as_deref(),
        }
    }

    pub fn is_known(&self) -> bool {
        self.known().is_some()
    }

    /// The one number that it is everywhere, if that is known and set.
    pub fn number(&self) -> Option<f64> {
        match self {
            Self::Number(number, _) if !is_mark(*number) => Some(*number),
            _ => None,
        }
    }

    pub fn may_be_unset(&self) -> bool {
        match self {
            Self::Number(number, _) => is_mark(*number),
            Self::Array(array) => array.may_be_unset,
        }
    }

    /// Whether it depends on a traced real number, which may have a derivative.
    pub fn rests_on_reals(&self) -> bool {
        self.array().is_some_and(|array| array.rests_on_reals)
    }

    pub fn has_slope(&self) -> bool {
        self.array().is_some_and(|array| array.has_slope)
    }

    /// Bounds on the elements that are set.
    pub fn range(&self) -> (f64, f64) {
        match (self.known(), self.array()) {
            (None, Some(array)) => array.range,
            (known, _) => {
                let wider = |(least, most): (f64, f64), &x: &f64| (least.min(x), most.max(x));
                known.unwrap_or_default().iter().fold((UNBOUNDED.1, UNBOUNDED.0), wider)
            }
        }
    }

    /// False if in doubt.
    pub fn is_same(&self, other: &Self) -> bool {
        let same_bits =
            |(a, b): (&[f64], &[f64])| a.iter().zip(b).all(|(a, b)| a.to_bits() == b.to_bits());
        let is_alike = self.axes() == other.axes() && self.dtype() == other.dtype();
        self.identity() == other.identity()
            || is_alike && self.known().zip(other.known()).is_some_and(same_bits)
    }

    /// If it is one of a few known arrays, the mask that first tells them apart, and its two sides.
    pub fn sides(&self) -> Option<(Mask, &Self, &Self)> {
        self.choice().filter(|_| self.choices() > 1)
    }

    pub fn choice(&self) -> Option<(Mask, &Self, &Self)> {
        match self.array()? {
            Array { op: Op::Choice(mask), args, .. } => Some((*mask, &args[1], &args[2])),
            _ => None,
        }
    }

    fn choices(&self) -> u8 {
        self.array().map_or(1, |array| array.choices)
    }
}

/// Makes nodes, and never the same one twice.
#[derive(Default)]
pub struct Graph {
    /// The line that is being traced.
    pub site: RefCell<Site>,
    last_id: Cell<u64>,
    lanes: Cell<u32>,
    made: RefCell<FxHashMap<Recipe, Node>>,
    /// The known arrays that traced nodes use, by a hash of their contents.
    constants: RefCell<FxHashMap<u64, Node>>,
    masks: RefCell<masks::Table>,
    unset: RefCell<unset::Table>,
    /// The numbers of the open blocks, inside the one in which the trace began.
    blocks: RefCell<Vec<u32>>,
    last_block: Cell<u32>,
    /// How many more statements may run.
    work_left: Cell<u64>,
}

impl Graph {
    pub fn new(most_statements: u64) -> Self {
        Self { work_left: most_statements.into(), ..Self::default() }
    }

    /// Gives what is left.
    pub fn spend(&self, statements: usize) -> u64 {
        let Some(left) = self.work_left.get().checked_sub(statements as u64) else {
            Halt::Exhausted(
                "tracing has run more than `most_statements`. If this loop does end, raise that"
                    .into(),
            )
            .raise()
        };
        self.work_left.set(left);
        left
    }

    /// The size of an array that is about to be computed.
    pub fn afford(&self, axes: &[Axis]) -> usize {
        let size = size_of(axes);
        if size > MOST_KNOWN_ELEMENTS {
            Halt::Exhausted(format!(
                "an array of {size} elements is too large to compute while tracing"
            ))
            .raise()
        }
        self.spend(size / ELEMENTS_PER_STATEMENT);
        size
    }

    pub fn new_lane(&self, len: usize) -> Axis {
        self.spend(1);
        Axis { id: FIRST_LANE + self.lanes.replace(self.lanes.get() + 1), len }
    }

    /// All nodes that are made from now on are at least this.
    pub fn moment(&self) -> u64 {
        self.last_id.get() + 1
    }

    fn blank(&self, op: Op, axes: Axes, dtype: DType) -> Array {
        self.last_id.set(self.moment());
        Array {
            id: self.last_id.get(),
            axes,
            dtype,
            op,
            args: SmallVec::new(),
            data: None,
            may_be_unset: false,
            rests_on_reals: false,
            has_slope: false,
            range: if dtype == DType::Bool { (0.0, 1.0) } else { UNBOUNDED },
            choices: 0,
            history: None,
            site: self.site.borrow().clone(),
            emitted: Cell::new(None),
        }
    }

    /// An array with these elements, without the axes along which they are constant.
    pub fn known(&self, axes: &[Axis], dtype: DType, mut data: Vec<f64>) -> Node {
        let mut kept = Axes::from(axes);
        for &axis in axes.iter().filter(|_| size_of(axes) > 0) {
            let step = stride(&kept, axis) as usize;
            let is_flat =
                |run: &[f64]| run.iter().zip(&run[step..]).all(|(a, b)| a.to_bits() == b.to_bits());
            if data.chunks(step * axis.len).all(is_flat) {
                data = data.chunks(step * axis.len).flat_map(|run| &run[..step]).copied().collect();
                kept.retain(|each| *each != axis);
            }
        }
        match data[..] {
            [] => Node::Number(0.0, dtype),
            [only] => Node::Number(only, dtype),
            _ => self.dense(kept, dtype, data),
        }
    }

    fn dense(&self, axes: Axes, dtype: DType, data: Vec<f64>) -> Node {
        let mut array = self.blank(Op::Known, axes, dtype);
        (array.may_be_unset, array.choices) = (data.iter().any(|&x| is_mark(x)), 1);
        array.data = Some(data);
        Node::Array(array.into())
    }

    /// Changes a known array where it lies, unless something else holds it too.
    pub fn change(
        &self,
        node: &mut Node,
        axes: &[Axis],
        may_be_unset: bool,
        edit: impl FnOnce(&mut [f64]),
    ) {
        if !matches!(node, Node::Array(array) if Rc::strong_count(array) == 1 && array.op == Op::Known && *array.axes == *axes)
        {
            *node = self.dense(axes.into(), node.dtype(), self.spread(node, axes).into());
        }
        let Node::Array(array) = node else { unreachable!("it was made dense") };
        let array = Rc::get_mut(array).expect("nothing else holds it");
        self.last_id.set(self.moment());
        (array.id, array.emitted) = (self.last_id.get(), None.into());
        array.may_be_unset |= may_be_unset;
        edit(array.data.as_mut().expect("it is known"));
    }

    /// A known node's elements, for axes that include its own.
    pub fn spread<'a>(&self, node: &'a Node, axes: &[Axis]) -> Cow<'a, [f64]> {
        let (data, size) = (node.known().expect("the caller has looked"), self.afford(axes));
        if node.axes() == axes {
            return data.into();
        }
        let mut spread = Vec::with_capacity(size);
        walk(axes, 0, &|axis| stride(node.axes(), axis), &mut |at| spread.push(data[at]));
        spread.into()
    }

    /// `start + step * i` along an axis.
    pub fn count(&self, axis: Axis, start: i64, step: i64) -> Node {
        let numbers = (0..self.afford(&[axis])).map(|i| start as f64 + step as f64 * i as f64);
        self.known(&[axis], DType::Int, numbers.collect())
    }

    pub fn leaf(&self, axes: &[Axis], dtype: DType, rests_on_reals: bool) -> Node {
        let mut array = self.blank(Op::Leaf, axes.into(), dtype);
        (array.rests_on_reals, array.has_slope) = (rests_on_reals, dtype == DType::Float);
        Node::Array(array.into())
    }

    /// The number of a time loop's step.
    pub fn step_number(&self, steps: usize) -> Node {
        const MOST_FOLLOWED: usize = 1 << 22;
        let mut array = self.blank(Op::Leaf, Axes::new(), DType::Int);
        array.range = (0.0, steps as f64 - 1.0);
        array.history = (steps <= MOST_FOLLOWED).then(|| self.count(self.new_lane(steps), 0, 1));
        Node::Array(array.into())
    }

    /// One node for all known arrays with the same elements.
    fn interned(&self, node: &Node) -> Node {
        let (Some(data), Node::Array(_)) = (node.known(), node) else { return node.clone() };
        self.afford(node.axes());
        let sum = data.iter().fold(0u64, |sum, x| FxBuildHasher.hash_one((sum, x.to_bits())));
        let mut constants = self.constants.borrow_mut();
        let found = constants
            .entry(FxBuildHasher.hash_one((sum, node.axes(), node.dtype())))
            .or_insert_with(|| node.clone());
        if found.is_same(node) { found.clone() } else { node.clone() }
    }

    /// A node that is not known, or a choice. `complete` sets what the arguments do not tell.
    fn made(
        &self,
        op: Op,
        args: &[&Node],
        axes: Axes,
        dtype: DType,
        complete: impl FnOnce(&mut Array),
    ) -> Node {
        let is_choice = matches!(op, Op::Choice(_));
        let is_kept = !args.iter().all(|arg| arg.is_known());
        // The sides of a choice are taken out again, and must then be as they were.
        let args = SmallVec::from_iter(args.iter().map(|&arg| {
            if is_choice && arg.choice().is_some() || !is_kept {
                arg.clone()
            } else {
                self.interned(arg)
            }
        }));
        let key = (op.clone(), args.iter().map(Node::identity).collect());
        if let Some(found) = self.made.borrow().get(&key) {
            return found.clone();
        }
        let mut array = self.blank(op, axes, dtype);
        array.may_be_unset = args.iter().any(Node::may_be_unset);
        array.rests_on_reals = args.iter().any(Node::rests_on_reals);
        let moving = if array.op == Op::Function(Function::CopySign) { &args[..1] } else { &args };
        array.has_slope = dtype == DType::Float && moving.iter().any(Node::has_slope);
        array.args = args;
        complete(&mut array);
        let (node, mut made) = (Node::Array(array.into()), self.made.borrow_mut());
        if made.len() >= MOST_NODES {
            Halt::Exhausted(format!("this source makes more than {MOST_NODES} operations")).raise()
        }
        if is_kept {
            made.insert(key, node.clone());
        }
        node
    }
}
