//! Counts a kink where a loop that tests its own state takes no turn.
//!
//! A solver that starts at its answer does that. The loop's derivative is then the identity, which
//! is true of the program, but is not that of the equation that it solves.

use super::Reverser;
use crate::tests_state;
use ebbtide_ir::elementwise::Writer;
use ebbtide_ir::{Binary, Block, Op, Value};

impl Reverser<'_> {
    pub fn count_idle(&mut self, body: &Block, turns: Value) {
        if tests_state(body, |value| self.activity.varies(value)) {
            let zero = self.e.int(0);
            let is_idle = self.e.binary(Binary::Equal, turns, zero);
            self.e.push(Op::CountKinks, vec![is_idle, turns], None);
        }
    }
}
