//! Changes a rank's sums, ties and cotangents as another division of the job might. How far that moves the
//! answer is how far two divisions of a right model may be apart.

use crate::*;
use std::sync::Arc;

/// Among the delicate lines, it stands for a line's additions. Those of other lines are the same in
/// any division, so to nudge them would only excuse mistakes.
pub fn chain_at(line: &str) -> Arc<str> {
    format!("the additions at {line}").into()
}

pub(super) fn nudge(RankProgram { tables, main }: &mut RankProgram, lines: &[Arc<str>]) {
    let is_delicate = tables.sites.iter().map(|site| lines.contains(site)).collect();
    let has_chain = tables.sites.iter().map(|site| lines.contains(&chain_at(site))).collect();
    let site = Site::default();
    Nudger { tables, is_delicate, has_chain, sums: 0, insts: Vec::new(), site }.block(main);
}

struct Nudger<'a> {
    tables: &'a mut Tables,
    /// By site.
    is_delicate: Vec<bool>,
    has_chain: Vec<bool>,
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
            let is_addition = inst.op == Op::Binary(Binary::Add);
            let lines = if is_addition { &self.has_chain } else { &self.is_delicate };
            if lines[inst.site.line as usize] && inst.outs.iter().all(is_float) {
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

    /// The same extreme, but of the elements that have it, only the first keeps its share of the
    /// derivative.
    fn shared_otherwise(&mut self, inst: &Inst, axis: usize) -> Value {
        let (x, out) = (inst.args[0], inst.outs[0]);
        let fixed = self.emit(Op::StopGradient, &[x], x);
        let extreme = self.emit(inst.op.clone(), &[fixed], out);
        let (is_tied, [zero, one]) =
            (self.test(Binary::Equal, [fixed, extreme], x), [0.0, 1.0].map(|x| self.number(x)));
        let ties = self.emit(Op::Select, &[is_tied, one, zero], x);
        let so_far = self.emit(Op::Cumsum { axis, reverse: false }, &[ties], x);
        let is_later = self.test(Binary::Less, [one, so_far], x);
        let only_first = self.emit(Op::Select, &[is_later, fixed, x], x);
        self.emit(inst.op.clone(), &[only_first], out)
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
