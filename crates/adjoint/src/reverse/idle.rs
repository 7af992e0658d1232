//! Counts a kink where a loop that tests its own state takes no turn.
//!
//! A solver that starts at its answer does that. The loop's derivative is then the identity, which
//! is true of the program, but is not that of the equation that it solves.

use super::Reverser;
use ebbtide_ir::elementwise::Writer;
use ebbtide_ir::{Binary, Block, Inst, Op, Value};
use rustc_hash::FxHashSet;

impl Reverser<'_> {
    pub fn count_idle(&mut self, body: &Block, turns: Value) {
        if tests_state(body, |value| self.activity.value(value)) {
            let zero = self.e.int(0);
            let is_idle = self.e.binary(Binary::Equal, turns, zero);
            self.e.push(Op::CountKinks, vec![is_idle, turns], None);
        }
    }
}

/// Whether a loop's test rests on an active part of its state, or on a message, which may hold one.
pub fn tests_state(body: &Block, is_active: impl Fn(Value) -> bool) -> bool {
    let needed = needs(body, body.results[0]);
    let is_awaited = |inst: &Inst| matches!(inst.op, Op::Wait(_)) && needed.contains(&inst.outs[0]);
    body.insts.iter().any(is_awaited)
        || body.params[1..].iter().any(|param| needed.contains(param) && is_active(*param))
}

/// All that a value of a loop's body rests on, in any turn, but for what `stop_gradient` hides.
fn needs(body: &Block, value: Value) -> FxHashSet<Value> {
    let mut needed = FxHashSet::from_iter([value]);
    loop {
        let count = needed.len();
        for inst in body.insts.iter().rev().filter(|inst| inst.op != Op::StopGradient) {
            if inst.outs.iter().any(|out| needed.contains(out)) {
                needed.extend(inst.uses());
            }
        }
        for (param, &next) in body.params.iter().zip(&body.results).skip(1) {
            if needed.contains(param) {
                needed.insert(next);
            }
        }
        if needed.len() == count {
            return needed;
        }
    }
}
