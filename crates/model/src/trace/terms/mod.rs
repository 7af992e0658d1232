//! Makes a term that several ranks add alike count once, and looks for the line of a mistake.
//!
//! Each value gets a `recipe`, its `cells` and then a `kind`. Each term, and all that is given to a
//! collective that a term depends on, is taken apart into `parts`. The `ledger` sets the ranks' parts
//! against those of a job of fewer ranks, and `edit` takes out the copies and puts in the checks that
//! this calls for. What no sum shows is compared by `reach`, for stencils, by `plain`, for plain
//! arrays, and by `messages`. None of this is a proof either way: see `standing` for what is.

mod axis;
mod cells;
mod copies;
mod counts;
mod edit;
mod flow;
mod formulas;
mod joined;
mod kind;
mod ledger;
mod mail;
mod marks;
mod members;
mod messages;
mod parts;
mod plain;
mod reach;
mod recipe;
mod repeats;
mod survey;
mod tally;
mod totals;
mod turns;

pub(crate) use axis::{Axis, Label, Role};
pub(super) use formulas::{Formulas, formulas};
pub(super) use ledger::OR_OWN;
pub(crate) use marks::{Field, Made, Mark, Marks};
pub(super) use members::Lessons;
pub(crate) use recipe::hash;

use super::Trace;
use super::custom::check_linear;
use super::sources::Source;
use crate::Error;
use ebbtide_ir::*;
use edit::Edits;
use flow::Facts;
use kind::{Kind, Sorting};
use ledger::{Entry, Verdict};
use members::Growths;
use parts::Term;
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
    /// Whether a comparison with the job of fewer ranks would not check some edit.
    pub has_guess: bool,
    /// Whether the ranks are members of an ensemble, of which the job of fewer ranks lacks some.
    pub has_members: bool,
    /// A line at which each rank takes the row with its number, and none takes the rest.
    pub rows_left_over: Option<String>,
}

#[derive(Default)]
pub(super) struct JobEdits(Vec<Edits>);

impl JobEdits {
    pub fn apply(self, program: &mut Program) {
        program.ranks.par_iter_mut().zip(self.0).for_each(|(rank, edits)| edits.apply(rank));
    }
}

/// `fewer` is the same model on fewer ranks.
pub(super) fn examine(
    job: &Trace,
    fewer: Option<&Trace>,
    lessons: &Lessons,
) -> Result<Findings, Error> {
    let Trace { program, marks, .. } = job;
    let has_land = |mark: &Mark| matches!(mark, Mark::Field(Field { wet: Some(_), .. }));
    if program.ranks.len() == 1 && !marks[0].values().any(has_land) {
        return Ok(Findings::default());
    }
    let views = counts::views(job, fewer);
    let traces = Vec::from_iter(views.iter().flat_map(|x| x.ranks.iter().zip(&*x.marks)));
    let (teamed, turns) = (teamed(&traces), turns(traces.iter().map(|x| x.0)));
    let calls = Vec::from_iter(views.iter().flat_map(|x| name_calls(&x.ranks, &x.marks)));
    let surveys: Vec<_> = (traces.par_iter().zip(calls).enumerate())
        .map(|(number, ((rank, marks), calls))| {
            let is_ours = number < program.ranks.len();
            let growths = is_ours.then(|| Growths::new(job, number, &teamed, lessons)).flatten();
            Survey::new(rank, marks, calls, &teamed, turns, growths)
        })
        .collect();
    let (ranks, serial) = surveys.split_at(program.ranks.len());
    check_linear(program, marks, |rank, value| Some(ranks[rank].recipes[value]?.hash))?;

    let comparison = Comparison::new(ranks, serial, &program.inputs);
    let sort = |(survey, (rank, marks)): (&Survey, &(&RankProgram, &Marks))| {
        let misplaced = comparison.originals.misplaced(survey);
        flow::solve(&Sorting { survey, comparison: &comparison, misplaced }, rank, marks, 2 * turns)
    };
    let kinds: Vec<_> = surveys.par_iter().zip(&traces).map(sort).collect();
    let mut objections = Vec::new();
    let is_alone = comparison.is_ensemble() && ranks.len() > 1;
    let mailed = is_alone.then(|| copies::recipes(job, ranks, &teamed)).flatten();
    let (edits, has_guess) =
        decide(&surveys, &kinds, ranks.len(), &comparison, mailed, &mut objections);
    let has_members = fewer.is_some() && comparison.is_ensemble();
    let rows_left_over = comparison.rows_left_over.clone();
    drop(comparison);
    let recipes = surveys.into_par_iter().take(program.ranks.len()).map(|survey| survey.recipes);
    let (hashes, objection) = (Hashes(recipes.collect()), objections.first().map(Error::to_string));
    Ok(Findings { edits, hashes, objection, has_guess, has_members, rows_left_over })
}

/// The first `ranks` surveys are the job's, and any others are that of one rank. If those are
/// no reference, `mailed` has recipes that see through the model's messages.
fn decide(
    surveys: &[Survey],
    kinds: &[Facts<Kind>],
    ranks: usize,
    comparison: &Comparison,
    mailed: Option<Vec<Facts<Option<Recipe>>>>,
    objections: &mut Vec<Error>,
) -> (JobEdits, bool) {
    let (terms, records): (Vec<_>, Vec<_>) = surveys.par_iter().map(Survey::terms).unzip();
    let (mut calls, needed) = what_counts(&surveys[..ranks], &terms);
    // The counts of several teams do not add up to that of one.
    let mut is_counted = FxHashMap::default();
    for (survey, terms) in surveys[..ranks].iter().zip(&terms) {
        for (term, (_, name)) in terms.iter().filter_map(|term| Some((term, term.call?))) {
            *is_counted.entry(name).or_insert(true) &=
                survey.growths.as_ref().is_some_and(|x| x.is_counted_whole(term.value));
        }
    }
    calls.retain(|name| !is_counted[name]);
    let subtotals = messages::check(&surveys[..ranks], kinds, &needed, comparison);
    let subtotals = subtotals.map_err(|objection| objections.push(objection)).unwrap_or_default();
    let mut totals = BTreeMap::<_, Vec<_>>::new();
    for (rank, ((survey, kinds), terms)) in surveys.iter().zip(kinds).zip(&terms).enumerate() {
        let (rank, (added, given)) = (
            (rank < ranks).then_some(rank),
            terms.iter().partition::<Vec<_>, _>(|term| term.call.is_none()),
        );
        for (index, term) in added.into_iter().chain(given).enumerate() {
            let name = term.call.map(|(_, name)| name);
            if name.is_none_or(|name| calls.contains(&name)) {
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
    let mut edits = Vec::from_iter((0..ranks).map(|_| Edits::default()));
    let mut has_any_guess = false;
    if comparison.serial.len() != 1 && ranks > 1 {
        let ours = joined::shared_summands(&surveys[..ranks], &terms[..ranks], None);
        let theirs = joined::shared_summands(&surveys[ranks..], &terms[ranks..], None);
        // A comparison finds it, unless as many ranks add it in both jobs.
        has_any_guess =
            ours.iter().any(|(x, adders)| theirs.get(x).is_some_and(|y| y.len() == adders.len()));
        let first = ours.values().flatten().next().filter(|_| comparison.serial.is_empty());
        objections.extend(
            first.map(|(&rank, (term, _))| ledger::refusal(&surveys[rank], term, ledger::SHARED)),
        );
    }
    let sent =
        mailed.map(|x| joined::shared_summands(&surveys[..ranks], &terms[..ranks], Some(&x)));
    let first = sent.iter().flat_map(BTreeMap::values).flatten().next();
    objections.extend(
        first.map(|(&rank, (term, _))| ledger::refusal(&surveys[rank], term, ledger::ALIKE)),
    );
    for entries in totals.into_values() {
        let Verdict { copies, checks, objection, has_guess } =
            Verdict::reach(entries, comparison, &subtotals);
        objections.extend(objection);
        has_any_guess |= has_guess;
        copies.into_iter().for_each(|entry| edits[entry.rank.unwrap_or(0)].leave_out(entry));
        checks
            .into_iter()
            .for_each(|(entry, halo)| edits[entry.rank.unwrap_or(0)].check(entry, halo));
    }
    let positions = |rank: usize| {
        let sites = surveys[rank].local_positions(&kinds[rank], &needed[rank]);
        Vec::from_iter(sites.into_iter().map(|site| surveys[rank].text(site)))
    };
    let is_on_all =
        |line: &&str| ranks > 1 && (1..ranks).all(|rank| positions(rank).contains(line));
    if let Some(line) = positions(0).into_iter().find(is_on_all) {
        objections.push(Error::Job(format!(
            "{line}: the misfit depends on this index, which counts from the start of each rank's share. \
             Add the place of that start"
        )));
    }
    objections.extend(reach::check(&surveys[..ranks], comparison.serial, &needed).err());
    // Every rank would otherwise send a row for each step of a global sum that all record.
    let mut firsts = FxHashMap::default();
    for (rank, edits) in edits.iter_mut().enumerate() {
        for (place, (inst, term)) in records[rank].iter().enumerate() {
            if let (Op::Record { output, selection, .. }, Some(rows)) =
                (&inst.op, surveys[rank].rows_written(term))
            {
                let first = *firsts.entry((output, selection, rows)).or_insert(rank);
                edits.records.extend((first < rank).then_some(place));
            }
        }
    }
    (JobEdits(edits), has_any_guess)
}

/// What the misfit depends on, through collectives too: their names, and each rank's values.
fn what_counts(surveys: &[Survey], terms: &[Vec<Term>]) -> (FxHashSet<u64>, Vec<FxHashSet<Value>>) {
    let (mut calls, mut seen) = (FxHashSet::default(), vec![FxHashSet::default(); surveys.len()]);
    loop {
        let counts = |term: &&Term| term.call.is_none_or(|(call, _)| calls.contains(&call));
        let search = |((survey, terms), seen): ((&Survey, &Vec<Term>), &mut FxHashSet<Value>)| {
            let is_said = |term: &&Term| matches!(survey.marks.get(&term.value), Some(Mark::Own));
            let terms = terms.iter().filter(counts).filter(|term| !is_said(term));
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
            surveys.par_iter().zip(terms).zip(&mut seen).flat_map_iter(search).collect();
        if found.iter().all(|call| calls.contains(call)) {
            let terms = terms[..surveys.len()].iter().flatten().filter(counts);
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
