//! Evaluates a block of pure instructions, dropping each array at its last use.

use super::{EvalError, Prepared};
use crate::{Array, Block, Op, Site, Tables, Value};
use rustc_hash::FxHashMap;
use smallvec::SmallVec;
use std::mem::take;

#[derive(Clone, Copy, Debug, PartialEq, thiserror::Error)]
#[error("{error}")]
pub struct BlockError {
    pub site: Site,
    pub error: EvalError,
}

/// A pure block that uses nothing but its parameters, such as the body of `Fused`.
#[derive(Clone, Debug)]
pub struct PreparedBlock {
    /// The parameters fill the first slots, and each step's output the next.
    steps: Vec<Step>,
    results: Vec<Use>,
}

#[derive(Clone, Debug)]
struct Step {
    prepared: Prepared,
    args: Vec<Use>,
    is_used: bool,
    site: Site,
}

#[derive(Clone, Copy, Debug)]
struct Use {
    slot: usize,
    is_last: bool,
}

impl Use {
    fn of(slot: usize) -> Self {
        Self { slot, is_last: false }
    }

    fn fetch(self, slots: &mut [Array]) -> Array {
        if self.is_last { take(&mut slots[self.slot]) } else { slots[self.slot].clone() }
    }
}

impl PreparedBlock {
    /// # Panics
    /// If an instruction is not pure, or uses a value from outside the block.
    pub fn new(block: &Block, tables: &Tables) -> Self {
        let params = block.params.len();
        let mut steps = Vec::new();
        let results = flatten(block, (0..params).collect(), params, tables, &mut steps);
        let mut results: Vec<_> = results.into_iter().map(Use::of).collect();

        let mut needed = vec![false; params + steps.len()];
        let mark = |uses: &mut [Use], needed: &mut [bool]| {
            for used in uses.iter_mut().rev() {
                used.is_last = !std::mem::replace(&mut needed[used.slot], true);
            }
        };
        mark(&mut results, &mut needed);
        for (index, step) in steps.iter_mut().enumerate().rev() {
            step.is_used = needed[params + index];
            mark(&mut step.args, &mut needed);
        }
        Self { steps, results }
    }

    pub fn eval(&self, args: Vec<Array>) -> Result<Vec<Array>, BlockError> {
        let mut slots = args;
        slots.reserve(self.steps.len());
        for step in &self.steps {
            let base = match step.prepared.takes_first() {
                true => step.args[0].fetch(&mut slots),
                false => Array::default(),
            };
            let args: SmallVec<[_; 4]> = step.args.iter().map(|arg| &slots[arg.slot]).collect();
            let out = step.prepared.eval(base, &{ args });
            let out = out.map_err(|error| BlockError { site: step.site, error })?;
            for arg in step.args.iter().filter(|arg| arg.is_last) {
                slots[arg.slot] = Array::default();
            }
            slots.push(if step.is_used { out } else { Array::default() });
        }
        Ok(self.results.iter().map(|result| result.fetch(&mut slots)).collect())
    }
}

/// Appends a block's steps, given the slots of its parameters, and returns those of its results.
fn flatten(
    block: &Block,
    params: Vec<usize>,
    first_output: usize,
    tables: &Tables,
    steps: &mut Vec<Step>,
) -> Vec<usize> {
    let mut slots: FxHashMap<Value, usize> = block.params.iter().copied().zip(params).collect();
    for inst in &block.insts {
        let args = inst.args.iter().map(|arg| slots[arg]);
        if let Op::Fused(fused) = &inst.op {
            let outs = flatten(&fused.body, args.collect(), first_output, tables, steps);
            slots.extend(inst.outs.iter().copied().zip(outs));
        } else {
            let (prepared, args) = (Prepared::new(inst, tables), args.map(Use::of).collect());
            slots.insert(inst.outs[0], first_output + steps.len());
            steps.push(Step { prepared, args, is_used: true, site: inst.site });
        }
    }
    block.results.iter().map(|result| slots[result]).collect()
}
