//! The small questions and rewrites that every pass needs.

use crate::elementwise::Gives;
use crate::*;
use rustc_hash::FxHashSet;
use std::sync::Arc;

impl Op {
    /// The blocks nested directly in this operation.
    #[inline]
    pub fn blocks(&self) -> impl Iterator<Item = &Block> {
        let blocks: [Option<&Block>; 2] = match self {
            Self::When { then: a, otherwise: b } | Self::Custom { forward: a, reverse: b, .. } => {
                [Some(a), Some(b)]
            }
            Self::Repeat { body, .. } | Self::TimeLoop { body, .. } => [Some(body), None],
            Self::Fused(fused) => [Some(&fused.body), None],
            array_ops!() | Self::Step | Self::Read { .. } | result_ops!() | message_ops!() => {
                [None, None]
            }
        };
        blocks.into_iter().flatten()
    }

    #[inline]
    pub fn blocks_mut(&mut self) -> impl Iterator<Item = &mut Block> {
        let blocks: [Option<&mut Block>; 2] = match self {
            Self::When { then: a, otherwise: b } | Self::Custom { forward: a, reverse: b, .. } => {
                [Some(a), Some(b)]
            }
            Self::Repeat { body, .. } | Self::TimeLoop { body, .. } => [Some(body), None],
            Self::Fused(fused) => [Some(&mut Arc::make_mut(fused).body), None],
            array_ops!() | Self::Step | Self::Read { .. } | result_ops!() | message_ops!() => {
                [None, None]
            }
        };
        blocks.into_iter().flatten()
    }

    /// Whether the outputs depend on the arguments alone, so that the interpreter can evaluate it.
    /// `Step`, `Read` and control flow are not pure: they need a running rank.
    #[inline]
    pub fn is_pure(&self) -> bool {
        match self {
            array_ops!() | Self::Fused(_) => true,
            impure_ops!() => false,
        }
    }

    /// Whether this operation itself, leaving nested blocks aside, takes part in communication.
    pub fn communicates(&self) -> bool {
        matches!(self, message_ops!())
    }

    /// Whether it must run even if nothing uses its outputs. Nested blocks count.
    pub fn has_effects(&self) -> bool {
        match self {
            result_ops!() | message_ops!() | Self::TimeLoop { .. } => true,
            Self::When { .. } | Self::Repeat { .. } | Self::Custom { .. } | Self::Fused(_) => {
                self.blocks().any(|block| block.insts.iter().any(|inst| inst.op.has_effects()))
            }
            array_ops!() | Self::Step | Self::Read { .. } => false,
        }
    }
}

impl Inst {
    /// Whether it computes integers or narrows a type. The interpreter checks that such results
    /// fit their type and makes their zeros positive, so nothing else may perform it unchecked.
    pub fn is_range_checked(&self, tables: &Tables) -> bool {
        let out = || tables[self.outs[0]].dtype;
        let by_type = |gives| match gives {
            Gives::Stated => out().join(tables[self.args[0]].dtype) != out(),
            Gives::CheckedNumber => out() == DType::Int,
            Gives::Float | Gives::Widest | Gives::Number | Gives::Comparison | Gives::Logic => {
                false
            }
        };
        match self.op {
            Op::Unary(f) => by_type(f.definition().gives),
            Op::Binary(f) => by_type(f.definition().gives),
            Op::Update { add, .. } | Op::Scatter { add, .. } => add && out() == DType::Int,
            Op::Reduce { kind: Reduction::Sum | Reduction::Product, .. } | Op::Cumsum { .. } => {
                out() == DType::Int
            }
            Op::Reduce { kind: Reduction::Min | Reduction::Max, .. } => false,
            Op::Const(_) | Op::Select | Op::Broadcast | Op::Reshape | Op::Transpose { .. } => false,
            Op::Window { .. } | Op::Slice(_) | Op::Gather { .. } | Op::Tridiagonal { .. } => false,
            Op::MulAdd { .. } => false,
            Op::StopGradient | Op::Fused(_) | stack_ops!() | frame_ops!() | impure_ops!() => false,
        }
    }

    /// The arguments, then the outer values that its nested blocks use.
    pub fn uses(&self) -> impl Iterator<Item = Value> {
        self.args.iter().copied().chain(self.op.blocks().flat_map(Block::captures))
    }

    /// Whether blocks have its result only once all of them have come through its field.
    pub fn sums_up(&self, tables: &Tables) -> bool {
        match self.op {
            Op::Reduce { .. } => tables[self.args[0]].is_field && !tables[self.outs[0]].is_field,
            ref op => matches!(op, Op::Total | Op::Sample { .. }),
        }
    }

    /// Renames every value that it uses or defines, in nested blocks too.
    pub fn map_values(&mut self, rename: &mut impl FnMut(Value) -> Value) {
        self.args.iter_mut().for_each(|value| *value = rename(*value));
        self.op.blocks_mut().for_each(|block| block.map_values(rename));
        self.outs.iter_mut().for_each(|value| *value = rename(*value));
    }
}

impl Block {
    /// Visits every instruction in order, each before those nested in it.
    pub fn visit<'a>(&'a self, visitor: &mut impl FnMut(&'a Inst)) {
        for inst in &self.insts {
            visitor(inst);
            inst.op.blocks().for_each(|block| block.visit(visitor));
        }
    }

    /// The values of outer blocks that this one uses, each once, in order of first use.
    pub fn captures(&self) -> Vec<Value> {
        fn collect(block: &Block, seen: &mut FxHashSet<Value>, found: &mut Vec<Value>) {
            seen.extend(&block.params);
            for inst in &block.insts {
                found.extend(inst.args.iter().filter(|&&value| seen.insert(value)));
                inst.op.blocks().for_each(|nested| collect(nested, seen, found));
                seen.extend(&inst.outs);
            }
            found.extend(block.results.iter().filter(|&&value| seen.insert(value)));
        }
        let mut found = Vec::new();
        collect(self, &mut FxHashSet::default(), &mut found);
        found
    }

    /// Renames every value that it uses or defines, in nested blocks too.
    pub fn map_values(&mut self, rename: &mut impl FnMut(Value) -> Value) {
        self.params.iter_mut().for_each(|value| *value = rename(*value));
        self.insts.iter_mut().for_each(|inst| inst.map_values(rename));
        self.results.iter_mut().for_each(|value| *value = rename(*value));
    }
}
