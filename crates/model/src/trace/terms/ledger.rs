//! Sets what all the ranks add to one total against what a job of one rank adds to it.

use super::cells::{Cells, is_zero};
use super::declared::WORDS;
use super::flow::Facts;
use super::kind::Kind;
use super::parts::{Part, Term};
use super::recipe::{Basis, Recipe, hash};
use super::survey::{Comparison, Survey};
use super::tally::Tally;
use super::{Made, Mark, Role};
use crate::Error;
use ebbtide_ir::{Reduction, Site, Type};
use rayon::prelude::*;
use rustc_hash::{FxHashMap, FxHashSet};
use std::collections::BTreeMap;

/// One part of one rank's term.
#[derive(Clone, Copy)]
pub(super) struct Entry<'a> {
    /// `None` for the job of one rank.
    pub rank: Option<usize>,
    pub survey: &'a Survey<'a>,
    pub kinds: &'a Facts<Kind>,
    pub term: &'a Term,
    /// The term's place among its rank's.
    pub index: usize,
    pub part: Part,
}

/// What must be done to the ranks' programs for a total to come out right.
#[derive(Default)]
pub(super) struct Verdict<'a> {
    /// The parts that another rank adds.
    pub copies: Vec<Entry<'a>>,
    /// The parts that must be zero on land, and whether in their halos too.
    pub checks: Vec<(Entry<'a>, bool)>,
    /// The first part that could not be settled. It is left as it was written.
    pub objection: Option<Error>,
    /// A part that may be a copy or a share, for all that the serial run shows.
    pub doubt: Option<String>,
}

pub(in crate::trace) const OR_OWN: &str = "If every rank's should count as it is, write `add_misfit(x, own=True)`, or in Rust `add_own_misfit(x)`";

pub(super) fn mixed(survey: &Survey, term: &Term, site: Site) -> Error {
    let problem = format!(
        "{} makes a value from one rank's or one team's share that the others' cannot complete, as a maximum or the \
         square of a subtotal does. Use `comm.sum`, `grid.sum` or `comm.allreduce` there first",
        survey.text(site)
    );
    refusal(survey, term, &problem)
}

pub(super) fn refusal(survey: &Survey, term: &Term, problem: &str) -> Error {
    let what = if term.call.is_some() {
        "the misfit depends on this collective, which"
    } else {
        "this term"
    };
    Error::Job(format!(
        "{}: {what} may change with the rank count: {problem}",
        survey.text(term.site)
    ))
}

impl Entry<'_> {
    pub fn cells(&self) -> &Cells {
        &self.survey.cells[self.part.value]
    }

    fn kind(&self) -> Kind {
        self.kinds[self.part.value]
    }

    fn line(&self) -> u64 {
        self.survey.line(self.term.site)
    }

    fn refusal(&self, problem: &str) -> Error {
        refusal(self.survey, self.term, problem)
    }

    fn conditions(&self) -> impl Iterator<Item = Kind> {
        self.term.conditions.iter().map(|&(test, _)| self.kinds[test])
    }

    /// Its weight over all steps. Plain numbers are all multiples of one value.
    fn weight(&self) -> f64 {
        self.part.weight
            * self.survey.number(self.part.value).unwrap_or(1.0)
            * self.term.times as f64
    }

    /// Stands for all but its weight, if other ranks could have the very same.
    fn identity(&self) -> Option<u64> {
        let Recipe { elements, .. } = self.survey.recipes[self.part.value]?;
        let elements = self.survey.number(self.part.value).map_or(elements, |_| 0);
        Some(hash((elements, self.part.scale, self.survey.occasion(self.term)?)))
    }

    /// Stands for its traced factors and, to twelve digits, its weight.
    fn factor(&self) -> u64 {
        hash((self.part.scale, self.part.weight.to_bits().wrapping_add(1 << 11) >> 12))
    }

    /// Whether it has no cells to count: data or messages decide what is in it, or when it comes.
    fn is_in_slots(&self) -> bool {
        let (cells, is_masked) = (self.cells(), is_zero(self.cells().blank));
        let is_own_time =
            self.conditions().any(|kind| matches!(kind, Kind::Local(_) | Kind::Cells));
        let is_told =
            self.term.conditions.iter().any(|&(test, _)| self.survey.cells[test].has_mail);
        let is_placed =
            cells.has_slots && (is_masked || cells.has_mail) && !cells.tally(false).has_names();
        self.kind() != Kind::Whole && (is_placed || (is_masked && is_own_time) || is_told)
    }

    /// Whether it is made from the results of collectives.
    pub fn is_total(&self) -> bool {
        self.survey.recipes[self.part.value].is_some_and(|x| x.basis == Basis::Collectives)
    }

    fn is_without_land(&self) -> bool {
        matches!(self.survey.marks.get(&self.part.value), Some(Mark::Field(field)) if field.made == Made::WithoutLand)
    }

    /// Refuses what no sum over the ranks could make right.
    fn check_kind(&self) -> Result<(), Error> {
        let is_by_hand = self.cells().has_mail && self.is_in_slots();
        for kind in self.conditions() {
            if let Kind::Subtotal(site) | Kind::Mixed(site) = kind {
                return Err(mixed(self.survey, self.term, site));
            }
        }
        match self.kind() {
            Kind::Subtotal(site) | Kind::Mixed(site) => Err(mixed(self.survey, self.term, site)),
            Kind::Local(site) if !is_by_hand => Err(self.refusal(&format!(
                "{} uses a number that it does not use on one rank, such as `comm.rank` or the size of a rank's share. \
                 Use the size of the whole, and add what should count once on one rank only",
                self.survey.text(site)
            ))),
            _ => Ok(()),
        }
    }
}

fn grouped<'a>(
    entries: Vec<Entry<'a>>,
    key: impl Fn(&Entry) -> Option<u64>,
) -> (Vec<Vec<Entry<'a>>>, Vec<Entry<'a>>) {
    let (mut groups, mut places, mut rest) =
        (Vec::<Vec<_>>::new(), FxHashMap::default(), Vec::new());
    for entry in entries {
        let Some(key) = key(&entry) else {
            rest.push(entry);
            continue;
        };
        let place = *places.entry(key).or_insert(groups.len());
        groups.resize_with(groups.len().max(place + 1), Vec::new);
        groups[place].push(entry);
    }
    (groups, rest)
}

impl<'a> Verdict<'a> {
    /// `entries` are in the order of their ranks, with those of the job of one rank last.
    /// `subtotals` are the types of those that the model sends.
    pub fn reach(
        entries: Vec<Entry<'a>>,
        comparison: &Comparison,
        subtotals: &FxHashSet<Type>,
    ) -> Self {
        let mut verdict = Self::default();
        let factors =
            FxHashSet::from_iter(entries.iter().filter(|x| x.rank.is_none()).map(Entry::factor));
        let mut unmatched = FxHashSet::from_iter(gathered_by_hand(&entries, subtotals));
        let (alike, mut rest) = grouped(entries, |entry| entry.identity());
        let mut shared = FxHashSet::default();
        for group in alike {
            let is_matched = group[0].rank.is_some() && group[group.len() - 1].rank.is_none();
            let of_job = &group[..group.partition_point(|entry| entry.rank.is_some())];
            let is_copied = are_alike(of_job) && group[0].is_shared_total(comparison);
            if are_alike(of_job)
                && !is_copied
                && group[0].term.call.is_none()
                && group[0].is_of_a_team()
            {
                let line = group[0].survey.text(group[0].term.site);
                verdict.doubt.get_or_insert(format!(
                    "{line}: several ranks add this term alike, and it is their team's total with a weight that \
                     one rank lacks, so it may be a copy or a share. {WORDS}"
                ));
            } else if is_matched && is_copied && group[0].is_mean_over_ranks(comparison) {
                verdict.leave_to_first(of_job);
                continue;
            } else if is_matched && !group.iter().any(Entry::is_in_slots) {
                verdict.whole(&group);
                verdict.checks.extend(group.iter().map(|&entry| (entry, false)));
                continue;
            } else if is_copied && !is_matched {
                verdict.leave_to_first(&group);
                shared.insert(group[0].line());
                continue;
            }
            rest.extend(group);
        }
        // What one rank adds in the place of such a total has nothing to be set against.
        rest.retain(|entry| entry.rank.is_some() || !shared.contains(&entry.line()));
        unmatched.extend(shared);
        rest.sort_by_key(|entry| (entry.rank.is_none(), entry.rank));
        for entry in rest.iter().filter(|entry| entry.rank.is_some()) {
            entry.check_kind().unwrap_or_else(|objection| verdict.object(objection));
            if entry.is_in_slots() && (factors.is_empty() || factors.contains(&entry.factor())) {
                unmatched.insert(entry.line());
            }
        }
        let (lines, others) =
            grouped(rest, |x| Some(x.line()).filter(|line| !unmatched.contains(line)));
        for entry in others.into_iter().filter(|entry| entry.rank.is_some()) {
            match entry.kind() {
                Kind::Whole => verdict.object(entry.refusal(UNEVEN)),
                _ => verdict.checks.push((entry, entry.cells().is_padded())),
            }
        }
        // A model may add on one line what it adds on another with one rank.
        let open = Vec::from_iter(lines.into_iter().filter(|line| !verdict.covers(line)).flatten());
        if !open.is_empty() && !verdict.covers(&open) {
            verdict.object(open[0].refusal(UNEVEN));
        }
        verdict.with_needed_checks()
    }

    /// With no serial run, the entries only have to leave out land, halos and ghosts.
    pub fn alone(entries: Vec<Entry<'a>>) -> Self {
        let doubt = entries.iter().find(|entry| entry.cells().has_ghosts).map(|entry| {
            format!(
                "{}: this term takes some of a mesh's nodes or elements that a neighbour holds too, and no run on one \
                 rank shows how often those count. Pick only the rank's own, with `interior` or `owns_element`. {OR_OWN}",
                entry.survey.text(entry.term.site)
            )
        });
        let checks = entries.into_iter().map(|x| (x, x.cells().is_padded())).collect();
        Self { checks, doubt, ..Self::default() }.with_needed_checks()
    }

    fn with_needed_checks(mut self) -> Self {
        self.checks.retain(|(entry, _)| entry.rank.is_some() && !entry.is_without_land());
        let is_sum = |entry: &Entry| entry.term.combined == Reduction::Sum;
        let takes_land =
            |(x, halo): &mut (Entry, bool)| !is_sum(x) && x.cells().counted(*halo).is_some();
        let unmasked = Vec::from_iter(self.checks.extract_if(.., takes_land));
        if let Some((entry, _)) = unmasked.first() {
            self.object(entry.refusal(
                "it takes in land or a halo. Use `grid.max` or `grid.min`, or take `interior`",
            ));
        }
        self
    }

    fn object(&mut self, objection: Error) {
        self.objection.get_or_insert(objection);
    }

    /// Settles a part that one rank adds too: the ranks share it out, or it is left to the first. If
    /// they do both with one value, each of its uses is settled by itself.
    fn whole(&mut self, group: &[Entry<'a>]) {
        let settled = |uses: Vec<Vec<Entry<'a>>>| {
            uses.into_iter().map(|x| Some((Counting::of(&x)?, x))).collect::<Option<Vec<_>>>()
        };
        let Some(uses) = settled(vec![group.to_vec()]).or_else(|| settled(uses(group))) else {
            return self.object(group[0].refusal(UNLIKE_WEIGHTS));
        };
        let is_extreme = matches!(group[0].term.combined, Reduction::Min | Reduction::Max);
        for (counting, entries) in uses {
            if counting == Counting::Copies && !is_extreme {
                self.leave_to_first(&entries);
            }
        }
    }

    fn leave_to_first(&mut self, group: &[Entry<'a>]) {
        let copies = group.iter().filter(|entry| entry.rank > group[0].rank);
        match copies.clone().find(|entry| entry.part.is_carried || entry.term.call.is_some()) {
            Some(entry) => self.object(entry.refusal(SHARED)),
            None => self.copies.extend(copies),
        }
    }

    /// Whether the ranks have each cell as often as one rank has, if need be without their halos.
    fn covers(&mut self, entries: &[Entry<'a>]) -> bool {
        let balances = |&drops_halo: &bool| {
            let tally = |entry: &Entry| {
                let times = if entry.rank.is_some() {
                    entry.term.times
                } else {
                    entry.term.times.wrapping_neg()
                };
                let number = entry.survey.number(entry.part.value).map(f64::to_bits);
                let whole = entry.survey.recipes[entry.part.value]
                    .filter(|_| entry.kind() == Kind::Whole && entry.cells().axes.is_empty());
                let key = (
                    entry.factor(),
                    entry.survey.occasion(entry.term),
                    number,
                    whole.map(|x| x.elements),
                );
                (key, entry.cells().tally(drops_halo).times(times))
            };
            let mut sums = FxHashMap::<_, Tally>::default();
            for (key, tally) in entries.par_iter().map(tally).collect::<Vec<_>>() {
                sums.entry(key).and_modify(|sum| *sum = sum.plus(tally)).or_insert(tally);
            }
            sums.values().all(|sum| sum.is_zero())
        };
        let found = [false, true].into_iter().find(balances);
        // A shifted tile has a halo on one side, and none of its cells is one too many.
        let is_shifted =
            |x: &Cells| !x.is_padded() && x.axes.iter().any(|axis| axis.has(Role::Halo));
        let checks = |halo| entries.iter().map(move |&x| (x, halo && !is_shifted(x.cells())));
        self.checks.extend(found.into_iter().flat_map(checks));
        found.is_some()
    }
}

/// What the ranks add of a part that one rank adds too.
#[derive(PartialEq)]
enum Counting {
    Copies,
    Shares,
}

impl Counting {
    fn of(group: &[Entry]) -> Option<Self> {
        let weights = weights(group);
        let (serial, first) = (*weights.get(&None)?, weights[&Some(group[0].rank?)]);
        let is_serial = |weight: f64| (weight - serial).abs() <= 1e-12 * serial.abs();
        if weights.values().all(|&weight| is_serial(weight)) {
            return Some(Self::Copies);
        }
        let total: f64 = weights.iter().filter(|(rank, _)| rank.is_some()).map(|x| x.1).sum();
        // `total / size` and a mean over the ranks trace alike, so its weights prove nothing.
        let may_be_mean = group[0].is_total() && is_serial(first * (weights.len() - 1) as f64);
        (is_serial(total) && !may_be_mean).then_some(Self::Shares)
    }
}

/// The entries by their line, and by their order among their rank's on it.
fn uses<'a>(group: &[Entry<'a>]) -> Vec<Vec<Entry<'a>>> {
    let (mut counts, mut uses) = (FxHashMap::<_, usize>::default(), BTreeMap::<_, Vec<_>>::new());
    for &entry in group {
        let order = counts.entry((entry.rank, entry.line())).or_default();
        *order += 1;
        uses.entry((entry.line(), *order)).or_default().push(entry);
    }
    uses.into_values().collect()
}

/// The lines at which a single rank adds the subtotals that others have sent it.
fn gathered_by_hand(entries: &[Entry], subtotals: &FxHashSet<Type>) -> impl Iterator<Item = u64> {
    let mut adders = FxHashMap::<_, FxHashSet<_>>::default();
    for entry in entries.iter().filter(|x| x.rank.is_some() && x.kind() == Kind::Received) {
        if subtotals.contains(&entry.survey.tables[entry.part.value]) {
            adders.entry(entry.line()).or_default().insert(entry.rank);
        }
    }
    adders.into_iter().filter(|(_, ranks)| ranks.len() == 1).map(|(line, _)| line)
}

pub(super) const UNLIKE_WEIGHTS: &str = "the ranks add one value with weights that are not those of one rank, as in `total / comm.size`. \
    If it should count once, add it by itself, or on one rank only";

const SHARED: &str = "a value that the ranks hold alike is summed here with their own, and would count once for each rank. \
    If it should count once, add it by itself, or on one rank only";

const UNEVEN: &str = "between them, the ranks do not add the cells that one rank does, each once and with the same weight and neighbours. \
    Look for slices that overlap or leave gaps, a halo, a mean over a rank's share, or a shared value among its own. \
    Take `interior` of a padded field, and add what should count once by itself, or on one rank only";

/// Whether several ranks add a part, all with one weight.
fn are_alike(group: &[Entry]) -> bool {
    let weights = weights(group);
    weights.len() > 1 && weights.values().all(|weight| *weight == weights[&group[0].rank])
}

fn weights(group: &[Entry]) -> BTreeMap<Option<usize>, f64> {
    let mut weights = BTreeMap::new();
    group.iter().for_each(|entry| *weights.entry(entry.rank).or_default() += entry.weight());
    weights
}
