//! Which sends and receives might meet, as far as can be told without knowing their peers.

use crate::Hoisted;
use crate::graph::Shared;
use ebbtide_ir::{Block, Channel, Context, NOBODY, Op, array_ops, result_ops};
use rayon::prelude::*;
use rustc_hash::{FxHashMap, FxHashSet};

pub struct Channels {
    /// The contexts in which some tag is traced or `ANY`, so that tags tell nothing apart.
    untagged: FxHashSet<Context>,
    /// The first phase that may leave a channel's messages for a later one to receive. Until then
    /// each phase stands alone, so that a spin-up can use the same tags as the run after it.
    first_leak: FxHashMap<Channel, usize>,
}

impl Channels {
    pub fn new(ranks: &[Hoisted], counts: &[usize]) -> Self {
        let surpluses: Vec<_> = ranks.par_iter().map(surplus).collect();
        let all = || surpluses.iter().flatten();
        let untagged = all().filter(|((c, _), _)| c.tag.is_none()).map(|((c, _), _)| c.context);
        let mut channels = Self { untagged: untagged.collect(), first_leak: FxHashMap::default() };

        let mut totals = Surplus::default();
        for (surplus, &ranks) in surpluses.iter().zip(counts) {
            for (&(channel, phase), &each) in surplus {
                *totals.entry((channels.joined(channel), phase)).or_default() +=
                    each * ranks as f64;
            }
        }
        for ((channel, phase), _) in totals.into_iter().filter(|&(_, count)| count > 0.0) {
            let first = channels.first_leak.entry(channel).or_insert(phase);
            *first = phase.min(*first);
        }
        channels
    }

    pub fn messages(&self, channel: Channel, phase: usize) -> Shared {
        let channel = self.joined(channel);
        Shared::Messages(channel, self.first_leak.get(&channel).map_or(phase, |&p| p.min(phase)))
    }

    pub fn joined(&self, Channel { context, tag }: Channel) -> Channel {
        Channel { context, tag: tag.filter(|_| !self.untagged.contains(&context)) }
    }
}

/// By channel and phase, the most messages that a step sends, less the fewest that it receives. No
/// message is received before its step, so a phase with no surplus over all ranks leaves none behind.
type Surplus = FxHashMap<(Channel, usize), f64>;

fn surplus(rank: &Hoisted) -> Surplus {
    let mut counter = Counter { rank, surplus: Surplus::default(), phase: 0 };
    counter.block(&rank.main, 1.0, true);
    counter.surplus
}

struct Counter<'a> {
    rank: &'a Hoisted,
    surplus: Surplus,
    phase: usize,
}

impl Counter<'_> {
    /// A step runs the block at most `times` times.
    fn block(&mut self, block: &Block, times: f64, always_runs: bool) {
        let peer = |value| self.rank.emitter.literal(value).map(|peer| peer as i64);
        let mut certain = FxHashSet::default();
        for inst in &block.insts {
            let (channel, count) = match &inst.op {
                Op::Send(channel) if peer(inst.args[1]) != Some(NOBODY) => (channel, times),
                Op::Wait(channel) if certain.contains(&inst.args[0]) => (channel, -1.0),
                Op::Send(channel) | Op::Wait(channel) => (channel, 0.0),
                Op::Post { channel, .. } => {
                    if always_runs && peer(inst.args[0]).is_some_and(|peer| peer != NOBODY) {
                        certain.insert(inst.outs[0]);
                    }
                    (channel, 0.0)
                }
                Op::When { .. } => {
                    inst.op.blocks().for_each(|branch| self.block(branch, times, false));
                    continue;
                }
                Op::Repeat { most, body, .. } => {
                    self.block(body, times * *most as f64, false);
                    continue;
                }
                Op::TimeLoop { body, .. } => {
                    self.phase += 1;
                    self.block(body, 1.0, true);
                    self.phase += 1;
                    continue;
                }
                Op::Choose { .. } | Op::Probe { .. } | Op::Custom { .. } | Op::Fused(_) => continue,
                Op::StartSum { .. } | Op::FinishSum { .. } | Op::ReverseSums { .. } => continue,
                Op::SendAdjoint | Op::ReceiveAdjoint => continue,
                array_ops!() | Op::Step | Op::Read { .. } | result_ops!() => continue,
            };
            *self.surplus.entry((*channel, self.phase)).or_default() += count;
        }
    }
}
