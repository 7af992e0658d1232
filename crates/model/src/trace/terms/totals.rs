//! Totals that all the ranks hold, but that one rank makes in another way: without the collective,
//! as after `if comm.size > 1`, or with other numbers from it, as from `allgather`.

use super::Mark;
use super::kind::Kind;
use super::ledger::Entry;
use super::recipe::Basis;
use super::survey::Comparison;
use crate::trace::sources::Source;
use ebbtide_ir::*;
use rustc_hash::FxHashSet;

impl Entry<'_> {
    /// Whether it is made from collectives, and should count once if several ranks add it alike.
    /// With `total / comm.size` they share it out instead.
    pub fn is_shared_total(&self, comparison: &Comparison) -> bool {
        self.term.call.is_none()
            && self.survey.recipes[self.part.value].is_some_and(|x| x.basis == Basis::Collectives)
            && !self.may_be_a_share()
            && (self.scalings(comparison) == 0 || self.is_mean_over_ranks(comparison))
    }

    /// Whether it is spread over an array, which may have the size of the rank's share, or made
    /// with a sum of ones, which counts the ranks.
    fn may_be_a_share(&self) -> bool {
        let survey = self.survey;
        let is_filled = |&x: &Value| survey.size(x) > 1 && survey.cells[x].uniform.is_some();
        let spreads = |inst: &&Inst| inst.op == Op::Broadcast || inst.args.iter().any(is_filled);
        self.making().0.iter().any(spreads)
            || self.given().into_iter().any(|x| survey.number(x) == Some(1.0))
    }

    /// Whether one number that one rank lacks scales the collective's result, and another the
    /// subtotal that it is given, as in `allreduce(own.mean()) / comm.size`.
    pub fn is_mean_over_ranks(&self, comparison: &Comparison) -> bool {
        let (survey, mut is_scaled) = (self.survey, false);
        survey.sources.walk(self.given(), |value, _| {
            let Some((inst, summands)) = survey.sum(value, self.kinds) else { return Vec::new() };
            is_scaled |= matches!(self.kinds[value], Kind::Subtotal(_))
                && !comparison.has_numbers(survey, inst);
            summands.into_iter().map(|(summand, ..)| summand).collect()
        });
        is_scaled && self.scalings(comparison) == 1
    }

    /// What the rank gives to the collectives that it is made from.
    fn given(&self) -> Vec<Value> {
        let (_, calls) = self.making();
        let given = self.survey.marks.values().filter_map(|mark| match mark {
            Mark::Gives { call, given, .. } if calls.contains(call) => Some(*given),
            _ => None,
        });
        given.collect()
    }

    /// How often a plain number that one rank lacks goes into it, or into its weight in its term.
    fn scalings(&self, comparison: &Comparison) -> usize {
        let (survey, mut sums) = (self.survey, Vec::new());
        survey.sources.walk([self.term.value], |value, _| {
            let Some((inst, summands)) = survey.sum(value, self.kinds) else { return Vec::new() };
            sums.push(inst);
            summands.into_iter().map(|(summand, ..)| summand).collect()
        });
        sums.sort_by_key(|inst| inst.outs[0]);
        let mut holders = FxHashSet::from_iter([self.part.value]);
        sums.retain(|inst| {
            inst.args.iter().any(|x| holders.contains(x)) && holders.insert(inst.outs[0])
        });
        let insts = sums.into_iter().chain(self.making().0);
        insts.filter(|inst| !comparison.has_numbers(survey, inst)).count()
    }

    /// The instructions that make it from the results of collectives, and those calls.
    fn making(&self) -> (Vec<&Inst>, FxHashSet<Context>) {
        let (mut insts, mut calls) = (Vec::new(), FxHashSet::default());
        self.survey.sources.walk([self.part.value], |value, source| {
            if let Some(&Mark::Result { call, .. }) = self.survey.marks.get(&value) {
                calls.insert(call);
                return Vec::new();
            }
            if let Source::Inst(inst) = *source {
                insts.push(inst);
            }
            source.inputs().to_vec()
        });
        (insts, calls)
    }
}
