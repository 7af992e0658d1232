//! Roots of zero that move, whose infinite slope "zero times anything is zero" would hide.

use super::activity::Activity;
use super::{Forward, Purpose};
use ebbtide_adjoint::steep_roots;
use ebbtide_ir::elementwise::Writer;
use ebbtide_ir::{Binary::*, Unary::*, *};
use rustc_hash::{FxHashMap, FxHashSet};

/// The roots and angles that may have an infinite slope.
pub fn singular(main: &Block) -> FxHashSet<Value> {
    let mut found = steep_roots(main);
    main.visit(&mut |inst| {
        found.extend(inst.outs.first().filter(|_| inst.op == Op::Binary(Atan2)))
    });
    found
}

/// The values that nothing which varies has a part in, not even through a test.
pub fn still(main: &Block, varies: impl Fn(Value) -> bool) -> FxHashSet<Value> {
    let mut still = FxHashSet::default();
    main.visit(&mut |Inst { op, args, outs, .. }| {
        let is_plain = op.is_pure() || matches!(op, Op::Read { .. } | Op::Step);
        if is_plain && !varies(outs[0]) && args.iter().all(|arg| still.contains(arg)) {
            still.insert(outs[0]);
        }
    });
    still
}

/// Whether any rank has one that has a tangent.
pub fn may_move(ranks: &[RankProgram], activity: &Activity) -> bool {
    let moves = |(rank, program): (usize, &RankProgram)| {
        singular(&program.main).into_iter().any(|root| activity.value(rank, root))
    };
    ranks.iter().enumerate().any(moves)
}

impl Forward<'_> {
    /// Writes an active instruction that has no tie.
    pub fn beside_roots(&mut self, inst: &Inst) {
        let (args, y) = (&inst.args[..], inst.outs[0]);
        let base = self.tangent(args[0]).filter(|_| *self.purpose == Purpose::Hessian);
        match (&inst.op, base) {
            (Op::Binary(Atan2), _) if *self.purpose == Purpose::Hessian => self.angle(inst),
            (_, Some(tangent)) if self.roots.contains(&y) => self.slow_root(inst, tangent),
            _ => self.with_tangent(inst),
        }
        if let (Op::Binary(Pow), Some(tangent)) = (&inst.op, base) {
            self.rest_power(inst, tangent);
        }
        let hides = match inst.op {
            // A zero that does not move is a mask.
            Op::Binary(Mul)
                if args.iter().any(|x| self.still.contains(x) || self.literals.contains_key(x)) =>
            {
                false
            }
            Op::Binary(Mul) => !self.is_square_of_residuals(inst),
            Op::Reduce { kind, .. } => kind == Reduction::Product,
            _ => matches!(inst.op, Op::Unary(Abs) | Op::Tridiagonal { .. }),
        };
        if hides && self.has_roots {
            self.keep_infinite(args, y);
        }
    }

    /// Keeps a zero factor from dropping the infinite tangent of an argument.
    fn keep_infinite(&mut self, args: &[Value], y: Value) {
        for (at, &x) in args.iter().enumerate() {
            let Some(tangent) = self.tangent(x).filter(|_| !args[..at].contains(&x)) else {
                continue;
            };
            let mut alarm = self.alarm(tangent).value;
            for (axis, &extent) in self.w.shape(y).iter().rev().enumerate() {
                let shape = self.w.shape(alarm);
                if let Some(axis) =
                    shape.len().checked_sub(axis + 1).filter(|&i| shape[i] != 1 && extent == 1)
                {
                    alarm = self.w.apply(Op::Reduce { kind: Reduction::Sum, axis }, &[alarm]);
                }
            }
            self.tangents.insert(y, self.w.binary(Add, self.tangents[&y], alarm));
        }
    }

    /// A zero such as `r * r` moves too slowly for a tangent, but that tangent moves with `r`. So it
    /// is put under the root, with no change of value, and the gradient fails as at any moving root.
    fn slow_root(&mut self, inst: &Inst, tangent: Value) {
        let (x, w) = (inst.args[0], &mut self.w);
        let [is_zero, is_still] = [x, tangent].map(|x| w.with_number(Equal, x, 0.0));
        let mut cells = w.binary(And, is_zero, is_still);
        if let Some(&exponent) = inst.args.get(1) {
            let zero = w.float(0.0);
            let tests = [w.binary(Less, zero, exponent), w.with_number(Less, exponent, 1.0)];
            cells = tests.into_iter().fold(cells, |a, b| w.binary(And, a, b));
        }
        let (mut args, slow) = (inst.args.clone(), w.only_where(cells, tangent));
        args[0] = w.binary(Add, x, slow);
        let wide = w.broadcast(tangent, &w.shape(args[0]));
        self.tangents.insert(args[0], wide);
        self.with_tangent(&Inst { args, ..inst.clone() });
    }

    /// The slope of `h**1.5` is a root, which does no harm where the direction leaves a zero at rest.
    fn rest_power(&mut self, Inst { args, outs, .. }: &Inst, tangent: Value) {
        if self.literals.get(&args[1]).is_some_and(|&n| n <= 1.0 || n >= 2.0) {
            return;
        }
        let (w, y) = (&mut self.w, outs[0]);
        let (one, zero) = (w.float(1.0), w.float(0.0));
        let tests = [args[0], tangent].map(|x| w.binary(Equal, x, zero));
        let at_rest =
            tests.into_iter().fold(w.binary(Less, one, args[1]), |a, b| w.binary(And, a, b));
        self.tangents.insert(y, w.select(at_rest, zero, self.tangents[&y]));
    }

    /// An angle jumps as its sides leave the origin, so its tangent is infinite there.
    fn angle(&mut self, inst: &Inst) {
        self.with_tangent(inst);
        let (args, y) = (&inst.args, inst.outs[0]);
        let [da, db] = [0, 1].map(|at| self.tangent_or_zeros(args[at]));
        let w = &mut self.w;
        let [a, b] = [0, 1].map(|at| w.with_number(Equal, args[at], 0.0));
        let [da, db] = [da, db].map(|rate| w.with_number(NotEqual, rate, 0.0));
        let (at_origin, moves) = (w.binary(And, a, b), w.binary(Or, da, db));
        let (jumps, endless) = (w.binary(And, at_origin, moves), w.float(f64::INFINITY));
        self.tangents.insert(y, w.select(jumps, endless, self.tangents[&y]));
    }

    /// Counts the kinks of a block that has been written, if no reverse pass will.
    pub fn count_roots(&mut self, block: &Block) {
        if !matches!(self.purpose, Purpose::Jacobian(_)) || self.roots.is_empty() {
            return;
        }
        // The cells of each value that no `where` throws away. `None` is all of them.
        let mut used = FxHashMap::from_iter(block.results.iter().map(|&x| (x, None)));
        for inst @ Inst { op, args, outs, site } in block.insts.iter().rev() {
            let is_cellwise = matches!(op, Op::Unary(_) | Op::Binary(_) | Op::Select);
            if op.is_pure() && !self.is_active(outs[0]) {
                continue;
            } else if let Some(&Some(cells)) = outs.first().and_then(|y| used.get(y))
                && let Some(own) = self.moved_back(inst, cells)
            {
                let all =
                    used.get(&args[0]).map_or(Some(own), |&x| Some(self.w.binary(Or, x?, own)));
                used.insert(args[0], all);
                continue;
            } else if !is_cellwise {
                used.extend(inst.uses().map(|x| (x, None)));
                continue;
            }
            self.w.site = *site;
            let (y, cells) = (outs[0], used.get(&outs[0]).copied().flatten());
            if self.roots.contains(&y) {
                self.count_root(inst, cells);
            }
            for (position, &x) in args.iter().enumerate() {
                let w = &mut self.w;
                let chosen = match (op, position) {
                    (Op::Select, 1) => Some(args[0]),
                    (Op::Select, 2)
                        if crate::unfolded::line(w.tables, inst).contains(AS_OWN_KINKS) =>
                    {
                        continue;
                    }
                    (Op::Select, 2) => Some(w.unary(Not, args[0])),
                    _ => None,
                };
                let own = cells.into_iter().chain(chosen).reduce(|a, b| w.binary(And, a, b));
                let own = own.filter(|_| w.shape(x) == w.shape(y));
                let all = used.get(&x).map_or(own, |&other| Some(w.binary(Or, other?, own?)));
                used.insert(x, all);
            }
        }
    }

    /// Follows marks back through the moves by which an edge's data come onto a block's frame, and by
    /// which laps are copied.
    fn moved_back(&mut self, Inst { op, args, outs, .. }: &Inst, cells: Value) -> Option<Value> {
        let (asked, w) = (self.asked.as_mut()?, &mut self.w);
        let back = match (op, &args[..]) {
            (Op::Reshape, _) => Op::Reshape,
            (Op::Spread { cells }, [_]) => Op::Sample { cells: cells.clone() },
            (Op::Sample { cells }, [_]) => Op::Spread { cells: cells.clone() },
            _ => return None,
        };
        let mut cells = w.broadcast(cells, &w.shape(outs[0]));
        if w.tables[outs[0]].is_field {
            let (marks, ty) = asked.marks(asked.of(outs[0]));
            let marks = w.push(marks, &[], Some(&ty))[0];
            cells = w.binary(And, cells, marks);
        }
        let ones = w.cast(cells, DType::Float);
        let counts = w.push(back, &[ones], Some(&w.shape(args[0]).of(DType::Float)))[0];
        Some(w.with_number(NotEqual, counts, 0.0))
    }

    fn count_root(&mut self, Inst { op, args, outs, .. }: &Inst, cells: Option<Value>) {
        let zeros = if *op == Op::Binary(Atan2) { &args[..] } else { &args[..1] };
        if !zeros.iter().any(|&x| self.is_active(x)) {
            return;
        }
        let w = &mut self.w;
        let mut tests = Vec::from_iter(zeros.iter().map(|&x| w.with_number(Equal, x, 0.0)));
        if *op == Op::Binary(Pow) {
            let zero = w.float(0.0);
            tests.extend([w.binary(Less, zero, args[1]), w.with_number(Less, args[1], 1.0)]);
        }
        let points = tests.into_iter().chain(cells).reduce(|a, b| w.binary(And, a, b));
        self.count_kinks(outs[0], points.expect("a zero is tested"));
    }
}
