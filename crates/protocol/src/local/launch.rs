//! Starting a node in the background, and hearing how its start went.

use super::Folder;
use crate::{At, Error, Result};
use rustix::fs::{Mode, OFlags, RawDir};
use rustix::io::{FdFlags, fcntl_setfd};
use std::io::{BufRead, BufReader, Write};
use std::mem::MaybeUninit;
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
    // SAFETY: it allocates nothing and makes only system calls, as is allowed before exec.
    unsafe { command.pre_exec(hand_on_no_files) };
    let name = command.get_program().display().to_string();
    let child = command.process_group(0).spawn();
    let child = child.map_err(|error| Error::Rejected(format!("cannot start {name}: {error}")))?;
    let (announce, announcement) = mpsc::channel();
    std::thread::spawn(move || attend(child, announce));
    Ok(Starting { announcement, folder: folder.to_string() })
}

/// A node outlives its starter, and would keep that one's files open and locked. HDF5, for one,
/// does not mark its files to be closed on exec.
fn hand_on_no_files() -> std::io::Result<()> {
    let flags = OFlags::DIRECTORY | OFlags::CLOEXEC;
    let mut buffer = [MaybeUninit::uninit(); 1024];
    let mut files =
        RawDir::new(rustix::fs::open(c"/proc/self/fd", flags, Mode::empty())?, &mut buffer);
    while let Some(file) = files.next() {
        if let Ok(Ok(number @ 3..)) = file?.file_name().to_str().map(str::parse) {
            // SAFETY: it was just listed, and a forked process has no other thread to close it.
            fcntl_setfd(unsafe { BorrowedFd::borrow_raw(number) }, FdFlags::CLOEXEC)?;
        }
    }
    Ok(())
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
        let time = deadline.saturating_duration_since(Instant::now());
        self.announcement.recv_timeout(time).unwrap_or_else(|_| {
            Err(Error::Unavailable(format!(
                "a node did not start: see node.log and node.stderr in {}",
                self.folder
            )))
        })
    }
}

/// Tells whoever started this node, if they still listen.
pub fn announce(started: &Result<()>) {
    _ = writeln!(std::io::stdout(), "{}", serde_json::json!(started));
}
