//! Second derivatives at kinks, which are taken on the side that the direction leads to.
//!
//! A gradient may give a kink the mean of its two slopes. A Hessian multiplies slopes, so that would
//! lose the curvature of `abs(r)**2` at 0. See journal/bugs/curvature-behind-a-kink.md.

use super::Forward;
use super::activity::Activity;
use ebbtide_ir::elementwise::Writer;
use ebbtide_ir::{Binary::*, Unary::*, *};
use rustc_hash::FxHashSet;

/// How far along the direction a zero's tangent looks. Rounding hides it beside any other term.
const NUDGE: f64 = 1e-40;

/// Whether any rank's tangent may meet a kink. A root of a number plus a positive one has none.
pub fn may_occur(ranks: &[RankProgram], activity: &Activity) -> bool {
    let has_kinks = |(rank, program): (usize, &RankProgram)| {
        let (mut guarded, mut found) = (FxHashSet::default(), false);
        program.main.visit(&mut |Inst { op, args, outs, .. }| {
            let is_guarded = |position: usize| guarded.contains(&args[position]);
            match op {
                Op::Const(x) if matches!(x[..], [x] if x > 0.0) => _ = guarded.insert(outs[0]),
                Op::Binary(Add) if is_guarded(0) || is_guarded(1) => _ = guarded.insert(outs[0]),
                Op::Unary(Sqrt | Cbrt) | Op::Binary(Pow) if is_guarded(0) => {}
                Op::Unary(Abs | Sqrt | Cbrt)
                | Op::Binary(Min | Max | Pow | Atan2)
                | Op::Reduce { kind: Reduction::Min | Reduction::Max, .. } => {
                    found |= activity.value(rank, outs[0]);
                }
                _ => {}
            }
        });
        found
    };
    activity.has_extremes_over_ranks || ranks.iter().enumerate().any(has_kinks)
}

impl Forward<'_> {
    /// Writes an active instruction in a form whose derivatives follow the direction.
    pub fn beside_kinks(&mut self, inst: &Inst) {
        let (args, y) = (&inst.args[..], inst.outs[0]);
        match inst.op {
            Op::Unary(Abs) => {
                let zero = self.w.float(0.0);
                let opposite = self.varying(Op::Binary(Sub), &[zero, args[0]]);
                self.leader(Max, [args[0], opposite], y);
            }
            Op::Binary(f @ (Min | Max)) => self.leader(f, [args[0], args[1]], y),
            Op::Reduce { kind: kind @ (Reduction::Min | Reduction::Max), axis } => {
                self.leaders(kind, axis, args[0], y);
            }
            Op::Binary(Mul)
                if args[0] == args[1]
                    && let Some(&square) = self.squares.get(&args[0]) =>
            {
                let is_zero = self.w.with_number(Equal, args[0], 0.0);
                let product = self.varying(Op::Binary(Mul), args);
                self.restate(y, Op::Select, &[is_zero, square, product]);
            }
            _ => {
                self.with_tangent(inst);
                self.stir(inst);
                self.note_square(inst);
            }
        }
    }

    fn restate(&mut self, y: Value, op: Op, args: &[Value]) {
        self.with_tangent(&Inst { op, args: args.to_vec(), outs: vec![y], site: self.w.site });
    }

    /// A new value, with its tangent.
    fn varying(&mut self, op: Op, args: &[Value]) -> Value {
        let y = self.w.apply(op.clone(), args);
        self.w.insts.pop();
        self.restate(y, op, args);
        y
    }

    /// Tangents break a tie.
    fn leader(&mut self, f: Binary, [a, b]: [Value; 2], y: Value) {
        let [da, db] = [a, b].map(|x| self.tangent(x).unwrap_or_else(|| self.w.float(0.0)));
        let (is_tied, differ) = (self.w.binary(Equal, a, b), self.w.binary(NotEqual, da, db));
        self.w.push(Op::CountKinks, &[is_tied], None);
        let [low, high] = if f == Min { [da, db] } else { [db, da] };
        let a_leads = self.w.binary(Less, low, high);
        let is_broken = self.w.binary(And, is_tied, differ);
        let leader = self.varying(Op::Select, &[a_leads, a, b]);
        let usual = self.varying(Op::Binary(f), &[a, b]);
        self.restate(y, Op::Select, &[is_broken, leader, usual]);
    }

    fn leaders(&mut self, kind: Reduction, axis: usize, x: Value, y: Value) {
        let (tangent, w) = (self.tangent_or_zeros(x), &mut self.w);
        let worst = w.float(if kind == Reduction::Min { f64::INFINITY } else { f64::NEG_INFINITY });
        let best = Op::Reduce { kind, axis };
        let extreme = w.apply(best.clone(), &[x]);
        let wins = w.binary(Equal, x, extreme);
        let ones = w.cast(wins, DType::Float);
        let winners = w.apply(Op::Reduce { kind: Reduction::Sum, axis }, &[ones]);
        let one = w.float(1.0);
        let is_tied = w.binary(Less, one, winners);
        w.push(Op::CountKinks, &[is_tied], None);

        let rates = w.select(wins, tangent, worst);
        let rate = w.apply(best.clone(), &[rates]);
        let is_slower = w.binary(NotEqual, tangent, rate);
        let drops_out = w.binary(And, wins, is_slower);
        if self.activity.has_extremes_over_ranks {
            self.refuse_broken_tie(drops_out);
        }
        let rest = self.varying(Op::Select, &[drops_out, worst, x]);
        self.restate(y, best, &[rest]);
    }

    /// A zero that moves too slowly for a tangent, as `r * r` does, gets a tiny one. That breaks later
    /// ties. A root makes it infinite, which fails the job unless a mask or a fixed zero discards it.
    fn stir(&mut self, Inst { op, args, outs, .. }: &Inst) {
        let rate = |this: &mut Self, position: usize| {
            let tangent = this.tangent_or_zeros(args[position]);
            this.w.stop_gradient(tangent)
        };
        let varies = |position: usize| self.tangents.contains_key(&args[position]);
        let (zeros, change, step) = match op {
            Op::Binary(Mul | Scale) if varies(0) && varies(1) => {
                let [da, db] = [0, 1].map(|position| rate(self, position));
                (&outs[..], self.w.binary(Scale, da, db), NUDGE)
            }
            Op::Binary(Pow) if varies(0) => {
                let (da, power) = (rate(self, 0), self.w.stop_gradient(args[1]));
                (&[args[0], outs[0]][..], self.w.binary(Pow, da, power), NUDGE)
            }
            Op::Unary(Cos) => {
                let da = rate(self, 0);
                (&args[..], self.w.binary(Mul, da, da), -0.5 * NUDGE)
            }
            Op::Binary(Atan2) => {
                let rates = [0, 1].map(|position| rate(self, position));
                let [da, db] = rates.map(|x| self.w.unary(Abs, x));
                (&args[..], self.w.binary(Add, da, db), f64::INFINITY)
            }
            _ => return,
        };
        let (tangent, w) = (self.tangents[&outs[0]], &mut self.w);
        let change = w.with_number(Scale, change, step);
        let change = zeros.iter().fold(change, |change, &x| {
            let is_zero = w.with_number(Equal, x, 0.0);
            w.only_where(is_zero, change)
        });
        self.tangents.insert(outs[0], w.binary(Add, tangent, change));
    }

    /// Follows a root's square, which has no kink, as the root is scaled and masked.
    fn note_square(&mut self, Inst { op, args, outs, .. }: &Inst) {
        let numbers = match op {
            Op::Unary(Sqrt) => {
                self.squares.insert(outs[0], args[0]);
                return;
            }
            Op::Binary(Mul | Div) | Op::Reshape | Op::Slice(_) | Op::Window { .. } => 0,
            Op::Select => 1,
            _ => return,
        };
        if args[numbers..].iter().all(|x| self.squares.contains_key(x) || !self.is_active(*x)) {
            let (mut args, square) = (args.clone(), self.w.like(outs[0]));
            for x in &mut args[numbers..] {
                *x = self.squares.get(x).copied().unwrap_or_else(|| {
                    let x = self.w.cast(*x, DType::Float);
                    self.w.binary(Mul, x, x)
                });
            }
            self.restate(square, op.clone(), &args);
            self.squares.insert(outs[0], square);
        }
    }
}
