//! Hashes of how values are made from constants, inputs and collectives. Two values with one hash
//! are equal, whichever ranks or jobs hold them, once the collectives have been checked.

use super::flow::{Facts, Rules};
use super::{Mark, Marks};
use ebbtide_ir::*;
use rustc_hash::{FxHashMap, FxHashSet};
use std::hash::{Hash, Hasher};

#[derive(Clone, Copy, PartialEq)]
pub(super) struct Recipe {
    pub hash: u64,
    /// The hash of its elements, whatever their shape.
    pub elements: u64,
    pub basis: Basis,
}

/// The last of these that a value depends on.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Basis {
    Constants,
    Inputs,
    Collectives,
}

pub(crate) fn hash(source: impl Hash) -> u64 {
    let mut mixer = Mixer(0);
    source.hash(&mut mixer);
    mixer.0
}

/// Quicker than the standard hasher, since every value is hashed in several turns.
struct Mixer(u64);

impl Hasher for Mixer {
    fn finish(&self) -> u64 {
        self.0
    }

    fn write(&mut self, bytes: &[u8]) {
        for chunk in bytes.chunks(8) {
            self.write_u64(chunk.iter().rev().fold(0, |word, &byte| word << 8 | u64::from(byte)));
        }
    }

    fn write_u64(&mut self, word: u64) {
        let fold = |x: u64| {
            let product = u128::from(x ^ 0x243f_6a88_85a3_08d3) * 0x9e37_79b9_7f4a_7c15;
            product as u64 ^ (product >> 64) as u64
        };
        self.0 = fold(fold(self.0 ^ word));
    }
}

fn of_numbers(numbers: &[f64]) -> u64 {
    numbers.iter().fold(0, |sum, x| hash((sum, x.to_bits())))
}

const STEP: Recipe = Recipe { hash: 1, elements: 1, basis: Basis::Constants };

/// For each of a job's ranks, names for the marks of its collectives, which hold for any rank count.
///
/// A name is made of a time loop, a line, and an order on that line. A result takes it from the
/// lowest rank that gets it, so two results have one name exactly if they are of one call.
pub(super) fn name_calls(job: &[RankProgram], marks: &[Marks]) -> Vec<FxHashMap<Value, u64>> {
    fn next(counts: &mut FxHashMap<u64, u64>, key: u64) -> u64 {
        let count = counts.entry(key).or_default();
        *count += 1;
        hash((key, *count))
    }
    let (mut results, mut results_by_line) = (FxHashMap::default(), FxHashMap::default());
    let of_rank = |(rank, marks): (&RankProgram, &Marks)| {
        let (mut names, mut counts, mut loops) = (FxHashMap::default(), FxHashMap::default(), 0);
        rank.main.visit(&mut |inst| {
            loops += u32::from(matches!(inst.op, Op::TimeLoop { .. }));
            let line =
                |gives: bool| hash((loops, &rank.tables.sites[inst.site.line as usize], gives));
            for &out in &inst.outs {
                let name = match marks.get(&out) {
                    Some(Mark::Gives { .. }) => next(&mut counts, line(true)),
                    Some(Mark::Result { id, .. }) => *results
                        .entry(next(&mut counts, id.0))
                        .or_insert_with(|| next(&mut results_by_line, line(false))),
                    _ => continue,
                };
                names.insert(out, name);
            }
        });
        names
    };
    job.iter().zip(marks).map(of_rank).collect()
}

/// A value has no recipe if it depends on a message to this rank alone.
pub(super) struct Recipes<'a> {
    pub tables: &'a Tables,
    pub calls: &'a FxHashMap<Value, u64>,
    /// The lines at which several teams each make a collective call.
    pub teamed: &'a FxHashSet<&'a str>,
}

impl Recipes<'_> {
    pub fn recipe(&self, out: Value, elements: u64, basis: Basis) -> Option<Recipe> {
        Some(Recipe { hash: hash((elements, &self.tables[out])), elements, basis })
    }

    fn of(
        &self,
        out: Value,
        step: u64,
        basis: Basis,
        args: impl IntoIterator<Item = Option<Recipe>>,
    ) -> Option<Recipe> {
        let add = |(sum, basis): (u64, Basis), arg: Option<Recipe>| {
            arg.map(|arg| (hash((sum, arg.hash)), basis.max(arg.basis)))
        };
        let (elements, basis) = args.into_iter().try_fold((step, basis), add)?;
        self.recipe(out, elements, basis)
    }
}

impl Rules for Recipes<'_> {
    type Fact = Option<Recipe>;

    fn made(&self, inst: &Inst, out: Value, facts: &Facts<Self::Fact>) -> Self::Fact {
        let args = inst.args.iter().map(|&arg| facts[arg]);
        let step = match &inst.op {
            op if op.communicates() => return None,
            Op::Step => return Some(STEP),
            Op::Reshape => {
                return facts[inst.args[0]].and_then(|x| self.recipe(out, x.elements, x.basis));
            }
            Op::Const(numbers) => {
                let numbers = of_numbers(numbers);
                hash((numbers, &self.tables[out]))
            }
            Op::Read { input, selection } => {
                return self.of(out, hash((input, selection)), Basis::Inputs, args);
            }
            Op::Window { offset } => hash((offset, &self.tables[out])),
            Op::Broadcast => hash(&self.tables[out]),
            Op::Slice(region) => hash(region),
            Op::Unary(_) | Op::Binary(_) | Op::Select => hash(inst.op.name()),
            op => hash(format!("{op:?}")),
        };
        self.of(out, step, Basis::Constants, args)
    }

    fn either(&self, inst: &Inst, out: Value, facts: [&Self::Fact; 3]) -> Self::Fact {
        let steps = if let Op::TimeLoop { steps, .. } = inst.op { steps } else { 0 };
        self.of(out, steps, Basis::Constants, facts.map(|fact| *fact))
    }

    fn marked(
        &self,
        out: Value,
        mark: &Mark,
        fact: Self::Fact,
        _: &Facts<Self::Fact>,
    ) -> Self::Fact {
        match mark {
            Mark::Own => None,
            Mark::Field(_)
            | Mark::Shared { .. }
            | Mark::ExactRule
            | Mark::Claims(_)
            | Mark::Finds { .. }
            | Mark::Gives { .. } => fact,
            Mark::Result { team, site, .. } => {
                let team =
                    team.filter(|_| self.teamed.contains(&*self.tables.sites[site.line as usize]));
                self.recipe(out, hash((self.calls[&out], team)), Basis::Collectives)
            }
        }
    }
}
