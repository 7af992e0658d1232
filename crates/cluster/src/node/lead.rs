//! Leading one epoch of a job, from its program to its saved result.

use super::crew::{Captured, Crew, Standing, Start, Task, latest, slowest};
use super::heartbeat::Backoff;
use super::hired::{Hired, Trouble};
use super::{Node, Request};
use crate::controller::ledger::{
    Applied, CHECKPOINT_COPIES, Cause, Checkpoint, Command, DURABLE_COPIES, RESULT_SERIAL, Report,
};
use crate::controller::{Ask, Charge, Headway, overhead_bytes};
use crate::worker::{Briefing, Event, Merging, Order, Preparation, Prepared};
use crate::{Capacity, Error, Result, Stage, wire};
use bytes::Bytes;
use ebbtide_store::{Blob, Group, Hash};
use futures::future::try_join_all;
use futures::stream::{FuturesUnordered, StreamExt};
use serde::de::DeserializeOwned;
use std::collections::{BTreeMap, VecDeque};
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, Mutex};
use std::time::Duration;
use tokio::sync::watch;
use tokio::time::{Instant, sleep, timeout};

/// Longer than the leader takes to notice a dead node, so that this catches only cuts.
const REPORT_PATIENCE: Duration = Duration::from_secs(6);
/// Tasks move data, and may take long. A node that is gone fails its reports much sooner.
const TASK_PATIENCE: Duration = Duration::from_secs(900);
/// How long after a link has failed its cause may still show itself.
const ECHO: Duration = Duration::from_millis(400);
/// After this many epochs have failed to read a checkpoint, its holders are given up on.
const PATIENT_SETBACKS: usize = 8;

/// A checkpoint starts this many times its own duration after the last, and not sooner than that.
const CHECKPOINT_SPACING: u32 = 8;
const LEAST_CHECKPOINT_INTERVAL: Duration = Duration::from_secs(2);

/// The last few that this node led, by all that went into them. A calibration asks for the same
/// again and again.
pub type PreparedJobs = Mutex<VecDeque<(Hash, Arc<Prepared>)>>;
const PREPARED_KEPT: usize = 4;

struct Lead {
    node: Arc<Node>,
    crew: Arc<Crew>,
    charge: Charge,
    /// The tasks that have been given out.
    turns: AtomicU64,
    /// By seat.
    standings: watch::Sender<Vec<Standing>>,
    /// Each worker's seat, once they are placed.
    seats_of_workers: Mutex<Vec<usize>>,
}

impl Node {
    pub(super) fn lead(self: &Arc<Self>, crew: &Arc<Crew>, charge: Charge) {
        let progress = charge.resume.map(|checkpoint| checkpoint.progress).unwrap_or_default();
        let headway = Headway { stage: Stage::Starting, progress, steps: 0, note: None };
        if crew.headway.lock().unwrap().replace(headway).is_some() {
            return;
        }
        let lead = Lead {
            node: self.clone(),
            crew: crew.clone(),
            standings: watch::Sender::new(vec![Standing::default(); charge.seats.len()]),
            turns: AtomicU64::new(0),
            seats_of_workers: Mutex::default(),
            charge,
        };
        tokio::spawn(crew.ended.clone().run_until_cancelled_owned(lead.run()));
    }
}

impl Lead {
    async fn run(self) {
        let (job, machines) = (self.charge.job, self.charge.seats.len());
        tracing::info!("job {job}: epoch {} begins on {machines} machines", self.crew.epoch);
        let report = match self.attempt().await {
            Ok(saved) => saved,
            Err(Trouble::Fatal(error)) => Report::Failed(error),
            Err(Trouble::Setback(setback)) => Report::Interrupted(setback),
            Err(Trouble::Link { .. }) => unreachable!("`ask` blames every link"),
        };
        match &report {
            Report::Failed(error) => tracing::warn!("job {job} failed: {error}"),
            Report::Interrupted(setback) => tracing::warn!("job {job}: {}", setback.reason),
            _ => tracing::info!("job {job} has finished"),
        }
        self.report(report).await;
    }

    async fn attempt(&self) -> Result<Report, Trouble> {
        let compute = async {
            let (prepared, ()) = futures::try_join!(self.prepare(), self.deliver_inputs())?;
            self.start(&prepared).await?;
            let mut standings = self.standings.subscribe();
            tokio::select! {
                biased;
                _ = standings.wait_for(|all| all.iter().all(|standing| standing.done)) => {}
                trouble = self.keep_checkpoints() => return Err(trouble),
            }
            self.tell(|headway| headway.stage = Stage::Saving);
            let shares = self.ask_all::<Vec<Bytes>>(|_| Task::Collect).await?;
            Ok((prepared, shares.concat()))
        };
        let (prepared, shares) = tokio::select! {
            biased;
            trouble = self.follow_crews() => return Err(trouble),
            computed = compute => computed?,
        };
        let result = self.save(self.merge(&prepared, shares).await?).await?;
        Ok(Report::Saved { result, steps: prepared.steps })
    }

    async fn prepare(&self) -> Result<Arc<Prepared>, Trouble> {
        let Charge { spec, blobs, seats, recoveries, .. } = &self.charge;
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
        let seats: Vec<_> = seats.iter().map(|seat| for_ranks(seat.share)).collect();
        let (mut options, layout) = (spec.options.clone(), spec.layout.clone());
        options.networked = seats.len() > 1;
        options.machine_bytes =
            Some(options.machine_bytes.unwrap_or(u64::MAX).min(own_bytes * ranks));

        let key = Hash::of(&wire::encode(&(spec.program, ranks, &options, &layout, &seats)));
        let kept = self.node.prepared.lock().unwrap().iter().find(|(k, _)| *k == key).cloned();
        if let Some((_, prepared)) = kept {
            return Ok(prepared);
        }
        let program = self.node.store.get(blobs[blobs.len() - 1]).await;
        let program = program.map_err(|error| self.node.missing_input(error.into()))?;
        let order =
            Order::Prepare(Preparation { program, ranks: spec.ranks, options, layout, seats });
        let prepared = match Hired::start(&*self.node.host, order)?.answer().await {
            Ok(Event::Prepared(prepared)) => Arc::new(prepared),
            Ok(_) => return Err(Trouble::out_of_turn()),
            Err(Trouble::Fatal(
                refusal @ (Error::Job(ebbtide_runtime::Error::Refused(_)) | Error::Refused(_)),
            )) if *recoveries > 0 && self.node.some_are_down() => {
                let reason = format!("waiting for lost machines to return: {refusal}");
                return Err(Trouble::setback(Cause::Shortage, reason));
            }
            Err(trouble) => return Err(trouble),
        };
        let mut kept = self.node.prepared.lock().unwrap();
        kept.truncate(PREPARED_KEPT - 1);
        kept.push_front((key, prepared.clone()));
        Ok(prepared)
    }

    async fn deliver_inputs(&self) -> Result<(), Trouble> {
        let inputs = self.charge.spec.inputs.iter().zip(&self.charge.blobs);
        let inputs =
            inputs.map(|((name, input), &blob)| (name.clone(), (input.shape.clone(), blob)));
        let inputs: BTreeMap<_, _> = inputs.collect();
        self.ask_all::<()>(|_| Task::Fetch(inputs.clone())).await.map(drop)
    }

    async fn start(&self, prepared: &Prepared) -> Result<(), Trouble> {
        let Charge { job, spec, seats, .. } = &self.charge;
        let impatient = self.charge.setbacks >= PATIENT_SETBACKS;
        let mut states = BTreeMap::<u32, Blob>::new();
        if let Some(checkpoint) = self.charge.resume {
            let manifest = self.node.store.get(checkpoint.manifest).await.map_err(Error::from);
            let manifest = manifest.and_then(|manifest| wire::decode(&manifest));
            states = manifest.map_err(|error| self.node.missing_checkpoint(error, impatient))?;
        }
        let mut placement = vec![0; spec.ranks as usize];
        let mut parts = vec![BTreeMap::new(); seats.len()];
        for (worker, part) in (0..).zip(&prepared.workers) {
            part.pieces.keys().for_each(|&rank| placement[rank as usize] = worker);
            parts[part.seat].insert(worker, part.clone());
        }
        *self.seats_of_workers.lock().unwrap() = prepared.workers.iter().map(|w| w.seat).collect();

        let ports = self.ask_all::<Vec<u16>>(|seat| Task::Hire(parts[seat].len())).await?;
        let peers = seats.iter().zip(ports).flat_map(|(seat, ports)| {
            let host = seat.address.rsplit_once(':').map_or(&*seat.address, |(host, _)| host);
            ports.into_iter().map(move |port| format!("{host}:{port}"))
        });
        let peers: Vec<_> = peers.collect();
        let start = |seat: usize| {
            let briefing = Briefing {
                job: *job,
                epoch: self.crew.epoch,
                plan: prepared.plan.clone(),
                kernels: prepared.kernels[&seats[seat].share.vectors].clone(),
                placement: placement.clone(),
                peers: peers.clone(),
                delays: spec.layout.delays,
            };
            let ranks = parts[seat].values().flat_map(|part| part.pieces.keys());
            let resume = ranks.filter_map(|&rank| Some((rank, *states.get(&rank)?))).collect();
            Task::Start(Box::new(Start { briefing, parts: parts[seat].clone(), resume, impatient }))
        };
        self.ask_all::<()>(start).await?;
        self.tell(|headway| (headway.stage, headway.steps) = (Stage::Running, prepared.steps));
        Ok(())
    }

    /// Returns only when the epoch cannot go on.
    async fn follow_crews(&self) -> Trouble {
        let mut crews: FuturesUnordered<_> =
            (0..self.charge.seats.len()).map(|seat| self.follow_crew(seat)).collect();
        let first = crews.next().await.expect("an epoch has a seat");
        let (seat, Trouble::Link { .. }) = first else { return first.1 };
        let cause = async {
            loop {
                match crews.next().await {
                    Some((_, Trouble::Link { .. })) => {}
                    Some((_, cause)) => return cause,
                    None => std::future::pending().await,
                }
            }
        };
        let (cause, again) = futures::join!(timeout(ECHO, cause), async {
            sleep(ECHO).await;
            self.follow_crew(seat).await.1
        });
        cause.unwrap_or_else(|_| self.blame(seat, again))
    }

    async fn follow_crew(&self, seat: usize) -> (usize, Trouble) {
        let mut misses = 0;
        loop {
            let Standing { done, leaving, .. } = self.standings.borrow()[seat];
            let asked = Instant::now();
            match self.call(seat, Task::Report { done, leaving }, REPORT_PATIENCE).await {
                Ok(Ok(standing)) => {
                    misses = 0;
                    self.standings.send_modify(|all| all[seat] = standing);
                    self.tell_progress();
                }
                Ok(Err(trouble)) => return (seat, trouble),
                // One reset connection is no verdict, nor is a silence that this node slept through.
                Err(_) if misses == 0 && !is_about(asked.elapsed(), REPORT_PATIENCE) => misses += 1,
                Err(error) => return (seat, self.unreachable(seat, error)),
            }
        }
    }

    fn tell_progress(&self) {
        let standings = self.standings.borrow();
        if let Some(progress) = slowest(standings.iter().filter_map(|standing| standing.progress)) {
            self.tell(|headway| {
                if progress.fraction > 0.0 {
                    headway.progress = progress;
                }
            });
        }
    }

    /// Returns only when the epoch cannot go on, or a node wants to leave it.
    async fn keep_checkpoints(&self) -> Trouble {
        let mut standings = self.standings.subscribe();
        let mut interval = LEAST_CHECKPOINT_INTERVAL;
        for serial in 1.. {
            let leaver = async {
                let all =
                    standings.wait_for(|all| all.iter().any(|standing| standing.leaving)).await;
                all.ok()?.iter().position(|standing| standing.leaving)
            };
            let leaver = timeout(interval, leaver).await.ok().flatten();
            let start = Instant::now();
            match self.checkpoint(serial).await {
                Ok(taken) => {
                    let note = taken.err().map(|why| format!("no checkpoint was taken: {why}"));
                    self.tell(|headway| headway.note = note);
                }
                Err(trouble) => return trouble,
            }
            interval = LEAST_CHECKPOINT_INTERVAL.max(CHECKPOINT_SPACING * start.elapsed());
            if let Some(seat) = leaver {
                let reason = format!("node {} was stopped", self.charge.seats[seat].address);
                return Trouble::setback(Cause::Departure, reason);
            }
        }
        unreachable!("serials do not run out")
    }

    async fn checkpoint(&self, serial: u64) -> Result<Result<()>, Trouble> {
        let position = latest(self.ask_all(|_| Task::Propose).await?);
        let captured =
            self.ask_all::<Result<Captured>>(|_| Task::Capture(position, serial)).await?;
        let commit = async {
            let captured = captured.into_iter().collect::<Result<Vec<_>>>()?;
            let reached: Option<Vec<_>> =
                captured.iter().flat_map(|crew| crew.reached.clone()).collect();
            let Some(progress) = reached.and_then(slowest) else { return Ok(()) };
            let ranks: BTreeMap<_, _> = captured.into_iter().flat_map(|crew| crew.ranks).collect();
            assert_eq!(ranks.len(), self.charge.spec.ranks as usize, "a checkpoint lacks a rank");
            let (group, copies) = (self.group(serial), self.node.copies(CHECKPOINT_COPIES));
            let manifest = self.node.store.put(group, wire::encode(&ranks), copies).await?;
            self.report(Report::Checkpoint(Checkpoint { manifest, progress })).await;
            Ok(())
        };
        Ok(commit.await)
    }

    async fn merge(&self, prepared: &Prepared, shares: Vec<Bytes>) -> Result<Bytes, Trouble> {
        let Charge { job, recoveries, ref seats, .. } = self.charge;
        let plan = prepared.plan.clone();
        let order = Order::Merge(Merging { job, plan, shares, machines: seats.len(), recoveries });
        match Hired::start(&*self.node.host, order)?.answer().await? {
            Event::Done(result) => Ok(result),
            _ => Err(Trouble::out_of_turn()),
        }
    }

    /// Waits for as long as it takes for enough nodes to be up.
    async fn save(&self, result: Bytes) -> Result<Blob> {
        let (store, mut pause) = (&self.node.store, Backoff::default());
        loop {
            let copies = self.node.copies(DURABLE_COPIES);
            let write = async {
                let blob = store.put(self.group(RESULT_SERIAL), result.clone(), copies).await?;
                store.label(blob, self.charge.job.label(), copies).await?;
                Ok(blob)
            };
            match write.await {
                Err(Error::Unavailable(why)) => self.tell(|headway| headway.note = Some(why)),
                saved => return saved,
            }
            pause.wait().await;
        }
    }

    /// Returns once the ledger has the report, or has refused it because the epoch is over.
    async fn report(&self, report: Report) {
        let ask = Ask::Commit(Command::Report(self.charge.job, self.crew.epoch, report));
        while self.node.ask_leader::<Applied>(ask.clone()).await.is_err_and(|e| e.is_transient()) {}
    }

    async fn ask_all<T: DeserializeOwned>(
        &self,
        task: impl Fn(usize) -> Task,
    ) -> Result<Vec<T>, Trouble> {
        let ask = |seat| {
            let reply = self.call(seat, task(seat), TASK_PATIENCE);
            async move {
                let reply = reply.await.map_err(|error| self.unreachable(seat, error))?;
                reply.map_err(|trouble| self.blame(seat, trouble))
            }
        };
        try_join_all((0..self.charge.seats.len()).map(ask)).await
    }

    async fn call<T: DeserializeOwned>(
        &self,
        seat: usize,
        task: Task,
        patience: Duration,
    ) -> Result<Result<T, Trouble>> {
        let numbered = !matches!(task, Task::Report { .. } | Task::Collect | Task::Fetch(_));
        let turn = numbered.then(|| self.turns.fetch_add(1, Relaxed) + 1);
        let request = Request::Crew { epoch: self.crew.epoch, turn, task };
        self.node.calls.call(&self.charge.seats[seat].address, request, patience).await
    }

    fn unreachable(&self, seat: usize, error: Error) -> Trouble {
        let cause = Cause::Blame { by: self.node.me.boot, on: self.charge.seats[seat].boot };
        Trouble::setback(cause, error)
    }

    /// Names the machines at the ends of a link that failed a worker of `seat`.
    fn blame(&self, seat: usize, trouble: Trouble) -> Trouble {
        let Trouble::Link { peer, reason } = trouble else { return trouble };
        let other = self.seats_of_workers.lock().unwrap().get(peer as usize).copied();
        let (by, on) = (&self.charge.seats[seat], &self.charge.seats[other.unwrap_or(seat)]);
        let cause = if by == on { Cause::Crash } else { Cause::Blame { by: by.boot, on: on.boot } };
        Trouble::setback(cause, format_args!("from {} to {}: {reason}", by.address, on.address))
    }

    fn group(&self, serial: u64) -> Group {
        Group { lease: self.crew.epoch, serial }
    }

    fn tell(&self, change: impl FnOnce(&mut Headway)) {
        self.crew.headway.lock().unwrap().as_mut().map(change);
    }
}

fn is_about(elapsed: Duration, expected: Duration) -> bool {
    (expected..expected + Duration::from_secs(1)).contains(&elapsed)
}
