//! Exact sums and searches for the least: merged within each worker, and then among the group's
//! workers, who trade their shares directly if they are few, and otherwise over a tree.

use super::tally::scramble;
use super::{Exchange, Roads, Share, Trigger, Worker};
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
    /// Above zero, the rows of a search for the least.
    pub keys: u32,
}

impl SumKey {
    /// How many of a member's elements go into each total.
    pub fn run(&self, elements: &[f64]) -> usize {
        elements.len().checked_div(self.totals).unwrap_or(0)
    }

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
    /// From this worker's members.
    ours: Share,
    /// From other workers, which are all children or all peers.
    theirs: Share,
    /// How many other workers have sent their share.
    heard: usize,
    /// Unknown until one of this worker's members has started the sum.
    here: Option<Here>,
    outcome: Arc<Outcome>,
}

struct Here {
    roads: Roads,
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
        let run = key.run(elements);
        if key.keys == 0 && self.is_alone(group) {
            let mut totals = Array::filled(key.totals, 0.0);
            let runs = totals.make_mut().iter_mut().zip(elements.chunks(run.max(1)));
            runs.for_each(|(total, run)| *total = ExactSum::of(run));
            let result = (totals, self.closure(key.turn).round).into();
            return (Arc::new(Outcome { result, ..Outcome::default() }), false);
        }
        let mut long = Share::Nothing;
        if run >= SHORT_RUN {
            long.add(key, elements);
        }

        let mut sums = lock(&self.sums);
        let sum = self.sum(&mut sums, key);
        match long {
            Share::Nothing => sum.ours.add(key, elements),
            long => sum.ours.merge(key, long),
        }
        let here = sum.here.get_or_insert_with(|| self.here(key, group, place.clone()));
        here.progress.started.push(place.rank);
        if place.rank < here.progress.lowest.rank {
            here.progress.lowest = place;
        }
        let (outcome, is_last) = (sum.outcome.clone(), here.progress.started.len() == here.members);
        if is_last {
            self.send_share(key, &here.roads.peers, &sum.ours);
            self.pass_on(&mut sums, key);
        }
        (outcome, is_last)
    }

    pub(super) fn add_partial(&self, key: SumKey, share: Share) -> Result<(), String> {
        if !share.fits(key) {
            return Err("a partial sum has the wrong length".into());
        }
        let mut sums = lock(&self.sums);
        let sum = self.sum(&mut sums, key);
        sum.theirs.merge(key, share);
        sum.heard += 1;
        self.pass_on(&mut sums, key);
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
            Sum::default()
        })
    }

    fn here(&self, key: SumKey, group: &Group, lowest: Place) -> Here {
        let (roads, members) = match group {
            Group::All => (self.roads.clone(), self.local.len()),
            Group::Only(members) => {
                let here = self.config.worker;
                let workers = members.iter().map(|rank| self.config.placement[rank.0 as usize]);
                (Roads::new(workers.clone(), here), workers.filter(|w| *w == here).count())
            }
        };
        let started = Vec::with_capacity(members);
        Here { roads, members, progress: Unfinished { key, group: group.clone(), started, lowest } }
    }

    /// Once all shares are in, sends them up the tree, or finds the result.
    fn pass_on(&self, sums: &mut Sums, key: SumKey) {
        let sum = self.sum(sums, key);
        let Some(Here { roads: Roads { tree, peers }, members, progress }) = &sum.here else {
            return;
        };
        if (progress.started.len(), sum.heard) != (*members, tree.children.len() + peers.len()) {
            return;
        }
        let mut share = std::mem::take(&mut sum.ours);
        share.merge(key, std::mem::take(&mut sum.theirs));
        match tree.parent {
            Some(parent) => self.send_share(key, &[parent], &share),
            None => self.complete(sums, key, share.result()),
        }
    }

    fn send_share(&self, key: SumKey, to: &[Worker], share: &Share) {
        if !to.is_empty() {
            let round = self.closure(key.turn).round;
            let frame = Frame::Partial { key, round, share: share.clone() };
            to.iter().for_each(|&worker| self.queue(worker, &frame, &Array::default()));
        }
    }

    fn complete(&self, sums: &mut Sums, key: SumKey, totals: Array) {
        let Sum { here, outcome, .. } = sums.0.remove(&key).expect("the sum is open");
        self.tally(key.turn).open_sums.fetch_sub(1, SeqCst);
        let round = self.closure(key.turn).round;
        for child in here.expect("a member has started the sum").roads.tree.children {
            self.queue(child, &Frame::Total { key, round }, &totals);
        }
        outcome.result.set((totals, round)).expect("a sum completes once");
        let waiters = std::mem::take(&mut *lock(&outcome.waiters));
        for rank in waiters {
            self.wake_if(rank, None, |w| matches!(w.trigger, Trigger::Sum | Trigger::MessageOrSum));
        }
    }
}
