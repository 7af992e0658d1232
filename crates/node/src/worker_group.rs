//! One node's workers in one epoch, and the tasks that the epoch's lead gives them.

use super::Node;
use super::caches::Ending;
use super::checkpoints::{Capture, Capturing, Manifests, Stored};
use super::epoch_error::EpochError;
use super::inputs::{Delivery, FetchError, InputCopy};
use super::lead::Estate;
use super::stopwatch::Stopwatch;
use super::tree::PackedBranch;
use super::worker_process::WorkerProcess;
use crate::{ScratchFile, Unnamed};
use bytes::Bytes;
use ebbtide_contract::{Boundary, Progress, Rank};
use ebbtide_controller::ledger::{Cause, Stamp};
use ebbtide_controller::{EpochStatus, MoveReason};
use ebbtide_protocol::orders::{Arrays, Assignment, Deal, Event, Order, Portion, Pulse, RunConfig};
use ebbtide_protocol::timeouts::{LINK_CAUSE_AWAITED, NEWS_PATIENCE, REPORT_INTERVAL};
use ebbtide_protocol::{Error, Result, Vectors, wire};
use ebbtide_store::Hash;
use futures::future::{FutureExt, join_all, try_join_all};
use futures::stream::{self, StreamExt, TryStreamExt};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, Mutex, OnceLock};
use tokio::sync::{mpsc, watch};
use tokio::task::JoinSet;
use tokio::time::timeout;
use tokio_util::sync::CancellationToken;

/// Blobs that one node reads or writes together.
pub const BLOBS_AT_ONCE: usize = 8;

/// Each is answered by a `Result<_, EpochError>`. They come in this order, but for the first three.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Task {
    /// Gives a [`SeatStatus`], soon, or as soon as it differs from this in more than its progress.
    Report { done: bool, leaving: bool },
    /// Fails with any trouble but a link's that shows itself within a moment.
    Diagnose,
    /// Gives the answers of a whole branch of the tree, or its first failure.
    Relay(PackedBranch),
    /// Gives the [`Deal`] with this key, if the node has it.
    Recall(Hash),
    /// Gives the [`Estate`] with this key, if the node has it.
    Inherit(Hash),
    /// Gives the speed at which the node was last rated.
    Speed,
    /// Gives the bytes that are left for the next such task.
    Fetch(Arrays<Delivery>),
    /// Starts workers of this build, as many as it says, and gives their ports.
    Spawn(u32, usize),
    /// Delivers what the workers of all machines need, for each width of vectors, but for their peers.
    Configure(BTreeMap<Vectors, RunConfig>),
    /// Delivers what these alone need, and begins to fetch their checkpoint.
    Start(Box<Start>),
    /// Has them begin, given each worker's `host:port`.
    Run(Vec<String>),
    /// Keeps a deal for a later `Recall`.
    Retain(Hash, Deal),
    /// Keeps an estate for a later `Inherit`.
    Bequeath(Hash, Estate),
    /// Gives the earliest boundary that all the workers can still capture, if any.
    Propose,
    /// Gives the same, and holds no rank up.
    Locate,
    /// Stores a checkpoint, and gives what it wrote or why it could not, or `None` if that takes long.
    Capture(Capture),
    /// Gives the same, of the last such task.
    AwaitCapture,
    /// Tells the node how fast its cores have been, if it had ranks. A usual one has 1.
    Rate(Option<f64>),
    /// Gives the seconds that a byte takes to each of these nodes.
    TimeLinks(Vec<String>),
    /// Gives the index of each worker's share.
    Collect,
    /// Gives their answers to the merger's batch of this number.
    Parcels(u64, Bytes),
    /// Ends the workers, and so frees the disk that their rows take.
    Dismiss,
    /// Gives the bytes of scratch space that the workers and their inputs have needed.
    Footprint,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Start {
    pub vectors: Vectors,
    /// By worker.
    pub portions: BTreeMap<u32, Portion>,
    pub resume: Manifests,
    /// In the order of the workers, as in their [`Assignment`]s.
    pub writers: Vec<BTreeMap<Boundary, Vec<Rank>>>,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct SeatStatus {
    /// That of the slowest worker.
    pub progress: Option<Progress>,
    pub phase: usize,
    /// The time that all its ranks have been running for.
    pub busy_s: f64,
    /// These two are as in a [`Pulse`].
    pub work: u64,
    pub cells: u64,
    #[serde(default)]
    pub areas: Vec<[i32; 4]>,
    pub sent_bytes: u64,
    /// The longest that any of its workers has been kept from running.
    pub frozen_s: f64,
    /// Whether every worker would have a checkpoint.
    pub due: bool,
    pub done: bool,
    pub leaving: bool,
}

pub struct WorkerGroup {
    pub epoch: Stamp,
    /// Everything that runs for the epoch stops with this, and so do its workers.
    pub ended: CancellationToken,
    /// Ends only the workers.
    dismissed: CancellationToken,
    /// Set on the lead alone.
    pub epoch_status: Mutex<Option<EpochStatus>>,
    /// Why the leader says that the job should move.
    pub move_reason: Mutex<Option<MoveReason>>,
    /// The number of the last task.
    turn: AtomicU64,
    inputs: Mutex<Arrays<Arc<InputCopy>>>,
    /// What those copies take once they are whole.
    input_bytes: AtomicU64,
    /// Where the workers count their rows, once they begin.
    count: OnceLock<Unnamed>,
    /// Until the workers begin.
    start: Mutex<Option<Box<Start>>>,
    configs: Mutex<BTreeMap<Vectors, RunConfig>>,
    stored: OnceLock<Stored>,
    /// Each worker's `host:port`, once they begin.
    pub peers: OnceLock<Vec<String>>,
    pub handles: tokio::sync::Mutex<Vec<WorkerHandle>>,
    pub capturing: watch::Sender<Capturing>,
    state: watch::Sender<State>,
    pub stopwatch: Stopwatch,
}

/// A worker whose pulses, end and failure go to the group's [`State`].
pub struct WorkerHandle {
    orders: mpsc::UnboundedSender<Order>,
    answers: mpsc::Receiver<Event>,
}

#[derive(Default)]
struct State {
    is_spawned: bool,
    pulses: Vec<Pulse>,
    /// One for each worker that is done.
    indices: Vec<Bytes>,
    failure: Option<EpochError>,
    is_faulty: bool,
}

impl State {
    fn is_done(&self) -> bool {
        self.is_spawned && self.indices.len() == self.pulses.len()
    }
}

impl Node {
    pub(super) async fn work(&self, epoch: Stamp, turn: Option<u64>, task: Task) -> Result<Bytes> {
        let mut known = self.known.subscribe();
        let told = async {
            let known = known.wait_for(|known| known.view.stamp >= epoch).await;
            known.ok().and_then(|known| known.worker_groups.get(&epoch).cloned())
        };
        let worker_group = timeout(NEWS_PATIENCE, told).await.map_err(|_| {
            Error::Unavailable(format!("node {} does not hear from the leader", self.me.address))
        })?;
        let reply = match &worker_group {
            Some(worker_group)
                if turn.is_some_and(|turn| worker_group.turn.fetch_max(turn, Relaxed) >= turn) =>
            {
                return Err(Error::unavailable("a connection broke in the middle of a task"));
            }
            Some(worker_group) => {
                worker_group.ended.run_until_cancelled(worker_group.work(self, task)).await
            }
            None => None,
        };
        Ok(reply.unwrap_or_else(|| {
            let reason = format!("node {} has left the job", self.me.address);
            wire::encode(&Err::<(), _>(EpochError::setback(Cause::Departure, reason)))
        }))
    }
}

impl WorkerGroup {
    pub fn new(epoch: Stamp) -> Self {
        let ended = CancellationToken::new();
        Self {
            epoch,
            dismissed: ended.child_token(),
            ended,
            epoch_status: Mutex::default(),
            move_reason: Mutex::default(),
            turn: AtomicU64::new(0),
            inputs: Mutex::default(),
            input_bytes: AtomicU64::new(0),
            count: OnceLock::new(),
            start: Mutex::default(),
            configs: Mutex::default(),
            stored: OnceLock::new(),
            peers: OnceLock::new(),
            handles: Default::default(),
            capturing: watch::Sender::new(Ok(None)),
            state: watch::Sender::default(),
            stopwatch: Stopwatch::default(),
        }
    }

    pub fn epoch_status(&self) -> Option<EpochStatus> {
        self.epoch_status.lock().unwrap().clone()
    }

    async fn work(self: &Arc<Self>, node: &Node, task: Task) -> Bytes {
        match task {
            Task::Diagnose => wire::encode(&self.diagnose().await),
            Task::Relay(branch) => {
                wire::encode(&Ok::<_, EpochError>(node.relay(self.epoch, branch.unpack()).await))
            }
            Task::Report { done, leaving } => wire::encode(&self.report(node, done, leaving).await),
            Task::Recall(key) => wire::encode(&Ok::<_, EpochError>(node.deals.recall(key))),
            Task::Inherit(key) => wire::encode(&Ok::<_, EpochError>(node.estates.recall(key))),
            Task::Bequeath(key, estate) => {
                node.estates.retain(key, estate, self.was_cut_short());
                wire::encode(&Ok::<_, EpochError>(()))
            }
            Task::Speed => wire::encode(&Ok::<_, EpochError>(node.rating.speed())),
            Task::Rate(speed) => {
                speed.inspect(|&speed| node.rating.set(speed));
                wire::encode(&Ok::<_, EpochError>(()))
            }
            Task::TimeLinks(nodes) => {
                wire::encode(&Ok::<_, EpochError>(node.time_links(&nodes).await))
            }
            Task::Fetch(inputs) => wire::encode(&self.fetch(node, inputs).await),
            Task::Spawn(build, count) => wire::encode(&self.spawn(node, build, count).await),
            Task::Configure(configs) => {
                *self.configs.lock().unwrap() = configs;
                self.stopwatch.note("kernels");
                wire::encode(&Ok::<_, EpochError>(()))
            }
            Task::Start(mut start) => {
                let resume = std::mem::take(&mut start.resume);
                self.stored.get_or_init(|| Stored::new(node.calls.node.clone(), resume));
                *self.start.lock().unwrap() = Some(start);
                wire::encode(&Ok::<_, EpochError>(()))
            }
            Task::Run(peers) => wire::encode(&self.run(node, peers).await),
            Task::Retain(key, deal) => {
                node.deals.retain(key, deal);
                wire::encode(&Ok::<_, EpochError>(()))
            }
            Task::Propose => wire::encode(&self.locate(|| Order::Propose).await),
            Task::Locate => wire::encode(&self.locate(|| Order::Locate).await),
            Task::Capture(capture) => {
                self.begin_capture(node, capture);
                wire::encode(&self.await_capture().await)
            }
            Task::AwaitCapture => wire::encode(&self.await_capture().await),
            Task::Collect => {
                wire::encode(&Ok::<_, EpochError>(self.state.borrow().indices.clone()))
            }
            Task::Parcels(number, asks) => {
                wire::encode(&Ok::<_, EpochError>(self.parcels(number, asks).await))
            }
            Task::Footprint => {
                let written: u64 = self.state.borrow().pulses.iter().map(|it| it.disk_bytes).sum();
                wire::encode(&Ok::<_, EpochError>(written + self.input_bytes.load(Relaxed)))
            }
            Task::Dismiss => {
                self.dismissed.cancel();
                wire::encode(&Ok::<_, EpochError>(()))
            }
        }
    }

    async fn report(
        &self,
        node: &Node,
        done: bool,
        leaving: bool,
    ) -> Result<SeatStatus, EpochError> {
        let (mut state, mut leaves) = (self.state.subscribe(), node.leaving.subscribe());
        tokio::select! {
            biased;
            _ = state.wait_for(|state| state.failure.is_some() || state.is_done() != done) => {}
            _ = leaves.wait_for(|now| *now != leaving) => {}
            () = tokio::time::sleep(REPORT_INTERVAL) => {}
        }
        let state = self.state.borrow();
        state.failure.clone().map_or(Ok(()), Err)?;
        let progress = state.pulses.iter().map(|pulse| pulse.progress);
        let behind =
            state.pulses.iter().min_by(|a, b| a.progress.fraction.total_cmp(&b.progress.fraction));
        Ok(SeatStatus {
            progress: slowest(progress.clone()),
            phase: behind.map_or(0, |pulse| pulse.phase),
            busy_s: progress.map(|progress| progress.busy_s).sum(),
            work: state.pulses.iter().map(|pulse| pulse.work).sum(),
            sent_bytes: state.pulses.iter().map(|pulse| pulse.sent_bytes).sum(),
            cells: state.pulses.iter().map(|pulse| pulse.cells).sum(),
            areas: state.pulses.iter().filter_map(|pulse| pulse.area).collect(),
            frozen_s: state.pulses.iter().map(|pulse| pulse.frozen_s).fold(0.0, f64::max),
            due: state.is_spawned && state.pulses.iter().all(|pulse| pulse.due),
            done: state.is_done(),
            leaving: *node.leaving.borrow(),
        })
    }

    async fn parcels(&self, number: u64, asks: Bytes) -> Vec<Bytes> {
        let mut handles = self.handles.lock().await;
        let each = handles.iter_mut().map(|handle| async {
            handle.order(Order::HandOver(number, asks.clone()));
            loop {
                // A call that was given up, or the last checkpoint's, may have left its answers.
                match handle.answer().await {
                    Event::Parcels(own, parcels) if own == number => return parcels,
                    _ => {}
                }
            }
        });
        join_all(each).await.concat()
    }

    async fn diagnose(&self) -> Result<(), EpochError> {
        let cause = |state: &State| {
            state.failure.clone().filter(|failure| !matches!(failure, EpochError::Link { .. }))
        };
        let mut state = self.state.subscribe();
        _ = timeout(LINK_CAUSE_AWAITED, state.wait_for(|state| cause(state).is_some())).await;
        cause(&self.state.borrow()).map_or(Ok(()), Err)
    }

    async fn fetch(&self, node: &Node, inputs: Arrays<Delivery>) -> Result<u64, EpochError> {
        self.input_bytes.store(inputs.values().map(|(_, it)| it.bytes()).sum(), Relaxed);
        let fetches = inputs.into_iter().map(|(name, (input, delivery))| async move {
            let begun = self.inputs.lock().unwrap().get(&name).map(|(_, copy)| copy.clone());
            let copy = begun.map_or_else(|| node.hold_copy(&delivery, self.ending()), Ok);
            let copy = copy.map_err(FetchError::Scratch)?;
            self.inputs.lock().unwrap().insert(name, (input, copy.clone()));
            node.fill(&copy, delivery).await
        });
        let fetches = stream::iter(fetches.collect::<Vec<_>>()).buffer_unordered(BLOBS_AT_ONCE);
        let membership = node.membership();
        let left = fetches.try_collect::<Vec<u64>>().await;
        self.stopwatch.note_again("inputs");
        left.map(|each| each.iter().sum()).map_err(|error| match error {
            FetchError::Scratch(Error::Unavailable(why)) => {
                EpochError::setback(Cause::Blame { by: node.me.boot, on: node.me.boot }, why)
            }
            FetchError::Scratch(error) | FetchError::Store(error) => membership.on_input(error),
        })
    }

    async fn spawn(
        self: &Arc<Self>,
        node: &Node,
        build: u32,
        count: usize,
    ) -> Result<Vec<u16>, EpochError> {
        let mut handles = self.handles.lock().await;
        self.state.send_modify(|state| {
            (state.is_spawned, state.pulses) = (true, vec![Pulse::default(); count]);
        });
        for index in 0..count {
            let process = WorkerProcess::start(&*node.host, build, Order::Listen(index))?;
            let (answer, answers) = mpsc::channel(1);
            handles.push(WorkerHandle { orders: process.0.orders.clone(), answers });
            let follow = follow(process, index, self.clone(), answer);
            tokio::spawn(self.dismissed.clone().run_until_cancelled_owned(follow));
        }
        try_join_all(handles.iter_mut().map(|handle| async {
            match handle.answer().await {
                Event::Listening(port) => {
                    self.stopwatch.note_again("spawned");
                    Ok(port)
                }
                _ => Err(EpochError::out_of_turn()),
            }
        }))
        .await
    }

    async fn run(&self, node: &Node, peers: Vec<String>) -> Result<(), EpochError> {
        let start = self.start.lock().unwrap().take().ok_or_else(EpochError::out_of_turn)?;
        let Start { vectors, portions, writers, .. } = *start;
        let config = std::mem::take(&mut *self.configs.lock().unwrap()).remove(&vectors);
        let config = RunConfig { peers, ..config.ok_or_else(EpochError::out_of_turn)? };
        self.stopwatch.note("run");
        self.peers.get_or_init(|| config.peers.clone());
        let handles = self.handles.lock().await;
        let inputs = self.inputs.lock().unwrap();
        let inputs =
            inputs.iter().map(|(name, (input, file))| (name.clone(), (input.clone(), file.path())));
        let inputs: BTreeMap<_, _> = inputs.collect();
        let count = Unnamed::in_memory()?;
        let count = self.count.get_or_init(|| count).path();
        let caches =
            node.caches.lend(node, (&config, self.epoch), portions.values(), self.ending());
        let workers = portions.into_iter().zip(writers);
        for ((handle, cache), ((worker, portion), writers)) in
            handles.iter().zip(caches).zip(workers)
        {
            let (config, inputs, count) = (config.clone(), inputs.clone(), count.clone());
            let assignment = Assignment { config, worker, portion, writers, inputs, cache, count };
            handle.order(Order::Run(Box::new(assignment)));
        }
        Ok(())
    }

    /// Returns when the epoch has ended.
    pub fn was_cut_short(&self) -> impl Future<Output = bool> + use<> {
        self.ending().map(|ending| !matches!(ending, Ending::Done))
    }

    /// Notes how far a worker that resumes has come, and logs that once it has gained a step.
    fn time_resumption(&self, before: Progress, now: Progress) {
        let steps = |at: Progress| at.forward_steps + at.reversed_steps;
        if steps(now) == 0 || !self.stored.get().is_some_and(Stored::has_any) {
            return;
        }
        self.stopwatch.note("loaded");
        if steps(before) > 0 && now.recomputed_steps > before.recomputed_steps {
            self.stopwatch.note("repeating");
        }
        if steps(before) > 0 && steps(now) > steps(before) && self.stopwatch.note("stepping") {
            tracing::info!(event = "resumed", epoch = self.epoch, phases = self.stopwatch.phases());
        }
    }

    fn ending(&self) -> impl Future<Output = Ending> + use<> {
        let (ended, state) = (self.ended.clone(), self.state.subscribe());
        async move {
            ended.cancelled().await;
            match &*state.borrow() {
                state if state.is_faulty => Ending::Faulty,
                state if state.is_done() => Ending::Done,
                _ => Ending::Interrupted,
            }
        }
    }
}

impl WorkerHandle {
    pub fn order(&self, order: Order) {
        _ = self.orders.send(order);
    }

    /// Never returns for a worker that has failed: the lead learns of that from its reports.
    pub async fn answer(&mut self) -> Event {
        match self.answers.recv().await {
            Some(event) => event,
            None => std::future::pending().await,
        }
    }
}

async fn follow(
    mut process: WorkerProcess,
    index: usize,
    group: Arc<WorkerGroup>,
    answers: mpsc::Sender<Event>,
) {
    let (orders, mut reads, state) = (process.0.orders.clone(), JoinSet::new(), &group.state);
    let failure = loop {
        let event = tokio::select! {
            biased;
            Some(Ok(Err(failure))) = reads.join_next() => break failure,
            event = process.event() => event,
        };
        match event {
            Ok(Event::Pulse(pulse)) => {
                state.send_if_modified(|state| {
                    group.time_resumption(state.pulses[index].progress, pulse.progress);
                    state.pulses[index] = pulse;
                    false
                });
            }
            Ok(Event::Need(need)) => {
                let (group, orders) = (group.clone(), orders.clone());
                reads.spawn(async move {
                    let stored = group.stored.get().ok_or_else(EpochError::out_of_turn)?;
                    group.stopwatch.note("set_up");
                    let bytes = stored.read(need).await?;
                    group.stopwatch.note_again(stored.phase_of(need));
                    _ = orders.send(Order::Supply(need, bytes));
                    Ok(())
                });
            }
            Ok(Event::Done(index)) => state.send_modify(|state| state.indices.push(index)),
            Ok(Event::Faulty(error)) => {
                state.send_modify(|state| state.is_faulty = true);
                break error.into();
            }
            Ok(answer) => _ = answers.send(answer).await,
            Err(failure) => break failure,
        }
    };
    state.send_modify(|state| {
        // A broken link is often only the echo of a worker's death.
        if matches!(state.failure, None | Some(EpochError::Link { .. })) {
            state.failure = Some(failure.doubted());
        }
    });
    // Ending the worker now would break its other links, and so spread the blame.
    std::future::pending().await
}

pub fn slowest(all: impl IntoIterator<Item = Progress>) -> Option<Progress> {
    all.into_iter().min_by(|a, b| a.fraction.total_cmp(&b.fraction))
}
