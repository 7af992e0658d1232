//! Counts a misfit term once when several ranks add the very same value.
//!
//! A value's fingerprint is a hash of how it is computed from constants, parts of inputs and the
//! results of collectives. Two ranks that add values with one fingerprint add one value twice,
//! which would make the misfit grow with the rank count. All but the lowest rank's are dropped.

use crate::Error;
use ebbtide_ir::{Block, Context, Inst, Op, RankProgram, Value};
use rayon::prelude::*;
use std::collections::HashMap;
use std::hash::{DefaultHasher, Hash, Hasher};

#[derive(Clone, Copy, Default)]
struct Origin {
    fingerprint: u64,
    /// Depends on a message meant for this rank alone.
    private: bool,
    /// Depends on an input or a collective.
    has_data: bool,
    /// Depends on an array that was filled from one number, as a rank's tile may be.
    filled: bool,
}

const PRIVATE: Origin = Origin { fingerprint: 0, private: true, has_data: false, filled: false };

impl Origin {
    fn join(self, other: Self) -> Self {
        if self.private || other.private {
            return PRIVATE;
        }
        Self {
            fingerprint: hash((self.fingerprint, other.fingerprint)),
            private: false,
            has_data: self.has_data || other.has_data,
            filled: self.filled || other.filled,
        }
    }

    fn of(source: impl Hash) -> Self {
        Self { fingerprint: hash(source), ..Self::default() }
    }
}

fn hash(item: impl Hash) -> u64 {
    let mut hasher = DefaultHasher::new();
    item.hash(&mut hasher);
    hasher.finish()
}

pub(super) fn count_once(
    ranks: &mut [RankProgram],
    marks: &[HashMap<Value, Context>],
) -> Result<(), Error> {
    let terms: Vec<_> = ranks.par_iter().zip(marks).map(|(rank, m)| terms(rank, m)).collect();
    let mut lowest = HashMap::new();
    for (rank, (program, terms)) in ranks.iter_mut().zip(terms).enumerate() {
        let (mut repeats, mut dropped) = (HashMap::new(), Vec::new());
        for (origin, site) in terms {
            let repeat = repeats.entry(origin.fingerprint).and_modify(|n| *n += 1).or_insert(0);
            let first = *lowest.entry((origin.fingerprint, *repeat)).or_insert(rank);
            let is_copy = first != rank && origin.has_data && !origin.private;
            if is_copy && origin.filled {
                return Err(Error::Job(format!(
                    "{}: ranks {first} and {rank} add the same value to the misfit, and it is not \
                     clear whether it should count once or for each; add it on one rank only, or \
                     add its sum over the ranks",
                    program.tables.sites[site]
                )));
            }
            dropped.push(is_copy);
        }
        drop_terms(&mut program.main, &mut dropped.into_iter());
    }
    Ok(())
}

fn drop_terms(block: &mut Block, dropped: &mut impl Iterator<Item = bool>) {
    block.insts.retain_mut(|inst| {
        inst.op.blocks_mut().for_each(|block| drop_terms(block, dropped));
        inst.op != Op::AddMisfit || dropped.next() == Some(false)
    });
}

/// The origin and site of each of a rank's misfit terms, in the program's order.
fn terms(program: &RankProgram, marks: &HashMap<Value, Context>) -> Vec<(Origin, usize)> {
    let origins = vec![Origin::default(); program.tables.types.len()];
    let mut walk = Walk { program, marks, origins, terms: Vec::new(), time_loops: 0 };
    walk.block(&program.main, &[], Origin::default());
    walk.terms
}

struct Walk<'a> {
    program: &'a RankProgram,
    marks: &'a HashMap<Value, Context>,
    origins: Vec<Origin>,
    terms: Vec<(Origin, usize)>,
    time_loops: usize,
}

impl Walk<'_> {
    fn of(&self, values: &[Value]) -> Vec<Origin> {
        values.iter().map(|value| self.origins[value.0 as usize]).collect()
    }

    /// `control` is the origin of whatever decides when the block runs.
    fn block(&mut self, block: &Block, params: &[Origin], control: Origin) -> Vec<Origin> {
        for (param, origin) in block.params.iter().zip(params) {
            self.origins[param.0 as usize] = *origin;
        }
        for inst in &block.insts {
            for (out, origin) in inst.outs.iter().zip(self.inst(inst, control)) {
                self.origins[out.0 as usize] = match self.marks.get(out) {
                    Some(context) => Origin { has_data: true, ..Origin::of(context) },
                    None => origin,
                };
            }
        }
        self.of(&block.results)
    }

    fn inst(&mut self, inst: &Inst, control: Origin) -> Vec<Origin> {
        let args = self.of(&inst.args);
        let own = match &inst.op {
            Op::AddMisfit => {
                let control = Origin { filled: false, has_data: false, ..control };
                self.terms.push((args[0].join(control), inst.site.0 as usize));
                return Vec::new();
            }
            Op::When { then, otherwise } => {
                let then = self.block(then, &[], control.join(args[0]));
                let otherwise = self.block(otherwise, &[], args[0].join(control));
                return then.iter().zip(otherwise).map(|(a, b)| a.join(b).join(args[0])).collect();
            }
            Op::TimeLoop { body, .. } => {
                self.time_loops += 1;
                return self.looped(body, &args, Origin::of(self.time_loops));
            }
            Op::Repeat { most, body } => {
                let state = [&[Origin::of(most)], &args[1..]].concat();
                return self.looped(body, &state, control.join(args[0])).split_off(1);
            }
            Op::Custom { forward, reverse } => {
                let results = self.block(forward, &args, control);
                self.block(reverse, &[], PRIVATE);
                return results;
            }
            op if op.communicates() || args.iter().any(|arg| arg.private) => PRIVATE,
            _ if inst.outs.is_empty() => return Vec::new(),
            op => self.operation(op, inst.outs[0]),
        };
        vec![args.into_iter().fold(own, Origin::join); inst.outs.len()]
    }

    fn operation(&self, op: &Op, out: Value) -> Origin {
        let ty = &self.program.tables[out];
        match op {
            Op::Const(numbers) => Origin {
                filled: numbers.len() < ty.elements(),
                ..Origin::of((ty, numbers.iter().map(|x| x.to_bits()).collect::<Vec<_>>()))
            },
            Op::Read { input, selection } => {
                Origin { has_data: true, ..Origin::of((input, selection)) }
            }
            Op::Unary(_) | Op::Binary(_) | Op::Select => Origin::of((op.name(), ty)),
            _ => Origin { filled: *op == Op::Broadcast, ..Origin::of((format!("{op:?}"), ty)) },
        }
    }

    /// One part of the state reaches any other that it can within as many turns as there are
    /// parts. `state` is the body's parameters, and the result is what they end as.
    fn looped(&mut self, body: &Block, state: &[Origin], mut control: Origin) -> Vec<Origin> {
        let (mut state, terms) = (state.to_vec(), self.terms.len());
        for _ in 0..state.len() + 2 {
            self.terms.truncate(terms);
            let results = self.block(body, &state, control);
            control = control.join(Origin { filled: false, has_data: false, ..results[0] });
            for (part, next) in state.iter_mut().rev().zip(results[1..].iter().rev()) {
                *part = part.join(*next).join(control);
            }
        }
        state
    }
}
