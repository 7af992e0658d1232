//! A disk that loses what was not synced, fills up, flips bits, gives errors and goes back in time.

use crate::chance;
use bytes::Bytes;
use redb::{BackendError, StorageBackend};
use std::collections::{BTreeMap, BTreeSet};
use std::io::{self, ErrorKind};
use std::ops::Bound;
use std::sync::{Arc, Mutex, MutexGuard};

#[derive(Clone, Debug, Default, PartialEq)]
pub struct Contents {
    /// A write of the store's is whole and synced when it returns.
    pub files: BTreeMap<String, Bytes>,
    /// The Raft log's file, as it reads and as it would after a power cut.
    pub log: Vec<u8>,
    synced_log: Vec<u8>,
    unsynced: Vec<(usize, Vec<u8>)>,
    /// Whether the log's making was ever finished, whatever has become of its header since.
    is_log_made: bool,
}

#[derive(Debug, Default)]
pub struct State {
    pub contents: Contents,
    pub full: bool,
    /// The store leaves some room, which the log may have even when the disk is `full`.
    pub has_reserve: bool,
    /// Whether the store has filled it, and so has left just its reserve.
    pub is_brimming: bool,
    /// As if it filled up just before each piece of a transcript came.
    pub is_full_for_logs: bool,
    /// How many bytes of chunks it has room for, if that is bounded.
    pub store_bytes: Option<u64>,
    /// What other programs take of a disk with such a limit.
    pub others_bytes: u64,
    /// Nothing that a process does while it is being torn down reaches the disk.
    pub off: bool,
    /// Every file that was ever written here.
    pub history: BTreeSet<String>,
    /// Files that give EIO until they are replaced.
    pub unreadable: BTreeSet<String>,
    pub log_trouble: Option<LogTrouble>,
    /// One whose making was cut short does not count, since it never held anything.
    pub logs_put_aside: usize,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum LogTrouble {
    /// By another process, or by a thread that is stuck in an earlier life of the node.
    Locked,
    SyncsFail,
    ReadsFail,
    /// There is room for an entry, but not for a snapshot.
    LongWritesFail,
}

fn eio() -> io::Error {
    io::Error::from_raw_os_error(libc::EIO)
}

#[derive(Clone, Debug, Default)]
pub struct Disk(Arc<Mutex<State>>);

impl Disk {
    pub fn state(&self) -> MutexGuard<'_, State> {
        self.0.lock().unwrap()
    }

    fn writable(&self, grows: bool) -> io::Result<MutexGuard<'_, State>> {
        match self.state() {
            state if state.off => Err(ErrorKind::BrokenPipe.into()),
            state if state.full && grows => Err(ErrorKind::StorageFull.into()),
            state => Ok(state),
        }
    }
}

impl Contents {
    /// Each unsynced write may or may not have got there.
    pub fn lose_power(&mut self) {
        self.unsynced.retain(|_| chance::one_in(2));
        self.sync();
        self.log = self.synced_log.clone();
    }

    /// Transcripts are left out, so that they can always be written.
    pub fn chunk_bytes(&self) -> u64 {
        let chunks =
            self.files.iter().filter(|(path, _)| path.contains('/') && !path.starts_with("log."));
        chunks.map(|(_, file)| file.len() as u64).sum()
    }

    pub fn set_log(&mut self, log: Vec<u8>) {
        self.is_log_made = !log.is_empty();
        (self.synced_log, self.log, self.unsynced) = (log.clone(), log, Vec::new());
    }

    pub fn damage_file(&mut self, wanted: impl Fn(&str) -> bool) {
        let mut files: Vec<_> = self.files.iter_mut().filter(|(path, _)| wanted(path)).collect();
        if !files.is_empty() {
            let (_, file) = files.swap_remove(chance::below(files.len()));
            let mut bytes = file.to_vec();
            flip(&mut bytes);
            *file = bytes.into();
        }
    }

    pub fn damage_log(&mut self) {
        flip(&mut self.log);
        self.synced_log = self.log.clone();
    }

    fn sync(&mut self) {
        self.synced_log.resize(self.log.len(), 0);
        for (offset, bytes) in self.unsynced.drain(..) {
            if let Some(place) = self.synced_log.get_mut(offset..offset + bytes.len()) {
                place.copy_from_slice(&bytes);
            }
        }
        self.is_log_made |= self.synced_log.starts_with(b"redb");
    }
}

/// Most of a log's file is unused, so it picks a byte that is not zero.
fn flip(bytes: &mut [u8]) {
    let used: Vec<_> = (0..bytes.len()).filter(|&i| bytes[i] != 0).collect();
    if !used.is_empty() {
        bytes[used[chance::below(used.len())]] ^= 1 << chance::below(8);
    }
}

impl ebbtide_store::Disk for Disk {
    fn write(&self, path: &str, parts: &[&[u8]]) -> io::Result<()> {
        let mut state = self.writable(true)?;
        if state.is_full_for_logs && path.starts_with("log.") {
            return Err(ErrorKind::StorageFull.into());
        }
        state.history.insert(path.into());
        state.unreadable.remove(path);
        state.contents.files.insert(path.into(), parts.concat().into());
        Ok(())
    }

    fn read(&self, path: &str) -> io::Result<Option<Bytes>> {
        let state = self.state();
        let file = state.contents.files.get(path).cloned();
        if file.is_some() && state.unreadable.contains(path) { Err(eio()) } else { Ok(file) }
    }

    fn list(&self, folder: &str) -> io::Result<Vec<String>> {
        let prefix = if folder.is_empty() { String::new() } else { format!("{folder}/") };
        let state = self.state();
        let from = state.contents.files.range(prefix.clone()..);
        let inside = from.map_while(|(path, _)| path.strip_prefix(&prefix));
        let names: BTreeSet<_> = inside.filter_map(|path| path.split('/').next()).collect();
        Ok(names.into_iter().map(String::from).collect())
    }

    fn remove(&self, path: &str) -> io::Result<()> {
        let folder = format!("{path}/");
        let files = &mut self.writable(false)?.contents.files;
        files.retain(|file, _| file != path && !file.starts_with(&folder));
        Ok(())
    }

    /// It is another program that fills it.
    fn used_bytes(&self) -> io::Result<u64> {
        Ok(if self.state().store_bytes.is_some() { self.state().others_bytes } else { u64::MAX })
    }

    fn free_bytes(&self) -> io::Result<u64> {
        Ok(match &*self.state() {
            State { full: true, .. } => 0,
            State { is_brimming: true, .. } => ebbtide_store::RESERVE_BYTES,
            State { store_bytes: Some(most), contents, .. } => {
                ebbtide_store::RESERVE_BYTES + most.saturating_sub(contents.chunk_bytes())
            }
            _ => u64::MAX,
        })
    }
}

impl ebbtide_controller::LogFile for Disk {
    fn open(&self) -> io::Result<impl StorageBackend> {
        Ok(self.clone())
    }

    fn put_aside(&self) -> io::Result<()> {
        let mut state = self.state();
        state.logs_put_aside +=
            usize::from(state.contents.is_log_made || state.contents.log.starts_with(b"redb"));
        state.contents.set_log(Vec::new());
        state.log_trouble = None;
        Ok(())
    }
}

impl StorageBackend for Disk {
    fn try_lock_range(&self, _: Bound<u64>, _: Bound<u64>) -> Result<bool, BackendError> {
        let is_locked = self.state().log_trouble == Some(LogTrouble::Locked);
        if is_locked { Ok(false) } else { Err(BackendError::Unsupported) }
    }

    fn len(&self) -> Result<u64, BackendError> {
        Ok(self.state().contents.log.len() as u64)
    }

    fn read(&self, offset: u64, out: &mut [u8]) -> Result<(), BackendError> {
        let state = self.state();
        if state.log_trouble == Some(LogTrouble::ReadsFail) {
            return Err(eio().into());
        }
        let bytes = state.contents.log.get(offset as usize..).and_then(|log| log.get(..out.len()));
        out.copy_from_slice(bytes.ok_or(io::Error::from(ErrorKind::UnexpectedEof))?);
        Ok(())
    }

    fn set_len(&self, len: u64) -> Result<(), BackendError> {
        let grows = len > self.len()? && !self.state().has_reserve;
        self.writable(grows)?.contents.log.resize(len as usize, 0);
        Ok(())
    }

    fn sync_data(&self) -> Result<(), BackendError> {
        if self.state().log_trouble == Some(LogTrouble::SyncsFail) {
            return Err(eio().into());
        }
        self.writable(false)?.contents.sync();
        Ok(())
    }

    /// Filling a hole in the file needs room too.
    fn write(&self, offset: u64, data: &[u8]) -> Result<(), BackendError> {
        if self.state().log_trouble == Some(LogTrouble::LongWritesFail) && data.len() > 8192 {
            return Err(io::Error::from(ErrorKind::StorageFull).into());
        }
        let grows = chance::one_in(20) && !self.state().has_reserve;
        let contents = &mut self.writable(grows)?.contents;
        contents.log[offset as usize..][..data.len()].copy_from_slice(data);
        contents.unsynced.push((offset as usize, data.into()));
        Ok(())
    }
}
