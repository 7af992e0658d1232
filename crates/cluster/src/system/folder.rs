//! A node's folder, and the locks in it.

use super::durable;
use crate::credentials::{Credentials, FILE_NAME};
use crate::error::At;
use crate::{Error, Log, Result, wire};
use ebbtide_store::Hash;
use rustix::process::Pid;
use std::fs::{self, File, TryLockError};
use std::io::{ErrorKind, Write};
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
    pub fn enrol(&self, credentials: Credentials) -> Result<Credentials> {
        let path = self.0.join(ENROLMENT);
        let ours = Hash::of(credentials.certificate.as_bytes());
        match fs::read(&path).ok().and_then(|sealed| wire::unseal::<Hash>(&sealed).ok()) {
            Some(theirs) if theirs == ours => {}
            Some(_) => return Err(Error::Rejected(format!("{self} holds another cluster's data"))),
            None => durable::write(&path, &wire::seal(&ours)).at(path.display())?,
        }
        Ok(credentials)
    }

    /// Tells the folder's other nodes, and its clients, where its controller now is.
    pub fn publish(&self, address: &str) -> Result<Credentials> {
        if self.0.join(ENROLMENT).exists() || super::local::node_folder(&self.0, 0).exists() {
            let reason = format!("{self} belongs to a cluster; reach that with --cluster");
            return Err(Error::Rejected(reason));
        }
        let mut credentials = match Credentials::read(&self.0) {
            Ok(credentials) if credentials.node_server_tls().is_ok() => credentials,
            _ => Credentials::generate(Vec::new())?,
        };
        credentials.addresses = vec![address.into()];
        credentials.write(&self.0.join(FILE_NAME))?;
        Ok(credentials)
    }

    /// A damaged log is put aside, and the node starts as a new one.
    pub fn open_log(&self) -> Result<Log> {
        let path = self.0.join(RAFT_LOG);
        let open = || {
            let backend = redb::backends::FileBackend::new(self.open(RAFT_LOG)?);
            File::open(&self.0).and_then(|folder| folder.sync_all()).at(self)?;
            Ok::<_, Error>(Log::open(backend, super::random()))
        };
        match open()? {
            Err(error) if error.kind() == ErrorKind::InvalidData => {
                tracing::error!(event = "raft_log_put_aside", reason = %error);
                fs::rename(&path, path.with_extension("damaged")).at(path.display())?;
                open()?
            }
            log => log,
        }
        .at(path.display())
    }

    fn open(&self, name: &str) -> Result<File> {
        let path = self.0.join(name);
        let mut options = File::options();
        options.read(true).write(true).create(true).mode(0o600).open(&path).at(path.display())
    }
}
