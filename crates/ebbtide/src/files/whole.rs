//! Output files appear whole or not at all.

use crate::{Error, Result};
use rustix::fs::{CWD, FallocateFlags, RenameFlags, fallocate, renameat_with};
use rustix::io::Errno;
use std::fs::{self, File, Metadata, Permissions};
use std::io::{self, BufWriter, Write};
use std::os::unix::fs::{MetadataExt, PermissionsExt, fchown};
use std::path::{Path, PathBuf};

/// The file that a path stands for, and its folder. A link is written through, not replaced.
fn place(path: &Path) -> io::Result<(PathBuf, PathBuf)> {
    let file = match path.canonicalize() {
        Err(error) if error.kind() == io::ErrorKind::NotFound => std::path::absolute(path)?,
        file => file?,
    };
    // Some writers take out a `..` by its letters, which is wrong after a link.
    let folder = file.parent().ok_or(io::ErrorKind::IsADirectory)?.canonicalize()?;
    match file.read_link() {
        Ok(absent) => place(&folder.join(absent)),
        Err(_) => Ok((file, folder)),
    }
}

/// [`replace_whole`] for a file that is written as a stream.
pub fn write_whole(
    path: &Path,
    write: impl FnOnce(&mut BufWriter<&File>) -> io::Result<()>,
) -> Result<()> {
    let write = |staged: &Path| {
        let file = File::create_new(staged)?;
        let mut writer = BufWriter::new(&file);
        write(&mut writer)?;
        writer.flush()
    };
    replace_whole(path, write).map_err(Error::io("write", path))
}

/// Has `make` write a file or a folder aside, syncs that, and only then gives it its name.
pub fn replace_whole(path: &Path, make: impl FnOnce(&Path) -> io::Result<()>) -> io::Result<()> {
    let (target, folder) = place(path)?;
    let private = Permissions::from_mode(0o700);
    let stage = tempfile::Builder::new().permissions(private).tempdir_in(&folder)?;
    // Some writers choose a format by the name.
    let staged = stage.path().join(path.file_name().ok_or(io::ErrorKind::IsADirectory)?);
    make(&staged)?;
    let new = File::open(&staged)?;
    target.metadata().map_or(Ok(()), |replaced| keep_access(&replaced, &new))?;
    sync_contents(&staged)?;
    new.sync_all()?;
    if staged.is_dir() && is_zarr_store(&target) {
        exchange(&staged, &target)?;
    } else {
        fs::rename(&staged, &target)?;
    }
    File::open(folder)?.sync_all()
}

/// A folder cannot be renamed over another, so the two change places.
fn exchange(staged: &Path, target: &Path) -> io::Result<()> {
    match renameat_with(CWD, staged, CWD, target, RenameFlags::EXCHANGE) {
        Err(Errno::INVAL | Errno::NOSYS | Errno::OPNOTSUPP) => exchange_in_steps(staged, target),
        done => Ok(done?),
    }
}

/// For network file systems. Until the new store has its name, the old one is where its owner will
/// see it, and where nothing deletes it.
fn exchange_in_steps(staged: &Path, target: &Path) -> io::Result<()> {
    let mut names = (1u64..).map(|n| target.with_extension(format!("replaced-{n}.zarr")));
    let aside = names.find(|name| !name.exists()).expect("the names never end");
    fs::rename(target, &aside)?;
    fs::rename(staged, target).inspect_err(|_| _ = fs::rename(&aside, target))?;
    fs::rename(aside, staged)
}

/// The only kind of folder that is ever replaced.
pub fn is_zarr_store(path: &Path) -> bool {
    ["zarr.json", ".zgroup"].iter().any(|marker| path.join(marker).exists())
}

fn sync_contents(path: &Path) -> io::Result<()> {
    if path.is_dir() {
        for entry in fs::read_dir(path)? {
            let part = entry?.path();
            sync_contents(&part)?;
            File::open(part)?.sync_all()?;
        }
    }
    Ok(())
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

#[test]
fn an_exchange_in_steps_never_deletes_the_old_store() {
    let folder = tempfile::tempdir().unwrap();
    let [staged, target, earlier] =
        ["new", "best.zarr", "best.replaced-1.zarr"].map(|name| folder.path().join(name));
    let make = |store: &Path, part| fs::create_dir_all(store.join(part)).unwrap();
    make(&target, "old");
    make(&earlier, "older");
    assert!(exchange_in_steps(&staged, &target).is_err() && target.join("old").exists());
    make(&staged, "new");
    exchange_in_steps(&staged, &target).unwrap();
    assert!(target.join("new").exists() && staged.join("old").exists());
    assert!(earlier.join("older").exists());
}
