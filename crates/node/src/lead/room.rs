//! The room that a job needs on the disks: refusing it at the start, making room out of its own data,
//! and telling a disk that is too small from one that is full.

use super::Lead;
use crate::checkpoints::Manifest;
use crate::epoch_error::EpochError;
use crate::worker_group::Task;
use ebbtide_controller::ledger::{Cause, Report, Setback};
use ebbtide_protocol::Error;
use ebbtide_protocol::parts::PART_BYTES;
use ebbtide_protocol::timeouts::{REPORT_PATIENCE, SHEDDING};
use ebbtide_runtime::Size;
use ebbtide_store::{Blob, RESERVE_BYTES};
use std::convert::Infallible;
use std::sync::atomic::Ordering::Relaxed;
use tokio::time::{sleep, timeout};

/// A job has the disks to itself if all else takes at most one in so many of their bytes.
const OTHERS_SHARE: u64 = 16;

fn is_full(cause: &Cause) -> bool {
    matches!(cause, Cause::Full(_))
}

impl Lead {
    /// Refuses a new job whose result the store could not take. One that has run waits for room.
    pub async fn check_room(&self, result_bytes: u64) -> Result<(), EpochError> {
        let is_before_steps =
            |cause: &Cause| is_full(cause) || matches!(cause, Cause::Shortage { .. });
        let has_run = !self.allocation.resume.is_empty()
            || !self.allocation.causes.iter().all(is_before_steps);
        if result_bytes <= PART_BYTES || has_run {
            return Ok(());
        }
        let lack = |needed, place: &str, free, may_pass| {
            let [result, needed, free] = [result_bytes, needed, free].map(Size);
            let why = format!(
                "making and saving a result of {result} takes {needed} of disk{place} has {free} free"
            );
            Err(EpochError::Fatal(if may_pass { Error::Full(why) } else { Error::Refused(why) }))
        };
        // All of a large one is on this machine, first beside the ranks' rows, and then beside its copies.
        let is_large = self.is_large(result_bytes);
        let needed =
            result_bytes * (self.node.result_copies().required as u64 + u64::from(is_large));
        let free = self.node.make_room_for(needed).await?;
        if let Some(room) = self.node.store().room().await.filter(|room| room.free < needed) {
            return lack(needed, ", and the cluster", room.free, !room.is_of_all);
        }
        // Its share of the rows is here too.
        let needed = result_bytes + result_bytes / self.allocation.seats.len() as u64;
        match is_large && free < needed {
            true => {
                lack(needed, " on the job's first machine, which", free, self.has_other_disks())
            }
            false => Ok(()),
        }
    }

    fn is_large(&self, result_bytes: u64) -> bool {
        result_bytes > self.node.host().spool_bytes().max(PART_BYTES)
    }

    /// Once a large result is merged, the ranks' rows give way to its copies. Saving waits for no seat.
    pub async fn make_room(&self, result_bytes: u64) -> Infallible {
        if self.is_large(result_bytes) {
            self.dismiss_ranks().await;
        }
        std::future::pending().await
    }

    async fn dismiss_ranks(&self) {
        _ = timeout(REPORT_PATIENCE, self.ask_all::<()>(|_| Task::Dismiss)).await;
    }

    /// For a result that has found no room. Its rows and its older checkpoints go first. The last
    /// goes only if the result would then fit, since all the job's work may yet depend on it.
    pub async fn give_way_to(&self, result: Blob, is_first_try: bool) {
        if is_first_try {
            self.dismiss_ranks().await;
            self.report(Report::Computed { checkpoints_kept: 1 }).await;
            return;
        }
        let (store, copies) = (self.node.store(), self.node.result_copies().required);
        if self.has_checkpoint.load(Relaxed)
            && store.is_crowded_out(result, copies, &self.last_checkpoint()).await
        {
            self.report(Report::Computed { checkpoints_kept: 0 }).await;
            self.has_checkpoint.store(false, Relaxed);
        }
    }

    /// Its pieces.
    fn last_checkpoint(&self) -> Vec<Blob> {
        let last = self.allocation.resume.last().zip(self.manifests.get());
        let resumed = last.and_then(|(last, all)| all.get(&last.reached.boundary)?.as_ref().ok());
        let stored = self.stored.lock().unwrap().clone();
        stored.or_else(|| resumed.map(Manifest::pieces)).unwrap_or_default()
    }

    /// Fails a job that has filled every machine's disk in turn, and gains no ground, if next to
    /// nothing is left on those disks once its ranks have ended. No wait would help it.
    pub async fn unless_too_large(&self, setback: Setback) -> Report {
        let has_gained = self.stored.lock().unwrap().is_some();
        // The look takes seconds, so it is taken ever more seldom.
        let is_due = self
            .allocation
            .causes
            .iter()
            .rev()
            .take_while(|it| is_full(it))
            .count()
            .is_power_of_two();
        if has_gained || !is_due || !self.node.has_one_job() {
            return Report::Interrupted(setback);
        }
        let shelves = self.node.shelves_up();
        let inputs: u64 = self.allocation.blobs.iter().map(|blob| blob.len).sum();
        let own = (inputs + self.last_checkpoint().iter().map(|it| it.len).sum::<u64>())
            * self.node.result_copies().wanted.min(shelves) as u64;
        self.dismiss_ranks().await;
        self.report(Report::Computed { checkpoints_kept: 1 }).await;
        sleep(SHEDDING).await;
        let room = self.node.store().room().await.filter(|room| room.is_of_all);
        let Some(room) = room else { return Report::Interrupted(setback) };
        let all = room.free.saturating_add(room.used);
        if room.used > own + all / OTHERS_SHARE + shelves as u64 * RESERVE_BYTES {
            return Report::Interrupted(setback);
        }
        Report::Failed(Error::Refused(format!(
            "the job alone fills the cluster's {} of disk, so it needs larger disks: {}",
            Size(all),
            setback.reason
        )))
    }
}
