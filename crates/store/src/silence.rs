//! Telling a read that is cut off from one that is slow.
//!
//! A chunk may rightly take long, behind many others on a link or a disk. So while a read waits, it
//! hails the nodes that owe it an answer, and gives up only if none of them can be heard.

use crate::{Error, Peers, Reply, Request, Result};
use async_trait::async_trait;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, Mutex};
use std::time::Duration;
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep, timeout};

/// Silence is counted in these, so that a pause of this node is not put down to the others.
const TICK: Duration = Duration::from_secs(1);
/// A client waits 20 s for an answer, and its request may have to find a leader too.
const HURRIED_PATIENCE: Duration = Duration::from_secs(8);

/// Since when each node has owed an answer, and given none to any request.
///
/// A submission goes to the store several times. Without this, it would wait for a silent node each
/// time, until the leader has given up on that.
#[derive(Default)]
pub(crate) struct Unanswered(Mutex<BTreeMap<String, Instant>>);

impl Unanswered {
    pub async fn awaiting<T>(&self, node: &str, reply: impl Future<Output = T>) -> T {
        self.0.lock().unwrap().entry(node.into()).or_insert_with(Instant::now);
        let reply = reply.await;
        self.0.lock().unwrap().remove(node);
        reply
    }

    pub fn silence_of(&self, node: &str) -> Duration {
        self.0.lock().unwrap().get(node).map_or(Duration::ZERO, Instant::elapsed)
    }
}

/// The peers of one read, or of any other long call.
pub struct Watched {
    peers: Arc<dyn Peers>,
    owing: Mutex<BTreeSet<String>>,
}

impl Watched {
    pub fn new(peers: Arc<dyn Peers>) -> Arc<Self> {
        Arc::new(Self { peers, owing: Mutex::default() })
    }

    pub async fn owed_by<T>(&self, node: &str, reply: impl Future<Output = T>) -> T {
        self.owing.lock().unwrap().insert(node.into());
        let reply = reply.await;
        self.owing.lock().unwrap().remove(node);
        reply
    }

    pub async fn until_silent(&self, patience: Duration) -> Error {
        // A hail stays open until it ends, so that a slow handshake is not begun again.
        let (mut hails, mut silence) = (BTreeMap::<String, JoinSet<bool>>::new(), Duration::ZERO);
        while silence < patience {
            sleep(TICK).await;
            silence += TICK;
            let owing = self.owing.lock().unwrap().clone();
            for node in owing {
                let hail = hails.entry(node.clone()).or_default();
                if let Some(Ok(true)) = hail.try_join_next() {
                    silence = Duration::ZERO;
                }
                if hail.is_empty() {
                    let peers = self.peers.clone();
                    hail.spawn(async move { peers.hail(&node).await });
                }
            }
        }
        Error::Unavailable(format!("no node that was asked has been heard for {patience:?}"))
    }
}

#[async_trait]
impl Peers for Watched {
    fn nodes(&self) -> BTreeMap<String, bool> {
        self.peers.nodes()
    }

    fn slack(&self) -> u32 {
        self.peers.slack()
    }

    async fn ask(&self, node: &str, request: Request) -> Result<Reply> {
        self.owed_by(node, self.peers.ask(node, request)).await
    }
}

/// The peers of a search that a client waits for. A node that has once been too slow is not asked again.
pub(crate) struct Hurried {
    peers: Arc<dyn Peers>,
    given_up: Mutex<BTreeSet<String>>,
}

impl Hurried {
    pub fn new(peers: Arc<dyn Peers>) -> Arc<Self> {
        Arc::new(Self { peers, given_up: Mutex::default() })
    }
}

#[async_trait]
impl Peers for Hurried {
    fn nodes(&self) -> BTreeMap<String, bool> {
        self.peers.nodes()
    }

    fn slack(&self) -> u32 {
        self.peers.slack()
    }

    async fn ask(&self, node: &str, request: Request) -> Result<Reply> {
        if !self.given_up.lock().unwrap().contains(node)
            && let Ok(reply) = timeout(HURRIED_PATIENCE, self.peers.ask(node, request)).await
        {
            return reply;
        }
        self.given_up.lock().unwrap().insert(node.into());
        Err(Error::Unavailable(format!("node {node} does not answer")))
    }
}
