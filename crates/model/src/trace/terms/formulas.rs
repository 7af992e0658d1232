//! Hashes of the values that no other rank has a hand in, which hold between traces.

use super::counts::{View, views};
use super::flow::{Facts, Rules, solve};
use super::mail::{Place, partitions};
use super::recipe::{Basis, Recipe, Recipes};
use super::{Mark, Marks, turns};
use crate::trace::Trace;
use ebbtide_ir::*;
use rustc_hash::{FxHashMap, FxHashSet};

/// By call and team, what the ranks give to a collective.
type Gifts = FxHashMap<(Context, Option<Rank>), Vec<Option<Recipe>>>;

pub(crate) struct Formulas(Facts<Option<Recipe>>);

impl Formulas {
    pub fn of(&self, value: Value) -> Option<u64> {
        Some(self.0[value]?.hash)
    }
}

/// For each rank of each trace.
pub(in crate::trace) fn formulas([job, fewer]: [&Trace; 2]) -> [Vec<Formulas>; 2] {
    let views = views(job, Some(fewer));
    let turns = turns(views.iter().flat_map(|view| &*view.ranks));
    let dealt = [partitions(&views[0], &views[1]), FxHashMap::default()];
    [0, 1].map(|trace| {
        let (View { ranks, marks }, partitions) = (&views[trace], &dealt[trace]);
        let (calls, teamed) = (&FxHashMap::default(), &FxHashSet::default());
        let with = |gifts: &Gifts| {
            let of_rank = |(rank, (program, marks)): (usize, (&RankProgram, _))| {
                let recipes = Recipes { tables: &program.tables, calls, teamed };
                Formulas(solve(
                    &SeeingThrough { recipes, gifts, partitions, rank },
                    program,
                    marks,
                    turns,
                ))
            };
            Vec::from_iter(ranks.iter().zip(&**marks).enumerate().map(of_rank))
        };
        with(&gifts(marks, &with(&Gifts::default())))
    })
}

fn gifts(marks: &[Marks], formulas: &[Formulas]) -> Gifts {
    let mut gifts = Gifts::default();
    for (marks, formulas) in marks.iter().zip(formulas) {
        let teams = FxHashMap::from_iter(marks.values().filter_map(|mark| match *mark {
            Mark::Result { call, team, .. } => Some((call, team)),
            _ => None,
        }));
        for mark in marks.values() {
            if let Mark::Gives { call, given, .. } = *mark
                && let Some(&team) = teams.get(&call)
            {
                gifts.entry((call, team)).or_default().push(formulas.0[given]);
            }
        }
    }
    gifts
}

/// A collective's result has a formula if one rank gives it all, and so has a partition that
/// comes in a message.
struct SeeingThrough<'a> {
    recipes: Recipes<'a>,
    gifts: &'a Gifts,
    partitions: &'a FxHashMap<Place, u64>,
    rank: usize,
}

impl SeeingThrough<'_> {
    fn partition(&self, value: Value) -> Option<Recipe> {
        let &hash = self.partitions.get(&(self.rank, value))?;
        Some(Recipe { hash, elements: hash, basis: Basis::Constants })
    }
}

impl Rules for SeeingThrough<'_> {
    type Fact = Option<Recipe>;

    fn made(&self, inst: &Inst, out: Value, facts: &Facts<Self::Fact>) -> Self::Fact {
        self.recipes.made(inst, out, facts).or_else(|| self.partition(out))
    }

    fn either(&self, inst: &Inst, out: Value, facts: [&Self::Fact; 3]) -> Self::Fact {
        self.recipes.either(inst, out, facts)
    }

    fn marked(
        &self,
        out: Value,
        mark: &Mark,
        fact: Self::Fact,
        _: &Facts<Self::Fact>,
    ) -> Self::Fact {
        let Mark::Result { call, team, .. } = *mark else { return fact };
        match self.gifts.get(&(call, team)).map(Vec::as_slice) {
            Some(&[Some(only)]) => Some(only),
            _ => self.partition(out),
        }
    }
}
