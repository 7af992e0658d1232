//! Follows values that were never set, so that those which reach a result can be refused.
//!
//! A known element that is unset is a *mark*: a NaN that holds the number of a message. A traced
//! node has a *shadow*, of those numbers and zeros, which is worked out only when it is asked for.

use super::{Array, Axis, Graph, Node, Op, Pick, joint};
use ebbtide_model::{Binary, DType, Reduction, Unary};
use rustc_hash::FxHashMap;
use std::rc::Rc;

const MARK: u64 = 0x7ff8_dead << 32;
/// What takes the place of an unset element in the program, where nothing that counts reads it.
const HARMLESS: f64 = 1.0;

pub fn is_mark(x: f64) -> bool {
    x.to_bits() >> 32 == MARK >> 32
}

#[derive(Default)]
pub(super) struct Table {
    messages: Vec<Rc<str>>,
    numbers: FxHashMap<Rc<str>, u64>,
    shadows: FxHashMap<(u64, bool), Node>,
}

impl Graph {
    /// A number that may not be used, as in "this uses {what}".
    pub fn mark(&self, what: &str) -> f64 {
        let table = &mut *self.unset.borrow_mut();
        let number = table.numbers.get(what).copied().unwrap_or_else(|| {
            table.messages.push(what.into());
            table.numbers.insert(what.into(), table.messages.len() as u64);
            table.messages.len() as u64
        });
        f64::from_bits(MARK | number)
    }

    /// The message of a known shadow that is not all zeros.
    pub fn blame(&self, shadow: &Node) -> Option<Rc<str>> {
        self.unset.borrow().messages.get((shadow.range().1 as usize).checked_sub(1)?).cloned()
    }

    /// The same numbers, with nothing to say of those that are unset.
    pub fn checked(&self, node: &Node) -> Node {
        match node.may_be_unset() {
            false => node.clone(),
            true if node.is_known() => self.elementwise(Op::Known, [node], node.dtype(), &|[x]| {
                if is_mark(x) { HARMLESS } else { x }
            }),
            true => self.made(Op::Checked, &[node], node.axes().into(), node.dtype(), |array| {
                (array.may_be_unset, array.range) = (false, node.range());
            }),
        }
    }

    /// A leaf that is unset where `shadow` says, which is at most the known `bound`.
    pub fn doubted(&self, leaf: &Node, shadow: &Node, bound: &Node) -> Node {
        match bound.number() {
            Some(0.0) => leaf.clone(),
            _ => self.made(
                Op::Doubted,
                &[leaf, shadow, bound],
                leaf.axes().into(),
                leaf.dtype(),
                |array| array.may_be_unset = true,
            ),
        }
    }

    /// With `is_bound` it is known, and also has the cells that only the job can tell to be set.
    pub fn shadow(&self, node: &Node, is_bound: bool) -> Node {
        let found = |node: &Node| match node {
            _ if !node.may_be_unset() => Some(Node::from(0)),
            Node::Array(array) if array.data.is_none() => {
                self.unset.borrow().shadows.get(&(array.id, is_bound)).cloned()
            }
            _ => Some(self.elementwise(Op::Known, [node], DType::Int, &|[x]| {
                if is_mark(x) { (x.to_bits() - MARK) as f64 } else { 0.0 }
            })),
        };
        let is_pending = |array: &&Array| {
            array.may_be_unset
                && array.data.is_none()
                && !self.unset.borrow().shadows.contains_key(&(array.id, is_bound))
        };
        for array in super::emit::in_order([node], |array| is_pending(&array)) {
            let of =
                Vec::from_iter(array.args.iter().map(|arg| found(arg).expect("it came earlier")));
            let shadow = self.shadow_from(array, &of, is_bound);
            self.unset.borrow_mut().shadows.insert((array.id, is_bound), shadow);
        }
        found(node).expect("it was worked out")
    }

    fn shadow_from(&self, array: &Array, of: &[Node], is_bound: bool) -> Node {
        let (args, set) = (&array.args, Node::from(0));
        let either = |a: &Node, b: &Node| match (a.number(), b.number()) {
            (Some(0.0), _) => b.clone(),
            (_, Some(0.0)) => a.clone(),
            _ => self.binary(Binary::Max, a, b),
        };
        let can_follow = |at: usize| !is_bound || args[at].is_known();
        let by = |test: &Node, a, b| self.select(&self.checked(test), a, b);
        match &array.op {
            Op::Doubted => args[1 + usize::from(is_bound)].clone(),
            &Op::Choice(mask) if is_bound => {
                let opposite = self.without(super::Mask::ALWAYS, mask);
                either(
                    &by(&self.possible(mask), &of[1], &set),
                    &by(&self.possible(opposite), &of[2], &set),
                )
            }
            Op::Select | Op::Choice(_) if can_follow(0) => {
                either(&of[0], &by(&args[0], &of[1], &of[2]))
            }
            Op::Binary(Binary::And) if can_follow(0) => either(&of[0], &by(&args[0], &of[1], &set)),
            Op::Binary(Binary::Or) if can_follow(0) => {
                either(&of[0], &by(&self.unary(Unary::Not, &args[0]), &of[1], &set))
            }
            Op::Take(picks) => self.take(&of[0], picks),
            Op::Assemble(places) => self.assemble(
                &of[0],
                &Vec::from_iter(places.iter().cloned().zip(of[1..].iter().cloned())),
            ),
            Op::Gather(merged) if can_follow(1) => self.gathered(&of[0], merged, &args[1]),
            Op::Scatter(_, true) => of[0].clone(),
            Op::Scatter(cells, _) if can_follow(1) => {
                let in_phase = |phase| {
                    let [base, values] =
                        [&of[0], &of[2]].map(|x| self.take(x, &[(Axis::PHASE, Pick::At(phase))]));
                    self.scatter(&base, cells, &args[1], &values, false)
                };
                match of.iter().any(|shadow| shadow.axes().contains(&Axis::PHASE)) {
                    true => {
                        let is_first = self.known(&[Axis::PHASE], DType::Bool, vec![1.0, 0.0]);
                        self.select(&is_first, &in_phase(0), &in_phase(1))
                    }
                    false => in_phase(0),
                }
            }
            Op::Scatter(..) => {
                either(&of[0], &self.reduce(Reduction::Max, &of[2], &joint([of[2].axes()])))
            }
            Op::Gather(over) | Op::Reduce(_, over) => self.reduce(Reduction::Max, &of[0], over),
            _ => of.iter().fold(set.clone(), |all, each| either(&all, each)),
        }
    }
}
