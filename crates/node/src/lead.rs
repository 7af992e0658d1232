//! Leading one epoch of a job, from its program to its saved result.
//!
//! The lead reaches its own node only through a [`NodeView`], and every seat through `tasks`.

mod absences;
mod balance;
mod checkpoints;
mod estates;
mod inputs;
mod links;
mod memory;
mod merging;
mod pacing;
mod preparation;
mod room;
mod saving;
mod search;
mod speeds;
mod stragglers;
mod tasks;
mod view;

pub use estates::{Estate, Estates};
pub use memory::{AMPLE_BYTES, is_refusal};
pub use preparation::Deals;
pub use speeds::Rating;

use crate::Node;
use crate::checkpoints::{Manifests, excerpts, writers};
use crate::epoch_error::EpochError;
use crate::spool::Spool;
use crate::tree::SeatError;
use crate::worker_group::{SeatStatus, Start, Task, WorkerGroup, slowest};
use bytes::Bytes;
use ebbtide_controller::ledger::{Cause, Command, Member, Report, Seat, Setback};
use ebbtide_controller::{Allocation, EpochStatus};
use ebbtide_protocol::orders::{Merging, Order, Planned, RunConfig};
use ebbtide_protocol::timeouts::FAULTS_FREQUENT;
use ebbtide_protocol::{Effort, Error, PROCESS_BYTES, Profile, Result, Spent, Stage};
use ebbtide_store::{Blob, Group};
use futures::future::FutureExt;
use futures::stream::{FuturesUnordered, StreamExt};
use preparation::PreparedJob;
use speeds::Timesheet;
use std::collections::BTreeMap;
use std::ops::Range;
use std::panic::AssertUnwindSafe;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, Mutex};
use std::time::Duration;
use tokio::sync::{OnceCell, watch};
use tokio::time::Instant;
use view::NodeView;

/// With the pauses between them, so many attempts outlast the leader's patience with a dead node.
const REFUSALS_DOUBTED: usize = 6;

struct Lead {
    node: NodeView,
    worker_group: Arc<WorkerGroup>,
    allocation: Allocation,
    /// The tasks that have been given out.
    turns: AtomicU64,
    /// On the wall clock.
    began: Duration,
    born: Instant,
    manifests: OnceCell<Manifests>,
    /// Whether the job has a checkpoint to go on from.
    has_checkpoint: AtomicBool,
    /// The pieces of the last that this epoch has committed.
    stored: Mutex<Option<Vec<Blob>>>,
    /// Those of the result, once the ranks are done.
    result_bytes: AtomicU64,
    /// That of the compiled job, once it is ready.
    is_careful: AtomicBool,
    /// By seat.
    seat_statuses: watch::Sender<Vec<SeatStatus>>,
    timesheet: Mutex<Timesheet>,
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
            busiest_s: 0.0,
            efforts: Vec::new(),
        };
        if worker_group.epoch_status.lock().unwrap().replace(status).is_some() {
            return;
        }
        let lead = Lead {
            node: NodeView::new(self.clone(), allocation.build),
            worker_group: worker_group.clone(),
            seat_statuses: watch::Sender::new(vec![SeatStatus::default(); allocation.seats.len()]),
            turns: AtomicU64::new(0),
            stored: Mutex::default(),
            result_bytes: AtomicU64::new(0),
            began: self.host.wall_clock(),
            born: Instant::now(),
            manifests: OnceCell::new(),
            has_checkpoint: (!allocation.resume.is_empty() || !allocation.aside.is_empty()).into(),
            is_careful: AtomicBool::new(false),
            timesheet: Mutex::default(),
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
        let attempt = attempt.unwrap_or_else(|_| Err(EpochError::Fatal(bug()).doubted()));
        let is_placed = !self.seats_of_workers.lock().unwrap().is_empty();
        let attempt = attempt.map_err(|it| if is_placed { self.unless_cramped(it) } else { it });
        // What no seat has been blamed for by now is this node's own.
        let mut report = match attempt.map_err(|failure| self.blame(0, failure)) {
            Ok(saved) => saved,
            Err(EpochError::Fatal(Error::Job(error)))
                if error.needs_care() && !self.is_careful.load(Relaxed) =>
            {
                Report::Interrupted(Setback { cause: Cause::Outgrown, reason: error.to_string() })
            }
            Err(EpochError::Fatal(error)) => Report::Failed(error),
            Err(EpochError::Setback(setback)) => Report::Interrupted(setback),
            Err(EpochError::Link { .. }) => unreachable!("`ask` blames every link"),
        };
        report.abridge();
        let reason = match &report {
            Report::Failed(error) => Some(error.to_string()),
            Report::Interrupted(setback) => Some(setback.reason.clone()),
            _ => None,
        };
        tracing::info!(event = "epoch_ended", %job, epoch, reason);
        if let Report::Interrupted(Setback { cause: Cause::Full(boot), reason }) = &report {
            let refusal = self.refusal_for_size(*boot, reason).await;
            if refusal.is_some() || !self.has_other_disks() {
                self.report(Report::Shed).await;
            }
            report = refusal.map_or(report, Report::Failed);
        }
        if let Report::Interrupted(Setback { cause, .. }) = &report
            && matches!(cause, Cause::CheckpointAway(_) | Cause::LostCheckpoint(_))
        {
            self.set_aside_the_unreadable().await;
        }
        self.report(report).await;
    }

    async fn attempt(&self) -> Result<Report, EpochError> {
        if let Some(search) = &self.allocation.spec.search {
            return Box::pin(self.search(&search.owner)).await;
        }
        let compute = async {
            let (ready, resume) = futures::try_join!(self.prepare_in_time(), self.manifests())?;
            let ready = self.deal_at_start(ready).await?;
            self.worker_group.stopwatch.note("planned");
            self.allocation
                .spec
                .check_shaping(&ready.compiled.shaped_by)
                .map_err(EpochError::Fatal)?;
            self.check_room(ready.compiled.result_bytes).await?;
            self.charge_for(ready.compiled.most_result_bytes).await;
            tokio::select! {
                biased;
                ran = self.run_ranks(&ready, resume) => ran?,
                never = self.prime_standby(&ready) => match never {},
            }
            self.tell(|status| status.stage = Stage::Saving);
            self.result_bytes.store(ready.compiled.result_bytes, Relaxed);
            let shares = self.ask_all::<Vec<Bytes>>(|_| Task::Collect);
            let (shares, ()) = futures::try_join!(shares, self.rate_at_end(&ready.planned))?;
            self.merge(&ready, shares.concat()).await
        };
        let (result, misfit, steps) = tokio::select! {
            biased;
            failure = self.follow_seats() => return Err(failure),
            never = self.watch_for_holders() => match never {},
            computed = compute => computed?,
        };
        self.result_bytes.store(result.len(), Relaxed);
        let result = tokio::select! {
            biased;
            never = self.make_room(result.len()) => match never {},
            saved = self.save(result) => saved?,
        };
        Ok(Report::Saved { result, steps, misfit, spent: self.spent() })
    }

    async fn run_ranks(&self, ready: &PreparedJob, resume: &Manifests) -> Result<(), EpochError> {
        futures::join!(self.start(ready, resume), self.give_back_memory(&ready.planned)).0?;
        let mut seat_statuses = self.seat_statuses.subscribe();
        tokio::select! {
            biased;
            _ = seat_statuses.wait_for(|all| all.iter().all(|seat_status| seat_status.done)) => Ok(()),
            failure = self.keep_checkpoints(ready) => Err(failure),
            failure = self.find_endless_step() => Err(failure),
        }
    }

    /// Has the owners' quotas count the rows that the job will record, before it runs.
    async fn charge_for(&self, result_bytes: u64) {
        if result_bytes > self.allocation.spec.result_bytes() {
            self.report(Report::Sized(result_bytes)).await;
        }
    }

    async fn give_back_memory(&self, planned: &Planned) {
        let mut bytes = vec![0; self.allocation.seats.len()];
        for portion in &planned.workers {
            bytes[portion.seat] += portion.bytes + PROCESS_BYTES;
        }
        bytes[0] = bytes[0].max(planned.saving_bytes);
        self.report(Report::Planned(bytes)).await;
    }

    async fn start(&self, ready: &PreparedJob, resume: &Manifests) -> Result<(), EpochError> {
        let planned = &ready.planned;
        let Allocation { job, spec, seats, .. } = &self.allocation;
        let mut placement =
            vec![0; planned.workers.iter().map(|portion| portion.pieces.len()).sum()];
        let mut portions = vec![BTreeMap::new(); seats.len()];
        for (worker, portion) in (0..).zip(&planned.workers) {
            portion.pieces.keys().for_each(|&rank| placement[rank as usize] = worker);
            portions[portion.seat].insert(worker, ready.filled(portion.clone()));
        }
        *self.seats_of_workers.lock().unwrap() = planned.workers.iter().map(|w| w.seat).collect();
        self.timesheet.lock().unwrap().expect(planned);

        let configs = ready.kernels.iter().map(|(&vectors, kernels)| {
            let config = RunConfig {
                job: *job,
                epoch: self.worker_group.epoch,
                plan: planned.plan.clone(),
                kernels: kernels.clone(),
                placement: placement.clone(),
                peers: Vec::new(),
                expects_faults: self.expects_faults(),
                delays: spec.layout.delays,
                resume: self.allocation.resume.iter().map(|it| it.reached.boundary).collect(),
            };
            (vectors, config)
        });
        let configs = BTreeMap::from_iter(configs);
        let start = |seat: usize| {
            let (vectors, portions) = (seats[seat].share.vectors, portions[seat].clone());
            let writers = portions.values().map(|portion| writers(resume, portion)).collect();
            let resume = excerpts(resume, &portions);
            Task::Start(Box::new(Start { vectors, portions, resume, writers }))
        };
        let (ports, ..) = futures::try_join!(
            self.ask_all::<Vec<u16>>(|seat| Task::Spawn(self.node.build(), portions[seat].len())),
            self.ask_all::<()>(start),
            self.deliver_inputs(&portions),
            self.ask_all::<()>(|_| Task::Configure(configs.clone())),
        )?;
        let peers = seats.iter().zip(ports).flat_map(|(seat, ports)| {
            let host = host_of(&seat.address);
            ports.into_iter().map(move |port| format!("{host}:{port}"))
        });
        let peers = Vec::from_iter(peers);
        self.tell(|status| {
            status.steps = planned.steps;
            status.spent.threads = planned.workers.iter().map(|portion| portion.threads).sum();
        });
        self.look_for_holders().await;
        // Together, or the first would take those that are still being served for broken links.
        self.ask_all::<()>(|_| Task::Run(peers.clone())).await?;
        if resume.is_empty() {
            self.tell(|status| status.stage = Stage::Running);
        }
        Ok(())
    }

    /// Returns only when the epoch cannot go on.
    async fn follow_seats(&self) -> EpochError {
        let mut branches: FuturesUnordered<_> =
            self.branches().map(|seats| self.follow_branch(seats)).collect();
        let (seat, failure) = branches.next().await.expect("an epoch has a seat");
        // A broken link is mostly an echo of a loss, anywhere. It is blamed only if all are well.
        if let EpochError::Link { .. } = failure
            && let Err(cause) = self.ask_all::<()>(|_| Task::Diagnose).await
        {
            return cause;
        }
        self.blame(seat, failure)
    }

    async fn follow_branch(&self, seats: Range<usize>) -> SeatError {
        let report = |seat: usize| {
            let SeatStatus { done, leaving, .. } = self.seat_statuses.borrow()[seat];
            Task::Report { done, leaving }
        };
        loop {
            match self.ask_branch(seats.clone(), report).await {
                Ok(new) => {
                    self.seat_statuses.send_modify(|all| all[seats.clone()].clone_from_slice(&new))
                }
                Err(failure) => return failure,
            }
            self.tell_progress();
        }
    }

    fn tell_progress(&self) {
        let seat_statuses = self.seat_statuses.borrow();
        if self.spans_machines() {
            self.timesheet.lock().unwrap().note(&seat_statuses);
        }
        let shares = self.timesheet.lock().unwrap().shares(&seat_statuses);
        if let Some(progress) =
            slowest(seat_statuses.iter().filter_map(|seat_status| seat_status.progress))
        {
            self.tell(|status| {
                status.spent.busy_s =
                    seat_statuses.iter().map(|seat_status| seat_status.busy_s).sum();
                let each = seat_statuses.iter().zip(&self.allocation.seats);
                let of_core = each.map(|(status, seat)| status.busy_s / seat.share.cores as f64);
                status.busiest_s = of_core.fold(0.0, f64::max);
                let sweeps_s = status.spent.forward_s + status.spent.reverse_s;
                let effort = |(seat, (share, threads)): (&SeatStatus, (f64, usize))| {
                    let computing_s = seat.busy_s / threads.max(1) as f64;
                    let waiting_s = (sweeps_s - computing_s).max(0.0);
                    Effort { share, computing_s, waiting_s, areas: seat.areas.clone() }
                };
                status.efforts = seat_statuses.iter().zip(shares).map(effort).collect();
                // Ranks that resume have none until they have read their checkpoint.
                if progress.fraction > 0.0 {
                    status.progress = progress;
                    // A loop may have stopped early.
                    if progress.reversed_steps > 0 {
                        status.steps = status.steps.min(progress.forward_steps);
                    }
                    if status.stage == Stage::Starting {
                        status.stage = Stage::Running;
                    }
                }
            });
        }
    }

    async fn merge(
        &self,
        PreparedJob { compiled, planned, laps, .. }: &PreparedJob,
        shares: Vec<Bytes>,
    ) -> Result<(Spool, f64, u64), EpochError> {
        let Allocation { job, recoveries, earlier, ref seats, .. } = self.allocation;
        let plan = planned.plan.clone();
        let nodes = seats.iter().map(|seat| seat.address.clone()).collect();
        let machines = planned.workers.chunk_by(|a, b| a.seat == b.seat).count();
        let began = self.began.as_secs_f64();
        let seats = planned.workers.iter().map(|portion| portion.seat).collect();
        let profile = self.allocation.spec.layout.profile.then(|| {
            let (preparation, kernels) = (laps.clone(), compiled.kernel_lines.clone());
            Profile { began, preparation, kernels, nodes, seats, ..Profile::default() }
        });
        let origin = ebbtide_protocol::Origin::new(&self.allocation.spec, compiled.notes.clone());
        let order = Order::Merge(Merging {
            job,
            origin,
            plan,
            shares,
            batch_bytes: self.node.host().batch_bytes(),
            machines,
            recoveries,
            earlier,
            profile,
        });
        let merger = self.node.start_worker(order)?;
        let (result, misfit, sweeps) = self.feed(merger).await?;
        self.tell(|status| status.spent.settle(&sweeps, earlier));
        Ok((result, misfit, sweeps.steps))
    }

    /// Returns once the ledger has the report, or has refused it because the epoch is over.
    async fn report(&self, report: Report) {
        self.node
            .commit(Command::Report(self.allocation.job, self.worker_group.epoch, report))
            .await;
    }

    /// Names the machines to do without, if the trouble of `seat` is a link's or its own.
    fn blame(&self, seat: usize, failure: EpochError) -> EpochError {
        let by = &self.allocation.seats[seat];
        match failure {
            EpochError::Link { peer, reason } => {
                let other = self.seats_of_workers.lock().unwrap().get(peer as usize).copied();
                let on = &self.allocation.seats[other.unwrap_or(seat)];
                let blame = Cause::Blame { by: by.boot, on: on.boot };
                let reason = format!("from {} to {}: {reason}", by.address, on.address);
                EpochError::setback(if by == on { Cause::CrashOn(by.boot) } else { blame }, reason)
            }
            EpochError::Fatal(Error::Full(reason))
                if self.is_patient() || self.has_other_disks() =>
            {
                EpochError::setback(Cause::Full(by.boot), reason)
            }
            EpochError::Setback(Setback { cause: Cause::Struck(None), reason }) => {
                EpochError::setback(Cause::Struck(Some(by.boot)), reason)
            }
            EpochError::Setback(Setback { cause: Cause::Crash, reason }) => {
                EpochError::setback(Cause::CrashOn(by.boot), reason)
            }
            EpochError::Setback(Setback { cause: Cause::Unexplained(None), reason }) => {
                let cause = match self.awaits_second_opinion(by) {
                    true => Cause::Blame { by: by.boot, on: by.boot },
                    false => Cause::Unexplained(Some(by.boot)),
                };
                EpochError::setback(cause, reason)
            }
            EpochError::Setback(Setback {
                cause: cause @ Cause::HoldersAway { as_of: None },
                reason,
            }) if self.allocation.count(cause) >= REFUSALS_DOUBTED => {
                EpochError::setback(Cause::CutOff(by.boot), reason)
            }
            EpochError::Setback(Setback { cause: Cause::OutOfMemory(None), reason }) => {
                let reason = format!("on node {}, {reason}", by.address);
                EpochError::setback(Cause::OutOfMemory(Some(by.boot)), reason)
            }
            other => other,
        }
    }

    /// Only a job that has nothing to lose, and a client at hand to be told, does not wait for a
    /// fault to pass.
    fn is_patient(&self) -> bool {
        self.allocation.spec.detached || self.has_checkpoint.load(Relaxed)
    }

    /// That a machine fails again says nothing of the job, while another is yet to be tried.
    fn awaits_second_opinion(&self, seat: &Seat) -> bool {
        // About three minutes' worth, since the other may never come back, or never be chosen.
        const MOST_ATTEMPTS: usize = 60;
        let has_failed = |boot| self.allocation.count(Cause::Unexplained(Some(boot))) > 0;
        let is_untried = |member: &Member| {
            let may_come = member.down_since.is_none() || !self.node.shares_disk();
            member.runs_jobs() && may_come && !has_failed(member.boot)
        };
        has_failed(seat.boot)
            && self.allocation.causes.len() < MOST_ATTEMPTS
            && self.node.with_roster(|roster| roster.members.iter().any(is_untried))
    }

    fn has_other_disks(&self) -> bool {
        // The ledger remembers only so many setbacks, so a large cluster cannot be tried to its end.
        const MOST_TRIED: usize = 48;
        let full = self.allocation.causes.iter().filter(|cause| matches!(cause, Cause::Full(_)));
        full.count() + 1 < self.node.shelves_up().min(MOST_TRIED)
    }

    /// Whether they have come so often that a short queue is worth more than a deep one.
    fn expects_faults(&self) -> bool {
        let Allocation { recoveries, earlier, .. } = self.allocation;
        recoveries > 1 && earlier.total_s() < (FAULTS_FREQUENT * recoveries).as_secs_f64()
    }

    fn spans_machines(&self) -> bool {
        let seats = &self.allocation.seats;
        seats.iter().any(|seat| host_of(&seat.address) != host_of(&seats[0].address))
    }

    fn group(&self, serial: u64) -> Group {
        Group { lease: self.worker_group.epoch, serial }
    }

    fn spent(&self) -> Spent {
        let mut spent = Spent::default();
        self.tell(|status| spent = status.spent);
        spent
    }

    fn tell(&self, change: impl FnOnce(&mut EpochStatus)) {
        if let Some(status) = &mut *self.worker_group.epoch_status.lock().unwrap() {
            status.clock(self.born.elapsed());
            change(status);
        }
    }
}

fn have_begun(all: &[SeatStatus]) -> bool {
    slowest(all.iter().filter_map(|it| it.progress)).is_some_and(|at| at.fraction > 0.0)
}

pub fn host_of(address: &str) -> &str {
    address.rsplit_once(':').map_or(address, |(host, _)| host)
}
