//! The conditions under which statements run, as binary decision diagrams over the source's tests.
//!
//! Equal conditions are one diagram. So the mask after an IF, a RETURN or a GOTO has been rejoined is
//! the mask before it again, and a read can tell whether a write under another mask has covered it.

use super::{Axes, Axis, Graph, Node, Op, joint, size_of};
use crate::halt::Halt;
use ebbtide_model::{Binary, DType, Unary};
use rustc_hash::{FxHashMap, FxHashSet};

const MOST_DIAGRAMS: usize = 1 << 22;
/// Past so many, the results that are remembered are dropped. One operation may need as many again.
const MOST_SELECTIONS: usize = 1 << 21;
/// The operations recurse this deep.
const MOST_TESTS_IN_A_MASK: u16 = 1000;
/// How far logic is taken apart, and a chain of choices is pruned.
const MOST_DEPTH: usize = 16;
const MOST_CELLS_COMPARED: usize = 1 << 20;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Mask(u32);

impl Mask {
    pub const NEVER: Self = Self(0);
    pub const ALWAYS: Self = Self(1);
}

struct Diagram {
    /// Later tests come first, so that adding one to a mask leaves the rest as it is. 0 is none.
    test: usize,
    sides: [Mask; 2],
    height: u16,
    axes: Axes,
    /// As a node, and as the known cells in which it may hold.
    nodes: [Option<Node>; 2],
}

pub(super) struct Table {
    diagrams: Vec<Diagram>,
    tests: Vec<Node>,
    unique: FxHashMap<(usize, [Mask; 2]), Mask>,
    selections: FxHashMap<[Mask; 3], Mask>,
    of_nodes: FxHashMap<u64, Mask>,
}

impl Default for Table {
    fn default() -> Self {
        let end = |truth: bool| {
            let (sides, nodes) =
                ([Mask(truth.into()); 2], [Some(truth.into()), Some(truth.into())]);
            Diagram { test: 0, sides, height: 0, axes: Axes::new(), nodes }
        };
        let (unique, selections, of_nodes) = Default::default();
        Self {
            diagrams: vec![end(false), end(true)],
            tests: vec![true.into()],
            unique,
            selections,
            of_nodes,
        }
    }
}

impl Table {
    fn at(&self, mask: Mask) -> &Diagram {
        &self.diagrams[mask.0 as usize]
    }

    fn diagram(&mut self, test: usize, sides: [Mask; 2]) -> Mask {
        if sides[0] == sides[1] {
            return sides[0];
        }
        if let Some(&found) = self.unique.get(&(test, sides)) {
            return found;
        }
        let [then, otherwise] = sides.map(|side| self.at(side));
        let (height, mask) =
            (1 + then.height.max(otherwise.height), Mask(self.diagrams.len() as u32));
        if height > MOST_TESTS_IN_A_MASK
            || self.diagrams.len() > MOST_DIAGRAMS
            || self.selections.len() > 2 * MOST_SELECTIONS
        {
            Halt::Exhausted("whether this line runs depends on too many tests".into()).raise()
        }
        let axes = joint([self.tests[test].axes(), &then.axes, &otherwise.axes]);
        self.diagrams.push(Diagram { test, sides, height, axes, nodes: [None, None] });
        self.unique.insert((test, sides), mask);
        mask
    }

    fn make_room(&mut self) {
        if self.selections.len() > MOST_SELECTIONS {
            self.selections.clear();
        }
    }

    /// A mask of one new test, of which logic knows nothing.
    fn atom(&mut self, test: Node) -> Mask {
        self.tests.push(test);
        self.diagram(self.tests.len() - 1, [Mask::ALWAYS, Mask::NEVER])
    }

    /// If the first, the second, and else the third.
    fn select(&mut self, masks: [Mask; 3]) -> Mask {
        self.make_room();
        self.select_within(masks, &mut { usize::MAX }).expect("there is no limit")
    }

    /// For what only saves work, and is not worth a diagram that grows faster than its parts.
    fn select_cheaply(&mut self, masks: [Mask; 3]) -> Option<Mask> {
        self.make_room();
        let height = masks.iter().map(|&mask| usize::from(self.at(mask).height)).sum::<usize>();
        (height < MOST_TESTS_IN_A_MASK.into())
            .then(|| self.select_within(masks, &mut (16 + 2 * height)))?
    }

    fn select_within(&mut self, masks: [Mask; 3], steps: &mut usize) -> Option<Mask> {
        match masks {
            [Mask::ALWAYS, only, _]
            | [Mask::NEVER, _, only]
            | [only, Mask::ALWAYS, Mask::NEVER] => return Some(only),
            [_, a, b] if a == b => return Some(a),
            _ => {}
        }
        if let Some(&found) = self.selections.get(&masks) {
            return Some(found);
        }
        *steps = steps.checked_sub(1)?;
        let test = masks.iter().map(|&mask| self.at(mask).test).max().expect("there are three");
        let [then, otherwise] = [0, 1].map(|side| {
            masks.map(
                |mask| if self.at(mask).test == test { self.at(mask).sides[side] } else { mask },
            )
        });
        let sides = [self.select_within(then, steps)?, self.select_within(otherwise, steps)?];
        let mask = self.diagram(test, sides);
        self.selections.insert(masks, mask);
        Some(mask)
    }

    fn for_all(
        &mut self,
        mask: Mask,
        is_free: &dyn Fn(&Axis) -> bool,
        done: &mut FxHashMap<Mask, Mask>,
    ) -> Mask {
        let Diagram { test, sides, ref axes, .. } = *self.at(mask);
        if !axes.iter().any(is_free) {
            return mask;
        }
        if let Some(&found) = done.get(&mask) {
            return found;
        }
        let [a, b] = sides.map(|side| self.for_all(side, is_free, done));
        let found = match self.tests[test].axes().iter().any(is_free) {
            true => self.select([a, b, Mask::NEVER]),
            false => self.diagram(test, [a, b]),
        };
        done.insert(mask, found);
        found
    }
}

impl Graph {
    /// Of a logical node that is set everywhere, or has been [`checked`](Self::checked).
    pub fn mask(&self, test: &Node) -> Mask {
        self.mask_within(test, MOST_DEPTH)
    }

    fn mask_within(&self, test: &Node, depth: usize) -> Mask {
        let test = self.interned(&self.checked(test));
        let Some(mut array) = test.array() else {
            return Mask((test.number() != Some(0.0)).into());
        };
        let id = array.id;
        if let Some(&found) = self.masks.borrow().of_nodes.get(&id) {
            return found;
        }
        if array.op == Op::Checked {
            array = array.args[0].array().expect("a number is checked at once");
        }
        let part = |at: usize| self.mask_within(&array.args[at], depth - 1);
        let parts = match array.op {
            _ if depth == 0 => None,
            Op::Unary(Unary::Not) => Some([part(0), Mask::NEVER, Mask::ALWAYS]),
            Op::Binary(Binary::And) => Some([part(0), part(1), Mask::NEVER]),
            Op::Binary(Binary::Or) => Some([part(0), Mask::ALWAYS, part(1)]),
            Op::Choice(mask) => Some([mask, part(1), part(2)]),
            _ => None,
        };
        let table = &mut *self.masks.borrow_mut();
        let is_small = |parts: &[Mask; 3]| {
            parts.iter().all(|&part| usize::from(table.at(part).height) <= MOST_DEPTH)
        };
        let mask = parts
            .filter(is_small)
            .and_then(|parts| table.select_cheaply(parts))
            .unwrap_or_else(|| table.atom(test.clone()));
        table.of_nodes.insert(id, mask);
        mask
    }

    /// The most tests that decide it in any one case.
    pub fn height(&self, mask: Mask) -> usize {
        self.masks.borrow().at(mask).height.into()
    }

    /// The same condition as a single test.
    pub fn sealed(&self, mask: Mask) -> Mask {
        match self.test(mask) {
            test if test.number().is_some() => self.mask(&test),
            test => self.masks.borrow_mut().atom(test),
        }
    }

    pub fn and(&self, a: Mask, b: Mask) -> Mask {
        self.masks.borrow_mut().select([a, b, Mask::NEVER])
    }

    pub fn or(&self, a: Mask, b: Mask) -> Mask {
        self.masks.borrow_mut().select([a, Mask::ALWAYS, b])
    }

    pub fn without(&self, a: Mask, b: Mask) -> Mask {
        self.masks.borrow_mut().select([b, Mask::NEVER, a])
    }

    /// By logic alone.
    pub fn implies(&self, a: Mask, b: Mask) -> bool {
        a == b || self.without(a, b) == Mask::NEVER
    }

    /// By logic, or by the cells of the tests that are known. False if in doubt.
    pub fn covers(&self, cover: Mask, mask: Mask) -> bool {
        let rest = self.masks.borrow_mut().select_cheaply([cover, Mask::NEVER, mask]);
        cover == mask
            || rest.is_some_and(|rest| {
                size_of(&self.axes_of(rest)) <= MOST_CELLS_COMPARED && self.is_dead(rest)
            })
    }

    /// Whether it is known to hold in no cell.
    pub fn is_dead(&self, mask: Mask) -> bool {
        mask != Mask::ALWAYS && self.possible(mask).number() == Some(0.0)
    }

    pub fn axes_of(&self, mask: Mask) -> Axes {
        self.masks.borrow().at(mask).axes.clone()
    }

    pub fn mentions(&self, mask: Mask, axis: Axis) -> bool {
        self.masks.borrow().at(mask).axes.contains(&axis)
    }

    /// The traced tests that `mask` has and `earlier` lacks.
    pub fn traced_tests(&self, mask: Mask, earlier: Mask) -> Vec<Node> {
        let table = self.masks.borrow();
        let tests_of = |mask: Mask| {
            let (mut open, mut seen) = (vec![mask], FxHashSet::default());
            while let Some(mask) = open.pop() {
                open.extend(
                    seen.insert(mask).then_some(table.at(mask).sides).into_iter().flatten(),
                );
            }
            self.spend(seen.len() / 8);
            FxHashSet::from_iter(seen.into_iter().map(|mask| table.at(mask).test))
        };
        if mask == earlier {
            return Vec::new();
        }
        tests_of(mask)
            .difference(&tests_of(earlier))
            .map(|&test| table.tests[test].clone())
            .filter(|test| !test.is_known())
            .collect()
    }

    /// Where it holds whatever the tests along the free axes say.
    pub fn for_all(&self, mask: Mask, is_free: &dyn Fn(&Axis) -> bool) -> Mask {
        self.masks.borrow_mut().for_all(mask, is_free, &mut FxHashMap::default())
    }

    /// The mask as a logical node.
    pub fn test(&self, mask: Mask) -> Node {
        self.node_of(mask, false)
    }

    /// The known cells in which it may hold.
    pub fn possible(&self, mask: Mask) -> Node {
        self.node_of(mask, true)
    }

    fn node_of(&self, mask: Mask, is_bound: bool) -> Node {
        let table = self.masks.borrow();
        let diagram = table.at(mask);
        if let Some(found) = &diagram.nodes[usize::from(is_bound)] {
            return found.clone();
        }
        let (test, sides) = (table.tests[diagram.test].clone(), diagram.sides);
        drop(table);
        let (a, b) = (self.node_of(sides[0], is_bound), self.node_of(sides[1], is_bound));
        let node = if is_bound && !test.is_known() {
            let [then, otherwise] = [(1.0, a), (0.0, b)]
                .map(|(truth, side)| self.binary(Binary::And, &self.may_be(&test, truth), &side));
            self.binary(Binary::Or, &then, &otherwise)
        } else {
            self.select(&test, &a, &b)
        };
        self.masks.borrow_mut().diagrams[mask.0 as usize].nodes[usize::from(is_bound)] =
            Some(node.clone());
        node
    }

    /// A test of the step's number alone tells the first step from the rest.
    pub fn may_be(&self, test: &Node, truth: f64) -> Node {
        let history = test.array().and_then(|array| array.history.as_ref()?.known()?.split_first());
        let by_phase = |(first, rest): (&f64, &[f64])| {
            vec![(*first == truth).into(), rest.contains(&truth).into()]
        };
        history.map_or(true.into(), |history| {
            self.known(&[Axis::PHASE], DType::Bool, by_phase(history))
        })
    }

    /// A node that is the same wherever `care` holds, without the choices that this decides.
    pub fn pruned(&self, node: &Node, care: Mask) -> Node {
        if care == Mask::ALWAYS { node.clone() } else { self.pruned_within(node, care, MOST_DEPTH) }
    }

    fn pruned_within(&self, node: &Node, care: Mask, depth: usize) -> Node {
        let Some((mask, a, b)) = node.choice().filter(|_| depth > 0) else { return node.clone() };
        let Some(rest) = self.masks.borrow_mut().select_cheaply([mask, Mask::NEVER, care]) else {
            return node.clone();
        };
        if rest == Mask::NEVER {
            return self.pruned_within(a, care, depth - 1);
        }
        let other = self.pruned_within(b, rest, depth - 1);
        match other.identity() == b.identity() {
            _ if rest == care => other,
            true => node.clone(),
            false => self.choose(mask, a, &other),
        }
    }
}
