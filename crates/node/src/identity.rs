//! Which ledger this node belongs to, and whose word it takes for deleting what.
//!
//! A cluster's key does not tell one ledger from another, since wiped controllers could found a
//! second with it. So every request and reply names its sender's ledger, and a node deals with no
//! other. Only a lone controller, whose log has no other copy, and controllers that have
//! [moved](super::moving) are followed to a new ledger.

use super::life::Declared;
use super::moving::are_kin;
use super::{Node, Request};
use bytes::Bytes;
use ebbtide_controller::ledger::{Boot, Life, NodeId, RESULT_SERIAL};
use ebbtide_controller::{
    ClusterRecord, Controller, Former, LedgerId, Log, LogId, RELEASED_LEDGER,
};
use ebbtide_persist::Verdict;
use ebbtide_protocol::timeouts::UPKEEP_INTERVAL;
use ebbtide_protocol::{At, Error, Result, stored};
use ebbtide_store::{Disk, Fate, Group, blocking};
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::sync::{Arc, Mutex};
use tokio::sync::watch;
use tokio::time::sleep;

const FILE: &str = "allegiance";

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Allegiance {
    ledger: Option<LedgerId>,
    /// The groups that the ledger may never have heard of, each with the one that has, if any. That
    /// it does not list them is no reason to delete them.
    inherited: BTreeMap<Group, Option<LedgerId>>,
    /// Where the node has last joined, so that a drain goes with its folder.
    address: Option<String>,
    /// With which it joined there, and whether it last heard that it is drained.
    boot: Option<Boot>,
    #[serde(default)]
    is_drained: bool,
    /// Until that is known: the id that its log had when this version found it. A move renews that.
    former_id: Option<NodeId>,
    /// With the format of the version that it was lived under.
    life: Option<(u32, Life)>,
}

pub struct Identity {
    pub former: Former,
    pub life: watch::Sender<Life>,
    /// The life that the operator has named, if it is another.
    pub wanted: Option<Life>,
    /// Those that have been complained of.
    pub other_lives: Mutex<BTreeSet<Life>>,
    /// The addresses at which they were met.
    pub outsiders: Mutex<BTreeSet<String>>,
    /// Whether a release that named no lives had the folder last.
    pub is_released: bool,
    allegiance: Mutex<Allegiance>,
    /// Held while the file is written.
    written: Mutex<Allegiance>,
    /// The other ledger that was last complained of.
    stranger: Mutex<Option<LedgerId>>,
}

/// A request, as it travels.
#[derive(Serialize, Deserialize)]
pub struct Envelope {
    pub ledger: Option<LedgerId>,
    pub life: Life,
    /// Whether its sender follows any ledger at that address, which is its lone controller's.
    pub follows: bool,
    /// The newest entry that its sender has heard to be committed.
    pub committed: Option<LogId>,
    pub to: String,
    pub request: Request,
}

#[derive(Serialize, Deserialize)]
pub struct Reply {
    pub ledger: Option<LedgerId>,
    pub life: Life,
    /// Whether it comes from a leader whose log lacks the envelope's entry, as on an old disk.
    pub has_forgotten: bool,
    /// If it comes from a leader, that one's term or a later one.
    pub term: Option<u64>,
    pub answer: Result<Bytes>,
}

impl Identity {
    pub fn read(
        disk: &dyn Disk,
        place: &str,
        log: Option<&Log>,
        record: &ClusterRecord,
        is_lone: bool,
        declared: Option<Declared>,
    ) -> Result<Self> {
        let file = stored::read::<Allegiance, _>(disk, FILE);
        let has_file = !matches!(file, Ok(None));
        let (written, ledger) = match file {
            Ok(Some(kept)) => (kept.clone(), kept.ledger),
            Ok(None) if record.committed.is_none() => Default::default(),
            Ok(None) => (Allegiance::default(), log.and_then(Log::bond).or(Some(RELEASED_LEDGER))),
            Err(error) if Verdict::of(&error) == Verdict::Damaged => {
                (Allegiance::default(), log.and_then(Log::bond))
            }
            Err(error) => return Err(error).needed_at(place),
        };
        let logged = log.and_then(Log::ledger);
        if !is_lone && ledger.zip(logged).is_some_and(|(one, other)| !are_kin(one, other)) {
            return Err(Error::Rejected(format!(
                "{place}: its raft.redb and its store belong to two different clusters"
            )));
        }
        let (ledger, id) = (ledger.or(logged), written.former_id.or(log.map(Log::id)));
        let former_id = id.filter(|_| ledger.is_some() && written.address.is_none());
        let allegiance = Allegiance { ledger, former_id, ..written.clone() };
        let (boot, was_drained) = (written.boot, written.is_drained);
        let former = Former { address: written.address.clone(), id, boot, was_drained };
        let kept = written.life.or(log.and_then(Log::life));
        let found = match kept {
            // Its cluster may be running still, with the same log.
            Some((format, life)) if stored::is_spoken(format) => life,
            Some((_, life)) => life.next(false),
            None => Life::after_a_release(has_file),
        };
        let has_joined =
            |life: Life| life == found || ledger.map(|it| life.replaced(it)) == Some(found);
        let (life, wanted) = match declared {
            _ if allegiance.ledger.is_none() => (Life::FIRST, None),
            Some(Declared::Restored) => (found.next(true), None),
            Some(Declared::Life(named)) if !has_joined(named) => (found, Some(named)),
            _ => (found, None),
        };
        Ok(Self {
            former,
            life: watch::Sender::new(life),
            wanted,
            other_lives: Mutex::default(),
            outsiders: Mutex::default(),
            is_released: allegiance.ledger.is_some() && kept.is_none(),
            allegiance: allegiance.into(),
            written: written.into(),
            stranger: None.into(),
        })
    }

    /// That of the last leader whom the node has heard.
    pub fn followed(&self) -> Option<LedgerId> {
        self.allegiance.lock().unwrap().ledger
    }

    /// Whether the log has gone to another ledger, whose leader the node has yet to hear.
    pub fn lags(&self, log: &Log) -> bool {
        are_strangers(self.followed(), log.ledger())
    }
}

/// Ties a log's id to one address, so that no two machines share an id and the controllers call
/// the right one. Tells whether the log is this node's. If not, it may still be needed at its old
/// address, so it is kept until the cluster has shown that it does without.
pub fn settle(log: &Log, address: &str, new_id: NodeId, may_move: bool) -> io::Result<bool> {
    match log.address() {
        Some(old) if old == address => {}
        // It may be a copy whose original still runs. Only nodes whose files name it will follow.
        Some(_) if may_move && log.last().is_some() => {
            log.fork(new_id.max(1), address, &BTreeMap::new())?
        }
        _ if may_move => {}
        _ if log.last().is_none() => log.renew(new_id, address)?,
        Some(old) => {
            tracing::warn!(event = "address_changed", from = old);
            return Ok(false);
        }
        None => {}
    }
    log.set_address(address).map(|()| true)
}

pub fn are_strangers(one: Option<LedgerId>, other: Option<LedgerId>) -> bool {
    one.zip(other).is_some_and(|(one, other)| one != other)
}

impl Node {
    /// `None` until the node has been part of a cluster.
    pub fn ledger(&self) -> Option<LedgerId> {
        self.logged_ledger().or_else(|| self.identity.followed())
    }

    fn logged_ledger(&self) -> Option<LedgerId> {
        self.controller.as_ref()?.log.ledger()
    }

    /// Gives a node that has moved, or is a clone, a log of its own once a leader has taken it in.
    pub(super) async fn start_anew(&self, log: &Log) -> Error {
        self.joined().await;
        match log.renew(self.me.id, &self.me.address) {
            Ok(()) => Error::unavailable("it has a new address, and so a new log"),
            Err(error) => Error::unavailable(error),
        }
    }

    pub(super) fn envelope(&self, to: &str, request: Request) -> Envelope {
        let committed = self.known.borrow().record.committed;
        let follows = self.voters == 1 && self.founders == [to] && self.logged_ledger().is_none();
        let (ledger, life) = (self.ledger(), self.life());
        Envelope { ledger, life, follows, committed, to: to.into(), request }
    }

    pub(super) async fn answer(&self, envelope: Envelope) -> Reply {
        let (committed, is_for_leader) =
            (envelope.committed, matches!(envelope.request, Request::Leader(_)));
        let leader = self.controller.as_ref().filter(|_| is_for_leader);
        let answer = async {
            self.admit(&envelope)?;
            if let Some((controller, entry)) = leader.zip(committed) {
                controller.check_memory(entry).await;
            }
            self.handle(envelope.request).await
        };
        let answer = answer.await;
        let leader = leader.filter(|_| answer.is_ok());
        let has_forgotten = leader.zip(committed).is_some_and(|(c, entry)| c.log.lacks(entry));
        let term = leader.and_then(Controller::term);
        Reply { ledger: self.ledger(), life: self.life(), has_forgotten, term, answer }
    }

    fn admit(&self, Envelope { ledger, life, follows, to, request, .. }: &Envelope) -> Result<()> {
        if are_strangers(*ledger, self.ledger()) {
            match request {
                Request::Greet(greeting) => self.yield_to(greeting),
                // It may lead this node's own controllers, which have moved.
                Request::Led => self.end_lease(),
                _ if *follows => self.recall_life(*life),
                _ => {}
            }
            return Err(Error::unavailable("that node belongs to another cluster"));
        }
        if ledger.is_some() && self.is_apart_from(*life) {
            return Err(Error::unavailable("that node is of another life of the cluster"));
        }
        self.follow_replacement(*life);
        match (request, ledger, &self.controller) {
            (Request::Leader(_), ..) if !self.has_settled_life() => Err(Error::no_leader()),
            // A disk that is reached under two addresses must not count as two copies.
            (Request::Shelf(_), ..) if *to != self.me.address => {
                Err(Error::Unavailable(format!("node {to} is now {}", self.me.address)))
            }
            (Request::Shelf(_) | Request::WorkerGroup { .. }, &Some(ledger), _) => {
                self.take_first_life(*life);
                self.adopt(ledger)
            }
            (Request::Raft(id, _), &Some(ledger), Some(controller)) if *id == self.me.id => {
                self.take_first_life(*life);
                let log = &controller.log;
                let bound = self.bind_life(log).and_then(|()| log.bind(ledger));
                // The log may stay closed, and Raft would get no message by which to find that out.
                bound.at("the controller's log").inspect_err(|error| {
                    self.failure.send_replace(Some(Error::unavailable(error)));
                })
            }
            _ => Ok(()),
        }
    }

    /// Sends a request by `post`, and takes the reply unless it comes from another cluster.
    pub(super) async fn exchange<F: Future<Output = Result<Reply>>>(
        &self,
        from: &str,
        request: Request,
        post: impl FnOnce(Envelope) -> F,
    ) -> Result<Bytes> {
        let is_from_leader = matches!(request, Request::Leader(_));
        let envelope = self.envelope(from, request);
        if let Some(life) = self.identity.wanted {
            return Err(Error::Unavailable(format!("this node has yet to find the life {life}")));
        }
        let (committed, follows) = (envelope.committed, envelope.follows);
        let last = self.controller.as_ref().and_then(|controller| controller.log.last());
        let reply = post(envelope).await?;
        let Some(theirs) = reply.ledger else { return reply.answer };
        if are_strangers(reply.ledger, self.ledger()) {
            if follows && (reply.life == self.life() || self.life().precedes(reply.life)) {
                self.adopt(theirs)?;
            } else if follows || reply.life.is_replacement() {
                return Err(self.refuse_life(from, reply.life));
            } else if self.identity.stranger.lock().unwrap().replace(theirs) != Some(theirs) {
                tracing::error!(event = "another_cluster_answers", address = from);
            }
            return Err(Error::Unavailable(format!("node {from} belongs to another cluster")));
        }
        if self.is_apart_from(reply.life) {
            return Err(self.refuse_life(from, reply.life));
        }
        self.follow_replacement(reply.life);
        if is_from_leader && reply.answer.is_ok() {
            self.take_first_life(reply.life);
            self.adopt(theirs)?;
        }
        if let Some((controller, term)) = self.controller.as_ref().zip(reply.term) {
            controller.hear_of(term, last);
        }
        if reply.has_forgotten && self.known.borrow().record.committed == committed {
            tracing::warn!(event = "ledger_went_back");
            self.inherit(|_| None)?;
            self.known.send_modify(|known| known.record.committed = None);
        }
        reply.answer
    }

    pub(super) fn adopt(&self, ledger: LedgerId) -> Result<()> {
        let former = self.identity.followed();
        if former == Some(ledger) {
            return Ok(());
        }
        if former.is_some() {
            tracing::warn!(event = "following_a_new_ledger");
            self.known.send_modify(|known| known.record.committed = None);
        }
        self.inherit(|allegiance| allegiance.ledger.replace(ledger))
    }

    /// Marks all that is on the shelf as known to the ledger that `change` gives. A result or a
    /// transcript needs no mark, since no ledger calls one dead that it has not known.
    pub(super) fn inherit(
        &self,
        change: impl FnOnce(&mut Allegiance) -> Option<LedgerId>,
    ) -> Result<()> {
        let groups = if self.keeps_disk() { self.shelf.groups()? } else { Vec::new() };
        {
            let mut allegiance = self.identity.allegiance.lock().unwrap();
            let owner = change(&mut allegiance);
            for group in groups.into_iter().filter(|g| g.serial != RESULT_SERIAL && !g.is_log()) {
                let known_to = allegiance.inherited.entry(group).or_insert(owner);
                *known_to = known_to.filter(|_| owner.is_some());
            }
        }
        self.write_allegiance();
        Ok(())
    }

    /// Spares what the ledger calls dead only because it has never known it.
    pub(super) fn spare_inherited(&self, fates: &mut [(Group, Fate)]) {
        let mut allegiance = self.identity.allegiance.lock().unwrap();
        let Allegiance { ledger, inherited, .. } = &mut *allegiance;
        for (group, fate) in fates {
            match (inherited.get(group), *fate) {
                (None, _) | (_, Fate::Open) => {}
                (Some(owner), Fate::Dead) if owner != ledger => *fate = Fate::Open,
                _ => _ = inherited.remove(group),
            }
        }
    }

    /// In a task of its own, so that a write which hangs holds up no drain.
    pub(super) async fn keep_allegiance(self: Arc<Self>) {
        self.joined().await;
        loop {
            self.write_allegiance();
            sleep(UPKEEP_INTERVAL * self.slack()).await;
        }
    }

    /// The log's head is a second copy.
    pub(super) fn bind_life(&self, log: &Log) -> io::Result<()> {
        log.set_life((stored::version(), self.life()))
    }

    /// If the log has just been renewed, nothing else says which member this folder was.
    pub(super) fn note_former_id(&self) {
        let former = self.identity.allegiance.lock().unwrap().former_id;
        if self.controller.is_some() && former.is_some_and(|id| id != self.me.id) {
            self.write_allegiance();
        }
    }

    /// For a change that the next start must not miss.
    pub(super) fn note_allegiance(&self) -> Result<()> {
        let failure = || Error::unavailable("it cannot note its ledger's id and life");
        self.write_allegiance().then_some(()).ok_or_else(failure)
    }

    /// A full disk must not keep a node out, so a failure waits for the next call. A node that
    /// restarts before then meets the change again, and inherits again. Tells whether it is written.
    pub(super) fn write_allegiance(&self) -> bool {
        if !self.keeps_disk() {
            return false;
        }
        blocking(|| {
            let mut written = self.identity.written.lock().unwrap();
            let has_joined = self.known.borrow().heard.is_some();
            if has_joined && !self.shared_disk {
                let is_drained =
                    self.known.borrow().roster.notices.drained.contains_key(&self.me.address);
                let mut allegiance = self.identity.allegiance.lock().unwrap();
                (allegiance.boot, allegiance.is_drained) = (Some(self.me.boot), is_drained);
                (allegiance.address, allegiance.former_id) = (Some(self.me.address.clone()), None);
            }
            let mut now = self.identity.allegiance.lock().unwrap().clone();
            now.life = now.ledger.map(|_| (stored::version(), self.life()));
            if let Some(log) = self.any_log().filter(|_| !self.shared_disk) {
                _ = self.bind_life(log);
            }
            // The log's head is a second copy of the id, once no founding can be under way.
            let ledger = now.ledger.filter(|_| has_joined);
            if let Some((controller, ledger)) = self.controller.as_ref().zip(ledger) {
                _ = controller.log.bind(ledger);
            }
            // Damage that is found only at a start would leave all that is on the shelf inherited.
            let kept = stored::read::<Allegiance, _>(&*self.disk, FILE);
            if kept.is_err_and(|error| Verdict::of(&error) == Verdict::Damaged) {
                *written = Allegiance::default();
            }
            if *written != now && self.disk.write(FILE, &[&stored::seal(&now)]).is_ok() {
                written.clone_from(&now);
            }
            *written == now
        })
    }
}
