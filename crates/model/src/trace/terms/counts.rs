//! Collectives of plain counts, such as `allreduce(1.0)`, whose results are known while tracing.
//!
//! Where such a result changes with the rank count, the rules are shown a copy of the program that
//! has the number in its place. It then counts as `comm.size` does. The job's own program is kept.

use super::cells::number;
use super::recipe::{hash, name_calls};
use super::{Mark, Marks};
use crate::trace::Trace;
use crate::trace::sources::{Source, Sources};
use ebbtide_ir::*;
use rustc_hash::FxHashMap;
use std::borrow::Cow;

/// A trace as the rules see it.
pub(super) struct View<'a> {
    pub ranks: Cow<'a, [RankProgram]>,
    pub marks: Cow<'a, [Marks]>,
}

/// By the name of its call, each result whose elements have a known sum.
type Known = FxHashMap<u64, Option<Count>>;

#[derive(Clone, Copy)]
struct Count {
    sum: f64,
    givers: usize,
    line: u64,
    is_scalar: bool,
}

impl Count {
    /// What it has in common with its like in another team: its line, and whether it may count ranks.
    fn likeness(&self) -> (u64, bool) {
        (self.line, self.sum == self.givers as f64)
    }
}

/// Other numbers may have been rounded, and would then differ where they are meant to be the same.
fn is_count(x: &f64) -> bool {
    *x == f64::from(*x as u32)
}

impl<'a> From<&'a Trace> for View<'a> {
    fn from(trace: &'a Trace) -> Self {
        Self { ranks: (&trace.program.ranks).into(), marks: (&trace.marks).into() }
    }
}

/// Puts in the counts that differ between a job and its serial run.
pub(super) fn put_in<'a>(job: &mut View<'a>, serial: &mut View<'a>) {
    let (mut ours, mut theirs) = (job.known(), serial.known());
    // A team that one rank lacks goes by the one that it has on that line, if its size differs.
    let mut changes = FxHashMap::<_, bool>::default();
    for (x, y) in ours.iter().filter_map(|(name, x)| x.zip(*theirs.get(name)?)) {
        if x.givers != y.givers {
            *changes.entry(x.likeness()).or_default() |= x.sum != y.sum;
        }
    }
    ours.retain(|name, x| {
        x.is_some_and(|x| match theirs.get(name) {
            Some(y) => y.is_some_and(|y| y.sum != x.sum),
            None => *changes.get(&x.likeness()).unwrap_or(&x.is_scalar),
        })
    });
    theirs.retain(|name, _| ours.contains_key(name));
    job.put_in(&ours);
    serial.put_in(&theirs);
    super::repeats::put_in(job, serial);
}

impl View<'_> {
    fn known(&self) -> Known {
        // By call and team: what has been given so far, unless some of it is traced.
        let mut totals = FxHashMap::<_, Option<Vec<(f64, Reduction)>>>::default();
        let mut results = Vec::new();
        let names = name_calls(&self.ranks, &self.marks);
        for ((rank, marks), names) in self.ranks.iter().zip(&*self.marks).zip(&names) {
            let sources = std::cell::LazyCell::new(|| Sources::new(rank));
            let mut calls = FxHashMap::<_, (Vec<_>, Vec<_>)>::default();
            for (&value, mark) in marks {
                match *mark {
                    Mark::Gives { call, given, combined } => {
                        calls.entry(call).or_default().0.push((given, combined))
                    }
                    Mark::Result { call, team, site, .. } => {
                        calls.entry(call).or_default().1.push((value, team, site))
                    }
                    _ => {}
                }
            }
            for (call, (gifts, outs)) in calls {
                let &[(out, team, site)] = &outs[..] else { continue };
                let plain = |&(given, combined): &(Value, Reduction)| {
                    let unshaped = match sources[given] {
                        Source::Inst(Inst { op: Op::Reshape, args, .. }) => args[0],
                        _ => given,
                    };
                    let (numbers, size) =
                        (sources.numbers(unshaped)?, rank.tables[given].elements());
                    let sum = numbers.iter().sum::<f64>() * (size / numbers.len().max(1)) as f64;
                    (numbers.iter().all(is_count) && (size == 1 || combined == Reduction::Sum))
                        .then_some((sum, combined))
                };
                let size = rank.tables[out].elements();
                let is_gathered = |x: &(Value, _)| rank.tables[x.0].elements() == 1;
                let is_one_number =
                    gifts.len() <= 1 && (size == 1 || gifts.iter().all(is_gathered));
                let own = is_one_number.then(|| gifts.iter().map(plain).collect()).flatten();
                let all = totals.entry((call, team)).or_insert(Some(Vec::new()));
                *all = all.take().zip(own).map(|(mut all, own): (_, Vec<_>)| {
                    all.extend(own);
                    all
                });
                let line = hash(&rank.tables.sites[site.line as usize]);
                results.push((names[&out], (call, team), line, &rank.tables[out]));
            }
        }
        let total = |gifts: &Option<Vec<(f64, Reduction)>>| {
            let combine = |(a, _), (b, kind)| (combine(kind, a, b), kind);
            let gifts = gifts.as_ref()?;
            Some((gifts.iter().copied().reduce(combine)?.0, gifts.len()))
        };
        let totals = FxHashMap::from_iter(totals.iter().map(|(key, gifts)| (key, total(gifts))));
        let of_result = |&(name, key, line, ty): &(u64, _, u64, &Type)| {
            let total = totals[&key].filter(|&(_, givers)| [1, givers].contains(&ty.elements()));
            (
                name,
                total.map(|(sum, givers)| Count {
                    sum,
                    givers,
                    line,
                    is_scalar: ty.shape.is_empty(),
                }),
            )
        };
        results.iter().map(of_result).collect()
    }

    fn put_in(&mut self, known: &Known) {
        if known.is_empty() {
            return;
        }
        let names = name_calls(&self.ranks, &self.marks);
        let ranks = self.ranks.to_mut().iter_mut().zip(self.marks.to_mut());
        for ((RankProgram { tables, main }, marks), names) in ranks.zip(names) {
            let mut numbers = FxHashMap::default();
            marks.retain(|out, mark| {
                let result = names.get(out).filter(|_| matches!(mark, Mark::Result { .. }));
                let result = result.and_then(|name| *known.get(name)?);
                numbers.extend(result.map(|x| (*out, (x.sum.to_bits(), true))));
                result.is_none() || !tables[*out].shape.is_empty()
            });
            // Of an array only the sum is known.
            main.visit(&mut |inst| {
                if let Op::Reshape | Op::Reduce { kind: Reduction::Sum, .. } = inst.op {
                    numbers.extend(numbers.get(&inst.args[0]).map(|&x| (inst.outs[0], x)));
                }
            });
            numbers.retain(|&x, _| tables[x].shape.is_empty());
            fold(main, tables, &mut numbers);
        }
    }
}

fn combine(kind: Reduction, a: f64, b: f64) -> f64 {
    match kind {
        Reduction::Sum => a + b,
        Reduction::Product => a * b,
        Reduction::Min => a.min(b),
        Reduction::Max => a.max(b),
    }
}

/// Makes constants of the results, and of the arithmetic on them. `numbers` has the bits of each
/// plain number, and whether it comes from a result.
pub(super) fn fold(
    block: &mut Block,
    tables: &Tables,
    numbers: &mut FxHashMap<Value, (u64, bool)>,
) {
    for inst in &mut block.insts {
        inst.op.blocks_mut().for_each(|nested| fold(nested, tables, numbers));
        let &[out] = &inst.outs[..] else { continue };
        let args = || inst.args.iter().map(|arg| numbers.get(arg));
        let found = match &inst.op {
            _ if numbers.contains_key(&out) => numbers.get(&out).copied(),
            _ if !tables[out].shape.is_empty() => None,
            Op::Const(plain) => Some((plain[0].to_bits(), false)),
            Op::Unary(Unary::Cast) if tables[out].dtype != DType::Float => None,
            Op::Unary(_) | Op::Binary(_) | Op::Reshape if args().all(|x| x.is_some()) => {
                let bits = number(&inst.op, args().map(|x| Some(x?.0)).collect());
                bits.map(|bits| (bits, args().flatten().any(|x| x.1)))
            }
            _ => None,
        };
        numbers.extend(found.map(|found| (out, found)));
        if let Some((bits, true)) = found {
            (inst.op, inst.args) = (Op::Const([f64::from_bits(bits)].into()), Vec::new());
        }
    }
}
