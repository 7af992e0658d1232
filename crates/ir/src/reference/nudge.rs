//! Changes a rank's sums, ties and cotangents as another division of the job might. How far that moves the
//! answer is how far two divisions of a right model may be apart.

use super::stages::Stages;
use crate::*;
use std::sync::Arc;

/// Among the delicate lines, it stands for a line's additions. Those of other lines are the same in
/// any division, so to nudge them would only excuse mistakes.
pub fn chain_at(line: &str) -> Arc<str> {
    format!("the additions at {line}").into()
}

/// Among the delicate lines, it stands for a line's extremes.
pub fn ties_at(line: &str) -> Arc<str> {
    format!("the extremes at {line}").into()
}

pub(super) fn nudge(rank: &mut RankProgram, lines: &[Arc<str>]) {
    let has_ties = Vec::from_iter(rank.tables.sites.iter().map(|x| lines.contains(&ties_at(x))));
    let stages = Stages::of(rank, lines);
    let RankProgram { tables, main } = rank;
    let is_delicate = tables.sites.iter().map(|site| lines.contains(site)).collect();
    let has_chain = tables.sites.iter().map(|site| lines.contains(&chain_at(site))).collect();
    let site = Site::default();
    Nudger { tables, is_delicate, has_chain, has_ties, stages, sums: 0, insts: Vec::new(), site }
        .block(main);
}

struct Nudger<'a> {
    tables: &'a mut Tables,
    /// By site.
    is_delicate: Vec<bool>,
    has_chain: Vec<bool>,
    has_ties: Vec<bool>,
    stages: Stages,
    /// How many have been nudged.
    sums: u32,
    /// Those of the block that is being written.
    insts: Vec<Inst>,
    site: Site,
}

impl Nudger<'_> {
    fn block(&mut self, block: &mut Block) {
        let outer = std::mem::take(&mut self.insts);
        for mut inst in std::mem::take(&mut block.insts) {
            inst.op.blocks_mut().for_each(|nested| self.block(nested));
            self.site = inst.site;
            if let Op::Custom { reverse, .. } = &mut inst.op
                && self.is_delicate[inst.site.line as usize]
            {
                self.round_cotangents(reverse, inst.outs.len());
            }
            let is_float = |&x: &Value| self.tables[x].dtype == DType::Float;
            let line = inst.site.line as usize;
            let is_delicate = match inst.op {
                Op::Binary(Binary::Add) => self.has_chain[line],
                Op::Binary(Binary::Min | Binary::Max) => self.stages.feed(&inst),
                Op::Reduce { kind: Reduction::Min | Reduction::Max, .. } => {
                    self.has_ties[line] || self.is_delicate[line] || self.stages.feed(&inst)
                }
                _ => self.is_delicate[line],
            };
            if is_delicate && inst.outs.iter().all(is_float) {
                let nudged = match inst.op {
                    Op::Reduce { kind: Reduction::Sum, axis } | Op::Cumsum { axis, .. } => {
                        Some(self.rounded_otherwise(&inst, self.tables[inst.args[0]].shape[axis]))
                    }
                    Op::Scatter { add: true, axis } if is_float(&inst.args[2]) => {
                        let places = self.tables[inst.outs[0]].shape[axis].max(1);
                        let terms = self.tables[inst.args[1]].elements().div_ceil(places);
                        Some(self.rounded_otherwise(&inst, terms))
                    }
                    Op::Binary(Binary::Add) if inst.args.iter().all(is_float) => {
                        Some(self.rounded_otherwise(&inst, 1))
                    }
                    Op::Reduce { kind: Reduction::Min | Reduction::Max, axis } => {
                        Some(self.shared_otherwise(&inst, axis))
                    }
                    Op::Binary(Binary::Min | Binary::Max) if inst.args.iter().all(is_float) => {
                        Some(self.split_otherwise(&inst))
                    }
                    _ => None,
                };
                if let Some(nudged) = nudged {
                    (inst.op, inst.args) = (Op::Reshape, vec![nudged]);
                }
            }
            self.insts.push(inst);
        }
        block.insts = std::mem::replace(&mut self.insts, outer);
    }

    /// Changes the last bits of what a rule is given, whose last parameters are so many cotangents.
    fn round_cotangents(&mut self, rule: &mut Block, count: usize) {
        let outer = std::mem::take(&mut self.insts);
        for param in rule.params.iter_mut().rev().take(count) {
            if self.tables[*param].dtype == DType::Float {
                let given = self.tables.new_value(self.tables[*param].clone());
                let args = vec![given, self.number(1.0 + 3.0 * f64::EPSILON)];
                let (op, outs) = (Op::Binary(Binary::Mul), vec![std::mem::replace(param, given)]);
                self.insts.push(Inst { op, args, outs, site: self.site });
            }
        }
        rule.insts.splice(..0, std::mem::replace(&mut self.insts, outer));
    }

    /// The sum of about so many terms, moved by about its own rounding error.
    fn rounded_otherwise(&mut self, inst: &Inst, terms: usize) -> Value {
        let out = inst.outs[0];
        let [mut sizes, mut fractions] = [(); 2].map(|()| inst.args.clone());
        for (position, &x) in inst.args.iter().enumerate() {
            if self.tables[x].dtype == DType::Float {
                let fixed = self.emit(Op::StopGradient, &[x], x);
                let size = self.emit(Op::Unary(Unary::Abs), &[fixed], x);
                // Whole numbers add up exactly, and may be counts. An infinity leaves a NaN here.
                let whole = self.emit(Op::Unary(Unary::Floor), &[size], x);
                let fraction = self.emit(Op::Binary(Binary::Sub), &[size, whole], x);
                (sizes[position], fractions[position]) = (size, fraction);
            }
        }
        let [sum, size, fraction] =
            [&inst.args, &sizes, &fractions].map(|args| self.emit(inst.op.clone(), args, out));
        let zero = self.number(0.0);
        let is_rounded = self.test(Binary::Less, [zero, fraction], out);

        // Sums that are set against each other must not move alike.
        self.sums += 1;
        let unlike =
            (1.0 + (0.618 * f64::from(self.sums)).fract()) * (-1f64).powi(self.sums as i32);
        let part = self.number(unlike * f64::EPSILON * (terms as f64).sqrt());
        let error = self.emit(Op::Binary(Binary::Mul), &[size, part], out);
        let error = self.emit(Op::Select, &[is_rounded, error, zero], out);
        self.emit(Op::Binary(Binary::Add), &[sum, error], out)
    }

    /// The same extreme, but of the elements that have it, the first takes most of the derivative.
    /// The rest is shared irregularly, so that no pattern in the model leaves a share as it was.
    fn shared_otherwise(&mut self, inst: &Inst, axis: usize) -> Value {
        use Binary::{Add, Div, Equal, Mul, Sub};
        let (x, out) = (inst.args[0], inst.outs[0]);
        let [zero, one, scatter, most, rest] =
            [0.0, 1.0, 1234.567, 0.75, 0.25].map(|x| self.number(x));
        let running = || Op::Cumsum { axis, reverse: false };
        let sum = || Op::Reduce { kind: Reduction::Sum, axis };
        let fixed = self.emit(Op::StopGradient, &[x], x);
        let extreme = self.emit(inst.op.clone(), &[fixed], out);
        let is_tied = self.are_tied([fixed, extreme], x);
        let ties = self.emit(Op::Select, &[is_tied, one, zero], x);
        let so_far = self.emit(running(), &[ties], x);
        let is_first = self.test(Equal, [so_far, one], x);
        let first = self.emit(Op::Select, &[is_first, most, zero], x);

        let ones = self.emit(Op::Const([1.0].into()), &[], x);
        let place = self.emit(running(), &[ones], x);
        let root = self.emit(Op::Unary(Unary::Sqrt), &[place], x);
        let large = self.emit(Op::Binary(Mul), &[root, scatter], x);
        let whole = self.emit(Op::Unary(Unary::Floor), &[large], x);
        let lot = self.emit(Op::Binary(Sub), &[large, whole], x);
        let lot = self.emit(Op::Binary(Add), &[lot, one], x);
        let lot = self.emit(Op::Binary(Mul), &[lot, ties], x);
        let [lots, count] = [lot, ties].map(|x| self.emit(sum(), &[x], out));

        let steps = [(Div, lots), (Mul, rest), (Add, first), (Mul, count)];
        let by = steps.into_iter().fold(lot, |y, (f, z)| self.emit(Op::Binary(f), &[y, z], x));
        let weighed = self.weighed(x, by, is_tied, x);
        self.emit(inst.op.clone(), &[weighed], out)
    }

    /// The same extreme of two, but a tie is shared about as the extremes are that each stands for.
    /// By halves, the early steps of a running maximum would have shares too small to see.
    fn split_otherwise(&mut self, inst: &Inst) -> Value {
        let (args, out) = ([inst.args[0], inst.args[1]], inst.outs[0]);
        let weights = [1.618 * self.stages.weight(args[0]), self.stages.weight(args[1])];
        let is_tied = self.are_tied(args, out);
        let weighed = [0, 1].map(|i| {
            let by = self.number(2.0 * weights[i] / (weights[0] + weights[1]));
            self.weighed(args[i], by, is_tied, out)
        });
        self.emit(inst.op.clone(), &weighed, out)
    }

    /// Whether two are equal and finite.
    fn are_tied(&mut self, args: [Value; 2], like: Value) -> Value {
        let (gap, zero) = (self.emit(Op::Binary(Binary::Sub), &args, like), self.number(0.0));
        self.test(Binary::Equal, [gap, zero], like)
    }

    /// The same numbers, but where they are tied, their derivatives are multiplied `by` a factor.
    fn weighed(&mut self, x: Value, by: Value, is_tied: Value, like: Value) -> Value {
        let fixed = self.emit(Op::StopGradient, &[x], x);
        let nothing = self.emit(Op::Binary(Binary::Sub), &[fixed, x], x);
        let nothing = self.emit(Op::Binary(Binary::Mul), &[nothing, by], x);
        let same = self.emit(Op::Binary(Binary::Sub), &[fixed, nothing], x);
        self.emit(Op::Select, &[is_tied, same, x], like)
    }

    fn number(&mut self, x: f64) -> Value {
        self.emit_as(Op::Const([x].into()), &[], Type::scalar(DType::Float))
    }

    fn test(&mut self, test: Binary, args: [Value; 2], like: Value) -> Value {
        self.emit_as(Op::Binary(test), &args, self.tables[like].with_dtype(DType::Bool))
    }

    fn emit(&mut self, op: Op, args: &[Value], like: Value) -> Value {
        self.emit_as(op, args, self.tables[like].clone())
    }

    fn emit_as(&mut self, op: Op, args: &[Value], ty: Type) -> Value {
        let out = self.tables.new_value(ty);
        self.insts.push(Inst { op, args: args.to_vec(), outs: vec![out], site: self.site });
        out
    }
}
