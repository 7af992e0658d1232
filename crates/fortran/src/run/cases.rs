//! Sizes that differ from cell to cell, or with the state, as in `t(1:depth)`. The statement that needs
//! one runs once for each value that it may have, under the mask of that value.

use super::Machine;
use crate::graph::{Axis, Mask, Node};
use crate::halt::{Halt, refuse, require};
use ebbtide_model::Binary;

const MOST_CASES: f64 = 256.0;
const TRACED: &str = "a size, a bound or the like must be known while tracing, or be one of a few numbers, as `min(max(k, 1), nz)` is";

impl Machine {
    /// The one number that a scalar is in the present case.
    pub(super) fn decided(&self, node: &Node) -> f64 {
        let root = match self
            .graph()
            .supposing(&self.graph().pruned(node, self.mask()), &self.cases.borrow())
        {
            Ok(number) => return number,
            Err(root) => root,
        };
        let (least, most) = root.range();
        // Running a short loop in order is less work than so many cases.
        let is_short = |lane: &&Axis| {
            root.is_known() && !lane.is_column() && lane.len as f64 <= most - least + 1.0
        };
        if root.is_known()
            && (most - least >= MOST_CASES || root.axes().iter().any(|lane| is_short(&lane)))
        {
            self.plain(&root);
        }
        require!(most - least < MOST_CASES, "{TRACED}");
        self.undecided.replace(Some(root));
        Halt::Undecided.raise()
    }

    /// Runs a statement, or else each of its cases.
    pub(super) fn by_cases(&self, statement: &dyn Fn()) {
        let (graph, memory, entry, position) =
            (self.graph(), &self.memory, self.mask(), self.position());
        let (began, trials, before) =
            (memory.tick(), memory.open_trials(), memory.oldest_changed.replace(u64::MAX));
        let outcome = Halt::catch(statement);
        let oldest = memory.oldest_changed.get();
        memory.oldest_changed.set(before.min(oldest));
        match outcome {
            Ok(()) => return,
            Err(Halt::Undecided) if oldest > began && trials == memory.open_trials() => {
                self.return_to(position)
            }
            Err(Halt::Undecided) => refuse!("{TRACED}, before the statement changes anything"),
            Err(other) => other.raise(),
        }
        let root = self.undecided.take().expect("it was noted");
        let (least, most) = root.range();
        let is = |number: i64| {
            (graph.mask(&graph.binary(Binary::Equal, &root, &number.into())), Some(number as f64))
        };
        // All that follows from a choice among known numbers is a choice by the same masks.
        let cases = match root.sides() {
            Some((mask, ..)) => vec![(mask, None), (Mask::ALWAYS, None)],
            None => {
                (least as i64..most as i64).map(is).chain([(Mask::ALWAYS, Some(most))]).collect()
            }
        };
        let (mut rest, mut after, outer) = (entry, Mask::NEVER, self.cases.borrow().len());
        for (mask, number) in cases {
            memory.mask.set(graph.and(rest, mask));
            rest = graph.without(rest, mask);
            if !graph.is_dead(self.mask()) {
                self.cases.borrow_mut().extend(number.map(|number| (root.clone(), number)));
                self.deeper(|| self.by_cases(statement));
                self.cases.borrow_mut().truncate(outer);
            }
            after = graph.or(after, self.mask());
        }
        memory.mask.set(after);
    }
}
