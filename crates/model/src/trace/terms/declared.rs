//! Counts terms where no serial run can: the misfit is the plain sum of what the ranks add.
//!
//! A term is accepted if it is provably its rank's own, if it is a collective's untouched total, which
//! counts once, or if the model says whose it is. One rank may add anything, since none repeats it.
//! A total that is a summand of a term stands for what the ranks have summed.

use super::Mark;
use super::edit::Edits;
use super::ownership::{Mail, Ownership, ownership};
use super::parts::{Effects, Term};
use super::recipe::{Basis, hash};
use super::survey::Survey;
use crate::Error;
use crate::trace::sources::Source;
use ebbtide_ir::*;
use rayon::prelude::*;
use rustc_hash::{FxHashMap, FxHashSet};
use std::collections::BTreeMap;

pub(super) const WORDS: &str = "If every rank's should count, write `add_misfit(x, own=True)`. If all the ranks of a \
    communicator hold one value, which should count once, write `add_misfit(x, shared=comm)`. If it is a sum of both \
    kinds, add each by itself. In Rust those are `add_own_misfit` and `add_shared_misfit`";

/// Refuses a term that is said to be shared, unless its team's ranks hold it alike.
pub(super) fn check_shared(ranks: &[Survey], effects: &[Effects]) -> Result<(), Error> {
    let mut firsts = FxHashMap::default();
    for (survey, effects) in ranks.iter().zip(effects) {
        for (call, term) in &effects.shared {
            let own = survey.recipes[term.value].map(|x| x.elements).zip(survey.occasion(term));
            if firsts.insert(call, own).is_some_and(|other| own.is_none() || own != other) {
                return Err(Error::Job(format!(
                    "{}: this term is said to be shared, but nothing shows that its ranks hold one value. Make it from \
                     the same inputs and collectives on each, or add it on one rank only, with `own=True`",
                    survey.text(term.site)
                )));
            }
        }
    }
    Ok(())
}

/// An own term that is one value on any ranks counts as often as the model says. So only its first
/// copy is compared, and this gives the others: of the job's `ranks`, and of the fewer after them.
pub(super) fn own_copies(
    surveys: &[Survey],
    effects: &[Effects],
    ranks: usize,
) -> [FxHashSet<(usize, Value)>; 2] {
    let adders = [0..ranks, ranks..surveys.len()].map(|run| {
        let (mut adders, mut givers) = <(FxHashMap<_, Vec<_>>, FxHashMap<_, usize>)>::default();
        let gift =
            |survey: &Survey, (call, x): (Context, Value)| Some((call, survey.recipes[x]?.hash));
        for i in run.clone() {
            let gifts =
                FxHashSet::from_iter(effects[i].summed().filter_map(|x| gift(&surveys[i], x)));
            gifts.into_iter().for_each(|gift| *givers.entry(gift).or_default() += 1);
        }
        for (rank, (survey, effects)) in run.map(|i| (&surveys[i], &effects[i])).enumerate() {
            for term in effects.terms.iter().filter(|term| term.is_own) {
                let recipe = survey.recipes[survey.sources[term.value].inputs()[0]];
                if let Some(value) = recipe.map(|x| x.hash).zip(survey.occasion(term)) {
                    // A total has one recipe on any ranks, though it counts them or is divided by that.
                    let calls = survey.calls_in(term.value);
                    let weights = effects.summed().filter(|x| calls.contains(&x.0)).map(|x| {
                        let alike = gift(survey, x).map_or(1, |gift| givers[&gift]);
                        (survey.plain_factor(x.1) * alike as f64).to_bits()
                    });
                    let key = (survey.line(term.site), value, Vec::from_iter(weights));
                    adders.entry(key).or_default().push((rank, term.value));
                }
            }
        }
        adders
    });
    [0, 1].map(|run| {
        let in_both = adders[run].iter().filter(|(key, _)| adders[1 - run].contains_key(key));
        in_both.flat_map(|(_, all)| all.iter().copied().filter(|x| x.0 > all[0].0)).collect()
    })
}

/// Leaves each untouched total to its first rank, and gives the refusal of any term in doubt.
/// `needed` has each rank's values that the misfit depends on.
pub(super) fn count(
    ranks: &[Survey],
    effects: &[Effects],
    needed: &[FxHashSet<Value>],
    edits: &mut [Edits],
) -> Option<String> {
    let mut terms = Vec::from_iter(effects.iter().map(Effects::undeclared));
    let mut sums = FxHashMap::default();
    for (survey, terms) in ranks.iter().zip(&terms) {
        for term in terms.values() {
            let line = survey.text(term.site);
            sums.extend(survey.totals_in(term.value).into_iter().map(|call| (call, line)));
        }
    }
    let mut doubt = None;
    for adders in untouched_totals(ranks, &terms) {
        for (order, &Adder { rank, index, call }) in adders.iter().enumerate() {
            let (survey, term) = (&ranks[rank], terms[rank].remove(&index).expect("added once"));
            if order > 0 {
                edits[rank].leave_out_term(index, term.value);
            }
            let is_shared_out = |(other, gift): (Context, Value)| {
                let weight = survey.plain_factor(gift) * adders.len() as f64;
                other == call && (weight - 1.0).abs() < 1e-12
            };
            if effects[rank].summed().any(is_shared_out) {
                doubt.get_or_insert(survey.text(term.site));
            }
        }
    }
    let summands = ranks.iter().zip(terms).zip(effects).map(|((survey, terms), effects)| {
        let added = terms.into_values().map(|term| (term.value, survey.text(term.site)));
        let summed = effects.summed().filter_map(|(call, gift)| Some((gift, *sums.get(&call)?)));
        Summands { added: added.collect(), summed: summed.collect() }
    });
    let line = doubt.or_else(|| first_doubt(ranks, &Vec::from_iter(summands), needed))?;
    Some(format!(
        "{line}: several ranks may add this term alike, or a part of it, and no run on one rank shows how often it \
         counts. {WORDS}"
    ))
}

/// A rank's values, each with the line that adds it to the misfit.
struct Summands<'a> {
    added: Vec<(Value, &'a str)>,
    /// What it gives to totals that are added.
    summed: Vec<(Value, &'a str)>,
}

fn first_doubt<'a>(
    ranks: &[Survey],
    summands: &[Summands<'a>],
    needed: &[FxHashSet<Value>],
) -> Option<&'a str> {
    let (mut holders, mut shared) = (FxHashMap::default(), FxHashSet::default());
    for (rank, (survey, needed)) in ranks.iter().zip(needed).enumerate() {
        for recipe in needed.iter().filter_map(|&value| survey.recipes[value]) {
            let is_shared = *holders.entry(recipe.hash).or_insert(rank) != rank;
            shared.extend(is_shared.then_some(recipe.hash));
        }
    }
    // A rank's first line in doubt, and whether any term is made only of what it sends or shares.
    let judge = |(survey, Summands { added, summed }): (&Survey, &Summands<'a>)| {
        let [trusted, held, kept] =
            [Mail::Trusted, Mail::Foreign, Mail::BothWays].map(|x| ownership(survey, &shared, x));
        let of = |x: Value| if survey.cells[x].has_mail { kept[x] } else { held[x] };
        let doubt = added.iter().find(|&&(x, _)| of(x) > Ownership::Own);
        // The model has asked for these to be summed, so only what is known to repeat is in doubt.
        let doubt = doubt.or_else(|| summed.iter().find(|&&(x, _)| trusted[x] > Ownership::Own));
        (doubt.map(|&(_, line)| line), added.iter().any(|&(x, _)| kept[x] > Ownership::Own))
    };
    let verdicts: Vec<_> = ranks.par_iter().zip(summands).map(judge).collect();
    let rank = verdicts.iter().position(|(doubt, _)| doubt.is_some())?;
    // What it has been sent may be another rank's own term.
    let is_sent = summands[rank].added.iter().any(|&(term, _)| ranks[rank].cells[term].has_mail);
    let rivals = verdicts.iter().filter(|x| x.0.is_some() || (is_sent && x.1));
    verdicts[rank].0.filter(|_| rivals.count() > 1)
}

struct Adder {
    rank: usize,
    /// The term's place among the rank's.
    index: usize,
    call: Context,
}

/// The results of collectives that several ranks get, and that each adds once, on one occasion.
fn untouched_totals(ranks: &[Survey], terms: &[BTreeMap<usize, Term>]) -> Vec<Vec<Adder>> {
    let mut totals = BTreeMap::<_, (Vec<_>, Vec<_>, FxHashSet<_>)>::new();
    for (rank, (survey, terms)) in ranks.iter().zip(terms).enumerate() {
        let results = survey.calls.keys().filter_map(|&value| survey.total(value));
        results.for_each(|(_, total)| totals.entry(total).or_default().0.push(rank));
        // An inner loop may take a turn for each of the rank's cells.
        for (&index, term) in terms.iter().filter(|(_, term)| !term.is_in_inner_loop) {
            if let Some(((call, total), when)) = survey.total(term.value).zip(survey.occasion(term))
            {
                let (_, adders, occasions) = totals.entry(total).or_default();
                adders.push(Adder { rank, index, call });
                occasions.insert(hash((when, term.time_loop)));
            }
        }
    }
    totals.retain(|_, (getters, adders, occasions)| {
        adders.len() > 1 && occasions.len() == 1 && adders.iter().map(|x| &x.rank).eq(&*getters)
    });
    totals.into_values().map(|(_, adders, _)| adders).collect()
}

impl Survey<'_> {
    /// The call and the recipe of the collective's result that a value is, in whatever shape.
    fn total(&self, value: Value) -> Option<(Context, u64)> {
        match (self.marks.get(&value), &self.sources[value]) {
            (Some(&Mark::Result { call, .. }), _) => Some((call, self.recipes[value]?.elements)),
            (_, Source::Inst(Inst { op: Op::Reshape, args, .. })) => self.total(args[0]),
            _ => None,
        }
    }

    /// The calls whose results a value is made from.
    fn calls_in(&self, value: Value) -> FxHashSet<Context> {
        let mut calls = FxHashSet::default();
        self.sources.walk([value], |value, source| {
            if let Some(&Mark::Result { call, .. }) = self.marks.get(&value) {
                calls.insert(call);
            }
            source.inputs().to_vec()
        });
        calls
    }

    /// The calls whose results are summands of a value, with weights that no collective goes into.
    fn totals_in(&self, value: Value) -> Vec<Context> {
        let is_weight = |x: Value| self.recipes[x].is_some_and(|x| x.basis < Basis::Collectives);
        let mut calls = Vec::new();
        self.sources.walk([value], |value, source| match (self.marks.get(&value), source) {
            (Some(&Mark::Result { call, .. }), _) => {
                calls.push(call);
                Vec::new()
            }
            (_, Source::Inst(Inst { op, args, .. })) => match op {
                Op::Binary(Binary::Mul) if args.iter().any(|&x| is_weight(x)) => args.clone(),
                Op::Binary(Binary::Add | Binary::Sub) => args.clone(),
                Op::Binary(Binary::Div) | Op::Reshape | Op::Reduce { .. } => vec![args[0]],
                _ => Vec::new(),
            },
            (_, source) => source.inputs().to_vec(),
        });
        calls
    }

    /// The product of the plain numbers that scale the whole of a value.
    fn plain_factor(&self, value: Value) -> f64 {
        let Source::Inst(Inst { op, args, .. }) = self.sources[value] else { return 1.0 };
        let of = |i: usize| self.number(args[i]).unwrap_or_else(|| self.plain_factor(args[i]));
        match op {
            Op::Binary(Binary::Mul) if args.iter().any(|&x| self.number(x).is_some()) => {
                of(0) * of(1)
            }
            Op::Binary(Binary::Div) => of(0) / self.number(args[1]).unwrap_or(1.0),
            Op::Reshape | Op::Reduce { kind: Reduction::Sum, .. } => of(0),
            _ => 1.0,
        }
    }
}
