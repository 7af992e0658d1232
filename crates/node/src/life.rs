//! How a folder comes to be of a [`Life`].
//!
//! After an upgrade or a declared return its life is pending. Such controllers elect a leader among
//! themselves, which logs a new life before it answers anyone. The other pending folders follow. A
//! folder of any other life is refused, until the operator names the life that it is to join.
//!
//! A restore that replaces a lost cluster finds the nodes running. The leader takes the new life at
//! once, and every other node of its ledger when it next hears from one that has.

use super::moving::{Move, Whereabouts};
use super::{Node, RECORD_FILE, Request};
use ebbtide_controller::ledger::{Life, Moment, Origin};
use ebbtide_controller::{Controller, LeaderRequest, LedgerId, Log, OfflineLedger};
use ebbtide_protocol::timeouts::{
    ELECTION_PATIENCE, REJOIN_GRACE, SEARCH_INTERVAL, SURVEY_INTERVAL,
};
use ebbtide_protocol::tokens::Revoked;
use ebbtide_protocol::{At, Error, Result, stored};
use ebbtide_store::blocking;
use std::collections::{BTreeMap, BTreeSet};
use std::io;
use tokio::time::{Instant, sleep};

/// Begins the name of the folder with what a node has set aside of a life.
pub(super) const GIVEN_UP: &str = "given-up.";

/// What the operator has said of a folder.
#[derive(Clone, Copy, Debug)]
pub enum Declared {
    /// It is part of a backup, and all that was done since is given up.
    Restored,
    /// It is to join this life.
    Life(Life),
}

impl Node {
    pub fn life(&self) -> Life {
        *self.identity.life.borrow()
    }

    fn set_life(&self, life: Life) {
        if self.identity.life.send_replace(life) != life {
            tracing::info!(event = "life_joined", %life);
        }
    }

    /// A log that gets entries must not pass for a release's, and a return is declared only once.
    pub(super) fn note_life_at_start(&self, declared: Option<Declared>) -> Result<()> {
        if let Some(log) = self.any_log().filter(|_| !self.shared_disk && self.ledger().is_none()) {
            self.bind_life(log).at("the controller's log")?;
        }
        if let Some(Declared::Restored) = declared { self.note_allegiance() } else { Ok(()) }
    }

    /// An empty folder gets its life with its ledger.
    pub(super) fn take_first_life(&self, life: Life) {
        if self.ledger().is_none() {
            self.set_life(life);
        }
    }

    /// A lone controller that has lost its disk takes the life of the first node that comes to follow it.
    pub(super) fn recall_life(&self, life: Life) {
        if self.life() == Life::FIRST && self.known.borrow().record.members.len() <= 1 {
            self.set_life(life);
        }
    }

    /// Whether the node is to have no dealings with one of that life. An empty folder has none yet.
    pub(super) fn is_apart_from(&self, life: Life) -> bool {
        self.ledger().is_some_and(|ledger| {
            life.replaced(ledger) != self.life().replaced(ledger) || self.identity.wanted.is_some()
        })
    }

    /// For the restore of a backup that has this cluster's keys, with its last change and its
    /// revocations. The machines that it was taken from may start again, and must then be refused.
    pub async fn replace_cluster_of(&self, moment: Moment, revoked: &Revoked) -> Result<()> {
        let [ledger, _] = self.issuers().await?;
        if self.shared_disk
            || revoked.covers(ledger)
            || self.life().replaced(ledger.0) == self.life()
        {
            return Ok(());
        }
        self.ask_leader::<bool>(LeaderRequest::Replaces(moment)).await.map(drop)
    }

    pub(super) fn begin_replacement(&self) -> Result<()> {
        self.set_life(self.life().replaced(self.ledger().ok_or_else(Error::no_leader)?));
        self.note_allegiance()
    }

    /// To be given the life of a node of the same ledger.
    pub(super) fn follow_replacement(&self, life: Life) {
        let own = self.life();
        if life != own && self.ledger().is_some_and(|ledger| own.replaced(ledger) == life) {
            // The write is tried again later.
            _ = self.begin_replacement();
        }
    }

    /// For a lone controller that has lost its disk. A machine that its cluster has been refusing
    /// may well call first, so a life that the operator has begun goes before any other.
    pub(super) async fn recall_chosen_life(&self, members: &[String]) {
        let others = members.iter().filter(|&address| *address != self.me.address);
        let lives = self.whereabouts_of(others.collect()).await.into_values().map(|it| it.life);
        let chosen = lives.filter(|it| !it.is_pending() && (it.is_return() || it.is_replacement()));
        if let [life] = Vec::from_iter(BTreeSet::from_iter(chosen))[..] {
            self.take_first_life(life);
        }
    }

    pub(super) fn has_settled_life(&self) -> bool {
        !self.life().is_pending() && self.identity.wanted.is_none()
    }

    /// Gives the error, and logs it once. Lives that are about to be one are no news, and one that
    /// is pending has no id yet that the operator could name.
    pub(super) fn refuse_life(&self, address: &str, theirs: Life) -> Error {
        let own = self.life();
        if !own.is_pending() && !theirs.precedes(own) {
            self.identity.outsiders.lock().unwrap().insert(address.into());
        }
        if !own.precedes(theirs) && !theirs.is_pending() && self.identity.wanted.is_none() {
            self.tell_of_life(address, theirs);
        }
        Error::Unavailable(format!("node {address} is of another life of the cluster"))
    }

    fn tell_of_life(&self, address: &str, theirs: Life) {
        if self.identity.other_lives.lock().unwrap().insert(theirs) {
            let (own, reason) = (
                self.life(),
                "an upgrade, a restore or a return to a backup lies between the two folders: start \
                 the nodes of the life that is given up with --life and the one to keep",
            );
            tracing::error!(event = "another_life", address, %own, %theirs, reason);
        }
    }

    /// Returns only if the node must give up its log.
    pub(super) async fn settle_life(&self) -> Move {
        let (mut life, wanted) = (self.identity.life.subscribe(), self.identity.wanted);
        let (start, mut has_told) = (Instant::now(), false);
        loop {
            _ = life.wait_for(|life| life.is_pending() || wanted.is_some()).await;
            let (own, others) = (self.life(), self.acquaintances_now().await);
            let is_sought = |it: &Whereabouts| match wanted {
                Some(wanted) => it.life == wanted,
                None => own.precedes(it.life) && it.ledger == self.ledger(),
            };
            let log = self.controller.as_ref().map(|it| &it.log).filter(|log| log.last().is_some());
            // Only a lone controller makes a ledger from the store. Others would be left with no log.
            let can_lead = |it: &Whereabouts| self.voters == 1 || it.log.is_some() || it.has_leader;
            let is_viable =
                wanted.is_none() || others.values().any(|it| is_sought(it) && can_lead(it));
            if let Some(wanted) = wanted.filter(|_| !is_viable && start.elapsed() > REJOIN_GRACE)
                && !std::mem::replace(&mut has_told, true)
            {
                let reason = "no controller of that life answers, so this folder is left as it is: \
                              start one, or keep the life that has the controllers";
                tracing::error!(event = "awaiting_a_life", life = %wanted, reason);
            }
            for (address, it) in others.iter().filter(|(_, it)| is_sought(it) && is_viable) {
                let Some(ledger) = it.ledger else { continue };
                if wanted.is_none() && own.is_return() && it.has_leader {
                    // A life that this machine has been in already is that of an earlier return.
                    let ask = Request::HasHad(self.me.address.clone());
                    match self.calls.call_any(address, ask, SEARCH_INTERVAL).await {
                        Ok(false) => {}
                        Ok(true) => {
                            self.tell_of_life(address, it.life);
                            break;
                        }
                        Err(_) => continue,
                    }
                }
                // Without a leader, that node may be left from an earlier return to the same backup.
                // A log that has not begun the life may be of a copy, which Raft cannot tell.
                let is_logged = |log: &Log| log.replay().is_ok_and(|l| l.life() == Some(it.life));
                if wanted.is_none() && blocking(|| log.map_or(it.has_leader, is_logged)) {
                    self.set_life(it.life);
                    break;
                } else if wanted.is_some() || it.has_leader {
                    if wanted.is_some() {
                        self.label_own_results().await;
                    }
                    return Move::Life(it.life, ledger);
                } else if start.elapsed() > ELECTION_PATIENCE {
                    self.tell_of_life(address, it.life);
                }
            }
            if let Some(controller) = self.controller.as_ref().filter(|_| wanted.is_none())
                && self.life() == own
                && let Ok(life) = self.draw_life(controller, own).await
            {
                self.set_life(life);
            }
            self.write_allegiance();
            sleep(SURVEY_INTERVAL * self.slack()).await;
        }
    }

    async fn acquaintances_now(&self) -> BTreeMap<String, Whereabouts> {
        self.whereabouts_of(self.known_addresses().iter().collect()).await
    }

    fn known_addresses(&self) -> BTreeSet<String> {
        let record = self.acquainted_record();
        record.controllers.into_iter().chain(record.members).chain(self.founders.clone()).collect()
    }

    /// Fails unless this controller leads.
    async fn draw_life(&self, controller: &Controller, own: Life) -> Result<Life> {
        let (begun, origin) = controller.origin().await?;
        if let Some(life) = begun.filter(|&life| own.precedes(life)) {
            return Ok(life);
        }
        let sequel = self.find_sequel(own, origin).await?;
        controller.begin_life(sequel.unwrap_or(own.drawn(self.host.random()))).await
    }

    /// The one life that has gone on from this ledger, which is then merely an old disk's. A return
    /// has been declared not to be that.
    async fn find_sequel(&self, own: Life, origin: Origin) -> Result<Option<Life>> {
        if own.is_return() {
            return Ok(None);
        }
        let start = Instant::now();
        let others = loop {
            let is_last = start.elapsed() > REJOIN_GRACE;
            let others = self.acquaintances_now().await;
            if others.len() >= self.known_addresses().len() || is_last {
                break others;
            }
            sleep(SURVEY_INTERVAL).await;
        };
        let later = others.into_iter().filter(|(_, it)| own.precedes(it.life));
        let mut sequels = Vec::new();
        for (life, address) in BTreeMap::from_iter(later.map(|(address, it)| (it.life, address))) {
            let ask = Request::DescendsFrom(origin.clone());
            if self.calls.call_any(&address, ask, SEARCH_INTERVAL * self.slack()).await? {
                sequels.push(life);
            }
        }
        Ok(sequels.pop().filter(|_| sequels.is_empty()))
    }

    /// By the latest transcript of this node's life.
    pub(super) async fn descends_from(&self, origin: &Origin) -> bool {
        let ledger = OfflineLedger::find(&self.store, self.everyone(), async { Vec::new() }).await;
        ledger.is_some_and(|ledger| ledger.descends_from(origin))
    }

    /// Leaves the folder as the oldest possible disk of that life. It keeps its id, so that it can
    /// help to make a majority there. The node must then start again.
    pub(super) fn join_life(&self, life: Life, ledger: LedgerId) -> Result<()> {
        let aside = format!("{GIVEN_UP}{}", self.life());
        if let Some(log) = self.any_log().filter(|log| log.last().is_some()) {
            let copy = || self.disk.write(&format!("{aside}/raft.redb"), &[&self.host.read_log()?]);
            blocking(copy).at(&aside)?;
            // A lone controller founds another ledger, and a displaced log's id is not this node's.
            let emptied = match self.voters > 1 && log.id() == self.me.id {
                true => log.forget(&self.me.address),
                false => log.renew(self.me.id, &self.me.address),
            };
            emptied.at("the controller's log")?;
        }
        if self.identity.wanted.is_some() {
            // So that the folder is there even if the node has neither a log nor a transcript.
            let record = stored::seal(&self.known.borrow().record);
            blocking(|| self.disk.write(&format!("{aside}/{RECORD_FILE}"), &[&record]))
                .at(&aside)?;
            blocking(|| self.move_transcripts(&aside)).at(&aside)?;
            self.inherit(|_| None)?;
        }
        self.known.send_modify(|known| known.record.committed = None);
        let record = stored::seal(&self.known.borrow().record);
        blocking(|| self.disk.write(RECORD_FILE, &[&record])).at(RECORD_FILE)?;
        self.set_life(life);
        self.adopt(ledger)?;
        self.note_allegiance()
    }

    fn move_transcripts(&self, aside: &str) -> io::Result<()> {
        let groups = self.shelf.groups().map_err(io::Error::other)?;
        for group in groups.into_iter().filter(|group| group.is_log()).map(|g| g.folder()) {
            for piece in self.disk.list(&group)? {
                let bytes = self.disk.read(&format!("{group}/{piece}"))?.unwrap_or_default();
                self.disk.write(&format!("{aside}/{group}.{piece}"), &[&bytes])?;
            }
            self.disk.remove(&group)?;
        }
        Ok(())
    }
}
