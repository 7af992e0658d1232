//! Upgrading one node at a time: when the cluster takes up a new build, and when a job must.

use super::Controller;
use super::ledger::{Cause, Command, Job, Ledger, Member, Setback, State};
use ebbtide_protocol::timeouts::{BUILD_AWAITED, Ticks};
use ebbtide_protocol::{Build, Error, JobId, Result, stored};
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
    pub fn decide(
        &mut self,
        now: Ticks,
        ledger: &Ledger,
        has_shared_disk: bool,
        is_unsure: bool,
    ) -> Vec<Command> {
        let may_return = |it: &&Member| it.down_since.is_some() && !has_shared_disk;
        let absent = Vec::from_iter(ledger.members.values().filter(may_return));
        match self.upgrade(now, ledger, &absent, is_unsure) {
            Some(upgrade) => vec![upgrade],
            None => self.rebuild(now, ledger, &absent),
        }
    }

    /// A machine that is down would be shut out by it, so it has time to return. A ledger that
    /// `is_unsure` may not even list that machine.
    fn upgrade(
        &mut self,
        now: Ticks,
        ledger: &Ledger,
        absent: &[&Member],
        is_unsure: bool,
    ) -> Option<Command> {
        let since = self.agreed.take();
        let next = *ledger.up().next()?.builds.first()?;
        let lags = |member: &Member| member.builds.first() != Some(&next);
        if ledger.notices.build == Some(next) || ledger.up().any(lags) {
            return None;
        }
        let since = *self.agreed.insert(since.unwrap_or(now));
        let is_awaited = is_unsure || absent.iter().any(|it| lags(it) && !ledger.is_drained(it));
        (!is_awaited || now - since >= BUILD_AWAITED).then_some(Command::Upgrade(next))
    }

    fn rebuild(&mut self, now: Ticks, ledger: &Ledger, absent: &[&Member]) -> Vec<Command> {
        let at_hand = || ledger.up().filter(|it| it.runs_jobs() && !ledger.is_drained(it));
        let Some(usual) = ledger.notices.usual_build(ledger.members.values()) else {
            self.bereft.clear();
            return Vec::new();
        };
        let (earlier, mut commands) = (std::mem::take(&mut self.bereft), Vec::new());
        let is_other = |(_, job): &(_, &Job)| job.is_live() && job.build() != usual;
        for (&id, job) in ledger.jobs.iter().filter(is_other) {
            let has_it = |member: &Member| member.has_build(job.build());
            // The memory or the compiler that it lacks may be on a machine without its build.
            let is_unhelped =
                |it: &Setback| matches!(it.cause, Cause::HoldersAway { .. } | Cause::CutOff(_));
            let lacks = job.shortages().count() > 1
                || (!has_work_to_lose(job) && job.setbacks.last().is_some_and(is_unhelped));
            let is_cramped = lacks && !at_hand().all(has_it);
            if at_hand().any(has_it) && !is_cramped {
                continue;
            }
            let since = *self.bereft.entry(id).or_insert(*earlier.get(&id).unwrap_or(&now));
            let is_gone = !ledger.up().chain(absent.iter().copied()).any(has_it);
            let is_due = is_gone || !has_work_to_lose(job) || now - since >= BUILD_AWAITED;
            if matches!(job.state, State::Queued) && is_due {
                commands.push(Command::Rebuild(id, usual));
            }
        }
        commands
    }
}

/// A calibration's work is in its gradients, which must all be of one build.
fn has_work_to_lose(job: &Job) -> bool {
    let is_of_a_search = job.search.job.is_some() || job.spec.asked_by.is_some();
    is_of_a_search || !job.checkpoints.is_empty() || !job.aside.is_empty()
}

impl Controller {
    /// A new ledger would take its first member's version, and shut out the machines of the last
    /// release that it has yet to hear. So it begins with the version that is being spoken.
    pub(super) async fn keep_the_version(&self, first: &Member) -> Result<()> {
        let is_new = self.ledger.borrow().notices.build.is_none();
        if let Some(&own) = first.builds.first()
            && is_new
            && own.version > stored::version()
            && self.check_sure().is_err()
        {
            self.commit(Command::Upgrade(Build { version: stored::version(), ..own })).await?;
        }
        Ok(())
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
