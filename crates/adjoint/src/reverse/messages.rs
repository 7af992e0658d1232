//! The transposes of messages and sums.
//!
//! Each is written even where the cotangent is zero or unwanted, since another rank expects it.

use super::Reverser;
use ebbtide_ir::{Block, Context, DType, Inst, Op, Type, Value};
use rustc_hash::FxHashMap;
use std::collections::VecDeque;
use std::iter::from_fn;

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
            Op::FinishSum { .. } => {
                let Some(g) = self.take(outs[0]) else { return };
                let flat = self.e.reshape(g.value, &self.cotangent_type(args[0]).shape);
                self.add(args[0], g.on(flat));
            }
            Op::StartSum { context, totals, .. } => {
                self.finish_sum(context, totals, args[0], outs[0])
            }
            _ => unreachable!("`{}` is never active", op.name()),
        }
    }

    /// Every rank got a sum's totals, so their cotangents are summed in turn. Ranks may have waited
    /// for them in different steps, but all started in the same one. So the cotangents travel back
    /// with the request, and the adjoint sum runs in the block that started the forward one.
    pub fn start_sum(&mut self, forward: &Inst) {
        let Op::StartSum { context, ref group, totals } = forward.op else { return };
        let op = Op::StartSum { context: adjoint(context), group: group.clone(), totals };
        self.e.site = forward.site;
        let args = vec![self.take_or_zeros(forward.outs[0])];
        self.adjoint_sums.bind(&forward.outs, &self.e.push(op, args, None));
    }

    /// A block's active sums, each with the position whose transpose its adjoint starts after.
    ///
    /// That is its request's first use, since another rank may need the sum before it answers a
    /// message. But the sums of a context match by their order, so each also waits for later ones.
    pub fn sum_starts<'b>(&self, block: &'b Block) -> Vec<(usize, &'b Inst)> {
        let mut open = FxHashMap::<Context, VecDeque<&Inst>>::default();
        let (mut contexts, mut starts) = (FxHashMap::default(), Vec::new());
        let is_active = |(_, inst): &(_, &Inst)| self.activity.inst(inst, self.phase);
        for (position, inst) in block.insts.iter().enumerate().filter(is_active) {
            // Closes the sums of a context, up to one request or to the last.
            let mut close = |context, request: Option<Value>| {
                let Some(sums) = open.get_mut(&context) else { return };
                let is_due = |sum: &mut &Inst| request.is_none_or(|last| sum.outs[0] <= last);
                starts.extend(from_fn(|| Some((position, sums.pop_front_if(is_due)?))));
            };
            for value in inst.uses() {
                contexts.get(&value).into_iter().for_each(|&context| close(context, Some(value)));
            }
            for nested in inst.op.blocks() {
                nested.visit(&mut |inner| {
                    if let Op::StartSum { context, .. } = inner.op {
                        close(context, None);
                    }
                });
            }
            if let Op::StartSum { context, .. } = inst.op {
                contexts.insert(inst.outs[0], context);
                open.entry(context).or_default().push_back(inst);
            }
        }
        starts.extend(open.into_values().flatten().map(|sum| (block.insts.len(), sum)));
        starts.sort_by_key(|&(position, sum)| (position, sum.outs[0]));
        starts
    }

    fn finish_sum(&mut self, context: Context, totals: usize, x: Value, request: Value) {
        let request = self.adjoint_sums.of(request);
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
