//! A node's folder, and the locks in it.

use super::durable;
use crate::{At, Result};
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

    pub fn raft_log(&self) -> PathBuf {
        self.0.join(RAFT_LOG)
    }

    pub fn open_raft_log(&self) -> io::Result<File> {
        open_private(&self.raft_log())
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

    fn open(&self, name: &str) -> Result<File> {
        let path = self.0.join(name);
        open_private(&path).at(path.display())
    }
}

fn open_private(path: &Path) -> io::Result<File> {
    File::options().read(true).write(true).create(true).truncate(false).mode(0o600).open(path)
}
