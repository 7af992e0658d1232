//! The forms of a function with a custom rule. The rule need not be the function's derivative, so
//! it must itself do on any ranks what it does on one.

use super::forms::{Forms, Kind, Layout, Layout::*};
use super::within::Placing;
use crate::trace::lift::is_solver;
use crate::trace::terms::{Mark, hash};
use ebbtide_ir::*;
use rustc_hash::FxHashSet;

impl<'a> Forms<'a> {
    pub(super) fn custom(&mut self, inst: &Inst, [forward, rule]: [&'a Block; 2], depth: usize) {
        let start = self.effects.len();
        self.hand_on(&inst.args, &forward.params, inst.site);
        self.block(forward, depth);
        let mut made = rule.insts.iter().flat_map(|inst| &inst.outs);
        let is_exact = made.any(|x| matches!(self.marks.get(x), Some(Mark::ExactRule)));
        // A rank with no gauge may have no cotangent, and so skip a rule that is not zero for zero.
        let may_be_skipped = matches!(inst.op, Op::Custom { role: Role::Model, .. })
            && self.cuts.is_some_and(|cuts| cuts.lacks_gauges);
        let rule_formula = match is_exact {
            true => Some(0),
            false if may_be_skipped => None,
            // So may a rank that lacks the edge or the row in which the result is used. It is enough
            // that the serial run then has no formula.
            false => self
                .rule(inst, &forward.results, rule, depth)
                .filter(|_| self.steps.is_none() || self.keeps_zero(rule, inst.outs.len())),
        };
        for (position, (&out, &result)) in inst.outs.iter().zip(&forward.results).enumerate() {
            let ruled = |((formula, placing), rule)| (hash((formula, rule, position)), placing);
            self.set_placed(out, self.placed(result).zip(rule_formula).map(ruled));
            self.rounded.extend(self.rounded.contains(&result).then_some(out));
            self.note_loss(out, &[&[result], &rule.results[..]].concat(), inst.site);
        }
        let checks = self.effects[start..].iter_mut().filter(|effect| effect.kind == Kind::Check);
        checks.filter(|_| is_solver(&inst.op)).for_each(|effect| effect.kind = Kind::Trial);
    }

    /// On one rank, for blocks. They run its rule too, which takes the cotangent of a tile.
    pub(super) fn solver(&mut self, inst: &Inst, [forward, rule]: [&'a Block; 2], depth: usize) {
        let as_field = |this: &mut Self, from: Value, to: Value| {
            this.copy(from, to);
            this.like_field(from).into_iter().for_each(|form| this.set(to, Some(form)));
            this.note_loss(to, &[from], inst.site);
        };
        inst.args.iter().zip(&forward.params).for_each(|(&x, &to)| as_field(self, x, to));
        self.block(forward, depth);
        forward.results.iter().zip(&inst.outs).for_each(|(&x, &to)| as_field(self, x, to));
        let (given, cotangents) = rule.params.split_at(inst.args.len() + inst.outs.len());
        self.hand_on(&[&forward.params[..], &inst.outs].concat(), given, inst.site);
        for (&cotangent, &out) in cotangents.iter().zip(&inst.outs) {
            let form = |(formula, at): (u64, Placing)| (hash(("cotangent", formula)), at.settled());
            self.set_placed(cotangent, self.placed(out).map(form));
        }
        self.block(rule, depth + 1);
    }

    /// Whether a rule that has been followed plainly gives zeros if its `count` cotangents are zero.
    fn keeps_zero(&self, rule: &Block, count: usize) -> bool {
        let all = |x: &Value, test: fn(&f64) -> bool| {
            self.numbers[x.0 as usize].is_some_and(|numbers| numbers.iter().all(test))
        };
        let is_zero =
            |zeros: &FxHashSet<Value>, x: &Value| zeros.contains(x) || all(x, |&x| x == 0.0);
        let mut zeros =
            FxHashSet::from_iter(rule.params[rule.params.len() - count..].iter().copied());
        for Inst { op, args, outs, .. } in &rule.insts {
            let zero = |at: usize| is_zero(&zeros, &args[at]);
            let bounded =
                |test| (0..2).all(|at| zero(at) || all(&args[at], test)) && (zero(0) || zero(1));
            let keeps = match op {
                Op::Unary(Unary::Cast | Unary::Neg | Unary::Abs | Unary::Sign | Unary::Tanh) => {
                    zero(0)
                }
                Op::Binary(Binary::Mul | Binary::Scale) => zero(0) || zero(1),
                Op::Binary(Binary::Add | Binary::Sub) | Op::Update { .. } => zero(0) && zero(1),
                Op::Binary(Binary::Min) => bounded(|&x| x >= 0.0),
                Op::Binary(Binary::Max) => bounded(|&x| x <= 0.0),
                Op::Select => zero(1) && zero(2),
                Op::Scatter { .. } => zero(0) && zero(2),
                Op::Tridiagonal { .. } => zero(3),
                Op::Reshape | Op::Broadcast | Op::Transpose { .. } | Op::Gather { .. } => zero(0),
                Op::Slice(_) | Op::Window { .. } | Op::Reduce { .. } | Op::Cumsum { .. } => zero(0),
                Op::Binary(Binary::Div) | Op::StartSum { .. } | Op::FinishSum { .. } => zero(0),
                _ => false,
            };
            zeros.extend(outs.iter().filter(|_| keeps));
        }
        rule.results.iter().all(|x| is_zero(&zeros, x))
    }

    fn hand_on(&mut self, from: &[Value], to: &[Value], site: Site) {
        for (&from, &to) in from.iter().zip(to) {
            self.copy(from, to);
            self.rounded.extend(self.rounded.contains(&from).then_some(to));
            self.note_loss(to, &[from], site);
        }
    }

    /// Whether each element is on just one rank, so that its cotangent there is complete.
    fn is_held_once(&self, value: Value, layout: Layout) -> bool {
        match layout {
            Field { pad, .. } => pad == 0 && self.grid.is_some_and(|grid| !grid.has_inland()),
            Gauges { .. } | Listed { .. } => self.subtotal(value).is_some(),
            Whole { .. } | Subtotal(_) => false,
        }
    }

    /// Stands for the rule, if all ranks' cotangents add up to those that it gives on one.
    fn rule(
        &mut self,
        inst: &Inst,
        results: &[Value],
        rule: &'a Block,
        depth: usize,
    ) -> Option<u64> {
        let (given, cotangents) = rule.params.split_at(inst.args.len() + results.len());
        self.hand_on(&[&inst.args, results].concat(), given, inst.site);
        for (position, (&cotangent, &result)) in cotangents.iter().zip(results).enumerate() {
            let placing = self.placed(result)?.1.settled();
            self.is_held_once(result, placing.layout).then_some(())?;
            self.set_placed(cotangent, Some((hash(("cotangent", depth, position)), placing)));
        }
        self.block(rule, depth + 1);
        let each = |(&arg, &cotangent): (&Value, &Value)| {
            if self.numbers[cotangent.0 as usize].is_some_and(|x| x.iter().all(|&x| x == 0.0)) {
                return Some(0);
            }
            let (formula, placing) = self.placed(arg)?;
            let own = match placing.layout {
                Whole { .. } if self.shape(arg).is_empty() => self.subtotal(cotangent)?.0,
                layout if self.is_held_once(arg, layout) => self.operand_at(cotangent, placing)?,
                _ => return None,
            };
            Some(hash((formula, own)))
        };
        inst.args.iter().zip(&rule.results).map(each).collect::<Option<Vec<_>>>().map(hash)
    }
}
