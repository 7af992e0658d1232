//! Requests between nodes.

use super::Node;
use super::identity::{Envelope, Reply, are_strangers};
use super::worker_group::Task;
use crate::{Host, Lane};
use async_trait::async_trait;
use bytes::Bytes;
use ebbtide_controller as controller;
use ebbtide_controller::ledger::{DURABLE_COPIES, NodeId, Origin, Stamp};
use ebbtide_controller::{Environment, LeaderRequest, Message, Probe};
use ebbtide_protocol::timeouts::{DISK_HUNG, SHELF_PATIENCE};
use ebbtide_protocol::{At, Error, Result, Vectors, wire};
use ebbtide_store::{self as store, Blob, Group};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};
use std::io::ErrorKind;
use std::sync::{Arc, Weak};
use std::time::Duration;

#[derive(Debug, Serialize, Deserialize)]
pub enum Request {
    Raft(NodeId, Message),
    RaftStatus,
    /// Any node answers it.
    Ping,
    /// The same, from a neighbour that watches it.
    Watch,
    /// The same, with bytes whose passage is timed.
    Load(Bytes),
    /// Is answered once the node has had an answer to a `Ping` at this address.
    CallBack(String),
    /// Gives whether each of these answers a `Ping`, and its workers in this epoch take calls.
    Reach(Vec<String>, Stamp),
    Greet(super::founding::Greeting),
    /// From a node that is stopping. Gives whether this one stays.
    Farewell(super::farewells::Farewell),
    /// Gives the revocations that the node knows of.
    Revoked,
    /// Gives what the node has lately had to do with a leader.
    Contact,
    /// The operator has said that most controllers are lost. These nodes are left.
    Salvage(super::last_resort::Salvage),
    /// A leader is about to take something away, and has had no heartbeat from the node.
    Led,
    /// Gives the ledger as a controller's own log has it.
    Logged,
    /// Gives what the node knows of the controllers' logs.
    Whereabouts,
    /// Gives whether the ledger of the node's life has gone on from that one.
    DescendsFrom(Origin),
    /// Gives whether a node has joined at this address since the node's life began by a return.
    HasHad(String),
    /// Gives whether a controller leads, as soon as it does, or after this long.
    UntilLeading(Duration),
    Fitness(Vec<String>),
    Leader(LeaderRequest),
    HasCompiler,
    /// These two begin with the job's build.
    Build(u32, Bytes, Vectors),
    /// Gives the compiled job, or `None` if anything goes wrong.
    Compile(u32, ebbtide_protocol::orders::Compilation),
    Shelf(store::Request),
    /// The lead numbers the tasks that must not be done twice.
    WorkerGroup {
        epoch: Stamp,
        turn: Option<u64>,
        task: Task,
    },
}

impl Request {
    /// Whether it may take any time, so long as it goes on arriving.
    fn is_large_write(&self) -> bool {
        matches!(self, Self::Shelf(store::Request::Put(..) | store::Request::PutSpare(..)))
            || matches!(self, Self::Raft(_, message) if message.is_large())
    }

    fn lane(&self) -> Lane {
        match self {
            // A shared connection is ended if its reader falls behind, and its heartbeats would wait.
            _ if self.is_large_write() => Lane::Bulk,
            Self::Raft(..) => Lane::Raft,
            Self::Logged
            | Self::Load(_)
            | Self::Build(..)
            | Self::Compile(..)
            | Self::Shelf(_)
            | Self::WorkerGroup { .. } => Lane::Bulk,
            // Most of an idle node's work. It is neither held nor given up, and costs less alone.
            Self::Watch => Lane::Bulk,
            _ => Lane::Control,
        }
    }
}

/// Reaches any node, this one included.
#[derive(Clone)]
pub struct Calls {
    pub(super) node: Weak<Node>,
    pub(super) host: Arc<dyn Host>,
    pub(super) address: String,
    pub(super) shared_disk: bool,
}

impl Calls {
    pub(super) fn node(&self) -> Result<Arc<Node>> {
        self.node.upgrade().ok_or_else(|| Error::unavailable("the node is stopping"))
    }

    pub async fn call<T: DeserializeOwned>(
        &self,
        address: &str,
        request: Request,
        patience: Duration,
    ) -> Result<T> {
        wire::decode(&self.send_within(address, request, patience).await?)
    }

    /// For a node that may belong to another ledger.
    pub(super) async fn call_any<T: DeserializeOwned>(
        &self,
        address: &str,
        request: Request,
        patience: Duration,
    ) -> Result<T> {
        let node = self.node()?;
        let envelope = Envelope { ledger: None, ..node.envelope(address, request) };
        let reply = tokio::time::timeout(patience, self.post(&node, envelope)).await;
        wire::decode(&reply.map_err(Error::unavailable)??.answer?)
    }

    pub(super) async fn send_within(
        &self,
        address: &str,
        request: Request,
        patience: Duration,
    ) -> Result<Bytes> {
        let (is_large_write, mut left) = (request.is_large_write(), patience);
        let mut sending = self.send(address, request);
        loop {
            if let Ok(reply) = tokio::time::timeout(left, &mut sending).await {
                return reply;
            }
            left = match self.host.trickles().get(address) {
                Some(&since) if is_large_write && since < patience => patience - since,
                _ => return Err(Error::Unavailable(format!("node {address} does not answer"))),
            };
        }
    }

    /// Boxed, because handling a request may send another.
    fn send<'a>(
        &'a self,
        address: &'a str,
        request: Request,
    ) -> futures::future::BoxFuture<'a, Result<Bytes>> {
        Box::pin(async move {
            let node = self.node()?;
            let post = |envelope| self.post(&node, envelope);
            node.exchange(address, request, post).await
        })
    }

    async fn transmit(&self, envelope: &Envelope) -> std::io::Result<Bytes> {
        self.host.call(&envelope.to, envelope.request.lane(), wire::encode(envelope)).await
    }

    async fn post(&self, node: &Node, envelope: Envelope) -> Result<Reply> {
        if envelope.to == self.address {
            return Ok(node.answer(envelope).await);
        }
        let reply = self.transmit(&envelope).await.at(format_args!("node {}", envelope.to))?;
        node.note_if_outdated(&envelope.to, &reply);
        wire::decode(&reply)?
    }
}

impl From<controller::Request> for Request {
    fn from(request: controller::Request) -> Self {
        match request {
            controller::Request::Ping => Self::Ping,
            controller::Request::Raft(to, message) => Self::Raft(to, message),
            controller::Request::RaftStatus => Self::RaftStatus,
            controller::Request::CallBack(address) => Self::CallBack(address),
            controller::Request::Reach(nodes, epoch) => Self::Reach(nodes, epoch),
            controller::Request::Led => Self::Led,
            controller::Request::Fitness(nodes) => Self::Fitness(nodes),
            controller::Request::Leader(request) => Self::Leader(request),
        }
    }
}

#[async_trait]
impl Environment for Calls {
    fn address(&self) -> &str {
        &self.address
    }

    fn wall_clock(&self) -> Duration {
        self.host.wall_clock()
    }

    fn random(&self) -> u64 {
        self.host.random()
    }

    fn has_shared_disk(&self) -> bool {
        self.shared_disk
    }

    fn raft_runtime(&self) -> tokio::runtime::Handle {
        self.host.raft_runtime()
    }

    async fn request(
        &self,
        address: &str,
        request: controller::Request,
        patience: Duration,
    ) -> Result<Bytes> {
        self.send_within(address, request.into(), patience).await
    }

    async fn probe(
        &self,
        address: &str,
        request: controller::Request,
        patience: Duration,
    ) -> Probe {
        let Ok(node) = self.node() else { return Probe::Unanswered };
        let envelope = node.envelope(address, request.into());
        let is_stranger = |reply: &[u8]| match wire::decode::<Result<Reply>>(reply) {
            Ok(Ok(reply)) => {
                are_strangers(reply.ledger, envelope.ledger)
                    || (reply.ledger.is_some() && node.is_apart_from(reply.life))
            }
            _ => false,
        };
        let reply = tokio::time::timeout(patience, self.transmit(&envelope));
        match reply.await {
            Ok(Ok(reply)) if is_stranger(&reply) => Probe::Refused,
            Ok(Ok(_)) => Probe::Answered,
            Ok(Err(error)) if error.kind() == ErrorKind::ConnectionRefused => Probe::Refused,
            _ => Probe::Unanswered,
        }
    }

    async fn keep(&self, blob: Blob, bytes: Bytes) -> Result<()> {
        self.node()?.keep(blob, bytes).await
    }

    async fn keep_log(&self, log: Group, number: u64, piece: Bytes) -> Result<()> {
        let node = self.node()?;
        node.ready().await?;
        // A merger may just have brought in the members, whose number decides that of the copies.
        let members = node.controller.as_ref().map_or(0, |controller| controller.member_count());
        if node.size() < members.min(DURABLE_COPIES) && !self.shared_disk {
            return Err(Error::unavailable("this node has yet to hear of the others"));
        }
        Ok(node.store.append(log, number, piece, node.copies(DURABLE_COPIES)).await?)
    }

    fn store(&self) -> store::Store {
        store::Store::new(Arc::new(self.clone()), self.address.clone())
    }

    fn everyone(&self) -> Vec<String> {
        self.node.upgrade().map_or_else(Vec::new, |node| node.everyone())
    }

    fn outsiders(&self) -> Vec<String> {
        let node = self.node.upgrade();
        node.into_iter().flat_map(|node| node.identity.outsiders.lock().unwrap().clone()).collect()
    }

    async fn read_kept(&self, blob: Blob, what: &str) -> Result<Bytes> {
        let node = self.node()?;
        node.ready().await?;
        node.read_kept(blob, what).await
    }

    async fn is_safe(&self, result: Blob) -> bool {
        let Ok(node) = self.node() else { return false };
        node.ready().await.is_ok()
            && node.store.shortfall(result.chunks(), node.result_copies()).await.is_empty()
    }

    async fn unheld(&self, blobs: &[Blob]) -> Option<(Stamp, BTreeMap<Group, store::Error>)> {
        let node = self.node().ok()?;
        node.ready().await.ok()?;
        let roster_stamp = node.known.borrow().roster.stamp;
        Some((roster_stamp, node.store.unheld(blobs).await))
    }
}

#[async_trait]
impl store::Peers for Calls {
    fn nodes(&self) -> BTreeMap<String, bool> {
        self.node.upgrade().map_or_else(BTreeMap::new, |node| node.shelves())
    }

    fn slack(&self) -> u32 {
        self.node.upgrade().map_or(1, |node| node.slack())
    }

    fn are_busy(&self) -> bool {
        self.node.upgrade().is_some_and(|node| node.known.borrow().view.busy)
    }

    fn draining(&self) -> BTreeSet<String> {
        self.node.upgrade().map_or_else(BTreeSet::new, |node| node.draining())
    }

    fn leaving(&self) -> BTreeSet<String> {
        self.node.upgrade().map_or_else(BTreeSet::new, |node| node.leavers())
    }

    fn zones(&self) -> store::Zones {
        self.node.upgrade().map(|node| node.zones()).unwrap_or_default()
    }

    fn trickles(&self) -> BTreeMap<String, Duration> {
        self.host.trickles()
    }

    async fn hail(&self, address: &str) -> bool {
        self.call::<()>(address, Request::Ping, SHELF_PATIENCE).await.is_ok()
    }

    async fn ask(&self, address: &str, request: store::Request) -> store::Result<store::Reply> {
        let stopping = || store::Error::Unavailable("the node is stopping".into());
        let node = self.node.upgrade().ok_or_else(stopping)?;
        if address == self.address {
            // With a shared disk there is no other to turn to.
            let patience = if self.shared_disk { Duration::MAX } else { DISK_HUNG };
            return node.shelf.in_turn(request, store::Shelf::serve, patience).await;
        }
        let reply = tokio::select! {
            biased;
            reply = self.call(address, Request::Shelf(request), SHELF_PATIENCE) => reply,
            () = node.until_down(address) => Err(Error::Unavailable(format!("node {address} is down"))),
        };
        reply.map_err(|error| store::Error::Unavailable(error.to_string()))?
    }
}
