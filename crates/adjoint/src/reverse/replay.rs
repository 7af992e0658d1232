//! Writes a block's forward values out again, with no communication and no effects.

use super::Reverser;
use crate::emit::Runs;
use ebbtide_ir::elementwise::Writer;
use ebbtide_ir::{Binary, Block, Inst, Op, Value};

impl Reverser<'_> {
    /// Afterwards `primal` names every value of the block.
    pub fn replay(&mut self, block: &Block) {
        self.lazily(|this| block.insts.iter().for_each(|inst| this.replay_inst(inst)));
    }

    /// Marks what `work` writes as needed only once something uses it.
    pub fn lazily(&mut self, work: impl FnOnce(&mut Self)) {
        let start = self.e.tables.types.len() as u32;
        work(self);
        self.replayed.extend((start..self.e.tables.types.len() as u32).map(Value));
    }

    fn replay_inst(&mut self, inst: &Inst) {
        let args = self.primal.all(&inst.args);
        let outs = match &inst.op {
            _ if self.is_kept(inst) => self.kept.all(&inst.outs),
            Op::When { then, otherwise } => {
                let [then, otherwise] = [then, otherwise].map(|branch| {
                    self.e.open(Runs::AtMostOnce);
                    self.replay(branch);
                    self.e.close(self.primal.all(&branch.results)).into()
                });
                self.e.site = inst.site;
                self.e.push(Op::When { then, otherwise }, args, None)
            }
            Op::Repeat { most, body, .. } => self.replay_loop(inst, *most, body, args),
            Op::Custom { forward, .. } => {
                self.primal.bind(&forward.params, &args);
                self.replay(forward);
                self.primal.all(&forward.results)
            }
            Op::StopGradient => args,
            _ if inst.outs.is_empty() => return,
            _ => {
                self.e.copy(inst, &mut self.primal, None);
                self.primal.all(&inst.outs)
            }
        };
        for (&out, replayed) in inst.outs.iter().zip(outs) {
            let value = match self.e.literal(replayed) {
                Some(_) => replayed,
                None => self.recoveries.exact(out, self.e).unwrap_or(replayed),
            };
            self.primal.bind(&[out], &[value]);
        }
    }

    /// A loop that will be reversed saves the history of its state. It goes by its kept count of
    /// turns, so that whatever decided when to stop is not needed.
    fn replay_loop(
        &mut self,
        inst: &Inst,
        most: u64,
        body: &Block,
        mut args: Vec<Value>,
    ) -> Vec<Value> {
        let is_reversed = self.activity.inst(inst, self.phase);
        let turns = self.kept.of(body.params[0]);
        if is_reversed {
            let zero = self.e.int(0);
            args[0] = self.e.binary(Binary::Less, zero, turns);
        }
        self.e.open_like(body, Runs::AnyNumber, &mut self.primal, None);
        let index = self.primal.of(body.params[0]);
        self.at_turn(body, index, |this| this.replay(body));
        let mut results = self.primal.all(&body.results);
        if is_reversed {
            let one = self.e.int(1);
            let done = self.e.binary(Binary::Add, index, one);
            results[0] = self.e.binary(Binary::Less, done, turns);
        }
        let saved = if is_reversed { &body.params[1..] } else { &[] };
        self.e.site = inst.site;
        let op = self.close_stacking(most, index, &self.primal.all(saved), results, &mut args);
        let outs = self.e.push(op, args, None);
        self.histories.bind(saved, &outs[inst.outs.len()..]);
        outs
    }

    /// An operation's own output, right at least wherever it has a cotangent.
    pub fn output(&mut self, y: Value) -> Value {
        self.recoveries.where_it_matters(y, self.e).unwrap_or(self.primal.of(y))
    }
}
