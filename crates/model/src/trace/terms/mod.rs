//! Makes a term that several ranks add alike count once, and looks for the line of a mistake.
//!
//! Each value gets a `recipe`, its `cells` and then a `kind`. Each term, and all that is given to a
//! collective that a term depends on, is taken apart into `parts`. The `ledger` sets the ranks' parts
//! against those of the serial run, and `edit` takes out the copies and puts in the checks that this
//! calls for. What no sum shows is compared by `reach`, for stencils, by `plain`, for plain arrays,
//! and by `messages`. None of this is a proof either way: see `standing` for what is.
//!
//! With no serial run, nothing would check the ledger, so `declared` counts the terms instead.

mod axis;
mod cells;
mod counts;
mod declared;
mod edit;
mod flow;
mod kind;
mod labels;
mod ledger;
mod marks;
mod messages;
mod ownership;
mod parts;
mod plain;
mod reach;
mod recipe;
mod records;
mod repeats;
mod survey;
mod tally;
mod totals;
mod turns;

pub(crate) use axis::{Axis, Label, Position, Role};
pub(super) use ledger::OR_OWN;
pub(crate) use marks::{Field, Made, Mark, Marks};
pub(crate) use recipe::hash;

use super::Trace;
use super::custom::check_linear;
use super::sources::Source;
use crate::Error;
use counts::View;
use ebbtide_ir::*;
use edit::Edits;
use flow::Facts;
use kind::{Kind, Sorting};
use ledger::{Entry, Verdict};
use parts::{Effects, Term};
use rayon::prelude::*;
use recipe::{Recipe, name_calls};
use rustc_hash::{FxHashMap, FxHashSet};
use std::collections::BTreeMap;
use survey::{Comparison, Survey};

/// By rank, a hash of each value that is the same on two ranks only if the value is.
#[derive(Default)]
pub(crate) struct Hashes(Vec<Facts<Option<Recipe>>>);

impl Hashes {
    pub fn of(&self, rank: usize, value: Value) -> Option<u64> {
        // A lone rank has none to differ from.
        if self.0.len() > 1 { Some(self.0[rank].get(value)?.as_ref()?.hash) } else { Some(0) }
    }
}

#[derive(Default)]
pub(super) struct Findings {
    pub edits: JobEdits,
    pub hashes: Hashes,
    /// The first thing that looks like a mistake, with its line. A right model may have one.
    pub objection: Option<String>,
    /// The refusal of a term that the model must say is shared or each rank's own.
    pub doubt: Option<String>,
    /// For the job and for the fewest ranks, the own terms that are copies of a lower rank's.
    pub own_copies: [FxHashSet<(usize, Value)>; 2],
}

#[derive(Default)]
pub(super) struct JobEdits(Vec<Edits>);

impl JobEdits {
    pub fn apply(self, program: &mut Program) {
        program.ranks.par_iter_mut().zip(self.0).for_each(|(rank, edits)| edits.apply(rank));
    }
}

/// `fewest` is the model on fewer ranks.
pub(super) fn examine(job: &Trace, fewest: Option<&Trace>) -> Result<Findings, Error> {
    let found = examine_sums(job, fewest, false)?;
    // One sum may hold a value both as a share and as a copy, as `cells * s + s` does.
    if found.objection.as_ref().is_some_and(|text| text.ends_with(ledger::UNLIKE_WEIGHTS))
        && let apart @ Findings { objection: None, doubt: None, .. } =
            examine_sums(job, fewest, true)?
    {
        return Ok(apart);
    }
    Ok(found)
}

fn examine_sums(job: &Trace, fewest: Option<&Trace>, sides_apart: bool) -> Result<Findings, Error> {
    let Trace { program, marks, .. } = job;
    let has_land = |mark: &Mark| matches!(mark, Mark::Field(Field { wet: Some(_), .. }));
    if program.ranks.len() == 1 && !marks[0].values().any(has_land) {
        return Ok(Findings::default());
    }
    let has_serial = fewest.is_some_and(|fewest| fewest.program.ranks.len() == 1);
    let mut views = Vec::from_iter([job].into_iter().chain(fewest).map(View::from));
    if let ([job, serial], true) = (&mut views[..], has_serial) {
        counts::put_in(job, serial);
    }
    let traces = Vec::from_iter(views.iter().flat_map(|x| x.ranks.iter().zip(&*x.marks)));
    let (teamed, turns) = (teamed(&traces), turns(traces.iter().map(|x| x.0)));
    let calls = Vec::from_iter(views.iter().flat_map(|x| name_calls(&x.ranks, &x.marks)));
    let surveys: Vec<_> = (traces.par_iter().zip(calls))
        .map(|((rank, marks), calls)| Survey::new(rank, marks, calls, &teamed, turns, sides_apart))
        .collect();
    let (ranks, fewer) = surveys.split_at(program.ranks.len());
    check_linear(program, marks, |rank, value| Some(ranks[rank].recipes[value]?.hash))?;
    let effects: Vec<_> = surveys.par_iter().map(Survey::effects).collect();
    declared::check_shared(ranks, &effects)?;
    records::check(ranks, &effects)?;

    let mut edits = Vec::from_iter(ranks.iter().map(|_| Edits::default()));
    records::leave_to_first(ranks, &effects, &mut edits);
    let (calls, needed) = what_counts(ranks, &effects);
    let comparison = Comparison::new(ranks, fewer.first().filter(|_| has_serial));
    let counted = &surveys[..ranks.len() + usize::from(has_serial)];
    let sort = |survey: &Survey| {
        let misplaced = comparison.originals.misplaced(survey);
        let sorting = Sorting { survey, comparison: &comparison, misplaced };
        flow::solve(&sorting, survey.program, survey.marks, 2 * turns)
    };
    let kinds: Vec<_> = counted.par_iter().map(sort).collect();
    let mut objections = Vec::new();
    let subtotals = has_serial.then(|| messages::check(ranks, &kinds, &needed, &comparison));
    let subtotals = subtotals.and_then(|x| x.map_err(|error| objections.push(error)).ok());
    let (subtotals, mut doubt) = (subtotals.unwrap_or_default(), None);
    for entries in totals(counted, &kinds, &effects, ranks.len(), &calls, &mut objections) {
        let verdict = match has_serial {
            true => Verdict::reach(entries, &comparison, &subtotals),
            false => Verdict::alone(entries),
        };
        objections.extend(verdict.objection);
        doubt = doubt.or(verdict.doubt);
        verdict.copies.into_iter().for_each(|x| edits[x.rank.unwrap_or(0)].leave_out(x));
        for (entry, halo) in verdict.checks {
            let rank = entry.rank.unwrap_or(0);
            if halo || !job.recorders[rank].zero_on_land.contains(&entry.part.value) {
                edits[rank].check(entry, halo);
            }
        }
    }
    if has_serial {
        objections.extend(local_position(ranks, &kinds, &needed));
    } else if ranks.len() > 1 {
        doubt = declared::count(ranks, &effects, &needed, &mut edits).or(doubt);
    }
    if fewest.is_some() {
        objections.extend(reach::check(ranks, fewer, &needed).err());
    }
    let own_copies = declared::own_copies(&surveys, &effects, ranks.len());
    drop((comparison, effects));
    let recipes = surveys.into_par_iter().take(program.ranks.len()).map(|survey| survey.recipes);
    Ok(Findings {
        edits: JobEdits(edits),
        hashes: Hashes(recipes.collect()),
        objection: objections.first().map(Error::to_string),
        doubt,
        own_copies,
    })
}

/// The parts that go into the misfit, and into each of the `calls`. The first `ranks` surveys are the
/// job's, and any other is the serial run's.
fn totals<'a>(
    surveys: &'a [Survey],
    kinds: &'a [Facts<Kind>],
    effects: &'a [Effects],
    ranks: usize,
    calls: &FxHashSet<u64>,
    objections: &mut Vec<Error>,
) -> impl Iterator<Item = Vec<Entry<'a>>> + use<'a> {
    let mut totals = BTreeMap::<_, Vec<_>>::new();
    for (rank, ((survey, kinds), effects)) in surveys.iter().zip(kinds).zip(effects).enumerate() {
        let rank = (rank < ranks).then_some(rank);
        let (added, given): (Vec<_>, _) = effects.terms.iter().partition(|x| x.call.is_none());
        for (index, term) in added.into_iter().chain(given).enumerate() {
            let name = term.call.map(|(_, name)| name);
            if !term.is_own && name.is_none_or(|name| calls.contains(&name)) {
                let parts = match survey.parts(term, kinds) {
                    Err(site) if rank.is_some() && ranks > 1 => {
                        objections.push(ledger::mixed(survey, term, site));
                        continue;
                    }
                    parts => parts.unwrap_or_default(),
                };
                let entries =
                    parts.into_iter().map(|part| Entry { rank, survey, kinds, term, index, part });
                totals.entry(name).or_default().extend(entries);
            }
        }
    }
    totals.into_values()
}

/// Objects to a `minloc` or a `maxloc` to which every rank gives a position within its share.
fn local_position(
    ranks: &[Survey],
    kinds: &[Facts<Kind>],
    needed: &[FxHashSet<Value>],
) -> Option<Error> {
    let positions = |rank: usize| {
        let sites = ranks[rank].local_positions(&kinds[rank], &needed[rank]);
        Vec::from_iter(sites.into_iter().map(|site| ranks[rank].text(site)))
    };
    let is_on_all = |line: &&str| (1..ranks.len()).all(|rank| positions(rank).contains(line));
    let line = positions(0).into_iter().find(is_on_all)?;
    Some(Error::Job(format!(
        "{line}: the misfit depends on this index, which counts from the start of each rank's share. \
         Add the place of that start"
    )))
}

/// What the misfit depends on, through collectives too: their names, and each rank's values.
fn what_counts(surveys: &[Survey], effects: &[Effects]) -> (FxHashSet<u64>, Vec<FxHashSet<Value>>) {
    let (mut calls, mut seen) = (FxHashSet::default(), vec![FxHashSet::default(); surveys.len()]);
    loop {
        let counts = |term: &&Term| term.call.is_none_or(|(call, _)| calls.contains(&call));
        let search = |((survey, effects), seen): ((&Survey, &Effects), &mut FxHashSet<Value>)| {
            let terms = effects.terms.iter().filter(counts).filter(|term| !term.is_own);
            let starts =
                terms.flat_map(|term| term.conditions.iter().map(|x| x.0).chain([term.value]));
            let (mut open, mut found) = (Vec::from_iter(starts), Vec::new());
            while let Some(value) = open.pop() {
                match (survey.marks.get(&value), &survey.sources[value]) {
                    _ if !seen.insert(value) => {}
                    (Some(&Mark::Result { call, .. }), _) => found.push(call),
                    (Some(&Mark::Field(Field { made: Made::From(field), .. })), _) => {
                        open.push(field)
                    }
                    (_, source) => {
                        open.extend(source.inputs().iter().copied().chain(choice(source)))
                    }
                }
            }
            found
        };
        let found: Vec<_> =
            surveys.par_iter().zip(effects).zip(&mut seen).flat_map_iter(search).collect();
        if found.iter().all(|call| calls.contains(call)) {
            let terms = effects[..surveys.len()].iter().flat_map(|x| &x.terms).filter(counts);
            return (terms.filter_map(|term| Some(term.call?.1)).collect(), seen);
        }
        calls.extend(found);
    }
}

/// What decides which of several values this one is.
fn choice(source: &Source) -> Option<Value> {
    match source {
        Source::OneOf(Inst { op: Op::When { .. }, args, .. }, _) => Some(args[0]),
        Source::OneOf(Inst { op: Op::TimeLoop { body, .. } | Op::Repeat { body, .. }, .. }, _) => {
            Some(body.results[0])
        }
        _ => None,
    }
}

/// The lines at which several teams each make a collective call.
fn teamed<'a>(traces: &[(&'a RankProgram, &Marks)]) -> FxHashSet<&'a str> {
    let (mut teams, mut teamed) = (FxHashMap::default(), FxHashSet::default());
    for (rank, marks) in traces {
        for mark in marks.values() {
            if let Mark::Result { team: Some(team), site, .. } = mark {
                let line = &*rank.tables.sites[site.line as usize];
                teamed.extend((teams.entry(line).or_insert(team) != &team).then_some(line));
            }
        }
    }
    teamed
}

/// A change in one part of a loop's state reaches any other within as many turns as there are parts.
fn turns<'a>(ranks: impl Iterator<Item = &'a RankProgram>) -> usize {
    let mut most = 0;
    for rank in ranks {
        rank.main.visit(&mut |inst| {
            if matches!(inst.op, Op::TimeLoop { .. } | Op::Repeat { .. }) {
                most = most.max(inst.outs.len());
            }
        });
    }
    most + 2
}
