//! What a node keeps in its folder: its cluster's name and keys, its store and its Raft log.

use super::ballast::{Ballast, Ballasted};
use ebbtide_controller::{Log, LogFile};
use ebbtide_protocol::credentials::{Credentials, FILE_NAME};
use ebbtide_protocol::local::{ENROLMENT, Folder, durable};
use ebbtide_protocol::sealed::checksummed;
use ebbtide_protocol::{At, Error, Result, random, stored};
use ebbtide_store::{Disk, FileDisk, Hash};
use std::fs::{self, File};
use std::io;
use std::sync::Arc;
use std::time::Duration;

/// In place of a cluster's name, in a folder that holds its own keys.
const UNENROLLED: Hash = Hash([0; 32]);

pub struct Storage<'a>(pub &'a Folder);

impl Storage<'_> {
    /// Ties the folder to one cluster, whose clean-up would delete another's data.
    pub fn enrol(&self, credentials: &Credentials) -> Result<()> {
        let first = Hash::of(credentials.certificate.as_bytes());
        let ours = Hash::of(&first.0);
        let own_keys = Credentials::read(self.0.path()).map(|own| own.certificate);
        let has_own_ledger = self.0.raft_log().exists()
            && own_keys.as_ref().is_ok_and(|own| *own != credentials.certificate);
        match self.enrolment()? {
            Some(theirs) if theirs == ours => Ok(()),
            Some(theirs) if theirs != first && theirs != UNENROLLED => {
                Err(Error::Rejected(format!("{} holds another cluster's data", self.0)))
            }
            Some(theirs) if theirs == first => self.write_enrolment(ours),
            theirs if has_own_ledger || (theirs.is_some() && own_keys.is_err()) => {
                Err(Error::Rejected(format!(
                    "{} holds a cluster of its own, which was started without --cluster: give \
                     --dir another folder, or delete this one if it has nothing that you need",
                    self.0
                )))
            }
            _ => self.write_enrolment(ours),
        }
    }

    fn enrolment(&self) -> Result<Option<Hash>> {
        stored::unless_damaged(stored::read(&self.disk()?, ENROLMENT)).needed_at(self.0)
    }

    /// The first release would take a newer log for a damaged one, and checks no file but this. So
    /// this stays in that release's format, with a name which that release does not take for its own.
    fn write_enrolment(&self, name: Hash) -> Result<()> {
        let sealed = checksummed(&stored::naming(&name));
        durable::write(&self.0.path().join(ENROLMENT), &sealed).needed_at(self.0)
    }

    /// Refuses the folder of a node that was given a cluster's file.
    pub fn mark_unenrolled(&self) -> Result<()> {
        let (enrolment, has) = (self.enrolment()?, |name| self.0.path().join(name).exists());
        let is_enrolled = enrolment.map_or(has(ENROLMENT) && !has(FILE_NAME), |e| e != UNENROLLED);
        let has_controllers = Credentials::read(self.0.path()).is_ok_and(|c| c.addresses.len() > 1);
        if is_enrolled || has_controllers || self.0.of_node(0).exists() {
            let reason = format!("{} belongs to a cluster; reach that with --cluster", self.0);
            return Err(Error::Rejected(reason));
        }
        enrolment.map_or_else(|| self.write_enrolment(UNENROLLED), |_| Ok(()))
    }

    /// Tells the folder's other nodes, and its clients, where its controller now is.
    pub fn publish(&self, address: &str) -> Result<Credentials> {
        // New keys void every user's file, so only damage or absence calls for them.
        let disk = self.disk()?;
        let file = ebbtide_persist::read(|| disk.read(FILE_NAME));
        let kept = file.and_then(|file| file.map(|text| Credentials::parse(&text)).transpose());
        let kept =
            stored::unless_damaged(kept).needed_at(self.0.path().join(FILE_NAME).display())?;
        let mut credentials = match kept {
            Some(credentials) if credentials.node_server_tls().is_ok() => credentials,
            _ => Credentials::generate(Vec::new())?,
        };
        credentials.addresses = vec![address.into()];
        credentials.write(&self.0.path().join(FILE_NAME))?;
        Ok(credentials)
    }

    pub fn open_store(&self, is_among_others: bool) -> Result<FileDisk> {
        let disk = Storage(&Folder::create(&self.0.path().join("store"))?).disk()?;
        let claim = if is_among_others { stored::claim_among_others } else { stored::claim };
        claim(&disk).needed_at(self.0)?;
        Ok(disk)
    }

    pub fn open_log(&self, ballast: &Arc<Ballast>, waited: Duration) -> Result<Log> {
        let file = Ballasted(self.0.clone(), ballast.clone());
        Log::open(&file, random(), waited).needed_at(self.0.raft_log().display())
    }

    fn disk(&self) -> Result<FileDisk> {
        FileDisk::open(self.0.path()).needed_at(self.0)
    }
}

impl LogFile for Ballasted<Folder> {
    fn open(&self) -> io::Result<impl redb::StorageBackend> {
        let file = self.0.open_raft_log()?;
        File::open(self.0.path())?.sync_all()?;
        Ok(Ballasted(redb::backends::FileBackend::new(file), self.1.clone()))
    }

    fn put_aside(&self) -> io::Result<()> {
        let path = self.0.raft_log();
        fs::rename(&path, path.with_extension("damaged"))
    }
}
