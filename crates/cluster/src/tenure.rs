//! Which one of a shared folder's nodes is its controller.
//!
//! A lock does not settle that: some file systems grant it on every machine, and its file can be
//! deleted. So its holder also makes the next of a series of numbered files, which only one can do,
//! and only when the maker of the last is gone. A node that cannot reach it may be the one that is
//! cut off, so it also watches that file, which a controller keeps touching. One that is wrongly taken for
//! gone finds its file removed before it acknowledges another write.

use ebbtide_protocol::credentials::{Credentials, NODE_PROTOCOL, server_name};
use ebbtide_protocol::local::{Folder, Host, Tenant, has_open, namespace};
use ebbtide_protocol::timeouts::{FOLDER_POLL, TENANT_PATIENCE};
use ebbtide_protocol::{At, Result};
use rustix::process::Pid;
use std::fs::{self, File};
use std::io::{self, ErrorKind};
use std::net::{TcpStream, ToSocketAddrs};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::time::{Instant, SystemTime};
use tempfile::NamedTempFile;
use tokio_rustls::rustls::ClientConnection;

#[derive(Debug)]
pub struct Tenure {
    path: PathBuf,
    /// Shows others on this machine that its maker lives.
    open: File,
}

impl Tenure {
    /// Gives `None` while another node has it.
    pub fn take(folder: &Folder, address: &str) -> Result<Option<Self>> {
        let path = |number: u64| folder.tenure(number);
        let last = folder.tenures()?.into_iter().max();
        let tenant = last.and_then(|last| Tenant::read(&path(last)));
        let is_here = |tenant: &Tenant| Some(&tenant.machine) == namespace("pid").as_ref();
        let lives = |tenant: &Tenant| match Pid::from_raw(tenant.pid).zip(last) {
            Some((pid, last)) if is_here(tenant) => has_open(pid, &path(last)),
            _ if tenant.address == address => false,
            _ => answers(folder, &tenant.address)
                .unwrap_or_else(|| last.is_some_and(|last| is_touched(&path(last)))),
        };
        if tenant.as_ref().is_some_and(lives) {
            return Ok(None);
        }
        let number = last.map_or(0, |last| last + 1);
        let tenure = match Self::make(folder, path(number), address) {
            Err(error) if error.kind() == ErrorKind::AlreadyExists => return Ok(None),
            made => made.at(folder)?,
        };
        // While this node looked, another may have had this number, and been followed by a third.
        let all = folder.tenures()?;
        if all.iter().any(|&other| other > number) {
            return Ok(None);
        }
        for older in all.into_iter().filter(|&other| other < number) {
            match fs::remove_file(path(older)) {
                Err(error) if error.kind() == ErrorKind::NotFound => {}
                removed => removed.at(folder)?,
            }
        }
        if tenant.is_some_and(|tenant| !is_here(&tenant)) {
            // Opening the log tells of whatever is wrong with it, or with the disk.
            _ = replace_by_a_copy(folder);
        }
        Ok(Some(tenure))
    }

    fn make(folder: &Folder, path: PathBuf, address: &str) -> io::Result<Self> {
        let mut file = NamedTempFile::new_in(folder.path())?;
        let tenant = Tenant {
            machine: namespace("pid").unwrap_or_default(),
            pid: rustix::process::getpid().as_raw_pid(),
            address: address.into(),
            inode: file.as_file().metadata()?.ino(),
            host: Some(Host::here()),
        };
        serde_json::to_writer(&mut file, &tenant)?;
        file.as_file().sync_data()?;
        Ok(Self { open: file.persist_noclobber(&path)?, path })
    }

    /// Opens the file, since a network file system may answer a mere look from its cache.
    pub fn check(&self) -> io::Result<()> {
        File::open(&self.path).map(drop)
    }

    pub fn touch(&self) {
        _ = self.open.set_modified(SystemTime::now());
    }

    pub fn is_over(&self) -> bool {
        let kinds = [ErrorKind::NotFound, ErrorKind::StaleNetworkFileHandle];
        self.check().is_err_and(|error| kinds.contains(&error.kind()))
    }
}

/// Only a change counts, since the machines' clocks may differ.
fn is_touched(path: &Path) -> bool {
    let date = || File::open(path).and_then(|file| file.metadata()?.modified()).ok();
    let (first, start) = (date(), Instant::now());
    while start.elapsed() < TENANT_PATIENCE && date() == first {
        std::thread::sleep(FOLDER_POLL);
    }
    date() != first
}

/// Whether one of the folder's nodes listens there. One that is paused, or is starting, takes the
/// call and says nothing. Gives `None` if its machine cannot be reached.
fn answers(folder: &Folder, address: &str) -> Option<bool> {
    let mut places = address.to_socket_addrs().into_iter().flatten();
    let mut is_refused = false;
    let connect = |place| {
        let call = TcpStream::connect_timeout(&place, TENANT_PATIENCE);
        call.inspect_err(|error| is_refused |= error.kind() == ErrorKind::ConnectionRefused).ok()
    };
    let Some(mut stream) = places.find_map(connect) else { return is_refused.then_some(false) };
    let Ok(tls) = Credentials::read(folder.path()).and_then(|c| c.node_tls(&[NODE_PROTOCOL]))
    else {
        return Some(true);
    };
    let mut shake_hands = || {
        stream.set_read_timeout(Some(TENANT_PATIENCE))?;
        let mut call =
            ClientConnection::new(tls.clone(), server_name()).map_err(io::Error::other)?;
        call.complete_io(&mut stream)
    };
    Some(shake_hands().err().is_none_or(|error| error.kind() == ErrorKind::WouldBlock))
}

/// Whatever a controller on another machine has yet to write then goes to a file that nobody reads.
fn replace_by_a_copy(folder: &Folder) -> io::Result<()> {
    let mut copy = NamedTempFile::new_in(folder.path())?;
    io::copy(&mut File::open(folder.raft_log())?, copy.as_file_mut())?;
    copy.as_file().sync_data()?;
    copy.persist(folder.raft_log())?;
    Ok(())
}
