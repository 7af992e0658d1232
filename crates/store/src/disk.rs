//! The little that the store asks of a disk.

use bytes::Bytes;
use std::collections::VecDeque;
use std::fs::{self, File};
use std::io::{self, ErrorKind, Write};
use std::path::{Path, PathBuf};
use std::sync::Mutex;
use tokio::runtime::{Handle, RuntimeFlavor};

/// Files in folders one level deep, named `folder/file` or `file`.
pub trait Disk: Send + Sync {
    /// Once this returns, the whole file survives a power cut. Until then, the old one does.
    fn write(&self, path: &str, parts: &[&[u8]]) -> io::Result<()>;
    fn read(&self, path: &str) -> io::Result<Option<Bytes>>;
    /// The names in a folder, sorted; `""` is the top. A missing folder is empty.
    fn list(&self, folder: &str) -> io::Result<Vec<String>>;
    /// Removes a file or a folder, if it is there. A folder goes with its last file.
    fn remove(&self, path: &str) -> io::Result<()>;
    fn free_bytes(&self) -> io::Result<u64>;
    /// Those that anyone has taken of the whole disk.
    fn used_bytes(&self) -> io::Result<u64>;
}

/// Runs slow work without holding up other tasks. A simulation has one thread, and runs it in line.
pub fn blocking<T>(work: impl FnOnce() -> T) -> T {
    match Handle::try_current().map(|runtime| runtime.runtime_flavor()) {
        Ok(RuntimeFlavor::MultiThread) => tokio::task::block_in_place(work),
        _ => work(),
    }
}

pub struct FileDisk {
    root: PathBuf,
    /// The last few folders that are known to survive a power cut. Any other, even one that is there,
    /// may have been made a moment ago by another writer.
    rooted: Mutex<VecDeque<PathBuf>>,
}

impl FileDisk {
    pub fn open(root: &Path) -> io::Result<Self> {
        let root = std::path::absolute(root)?;
        if !root.exists() {
            fs::create_dir_all(&root)?;
            root.parent().map_or(Ok(()), sync_folder)?;
        }
        Ok(Self { root, rooted: Mutex::default() })
    }
}

impl Disk for FileDisk {
    fn write(&self, path: &str, parts: &[&[u8]]) -> io::Result<()> {
        let path = self.root.join(path);
        let folder = path.parent().unwrap_or(&self.root);
        if !(folder.is_dir() && self.rooted.lock().unwrap().iter().any(|known| known == folder)) {
            fs::create_dir_all(folder)?;
            sync_folder(&self.root)?;
            let mut rooted = self.rooted.lock().unwrap();
            rooted.truncate(63);
            rooted.push_front(folder.into());
        }
        let mut file = tempfile::NamedTempFile::new_in(folder)?;
        parts.iter().try_for_each(|part| file.as_file_mut().write_all(part))?;
        file.as_file().sync_data()?;
        file.persist(&path)?;
        sync_folder(folder)
    }

    fn read(&self, path: &str) -> io::Result<Option<Bytes>> {
        Ok(if_present(fs::read(self.root.join(path)))?.map(Bytes::from))
    }

    fn list(&self, folder: &str) -> io::Result<Vec<String>> {
        let entries = if_present(fs::read_dir(self.root.join(folder)))?.into_iter().flatten();
        let names = entries.map(|entry| Ok(entry?.file_name().to_string_lossy().into_owned()));
        let mut names = names.collect::<io::Result<Vec<_>>>()?;
        names.sort();
        Ok(names)
    }

    fn remove(&self, path: &str) -> io::Result<()> {
        let path = self.root.join(path);
        if path.is_dir() {
            return if_present(remove_folder(&path)).map(drop);
        }
        if_present(fs::remove_file(&path))?;
        if let Some(folder) = path.parent().filter(|folder| *folder != self.root) {
            let mut rooted = self.rooted.lock().unwrap();
            // It fails if the folder has other files, as it may have by now.
            if fs::remove_dir(folder).is_ok() {
                rooted.retain(|known| known != folder);
            }
        }
        Ok(())
    }

    fn free_bytes(&self) -> io::Result<u64> {
        let space = rustix::fs::statvfs(&self.root)?;
        Ok(space.f_bavail.saturating_mul(space.f_frsize))
    }

    fn used_bytes(&self) -> io::Result<u64> {
        let space = rustix::fs::statvfs(&self.root)?;
        Ok(space.f_blocks.saturating_sub(space.f_bfree).saturating_mul(space.f_frsize))
    }
}

/// A disk may take a millisecond to free each file, and a checkpoint has one for each rank, so many
/// are freed side by side. The last call removes, or reports, whatever that has left.
fn remove_folder(folder: &Path) -> io::Result<()> {
    const THREADS: usize = 16;
    const FILES_FOR_A_THREAD: usize = 16;
    let files = Vec::from_iter(fs::read_dir(folder)?.flatten().map(|entry| entry.path()));
    std::thread::scope(|scope| {
        let remove = |some: &[PathBuf]| some.iter().for_each(|file| _ = fs::remove_file(file));
        let mut shares = files.chunks(files.len().div_ceil(THREADS).max(FILES_FOR_A_THREAD));
        let own = shares.next().unwrap_or_default();
        for share in shares {
            _ = std::thread::Builder::new().spawn_scoped(scope, move || remove(share));
        }
        remove(own);
    });
    fs::remove_dir_all(folder)
}

fn sync_folder(folder: &Path) -> io::Result<()> {
    File::open(folder)?.sync_all()
}

fn if_present<T>(result: io::Result<T>) -> io::Result<Option<T>> {
    match result {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(None),
        other => other.map(Some),
    }
}
