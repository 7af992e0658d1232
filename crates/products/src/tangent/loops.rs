//! The tangent of a loop is that of the turns that it takes, which may be too few for it to settle.

use super::{Forward, Purpose, picked};
use crate::Error;
use crate::writer::Writer;
use ebbtide_adjoint::{Iteration, Measures, tests_state};
use ebbtide_ir::elementwise::Writer as _;
use ebbtide_ir::{Binary::*, *};

/// A turn that ends this far below its tolerance has settled the tangent too, as Newton's does.
const OVERSHOT: f64 = 1e-4;
/// A tangent that still moves is taken to lack this part.
const LOST: f64 = 0.1;

impl Forward<'_> {
    pub fn looped(&mut self, inst: &Inst, old: &Block) -> Result<(), Error> {
        let lead = old.params.len() - inst.outs.len();
        let slots = self.active_slots(&old.params[lead..]);
        let [firsts, state, nexts] =
            [&inst.args[lead..], &old.params[lead..], &old.results[1..]].map(|x| picked(x, &slots));
        let mut args = inst.args.clone();
        args.extend(firsts.into_iter().map(|first| self.outgoing(first)));
        let mut body = self.with_tangents(old, &state, &nexts)?;
        let most = match inst.op {
            Op::Repeat { most, .. } => most,
            Op::TimeLoop { steps, stride, .. } => {
                let op = Op::TimeLoop { steps, stride, body: body.into() };
                self.define_with_tangents(&inst.outs, &slots, op, &args);
                return Ok(());
            }
            _ => unreachable!("it is a loop"),
        };

        let literal = |value| self.literals.get(&value).copied();
        let iteration =
            Iteration::of(old, self.w.tables, &self.starts, literal, |value| self.is_active(value));
        let [no, yes] = [0.0, 1.0].map(|x| self.w.full(&Type::scalar(DType::Bool), x));
        let mut outs = inst.outs.clone();
        let watched = iteration.map(|iteration| {
            self.watch_tangents(&iteration, old, &mut body);
            (iteration, self.w.like(yes))
        });
        outs.extend(slots.iter().map(|&slot| self.new_tangent(inst.outs[slot])));
        if let Some((_, still_moves)) = watched {
            args.push(yes);
            outs.push(still_moves);
        }
        self.w.define(&outs, Op::Repeat { most, body: body.into() }, &args);

        // No reverse pass will tell of a solver that began at its answer.
        let tells = matches!(self.purpose, Purpose::Jacobian(_))
            && tests_state(old, |value| self.is_active(value));
        let is_idle = if tells { self.w.unary(Unary::Not, inst.args[0]) } else { no };
        let finding = watched.map(|(iteration, still_moves)| {
            let [firsts, lasts] = [&inst.args[1..], &inst.outs[..]]
                .map(|ends| Vec::from_iter(ends.iter().map(|&x| self.within_grid(x))));
            let call = ([&firsts[..], &lasts], inst.args[0]);
            let [finding, is_lost] =
                iteration.judge(&mut self.w, call, |_, _| still_moves, Settling::OF_TANGENTS);
            let size = iteration.unknowns.iter().fold(self.w.float(0.0), |sum, &slot| {
                let tangent = self.tangent_or_zeros(inst.outs[slot]);
                let tangent = self.within_grid(tangent);
                let size = self.w.size(tangent);
                self.w.binary(Add, sum, size)
            });
            // With no turn, nothing shows how large the tangent should be.
            let (part, endless) =
                (self.w.with_number(Mul, size, LOST), self.w.float(f64::INFINITY));
            let lost = self.w.select(inst.args[0], part, endless);
            [finding, self.w.only_where(is_lost, lost), size]
        });
        if tells || finding.is_some() {
            self.w.push(
                Op::CountKinks,
                &[&[is_idle, inst.args[0]], finding.as_slice().as_flattened()].concat(),
                None,
            );
        }
        Ok(())
    }

    /// A block's fields have a margin, whose numbers mean nothing.
    fn within_grid(&mut self, x: Value) -> Value {
        let Some(frame) = self.frame.filter(|_| self.w.tables[x].is_field) else {
            return x;
        };
        let mut near = vec![0.0; frame.cells()];
        frame.near_runs().for_each(|run| near[run].fill(1.0));
        let near =
            self.w.push(Op::Const(near.into()), &[], Some(&Type::field(DType::Bool, &frame.shape)))
                [0];
        self.w.only_where(near, x)
    }

    /// Adds to the state whether the latest turn has still moved the tangents.
    fn watch_tangents(&mut self, iteration: &Iteration, old: &Block, body: &mut Block) {
        std::mem::swap(&mut self.w.insts, &mut body.insts);
        let mut moves = self.w.full(&Type::scalar(DType::Bool), 0.0);
        for &slot in &iteration.unknowns {
            let [before, after] = [old.params[1 + slot], old.results[1 + slot]];
            let [before, after] = [before, after].map(|x| self.tangent_or_zeros(x));
            let ([before, after], w) = ([before, after].map(|x| self.within_grid(x)), &mut self.w);
            // Each turn of many moves it little, however much is left.
            let earlier = w.cast(old.params[0], DType::Float);
            let (turns, change) = (w.with_number(Add, earlier, 1.0), w.binary(Sub, after, before));
            let change = w.binary(Mul, change, turns);
            let is_large = w.exceeds(change, Settling::ROUGH, after);
            moves = w.binary(Or, moves, is_large);
        }
        if iteration.tests_result {
            let far_below = self.w.with_number(Mul, iteration.tolerance, OVERSHOT);
            let is_near = self.w.binary(Less, far_below, iteration.size);
            let (near, zero) = (self.w.cast(is_near, DType::Float), self.w.float(0.0));
            let near = self.within_grid(near);
            let is_any_near = self.w.exceeds(near, 1.0, zero);
            moves = self.w.binary(And, moves, is_any_near);
        }
        std::mem::swap(&mut self.w.insts, &mut body.insts);
        body.params.push(self.w.like(moves));
        body.results.push(moves);
    }
}

impl Measures for Writer<'_> {
    fn total(&mut self, x: Value) -> Value {
        let axes = 0..self.shape(x).len();
        let sum = |x, axis| self.apply(Op::Reduce { kind: Reduction::Sum, axis }, &[x]);
        let total = axes.fold(x, sum);
        self.push(Op::Reshape, &[total], Some(&Type::scalar(DType::Float)))[0]
    }

    fn is_first(&mut self, index: Option<Value>) -> Value {
        let turn = index.unwrap_or_else(|| self.push(Op::Step, &[], None)[0]);
        let zero = self.int(0.0);
        self.binary(Equal, turn, zero)
    }
}
