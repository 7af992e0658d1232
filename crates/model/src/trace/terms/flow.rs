//! Works out a fact for each of a rank's values, forwards through its branches and loops.

use super::{Mark, Marks};
use ebbtide_ir::*;

pub(super) trait Rules {
    type Fact: Clone + Default + PartialEq;

    /// How often to go through a loop that takes at most so many turns.
    fn turns(turns: usize, _most: u64) -> usize {
        turns
    }

    /// Of an output of an instruction that has no blocks.
    fn made(&self, inst: &Inst, out: Value, facts: &Facts<Self::Fact>) -> Self::Fact;

    /// Of `out`, which a branch or a loop makes `a` or `b`, as `choice` decides.
    fn either(&self, inst: &Inst, out: Value, facts: [&Self::Fact; 3]) -> Self::Fact;

    /// Of a value that has a mark, given what its instruction alone shows.
    fn marked(
        &self,
        out: Value,
        mark: &Mark,
        fact: Self::Fact,
        facts: &Facts<Self::Fact>,
    ) -> Self::Fact;
}

#[derive(Clone)]
pub(super) struct Facts<F>(Vec<F>);

impl<F> Facts<F> {
    /// There is none of a value that was written later.
    pub fn get(&self, value: Value) -> Option<&F> {
        self.0.get(value.0 as usize)
    }
}

impl<F> std::ops::Index<Value> for Facts<F> {
    type Output = F;

    fn index(&self, value: Value) -> &F {
        &self.0[value.0 as usize]
    }
}

impl<F> std::ops::IndexMut<Value> for Facts<F> {
    fn index_mut(&mut self, value: Value) -> &mut F {
        &mut self.0[value.0 as usize]
    }
}

/// A loop is gone through until nothing changes, but at most `turns` times.
pub(super) fn solve<R: Rules>(
    rules: &R,
    rank: &RankProgram,
    marks: &Marks,
    turns: usize,
) -> Facts<R::Fact> {
    let facts = Facts(vec![R::Fact::default(); rank.tables.types.len()]);
    let times = vec![0; rank.tables.types.len()];
    let mut flow = Flow { rules, marks, turns, facts, times, now: 0 };
    flow.block(&rank.main);
    flow.facts
}

struct Flow<'a, R: Rules> {
    rules: &'a R,
    marks: &'a Marks,
    turns: usize,
    facts: Facts<R::Fact>,
    /// By value, when its fact last changed, or zero if it has none yet.
    times: Vec<u64>,
    now: u64,
}

impl<R: Rules> Flow<'_, R> {
    fn set(&mut self, value: Value, mut fact: R::Fact) {
        if let Some(mark) = self.marks.get(&value) {
            fact = self.rules.marked(value, mark, fact, &self.facts);
        }
        let index = value.0 as usize;
        if self.times[index] == 0 || self.facts.0[index] != fact {
            self.now += 1;
            (self.facts.0[index], self.times[index]) = (fact, self.now);
        }
    }

    fn pass(&mut self, to: &[Value], from: &[Value]) {
        to.iter().zip(from).for_each(|(&to, &from)| self.set(to, self.facts[from].clone()));
    }

    fn either(&self, inst: &Inst, out: Value, values: [Value; 3]) -> R::Fact {
        self.rules.either(inst, out, values.map(|value| &self.facts[value]))
    }

    fn block(&mut self, block: &Block) {
        for inst in &block.insts {
            match &inst.op {
                Op::When { then, otherwise } => {
                    self.block(then);
                    self.block(otherwise);
                    for (i, &out) in inst.outs.iter().enumerate() {
                        let values = [then.results[i], otherwise.results[i], inst.args[0]];
                        self.set(out, self.either(inst, out, values));
                    }
                }
                Op::TimeLoop { body, steps: most, .. } | Op::Repeat { body, most, .. } => {
                    self.looped(inst, body, R::turns(self.turns, *most))
                }
                Op::Custom { forward, .. } => {
                    self.pass(&forward.params, &inst.args);
                    self.block(forward);
                    self.pass(&inst.outs, &forward.results);
                }
                _ => {
                    let changed = inst.args.iter().map(|arg| self.times[arg.0 as usize]).max();
                    for &out in &inst.outs {
                        let is_stale = changed.unwrap_or(0) >= self.times[out.0 as usize];
                        if is_stale
                            || matches!(self.marks.get(&out), Some(Mark::Field(_)))
                                && changed.is_some()
                        {
                            self.set(out, self.rules.made(inst, out, &self.facts));
                        }
                    }
                }
            }
        }
    }

    fn looped(&mut self, inst: &Inst, body: &Block, turns: usize) {
        let (index, state) = body.params.split_at(body.params.len() - inst.outs.len());
        let (go_on, next) = (body.results[0], &body.results[1..]);
        let turn = Inst { op: Op::Step, args: Vec::new(), outs: Vec::new(), site: inst.site };
        index.iter().for_each(|&index| self.set(index, self.rules.made(&turn, index, &self.facts)));
        self.pass(state, &inst.args[index.len()..]);
        for _ in 0..turns {
            self.block(body);
            let join = |(&old, &new)| self.either(inst, old, [old, new, go_on]);
            let joined = Vec::from_iter(state.iter().zip(next).map(join));
            if state.iter().zip(&joined).all(|(&old, new)| self.facts[old] == *new) {
                break;
            }
            state.iter().zip(joined).for_each(|(&param, fact)| self.set(param, fact));
        }
        let begins = if index.is_empty() { go_on } else { inst.args[0] };
        for ((&out, &old), &new) in inst.outs.iter().zip(state).zip(next) {
            self.set(out, self.either(inst, out, [new, old, begins]));
        }
    }
}
