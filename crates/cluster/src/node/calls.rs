//! Requests between nodes.

use super::Node;
use super::worker_group::Task;
use crate::controller::ledger::{NodeId, Stamp};
use crate::controller::{LeaderRequest, Message};
use crate::error::At;
use crate::worker::Preparation;
use crate::{Error, Host, Result, wire};
use async_trait::async_trait;
use bytes::Bytes;
use ebbtide_store as store;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};
use std::io::ErrorKind;
use std::sync::{Arc, Weak};
use std::time::Duration;

/// A chunk may queue behind many others, on the link and on the disk.
const SHELF_PATIENCE: Duration = Duration::from_secs(30);

#[derive(Debug, Serialize, Deserialize)]
pub enum Request {
    Raft(NodeId, Message),
    RaftStatus,
    Leader(LeaderRequest),
    HasCompiler,
    Prepare(Preparation),
    Shelf(store::Request),
    /// The lead numbers the tasks that must not be done twice.
    WorkerGroup {
        epoch: Stamp,
        turn: Option<u64>,
        task: Task,
    },
}

pub enum Probe {
    Answered,
    /// The machine says that no node listens there.
    Refused,
    Unanswered,
}

/// Reaches any node, this one included.
#[derive(Clone)]
pub struct Calls {
    pub(super) node: Weak<Node>,
    pub(super) host: Arc<dyn Host>,
    pub(super) address: String,
}

impl Calls {
    pub fn address(&self) -> &str {
        &self.address
    }

    pub fn node(&self) -> Result<Arc<Node>> {
        self.node.upgrade().ok_or_else(|| Error::unavailable("the node is stopping"))
    }

    pub async fn call<T: DeserializeOwned>(
        &self,
        address: &str,
        request: Request,
        patience: Duration,
    ) -> Result<T> {
        let reply = tokio::time::timeout(patience, self.send(address, request)).await;
        let silent = |_| Error::Unavailable(format!("node {address} does not answer"));
        wire::decode(&reply.map_err(silent)??)
    }

    pub async fn probe(&self, address: &str, request: Request, patience: Duration) -> Probe {
        let reply = tokio::time::timeout(patience, self.host.call(address, wire::encode(&request)));
        match reply.await {
            Ok(Ok(_)) => Probe::Answered,
            Ok(Err(error)) if error.kind() == ErrorKind::ConnectionRefused => Probe::Refused,
            _ => Probe::Unanswered,
        }
    }

    /// Boxed, because handling a request may send another.
    fn send<'a>(
        &'a self,
        address: &'a str,
        request: Request,
    ) -> futures::future::BoxFuture<'a, Result<Bytes>> {
        Box::pin(async move {
            if address == self.address
                && let Some(node) = self.node.upgrade()
            {
                return node.handle(request).await;
            }
            let reply = self.host.call(address, wire::encode(&request)).await;
            wire::decode(&reply.at(format_args!("node {address}"))?)?
        })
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

    fn draining(&self) -> BTreeSet<String> {
        let drained =
            |node: Arc<Node>| node.known.borrow().roster.notices.drained.keys().cloned().collect();
        self.node.upgrade().map_or_else(BTreeSet::new, drained)
    }

    async fn ask(&self, address: &str, request: store::Request) -> store::Result<store::Reply> {
        let stopping = || store::Error::Unavailable("the node is stopping".into());
        let node = self.node.upgrade().ok_or_else(stopping)?;
        if address == self.address {
            return node.shelf.serve(request);
        }
        let reply = tokio::select! {
            biased;
            reply = self.call(address, Request::Shelf(request), SHELF_PATIENCE) => reply,
            () = node.until_down(address) => Err(Error::Unavailable(format!("node {address} is down"))),
        };
        reply.map_err(|error| store::Error::Unavailable(error.to_string()))?
    }
}
