//! Output files appear whole or not at all.

use crate::{Error, Result};
use rustix::fs::{FallocateFlags, fallocate};
use rustix::io::Errno;
use std::fs::{File, Permissions};
use std::io::{self, BufWriter};
use std::os::unix::fs::PermissionsExt;
use std::path::Path;

fn folder(path: &Path) -> &Path {
    path.parent().filter(|parent| !parent.as_os_str().is_empty()).unwrap_or(Path::new("."))
}

/// Writes beside `path`, syncs, and only then takes its name.
pub fn write_whole(
    path: &Path,
    write: impl FnOnce(&mut BufWriter<&File>) -> io::Result<()>,
) -> Result<()> {
    let attempt = || {
        let staged = tempfile::Builder::new()
            .permissions(Permissions::from_mode(0o666))
            .tempfile_in(folder(path))?;
        let mut writer = BufWriter::new(staged.as_file());
        write(&mut writer)?;
        writer.into_inner()?.sync_all()?;
        staged.persist(path)?;
        File::open(folder(path))?.sync_all()
    };
    attempt().map_err(Error::io("write", path))
}

/// Room on the disk for a file that a long run will write, so that a missing folder or a full disk
/// is found at the start. It has no name, so nothing is left behind however the process ends.
pub struct Reservation {
    _space: File,
}

impl Reservation {
    pub fn new(path: &Path, bytes: u64) -> Result<Self> {
        let attempt = || {
            let space = tempfile::tempfile_in(folder(path))?;
            match fallocate(&space, FallocateFlags::empty(), 0, bytes) {
                // Some network file systems cannot promise room; the write will tell.
                Ok(()) | Err(Errno::OPNOTSUPP) => Ok(Self { _space: space }),
                Err(errno) => Err(errno.into()),
            }
        };
        attempt().map_err(Error::io("write", path))
    }
}
