//! One machine of a cluster.
//!
//! The controllers' leader gives each job an epoch on some machines. The first of those leads the
//! epoch: it has the job prepared, starts workers on all of them, takes checkpoints and saves the
//! result. Whatever goes wrong ends the epoch, and the next goes on from the last checkpoint.
//!
//! A node reaches the world only through a [`Host`].

mod accounts;
mod backups;
mod caches;
mod calls;
mod checkpoints;
mod compiled;
mod compilers;
mod epoch_error;
mod farewells;
mod founding;
mod health;
mod heartbeat;
mod host;
mod identity;
mod inputs;
mod last_resort;
mod lead;
mod leader;
mod leaving;
mod life;
mod messages;
mod moving;
mod neighbours;
mod permits;
mod readings;
mod revocations;
mod rivals;
mod screening;
mod searches;
mod service;
mod spool;
mod stopwatch;
mod tree;
mod unlisted;
mod upgrades;
mod upkeep;
mod upload_parts;
mod upload_proofs;
mod uploads;
mod worker_group;
mod worker_process;

pub use calls::Request;
pub use founding::BootstrapRecord;
pub use host::{Host, Lane, ScratchFile, Setup, Unnamed, WorkerLink};
pub use life::Declared;
pub use messages::Messages;
pub use permits::Permit;
pub use tree::FAN_OUT;
pub use uploads::check_room;

use bytes::Bytes;
use calls::Calls;
use ebbtide_controller::ledger::{DURABLE_COPIES, Life, Member, Stamp};
use ebbtide_controller::metrics::METRICS;
use ebbtide_controller::{
    ClusterRecord, Controller, LeaderRequest, Log, RaftStatus, Roster, StoreStatus, View,
};
use ebbtide_protocol::timeouts::{DISK_HUNG, REACH_PATIENCE, RECORD_INTERVAL};
use ebbtide_protocol::{At, Error, Result, scaling, stored, wire};
use ebbtide_store::{Copies, Disk, Group, Shelf, Store};
use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, Mutex};
use tokio::sync::watch;
use tokio::time::sleep;
use worker_group::WorkerGroup;

const RECORD_FILE: &str = "memento";

ebbtide_protocol::stored_roots! {
    "manifest": checkpoints::Manifest,
    "list of revoked users": ebbtide_protocol::tokens::Revoked,
    "allegiance": identity::Allegiance,
    "keepsake": BootstrapRecord,
}

pub struct Node {
    host: Arc<dyn Host>,
    me: Member,
    founders: Vec<String>,
    /// How many controllers the cluster keeps.
    voters: usize,
    identity: identity::Identity,
    /// The nodes of its cluster that a node with no record of its own has learnt of.
    acquaintances: Mutex<BTreeSet<String>>,
    knows_all: bool,
    /// A log that was written at another address.
    displaced_log: Option<Log>,
    /// Why the node cannot go on.
    failure: watch::Sender<Option<Error>>,
    calls: Calls,
    disk: Arc<dyn Disk>,
    shared_disk: bool,
    shelf: Arc<Shelf>,
    store: Store,
    controller: Option<Controller>,
    /// The leader, as last known.
    leader: watch::Sender<Option<String>>,
    known: watch::Sender<Known>,
    leaving: watch::Sender<bool>,
    store_status: Mutex<StoreStatus>,
    /// Those on the shelf, as last seen. The very first heartbeat tells of them.
    transcripts: Mutex<Vec<(Group, Stamp)>>,
    deals: lead::Deals,
    estates: lead::Estates,
    screening: screening::Screening,
    rating: lead::Rating,
    inputs: inputs::Files,
    proofs: upload_proofs::Proofs,
    caches: caches::Caches,
    revocations: revocations::Revocations,
    farewells: farewells::Farewells,
    /// Whether it has said that the others speak a newer version.
    is_outdated: std::sync::atomic::AtomicBool,
}

/// What this node has heard from the leader.
#[derive(Default)]
struct Known {
    view: View,
    /// When the view came.
    heard: Option<tokio::time::Instant>,
    lease: last_resort::ReadLease,
    roster: Roster,
    /// How many of its members are up.
    up: Option<usize>,
    record: ClusterRecord,
    worker_groups: BTreeMap<Stamp, Arc<WorkerGroup>>,
}

impl Node {
    /// Its disk has been [claimed](stored::claim).
    pub fn new(setup: Setup) -> Result<Arc<Self>> {
        let Setup {
            host,
            address,
            zone,
            capacity,
            founders,
            disk,
            shared_disk,
            place,
            log,
            bootstrap,
            knows_all,
            declared,
        } = setup;
        let kept = stored::unless_damaged(stored::read(&*disk, RECORD_FILE)).needed_at(&place)?;
        let mut record = kept.unwrap_or_else(|| ClusterRecord {
            controllers: founders.clone(),
            ..ClusterRecord::default()
        });
        let is_alone = founders == [&*address] && log.as_ref().is_some_and(|l| l.last().is_none());
        let revocations = revocations::Revocations::read(&*disk, &place, is_alone)?;
        let BootstrapRecord { members: mut acquaintances, revoked } = bootstrap.unwrap_or_default();
        acquaintances.extend(record.members.iter().cloned());
        revocations.add(revoked, None)?;
        let (boot, voters) = (host.random(), record.voters(founders.len()));
        let declared = declared.filter(|_| !shared_disk);
        let identity =
            identity::Identity::read(&*disk, &place, log.as_ref(), &record, voters == 1, declared)?;
        if shared_disk {
            // It has one folder, which cannot be of two lives.
            identity.life.send_replace(Life::FIRST);
        }
        if identity.is_released {
            revocations.cover_releases((!shared_disk || log.is_some()).then_some(&*disk));
        }
        let may_move = voters == 1 && founders == [&*address];
        let (log, displaced_log) = match log {
            Some(log) if shared_disk => (Some(log), None),
            Some(log) if identity::settle(&log, &address, boot, may_move).needed_at(&place)? => {
                (Some(log), None)
            }
            displaced => (None, displaced),
        };
        if let Some(log) = log.as_ref().filter(|log| voters > 1 && identity.lags(log)) {
            // Written before the allegiance is, since only that tells of the move.
            let moved = BTreeSet::from_iter(log.voters().into_iter().flat_map(|v| v.into_values()));
            record.controllers = Vec::from_iter(moved);
            disk.write(RECORD_FILE, &[&stored::seal(&record)]).needed_at(&place)?;
        }
        // The group may have shrunk just before a power cut, and the rest would be awaited for ever.
        if let Some(log) = log.as_ref().filter(|log| voters > 1 && log.last() > record.committed)
            && let [group] = &log.voters()[..]
            && (1..record.controllers.len()).contains(&group.len())
        {
            (record.controllers, record.seats) = (group.values().cloned().collect(), voters);
            record.controllers.sort();
        }
        let id = log.as_ref().map_or(boot, |log| log.id());
        let shelf = Arc::new(Shelf::new(disk.clone(), place));
        let groups = if shared_disk { Vec::new() } else { shelf.groups().unwrap_or_default() };
        let transcripts = upkeep::transcripts(&shelf, groups).into();
        let node = Arc::new_cyclic(|node| {
            let calls = Calls {
                node: node.clone(),
                host: host.clone(),
                address: address.clone(),
                shared_disk,
            };
            Self {
                controller: log.map(|log| {
                    Controller::new(log, Arc::new(calls.clone()), voters, identity.life.subscribe())
                }),
                store: Store::new(Arc::new(calls.clone()), address.clone()),
                shelf,
                transcripts,
                me: Member {
                    id,
                    boot,
                    address,
                    capacity,
                    down_since: None,
                    zone,
                    builds: host.builds(),
                },
                known: watch::Sender::new(Known { record, ..Known::default() }),
                leader: watch::Sender::default(),
                leaving: watch::Sender::new(false),
                store_status: Mutex::default(),
                deals: Default::default(),
                estates: Default::default(),
                screening: Default::default(),
                rating: Default::default(),
                inputs: Default::default(),
                proofs: Default::default(),
                caches: Default::default(),
                revocations,
                farewells: Default::default(),
                is_outdated: false.into(),
                host,
                founders,
                voters,
                identity,
                acquaintances: acquaintances.into(),
                knows_all,
                displaced_log,
                failure: watch::Sender::default(),
                calls,
                disk,
                shared_disk,
            }
        });
        node.note_life_at_start(declared)?;
        node.note_former_id();
        Ok(node)
    }

    /// Returns only if the node cannot go on.
    pub async fn run(self: &Arc<Self>) -> Error {
        let control = async {
            match (&self.controller, &self.displaced_log) {
                (Some(controller), _) => self.run_controller(controller).await,
                (None, Some(log)) => self.start_anew(log).await,
                (None, None) => std::future::pending().await,
            }
        };
        // Tasks of their own, so that a slow disk holds up no heartbeat.
        let mut chores = tokio::task::JoinSet::new();
        chores.spawn(self.clone().beat());
        chores.spawn(self.clone().watch_disk());
        chores.spawn(self.clone().watch_neighbours());
        chores.spawn(self.clone().seek_leader());
        chores.spawn(self.clone().keep_revocations());
        if !self.shared_disk {
            chores.spawn(self.clone().remember());
            chores.spawn(self.clone().keep_lease());
            chores.spawn(self.clone().look_for_rivals());
            chores.spawn(self.clone().greet_founders());
            chores.spawn(self.clone().bury_what_was_given_up());
        }
        if self.keeps_disk() {
            chores.spawn(self.clone().keep_allegiance());
            chores.spawn(self.clone().keep_shelf());
        }
        let mut failure = self.failure.subscribe();
        let found = tokio::select! {
            biased;
            error = control => return error,
            Ok(error) = failure.wait_for(Option::is_some) => {
                return error.clone().expect("it was awaited");
            }
            Some(Err(panic)) = chores.join_next() => return Error::unavailable(panic),
            found = self.settle_life() => found,
            found = self.until_moved() => found,
        };
        // Or one of them could write an older record over that which the move leaves.
        chores.shutdown().await;
        self.make_move(found)
            .await
            .err()
            .unwrap_or(Error::unavailable("its controllers have moved, or are of a new life"))
    }

    /// Answers another node.
    pub async fn serve(&self, request: Bytes) -> Bytes {
        let reply = async {
            let envelope = wire::decode(&request)?;
            self.follow_caller(&request, &envelope);
            Ok::<_, Error>(self.answer(envelope).await)
        };
        let reply = wire::encode(&reply.await);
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
            Request::Leader(ask) => self.answer_as_leader(controller()?, ask).await,
            Request::RaftStatus => {
                if self.known.borrow().record.controllers.contains(&self.me.address) {
                    // One that does without its log must not pass for one whose log is empty.
                    controller()?;
                }
                let log = self.controller.as_ref().map(|controller| &controller.log);
                Ok(wire::encode(&RaftStatus {
                    id: self.me.id,
                    ledger: self.ledger(),
                    vote: log.and_then(Log::vote),
                    last_entry: log.and_then(Log::last),
                    record: self.record(),
                }))
            }
            Request::Greet(greeting) => Ok(wire::encode(&self.hear_greeting(greeting))),
            Request::Farewell(farewell) => {
                self.hear_farewell(&farewell);
                Ok(wire::encode(&self.farewell()))
            }
            Request::Revoked => Ok(wire::encode(&self.revocations.all())),
            Request::Contact => Ok(wire::encode(&self.contact())),
            Request::Salvage(survivors) => Ok(wire::encode(&self.begin_salvage(survivors)?)),
            Request::Led => Ok(wire::encode(&self.end_lease())),
            Request::Logged => {
                let log = &controller()?.log;
                ebbtide_store::blocking(|| Ok(wire::encode(&log.replay()?)))
            }
            Request::Whereabouts => Ok(wire::encode(&self.whereabouts())),
            Request::DescendsFrom(origin) => Ok(wire::encode(&self.descends_from(&origin).await)),
            Request::HasHad(address) => {
                Ok(wire::encode(&self.ask_leader::<bool>(LeaderRequest::HasHad(address)).await?))
            }
            Request::Ping | Request::Watch | Request::Load(_) => Ok(wire::encode(&())),
            Request::CallBack(address) => {
                self.calls.send_within(&address, Request::Ping, REACH_PATIENCE).await
            }
            Request::Reach(nodes, epoch) => Ok(wire::encode(&self.reaches(&nodes, epoch).await)),
            Request::UntilLeading(hold) => {
                Ok(wire::encode(&controller()?.leads_within(hold).await?))
            }
            Request::Fitness(nodes) => Ok(wire::encode(&controller()?.fitness(&nodes).await)),
            Request::HasCompiler => Ok(wire::encode(&self.has_compiler())),
            Request::Build(build, source, isa) => {
                Ok(wire::encode(&self.build_here(build, source, isa).await))
            }
            Request::Compile(build, it) => {
                Ok(wire::encode(&self.compile_here(build, it).await.ok()))
            }
            Request::Shelf(request) => {
                Ok(wire::encode(&self.shelf.in_turn(request, Shelf::serve_peer, DISK_HUNG).await))
            }
            Request::WorkerGroup { epoch, turn, task } => self.work(epoch, turn, task).await,
        }
    }

    /// A shared disk has one writer.
    fn keeps_disk(&self) -> bool {
        !self.shared_disk || self.controller.is_some()
    }

    fn record(&self) -> ClusterRecord {
        self.known.borrow().record.abridged(self.me.boot)
    }

    /// How many nodes the cluster has, up or down.
    fn size(&self) -> usize {
        self.known.borrow().record.members.len().max(self.founders.len())
    }

    fn slack(&self) -> u32 {
        let up = self.known.borrow().up;
        scaling::slack(up.unwrap_or_else(|| self.size()))
    }

    /// The nodes with disks of their own, and whether each is up. Until the leader says, all are.
    fn shelves(&self) -> BTreeMap<String, bool> {
        let known = self.known.borrow();
        let standing = |member: &Member| (member.address.clone(), member.down_since.is_none());
        let mut nodes: BTreeMap<_, _> = match known.heard {
            _ if self.shared_disk => BTreeMap::new(),
            Some(_) => known.roster.members.iter().map(standing).collect(),
            None => known.record.members.iter().map(|address| (address.clone(), true)).collect(),
        };
        nodes.extend(known.lease.survivors.iter().map(|address| (address.clone(), true)));
        nodes.insert(self.me.address.clone(), true);
        nodes
    }

    /// Those too that a new ledger has yet to hear of.
    fn everyone(&self) -> Vec<String> {
        let mut nodes = BTreeSet::from_iter(self.shelves().into_keys());
        if !self.shared_disk {
            nodes.extend(self.acquaintances.lock().unwrap().iter().cloned());
        }
        Vec::from_iter(nodes)
    }

    fn shelves_up(&self) -> usize {
        let draining = self.draining();
        self.shelves().into_iter().filter(|(node, up)| *up && !draining.contains(node)).count()
    }

    /// From three nodes on, two copies come before any promise, however many nodes are down.
    /// Drained nodes take none, so draining all but one leaves one copy.
    fn copies(&self, wanted: usize) -> Copies {
        let (nodes, up) = (self.size(), self.shelves_up());
        let draining = self.draining();
        let drained = self.shelves().into_keys().filter(|node| draining.contains(node)).count();
        let is_large = !self.shared_disk && nodes >= 3;
        let required = if is_large { nodes.saturating_sub(drained) } else { up }.clamp(1, 2);
        Copies { required, wanted: wanted + ebbtide_store::extra_copies(nodes) }
    }

    /// A result cannot be sent again, so it does not make do with one copy while drained nodes are
    /// still there. Once they are switched off, the cluster has shrunk.
    fn result_copies(&self) -> Copies {
        let (usual, draining) = (self.copies(DURABLE_COPIES), self.draining());
        let gone = self.shelves().into_iter().filter(|(node, up)| !up && draining.contains(node));
        let is_large = !self.shared_disk && self.size() >= 3 + gone.count();
        Copies { required: if is_large { 2 } else { usual.required }, ..usual }
    }

    fn some_are_down(&self) -> bool {
        let down = |member: &Member| member.down_since.is_some();
        !self.shared_disk && self.known.borrow().roster.members.iter().any(down)
    }

    /// One that has started again was down too, though the leader may never have said so.
    async fn until_down(&self, address: &str) {
        let standing = |known: &Known| {
            let member = known.roster.members.iter().find(|member| member.address == address);
            member.map(|member| (member.boot, member.down_since.is_some()))
        };
        let first = standing(&self.known.borrow());
        let has_gone = |(boot, is_down)| is_down || first.is_some_and(|first| first.0 != boot);
        _ = self.known.subscribe().wait_for(|known| standing(known).is_some_and(has_gone)).await;
    }

    async fn remember(self: Arc<Self>) {
        let whole = || self.known.borrow().record.clone();
        let mut kept = whole();
        loop {
            sleep(RECORD_INTERVAL * self.slack()).await;
            let record = whole();
            let write = || self.disk.write(RECORD_FILE, &[&stored::seal(&record)]);
            // A record with no allegiance beside it would pass for an earlier release's.
            if record != kept && self.write_allegiance() && ebbtide_store::blocking(write).is_ok() {
                kept = record;
            }
            if kept.voters(self.founders.len()) != self.voters {
                let why = "its cluster has another number of controllers than its file names";
                self.failure.send_replace(Some(Error::unavailable(why)));
            }
        }
    }
}
