//! Orders a block's kernels and its plain instructions.
//!
//! The block runs in *rounds*: first a round's kernels, then its plain instructions. Work goes in
//! the first round that has its operands, but never rises above an instruction that may wait. So
//! the stretch between two communications becomes one kernel for each frame, unless a plain
//! instruction parts it. Work then sinks towards its users wherever that hands on less.

use super::fusable::{Role, may_fail};
use super::segments::{is_source, is_sub_stepping};
use super::{Cutter, Group};
use ebbtide_ir::{Inst, Op, Tables, Value};
use rustc_hash::{FxHashMap, FxHashSet};
use std::collections::{BTreeMap, BTreeSet};

/// Longer stretches are split, so that compiling takes time in proportion to the model.
const LONGEST_KERNEL: usize = 3000;
/// Bolder sinking must cut the traffic to memory by this factor.
const LEAST_GAIN: f64 = 1.08;

/// The rules that sinking may break.
#[derive(Clone, Copy, Default)]
struct Sinking {
    /// Work moves whatever it reads. Where much of it shares operands, only moving it all gains.
    is_eager: bool,
    /// Work moves past a wait, whose time it would otherwise help to fill.
    passes_waits: bool,
}

impl Cutter<'_> {
    /// The groups, in the order that they run.
    pub(super) fn groups(&self) -> Vec<Group> {
        let earliest = self.earliest_rounds();
        let mut rounds = self.sink(earliest.clone(), Sinking::default());
        for (is_eager, passes_waits) in [(true, false), (false, true), (true, true)] {
            let other = self.sink(earliest.clone(), Sinking { is_eager, passes_waits });
            if self.traffic(&other) as f64 * LEAST_GAIN < self.traffic(&rounds) as f64 {
                rounds = other;
            }
        }
        let mut groups: BTreeMap<usize, [Vec<Group>; 2]> = BTreeMap::new();
        for (at, &round) in rounds.iter().enumerate() {
            let [kernels, plain] = groups.entry(round).or_default();
            match self.roles[at] {
                Role::View => {}
                Role::Plain => plain.push(vec![at]),
                Role::Work => {
                    match kernels.iter_mut().find(|group| self.frames[group[0]] == self.frames[at])
                    {
                        Some(group) => group.push(at),
                        None => kernels.push(vec![at]),
                    }
                }
            }
        }
        groups.into_values().flatten().flatten().flat_map(|group| self.split(group)).collect()
    }

    /// Cuts a long group wherever the fewest elements cross.
    fn split(&self, group: Group) -> Vec<Group> {
        if group.len() <= LONGEST_KERNEL {
            return vec![group];
        }
        let uses =
            (0..group.len()).flat_map(|i| self.sources(group[i]).map(move |value| (value, i)));
        let last_use: FxHashMap<Value, usize> = uses.collect();
        // The elements that a cut before each instruction would hand on.
        let (mut crossing, mut ending) = (vec![0], vec![0; group.len()]);
        for (i, &at) in group.iter().enumerate() {
            let (out, mut live) = (self.insts[at].outs[0], crossing[i] - ending[i]);
            if let Some(&last) = last_use.get(&out) {
                live += self.tables[out].elements();
                ending[last] += self.tables[out].elements();
            }
            crossing.push(live);
        }
        let (mut parts, mut start) = (Vec::new(), 0);
        while group.len() - start > LONGEST_KERNEL {
            let ends = start + LONGEST_KERNEL / 4..=start + LONGEST_KERNEL;
            let end = ends.min_by_key(|&end| crossing[end]).expect("the range is not empty");
            parts.push(group[std::mem::replace(&mut start, end)..end].to_vec());
        }
        parts.push(group[start..].to_vec());
        parts
    }

    /// The values that a piece of work reads from memory or from other work.
    pub(super) fn sources(&self, at: usize) -> impl Iterator<Item = Value> {
        let sources = self.insts[at].args.iter().map(|&arg| self.behind_views(arg));
        sources.filter(|source| !self.literals.contains_key(source))
    }

    fn earliest_rounds(&self) -> Vec<usize> {
        let mut rounds = vec![0; self.insts.len()];
        let mut last_read: FxHashMap<Value, usize> = FxHashMap::default();
        let (mut plain_round, mut after_wait, mut after_check) = (0, 0, 0);
        for (at, inst) in self.insts.iter().enumerate() {
            match self.roles[at] {
                Role::View => {}
                // In its own order, a scalar or a profile might part a block's step in two.
                Role::Plain if self.has_fields && is_harmless(inst, self.tables) => {
                    let makers = inst.args.iter().filter_map(|arg| self.made_by.get(arg));
                    rounds[at] = makers.map(|&maker| rounds[maker]).max().unwrap_or(0);
                }
                Role::Plain => {
                    for value in inst.uses() {
                        let made = self.made_by.get(&value).map_or(0, |&maker| rounds[maker]);
                        // Earlier readers go first, so that an update finds its base unshared.
                        let read = last_read.get(&value).filter(|_| may_overwrite(inst, value));
                        plain_round = plain_round.max(made).max(read.copied().unwrap_or(0));
                    }
                    rounds[at] = plain_round;
                    let ends_kernel = is_sub_stepping(inst, self.tables)
                        || self.has_sub_steps && is_source(inst, self.tables);
                    if ends_kernel || holds(&inst.op, waits) {
                        after_wait = plain_round;
                    }
                    if holds(&inst.op, |op| matches!(op, Op::Check { .. })) {
                        after_check = plain_round;
                    }
                }
                Role::Work => {
                    let ready = |value: Value| {
                        let apart = self.fusable_maker(value, at).is_none();
                        let maker = self.made_by.get(&value);
                        maker.map_or(1, |&maker| rounds[maker] + usize::from(apart))
                    };
                    // A model's own check explains a bad index better than the gather would.
                    let checked = if may_fail(inst, self.tables) { after_check } else { 0 };
                    let first = after_wait.max(checked) + 1;
                    rounds[at] = self.sources(at).map(ready).fold(first, usize::max);
                    for source in self.sources(at) {
                        let read = last_read.entry(source).or_default();
                        *read = rounds[at].max(*read);
                    }
                }
            }
        }
        rounds
    }

    /// Moves work down to the kernel of its first user, if that kernel then reads no more than
    /// before, and no wait lies between them.
    fn sink(&self, mut rounds: Vec<usize>, how: Sinking) -> Vec<usize> {
        let with_role = |role| (0..self.insts.len()).filter(move |&at| self.roles[at] == role);
        let waiting = with_role(Role::Plain).filter(|&at| holds(&self.insts[at].op, waits));
        let waiting: BTreeSet<usize> = waiting.map(|at| rounds[at]).collect();
        let mut read: FxHashSet<(Value, usize)> = FxHashSet::default();
        for at in with_role(Role::Work) {
            read.extend(self.sources(at).map(|source| (source, rounds[at])));
        }
        let mut first_use: FxHashMap<Value, usize> = FxHashMap::default();
        let size = |value: &Value| self.tables[*value].elements();
        for at in with_role(Role::Work).rev() {
            let out = self.insts[at].outs[0];
            if let Some(&wanted) = first_use.get(&out).filter(|_| !self.exposed.contains(&out)) {
                let unread = self.sources(at).filter(|&source| !read.contains(&(source, wanted)));
                let unread: FxHashSet<Value> = unread.filter(|source| size(source) > 1).collect();
                if (how.is_eager || unread.iter().map(size).sum::<usize>() <= size(&out))
                    && unread.is_disjoint(&self.overwritten)
                    && (how.passes_waits || waiting.range(rounds[at]..wanted).next().is_none())
                {
                    rounds[at] = wanted;
                }
            }
            for source in self.sources(at) {
                read.insert((source, rounds[at]));
                let first = first_use.entry(source).or_insert(usize::MAX);
                *first = rounds[at].min(*first);
            }
        }
        rounds
    }

    /// The elements that kernels read, and write only for one another.
    fn traffic(&self, rounds: &[usize]) -> usize {
        // Each value with the round that reads it, or with none for the writing.
        let mut moved = FxHashSet::default();
        for at in (0..self.insts.len()).filter(|&at| self.roles[at] == Role::Work) {
            for source in self.sources(at) {
                let maker = self.fusable_maker(source, at);
                if maker.is_none_or(|maker| rounds[maker] != rounds[at]) {
                    moved.insert((source, Some(rounds[at])));
                    moved.extend(
                        maker.filter(|_| !self.exposed.contains(&source)).map(|_| (source, None)),
                    );
                }
            }
        }
        moved.into_iter().map(|(value, _)| self.tables[value].elements()).sum()
    }
}

pub fn may_overwrite(inst: &Inst, value: Value) -> bool {
    match inst.op {
        Op::Update { .. } | Op::Scatter { .. } | Op::Push => inst.args[0] == value,
        _ => inst.op.blocks().next().is_some(),
    }
}

/// Whether it is arithmetic that can run at any time.
fn is_harmless(inst: &Inst, tables: &Tables) -> bool {
    use Op::*;
    matches!(inst.op, Const(_) | Broadcast | Reshape | Unary(_) | Binary(_) | Select)
        && !may_fail(inst, tables)
}

fn waits(op: &Op) -> bool {
    use Op::*;
    matches!(op, Wait(_) | ReceiveAdjoint | FinishSum { .. } | Choose { .. } | Probe { .. })
}

/// Whether the test is true of an operation, or of one nested in it.
fn holds(op: &Op, test: fn(&Op) -> bool) -> bool {
    test(op) || op.blocks().any(|block| block.insts.iter().any(|inst| holds(&inst.op, test)))
}
