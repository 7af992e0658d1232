//! Finds the slope that "zero times anything is zero" would hide in a product of roots of zero.
//!
//! `sqrt(h)` has no cotangent in `sqrt(h)²` at 0, though that equals `h`. Where both factors follow
//! from one square root, the slope goes straight to what is under it. Other such roots get NaN, which
//! fails the job unless a mask drops it. A speed at rest is no such root, since it moves no faster
//! than its components do.

use super::Reverser;
use super::faint::Lane;
use super::infinities::{STEP, behind};
use ebbtide_ir::elementwise::Writer;
use ebbtide_ir::{Binary, Binary::*, Inst, Op, Unary::*, Value};
use std::collections::BTreeSet;

/// How far behind a factor a root is looked for.
const DEPTH: usize = 6 * STEP;
/// How far behind a value its order is worked out.
const ORDER_DEPTH: usize = 16 * STEP;
/// An order up to this leaves a slope. That of `cbrt(x)³` may be rounded.
const FIRST: f64 = 1.0 + 1e-9;

/// Whether the block that is being reversed makes a value.
type IsLocal<'f> = &'f dyn Fn(Value) -> bool;

impl<'a> Reverser<'a> {
    /// Comes before the instruction's own rule.
    pub fn undo_roots(&mut self, inst: &Inst, is_local: IsLocal) {
        match (&inst.op, &inst.args[..]) {
            (Op::Binary(Mul), &[a, b]) => {
                self.undo_product(inst, [a, b], 2.0, is_local);
                self.undo_low_roots(inst.outs[0], is_local);
            }
            (Op::Binary(Div), &[a, b]) => {
                self.undo_product(inst, [a, b], 2.0, is_local);
                self.undo_product(inst, [b, b], 2.0, is_local);
            }
            (Op::Unary(Cos | Exp | Expm1 | Log | Log1p), &[x]) => {
                self.undo_product(inst, [x, x], 2.0, is_local);
            }
            (Op::Binary(Pow), &[x, n]) if self.e.literal(n).is_none_or(|n| n > 1.0) => {
                self.undo_product(inst, [x, x], self.e.literal(n).unwrap_or(1.0), is_local);
            }
            _ => {}
        }
    }

    /// For an operation that curves as the product of these factors does, or of so many `times` one.
    fn undo_product(&mut self, inst: &Inst, factors: [Value; 2], times: f64, is_local: IsLocal) {
        let mut roots = factors.map(|x| self.roots_behind(x, DEPTH, is_local));
        // One root that has only been shifted, as into a halo, gets its true slope that way too.
        let known = &self.activity.roots;
        let is_shifted = |x: Value| {
            let is_alone = inst.op == Op::Binary(Mul) && roots.iter().all(|side| side[..] == [x]);
            is_alone && known.far.reached(x) && !known.mixed.reached(x)
        };
        let mut far = BTreeSet::from_iter(roots.concat());
        far.retain(|&x| is_shifted(x) || self.order_at_zero(x, ORDER_DEPTH) >= 1.0);
        let is_flat = matches!(inst.op, Op::Binary(Mul | Pow) | Op::Unary(Cos));
        for &x in far.iter().filter(|&&x| is_flat && times * known.order(x) <= FIRST) {
            self.square_far_root(inst, x, (factors, &roots), is_local);
        }
        roots.iter_mut().for_each(|side| side.retain(|x| !far.contains(x)));
        let [firsts, seconds] = roots;
        let mut pairs =
            Vec::from_iter(firsts.iter().flat_map(|&a| seconds.iter().map(move |&b| [a, b])));
        pairs.retain(|pair| times * self.mean_order(*pair) <= FIRST);
        let y = inst.outs[0];
        let Some(g) = (!pairs.is_empty()).then(|| self.take(y)).flatten() else { return };
        for roots in pairs {
            let is_proportional =
                inst.op == Op::Unary(Exp) || inst.op == Op::Binary(Div) && factors[0] == factors[1];
            let mut term = if is_proportional { self.times(g, self.primal.of(y)) } else { g };
            for (factor, root) in factors.into_iter().zip(roots) {
                let slope = self.slope_for(root, factor, DEPTH, is_local).expect("it was found");
                let is_zero = self.e.with_number(Equal, self.primal.of(root), 0.0);
                let slope = self.e.only_where(is_zero, slope);
                term = self.times(term, slope);
            }
            if inst.op == Op::Binary(Pow) {
                let most = FIRST / self.mean_order(roots);
                let is_low = self.e.with_number(LessEqual, self.primal.of(inst.args[1]), most);
                term.value = self.e.only_where(is_low, term.value);
            }
            match self.under_square_root(roots[0]) {
                Some(x) if inst.op == Op::Binary(Mul) && roots[0] == roots[1] => self.add(x, term),
                _ => {
                    // A weighted root may be zero by its weight alone.
                    for root in roots {
                        let is_steep = self.steep_cells(&self.survey(root, ORDER_DEPTH), root);
                        term.value = self.e.only_where(is_steep, term.value);
                    }
                    let marks = self.unknown(term);
                    roots.into_iter().for_each(|root| self.add(root, marks));
                }
            }
        }
        self.add(y, g);
    }

    /// Gives a cotangent to the square of `x`, whose root is [out of sight](super::far).
    fn square_far_root(
        &mut self,
        inst: &Inst,
        x: Value,
        (factors, roots): ([Value; 2], &[Vec<Value>; 2]),
        is_local: IsLocal,
    ) {
        // A wave's speed times a height at rest is flat, unless the height is steep too.
        let is_pure = |x: Value| !self.activity.roots.mixed.reached(x);
        let partners = roots.each_ref().map(|side| match side.contains(&x) {
            true => Some(x),
            false => side.iter().copied().find(|&other| is_pure(other)),
        });
        let [Some(a), Some(b)] = partners else { return };
        let Some(mut term) = self.take(inst.outs[0]) else { return };
        self.add(inst.outs[0], term);
        for (factor, root) in factors.into_iter().zip([a, b]) {
            let mut slope = self.slope_for(root, factor, DEPTH, is_local).expect("it was found");
            if root != x {
                let is_zero = self.e.with_number(Equal, self.primal.of(root), 0.0);
                slope = self.e.only_where(is_zero, slope);
            }
            term = self.times(term, slope);
        }
        if inst.op == Op::Binary(Pow) {
            let most = FIRST / self.activity.roots.order(x);
            let is_low = self.e.with_number(LessEqual, self.primal.of(inst.args[1]), most);
            term.value = self.e.only_where(is_low, term.value);
        }
        if inst.op != Op::Binary(Mul) || roots.iter().any(|side| side[..] != [x]) {
            term = self.unknown(term);
        }
        self.add_to((x, Lane::Square), term);
    }

    /// Marks a far root that is a factor of `y` more than twice, if that may still leave a slope.
    fn undo_low_roots(&mut self, y: Value, is_local: IsLocal) {
        let (known, factors) = (&self.activity.roots, self.parts(y, Mul, DEPTH, is_local));
        for &x in BTreeSet::from_iter(&factors) {
            let times = factors.iter().filter(|&&other| other == x).count() as f64;
            if times > 2.0
                && times * known.order(x) <= FIRST
                && known.far.reached(x)
                && let Some(g) = self.take(y)
            {
                self.add(y, g);
                let weights = factors.iter().filter(|&&other| other != x);
                let term = weights.fold(g, |g, &weight| self.times(g, self.primal.of(weight)));
                let marks = self.unknown(term);
                self.add_to((x, Lane::Square), marks);
            }
        }
    }

    /// The terms of a sum, or the factors of a product.
    fn parts(&self, x: Value, join: Binary, depth: usize, is_local: IsLocal) -> Vec<Value> {
        match self.maker(x).filter(|inst| inst.op == Op::Binary(join) && depth > 0 && is_local(x)) {
            Some(Inst { op, args, .. }) => args
                .iter()
                .flat_map(|&x| self.parts(x, join, behind(op, depth), is_local))
                .collect(),
            None => vec![x],
        }
    }

    /// Those of a speed, which is as steep at rest as they are.
    fn components(&self, x: Value, depth: usize, is_local: IsLocal) -> Option<Vec<Value>> {
        let maker = |x, op| self.maker(x).filter(|inst| inst.op == op && depth > 0 && is_local(x));
        let squares = self.parts(maker(x, Op::Unary(Sqrt))?.args[0], Add, depth, is_local);
        let component = |square| {
            let args = &maker(square, Op::Binary(Mul))?.args;
            (args[0] == args[1]).then_some(args[0])
        };
        squares.into_iter().map(component).collect()
    }

    /// What may get such a slope, even from a block that reads only its root.
    pub fn under_square_root(&self, root: Value) -> Option<Value> {
        let x = self.maker(root).filter(|inst| inst.op == Op::Unary(Sqrt))?.args[0];
        (!self.is_positive(x) && !self.e.is_square(x)).then_some(x)
    }

    fn mean_order(&mut self, pair: [Value; 2]) -> f64 {
        pair.map(|x| self.order_at_zero(x, ORDER_DEPTH)).iter().sum::<f64>() / 2.0
    }

    /// What makes a value in this block, cell by cell and with no kink of its own.
    fn smooth_maker(&mut self, x: Value, depth: usize, is_local: IsLocal) -> Option<&'a Inst> {
        let inst = self.maker(x).filter(|_| depth > 0 && is_local(x))?;
        let is_smooth = match inst.op {
            Op::Binary(Mul) => inst.args.iter().any(|&x| self.order_at_zero(x, ORDER_DEPTH) >= 1.0),
            Op::Unary(f) => matches!(f, Neg | Exp | Expm1 | Log | Log1p | Sin | Tanh | Atan),
            _ => matches!(inst.op, Op::Binary(Add | Sub | Div) | Op::Select),
        };
        is_smooth.then_some(inst)
    }

    /// The values that may have an infinite slope, of which `x` is a smooth function.
    fn roots_behind(&mut self, x: Value, depth: usize, is_local: IsLocal) -> Vec<Value> {
        if let Some(components) = self.components(x, depth, is_local) {
            let depth = depth.saturating_sub(STEP);
            let each = components.into_iter().flat_map(|x| self.roots_behind(x, depth, is_local));
            let roots = BTreeSet::from_iter(each);
            if self.order_at_zero(x, ORDER_DEPTH) >= 1.0 {
                return roots.into_iter().filter(|&x| self.activity.roots.far.reached(x)).collect();
            }
        }
        let Some(Inst { op, args, .. }) = self.smooth_maker(x, depth, is_local) else {
            let may_be_steep =
                self.order_at_zero(x, ORDER_DEPTH) < 1.0 || self.activity.roots.far.reached(x);
            return Vec::from_iter(may_be_steep.then_some(x));
        };
        let each = args.iter().flat_map(|&x| self.roots_behind(x, behind(op, depth), is_local));
        BTreeSet::from_iter(each).into_iter().collect()
    }

    /// The slope of `x` for one of those. `None` is zero.
    fn slope_for(
        &mut self,
        root: Value,
        x: Value,
        depth: usize,
        is_local: IsLocal,
    ) -> Option<Value> {
        if x == root {
            return Some(self.e.full(self.e.floats(x), 1.0));
        } else if let Some(components) = self.components(x, depth, is_local) {
            let (depth, mut marks) = (depth.saturating_sub(STEP), Vec::new());
            for x in components {
                let slope = self.slope_for(root, x, depth, is_local);
                marks.extend(slope.map(|slope| self.unknown(slope.into()).value));
            }
            let marks = marks.into_iter().reduce(|a, b| self.e.binary(Add, a, b))?;
            let is_at_rest = self.e.with_number(Equal, self.primal.of(x), 0.0);
            return Some(self.e.only_where(is_at_rest, marks));
        }
        let (Inst { op, args, .. }, mut terms) =
            (self.smooth_maker(x, depth, is_local)?, Vec::new());
        for (at, &arg) in args.iter().enumerate() {
            let Some(slope) = self.slope_for(root, arg, behind(op, depth), is_local) else {
                continue;
            };
            let slope = self.e.broadcast(slope, &self.e.shape(x));
            let term = match *op {
                Op::Binary(f) => self.binary(f, [args[0], args[1]], x, slope.into())[at],
                Op::Unary(f) => self.unary(f, arg, x, slope.into()),
                _ => {
                    let zero = self.e.float(0.0);
                    let [a, b] = if at == 1 { [slope, zero] } else { [zero, slope] };
                    self.e.select(self.primal.of(args[0]), a, b).into()
                }
            };
            terms.push(self.plain(term));
        }
        terms.into_iter().reduce(|a, b| self.e.binary(Add, a, b))
    }

    /// The power of ε with which a value leaves zero, by how it is written, if all that is out of sight
    /// moves by ε.
    fn order_at_zero(&mut self, x: Value, depth: usize) -> f64 {
        if !self.activity.value(x) {
            return f64::INFINITY;
        } else if let Some(&known) = self.orders.get(&(x, depth)) {
            return known;
        }
        let Some(Inst { op, args, .. }) = self.maker(x).filter(|_| depth > 0) else { return 1.0 };
        let of = Vec::from_iter(args.iter().map(|&x| self.order_at_zero(x, behind(op, depth))));
        let least = of.iter().copied().fold(f64::INFINITY, f64::min);
        let order = match op {
            _ if self.is_positive(x) => 1.0,
            Op::Unary(Sqrt) => of[0] / 2.0,
            Op::Unary(Cbrt) => of[0] / 3.0,
            Op::Binary(Pow) => {
                self.e.literal(args[1]).filter(|&n| n > 0.0).map_or(1.0, |n| n * of[0])
            }
            Op::Binary(Mul) if of.iter().all(|x| x.is_finite()) => {
                let is_square =
                    self.has_factor(args[0], args[1]) || self.has_factor(args[1], args[0]);
                let most = of[0].max(of[1]);
                match () {
                    _ if is_square || most < 1.0 => of[0] + of[1],
                    // The other factor is taken for a weight.
                    _ if least < 1.0 => least,
                    _ => most,
                }
            }
            Op::Binary(Div) if of[0].is_finite() => of[0],
            Op::Binary(Div) | Op::Unary(Cos | Exp | Log) => 1.0,
            // Beside other terms a root does not make the zero, and is found by itself.
            Op::Binary(Add | Sub) if least < 1.0 => of[0].max(of[1]).min(1.0),
            _ => least,
        };
        *self.orders.entry((x, depth)).or_insert(order)
    }
}
