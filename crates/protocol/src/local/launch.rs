//! Starting a node in the background, and hearing how its start went.

use super::Folder;
use crate::{At, Error, Result};
use rustix::io::{FdFlags, fcntl_getfd};
use std::io::{BufRead, BufReader, Write};
use std::net::TcpListener;
use std::os::fd::{BorrowedFd, OwnedFd};
use std::os::unix::process::CommandExt;
use std::process::{Child, Command, Stdio};
use std::sync::mpsc;
use std::time::Instant;

pub struct Starting {
    announcement: mpsc::Receiver<Result<()>>,
    folder: String,
}

/// `command` ends in `node` and any options. The node gets its own process group, so that Ctrl-C
/// in this terminal does not reach it.
pub fn start_node(mut command: Command, folder: &Folder, port: TcpListener) -> Result<Starting> {
    let address = port.local_addr().at("cannot listen")?;
    command.arg("--managed").arg("--dir").arg(folder.path()).arg(format!("--address={address}"));
    command.stdin(OwnedFd::from(port)).stdout(Stdio::piped()).stderr(folder.messages()?);
    let name = command.get_program().display().to_string();
    let child = command.process_group(0).spawn();
    let child = child.map_err(|error| Error::Rejected(format!("cannot start {name}: {error}")))?;
    let (announce, announcement) = mpsc::channel();
    std::thread::spawn(move || attend(child, announce));
    Ok(Starting { announcement, folder: folder.to_string() })
}

fn attend(mut child: Child, announce: mpsc::Sender<Result<()>>) {
    let line = child.stdout.take().and_then(|out| BufReader::new(out).lines().next()?.ok());
    if let Some(announcement) = line.and_then(|line| serde_json::from_str(&line).ok()) {
        _ = announce.send(announcement);
    }
    drop(announce);
    _ = child.wait();
}

impl Starting {
    pub fn joined(self, deadline: Instant) -> Result<()> {
        self.verdict(deadline).unwrap_or_else(|| {
            Err(Error::Unavailable(format!(
                "a node did not start: see node.log and node.stderr in {}",
                self.folder
            )))
        })
    }

    /// Gives `None` if the node has died without a word, or has said none in time.
    pub fn verdict(&self, deadline: Instant) -> Option<Result<()>> {
        self.announcement.recv_timeout(deadline.saturating_duration_since(Instant::now())).ok()
    }
}

/// A node outlives its starter, and would keep that one's files open and locked. HDF5, for one,
/// does not mark its files to be closed on exec. Call it before any thread starts.
pub fn close_inherited_files() {
    for entry in std::fs::read_dir("/proc/self/fd").into_iter().flatten().flatten() {
        if let Ok(number @ 3..) = entry.file_name().to_string_lossy().parse() {
            // SAFETY: it is open, as it was just listed. Rust marks every file that it owns.
            unsafe {
                let flags = fcntl_getfd(BorrowedFd::borrow_raw(number));
                if flags.is_ok_and(|flags| !flags.contains(FdFlags::CLOEXEC)) {
                    rustix::io::close(number);
                }
            }
        }
    }
}

/// Tells whoever started this node, if they still listen.
pub fn announce(started: &Result<()>) {
    _ = writeln!(std::io::stdout(), "{}", serde_json::json!(started));
}
