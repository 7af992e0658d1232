//! What the leader logs and counts: each change that it commits, and how the cluster stands.

use super::Controller;
use super::ledger::{Applied, Command, Job, Ledger, Report, Stamp, State};
use crate::metrics::{METRICS, RESUMED, Readings};
use ebbtide_protocol::timeouts::TICK;
use ebbtide_protocol::{Capacity, Error, JobId};
use openraft::async_runtime::WatchReceiver;
use std::time::Duration;
use tokio::sync::watch;
use tracing::{info, warn};

/// A command on its way into the ledger. A lead is ended as soon as its last report is applied, and
/// may not stay for the answer, so such a report is also told when this is dropped.
pub struct News<'a> {
    command: Option<Command>,
    had_ended: bool,
    ledger: &'a watch::Sender<Ledger>,
}

impl<'a> News<'a> {
    pub fn of(command: &Command, ledger: &'a watch::Sender<Ledger>) -> Self {
        let now = ledger.borrow();
        let had_ended = has_ended_its_epoch(command, &now);
        Self { command: is_news(command, &now).then(|| command.clone()), had_ended, ledger }
    }

    pub fn answered(mut self, applied: Option<&Applied>) {
        if let Some((command, applied)) = self.command.take().zip(applied) {
            note(&command, applied, &self.ledger.borrow());
        }
    }
}

impl Drop for News<'_> {
    fn drop(&mut self) {
        if let Some(command) = self.command.as_ref().filter(|_| !self.had_ended) {
            let ledger = self.ledger.borrow();
            if has_ended_its_epoch(command, &ledger) {
                note(command, &Applied::Done, &ledger);
            }
        }
    }
}

fn has_ended_its_epoch(command: &Command, ledger: &Ledger) -> bool {
    let &Command::Report(id, epoch, ref report) = command else { return false };
    let job = ledger.jobs.get(&id).filter(|job| job.epoch().is_none_or(|it| it.id != epoch));
    match report {
        Report::Saved { result, .. } => {
            ledger.saved.get(&id).is_some_and(|it| it.result == *result)
        }
        Report::Failed(error) => {
            job.is_some_and(|job| matches!(&job.state, State::Failed(it) if it == error))
        }
        Report::Interrupted(setback) => {
            job.and_then(|job| job.setbacks.last()).is_some_and(|it| it.reason == setback.reason)
        }
        _ => false,
    }
}

/// Whether a command is news, judged before it is applied. Some may come twice.
fn is_news(command: &Command, ledger: &Ledger) -> bool {
    match command {
        Command::Stop(id, _) | Command::Cancel(_, id, _) => {
            ledger.jobs.get(id).is_some_and(Job::is_live)
        }
        _ => true,
    }
}

/// Tells of a command that `ledger` has just accepted.
fn note(command: &Command, applied: &Applied, ledger: &Ledger) {
    match (command, applied) {
        (Command::Submit { user, spec, .. }, Applied::Submitted(job)) => {
            METRICS.submissions.inc();
            let (ranks, series) = (spec.ranks, spec.series.as_deref());
            let reused = ledger.saved.contains_key(job);
            info!(event = "submitted", %job, user, ranks, series, reused);
        }
        (Command::Cancel(_, job, _), _) if !ledger.jobs.get(job).is_some_and(Job::is_live) => {
            note_failure(*job, &Error::CANCELLED);
        }
        (Command::Change(user, change, _), _) => info!(event = "changed", user, ?change),
        (Command::Join(member), _) => {
            info!(event = "machine_up", machine = member.address, cores = member.capacity.cores);
        }
        (Command::Upgrade(build), _) => info!(event = "cluster_upgraded", build = build.id),
        (Command::Rebuild(job, build), _) => warn!(event = "job_given_another_build", %job, build),
        (Command::CarryDrain(machine), _) => warn!(event = "drain_carried", machine),
        (Command::Down(boot), _) => {
            METRICS.machines_lost.inc();
            let member = ledger.members.values().find(|member| member.boot == *boot);
            warn!(event = "machine_down", machine = member.map(|member| &member.address));
        }
        (Command::Begin { job, .. }, _) => note_start(*job, ledger),
        (Command::Stop(job, error) | Command::Report(job, _, Report::Failed(error)), _) => {
            note_failure(*job, error);
        }
        (Command::Report(job, epoch, report), _) => note_report(*job, *epoch, report, ledger),
        _ => {}
    }
}

fn note_start(id: JobId, ledger: &Ledger) {
    let Some((job, epoch)) = ledger.jobs.get(&id).and_then(|job| Some((job, job.epoch()?))) else {
        return;
    };
    let (machines, cores, lead) = (epoch.seats.len(), epoch.cores_used(), &epoch.seats[0].address);
    let waited_s = seconds(job.changed, epoch.id);
    if job.started == Some(epoch.id) {
        METRICS.queue_wait.observe(seconds(job.submitted, epoch.id));
    }
    if job.epochs == 1 {
        info!(event = "started", job = %id, epoch = epoch.id, machines, cores, lead, waited_s);
    } else {
        let setback = job.setbacks.last();
        let cause = setback.map_or(RESUMED, |setback| setback.cause.into());
        let reason = setback.map(|setback| &setback.reason);
        METRICS.recoveries.with_label_values(&[cause]).inc();
        let epoch = epoch.id;
        warn!(event = "restarted", job = %id, epoch, machines, cores, lead, waited_s, cause, reason);
    }
}

fn note_report(job: JobId, epoch: Stamp, report: &Report, ledger: &Ledger) {
    match report {
        Report::Checkpoint(checkpoint, _) => {
            METRICS.checkpoints.inc();
            let fraction = checkpoint.reached.progress.fraction;
            info!(event = "checkpoint", %job, epoch, fraction);
        }
        Report::Saved { result, .. } => {
            METRICS.endings.with_label_values(&["saved"]).inc();
            let total_s = ledger.saved.get(&job).map(|r| seconds(r.submitted, r.ended));
            total_s.inspect(|&total_s| METRICS.job_time.observe(total_s));
            info!(event = "saved", %job, epoch, bytes = result.len, total_s);
        }
        Report::Interrupted(setback) => {
            let (cause, reason): (&str, _) = (setback.cause.into(), &setback.reason);
            warn!(event = "interrupted", %job, epoch, cause, reason);
            if let Some(State::Failed(error)) = ledger.jobs.get(&job).map(|job| &job.state) {
                note_failure(job, error);
            }
        }
        _ => {}
    }
}

fn note_failure(job: JobId, error: &Error) {
    if *error == Error::CANCELLED {
        METRICS.endings.with_label_values(&["cancelled"]).inc();
        info!(event = "cancelled", %job);
    } else {
        METRICS.endings.with_label_values(&["failed"]).inc();
        warn!(event = "failed", %job, reason = %error);
    }
}

pub fn seconds(from: Stamp, to: Stamp) -> f64 {
    Duration::from_micros(to.saturating_sub(from)).as_secs_f64()
}

impl Controller {
    /// Tells whether this node leads. One that only thinks so gives none of the cluster's figures.
    pub async fn take_readings(&self, readings: &Readings) -> bool {
        let Ok(raft) = self.raft() else { return false };
        if !raft.is_leader() || self.confirm_lead().await.is_err() {
            return false;
        }
        let term = raft.metrics().borrow_watched().current_term;
        readings.level("controller_term", "Rises with every election", term as f64);
        let ledger = self.ledger.borrow();
        let now = self.time(&ledger).stamp;
        let soft_state = self.soft_state.lock().unwrap();
        let (detector, (lost, away)) = (&soft_state.detector, soft_state.losses.counts());
        // A page that cannot be read hides its results, and so counts as one.
        let pages = soft_state.searches.counts(&ledger);
        let states = [("lost", (lost + pages.0) as f64), ("away", (away + pages.1) as f64)];
        readings.levels("results_missing", "Saved results that no machine that is up has", &states);
        let silence = ledger.up().map(|member| detector.of(member.boot)).max().unwrap_or(0);
        readings.level(
            "controller_longest_silence_seconds",
            "Since the leader heard from the quietest node that is up",
            silence as f64 * TICK.as_secs_f64(),
        );
        read_queue(&ledger, now, readings);
        read_machines(&ledger, readings);
        true
    }
}

pub fn queued(ledger: &Ledger) -> impl Iterator<Item = &Job> {
    ledger.jobs.values().filter(|job| matches!(job.state, State::Queued))
}

pub fn longest_wait_s(ledger: &Ledger, now: Stamp) -> f64 {
    queued(ledger).map(|job| seconds(job.changed, now)).fold(0.0, f64::max)
}

fn read_queue(ledger: &Ledger, now: Stamp, readings: &Readings) {
    let counts =
        [("queued", queued(ledger).count() as f64), ("running", ledger.epochs().count() as f64)];
    readings.levels("jobs", "Unfinished jobs", &counts);
    let longest = longest_wait_s(ledger, now);
    readings.level("queue_longest_wait_seconds", "Of the jobs that are queued now", longest);
    readings.level("results", "Saved results", ledger.results.count as f64);
    readings.level("results_bytes", "One copy of every saved result", ledger.results.bytes as f64);
}

fn read_machines(ledger: &Ledger, readings: &Readings) {
    let (up, all) = (ledger.up().count() as f64, ledger.members.len() as f64);
    readings.levels("machines", "Nodes", &[("up", up), ("down", all - up)]);
    let split = |amount: fn(&Capacity) -> u64| {
        let seats = ledger.epochs().flat_map(|epoch| &epoch.seats);
        let used: u64 = seats.map(|seat| amount(&seat.share)).sum();
        let (free, drained) = ledger.unheld(amount);
        [("used", used as f64), ("free", free as f64), ("drained", drained as f64)]
    };
    readings.levels("cores", "Of the nodes that are up", &split(|part| part.cores as u64));
    readings.levels("memory_bytes", "Of the nodes that are up", &split(|part| part.memory_bytes));
}
