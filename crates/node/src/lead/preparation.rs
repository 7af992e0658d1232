//! Getting a job ready for an epoch's machines.

use super::Lead;
use crate::epoch_error::EpochError;
use crate::worker_group::Task;
use bytes::Bytes;
use ebbtide_controller::ledger::{Cause, Seat};
use ebbtide_controller::{Allocation, Roster, overhead_bytes};
use ebbtide_protocol::timeouts::{PREPARING_PATIENCE, STANDBY_AFTER};
use ebbtide_protocol::{Capacity, Error, Laps, Vectors, wire};
use ebbtide_runtime::Error::Refused;
use ebbtide_runtime::Options;
use ebbtide_store::Hash;
use ebbtide_worker::{Compiled, Deal, Event, Order, Planned, Planning, Portion, Room};
use futures::future::{FutureExt, try_join_all};
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Mutex};

const SEATS_ASKED: usize = 16;

/// The last few that this node has used or been given, by [`Lead::deal_key`]. Ranks that stay where
/// they were after a recovery still have their inputs and payloads.
#[derive(Default)]
pub struct Deals(Mutex<VecDeque<(Hash, Deal)>>);
const DEALS_KEPT: usize = 32;

#[derive(Clone)]
pub struct PreparedJob {
    pub compiled: Arc<Compiled>,
    pub kernels: BTreeMap<Vectors, Bytes>,
    pub planned: Arc<Planned>,
    pub laps: Laps,
}

impl PreparedJob {
    pub fn redealt(&self, workers: Vec<Portion>) -> Self {
        Self { planned: Arc::new(self.planned.redealt(workers)), ..self.clone() }
    }

    /// A worker's portion, with the sweeps of its ranks.
    pub fn filled(&self, mut portion: Portion) -> Portion {
        for (&class, sweeps) in &mut portion.classes {
            *sweeps = self.compiled.classes[class as usize].clone();
        }
        portion
    }
}

impl Deals {
    pub fn recall(&self, key: Hash) -> Option<Deal> {
        self.0.lock().unwrap().iter().find(|kept| kept.0 == key).map(|kept| kept.1.clone())
    }

    pub fn retain(&self, key: Hash, deal: Deal) {
        let mut kept = self.0.lock().unwrap();
        kept.retain(|older| older.0 != key);
        kept.truncate(DEALS_KEPT - 1);
        kept.push_front((key, deal));
    }
}

impl Lead {
    /// What the ranks may use of each machine, and the memory for one of them.
    pub fn room(&self) -> (Vec<Capacity>, u64) {
        let shares = Vec::from_iter(self.allocation.seats.iter().map(|seat| seat.share));
        let spec = &self.allocation.spec;
        let ranks = u64::from(spec.ranks);
        // A machine takes whole ranks, so each but one may be left with room for almost another.
        let all: u64 = shares.iter().map(|share| share.memory_bytes).sum();
        let rank_bytes = all / (ranks + shares.len() as u64 - 1);
        let own_bytes = rank_bytes.saturating_sub(overhead_bytes(spec));
        let for_ranks = |share: Capacity| Capacity {
            memory_bytes: share.memory_bytes
                - share.memory_bytes / rank_bytes.max(1) * (rank_bytes - own_bytes),
            ..share
        };
        (shares.iter().copied().map(for_ranks).collect(), own_bytes)
    }

    /// A compiler that hangs still sends its worker's pulses. Each setback doubles the time, so that
    /// no job is too large for it.
    pub async fn prepare_in_time(&self) -> Result<PreparedJob, EpochError> {
        let patience = PREPARING_PATIENCE * (1 << self.allocation.causes.len().min(16));
        tokio::time::timeout(patience, self.prepare()).await.unwrap_or_else(|_| {
            let Seat { boot, address, .. } = &self.allocation.seats[0];
            let reason = format!("node {address} did not get the job ready in {patience:?}");
            Err(EpochError::setback(Cause::Blame { by: *boot, on: *boot }, reason))
        })
    }

    /// Whether its plain adjoint has given up. A checkpoint clears the causes, and says so in their
    /// place. If both are lost, the plain adjoint gives up again.
    async fn needs_care(&self) -> Result<bool, EpochError> {
        let is_careful = self.manifests().await?.values().flatten().any(|it| it.is_careful());
        Ok(is_careful || self.allocation.count(Cause::Outgrown) > 0)
    }

    async fn prepare(&self) -> Result<PreparedJob, EpochError> {
        let mut laps = Laps::default();
        let mut lap = |stage: &str| {
            laps.0.push((stage.into(), self.node.host().wall_clock().as_secs_f64()));
        };
        let Allocation { spec, blobs, seats, .. } = &self.allocation;
        let program = blobs[blobs.len() - 1];
        let mut entries = self.node.entries(spec, program);
        let ((mut compiled, mut keeping), earlier, is_careful, ()) = futures::try_join!(
            entries.compiled(),
            self.earlier_deal(),
            self.needs_care(),
            self.recall_speeds()
        )?;
        if is_careful {
            entries.is_careful = true;
            self.is_careful.store(true, Relaxed);
            (compiled, keeping) = entries.compiled().await?;
        }
        lap(if keeping.is_none() {
            "fetching the compiled job"
        } else {
            "differentiating and fusing"
        });
        let widths = seats.iter().map(|seat| seat.share.vectors);
        let build = |vectors| entries.kernels(&compiled, vectors).map(move |k| Ok((vectors, k?)));
        let kernels = try_join_all(BTreeSet::from_iter(widths).into_iter().map(build));
        // A refusal ends the wait for the kernels, and says more than their failure would.
        let planned = self.plan(&compiled, earlier).inspect(|_| lap("planning"));
        let (planned, kernels) = futures::try_join!(planned, kernels.map(Ok))?;
        let kernels = Result::<_, EpochError>::map(kernels, BTreeMap::from_iter)?;
        lap("compiling");
        let ready =
            PreparedJob { compiled: compiled.into(), kernels, planned: planned.into(), laps };
        self.retain(&ready);
        Ok(ready)
    }

    pub async fn plan(&self, job: &Compiled, earlier: Option<Deal>) -> Result<Planned, EpochError> {
        self.plan_within(self.usual_bytes(), job, earlier, &self.rated_speeds()).await
    }

    pub fn usual_bytes(&self) -> u64 {
        self.room().1 * u64::from(self.allocation.spec.ranks)
    }

    /// `bytes` are for all the ranks together.
    pub async fn plan_within(
        &self,
        bytes: u64,
        job: &Compiled,
        earlier: Option<Deal>,
        speeds: &[f64],
    ) -> Result<Planned, EpochError> {
        let spec = &self.allocation.spec;
        let (seats, _) = self.room();
        let (mut options, mut layout) = (spec.options.clone(), spec.layout.clone());
        options.networked = seats.len() > 1;
        // Only a job that has its machines to itself may run more threads than it has cores.
        layout.threads = layout.threads.filter(|_| self.has_all_cores());
        if !self.allocation.resume.is_empty() {
            // A job that is under way is not refused because the disks have filled since.
            options.free_disk_bytes = Some(u64::MAX);
        }
        options.machine_bytes = Some(options.machine_bytes.unwrap_or(u64::MAX).min(bytes));

        let plan = async |options| {
            let (summary, room) = (job.summary.clone(), Room { options, seats: seats.clone() });
            let (layout, earlier) = (layout.clone(), earlier.clone());
            let order =
                Order::Plan(Planning { summary, room, layout, earlier, speeds: speeds.into() });
            self.node.start_worker(order)?.answer().await
        };
        // A job that was accepted waits for room, and any other may have the roomiest disks.
        let hoped = match spec.planned_bytes {
            0 => self.allocation.disk_bytes.saturating_mul(seats.len() as u64),
            _ => u64::MAX,
        };
        let with_room = Options { free_disk_bytes: Some(hoped), ..options.clone() };
        let is_disk_measured = options.free_disk_bytes.is_none();
        match plan(options).await {
            Ok(Event::Planned(planned)) => Ok(planned),
            Ok(_) => Err(EpochError::out_of_turn()),
            Err(EpochError::Fatal(refusal))
                if let Some(least_bytes) = memory_lacked(&refusal)
                    && self.is_cramped(least_bytes) =>
            {
                let reason = format!("waiting for more memory: {refusal}");
                Err(EpochError::setback(Cause::Shortage { least_bytes }, reason))
            }
            Err(EpochError::Fatal(Error::Job(Refused(refusal)))) if is_disk_measured => {
                match plan(with_room).await {
                    Ok(_) => Err(EpochError::Fatal(Error::Full(format!(
                        "the disk of node {} has too little room for the job's snapshots",
                        self.node.me().address
                    )))),
                    Err(EpochError::Fatal(_)) => Err(Error::Job(Refused(refusal)).into()),
                    Err(setback) => Err(setback),
                }
            }
            Err(failure) => Err(failure),
        }
    }

    fn deal_key(&self) -> Hash {
        let Allocation { spec, seats, .. } = &self.allocation;
        let cores = Vec::from_iter(seats.iter().map(|seat| seat.share.cores));
        Hash::of(&wire::encode(&(spec.program, spec.ranks, &spec.options, cores)))
    }

    /// Has the next epoch that this node leads begin with the same deal.
    pub fn retain(&self, ready: &PreparedJob) {
        self.node.deals().retain(self.deal_key(), ready.planned.deal(&self.room().0));
    }

    async fn earlier_deal(&self) -> Result<Option<Deal>, EpochError> {
        let key = self.deal_key();
        let mut deal = self.node.deals().recall(key);
        if self.allocation.recoveries == 0 {
            return Ok(deal.filter(|deal| !deal.is_tight));
        }
        // The last lead and its standby keep their seats, or have moved to the front.
        for seat in 1..self.allocation.seats.len().min(SEATS_ASKED) {
            if deal.is_none() {
                deal = self.ask(seat, Task::Recall(key)).await?;
            }
        }
        Ok(deal)
    }

    /// Tells a second node the deal, so that the loss of this one moves no other ranks.
    /// Never returns: if that node fails, its reports tell.
    pub async fn prime_standby(&self, ready: &PreparedJob) -> EpochError {
        if self.allocation.seats.len() > 1 {
            tokio::time::sleep(STANDBY_AFTER).await;
            let deal = ready.planned.deal(&self.room().0);
            _ = self.ask::<()>(1, Task::Retain(self.deal_key(), deal)).await;
        }
        std::future::pending().await
    }

    fn has_all_cores(&self) -> bool {
        let wholes = self.node.capacities();
        let is_whole =
            |seat: &Seat| wholes.get(&seat.boot).is_some_and(|it| it.cores == seat.share.cores);
        self.allocation.seats.iter().all(is_whole)
    }

    /// Rows that have outgrown a part of a machine are given all of it before the job is refused.
    pub fn unless_cramped(&self, failure: EpochError) -> EpochError {
        let EpochError::Fatal(Error::Refused(why)) = &failure else { return failure };
        if !self.is_cramped(0) {
            return failure;
        }
        let largest = self.node.capacities().values().map(|whole| whole.memory_bytes).max();
        // This is a guess, so it must not have the job wait for a drain to be undone.
        let in_service = self.node.with_roster(|Roster { members, notices, .. }| {
            let up = members.iter().filter(|member| member.down_since.is_none());
            let serving = up.filter(|member| !notices.drained.contains_key(&member.address));
            serving.map(|member| member.capacity.memory_bytes).sum()
        });
        let least_bytes =
            (largest.unwrap_or(0) * self.allocation.seats.len() as u64).min(in_service);
        let reason = format!("waiting for more memory: {why}");
        EpochError::setback(Cause::Shortage { least_bytes }, reason)
    }

    /// Whether the job may be given more memory later: when machines return, or other jobs end.
    fn is_cramped(&self, least_bytes: u64) -> bool {
        let wholes = self.node.capacities();
        if least_bytes > wholes.values().map(|whole| whole.memory_bytes).sum() {
            return false;
        }
        let is_shared = |seat: &Seat| {
            wholes.get(&seat.boot).is_some_and(|whole| seat.share.memory_bytes < whole.memory_bytes)
        };
        self.allocation.is_shrunk || self.allocation.seats.iter().any(is_shared)
    }
}

/// The memory that the job needs, or 0 if that is not known, if it was refused for want of it.
fn memory_lacked(error: &Error) -> Option<u64> {
    match error {
        Error::Job(Refused(refusal)) => refusal.of_machines.then_some(refusal.least_bytes),
        other => matches!(other, Error::Refused(_)).then_some(0),
    }
}
