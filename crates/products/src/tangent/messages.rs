//! Each tangent travels in its value's message or sum, so that no wildcard can part the two.

use super::{Forward, Purpose};
use ebbtide_ir::elementwise::Writer as _;
use ebbtide_ir::*;

impl Forward<'_> {
    /// A message's elements alternate with their tangents, since a receive may have room to spare.
    pub fn message(&mut self, inst: &Inst) {
        let Inst { op, args, outs, .. } = inst;
        if !self.activity.carries(op) {
            return self.w.insts.push(inst.clone());
        }
        let (mut op, mut args, mut made) = (op.clone(), args.clone(), outs.clone());
        let doubled = |ty: &Type| Type::new(DType::Float, &[2 * ty.elements()]);
        match &mut op {
            Op::Send(_) => (args[0], args[3]) = (self.interleaved(args[0]), self.twice(args[3])),
            Op::Post { payload, .. } => *payload = doubled(payload),
            Op::Wait(_) => {
                made[0] = self.w.tables.new_value(doubled(&self.w.tables[outs[0]]));
                made[3] = self.w.like(outs[3]);
            }
            Op::Probe { .. } => made[3] = self.w.like(outs[3]),
            Op::StartSum { totals, keys: 0, .. } => {
                // Kernels write whole layers, so a stack of those needs no copies.
                let ty = self.w.tables[args[0]].clone();
                let layer =
                    if ty.shape.len() < MAX_AXES { &ty.shape[..] } else { &[ty.elements()] };
                let parts = self.pair(args[0], &[&[1], layer].concat());
                (args[0], *totals) = (self.stacked(&parts), 2 * *totals);
            }
            Op::StartSum { totals, keys, .. } => {
                // The last key tells the members apart, so it must still come last.
                let columns = *totals / *keys;
                let [rows, tangents] = self.pair(args[0], &[*keys, columns]);
                let last = self.rows(rows, *keys - 1..*keys);
                args[0] = self.stacked(&[rows, tangents, last]);
                (*totals, *keys) = (2 * *totals + columns, 2 * *keys + 1);
            }
            Op::FinishSum { .. } => return self.finish_sum(inst),
            _ => unreachable!("`{}` carries no tangent", inst.op.name()),
        }
        self.w.define(&made, op, &args);
        if let Op::Wait(_) = inst.op {
            let len = self.w.tables[outs[0]].elements();
            let parts =
                [0, 1].map(|start| self.w.apply(Op::Slice(every_other(start, len)), &made[..1]));
            self.receive(outs[0], parts);
        }
        if let Op::Wait(_) | Op::Probe { .. } = inst.op {
            let half = self.w.with_number(Binary::Mul, made[3], 0.5);
            self.w.define(&outs[3..4], Op::Unary(Unary::Cast), &[half]);
        }
    }

    fn finish_sum(&mut self, Inst { op, args, outs, .. }: &Inst) {
        let len = self.w.tables[outs[0]].elements();
        if let Some(parts) = self.in_two_sums(op, args[0], len) {
            return self.receive(outs[0], parts);
        }
        // A search for the least is finished in the block that starts it.
        let totals = self.w.insts.iter().rev().find_map(|inst| match inst.op {
            Op::StartSum { totals, .. } if inst.outs == *args => Some(totals),
            _ => None,
        });
        let ty = Type::new(DType::Float, &[totals.unwrap_or(2 * len)]);
        let totals = self.w.push(op.clone(), args, Some(&ty))[0];
        let parts = [0, len].map(|start| self.rows(totals, start..start + len));
        self.receive(outs[0], parts);
    }

    /// Parts a sum that has only just been started, if its tangents have taken it past the limit.
    fn in_two_sums(&mut self, finish: &Op, request: Value, len: usize) -> Option<[Value; 2]> {
        let is_too_long = |inst: &mut Inst| {
            matches!(inst.op, Op::StartSum { totals, keys: 0, .. } if totals > MOST_TOTALS)
                && inst.outs == [request]
        };
        let Inst { op: mut start, args, .. } = self.w.insts.pop_if(is_too_long)?;
        if let Op::StartSum { totals, .. } = &mut start {
            *totals = len;
        }
        Some([0, 1].map(|layer| {
            let terms = self.rows(args[0], layer..layer + 1);
            let request = self.w.apply(start.clone(), &[terms]);
            self.w.push(finish.clone(), &[request], Some(&Type::new(DType::Float, &[len])))[0]
        }))
    }

    /// Defines a value and its tangent, from their elements.
    fn receive(&mut self, value: Value, [elements, tangents]: [Value; 2]) {
        let Type { dtype, shape, .. } = self.w.tables[value].clone();
        let elements = self.w.cast(elements, dtype);
        self.w.define(&[value], Op::Reshape, &[elements]);
        if self.is_active(value) {
            let tangent = self.w.reshape(tangents, &shape);
            self.tangents.insert(value, tangent);
        }
    }

    /// A value and its tangent, ready to be packed.
    fn pair(&mut self, value: Value, shape: &[usize]) -> [Value; 2] {
        let mut tangent = self.tangent_or_zeros(value);
        // The message has an adjoint, which would otherwise reach all that made the tangent.
        if *self.purpose == Purpose::GaussNewton {
            tangent = self.w.stop_gradient(tangent);
        }
        [value, tangent].map(|x| self.w.reshape(x, shape))
    }

    fn interleaved(&mut self, value: Value) -> Value {
        let len = self.w.tables[value].elements();
        let (parts, zeros) = (self.pair(value, &[len]), self.w.zeros(&[2 * len]));
        (0..2).fold(zeros, |both, start| {
            self.w.apply(
                Op::Update { region: every_other(start, len), add: false },
                &[both, parts[start]],
            )
        })
    }

    /// Joins arrays along their first axis.
    fn stacked(&mut self, parts: &[Value]) -> Value {
        let mut shape = self.w.shape(parts[0]).to_vec();
        shape[0] = parts.iter().map(|&part| self.w.shape(part)[0]).sum();
        let (mut all, mut start) = (self.w.zeros(&shape), 0);
        for &part in parts {
            let end = start + self.w.shape(part)[0];
            all = self.w.apply(
                Op::Update { region: of_rows(&shape, start..end), add: false },
                &[all, part],
            );
            start = end;
        }
        all
    }

    fn rows(&mut self, x: Value, rows: std::ops::Range<usize>) -> Value {
        self.w.apply(Op::Slice(of_rows(&self.w.shape(x), rows)), &[x])
    }

    /// The planner needs a count that was known to stay so.
    fn twice(&mut self, count: Value) -> Value {
        match self.literals.get(&count) {
            Some(known) => self.w.int(2.0 * known),
            None => self.w.binary(Binary::Add, count, count),
        }
    }
}

fn every_other(start: usize, len: usize) -> Region {
    [Span { start, step: 2, len }].into()
}

fn of_rows(shape: &[usize], rows: std::ops::Range<usize>) -> Region {
    [rows].into_iter().chain(shape[1..].iter().map(|&extent| 0..extent)).map(Span::from).collect()
}
