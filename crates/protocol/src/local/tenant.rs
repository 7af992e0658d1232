//! The numbered files, of which the last says which node controls a shared folder.

use super::Folder;
use crate::credentials::{Credentials, FILE_NAME};
use crate::{At, Error, Result};
use serde::{Deserialize, Serialize};
use std::net::SocketAddr;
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
    /// Earlier versions leave it out.
    pub host: Option<Host>,
}

/// Where a process runs.
#[derive(Serialize, Deserialize)]
pub struct Host {
    pub name: String,
    /// The same for all the processes that share a loopback interface.
    network: Option<String>,
}

impl Host {
    pub fn here() -> Self {
        let name = rustix::system::uname().nodename().to_string_lossy().into_owned();
        Self { name, network: namespace("net") }
    }
}

/// Tells this process's namespace of one kind from every other, on any machine.
pub fn namespace(kind: &str) -> Option<String> {
    let boot = fs::read_to_string("/proc/sys/kernel/random/boot_id").ok()?;
    let name = fs::read_link(format!("/proc/self/ns/{kind}")).ok()?;
    Some(format!("{} {}", boot.trim(), name.display()))
}

impl Tenant {
    pub fn read(path: &Path) -> Option<Self> {
        let tenant: Self = serde_json::from_slice(&fs::read(path).ok()?).ok()?;
        (tenant.inode == path.metadata().ok()?.ino()).then_some(tenant)
    }
}

impl Folder {
    /// Refuses a folder with nodes' data, unless its addresses are shown to be those nodes' own. A
    /// copy names the nodes of its original. `path` may also be a cluster's file.
    pub fn check_addresses(path: &Path, credentials: &Credentials) -> Result<()> {
        let folder = Self(path.into());
        let mut of_up = (0..credentials.addresses.len()).map(|index| Self(folder.of_node(index)));
        let why = if folder.has_had_a_node() && folder.may_misdirect(credentials) {
            "no node of this version has left its address in it: reach it with --dir"
        } else if of_up.clone().any(|it| it.has_had_a_node()) && !of_up.any(|it| it.is_taken()) {
            "none of its controllers runs: start them with `ebbtide up`"
        } else {
            return Ok(());
        };
        Err(Error::Unavailable(format!(
            "{folder} may be a copy, since {why}. To reach the nodes that its {FILE_NAME} names, \
             give that file"
        )))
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
        self.last_tenant().is_none_or(|tenant| credentials.addresses != [tenant.address])
    }

    /// The machine of the last node to take this folder, if it listens on another loopback than ours.
    pub fn unreachable_host(&self) -> Option<String> {
        let Tenant { address, host, .. } = self.last_tenant()?;
        let is_loopback = address.parse().is_ok_and(|at: SocketAddr| at.ip().is_loopback());
        host.filter(|host| is_loopback && host.network != namespace("net")).map(|host| host.name)
    }

    fn last_tenant(&self) -> Option<Tenant> {
        Tenant::read(&self.tenure(self.tenures().ok()?.into_iter().max()?))
    }
}
