//! Totals that all the ranks hold, but that one rank makes in another way: without the collective,
//! as after `if comm.size > 1`, or with other numbers from it, as from `allgather`.
//!
//! These rules are no proof, so they may edit only a job that has a reference.

use super::Mark;
use super::kind::Kind;
use super::ledger::Entry;
use super::survey::Comparison;
use crate::trace::sources::Source;
use ebbtide_ir::*;
use rustc_hash::FxHashSet;

impl Entry<'_> {
    /// Whether it is made from collectives, and should count once if several ranks add it alike.
    /// With `total / comm.size` they share it out instead.
    pub fn is_shared_total(&self, comparison: &Comparison) -> bool {
        self.term.call.is_none()
            && self.is_total()
            && !self.is_spread()
            && (self.scalings(comparison) == 0 || self.is_mean_over_ranks(comparison))
    }

    /// Whether it is made from a total that each of several teams works out for itself.
    pub fn is_of_a_team(&self) -> bool {
        let mut found = false;
        self.survey.sources.walk([self.part.value], |value, source| {
            found |= self.survey.is_teamed(value);
            source.inputs().to_vec()
        });
        found
    }

    /// Whether it is spread over an array, which may have the size of the rank's share.
    fn is_spread(&self) -> bool {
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
