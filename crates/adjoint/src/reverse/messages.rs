//! The transposes of messages and sums.
//!
//! Each is written even where the cotangent is zero or unwanted, since another rank expects it.

use super::Reverser;
use super::faint::Lane;
use ebbtide_ir::elementwise::Writer;
use ebbtide_ir::{Binary, Block, Context, DType, Inst, Op, Span, Type, Value};

fn adjoint(context: Context, lane: Lane) -> Context {
    if lane == Lane::Square { context.adjoint().apart(1) } else { context.adjoint() }
}

impl Reverser<'_> {
    pub fn message(&mut self, inst: &Inst) {
        let Inst { op, args, outs, .. } = inst;
        match *op {
            Op::Send(_) => {
                let (ticket, ty) = (self.primal.of(outs[0]), self.e.floats(args[0]));
                let cotangent = self.e.push(Op::ReceiveAdjoint, vec![ticket], Some(&ty))[0];
                let cotangent = self.without_square(inst, cotangent);
                for (lane, cotangent) in self.lanes(inst, Lane::Plain, cotangent, args[0]) {
                    self.add_to((args[0], lane), cotangent.into());
                }
            }
            Op::Wait(_) => {
                let cotangent = self.take_packed(outs[0]);
                let args = vec![self.with_square(inst, cotangent), self.primal.of(outs[4])];
                self.e.push(Op::SendAdjoint, args, None);
            }
            Op::FinishSum { context } => {
                for lane in self.lanes_of_sum(op, context) {
                    self.send_totals(context, lane, args[0], outs[0]);
                }
            }
            Op::StartSum { context, totals, keys, .. } => {
                for lane in self.lanes_of_sum(op, context) {
                    match keys {
                        0 => self.receive_totals(context, lane, totals, inst),
                        _ => self.receive_least(context, lane, inst),
                    }
                }
            }
            _ => unreachable!("`{}` is never active", op.name()),
        }
    }

    /// Those that have an adjoint sum of their own. The plain one holds the faint one too.
    fn lanes_of_sum(&self, op: &Op, context: Context) -> Vec<Lane> {
        let has_square =
            self.activity.carries_roots(op, self.phase) && !self.loose.contains(&context);
        has_square.then_some(Lane::Square).into_iter().chain([Lane::Plain]).collect()
    }

    /// The cotangents in what has come back to a send or a sum, from the ranks that got `value`.
    fn lanes(
        &mut self,
        inst: &Inst,
        lane: Lane,
        received: Value,
        value: Value,
    ) -> Vec<(Lane, Value)> {
        if lane == Lane::Square {
            return vec![(lane, received)];
        } else if !self.activity.carries(&inst.op, self.phase) || !self.activity.value(inst.args[0])
        {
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
    fn send_totals(&mut self, context: Context, lane: Lane, request: Value, result: Value) {
        let cotangent = if lane == Lane::Square {
            let square = self.take_square(result);
            self.unknown(square.into()).value
        } else {
            self.give_up_square(result);
            self.take_packed(result)
        };
        if self.loose.contains(&context) {
            self.e.push(Op::SendAdjoint, vec![cotangent, self.primal.of(request)], None);
        } else if let Op::StartSum { ref group, totals, .. } = self.definitions[&request].op {
            let (context, group) = (adjoint(context, lane), group.clone());
            let op = Op::StartSum { context, group, totals, keys: 0 };
            self.results.bind(&[request], &[result]);
            self.adjoint_sums.insert((request, lane), self.e.push(op, vec![cotangent], None)[0]);
        }
    }

    /// A member takes the cotangents of the columns that it won, which it knows by its last key.
    fn receive_least(&mut self, context: Context, lane: Lane, inst: &Inst) {
        let (x, request) = (inst.args[0], inst.outs[0]);
        let (op, ty) = (Op::FinishSum { context: adjoint(context, lane) }, self.e.floats(x));
        let sums = self.e.push(op, vec![self.adjoint_sums[&(request, lane)]], Some(&ty))[0];
        let mut last = Vec::from_iter(ty.shape.iter().map(|&extent| Span::from(0..extent)));
        last[0] = (ty.shape[0] - 1..ty.shape[0]).into();
        let keys = [x, self.results.of(request)].map(|value| {
            let rows = self.e.reshape(self.primal.of(value), &ty.shape);
            self.e.apply(Op::Slice(last.clone().into()), &[rows])
        });
        let (won, zero) = (self.e.apply(Op::Binary(Binary::Equal), &keys), self.e.float(0.0));
        for (lane, sums) in self.lanes(inst, lane, sums, self.results.of(request)) {
            let cotangent = self.e.apply(Op::Select, &[won, sums, zero]);
            self.add_to((x, lane), cotangent.into());
        }
    }

    fn receive_totals(&mut self, context: Context, lane: Lane, totals: usize, inst: &Inst) {
        let (x, request) = (inst.args[0], inst.outs[0]);
        let result = self.results.of(request);
        let (op, request) = match self.loose.contains(&context) {
            true => (Op::ReceiveAdjoint, self.primal.of(request)),
            false => (
                Op::FinishSum { context: adjoint(context, lane) },
                self.adjoint_sums[&(request, lane)],
            ),
        };
        let shape = self.e.shape(x);
        let run = self.e.tables[x].elements().checked_div(totals).unwrap_or(0);
        let (narrow, wide) = match (totals, run) {
            (1, _) => (vec![], shape.to_vec()),
            (_, 1) => (shape.to_vec(), shape.to_vec()),
            _ => (vec![totals, 1], vec![totals, run]),
        };
        let sums = self.e.push(op, vec![request], Some(&Type::new(DType::Float, &narrow)))[0];
        for (lane, sums) in self.lanes(inst, lane, sums, result) {
            let spread = self.e.broadcast(sums, &wide);
            let spread = self.e.reshape(spread, &shape);
            self.add_to((x, lane), spread.into());
        }
    }
}
