//! Finds a shared value that is summed with a rank's own in a loop's state, a branch or a stack. With
//! no other count to go by, `parts` cannot take those apart.

use super::Mark;
use super::cells::is_zero;
use super::parts::Term;
use super::recipe::Basis;
use super::survey::Survey;
use crate::trace::sources::Source;
use ebbtide_ir::*;
use rustc_hash::{FxHashMap, FxHashSet};
use std::collections::BTreeMap;

/// By rank, the term and the weight in it.
type Adders<'a> = BTreeMap<usize, (&'a Term, f64)>;

/// By the shared value's recipe, the ranks that add it so.
pub(super) fn shared_summands<'a>(
    ranks: &[Survey],
    terms: &'a [Vec<Term>],
) -> BTreeMap<u64, Adders<'a>> {
    let added = || {
        let of_rank = |(rank, terms): (usize, &'a Vec<Term>)| terms.iter().map(move |x| (rank, x));
        terms.iter().enumerate().flat_map(of_rank).filter(|(_, term)| term.call.is_none())
    };
    let mut holders = FxHashMap::<_, FxHashSet<_>>::default();
    for (rank, term) in added() {
        ranks[rank].sources.walk([term.value], |value, _| {
            let values = [value].into_iter().chain(test(&ranks[rank], value));
            for recipe in values.filter_map(|x| ranks[rank].recipes[x]) {
                holders.entry(recipe.hash).or_default().insert(rank);
            }
            summands(&ranks[rank], value).0
        });
    }
    let mut found = BTreeMap::<_, BTreeMap<_, _>>::new();
    for (rank, term) in added() {
        let (survey, mut seen) = (&ranks[rank], FxHashSet::default());
        let holders_of = |x: Value| survey.recipes[x].map_or(0, |x| holders[&x.hash].len());
        let mut open = vec![(term.value, 1.0, false)];
        while let Some((value, weight, is_hidden)) = open.pop() {
            let shared =
                survey.recipes[value].map(|x| (x, holders[&x.hash].len())).filter(|x| x.1 > 1);
            if !seen.insert((value, is_hidden))
                || matches!(survey.marks.get(&value), Some(Mark::Own))
                || is_zero(survey.cells[value].uniform)
                || shared.is_some_and(|(_, count)| is_shared_out(survey, value, count))
            {
                continue;
            }
            if let Some((x, by)) = scaling(survey, value) {
                open.push((x, weight * by, is_hidden));
            } else if let Some((recipe, _)) = shared {
                if is_hidden && recipe.basis != Basis::Constants {
                    found.entry(recipe.hash).or_default().insert(rank, (term, weight));
                }
            } else if test(survey, value).is_none_or(|x| holders_of(x) > 1) {
                // A rank's own test may pick just one rank, as a traced root does.
                let (values, hides) = summands(survey, value);
                open.extend(values.into_iter().map(|x| (x, weight, is_hidden || hides)));
            }
        }
    }
    // Weights that differ are those of shares.
    let are_alike = |adders: &Adders| {
        adders.len() > 1 && adders.values().zip(adders.values().skip(1)).all(|(a, b)| a.1 == b.1)
    };
    found.retain(|_, adders| are_alike(adders));
    found
}

/// Whether it may be a rank's share, as `prior / comm.size` and `len(own) * log(sigma)` are.
fn is_shared_out(survey: &Survey, value: Value, holders: usize) -> bool {
    let is_share = |x: f64, is_below: bool| {
        let times = if is_below { x } else { x.recip() } / holders as f64;
        let is_count_of_cells = !is_below && x > 1.0 && x.fract() == 0.0;
        is_count_of_cells || [1.0, 2.0].iter().any(|whole| (times - whole).abs() < 1e-12)
    };
    survey.has_factor(vec![(value, false)], is_share)
}

/// What decides which of two values this one is, or what it is divided by.
fn test(survey: &Survey, value: Value) -> Option<Value> {
    let (Source::Inst(inst) | Source::OneOf(inst, _)) = survey.sources[value] else { return None };
    match inst.op {
        Op::Select | Op::When { .. } => Some(inst.args[0]),
        Op::Binary(Binary::Div) => Some(inst.args[1]),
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
        Op::Binary(Binary::Add | Binary::Sub) if is_number => (args.to_vec(), false),
        Op::Binary(Binary::Div) if is_number => (vec![args[0]], false),
        Op::Select if is_number => (args[1..].to_vec(), true),
        Op::Reshape | Op::Reduce { kind: Reduction::Sum, .. } => (args.to_vec(), false),
        Op::Window { .. } if survey.keeps_all(inst) => (args.to_vec(), true),
        Op::Update { add: false, .. } => (args.to_vec(), true),
        _ => (Vec::new(), false),
    }
}
