//! Roots of zero, whose infinite slope "zero times anything is zero" would hide in a square.

use super::{Forward, Purpose};
use ebbtide_ir::elementwise::Writer;
use ebbtide_ir::{Binary::*, Unary::*, *};
use rustc_hash::{FxHashMap, FxHashSet};

/// The roots and angles that may have an infinite slope. A root of a number plus a positive one has none.
pub fn unguarded(main: &Block) -> FxHashSet<Value> {
    let [mut guarded, mut found] = [(); 2].map(|()| FxHashSet::default());
    main.visit(&mut |Inst { op, args, outs, .. }| {
        let is_guarded = |position: usize| guarded.contains(&args[position]);
        match op {
            Op::Const(x) if matches!(x[..], [x] if x > 0.0) => _ = guarded.insert(outs[0]),
            Op::Binary(Add) if is_guarded(0) || is_guarded(1) => _ = guarded.insert(outs[0]),
            Op::Unary(Sqrt | Cbrt) | Op::Binary(Pow) if is_guarded(0) => {}
            Op::Unary(Sqrt | Cbrt) | Op::Binary(Pow | Atan2) => _ = found.insert(outs[0]),
            _ => {}
        }
    });
    found
}

impl Forward<'_> {
    /// Writes an active instruction that has no tie.
    pub fn beside_roots(&mut self, inst: &Inst) {
        let (args, y) = (&inst.args[..], inst.outs[0]);
        let is_product = inst.op == Op::Binary(Mul) && !self.is_square_of_residuals(inst);
        if is_product
            && args[0] == args[1]
            && let Some(&square) = self.squares.get(&args[0])
        {
            let is_zero = self.w.with_number(Equal, args[0], 0.0);
            let product = self.varying(Op::Binary(Mul), args);
            return self.restate(y, Op::Select, &[is_zero, square, product]);
        }
        self.with_tangent(inst);
        if self.minds_kinks {
            self.begin_leaning(inst);
        }
        if self.roots.is_empty() {
            return;
        }
        if is_product && let [Some(da), Some(db)] = [args[0], args[1]].map(|x| self.tangent(x)) {
            // Two zeros whose slopes are infinite may have a product with any slope.
            let [a, b] = [da, db].map(|tangent| self.alarm(tangent).value);
            let alarm = self.w.binary(Scale, a, b);
            self.tangents.insert(y, self.w.binary(Add, self.tangents[&y], alarm));
        }
        self.note_square(inst);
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

    fn count_root(&mut self, Inst { op, args, .. }: &Inst, cells: Option<Value>) {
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
        w.push(Op::CountKinks, points.as_slice(), None);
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
        if args[numbers..]
            .iter()
            .all(|x| self.squares.contains_key(x) || self.tangent(*x).is_none())
        {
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
