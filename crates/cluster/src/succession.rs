//! How a node comes to have its folder, and when it gives that up.

use super::storage::Storage;
use super::tenure::Tenure;
use super::{End, Process};
use ebbtide_node::Node;
use ebbtide_protocol::credentials::Credentials;
use ebbtide_protocol::local::Presence;
use ebbtide_protocol::timeouts::{CLEANING_PATIENCE, FOLDER_POLL};
use ebbtide_protocol::{At, Error, Result};
use ebbtide_store::blocking;
use std::fs::{self, File};
use std::os::unix::fs::MetadataExt;
use std::sync::Arc;
use tokio::time::{sleep, timeout};

/// Has an embedded node hand the folder over, since no other machine can reach it.
const WANTED: &str = "node.wanted";

/// What the node has that keeps the folder's log.
pub struct Hold {
    lock: File,
    /// In a shared folder.
    pub tenure: Option<Arc<Tenure>>,
}

impl Hold {
    pub fn is_over(&self) -> bool {
        self.tenure.as_ref().is_some_and(|tenure| tenure.is_over())
    }
}

impl Process<'_> {
    pub(super) fn hold(&self, lock: Option<File>) -> Result<Option<Hold>> {
        let Some(lock) = lock else { return Ok(None) };
        if self.options.cluster.is_some() {
            return Ok(Some(Hold { lock, tenure: None }));
        }
        Storage(&self.folder).mark_unenrolled()?;
        // A node that still wants the folder will say so again.
        _ = fs::remove_file(self.folder.path().join(WANTED));
        let tenure = Tenure::take(&self.folder, &self.address)?;
        Ok(tenure.map(|tenure| Hold { lock, tenure: Some(tenure.into()) }))
    }

    /// Returns if another node has taken the folder over. A lock that is deleted is made again.
    pub(super) async fn keep_hold(&self, hold: &mut Hold) -> End {
        while !hold.is_over() {
            sleep(FOLDER_POLL).await;
            if !hold.lock.metadata().is_ok_and(|lock| lock.nlink() > 0)
                && let Ok(Some(lock)) = self.folder.try_take()
            {
                hold.lock = lock;
            }
            if self.options.embedded {
                if self.folder.path().join(WANTED).exists() {
                    self.stop.cancel();
                }
            } else if let Some(tenure) = &hold.tenure {
                tenure.touch();
                // A client that was given the folder with --dir waits to hear whether to see it out.
                let clients = self.folder.clients().map(Presence);
                clients
                    .into_iter()
                    .filter(|clients| !clients.node_stays())
                    .for_each(Presence::stay);
            }
        }
        End::Succession
    }

    pub(super) async fn await_succession(
        &self,
        old: &Credentials,
        lock: &mut Option<Hold>,
    ) -> Result<End> {
        let may_be_embedded = old.addresses.iter().any(|at| at.starts_with("127.0.0.1:"));
        while lock.is_none() && Credentials::read(self.folder.path()).is_ok_and(|now| now == *old) {
            if may_be_embedded {
                _ = File::create_new(self.folder.path().join(WANTED));
            }
            sleep(FOLDER_POLL).await;
            *lock = blocking(|| self.hold(self.folder.try_take()?))?;
        }
        Ok(End::Succession)
    }

    pub(super) async fn outlive_clients(&self, node: &Node) -> Result<End> {
        loop {
            let (clients, (locked, alone)) =
                (Presence(self.folder.clients()?), tokio::sync::oneshot::channel());
            std::thread::spawn(move || locked.send(clients.until_deserted()));
            let alone = alone.await.map_err(Error::unavailable)?.at(&self.folder)?;
            if node.has_detached_jobs().await != Ok(true) {
                _ = timeout(CLEANING_PATIENCE, node.clean()).await;
                // Keeps new clients waiting until this process is gone.
                std::mem::forget(alone);
                return Ok(End::Stop);
            }
            alone.stay();
            sleep(FOLDER_POLL).await;
        }
    }
}
