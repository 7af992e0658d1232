//! Finds the cells of each array that can have an effect, by walking back through a program.

use super::reach::{Geometry, Operand, Reach};
use ebbtide_ir::{Block, Inst, Op, Value};

pub(super) struct Needs<'a> {
    geometry: Geometry<'a>,
    cells: Vec<Option<Reach>>,
}

impl<'a> Needs<'a> {
    pub fn new(geometry: Geometry<'a>) -> Self {
        Self { geometry, cells: vec![None; geometry.tables.types.len()] }
    }

    pub fn of(&self, value: Value) -> Option<Reach> {
        self.cells[value.0 as usize]
    }

    /// Says whether that is more than was needed before.
    pub fn require(&mut self, value: Value, need: Reach) -> bool {
        need.add_to(&mut self.cells[value.0 as usize])
    }

    fn require_all(&mut self, value: Value) {
        self.require(value, self.geometry.extent(value));
    }

    /// Hands the needs of outputs on to arguments, in all instructions but those that are skipped.
    pub fn walk(&mut self, block: &Block, is_skipped: &impl Fn(&Inst) -> bool) {
        for inst in block.insts.iter().rev().filter(|inst| !is_skipped(inst)) {
            let need = inst.outs.iter().find_map(|&out| self.of(out));
            if let Op::TimeLoop { body, .. } = &inst.op {
                self.time_loop(inst, body, is_skipped);
            } else if let Some(need) = need
                && let Some(operands) = self.geometry.operands(inst, need)
            {
                for (&arg, operand) in inst.args.iter().zip(operands) {
                    match operand {
                        Operand::Field(shift) => _ = self.require(arg, need.shifted(shift)),
                        Operand::Line | Operand::Whole => self.require_all(arg),
                    }
                }
            } else if need.is_some() || inst.op.has_effects() {
                for block in inst.op.blocks() {
                    block.results.iter().for_each(|&result| self.require_all(result));
                    self.walk(block, is_skipped);
                }
                inst.args.iter().for_each(|&arg| self.require_all(arg));
            }
        }
    }

    fn time_loop(&mut self, inst: &Inst, body: &Block, is_skipped: &impl Fn(&Inst) -> bool) {
        self.require_all(body.results[0]);
        for turn in 0.. {
            let mut has_grown = turn == 0;
            for (slot, (&out, &param)) in inst.outs.iter().zip(&body.params).enumerate() {
                for need in [self.of(out), self.of(param)].into_iter().flatten() {
                    self.require(inst.args[slot], need);
                    has_grown |= self.require(body.results[slot + 1], need);
                }
            }
            if !has_grown {
                return;
            }
            self.walk(body, is_skipped);
        }
    }
}
