//! The cluster of one node that needs no set-up. Clients with the same folder share the node.

use ebbtide_protocol::credentials::Credentials;
use ebbtide_protocol::local::{Folder, Host, Presence, Starting, start_node};
use ebbtide_protocol::timeouts::{EXIT_PATIENCE, START_PATIENCE, TENANT_PATIENCE};
use ebbtide_protocol::{At, Error, Result};
use ebbtide_store::Hash;
use rustix::process::Pid;
use rustix::thread::{CpuSet, sched_getaffinity};
use std::net::{Ipv4Addr, TcpListener};
use std::path::{Path, PathBuf};
use std::process::Command;
use std::time::{Duration, Instant};

/// A node that dies more often than this as it starts has not just been killed.
const MOST_DEATHS: usize = 2;

pub struct Embedded {
    executable: PathBuf,
    pub folder: Folder,
    presence: Presence,
}

impl Embedded {
    pub fn attach(executable: &Path, dir: Option<&Path>) -> Result<Self> {
        ebbtide_ir::address_space::economise();
        let folder = match dir {
            Some(dir) => Folder::for_node(dir, true)?,
            None => Folder::for_node(&default_dir(executable)?, true)?,
        };
        let presence = Presence(folder.clients()?);
        presence.arrive().at(format_args!("cannot lock {folder}"))?;
        let this = Self { executable: executable.into(), folder, presence };
        this.ensure_node()?;
        Ok(this)
    }

    pub fn ensure_node(&self) -> Result<()> {
        let began = Instant::now();
        let (deadline, mut deaths) = (began + START_PATIENCE, 0);
        loop {
            if !self.folder.is_taken() {
                let node = self.start_node()?;
                match node.verdict(deadline) {
                    Some(verdict) => verdict?,
                    None if deaths < MOST_DEATHS && Instant::now() < deadline => {
                        deaths += 1;
                        continue;
                    }
                    None => node.joined(deadline)?,
                }
            }
            let published = Credentials::read(self.folder.path());
            if let Some(host) = self.folder.unreachable_host() {
                // That node may be ending, or a new one here may not have left its name yet.
                if began.elapsed() > TENANT_PATIENCE {
                    return Err(Error::Rejected(format!(
                        "{0} is in use on {host}, whose node cannot be reached from here. Give each \
                         machine a folder of its own, such as --dir {0}/$(hostname)",
                        self.folder
                    )));
                }
            } else if !published.is_ok_and(|credentials| self.folder.may_misdirect(&credentials)) {
                return Ok(());
            } else if Instant::now() > deadline {
                return Err(Error::Unavailable(format!(
                    "the node that uses {} has not left its address there: it may be paused, be of \
                     an earlier version, or have been started with --cluster",
                    self.folder
                )));
            }
            std::thread::sleep(Duration::from_millis(5));
        }
    }

    fn start_node(&self) -> Result<Starting> {
        let port = TcpListener::bind((Ipv4Addr::LOCALHOST, 0)).at("cannot listen on loopback")?;
        let mut command = Command::new(&self.executable);
        command.args(["node", "--embedded"]);
        start_node(command, &self.folder, port)
    }
}

impl Drop for Embedded {
    /// The last client sees the node out, so that nothing works in the folder once a command has
    /// returned. It does not wait for a node that stays for jobs which outlive their clients.
    fn drop(&mut self) {
        self.presence.leave();
        let start = Instant::now();
        while self.folder.is_taken()
            && !self.presence.node_stays()
            && !self.presence.has_clients()
            && start.elapsed() < EXIT_PATIENCE
        {
            std::thread::sleep(Duration::from_millis(1));
        }
    }
}

/// One for each installation, machine and allotment of cores, so that no client gets another's node,
/// even where home folders are shared.
fn default_dir(executable: &Path) -> Result<PathBuf> {
    let cache =
        cache_dir().ok_or_else(|| Error::Rejected("there is no home folder: use --dir".into()))?;
    let executable = executable.canonicalize().unwrap_or_else(|_| executable.into());
    let installation = Hash::of(executable.as_os_str().as_encoded_bytes()).to_string();
    let (host, cores) = (Host::here().name, allotted_cores().unwrap_or_default());
    Ok(cache.join(format!("{host}-{}{cores}", &installation[..8])))
}

/// Names this process's cores, unless they are all those of its machine or container.
fn allotted_cores() -> Option<String> {
    let own = sched_getaffinity(None).ok()?;
    let cores = Vec::from_iter((0..CpuSet::MAX_CPU).map(|core| u8::from(own.is_set(core))));
    let is_part = sched_getaffinity(Some(Pid::INIT)) != Ok(own);
    is_part.then(|| format!("-cores-{}", &Hash::of(&cores).to_string()[..8]))
}

pub fn cache_dir() -> Option<PathBuf> {
    let cache = std::env::var_os("XDG_CACHE_HOME").filter(|dir| !dir.is_empty()).map(PathBuf::from);
    Some(cache.or_else(|| Some(std::env::home_dir()?.join(".cache")))?.join("ebbtide"))
}
