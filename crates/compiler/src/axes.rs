//! Finds which axes of a program's arrays are the same axis of the model: its layers, say.

use crate::known::Known;
use crate::writer::long_extents;
use ebbtide_ir::{Block, Inst, Op, Tables, Value};
use rustc_hash::FxHashMap;

/// For each axis of an array, the dimension of an instruction that it runs along.
pub type Dims = Vec<usize>;

/// An instruction as a nest of loops, like the subscripts of an `einsum`.
pub struct Alignment {
    /// The arrays that it reads, then the one that it writes, if any. Indices and tables are not
    /// among them.
    pub arrays: Vec<(Value, Dims)>,
    pub dims: usize,
    /// The dimension that it looks up, sums or solves along.
    pub along: Option<usize>,
}

impl Alignment {
    /// `None` if the instruction needs its arrays as the model wrote them.
    pub fn of(inst: &Inst, tables: &Tables) -> Option<Self> {
        let Inst { op, args, outs, .. } = inst;
        let shape = |x: Value| &*tables[x].shape;
        if args.iter().chain(outs).any(|&x| shape(x).contains(&0)) {
            return None;
        }
        let broadcast = |arrays: &[&[Value]], along| {
            let arrays = arrays.concat();
            let dims = arrays.iter().map(|&x| shape(x).len()).max().unwrap_or(0);
            let at_end = |x: Value| (x, Vec::from_iter(dims - shape(x).len()..dims));
            Some(Self { arrays: arrays.into_iter().map(at_end).collect(), dims, along })
        };
        match *op {
            Op::Unary(_) | Op::Binary(_) | Op::Select | Op::Broadcast | Op::StopGradient => {
                broadcast(&[args, outs], None)
            }
            Op::Window { .. } | Op::Slice(_) | Op::Update { .. } => broadcast(&[args, outs], None),
            Op::Reduce { axis, .. } | Op::Cumsum { axis, .. } | Op::Tridiagonal { axis, .. } => {
                broadcast(&[args, outs], Some(axis))
            }
            // These are exact, so the order of the elements is nothing to them.
            Op::AddMisfit | Op::Check { .. } | Op::StartSum { totals: 1, .. } => {
                broadcast(&[args], None)
            }
            Op::Gather { .. } if is_lookup(inst, tables) => broadcast(&[&args[1..], outs], None),
            Op::Gather { axis } | Op::Scatter { axis, .. } if shape(args[1]).len() <= 1 => {
                let dims = shape(args[0]).len();
                let align = |&x: &Value| {
                    let has = |dim: &usize| *dim != axis || shape(x).len() == dims;
                    (x, (0..dims).filter(has).collect())
                };
                let arrays = args[..1].iter().chain(&args[2..]).chain(outs).map(align).collect();
                Some(Self { arrays, dims, along: Some(axis) })
            }
            Op::Transpose { ref order } => {
                let dims = order.len();
                let arrays = vec![(args[0], (0..dims).collect()), (outs[0], order.to_vec())];
                Some(Self { arrays, dims, along: None })
            }
            Op::Reshape if long_extents(shape(args[0])).eq(long_extents(shape(outs[0]))) => {
                // All axes of extent 1 share the last dimension.
                let last = long_extents(shape(args[0])).count();
                let align = |x: Value| {
                    let mut long = 0..last;
                    let dim = |&extent: &usize| if extent == 1 { None } else { long.next() };
                    (x, shape(x).iter().map(dim).map(|dim| dim.unwrap_or(last)).collect())
                };
                let arrays = vec![align(args[0]), align(outs[0])];
                Some(Self { arrays, dims: last + 1, along: None })
            }
            _ => None,
        }
    }

    /// Each axis longer than 1, with its dimension.
    pub fn long_axes<'a>(&'a self, tables: &'a Tables) -> impl Iterator<Item = (Axis, usize)> {
        self.arrays
            .iter()
            .flat_map(move |(x, dims)| long_axes(*x, tables).map(move |axis| (axis, dims[axis.1])))
    }
}

/// Whether an instruction looks up a field of indices in a table with one axis.
pub fn is_lookup(inst: &Inst, tables: &Tables) -> bool {
    let axes = |position: usize| tables[inst.args[position]].shape.len();
    matches!(inst.op, Op::Gather { .. }) && axes(0) == 1 && axes(1) > 1
}

/// Whether a window, a slice or an update takes all of a dimension as it is. Others always do.
pub fn takes_whole(inst: &Inst, dim: usize, tables: &Tables) -> bool {
    let extent = |x: Value| tables[x].shape[dim];
    match &inst.op {
        Op::Window { offset } => offset[dim] == 0 && extent(inst.args[0]) == extent(inst.outs[0]),
        Op::Slice(region) | Op::Update { region, .. } => {
            region[dim] == (0..extent(inst.args[0])).into()
        }
        _ => true,
    }
}

/// A value, and the position of one of its axes.
pub type Axis = (Value, usize);

pub fn long_axes(x: Value, tables: &Tables) -> impl Iterator<Item = Axis> {
    let shape = &tables[x].shape;
    (0..shape.len()).filter(|&axis| shape[axis] > 1).map(move |axis| (x, axis))
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, PartialOrd, Ord)]
pub struct Class(usize);

/// Axes that instructions line up with each other are in one class. Only arrays with several long
/// axes take part, since a vector or a single number may serve along any.
#[derive(Default)]
pub struct Classes {
    members: FxHashMap<Axis, usize>,
    parents: Vec<usize>,
    /// The greatest extent, kept at each root.
    extents: Vec<usize>,
}

impl Classes {
    pub fn of(main: &Block, tables: &Tables, known: &Known) -> Self {
        let mut classes = Self::default();
        let is_member = |x: Value| long_axes(x, tables).count() > 1 && known.literal(x).is_none();
        main.visit(&mut |inst| {
            if let Some(alignment) = Alignment::of(inst, tables) {
                let mut first = vec![None; alignment.dims];
                for (axis, dim) in alignment.long_axes(tables).filter(|(x, _)| is_member(x.0)) {
                    classes.join(*first[dim].get_or_insert(axis), axis, tables);
                }
            }
            for (out, x) in handed_on(inst).filter(|&(_, x)| is_member(x)) {
                long_axes(x, tables).for_each(|axis| classes.join(axis, (out, axis.1), tables));
            }
        });
        classes
    }

    pub fn get(&self, axis: Axis) -> Option<Class> {
        self.members.get(&axis).map(|&member| Class(self.root(member)))
    }

    pub fn extent(&self, class: Class) -> usize {
        self.extents[class.0]
    }

    /// The class of each of an instruction's dimensions.
    pub fn of_dims(&self, alignment: &Alignment, tables: &Tables) -> Vec<Option<Class>> {
        let mut classes = vec![None; alignment.dims];
        for (axis, dim) in alignment.long_axes(tables) {
            classes[dim] = classes[dim].or_else(|| self.get(axis));
        }
        classes
    }

    fn root(&self, mut member: usize) -> usize {
        while self.parents[member] != member {
            member = self.parents[member];
        }
        member
    }

    fn join(&mut self, a: Axis, b: Axis, tables: &Tables) {
        let [a, b] = [a, b].map(|axis| {
            let member = *self.members.entry(axis).or_insert_with(|| {
                self.parents.push(self.parents.len());
                self.extents.push(tables[axis.0].shape[axis.1]);
                self.parents.len() - 1
            });
            self.parents[member] = self.root(member);
            self.parents[member]
        });
        let (older, newer) = (a.min(b), a.max(b));
        self.parents[newer] = older;
        self.extents[older] = self.extents[a].max(self.extents[b]);
    }
}

/// Pairs each output of a loop or a branch with the values that are, or may become, that output.
pub fn handed_on(inst: &Inst) -> impl Iterator<Item = (Value, Value)> {
    let lists: Vec<&[Value]> = match &inst.op {
        Op::When { then, otherwise } => vec![&then.results, &otherwise.results],
        Op::Repeat { body, .. } | Op::TimeLoop { body, .. } => {
            vec![&inst.args, &body.params, &body.results]
        }
        _ => Vec::new(),
    };
    let outs = || inst.outs.iter().rev().copied();
    lists.into_iter().flat_map(move |list| outs().zip(list.iter().rev().copied()))
}
