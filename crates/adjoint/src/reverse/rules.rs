//! The transpose of each array operation. Throughout, `y` is its output and `g` is `y`'s cotangent.

use super::Reverser;
use super::cotangents::Patch;
use super::infinities::Steering;
use super::recover::{is_padding, opposite};
use ebbtide_ir::elementwise::{Scaled, Writer};
use ebbtide_ir::{
    Binary, DType, Inst, Op, Reduction, Region, Type, Unary, Value, impure_ops, stack_ops,
};
use {Binary::*, Unary::*};

impl Reverser<'_> {
    pub fn rule(&mut self, inst: &Inst, steering: Steering) {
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
            && !steering.is_needed()
            && self.hand_on(outs[0], x, factor)
        {
            // Fields that use `dt`, `-dt` and `0.5 * dt` are then added up before one reduction.
            return;
        }
        let Some(mut g) = self.take(outs[0]) else { return };
        let (y, out_shape) = (outs[0], self.e.shape(outs[0]));
        let is_wide = |&&x: &&Value| self.activity.value(x) && self.e.shape(x) == out_shape;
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
            Op::Unary(f) => self.unary(f, x, y, g),
            Op::Binary(f) => {
                for (at, term) in self.binary(f, [x, args[1]], y, g).into_iter().enumerate() {
                    let term = self.split_faint(inst, at, g, term);
                    let term = self.steer(inst, steering, at, g, term);
                    self.add(args[at], term);
                }
                return;
            }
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
            Op::Total => g.on(self.over_runs(g.value, x)),
            Op::Sample { ref cells } => {
                let args = [vec![g.value], self.primal.all(&args[1..])].concat();
                let field = self.e.floats(x);
                g.on(self.e.expression(Op::Spread { cells: cells.clone() }, args, field))
            }
            Op::Spread { ref cells } => {
                let args = [vec![g.value], self.primal.all(&args[1..])].concat();
                g.on(self.e.apply(Op::Sample { cells: cells.clone() }, &args))
            }
            Op::Const(_)
            | Op::StopGradient
            | Op::MulAdd { .. }
            | Op::Fused(_)
            | stack_ops!()
            | impure_ops!() => {
                unreachable!("`{}` is never active", op.name())
            }
        };
        let term = self.split_faint(inst, 0, g, term);
        let term = self.steer(inst, steering, 0, g, term);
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

    /// Gives each element of `x` its run's cotangent.
    fn over_runs(&mut self, g: Value, x: Value) -> Value {
        let (totals, shape) = (self.e.tables[g].elements(), self.e.shape(x));
        if let Some(number) = self.e.literal(g) {
            return self.e.full(self.e.floats(x), number);
        }
        let is_run = |&axis: &usize| shape[..axis].iter().product::<usize>() == totals;
        let narrow = match (0..=shape.len()).find(is_run) {
            Some(0) => Vec::new(),
            Some(axis) => [&shape[..axis], &vec![1; shape.len() - axis]].concat(),
            None => {
                let g = self.e.reshape(g, &[totals, 1]);
                let g = self.e.broadcast(g, &[totals, self.e.tables[x].elements() / totals.max(1)]);
                return self.e.reshape(g, &shape);
            }
        };
        let g = self.e.reshape(g, &narrow);
        self.e.broadcast(g, &shape)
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
            // The product of the others. The smallest factor is kept out of the division, since it
            // may be zero, or small enough to make the whole product underflow.
            Reduction::Product => {
                let size = e.unary(Abs, x);
                let least = e.reduce(Reduction::Min, size, axis);
                let is_least = e.binary(Equal, size, least);
                let count = e.apply(Op::Cumsum { axis, reverse: false }, &[is_least]);
                let is_first = e.with_number(Equal, count, 1.0);
                let is_apart = e.binary(And, is_least, is_first);
                let one = e.float(1.0);
                let (rest, apart) = (e.select(is_apart, one, x), e.select(is_apart, x, one));
                let [product, apart] = [rest, apart].map(|x| e.reduce(Reduction::Product, x, axis));
                let others = e.binary(Div, product, rest);
                let factor = e.select(is_apart, one, apart);
                let slope = e.binary(Scale, others, factor);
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
