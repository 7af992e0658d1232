//! Lets a kernel compute again what earlier ones would have to hand it through memory.
//!
//! An adjoint that plain instructions part would otherwise pass on every intermediate array.
//! Stencils are left alone, since their own schedule decides what to compute twice.

use super::Cutter;
use super::fusable::{Role, table};
use ebbtide_ir::{Op, Value};
use rustc_hash::FxHashSet;
use std::collections::BTreeSet;

/// Arrays with fewer elements stay in the cache, where handing them on is as cheap as arithmetic.
const UNCACHED: usize = 16 << 10;
/// The most instructions that one kernel repeats, which keeps cutting linear.
const MOST_REPEATED: usize = 200;
/// The cost of reading and of writing an element, in additions.
const READ: usize = 10;
const WRITE: usize = 15;

impl Cutter<'_> {
    /// The group, with the earlier work that it had better repeat. Whatever is `wanted` goes to
    /// memory in any case.
    pub(super) fn with_repeats(&self, group: &[usize], wanted: &FxHashSet<Value>) -> Vec<usize> {
        let cells = self.tables[self.insts[group[0]].outs[0]].elements();
        if cells < UNCACHED || !group.iter().all(|&at| self.is_pointwise(at)) {
            return group.to_vec();
        }
        let own: BTreeSet<usize> = group.iter().copied().collect();
        let (mut all, mut pending) = (own.clone(), group.to_vec());
        while let Some(user) = pending.pop().filter(|_| all.len() < own.len() + MOST_REPEATED) {
            let makers = self.sources(user).filter_map(|source| self.fusable_maker(source, user));
            pending.extend(makers.filter(|&maker| self.can_repeat(maker) && all.insert(maker)));
        }
        let cost = |work: &BTreeSet<usize>| {
            let maker = |source: &Value| self.made_by.get(source).copied();
            let sources = work.iter().flat_map(|&at| self.sources(at));
            let read: FxHashSet<Value> = sources
                .filter(|source| maker(source).is_none_or(|at| !work.contains(&at)))
                .collect();
            let traffic = read.iter().map(|source| {
                let is_ours = maker(source).is_some() && !wanted.contains(source);
                self.tables[*source].elements() * (READ + if is_ours { WRITE } else { 0 })
            });
            let arithmetic = work.iter().map(|&at| cells * self.insts[at].op.cost());
            traffic.chain(arithmetic).sum::<usize>()
        };
        let mut tables = all.iter().filter_map(|&at| self.made_by.get(&table(&self.insts[at])?));
        let is_possible = !tables.any(|maker| all.contains(maker));
        Vec::from_iter(if is_possible && cost(&all) < cost(&own) { all } else { own })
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
    fn can_repeat(&self, at: usize) -> bool {
        self.is_pointwise(at) && !self.sources(at).any(|source| self.overwritten.contains(&source))
    }
}
