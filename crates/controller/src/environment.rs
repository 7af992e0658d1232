//! All that a controller asks of the node that it runs in.

use super::ledger::{NodeId, Stamp};
use super::{LeaderRequest, Message};
use async_trait::async_trait;
use bytes::Bytes;
use ebbtide_protocol::{Result, wire};
use ebbtide_store::{self as store, Blob, Group};
use serde::de::DeserializeOwned;
use std::collections::BTreeMap;
use std::time::Duration;
use tokio::runtime::Handle;

/// What one controller asks of another node.
pub enum Request {
    /// Is answered at once by any node, even one whose Raft waits for a slow disk.
    Ping,
    Raft(NodeId, Message),
    /// Gives a [`RaftStatus`](super::RaftStatus).
    RaftStatus,
    /// Ends the node's lease.
    Led,
    /// Is answered once the node has reached this address by a call of its own.
    CallBack(String),
    /// Gives whether the node reaches each of these, and their workers in this epoch.
    Reach(Vec<String>, Stamp),
    /// Has a controller call these nodes, and say how well it is placed to lead.
    Fitness(Vec<String>),
    Leader(LeaderRequest),
}

pub enum Probe {
    Answered,
    /// The machine says that no node listens there.
    Refused,
    Unanswered,
}

#[async_trait]
pub trait Environment: Send + Sync {
    fn address(&self) -> &str;
    /// The time since 1970.
    fn wall_clock(&self) -> Duration;
    fn random(&self) -> u64;
    /// Whether all the nodes see the same disk.
    fn has_shared_disk(&self) -> bool;
    /// Where Raft's tasks run.
    fn raft_runtime(&self) -> Handle {
        Handle::current()
    }
    async fn request(&self, address: &str, request: Request, patience: Duration) -> Result<Bytes>;
    /// Tells only whether anything answers.
    async fn probe(&self, address: &str, request: Request, patience: Duration) -> Probe;
    /// Stores a blob as safely as a result.
    async fn keep(&self, blob: Blob, bytes: Bytes) -> Result<()>;
    /// The same for a piece of a log.
    async fn keep_log(&self, log: Group, number: u64, piece: Bytes) -> Result<()>;
    fn store(&self) -> store::Store;
    /// Every node with a disk that this one has ever been told of since it started.
    fn everyone(&self) -> Vec<String>;
    /// Those of them that it has found to be of another life.
    fn outsiders(&self) -> Vec<String>;
    /// It is lost only if every node has been asked.
    async fn read_kept(&self, blob: Blob, what: &str) -> Result<Bytes>;
    /// Whether as many copies read whole as a result needs before it is called saved.
    async fn is_safe(&self, result: Blob) -> bool;
    /// Which of these no node that is up has whole, and the stamp of the roster that was asked.
    async fn unheld(&self, blobs: &[Blob]) -> Option<(Stamp, BTreeMap<Group, store::Error>)>;
}

impl dyn Environment + '_ {
    pub(crate) async fn call<T: DeserializeOwned>(
        &self,
        address: &str,
        request: Request,
        patience: Duration,
    ) -> Result<T> {
        wire::decode(&self.request(address, request, patience).await?)
    }
}
