//! Where the older parts of long records go, and the messages that find no room in memory.

use crate::lock;
use ebbtide_contract::PacedFile;
use std::io;
use std::os::unix::fs::FileExt;
use std::path::PathBuf;
use std::sync::{Mutex, OnceLock};

/// Scratch space that lasts as long as the worker. Whoever reads from it checks what comes back.
pub trait Disk: Send + Sync {
    /// Stores the bytes, and returns where.
    fn append(&self, bytes: &[u8]) -> io::Result<u64>;
    /// The same, given the place of as many bytes that are needed no longer.
    fn replace(&self, _offset: u64, bytes: &[u8]) -> io::Result<u64> {
        self.append(bytes)
    }
    fn read(&self, offset: u64, bytes: &mut [u8]) -> io::Result<()>;
    /// How much more it could take.
    fn free_bytes(&self) -> u64 {
        u64::MAX
    }
}

/// One file without a name, so that no crash can leave it behind. It is made on first use.
#[derive(Debug)]
pub struct FileDisk {
    dir: PathBuf,
    file: OnceLock<PacedFile>,
    end: Mutex<u64>,
}

impl FileDisk {
    pub fn new(dir: impl Into<PathBuf>) -> Self {
        Self { dir: dir.into(), file: OnceLock::new(), end: Mutex::new(0) }
    }

    /// With any that found no room.
    pub fn appended_bytes(&self) -> u64 {
        *lock(&self.end)
    }

    fn file(&self) -> io::Result<&PacedFile> {
        match self.file.get() {
            Some(file) => Ok(file),
            None => tempfile::tempfile_in(&self.dir)
                .map(|file| self.file.get_or_init(|| PacedFile::new(file))),
        }
    }
}

impl Disk for FileDisk {
    fn append(&self, bytes: &[u8]) -> io::Result<u64> {
        let offset = {
            let mut end = lock(&self.end);
            *end += bytes.len() as u64;
            *end - bytes.len() as u64
        };
        self.replace(offset, bytes)
    }

    fn replace(&self, offset: u64, bytes: &[u8]) -> io::Result<u64> {
        self.file()?.write_at(offset, bytes).map(|()| offset)
    }

    fn read(&self, offset: u64, bytes: &mut [u8]) -> io::Result<()> {
        self.file()?.file().read_exact_at(bytes, offset)
    }

    fn free_bytes(&self) -> u64 {
        self.file().map_or(0, |it| crate::Volume::free_bytes(&**it.file()))
    }
}
