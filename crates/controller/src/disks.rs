//! Which machines' disks are full, and what that means for the jobs that wait.
//!
//! A job that has been accepted waits for room. It fails only if it has no checkpoint, and has gone
//! on finding disks full for so long that it must be too large for them.

use super::ledger::{Boot, Cause, Job, Ledger};
use super::placement::Offer;
use ebbtide_protocol::JobId;
use ebbtide_protocol::timeouts::{ROOM_AWAITED, SHUNNED, Ticks};
use std::collections::{BTreeMap, BTreeSet};

#[derive(Default)]
pub struct Disks {
    /// By their nodes' own word.
    full: BTreeSet<Boot>,
    /// When each was last heard to have room again.
    relieved: BTreeMap<Boot, Ticks>,
    /// When a job last had no room on each, which may still have some for others.
    found_full: BTreeMap<Boot, Ticks>,
    /// Since when each job has been trying in vain.
    trying: BTreeMap<JobId, Ticks>,
}

pub enum Verdict {
    Try,
    Wait,
    GiveUp(String),
}

impl Disks {
    pub fn hear(&mut self, now: Ticks, boot: Boot, is_full: bool) {
        if is_full {
            self.full.insert(boot);
        } else if self.full.remove(&boot) {
            self.found_full.remove(&boot);
            self.relieved.insert(boot, now);
        }
    }

    /// Learns from a job that has just come back to the queue.
    pub fn note(&mut self, now: Ticks, job: &Job) {
        if let Some(Cause::Full(boot)) = job.setbacks.last().map(|setback| setback.cause) {
            self.found_full.insert(boot, now);
        }
    }

    pub fn forget_the_past(&mut self, now: Ticks, ledger: &Ledger) {
        self.found_full.retain(|_, found| now - *found < SHUNNED);
        self.relieved.retain(|_, heard| now - *heard < SHUNNED);
        let is_trying = |job: &Job| job.is_live() && lack_of_room(job).is_some();
        self.trying.retain(|id, _| ledger.jobs.get(id).is_some_and(is_trying));
    }

    pub fn is_full(&self, boot: Boot) -> bool {
        self.full.contains(&boot) || self.found_full.contains_key(&boot)
    }

    pub fn are_all_full(&self, offers: &[Offer]) -> bool {
        !offers.is_empty() && offers.iter().all(|offer| self.full.contains(&offer.member.boot))
    }

    /// Whether every machine that the job shuns has made room since it began to.
    pub fn have_relieved(&self, job: &Job, since: Ticks) -> bool {
        let has_room = |boot| self.relieved.get(boot).is_some_and(|&heard| heard > since);
        job.blames.iter().all(|(by, on)| by == on && has_room(on))
    }

    /// A job with checkpoints always tries, since it makes room by shedding them. So does one that
    /// runs only while its client waits, who would rather be told.
    pub fn judge(&mut self, now: Ticks, id: JobId, job: &Job, are_all_full: bool) -> Verdict {
        if are_all_full && job.checkpoints.is_empty() && job.spec.detached {
            self.trying.remove(&id);
            return Verdict::Wait;
        }
        match lack_of_room(job) {
            Some(reason) if now - *self.trying.entry(id).or_insert(now) >= ROOM_AWAITED => {
                Verdict::GiveUp(reason.into())
            }
            _ => Verdict::Try,
        }
    }
}

fn lack_of_room(job: &Job) -> Option<&str> {
    let last = job.setbacks.last().filter(|_| job.checkpoints.is_empty())?;
    matches!(last.cause, Cause::Full(_)).then_some(&last.reason)
}
