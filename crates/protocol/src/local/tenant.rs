//! The numbered files, of which the last says which node controls a shared folder.

use super::Folder;
use crate::credentials::Credentials;
use crate::{At, Result};
use serde::{Deserialize, Serialize};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::{fs, io};

const PREFIX: &str = "node.tenure.";

/// What a numbered file says of its maker.
#[derive(Serialize, Deserialize)]
pub struct Tenant {
    /// The same wherever `pid` means the same process.
    pub machine: String,
    pub pid: i32,
    pub address: String,
    /// The file's own, which a copy of the folder does not have.
    pub inode: u64,
}

impl Tenant {
    pub fn read(path: &Path) -> Option<Self> {
        let tenant: Self = serde_json::from_slice(&fs::read(path).ok()?).ok()?;
        (tenant.inode == path.metadata().ok()?.ino()).then_some(tenant)
    }
}

impl Folder {
    /// For a client, which may have been given a cluster's file or any cluster's folder.
    pub fn is_misdirecting_copy(path: &Path, credentials: &Credentials) -> bool {
        let folder = Self(path.into());
        folder.tenures().is_ok_and(|all| !all.is_empty()) && folder.may_misdirect(credentials)
    }

    pub fn tenure(&self, number: u64) -> PathBuf {
        self.path().join(format!("{PREFIX}{number}"))
    }

    pub fn tenures(&self) -> Result<Vec<u64>> {
        let entries = fs::read_dir(self.path()).and_then(Iterator::collect::<io::Result<Vec<_>>>);
        let number =
            |entry: fs::DirEntry| entry.file_name().to_str()?.strip_prefix(PREFIX)?.parse().ok();
        Ok(entries.at(self)?.into_iter().filter_map(number).collect())
    }

    /// Whether the address is not that of the last node to take this very folder. A copy names the
    /// controller of its original, until its own has started.
    pub fn may_misdirect(&self, credentials: &Credentials) -> bool {
        let last = self.tenures().ok().and_then(|all| all.into_iter().max());
        let tenant = last.and_then(|last| Tenant::read(&self.tenure(last)));
        tenant.is_none_or(|tenant| credentials.addresses != [tenant.address])
    }
}
