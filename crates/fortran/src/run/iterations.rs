//! Watches a loop that runs turn by turn, for tests of its own state that end it or that let a number
//! pass a turn unchanged. See [`Turns`].

use super::Machine;
use crate::graph::{Mask, Node, Turns};
use crate::memory::{Store, Written};
use crate::read::syntax::Site;
use rustc_hash::{FxHashMap, FxHashSet};
use std::rc::Rc;

/// Some elements of a variable.
type Place = (*const Store, u64);

pub struct Watch<'a> {
    machine: &'a Machine,
    began: u64,
    turns: Turns,
    /// The mask and the number of writes as the present turn began.
    start: (Mask, usize),
    /// What was last stored in each place, and the lines of earlier turns that stored there.
    last: FxHashMap<Place, Option<Node>>,
    lines: FxHashSet<(Place, Site)>,
    /// The variables that have passed through a loop already, each for the line of a test.
    steered: FxHashSet<(*const Store, Site)>,
}

impl Machine {
    /// There is nothing to ask if the slopes are stated.
    pub(super) fn watch_turns(&self) -> Option<Watch<'_>> {
        let (last, lines, steered) = Default::default();
        (!self.options.means_turns).then(|| Watch {
            machine: self,
            began: self.memory.tick(),
            turns: Turns::new(self.graph()),
            start: (self.mask(), self.memory.watch_writes()),
            last,
            lines,
            steered,
        })
    }
}

impl Drop for Watch<'_> {
    fn drop(&mut self) {
        self.machine.memory.stop_watching();
    }
}

impl Watch<'_> {
    pub fn end_turn(&mut self) {
        let (machine, graph) = (self.machine, self.machine.graph());
        let (mut writes, next) = machine.memory.writes_since(self.start.1);
        writes.retain(|write| write.store.birth.time < self.began);
        for Written { store, value, .. } in &writes {
            value.iter().for_each(|value| self.turns.store(value, Rc::as_ptr(store).addr()));
        }
        let ends = self.tests_of_state(machine.mask());
        let mut by_place = FxHashMap::<Place, Vec<&Written>>::default();
        for write in &writes {
            by_place.entry(place_of(write)).or_default().push(write);
        }
        for write in &writes {
            let Some(own) = by_place.remove(&place_of(write)) else { continue };
            let mut tests = [self.skipping(&own), ends.clone()].concat();
            tests.retain(|test| {
                test.site()
                    .is_some_and(|site| !self.steered.contains(&(place_of(write).0, site.clone())))
            });
            if !tests.is_empty() {
                self.steer(&write.store, &tests);
            }
        }
        self.turns.next(graph);
        self.start = (machine.mask(), next);
    }

    /// Of those that this turn has added to the mask with which it began.
    fn tests_of_state(&mut self, mask: Mask) -> Vec<Node> {
        let mut tests = self.machine.graph().traced_tests(mask, self.start.0);
        tests.retain(|test| self.is_of_state(test));
        tests
    }

    fn is_of_state(&mut self, test: &Node) -> bool {
        test.rests_on_reals() && self.turns.rests_on_state(test)
    }

    /// The tests that decide whether one place keeps its value, if a line writes there in every turn.
    fn skipping(&mut self, writes: &[&Written]) -> Vec<Node> {
        let (graph, place) = (self.machine.graph(), place_of(writes[0]));
        let old = self.last.insert(place, writes[writes.len() - 1].value.clone()).flatten();
        let recurs = writes.iter().any(|write| self.lines.contains(&(place, write.site.clone())));
        self.lines.extend(writes.iter().map(|write| (place, write.site.clone())));
        if !recurs {
            return Vec::new();
        }
        let (mut changes, mut values) = (Mask::NEVER, Vec::new());
        for Written { mask, value, .. } in writes {
            let is_old = |side: &Node| old.as_ref().is_some_and(|old| old.is_same(side));
            let (mask, value) = match value.as_ref().and_then(Node::choice) {
                Some((keeps, a, b)) if is_old(a) => (graph.without(*mask, keeps), Some(b)),
                Some((takes, a, b)) if is_old(b) => (graph.and(*mask, takes), Some(a)),
                _ => (*mask, value.as_ref()),
            };
            changes = graph.or(changes, mask);
            values.extend(value);
        }
        let mut tests = self.tests_of_state(changes);
        // A minimum or a maximum has no jump at which a solver could stop.
        tests.retain(|test| {
            !values.iter().any(|value| {
                test.compares(value).is_some_and(|other| {
                    !(self.turns.is_new(other)
                        && self.turns.is_new(value)
                        && self.is_of_state(value))
                })
            })
        });
        let mut masks = Vec::from_iter(values.iter().flat_map(|value| self.turns.zeroing(value)));
        // Only tests move this number, as they do in a bisection.
        if !values.iter().any(|value| value.has_slope()) {
            masks.extend(writes.iter().map(|write| write.mask));
            let behind = Vec::from_iter(values.iter().flat_map(|x| self.turns.tests_behind(x)));
            tests.extend(behind.into_iter().filter(|test| self.is_of_state(test)));
        }
        tests.extend(masks.into_iter().flat_map(|mask| self.tests_of_state(mask)));
        tests
    }

    fn steer(&mut self, store: &Rc<Store>, tests: &[Node]) {
        let (graph, sites) = (self.machine.graph(), tests.iter().filter_map(Node::site));
        self.steered.extend(sites.map(|site| (Rc::as_ptr(store), site.clone())));
        let compared = self.turns.compared(graph, tests, &self.machine.memory.lanes());
        store.rewrite(|node| match self.turns.has_made(node) {
            true => {
                let steered = graph.steered(node, compared.as_ref().unwrap_or(node));
                self.turns.store(&steered, Rc::as_ptr(store).addr());
                steered
            }
            false => node.clone(),
        });
    }
}

fn place_of(write: &Written) -> Place {
    (Rc::as_ptr(&write.store), write.elements)
}
