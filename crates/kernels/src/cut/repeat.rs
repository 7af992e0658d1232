//! Lets a kernel compute again what earlier ones would have to hand it through memory.
//!
//! An adjoint that plain instructions part, as the exchanges of a step's stages do, would otherwise
//! pass on every intermediate array. What to repeat is a least cut between the two costs.

use super::Cutter;
use super::fusable::{Role, table};
use crate::network::{Network, UNLIMITED};
use ebbtide_ir::{Op, Threshold, Value};
use rustc_hash::FxHashSet;
use std::collections::BTreeSet;

/// Arrays with fewer elements stay in the cache, where handing them on is as cheap as arithmetic.
const UNCACHED: Threshold = Threshold(16 << 10);
/// A stencil's own schedule decides what to compute twice, unless it is handed this many arrays.
const MANY_HANDED: usize = 16;
/// The most instructions that are weighed beyond a few times a kernel's own, which keeps cutting linear.
const MOST_REPEATED: usize = 200;
/// The cost of reading and of writing an element, in additions.
const READ: usize = 10;
const WRITE: usize = 15;

impl Cutter<'_> {
    /// The group, with the earlier work that it had better repeat. Whatever is `wanted` goes to
    /// memory in any case.
    pub(super) fn with_repeats(&self, group: &[usize], wanted: &FxHashSet<Value>) -> Vec<usize> {
        let own = BTreeSet::from_iter(group.iter().copied());
        let makers = |user| self.sources(user).filter_map(move |x| self.fusable_maker(x, user));
        let handed = group.iter().flat_map(|&user| makers(user)).filter(|at| !own.contains(at));
        let handed = BTreeSet::from_iter(handed);
        let cells = group.first().map_or(0, |&at| self.tables[self.insts[at].outs[0]].elements());
        // A block's kernels share a sweep, unless sub-steps part them.
        let takes_stencils =
            handed.len() >= MANY_HANDED && (!self.has_fields || self.has_sub_steps);
        if !takes_stencils
            && (cells < UNCACHED.get() || !group.iter().all(|&at| self.is_pointwise(at)))
        {
            return group.to_vec();
        }
        let can_repeat = |at| (takes_stencils || self.is_pointwise(at)) && self.can_move(at);
        let (mut earlier, mut pending) = (handed.clone(), handed.clone());
        let mut open = BTreeSet::new();
        while let Some(at) =
            pending.pop_last().filter(|_| open.len() < MOST_REPEATED + 2 * own.len())
        {
            if can_repeat(at) {
                open.insert(at);
                pending.extend(makers(at).filter(|&maker| earlier.insert(maker)));
            }
        }

        // Each has a node for being needed, and then one for being repeated.
        let earlier = Vec::from_iter(earlier);
        let (node, sink) = (|at| 2 * earlier.partition_point(|&x| x < at), 2 * earlier.len());
        let mut network = Network::new(sink + 1);
        let read = FxHashSet::from_iter(group.iter().flat_map(|&at| self.sources(at)));
        let mut others = rustc_hash::FxHashMap::default();
        for &at in &earlier {
            let (out, needed) = (self.insts[at].outs[0], node(at));
            let size = self.tables[out].elements();
            let handing = READ + if wanted.contains(&out) { 0 } else { WRITE };
            network.link(needed, needed + 1, size * handing);
            if !open.contains(&at) {
                network.link(needed + 1, sink, UNLIMITED);
                continue;
            }
            network.link(needed + 1, sink, size * self.insts[at].op.cost());
            for source in self.sources(at) {
                let to = match self.fusable_maker(source, at) {
                    Some(maker) => node(maker),
                    None if read.contains(&source) => continue,
                    None => *others.entry(source).or_insert_with(|| {
                        let reading = network.new_node();
                        network.link(reading, sink, self.tables[source].elements() * READ);
                        reading
                    }),
                };
                network.link(needed + 1, to, UNLIMITED);
            }
        }
        let stays = network.least_cut(&Vec::from_iter(handed.into_iter().map(node)), sink);
        let repeated = earlier.iter().copied().filter(|&at| stays[node(at) + 1]);
        let all = BTreeSet::from_iter(repeated.chain(own));
        let mut tables = all.iter().filter_map(|&at| self.made_by.get(&table(&self.insts[at])?));
        if tables.any(|maker| all.contains(maker)) { group.to_vec() } else { Vec::from_iter(all) }
    }

    fn is_pointwise(&self, at: usize) -> bool {
        let inst = &self.insts[at];
        let is_shifted = |arg: &Value| {
            let view = |value| self.made_by.get(&value).filter(|&&at| self.roles[at] == Role::View);
            std::iter::successors(view(*arg), |&&at| view(self.insts[at].args[0]))
                .any(|&at| matches!(self.insts[at].op, Op::Window { .. }))
        };
        let is_elementwise = matches!(inst.op, Op::Unary(_) | Op::Binary(_) | Op::Select);
        (is_elementwise || table(inst).is_some()) && !inst.args.iter().any(is_shifted)
    }

    /// Reading an array later than before would make an update in between copy it.
    fn can_move(&self, at: usize) -> bool {
        !self.sources(at).any(|source| self.overwritten.contains(&source))
    }
}
