//! Finds a shared value that is summed with a rank's own in a loop's state, a branch or a stack, or
//! that has come in a message. With no other count to go by, `parts` cannot see those.

use super::Mark;
use super::cells::is_zero;
use super::flow::Facts;
use super::parts::Term;
use super::recipe::{Basis, Recipe, hash};
use super::survey::Survey;
use crate::trace::sources::Source;
use ebbtide_ir::*;
use rustc_hash::{FxHashMap, FxHashSet};
use std::collections::BTreeMap;

/// By rank, the term and the weight in it.
type Adders<'a> = BTreeMap<usize, (&'a Term, f64)>;

/// By the shared value and the total that it goes into, the ranks that add it so. With `mailed`, whose
/// recipes see through messages, it finds only what those bring.
pub(super) fn shared_summands<'a>(
    ranks: &[Survey],
    terms: &'a [Vec<Term>],
    mailed: Option<&[Facts<Option<Recipe>>]>,
) -> BTreeMap<u64, Adders<'a>> {
    let recipes = |rank: usize| mailed.map_or(&ranks[rank].recipes, |all| &all[rank]);
    // To add a sum as it is, is to add what is given to it. Any other may be made into a mean.
    let bare_sums = |(survey, terms): (&Survey, &Vec<Term>)| {
        let sum = |term: &Term| match survey.marks.get(&term.value)? {
            Mark::Result { call, .. } if term.call.is_none() => Some(*call),
            _ => None,
        };
        Vec::from_iter(terms.iter().filter_map(sum))
    };
    let calls = FxHashSet::from_iter(ranks.iter().zip(terms).flat_map(bare_sums));
    // What is gathered or broadcast is not summed, and what is summed in rows may be a mere list.
    let is_summed = |&(rank, term): &(usize, &Term)| {
        let is_number = ranks[rank].tables[term.value].shape.is_empty();
        let is_sum = is_number && term.combined == Reduction::Sum;
        term.call.is_none_or(|(call, _)| is_sum && calls.contains(&call))
    };
    let added = || {
        let of_rank = |(rank, terms): (usize, &'a Vec<Term>)| terms.iter().map(move |x| (rank, x));
        terms.iter().enumerate().flat_map(of_rank).filter(is_summed)
    };
    let (mut holders, mut received) =
        (FxHashMap::<_, FxHashSet<_>>::default(), FxHashSet::default());
    for (rank, term) in added() {
        ranks[rank].sources.walk([term.value], |value, _| {
            let values = [value].into_iter().chain(test(&ranks[rank], value));
            for (value, recipe) in values.filter_map(|x| Some((x, recipes(rank)[x]?))) {
                holders.entry(recipe.hash).or_default().insert(rank);
                received.extend(ranks[rank].recipes[value].is_none().then_some(recipe.hash));
            }
            summands(&ranks[rank], value).0
        });
    }
    let mut found = BTreeMap::<_, BTreeMap<_, _>>::new();
    for (rank, term) in added() {
        let (survey, recipes, mut seen) = (&ranks[rank], recipes(rank), FxHashSet::default());
        let holders_of = |x: Value| recipes[x].map_or(0, |x| holders[&x.hash].len());
        // Ranks that are sent one value may take turns to add it.
        let mut tests = term.conditions.iter().filter(|_| mailed.is_some());
        let add = |sum, &(test, way): &(Value, bool)| Some(hash((sum, recipes[test]?.hash, way)));
        let Some(total) = tests.try_fold(term.call.map_or(0, |x| x.1), add) else { continue };
        let mut open = vec![(term.value, 1.0, None::<Vec<f64>>, false)];
        while let Some((value, weight, each, is_hidden)) = open.pop() {
            let shared = recipes[value].map(|x| (x, holders[&x.hash].len())).filter(|x| x.1 > 1);
            if !seen.insert((value, is_hidden))
                || matches!(survey.marks.get(&value), Some(Mark::Own))
                || is_zero(survey.cells[value].uniform)
                || shared.is_some_and(|(_, count)| is_shared_out(survey, value, count))
            {
                continue;
            }
            if let Some((x, by)) = scaling(survey, value) {
                open.push((x, weight * by, each, is_hidden));
            } else if let Some((recipe, count)) = shared {
                let each = each.unwrap_or_else(|| vec![1.0]);
                let is_copied = |x: &f64| *x != 0.0 && !is_share(x.abs(), false, count);
                let is_sent =
                    received.contains(&recipe.hash) && !is_share(weight.abs(), false, count);
                if mailed.map_or(is_hidden, |_| is_sent)
                    && recipe.basis != Basis::Constants
                    && each.iter().any(is_copied)
                {
                    let adders = found.entry(hash((recipe.hash, total))).or_default();
                    adders.insert(rank, (term, weight * each.iter().sum::<f64>()));
                }
            } else if test(survey, value).is_none_or(|x| holders_of(x) > 1) {
                // A rank's own test may pick just one rank, as a traced root does.
                let (values, hides) = summands(survey, value);
                for (position, x) in values.into_iter().enumerate() {
                    if let Some(each) = weights_in(survey, value, position, each.as_deref()) {
                        let is_taken = position == 1
                            && matches!(
                                survey.sources[value],
                                Source::Inst(Inst { op: Op::Binary(Binary::Sub), .. })
                            );
                        open.push((
                            x,
                            if is_taken { -weight } else { weight },
                            each,
                            is_hidden || hides,
                        ));
                    }
                }
            }
        }
    }
    // Weights that differ are those of shares.
    let are_alike = |adders: &Adders| {
        adders.len() > 1 && adders.values().zip(adders.values().skip(1)).all(|(a, b)| a.1 == b.1)
    };
    // Neighbours and prefix sums rightly add some of one another's values. A server may add none.
    let reaches_all = |adders: &Adders| mailed.is_none() || adders.len() + 1 >= ranks.len();
    found.retain(|_, adders| are_alike(adders) && reaches_all(adders));
    found
}

/// Whether it may be a rank's share, as `prior / comm.size` and `len(own) * log(sigma)` are.
pub(super) fn is_shared_out(survey: &Survey, value: Value, holders: usize) -> bool {
    survey.has_factor(vec![(value, false)], |x, is_below| {
        let is_count_of_cells = !is_below && x > 1.0 && x.fract() == 0.0;
        is_count_of_cells || is_share(x, is_below, holders)
    })
}

fn is_share(factor: f64, is_below: bool, holders: usize) -> bool {
    let times = if is_below { factor } else { factor.recip() } / holders as f64;
    [1.0, 2.0].iter().any(|whole| (times - whole).abs() < 1e-12)
}

/// The vector of which this one is a plain multiple element by element, and the factors.
fn weighing(survey: &Survey, value: Value) -> Option<(Value, Vec<f64>)> {
    let Source::Inst(Inst { op, args, .. }) = survey.sources[value] else { return None };
    let &[length @ (2..)] = &*survey.tables[value].shape else { return None };
    let by = |x: usize, factor: usize, power: i32| {
        let numbers =
            survey.sources.numbers(args[factor]).filter(|_| survey.size(args[x]) == length)?;
        Some((args[x], numbers.iter().cycle().take(length).map(|x| x.powi(power)).collect()))
    };
    match op {
        Op::Binary(Binary::Mul) => by(0, 1, 1).or_else(|| by(1, 0, 1)),
        Op::Binary(Binary::Div) => by(0, 1, -1),
        _ => None,
    }
}

/// The weights of one of a value's summands, given `each` element's own, if they can be followed.
/// They are `None` while all are one.
fn weights_in(
    survey: &Survey,
    value: Value,
    position: usize,
    each: Option<&[f64]>,
) -> Option<Option<Vec<f64>>> {
    if let Some((_, mut factors)) = weighing(survey, value) {
        factors.iter_mut().zip(each.unwrap_or_default()).for_each(|(x, by)| *x *= by);
        return Some(Some(factors));
    }
    let Some(each) = each else { return Some(None) };
    let range = match survey.sources[value] {
        _ if each.len() == 1 && survey.size(value) == 1 => {
            // A sum of many elements has one weight for all.
            let summand = summands(survey, value).0[position];
            return Some(Some(each.repeat(survey.size(summand))));
        }
        Source::Inst(Inst { op, args, .. }) => match op {
            Op::Reshape => 0..each.len(),
            Op::Update { .. } if position == 0 => 0..each.len(),
            Op::Update { region, .. } if let [Span { start, step: 1, len }] = **region => {
                start..start + len
            }
            Op::Window { offset } if let [by] = **offset => {
                by.unsigned_abs()..by.unsigned_abs() + survey.size(args[0])
            }
            _ => return None,
        },
        _ => return None,
    };
    Some(Some(each.get(range)?.to_vec()))
}

/// What decides which of two values this one is, or what it is divided by.
fn test(survey: &Survey, value: Value) -> Option<Value> {
    let (Source::Inst(inst) | Source::OneOf(inst, _)) = survey.sources[value] else { return None };
    match inst.op {
        Op::Select | Op::When { .. } => Some(inst.args[0]),
        Op::Binary(Binary::Div) if weighing(survey, value).is_none() => Some(inst.args[1]),
        _ => None,
    }
}

/// The value of which this one is a plain multiple, and the factor.
fn scaling(survey: &Survey, value: Value) -> Option<(Value, f64)> {
    let Source::Inst(Inst { op, args, .. }) = survey.sources[value] else { return None };
    let by = |x: usize, factor: usize| Some((args[x], survey.number(args[factor])?));
    match op {
        _ if survey.marks.contains_key(&value) => None,
        Op::Binary(Binary::Mul) => by(0, 1).or_else(|| by(1, 0)),
        Op::Binary(Binary::Div) => by(0, 1).map(|(x, divisor)| (x, divisor.recip())),
        _ => None,
    }
}

/// The values whose sums make that of this one, and whether it hides them from `parts`.
fn summands(survey: &Survey, value: Value) -> (Vec<Value>, bool) {
    if let Some((x, _)) = scaling(survey, value) {
        return (vec![x], false);
    }
    let is_number = survey.size(value) == 1;
    let inst = match &survey.sources[value] {
        _ if survey.marks.contains_key(&value) => return (Vec::new(), false),
        Source::OneOf(_, values) if is_number => return (values.clone(), true),
        Source::Inst(inst) => inst,
        _ => return (Vec::new(), false),
    };
    let args = &inst.args[..];
    match inst.op {
        _ if let Some((x, _)) = weighing(survey, value) => (vec![x], false),
        Op::Binary(Binary::Add | Binary::Sub) if is_number => (args.to_vec(), false),
        Op::Binary(Binary::Div) if is_number => (vec![args[0]], false),
        Op::Select if is_number => (args[1..].to_vec(), true),
        Op::Reshape | Op::Reduce { kind: Reduction::Sum, .. } => (args.to_vec(), false),
        Op::Window { .. } if survey.keeps_all(inst) => (args.to_vec(), true),
        Op::Update { add: false, .. } => (args.to_vec(), true),
        _ => (Vec::new(), false),
    }
}
