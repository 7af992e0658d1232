//! The jobs that calibrations submit. Such a job is its user's like any other, but for as long as
//! only calibrations have asked for it, it ends with them, and its result gives way to a quota.
//! A calibration holds the room for one such job from its start, so that none of them is ever refused.

use super::{Claim, Edition, Job, Ledger, Receipt, State};
use ebbtide_protocol::credentials::ADMIN;
use ebbtide_protocol::{Asker, Error, Iterate, JobId, Result, Spec, Upload};
use std::cmp::Reverse;
use std::collections::BTreeSet;

impl Job {
    pub fn is_search(&self) -> bool {
        self.spec.search.is_some()
    }
}

impl Ledger {
    /// A calibration that begins again passes the same points. Others may have its series' name, so
    /// it keeps a course of its own, and shows that whole.
    pub(super) fn advance(&mut self, id: JobId, iterate: Iterate) {
        let job = self.jobs.get_mut(&id).expect("its epoch has reported");
        let is_further = job.search.reached.is_none_or(|old| old.iteration < iterate.iteration);
        if is_further {
            job.search.reached = Some(iterate);
            job.setbacks.clear();
        }
        if job.course.reach(iterate, false) && self.edition != Edition::First {
            job.search.reached = Some(iterate);
        }
        let (course, is_fresh) = (job.course.clone(), job.spec.fresh.is_some());
        let Some((owner, series)) = owner_and_series(&job.spec) else { return };
        if self.edition != Edition::First {
            self.show_course(&owner, &series, course, true);
        } else if is_further {
            self.reach(&owner, &series, &[iterate], is_fresh);
        }
    }

    pub(super) fn finish_search(&mut self, search: &Job) {
        if let Some((owner, series)) = owner_and_series(&search.spec) {
            if self.edition != Edition::First {
                self.show_course(&owner, &series, search.course.clone(), true);
            }
            self.conclude(&owner, series, None, None, search.course.verdict.clone());
        }
    }

    /// Whether the job has already given the calibration that submits it a failure of the model. It
    /// is not run again, since its failure may have hung on its plan, and the search has gone on from it.
    pub(super) fn has_answered(&self, user: &str, id: JobId, spec: &Spec) -> Result<bool> {
        let Some(asker) = spec.asked_by else { return Ok(false) };
        let search = self.search_of(asker)?;
        Ok(self.jobs.get(&id).is_some_and(|job| {
            matches!(job.state, State::Failed(Error::Job(ebbtide_contract::Error::Model(_))))
                && job.changed > search.submitted
                && job.claimants().any(|owner| owner == user)
        }))
    }

    /// One that stopped long ago is no longer known.
    pub fn may_be_a_search(&self, id: JobId) -> bool {
        let saved = self.saved.get(&id).map(Receipt::is_of_search);
        saved.or(self.jobs.get(&id).map(Job::is_search)).unwrap_or(!self.knows_as_removed(id))
    }

    fn search_of(&self, Asker { job, epoch }: Asker) -> Result<&Job> {
        let search = self.jobs.get(&job).filter(|it| it.epoch().is_some_and(|it| it.id == epoch));
        search.ok_or_else(|| Error::Rejected(format!("epoch {epoch} has ended")))
    }

    /// The search has read its latest gradient, so that may give way to the next.
    pub(super) fn reserve_for_search(
        &mut self,
        user: &str,
        asker: Asker,
        uploads: &[Upload],
    ) -> Result<()> {
        if self.awaited_by(self.search_of(asker)?).is_none() {
            self.jobs.get_mut(&asker.job).expect("it was just read").search.job = None;
        }
        self.shed_gradients(user, self.lack(user, &[], 0));
        self.hold(user, uploads);
        Ok(())
    }

    /// What a quota counts for a job besides its inputs.
    pub(super) fn charge(&self, spec: &Spec) -> u64 {
        let for_gradient =
            if self.edition == Edition::First { 0 } else { spec.room_for_a_gradient() };
        spec.result_bytes().saturating_add(for_gradient)
    }

    /// The same, less what a calibration's latest job is charged itself.
    pub(super) fn charge_of(&self, job: &Job) -> u64 {
        let latest = match self.awaited_by(job) {
            Some(_) => u64::MAX,
            None => job
                .search
                .job
                .and_then(|id| self.spare_bytes(job.spec.search.as_ref()?.owner.as_str(), id))
                .unwrap_or(0),
        };
        self.charge(&job.spec).saturating_sub(latest).max(job.spec.result_bytes())
    }

    /// The size of a result that the user has only for calibrations.
    fn spare_bytes(&self, user: &str, id: JobId) -> Option<u64> {
        let receipt = self.saved.get(&id)?;
        receipt.owners.get(user)?.is_for_searches().then_some(receipt.result.len)
    }

    pub(super) fn await_job(&mut self, asker: Option<Asker>, id: JobId) {
        if let Some(search) = asker.and_then(|asker| self.jobs.get_mut(&asker.job)) {
            search.search.job = Some(id);
        }
    }

    /// The unfinished job that a calibration waits for.
    pub fn awaited_by(&self, search: &Job) -> Option<(JobId, &Job)> {
        let id = search.search.job?;
        self.jobs.get(&id).filter(|job| job.is_live()).map(|job| (id, job))
    }

    /// Each unfinished calibration's owner, with its latest job.
    fn wanted_by_searches(&self) -> BTreeSet<(String, JobId)> {
        let wanted = |job: &Job| Some((job.spec.search.as_ref()?.owner.clone(), job.search.job?));
        self.jobs.values().filter(|job| job.is_live()).filter_map(wanted).collect()
    }

    /// Cancels the jobs that no calibration waits for any more.
    pub(super) fn end_orphans(&mut self) {
        let wanted = self.wanted_by_searches();
        for (&id, job) in self.jobs.iter_mut().filter(|(_, job)| job.is_live()) {
            let is_orphan = |user: &String, claim: &Claim| {
                claim.is_for_searches() && !wanted.contains(&(user.clone(), id))
            };
            if job.owners.iter().any(|(user, claim)| !claim.is_withdrawn && is_orphan(user, claim))
            {
                job.withdraw(self.stamp, is_orphan);
            }
        }
    }

    /// For a calibration that the user has removed. A gradient goes if no other has asked for it.
    pub(super) fn release_gradients_of(&mut self, user: &str, search: JobId) {
        let is_for_all = user == ADMIN || self.edition == Edition::First;
        let is_meant = |owner: &str, claim: &Claim| {
            (is_for_all || owner == user) && claim.searches().any(|it| it == search)
        };
        let (heir, mut changed) = (self.released_heirs_of(search), Vec::new());
        for (&id, receipt) in &self.saved {
            for (owner, claim) in receipt.owners.iter().filter(|(it, claim)| is_meant(it, claim)) {
                changed.push((
                    id,
                    owner.clone(),
                    claim.without(search, heir(owner, claim, receipt.touched)),
                ));
            }
        }
        drop(heir);
        for (id, owner, claim) in changed {
            if !claim.is_for_searches() {
                self.release(id, |_, other, _| other == owner);
            } else if let Some(receipt) = self.saved.get_mut(&id) {
                receipt.owners.insert(owner, claim);
                receipt.touched = self.stamp;
            }
        }
        // An unfinished job that it alone has asked for has ended with it.
        let unsaved = self.jobs.values_mut().filter(|_| self.edition >= Edition::Third);
        for (owner, claim) in unsaved.flat_map(|job| &mut job.owners) {
            if is_meant(owner, claim) && claim.searches().any(|it| it != search) {
                *claim = claim.without(search, None);
            }
        }
    }

    /// For the removal of a job that has no result, which may be a calibration that has stopped.
    pub(super) fn remove_stopped_search(&mut self, user: &str, id: JobId) {
        let may_go = |job: &Job| {
            job.is_search() && !job.is_live() && (user == ADMIN || job.owners.contains_key(user))
        };
        if !self.saved.contains_key(&id)
            && self.jobs.get(&id).is_none_or(may_go)
            && self.edition != Edition::First
        {
            self.jobs.remove(&id);
            self.release_gradients_of(user, id);
        }
    }

    /// The listed gradients that may give way, with their sizes. Those of unfinished calibrations
    /// come last, and the latest first, since a search reads from its start.
    pub(super) fn spare_gradients(&self, user: &str) -> Vec<(JobId, u64)> {
        let wanted = self.wanted_by_searches();
        let mut spare = Vec::from_iter(self.saved.iter().filter_map(|(&id, receipt)| {
            let claim = receipt.owners.get(user).filter(|it| it.is_for_searches())?;
            let is_needed = claim.searches().any(|it| self.jobs.get(&it).is_some_and(Job::is_live));
            let entry = (is_needed, Reverse(receipt.ended), id, receipt.result.len);
            (!wanted.contains(&(user.into(), id))).then_some(entry)
        }));
        spare.sort();
        spare.into_iter().map(|(.., id, len)| (id, len)).collect()
    }

    /// Frees so much of a quota, or as much as gradients can.
    pub(super) fn shed_gradients(&mut self, user: &str, mut bytes: u64) {
        if bytes == 0 {
            return;
        }
        // A submission makes way before it is stamped, and nodes hear of removals by their stamps.
        self.stamp += 1;
        for (id, len) in self.spare_gradients(user) {
            if bytes > 0 {
                self.release(id, |_, owner, _| owner == user);
                bytes = bytes.saturating_sub(len);
                self.results.shed += 1;
            }
        }
    }
}

fn owner_and_series(spec: &Spec) -> Option<(String, String)> {
    Some((spec.search.as_ref()?.owner.clone(), spec.series.clone()?))
}
