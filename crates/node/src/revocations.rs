//! Every node's own copy of the revocations. A token proves itself, so if the ledger alone knew of
//! them, a lone controller that lost its log would let revoked users in again.
//!
//! Any one member may be the only one to know of a revocation. So a ledger that replaces a lost one
//! honours no earlier token until each has given its copy, or the operator has given up on it.

use super::{Node, Request};
use ebbtide_controller::ledger::{Command, Notices};
use ebbtide_persist::Verdict;
use ebbtide_protocol::credentials::ADMIN;
use ebbtide_protocol::timeouts::{REVOCATION_RETRY, SURVEY_PATIENCE};
use ebbtide_protocol::tokens::{HEARD, Issuer, Revoked};
use ebbtide_protocol::{At, Change, Error, Result, stored};
use ebbtide_store::{Disk, blocking};
use futures::future::join_all;
use std::collections::BTreeSet;
use std::sync::{Arc, Mutex};
use tokio::time::sleep;

const FILE: &str = "revocations";

/// It only ever grows.
pub struct Revocations {
    known: Mutex<Revoked>,
    /// Held while the file is written. `None` if the file is damaged.
    written: Mutex<Option<Revoked>>,
}

impl Revocations {
    /// With `is_last_copy`, no ledger can make up for a damaged file.
    pub fn read(disk: &dyn Disk, place: &str, is_last_copy: bool) -> Result<Self> {
        let written = match stored::read::<Revoked, _>(disk, FILE) {
            Err(error) if Verdict::of(&error) == Verdict::Damaged && is_last_copy => {
                return Err(Error::Rejected(format!(
                    "{place}: both the log and the list of revoked users are lost. Delete \
                     store/{FILE}, start the node, and revoke those users again"
                )));
            }
            Err(error) if Verdict::of(&error) == Verdict::Damaged => None,
            read => Some(read.needed_at(place)?.unwrap_or_default()),
        };
        Ok(Self { known: written.clone().unwrap_or_default().into(), written: written.into() })
    }

    /// A release's folder has what was known against the tokens that name no ledger.
    pub fn cover_releases(&self, disk: Option<&dyn Disk>) {
        // If this disk has no room, the ledger gets the entry from memory.
        self.known.lock().unwrap().raise(Issuer::RELEASES.entry(), 0);
        _ = self.add(Revoked::default(), disk);
    }

    pub fn with<T>(&self, read: impl FnOnce(&Revoked) -> T) -> T {
        read(&self.known.lock().unwrap())
    }

    pub fn all(&self) -> Revoked {
        self.known.lock().unwrap().clone()
    }

    /// Returns once the disk, if one is given, has these too.
    pub fn add(&self, news: Revoked, disk: Option<&dyn Disk>) -> Result<()> {
        self.known.lock().unwrap().add(&news);
        let Some(disk) = disk else { return Ok(()) };
        blocking(|| {
            let mut written = self.written.lock().unwrap();
            let known = self.known.lock().unwrap().clone();
            if written.as_ref() != Some(&known) {
                disk.write(FILE, &[&stored::seal(&known)]).at("the list of revoked users")?;
                *written = Some(known);
            }
            Ok(())
        })
    }
}

impl Node {
    /// The leader does this before it says that a revocation is done.
    pub(super) fn keep_revoked(&self, revoked: Revoked) -> Result<()> {
        self.revocations.add(revoked, self.keeps_disk().then_some(&*self.disk))
    }

    /// What this node knew before a ledger had granted anything voids none of that ledger's tokens.
    fn copy_revoked(&self, mut told: Revoked) -> Result<()> {
        if let Some(ledger) = self.ledger() {
            self.revocations.with(|own| told.exempt(Issuer(ledger), own));
        }
        self.keep_revoked(told)
    }

    /// Copies the ledger's revocations, and gives it back any that it has lost.
    pub(super) async fn keep_revocations(self: Arc<Self>) {
        let in_ledger = || self.known.borrow().roster.notices.revoked.clone();
        let lacking = || {
            let own = [Some(&self.me.address), self.identity.former.address.as_ref()];
            let awaited = self.awaited().into_iter().filter(|(_, at)| own.contains(&Some(at)));
            let news = self.revocations.all().beyond(&in_ledger()).into_iter();
            Vec::from_iter(news.chain(awaited.map(|(name, _)| (name, HEARD))))
        };
        let (mut news, mut stamp) = (self.known.subscribe(), None);
        loop {
            let changed = news.wait_for(|k| k.heard.is_some() && Some(k.roster.stamp) != stamp);
            stamp = changed.await.ok().map(|known| known.roster.stamp);
            while self.copy_revoked(in_ledger()).is_err() || !lacking().is_empty() {
                sleep(REVOCATION_RETRY).await;
                for (user, until) in lacking() {
                    // In order, so that no issuer's entry comes before its revocations.
                    if self.log_revocation(user, until).await.is_err() {
                        break;
                    }
                }
            }
        }
    }

    /// For a controller that is about to go on with a log whose end may be missing. That may have added
    /// members, so only `salvage` ends the wait.
    pub(super) fn await_members(&self, is_awaited: impl Fn(&str) -> bool) -> Result<()> {
        let (mut awaited, mut members) = (Revoked::default(), self.everyone());
        members.push("any machines that only lost controllers knew".into());
        for node in members.iter().filter(|node| is_awaited(node)) {
            awaited.await_member(self.host.random(), node, true);
        }
        self.keep_revoked(awaited)
    }

    /// The entries and addresses of the former members that have yet to give their copies.
    fn awaited(&self) -> Vec<(String, String)> {
        let told = &self.known.borrow().roster.notices;
        self.revocations.with(|own| still_awaited(own, told))
    }

    pub(super) fn check_former_members(&self, issuer: Issuer) -> Result<()> {
        let (mut awaited, is_own) = (self.awaited(), self.ledger() == Some(issuer.0));
        awaited.retain(|(name, _)| !is_own || Revoked::is_of_same_ledger(name));
        let silent = BTreeSet::from_iter(awaited.into_iter().map(|(_, address)| address));
        if silent.is_empty() || self.is_salvaged() {
            return Ok(());
        }
        let since = "its controller lost the ledger, so it may lack jobs and revocations. The \
                     operator can start or drain those machines, or run `ebbtide salvage`";
        Err(Error::unheard(&silent, since))
    }

    /// On the operator's word. Tells whether there were any.
    pub(super) async fn give_up_on_former_members(&self) -> Result<bool> {
        // Each controller that has gone back has entries of its own, which it may have yet to log.
        let asks = self.possible_voters().into_iter().map(async |controller| {
            self.calls.call::<Revoked>(&controller, Request::Revoked, SURVEY_PATIENCE).await
        });
        let mut all = self.revocations.all();
        join_all(Vec::from_iter(asks)).await.iter().flatten().for_each(|list| all.add(list));
        let awaited = still_awaited(&all, &self.known.borrow().roster.notices);
        for (name, _) in &awaited {
            self.log_revocation(name.clone(), HEARD).await?;
        }
        Ok(!awaited.is_empty())
    }

    pub(super) async fn log_revocation(&self, user: String, until: u64) -> Result<()> {
        let command = Command::Change(ADMIN.into(), Change::Revoke { user, until }, None);
        self.commit(command).await
    }
}

fn still_awaited(list: &Revoked, told: &Notices) -> Vec<(String, String)> {
    let mut awaited = list.awaited(&told.revoked);
    awaited.retain(|(_, address)| !told.drained.contains_key(address));
    awaited
}
