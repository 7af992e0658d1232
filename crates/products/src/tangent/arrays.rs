//! The tangent of each array operation. Throughout, `y` is its output.
//!
//! An elementwise rule multiplies by a diagonal, so the one that the adjoint uses serves here too.
//! A linear operation is its own tangent.

use super::{Forward, Purpose};
use ebbtide_ir::elementwise::{ChainRule, Scaled, Writer};
use ebbtide_ir::{Binary::*, *};

impl Forward<'_> {
    pub fn array(&mut self, inst: &Inst) {
        let y = inst.outs[0];
        match &inst.op {
            Op::Const(numbers) if numbers.len() == 1 => _ = self.literals.insert(y, numbers[0]),
            Op::StopGradient => {}
            _ if self.is_active(y) && self.minds_kinks => return self.beside_kinks(inst),
            _ if self.is_active(y) => return self.beside_roots(inst),
            _ => {}
        }
        self.w.insts.push(inst.clone());
        if inst.op == Op::StopGradient {
            self.begin_residual(inst.args[0], y);
        }
    }

    pub fn with_tangent(&mut self, inst: &Inst) {
        let y = inst.outs[0];
        self.w.insts.push(inst.clone());
        let tangent = self.rule(inst, y);
        let tangent = self.w.broadcast(tangent, &self.w.shape(y));
        self.tangents.insert(y, tangent);
    }

    fn rule(&mut self, inst: &Inst, y: Value) -> Value {
        let args = &inst.args[..];
        match inst.op {
            Op::Unary(Unary::Sign) => self.w.float(0.0),
            Op::Unary(f) => self.unary(f, args[0], y),
            Op::Binary(Mul) if self.is_square_of_residuals(inst) => {
                let tangent = self.tangent_or_zeros(args[0]);
                let held = self.w.stop_gradient(tangent);
                let half = self.w.binary(Scale, held, args[0]);
                self.w.binary(Add, half, half)
            }
            Op::Binary(f) => self.binary(f, [args[0], args[1]], y),
            Op::Select => {
                let [a, b] =
                    [1, 2].map(|i| self.tangent(args[i]).unwrap_or_else(|| self.w.float(0.0)));
                self.w.select(args[0], a, b)
            }
            Op::Broadcast
            | Op::Reshape
            | Op::Transpose { .. }
            | Op::Window { .. }
            | Op::Slice(_)
            | Op::Gather { .. }
            | Op::Reduce { kind: Reduction::Sum, .. }
            | Op::Cumsum { .. }
            | frame_ops!() => self.linear(inst, &[0]),
            Op::Update { .. } => self.linear(inst, &[0, 1]),
            Op::Scatter { .. } => self.linear(inst, &[0, 2]),
            Op::Reduce { kind: Reduction::Min | Reduction::Max, axis } => {
                self.extreme(args[0], y, axis)
            }
            Op::Reduce { kind: Reduction::Product, axis } => {
                let factors = [args[0], self.tangent_or_zeros(args[0])];
                self.product(factors, axis)[1]
            }
            Op::Tridiagonal { axis, .. } => self.tridiagonal(args, y, axis),
            Op::Const(_)
            | Op::StopGradient
            | Op::MulAdd { .. }
            | Op::Fused(_)
            | stack_ops!()
            | impure_ops!() => {
                unreachable!("`{}` is never active", inst.op.name())
            }
        }
    }

    /// Gauss and Newton differentiate `r * dr` for `r` alone.
    pub fn is_square_of_residuals(&self, inst: &Inst) -> bool {
        *self.purpose == Purpose::GaussNewton
            && self.is_of_residuals(inst)
            && inst.args.iter().all(|&factor| self.is_active(factor))
    }

    /// The same operation, on the tangents of the arguments at these positions.
    fn linear(&mut self, inst: &Inst, positions: &[usize]) -> Value {
        let (mut args, tangent) = (inst.args.clone(), self.w.like(inst.outs[0]));
        positions.iter().for_each(|&i| args[i] = self.tangent_or_zeros(args[i]));
        self.w.define(&[tangent], inst.op.clone(), &args);
        tangent
    }

    fn unary(&mut self, f: Unary, x: Value, y: Value) -> Value {
        let (rule, given) =
            (f.definition().derivative.expect("it is active"), self.tangent_or_zeros(x));
        let term = rule(&mut Chain { forward: self, y }, [x, y], given.into());
        let mut tangent = self.sum([term]);
        if let Unary::Exp | Unary::Expm1 = f {
            // What follows an overflow is level, as in a sigmoid, and the adjoint finds that too.
            let overflows = self.w.with_number(Equal, y, f64::INFINITY);
            let zero = self.w.float(0.0);
            tangent = self.w.select(overflows, zero, tangent);
        }
        match f {
            Unary::Cast | Unary::Neg | Unary::Abs => tangent,
            _ => {
                let alarm = self.alarm(given);
                self.sum([tangent.into(), alarm])
            }
        }
    }

    fn binary(&mut self, f: Binary, args: [Value; 2], y: Value) -> Value {
        let (rule, mut terms) = (f.definition().derivative.expect("it is active"), Vec::new());
        for side in 0..2 {
            let Some(given) = self.tangent(args[side]) else { continue };
            terms.push(rule(&mut Chain { forward: self, y }, args, given.into())[side]);
            if matches!((f, side), (Div, 1) | (Pow | Atan2, _)) {
                terms.push(self.alarm(given));
            }
        }
        self.sum(terms)
    }

    /// Zero, or NaN where a tangent is not finite. A function that is level there, as `1 / x` is at
    /// infinity, would otherwise hide a slope that lies behind it.
    pub fn alarm(&mut self, tangent: Value) -> Scaled {
        let held = self.w.stop_gradient(tangent);
        self.w.binary(Sub, held, held).into()
    }

    fn sum(&mut self, terms: impl IntoIterator<Item = Scaled>) -> Value {
        let (w, mut total) = (&mut self.w, None);
        for Scaled { value, by } in terms {
            let (join, by) = if total.is_some() && by < 0.0 { (Sub, -by) } else { (Add, by) };
            let term = if by == 1.0 { value } else { w.with_number(Mul, value, by) };
            total = Some(total.map_or(term, |total| w.binary(join, total, term)));
        }
        total.expect("an active value has an active argument")
    }

    /// Tied elements share equally.
    fn extreme(&mut self, x: Value, y: Value, axis: usize) -> Value {
        let (tangent, w) = (self.tangent_or_zeros(x), &mut self.w);
        let wins = w.binary(Equal, x, y);
        let parts = [w.only_where(wins, tangent), w.cast(wins, DType::Float)];
        let [total, winners] =
            parts.map(|x| w.apply(Op::Reduce { kind: Reduction::Sum, axis }, &[x]));
        let winners = w.with_number(Max, winners, 1.0);
        w.binary(Div, total, winners)
    }

    /// A product and its tangent, by halves. With no division, it is right where factors are zero.
    fn product(&mut self, factors: [Value; 2], axis: usize) -> [Value; 2] {
        let mut shape = self.w.shape(factors[0]).to_vec();
        let len = std::mem::replace(&mut shape[axis], 1);
        if len == 0 {
            return [1.0, 0.0].map(|x| self.w.full(&Type::new(DType::Float, &shape), x));
        } else if len == 1 {
            return factors;
        }
        let middle = if len.is_multiple_of(2) { len / 2 } else { len - 1 };
        let [mut first, second] = [0..middle, middle..len].map(|part| {
            let mut region = Vec::from_iter(shape.iter().map(|&extent| Span::from(0..extent)));
            region[axis] = part.into();
            factors.map(|x| self.w.apply(Op::Slice(region.clone().into()), &[x]))
        });
        if len % 2 == 1 {
            first = self.product(first, axis);
        }
        let terms = [0, 1].map(|i| self.w.binary(Scale, first[i], second[1 - i]).into());
        let pairs = [self.w.binary(Scale, first[0], second[0]), self.sum(terms)];
        self.product(pairs, axis)
    }

    /// With `T y = b`, `T dy = db - dT y`.
    fn tridiagonal(&mut self, args: &[Value], y: Value, axis: usize) -> Value {
        let ty = self.w.tables[y].clone();
        let [before, after] = [-1, 1].map(|shift| {
            let offset = (0..ty.shape.len()).map(|i| if i == axis { shift } else { 0 }).collect();
            self.w.push(Op::Window { offset }, &[y], Some(&ty))[0]
        });
        let bands = match args[0] == args[2] {
            true => vec![(args[1], y), (args[0], self.w.binary(Add, before, after))],
            false => vec![(args[1], y), (args[0], before), (args[2], after)],
        };
        let mut terms = Vec::from_iter(self.tangent(args[3]).map(Scaled::from));
        for (band, unknowns) in bands {
            let term = self.tangent(band).map(|band| self.w.binary(Scale, band, unknowns));
            terms.extend(term.map(|term| -Scaled::from(term)));
        }
        let system = [args[0], args[1], args[2], self.sum(terms)];
        let solution = self.w.apply(Op::Tridiagonal { axis, scaled: true }, &system);
        let alarm = self.tangent(args[1]).map(|diagonal| self.alarm(diagonal));
        self.sum([solution.into()].into_iter().chain(alarm))
    }
}

/// The writer, at the instruction whose output is `y`.
struct Chain<'f, 'a> {
    forward: &'f mut Forward<'a>,
    y: Value,
}

impl Writer for Chain<'_, '_> {
    fn apply(&mut self, op: Op, args: &[Value]) -> Value {
        self.forward.w.apply(op, args)
    }

    fn float(&mut self, x: f64) -> Value {
        self.forward.w.float(x)
    }
}

impl ChainRule for Chain<'_, '_> {
    fn literal(&self, value: Value) -> Option<f64> {
        self.forward.literals.get(&value).copied()
    }

    fn times(&mut self, term: Scaled, factor: Value) -> Scaled {
        match self.literal(factor) {
            Some(number) => self.times_number(term, number),
            None => term.on(self.binary(Scale, term.value, factor)),
        }
    }

    fn times_number(&mut self, term: Scaled, number: f64) -> Scaled {
        // Factors are gathered only while their product is far from overflow and underflow.
        match term.by * number {
            by if (1e-100..1e100).contains(&by.abs()) => Scaled { by, ..term },
            _ => term.on(self.with_number(Scale, term.value, number)),
        }
    }

    fn output(&mut self) -> Value {
        self.y
    }

    fn output_is_free(&self) -> bool {
        true
    }

    fn whole_output(&self) -> Value {
        self.y
    }
}
