//! How many messages are sure to be waiting at the end of a step, where no data decides that.
//!
//! The sends and waits that can meet form a *stream*, and are counted step by step. A send counts
//! if it must happen, and a wait if it may, so no job is refused for messages that never pile up.
//!
//! Messages of several lengths are followed in their order, if they have one. If not, they are
//! counted in layers: those of at least each length, against the waits that have room for them.

use crate::planning::occasions::{Conditions, Guard, TRIED_STEPS, Transfer};
use ebbtide_ir::{ANY, ClassedProgram, Context, NOBODY, Op};
use rayon::prelude::*;
use rustc_hash::FxHashMap;
use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet, VecDeque};

/// A send or a wait of one rank.
struct End<'a> {
    transfer: &'a Transfer<'a>,
    /// `None` for a wait that does not name it.
    source: Option<usize>,
    takes_any_source: bool,
    tag: Option<u32>,
    /// What it sends, or has room for.
    bytes: u64,
}

impl End<'_> {
    fn is_send(&self) -> bool {
        matches!(self.transfer.inst.op, Op::Send(_))
    }
}

/// By phase, how many messages of a weight are gained in each step in which some conditions hold.
/// The heaviest count as a step's first, which leaves the least waiting.
type Gains<'a> = BTreeMap<(usize, [u64; 2]), BTreeMap<(Reverse<u64>, &'a Conditions), i64>>;

/// A stream, or one of its layers.
struct Layer<'a> {
    destination: usize,
    context: Context,
    sources: BTreeSet<usize>,
    /// The bytes that a weight of 1 stands for.
    unit: u64,
    gains: Gains<'a>,
}

/// The bytes that a rank holds in a context: messages, and in reverse the cotangents of those it sent.
pub(super) type Lateness = FxHashMap<Context, [f64; 2]>;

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
            let takes_any_source = peer == Some(ANY);
            let end = End { transfer, source, takes_any_source, tag: channel.tag, bytes };
            inboxes.entry((destination, channel.context)).or_default().push(end);
        }
    }
    let layers: Vec<_> = inboxes.into_par_iter().flat_map_iter(layers).collect();
    let distinct = BTreeSet::from_iter(layers.iter().map(|layer| &layer.gains));
    let conditions = distinct.iter().flat_map(|gains| gains.values()).map(BTreeMap::len);
    let tried = TRIED_STEPS / conditions.sum::<usize>().max(1) as u64;
    let peaks: BTreeMap<_, _> = distinct.into_par_iter().map(|g| (g, peak(g, tried))).collect();

    let mut ranks = vec![Lateness::default(); program.ranks.len()];
    for Layer { destination, context, sources, unit, gains } in &layers {
        let bytes = peaks[gains] * *unit as f64;
        let holders = sources.iter().map(|source| (source, 1)).chain([(destination, 0)]);
        for (&rank, way) in holders.filter(|_| bytes > 0.0) {
            ranks[rank].entry(*context).or_default()[way] += bytes;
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
    let grows = |gains: &Gains| gains.values().flat_map(BTreeMap::values).any(|&gain| gain > 0);
    let mut layers = Vec::new();
    for ends in streams.values() {
        let lengths = BTreeSet::from_iter(ends.iter().map(|end| end.bytes));
        let (sources, counts) = tally(ends.iter(), |_| 1);
        if is_ordered(ends, &sources) && lengths.len() > 1 && grows(&counts) {
            let room = ends.iter().filter(|end| !end.is_send()).map(|end| end.bytes).max();
            let weight = |end: &End| room.filter(|_| end.is_send()).unwrap_or(0).min(end.bytes);
            let (sources, gains) = tally(ends.iter(), weight);
            layers.push(Layer { destination, context, sources, unit: 1, gains });
            continue;
        }
        let mut floor = 0;
        for length in lengths {
            let (sources, gains) = tally(ends.iter().filter(|end| end.bytes >= length), |_| 1);
            if grows(&gains) {
                layers.push(Layer { destination, context, sources, unit: length - floor, gains });
            }
            floor = length;
        }
    }
    layers
}

/// Whether no wait can pass over an older message, since each accepts all of them or none.
fn is_ordered(ends: &[End], sources: &BTreeSet<usize>) -> bool {
    let waits = || ends.iter().filter(|end| !end.is_send());
    let tags = BTreeSet::from_iter(ends.iter().filter(|end| end.is_send()).map(|end| end.tag));
    let has_one_tag = tags.len() == 1 && !tags.contains(&None);
    (sources.len() == 1 || waits().all(|wait| wait.takes_any_source))
        && (has_one_tag || waits().all(|wait| wait.transfer.takes_any_tag))
}

/// The ranks that are sure to send, and what the ends gain together. Those of one weight cancel.
fn tally<'a: 'b, 'b>(
    ends: impl Iterator<Item = &'b End<'a>>,
    weight: impl Fn(&End) -> u64,
) -> (BTreeSet<usize>, Gains<'a>) {
    let (mut sources, mut gains) = (BTreeSet::new(), Gains::new());
    for end @ &End { transfer: Transfer { phase, guard, .. }, source, .. } in ends {
        let [least, most] = guard.turns.map(|turns| turns.min(u32::MAX.into()) as i64);
        let gain = if end.is_send() { least } else { -most };
        sources.extend(source.filter(|_| gain > 0));
        let gains = gains.entry((*phase, [guard.steps, guard.stride.into()])).or_default();
        *gains.entry((Reverse(weight(end)), &guard.conditions)).or_default() += gain;
    }
    gains.values_mut().for_each(|gains| gains.retain(|_, gain| *gain != 0));
    (sources, gains)
}

/// The most weight that waits at once, as far as the first `tried` steps of each loop show.
fn peak(stream: &Gains, tried: u64) -> f64 {
    let mut queue = Queue::default();
    for (&(_, [steps, stride]), gains) in stream {
        let is_steady = gains.keys().all(|(_, conditions)| conditions.is_empty());
        if is_steady && gains.values().filter(|&&gain| gain > 0).count() <= 1 {
            let times = |gain: i64| gain.saturating_mul(steps as i64);
            queue.step(gains.iter().map(|((weight, _), &gain)| (weight.0, times(gain))));
            continue;
        }
        for mut batch in Guard::batches(steps.min(tried), stride) {
            let holds = Vec::from_iter(gains.keys().map(|(_, conditions)| batch.holds(conditions)));
            for step in 0..batch.len() {
                let each = gains.iter().zip(&holds);
                let due = each.filter(|&((_, &gain), holds)| holds[step][usize::from(gain < 0)]);
                queue.step(due.map(|(((weight, _), &gain), _)| (weight.0, gain)));
            }
        }
        if steps > tried {
            queue = Queue { peak: queue.peak, ..Queue::default() };
        }
    }
    // A message that is never received is a mistake, which the run names and no budget cures.
    if queue.runs.is_empty() { queue.peak } else { 0.0 }
}

#[derive(Default)]
struct Queue {
    /// Weights, each with how many messages in a row have it, oldest first.
    runs: VecDeque<(u64, i64)>,
    weight: f64,
    peak: f64,
}

impl Queue {
    fn step(&mut self, gains: impl Iterator<Item = (u64, i64)>) {
        let mut waits = 0i64;
        for (weight, gain) in gains {
            match self.runs.back_mut() {
                _ if gain <= 0 => waits = waits.saturating_sub(gain),
                Some((last, count)) if *last == weight => *count = count.saturating_add(gain),
                _ => self.runs.push_back((weight, gain)),
            }
            self.weight += weight as f64 * gain.max(0) as f64;
        }
        while waits > 0
            && let Some((weight, count)) = self.runs.front_mut()
        {
            let taken = waits.min(*count);
            (waits, *count) = (waits - taken, *count - taken);
            self.weight -= *weight as f64 * taken as f64;
            self.runs.pop_front_if(|(_, count)| *count == 0);
        }
        self.peak = self.peak.max(self.weight);
    }
}
