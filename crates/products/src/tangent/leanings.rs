//! The way that a value moves if it is too slow for a tangent, as `r * r` is at 0.
//!
//! That *leaning* breaks later ties, and a root of it has a slope that no tangent holds. It goes by
//! the tangents' rules but apart from them, since it has other units.

use super::Forward;
use ebbtide_ir::elementwise::Writer;
use ebbtide_ir::{Binary::*, Unary::*, *};

/// Stands for a leaning in a tangent of zero, where only tangents can pass. It is as small as what
/// underflow may take from any tangent, and so is the sum of millions.
const MARK: f64 = f64::MIN_POSITIVE / (1 << 28) as f64;
/// Puts a leaning behind the tangents that it is compared with.
const SLOWER: f64 = 1e-200;

impl Forward<'_> {
    /// Follows the rule that has given an instruction its tangent.
    pub fn pass_leanings(&mut self, inst: &Inst) {
        let (args, y) = (&inst.args, inst.outs[0]);
        let given = args.iter().filter_map(|&x| Some((x, self.leaning(x)?))).collect();
        let tangents = std::mem::replace(&mut self.tangents, given);
        let leaning = (!self.tangents.is_empty()).then(|| self.rule(inst, y));
        self.tangents = tangents;
        let leaning = leaning.map(|leaning| self.w.broadcast(leaning, &self.w.shape(y)));
        let leaning = leaning.map(|leaning| self.w.stop_gradient(leaning));
        self.leanings.insert(y, leaning);

        let singular = match inst.op {
            Op::Unary(Sqrt | Cbrt | Log) | Op::Binary(Pow) => args[0],
            Op::Binary(Div) => args[1],
            _ => return,
        };
        if let Some(leaning) = leaning {
            let is_zero = self.w.with_number(Equal, singular, 0.0);
            let at_zero = self.w.only_where(is_zero, leaning);
            self.heed_infinite(y, at_zero);
        }
    }

    /// Adds that of an operation which is level where it stands.
    pub fn begin_leaning(&mut self, Inst { op, args, outs, .. }: &Inst) {
        let way = |this: &mut Self, position: usize| {
            this.or_leaning(args[position], |this, x| this.w.unary(Sign, x))
        };
        let varies = |position: usize| self.tangents.contains_key(&args[position]);
        let (zeros, change) = match op {
            Op::Binary(Mul | Scale) if varies(0) && varies(1) => {
                let [da, db] = [0, 1].map(|position| way(self, position));
                (&outs[..], self.w.binary(Scale, da, db))
            }
            Op::Binary(Pow) if varies(0) => {
                let da = way(self, 0);
                // A high power of it could overflow, and no size makes it like a square.
                let (sign, square) = (self.w.unary(Sign, da), self.w.binary(Mul, da, da));
                let sign = self.w.binary(Pow, sign, args[1]);
                (&[args[0], outs[0]][..], self.w.binary(Scale, sign, square))
            }
            Op::Unary(Cos) => {
                let da = way(self, 0);
                let square = self.w.binary(Mul, da, da);
                (&args[..], self.w.with_number(Mul, square, -0.5))
            }
            Op::Binary(Atan2) => {
                let rates = [0, 1].map(|position| way(self, position));
                let [da, db] = rates.map(|x| self.w.unary(Abs, x));
                let speed = self.w.binary(Add, da, db);
                (&args[..], self.w.with_number(Scale, speed, f64::INFINITY))
            }
            _ => return,
        };
        let (y, w) = (outs[0], &mut self.w);
        let change = zeros.iter().fold(w.stop_gradient(change), |change, &x| {
            let is_zero = w.with_number(Equal, x, 0.0);
            w.only_where(is_zero, change)
        });
        let earlier = self.leanings[&y].unwrap_or_else(|| w.zeros(&w.shape(y)));
        self.leanings.insert(y, Some(w.binary(Add, earlier, change)));
        self.heed_infinite(y, change);
    }

    /// An infinite leaning makes the tangent so. That fails the job, unless a mask or a fixed zero
    /// discards it.
    fn heed_infinite(&mut self, y: Value, leaning: Value) {
        let (is_finite, zero) = (self.w.is_finite(leaning), self.w.float(0.0));
        let infinity = self.w.select(is_finite, zero, leaning);
        self.tangents.insert(y, self.w.binary(Add, self.tangents[&y], infinity));
    }

    /// What decides a tie: a value's tangent, and then its leaning.
    pub fn rate(&mut self, x: Value) -> Value {
        self.or_leaning(x, |this, leaning| this.w.with_number(Mul, leaning, SLOWER))
    }

    /// A value's tangent as it enters a message, a loop, a branch's result or a solver.
    pub fn outgoing(&mut self, x: Value) -> Value {
        let tangent = self.tangent_or_zeros(x);
        let Some(&Some(leaning)) = self.leanings.get(&x) else { return tangent };
        let w = &mut self.w;
        let (is_still, is_finite) = (w.with_number(Equal, tangent, 0.0), w.is_finite(leaning));
        let (cells, sign) = (w.binary(And, is_still, is_finite), w.unary(Sign, leaning));
        let sign = w.only_where(cells, sign);
        let mark = w.with_number(Mul, sign, MARK);
        w.binary(Add, tangent, mark)
    }

    fn or_leaning(&mut self, x: Value, scale: fn(&mut Self, Value) -> Value) -> Value {
        let tangent = self.tangent_or_zeros(x);
        let Some(leaning) = self.leaning(x) else { return tangent };
        let (is_still, leaning) = (self.is_still(tangent), scale(self, leaning));
        self.w.select(is_still, leaning, tangent)
    }

    fn is_still(&mut self, tangent: Value) -> Value {
        let size = self.w.unary(Abs, tangent);
        self.w.with_number(Less, size, f64::MIN_POSITIVE)
    }

    /// What no array operation made has it from the mark in its tangent.
    fn leaning(&mut self, x: Value) -> Option<Value> {
        self.leanings.get(&x).copied().unwrap_or_else(|| {
            let tangent = self.tangent(x)?;
            let (is_still, sign) = (self.is_still(tangent), self.w.unary(Sign, tangent));
            Some(self.w.only_where(is_still, sign))
        })
    }
}
