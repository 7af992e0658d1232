//! The transpose of each array operation. Throughout, `y` is its output and `g` is `y`'s cotangent.

use super::Reverser;
use super::cotangents::{Patch, Scaled};
use super::recover::{is_padding, opposite};
use ebbtide_ir::{Binary, DType, Inst, Op, Reduction, Region, Type, Unary, Value};
use {Binary::*, Unary::*};

impl Reverser<'_> {
    pub fn rule(&mut self, inst: &Inst) {
        let Inst { op, args, outs, .. } = inst;
        if *op == Op::AddMisfit {
            let ones = self.e.full(self.e.floats(args[0]), 1.0);
            return self.add(args[0], ones.into());
        }
        if *op == Op::Reshape && self.is_sparse(outs[0]) {
            // Lend the running cotangent to the reshaped value, to be patched in place.
            if let Some(running) = self.take(args[0]) {
                let lent = self.e.reshape(running.value, &self.e.shape(outs[0]));
                self.add(outs[0], running.on(lent));
            }
        }
        if let Some((x, factor)) = self.scalar_multiple(inst)
            && self.hand_on(outs[0], x, factor)
        {
            // Fields that use `dt`, `-dt` and `0.5 * dt` are then added up before one reduction.
            return;
        }
        let Some(mut g) = self.take(outs[0]) else { return };
        let (y, out_shape) = (outs[0], self.e.shape(outs[0]));
        let is_wide = |&&x: &&Value| self.activity.value(x) && self.e.tables[x].shape == out_shape;
        if args.iter().filter(is_wide).count() > 1 && args[0] != args[1] {
            // Once here is cheaper than once for each argument.
            g = self.signed(g);
        }
        if let Op::Read { input, selection } = op {
            let args = [vec![self.plain(g)], self.primal.all(args)].concat();
            let op = Op::AddGradient { input: input.clone(), selection: selection.clone() };
            self.e.push(op, args, None);
            return;
        }

        let (x, shape) = (args[0], self.e.shape(args[0]));
        let term = match *op {
            Op::Unary(f) => self.unary(f, self.primal.of(x), y, g),
            Op::Binary(f) => return self.binary(f, [args[0], args[1]], y, g),
            Op::Select => return self.select(args, g),
            Op::Broadcast => g,
            Op::Reshape => g.on(self.e.reshape(g.value, &shape)),
            Op::Transpose { ref order } => {
                let mut back = Vec::from_iter(0..order.len());
                back.sort_by_key(|&axis| order[axis]);
                g.on(self.e.apply(Op::Transpose { order: back.into() }, &[g.value]))
            }
            Op::Window { ref offset } => g.on(self.e.window(g.value, opposite(offset), &shape)),
            Op::Slice(ref region) => {
                let op = Op::Update { region: region.clone(), add: true };
                return self.patch(x, Patch { op, indices: None, part: g });
            }
            Op::Gather { axis } => {
                let (op, indices) = (Op::Scatter { axis, add: true }, self.primal.of(args[1]));
                return self.patch(x, Patch { op, indices: Some(indices), part: g });
            }
            Op::Update { ref region, add } => self.update(args, region, add, g),
            Op::Scatter { axis, add } => self.scatter(args, axis, add, g),
            Op::Reduce { kind, axis } => self.reduce(kind, axis, x, y, g),
            Op::Cumsum { axis, reverse } => {
                g.on(self.e.apply(Op::Cumsum { axis, reverse: !reverse }, &[g.value]))
            }
            Op::Tridiagonal { axis, .. } => return self.tridiagonal(args, axis, y, g),
            _ => unreachable!("`{}` is never active", op.name()),
        };
        self.add(x, term);
    }

    /// The scalar that an instruction multiplies by a constant, and that constant.
    fn scalar_multiple(&self, Inst { op, args, outs, .. }: &Inst) -> Option<(Value, f64)> {
        let number = |position: usize| self.e.literal(args[position]);
        match op {
            _ if !self.e.tables[outs[0]].shape.is_empty() => None,
            Op::Unary(Neg) => Some((args[0], -1.0)),
            Op::Binary(Mul) => (0..2).find_map(|i| Some((args[i], number(1 - i)?))),
            Op::Binary(Div) => Some((args[0], 1.0 / number(1)?)),
            _ => None,
        }
    }

    fn unary(&mut self, f: Unary, x: Value, y: Value, g: Scaled) -> Scaled {
        let y = self.output(y);
        let e = &mut *self.e;
        let (number, slope) = match f {
            Cast => return g,
            Neg => return -g,
            Abs => (1.0, e.unary(Sign, x)),
            Sqrt => (0.5, e.reciprocal(y)),
            Cbrt => {
                let square = e.binary(Mul, y, y);
                (1.0 / 3.0, e.reciprocal(square))
            }
            Exp => (1.0, y),
            Expm1 => (1.0, e.unary(Exp, x)),
            Log => (1.0, e.reciprocal(x)),
            Log1p => {
                let sum = e.with_number(Add, x, 1.0);
                (1.0, e.reciprocal(sum))
            }
            Sin => (1.0, e.unary(Cos, x)),
            Cos => (-1.0, e.unary(Sin, x)),
            Tanh => {
                let square = e.binary(Mul, y, y);
                (-1.0, e.with_number(Sub, square, 1.0))
            }
            Atan => {
                let square = e.binary(Mul, x, x);
                let sum = e.with_number(Add, square, 1.0);
                (1.0, e.reciprocal(sum))
            }
            Sign | Floor | Ceil | Trunc | Round | Not => unreachable!("{f:?} is never active"),
        };
        let term = self.times(g, slope);
        self.times_number(term, number)
    }

    /// Both terms are written; the one for an inactive argument is pruned.
    fn binary(&mut self, f: Binary, args: [Value; 2], y: Value, g: Scaled) {
        let [a, b] = args.map(|arg| self.primal.of(arg));
        let terms = match f {
            Add => [g, g],
            Sub => [g, -g],
            Mul | Scale => [self.times(g, b), self.times(g, a)],
            Div => self.quotient(a, b, y, g),
            Min | Max => {
                // A tie gives half to each, so that max(u, 0) + min(u, 0) has slope 1 everywhere.
                let (low, high) = if f == Min { (a, b) } else { (b, a) };
                let tie = self.e.binary(Equal, a, b);
                let half = self.e.with_number(Mul, g.value, 0.5);
                let shared = self.e.only_where(tie, half);
                [(low, high), (high, low)].map(|(low, high)| {
                    let wins = self.e.binary(Less, low, high);
                    g.on(self.e.select(wins, g.value, shared))
                })
            }
            Pow => self.power(a, b, y, g),
            Atan2 => {
                let [aa, bb] = [a, b].map(|x| self.e.binary(Mul, x, x));
                let norm = self.e.binary(Add, aa, bb);
                let inverse = self.e.reciprocal(norm);
                let g = self.times(g, inverse);
                [self.times(g, b), -self.times(g, a)]
            }
            Mod => {
                let whole = self.e.binary(Sub, a, self.primal.of(y));
                let quotient = self.e.binary(Div, whole, b);
                let quotient = self.e.unary(Round, quotient);
                [g, -self.times(g, quotient)]
            }
            Less | LessEqual | Equal | NotEqual | And | Or => unreachable!("{f:?} is never active"),
        };
        args.into_iter().zip(terms).for_each(|(arg, term)| self.add(arg, term));
    }

    /// One division serves both terms, and every other quotient with this divisor.
    fn quotient(&mut self, a: Value, b: Value, y: Value, g: Scaled) -> [Scaled; 2] {
        if let Some(number) = self.e.literal(b) {
            return [self.times_number(g, 1.0 / number), g];
        }
        if let Some(number) = self.e.literal(a).filter(|number| number.is_normal()) {
            // The quotient is the reciprocal but for a constant, and is usually needed anyway.
            let y = self.output(y);
            let once = self.times(g, y);
            let twice = self.times(once, y);
            return [g, self.times_number(twice, -1.0 / number)];
        }
        let inverse = self.e.reciprocal(b);
        let over_b = self.times(g, inverse);
        let y = match self.recoveries.covers(y) {
            true => self.output(y),
            false => self.e.binary(Mul, a, inverse),
        };
        [over_b, -self.times(over_b, y)]
    }

    fn power(&mut self, a: Value, b: Value, y: Value, g: Scaled) -> [Scaled; 2] {
        let lower = match self.e.literal(b) {
            Some(2.0) => a,
            Some(number) => self.e.with_number(Pow, a, number - 1.0),
            None => {
                let less = self.e.with_number(Sub, b, 1.0);
                self.e.binary(Pow, a, less)
            }
        };
        let (y, log) = (self.output(y), self.e.unary(Log, a));
        let (times_b, times_y) = (self.times(g, b), self.times(g, y));
        [self.times(times_b, lower), self.times(times_y, log)]
    }

    fn select(&mut self, args: &[Value], g: Scaled) {
        let (condition, zero) = (self.primal.of(args[0]), self.e.float(0.0));
        for (arg, a, b) in [(args[1], g.value, zero), (args[2], zero, g.value)] {
            let chosen = self.e.select(condition, a, b);
            self.add(arg, g.on(chosen));
        }
    }

    fn update(&mut self, args: &[Value], region: &Region, add: bool, g: Scaled) -> Scaled {
        let part = self.e.apply(Op::Slice(region.clone()), &[g.value]);
        self.add(args[1], g.on(part));
        if add || is_padding(args[0], region, &self.definitions, &self.e.tables) {
            return g;
        }
        let zero = self.e.float(0.0);
        g.on(self.e.apply(Op::Update { region: region.clone(), add }, &[g.value, zero]))
    }

    fn scatter(&mut self, args: &[Value], axis: usize, add: bool, g: Scaled) -> Scaled {
        let indices = self.primal.of(args[1]);
        let mut part = self.e.apply(Op::Gather { axis }, &[g.value, indices]);
        if !add && self.e.tables[indices].elements() > 1 {
            let survives = self.last_writes(indices, &self.e.shape(g.value)[axis..]);
            part = self.e.only_where(survives, part);
        }
        self.add(args[2], g.on(part));
        if add {
            return g;
        }
        let zeros = self.e.full(self.e.floats(part), 0.0);
        g.on(self.e.apply(Op::Scatter { axis, add }, &[g.value, indices, zeros]))
    }

    /// Which indices are not repeated later. `shape` is the array's, from the indexed axis on.
    fn last_writes(&mut self, indices: Value, shape: &[usize]) -> Value {
        let (e, axis) = (&mut *self.e, 0);
        let ty = e.floats(indices);
        let order = Op::Const((0..ty.elements()).map(|position| position as f64).collect());
        let order = e.expression(order, Vec::new(), ty.clone());
        let blank = e.full(Type::new(DType::Float, &shape[..1]), 0.0);
        let last = e.apply(Op::Scatter { axis, add: false }, &[blank, indices, order]);
        let last = e.apply(Op::Gather { axis }, &[last, indices]);
        let survives = e.binary(Equal, last, order);
        e.reshape(survives, &[&ty.shape[..], &vec![1; shape.len() - 1]].concat())
    }

    fn reduce(&mut self, kind: Reduction, axis: usize, x: Value, y: Value, g: Scaled) -> Scaled {
        let (e, x, y) = (&mut *self.e, self.primal.of(x), self.primal.of(y));
        let shape = e.shape(x);
        match kind {
            Reduction::Sum => g.on(e.broadcast(g.value, &shape)),
            // Tied elements share equally.
            Reduction::Min | Reduction::Max => {
                let wins = e.binary(Equal, x, y);
                let winners = e.cast(wins, DType::Float);
                let winners = e.reduce(Reduction::Sum, winners, axis);
                let share = e.binary(Div, g.value, winners);
                g.on(e.only_where(wins, share))
            }
            // The product of the others, without dividing by a zero.
            Reduction::Product => {
                let is_zero = e.with_number(Equal, x, 0.0);
                let one = e.float(1.0);
                let nonzero = e.select(is_zero, one, x);
                let product = e.reduce(Reduction::Product, nonzero, axis);
                let others = e.binary(Div, product, nonzero);
                let zeros = e.reduce(Reduction::Sum, is_zero, axis);
                let no_other_zero = e.binary(Equal, zeros, is_zero);
                let slope = e.only_where(no_other_zero, others);
                g.on(e.binary(Scale, g.value, slope))
            }
        }
    }

    /// With `T x = rhs` and `transpose(T) z = g`, `rhs` gains `z` and `T` gains `-z x'`.
    fn tridiagonal(&mut self, args: &[Value], axis: usize, y: Value, g: Scaled) {
        let from_end = self.e.tables[y].shape.len() - axis;
        let lower = self.moved_band(args[2], from_end, -1);
        let upper = self.moved_band(args[0], from_end, 1);
        let system = [lower, self.primal.of(args[1]), upper, g.value];
        // A column with no cotangent gives none, though its coefficients be NaN, as on land.
        let z = g.on(self.e.apply(Op::Tridiagonal { axis, scaled: true }, &system));
        self.add(args[3], z);
        let y = self.output(y);
        let [before, after] = [-1, 1].map(|shift| self.shifted(y, from_end, shift));
        let mut bands = vec![(args[1], y)];
        if args[0] == args[2] {
            bands.push((args[0], self.e.binary(Add, before, after)));
        } else {
            bands.extend([(args[0], before), (args[2], after)]);
        }
        for (band, x) in bands {
            let term = self.times(z, x);
            self.add(band, -term);
        }
    }

    /// A band of the matrix, shifted to where it lies in the transpose.
    fn moved_band(&mut self, band: Value, from_end: usize, shift: isize) -> Value {
        let shape = self.e.shape(band);
        let Some(axis) = shape.len().checked_sub(from_end).filter(|&axis| shape[axis] > 1) else {
            return self.primal.of(band);
        };
        // In a symmetric system this undoes a shift, but for an element that is never read.
        if let Some(Inst { op: Op::Window { offset }, args, .. }) = self.definitions.get(&band)
            && self.e.shape(args[0]) == shape
            && offset.iter().enumerate().all(|(i, &by)| by == if i == axis { -shift } else { 0 })
        {
            return self.primal.of(args[0]);
        }
        self.shifted(self.primal.of(band), from_end, shift)
    }

    fn shifted(&mut self, x: Value, from_end: usize, shift: isize) -> Value {
        let shape = self.e.shape(x);
        let offset = (1..=shape.len()).rev().map(|axis| if axis == from_end { shift } else { 0 });
        self.e.window(x, offset.collect(), &shape)
    }
}
