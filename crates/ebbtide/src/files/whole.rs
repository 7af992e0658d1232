//! Output files appear whole or not at all.

use crate::{Error, Result};
use rustix::fs::{FallocateFlags, fallocate};
use rustix::io::Errno;
use std::fs::{File, Metadata, Permissions};
use std::io::{self, BufWriter};
use std::os::unix::fs::{MetadataExt, PermissionsExt, fchown};
use std::path::{Path, PathBuf};

/// The file that a path stands for, and its folder. A link is written through, not replaced.
fn place(path: &Path) -> io::Result<(PathBuf, PathBuf)> {
    let file = path.canonicalize().or_else(|_| std::path::absolute(path))?;
    let folder = file.parent().ok_or(io::ErrorKind::IsADirectory)?.to_owned();
    Ok((file, folder))
}

/// Writes beside `path`, syncs, and only then takes its name.
pub fn write_whole(
    path: &Path,
    write: impl FnOnce(&mut BufWriter<&File>) -> io::Result<()>,
) -> Result<()> {
    let attempt = || {
        let (file, folder) = place(path)?;
        let replaced = file.metadata().ok();
        let mode = Permissions::from_mode(if replaced.is_some() { 0o600 } else { 0o666 });
        let staged = tempfile::Builder::new().permissions(mode).tempfile_in(&folder)?;
        replaced.map_or(Ok(()), |replaced| keep_access(&replaced, staged.as_file()))?;
        let mut writer = BufWriter::new(staged.as_file());
        write(&mut writer)?;
        writer.into_inner()?.sync_all()?;
        staged.persist(file)?;
        File::open(folder)?.sync_all()
    };
    attempt().map_err(Error::io("write", path))
}

/// The new file is open to those who could use the old one, and to no other group.
fn keep_access(old: &Metadata, new: &File) -> io::Result<()> {
    let has_group =
        new.metadata()?.gid() == old.gid() || fchown(new, None, Some(old.gid())).is_ok();
    new.set_permissions(Permissions::from_mode(old.mode() & if has_group { 0o777 } else { 0o707 }))
}

/// Room on the disk for a file that a long run will write, so that a missing folder or a full disk
/// is found at the start. It has no name, so nothing is left behind however the process ends.
pub struct Reservation {
    path: PathBuf,
    space: File,
}

impl Reservation {
    pub fn new(path: &Path) -> Result<Self> {
        let space = place(path).and_then(|(_, folder)| tempfile::tempfile_in(folder));
        Ok(Self { path: path.into(), space: space.map_err(Error::io("write", path))? })
    }

    pub fn grow(&self, bytes: u64) -> Result<()> {
        match fallocate(&self.space, FallocateFlags::empty(), 0, bytes) {
            // Some network file systems cannot promise room; the write will tell.
            Ok(()) | Err(Errno::OPNOTSUPP) => Ok(()),
            Err(errno) => Err(Error::io("write", &self.path)(errno.into())),
        }
    }
}
