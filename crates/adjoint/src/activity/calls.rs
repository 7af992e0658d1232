//! Tells apart the messages of custom functions that share a tag, as a solver and a filter may.

use crate::{Hoisted, hoist};
use ebbtide_ir::{Block, Channel, ClassedProgram, Context, NOBODY, Op};
use rayon::prelude::*;
use rustc_hash::{FxHashMap, FxHashSet};
use std::sync::Arc;

pub struct Calls {
    /// A number for each line that calls a custom function which sends or receives.
    lines: FxHashMap<Arc<str>, usize>,
    /// The contexts in which one line's call may receive what another's has sent.
    mixed: FxHashSet<Context>,
}

/// A send or a receive inside a custom function.
struct End {
    line: Arc<str>,
    channel: Channel,
    is_send: bool,
    /// `None` if only the run can tell who it is, or whether this end is reached.
    peer: Option<usize>,
}

impl Calls {
    pub fn new(program: &ClassedProgram, classes: &[Hoisted]) -> Self {
        let (mut lines, mut users) =
            (FxHashMap::default(), FxHashMap::<_, FxHashSet<_>>::default());
        for End { line, channel, .. } in classes.iter().flat_map(ends) {
            let next = lines.len();
            users.entry(channel.context).or_default().insert(*lines.entry(line).or_insert(next));
        }
        users.retain(|_, lines| lines.len() > 1);
        // Classes hide their peers, but most programs share no context and need none.
        let ranks = if users.is_empty() { 0 } else { program.ranks.len() };
        let each = (0..ranks).into_par_iter().map(|rank| ends(&hoist(&program.rank(rank), &[])));
        let each: Vec<_> = each.collect();

        // Between two ranks, the messages of one tag are received in the order of their sends.
        let (mut mixed, mut orders) =
            (FxHashSet::default(), FxHashMap::<_, [Vec<_>; 2]>::default());
        for (rank, ends) in each.into_iter().enumerate() {
            for End { line, channel, is_send, peer } in ends {
                let Some(peer) = peer.filter(|_| channel.tag.is_some()) else {
                    mixed.insert(channel.context);
                    continue;
                };
                let route = if is_send { [rank, peer] } else { [peer, rank] };
                orders.entry((channel, route)).or_default()[usize::from(is_send)].push(line);
            }
        }
        let crossed = orders.into_iter().filter(|(_, [received, sent])| received != sent);
        mixed.extend(crossed.map(|((channel, _), _)| channel.context));
        Self { lines, mixed }
    }

    /// The number of a line, if its calls receive only what they send in this context.
    pub fn apart(&self, line: &str, context: Context) -> Option<usize> {
        self.lines.get(line).copied().filter(|_| !self.mixed.contains(&context))
    }
}

/// In the program's order.
fn ends(rank: &Hoisted) -> Vec<End> {
    let mut found = Vec::new();
    add_ends(rank, &rank.main, None, false, &mut found);
    found
}

fn add_ends(
    rank: &Hoisted,
    block: &Block,
    line: Option<&Arc<str>>,
    in_branch: bool,
    found: &mut Vec<End>,
) {
    for inst in &block.insts {
        let (channel, is_send, peer) = match &inst.op {
            &Op::Send(channel) => (channel, true, inst.args[1]),
            &Op::Post { channel, .. } => (channel, false, inst.args[0]),
            Op::Custom { forward, .. } => {
                let own = &rank.emitter.tables.sites[inst.site.line as usize];
                add_ends(rank, forward, line.or(Some(own)), in_branch, found);
                continue;
            }
            op => {
                let in_branch = in_branch || matches!(op, Op::When { .. });
                op.blocks().for_each(|nested| add_ends(rank, nested, line, in_branch, found));
                continue;
            }
        };
        let peer = rank.emitter.literal(peer);
        if let Some(line) = line.filter(|_| peer != Some(NOBODY as f64)) {
            let peer = peer.filter(|&peer| peer >= 0.0 && !in_branch).map(|peer| peer as usize);
            found.push(End { line: line.clone(), channel, is_send, peer });
        }
    }
}
