//! Makes the misfit that of a job of one rank, or refuses the model.
//!
//! The model is traced as a job of one rank too. Each value gets a `recipe`, its `cells` and then a
//! `kind`. Each term, and all that is given to a collective that a term depends on, is taken apart
//! into `parts`. The `ledger` sets the ranks' parts against those of one rank, and `edit` takes out
//! the copies and puts in the checks that this calls for. What no sum shows is compared by
//! `reach`, for stencils, by `plain`, for plain arrays, and by `messages`. Whatever is still in
//! `doubt` is decided by a `trial`, which runs both jobs for a few steps.

mod axis;
mod cells;
mod doubt;
mod edit;
mod flow;
mod formula;
mod kind;
mod ledger;
mod marks;
mod messages;
mod parts;
mod plain;
mod reach;
mod recipe;
mod survey;
mod tally;
mod trial;
mod turns;

pub(crate) use axis::{Axis, Label, Role};
pub(crate) use marks::{Field, Made, Mark, Marks};

use super::custom::check_linear;
use super::sources::Source;
use crate::{Dataset, Error};
use doubt::Doubt;
use ebbtide_ir::*;
use edit::Edits;
use flow::Facts;
use kind::{Kind, Sorting};
use ledger::{Entry, Verdict};
use parts::Term;
use rayon::prelude::*;
use recipe::{Recipe, name_calls};
use rustc_hash::{FxHashMap, FxHashSet};
use std::collections::BTreeMap;
use survey::{Comparison, Survey};
use trial::{Shake, Solvers, Trial};

/// By rank, a hash of each value that is the same on two ranks only if the value is.
pub(crate) struct Hashes(Vec<Facts<Option<Recipe>>>);

impl Hashes {
    pub fn of(&self, rank: usize, value: Value) -> Option<u64> {
        // A lone rank has none to differ from.
        if self.0.len() > 1 { Some(self.0[rank][value]?.hash) } else { Some(0) }
    }
}

/// The most ranks that are tried for a model that cannot be traced on fewer.
const FEW: usize = 4;

/// `trace_on` traces the model again on so many ranks, if it can.
pub(super) fn settle(
    program: &mut Program,
    marks: &[Marks],
    dataset: &dyn Dataset,
    trace_on: &mut dyn FnMut(usize) -> Option<(Program, Vec<Marks>)>,
) -> Result<Hashes, Error> {
    let has_land = |mark: &Mark| matches!(mark, Mark::Field(Field { wet: Some(_), .. }));
    let is_alone = program.ranks.len() == 1;
    if is_alone && !marks[0].values().any(has_land) {
        return Ok(Hashes(Vec::new()));
    }
    // A model whose single rank only hands out work has no misfit to compare with.
    let fewer = if is_alone || !program.ranks.iter().any(adds_terms) {
        None
    } else {
        let counts = 1..=FEW.min(program.ranks.len() - 1);
        counts.filter_map(trace_on).find(|(program, _)| program.ranks.iter().any(adds_terms))
    };
    let mut traces = Vec::from_iter(program.ranks.iter().zip(marks));
    traces.extend(fewer.iter().flat_map(|(program, marks)| program.ranks.iter().zip(marks)));

    // A change in one part of a loop's state reaches any other within as many turns as there are parts.
    let (teamed, turns) =
        (teamed(&traces), traces.iter().map(|(rank, _)| most_state(rank)).max().unwrap_or(0) + 2);
    let mut calls = name_calls(&program.ranks, marks);
    calls.extend(fewer.iter().flat_map(|(program, marks)| name_calls(&program.ranks, marks)));
    let surveys: Vec<_> = (traces.par_iter().zip(calls))
        .map(|((rank, marks), calls)| Survey::new(rank, marks, calls, &teamed, turns))
        .collect();
    let (ranks, serial) = surveys.split_at(program.ranks.len());
    check_linear(program, marks, |rank, value| Some(ranks[rank].recipes[value]?.hash))?;

    let comparison = Comparison::new(ranks, serial, &program.inputs);
    let sort = |(survey, (rank, marks)): (&Survey, &(&RankProgram, &Marks))| {
        let misplaced = comparison.originals.misplaced(survey);
        flow::solve(&Sorting { survey, comparison: &comparison, misplaced }, rank, marks, 2 * turns)
    };
    let kinds: Vec<_> = surveys.par_iter().zip(&traces).map(sort).collect();
    let (edits, doubt) = decide(&surveys, &kinds, ranks.len(), &comparison)?;
    let is_ensemble = comparison.is_ensemble();
    let own = surveys.iter().flat_map(Survey::own_lines).collect();
    let traded = ranks.iter().flat_map(Survey::traded).collect();
    let carried = serial.iter().zip(&kinds[ranks.len()..]).enumerate().filter(|_| doubt.is_some());
    let fields =
        carried.flat_map(|(rank, (survey, kinds))| survey.carried(rank, kinds, &traded)).collect();
    let shakes = doubt.as_ref().map_or(Vec::new(), |_| Shake::plan(&surveys, &kinds));
    let solvers = traces.iter().map(|(_, marks)| Solvers::new(marks)).collect();
    let alters_derivative =
        surveys.par_iter().any(|x| x.insts().into_iter().any(|inst| x.alters_derivative(inst)));
    drop(comparison);
    let recipes = surveys.into_par_iter().take(program.ranks.len()).map(|survey| survey.recipes);
    let hashes = Hashes(recipes.collect());
    program.ranks.par_iter_mut().zip(edits).for_each(|(rank, edits)| edits.apply(rank));
    if let Some((mut serial, marks)) = fewer.filter(|_| !is_ensemble) {
        // What several ranks of that job add alike must count once in it too.
        if serial.ranks.len() > 1 {
            settle(&mut serial, &marks, dataset, &mut |_| None)?;
        }
        Trial {
            job: program,
            serial: &serial,
            fields,
            shakes,
            solvers,
            alters_derivative,
            own,
            doubt,
        }
        .hold(dataset)?;
    }
    Ok(hashes)
}

/// The first `ranks` surveys are the job's, and any others are that of one rank.
fn decide(
    surveys: &[Survey],
    kinds: &[Facts<Kind>],
    ranks: usize,
    comparison: &Comparison,
) -> Result<(Vec<Edits>, Option<Doubt>), Error> {
    let (terms, records): (Vec<_>, Vec<_>) = surveys.par_iter().map(Survey::terms).unzip();
    let (calls, needed) = what_counts(&surveys[..ranks], &terms);
    let subtotals = messages::check(&surveys[..ranks], kinds, &needed, comparison)?;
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
                        return Err(ledger::mixed(survey, term, site));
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
    for entries in totals.into_values() {
        let Verdict { copies, checks } = Verdict::reach(entries, comparison, &subtotals)?;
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
        return Err(Error::Job(format!(
            "{line}: the misfit depends on this index, which counts from the start of each rank's share. \
             Add the place of that start. {}",
            ledger::OR_OWN
        )));
    }
    let unmatched = reach::check(&surveys[..ranks], comparison.serial, &needed)?;
    let of_serial = comparison
        .serial
        .iter()
        .flat_map(|x| x.insts().into_iter().flat_map(|inst| x.formulas(inst)));
    let formulas = FxHashSet::from_iter(of_serial);
    let doubts = surveys.par_iter().zip(kinds).zip(&needed);
    let doubt =
        doubts.find_map_first(|((survey, kinds), needed)| survey.doubt(kinds, needed, &formulas));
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
    let steps = comparison.serial.first().and_then(|serial| surveys[0].other_steps(serial));
    Ok((edits, steps.or(unmatched).or(doubt)))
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

fn adds_terms(rank: &RankProgram) -> bool {
    let mut found = false;
    rank.main.visit(&mut |inst| found |= matches!(inst.op, Op::AddMisfit));
    found
}

/// The most arrays that any loop carries.
fn most_state(rank: &RankProgram) -> usize {
    let mut most = 0;
    rank.main.visit(&mut |inst| {
        if matches!(inst.op, Op::TimeLoop { .. } | Op::Repeat { .. }) {
            most = most.max(inst.outs.len());
        }
    });
    most
}
