//! A node's folder, and the locks in it.

use super::durable;
use crate::credentials::{Credentials, FILE_NAME};
use crate::error::At;
use crate::{Error, Log, LogFile, Result, stored};
use ebbtide_store::{Disk, FileDisk, Hash};
use rustix::process::Pid;
use std::fs::{self, File, TryLockError};
use std::io::{self, Write};
use std::os::unix::fs::{MetadataExt, OpenOptionsExt};
use std::path::{Path, PathBuf};
use std::time::Duration;

/// Held by the node that owns the folder's Raft log. It contains that node's process id.
const NODE_LOCK: &str = "node.lock";
const CLIENTS_LOCK: &str = "clients.lock";
const RAFT_LOG: &str = "raft.redb";
const EVENTS: &str = "node.log";
const MESSAGES: &str = "node.stderr";
/// Names the cluster that the folder's data belongs to.
const ENROLMENT: &str = "enrolment";
/// In place of a cluster's name, in a folder that holds its own keys.
const UNENROLLED: Hash = Hash([0; 32]);

pub struct Folder(PathBuf);

impl std::fmt::Display for Folder {
    fn fmt(&self, f: &mut std::fmt::Formatter) -> std::fmt::Result {
        self.0.display().fmt(f)
    }
}

impl Folder {
    pub fn create(path: &Path) -> Result<Self> {
        durable::create_folder(path).at(path.display())?;
        Ok(Self(path.canonicalize().at(path.display())?))
    }

    pub fn path(&self) -> &Path {
        &self.0
    }

    pub fn part(&self, name: &str) -> Result<PathBuf> {
        Ok(Self::create(&self.0.join(name))?.0)
    }

    pub fn has_log(&self) -> bool {
        self.0.join(RAFT_LOG).exists()
    }

    /// Tries for a moment, because [`Self::is_taken`] holds the lock for an instant.
    pub fn take(&self) -> Result<Option<File>> {
        for _ in 0..20 {
            if let Some(lock) = self.try_take()? {
                return Ok(Some(lock));
            }
            std::thread::sleep(Duration::from_millis(5));
        }
        Ok(None)
    }

    pub fn try_take(&self) -> Result<Option<File>> {
        let mut lock = self.open(NODE_LOCK)?;
        match lock.try_lock() {
            Ok(()) => {
                let pid = format!("{:<10}\n", std::process::id());
                lock.write_all(pid.as_bytes()).at(self)?;
                Ok(Some(lock))
            }
            Err(TryLockError::WouldBlock) => Ok(None),
            Err(TryLockError::Error(error)) => Err(error).at(format_args!("cannot lock {self}")),
        }
    }

    pub fn is_taken(&self) -> bool {
        let lock = File::open(self.0.join(NODE_LOCK));
        lock.is_ok_and(|lock| matches!(lock.try_lock_shared(), Err(TryLockError::WouldBlock)))
    }

    /// The process of this machine that holds the folder. On a shared file system the holder may
    /// be elsewhere, and here its id is a stranger's.
    pub fn owner(&self) -> Option<Pid> {
        let identity = |path: PathBuf| path.metadata().ok().map(|file| (file.dev(), file.ino()));
        let (pid, lock) = (self.holder_id()?, identity(self.0.join(NODE_LOCK))?);
        let mut open = fs::read_dir(format!("/proc/{pid}/fd")).ok()?.flatten();
        open.any(|file| identity(file.path()) == Some(lock)).then_some(pid)
    }

    /// What the holder's own machine calls it.
    pub fn holder_id(&self) -> Option<Pid> {
        let pid = fs::read_to_string(self.0.join(NODE_LOCK)).ok().filter(|_| self.is_taken())?;
        Pid::from_raw(pid.trim().parse().ok()?)
    }

    pub fn clients(&self) -> Result<File> {
        self.open(CLIENTS_LOCK)
    }

    pub fn events(&self) -> PathBuf {
        self.0.join(EVENTS)
    }

    /// The standard error of a node in the background, and of its workers. Only a crash fills it.
    pub fn messages(&self) -> Result<File> {
        const MOST_BYTES: u64 = 16 << 20;
        let path = self.0.join(MESSAGES);
        if path.metadata().is_ok_and(|file| file.len() > MOST_BYTES) {
            fs::remove_file(&path).at(path.display())?;
        }
        File::options().create(true).append(true).mode(0o600).open(&path).at(path.display())
    }

    /// Ties the folder to one cluster, whose clean-up would delete another's data.
    pub fn enrol(&self, credentials: &Credentials) -> Result<()> {
        let first = Hash::of(credentials.certificate.as_bytes());
        let ours = Hash::of(&first.0);
        match self.enrolment()? {
            Some(theirs) if theirs == ours => Ok(()),
            Some(theirs) if theirs != first && theirs != UNENROLLED => {
                Err(Error::Rejected(format!("{self} holds another cluster's data")))
            }
            _ => self.write_enrolment(ours),
        }
    }

    fn enrolment(&self) -> Result<Option<Hash>> {
        stored::unless_damaged(stored::read(&self.disk()?, ENROLMENT)).needed_at(self)
    }

    /// The first release would take a newer log for a damaged one, and checks no file but this. So
    /// this stays in that release's format, with a name which that release does not take for its own.
    fn write_enrolment(&self, name: Hash) -> Result<()> {
        let sealed = crate::sealed::checksummed(&stored::naming(&name));
        durable::write(&self.0.join(ENROLMENT), &sealed).needed_at(self)
    }

    /// Tells the folder's other nodes, and its clients, where its controller now is.
    pub fn publish(&self, address: &str) -> Result<Credentials> {
        let (enrolment, has) = (self.enrolment()?, |name| self.0.join(name).exists());
        let is_enrolled = enrolment.map_or(has(ENROLMENT) && !has(FILE_NAME), |e| e != UNENROLLED);
        if is_enrolled || super::local::node_folder(&self.0, 0).exists() {
            let reason = format!("{self} belongs to a cluster; reach that with --cluster");
            return Err(Error::Rejected(reason));
        }
        // New keys void every user's file, so only damage or absence calls for them.
        let disk = self.disk()?;
        let file = ebbtide_persist::read(|| disk.read(FILE_NAME));
        let kept = file.and_then(|file| file.map(|text| Credentials::parse(&text)).transpose());
        let kept = stored::unless_damaged(kept).needed_at(self.0.join(FILE_NAME).display())?;
        let mut credentials = match kept {
            Some(credentials) if credentials.node_server_tls().is_ok() => credentials,
            _ => Credentials::generate(Vec::new())?,
        };
        credentials.addresses = vec![address.into()];
        credentials.write(&self.0.join(FILE_NAME))?;
        if enrolment.is_none() {
            self.write_enrolment(UNENROLLED)?;
        }
        Ok(credentials)
    }

    pub fn open_store(&self) -> Result<FileDisk> {
        let disk = Self(self.part("store")?).disk()?;
        stored::claim(&disk).needed_at(self)?;
        Ok(disk)
    }

    pub fn open_log(&self, waited: Duration) -> Result<Log> {
        Log::open(self, super::random(), waited).needed_at(self.0.join(RAFT_LOG).display())
    }

    fn disk(&self) -> Result<FileDisk> {
        FileDisk::open(&self.0).needed_at(self)
    }

    fn open(&self, name: &str) -> Result<File> {
        let path = self.0.join(name);
        open_private(&path).at(path.display())
    }
}

impl LogFile for Folder {
    fn open(&self) -> io::Result<impl redb::StorageBackend> {
        let file = open_private(&self.0.join(RAFT_LOG))?;
        File::open(&self.0)?.sync_all()?;
        Ok(redb::backends::FileBackend::new(file))
    }

    fn put_aside(&self) -> io::Result<()> {
        let path = self.0.join(RAFT_LOG);
        fs::rename(&path, path.with_extension("damaged"))
    }
}

fn open_private(path: &Path) -> io::Result<File> {
    File::options().read(true).write(true).create(true).truncate(false).mode(0o600).open(path)
}
