//! The room that a job needs on the disks: refusing it at the start, making room out of its own data,
//! and telling a disk that is too small from one that is full.

use super::Lead;
use crate::checkpoints::Manifest;
use crate::epoch_error::EpochError;
use crate::worker_group::Task;
use ebbtide_contract::Size;
use ebbtide_controller::Allocation;
use ebbtide_controller::ledger::{Boot, Cause, Report};
use ebbtide_protocol::Error;
use ebbtide_protocol::parts::PART_BYTES;
use ebbtide_protocol::timeouts::REPORT_PATIENCE;
use ebbtide_store::{Blob, RESERVE_BYTES};
use std::convert::Infallible;
use std::sync::atomic::Ordering::Relaxed;
use tokio::time::timeout;

/// One in so many of a disk's bytes. A job that gets less has found the disk full, and one that leaves
/// less has had it to itself.
const SLIGHT: u64 = 16;

fn is_full(cause: &Cause) -> bool {
    matches!(cause, Cause::Full(_))
}

impl Lead {
    /// Refuses a new job whose result the store could not take. A detached one waits for room, if
    /// the disks are large enough.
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
        let (room, waits) = (self.node.store().room().await, self.allocation.spec.detached);
        if let Some(room) = room.filter(|room| room.free < needed) {
            let may_pass = !room.is_of_all || (waits && needed - room.free <= room.used);
            return lack(needed, ", and the cluster", room.free, may_pass);
        }
        // Its share of the rows is here too.
        let needed = result_bytes + result_bytes / self.allocation.seats.len() as u64;
        let may_pass =
            self.has_other_disks() || (waits && room.is_none_or(|it| needed <= it.largest));
        match is_large && free < needed {
            true => lack(needed, " on the job's first machine, which", free, may_pass),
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

    /// Whether a job that has found this machine's disk full is too large. It goes by what the job
    /// itself has needed, since other data comes and goes.
    pub async fn refusal_for_size(&self, boot: Boot, reason: &str) -> Option<Error> {
        let Allocation { spec, seats, is_shrunk, has_awaited_room, .. } = &self.allocation;
        let own = self.bytes_needed_at(seats.iter().position(|seat| seat.boot == boot)?).await?;
        let room = self.node.store().room().await?;
        let (is_alone, spare) =
            (self.node.shelves_up() == 1, room.largest / SLIGHT + RESERVE_BYTES);
        let may_spread = !room.is_of_all || (*is_shrunk && spec.ranks > 1 && !is_alone);
        let why = if own >= room.largest - spare.min(room.largest / 2) && !may_spread {
            format!(
                "the job alone fills the largest disk, of {}, so it needs larger disks",
                Size(room.largest)
            )
        } else if *has_awaited_room
            && own > room.largest / SLIGHT
            && self.stored.lock().unwrap().is_none()
        {
            format!(
                "the job needs {} or more of one disk, and has waited in vain for other data to make room",
                Size(own)
            )
        } else {
            return None;
        };
        Some(Error::Refused(format!("{why}: {reason}")))
    }

    /// With an even share of what the job has in the store.
    async fn bytes_needed_at(&self, seat: usize) -> Option<u64> {
        let scratch: u64 =
            timeout(REPORT_PATIENCE, self.ask(seat, Task::Footprint)).await.ok()?.ok()?;
        let shelves = self.node.shelves_up().max(1);
        let copies = self.node.result_copies().required.min(shelves);
        let share = |bytes: u64| bytes * copies as u64 / shelves as u64;
        let stored = |blobs: &[Blob]| share(blobs.iter().map(|blob| blob.len).sum());
        let result = self.result_bytes.load(Relaxed);
        let spooled = if self.is_large(result) { result } else { 0 };
        let running = scratch + stored(&self.last_checkpoint());
        Some(stored(&self.allocation.blobs) + spooled + running.max(share(result)))
    }
}
