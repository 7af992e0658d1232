//! Getting a job ready for an epoch's machines, or finding that some node has done so before.

use super::Node;
use super::epoch_error::EpochError;
use super::lead::Lead;
use super::worker_group::Task;
use ebbtide_controller::ledger::{Cause, Seat};
use ebbtide_controller::{Allocation, overhead_bytes};
use ebbtide_protocol::timeouts::STANDBY_AFTER;
use ebbtide_protocol::{Capacity, Error, wire};
use ebbtide_store::Hash;
use ebbtide_worker::{Event, Portion, Preparation, Prepared};
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, VecDeque};
use std::sync::{Arc, Mutex};

const SEATS_ASKED: usize = 16;

/// The last few that this node has used or been given. A calibration asks for the same again and
/// again, and so does a recovery.
pub type PreparedJobs = Mutex<VecDeque<PreparedJob>>;
const PREPARED_KEPT: usize = 4;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct PreparedJob {
    key: PreparationKey,
    pub prepared: Arc<Prepared>,
    /// Whether its ranks have been dealt by measured speeds.
    pub is_redealt: bool,
}

/// All that goes into a preparation.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct PreparationKey {
    /// The program and its settings.
    job: Hash,
    /// What the ranks may use of each machine.
    seats: Vec<Capacity>,
}

impl PreparedJob {
    pub fn redealt(&self, workers: Vec<Portion>) -> Self {
        let prepared = Arc::new(self.prepared.redealt(workers));
        Self { key: self.key.clone(), prepared, is_redealt: true }
    }

    /// A spare seldom has the very same memory free as the machine that it replaces.
    fn suits(&self, key: &PreparationKey) -> bool {
        let (old, new) = (&self.key.seats, &key.seats);
        let memory = |seats: &[Capacity]| seats.iter().map(|seat| seat.memory_bytes).sum::<u64>();
        let fits = |(seat, (old, new)): (usize, (&Capacity, &Capacity))| {
            let portions = self.prepared.workers.iter().filter(|portion| portion.seat == seat);
            (old.cores, old.vectors) == (new.cores, new.vectors)
                && portions.map(|portion| portion.bytes).sum::<u64>() <= new.memory_bytes
        };
        (self.key.job, old.len()) == (key.job, new.len())
            && memory(old).abs_diff(memory(new)) <= memory(old) / 10
            && old.iter().zip(new).enumerate().all(fits)
    }
}

impl Node {
    pub(super) fn recall(&self, key: &PreparationKey) -> Option<PreparedJob> {
        self.prepared.lock().unwrap().iter().find(|ready| ready.suits(key)).cloned()
    }

    pub(super) fn retain(&self, ready: PreparedJob) {
        let mut kept = self.prepared.lock().unwrap();
        kept.retain(|older| older.key != ready.key);
        kept.truncate(PREPARED_KEPT - 1);
        kept.push_front(ready);
    }
}

impl Lead {
    /// What the ranks may use of each machine, and the memory for one of them.
    pub fn room(&self) -> (Vec<Capacity>, u64) {
        let Allocation { spec, seats, .. } = &self.allocation;
        let ranks = u64::from(spec.ranks);
        // A machine takes whole ranks, so each but one may be left with room for almost another.
        let all: u64 = seats.iter().map(|seat| seat.share.memory_bytes).sum();
        let rank_bytes = all / (ranks + seats.len() as u64 - 1);
        let own_bytes = rank_bytes.saturating_sub(overhead_bytes(spec));
        let for_ranks = |share: Capacity| Capacity {
            memory_bytes: share.memory_bytes
                - share.memory_bytes / rank_bytes.max(1) * (rank_bytes - own_bytes),
            ..share
        };
        (seats.iter().map(|seat| for_ranks(seat.share)).collect(), own_bytes)
    }

    pub async fn prepare(&self) -> Result<PreparedJob, EpochError> {
        let Allocation { spec, blobs, .. } = &self.allocation;
        let (ranks, (seats, own_bytes)) = (u64::from(spec.ranks), self.room());
        let (mut options, mut layout) = (spec.options.clone(), spec.layout.clone());
        options.networked = seats.len() > 1;
        // Only a job that has its machines to itself may run more threads than it has cores.
        layout.threads = layout.threads.filter(|_| self.has_all_cores());
        if !self.allocation.resume.is_empty() {
            // A job that is under way is not refused because the disks have filled since.
            options.free_disk_bytes = Some(u64::MAX);
        }
        options.machine_bytes =
            Some(options.machine_bytes.unwrap_or(u64::MAX).min(own_bytes * ranks));

        let job = Hash::of(&wire::encode(&(spec.program, ranks, &spec.options, &layout)));
        let key = PreparationKey { job, seats: seats.clone() };
        if let Some(ready) = self.recall(&key).await? {
            self.node.retain(ready.clone());
            return Ok(ready);
        }
        tracing::info!(event = "preparing", job = %self.allocation.job);
        let (program, membership) =
            (self.node.store.get(blobs[blobs.len() - 1]), self.node.membership());
        let program = program.await.map_err(|error| membership.on_input(error.into()))?;
        let preparation = Preparation { program, ranks: spec.ranks, options, layout, seats };
        let prepared = match self.node.prepare(preparation).await {
            Ok(Event::Prepared(prepared)) => Arc::from(prepared),
            Ok(_) => return Err(EpochError::out_of_turn()),
            Err(EpochError::Fatal(refusal))
                if let Some(least_bytes) = memory_lacked(&refusal)
                    && self.is_cramped(least_bytes) =>
            {
                let reason = format!("waiting for more memory: {refusal}");
                return Err(EpochError::setback(Cause::Shortage { least_bytes }, reason));
            }
            Err(failure) => return Err(self.blame(0, failure)),
        };
        let ready = PreparedJob { key, prepared, is_redealt: false };
        self.node.retain(ready.clone());
        Ok(ready)
    }

    async fn recall(&self, key: &PreparationKey) -> Result<Option<PreparedJob>, EpochError> {
        let mut ready = self.node.recall(key);
        // The last lead and its standby keep their seats, or have moved to the front.
        for seat in 1..self.allocation.seats.len().min(SEATS_ASKED) {
            if ready.is_none() {
                ready = self.ask(seat, Task::Recall(key.clone())).await?;
            }
        }
        Ok(ready)
    }

    /// Gives a second node the job, so that the loss of this one costs no planning or compiling.
    /// Never returns: if that node fails, its reports tell.
    pub async fn prime_standby(&self, ready: &PreparedJob) -> EpochError {
        if self.allocation.seats.len() > 1 {
            tokio::time::sleep(STANDBY_AFTER).await;
            _ = self.ask::<()>(1, Task::Retain(ready.clone())).await;
        }
        std::future::pending().await
    }

    fn has_all_cores(&self) -> bool {
        let known = self.node.known.borrow();
        let wholes: BTreeMap<_, _> =
            known.roster.members.iter().map(|m| (m.boot, m.capacity.cores)).collect();
        self.allocation.seats.iter().all(|seat| wholes.get(&seat.boot) == Some(&seat.share.cores))
    }

    /// Whether the job may be given more memory later: when machines return, or other jobs end.
    fn is_cramped(&self, least_bytes: u64) -> bool {
        let known = self.node.known.borrow();
        if least_bytes
            > known.roster.members.iter().map(|member| member.capacity.memory_bytes).sum()
        {
            return false;
        }
        let is_shared = |seat: &Seat| {
            let member = known.roster.members.iter().find(|member| member.boot == seat.boot);
            member.is_some_and(|member| seat.share.memory_bytes < member.capacity.memory_bytes)
        };
        let some_are_down = known.roster.members.iter().any(|member| member.down_since.is_some());
        self.allocation.is_shrunk
            || self.allocation.seats.iter().any(is_shared)
            || (self.allocation.recoveries > 0 && some_are_down)
    }
}

/// The memory that the job needs, or 0 if that is not known, if it was refused for want of it.
fn memory_lacked(error: &Error) -> Option<u64> {
    match error {
        Error::Job(ebbtide_runtime::Error::Refused(refusal)) => {
            refusal.of_machines.then_some(refusal.least_bytes)
        }
        other => matches!(other, Error::Refused(_)).then_some(0),
    }
}
