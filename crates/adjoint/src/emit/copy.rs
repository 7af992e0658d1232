//! Copies existing code through the emitter, which simplifies it on the way.

use super::{Emitter, Expression, Runs};
use ebbtide_ir::{Block, Inst, Op, Type, Value, array_ops, message_ops, result_ops};
use rustc_hash::FxHashMap;

/// What the values of the original are called in the copy. One that is not listed keeps its name.
#[derive(Default)]
pub struct Names(FxHashMap<Value, Value>);

impl Names {
    pub fn of(&self, value: Value) -> Value {
        self.0.get(&value).copied().unwrap_or(value)
    }

    pub fn all(&self, values: &[Value]) -> Vec<Value> {
        values.iter().map(|&value| self.of(value)).collect()
    }

    pub fn bind(&mut self, originals: &[Value], copies: &[Value]) {
        self.0.extend(originals.iter().copied().zip(copies.iter().copied()));
    }
}

impl Emitter {
    /// Copies a block's instructions into the open block, and returns its results. `types` are
    /// those of the original's values, if they are not the emitter's own.
    pub fn inline(&mut self, block: &Block, names: &mut Names, types: Types) -> Vec<Value> {
        block.insts.iter().for_each(|inst| self.copy(inst, names, types));
        names.all(&block.results)
    }

    pub fn copy(&mut self, inst: &Inst, names: &mut Names, types: Types) {
        let args = names.all(&inst.args);
        let op = match &inst.op {
            Op::When { then, otherwise } => Op::When {
                then: self.nested(then, Runs::AtMostOnce, &[], names, types),
                otherwise: self.nested(otherwise, Runs::AtMostOnce, &[], names, types),
            },
            Op::Custom { forward, reverse, role } => Op::Custom {
                role: *role,
                forward: self.nested(forward, Runs::AtMostOnce, &[], names, types),
                reverse: self.nested(reverse, Runs::AtMostOnce, &[], names, types),
            },
            &Op::Repeat { most, ref body, slopes } => Op::Repeat {
                most,
                body: self.nested(body, Runs::AnyNumber, &args, names, types),
                slopes,
            },
            &Op::TimeLoop { steps, stride, ref body } => {
                let body = self.nested(body, Runs::steps(steps), &args, names, types);
                Op::TimeLoop { steps, stride, body }
            }
            op @ (array_ops!() | Op::Step | Op::Read { .. } | result_ops!() | message_ops!()) => {
                op.clone()
            }
            Op::Fused(_) => unreachable!("kernels are made later"),
        };
        self.site = inst.site;
        match inst.outs.first().map(|&out| self.original_type(out, types)) {
            Some(ty) if self.pinned.remove(&inst.outs[0]) => {
                let depth = self.scopes.len() - 1;
                names.bind(&inst.outs, &[self.write(Expression { op, args, ty }, depth)]);
            }
            Some(ty) if op.is_pure() || matches!(op, Op::Step | Op::Read { .. }) => {
                names.bind(&inst.outs, &[self.expression(op, args, ty)]);
            }
            stated => names.bind(&inst.outs, &self.push(op, args, stated.as_ref())),
        }
    }

    /// Opens a block with copies of another's parameters.
    pub fn open_like(&mut self, block: &Block, runs: Runs, names: &mut Names, types: Types) {
        self.open(runs);
        for &param in &block.params {
            names.bind(&[param], &[self.param(self.original_type(param, types))]);
        }
    }

    /// `initial` is what a loop's parameters start from.
    fn nested(
        &mut self,
        block: &Block,
        runs: Runs,
        initial: &[Value],
        names: &mut Names,
        types: Types,
    ) -> Box<Block> {
        self.open_like(block, runs, names, types);
        // State that a loop only hands on is what it started as.
        let state = block.params.iter().rev().zip(block.results.iter().skip(1).rev());
        for ((param, next), &initial) in state.zip(initial.iter().rev()) {
            if param == next {
                names.bind(&[*param], &[initial]);
            }
        }
        let results = self.inline(block, names, types);
        self.close(results).into()
    }

    fn original_type(&self, value: Value, types: Types) -> Type {
        types.unwrap_or(&self.tables.types)[value.0 as usize].clone()
    }
}

type Types<'a> = Option<&'a [Type]>;
