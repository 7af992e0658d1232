//! One machine of a cluster.

mod accounts;
mod caches;
mod calls;
mod checkpoints;
mod compilers;
mod crew;
mod heartbeat;
mod hired;
mod inputs;
mod lead;
mod pace;
mod preparation;
mod readings;
mod revocations;
mod screening;
mod service;
mod trouble;
mod upkeep;

pub(crate) use calls::{Calls, Knock, Request};
pub(crate) use checkpoints::Manifest;
pub(crate) use revocations::Revoked;

use crate::controller::ledger::{Command, Member, Stamp};
use crate::controller::{Ask, Controller, Memento, Roster, Shelving, Testimony, View};
use crate::error::At;
use crate::metrics::METRICS;
use crate::{Change, Error, Host, Result, Setup, crowd, stored, wire};
use bytes::Bytes;
use crew::Crew;
use ebbtide_store::{Copies, Disk, Shelf, Store};
use std::collections::BTreeMap;
use std::sync::{Arc, Mutex};
use std::time::Duration;
use tokio::sync::watch;
use tokio::time::sleep;

const MEMENTO_FILE: &str = "memento";

pub struct Node {
    host: Arc<dyn Host>,
    me: Member,
    founders: Vec<String>,
    calls: Calls,
    disk: Arc<dyn Disk>,
    pub(crate) shared_disk: bool,
    shelf: Arc<Shelf>,
    store: Store,
    controller: Option<Controller>,
    /// The leader, as last known.
    leader: watch::Sender<Option<String>>,
    known: watch::Sender<Known>,
    leaving: watch::Sender<bool>,
    shelving: Mutex<Shelving>,
    prepared: preparation::PreparedJobs,
    screening: screening::Screening,
    inputs: inputs::Files,
    caches: caches::Caches,
    revocations: revocations::Revocations,
}

/// What this node has heard from the leader.
#[derive(Default)]
struct Known {
    view: View,
    /// When the view came.
    heard: Option<tokio::time::Instant>,
    roster: Roster,
    memento: Memento,
    crews: BTreeMap<Stamp, Arc<Crew>>,
}

impl Node {
    /// Its disk has been [claimed](stored::claim).
    pub fn new(setup: Setup) -> Result<Arc<Self>> {
        let Setup { host, address, capacity, founders, disk, shared_disk, place, log } = setup;
        let kept = stored::unless_damaged(stored::read(&*disk, MEMENTO_FILE)).needed_at(&place)?;
        let memento =
            kept.unwrap_or_else(|| Memento { controllers: founders.clone(), ..Memento::default() });
        let is_alone = founders == [&*address] && log.as_ref().is_some_and(|l| l.last().is_none());
        let revocations = revocations::Revocations::read(&*disk, &place, is_alone)?;
        let boot = host.random();
        let id = log.as_ref().map_or(boot, |log| log.id());
        Ok(Arc::new_cyclic(|node| {
            let calls = Calls { node: node.clone(), host: host.clone(), address: address.clone() };
            Self {
                controller: log
                    .map(|log| Controller::new(log, host.clone(), calls.clone(), founders.len())),
                store: Store::new(Arc::new(calls.clone()), address.clone()),
                shelf: Arc::new(Shelf::new(disk.clone(), place)),
                me: Member { id, boot, address, capacity, down_since: None },
                known: watch::Sender::new(Known { memento, ..Known::default() }),
                leader: watch::Sender::default(),
                leaving: watch::Sender::new(false),
                shelving: Mutex::default(),
                prepared: Default::default(),
                screening: Default::default(),
                inputs: Default::default(),
                caches: Default::default(),
                revocations,
                host,
                founders,
                calls,
                disk,
                shared_disk,
            }
        }))
    }

    /// Returns only if the node cannot go on.
    pub async fn run(self: &Arc<Self>) -> Error {
        let control = async {
            let Some(controller) = &self.controller else { return std::future::pending().await };
            let founder = self.founders.first() == Some(&self.me.address);
            controller.run(&self.calls, founder, || self.memento()).await
        };
        // Tasks of their own, so that a slow disk holds up no heartbeat.
        let mut chores = tokio::task::JoinSet::new();
        chores.spawn(self.clone().beat());
        chores.spawn(self.clone().keep_links());
        chores.spawn(self.clone().keep_revocations());
        if !self.shared_disk {
            chores.spawn(self.clone().remember());
        }
        if !self.shared_disk || self.controller.is_some() {
            chores.spawn(self.clone().keep_shelf());
        }
        tokio::select! {
            biased;
            error = control => error,
            Some(Err(panic)) = chores.join_next() => Error::unavailable(panic),
        }
    }

    /// Answers another node.
    pub async fn serve(&self, request: Bytes) -> Bytes {
        let reply = wire::encode(&async { self.handle(wire::decode(&request)?).await }.await);
        METRICS.bytes_served.with_label_values(&["in"]).inc_by(request.len() as u64);
        METRICS.bytes_served.with_label_values(&["out"]).inc_by(reply.len() as u64);
        reply
    }

    async fn handle(&self, request: Request) -> Result<Bytes> {
        let controller = || {
            self.controller.as_ref().ok_or_else(|| Error::unavailable("this node is no controller"))
        };
        match request {
            Request::Raft(to, message) => controller()?.receive(to, message).await,
            Request::Leader(ask) => {
                let revoked = match &ask {
                    Ask::Commit(Command::Change(_, Change::Revoke { user, until }, _)) => {
                        Some([(user.clone(), *until)].into())
                    }
                    _ => None,
                };
                let answer = controller()?.answer(ask).await?;
                revoked.map_or(Ok(()), |revoked| self.keep_revoked(revoked)).map(|()| answer)
            }
            Request::Testify => {
                let log = &controller()?.log;
                let (vote, last_entry, memento) = (log.vote(), log.last(), self.memento());
                Ok(wire::encode(&Testimony { id: log.id(), vote, last_entry, memento }))
            }
            Request::HasCompiler => Ok(wire::encode(&self.has_compiler())),
            Request::Prepare(job) => Ok(wire::encode(&self.prepare_here(job).await)),
            Request::Shelf(request) => Ok(wire::encode(&self.shelf.serve_peer(request))),
            Request::Crew { epoch, turn, task } => self.work(epoch, turn, task).await,
        }
    }

    fn memento(&self) -> Memento {
        self.known.borrow().memento.abridged(self.me.boot)
    }

    /// How many nodes the cluster has, up or down.
    fn size(&self) -> usize {
        self.known.borrow().memento.members.len().max(self.founders.len())
    }

    fn slack(&self) -> u32 {
        crowd::slack(self.size())
    }

    /// The nodes with disks of their own, and whether each is up. Until the leader says, all are.
    fn shelves(&self) -> BTreeMap<String, bool> {
        let known = self.known.borrow();
        let standing = |member: &Member| (member.address.clone(), member.down_since.is_none());
        let mut nodes: BTreeMap<_, _> = match known.heard {
            _ if self.shared_disk => BTreeMap::new(),
            Some(_) => known.roster.members.iter().map(standing).collect(),
            None => known.memento.members.iter().map(|address| (address.clone(), true)).collect(),
        };
        nodes.insert(self.me.address.clone(), true);
        nodes
    }

    fn shelves_up(&self) -> usize {
        self.shelves().into_values().filter(|&up| up).count()
    }

    /// From three nodes on, two copies come before any promise, however many nodes are down.
    fn copies(&self, wanted: usize) -> Copies {
        let (nodes, up) = (self.size(), self.shelves_up());
        let required = if !self.shared_disk && nodes >= 3 { 2 } else { up.min(2) };
        Copies { required, wanted }
    }

    fn some_are_down(&self) -> bool {
        let down = |member: &Member| member.down_since.is_some();
        !self.shared_disk && self.known.borrow().roster.members.iter().any(down)
    }

    async fn until_down(&self, address: &str) {
        let is_down = |member: &Member| member.down_since.is_some() && member.address == address;
        _ = self.known.subscribe().wait_for(|known| known.roster.members.iter().any(is_down)).await;
    }

    async fn remember(self: Arc<Self>) {
        let whole = || self.known.borrow().memento.clone();
        let mut kept = whole();
        loop {
            sleep(Duration::from_millis(500) * self.slack()).await;
            let memento = whole();
            let write = || self.disk.write(MEMENTO_FILE, &[&stored::seal(&memento)]);
            if memento != kept && ebbtide_store::blocking(write).is_ok() {
                kept = memento;
            }
        }
    }
}
