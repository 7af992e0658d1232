//! One node's workers in one epoch, and the tasks that the epoch's lead gives them.

use super::Node;
use super::hired::{Hired, Trouble};
use crate::controller::Headway;
use crate::controller::ledger::{CHECKPOINT_COPIES, Cause, Stamp};
use crate::error::At;
use crate::worker::{Arrays, Assignment, Briefing, Event, Order, Part, Position};
use crate::{Error, Result, ScratchFile, wire};
use bytes::Bytes;
use ebbtide_runtime::Progress;
use ebbtide_store::{Blob, Group, blocking};
use futures::future::try_join_all;
use futures::stream::{self, StreamExt, TryStreamExt};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, Mutex};
use std::time::Duration;
use tokio::sync::{Semaphore, mpsc, watch};
use tokio::time::timeout;
use tokio_util::sync::CancellationToken;

/// How long a node waits for the leader to tell it of an epoch that its lead already speaks of.
const NEWS_PATIENCE: Duration = Duration::from_secs(5);
const REPORT_INTERVAL: Duration = Duration::from_millis(200);
/// Blobs that one node reads or writes together.
const BLOBS_AT_ONCE: usize = 8;

/// Each is answered by a `Result<_, Trouble>`. They come in this order, but for `Report`.
#[derive(Debug, Serialize, Deserialize)]
pub enum Task {
    /// Gives a [`Standing`], soon, or as soon as it differs from this in more than its progress.
    Report {
        done: bool,
        leaving: bool,
    },
    Fetch(Arrays<Blob>),
    /// Starts this many workers, and gives their ports.
    Hire(usize),
    Start(Box<Start>),
    /// Gives the earliest position that all the workers can still capture, if any.
    Propose,
    /// Stores a checkpoint under this serial, and gives [`Captured`] or why it could not.
    Capture(Option<Position>, u64),
    /// Gives the workers' shares.
    Collect,
}

#[derive(Debug, Serialize, Deserialize)]
pub struct Start {
    pub briefing: Briefing,
    /// By worker.
    pub parts: BTreeMap<u32, Part>,
    /// By rank.
    pub resume: BTreeMap<u32, Blob>,
    /// Whether to stop hoping that the checkpoint's holders will come back.
    pub impatient: bool,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Standing {
    /// That of the slowest worker.
    pub progress: Option<Progress>,
    pub done: bool,
    pub leaving: bool,
}

#[derive(Debug, Serialize, Deserialize)]
pub struct Captured {
    pub ranks: BTreeMap<u32, Blob>,
    /// By worker. `None` for one whose ranks never got there.
    pub reached: Vec<Option<Progress>>,
}

pub struct Crew {
    pub epoch: Stamp,
    /// Everything that runs for the epoch stops with this, and so do its workers.
    pub ended: CancellationToken,
    /// Set on the lead alone.
    pub headway: Mutex<Option<Headway>>,
    /// The number of the last task.
    turn: AtomicU64,
    inputs: Mutex<Arrays<Box<dyn ScratchFile>>>,
    hands: tokio::sync::Mutex<Vec<Hand>>,
    state: watch::Sender<State>,
}

/// A worker whose pulses, end and failure go to the crew's [`State`].
struct Hand {
    orders: mpsc::UnboundedSender<Order>,
    answers: mpsc::Receiver<Event>,
}

#[derive(Default)]
struct State {
    hired: bool,
    progress: Vec<Progress>,
    shares: Vec<Bytes>,
    trouble: Option<Trouble>,
}

impl State {
    fn is_done(&self) -> bool {
        self.hired && self.shares.len() == self.progress.len()
    }
}

impl Node {
    pub(super) async fn work(&self, epoch: Stamp, turn: Option<u64>, task: Task) -> Result<Bytes> {
        let mut known = self.known.subscribe();
        let told = async {
            let known = known.wait_for(|known| known.view.stamp >= epoch).await;
            known.ok().and_then(|known| known.crews.get(&epoch).cloned())
        };
        let crew = timeout(NEWS_PATIENCE, told).await.map_err(|_| {
            Error::Unavailable(format!("node {} does not hear from the leader", self.me.address))
        })?;
        let reply = match &crew {
            Some(crew) if turn.is_some_and(|turn| crew.turn.fetch_max(turn, Relaxed) >= turn) => {
                return Err(Error::unavailable("a connection broke in the middle of a task"));
            }
            Some(crew) => crew.ended.run_until_cancelled(crew.work(self, task)).await,
            None => None,
        };
        Ok(reply.unwrap_or_else(|| {
            let reason = format!("node {} has left the job", self.me.address);
            wire::encode(&Err::<(), _>(Trouble::setback(Cause::Departure, reason)))
        }))
    }

    /// Why a blob that a job cannot do without could not be read.
    pub(super) fn missing_input(&self, error: Error) -> Trouble {
        match error {
            Error::Lost(why) if !self.some_are_down() => {
                Trouble::Fatal(Error::Lost(format!("{why}; submit the job again")))
            }
            Error::Lost(why) | Error::Unavailable(why) => {
                Trouble::setback(Cause::Shortage, format_args!("cannot read the inputs: {why}"))
            }
            other => Trouble::Fatal(other),
        }
    }

    pub(super) fn missing_checkpoint(&self, error: Error, impatient: bool) -> Trouble {
        let lost = impatient || (matches!(error, Error::Lost(_)) && !self.some_are_down());
        let cause = if lost { Cause::LostCheckpoint } else { Cause::Shortage };
        Trouble::setback(cause, format_args!("cannot read the checkpoint: {error}"))
    }
}

impl Crew {
    pub fn new(epoch: Stamp) -> Self {
        Self {
            epoch,
            ended: CancellationToken::new(),
            headway: Mutex::default(),
            turn: AtomicU64::new(0),
            inputs: Mutex::default(),
            hands: Default::default(),
            state: watch::Sender::default(),
        }
    }

    pub fn headway(&self) -> Option<Headway> {
        self.headway.lock().unwrap().clone()
    }

    async fn work(&self, node: &Node, task: Task) -> Bytes {
        match task {
            Task::Report { done, leaving } => wire::encode(&self.report(node, done, leaving).await),
            Task::Fetch(inputs) => wire::encode(&self.fetch(node, inputs).await),
            Task::Hire(count) => wire::encode(&self.hire(node, count).await),
            Task::Start(start) => wire::encode(&self.start(node, *start).await),
            Task::Propose => wire::encode(&self.propose().await),
            Task::Capture(at, serial) => wire::encode(&self.capture(node, at, serial).await),
            Task::Collect => wire::encode(&Ok::<_, Trouble>(&self.state.borrow().shares)),
        }
    }

    async fn report(&self, node: &Node, done: bool, leaving: bool) -> Result<Standing, Trouble> {
        let (mut state, mut leaves) = (self.state.subscribe(), node.leaving.subscribe());
        tokio::select! {
            biased;
            _ = state.wait_for(|state| state.trouble.is_some() || state.is_done() != done) => {}
            _ = leaves.wait_for(|now| *now != leaving) => {}
            () = tokio::time::sleep(REPORT_INTERVAL) => {}
        }
        let state = self.state.borrow();
        state.trouble.clone().map_or(Ok(()), Err)?;
        let progress = slowest(state.progress.iter().copied());
        Ok(Standing { progress, done: state.is_done(), leaving: *node.leaving.borrow() })
    }

    /// Puts each input in a file, once for all the workers on this machine.
    async fn fetch(&self, node: &Node, inputs: Arrays<Blob>) -> Result<(), Trouble> {
        let fetches = inputs.into_iter().map(|(name, (shape, blob))| async move {
            let mut file = node.host.scratch_file()?;
            let place = format!("scratch space of node {}", node.me.address);
            let write = |chunk: &[u8]| blocking(|| file.write_all(chunk)).at(&place);
            node.store.read(blob, write).await?;
            self.inputs.lock().unwrap().insert(name, (shape, file));
            Ok(())
        });
        let fetches = stream::iter(fetches.collect::<Vec<_>>()).buffer_unordered(BLOBS_AT_ONCE);
        fetches.try_collect().await.map_err(|error| node.missing_input(error))
    }

    async fn hire(&self, node: &Node, count: usize) -> Result<Vec<u16>, Trouble> {
        let mut hands = self.hands.lock().await;
        self.state.send_modify(|state| {
            (state.hired, state.progress) = (true, vec![Progress::default(); count]);
        });
        for index in 0..count {
            let hired = Hired::start(&*node.host, Order::Listen(index))?;
            let (answer, answers) = mpsc::channel(1);
            hands.push(Hand { orders: hired.0.orders.clone(), answers });
            let follow = follow(hired, index, self.state.clone(), answer);
            tokio::spawn(self.ended.clone().run_until_cancelled_owned(follow));
        }
        try_join_all(hands.iter_mut().map(|hand| async {
            match hand.answer().await {
                Event::Listening(port) => Ok(port),
                _ => Err(Trouble::out_of_turn()),
            }
        }))
        .await
    }

    async fn start(&self, node: &Node, start: Start) -> Result<(), Trouble> {
        let Start { briefing, parts, resume, impatient } = start;
        let reads = resume
            .into_iter()
            .map(|(rank, blob)| async move { Ok((rank, node.store.get(blob).await?)) });
        let reads = stream::iter(reads.collect::<Vec<_>>()).buffer_unordered(BLOBS_AT_ONCE);
        let states: Result<BTreeMap<_, _>> = reads.try_collect().await;
        let mut states = states.map_err(|error| node.missing_checkpoint(error, impatient))?;
        let hands = self.hands.lock().await;
        let inputs = self.inputs.lock().unwrap();
        let inputs =
            inputs.iter().map(|(name, (shape, file))| (name.clone(), (shape.clone(), file.path())));
        let inputs: BTreeMap<_, _> = inputs.collect();
        for (hand, (worker, part)) in hands.iter().zip(parts) {
            let resume = part.pieces.keys().filter_map(|rank| states.remove_entry(rank)).collect();
            let (briefing, inputs) = (briefing.clone(), inputs.clone());
            hand.order(Order::Run(Box::new(Assignment { briefing, worker, part, inputs, resume })));
        }
        Ok(())
    }

    async fn propose(&self) -> Result<Option<Position>, Trouble> {
        let mut hands = self.hands.lock().await;
        let proposals = try_join_all(hands.iter_mut().map(|hand| async {
            hand.order(Order::Propose);
            match hand.answer().await {
                Event::Proposed(position) => Ok(position),
                _ => Err(Trouble::out_of_turn()),
            }
        }));
        Ok(latest(proposals.await?))
    }

    /// A failure of the store spoils the checkpoint, not the epoch.
    async fn capture(
        &self,
        node: &Node,
        position: Option<Position>,
        serial: u64,
    ) -> Result<Result<Captured>, Trouble> {
        let mut hands = self.hands.lock().await;
        hands.iter().for_each(|hand| hand.order(Order::Capture(position)));
        if position.is_none() {
            return Ok(Ok(Captured { ranks: BTreeMap::new(), reached: vec![None] }));
        }
        let (group, copies) = (Group { lease: self.epoch, serial }, node.copies(CHECKPOINT_COPIES));
        let (room, writes) = (Arc::new(Semaphore::new(BLOBS_AT_ONCE)), Mutex::new(Vec::new()));
        let reached = try_join_all(hands.iter_mut().map(|hand| async {
            loop {
                let (rank, state) = match hand.answer().await {
                    Event::Rank(rank, state) => (rank, state),
                    Event::Captured(progress) => return Ok(progress),
                    _ => return Err(Trouble::out_of_turn()),
                };
                let (store, turn) = (node.store.clone(), room.clone().acquire_owned().await);
                writes.lock().unwrap().push(tokio::spawn(async move {
                    let _turn = turn;
                    Ok((rank, store.put(group, state, copies).await?))
                }));
            }
        }));
        let reached = reached.await?;
        let written =
            try_join_all(writes.into_inner().unwrap()).await.map_err(Error::unavailable)?;
        let ranks: Result<_> = written.into_iter().collect();
        Ok(ranks.map(|ranks| Captured { ranks, reached }))
    }
}

impl Hand {
    fn order(&self, order: Order) {
        _ = self.orders.send(order);
    }

    /// Never returns for a worker that has failed: the lead learns of that from its reports.
    async fn answer(&mut self) -> Event {
        match self.answers.recv().await {
            Some(event) => event,
            None => std::future::pending().await,
        }
    }
}

async fn follow(
    mut hired: Hired,
    index: usize,
    state: watch::Sender<State>,
    answers: mpsc::Sender<Event>,
) {
    let trouble = loop {
        match hired.event().await {
            Ok(Event::Pulse(progress)) => {
                state.send_if_modified(|state| {
                    state.progress[index] = progress;
                    false
                });
            }
            Ok(Event::Done(share)) => state.send_modify(|state| state.shares.push(share)),
            Ok(answer) => _ = answers.send(answer).await,
            Err(trouble) => break trouble,
        }
    };
    state.send_modify(|state| {
        // A broken link is often only the echo of a worker's death.
        if matches!(state.trouble, None | Some(Trouble::Link { .. })) {
            state.trouble = Some(trouble);
        }
    });
    // Ending the worker now would break its other links, and so spread the blame.
    std::future::pending().await
}

pub fn slowest(all: impl IntoIterator<Item = Progress>) -> Option<Progress> {
    all.into_iter().min_by(|a, b| a.fraction.total_cmp(&b.fraction))
}

/// The position that suits all proposals.
pub fn latest(proposals: Vec<Option<Position>>) -> Option<Position> {
    proposals.into_iter().try_fold(0, |latest, proposal| Some(latest.max(proposal?)))
}
