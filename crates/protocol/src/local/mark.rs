//! Telling a shared folder from a snapshot of its disk, in which even the inode numbers are the same.

use super::Folder;
use crate::credentials::FILE_NAME;
use crate::{Error, Result};
use std::fs::{self, File};
use std::path::{Path, PathBuf};

/// A file that a client has just made in the folder, and that only the folder's own node can find.
pub struct Mark {
    pub number: u64,
    path: PathBuf,
}

impl Mark {
    /// None is needed for a cluster's file, or for a folder whose lock is seen to be held.
    pub fn leave_in(path: &Path) -> Result<Option<Self>> {
        let (folder, number) = (Folder(path.into()), crate::random());
        if !folder.has_had_a_node() || folder.is_taken() {
            return Ok(None);
        }
        let path = Self::path(&path.join("scratch"), number);
        let made = File::create_new(&path);
        made.map_err(|why| may_be_a_copy(&format!("it cannot be written to ({why})")))?;
        Ok(Some(Self { number, path }))
    }

    pub fn check(scratch: &Path, number: &str) -> Result<()> {
        let is_there = number.parse().is_ok_and(|it| File::open(Self::path(scratch, it)).is_ok());
        is_there.then_some(()).ok_or_else(|| may_be_a_copy("the node that it names uses another"))
    }

    fn path(scratch: &Path, number: u64) -> PathBuf {
        scratch.join(format!("mark.{number}"))
    }
}

impl Drop for Mark {
    fn drop(&mut self) {
        _ = fs::remove_file(&self.path);
    }
}

fn may_be_a_copy(why: &str) -> Error {
    Error::Unavailable(format!(
        "the folder may be a copy, since {why}. To reach the nodes that its {FILE_NAME} names, \
         give that file"
    ))
}
