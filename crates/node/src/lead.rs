//! Leading one epoch of a job, from its program to its saved result.

use super::checkpoints::{Manifests, excerpts};
use super::epoch_error::EpochError;
use super::heartbeat::Backoff;
use super::worker_group::{SeatStatus, Start, Task, WorkerGroup, slowest};
use super::worker_process::WorkerProcess;
use super::{Node, Request};
use bytes::Bytes;
use ebbtide_controller::ledger::{
    Applied, Cause, Command, DURABLE_COPIES, RESULT_SERIAL, Report, Seat, Setback,
};
use ebbtide_controller::{Allocation, EpochStatus, LeaderRequest, PROCESS_BYTES};
use ebbtide_protocol::timeouts::{
    LINK_CAUSE_AWAITED, REPORT_PATIENCE, SAVING_PATIENCE, SHEDDING, TASK_PATIENCE,
};
use ebbtide_protocol::{Error, Profile, Result, Spent, Stage, limits};
use ebbtide_store::{Blob, Group};
use ebbtide_worker::{Event, Merging, Order, Prepared, RunConfig};
use futures::future::{FutureExt, try_join_all};
use futures::stream::{self, FuturesUnordered, StreamExt, TryStreamExt};
use serde::de::DeserializeOwned;
use std::collections::BTreeMap;
use std::panic::AssertUnwindSafe;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, Mutex};
use std::time::Duration;
use tokio::sync::watch;
use tokio::time::{Instant, sleep, timeout};

/// Seats that bulk is sent to, or fetched from, together. More would only hold up the reports.
const SEATS_AT_ONCE: usize = 32;

pub struct Lead {
    pub node: Arc<Node>,
    pub worker_group: Arc<WorkerGroup>,
    pub allocation: Allocation,
    /// The tasks that have been given out.
    turns: AtomicU64,
    /// On the wall clock.
    began: Duration,
    born: Instant,
    /// Whether the job has a checkpoint to go on from.
    pub has_checkpoint: AtomicBool,
    /// By seat.
    pub seat_statuses: watch::Sender<Vec<SeatStatus>>,
    /// Each worker's seat, once they are placed.
    seats_of_workers: Mutex<Vec<usize>>,
}

impl Node {
    pub(super) fn lead(self: &Arc<Self>, worker_group: &Arc<WorkerGroup>, allocation: Allocation) {
        let progress = allocation
            .resume
            .last()
            .map(|checkpoint| checkpoint.reached.progress)
            .unwrap_or_default();
        let status = EpochStatus {
            stage: Stage::Starting,
            progress,
            steps: 0,
            note: None,
            spent: Spent::default(),
        };
        if worker_group.epoch_status.lock().unwrap().replace(status).is_some() {
            return;
        }
        let lead = Lead {
            node: self.clone(),
            worker_group: worker_group.clone(),
            seat_statuses: watch::Sender::new(vec![SeatStatus::default(); allocation.seats.len()]),
            turns: AtomicU64::new(0),
            began: self.host.wall_clock(),
            born: Instant::now(),
            has_checkpoint: (!allocation.resume.is_empty()).into(),
            seats_of_workers: Mutex::default(),
            allocation,
        };
        tokio::spawn(worker_group.ended.clone().run_until_cancelled_owned(lead.run()));
    }
}

impl Lead {
    async fn run(self) {
        let (job, epoch) = (self.allocation.job, self.worker_group.epoch);
        tracing::info!(event = "epoch_began", %job, epoch, machines = self.allocation.seats.len());
        let bug = || Error::Rejected("internal error: see the log of the job's first node".into());
        let attempt = AssertUnwindSafe(self.attempt()).catch_unwind().await;
        let attempt = attempt.unwrap_or_else(|_| Err(EpochError::Fatal(bug())));
        // What no seat has been blamed for by now is this node's own.
        let report = match attempt.map_err(|failure| self.blame(0, failure)) {
            Ok(saved) => saved,
            Err(EpochError::Fatal(error)) => Report::Failed(error),
            Err(EpochError::Setback(setback)) => Report::Interrupted(setback),
            Err(EpochError::Link { .. }) => unreachable!("`ask` blames every link"),
        };
        let reason = match &report {
            Report::Failed(error) => Some(error.to_string()),
            Report::Interrupted(setback) => Some(setback.reason.clone()),
            _ => None,
        };
        tracing::info!(event = "epoch_ended", %job, epoch, reason);
        if matches!(report, Report::Interrupted(Setback { cause: Cause::Full(_), .. }))
            && !self.has_other_disks()
        {
            self.report(Report::Shed).await;
        }
        self.report(report).await;
    }

    async fn attempt(&self) -> Result<Report, EpochError> {
        let compute = async {
            let (ready, resume) = futures::try_join!(self.prepare(), self.manifests())?;
            let prepared = ready.prepared.clone();
            self.allocation.spec.check_shaping(&prepared.shaped_by).map_err(EpochError::Fatal)?;
            futures::join!(self.start(&prepared, &resume), self.give_back_memory(&prepared)).0?;
            let mut seat_statuses = self.seat_statuses.subscribe();
            tokio::select! {
                biased;
                _ = seat_statuses.wait_for(|all| all.iter().all(|seat_status| seat_status.done)) => {}
                failure = self.keep_checkpoints(&prepared) => return Err(failure),
                failure = self.prime_standby(&ready) => return Err(failure),
            }
            self.tell(|status| status.stage = Stage::Saving);
            let bytes =
                self.seat_statuses.borrow().iter().map(|seat_status| seat_status.share_bytes).sum();
            ebbtide_runtime::check_parts(bytes).map_err(Error::from)?;
            let shares = self.ask_in_turn::<Vec<Bytes>>(|_| Task::Collect).await?;
            Ok((prepared, shares.concat()))
        };
        let (prepared, shares) = tokio::select! {
            biased;
            failure = self.follow_seats() => return Err(failure),
            computed = compute => computed?,
        };
        let (result, misfit) = self.merge(&prepared, shares).await?;
        let result = self.save(result).await?;
        Ok(Report::Saved { result, steps: prepared.steps, misfit, spent: self.spent() })
    }

    async fn give_back_memory(&self, prepared: &Prepared) {
        let mut bytes = vec![0; self.allocation.seats.len()];
        for portion in &prepared.workers {
            bytes[portion.seat] += portion.bytes + PROCESS_BYTES;
        }
        bytes[0] = bytes[0].max(prepared.saving_bytes);
        self.report(Report::Planned(bytes)).await;
    }

    async fn start(&self, prepared: &Prepared, resume: &Manifests) -> Result<(), EpochError> {
        let Allocation { job, spec, seats, .. } = &self.allocation;
        let mut placement = vec![0; spec.ranks as usize];
        let mut portions = vec![BTreeMap::new(); seats.len()];
        for (worker, portion) in (0..).zip(&prepared.workers) {
            portion.pieces.keys().for_each(|&rank| placement[rank as usize] = worker);
            portions[portion.seat].insert(worker, portion.clone());
        }
        *self.seats_of_workers.lock().unwrap() = prepared.workers.iter().map(|w| w.seat).collect();

        let spawn = self.ask_all::<Vec<u16>>(|seat| Task::Spawn(portions[seat].len()));
        let (ports, ()) = futures::try_join!(spawn, self.deliver_inputs(&portions))?;
        let peers = seats.iter().zip(ports).flat_map(|(seat, ports)| {
            let host = host_of(seat);
            ports.into_iter().map(move |port| format!("{host}:{port}"))
        });
        let peers: Vec<_> = peers.collect();
        let start = |seat: usize| {
            let config = RunConfig {
                job: *job,
                epoch: self.worker_group.epoch,
                plan: prepared.plan.clone(),
                kernels: prepared.kernels[&seats[seat].share.vectors].clone(),
                placement: placement.clone(),
                peers: peers.clone(),
                delays: spec.layout.delays,
                slack: self.node.slack(),
                resume: resume.keys().copied().collect(),
            };
            let portions = portions[seat].clone();
            let ranks = portions.values().flat_map(|portion| portion.pieces.keys().copied());
            let (resume, impatient) = (excerpts(resume, ranks), self.allocation.impatient);
            Task::Start(Box::new(Start { config, portions, resume, impatient }))
        };
        self.tell(|status| {
            status.steps = prepared.steps;
            status.spent.threads = prepared.workers.iter().map(|portion| portion.threads).sum();
        });
        self.ask_in_turn::<()>(start).await?;
        if resume.is_empty() {
            self.tell(|status| status.stage = Stage::Running);
        }
        Ok(())
    }

    /// Returns only when the epoch cannot go on.
    async fn follow_seats(&self) -> EpochError {
        let mut worker_groups: FuturesUnordered<_> =
            (0..self.allocation.seats.len()).map(|seat| self.follow_seat(seat)).collect();
        let first = worker_groups.next().await.expect("an epoch has a seat");
        let (seat, EpochError::Link { .. }) = first else { return self.blame(first.0, first.1) };
        let cause = async {
            loop {
                match worker_groups.next().await {
                    Some((_, EpochError::Link { .. })) => {}
                    Some((seat, cause)) => return self.blame(seat, cause),
                    None => std::future::pending().await,
                }
            }
        };
        match timeout(LINK_CAUSE_AWAITED, cause).await {
            Ok(cause) => cause,
            Err(_) => self.blame(seat, self.follow_seat(seat).await.1),
        }
    }

    async fn follow_seat(&self, seat: usize) -> (usize, EpochError) {
        let mut misses = 0;
        loop {
            let SeatStatus { done, leaving, .. } = self.seat_statuses.borrow()[seat];
            let (asked, patience) = (Instant::now(), REPORT_PATIENCE * self.node.slack());
            match self.call(seat, Task::Report { done, leaving }, patience).await {
                Ok(Ok(seat_status)) => {
                    misses = 0;
                    self.seat_statuses.send_modify(|all| all[seat] = seat_status);
                    self.tell_progress();
                }
                Ok(Err(failure)) => return (seat, failure),
                // One reset connection is no verdict, nor is a silence that this node slept through.
                Err(_) if misses == 0 && !is_about(asked.elapsed(), patience) => misses += 1,
                Err(error) => return (seat, self.unreachable(seat, error)),
            }
        }
    }

    fn tell_progress(&self) {
        let seat_statuses = self.seat_statuses.borrow();
        if let Some(progress) =
            slowest(seat_statuses.iter().filter_map(|seat_status| seat_status.progress))
        {
            self.tell(|status| {
                status.spent.busy_s =
                    seat_statuses.iter().map(|seat_status| seat_status.busy_s).sum();
                // Ranks that resume have none until they have read their checkpoint.
                if progress.fraction > 0.0 {
                    status.progress = progress;
                    if status.stage == Stage::Starting {
                        status.stage = Stage::Running;
                    }
                }
            });
        }
    }

    async fn merge(
        &self,
        prepared: &Prepared,
        shares: Vec<Bytes>,
    ) -> Result<(Bytes, f64), EpochError> {
        let Allocation { job, recoveries, earlier, ref seats, .. } = self.allocation;
        let plan = prepared.plan.clone();
        let nodes = seats.iter().map(|seat| seat.address.clone()).collect();
        let (began, machines) = (self.began.as_secs_f64(), seats.len());
        let profile = prepared.profile.clone().map(|profile| Profile { began, nodes, ..profile });
        let origin = ebbtide_protocol::Origin::new(&self.allocation.spec, prepared.notes.clone());
        let order = Order::Merge(Merging {
            job,
            origin,
            plan,
            shares,
            machines,
            recoveries,
            earlier,
            profile,
        });
        let merged = WorkerProcess::start(&*self.node.host, order)?.answer().await;
        match merged.map_err(|failure| self.blame(0, failure))? {
            Event::Merged(result, misfit, sweeps) => {
                self.tell(|status| status.spent.settle(&sweeps, earlier));
                Ok((result, misfit))
            }
            _ => Err(EpochError::out_of_turn()),
        }
    }

    /// Waits for as long as it takes for enough nodes to be up, and for a while for room on their disks.
    async fn save(&self, result: Bytes) -> Result<Blob> {
        limits::check("bytes in a result", result.len() as u64, limits::BLOB_BYTES)?;
        let (store, mut pause, mut full_since) = (&self.node.store, Backoff::default(), None);
        loop {
            let copies = self.node.copies(DURABLE_COPIES);
            let write = async {
                let blob = store.put(self.group(RESULT_SERIAL), result.clone(), copies).await?;
                store.label(blob, self.allocation.job.label(), copies).await?;
                Ok(blob)
            };
            match write.await {
                Err(Error::Unavailable(why)) => self.tell(|status| status.note = Some(why)),
                Err(full @ Error::Full(_))
                    if full_since.is_none_or(|at: Instant| at.elapsed() < SAVING_PATIENCE) =>
                {
                    self.tell(|status| status.note = Some(format!("waiting for room: {full}")));
                    if full_since.is_none() {
                        full_since = Some(Instant::now());
                        self.report(Report::Shed).await;
                    }
                    sleep(SHEDDING).await;
                }
                saved => return saved,
            }
            pause.wait().await;
        }
    }

    /// Returns once the ledger has the report, or has refused it because the epoch is over.
    pub async fn report(&self, report: Report) {
        let ask = LeaderRequest::Commit(Command::Report(
            self.allocation.job,
            self.worker_group.epoch,
            report,
        ));
        while self.node.ask_leader::<Applied>(ask.clone()).await.is_err_and(|e| e.is_transient()) {}
    }

    pub async fn ask_all<T: DeserializeOwned>(
        &self,
        task: impl Fn(usize) -> Task,
    ) -> Result<Vec<T>, EpochError> {
        try_join_all((0..self.allocation.seats.len()).map(|seat| self.ask(seat, task(seat)))).await
    }

    /// For tasks that move much data to or from this node.
    async fn ask_in_turn<T: DeserializeOwned>(
        &self,
        task: impl Fn(usize) -> Task,
    ) -> Result<Vec<T>, EpochError> {
        let asks =
            stream::iter(0..self.allocation.seats.len()).map(|seat| self.ask(seat, task(seat)));
        asks.buffered(SEATS_AT_ONCE).try_collect().await
    }

    pub async fn ask<T: DeserializeOwned>(&self, seat: usize, task: Task) -> Result<T, EpochError> {
        let reply = self.call(seat, task, TASK_PATIENCE).await;
        let reply = reply.map_err(|error| self.unreachable(seat, error))?;
        reply.map_err(|failure| self.blame(seat, failure))
    }

    async fn call<T: DeserializeOwned>(
        &self,
        seat: usize,
        task: Task,
        patience: Duration,
    ) -> Result<Result<T, EpochError>> {
        let numbered =
            matches!(task, Task::Spawn(_) | Task::Start(_) | Task::Propose | Task::Capture(_));
        let turn = numbered.then(|| self.turns.fetch_add(1, Relaxed) + 1);
        let request = Request::WorkerGroup { epoch: self.worker_group.epoch, turn, task };
        self.node.calls.call(&self.allocation.seats[seat].address, request, patience).await
    }

    fn unreachable(&self, seat: usize, error: Error) -> EpochError {
        let cause = Cause::Blame { by: self.node.me.boot, on: self.allocation.seats[seat].boot };
        EpochError::setback(cause, error)
    }

    /// Names the machines to do without, if the trouble of `seat` is a link's or its own.
    pub fn blame(&self, seat: usize, failure: EpochError) -> EpochError {
        let by = &self.allocation.seats[seat];
        match failure {
            EpochError::Link { peer, reason } => {
                let other = self.seats_of_workers.lock().unwrap().get(peer as usize).copied();
                let on = &self.allocation.seats[other.unwrap_or(seat)];
                let blame = Cause::Blame { by: by.boot, on: on.boot };
                let reason = format!("from {} to {}: {reason}", by.address, on.address);
                EpochError::setback(if by == on { Cause::Crash } else { blame }, reason)
            }
            // Only a job that has nothing to lose, and a client at hand to be told, does not wait.
            EpochError::Fatal(Error::Full(reason))
                if self.allocation.spec.detached
                    || self.has_other_disks()
                    || self.has_checkpoint.load(Relaxed) =>
            {
                EpochError::setback(Cause::Full(by.boot), reason)
            }
            EpochError::Setback(Setback { cause: Cause::OutOfMemory(None), reason }) => {
                let reason = format!("on node {}, {reason}", by.address);
                EpochError::setback(Cause::OutOfMemory(Some(by.boot)), reason)
            }
            other => other,
        }
    }

    fn has_other_disks(&self) -> bool {
        self.allocation.blames + 1 < self.node.shelves_up()
    }

    pub fn spans_machines(&self) -> bool {
        self.allocation.seats.iter().any(|seat| host_of(seat) != host_of(&self.allocation.seats[0]))
    }

    pub fn group(&self, serial: u64) -> Group {
        Group { lease: self.worker_group.epoch, serial }
    }

    pub fn spent(&self) -> Spent {
        let mut spent = Spent::default();
        self.tell(|status| spent = status.spent);
        spent
    }

    pub fn tell(&self, change: impl FnOnce(&mut EpochStatus)) {
        if let Some(status) = &mut *self.worker_group.epoch_status.lock().unwrap() {
            status.clock(self.born.elapsed());
            change(status);
        }
    }
}

fn host_of(seat: &Seat) -> &str {
    seat.address.rsplit_once(':').map_or(&seat.address, |(host, _)| host)
}

fn is_about(elapsed: Duration, expected: Duration) -> bool {
    (expected..expected + Duration::from_secs(1)).contains(&elapsed)
}
