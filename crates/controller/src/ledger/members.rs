//! The machines: joining, leaving, going down, and being forgotten.

use super::{Boot, Cause, Ledger, NodeId, Setback, Stamp};
use ebbtide_protocol::timeouts::ABSENT_MEMBERS_KEPT;
use ebbtide_protocol::{Build, Capacity};
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Member {
    pub id: NodeId,
    pub boot: Boot,
    pub address: String,
    pub capacity: Capacity,
    pub down_since: Option<Stamp>,
    /// The machines of a zone may all fail together.
    pub zone: Option<String>,
    /// Its own, and then those whose executables it has kept. Releases up to 0.4.0 named none.
    #[serde(default)]
    pub builds: Vec<Build>,
}

impl Member {
    pub fn runs_jobs(&self) -> bool {
        self.capacity.cores > 0
    }

    pub fn has_build(&self, id: u32) -> bool {
        self.builds.iter().any(|build| build.id == id)
    }

    /// One that names no build is held to none.
    pub fn may_run(&self, job: &super::Job) -> bool {
        self.builds.is_empty() || self.has_build(job.build())
    }
}

impl Ledger {
    /// The members that run jobs, up or down.
    pub fn workforce(&self) -> impl Iterator<Item = &Member> {
        self.members.values().filter(|member| member.runs_jobs())
    }

    pub fn up(&self) -> impl Iterator<Item = &Member> {
        self.members.values().filter(|member| member.down_since.is_none())
    }

    /// How much of something the machines that are up have that no job holds: free, and drained.
    pub fn unheld(&self, amount: impl Fn(&Capacity) -> u64) -> (u64, u64) {
        let mut left = BTreeMap::from_iter(self.up().map(|m| (m.boot, amount(&m.capacity))));
        for seat in self.epochs().flat_map(|epoch| &epoch.seats) {
            left.entry(seat.boot)
                .and_modify(|left| *left = left.saturating_sub(amount(&seat.share)));
        }
        let of = |are_drained| {
            self.up().filter(|m| self.is_drained(m) == are_drained).map(|m| left[&m.boot]).sum()
        };
        (of(false), of(true))
    }

    pub(super) fn join(&mut self, member: Member) {
        if self.members.get(&member.id) == Some(&member) {
            return;
        }
        let replaced = |old: &Member| old.id == member.id || old.address == member.address;
        self.take_down(replaced, "restarted");
        self.members.retain(|_, old| !replaced(old));
        self.lapsed.remove(&member.address);
        self.notices.build = self.notices.build.or(member.builds.first().copied());
        self.members.insert(member.id, member);
    }

    pub(super) fn lift_drain(&mut self, address: &str) {
        const BOOTS_KEPT: usize = 1000;
        if self.notices.drained.remove(address).is_some() {
            let last = self.members.values().find(|member| member.address == address);
            self.notices.drained_boots.extend(last.map(|member| member.boot));
            super::job::keep_last(&mut self.notices.drained_boots, BOOTS_KEPT);
        }
        self.members_stamp = self.stamp;
    }

    pub(super) fn note_leaving(&mut self, boots: &BTreeSet<Boot>) {
        let up = Vec::from_iter(self.up().map(|member| member.boot));
        self.notices.leaving.extend(up.into_iter().filter(|boot| boots.contains(boot)));
        self.members_stamp = self.stamp;
    }

    pub(super) fn take_down(&mut self, gone: impl Fn(&Member) -> bool, how: &str) {
        self.members_stamp = self.stamp;
        for member in self.members.values_mut().filter(|member| gone(member)) {
            member.down_since.get_or_insert(self.stamp);
            self.notices.leaving.remove(&member.boot);
            for job in self.jobs.values_mut() {
                // It was the node that failed, and not its links.
                job.blames.retain(|&(by, on)| by == on || ![by, on].contains(&member.boot));
                if job.epoch().is_some_and(|e| e.seats.iter().any(|s| s.boot == member.boot)) {
                    let reason = format!("node {} {how}", member.address);
                    job.interrupt(
                        Setback { reason, cause: Cause::Departure },
                        self.stamp,
                        self.edition,
                    );
                }
            }
        }
    }

    pub(super) fn lapse(&mut self, members: &BTreeMap<NodeId, Stamp>) {
        let has_stayed_away =
            |it: &Member| it.down_since.is_some_and(|at| members.get(&it.id) == Some(&at));
        let gone = self.members.extract_if(.., |_, member| has_stayed_away(member));
        self.lapsed.extend(gone.map(|(_, member)| (member.address, self.results.lived)));
        self.members_stamp = self.stamp;
    }

    /// What only a forgotten member holds counts as lost, so no wrong clock may hurry this.
    pub(super) fn forget_absent_members(&mut self) {
        let (lived, members) = (self.results.lived, self.members.len());
        let dated = |since| (since, self.absences.get(&since).copied().unwrap_or(lived));
        self.absences = self.members.values().filter_map(|m| m.down_since).map(dated).collect();
        let is_recent = |since| lived - self.absences[&since] < ABSENT_MEMBERS_KEPT;
        self.members.retain(|_, member| member.down_since.is_none_or(is_recent));
        self.lapsed.retain(|_, when| lived.saturating_sub(*when) < ABSENT_MEMBERS_KEPT);
        if self.members.len() != members {
            self.members_stamp = self.stamp;
        }
    }
}
