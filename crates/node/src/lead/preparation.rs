//! Getting a job ready for an epoch's machines.

use super::{Estate, Lead};
use crate::epoch_error::EpochError;
use crate::screening::came_before_machines;
use crate::worker_group::Task;
use bytes::Bytes;
use ebbtide_controller::Allocation;
use ebbtide_controller::ledger::{Cause, Seat};
use ebbtide_protocol::orders::{Compiled, Deal, Event, Order, Planned, Planning, Portion};
use ebbtide_protocol::stored::name_of;
use ebbtide_protocol::timeouts::{PREPARING_PATIENCE, STANDBY_AFTER};
use ebbtide_protocol::{Laps, Vectors};
use ebbtide_store::Hash;
use futures::future::{FutureExt, try_join_all};
use std::collections::btree_map::Entry;
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::convert::Infallible;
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
    /// Whether the plan is that of an earlier epoch.
    pub is_inherited: bool,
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
    pub async fn needs_care(&self) -> Result<bool, EpochError> {
        let is_careful = self.manifests().await?.values().flatten().any(|it| it.is_careful());
        Ok(is_careful || self.allocation.count(Cause::Outgrown) > 0)
    }

    /// A job that starts at once for a waiting client is not screened, so its first lead judges it.
    fn is_accepted(&self) -> bool {
        let Allocation { spec, resume, causes, .. } = &self.allocation;
        spec.planned_bytes > 0
            || came_before_machines(spec)
            || !resume.is_empty()
            || causes.contains(&Cause::Departure)
    }

    async fn prepare(&self) -> Result<PreparedJob, EpochError> {
        let mut laps = Laps::default();
        let mut lap = |stage: &str| {
            laps.0.push((stage.into(), self.node.host().wall_clock().as_secs_f64()));
        };
        let Allocation { spec, blobs, seats, .. } = &self.allocation;
        let program = blobs[blobs.len() - 1];
        let mut entries = self.node.entries(spec, program, self.is_accepted());
        let widths = BTreeSet::from_iter(seats.iter().map(|seat| seat.share.vectors));
        if let Some(Estate { compiled, mut kernels, planned, .. }) = self.inherit().await? {
            entries.is_careful = self.needs_care().await?;
            self.is_careful.store(entries.is_careful, Relaxed);
            for vectors in widths {
                if let Entry::Vacant(place) = kernels.entry(vectors) {
                    place.insert(entries.kernels(&compiled, vectors).await?);
                }
            }
            self.recall_speeds().await?;
            self.worker_group.stopwatch.note("inherited");
            lap("fetching the compiled job");
            return Ok(PreparedJob { compiled, kernels, planned, laps, is_inherited: true });
        }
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
        let build = |vectors| entries.kernels(&compiled, vectors).map(move |k| Ok((vectors, k?)));
        let kernels = try_join_all(widths.into_iter().map(build));
        // A refusal ends the wait for the kernels, and says more than their failure would.
        let planned = async {
            let shuns_slow = self.allocation.count(Cause::Redealt) > 0;
            match self.plan(&compiled, earlier, self.rated_speeds(), shuns_slow).await {
                Err(failure) => Err(self.unless_it_may_fit(&compiled, failure).await),
                planned => planned,
            }
        };
        let planned = planned.inspect(|_| lap("planning"));
        let (planned, kernels) = futures::try_join!(planned, kernels.map(Ok))?;
        let kernels = Result::<_, EpochError>::map(kernels, BTreeMap::from_iter)?;
        lap("compiling");
        let ready = PreparedJob {
            compiled: compiled.into(),
            kernels,
            planned: planned.into(),
            laps,
            is_inherited: false,
        };
        self.retain(&ready);
        Ok(ready)
    }

    pub async fn plan(
        &self,
        job: &Compiled,
        earlier: Option<Deal>,
        speeds: Vec<f64>,
        shuns_slow: bool,
    ) -> Result<Planned, EpochError> {
        let (room, may_drift) = (self.room_with_disks().await, self.spans_machines());
        let planning =
            Planning { summary: job.summary.clone(), room, earlier, speeds, may_drift, shuns_slow };
        match self.node.start_worker(Order::Plan(planning))?.answer().await? {
            Event::Planned(planned) => Ok(planned),
            _ => Err(EpochError::out_of_turn()),
        }
    }

    fn deal_key(&self) -> Hash {
        let Allocation { spec, seats, .. } = &self.allocation;
        let cores = Vec::from_iter(seats.iter().map(|seat| seat.share.cores));
        name_of(&(spec.program, spec.ranks, &spec.options, cores))
    }

    /// Has the next epoch that this node leads begin with the same deal.
    pub fn retain(&self, ready: &PreparedJob) {
        self.node.deals().retain(self.deal_key(), ready.planned.deal(&self.room().seats));
    }

    async fn earlier_deal(&self) -> Result<Option<Deal>, EpochError> {
        let key = self.deal_key();
        let deal = self.node.deals().recall(key);
        if self.allocation.recoveries == 0 {
            return Ok(deal.filter(|deal| !deal.is_tight));
        } else if deal.is_some() {
            return Ok(deal);
        }
        // The last lead and its standby keep their seats, or have moved to the front.
        let seats = 1..self.allocation.seats.len().min(SEATS_ASKED);
        let asks = seats.map(|seat| self.ask::<Option<Deal>>(seat, Task::Recall(key)));
        Ok(try_join_all(asks).await?.into_iter().flatten().next())
    }

    /// Tells a second node the deal, so that the loss of this one moves no other ranks.
    /// If that node fails, its reports tell.
    pub async fn prime_standby(&self, ready: &PreparedJob) -> Infallible {
        self.bequeath(ready).await;
        if self.allocation.seats.len() > 1 && ready.planned.dealer.is_some() {
            tokio::time::sleep(STANDBY_AFTER).await;
            let deal = ready.planned.deal(&self.room().seats);
            _ = self.ask::<()>(1, Task::Retain(self.deal_key(), deal)).await;
        }
        std::future::pending().await
    }
}
