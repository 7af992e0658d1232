//! Follows a value that a model hands round by messages, so that it is known on each rank that gets it.

use super::flow::{Facts, Rules, solve};
use super::joined::is_shared_out;
use super::mail::{Place, senders};
use super::recipe::{Basis, Recipe, Recipes, hash};
use super::survey::Survey;
use super::{Mark, turns};
use crate::trace::Trace;
use crate::trace::sources::Source;
use ebbtide_ir::*;
use rayon::prelude::*;
use rustc_hash::{FxHashMap, FxHashSet};

/// For each rank, recipes that see through such messages, if there are any. The messages are paired
/// by their order in the program, which is a ground to refuse a model, but not to edit it.
pub(super) fn recipes(
    job: &Trace,
    surveys: &[Survey],
    teamed: &FxHashSet<&str>,
) -> Option<Vec<Facts<Option<Recipe>>>> {
    let mut copies = sent(job, surveys);
    copies.extend(dealt(job, surveys));
    let turns = turns(job.program.ranks.iter());
    let of_rank = |(rank, (program, survey)): (usize, (&RankProgram, &Survey))| {
        let recipes = Recipes { tables: survey.tables, calls: &survey.calls, teamed };
        solve(&Following { recipes, copies: &copies, rank }, program, survey.marks, turns)
    };
    let ranks = job.program.ranks.par_iter().zip(surveys).enumerate();
    (!copies.is_empty()).then(|| ranks.map(of_rank).collect())
}

/// By each value that is sent or received, a hash of its elements.
fn sent(job: &Trace, surveys: &[Survey]) -> FxHashMap<Place, u64> {
    let mut senders = senders(&job.program.ranks, &job.marks);
    senders.retain(|_, (_, combined)| combined.is_none());
    let mut lines = FxHashMap::<_, Vec<_>>::default();
    for (rank, survey) in surveys.iter().enumerate() {
        for inst in survey.insts() {
            let received = inst.outs.first().map(|&out| (rank, out));
            let Some(received) = received.filter(|x| senders.contains_key(x)) else { continue };
            let before = |place: &Place| {
                let (rank, sent) = senders.get(place)?.0[0];
                Some((rank, unshaped(&surveys[rank], sent)))
            };
            // A wrong pairing could lead round in a circle.
            let way = std::iter::successors(Some(received), before).take(surveys.len() + 1);
            let first = way.last().unwrap_or(received);
            lines.entry(survey.line(inst.site)).or_default().push((first, received));
        }
    }
    // A line that brings the values of several ranks is an exchange, and hands nothing round.
    lines.retain(|_, mail| mail.iter().all(|(first, _)| first.0 == mail[0].0.0));
    let mut receivers = FxHashMap::<_, Vec<_>>::default();
    for (first, received) in lines.into_values().flatten() {
        receivers.entry(first).or_default().push(received);
    }
    let mut copies = FxHashMap::default();
    for (first @ (rank, value), others) in receivers {
        let (survey, count) = (&surveys[rank], others.len());
        let recipe = survey.recipes[value];
        if recipe.is_none_or(|x| x.basis != Basis::Constants)
            && ![count.max(2), count + 1].iter().any(|&count| is_shared_out(survey, value, count))
        {
            let elements = recipe.map_or(hash(first), |x| x.elements);
            copies.extend(others.into_iter().chain([first]).map(|place| (place, elements)));
        }
    }
    copies
}

/// The same for the result of a `scatter` or an `alltoall` to which no rank gives rows that differ.
fn dealt(job: &Trace, surveys: &[Survey]) -> FxHashMap<Place, u64> {
    let mut calls = FxHashMap::<_, Vec<_>>::default();
    for (rank, recorder) in job.recorders.iter().enumerate() {
        // A loop's body is traced again, and that is thrown away.
        let is_kept = |x: &&(_, _, Value)| !matches!(surveys[rank].sources[x.2], Source::Opaque);
        for &(call, given, got) in recorder.deals.iter().filter(is_kept) {
            calls.entry(call).or_default().push((rank, given, got));
        }
    }
    calls.retain(|_, ranks| {
        let gifts = Vec::from_iter(ranks.iter().filter_map(|x| Some((&surveys[x.0], x.1?))));
        let is_traced = |&(survey, x): &(&Survey, Value)| {
            survey.recipes[x].is_none_or(|x| x.basis != Basis::Constants)
        };
        let is_copied = |&(survey, x): &(&Survey, Value)| {
            has_like_rows(survey, x) && !is_shared_out(survey, x, ranks.len())
        };
        gifts.iter().any(is_traced) && gifts.iter().all(is_copied)
    });
    let results = calls.iter().flat_map(|(call, ranks)| ranks.iter().map(move |x| (call, x)));
    results.map(|(call, &(rank, _, got))| ((rank, got), hash(call))).collect()
}

fn unshaped(survey: &Survey, value: Value) -> Value {
    match survey.sources[value] {
        _ if survey.marks.contains_key(&value) => value,
        Source::Inst(Inst { op: Op::Reshape, args, .. }) => unshaped(survey, args[0]),
        _ => value,
    }
}

fn has_like_rows(survey: &Survey, array: Value) -> bool {
    let (axes, mut are_alike) = (survey.tables[array].shape.len(), true);
    survey.sources.walk([array], |value, source| {
        let shape = &survey.tables[value].shape;
        if shape.len() < axes || shape[0] == 1 || survey.cells[value].uniform.is_some() {
            return Vec::new();
        }
        match source {
            Source::Inst(Inst {
                op: Op::Unary(_) | Op::Binary(_) | Op::Broadcast, args, ..
            }) => {
                return args.clone();
            }
            _ => are_alike &= is_stack_of_one(survey, value),
        }
        Vec::new()
    });
    are_alike
}

/// Whether each row of an array is written in turn, and all with one value.
fn is_stack_of_one(survey: &Survey, mut array: Value) -> bool {
    let (shape, mut rows) = (&survey.tables[array].shape, FxHashSet::default());
    for row in (0..shape[0]).rev() {
        let Source::Inst(Inst { op, args, .. }) = survey.sources[array] else { return false };
        let part = match op {
            Op::Update { region, add: false } if region[0] == Span::from(row..row + 1) => args[1],
            Op::Window { offset } if row == 0 && offset.iter().all(|&x| x == 0) => args[0],
            _ => return false,
        };
        if survey.size(part) * shape[0] != survey.size(array) {
            return false;
        }
        rows.insert(unshaped(survey, part));
        array = args[0];
    }
    rows.len() == 1
}

struct Following<'a> {
    recipes: Recipes<'a>,
    copies: &'a FxHashMap<Place, u64>,
    rank: usize,
}

impl Following<'_> {
    fn copy(&self, value: Value) -> Option<Recipe> {
        self.recipes.recipe(value, *self.copies.get(&(self.rank, value))?, Basis::Collectives)
    }
}

impl Rules for Following<'_> {
    type Fact = Option<Recipe>;

    fn made(&self, inst: &Inst, out: Value, facts: &Facts<Self::Fact>) -> Self::Fact {
        self.copy(out).or_else(|| self.recipes.made(inst, out, facts))
    }

    fn either(&self, inst: &Inst, out: Value, facts: [&Self::Fact; 3]) -> Self::Fact {
        self.copy(out).or_else(|| self.recipes.either(inst, out, facts))
    }

    fn marked(
        &self,
        out: Value,
        mark: &Mark,
        fact: Self::Fact,
        facts: &Facts<Self::Fact>,
    ) -> Self::Fact {
        self.recipes.marked(out, mark, fact, facts)
    }
}
