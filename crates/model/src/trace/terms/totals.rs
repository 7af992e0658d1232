//! Totals that all the ranks hold, but that one rank makes in another way: without the collective,
//! as after `if comm.size > 1`, or with other numbers from it, as from `allgather`.
//!
//! These rules are no proof, so they may edit only a job that has a reference.

use super::Mark;
use super::kind::Kind;
use super::ledger::Entry;
use super::members::Adding;
use super::survey::{Comparison, Survey};
use crate::trace::sources::Source;
use ebbtide_ir::*;
use rustc_hash::FxHashSet;

impl Entry<'_> {
    /// Whether it is made from collectives, and should count once if several ranks add it alike.
    /// With `total / comm.size` they share it out instead.
    pub fn is_shared_total(&self, comparison: &Comparison) -> bool {
        self.term.call.is_none()
            && !comparison.is_ensemble()
            && self.is_total()
            && !self.is_spread()
            && (self.scalings(comparison) == 0 || self.is_mean_over_ranks(comparison))
    }

    /// What it is to the ranks of a member's team, if it is made from a total of theirs.
    pub fn in_its_team(&self) -> Option<Adding> {
        let growths =
            self.survey.growths.as_ref().filter(|_| self.term.call.is_none() && self.is_total())?;
        let weighings = Vec::from_iter(self.weighings().iter().map(|inst| inst.outs[0]));
        growths.adding(self.part.value, &weighings, self.term)
    }

    /// Whether it is spread over an array, which may have the size of the rank's share.
    pub fn is_spread(&self) -> bool {
        let survey = self.survey;
        let is_filled = |&x: &Value| survey.size(x) > 1 && survey.cells[x].uniform.is_some();
        let spreads = |inst: &&Inst| inst.op == Op::Broadcast || inst.args.iter().any(is_filled);
        self.making(self.part.value).0.iter().any(spreads)
    }

    /// Whether one number that one rank lacks scales the collective's result, and another the
    /// subtotal that it is given, as in `allreduce(own.mean()) / comm.size`.
    pub fn is_mean_over_ranks(&self, comparison: &Comparison) -> bool {
        self.is_of_means(comparison) && self.scalings(comparison) == 1
    }

    fn is_of_means(&self, comparison: &Comparison) -> bool {
        let is_mean = |inst: &&Inst| {
            matches!(self.kinds[inst.outs[0]], Kind::Subtotal(_))
                && !comparison.has_numbers(self.survey, inst)
        };
        self.sums(self.making(self.part.value).1).iter().any(is_mean)
    }

    /// Whether it may be made with a count of the ranks.
    pub fn counts_ranks(&self) -> bool {
        self.making(self.part.value)
            .1
            .into_iter()
            .any(|given| self.survey.number(given) == Some(1.0))
    }

    /// Whether some summand of it is divided by so many ranks, as in
    /// `total / (comm.size * sigma**2)`. A half is more often that of least squares.
    pub fn is_divided_by(&self, ranks: usize) -> bool {
        use Binary::{Div, Mul};
        let mut open = vec![(self.part.value, false)];
        let weighings = self.weighings();
        for inst in weighings.iter().filter(|inst| matches!(inst.op, Op::Binary(Mul | Div))) {
            let factors = inst.args.iter().zip([false, inst.op == Op::Binary(Div)]);
            let is_factor = |x: Value| weighings.iter().all(|other| other.outs[0] != x);
            open.extend(factors.map(|(&x, is_below)| (x, is_below)).filter(|x| is_factor(x.0)));
        }
        let is_count = |x, is_below| x == if is_below { ranks as f64 } else { 1.0 / ranks as f64 };
        ranks > 2 && self.survey.has_factor(open, is_count)
    }

    /// How often a plain number that one rank lacks goes into it, or into its weight in its term.
    fn scalings(&self, comparison: &Comparison) -> usize {
        let insts = self.weighings().into_iter().chain(self.making(self.part.value).0);
        insts.filter(|inst| !comparison.has_numbers(self.survey, inst)).count()
    }

    /// The instructions that lead from it to its term.
    fn weighings(&self) -> Vec<&Inst> {
        let mut sums = self.sums(vec![self.term.value]);
        sums.sort_by_key(|inst| inst.outs[0]);
        let mut holders = FxHashSet::from_iter([self.part.value]);
        sums.retain(|x| x.args.iter().any(|x| holders.contains(x)) && holders.insert(x.outs[0]));
        sums
    }

    /// The instructions by which some values are weighted sums.
    fn sums(&self, values: Vec<Value>) -> Vec<&Inst> {
        let mut sums = Vec::new();
        self.survey.sources.walk(values, |value, _| {
            let Some((inst, parts)) = self.survey.sum(value, self.kinds) else { return Vec::new() };
            sums.push(inst);
            parts.into_iter().map(|(part, ..)| part).collect()
        });
        sums
    }

    /// The instructions that make a value from the results of collectives, and what the rank gives
    /// to those.
    fn making(&self, value: Value) -> (Vec<&Inst>, Vec<Value>) {
        let (mut insts, mut calls) = (Vec::new(), FxHashSet::default());
        self.survey.sources.walk([value], |value, source| {
            if let Some(&Mark::Result { call, .. }) = self.survey.marks.get(&value) {
                calls.insert(call);
                return Vec::new();
            }
            if let Source::Inst(inst) = *source {
                insts.push(inst);
            }
            source.inputs().to_vec()
        });
        let given = self.survey.marks.values().filter_map(|mark| match mark {
            Mark::Gives { call, given, .. } if calls.contains(call) => Some(*given),
            _ => None,
        });
        (insts, given.collect())
    }
}

impl Survey<'_> {
    /// Whether any of some factors has a plain factor that `is_share`. Each comes with whether it is
    /// a divisor.
    pub fn has_factor(
        &self,
        mut open: Vec<(Value, bool)>,
        is_share: impl Fn(f64, bool) -> bool,
    ) -> bool {
        use Binary::{Add, Div, Mul, Sub};
        let mut seen = FxHashSet::default();
        while let Some(next @ (value, is_below)) = open.pop() {
            if !seen.insert(next) || matches!(self.marks.get(&value), Some(Mark::Result { .. })) {
                continue;
            }
            let source = &self.sources[value];
            let (inputs, same) = (source.inputs(), |&x: &Value| (x, is_below));
            // A plain number that is added, or that a loop starts from, scales nothing.
            let is_traced = |x: &&Value| self.sources.numbers(**x).is_none();
            let Source::Inst(Inst { op, .. }) = source else {
                open.extend(inputs.iter().filter(is_traced).map(same));
                continue;
            };
            match op {
                Op::Const(numbers) if numbers.iter().all(|&x| x == numbers[0]) => {
                    let Some(x) = numbers.first() else { continue };
                    if is_share(x.abs(), is_below) {
                        return true;
                    }
                }
                Op::Binary(Div) => open.extend([same(&inputs[0]), (inputs[1], !is_below)]),
                Op::Binary(Mul) if inputs[0] != inputs[1] => open.extend(inputs.iter().map(same)),
                Op::Binary(Add | Sub) | Op::Select => {
                    let summands = inputs.iter().skip(usize::from(*op == Op::Select));
                    open.extend(summands.filter(is_traced).map(same));
                }
                Op::Unary(Unary::Neg | Unary::Cast)
                | Op::Reduce { kind: Reduction::Sum, .. }
                | Op::Reshape
                | Op::Broadcast
                | Op::Transpose { .. }
                | Op::Slice(_)
                | Op::Window { .. }
                | Op::Update { .. } => open.extend(inputs.iter().map(same)),
                _ => {}
            }
        }
        false
    }
}
