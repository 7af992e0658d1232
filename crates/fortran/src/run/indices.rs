//! Loops with a running index, such as the `n = n + 1` of one that packs a buffer.
//!
//! One trial shows how far each turn moves the index. That gives a guess at where each turn begins,
//! which is kept only if every turn then ends where the next begins.

use super::Machine;
use super::names::Entity;
use crate::graph::{Axis, Node};
use crate::halt::{refuse, require};
use crate::memory::{Numeric, Type, View};
use crate::read::syntax::*;
use ebbtide_model::Binary;
use std::cell::RefCell;

impl Machine {
    /// The integers that a loop's own statements add to.
    fn running_indices(&self, each: &Loop) -> Vec<View> {
        let mut indices = Vec::<View>::new();
        any_statement(&each.body, &mut |statement| {
            if let Action::Assign(path, Expr::Chain(first, _)) = &statement.action
                && let Some(name) =
                    first.name().filter(|_| matches!(&**first, Expr::Path(own) if own == path))
                && (self.owner(name).is_some() || self.scope().get(name).is_some())
                && let Some(Entity::Variable(view)) = self.entity(name, false)
                && matches!(view.ty, Type::Numeric(Numeric::Integer(_)))
                && view.rank() == 0
                && !indices.contains(&view)
            {
                indices.push(view);
            }
            false
        });
        indices
    }

    /// As [`at_once`](Self::at_once), with a guess for each running index.
    pub(super) fn at_once_by_guessing(
        &self,
        each: &Loop,
        turns: usize,
        turn: &dyn Fn(&Node),
    ) -> bool {
        // A guess that fails must not count as a read of the indices in the loops round this one.
        let (indices, trial) = (self.running_indices(each), self.memory.begin());
        let holds = !indices.is_empty() && self.guess(&indices, turns, turn);
        if holds {
            self.memory.keep(&trial)
        } else {
            self.memory.undo(&trial)
        }
        holds
    }

    fn guess(&self, indices: &[View], turns: usize, turn: &dyn Fn(&Node)) -> bool {
        let graph = self.graph();
        let now = || Vec::from_iter(indices.iter().map(|index| self.load(index).numbers().node));
        let are_plain =
            |nodes: &[Node]| nodes.iter().all(|node| node.is_known() && !node.may_be_unset());
        let firsts = now();
        if !are_plain(&firsts) {
            return false;
        }
        let turn_from = |starts: &[Node], number: &Node| {
            indices
                .iter()
                .zip(starts)
                .for_each(|(index, start)| self.set_integer(index, start.clone()));
            turn(number);
            let ends = now();
            require!(are_plain(&ends), "an index is traced");
            Vec::from_iter(
                ends.iter().zip(starts).map(|(end, start)| graph.binary(Binary::Sub, end, start)),
            )
        };
        let seen = RefCell::new(None::<(Axis, Vec<Node>)>);
        let _ = self.at_once(turns, &|number| {
            let moves = turn_from(&firsts, number);
            seen.replace(Some((number.axes()[0], moves)));
            refuse!("this was only a trial");
        });
        let Some((lane, moves)) = seen.into_inner() else { return false };
        let guessed = |number: &Node| {
            let own = number.axes()[0];
            let moves = Vec::from_iter(moves.iter().map(|each| graph.rename(each, [(lane, own)])));
            let start =
                |(first, moves)| graph.binary(Binary::Add, first, &graph.sums_before(moves, own));
            let found = turn_from(&Vec::from_iter(firsts.iter().zip(&moves).map(start)), number);
            let agree = |(a, b)| graph.binary(Binary::Equal, a, b).number() == Some(1.0);
            require!(found.iter().zip(&moves).all(agree), "an index moves by how far it has come");
        };
        self.at_once(turns, &guessed).is_ok()
    }
}
