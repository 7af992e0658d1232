//! Sizes that differ from cell to cell, or with the state, as in `t(1:depth)`. The statement that needs
//! one runs once for each value that it may have, under the mask of that value.

use super::Machine;
use super::expressions::Value;
use super::names::Scope;
use crate::graph::{Axis, Mask, Node};
use crate::halt::{Halt, refuse, require};
use crate::memory::View;
use crate::read::syntax::{Action, Statement, any_statement};
use ebbtide_model::Binary;
use std::rc::Rc;

const MOST_CASES: usize = 256;
const TRACED: &str = "a size, a bound or the like must be known while tracing, or be one of a few numbers, as `min(max(k, 1), nz)` is";

/// A FORALL's scope, and the targets and values of its cases, each with the mask under which the case
/// ran and the one under which it stores.
pub struct Postponed(Rc<Scope>, Vec<(View, Value, [Mask; 2])>);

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
        let count = self.graph().possibilities(&root, MOST_CASES).map(|numbers| numbers.len());
        // Running a short loop in order is less work than so many cases.
        let is_short = |lane: &Axis| {
            !lane.is_column() && !self.memory.is_forall(*lane) && Some(lane.len) <= count
        };
        if root.is_known() && (count.is_none() || root.axes().iter().any(is_short)) {
            self.plain(&root);
        }
        require!(count.is_some(), "{TRACED}");
        self.undecided.replace(Some(root));
        Halt::Undecided.raise()
    }

    /// Runs a statement, or else each of its cases.
    pub(super) fn by_cases(&self, statement: &Statement) {
        let (memory, entry, position) = (&self.memory, self.mask(), self.position());
        let (began, trials, before) =
            (memory.tick(), memory.open_trials(), memory.oldest_changed.replace(u64::MAX));
        let outcome = Halt::catch(|| self.act(&statement.action));
        let oldest = memory.oldest_changed.get();
        memory.oldest_changed.set(before.min(oldest));
        match outcome {
            Ok(()) => return,
            Err(Halt::Undecided) if oldest > began && trials == memory.open_trials() => {
                self.return_to(position);
                memory.mask.set(entry);
            }
            Err(Halt::Undecided) => refuse!("{TRACED}, before the statement changes anything"),
            Err(other) => other.raise(),
        }
        let root = self.undecided.take().expect("it was noted");
        let splits_a_forall = self.scope().unit.is_forall
            && root.axes().iter().any(|&axis| memory.is_forall(axis))
            && !self.postpones();
        match splits_a_forall {
            true => self.storing_last(statement, &|| self.each_case(statement, &root)),
            false => self.each_case(statement, &root),
        }
    }

    /// Whether the stores of the present statement wait for all its cases.
    pub(super) fn postpones(&self) -> bool {
        self.postponed.borrow().as_ref().is_some_and(|each| Rc::ptr_eq(&each.0, &self.scope()))
    }

    pub(super) fn postpone(&self, target: View, value: Value, mask: Mask) {
        let value =
            if let Value::Object(_) = value { self.load(&self.copy_of(&value)) } else { value };
        if let Some(Postponed(_, stores)) = &mut *self.postponed.borrow_mut() {
            stores.push((target, value, [self.mask(), mask]));
        }
    }

    /// FORALL evaluates an assignment in all its turns before it stores in any.
    fn storing_last(&self, statement: &Statement, cases: &dyn Fn()) {
        let mut parts = 0;
        any_statement(std::slice::from_ref(statement), &mut |each| {
            parts += usize::from(!matches!(each.action, Action::If(_) | Action::Where(_)));
            false
        });
        require!(
            parts == 1,
            "a size that differs between the turns of a FORALL can be traced only for one assignment at a time"
        );
        let outer = self.postponed.replace(Some(Postponed(self.scope(), Vec::new())));
        let outcome = Halt::catch(cases);
        let Postponed(_, stores) = self.postponed.replace(outer).expect("it was set");
        outcome.unwrap_or_else(|halt| halt.raise());
        let after = self.mask();
        for (target, value, [case, mask]) in stores {
            self.memory.mask.set(case);
            self.fill(&target, &value, mask);
        }
        self.memory.mask.set(after);
    }

    fn each_case(&self, statement: &Statement, root: &Node) {
        let (graph, memory, entry) = (self.graph(), &self.memory, self.mask());
        let is = |&number: &f64| {
            (graph.mask(&graph.binary(Binary::Equal, root, &(number as i64).into())), Some(number))
        };
        // All that follows from a choice among known numbers is a choice by the same masks.
        let cases = match root.sides() {
            Some((mask, ..)) => vec![(mask, None), (Mask::ALWAYS, None)],
            None => {
                let numbers = graph.possibilities(root, MOST_CASES).expect("they were counted");
                let (last, others) = numbers.split_last().expect("there is one");
                others.iter().map(is).chain([(Mask::ALWAYS, Some(*last))]).collect()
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
