//! Taking in jobs, or refusing them, and letting a job's owners go.

use super::{Claim, Edition, Job, Ledger, Member, Owners, Receipt, Seat, Stamp, State};
use ebbtide_protocol::credentials::ADMIN;
use ebbtide_protocol::stored::name_of;
use ebbtide_protocol::{Access, Capacity, Error, JobId, Kind, Result, Spec, limits};
use ebbtide_store::{Blob, Hash};
use serde::{Deserialize, Serialize};

/// The last places in the queue are for users who have fewer unfinished jobs than `FEW`.
const RESERVED_PLACES: u64 = limits::UNFINISHED_JOBS / 10;
const FEW: u64 = 3;
/// Failed and cancelled jobs, whose checkpoints and causes are kept for a while.
const STOPPED_KEPT: usize = 2000;
/// Of the lists in those of one user.
const STOPPED_BYTES_KEPT: u64 = 16 << 20;
const REQUESTS_KEPT: usize = 10_000;

/// Names jobs that follow one another: their user, their series and their program.
pub type Line = (String, Option<String>, Hash);

/// What a saved job leaves to the next of its line.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(rename = "Legacy")]
pub struct Predecessor {
    pub turn: Stamp,
    pub seats: Vec<Seat>,
    pub started: Stamp,
    pub ended: Stamp,
    /// Whether a next job is likely: the line has a name, or is a calibration's.
    pub is_awaited: bool,
    uploads: Vec<Hash>,
}

/// What a submission that is yet to be planned can hope for.
#[derive(Debug, Serialize, Deserialize)]
pub struct Prospect {
    /// Every member that is up or may come back.
    pub machines: Vec<Capacity>,
    /// Whether other jobs are unfinished, or machines are away, so that it may have to wait.
    pub may_wait: bool,
    pub has_checkpoints: bool,
    /// The most that any machine's disk has free.
    pub disk_bytes: u64,
}

impl Ledger {
    /// Gives `None` if the job is saved or has its plan, so that a submission's settings do not matter.
    /// One that only has its machines may yet be refused.
    pub fn prospect(&self, id: JobId, has_shared_disk: bool, disk_bytes: u64) -> Option<Prospect> {
        let job = self.jobs.get(&id);
        if self.saved.contains_key(&id)
            || job.and_then(Job::epoch).is_some_and(|epoch| epoch.is_planned)
        {
            return None;
        }
        let has_checkpoints = job.is_some_and(Job::has_checkpoints);
        // The nodes of a shared folder's earlier allocations will not come back, and drained ones may not.
        let may_return = |m: &Member| !self.is_drained(m) && (!has_shared_disk || has_checkpoints);
        let counts = |m: &&Member| m.down_since.is_none() || may_return(m);
        let machines = Vec::from_iter(self.members.values().filter(counts).map(|m| m.capacity));
        let are_all_fit = self.up().filter(|m| !self.is_drained(m)).count() == machines.len();
        Some(Prospect {
            machines,
            may_wait: !are_all_fit || self.jobs.values().any(Job::is_live),
            has_checkpoints,
            disk_bytes,
        })
    }

    /// The job that a submission is, joins or continues.
    pub fn id_for(&self, user: &str, spec: &Spec) -> JobId {
        let identity = spec.identity();
        let alike = |job: &Job| job.spec.options == spec.options && job.spec.layout == spec.layout;
        // A fresh job is asked for to see how its own settings fare. And one user's settings must
        // not get another's job refused, which they cannot once it is under way.
        let is_open = |job: &Job| {
            let is_free = !job.is_live() || job.claimants().all(|owner| owner == user);
            is_free || job.epoch().is_some_and(|epoch| epoch.is_planned)
        };
        let suits = |job: &Job| alike(job) || (spec.fresh.is_none() && is_open(job));
        let twins = self.jobs.iter().filter(|(_, job)| job.identity == identity && suits(job));
        let is_new = self.edition != Edition::First;
        let twin = twins.max_by_key(|(_, job)| {
            let is_own = is_new && job.is_live() && job.claimants().any(|owner| owner == user);
            (is_own, job.is_live(), job.checkpoints.len(), job.changed)
        });
        let is_anothers = |id: Hash| self.jobs.get(&id.into()).is_some_and(|job| !is_open(job));
        let own_id = || match spec.fresh {
            // All who ask again for a lost result have one number.
            Some(nonce) if is_new && is_anothers(name_of(&(identity, nonce))) => {
                name_of(&(spec.identity_with_settings(), nonce)).into()
            }
            Some(nonce) => name_of(&(identity, nonce)).into(),
            None if !self.jobs.contains_key(&identity.into()) => identity.into(),
            None => spec.identity_with_settings().into(),
        };
        let saved = self.results.by_identity.get(&identity).filter(|_| spec.fresh.is_none());
        saved.or(twin.map(|(id, _)| id)).copied().unwrap_or_else(own_id)
    }

    /// The job that a submission names, if the user may have its result under another id.
    pub fn named_unless_owned(&self, user: &str, spec: &Spec) -> Option<JobId> {
        let id = self.id_for(user, spec);
        let awaits = |job: &Job| job.is_live() && job.claimants().any(|owner| owner == user);
        let is_own = self.saved.get(&id).is_some_and(|receipt| receipt.owners.contains_key(user))
            || self.jobs.get(&id).is_some_and(awaits);
        (spec.fresh.is_none() && !is_own).then_some(id)
    }

    /// The user's latest result of this job, of those in the ledger.
    pub fn owned_result(&self, user: &str, spec: &Spec) -> Option<(JobId, Blob)> {
        let identity = spec.identity();
        let alike = self.saved.iter().filter(|(_, receipt)| receipt.identity == identity);
        let owned = alike.filter(|(_, receipt)| receipt.owners.contains_key(user));
        owned.max_by_key(|(_, receipt)| receipt.ended).map(|(&id, receipt)| (id, receipt.result))
    }

    /// A copy of a submission that comes late must undo neither a cancellation nor a removal.
    pub(super) fn submit(
        &mut self,
        user: String,
        spec: Spec,
        blobs: &[Blob],
        searched: Option<(JobId, Blob)>,
        owned: Option<JobId>,
    ) -> Result<JobId> {
        let key = spec.request.map(|number| key_of(&(&user, number, spec.identity(), spec.fresh)));
        if let Some(&(_, id, when)) = self.requests.iter().rfind(|&&(old, ..)| Some(old) == key) {
            // But a client that has had no answer for longer than its retention still wants one.
            let age_s = (self.results.lived - when).as_secs();
            if self.jobs.contains_key(&id) || self.terms(&user).keep_s.is_none_or(|s| age_s < s) {
                return Ok(id);
            }
        }
        let id = self.admit(user.clone(), spec, blobs, searched, owned)?;
        self.results.left.entry(id).and_modify(|left| _ = left.former.remove(&user));
        self.requests.extend(key.map(|key| (key, id, self.results.lived)));
        self.requests.drain(..self.requests.len().saturating_sub(REQUESTS_KEPT));
        Ok(id)
    }

    /// A copy of a request that comes late must not undo what its user has done since.
    pub(super) fn once(
        &mut self,
        what: impl Serialize,
        request: Option<u64>,
        act: impl FnOnce(&mut Self) -> Result<()>,
    ) -> Result<()> {
        let key = request.map(|number| key_of(&(what, number)));
        if !key.is_some_and(|key| self.done.contains(&key)) {
            act(self)?;
            self.done.extend(key);
            self.done.drain(..self.done.len().saturating_sub(REQUESTS_KEPT));
        }
        Ok(())
    }

    fn admit(
        &mut self,
        user: String,
        spec: Spec,
        blobs: &[Blob],
        searched: Option<(JobId, Blob)>,
        owned: Option<JobId>,
    ) -> Result<JobId> {
        let owned = owned.filter(|id| self.saved.contains_key(id));
        let (id, now) = (owned.unwrap_or_else(|| self.id_for(&user, &spec)), self.stamp);
        if self.page_for(id).is_some_and(|page| searched != Some((id, page))) {
            return Err(Error::unavailable("the archive changed while the job was submitted"));
        }
        if self.has_answered(&user, id, &spec)? {
            self.adopt_uploads(&user, &spec, blobs);
            return Ok(id);
        }
        let mut claim = Claim::new(spec.series.clone(), spec.names.clone(), now);
        match spec.asked_by {
            Some(asker) if self.edition < Edition::Third => {
                claim.released_search = Some(self.released_search_for(&user, id, asker))
            }
            asker => claim.rare.searches.extend(asker.map(|it| it.job)),
        }
        if self.saved.contains_key(&id) {
            self.claim_result(id, user.clone(), claim)?;
            self.adopt_uploads(&user, &spec, blobs);
            return Ok(id);
        }
        let earlier = self.jobs.get(&id);
        // A new job may wait for machines to join, but an accepted one must not be staked on that.
        let machines = |spec: &Spec| spec.layout.machines.unwrap_or(1).min(spec.ranks as usize);
        let (asked, known) = (machines(&spec), self.workforce().count());
        let is_accepted =
            |job: &Job| matches!(job.state, State::Queued) && machines(&job.spec) <= known;
        if asked > known && earlier.is_some_and(is_accepted) && self.edition != Edition::First {
            let why = format!("{asked} machines were asked for, and the cluster has {known}");
            return Err(Error::Refused(why));
        }
        let planned_bytes = earlier.map_or(0, |job| job.spec.planned_bytes).max(spec.planned_bytes);
        let asker = spec.asked_by.filter(|_| self.has_room_already(&spec));
        let planned_bytes =
            asker.map_or(0, |it| self.jobs[&it.job].spec.planned_bytes).max(planned_bytes);
        let spec = Spec { planned_bytes, ..spec };
        if !spec.uploads().all(|upload| self.pinned(upload).is_some_and(|b| blobs.contains(&b))) {
            return Err(Error::unavailable("the uploads expired before the job was submitted"));
        }
        if !earlier.is_some_and(|job| job.is_live() && job.claimants().any(|owner| owner == user)) {
            self.check_room(&user, &spec)?;
        }
        self.adopt_uploads(&user, &spec, blobs);
        self.account(&user);
        self.await_job(spec.asked_by, id);
        if !self.jobs.contains_key(&id) {
            self.forget_stopped();
            let predecessor = self.predecessors.remove(&line(&user, &claim, &spec));
            let of_series = predecessor.iter().filter(|_| spec.series.is_some());
            let earlier = of_series.flat_map(|predecessor| predecessor.uploads.clone()).collect();
            let mut job = Job::new(spec.clone(), now, predecessor);
            // Jobs that merely share a program share its machines' caches, but no turn.
            if spec.series.is_none() && spec.asked_by.is_none() && self.edition >= Edition::Fourth {
                job.turn = now;
            }
            self.jobs.insert(id, job);
            self.drop_superseded(&user, earlier);
        }
        let job = self.jobs.get_mut(&id).expect("it is there by now");
        let mut claim = claim.after(job.owners.get(&user)).in_edition(self.edition);
        if let Some(asker) = spec.asked_by.filter(|_| self.edition >= Edition::Third)
            && claim.is_for_searches()
            && !job.is_live()
        {
            // The others got nothing of it, and may have been removed since.
            (claim.rare.searches, claim.released_search) = ([asker.job].into(), None);
        }
        job.owners.insert(user, claim);
        let detached = spec.detached || (job.is_live() && job.spec.detached);
        if !job.is_live() {
            (job.submitted, job.turn, job.started) = (now, now, None);
            (job.setbacks, job.blames, job.pardons) = (Vec::new(), Vec::new(), 0);
            if !job.has_checkpoints() {
                (job.epochs, job.attempts) = (0, Vec::new());
            }
        }
        if job.epoch().is_none() {
            job.spec = spec;
            job.stop(State::Queued, now);
        }
        job.spec.detached = detached;
        Ok(id)
    }

    /// A job that several users have asked for goes on until the last has cancelled it. The operator
    /// cancels it for all, but only once it is no longer a job of the operator's own.
    pub(super) fn cancel(&mut self, user: &str, id: JobId) -> Result<()> {
        let Some(job) = self.jobs.get(&id).filter(|job| job.is_live()) else { return Ok(()) };
        let is_own = match user {
            ADMIN => self.edition != Edition::First && job.claimants().any(|owner| owner == user),
            _ => job.owners.contains_key(user),
        };
        let is_meant = |owner: &&String| {
            if is_own { *owner == user } else { self.allows(owner, user, Access::Cancel) }
        };
        let leaving: Vec<_> = job.owners.keys().filter(is_meant).cloned().collect();
        if leaving.is_empty() {
            return Err(Error::Rejected(format!("you may read job {id}, but not cancel it")));
        }
        let job = self.jobs.get_mut(&id).expect("it was just read");
        job.withdraw(self.stamp, |owner, _| leaving.contains(owner));
        Ok(())
    }

    /// Lets the next job of each owner's line take over from one that has just been saved. Jobs
    /// that are unfinished together are no line.
    pub(super) fn record_predecessor(&mut self, job: &Job) {
        let Some(epoch) = job.epoch() else { return };
        for (user, claim) in job.owners.iter().filter(|(_, claim)| !claim.is_withdrawn) {
            let own = line(user, claim, &job.spec);
            let is_kin = |other: &&Job| {
                other.spec.program.hash == own.2 && other.owners[user].series == own.1
            };
            let kin = || self.unfinished(user).filter(is_kin);
            if kin().all(|other| other.spec.search.is_some() && self.edition != Edition::First) {
                // A search may never end, so its gradients pass none of their owner's jobs.
                let is_searched = kin().next().is_some();
                let predecessor = Predecessor {
                    turn: if is_searched { self.stamp } else { job.turn },
                    seats: epoch.seats.clone(),
                    started: epoch.id,
                    ended: self.stamp,
                    is_awaited: is_searched
                        || claim.series.is_some()
                        || (job.turn < job.submitted && self.edition < Edition::Fourth),
                    uploads: job.spec.uploads().map(|upload| upload.hash).collect(),
                };
                self.predecessors.insert(own, predecessor);
            }
        }
    }

    fn check_room(&self, user: &str, spec: &Spec) -> Result<()> {
        if self.has_room_already(spec) {
            return Ok(());
        } else if spec.asked_by.is_some() {
            // Its calibration has been given a place in the queue.
            return self.check_storage(user, spec.uploads(), spec.result_bytes());
        }
        let (own, limit) = (self.unfinished(user).count() as u64, self.terms(user).jobs);
        if own >= limit {
            return Err(Error::Refused(format!(
                "{user} has {own} unfinished jobs, and may have {limit}: wait for some, or cancel them"
            )));
        }
        let all = self.jobs.values().filter(|job| job.is_live()).count() as u64;
        if all + if own < FEW { 0 } else { RESERVED_PLACES } >= limits::UNFINISHED_JOBS {
            return Err(Error::Refused(format!(
                "the queue is full, with {all} unfinished jobs, {own} of them {user}'s: try again later"
            )));
        }
        self.check_storage(user, spec.uploads(), self.charge(spec))
    }

    /// Keeps what one user's jobs add to the ledger within bounds: refuses one more that is
    /// unfinished, and forgets the bulkiest of those that have stopped.
    pub(super) fn make_room_for(&mut self, user: &str, spec: &Spec) -> Result<()> {
        let id = self.id_for(user, spec);
        if self.saved.contains_key(&id) || self.jobs.get(&id).is_some_and(Job::is_live) {
            return Ok(());
        }
        let bulk = self.unfinished(user).map(|job| job.spec.bulk()).sum::<u64>() + spec.bulk();
        let what = "bytes in the names, shapes and lists of one user's unfinished jobs";
        limits::check(what, bulk, limits::SPEC_BYTES_OF_A_USER)?;
        let is_own = |job: &Job| !job.is_live() && job.owners.keys().eq([user]);
        let stopped = self.jobs.iter().filter(|&(&other, job)| other != id && is_own(job));
        let mut stopped = Vec::from_iter(stopped.map(|(&id, job)| (job.spec.bulk(), id)));
        stopped.sort();
        let mut kept = 0;
        for (bulk, id) in stopped {
            kept += bulk;
            if kept > STOPPED_BYTES_KEPT {
                self.jobs.remove(&id);
            }
        }
        Ok(())
    }

    /// A job that has failed runs again only for whoever asks again. For the others its end is final.
    pub(super) fn end_other_claims(&mut self, user: &str, spec: &Spec) {
        let id = self.id_for(user, spec);
        self.jobs.entry(id).and_modify(|job| job.end_failed_claims(|owner| owner != user));
    }

    /// Those with no checkpoint go first, since nothing is lost with them but a message.
    fn forget_stopped(&mut self) {
        let stopped = || self.jobs.iter().filter(|(_, job)| !job.is_live());
        if stopped().count() >= STOPPED_KEPT {
            let least = stopped().min_by_key(|(_, job)| (job.has_checkpoints(), job.changed));
            let id = *least.expect("there are many").0;
            self.jobs.remove(&id);
        }
    }
}

impl Receipt {
    /// Only a calibration holds no cores.
    pub fn is_of_search(&self) -> bool {
        self.cores == 0
    }

    pub fn kind(&self) -> Kind {
        let released = || {
            let model = self.owners.values().find_map(|claim| claim.names.model.as_deref());
            let spent = self.attempts.last().and_then(|last| last.spent);
            Kind::of_released(model.unwrap_or_default(), spent.is_some_and(|it| it.reverse_s > 0.0))
        };
        if self.is_of_search() { Kind::Calibration } else { self.kind.unwrap_or_else(released) }
    }

    /// A repeated copy of the submission that started the job leaves the claim as it was.
    pub fn is_reused_by(&self, user: &str) -> bool {
        self.owners.get(user).is_some_and(|claim| claim.asked > self.ended)
    }
}

impl Job {
    /// If it has failed, makes that final for these owners.
    pub(super) fn end_failed_claims(&mut self, is_meant: impl Fn(&str) -> bool) {
        if let State::Failed(error) = &self.state {
            let failure = Some(error).filter(|&error| *error != Error::CANCELLED);
            for (_, claim) in self.owners.iter_mut().filter(|(owner, _)| is_meant(owner)) {
                claim.end(self.started, self.changed, failure.cloned());
            }
        }
    }

    pub(super) fn withdraw(&mut self, now: Stamp, is_leaving: impl Fn(&String, &Claim) -> bool) {
        for (owner, claim) in &mut self.owners {
            if is_leaving(owner, claim) {
                claim.end(self.started, now, None);
            }
        }
        if self.claimants().next().is_none() {
            self.stop(State::Failed(Error::CANCELLED), now);
        }
    }

    fn new(spec: Spec, now: Stamp, predecessor: Option<Predecessor>) -> Self {
        Self {
            identity: spec.identity(),
            spec,
            owners: Owners::new(),
            submitted: now,
            turn: predecessor.as_ref().map_or(now, |predecessor| predecessor.turn),
            started: None,
            changed: now,
            state: State::Queued,
            epochs: 0,
            attempts: Vec::new(),
            checkpoints: Vec::new(),
            aside: Vec::new(),
            setbacks: Vec::new(),
            blames: Vec::new(),
            pardons: 0,
            search: Default::default(),
            course: Default::default(),
            rebuilt: None,
            seated: predecessor
                .iter()
                .flat_map(|predecessor| &predecessor.seats)
                .map(|seat| seat.boot)
                .collect(),
        }
    }
}

fn key_of(request: &impl Serialize) -> u64 {
    bytemuck::cast::<_, [u64; 4]>(name_of(request).0)[0]
}

fn line(user: &str, claim: &Claim, spec: &Spec) -> Line {
    (user.into(), claim.series.clone(), spec.program.hash)
}
