//! What an epoch on blocks leaves to the next, so that the loss of a machine changes no plan.
//!
//! Blocks that keep their seats and their plan can use what they have stored. The next lead also
//! has nothing to fetch or to work out. See `journal/restarts.md`.

use super::Lead;
use super::preparation::PreparedJob;
use crate::epoch_error::EpochError;
use crate::worker_group::Task;
use bytes::Bytes;
use ebbtide_controller::Allocation;
use ebbtide_controller::ledger::Cause;
use ebbtide_protocol::Vectors;
use ebbtide_protocol::orders::{Compiled, Planned};
use ebbtide_protocol::stored::name_of;
use ebbtide_protocol::timeouts::PAYLOADS_KEPT;
use ebbtide_store::Hash;
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Mutex};

/// The seats after the lead's that have a copy, in case that one is lost.
const EXECUTORS: usize = 2;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Estate {
    /// The job's, in the last epoch that had it.
    recoveries: u32,
    is_careful: bool,
    pub compiled: Arc<Compiled>,
    pub kernels: BTreeMap<Vectors, Bytes>,
    pub planned: Arc<Planned>,
}

/// By [`Lead::estate_key`].
#[derive(Clone, Default)]
pub struct Estates(Arc<Mutex<BTreeMap<Hash, Estate>>>);

impl Estates {
    pub fn recall(&self, key: Hash) -> Option<Estate> {
        self.0.lock().unwrap().get(&key).cloned()
    }

    /// Until the epoch has ended, and then for as long as the workers' files wait if it `was_cut_short`.
    pub fn retain(
        &self,
        key: Hash,
        estate: Estate,
        was_cut_short: impl Future<Output = bool> + Send + 'static,
    ) {
        let (all, recoveries) = (self.0.clone(), estate.recoveries);
        all.lock().unwrap().insert(key, estate);
        tokio::spawn(async move {
            if was_cut_short.await {
                tokio::time::sleep(PAYLOADS_KEPT).await;
            }
            all.lock().unwrap().retain(|of, it| *of != key || it.recoveries != recoveries);
        });
    }
}

impl Lead {
    fn estate_key(&self) -> Hash {
        let Allocation { job, spec, seats, .. } = &self.allocation;
        let cores = Vec::from_iter(seats.iter().map(|seat| seat.share.cores));
        name_of(&(job, self.node.build(), spec.program, &spec.options, &spec.layout, cores))
    }

    fn executors(&self) -> std::ops::Range<usize> {
        1..self.allocation.seats.len().min(1 + EXECUTORS)
    }

    /// That of an earlier epoch on as many machines, if its plan is not what ended it, and still fits.
    pub async fn inherit(&self) -> Result<Option<Estate>, EpochError> {
        let Allocation { resume, causes, recoveries, .. } = &self.allocation;
        let calls_for_a_plan = |cause: &Cause| {
            use Cause::*;
            matches!(cause, Redealt | Shortage { .. } | OutOfMemory(_) | Full(_) | Unexplained(_))
        };
        if resume.is_empty() || causes.iter().any(calls_for_a_plan) {
            return Ok(None);
        }
        let key = self.estate_key();
        let mut estate = self.node.estates().recall(key);
        for seat in self.executors() {
            if estate.as_ref().is_none_or(|it| it.recoveries + 1 < *recoveries) {
                let other: Option<Estate> = self.ask(seat, Task::Inherit(key)).await?;
                estate = estate.into_iter().chain(other).max_by_key(|it| it.recoveries);
            }
        }
        let Some(estate) = estate.filter(|it| self.has_room_for(&it.planned)) else {
            return Ok(None);
        };
        Ok((estate.is_careful == self.needs_care().await?).then_some(estate))
    }

    fn has_room_for(&self, planned: &Planned) -> bool {
        let mut free = Vec::from_iter(self.room().seats.iter().map(|seat| seat.memory_bytes));
        planned.saving_bytes <= free[0]
            && planned.workers.iter().all(|portion| {
                let left = free[portion.seat].checked_sub(portion.bytes);
                left.map(|left| free[portion.seat] = left).is_some()
            })
    }

    /// If an executor fails, its reports tell.
    pub async fn bequeath(&self, PreparedJob { compiled, kernels, planned, .. }: &PreparedJob) {
        if planned.dealer.is_some() || self.allocation.seats.len() == 1 {
            return;
        }
        let estate = Estate {
            recoveries: self.allocation.recoveries,
            is_careful: self.is_careful.load(Relaxed),
            compiled: compiled.clone(),
            kernels: kernels.clone(),
            planned: planned.clone(),
        };
        let key = self.estate_key();
        self.node.estates().retain(key, estate.clone(), self.worker_group.was_cut_short());
        // Only a job that has a checkpoint is resumed, and the start needs the links.
        self.until_resumable().await;
        for seat in self.executors() {
            _ = self.ask::<()>(seat, Task::Bequeath(key, estate.clone())).await;
        }
    }

    async fn until_resumable(&self) {
        let mut seat_statuses = self.seat_statuses.subscribe();
        _ = seat_statuses.wait_for(|all| super::have_begun(all)).await;
    }
}
