//! The tangent of a least or a greatest value over the ranks.
//!
//! Its rule gives each rank a share of the sum of all their cotangents. The tangent is the transpose:
//! the sum of each rank's share of its own tangent.

use super::Forward;
use crate::unfolded::line;
use ebbtide_ir::elementwise::Writer as _;
use ebbtide_ir::{Binary::*, *};

// What sets the messages of each copy of the rule apart.
const SHARING: u64 = 4;
const ADDING: u64 = 5;

/// A weighted mean of equal tangents is off by less than this part of them.
const ROUNDING: f64 = 1e-12;

/// The sum and the share in an instruction's rule, if it finds such an extreme.
pub fn sum_and_share(tables: &Tables, inst: &Inst) -> Option<[Value; 2]> {
    let Op::Custom { reverse, .. } = &inst.op else { return None };
    let is_marked =
        |inst: &&Inst| inst.op == Op::Binary(Mul) && line(tables, inst).contains(AS_SHARE);
    // A rule of the model's own may find an extreme too, but that is nested in it.
    reverse.insts.iter().find(is_marked).map(|product| [product.args[0], product.args[1]])
}

impl Forward<'_> {
    pub fn over_ranks(&mut self, inst: &Inst, rule: &Block, [sum, share]: [Value; 2]) {
        let (x, y) = (inst.args[0], inst.outs[0]);
        let (tangent, w) = (self.tangent_or_zeros(x), &mut self.w);
        let rule = Block { results: vec![sum, share], ..rule.clone() };
        let zeros = w.zeros(&w.shape(x));
        let share = w.inline(&rule, &[x, y, zeros], SHARING)[1];
        let own = w.binary(Scale, tangent, share);
        let mean = w.inline(&rule, &[x, y, own], ADDING)[0];
        self.tangents.insert(y, mean);
        if self.minds_kinks {
            let (wins, apart) = (w.binary(Equal, x, y), w.binary(Sub, tangent, mean));
            let [apart, size] = [apart, mean].map(|x| w.unary(Unary::Abs, x));
            let slack = w.with_number(Mul, size, ROUNDING);
            let differs = w.binary(Less, slack, apart);
            let is_broken = w.binary(And, wins, differs);
            self.refuse_broken_tie(is_broken);
        }
    }

    /// The ranks' shares count all the tied elements, so dropping some would make the product depend on
    /// how they are divided.
    pub fn refuse_broken_tie(&mut self, is_broken: Value) {
        let holds = self.w.unary(Unary::Not, is_broken);
        let message = "several elements tie for this extreme, and the direction parts them, so there \
                       is no second derivative. `grid.max` and `maxloc` follow the first of them";
        self.w.push(Op::Check { message: message.into() }, &[holds], None);
    }
}
