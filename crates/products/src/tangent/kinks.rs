//! Second derivatives at kinks, which are taken on the side that the direction leads to.
//!
//! A gradient may give a kink the mean of its two slopes. A Hessian multiplies slopes, so that would
//! lose the curvature of `abs(r)**2` at 0. See journal/bugs/curvature-behind-a-kink.md.

use super::Forward;
use super::activity::Activity;
use ebbtide_ir::elementwise::Writer;
use ebbtide_ir::{Binary::*, Unary::*, *};

/// Through how many operations a sign is followed to the zero that it multiplies.
const SIGN_DEPTH: usize = 12;

/// Whether any rank's tangent may meet a kink.
pub fn may_occur(ranks: &[RankProgram], activity: &Activity) -> bool {
    let has_kinks = |(rank, program): (usize, &RankProgram)| {
        let mut kinked = Vec::new();
        program.main.visit(&mut |Inst { op, outs, .. }| {
            if let Op::Unary(Abs | Sign)
            | Op::Binary(Min | Max)
            | Op::Reduce { kind: Reduction::Min | Reduction::Max, .. } = op
            {
                kinked.push(outs[0]);
            }
        });
        kinked.into_iter().any(|value| activity.value(rank, value))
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
            Op::Binary(Mul) if args.iter().any(|x| self.sides.contains_key(x)) => {
                let args = [0, 1].map(|at| self.beside_zero(args[at], args[1 - at])).into();
                self.beside_roots(&Inst { args, ..inst.clone() });
            }
            _ => self.beside_roots(inst),
        }
        self.note_side(inst);
    }

    /// A block counts them only in the cells of `y` that the model asks for.
    pub fn count_kinks(&mut self, y: Value, mut points: Value) {
        if let Some(asked) = self.asked.as_mut().filter(|_| self.w.tables[y].is_field)
            && let Some(cells) = asked.for_kinks(y)
        {
            let (marks, ty) = asked.marks(cells);
            let marks = self.w.push(marks, &[], Some(&ty))[0];
            points = self.w.binary(And, points, marks);
        }
        self.w.push(Op::CountKinks, &[points], None);
    }

    /// Follows what a value is on the direction's side of a sign's step.
    fn note_side(&mut self, Inst { op, args, outs, .. }: &Inst) {
        let depth = args.iter().filter_map(|x| Some(self.sides.get(x)?.1)).max();
        if *op == Op::Unary(Sign) {
            let (is_zero, rate) =
                (self.w.with_number(Equal, args[0], 0.0), self.tangent_or_zeros(args[0]));
            let sign = self.w.unary(Sign, rate);
            let side = self.varying(Op::Select, &[is_zero, sign, outs[0]]);
            self.sides.insert(outs[0], (side, SIGN_DEPTH));
        } else if let Some(depth @ 1..) = depth {
            let args = Vec::from_iter(args.iter().map(|&x| self.side(x)));
            let side = self.w.like(outs[0]);
            self.restate(side, op.clone(), &args);
            self.sides.insert(outs[0], (side, depth - 1));
        }
    }

    fn side(&self, x: Value) -> Value {
        self.sides.get(&x).map_or(x, |&(side, _)| side)
    }

    /// A factor takes that side where the other is zero on both, so that no value changes.
    fn beside_zero(&mut self, factor: Value, other: Value) -> Value {
        let Some(&(side, _)) = self.sides.get(&factor) else { return factor };
        let [here, there] = [other, self.side(other)].map(|x| self.w.with_number(Equal, x, 0.0));
        let (is_zero, is_finite) = (self.w.binary(And, here, there), self.w.is_finite(side));
        let is_free = self.w.binary(And, is_zero, is_finite);
        self.varying(Op::Select, &[is_free, side, factor])
    }

    pub fn restate(&mut self, y: Value, op: Op, args: &[Value]) {
        self.with_tangent(&Inst { op, args: args.to_vec(), outs: vec![y], site: self.w.site });
    }

    /// A new value, with its tangent.
    pub fn varying(&mut self, op: Op, args: &[Value]) -> Value {
        let y = self.w.apply(op.clone(), args);
        self.w.insts.pop();
        self.restate(y, op, args);
        y
    }

    /// Tangents break a tie. If they are equal too, the gradient's convention holds.
    fn leader(&mut self, f: Binary, [a, b]: [Value; 2], y: Value) {
        let [da, db] = [a, b].map(|x| self.tangent_or_zeros(x));
        let (is_tied, differ) = (self.w.binary(Equal, a, b), self.w.binary(NotEqual, da, db));
        self.count_kinks(y, is_tied);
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
        self.count_kinks(y, is_tied);

        let w = &mut self.w;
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
}
