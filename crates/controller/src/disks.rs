//! Which machines' disks are full, and what that means for the jobs that wait.
//!
//! A job that has been accepted waits for room. It fails only if it has gone on finding disks full for
//! so long that it must be too large for them. If it has a checkpoint, its lead judges that.

use super::ledger::{Boot, Cause, Job, Ledger};
use super::placement::Offer;
use ebbtide_protocol::JobId;
use ebbtide_protocol::timeouts::{ROOM_AWAITED, SETTLED, SHUNNED, Ticks};
use std::collections::BTreeMap;

#[derive(Default)]
pub struct Disks {
    /// Since when each has been, by its node's own word.
    full: BTreeMap<Boot, Ticks>,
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
            self.full.entry(boot).or_insert(now);
        } else if self.full.remove(&boot).is_some() {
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
        self.full.contains_key(&boot) || self.found_full.contains_key(&boot)
    }

    pub fn all_full_since(&self, offers: &[Offer]) -> Option<Ticks> {
        let each = offers.iter().map(|offer| self.full.get(&offer.member.boot).copied());
        each.reduce(|latest, since| Some(latest?.max(since?)))?
    }

    /// Whether every machine that the job shuns has made room since it began to.
    pub fn have_relieved(&self, job: &Job, since: Ticks) -> bool {
        let has_room = |boot| self.relieved.get(boot).is_some_and(|&heard| heard > since);
        job.blames.iter().all(|(by, on)| by == on && has_room(on))
    }

    pub fn has_awaited_room(&self, now: Ticks, id: JobId) -> bool {
        self.trying.get(&id).is_some_and(|since| now - since >= ROOM_AWAITED)
    }

    /// A job with checkpoints always tries, since it makes room by shedding them. So does one that
    /// runs only while its client waits, who would rather be told.
    pub fn judge(
        &mut self,
        now: Ticks,
        id: JobId,
        job: &Job,
        full_since: Option<Ticks>,
    ) -> Verdict {
        let waits = full_since.is_some() && !job.has_checkpoints() && job.spec.detached;
        // Disks that the job has filled by itself have room again soon after.
        if waits || full_since.is_some_and(|since| now - since >= SETTLED) {
            self.trying.remove(&id);
            return if waits { Verdict::Wait } else { Verdict::Try };
        }
        let Some(reason) = lack_of_room(job) else { return Verdict::Try };
        self.trying.entry(id).or_insert(now);
        match !job.has_checkpoints() && self.has_awaited_room(now, id) {
            true => Verdict::GiveUp(reason.into()),
            false => Verdict::Try,
        }
    }
}

fn lack_of_room(job: &Job) -> Option<&str> {
    let last = job.setbacks.last()?;
    matches!(last.cause, Cause::Full(_)).then_some(&last.reason)
}
