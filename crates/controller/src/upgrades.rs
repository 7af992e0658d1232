//! Upgrading one node at a time: when the cluster takes up a new build, and when a job must.

use super::ledger::{Command, Job, Ledger, Member, State};
use ebbtide_protocol::timeouts::{BUILD_AWAITED, Ticks};
use ebbtide_protocol::{Error, JobId, Result};
use std::collections::{BTreeMap, BTreeSet};

#[derive(Default)]
pub struct Upgrades {
    /// Since when all the members that are up have run another build than the cluster's.
    agreed: Option<Ticks>,
    /// Since when each job has been without the machines that it needs of its build.
    bereft: BTreeMap<JobId, Ticks>,
}

impl Upgrades {
    /// The nodes of a shared folder never come back, so none is awaited there.
    pub fn decide(&mut self, now: Ticks, ledger: &Ledger, has_shared_disk: bool) -> Vec<Command> {
        let may_return = |it: &&Member| it.down_since.is_some() && !has_shared_disk;
        let absent = Vec::from_iter(ledger.members.values().filter(may_return));
        match self.upgrade(now, ledger, &absent) {
            Some(upgrade) => vec![upgrade],
            None => self.rebuild(now, ledger, &absent),
        }
    }

    /// A machine that is down would be shut out by it, so it has time to return.
    fn upgrade(&mut self, now: Ticks, ledger: &Ledger, absent: &[&Member]) -> Option<Command> {
        let since = self.agreed.take();
        let next = *ledger.up().next()?.builds.first()?;
        let lags = |member: &Member| member.builds.first() != Some(&next);
        if ledger.notices.build == Some(next) || ledger.up().any(lags) {
            return None;
        }
        let since = *self.agreed.insert(since.unwrap_or(now));
        let is_awaited = absent.iter().any(|it| lags(it) && !ledger.is_drained(it))
            && ledger.notices.usual_build(ledger.up()).is_some();
        (!is_awaited || now - since >= BUILD_AWAITED).then_some(Command::Upgrade(next))
    }

    fn rebuild(&mut self, now: Ticks, ledger: &Ledger, absent: &[&Member]) -> Vec<Command> {
        let at_hand = || ledger.up().filter(|it| it.runs_jobs() && !ledger.is_drained(it));
        let own = || Some(at_hand().find_map(|member| member.builds.first())?.id);
        let Some(usual) = ledger.notices.usual_build(at_hand()).or_else(own) else {
            self.bereft.clear();
            return Vec::new();
        };
        let (earlier, mut commands) = (std::mem::take(&mut self.bereft), Vec::new());
        let is_other = |(_, job): &(_, &Job)| job.is_live() && job.build() != usual;
        for (&id, job) in ledger.jobs.iter().filter(is_other) {
            let has_it = |member: &Member| member.has_build(job.build());
            let is_cramped = job.shortages().count() > 1 && !at_hand().all(has_it);
            if at_hand().any(has_it) && !is_cramped {
                continue;
            }
            let since = *self.bereft.entry(id).or_insert(*earlier.get(&id).unwrap_or(&now));
            let is_gone = !ledger.up().chain(absent.iter().copied()).any(has_it);
            if matches!(job.state, State::Queued) && (is_gone || now - since >= BUILD_AWAITED) {
                commands.push(Command::Rebuild(id, usual));
            }
        }
        commands
    }
}

/// It could read nothing that the others write.
pub fn check_version(ledger: &Ledger, member: &Member) -> Result<()> {
    match ledger.notices.build.zip(member.builds.first()) {
        Some((cluster, own)) if own.version < cluster.version => {
            Err(Error::unavailable("the cluster has been upgraded, and this node has not"))
        }
        _ => Ok(()),
    }
}

/// The builds that a member keeps, and that no job has or will get.
pub fn unneeded(ledger: &Ledger, member: &Member) -> BTreeSet<u32> {
    let is_needed = |id: u32| {
        ledger.notices.build.is_none_or(|build| build.id == id)
            || ledger.jobs.values().any(|job| job.is_live() && job.build() == id)
    };
    member.builds.iter().skip(1).map(|build| build.id).filter(|&id| !is_needed(id)).collect()
}
