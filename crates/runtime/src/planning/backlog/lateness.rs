//! How many messages are sure to be waiting at the end of a step, where no data decides that.
//!
//! The sends and waits that can meet form a *stream*, and are counted step by step. A send counts
//! if it must happen, and a wait if it may, so no job is refused for messages that never pile up.
//!
//! Messages of several lengths are counted in layers: for each length, those that are at least so
//! long, against the waits that have room for them.

use super::Pile;
use crate::planning::occasions::{Conditions, Guard, TRIED_STEPS, Transfer};
use ebbtide_ir::{ANY, ClassedProgram, Context, NOBODY, Op};
use rayon::prelude::*;
use rustc_hash::FxHashMap;
use std::collections::{BTreeMap, BTreeSet};

/// A send or a wait of one rank.
struct End<'a> {
    transfer: &'a Transfer<'a>,
    /// `None` for a wait that does not name it.
    source: Option<usize>,
    tag: Option<u32>,
    /// What it sends, or has room for.
    bytes: u64,
}

/// By phase, how many messages a stream gains in each step in which some conditions hold.
type Gains<'a> = BTreeMap<(usize, [u64; 2]), BTreeMap<&'a Conditions, i64>>;

/// The messages of a stream that are longer than `floor`, and their bytes from there to `ceiling`.
struct Layer<'a> {
    destination: usize,
    context: Context,
    sources: BTreeSet<usize>,
    floor: u64,
    ceiling: u64,
    gains: Gains<'a>,
}

/// What one rank holds in one context: messages, and in reverse the cotangents of those it sent.
pub(super) type Lateness = FxHashMap<Context, [Pile; 2]>;

/// By rank. `message_bytes` is given the rank's class and a send or a wait.
pub(super) fn foresee(
    program: &ClassedProgram,
    message_bytes: impl Fn(usize, &Transfer) -> f64,
) -> Vec<Lateness> {
    let transfers: Vec<_> = program.classes.par_iter().map(Guard::of_transfers).collect();
    let mut inboxes = BTreeMap::<_, Vec<End>>::new();
    for (rank, member) in program.ranks.iter().enumerate() {
        let class = member.class as usize;
        for transfer in &transfers[class] {
            let peer = transfer.peer.map(|peer| member.number(peer) as i64);
            let named = peer.and_then(|peer| usize::try_from(peer).ok());
            let (destination, channel, source) = match transfer.inst.op {
                Op::Send(channel)
                    if let Some(to) = named.filter(|&to| to < program.ranks.len()) =>
                {
                    (to, channel, Some(rank))
                }
                Op::Wait(channel) if peer != Some(NOBODY) => {
                    (rank, channel, named.filter(|_| peer != Some(ANY)))
                }
                _ => continue,
            };
            let bytes = message_bytes(class, transfer) as u64;
            let end = End { transfer, source, tag: channel.tag, bytes };
            inboxes.entry((destination, channel.context)).or_default().push(end);
        }
    }
    let layers: Vec<_> = inboxes.into_par_iter().flat_map_iter(layers).collect();
    let distinct = BTreeSet::from_iter(layers.iter().map(|layer| &layer.gains));
    let conditions = distinct.iter().flat_map(|gains| gains.values()).map(BTreeMap::len);
    let tried = TRIED_STEPS / conditions.sum::<usize>().max(1) as u64;
    let peaks: BTreeMap<_, _> = distinct.into_par_iter().map(|g| (g, peak(g, tried))).collect();

    let mut ranks = vec![Lateness::default(); program.ranks.len()];
    for Layer { destination, context, sources, floor, ceiling, gains } in &layers {
        let count = peaks[gains] as f64;
        let holders = sources.iter().map(|source| (source, 1)).chain([(destination, 0)]);
        for (&rank, way) in holders.filter(|_| count > 0.0) {
            let pile = &mut ranks[rank].entry(*context).or_default()[way];
            pile.count += if *floor == 0 { count } else { 0.0 };
            pile.bytes += count * (ceiling - floor) as f64;
        }
    }
    ranks
}

/// Those of an inbox that gain messages at some time. Sources and tags tell streams apart only if
/// all its ends name them.
fn layers(((destination, context), ends): ((usize, Context), Vec<End>)) -> Vec<Layer> {
    let has_sources = ends.iter().all(|end| end.source.is_some());
    let has_tags = ends.iter().all(|end| end.tag.is_some());
    let mut streams = BTreeMap::<_, Vec<End>>::new();
    for end in ends {
        let key = (end.source.filter(|_| has_sources), end.tag.filter(|_| has_tags));
        streams.entry(key).or_default().push(end);
    }
    let mut layers = Vec::new();
    for ends in streams.values() {
        let mut floor = 0;
        for ceiling in BTreeSet::from_iter(ends.iter().map(|end| end.bytes)) {
            let (sources, gains) = tally(ends.iter().filter(|end| end.bytes >= ceiling));
            if gains.values().flat_map(BTreeMap::values).any(|&gain| gain > 0) {
                layers.push(Layer { destination, context, sources, floor, ceiling, gains });
            }
            floor = ceiling;
        }
    }
    layers
}

/// The ranks that are sure to send, and what the ends gain together.
fn tally<'a: 'b, 'b>(ends: impl Iterator<Item = &'b End<'a>>) -> (BTreeSet<usize>, Gains<'a>) {
    let (mut sources, mut gains) = (BTreeSet::new(), Gains::new());
    for &End { transfer: Transfer { phase, inst, guard, .. }, source, .. } in ends {
        let [least, most] = guard.turns.map(|turns| turns.min(u32::MAX.into()) as i64);
        let gain = if let Op::Send(_) = inst.op { least } else { -most };
        sources.extend(source.filter(|_| gain > 0));
        let gains = gains.entry((*phase, [guard.steps, guard.stride.into()])).or_default();
        *gains.entry(&guard.conditions).or_default() += gain;
    }
    gains.values_mut().for_each(|gains| gains.retain(|_, gain| *gain != 0));
    (sources, gains)
}

/// The most messages that wait at once, as far as the first `tried` steps of each loop show.
fn peak(stream: &Gains, tried: u64) -> i64 {
    let (mut waiting, mut peak) = (0i64, 0);
    for (&(_, [steps, stride]), gains) in stream {
        let mut gain = |gain: i64| {
            waiting = waiting.saturating_add(gain).max(0);
            peak = peak.max(waiting);
        };
        if gains.keys().all(|conditions| conditions.is_empty()) {
            gain(gains.values().sum::<i64>().saturating_mul(steps as i64));
            continue;
        }
        for mut batch in Guard::batches(steps.min(tried), stride) {
            let mut sums = vec![0; batch.len()];
            for (conditions, &gain) in gains {
                let each = sums.iter_mut().zip(batch.holds(conditions));
                each.for_each(|(sum, holds)| {
                    *sum += gain * i64::from(holds[usize::from(gain < 0)])
                });
            }
            sums.into_iter().for_each(&mut gain);
        }
        if steps > tried {
            waiting = 0;
        }
    }
    // A message that is never received is a mistake, which the run names and no budget cures.
    if waiting > 0 { 0 } else { peak }
}
