//! What users are allowed, who may see whose jobs, and the operator's other decisions.

use super::courses::Course;
use super::retention::{Clearing, Reprieve, Ruling};
use super::{Boot, Edition, Job, Ledger, Member, Owners, Stamp};
use ebbtide_protocol::credentials::ADMIN;
use ebbtide_protocol::tokens::{HEARD, Revoked};
use ebbtide_protocol::{
    Access, Allowance, Change, EVERYONE, Ending, Error, Result, Terms, Usage, Users, Verdict,
    limits,
};
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Account {
    pub(super) allowance: Allowance,
    pub(super) guests: BTreeMap<String, Access>,
    /// Those in the archive too. Each owner of a result is charged all of it.
    pub results: u64,
    pub result_bytes: u64,
    /// It has given up the results that it last asked for before this.
    pub cleared: Stamp,
    /// How its latest calibrations have ended, by their series.
    #[serde(default)]
    pub(super) conclusions: BTreeMap<String, Conclusion>,
    #[serde(default)]
    pub(super) courses: BTreeMap<String, Course>,
    /// What `cleared` cannot tell, since a merger has made one stamp stand for two ages.
    #[serde(default)]
    pub(super) clearings: Vec<Clearing>,
    #[serde(default)]
    pub(super) reprieves: Vec<Reprieve>,
    /// When the operator last set the retention that it goes by.
    #[serde(default)]
    pub(super) retention_set: Stamp,
    /// That decision, or several, if merged ledgers had each made one unknown to the others.
    #[serde(default)]
    pub(super) rulings: Vec<Ruling>,
}

const CONCLUSIONS_KEPT: usize = 500;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Conclusion {
    pub at: Stamp,
    /// What stopped it, if it did not finish.
    pub refusal: Option<String>,
    /// Earlier releases gave none.
    pub verdict: Option<Verdict>,
}

impl Conclusion {
    /// Whether it has a result.
    pub fn is_finished(&self) -> bool {
        self.refusal.is_none() && self.verdict.as_ref().is_none_or(|it| it.end != Ending::Failed)
    }
}

/// The operator's decisions that every node must know of.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Notices {
    /// Since when each address has been drained.
    pub drained: BTreeMap<String, Stamp>,
    /// The last of each drained machine whose address another has taken.
    #[serde(default)]
    pub drained_boots: Vec<Boot>,
    pub revoked: Revoked,
    /// The nodes that are up, and have been told to stop.
    #[serde(default)]
    pub leaving: BTreeSet<Boot>,
    /// The first member's, or the last that all members have run. The cluster speaks in its version.
    pub build: Option<ebbtide_protocol::Build>,
}

impl Notices {
    /// The build for a new job, of those that can start now: the cluster's, or else some machine's own.
    pub fn usual_build<'a>(&self, all: impl Iterator<Item = &'a Member>) -> Option<u32> {
        let is_at_hand = |it: &&Member| {
            it.down_since.is_none() && it.runs_jobs() && !self.drained.contains_key(&it.address)
        };
        let (clusters, mut own) = (self.build.map(|build| build.id), None);
        for member in all.filter(is_at_hand) {
            if clusters.is_some_and(|id| member.has_build(id)) {
                return clusters;
            }
            own = own.or(member.builds.first().map(|build| build.id));
        }
        own
    }
}

impl Ledger {
    pub fn terms(&self, user: &str) -> Terms {
        let own = self.accounts.get(user).map(|account| account.allowance);
        own.unwrap_or_default().or(self.allowance).settled()
    }

    /// Whether `user` may do so with the jobs of `owner`.
    pub fn allows(&self, owner: &str, user: &str, access: Access) -> bool {
        let guests = self.accounts.get(owner).map(|account| &account.guests);
        let invited = |guest| guests.and_then(|guests| guests.get(guest)) >= Some(&access);
        user == ADMIN || user == owner || invited(user) || invited(EVERYONE)
    }

    pub fn may_see(&self, user: &str, owners: &Owners) -> bool {
        owners.keys().any(|owner| self.allows(owner, user, Access::Read))
    }

    /// A series has none if its `latest` job came after that.
    pub fn conclusion(&self, user: &str, series: &str, latest: Stamp) -> Option<&Conclusion> {
        self.accounts.get(user)?.conclusions.get(series).filter(|end| end.at > latest)
    }

    /// A look at how far a calibration has come does not finish it.
    pub(super) fn conclude(
        &mut self,
        user: &str,
        series: String,
        refusal: Option<String>,
        gradients: Option<u64>,
        verdict: Option<Verdict>,
    ) {
        let conclusion = Conclusion { at: self.stamp, refusal, verdict };
        match self.account(user).courses.get_mut(&series).filter(|_| conclusion.is_finished()) {
            Some(course) if course.is_behind => return,
            Some(course) => course.end(gradients),
            None => {}
        }
        let all = &mut self.account(user).conclusions;
        all.insert(series, conclusion);
        if all.len() > CONCLUSIONS_KEPT {
            let oldest = all.values().map(|conclusion| conclusion.at).min();
            all.retain(|_, conclusion| Some(conclusion.at) != oldest);
        }
    }

    pub fn is_drained(&self, member: &Member) -> bool {
        self.notices.drained.contains_key(&member.address)
    }

    /// The shortest retention that anyone has, in seconds.
    pub fn shortest_keep_s(&self) -> Option<u64> {
        let all = self.accounts.values().map(|account| account.allowance).chain([self.allowance]);
        all.filter_map(|allowance| allowance.settled().keep_s).min()
    }

    pub fn users(&self, asker: &str) -> Users {
        let usage = |user: &str| {
            let account = self.accounts.get(user).cloned().unwrap_or_default();
            Usage {
                terms: self.terms(user),
                running: 0,
                queued: 0,
                cores: 0,
                results: account.results,
                result_bytes: account.result_bytes,
                shared_with: account.guests,
            }
        };
        let others = self.accounts.keys().map(|user| &**user).filter(|_| asker == ADMIN);
        let mut users: BTreeMap<_, _> =
            others.chain([asker]).map(|user| (user.to_owned(), usage(user))).collect();
        for job in self.jobs.values().filter(|job| job.is_live()) {
            for owner in job.claimants() {
                match (users.get_mut(owner), job.epoch()) {
                    (Some(usage), Some(epoch)) => {
                        (usage.running, usage.cores) =
                            (usage.running + 1, usage.cores + epoch.cores())
                    }
                    (Some(usage), None) => usage.queued += 1,
                    (None, _) => {}
                }
            }
        }
        Users { default: self.allowance.settled(), users, removing: false }
    }

    pub(super) fn account(&mut self, user: &str) -> &mut Account {
        self.accounts.entry(user.into()).or_default()
    }

    pub(super) fn unfinished<'a>(&'a self, user: &'a str) -> impl Iterator<Item = &'a Job> {
        let jobs = self.jobs.values().filter(|job| job.is_live());
        jobs.filter(move |job| job.owners.get(user).is_some_and(|claim| !claim.is_withdrawn))
    }

    pub(super) fn change(&mut self, asker: &str, change: Change) -> Result<()> {
        let is_own = match &change {
            Change::Share { .. } | Change::Remove { .. } | Change::Reinstate { .. } => true,
            Change::Conclude { .. } | Change::Reach { .. } => true,
            Change::RemoveOlder { user, .. } => user.as_ref().is_none_or(|user| user == asker),
            _ => false,
        };
        if !is_own && asker != ADMIN {
            let reason = "only the operator may do that, with the file that `ebbtide init` wrote";
            return Err(Error::Rejected(reason.into()));
        }
        let now = self.stamp;
        match change {
            Change::Allow { user, allowance, reset } => {
                let old = match &user {
                    Some(user) => &mut self.account(user).allowance,
                    None => &mut self.allowance,
                };
                *old = if reset { allowance } else { allowance.or(*old) };
                if (reset || allowance.keep_s.is_some()) && self.edition != Edition::First {
                    self.end_reprieves(user.as_deref());
                }
                self.results.rules_stamp = now;
            }
            Change::List(count) => self.results.listed = Some(count),
            Change::Drain { address, undo } => {
                let awaited = self.notices.revoked.awaited(&Revoked::default());
                let is_member = self.members.values().any(|member| member.address == address)
                    || self.unheard.contains(&address)
                    || awaited.iter().any(|(_, former)| *former == address);
                if !is_member && !self.notices.drained.contains_key(&address) {
                    let reason = format!("no machine has the address {address:?}");
                    return Err(Error::Rejected(format!(
                        "{reason}; `ebbtide machines` lists them"
                    )));
                }
                if self.notices.drained.contains_key(&address) {
                    // Users have been let in without its word, so undoing that must not lock them out.
                    for (name, _) in awaited.into_iter().filter(|(_, former)| *former == address) {
                        self.notices.revoked.raise(name, HEARD);
                    }
                }
                match undo {
                    true => _ = self.notices.drained.remove(&address),
                    false => _ = self.notices.drained.entry(address).or_insert(now),
                }
                self.members_stamp = now;
            }
            Change::Revoke { user, until } => self.recall_revocation(user, until),
            Change::Void { user } => self.void(user),
            Change::Share { with, access: Some(access) } => {
                let guests = &mut self.account(asker).guests;
                let count = guests.len() + usize::from(!guests.contains_key(&with));
                limits::check("users to share with", count as u64, limits::GUESTS)?;
                guests.insert(with, access);
            }
            Change::Share { with, access: None } => _ = self.account(asker).guests.remove(&with),
            Change::Remove { job, saved_by } => self.remove(asker, job, saved_by, None)?,
            Change::Reinstate { job } => self.reinstate(asker, job)?,
            Change::Conclude { series, refusal, gradients, verdict } => {
                self.conclude(asker, series, refusal, gradients, verdict)
            }
            Change::Reach { series, iterates, fresh } => {
                self.reach(asker, &series, &iterates, fresh)
            }
            Change::RemoveOlder { user, age_s } => {
                self.clear(user.as_deref().unwrap_or(asker), Duration::from_secs(age_s))
            }
        }
        Ok(())
    }
}
