//! Checks the subtotals that a model adds up by messages of its own.

use super::flow::Facts;
use super::kind::Kind;
use super::ledger::{mixed, refusal};
use super::parts::Term;
use super::recipe::Basis;
use super::survey::{Comparison, Survey};
use crate::Error;
use crate::trace::sources::Source;
use ebbtide_ir::*;
use rustc_hash::{FxHashMap, FxHashSet};

/// Gives the types of the subtotals that may reach the misfit by a message. A message is taken to
/// reach it if one of its type does. `needed` has each rank's values that the misfit depends on.
pub(super) fn check(
    ranks: &[Survey],
    kinds: &[Facts<Kind>],
    needed: &[FxHashSet<Value>],
    comparison: &Comparison,
) -> Result<FxHashSet<Type>, Error> {
    let mut received = FxHashSet::default();
    for ((survey, kinds), needed) in ranks.iter().zip(kinds).zip(needed) {
        let is_mail = |&&value: &&Value| kinds[value] == Kind::Received;
        received.extend(needed.iter().filter(is_mail).map(|&value| &survey.tables[value]));
    }
    let (mut subtotals, mut senders) = (FxHashSet::default(), FxHashMap::default());
    for (rank, (survey, kinds)) in
        ranks.iter().zip(kinds).enumerate().filter(|_| !received.is_empty())
    {
        let is_subtotal = |x: Value| matches!(kinds[x], Kind::Subtotal(_));
        let picks_by_own_cells = |inst: &Inst| {
            matches!(inst.op, Op::Gather { .. })
                && inst.args.iter().all(|&x| kinds[x] == Kind::Cells)
                && matches!(kinds[inst.outs[0]], Kind::Mixed(_))
        };
        for inst in survey.insts() {
            // What a rank sends, or adds to what it has been sent.
            let value = match inst.op {
                Op::Send(_) => Some(inst.args[0]),
                Op::Binary(Binary::Add) if kinds[inst.outs[0]] == Kind::Received => {
                    inst.args.iter().copied().find(|&x| is_subtotal(x))
                }
                _ => None,
            };
            let Some(value) = value else { continue };
            let term = Term { value, site: inst.site, ..Term::outermost() };
            match (kinds[value], &survey.sources[value]) {
                _ if !received.contains(&survey.tables[value]) => {}
                (
                    Kind::Mixed(site),
                    Source::Inst(Inst { op: Op::Unary(_) | Op::Binary(_), args, .. }),
                ) if args.iter().all(|&x| is_subtotal(x) || kinds[x] == Kind::Whole) => {
                    return Err(mixed(survey, &term, site));
                }
                (Kind::Mixed(site), _)
                    if survey
                        .insts()
                        .into_iter()
                        .any(|x| x.site == site && picks_by_own_cells(x)) =>
                {
                    return Err(mixed(survey, &term, site));
                }
                (Kind::Subtotal(_), _) => {
                    subtotals.insert(survey.tables[value].clone());
                    let is_scaled = is_scaled_by_rank(survey, kinds, value, comparison);
                    for part in survey.parts(&term, kinds).unwrap_or_default() {
                        let shared = survey.recipes[part.value].filter(|x| {
                            kinds[part.value] == Kind::Whole && x.basis != Basis::Constants
                        });
                        let is_repeated =
                            shared.is_some_and(|x| *senders.entry(x.hash).or_insert(rank) != rank);
                        if is_repeated || (is_scaled && (part.weight - 1.0).abs() > 1e-12) {
                            let problem = "it sends a mean over the rank's share, or a subtotal with a shared value in it. \
                                Send the sum of the rank's own cells, or use `comm.sum`";
                            return Err(refusal(survey, &term, problem));
                        }
                    }
                }
                _ => {}
            }
        }
    }
    Ok(subtotals)
}

/// Whether a subtotal was scaled by a number that one rank does not use there.
fn is_scaled_by_rank(
    survey: &Survey,
    kinds: &Facts<Kind>,
    sum: Value,
    comparison: &Comparison,
) -> bool {
    let mut found = false;
    survey.sources.walk([sum], |value, _| {
        let Some((inst, summands)) = survey.sum(value, kinds) else { return Vec::new() };
        let is_own =
            |&x: &Value| survey.number(x).is_some() && !comparison.has(survey.use_of(inst, x));
        found |= matches!(inst.op, Op::Binary(Binary::Mul | Binary::Div))
            && inst.args.iter().any(is_own);
        summands.into_iter().map(|(value, ..)| value).collect()
    });
    found
}
