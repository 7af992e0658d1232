//! Tells whether the ranks of an ensemble's team add copies of their total, or shares of it.
//!
//! Fewer ranks may lack a member, or give it the same team. But the members run the same lines, so
//! any team that has two sizes shows which numbers on those lines change with a team's size.

use super::counts::is_count;
use super::flow::{Facts, Rules, solve};
use super::parts::Term;
use super::recipe::{Basis, Recipes, hash, name_calls};
use super::{Mark, Marks, turns};
use crate::trace::Trace;
use crate::trace::coverage::Coverage;
use crate::trace::sources::{Source, Sources};
use ebbtide_ir::*;
use rayon::prelude::*;
use rustc_hash::{FxHashMap, FxHashSet};

/// What one team shows: by place, the factor by which its numbers grow from one size to the other.
struct Lesson {
    team: Context,
    /// Which of the other traces shows it.
    source: usize,
    /// Whether it divides the same cells in both. A team across the members gains others.
    has_same_cells: bool,
    factors: FxHashMap<u64, f64>,
    /// The places of the collectives that are not just this team's.
    foreign: FxHashSet<u64>,
}

#[derive(Default)]
pub(in crate::trace) struct Lessons(Vec<Lesson>);

/// What one rank has at a place.
#[derive(Clone, Copy, PartialEq)]
enum Sight {
    /// A plain factor, and a hash of any other plain numbers. A value that is spread over an array
    /// has the number of its copies for a factor.
    Numbers { factor: f64, spread: f64, others: u64 },
    /// A collective of so many ranks, with the recipe of what this one gives if they are summed,
    /// and that gift if it is a plain count.
    Call { name: u64, ranks: usize, gift: Option<(u64, Basis)>, count: Option<f64> },
}

impl Lessons {
    /// Those of the first of the `others` have the first word.
    pub fn new<'a>(job: &Trace, others: impl Iterator<Item = &'a Trace>) -> Self {
        let members = |trace: &Trace, team| {
            let ranks = trace.recorders.iter().filter(|x| x.teams.iter().any(|x| x.0 == team));
            Vec::from_iter(ranks.map(|x| x.rank))
        };
        let (ours, mut lessons) = (std::cell::LazyCell::new(|| sights(job)), Vec::new());
        for (source, other) in others.enumerate() {
            let (theirs, mut seen) =
                (std::cell::LazyCell::new(|| sights(other)), FxHashSet::default());
            let teams = other.recorders.iter().flat_map(|x| &x.teams).map(|x| x.0);
            for team in teams.filter(|&team| seen.insert(team)) {
                let [a, b] = [job, other].map(|trace| members(trace, team));
                if !a.is_empty() && a.len() != b.len() {
                    // If it reads all that the job does, its reads cannot show that it lies across.
                    let read = Coverage::of_ranks(job, a.iter().copied());
                    let has_same_cells = read == Coverage::of_ranks(other, b.iter().copied())
                        && (job.recorders[a[0]].teams.len() == 1 || read != Coverage::of(job));
                    let a = Vec::from_iter(a.into_iter().map(|rank| &ours[rank]));
                    let b = Vec::from_iter(b.into_iter().map(|rank| &theirs[rank]));
                    lessons.push(Lesson::new(team, source, has_same_cells, [a, b]));
                }
            }
        }
        Self(lessons)
    }
}

impl Lesson {
    fn new(
        team: Context,
        source: usize,
        has_same_cells: bool,
        sizes: [Vec<&FxHashMap<u64, Sight>>; 2],
    ) -> Self {
        let (mut factors, mut foreign) = (FxHashMap::default(), FxHashSet::default());
        for &place in sizes[0][0].keys() {
            let seen = sizes.iter().flatten().map(|rank| rank.get(&place).copied());
            let Some(all) = seen.collect::<Option<Vec<_>>>() else { continue };
            let factor = match (all[0], all[sizes[0].len()]) {
                (Sight::Call { ranks, gift, .. }, Sight::Call { ranks: fewer, .. }) => {
                    let (ours, theirs) = all.split_at(sizes[0].len());
                    let is_of_team = is_one_call(ours) && is_one_call(theirs);
                    foreign.extend((!is_of_team).then_some(place));
                    let gives_it =
                        |x: &Sight| matches!(x, Sight::Call { gift: x, .. } if *x == gift);
                    match gift.filter(|_| all.iter().all(gives_it)) {
                        Some((_, Basis::Collectives)) => None,
                        Some(_) => Some(ranks as f64 / fewer as f64),
                        None => match sum(ours).zip(sum(theirs)).filter(|_| is_of_team) {
                            Some((ours, theirs)) => Some(ours / theirs).filter(|x| x.is_normal()),
                            None => Some(1.0),
                        },
                    }
                }
                (first, _) if all.iter().all(|&x| x == first) => Some(1.0),
                (
                    Sight::Numbers { factor, spread, others },
                    Sight::Numbers { factor: its_factor, spread: its_spread, others: its_others },
                ) if others == its_others => Some(factor / its_factor * (spread / its_spread))
                    .filter(|&x| x.is_normal() && x != 1.0),
                _ => None,
            };
            factors.extend(factor.map(|factor| (place, factor)));
        }
        Self { team, source, has_same_cells, factors, foreign }
    }
}

/// Whether these ranks make one call, and no others do.
fn is_one_call(calls: &[Sight]) -> bool {
    let Sight::Call { name: first, ranks, .. } = calls[0] else { return false };
    ranks == calls.len()
        && calls.iter().all(|x| matches!(x, Sight::Call { name, .. } if *name == first))
}

fn sum(calls: &[Sight]) -> Option<f64> {
    calls.iter().map(|x| if let Sight::Call { count, .. } = x { *count } else { None }).sum()
}

/// The whole number that a value is, in whatever shape.
fn count(tables: &Tables, sources: &Sources, value: Value) -> Option<f64> {
    match sources[value] {
        Source::Inst(Inst { op: Op::Reshape, args, .. }) => count(tables, sources, args[0]),
        _ if tables[value].elements() == 1 => {
            sources.numbers(value)?.first().copied().filter(is_count)
        }
        _ => None,
    }
}

/// Names for a rank's collectives and its uses of plain numbers, which hold for any member. Each is
/// made of a line, an operation, and which of how many of those it is.
pub(super) fn places(
    rank: &RankProgram,
    marks: &Marks,
    sources: &Sources,
) -> FxHashMap<Value, u64> {
    let mut lines = FxHashMap::<_, Vec<_>>::default();
    rank.main.visit(&mut |Inst { op, args, outs, site }| {
        let &[out] = &outs[..] else { return };
        let is_call = matches!(marks.get(&out), Some(Mark::Result { .. }));
        let has_numbers = op.is_pure() && args.iter().any(|&x| counts(op, sources.numbers(x)));
        if is_call || has_numbers || *op == Op::Broadcast {
            let line = &rank.tables.sites[site.line as usize];
            lines.entry(hash((line, op.name(), is_call))).or_default().push(out);
        }
    });
    let mut places = FxHashMap::default();
    for (line, outs) in lines {
        places.extend(outs.iter().enumerate().map(|(i, &out)| (out, hash((line, i, outs.len())))));
    }
    places
}

/// Whether an argument is plain, and is not just the zeros that a choice or a padding starts from.
fn counts(op: &Op, numbers: Option<&[f64]>) -> bool {
    numbers.is_some_and(|x| matches!(op, Op::Binary(_)) || x.iter().any(|&x| x != 0.0))
}

/// By the result of a collective, what the rank gives to it. Calls that share a context have none.
fn gifts(marks: &Marks) -> FxHashMap<Value, Option<Value>> {
    let mut given = FxHashMap::default();
    for mark in marks.values() {
        if let Mark::Gives { call, given: gift, .. } = *mark {
            given.entry(call).and_modify(|old| *old = None).or_insert(Some(gift));
        }
    }
    let of_result = |(&out, mark): (&Value, &Mark)| match mark {
        Mark::Result { call, .. } => Some((out, given.get(call).copied().flatten())),
        _ => None,
    };
    marks.iter().filter_map(of_result).collect()
}

/// For each rank, by place.
fn sights(Trace { program, marks, .. }: &Trace) -> Vec<FxHashMap<u64, Sight>> {
    let names = name_calls(&program.ranks, marks);
    let mut holders = FxHashMap::<_, usize>::default();
    for (marks, names) in marks.iter().zip(&names) {
        let results = names.iter().filter(|x| matches!(marks[x.0], Mark::Result { .. }));
        results.for_each(|(_, &name)| *holders.entry(name).or_default() += 1);
    }
    let of_rank = |((rank, marks), calls): ((&RankProgram, &Marks), &FxHashMap<_, _>)| {
        let (tables, sources, gifts) = (&rank.tables, Sources::new(rank), gifts(marks));
        let recipes = Recipes { tables, calls, teamed: &FxHashSet::default() };
        let recipes = solve(&recipes, rank, marks, turns([rank].into_iter()));
        let sight = |(out, place): (Value, u64)| {
            if let Some(&Mark::Result { is_sum, .. }) = marks.get(&out) {
                let (name, given) = (calls[&out], gifts[&out].filter(|_| is_sum));
                let gift = given.and_then(|x| recipes[x]).map(|x| (x.hash, x.basis));
                let count = given.and_then(|x| count(tables, &sources, x));
                return Some((place, Sight::Call { name, ranks: holders[&name], gift, count }));
            }
            let Source::Inst(Inst { op, args, .. }) = sources[out] else { return None };
            let (mut factor, mut others, mut size) = (1.0, 0, 1);
            for (position, &arg) in args.iter().enumerate() {
                match (op, sources.numbers(arg)) {
                    (_, None) => size = size.max(tables[arg].elements()),
                    (Op::Binary(f @ (Binary::Mul | Binary::Div)), Some([first, rest @ ..]))
                        if rest.iter().all(|x| x == first) =>
                    {
                        let is_below = *f == Binary::Div && position == 1;
                        factor *= if is_below { first.recip() } else { *first }
                    }
                    (_, Some(numbers)) => {
                        others = numbers.iter().fold(others, |sum, x| hash((sum, x.to_bits())))
                    }
                }
            }
            let spread = tables[out].elements() as f64 / size as f64;
            Some((place, Sight::Numbers { factor, spread, others }))
        };
        places(rank, marks, &sources).into_iter().filter_map(sight).collect()
    };
    program.ranks.par_iter().zip(marks).zip(&names).map(of_rank).collect()
}

/// How the sum of a value's elements changes from one size of a team to the other.
#[derive(Clone, Copy, Default, PartialEq)]
enum Growth {
    #[default]
    Unknown,
    /// It holds zeros, and so goes with any other.
    Zero,
    By(f64),
}
use Growth::*;

impl Growth {
    fn is(self, factor: f64) -> bool {
        matches!(self, By(x) if (x / factor - 1.0).abs() < 1e-12)
    }

    fn is_fixed(self) -> bool {
        self == Zero || self.is(1.0)
    }

    /// Of a sum, or a choice.
    fn or(self, other: Self) -> Self {
        match (self, other) {
            (Zero, x) | (x, Zero) => x,
            (_, By(factor)) if self.is(factor) => self,
            _ => Unknown,
        }
    }

    fn times(self, other: Self, power: i32) -> Self {
        match (self, other) {
            (By(a), By(b)) => By(a * b.powi(power)),
            (Zero, _) | (_, Zero) => Zero,
            _ => Unknown,
        }
    }
}

/// What is asked of a rank's values.
#[derive(Clone, Copy)]
enum Question<'a> {
    /// How its subtotals are scaled, as a mean is. What is not known to scale them does not,
    /// but a scaling that cannot be followed is unknown.
    Subtotals,
    /// How its totals change, if need be with the scaling of those subtotals.
    Totals(Option<&'a Facts<Growth>>),
}

struct Growing<'a> {
    member: &'a Member<'a>,
    lesson: &'a Lesson,
    question: Question<'a>,
}

impl Growing<'_> {
    /// `of` gives the growth of each traced argument.
    fn step(&self, Inst { op, args, outs, .. }: &Inst, of: impl Fn(Value) -> Growth) -> Growth {
        use Binary::{Add, Div, Mul, Sub};
        let Member { sources, places, .. } = self.member;
        let numbers = places
            .get(&outs[0])
            .map_or(By(1.0), |place| self.lesson.factors.get(place).copied().map_or(Unknown, By));
        let arg = |i: usize| match sources.numbers(args[i]) {
            Some(numbers) if numbers.iter().all(|&x| x == 0.0) => Zero,
            Some(_) => By(1.0),
            None => of(args[i]),
        };
        let is_fixed = |i: usize| arg(i).is_fixed();
        match op {
            Op::Const(numbers) if numbers.iter().all(|&x| x == 0.0) => Zero,
            Op::Const(_) => Unknown,
            op if op.communicates() => Unknown,
            Op::Binary(Mul) => arg(0).times(arg(1), 1).times(numbers, 1),
            Op::Binary(Div) => arg(0).times(arg(1), -1).times(numbers, 1),
            Op::Broadcast => arg(0).times(numbers, 1),
            _ if !numbers.is(1.0) => Unknown,
            Op::Binary(Add | Sub) => arg(0).or(arg(1)),
            Op::Select if is_fixed(0) => arg(1).or(arg(2)),
            Op::Unary(Unary::Neg | Unary::Cast)
            | Op::Reduce { kind: Reduction::Sum, .. }
            | Op::Reshape
            | Op::StopGradient => arg(0),
            _ if (0..args.len()).all(is_fixed) => By(1.0),
            _ => Unknown,
        }
    }

    fn solve(&self) -> Facts<Growth> {
        let Member { rank, marks, .. } = *self.member;
        solve(self, rank, marks, turns([rank].into_iter()))
    }
}

impl Rules for Growing<'_> {
    type Fact = Growth;

    fn made(&self, inst: &Inst, _: Value, facts: &Facts<Growth>) -> Growth {
        if inst.op == Op::Step {
            return By(1.0);
        }
        match (self.question, self.step(inst, |x| facts[x])) {
            (Question::Subtotals, Unknown) if inst.args.iter().all(|&x| facts[x].is_fixed()) => {
                By(1.0)
            }
            (_, growth) => growth,
        }
    }

    fn either(&self, inst: &Inst, out: Value, [a, b, test]: [&Growth; 3]) -> Growth {
        // A loop may take a turn for each of the rank's cells.
        let is_turn = matches!(inst.op, Op::Repeat { .. }) && !inst.outs.contains(&out);
        if is_turn && !test.is_fixed() { Unknown } else { a.or(*b) }
    }

    fn marked(&self, out: Value, mark: &Mark, growth: Growth, _: &Facts<Growth>) -> Growth {
        let Member { places, gifts, teamed, .. } = self.member;
        let (Mark::Result { is_sum, .. }, Question::Totals(subtotals)) = (mark, self.question)
        else {
            return if matches!(mark, Mark::Result { .. }) { By(1.0) } else { growth };
        };
        // A rank may be in several teams, and one shows nothing of another's total.
        let shows = |x: &&u64| !(teamed.contains(&out) && self.lesson.foreign.contains(x));
        let factor = places.get(&out).filter(shows).and_then(|x| self.lesson.factors.get(x));
        let gift = subtotals.zip(gifts[&out].filter(|_| *is_sum)).map(|(all, gift)| all[gift]);
        factor.map_or(Unknown, |&x| By(x).times(gift.unwrap_or(By(1.0)), 1))
    }
}

/// A rank that gets a result at a line where several teams each make a call.
struct Member<'a> {
    rank: &'a RankProgram,
    marks: &'a Marks,
    sources: Sources<'a>,
    places: FxHashMap<Value, u64>,
    gifts: FxHashMap<Value, Option<Value>>,
    /// Those results.
    teamed: FxHashSet<Value>,
}

impl Member<'_> {
    /// Whether one of the rank's own sums divides something that goes into these, as in a weighted
    /// mean. No plain number shows how that changes with its share.
    fn has_average(&self, values: &[Value]) -> bool {
        let (mut divisors, mut found) = (Vec::new(), false);
        self.sources.walk(values.iter().copied(), |_, source| {
            if let Source::Inst(Inst { op: Op::Binary(Binary::Div), args, .. }) = source {
                divisors.push(args[1]);
            }
            source.inputs().to_vec()
        });
        self.sources.walk(divisors, |value, source| {
            let is_own =
                self.rank.tables[value].elements() == 1 && !self.gifts.contains_key(&value);
            found |= is_own && matches!(source, Source::Inst(Inst { op: Op::Reduce { .. }, .. }));
            if is_own { source.inputs().to_vec() } else { Vec::new() }
        });
        found
    }
}

/// What the ranks of a team add, if they add a part alike.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Adding {
    Copies,
    /// It changes with the team's size. The first of the other traces may be what shows that.
    Shares {
        is_by_first: bool,
    },
    /// No team has two sizes.
    Unseen,
}

/// What the lessons say of such a rank's values.
pub(super) struct Growths<'a>(Member<'a>, Vec<(&'a Lesson, [Facts<Growth>; 2])>);

impl<'a> Growths<'a> {
    /// `teamed` has the lines at which several teams each make a collective call.
    pub fn new(
        trace: &'a Trace,
        number: usize,
        teamed: &FxHashSet<&str>,
        lessons: &'a Lessons,
    ) -> Option<Self> {
        let (rank, marks) = (&trace.program.ranks[number], &trace.marks[number]);
        let is_teamed = |mark: &Mark| {
            matches!(mark, Mark::Result { team: Some(_), site, .. }
                if teamed.contains(&*rank.tables.sites[site.line as usize]))
        };
        let teamed = FxHashSet::from_iter(marks.iter().filter(|x| is_teamed(x.1)).map(|x| *x.0));
        if teamed.is_empty() {
            return None;
        }
        let sources = Sources::new(rank);
        let (places, gifts) = (places(rank, marks, &sources), gifts(marks));
        let member = Member { rank, marks, sources, places, gifts, teamed };
        let mut lessons = Vec::from_iter(&lessons.0);
        let is_own = |x: &Lesson| trace.recorders[number].teams.iter().any(|own| own.0 == x.team);
        lessons.sort_by_key(|x| (x.source, !is_own(x)));
        let learn = |lesson| {
            let ask = |question| Growing { member: &member, lesson, question }.solve();
            let subtotals = ask(Question::Subtotals);
            (lesson, [ask(Question::Totals(None)), ask(Question::Totals(Some(&subtotals)))])
        };
        let answers = lessons.into_iter().map(learn).collect();
        Some(Self(member, answers))
    }

    /// Whether a value is given to a team's count that is the same for any size of the team.
    pub fn is_counted_whole(&self, given: Value) -> bool {
        let Member { rank, sources, gifts, teamed, .. } = &self.0;
        let is_whole =
            |&x: &Value| self.1.first().is_some_and(|(_, [totals, _])| totals[x].is(1.0));
        count(&rank.tables, sources, given).is_some()
            && teamed.iter().any(|x| gifts[x] == Some(given) && is_whole(x))
    }

    /// Of a part that is made from a team's total, if the lessons cover it.
    /// `weighings` lead from it to its `term`, in the program's order.
    pub fn adding(&self, part: Value, weighings: &[Value], term: &Term) -> Option<Adding> {
        let (member, mut is_teamed, mut gifts) = (&self.0, false, Vec::new());
        member.sources.walk([part], |value, source| {
            is_teamed |= member.teamed.contains(&value);
            let Some(&gift) = member.gifts.get(&value) else { return source.inputs().to_vec() };
            gifts.extend(gift);
            Vec::new()
        });
        if self.1.is_empty() {
            return is_teamed.then_some(Adding::Unseen);
        }
        self.1.iter().filter(|_| is_teamed).find_map(|(lesson, answers)| {
            let growing = Growing { member, lesson, question: Question::Totals(None) };
            let [of_totals, with_means] = answers.each_ref().map(|facts| {
                let mut held = FxHashMap::from_iter([(part, facts[part])]);
                weighings.iter().fold(facts[part], |_, &out| {
                    let growth = match member.sources[out] {
                        // The other summands are other parts. One that is added again may be
                        // added for each of the rank's cells.
                        Source::Inst(Inst {
                            op: Op::Binary(Binary::Add | Binary::Sub),
                            args,
                            ..
                        }) => match (held.get(&args[0]), held.get(&args[1])) {
                            (Some(&growth), None) | (None, Some(&growth)) => growth,
                            _ => Unknown,
                        },
                        Source::Inst(inst) => {
                            growing.step(inst, |x| held.get(&x).copied().unwrap_or(facts[x]))
                        }
                        _ => Unknown,
                    };
                    *held.entry(out).or_insert(growth)
                })
            });
            let is_fixed = |&(test, _): &(Value, bool)| {
                member.sources.numbers(test).is_some() || answers[0][test].is_fixed()
            };
            match (of_totals, with_means) {
                _ if !term.conditions.iter().all(is_fixed) => None,
                _ if with_means.is(1.0) => Some(Adding::Copies),
                _ if of_totals.is(1.0) => None,
                (By(_), By(_)) if lesson.has_same_cells && !member.has_average(&gifts) => {
                    Some(Adding::Shares { is_by_first: lesson.source == 0 })
                }
                _ => None,
            }
        })
    }
}
