//! Every node's own copy of the revocations. A token proves itself, so if the ledger alone knew of
//! them, a lone controller that lost its log would let revoked users in again.

use super::Node;
use ebbtide_controller::LeaderRequest;
use ebbtide_controller::ledger::{Applied, Command};
use ebbtide_persist::Verdict;
use ebbtide_protocol::credentials::{ADMIN, Issuer};
use ebbtide_protocol::timeouts::REVOCATION_RETRY;
use ebbtide_protocol::{At, Change, Error, Result, stored};
use ebbtide_store::{Disk, blocking};
use std::collections::BTreeMap;
use std::sync::{Arc, Mutex};
use tokio::time::sleep;

const FILE: &str = "revocations";

/// Up to which number each user's tokens are void, and an [entry](Issuer::entry) for each ledger
/// whose revocations these include.
pub type Revoked = BTreeMap<String, u64>;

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
        _ = self.add([(Issuer::RELEASES.entry(), 0)].into(), disk);
    }

    pub fn until(&self, user: &str) -> Option<u64> {
        self.known.lock().unwrap().get(user).copied()
    }

    pub fn all(&self) -> Revoked {
        self.known.lock().unwrap().clone()
    }

    /// Returns once the disk, if one is given, has these too.
    pub fn add(&self, news: Revoked, disk: Option<&dyn Disk>) -> Result<()> {
        for (user, until) in news {
            let mut known = self.known.lock().unwrap();
            known.entry(user).and_modify(|old| *old = until.max(*old)).or_insert(until);
        }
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

    /// Copies the ledger's revocations, and gives it back any that it has lost.
    pub(super) async fn keep_revocations(self: Arc<Self>) {
        let in_ledger = || self.known.borrow().roster.notices.revoked.clone();
        let lacking = || {
            let (ledger, mut known) = (in_ledger(), self.revocations.known.lock().unwrap().clone());
            known.retain(|user, until| ledger.get(user) < Some(until));
            known
        };
        let (mut news, mut stamp) = (self.known.subscribe(), None);
        loop {
            let changed = news.wait_for(|k| k.heard.is_some() && Some(k.roster.stamp) != stamp);
            stamp = changed.await.ok().map(|known| known.roster.stamp);
            while self.keep_revoked(in_ledger()).is_err() || !lacking().is_empty() {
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

    pub(super) async fn log_revocation(&self, user: String, until: u64) -> Result<()> {
        let command = Command::Change(ADMIN.into(), Change::Revoke { user, until }, None);
        self.ask_leader::<Applied>(LeaderRequest::Commit(command)).await.map(drop)
    }
}
