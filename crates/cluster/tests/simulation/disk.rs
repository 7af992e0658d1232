//! A disk that loses what was not synced, fills up, flips bits and goes back in time.

use crate::chance;
use bytes::Bytes;
use redb::{BackendError, StorageBackend};
use std::collections::{BTreeMap, BTreeSet};
use std::io::{self, ErrorKind};
use std::sync::{Arc, Mutex, MutexGuard};

#[derive(Clone, Debug, Default)]
pub struct Contents {
    /// A write of the store's is whole and synced when it returns.
    pub files: BTreeMap<String, Bytes>,
    /// The Raft log's file, as it reads and as it would after a power cut.
    log: Vec<u8>,
    synced_log: Vec<u8>,
    unsynced: Vec<(usize, Vec<u8>)>,
}

#[derive(Debug, Default)]
pub struct State {
    pub contents: Contents,
    pub full: bool,
    /// Nothing that a process does while it is being torn down reaches the disk.
    pub off: bool,
    /// Every file that was ever written here.
    pub history: BTreeSet<String>,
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

    pub fn forget_log(&mut self) {
        *self = Self { files: std::mem::take(&mut self.files), ..Self::default() };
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
        state.history.insert(path.into());
        state.contents.files.insert(path.into(), parts.concat().into());
        Ok(())
    }

    fn read(&self, path: &str) -> io::Result<Option<Bytes>> {
        Ok(self.state().contents.files.get(path).cloned())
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

    fn free_bytes(&self) -> io::Result<u64> {
        Ok(if self.state().full { 0 } else { u64::MAX })
    }
}

impl StorageBackend for Disk {
    fn len(&self) -> Result<u64, BackendError> {
        Ok(self.state().contents.log.len() as u64)
    }

    fn read(&self, offset: u64, out: &mut [u8]) -> Result<(), BackendError> {
        let state = self.state();
        let bytes = state.contents.log.get(offset as usize..).and_then(|log| log.get(..out.len()));
        out.copy_from_slice(bytes.ok_or(io::Error::from(ErrorKind::UnexpectedEof))?);
        Ok(())
    }

    fn set_len(&self, len: u64) -> Result<(), BackendError> {
        self.writable(len > self.len()?)?.contents.log.resize(len as usize, 0);
        Ok(())
    }

    fn sync_data(&self) -> Result<(), BackendError> {
        self.writable(false)?.contents.sync();
        Ok(())
    }

    /// Filling a hole in the file needs room too.
    fn write(&self, offset: u64, data: &[u8]) -> Result<(), BackendError> {
        let contents = &mut self.writable(chance::one_in(20))?.contents;
        contents.log[offset as usize..][..data.len()].copy_from_slice(data);
        contents.unsynced.push((offset as usize, data.into()));
        Ok(())
    }
}
