//! How a job stands, as one user may see it.

use super::Controller;
use super::ledger::{Claim, Epoch, Job, Ledger, Owners, Receipt, Stamp, State};
use ebbtide_contract::Progress;
use ebbtide_protocol::credentials::ADMIN;
use ebbtide_protocol::{Access, Error, JobId, Result, Searching, Stage, Status, Times};

impl Controller {
    pub(super) fn status(&self, ledger: &Ledger, user: &str, id: JobId) -> Result<Status> {
        let is_back = ledger.saved.contains_key(&id) || ledger.jobs.contains_key(&id);
        if let Some(left) = ledger.results.left.get(&id).filter(|_| user != ADMIN || !is_back)
            && let Some(claim) = left.former.get(user)
        {
            return Ok(of_ended_claim(ledger, user, id, &left.former, claim, left.ranks));
        }
        match (ledger.saved.get(&id), ledger.jobs.get(&id)) {
            (Some(receipt), _) if let Some(claim) = former_claim(ledger, user, receipt) => {
                Ok(of_ended_claim(ledger, user, id, &receipt.former, claim, receipt.ranks))
            }
            (Some(receipt), _) if ledger.may_see(user, &receipt.owners) => {
                Ok(self.of_saved(ledger, user, id, receipt))
            }
            (Some(receipt), _) if receipt.withdrawn.contains(user) => {
                let times = times_of(ledger, receipt);
                let status = bare(ledger, user, id, &Owners::new(), receipt.ranks, times);
                Ok(Status { owners: vec![user.into()], ..status })
            }
            (_, Some(job)) if ledger.may_see(user, &job.owners) => {
                Ok(self.of_unsaved(ledger, user, id, job))
            }
            _ if ledger.withheld_from(user, id).is_some() => Err(Error::withheld(id)),
            _ => Err(Error::no_job(id)),
        }
    }

    fn of_saved(&self, ledger: &Ledger, user: &str, id: JobId, receipt: &Receipt) -> Status {
        let soft_state = self.soft_state.lock().unwrap();
        let loss = soft_state.losses.of(id, receipt.result);
        let (times, last) = (times_of(ledger, receipt), receipt.attempts.last());
        Status {
            note: loss.as_ref().map(Error::to_string).or_else(|| soft_state.losses.lone_zone(id)),
            stage: loss.filter(|e| !e.is_transient()).map_or(Stage::Saved, Stage::Failed),
            progress: Progress {
                forward_steps: receipt.steps,
                fraction: 1.0,
                ..Progress::default()
            },
            steps: receipt.steps,
            machines: last.map_or(0, |it| it.machines),
            recoveries: receipt.recoveries,
            resumed_from: last.and_then(|it| it.resumed_from),
            cores: receipt.cores,
            kind: Some(receipt.kind()),
            was_saved: true,
            misfit: receipt.kind().misfit(receipt.misfit),
            reused: receipt.is_reused_by(user),
            ..bare(ledger, user, id, &receipt.owners, receipt.ranks, times)
        }
    }

    fn of_unsaved(&self, ledger: &Ledger, user: &str, id: JobId, job: &Job) -> Status {
        if let Some(claim) = left_to_others(ledger, user, job) {
            let mut status = of_ended_claim(ledger, user, id, &job.owners, claim, job.spec.ranks);
            if user == ADMIN && job.is_live() {
                let note = "it goes on for other users, and another `cancel` ends it for them";
                status.note.get_or_insert(note.into());
            }
            return status;
        }
        let ended = (!job.is_live()).then_some(job.changed);
        let times = times(ledger, job.submitted, job.started, ended);
        let mut owners = job.owners.clone();
        owners.retain(|_, claim| !has_left(job, claim));
        let soft_state = self.soft_state.lock().unwrap();
        let heard = job.epoch().and_then(|epoch| soft_state.epoch_status.get(&epoch.id));
        let seats = job.epoch().map_or(&[][..], |epoch| &epoch.seats);
        let checkpoint =
            job.checkpoints.last().filter(|_| !job.is_search()).map(|it| it.reached.progress);
        let setback = job.setbacks.last().map(|setback| setback.reason.clone());
        let (stage, note) = match (&job.state, heard) {
            (State::Queued, _) => {
                (Stage::Queued, soft_state.waits.get(&id).map(|why| why.to_string()).or(setback))
            }
            (State::Running(_), Some(heard)) => {
                (heard.stage.clone(), heard.note.clone().or(setback))
            }
            (State::Running(_), None) => (Stage::Starting, setback),
            (State::Failed(error), _) => {
                let why = (*error != Error::CANCELLED).then(|| error.to_string());
                (Stage::Failed(error.clone()), why)
            }
        };
        let kept = "a later checkpoint is kept, in case its holders return";
        let note = match job.later_checkpoint().filter(|_| job.is_live()) {
            Some(_) => Some(note.map_or(kept.into(), |note| format!("{note}; {kept}"))),
            None => note,
        };
        Status {
            place: soft_state.queue.places.get(&id).copied().filter(|_| stage == Stage::Queued),
            stage,
            progress: heard.map(|heard| heard.progress).or(checkpoint).unwrap_or_default(),
            steps: heard.map_or(0, |heard| heard.steps),
            machines: seats.len(),
            nodes: seats.iter().map(|seat| seat.address.clone()).collect(),
            efforts: std::iter::zip(seats, heard.into_iter().flat_map(|heard| &heard.efforts))
                .map(|(seat, now)| soft_state.efforts.in_all(id, &seat.address, now))
                .collect(),
            recoveries: job.epochs.saturating_sub(1),
            checkpoint,
            resumed_from: job.epoch().and_then(Epoch::resumed_from),
            note,
            cores: job.epoch().map_or(0, Epoch::cores_used),
            search: job
                .is_search()
                .then(|| Searching { job: ledger.awaited_by(job).map(|it| it.0), ..job.search }),
            kind: Some(job.spec.kind()),
            express: job.epoch().is_some_and(Epoch::is_express),
            ..bare(ledger, user, id, &owners, job.spec.ranks, times)
        }
    }
}

/// Whether the job ended for this claim's user, and went on for others.
fn has_left(job: &Job, claim: &Claim) -> bool {
    claim.withdrawal().is_some_and(|left| job.is_live() || left != job.changed)
}

/// The claim of the user, or the last of all whose jobs the user sees, if the job went on without
/// it. For this user it ended then, and nothing that it has done since is shown.
pub(super) fn left_to_others<'a>(ledger: &Ledger, user: &str, job: &'a Job) -> Option<&'a Claim> {
    last_claim(ledger, user, &job.owners).filter(|claim| has_left(job, claim))
}

/// The same for a job that has been saved since.
pub(super) fn former_claim<'a>(
    ledger: &Ledger,
    user: &str,
    receipt: &'a Receipt,
) -> Option<&'a Claim> {
    // The operator must be able to fetch and remove any result.
    let is_own = user != ADMIN && receipt.former.contains_key(user);
    last_claim(ledger, user, &receipt.former)
        .filter(|_| is_own || !ledger.may_see(user, &receipt.owners))
}

fn last_claim<'a>(ledger: &Ledger, user: &str, owners: &'a Owners) -> Option<&'a Claim> {
    let seen = known(ledger, user, owners).map(|(_, claim)| claim);
    owners.get(user).or(seen.max_by_key(|claim| claim.withdrawal().unwrap_or(Stamp::MAX)))
}

fn of_ended_claim(
    ledger: &Ledger,
    user: &str,
    id: JobId,
    owners: &Owners,
    claim: &Claim,
    ranks: u32,
) -> Status {
    let started = claim.started.map(|started| started.max(claim.asked()));
    let times = times(ledger, claim.asked(), started, claim.withdrawal());
    Status {
        stage: Stage::Failed(claim.failure.clone().unwrap_or(Error::CANCELLED)),
        note: claim.failure.as_ref().map(Error::to_string),
        ..bare(ledger, user, id, owners, ranks, times)
    }
}

/// Sharing a run with a stranger tells neither their name nor what they call it.
pub(super) fn known<'a>(
    ledger: &Ledger,
    user: &str,
    owners: &'a Owners,
) -> impl Iterator<Item = (&'a String, &'a Claim)> {
    owners.iter().filter(move |(owner, _)| ledger.allows(owner, user, Access::Read))
}

/// That of a cancelled job, of which nothing is told but whose it was, and when.
fn bare(
    ledger: &Ledger,
    user: &str,
    job: JobId,
    owners: &Owners,
    ranks: u32,
    times: Times,
) -> Status {
    let claim = owners.get_key_value(user).or_else(|| known(ledger, user, owners).next());
    let series = claim.and_then(|(owner, claim)| Some((owner.clone(), claim.series.clone()?)));
    let (series_owner, series) = series.unzip();
    Status {
        owners: known(ledger, user, owners).map(|(owner, _)| owner.clone()).collect(),
        series,
        series_owner,
        names: claim.map(|(_, claim)| claim.names.clone()).unwrap_or_default(),
        ..Status::new(job, Stage::Failed(Error::CANCELLED), ranks, times)
    }
}

fn times_of(ledger: &Ledger, receipt: &Receipt) -> Times {
    let seconds = |date| std::time::Duration::from_micros(date).as_secs_f64();
    let [submitted, started, ended] = ledger.dates_of(receipt).map(seconds);
    Times { submitted, started: Some(started), ended: Some(ended) }
}

fn times(ledger: &Ledger, submitted: Stamp, started: Option<Stamp>, ended: Option<Stamp>) -> Times {
    let seconds = |stamp| ledger.calendar.seconds(stamp);
    Times {
        submitted: seconds(submitted),
        started: started.map(seconds),
        ended: ended.map(seconds),
    }
}
