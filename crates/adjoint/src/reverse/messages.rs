//! The transposes of messages and sums.
//!
//! Each is written even where the cotangent is zero or unwanted, since another rank expects it.

use super::Reverser;
use super::faint::Lane;
use ebbtide_ir::elementwise::Writer;
use ebbtide_ir::{Binary, Block, Context, DType, Inst, Op, Span, Type, Value};

impl Reverser<'_> {
    pub fn message(&mut self, inst: &Inst) {
        let Inst { op, args, outs, .. } = inst;
        match *op {
            Op::Send(_) => {
                let (ticket, ty) = (self.primal.of(outs[0]), self.e.floats(args[0]));
                let cotangent = self.e.push(Op::ReceiveAdjoint, vec![ticket], Some(&ty))[0];
                for (lane, cotangent) in self.lanes(inst, cotangent, args[0]) {
                    self.add_to((args[0], lane), cotangent.into());
                }
            }
            Op::Wait(_) => {
                let args = vec![self.take_packed(outs[0]), self.primal.of(outs[4])];
                self.e.push(Op::SendAdjoint, args, None);
            }
            Op::FinishSum { context } => self.send_totals(context, args[0], outs[0]),
            Op::StartSum { context, totals, keys: 0, .. } => {
                self.receive_totals(context, totals, inst)
            }
            Op::StartSum { context, .. } => self.receive_least(context, inst),
            _ => unreachable!("`{}` is never active", op.name()),
        }
    }

    /// The cotangents in what has come back to a send or a sum, from the ranks that got `value`.
    fn lanes(&mut self, inst: &Inst, received: Value, value: Value) -> Vec<(Lane, Value)> {
        if !self.activity.carries(&inst.op, self.phase) || !self.activity.value(inst.args[0]) {
            return vec![(Lane::Plain, received)];
        }
        let numbers = self.e.reshape(self.primal.of(value), &self.e.shape(received));
        self.unpack(received, numbers).into()
    }

    /// Opens the adjoints of a step's loose sums.
    pub fn reverse_loose_sums(&mut self, body: &Block) {
        let mut opened = Vec::new();
        body.visit(&mut |inst| {
            if let Op::StartSum { context, ref group, totals, .. } = inst.op
                && self.loose.contains(&context)
                && self.activity.inst(inst, self.phase)
            {
                let op = Op::ReverseSums { context, group: group.clone(), totals };
                if !opened.contains(&op) {
                    opened.push(op.clone());
                    self.e.site = inst.site;
                    self.e.push(op, Vec::new(), None);
                }
            }
        });
    }

    /// Every member got a sum's totals, so their cotangents are summed in turn.
    fn send_totals(&mut self, context: Context, request: Value, result: Value) {
        let cotangent = self.take_packed(result);
        if self.loose.contains(&context) {
            self.e.push(Op::SendAdjoint, vec![cotangent, self.primal.of(request)], None);
        } else if let Op::StartSum { ref group, totals, .. } = self.definitions[&request].op {
            let (context, group) = (context.adjoint(), group.clone());
            let op = Op::StartSum { context, group, totals, keys: 0 };
            self.results.bind(&[request], &[result]);
            self.adjoint_sums.insert(request, self.e.push(op, vec![cotangent], None)[0]);
        }
    }

    /// A member takes the cotangents of the columns that it won, which it knows by its last key.
    fn receive_least(&mut self, context: Context, inst: &Inst) {
        let (x, request) = (inst.args[0], inst.outs[0]);
        let (op, ty) = (Op::FinishSum { context: context.adjoint() }, self.e.floats(x));
        let sums = self.e.push(op, vec![self.adjoint_sums[&request]], Some(&ty))[0];
        let mut last = Vec::from_iter(ty.shape.iter().map(|&extent| Span::from(0..extent)));
        last[0] = (ty.shape[0] - 1..ty.shape[0]).into();
        let keys = [x, self.results.of(request)].map(|value| {
            let rows = self.e.reshape(self.primal.of(value), &ty.shape);
            self.e.apply(Op::Slice(last.clone().into()), &[rows])
        });
        let (won, zero) = (self.e.apply(Op::Binary(Binary::Equal), &keys), self.e.float(0.0));
        for (lane, sums) in self.lanes(inst, sums, self.results.of(request)) {
            let cotangent = self.e.apply(Op::Select, &[won, sums, zero]);
            self.add_to((x, lane), cotangent.into());
        }
    }

    fn receive_totals(&mut self, context: Context, totals: usize, inst: &Inst) {
        let (x, request) = (inst.args[0], inst.outs[0]);
        let result = self.results.of(request);
        let (op, request) = match self.loose.contains(&context) {
            true => (Op::ReceiveAdjoint, self.primal.of(request)),
            false => (Op::FinishSum { context: context.adjoint() }, self.adjoint_sums[&request]),
        };
        let shape = self.e.shape(x);
        let run = self.e.tables[x].elements().checked_div(totals).unwrap_or(0);
        let (narrow, wide) = match (totals, run) {
            (1, _) => (vec![], shape.to_vec()),
            (_, 1) => (shape.to_vec(), shape.to_vec()),
            _ => (vec![totals, 1], vec![totals, run]),
        };
        let sums = self.e.push(op, vec![request], Some(&Type::new(DType::Float, &narrow)))[0];
        for (lane, sums) in self.lanes(inst, sums, result) {
            let spread = self.e.broadcast(sums, &wide);
            let spread = self.e.reshape(spread, &shape);
            self.add_to((x, lane), spread.into());
        }
    }
}
