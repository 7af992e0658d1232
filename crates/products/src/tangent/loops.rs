//! The tangent of a loop is that of the turns that it takes.

use super::{Forward, Purpose, picked};
use crate::Error;
use ebbtide_adjoint::tests_state;
use ebbtide_ir::elementwise::Writer as _;
use ebbtide_ir::{Block, Inst, Op, Slopes, Unary};

impl Forward<'_> {
    pub fn looped(&mut self, inst: &Inst, old: &Block) -> Result<(), Error> {
        let lead = old.params.len() - inst.outs.len();
        let slots = self.active_slots(&old.params[lead..]);
        let [firsts, state, nexts] =
            [&inst.args[lead..], &old.params[lead..], &old.results[1..]].map(|x| picked(x, &slots));
        let mut args = inst.args.clone();
        args.extend(firsts.into_iter().map(|first| self.tangent_or_zeros(first)));
        let body = self.with_tangents(old, &state, &nexts)?.into();
        let op = match inst.op {
            // The model's loop has been asked. The tests that its tangent adds are no solver's.
            Op::Repeat { most, .. } => Op::Repeat { most, body, slopes: Slopes::Turns },
            Op::TimeLoop { steps, stride, .. } => Op::TimeLoop { steps, stride, body },
            _ => unreachable!("it is a loop"),
        };
        self.define_with_tangents(&inst.outs, &slots, op, &args);

        // No reverse pass will tell of a loop that took no turn.
        if matches!((&inst.op, self.purpose), (Op::Repeat { .. }, Purpose::Jacobian(_)))
            && !slots.is_empty()
            && tests_state(old, |value| self.activity.varies(self.rank, value))
        {
            let is_idle = self.w.unary(Unary::Not, inst.args[0]);
            self.w.push(Op::CountKinks, &[is_idle, inst.args[0]], None);
        }
        Ok(())
    }
}
