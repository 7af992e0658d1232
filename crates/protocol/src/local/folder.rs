//! A node's folder, and the locks in it.

use super::durable;
use crate::credentials::FILE_NAME;
use crate::sealed::verified;
use crate::{At, Error, Result};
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
/// Names the cluster that the folder's data belongs to. A node writes it before all else.
pub const ENROLMENT: &str = "enrolment";
/// Takes up room that the node may need later.
pub const BALLAST: &str = "node.ballast";
/// What a node believes, overwrites and cleans, beside its log and its cluster's file.
const PARTS: [&str; 4] = [ENROLMENT, "store", "scratch", "kernels"];

#[derive(Clone)]
pub struct Folder(pub(super) PathBuf);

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

    /// Refuses a folder in which a node would harm someone's files, or trust another user's. It
    /// `has_keys` unless the node is given a cluster's file.
    pub fn for_node(path: &Path, has_keys: bool) -> Result<Self> {
        let folder = Self::create(path)?;
        let parts = Vec::from_iter(PARTS.into_iter().chain(has_keys.then_some(FILE_NAME)));
        let is_empty = |path: &Path| fs::read_dir(path).is_ok_and(|mut all| all.next().is_none());
        let is_there = |name: &&&str| {
            let path = folder.0.join(name);
            path.exists() && !is_empty(&path)
        };
        // In this order, since another node may be starting here at this moment.
        if let Some(name) = parts.iter().find(is_there)
            && !folder.has_had_a_node()
        {
            let hint = if *name == FILE_NAME { ", or use --cluster for that file" } else { "" };
            return Err(Error::Rejected(format!(
                "{folder} is not a node's folder, and its `{name}` would be overwritten: give \
                 --dir a new folder{hint}"
            )));
        }
        parts
            .into_iter()
            .chain([RAFT_LOG, BALLAST])
            .try_for_each(|name| folder.check_maker(name))?;
        Ok(folder)
    }

    /// Whether a client's `path` is a folder that nodes share, or the cluster's file in one.
    pub fn is_shared(path: &Path) -> bool {
        let folder = if path.is_dir() { Some(path) } else { path.parent() };
        folder.is_some_and(|folder| Self(folder.into()).has_had_a_node())
    }

    /// Any one sign will do, since the others may be lost or damaged.
    pub(super) fn has_had_a_node(&self) -> bool {
        let is_sealed = |name| fs::read(self.0.join(name)).is_ok_and(|all| verified(&all).is_ok());
        self.raft_log().exists() || [ENROLMENT, "store/format"].into_iter().any(is_sealed)
    }

    /// Refuses an entry that another user has made, or that everyone may change. The folder itself
    /// may be a laboratory's.
    pub fn check_maker(&self, name: &str) -> Result<()> {
        let path = self.0.join(name);
        for entry in [path.symlink_metadata(), path.metadata()].into_iter().flatten() {
            // In a sticky folder, such as a new mount, nobody can replace another's files.
            let is_open = |mode: u32| !entry.is_symlink() && mode & 0o1002 == 0o002;
            let is_ours = [0, rustix::process::geteuid().as_raw()].contains(&entry.uid());
            if is_ours && !is_open(entry.mode()) {
                continue;
            }
            // Some file systems show all files with one owner, or with one mode.
            let usual = tempfile::NamedTempFile::new_in(&self.0);
            let usual = usual.and_then(|file| file.as_file().metadata()).at(self)?;
            let why = if !is_ours && entry.uid() != usual.uid() {
                "belongs to another user"
            } else if is_open(entry.mode()) && !is_open(usual.mode()) {
                "can be changed by every user"
            } else {
                continue;
            };
            let path = path.display();
            return Err(Error::Rejected(format!("{path} {why}: give --dir a folder of your own")));
        }
        Ok(())
    }

    pub fn path(&self) -> &Path {
        &self.0
    }

    pub fn part(&self, name: &str) -> Result<PathBuf> {
        Ok(Self::create(&self.0.join(name))?.0)
    }

    /// Where `up` keeps one of its nodes.
    pub fn of_node(&self, index: usize) -> PathBuf {
        self.0.join(format!("node{index}"))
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
        self.holder_id().filter(|&pid| has_open(pid, &self.0.join(NODE_LOCK)))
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

/// Whether that process of this machine has this very file open.
pub fn has_open(pid: Pid, path: &Path) -> bool {
    let identity = |path: &Path| path.metadata().ok().map(|file| (file.dev(), file.ino()));
    let mut open = fs::read_dir(format!("/proc/{pid}/fd")).into_iter().flatten().flatten();
    identity(path).is_some_and(|wanted| open.any(|file| identity(&file.path()) == Some(wanted)))
}

fn open_private(path: &Path) -> io::Result<File> {
    File::options().read(true).write(true).create(true).truncate(false).mode(0o600).open(path)
}
