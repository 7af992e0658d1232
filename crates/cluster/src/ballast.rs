//! Room that a node sets aside in its folder, for when others have filled the disk.
//!
//! Serving a result takes a leader, and so a few small writes: the log's, and those of a start. Each
//! one that finds no room is given some of the ballast's, which is taken back as soon as there is any.

use bytes::Bytes;
use ebbtide_protocol::local::{BALLAST, Folder};
use ebbtide_protocol::{Error, Result, random};
use ebbtide_store::{Disk, FileDisk, blocking};
use redb::backends::FileBackend;
use redb::{BackendError, StorageBackend};
use rustix::fs::{FallocateFlags, OFlags, fallocate};
use rustix::io::Errno;
use std::fs::File;
use std::io;
use std::ops::Bound;
use std::os::unix::fs::{FileExt, OpenOptionsExt};
use std::path::PathBuf;
use std::sync::{Arc, Mutex};
use std::time::Duration;
use tokio::time::sleep;

const PIECE_BYTES: u64 = 64 << 10;
/// Enough for thousands of entries. A snapshot that needs more is done without.
const WHOLE_BYTES: u64 = 4 << 20;
const BALLAST_INTERVAL: Duration = Duration::from_secs(2);
/// A node that does without its log tries it again no sooner, since that ends its ranks.
const LOGLESS_LIFE: Duration = Duration::from_secs(10);

#[derive(Debug)]
pub struct Ballast {
    path: PathBuf,
    /// How many writes have yet to use room that they were lent. Held while the file is changed.
    borrowers: Mutex<usize>,
}

impl Ballast {
    pub fn of(folder: &Folder) -> Self {
        Self { path: folder.path().join(BALLAST), borrowers: 0.into() }
    }

    /// Takes what room it lacks and can get, and tells whether it is whole.
    pub fn refill(&self) -> bool {
        let borrowers = self.borrowers.lock().unwrap();
        let fill = |file: File| {
            let len = file.metadata()?.len();
            (len..WHOLE_BYTES).step_by(PIECE_BYTES as usize).try_for_each(|at| allot(&file, at))
        };
        *borrowers == 0 && self.open().and_then(fill).is_ok()
    }

    /// Returns only if the node `awaits_room`, once there is enough.
    pub async fn keep_whole(self: Arc<Self>, awaits_room: bool) {
        if awaits_room {
            sleep(LOGLESS_LIFE).await;
        }
        while !(blocking(|| self.refill()) && awaits_room) {
            sleep(BALLAST_INTERVAL).await;
        }
    }

    pub fn is_spent(&self) -> bool {
        !self.refill() && self.path.metadata().map_or(0, |file| file.len()) < WHOLE_BYTES / 8
    }

    /// Does it again with more room for as long as it finds none, and there is any to give.
    pub fn lend<T>(&self, write: impl FnMut() -> Result<T>) -> Result<T> {
        self.lend_while(write, |error| matches!(error, Error::Full(_)))
    }

    fn lend_while<T, E>(
        &self,
        mut write: impl FnMut() -> Result<T, E>,
        is_full: impl Fn(&E) -> bool,
    ) -> Result<T, E> {
        let (mut done, mut bytes) = (write(), PIECE_BYTES);
        if done.as_ref().is_err_and(&is_full) {
            *self.borrowers.lock().unwrap() += 1;
            while done.as_ref().is_err_and(&is_full) && self.give_up(bytes).unwrap_or(false) {
                (done, bytes) = (write(), 2 * bytes);
            }
            *self.borrowers.lock().unwrap() -= 1;
        }
        done
    }

    /// Tells whether it had any.
    fn give_up(&self, bytes: u64) -> io::Result<bool> {
        let (_turn, file) = (self.borrowers.lock().unwrap(), self.open()?);
        let len = file.metadata()?.len();
        file.set_len(len.saturating_sub(bytes))?;
        // Some file systems free nothing until that is on the disk.
        file.sync_all()?;
        Ok(len > 0)
    }

    fn open(&self) -> io::Result<File> {
        let mut options = File::options();
        options.write(true).create(true).mode(0o600).custom_flags(OFlags::NOFOLLOW.bits() as i32);
        options.open(&self.path)
    }
}

fn allot(file: &File, at: u64) -> io::Result<()> {
    match fallocate(file, FallocateFlags::empty(), at, PIECE_BYTES) {
        // Zeros would take no room where files are compressed.
        Err(Errno::OPNOTSUPP) => {
            let noise = (0..PIECE_BYTES / 8).flat_map(|_| random().to_le_bytes());
            file.write_all_at(&Vec::from_iter(noise), at)
        }
        allotted => Ok(allotted?),
    }
}

/// A log's file or a store's disk, whose needs come before the ballast.
#[derive(Clone, Debug)]
pub struct Ballasted<T>(pub T, pub Arc<Ballast>);

impl Disk for Ballasted<FileDisk> {
    /// Only the few small files at the top get room, such as the revocations.
    fn write(&self, path: &str, parts: &[&[u8]]) -> io::Result<()> {
        let is_owed = |error: &io::Error| !path.contains('/') && ebbtide_persist::is_full(error);
        self.1.lend_while(|| self.0.write(path, parts), is_owed)
    }

    delegate::delegate! {
        to self.0 {
            fn read(&self, path: &str) -> io::Result<Option<Bytes>>;
            fn list(&self, folder: &str) -> io::Result<Vec<String>>;
            fn remove(&self, path: &str) -> io::Result<()>;
            fn used_bytes(&self) -> io::Result<u64>;
            fn free_bytes(&self) -> io::Result<u64>;
        }
    }
}

type Backed<T = ()> = Result<T, BackendError>;

fn lacks_room(error: &BackendError) -> bool {
    matches!(error, BackendError::Io(error) if ebbtide_persist::is_full(error))
}

impl StorageBackend for Ballasted<FileBackend> {
    fn write(&self, offset: u64, data: &[u8]) -> Backed {
        self.1.lend_while(|| self.0.write(offset, data), lacks_room)
    }

    fn set_len(&self, len: u64) -> Backed {
        self.1.lend_while(|| self.0.set_len(len), lacks_room)
    }

    // A sync that has failed proves nothing by succeeding later, so that is not tried again.
    delegate::delegate! {
        to self.0 {
            fn len(&self) -> Backed<u64>;
            fn read(&self, offset: u64, out: &mut [u8]) -> Backed;
            fn sync_data(&self) -> Backed;
            fn close(&self) -> Backed;
            fn try_lock_range(&self, start: Bound<u64>, end: Bound<u64>) -> Backed<bool>;
            fn try_lock_shared_range(&self, start: Bound<u64>, end: Bound<u64>) -> Backed<bool>;
            fn lock_range(&self, start: Bound<u64>, end: Bound<u64>) -> Backed;
            fn lock_shared_range(&self, start: Bound<u64>, end: Bound<u64>) -> Backed;
            fn unlock_range(&self, start: Bound<u64>, end: Bound<u64>) -> Backed;
            fn query_lock_range(&self, start: Bound<u64>, end: Bound<u64>) -> Backed<bool>;
        }
    }
}
