//! The checks that traced programs and sweeps share: scopes, types and nesting.

use super::VerifyError;
use crate::problem::require;
use crate::typing::{check_outputs, check_size};
use crate::*;
use smallvec::SmallVec;

/// The further rules of one form of program.
pub trait Rules<'a> {
    /// Whether a value may be defined again once its block has ended.
    const REDEFINES: bool;
    const MAX_DEPTH: usize;

    /// Checks a well-typed instruction, after those nested in it. `within` lists the operations
    /// around it, outermost first, each with the position of the block that leads to it.
    fn check(&mut self, inst: &'a Inst, within: &[(&Op, usize)]) -> Result<(), Problem>;
}

#[derive(Clone, Copy, PartialEq)]
enum State {
    Undefined,
    /// In scope for instructions that are inside this many kernels. A kernel sees nothing outside.
    Live(u8),
    Ended,
}

pub struct Scopes<'a, R> {
    tables: &'a Tables,
    states: Vec<State>,
    /// The values in scope, each with the state to give it when its block ends.
    live: Vec<(Value, State)>,
    within: Vec<(&'a Op, usize)>,
    kernels: u8,
    pub rules: R,
}

impl<'a, R: Rules<'a>> Scopes<'a, R> {
    pub fn new(tables: &'a Tables, rules: R) -> Result<Self, Problem> {
        tables.types.iter().try_for_each(|ty| check_size(&ty.shape))?;
        let states = vec![State::Undefined; tables.types.len()];
        Ok(Self { tables, states, live: Vec::new(), within: Vec::new(), kernels: 0, rules })
    }

    pub fn block(&mut self, block: &'a Block) -> Result<(), VerifyError> {
        let depth = self.within.len();
        require!(depth <= R::MAX_DEPTH, Limit, "blocks nest more than {} deep", R::MAX_DEPTH);
        let outer = self.live.len();
        self.define(&block.params)?;
        for inst in &block.insts {
            let site = self.tables.sites.get(inst.site.line as usize);
            require!(site.is_some(), Malformed, "`{}` has no source position", inst.op.name());
            self.inst(inst).map_err(|e| VerifyError { site: e.site.or(site.cloned()), ..e })?;
        }
        self.require_live(&block.results)?;
        self.live.drain(outer..).for_each(|(value, after)| self.states[value.0 as usize] = after);
        Ok(())
    }

    pub fn define(&mut self, values: &[Value]) -> Result<(), Problem> {
        for &value in values {
            let after = match self.states.get(value.0 as usize) {
                None => return Err(Problem::Malformed(format!("{value} has no type"))),
                Some(State::Undefined) => State::Ended,
                Some(State::Ended) if R::REDEFINES => State::Ended,
                Some(&State::Live(kernels)) if kernels < self.kernels => State::Live(kernels),
                _ => return Err(Problem::Malformed(format!("{value} is defined twice"))),
            };
            self.states[value.0 as usize] = State::Live(self.kernels);
            self.live.push((value, after));
        }
        Ok(())
    }

    pub fn require_live(&self, values: &[Value]) -> Result<(), Problem> {
        values.iter().try_for_each(|value| match self.states.get(value.0 as usize) {
            Some(&state) if state == State::Live(self.kernels) => Ok(()),
            Some(State::Ended) if !R::REDEFINES => Err(Problem::Escaped),
            _ => Err(Problem::Malformed(format!("{value} is not defined here"))),
        })
    }

    fn inst(&mut self, inst: &'a Inst) -> Result<(), VerifyError> {
        self.require_live(&inst.args)?;
        let kernel = u8::from(matches!(inst.op, Op::Fused(_)));
        for (position, block) in inst.op.blocks().enumerate() {
            self.within.push((&inst.op, position));
            self.kernels += kernel;
            self.block(block)?;
            self.kernels -= kernel;
            self.within.pop();
        }
        self.define(&inst.outs)?;
        let outs: SmallVec<[_; 5]> = inst.outs.iter().map(|&out| &self.tables[out]).collect();
        check_outputs(&inst.op, &inst.args, &outs, self.tables)?;
        let allowed = self.kernels == 0 || inst.op.is_pure();
        require!(allowed, Malformed, "a kernel cannot hold `{}`", inst.op.name());
        Ok(self.rules.check(inst, &self.within)?)
    }
}
