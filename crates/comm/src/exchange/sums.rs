//! Exact sums: merged within each worker, then up a tree of the group's workers and down again.

use super::tally::scramble;
use super::{Exchange, Tree, Trigger};
use crate::frame::Frame;
use crate::{Place, lock};
use ebbtide_ir::{Array, Context, ExactSum, Group, Rank};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::{Arc, Mutex, OnceLock};

/// Runs shorter than this are cheaper to add to the worker's totals than to merge into them.
const SHORT_RUN: usize = 32;

/// All that the members must agree on. If they do not, their sums never meet, and the inquiry
/// finds each unfinished.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct SumKey {
    pub turn: u64,
    pub context: Context,
    /// How many sums each member had started in this context, group and turn.
    pub ordinal: u32,
    /// A hash of the members.
    pub group: u64,
    pub totals: usize,
}

impl SumKey {
    /// The hash of a group that holds `rank` and is well formed. It ignores the members' order.
    pub fn hash_group(group: &Group, rank: Rank, ranks: usize) -> Option<u64> {
        let Group::Only(members) = group else { return Some(0) };
        let mut seen = vec![false; ranks];
        let mut hash = 0;
        for member in members.iter() {
            if std::mem::replace(seen.get_mut(member.0 as usize)?, true) {
                return None;
            }
            hash ^= scramble(member.0.into());
        }
        seen[rank.0 as usize].then_some(if members.len() == ranks { 0 } else { hash })
    }
}

/// One rank's part in a sum.
pub(crate) struct Contribution<'a> {
    pub key: SumKey,
    pub group: &'a Group,
    pub elements: &'a [f64],
    pub place: Place,
}

/// Where a worker's members find a sum's result.
#[derive(Debug, Default)]
pub(crate) struct Outcome {
    /// The totals, and the round in which they came.
    pub result: OnceLock<(Array, u32)>,
    pub waiters: Mutex<Vec<Rank>>,
}

/// One worker's view of a sum that never completed.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Unfinished {
    pub key: SumKey,
    pub group: Group,
    pub started: Vec<Rank>,
    pub lowest: Place,
}

#[derive(Default)]
pub(super) struct Sums(BTreeMap<SumKey, Sum>);

#[derive(Default)]
struct Sum {
    totals: Vec<ExactSum>,
    /// How many of this worker's members and children have added their share.
    shares: usize,
    /// Unknown until one of this worker's members has started the sum.
    here: Option<Here>,
    outcome: Arc<Outcome>,
}

struct Here {
    tree: Tree,
    members: usize,
    progress: Unfinished,
}

impl Sums {
    pub fn unfinished(&self, turn: u64) -> Vec<Unfinished> {
        let sums = self.0.iter().filter(|(key, _)| key.turn == turn);
        sums.filter_map(|(_, sum)| Some(sum.here.as_ref()?.progress.clone())).collect()
    }
}

impl Exchange {
    /// Returns where the result will be, and whether a frame awaits a flush.
    pub(crate) fn contribute(&self, part: Contribution) -> (Arc<Outcome>, bool) {
        let Contribution { key, group, elements, place } = part;
        let run = elements.len().checked_div(key.totals).unwrap_or(0);
        if self.is_alone(group) {
            let mut totals = Array::filled(key.totals, 0.0);
            let runs = totals.make_mut().iter_mut().zip(elements.chunks(run.max(1)));
            runs.for_each(|(total, run)| *total = ExactSum::of(run));
            let result = (totals, self.closure(key.turn).round).into();
            return (Arc::new(Outcome { result, ..Outcome::default() }), false);
        }
        let add_runs = |totals: &mut [ExactSum]| {
            let runs = elements.chunks(run.max(1));
            totals.iter_mut().zip(runs).for_each(|(total, run)| total.add_slice(run));
        };
        let mut ours = Vec::new();
        if run >= SHORT_RUN {
            ours.resize(key.totals, ExactSum::default());
            add_runs(&mut ours);
        }

        let mut sums = lock(&self.sums);
        let sum = self.sum(&mut sums, key);
        if run < SHORT_RUN {
            add_runs(&mut sum.totals);
        }
        let here = sum.here.get_or_insert_with(|| self.here(key, group, place.clone()));
        here.progress.started.push(place.rank);
        if place.rank < here.progress.lowest.rank {
            here.progress.lowest = place;
        }
        let outcome = sum.outcome.clone();
        (outcome, self.add_share(&mut sums, key, &ours))
    }

    pub(super) fn add_partial(&self, key: SumKey, totals: Vec<ExactSum>) -> Result<(), String> {
        if totals.len() != key.totals {
            return Err("a partial sum has the wrong length".into());
        }
        self.add_share(&mut lock(&self.sums), key, &totals);
        Ok(())
    }

    pub(super) fn take_total(&self, key: SumKey, totals: Array) -> Result<(), String> {
        let mut sums = lock(&self.sums);
        if totals.len() != key.totals || sums.0.get(&key).is_none_or(|sum| sum.here.is_none()) {
            return Err("a total answers no sum".into());
        }
        self.complete(&mut sums, key, totals);
        Ok(())
    }

    pub(super) fn members(&self, group: &Group) -> Vec<Rank> {
        match group {
            Group::All => (0..self.config.placement.len() as u32).map(Rank).collect(),
            Group::Only(members) => members.to_vec(),
        }
    }

    fn is_alone(&self, group: &Group) -> bool {
        match group {
            Group::All => self.config.placement.len() == 1,
            Group::Only(members) => members.len() == 1,
        }
    }

    fn sum<'a>(&self, sums: &'a mut Sums, key: SumKey) -> &'a mut Sum {
        sums.0.entry(key).or_insert_with(|| {
            self.tally(key.turn).open_sums.fetch_add(1, SeqCst);
            Sum { totals: vec![ExactSum::default(); key.totals], ..Sum::default() }
        })
    }

    fn here(&self, key: SumKey, group: &Group, lowest: Place) -> Here {
        let (tree, members) = match group {
            Group::All => (self.tree.clone(), self.local.len()),
            Group::Only(members) => {
                let here = self.config.worker;
                let workers = members.iter().map(|rank| self.config.placement[rank.0 as usize]);
                (Tree::new(workers.clone(), here), workers.filter(|w| *w == here).count())
            }
        };
        let started = Vec::with_capacity(members);
        Here { tree, members, progress: Unfinished { key, group: group.clone(), started, lowest } }
    }

    /// Returns whether this was the worker's last share.
    fn add_share(&self, sums: &mut Sums, key: SumKey, share: &[ExactSum]) -> bool {
        let sum = self.sum(sums, key);
        sum.totals.iter_mut().zip(share).for_each(|(total, part)| total.merge(part));
        sum.shares += 1;
        let Some(Here { tree, members, .. }) = &sum.here else { return false };
        if sum.shares != members + tree.children.len() {
            return false;
        }
        let totals = std::mem::take(&mut sum.totals);
        if let Some(parent) = tree.parent {
            let round = self.closure(key.turn).round;
            self.queue(parent, &Frame::Partial { key, round, totals }, &Array::default());
        } else {
            let rounded: Vec<f64> = totals.iter().map(ExactSum::round).collect();
            self.complete(sums, key, rounded[..].into());
        }
        true
    }

    fn complete(&self, sums: &mut Sums, key: SumKey, totals: Array) {
        let Sum { here, outcome, .. } = sums.0.remove(&key).expect("the sum is open");
        self.tally(key.turn).open_sums.fetch_sub(1, SeqCst);
        let round = self.closure(key.turn).round;
        for child in here.expect("a member has started the sum").tree.children {
            self.queue(child, &Frame::Total { key, round }, &totals);
        }
        outcome.result.set((totals, round)).expect("a sum completes once");
        let waiters = std::mem::take(&mut *lock(&outcome.waiters));
        for rank in waiters {
            self.wake_if(rank, None, |w| matches!(w.trigger, Trigger::Sum | Trigger::MessageOrSum));
        }
    }
}
