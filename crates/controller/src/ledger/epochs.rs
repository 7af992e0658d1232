//! Giving a job machines, and taking in what its lead reports from them.

use super::command::Outgrowth;
use super::{
    Boot, Cause, Checkpoint, Edition, Job, Ledger, Receipt, Report, Setback, Stamp, State,
};
use crate::placement::is_starved;
use crate::telemetry::seconds;
use ebbtide_contract::Progress;
use ebbtide_protocol::{Capacity, Error, JobId, Result};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;

/// The last serial of an epoch that has nothing left to store but its result.
const COMPUTED: u64 = super::RESULT_SERIAL - 1;

/// One attempt at a job, on fixed machines.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Epoch {
    pub id: Stamp,
    /// The first is the lead, which drives the others.
    pub seats: Vec<Seat>,
    /// The job's checkpoints when it began, which its ranks may read at any time.
    pub resume: Vec<Checkpoint>,
    /// Whether a search's state counts as lost if its holders are away.
    pub impatient: bool,
    /// Whether it has less than an idle cluster would give it.
    pub is_shrunk: bool,
    pub(super) is_planned: bool,
    pub(super) last_serial: u64,
}

/// The part of a machine that an epoch holds.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Seat {
    pub boot: Boot,
    pub address: String,
    pub share: Capacity,
    /// In the express lane it holds no cores, and runs on so many beside the jobs that do.
    #[serde(default)]
    pub borrowed_cores: usize,
}

impl Seat {
    /// The seat as its job sees it, to which a borrowed core is like any other.
    pub fn as_used(&self) -> Self {
        let share = Capacity { cores: self.share.cores + self.borrowed_cores, ..self.share };
        Self { share, borrowed_cores: 0, ..self.clone() }
    }
}

impl Epoch {
    /// Those that it holds.
    pub fn cores(&self) -> usize {
        self.seats.iter().map(|seat| seat.share.cores).sum()
    }

    pub fn cores_used(&self) -> usize {
        self.seats.iter().map(|seat| seat.share.cores + seat.borrowed_cores).sum()
    }

    pub fn is_express(&self) -> bool {
        self.cores() == 0 && !self.is_search()
    }

    /// Whether it is a calibration's, which has no ranks.
    pub fn is_search(&self) -> bool {
        self.seats.iter().all(|seat| seat.share.cores + seat.borrowed_cores == 0)
    }

    /// The checkpoints that its ranks may still read.
    pub(super) fn needs(&self) -> &[Checkpoint] {
        if self.last_serial == COMPUTED { &[] } else { &self.resume }
    }

    pub fn resumed_from(&self) -> Option<Progress> {
        self.resume.last().filter(|_| !self.is_search()).map(|it| it.reached.progress)
    }
}

impl Ledger {
    pub fn epochs(&self) -> impl Iterator<Item = &Epoch> {
        self.jobs.values().filter_map(Job::epoch)
    }

    pub(super) fn begin(
        &mut self,
        id: JobId,
        mut seats: Vec<Seat>,
        impatient: bool,
        is_shrunk: bool,
    ) -> Result<()> {
        let has_room = self.has_room_for(&seats);
        match self.jobs.get_mut(&id) {
            Some(job @ Job { state: State::Queued, .. }) if has_room => {
                if is_starved(job) && self.edition != Edition::First {
                    // The largest machine must stay first, since it gathers the result.
                    job.seated.clear();
                }
                job.reseat(&mut seats);
                let resume = job.checkpoints.clone();
                job.begin_attempt(Epoch {
                    id: self.stamp,
                    seats,
                    resume,
                    impatient,
                    is_shrunk,
                    is_planned: false,
                    last_serial: 0,
                });
                job.epochs += 1;
                job.started.get_or_insert(self.stamp);
                Ok(())
            }
            _ => Err(Error::Rejected("the job or its machines have changed".into())),
        }
    }

    /// A decision whose commit was given up on may yet be applied, after the next has been made.
    fn has_room_for(&self, seats: &[Seat]) -> bool {
        let mut free: BTreeMap<_, _> =
            self.up().map(|member| (member.boot, member.capacity)).collect();
        self.epochs().flat_map(|epoch| &epoch.seats).chain(seats).all(
            |Seat { boot, share, .. }| {
                free.get_mut(boot).is_some_and(|free| {
                    let fits = share.cores <= free.cores && share.memory_bytes <= free.memory_bytes;
                    free.cores = free.cores.saturating_sub(share.cores);
                    free.memory_bytes = free.memory_bytes.saturating_sub(share.memory_bytes);
                    fits
                })
            },
        )
    }

    pub(super) fn report(&mut self, id: JobId, epoch: Stamp, report: Report) -> Result<()> {
        let now = self.stamp;
        let ended = || Error::Rejected(format!("epoch {epoch} has ended"));
        let job = self.jobs.get_mut(&id).ok_or_else(ended)?;
        let current = match &mut job.state {
            State::Running(current) if current.id == epoch => current,
            _ => return Err(ended()),
        };
        match report {
            Report::Checkpoint(checkpoint, spent) => {
                if checkpoint.manifest.group.serial > current.last_serial {
                    current.last_serial = checkpoint.manifest.group.serial;
                    job.keep(checkpoint);
                    if let Some(last) = job.attempts.last_mut() {
                        last.spent = Some(spent);
                    }
                }
            }
            Report::Planned(bytes) => {
                current.is_planned = true;
                for (Seat { share, .. }, bytes) in current.seats.iter_mut().zip(bytes) {
                    share.memory_bytes = share.memory_bytes.min(bytes);
                }
            }
            Report::Sized(bytes) => self.foresee(id, bytes),
            Report::Reached(iterate) => self.advance(id, iterate),
            Report::Searched { gradients, verdict } => {
                job.course.end(Some(gradients));
                job.course.verdict = verdict;
            }
            Report::Shed => job.shed(1),
            Report::SetAside(groups) => job.set_aside(|it| groups.contains(&it.manifest.group)),
            Report::TakeUp(groups) => {
                if job.take_up(|it| groups.contains(&it.manifest.group)) {
                    let reason = "the holders of a later checkpoint have returned".into();
                    job.interrupt(Setback { reason, cause: Cause::HoldersBack }, now, self.edition);
                }
            }
            Report::Spoilt(serial) => current.last_serial = current.last_serial.max(serial),
            Report::Computed { checkpoints_kept } => {
                current.last_serial = COMPUTED;
                job.shed(checkpoints_kept);
            }
            Report::Saved { result, steps, misfit, spent } => {
                let mut attempts = std::mem::take(&mut job.attempts);
                if let Some(last) = attempts.last_mut() {
                    (last.ended, last.spent) = (Some(seconds(0, now)), Some(spent));
                }
                let wanted = job.owners.iter().filter(|(_, claim)| !claim.is_withdrawn);
                let owners = wanted.map(|(user, claim)| (user.clone(), claim.fulfilled(now)));
                let mut former = job.owners.clone();
                former.retain(|_, claim| claim.is_withdrawn);
                let receipt = Receipt {
                    withdrawn: Default::default(),
                    former,
                    identity: job.identity,
                    touched: now,
                    attempts,
                    result,
                    steps,
                    misfit,
                    kind: job.spec.kind.map(|_| job.spec.kind()),
                    submitted: job.submitted,
                    started: job.started.unwrap_or(epoch),
                    ended: now,
                    dates: None,
                    ranks: job.spec.ranks,
                    cores: current.cores_used(),
                    recoveries: job.epochs - 1,
                    owners: owners.collect(),
                };
                for upload in job.spec.uploads() {
                    self.pins.entry(upload.hash).and_modify(|pin| pin.used = now);
                }
                let job = self.jobs.remove(&id).ok_or_else(ended)?;
                match job.is_search() {
                    true => self.finish_search(&job),
                    false => self.record_predecessor(&job),
                }
                self.save(id, receipt);
                self.withhold_disclaimed(id);
            }
            Report::Failed(error) => job.stop(State::Failed(error), now),
            Report::Interrupted(setback) => job.interrupt(setback, now, self.edition),
            Report::Outgrown(Outgrowth { rank }) => {
                let reason = format!("making more room for the late messages of rank {rank}");
                job.interrupt(Setback { reason, cause: Cause::Outgrown }, now, self.edition);
            }
            Report::Shun(machines) => job.blames.extend(machines.iter().map(|&boot| (boot, boot))),
            Report::Unattended => job.stop(State::Queued, now),
        }
        Ok(())
    }
}
