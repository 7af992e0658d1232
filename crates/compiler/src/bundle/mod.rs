//! Joins the messages that one rank sends to another with nothing to wait for in between, such as
//! the strips of several fields. Their cotangents come back as one message too.
//!
//! Such messages all exist as soon as any does, so the receiver may take them at its first wait.
//! The pass follows differentiation and only copies elements, so it changes no bit, and a field
//! with no derivative gains none from its company.

mod layout;
mod rewrite;
mod survey;

use ebbtide_ir::{Channel, Context, DType, Member, Sweeps};
use layout::Layout;
use rayon::prelude::*;
use rustc_hash::{FxHashMap, FxHashSet};
use std::collections::BTreeMap;
use survey::{End, KnownMessages};

/// A longer payload may cost more to copy than to send alone.
const MOST_ELEMENTS: usize = 8192;
const MOST_PARTS: usize = 64;

/// One end of a joined message.
#[derive(PartialEq, Eq, Hash)]
struct Bundle<'a> {
    channel: Channel,
    layout: Layout,
    /// In the order in which they were sent.
    parts: Vec<&'a End>,
}

/// The two ends of a message.
type Pair<'a> = [&'a End; 2];

/// One rank's bundles, by phase.
type Bundles<'a> = BTreeMap<usize, Vec<Bundle<'a>>>;

/// What can be joined depends on both ends. So a rank whose bundles are not those of the first in
/// its class moves to a new class.
pub fn bundle(classes: &mut Vec<Sweeps>, ranks: &mut [Member]) {
    let surveys: Vec<_> = classes.par_iter().map(KnownMessages::new).collect();
    let phases = classes.first().map_or(0, |rank| rank.phases.len());
    let mut irregular = FxHashSet::from_iter(surveys.iter().flat_map(|s| &s.irregular).copied());
    let pairs =
        Vec::from_iter((0..phases).map(|phase| pair(&surveys, ranks, phase, &mut irregular)));
    let is_regular = |channel: Channel| {
        !irregular.contains(&channel) && !irregular.contains(&Channel { tag: None, ..channel })
    };

    // With a context of its own, a bundle cannot overtake any other message.
    let known = pairs.iter().flatten().flat_map(|(_, pairs)| pairs).map(|[sent, _]| &sent.channel);
    let used = FxHashSet::from_iter(known.chain(&irregular).map(|channel| channel.context));
    let mut bundles = Vec::from_iter(ranks.iter().map(|_| Bundles::new()));
    for (phase, routes) in pairs.into_iter().enumerate() {
        for (ends, mut pairs) in routes {
            pairs.retain(|[sent, _]| is_regular(sent.channel));
            let unused = (0..).map(Context).filter(|context| !used.contains(context));
            for (group, context) in groups(pairs).into_iter().zip(unused) {
                // A deadlock is then reported with the tag that the receiver's line names.
                let awaited = group.iter().map(|pair| pair[1]).min_by_key(|end| end.first.at);
                let channel = Channel { context, ..awaited.expect("it has parts").channel };
                let layout =
                    Layout::new(&Vec::from_iter(group.iter().map(|pair| &pair[0].payload)));
                for (side, rank) in ends.into_iter().enumerate() {
                    let parts = group.iter().map(|pair| pair[side]).collect();
                    let bundle = Bundle { channel, layout: layout.clone(), parts };
                    bundles[rank].entry(phase).or_default().push(bundle);
                }
            }
        }
    }
    let (mut variants, mut chosen) = (FxHashMap::default(), vec![None; classes.len()]);
    for (rank, bundles) in ranks.iter_mut().zip(&bundles) {
        let class = rank.class as usize;
        rank.class = *variants.entry((class, bundles)).or_insert_with(|| {
            if chosen[class].is_none() {
                chosen[class] = Some(bundles);
                return class as u32;
            }
            classes.push(classes[class].clone());
            chosen.push(Some(bundles));
            classes.len() as u32 - 1
        });
    }
    classes.par_iter_mut().zip(chosen).for_each(|(Sweeps { tables, phases }, bundles)| {
        for (&phase, bundles) in bundles.into_iter().flatten() {
            rewrite::phase(&mut phases[phase], bundles, tables);
        }
    });
}

/// Matches a phase's sends with its receives, by source and destination. A channel is irregular if
/// it leaves any over.
fn pair<'a>(
    surveys: &'a [KnownMessages],
    ranks: &[Member],
    phase: usize,
    irregular: &mut FxHashSet<Channel>,
) -> BTreeMap<[usize; 2], Vec<Pair<'a>>> {
    let mut queues = FxHashMap::<_, [Vec<&End>; 2]>::default();
    for (rank, member) in ranks.iter().enumerate() {
        for end in &surveys[member.class as usize].phases[phase] {
            let peer = member.number(end.peer as f64) as usize;
            let ranks = if end.is_sent { [rank, peer] } else { [peer, rank] };
            queues.entry((ranks, end.channel)).or_default()[usize::from(!end.is_sent)].push(end);
        }
    }
    let mut pairs = BTreeMap::<_, Vec<_>>::new();
    for ((ranks, channel), [sent, received]) in queues {
        if sent.len() != received.len() {
            irregular.insert(channel);
        }
        pairs.entry(ranks).or_default().extend(sent.into_iter().zip(received).map(Pair::from));
    }
    pairs
}

/// Those of two ranks' messages that can travel together, in every pass.
fn groups(mut pairs: Vec<Pair>) -> Vec<Vec<Pair>> {
    pairs.retain(|[sent, received]| {
        let len = sent.payload.elements();
        (sent.payload.dtype, len) == (received.payload.dtype, received.payload.elements())
            && (1..=MOST_ELEMENTS).contains(&len)
            && sent.adjoint.is_some() == received.adjoint.is_some()
            && (sent.adjoint.is_none() || sent.payload.dtype == DType::Float)
            && sent.is_plain
            && received.is_plain
    });
    pairs.sort_by_key(|[sent, _]| sent.first.at);
    let mut groups = BTreeMap::<_, Vec<_>>::new();
    for pair @ [sent, received] in pairs {
        let answer = received.adjoint.map(|adjoint| adjoint.place.burst);
        let again = sent.again.map(|place| place.burst);
        let key = (sent.first.burst, again, answer, sent.payload.dtype as u8);
        groups.entry(key).or_default().push(pair);
    }
    let groups = groups.values().flat_map(|group| group.chunks(MOST_PARTS));
    groups.filter(|group| group.len() > 1).map(Vec::from).collect()
}
