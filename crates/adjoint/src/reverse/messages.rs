//! The transposes of messages and sums.
//!
//! Each is written even where the cotangent is zero or unwanted, since another rank expects it.

use super::Reverser;
use crate::emit::Runs;
use ebbtide_ir::{Binary, Context, DType, Inst, NOBODY, Op, Type, Value};

impl Reverser<'_> {
    pub fn message(&mut self, inst: &Inst) {
        let Inst { op, args, outs, .. } = inst;
        match *op {
            Op::Send(_) => {
                let (ticket, ty) = (self.primal.of(outs[0]), self.e.floats(args[0]));
                let cotangent = self.e.push(Op::ReceiveAdjoint, vec![ticket], Some(&ty))[0];
                self.add(args[0], cotangent.into());
            }
            Op::Wait(_) => {
                let args = vec![self.take_or_zeros(outs[0]), self.primal.of(outs[4])];
                self.e.push(Op::SendAdjoint, args, None);
            }
            Op::FinishSum { context } => self.start_adjoint_sum(context, args[0], outs[0]),
            Op::StartSum { context, totals, .. } => {
                self.finish_adjoint_sum(context, totals, args[0], outs[0]);
            }
            _ => unreachable!("`{}` is never active", op.name()),
        }
    }

    /// Every rank got the totals, so their cotangents are summed in turn.
    ///
    /// The new request goes back to the `StartSum` along the path that the old one came by, through
    /// branches and states, as its cotangent. It is counted from `NOBODY`, so that zero is none.
    fn start_adjoint_sum(&mut self, context: Context, forward_request: Value, out: Value) {
        let (group, totals) = self.sums[&context].clone();
        let op = Op::StartSum { context: adjoint(context), group, totals };
        let args = vec![self.take_or_zeros(out)];
        let source = self.definitions.get(&forward_request).map(|inst| &inst.op);
        let request = if matches!(source, Some(Op::StartSum { .. })) {
            self.e.push(op, args, None)[0]
        } else {
            let nobody = self.e.int(NOBODY);
            let is_real = self.e.binary(Binary::NotEqual, self.primal.of(forward_request), nobody);
            self.e.open(Runs::AtMostOnce);
            let started = self.e.push(op, args, None);
            let then = self.e.close(started).into();
            self.e.open(Runs::AtMostOnce);
            let otherwise = self.e.close(vec![nobody]).into();
            self.e.push(Op::When { then, otherwise }, vec![is_real], None)[0]
        };
        let cotangent = self.e.with_number(Binary::Sub, request, NOBODY as f64);
        self.requests.insert(cotangent, request);
        self.add(forward_request, cotangent.into());
    }

    fn finish_adjoint_sum(&mut self, context: Context, totals: usize, x: Value, out: Value) {
        let Some(cotangent) = self.take_plain(out) else { return };
        let request = self.requests.get(&cotangent).copied().unwrap_or_else(|| {
            let request = self.e.with_number(Binary::Add, cotangent, NOBODY as f64);
            self.e.cast(request, DType::Int)
        });
        let shape = self.e.shape(x);
        let run = self.e.tables[x].elements().checked_div(totals).unwrap_or(0);
        let (narrow, wide) = match (totals, run) {
            (1, _) => (vec![], shape.to_vec()),
            (_, 1) => (shape.to_vec(), shape.to_vec()),
            _ => (vec![totals, 1], vec![totals, run]),
        };
        let op = Op::FinishSum { context: adjoint(context) };
        let sums = self.e.push(op, vec![request], Some(&Type::new(DType::Float, &narrow)))[0];
        let spread = self.e.broadcast(sums, &wide);
        let spread = self.e.reshape(spread, &shape);
        self.add(x, spread.into());
    }
}

/// Keeps adjoint sums apart from those of repeated steps.
fn adjoint(context: Context) -> Context {
    Context(!context.0)
}
