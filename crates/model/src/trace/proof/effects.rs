//! Sets the terms, records, checks and calls of a job's ranks against those of one rank.

mod digests;

pub use digests::Digest;
pub(in crate::trace) use digests::Wanted;

use super::Share;
use super::cuts::{Cuts, Wholes, sampled_gauges, shared_out};
use super::forms::{Effect, Forms, Kind, Part, Rules};
use super::serial::Serial;
use crate::Grid;
use crate::trace::Trace;
use rayon::prelude::*;
use rustc_hash::{FxHashMap, FxHashSet};
use std::collections::BTreeMap;
use std::sync::Arc;

/// An effect's part, and its line in the model.
type Placed<'a> = (Option<Part>, &'a str);

/// The line that stands in the way of a proof.
type Proved<'a> = Result<(), &'a str>;

/// One rank's.
struct Listed<'a> {
    effects: Vec<Effect>,
    lines: &'a [Arc<str>],
}

impl<'a> Listed<'a> {
    fn new(trace: &'a Trace, rank: usize, effects: Vec<Effect>) -> Self {
        Self { effects, lines: &trace.program.ranks[rank].tables.sites }
    }

    fn placed(&self, effect: &Effect) -> Placed<'a> {
        (effect.part, &self.lines[effect.site.line as usize])
    }

    fn of(&self, kind: &Kind) -> Vec<Placed<'a>> {
        self.effects.iter().filter(|x| x.kind == *kind).map(|x| self.placed(x)).collect()
    }

    /// How often it has each formula of a kind, with its share and its first line.
    fn counts(&self, kind: &Kind) -> Result<FxHashMap<u64, Count<'a>>, &'a str> {
        let mut counts = FxHashMap::default();
        for (part, line) in self.of(kind) {
            let (formula, share) = part.ok_or(line)?;
            let count = counts.entry(formula).or_insert(Count { times: 0, share, line });
            (count.share == share).then_some(()).ok_or(line)?;
            count.times += 1;
        }
        Ok(counts)
    }
}

impl Kind {
    fn in_words(&self) -> String {
        match self {
            Self::Term => "the misfit".into(),
            Self::Record(name) => format!("the output `{name}`"),
            Self::Check | Self::Trial => "a check or the end of a loop".into(),
            Self::Call => "an exchange or a collective".into(),
        }
    }
}

struct Count<'a> {
    times: usize,
    share: Option<Share>,
    line: &'a str,
}

pub(in crate::trace) struct Effects<'a> {
    ranks: Vec<Listed<'a>>,
    serial: Listed<'a>,
}

impl<'a> Effects<'a> {
    /// `None` unless `serial` has one rank, and the job's grid is that rank's, divided among all.
    pub fn of(job: &'a Trace, serial: &'a Trace) -> Option<Self> {
        Self::listed_by(job, serial, Rules::ForBlocks)
    }

    /// The same for plain ranks, and not blocks.
    pub(super) fn with_few_rules(job: &'a Trace, serial: &'a Trace) -> Option<Self> {
        Self::listed_by(job, serial, Rules::Few)
    }

    fn listed_by(job: &'a Trace, serial: &'a Trace, rules: Rules) -> Option<Self> {
        let ([alone], [first, ..]) = (&serial.recorders[..], &job.recorders[..]) else {
            return None;
        };
        let (grid, whole) = (Grid::first_of(first), Grid::first_of(alone));
        let is_like_serial = match (grid, whole) {
            (Some(grid), Some(whole)) => {
                grid.is_like(whole) && grid.tiles().len() == job.recorders.len()
            }
            (grid, whole) => grid.is_none() && whole.is_none(),
        };
        is_like_serial.then(|| Self::guided(job, serial, rules, |_| rules))
    }

    fn guided<'r>(
        job: &'a Trace,
        serial: &'a Trace,
        rules: Rules,
        rules_of: impl Fn(usize) -> Rules<'r> + Sync,
    ) -> Self {
        let guide = Serial::new(serial, rules);
        let of_rank = |rank| {
            Listed::new(job, rank, guide.effects_of(job, rank, grid_of(job, rank), rules_of(rank)))
        };
        Self {
            ranks: (0..job.recorders.len()).into_par_iter().map(of_rank).collect(),
            serial: Listed::new(serial, 0, guide.effects().to_vec()),
        }
    }

    /// For traces that [`of`](Self::of) accepts.
    pub(super) fn with_all_rules(job: &'a Trace, serial: &'a Trace) -> Self {
        Self::with_cuts(job, serial, |cuts| Rules::All(cuts))
    }

    fn with_cuts(
        job: &'a Trace,
        serial: &'a Trace,
        with: for<'r> fn(&'r Cuts<'r>) -> Rules<'r>,
    ) -> Self {
        let wholes = Wholes::of(&serial.program.ranks[0]);
        let parts = shared_out(&job.program, grid_of(job, 0));
        let gauges = sampled_gauges(serial, 0);
        let lacks = (0..parts.len()).any(|rank| sampled_gauges(job, rank) != gauges);
        let all = parts[0].keys().map(|&all| (all, (0..all).into())).collect();
        let of_rank =
            |(rank, own)| Cuts::new(job, rank, grid_of(job, rank), own, &wholes, None, lacks);
        let cuts: Vec<_> = parts.into_par_iter().enumerate().map(of_rank).collect();
        let rules = |rank: usize| with(&cuts[rank]);
        // An array may look like a cut on one rank by chance, as if that has all the gauges.
        let made =
            |rank| Forms::of_rank(job, rank, grid_of(job, rank), rules(rank), None).cuts_made;
        let everywhere = (0..cuts.len()).into_par_iter().map(made).reduce_with(|a, b| &a & &b);
        let alone =
            Cuts::new(serial, 0, grid_of(serial, 0), all, &wholes, everywhere.as_ref(), lacks);
        Self::guided(job, serial, with(&alone), rules)
    }

    /// The first line that keeps any effect from being proved, and what the effect is.
    pub fn first_unproved(&self) -> Option<(&'a str, String)> {
        let formless = [&self.serial].into_iter().chain(&self.ranks).find_map(|rank| {
            let effect = rank.effects.iter().find(|effect| effect.part.is_none())?;
            Some((rank.placed(effect).1, effect.kind.clone()))
        });
        let (line, kind) = formless
            .or_else(|| Some((self.calls_as_serial().err()?, Kind::Call)))
            .or_else(|| Some((self.adds_up().err()?, Kind::Term)))
            .or_else(|| Some((self.checks_all().err()?, Kind::Check)))
            .or_else(|| self.unwritten().next().map(|(x, line)| (line, Kind::Record(x.clone()))))?;
        Some((line, kind.in_words()))
    }

    /// The same if the model has solvers. The ranks must then pass the proof for plain ranks, which knows
    /// of those, and make one rank's checks. Blocks run all of that rank's solvers, which must have forms.
    pub fn first_unproved_with_solvers(
        job: &'a Trace,
        serial: &'a Trace,
    ) -> Option<(&'a str, String)> {
        let lifted = Listed::new(serial, 0, Forms::new(serial).effects);
        let formless = lifted.effects.iter().find(|effect| effect.part.is_none());
        let formless = formless.map(|effect| (lifted.placed(effect).1, effect.kind.clone()));
        let (line, kind) = formless.or_else(|| {
            let all = (job.recorders.len() > 1)
                .then(|| Self::with_cuts(job, serial, |cuts| Rules::AllForBlocks(cuts)))?;
            (all.calls_agree().err().map(|line| (line, Kind::Call)))
                .or_else(|| Some((all.adds_up().err()?, Kind::Term)))
                .or_else(|| Some((all.checks_all().err()?, Kind::Check)))
                .or_else(|| all.unwritten().next().map(|(x, line)| (line, Kind::Record(x.clone()))))
        })?;
        Some((line, kind.in_words()))
    }

    pub(super) fn calls_agree(&self) -> Proved<'a> {
        let first = self.ranks[0].of(&Kind::Call);
        self.ranks.iter().try_for_each(|rank| are_same(&rank.of(&Kind::Call), &first))
    }

    fn calls_as_serial(&self) -> Proved<'a> {
        let wanted = self.serial.of(&Kind::Call);
        self.ranks.iter().try_for_each(|rank| are_same(&rank.of(&Kind::Call), &wanted))
    }

    /// Whether the ranks add each element of each term as often as one rank does.
    pub(super) fn adds_up(&self) -> Proved<'a> {
        let wanted = self.serial.counts(&Kind::Term)?;
        let mut found = FxHashMap::<u64, (usize, usize)>::default();
        for rank in &self.ranks {
            for (formula, Count { times, share, line }) in rank.counts(&Kind::Term)? {
                let due = wanted.get(&formula).ok_or(line)?.times;
                let (part, all) = match share {
                    None => (times, due),
                    Some(Share { own, all }) => (times == due).then_some((own, all)).ok_or(line)?,
                };
                let (sum, _) = found.entry(formula).or_insert((0, all));
                *sum = sum.wrapping_add(part);
            }
        }
        let is_met = |formula| found.get(formula).is_some_and(|(part, all)| part == all);
        wanted.iter().try_for_each(|(formula, x)| is_met(formula).then_some(()).ok_or(x.line))
    }

    /// Whether the ranks check all that one rank does, and nothing else.
    fn checks_all(&self) -> Proved<'a> {
        let wanted = self.serial.counts(&Kind::Check)?;
        let (mut shares, mut met) = (FxHashMap::<u64, usize>::default(), FxHashSet::default());
        for rank in &self.ranks {
            for (formula, Count { share, line, .. }) in rank.counts(&Kind::Check)? {
                wanted.get(&formula).ok_or(line)?;
                let found = shares.entry(formula).or_default();
                *found += share.map_or(0, |share| share.own);
                met.extend(share.is_none_or(|share| share.all == *found).then_some(formula));
            }
        }
        wanted.iter().try_for_each(|(formula, x)| met.contains(formula).then_some(()).ok_or(x.line))
    }

    /// The outputs that are not proved, each with a line that writes it.
    pub(super) fn unwritten(&self) -> impl Iterator<Item = (&Arc<str>, &'a str)> {
        let mut outputs = BTreeMap::new();
        for rank in self.ranks.iter().chain([&self.serial]) {
            for effect in &rank.effects {
                if let Kind::Record(name) = &effect.kind {
                    outputs.entry(name).or_insert(rank.placed(effect).1);
                }
            }
        }
        outputs.into_iter().filter(|&(name, _)| !self.is_written(&Kind::Record(name.clone())))
    }

    /// Whether each rank that writes an output makes one rank's writes, and they leave out no part.
    fn is_written(&self, output: &Kind) -> bool {
        let writes =
            |rank: &Listed| rank.of(output).iter().map(|x| x.0).collect::<Option<Vec<_>>>();
        let (Some(wanted), Some(mut found)) =
            (writes(&self.serial), self.ranks.iter().map(writes).collect::<Option<Vec<_>>>())
        else {
            return false;
        };
        found.retain(|writes| !writes.is_empty());
        let is_covered = |i: usize| {
            let own = found.iter().filter_map(|writes| Some(writes[i].1?.own)).sum();
            found.first().is_some_and(|first| first[i].1.is_none_or(|share| share.all == own))
        };
        found.iter().all(|writes| writes.iter().map(|x| x.0).eq(wanted.iter().map(|x| x.0)))
            && (0..wanted.len()).all(is_covered)
    }
}

/// A rank's first grid, if it is that of rank 0.
fn grid_of(trace: &Trace, rank: usize) -> Option<&Grid> {
    let first = Grid::first_of(&trace.recorders[0])?;
    Grid::first_of(&trace.recorders[rank]).filter(|own| first.is_same(own))
}

fn are_same<'a>(a: &[Placed<'a>], b: &[Placed<'a>]) -> Proved<'a> {
    let alike = a.iter().zip(b).take_while(|(a, b)| a.0 == b.0).count();
    a.get(alike).or(b.get(alike)).map_or(Ok(()), |&(_, line)| Err(line))
}
