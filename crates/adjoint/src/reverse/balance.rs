//! Settles the slopes of an iteration whose turns were too few for that, as from a start at its answer.
//!
//! A turn at the answer changes nothing, so it could have been taken any number of times. It is
//! reversed until the cotangents stop changing, and then the real turns are. Where they do not stop,
//! the call is left as it was, to be [watched](super::warm). See journal/a-turn-on-trial.md.

use super::Reverser;
use super::control::Carried;
use super::faint::Lane;
use super::trials::sums;
use super::warm::{ALIKE, Iteration, Measures};
use crate::emit::Runs;
use ebbtide_ir::elementwise::Writer;
use ebbtide_ir::{Binary::*, Block, DType, Inst, Op, Settling, Span, Type, Value};

/// The turns end once one changes the cotangents by this part of what all have. If the loop's bound
/// ends them sooner, they count only if that part is below `ALIKE`.
const ROUNDING: f64 = 1e-14;
/// Unknowns differ in units, so this many are measured apart. Ranks may differ in how many they have.
const PLACES: usize = 4;
// What sets the two sums over the ranks apart.
const AT_FIRST: u64 = 2;
const IN_EACH_TURN: u64 = 3;

impl<'a> Reverser<'a> {
    /// The cotangents before a loop, from those `after` it and those that its own turns have `left`.
    /// Also says whether this has settled them.
    pub fn balanced(
        &mut self,
        inst: &'a Inst,
        carried: &[Carried],
        [after, left]: [&[Value]; 2],
    ) -> (Vec<Value>, Value) {
        let Op::Repeat { most, ref body } = inst.op else { unreachable!("it is an inner loop") };
        let iteration = self.iteration(body).expect("only those have trials");
        let (places, turns) = (places(&iteration, body, carried), self.kept.of(body.params[0]));
        let cotangents = places.iter().map(|&at| [after[at], left[at]]);
        let (is_due, bound) =
            (self.is_due(inst, body, &iteration, cotangents), self.e.int(most as i64));
        let was_tried = self.e.binary(Less, turns, bound);
        let (zero, no) = (self.e.float(0.0), self.e.constant(DType::Bool, 0.0));
        let begins = self.e.binary(And, is_due, was_tried);
        let args = [&[begins], after, &vec![zero; places.len()], &[no]].concat();

        self.e.open(Runs::AnyNumber);
        let done = self.e.param(Type::scalar(DType::Int));
        let [after, before] =
            self.on_trial(inst, body, &iteration, |this| this.turn(body, carried));
        let steps = Vec::from_iter(places.iter().map(|&at| {
            let (step, way) = (self.e.distance(before[at], after[at]), self.e.floats(zero));
            let way = self.e.param(way);
            [step, self.e.binary(Add, way, step)]
        }));
        self.e.param(Type::scalar(DType::Bool));
        let totals = self.over_ranks(body, &steps, IN_EACH_TURN);
        let [has_ended, counts, is_number] =
            [ROUNDING, ALIKE, 2.0].map(|part| self.e.are_within(&totals, part));
        // A turn that hands all back may have no step to take at zero, which shows no slope.
        let signs = totals.iter().fold(turns, |sum, total| self.e.binary(Add, sum, total[1]));
        let has_acted = self.e.binary(Less, zero, signs);
        let counts = self.e.binary(And, counts, has_acted);
        let last = self.e.int(most as i64 - 1);
        let has_room = self.e.binary(Less, done, last);
        // Of two truths, `a < b` is "not a, but b".
        let is_open = self.e.binary(Less, has_ended, is_number);
        let mut results = vec![self.e.binary(And, is_open, has_room)];
        results.extend(before.into_iter().chain(steps.iter().map(|step| step[1])).chain([counts]));
        let op = Op::Repeat { most, body: self.e.close(results).into() };

        self.e.site = inst.site;
        let (outs, none) = (self.e.push(op, args, None), self.e.int(0));
        let counts = outs[outs.len() - 1];
        let turns = self.e.select(counts, turns, none);
        let again = self.turns(most, body, carried, &outs[..carried.len()], turns);
        let chosen =
            left.iter().zip(again).map(|(&left, again)| self.e.select(counts, again, left));
        (chosen.collect(), counts)
    }

    /// Does some work on the turn after the last.
    fn on_trial<T>(
        &mut self,
        inst: &Inst,
        body: &Block,
        iteration: &Iteration,
        work: impl FnOnce(&mut Self) -> T,
    ) -> T {
        let turn = self.kept.of(body.params[0]);
        self.primal.bind(&body.params, &[vec![turn], self.primal.all(&inst.outs)].concat());
        self.open_gates.clone_from(&iteration.gates);
        let result = self.at_turn(body, turn, work);
        self.open_gates.clear();
        result
    }

    /// Whether the call has ended in balance, but has left cotangents on its start. Cells that stay
    /// while others move rightly keep theirs, as walls do, unless a gate has held them.
    fn is_due(
        &mut self,
        inst: &Inst,
        body: &Block,
        iteration: &Iteration,
        cotangents: impl Iterator<Item = [Value; 2]>,
    ) -> Value {
        self.on_trial(inst, body, iteration, |this| this.replay(body));
        let (e, mut measures) = (&mut *self.e, Vec::new());
        let (is_exact, endless) =
            (e.is_exact(self.primal.of(iteration.tolerance)), e.float(f64::INFINITY));
        for (&slot, [after, left]) in iteration.unknowns.iter().zip(cotangents) {
            let [is_used, is_left] = [after, left].map(|g| e.with_number(NotEqual, g, 0.0));
            let is_felt = e.binary(Or, is_used, is_left);
            let [first, last, next] =
                [inst.args[1 + slot], inst.outs[slot], body.results[1 + slot]]
                    .map(|x| e.only_where(is_felt, self.primal.of(x)));
            let has_moved = e.binary(NotEqual, first, last);
            let loose =
                if iteration.gates.is_empty() { e.only_where(has_moved, left) } else { left };
            let [way, step] = [first, next].map(|x| e.distance(x, last));
            let [size, after, left, loose] = [last, after, left, loose].map(|x| e.size(x));
            measures.push([e.select(is_exact, step, endless), way, size, left, loose, after]);
        }
        let (totals, e) = (self.over_ranks(body, &measures, AT_FIRST), &mut *self.e);
        let pairs =
            |part: usize, whole: usize| Vec::from_iter(totals.iter().map(|x| [x[part], x[whole]]));
        let [is_balanced, is_still] = [0, 1].map(|i| e.are_within(&pairs(i, 2), ALIKE));
        let [none_left, none_loose] = [3, 4].map(|i| e.are_within(&pairs(i, 5), Settling::ROUGH));
        let is_settled = e.select(is_still, none_left, none_loose);
        e.binary(Less, is_settled, is_balanced)
    }

    /// Adds up each unknown's numbers over the ranks that take the loop's turns together.
    fn over_ranks<const N: usize>(
        &mut self,
        body: &Block,
        numbers: &[[Value; N]],
        salt: u64,
    ) -> Vec<[Value; N]> {
        let Some((context, group)) = sums(body).into_iter().min_by_key(|sum| sum.0) else {
            return numbers.to_vec();
        };
        let (e, context, totals) = (&mut *self.e, context.adjoint().apart(salt), N * PLACES);
        let (ty, cell) = (Type::new(DType::Float, &[totals]), |i| [Span::from(i..i + 1)].into());
        let mut own = e.full(ty.clone(), 0.0);
        for (i, &x) in numbers.as_flattened().iter().enumerate() {
            own = e.apply(Op::Update { region: cell(i % totals), add: true }, &[own, x]);
        }
        let start = Op::StartSum { context, group: group.clone(), totals, keys: 0 };
        let request = e.push(start, vec![own], None);
        let all = e.push(Op::FinishSum { context }, request, Some(&ty));
        let mut number = |i| {
            let part = e.apply(Op::Slice(cell(i)), &all);
            e.reshape(part, &[])
        };
        (0..PLACES).map(|place| std::array::from_fn(|i| number(N * place + i))).collect()
    }
}

/// Where the plain cotangent of each unknown is.
pub fn places(iteration: &Iteration, body: &Block, carried: &[Carried]) -> Vec<usize> {
    let place = |&slot: &usize| {
        let is_own =
            |item: &Carried| (item.param, item.lane) == (body.params[1 + slot], Lane::Plain);
        carried.iter().position(is_own).expect("it is active")
    };
    iteration.unknowns.iter().map(place).collect()
}
