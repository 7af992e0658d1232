//! Turns nodes into instructions of the model that is being traced.

use super::moves::{axes_of_part, pick_of};
use super::{Array, Axes, Axis, Graph, Node, Op, Pick, Place, joint, size_of};
use crate::read::syntax::Site;
use ebbtide_model::{Binary, Index, Traced, constant, select, set_site};
use rustc_hash::FxHashSet;

/// A check, a message or a loop. Effects keep their order, and are dropped if their statement is undone.
pub struct Effect {
    pub site: Site,
    /// They become instructions before it, outside any block that it opens.
    pub needs: Vec<Node>,
    pub emit: Box<dyn Fn(&Graph)>,
}

/// The arrays that pass the test and can be reached through such arrays, the oldest first.
pub(super) fn in_order<'a>(
    roots: impl IntoIterator<Item = &'a Node>,
    mut test: impl FnMut(&'a Array) -> bool,
) -> Vec<&'a Array> {
    let (mut open, mut seen, mut found) = (Vec::from_iter(roots), FxHashSet::default(), Vec::new());
    while let Some(node) = open.pop() {
        if let Some(array) = node.array().filter(|array| seen.insert(array.id) && test(array)) {
            found.push(array);
            open.extend(array.operands());
        }
    }
    found.sort_unstable_by_key(|array| array.id);
    found
}

impl Array {
    /// The arguments that its instruction reads.
    fn operands(&self) -> &[Node] {
        match self.op {
            _ if self.data.is_some() => &[],
            Op::Doubted => &self.args[..1],
            _ => &self.args,
        }
    }
}

fn lens(axes: &[Axis]) -> Vec<usize> {
    axes.iter().map(|axis| axis.len).collect()
}

fn slice(start: usize, step: isize, len: usize) -> Index {
    let stop = start as isize + step * (len as isize - 1) + step.signum();
    Index::Range { start: Some(start as isize), stop: Some(stop).filter(|&stop| stop >= 0), step }
}

impl Graph {
    /// Says which instruction a leaf is, within the block that is open.
    pub fn bind(&self, leaf: &Node, traced: Traced) {
        self.note(leaf.array().expect("it is a leaf"), traced);
    }

    /// For what the model gives, which may first be needed within a block.
    pub fn bind_for_good(&self, leaf: &Node, traced: Traced) {
        leaf.array().expect("it is a leaf").emitted.set(Some((traced, 0)));
    }

    /// Makes the open block emit anew all that it needs.
    pub fn restart_block(&self) {
        self.last_block.set(self.last_block.get() + 1);
        *self.blocks.borrow_mut().last_mut().expect("one is open") = self.last_block.get();
    }

    fn note(&self, array: &Array, traced: Traced) {
        array.emitted.set(Some((traced, self.blocks.borrow().last().copied().unwrap_or(0))));
    }

    fn emitted(&self, array: &Array) -> Option<Traced> {
        let is_open = |&(_, block): &(_, u32)| block == 0 || self.blocks.borrow().contains(&block);
        array.emitted.get().filter(is_open).map(|(traced, _)| traced)
    }

    /// For the body of a loop or a branch, whose instructions cannot be used after it.
    pub fn in_block<T>(&self, body: impl FnOnce() -> T) -> T {
        self.last_block.set(self.last_block.get() + 1);
        self.blocks.borrow_mut().push(self.last_block.get());
        let result = body();
        self.blocks.borrow_mut().pop();
        result
    }

    /// What the roots need of the nodes that were made before this moment.
    pub fn older<'a>(
        &self,
        roots: impl IntoIterator<Item = &'a Node> + Clone,
        moment: u64,
    ) -> Vec<Node> {
        let newer = in_order(roots.clone(), |array| array.id >= moment);
        let reached = roots.into_iter().chain(newer.into_iter().flat_map(Array::operands));
        reached
            .filter(|node| node.array().is_some_and(|array| array.id < moment))
            .cloned()
            .collect()
    }

    pub fn perform(&self, effects: &[Effect]) {
        for effect in effects {
            self.emit(&effect.needs);
            set_site(&effect.site);
            (effect.emit)(self);
        }
    }

    pub fn emit<'a>(&self, nodes: impl IntoIterator<Item = &'a Node>) {
        for array in in_order(nodes, |array| self.emitted(array).is_none()) {
            set_site(&array.site);
            self.note(array, self.instruction(array));
        }
    }

    /// With exactly these axes, which include its own.
    pub fn traced(&self, node: &Node, axes: &[Axis]) -> Traced {
        self.emit([node]);
        self.aligned(node, axes).broadcast_to(&lens(axes))
    }

    /// A node that has been emitted, so that it broadcasts to these axes.
    fn aligned(&self, node: &Node, axes: &[Axis]) -> Traced {
        let Some(array) = node.array() else {
            return constant(
                node.dtype(),
                &[],
                self.checked(node).known().expect("it is a number"),
            );
        };
        let place =
            |axis: &Axis| array.axes.iter().position(|each| each == axis).map(|at| at as isize);
        let shape = axes
            .iter()
            .skip_while(|axis| place(axis).is_none())
            .map(|axis| place(axis).map_or(1, |_| axis.len));
        let traced = self.emitted(array).expect("it came earlier");
        traced
            .transpose(&Vec::from_iter(axes.iter().filter_map(place)))
            .reshape(&Vec::from_iter(shape))
    }

    fn instruction(&self, array: &Array) -> Traced {
        let (args, axes) = (&array.args, &array.axes);
        if let Some(data) = &array.data {
            let set =
                |&x: &f64| self.checked(&Node::Number(x, array.dtype)).number().unwrap_or_default();
            return constant(array.dtype, &lens(axes), &Vec::from_iter(data.iter().map(set)));
        }
        let x = |at: usize| self.aligned(&args[at], axes);
        match &array.op {
            Op::Known | Op::Leaf => unreachable!("a leaf is bound before it is used"),
            Op::Checked | Op::Within(_) | Op::Doubted => x(0),
            Op::Steered => super::iteration::steered(x(0), x(1)),
            Op::Unary(f) => x(0).unary(*f),
            Op::Binary(Binary::Pow) => x(0).pow(x(1)),
            Op::Binary(f) => x(0).binary(*f, x(1)),
            Op::Function(f) => f.of_traced(&Vec::from_iter((0..args.len()).map(x))),
            Op::Cast(dtype) => x(0).cast(*dtype),
            Op::Select | Op::Choice(_) => select(x(0), x(1), x(2)),
            Op::Take(picks) => {
                let own = args[0].axes();
                let picks = Vec::from_iter(
                    own.iter().map(|&axis| pick_of(picks, axis).expect("all are listed")),
                );
                let index = picks.iter().map(|pick| match *pick {
                    Pick::At(at) => Index::At(at as isize),
                    Pick::Run { start, step, axis } => slice(start, step, axis.len),
                });
                self.aligned(&args[0], own).get(&Vec::from_iter(index))
            }
            Op::Assemble(places) => self.assembly(axes, places, args),
            Op::Gather(merged) => {
                let first = args[0]
                    .axes()
                    .iter()
                    .position(|axis| merged.contains(axis))
                    .expect("it has one");
                let mut order = Axes::from_iter(
                    args[0].axes().iter().filter(|axis| !merged.contains(axis)).copied(),
                );
                let mut shape = lens(&order);
                shape.insert(first, size_of(merged));
                order.insert_from_slice(first, merged);
                self.traced(&args[0], &order)
                    .reshape(&shape)
                    .take(self.traced(&args[1], args[1].axes()), first as isize)
            }
            Op::Scatter(cells, adds) => self.scattering(cells, args, *adds),
            Op::Reduce(kind, over) => {
                let all = joint([args[0].axes(), over]);
                let places =
                    (0..all.len()).filter(|&at| over.contains(&all[at])).map(|at| at as isize);
                let kept = Axes::from_iter(all.iter().filter(|axis| !over.contains(axis)).copied());
                let order = axes.iter().map(|axis| {
                    kept.iter().position(|each| each == axis).expect("it is kept") as isize
                });
                self.traced(&args[0], &all)
                    .reduce(*kind, &Vec::from_iter(places), false)
                    .transpose(&Vec::from_iter(order))
            }
        }
    }

    fn assembly(&self, axes: &[Axis], places: &[Vec<Place>], args: &[Node]) -> Traced {
        let mut whole = None;
        for (places, part) in places.iter().zip(&args[1..]) {
            let place = |axis: &Axis| places.iter().find(|place| place.axis == *axis);
            let part = self.traced(part, &axes_of_part(axes, places));
            let is_on_zeros = args[0].number().is_some_and(|x| x.to_bits() == 0);
            whole = Some(match whole {
                // A window is fused with its neighbours, and an update is a pass of its own.
                None if is_on_zeros && places.iter().all(|place| place.step == 1) => {
                    let offsets = axes
                        .iter()
                        .map(|axis| place(axis).map_or(0, |place| -(place.start as isize)));
                    part.window(&Vec::from_iter(offsets), &lens(axes))
                }
                _ => {
                    let index = axes.iter().map(|axis| {
                        place(axis).map_or((..).into(), |p| slice(p.start, p.step as isize, p.len))
                    });
                    whole
                        .unwrap_or_else(|| self.traced(&args[0], axes))
                        .set(&Vec::from_iter(index), part)
                }
            });
        }
        whole.expect("an assembly has a part")
    }

    fn scattering(&self, cells: &[Axis], args: &[Node], adds: bool) -> Traced {
        let put = |base: Traced, at: Index, values: Traced| {
            if adds { base.add_at(&[at], values) } else { base.set(&[at], values) }
        };
        let (size, axes) = (size_of(cells), joint([args[2].axes(), args[1].axes()]));
        let (base, values) =
            (self.traced(&args[0], cells).ravel(), self.traced(&args[2], &axes).ravel());
        let positions = args[1].is_known().then(|| self.spread(&args[1], &axes));
        let is_a_run = |at: &[f64]| {
            at.windows(2).all(|pair| pair[1] == pair[0] + 1.0) && at[at.len() - 1] < size as f64
        };
        let whole = match positions.filter(|at| is_a_run(at)) {
            Some(at) => put(base, slice(at[0] as usize, 1, at.len()), values),
            None => {
                put(base.pad(&[(0, 1)], 0.0), self.traced(&args[1], &axes).ravel().into(), values)
                    .narrow(0, 0..size)
            }
        };
        whole.reshape(&lens(cells))
    }
}
