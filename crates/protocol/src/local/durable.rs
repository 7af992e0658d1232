//! Small files and folders that are still there after a power cut.

use std::fs::{DirBuilder, File};
use std::io::{ErrorKind, Result, Write};
use std::os::unix::fs::DirBuilderExt;
use std::path::Path;

/// Writes a file whole, for its owner's eyes only.
pub fn write(file: &Path, bytes: &[u8]) -> Result<()> {
    let file = std::path::absolute(file)?;
    let mut staged = tempfile::NamedTempFile::new_in(file.parent().unwrap_or(&file))?;
    staged.write_all(bytes)?;
    staged.as_file().sync_data()?;
    staged.persist(&file)?;
    sync_name(&file)
}

/// Makes a private folder, and any that are missing above it.
pub fn create_folder(path: &Path) -> Result<()> {
    let path = std::path::absolute(path)?;
    let missing = Vec::from_iter(path.ancestors().take_while(|folder| !folder.exists()));
    DirBuilder::new().recursive(true).mode(0o700).create(&path)?;
    missing.into_iter().try_for_each(sync_name)
}

/// A name belongs to the folder above, which is synced by itself.
fn sync_name(path: &Path) -> Result<()> {
    match File::open(path.parent().unwrap_or(path)) {
        // A shared folder may let users add to it, and not read it.
        Err(error) if error.kind() == ErrorKind::PermissionDenied => {
            Ok(rustix::fs::syncfs(File::open(path)?)?)
        }
        folder => folder?.sync_all(),
    }
}
