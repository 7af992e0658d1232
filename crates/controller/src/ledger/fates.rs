//! Which groups of blobs the store must keep, and which it may delete.

use super::{Epoch, Ledger, Stamp};
use ebbtide_protocol::JobId;
use ebbtide_store::{Fate, Group, extra_copies};
use std::collections::BTreeMap;

/// The serial of an epoch's result. Its checkpoints count up from 1.
pub const RESULT_SERIAL: u64 = u64::MAX;
pub const DURABLE_COPIES: usize = 3;

impl Ledger {
    pub fn durable_copies(&self) -> usize {
        DURABLE_COPIES + extra_copies(self.members.len())
    }

    /// A group that is dead stays dead, so a node may act on this answer however late it comes.
    pub fn fates(&self, groups: &[Group]) -> Vec<(Group, Fate)> {
        let running: BTreeMap<_, _> = self.epochs().map(|e| (e.id, e.last_serial)).collect();
        let checkpoints = self.jobs.values().flat_map(|it| it.checkpoints.iter().chain(&it.aside));
        let checkpoints = checkpoints.chain(self.epochs().flat_map(Epoch::needs));
        let extra = extra_copies(self.members.len());
        let copies = ebbtide_protocol::scaling::checkpoint_copies(self.members.len()) + extra;
        let durable = Fate::Kept { copies: self.durable_copies() };
        let checkpoints = checkpoints
            .flat_map(|it| [(it.fixed, durable), (it.manifest.group, Fate::Kept { copies })]);
        let pins = self.pins.values();
        let pins =
            pins.map(|pin| (pin.group, if pin.loose.is_none() { durable } else { Fate::Open }));
        // After a merger, two pages with the same bytes may be in two groups, of which one is pinned.
        let pages = self.results.pages.values().map(|page| (page.group, durable));
        let awaited = self.results.awaited.values().map(|result| (result.group, Fate::Open));
        let known: BTreeMap<_, _> = checkpoints.chain(pins).chain(pages).chain(awaited).collect();
        let is_buried = |group: Group| self.results.buried.contains_key(&group.lease);
        let fate = |group: Group| match known.get(&group) {
            Some(&fate) => fate,
            None if group.lease > self.stamp => Fate::Open,
            None if running.get(&group.lease).is_some_and(|&last| group.serial > last) => {
                Fate::Open
            }
            // Even a result that this ledger does not know: an earlier one may have reported it.
            None if group.serial == RESULT_SERIAL && !is_buried(group) => {
                Fate::Lasting { copies: self.durable_copies() }
            }
            None => Fate::Dead,
        };
        groups.iter().map(|&group| (group, fate(group))).collect()
    }

    /// The epochs of unfinished jobs that are over, and may have left some of a result.
    pub fn abandoned_epochs(&self) -> impl Iterator<Item = (JobId, Stamp)> {
        let all =
            self.history.epochs.iter().flat_map(|(&job, all)| all.iter().map(move |&it| (job, it)));
        all.filter(|(job, epoch)| {
            self.jobs.get(job).is_some_and(|job| job.epoch().is_none_or(|now| now.id != *epoch))
        })
    }

    pub(super) fn bury_abandoned(&mut self, job: JobId, epoch: Stamp) {
        if self.abandoned_epochs().any(|abandoned| abandoned == (job, epoch)) {
            self.history.epochs.entry(job).or_default().retain(|&other| other != epoch);
            self.bury(epoch);
        }
    }

    /// Those of the groups that need no copies but on their usual holders. A node whose roster is
    /// out of date gets no verdict, since it does not know which those are.
    pub fn may_trim(&self, groups: &[Group], roster_stamp: Stamp) -> Option<Vec<Group>> {
        // The controllers are given copies of pages on purpose, and transcripts are soon replaced.
        let is_page = |group| self.results.pages.values().any(|page| page.group == group);
        let allowed = self.fates(groups).into_iter().filter_map(|(group, fate)| {
            let is_kept = matches!(fate, Fate::Kept { .. } | Fate::Lasting { .. });
            (is_kept && !group.is_log() && !is_page(group)).then_some(group)
        });
        (roster_stamp == self.members_stamp).then(|| allowed.collect())
    }
}
