//! What a pass does in one of its middle layers, and the cycles of any part of that as a loop.

use crate::graph::Graph;
use crate::schedule::column::{Action, Column};
use crate::schedule::passes::Users;
use crate::schedule::stages::Stage;
use ebbtide_ir::cost::SIMPLE;

const REGISTERS: usize = 16;
/// Prices for each layer. A load is an operation, unless it is an operand in memory.
const OPERATION: f64 = 0.3;
const OPERAND: f64 = 0.15;
const STORE: f64 = 0.3;
const TURN: f64 = 0.3;
/// A coefficient that has no register, and any other value that has none.
const RELOAD: f64 = 0.3;
const SPILL: f64 = 1.0;
/// A cycle of waiting for the layer before.
const STALL: f64 = 0.6;
/// A loop takes so much longer if its longest chain has `DEPTH` cycles or more.
const DEEP: f64 = 0.2;
const DEPTH: f64 = 40.0;
/// Beginning a loop.
const ENTRY: f64 = 8.0;

/// A value that a pass makes or uses in every layer.
#[derive(Default)]
struct Item {
    step: usize,
    source: Source,
    args: Users,
    users: Users,
    /// The operands that the middle layers use, and that are the same in all of them. Each says
    /// whether it is a constant, which all vectors share.
    fixed: Vec<(usize, bool)>,
    operations: f64,
    latency: f64,
    /// The cycles for which a layer holds up the next.
    chain: f64,
    /// Whether a later pass, or a row, takes it.
    is_stored: bool,
    /// Whether it must stay with its users.
    is_tied: bool,
}

#[derive(Clone, Copy, Default, PartialEq)]
enum Source {
    #[default]
    Made,
    Loaded,
    Shifted,
    Broadcast,
}

pub struct Work {
    items: Vec<Item>,
    pub layers: f64,
}

impl Work {
    pub fn of(
        graph: &Graph,
        Stage { column, passes, .. }: &Stage,
        users: &[Users],
        pass: usize,
    ) -> Self {
        let Column { steps, .. } = column;
        let is_own = |id: usize| passes.place[id] == Some(pass) && steps[id].layers > 1;
        let mut is_usual = vec![false; steps.len()];
        for (id, step) in steps.iter().enumerate().rev().filter(|&(id, _)| is_own(id)) {
            is_usual[id] |= !step.is_elementwise() || passes.kept_until[id].is_some();
            for arg in step.args().filter(|&arg| step.usual().is_none_or(|usual| usual == arg)) {
                is_usual[arg] |= is_usual[id];
            }
        }
        let (mut items, mut item_of) = (Vec::<Item>::new(), vec![None; steps.len()]);
        for (id, step) in steps.iter().enumerate().filter(|&(id, _)| is_own(id)) {
            let (operations, latency, chain) = match step.action {
                _ if !is_usual[id] => (0.0, 0.0, 0.0),
                Action::InLayers { .. } | Action::Store(_) | Action::Pick(_) => (0.0, 0.0, 0.0),
                Action::Recall(_) => (1.0, 0.0, 1.0),
                Action::Sum | Action::Cumsum { .. } => (1.0, 3.0, 4.0),
                Action::Pivot => (4.0, 17.0, 20.0),
                Action::Eliminate { .. } => (2.0, 7.0, 7.0),
                Action::Substitute { .. } => (1.0, 4.0, 4.0),
                Action::Pointwise(op) if op.traits().cost > SIMPLE => {
                    (op.traits().cost as f64 / 2.0, 13.0, 0.0)
                }
                _ => (1.0, 3.0, 0.0),
            };
            let is_test = matches!(step.action, Action::Pointwise(op) if op.is_test());
            let is_stored =
                passes.kept_until[id].is_some() || matches!(step.action, Action::Store(_));
            let is_tied = is_test || operations == 0.0 && !users[id].is_empty() && !is_stored;
            let mut item = Item {
                step: id,
                operations,
                latency,
                chain,
                is_stored,
                is_tied,
                ..Item::default()
            };
            if step.action == Action::Pivot {
                // The 1 that it divides.
                item.fixed.push((usize::MAX, true));
            }
            for mut arg in step.args() {
                let is_used = is_usual[id] && step.usual().is_none_or(|usual| usual == arg);
                let source = match steps[arg].action {
                    _ if is_own(arg) && column.height(arg) > 1 => Source::Made,
                    _ if !is_used => continue,
                    Action::Load { buffer, offset: [_, across], .. } if steps[arg].layers > 1 => {
                        match across {
                            _ if buffer.is_profile(graph) => Source::Broadcast,
                            0 => Source::Loaded,
                            _ => Source::Shifted,
                        }
                    }
                    _ if column.height(arg) > 1 && passes.place[arg].is_some() => Source::Loaded,
                    _ => {
                        while let Some(inner) = steps[arg].usual() {
                            arg = inner;
                        }
                        item.fixed.push((
                            arg,
                            matches!(steps[arg].action, Action::Zero | Action::Number(_)),
                        ));
                        continue;
                    }
                };
                let at = *item_of[arg].get_or_insert_with(|| {
                    items.push(Item { step: arg, source, ..Item::default() });
                    items.len() - 1
                });
                item.args.push(at);
            }
            let own = items.len();
            item.args.iter().for_each(|&arg| items[arg].users.push(own));
            item_of[id] = Some(own);
            items.push(item);
        }
        Self { items, layers: passes.passes[pass].layers as f64 }
    }

    /// Each item goes in the last loop that its `latest` and its users allow.
    pub fn loops(&self, latest: &[usize]) -> Vec<usize> {
        let mut loops = latest.to_vec();
        for (at, item) in self.items.iter().enumerate().rev() {
            item.args.iter().for_each(|&arg| loops[arg] = loops[arg].min(loops[at]));
        }
        loops
    }

    pub fn len(&self) -> usize {
        self.items.len()
    }

    /// The items at which a loop may end.
    pub fn free(&self) -> Vec<usize> {
        (0..self.len())
            .filter(|&at| self.items[at].source == Source::Made && !self.items[at].is_tied)
            .collect()
    }

    pub fn neighbours(&self, at: usize) -> Vec<usize> {
        [&self.items[at].args[..], &self.items[at].users].concat()
    }

    /// The column's steps that one loop makes.
    pub fn steps(&self, loops: &[usize], nth: usize) -> impl Iterator<Item = usize> {
        let own =
            self.items.iter().zip(loops).filter(move |x| x.0.source == Source::Made && *x.1 == nth);
        own.map(|(item, _)| item.step)
    }

    /// Those of one vector in one of the `loops`, if so many go through it together, and if they do not.
    pub fn cycles(&self, loops: &[usize], nth: usize, abreast: usize) -> [f64; 2] {
        let items = &self.items;
        if self.steps(loops, nth).next().is_none() {
            return [0.0; 2];
        }
        let is_own = |at: usize| loops[at] == nth && items[at].source == Source::Made;
        let (mut busy, mut memory, mut chain, mut carried, mut deepest) =
            (0.0, 0.0, 0.0f64, 0, 0.0f64);
        let (mut fixed, mut live, mut most_live) = (Vec::new(), 0usize, 0);
        let mut depths = vec![None; items.len()];
        for (at, item) in items.iter().enumerate().filter(|&(at, _)| is_own(at)) {
            let (mut depth, mut has_operand) = (0.0f64, false);
            for (position, &arg) in item.args.iter().enumerate() {
                if item.args[..position].contains(&arg) {
                    continue;
                }
                let is_last = !items[arg].users.iter().any(|&user| user > at && loops[user] == nth);
                depth = depth.max(*depths[arg].get_or_insert_with(|| {
                    let (cycles, latency) = match items[arg].source {
                        Source::Shifted => (2.0 * OPERATION + OPERAND, 4.0),
                        Source::Made if items[arg].is_tied => (4.0 * OPERATION, 3.0),
                        Source::Made | Source::Loaded
                            if is_last && !std::mem::replace(&mut has_operand, true) =>
                        {
                            (OPERAND, 0.0)
                        }
                        _ => (OPERATION, 0.0),
                    };
                    (busy, memory, live) = (busy + cycles, memory + 1.0, live + 1);
                    most_live = most_live.max(live);
                    latency
                }));
                live -= usize::from(is_last && (items[arg].chain == 0.0 || !is_own(arg)));
            }
            depths[at] = Some(depth + item.latency);
            deepest = deepest.max(depth + item.latency);
            let is_used = item.users.iter().any(|&user| loops[user] == nth);
            let is_stored = item.is_stored || item.users.iter().any(|&user| loops[user] > nth);
            live += usize::from(is_used && item.chain == 0.0);
            most_live = most_live.max(live);
            busy += OPERATION * item.operations + if is_stored { STORE } else { 0.0 };
            memory += f64::from(is_stored);
            (chain, carried) = (chain.max(item.chain), carried + usize::from(item.chain > 0.0));
            for value in &item.fixed {
                if !fixed.contains(value) {
                    fixed.push(*value);
                }
            }
        }
        let constants = fixed.iter().filter(|value| value.1).count();
        [abreast, 1].map(|together| {
            let held = together * (fixed.len() - constants) + constants;
            let needed = most_live + 1 + together * carried;
            let spills = needed.saturating_sub(REGISTERS);
            let reloads = (needed - spills + held).saturating_sub(REGISTERS);
            let [spills, reloads, together] = [spills, reloads, together].map(|x| x as f64);
            let busy = busy + (SPILL * spills + RELOAD * reloads + TURN) / together;
            let busy = busy * (1.0 + DEEP * (deepest / DEPTH).min(1.0));
            let busy = busy.max(0.5 * (memory + (2.0 * spills + reloads) / together));
            let stall = (chain / together - busy).max(0.0);
            (busy + STALL * stall) * self.layers + ENTRY / together + 0.5 * fixed.len() as f64
        })
    }
}
