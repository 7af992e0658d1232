//! Masks and lists of cells that come in messages, but are known while tracing, as a partition is
//! that one rank works out for the others.

use super::counts::View;
use super::{Mark, Marks, hash};
use crate::trace::sources::Sources;
use ebbtide_ir::*;
use rustc_hash::{FxHashMap, FxHashSet};

/// A rank, and one of its values.
pub(super) type Place = (usize, Value);

/// Those by which the `job`'s ranks leave cells out, each with a hash of its numbers. One that the
/// `fewer` ranks use too, such as a mask of land, deals out no work.
pub(super) fn partitions(job: &View, fewer: &View) -> FxHashMap<Place, u64> {
    let mut found = Plain::of(job).choices(true);
    if !found.is_empty() {
        let known = FxHashSet::from_iter(Plain::of(fewer).choices(false).into_values());
        found.retain(|_, numbers| !known.contains(numbers));
    }
    found
}

/// The values that depend on no input and on no loop's state.
struct Plain<'a> {
    ranks: &'a [RankProgram],
    /// Each comes after its operands.
    steps: Vec<(Place, &'a Inst, Vec<Place>)>,
    senders: Senders,
    /// Whether a message leads to it.
    is_mailed: FxHashMap<Place, bool>,
}

impl<'a> Plain<'a> {
    fn of(View { ranks, marks }: &'a View) -> Self {
        let (senders, mut steps, mut is_mailed) =
            (senders(ranks, marks), vec![], FxHashMap::default());
        loop {
            let found = steps.len();
            for (rank, program) in ranks.iter().enumerate() {
                program.main.visit(&mut |inst| {
                    let Some(place) = inst.outs.first().map(|&out| (rank, out)) else { return };
                    let operands = match senders.get(&place) {
                        _ if is_mailed.contains_key(&place) => return,
                        Some((sent, _)) => sent.clone(),
                        None if inst.op.is_pure() => inst.args.iter().map(|&x| (rank, x)).collect(),
                        None => return,
                    };
                    if operands.iter().all(|x| is_mailed.contains_key(x)) {
                        let is_mail =
                            senders.contains_key(&place) || operands.iter().any(|x| is_mailed[x]);
                        is_mailed.insert(place, is_mail);
                        steps.push((place, inst, operands));
                    }
                });
            }
            if steps.len() == found {
                return Self { ranks, steps, senders, is_mailed };
            }
        }
    }

    /// Those that leave out some cells of a traced array: masks, and lists that are padded.
    fn choices(&self, only_mailed: bool) -> FxHashMap<Place, u64> {
        let mut uses = Vec::new();
        for (rank, RankProgram { tables, main }) in self.ranks.iter().enumerate() {
            main.visit(&mut |inst| {
                let (args, is_list) = match inst.op {
                    Op::Select => (&inst.args[..1], false),
                    Op::Binary(Binary::Mul) => (&inst.args[..], false),
                    Op::Gather { .. } => (&inst.args[1..], true),
                    _ => return,
                };
                let is_mailed = |x: Value| self.is_mailed.get(&(rank, x));
                for &x in args.iter().filter(|_| is_mailed(inst.outs[0]).is_none()) {
                    if tables[x].elements() > 1 && is_mailed(x).is_some_and(|&x| x || !only_mailed)
                    {
                        uses.push(((rank, x), is_list));
                    }
                }
            });
        }
        let arrays = self.evaluate(uses.iter().map(|&(place, _)| place).collect());
        let choice = |(place, is_list): (Place, bool)| {
            // Adding zero makes a negative one positive.
            let bits = Vec::from_iter(arrays.get(&place)?.iter().map(|x| (x + 0.0).to_bits()));
            let kinds = FxHashSet::from_iter(&bits);
            let is_mask = kinds.contains(&0) && kinds.len() <= 2;
            (if is_list { kinds.len() < bits.len() } else { is_mask }).then(|| (place, hash(&bits)))
        };
        uses.into_iter().filter_map(choice).collect()
    }

    /// Gives the `wanted` values, but for any that fail.
    fn evaluate(&self, mut wanted: FxHashSet<Place>) -> FxHashMap<Place, Array> {
        for (place, _, operands) in self.steps.iter().rev() {
            if wanted.contains(place) {
                wanted.extend(operands);
            }
        }
        let mut arrays = FxHashMap::<_, Array>::default();
        for (place, inst, operands) in self.steps.iter().filter(|step| wanted.contains(&step.0)) {
            let args = operands.iter().map(|x| arrays.get(x)).collect::<Option<Vec<_>>>();
            let array = args.and_then(|args| {
                let first = args.first().map_or_else(Array::default, |&x| x.clone());
                let Some(&(_, combined)) = self.senders.get(place) else {
                    return Prepared::new(inst, &self.ranks[place.0].tables)
                        .eval(first, &args)
                        .ok();
                };
                let Some(kind) = combined else { return Some(first) };
                let element = |i| args[1..].iter().fold(first[i], |a, x| combine(kind, a, x[i]));
                Some(Array::from(&Vec::from_iter((0..first.len()).map(element))[..]))
            });
            arrays.extend(array.map(|array| (*place, array)));
        }
        arrays
    }
}

pub(super) fn combine(kind: Reduction, a: f64, b: f64) -> f64 {
    match kind {
        Reduction::Sum => a + b,
        Reduction::Product => a * b,
        Reduction::Min => a.min(b),
        Reduction::Max => a.max(b),
    }
}

/// For each array that a rank receives, the one that was sent, or those that a reduction combines.
type Senders = FxHashMap<Place, (Vec<Place>, Option<Reduction>)>;

pub(super) fn senders(ranks: &[RankProgram], marks: &[Marks]) -> Senders {
    let size = |(rank, x): Place| ranks[rank].tables[x].elements();
    let (mut sent, mut posts) = (FxHashMap::<_, Vec<_>>::default(), Vec::new());
    let (mut addends, mut sums) = (FxHashMap::<_, Vec<_>>::default(), Vec::new());
    let mut results = FxHashMap::default();
    for (rank, program) in ranks.iter().enumerate() {
        let (sources, mut counts) = (Sources::new(program), FxHashMap::<_, usize>::default());
        let number = |x: Value| sources.numbers(x).map(|numbers| numbers[0] as i64);
        program.main.visit(&mut |Inst { op, args, outs, .. }| match op {
            Op::Send(channel) => {
                let is_whole = number(args[3]) == Some(size((rank, args[0])) as i64);
                let message = (rank as i64, channel.tag, is_whole.then_some((rank, args[0])));
                sent.entry((number(args[1]), channel.context)).or_default().push(message);
            }
            Op::Post { channel, .. } => posts.push(((rank, outs[0]), number(args[0]), channel)),
            Op::StartSum { context, group, keys: 0, .. } => {
                let call =
                    (context, group, *counts.entry(context).and_modify(|n| *n += 1).or_default());
                addends.entry(call).or_default().push((rank, args[0]));
                sums.push(((rank, outs[0]), call));
            }
            Op::Wait(_) | Op::FinishSum { .. } => {
                _ = results.insert((rank, args[0]), (rank, outs[0]))
            }
            _ => {}
        });
    }
    let messages = posts.into_iter().filter_map(|(request, source, channel)| {
        let waiting = sent.get_mut(&(Some(request.0 as i64), channel.context))?;
        let first = waiting.iter().position(|&(sender, tag, _)| {
            [Some(ANY), Some(sender)].contains(&source)
                && channel.tag.is_none_or(|x| Some(x) == tag)
        })?;
        Some((request, (vec![waiting.remove(first).2?], None)))
    });
    let sums = sums
        .into_iter()
        .map(|(request, call)| (request, (addends[&call].clone(), Some(Reduction::Sum))));
    let received = messages.chain(sums).filter_map(|(x, from)| Some((*results.get(&x)?, from)));
    let received = received.chain(other_reductions(marks));
    received.filter(|(result, (from, _))| from.iter().all(|&x| size(x) == size(*result))).collect()
}

/// Those that are no sums, whose messages a custom rule may hide.
fn other_reductions(marks: &[Marks]) -> Senders {
    let mut calls = FxHashMap::<_, (Vec<_>, Vec<_>, _)>::default();
    for (rank, marks) in marks.iter().enumerate() {
        for (&out, mark) in marks {
            match *mark {
                Mark::Gives { call, given, combined } if combined != Reduction::Sum => {
                    let (gifts, _, kind) = calls.entry(call).or_default();
                    gifts.push((rank, given));
                    *kind = Some(combined);
                }
                Mark::Result { call, is_sum: false, .. } => {
                    calls.entry(call).or_default().1.push((rank, out))
                }
                _ => {}
            }
        }
    }
    // With more than one of each for a rank, it is `minloc`, or calls that share a context.
    let is_single = |places: &[Place]| places.windows(2).all(|pair| pair[0].0 != pair[1].0);
    calls.retain(|_, (gifts, results, _)| {
        gifts.len() == results.len() && is_single(gifts) && is_single(results)
    });
    let of_call = |(gifts, results, kind): (Vec<_>, Vec<_>, _)| {
        results.into_iter().map(move |result| (result, (gifts.clone(), kind)))
    };
    calls.into_values().flat_map(of_call).collect()
}
