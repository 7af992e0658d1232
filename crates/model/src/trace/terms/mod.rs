//! Makes the terms that several ranks add to the misfit count as they do on one rank.
//!
//! A term is taken apart into a weighted sum. A part that only one rank holds is its own. For a part
//! that several hold alike, the model is traced as a job of one rank, and that trace decides:
//! the part is left to the lowest rank, or to all of them. What it cannot decide is refused, and so
//! is a shared value that several ranks have mixed into their own parts.

mod cells;
mod hints;
mod inside;
mod origin;
mod prune;
mod rules;
mod sources;
mod survey;

pub(crate) use hints::{Hints, TileHint};
pub(crate) use rules::check_closures;

use crate::Error;
use ebbtide_ir::{Op, Program, Site};
use inside::Inside;
use origin::Basis;
use rayon::prelude::*;
use rustc_hash::{FxHashMap, FxHashSet};
use std::sync::Arc;
use survey::{Part, Survey};

/// `on_one_rank` traces the model again, and is called only if there is something to decide.
pub(super) fn count_once(
    program: &mut Program,
    hints: &[Hints],
    on_one_rank: impl FnOnce() -> Option<(Program, Vec<Hints>)>,
) -> Result<(), Error> {
    if program.ranks.len() == 1 {
        return Ok(());
    }
    let turns = most_state(program) + 2;
    let survey = |(rank, hints)| Survey::new(program, rank, hints, turns);
    let mut surveys: Vec<_> = hints.par_iter().enumerate().map(survey).collect();
    let totals = surveys.par_iter().flat_map_iter(Survey::totals).collect();
    surveys.par_iter_mut().for_each(|survey| survey.finish(&totals));
    rules::check_linear(program, &surveys)?;
    let mut copies = later_records(&surveys);
    if surveys.iter().filter(|survey| !survey.terms.is_empty()).count() > 1 {
        cells::check_halos(&surveys)?;
        cells::check_land(&surveys)?;
        cells::check_teams(&surveys)?;
        let job = Job::new(&surveys);
        let is_open = job.shared_parts().next().is_some() || job.team_totals().nth(1).is_some();
        if is_open || job.find_mixed(&|_, _| false).is_some() {
            let serial =
                on_one_rank().map(|(program, hints)| Serial::new(&program, &hints[0], turns));
            job.decide(serial.as_ref(), &mut copies)?;
        }
    }
    let edits: Vec<_> = surveys.iter().zip(&copies).map(|(s, copies)| s.edits(copies)).collect();
    program.ranks.par_iter_mut().zip(edits).for_each(|(rank, edits)| prune::apply(rank, edits));
    Ok(())
}

/// The most arrays that any loop carries.
fn most_state(program: &Program) -> usize {
    let mut most = 0;
    for rank in &program.ranks {
        rank.main.visit(&mut |inst| {
            if matches!(inst.op, Op::TimeLoop { .. } | Op::Repeat { .. }) {
                most = most.max(inst.outs.len());
            }
        });
    }
    most
}

/// For each rank, the records that a lower rank always overwrites. Dropping them only saves work.
fn later_records(surveys: &[Survey]) -> Vec<FxHashSet<u64>> {
    let mut seen = FxHashSet::default();
    let later = |survey: &Survey| {
        let later = survey.records().filter(|record| seen.contains(record)).collect();
        seen.extend(survey.records());
        later
    };
    surveys.iter().map(later).collect()
}

/// What a job of one rank adds to the misfit.
struct Serial {
    /// How many different parts have each form and weight.
    parts: FxHashMap<(u64, u64), usize>,
    /// The weight of all the parts of a form.
    weights: FxHashMap<u64, f64>,
    /// The shapes that each line of the model deals in.
    shapes: FxHashMap<Arc<str>, FxHashSet<Arc<[usize]>>>,
}

impl Serial {
    fn new(program: &Program, hints: &Hints, turns: usize) -> Self {
        let mut survey = Survey::new(program, 0, hints, turns);
        survey.finish(&survey.totals());
        let (mut weights, mut shapes) = <(FxHashMap<_, _>, FxHashMap<_, FxHashSet<_>>)>::default();
        for part in &survey.parts {
            *weights.entry(part.origin.form).or_default() += part.weight;
        }
        program.ranks[0].main.visit(&mut |inst| {
            let shapes = shapes.entry(survey.line(inst.site).clone()).or_default();
            shapes.extend(inst.args.iter().chain(&inst.outs).map(|&x| survey.shape(x).clone()));
            shapes.extend(inside::room(inst, &survey));
        });
        Self { parts: survey.tally(), weights, shapes }
    }

    /// Whether an array is a rank's piece of a field, since its line makes none of that shape here.
    fn is_piece(&self, line: &str, shape: &[usize]) -> bool {
        !shape.is_empty() && self.shapes.get(line).is_some_and(|shapes| !shapes.contains(shape))
    }
}

struct Job<'a> {
    surveys: &'a [Survey<'a>],
    /// The hashes of the values and occasions that several ranks have.
    alike: FxHashSet<u64>,
    /// The ranks that add each part, in the order of their first appearance.
    adders: Vec<Vec<(usize, &'a Part)>>,
}

enum Count {
    Once,
    OnEveryRank,
}

impl<'a> Job<'a> {
    fn new(surveys: &'a [Survey<'a>]) -> Self {
        let mut hashes: Vec<_> = surveys.par_iter().flat_map_iter(Survey::hashes).collect();
        hashes.par_sort_unstable();
        let repeats = hashes.chunk_by(|a, b| a == b).filter(|run| run.len() > 1);
        let (mut adders, mut places) = (Vec::<Vec<_>>::new(), FxHashMap::default());
        for (rank, survey) in surveys.iter().enumerate() {
            for part in &survey.parts {
                let place = *places.entry(part.origin.hash).or_insert(adders.len());
                adders.resize_with(adders.len().max(place + 1), Vec::new);
                adders[place].push((rank, part));
            }
        }
        Self { surveys, alike: repeats.map(|run| run[0]).collect(), adders }
    }

    fn shared_parts(&self) -> impl Iterator<Item = &[(usize, &'a Part)]> {
        self.adders.iter().map(Vec::as_slice).filter(|adders| adders.len() > 1)
    }

    /// Each team's own terms from collectives, but for those whose grids show that they differ.
    fn team_totals(&self) -> impl Iterator<Item = (usize, &'a Part)> {
        self.adders.iter().map(|adders| adders[0]).filter(|&(rank, part)| {
            let survey = &self.surveys[rank];
            let is_total = survey.origin(part.value).is_some_and(|o| o.basis == Basis::Collectives);
            survey.hints.is_in_team && is_total && cells::recipe(survey, part.value).is_none()
        })
    }

    /// Refuses more totals of a kind than one rank has, since the teams may each have all the data.
    fn check_team_totals(&self, serial: &Serial) -> Result<(), Error> {
        let mut left = serial.parts.clone();
        for (rank, part) in self.team_totals() {
            let Some(left) = left.get_mut(&part.kind()) else { continue };
            *left = left.checked_sub(1).ok_or_else(|| {
                let problem = "several teams add a total here, which could be the same one or each \
                               team's own. If it should count once, add it on one rank only. If \
                               every team's should count, add it on each team's first rank with \
                               `own=True`, or in Rust `add_own_misfit`";
                refusal(self.surveys[rank].line(part.site), problem.into())
            })?;
        }
        Ok(())
    }

    /// Adds the parts that each rank must leave out to its `copies`.
    fn decide(&self, serial: Option<&Serial>, copies: &mut [FxHashSet<u64>]) -> Result<(), Error> {
        serial.map_or(Ok(()), |serial| self.check_team_totals(serial))?;
        let tallies: Vec<_> = self.surveys.par_iter().map(Survey::tally).collect();
        for adders in self.shared_parts() {
            let is_in_sum = adders[0].1.is_in_sum;
            match self.count(adders, serial, &tallies) {
                Some(Count::Once) if is_in_sum => return Err(self.summed(adders)),
                None if is_in_sum && serial.is_none() => {}
                Some(Count::Once) => {
                    copies_of(adders).for_each(|(rank, hash)| _ = copies[rank].insert(hash));
                }
                Some(Count::OnEveryRank) => {}
                None => return Err(self.undecided(adders, serial.is_some())),
            }
        }
        let is_piece =
            |line: &str, shape: &[usize]| serial.is_some_and(|s| s.is_piece(line, shape));
        self.find_mixed(&is_piece).map_or(Ok(()), Err)
    }

    fn count(
        &self,
        adders: &[(usize, &Part)],
        serial: Option<&Serial>,
        tallies: &[FxHashMap<(u64, u64), usize>],
    ) -> Option<Count> {
        let (rank, first) = adders[0];
        let is_even = adders.iter().all(|(_, part)| part.kind() == first.kind());
        // Weights that differ from rank to rank are the model's own way of sharing a part out.
        let is_weighed = !is_even && adders.iter().all(|(_, part)| part.times == 1);
        // Nothing in the bare result of a collective can depend on the rank count.
        let is_total = adders.iter().all(|(_, part)| part.is_total && part.weight == 1.0);
        if is_total && serial.is_none_or(|serial| !serial.weights.contains_key(&first.origin.form))
        {
            return Some(Count::Once);
        }
        let Some(serial) = serial else { return is_weighed.then_some(Count::OnEveryRank) };
        let twins = serial.parts.get(&first.kind());
        if is_even && adders.iter().all(|&(rank, _)| tallies[rank].get(&first.kind()) <= twins) {
            return Some(Count::Once);
        }
        // `total / size` and a mean over the ranks trace alike, so a collective's weights prove
        // nothing.
        let weight: f64 = adders.iter().map(|(_, part)| part.weight).sum();
        let is_whole = |whole: &f64| (weight - whole).abs() <= 1e-12 * whole.abs();
        let adds_up = first.origin.basis < Basis::Collectives
            && serial.weights.get(&first.origin.form).is_some_and(is_whole);
        let survey = &self.surveys[rank];
        let is_piece = first.origin.is_uniform
            && serial.is_piece(survey.line(first.site), survey.shape(first.value));
        (adds_up || is_piece || is_weighed).then_some(Count::OnEveryRank)
    }

    /// Looks for a shared value that one rank has inside a part, and that another adds too.
    fn find_mixed(&self, is_piece: &(dyn Fn(&str, &[usize]) -> bool + Sync)) -> Option<Error> {
        let search = |survey| Inside::search(survey, &self.alike, is_piece);
        let found: Vec<_> = self.surveys.par_iter().map(search).collect();
        let mut holders = FxHashMap::<u64, Vec<usize>>::default();
        for (rank, found) in found.iter().enumerate() {
            found.added.iter().for_each(|&hash| holders.entry(hash).or_default().push(rank));
        }
        found.iter().enumerate().find_map(|(rank, found)| {
            found.mixed.iter().find_map(|shared| {
                let other = *holders[&shared.hash].iter().find(|&&other| other != rank)?;
                Some(self.mixed([rank, other], shared.term, shared.site))
            })
        })
    }

    fn undecided(&self, adders: &[(usize, &Part)], has_serial: bool) -> Error {
        let ((rank, part), (other, _)) = (adders[0], adders[1]);
        let why = match has_serial {
            true => "it changes with the rank count, as `total / comm.size` does",
            false => "the model cannot be traced on one rank to compare",
        };
        let problem = format!(
            "ranks {rank} and {other} add the same term to the misfit. It could be one shared term \
             or each rank's own, since {why}. If it should count once, add it on one rank only. \
             {OR_OWN}"
        );
        refusal(self.surveys[rank].line(part.site), problem)
    }

    fn summed(&self, adders: &[(usize, &Part)]) -> Error {
        let ((rank, part), (other, _)) = (adders[0], adders[1]);
        let problem = format!(
            "ranks {rank} and {other} give the same term to this collective, so it would count in the \
             misfit once for each rank. If it should count once, add it by itself, or on one rank \
             only. {OR_OWN}, with no collective"
        );
        refusal(self.surveys[rank].line(part.site), problem)
    }

    fn mixed(&self, [rank, other]: [usize; 2], term: Site, made: Site) -> Error {
        let [term, made] = [term, made].map(|site| self.surveys[rank].line(site));
        let problem = format!(
            "ranks {rank} and {other} both have one value in the misfit, mixed with their own at \
             {made}, so that it would count once for each rank. If it should count once, add it by \
             itself, or on one rank only. {OR_OWN}"
        );
        refusal(term, problem)
    }
}

fn refusal(line: &str, problem: String) -> Error {
    Error::Job(format!("{line}: {problem}"))
}

fn copies_of<'a>(adders: &'a [(usize, &Part)]) -> impl Iterator<Item = (usize, u64)> + 'a {
    adders[1..].iter().map(|(rank, part)| (*rank, part.origin.hash))
}

const OR_OWN: &str = "If every rank's should count, write `add_misfit(x, own=True)`, or in Rust \
                      `add_own_misfit(x)`";
