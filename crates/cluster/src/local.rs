//! Nodes in the background of this machine.

use super::{cores, ports};
use ebbtide_protocol::credentials::{Credentials, FILE_NAME};
use ebbtide_protocol::local::{Folder, durable, start_node};
use ebbtide_protocol::timeouts::{OWNER_PATIENCE, START_PATIENCE, STOP_PATIENCE};
use ebbtide_protocol::{At, Error, Result, limits};
use rustix::process::{Pid, Signal, kill_process};
use serde::Serialize;
use std::io::ErrorKind;
use std::net::{SocketAddr, TcpListener};
use std::path::{Path, PathBuf};
use std::process::Command;
use std::time::{Duration, Instant};

const MOST_NODES: u64 = 1000;
/// In the status of a process whose first thread has ended.
const ZOMBIE: &str = "\nState:\tZ";

#[derive(Clone, Debug, Serialize)]
pub struct LocalNode {
    pub pid: u32,
    pub dir: PathBuf,
    pub address: String,
}

/// Starts the nodes of the cluster in `dir` that are not running, and returns once all have joined.
/// They share the machine's memory, and `threads` cores, and are dealt out to the `zones`.
pub fn up(
    executable: &Path,
    dir: &Path,
    nodes: usize,
    threads: Option<usize>,
    zones: &[String],
) -> Result<Vec<LocalNode>> {
    limits::check("nodes", nodes as u64, MOST_NODES)?;
    let root = Folder::create(dir)?;
    if root.raft_log().exists() {
        return Err(Error::Rejected(format!("{root} is the folder of a single node")));
    }
    root.check_maker(FILE_NAME)?;
    let file = root.path().join(FILE_NAME);
    // The file may be all that there is, if it has come from a backup.
    let named = if file.exists() { Credentials::read(&file)?.addresses } else { Vec::new() };
    let is_local = |at: &&String| at.parse().is_ok_and(|at: SocketAddr| at.ip().is_loopback());
    let place = |index| Place::new(&root, index, named.get(index).filter(is_local));
    let mut places = (0..nodes).map(place).collect::<Result<Vec<_>>>()?;
    if !file.exists() {
        let controllers = [5, 3, 1].into_iter().find(|&count| count <= nodes).unwrap_or(0);
        let addresses = places[..controllers].iter().map(|place| place.address.clone());
        Credentials::generate(addresses.collect())?.write(&file)?;
    }
    let controllers = Credentials::read(&file)?.addresses.len();
    if nodes <= controllers / 2 {
        let reason = format!("the cluster in {root} has {controllers} controllers, and needs most");
        return Err(Error::Rejected(reason));
    }
    if nodes < controllers && places.iter().all(|place| !place.folder.raft_log().exists()) {
        return Err(Error::Rejected(format!(
            "a new cluster needs all the {controllers} controllers that {} names: start that many \
             nodes, or cut its `addresses` to one or three",
            file.display()
        )));
    }
    let (cores, memory_bytes) = (threads.unwrap_or_else(cores), ebbtide_contract::spare_memory());
    let mut starting = Vec::new();
    for (index, place) in places.iter_mut().enumerate() {
        let Some(listener) = place.listener.take() else { continue };
        let zone = place.zone(zones.iter().cycle().nth(index))?;
        let threads = (cores / nodes + usize::from(index < cores % nodes)).max(1);
        let mut command = Command::new(executable);
        command.arg("node").arg("--cluster").arg(&file);
        command.args(["--threads", &threads.to_string()]);
        command.args(["--memory", &(memory_bytes / nodes as u64).to_string()]);
        command.args(zone.map(|zone| format!("--zone={zone}")));
        starting.push(start_node(command, &place.folder, listener)?);
    }
    let deadline = Instant::now() + START_PATIENCE;
    starting.into_iter().try_for_each(|node| node.joined(deadline))?;
    places.into_iter().map(Place::describe).collect()
}

/// Stops this machine's nodes in `dir`. Their jobs take a checkpoint, and go on when next up.
pub fn down(dir: &Path) -> Result<()> {
    Credentials::read(dir)?;
    let entries = std::fs::read_dir(dir).at(dir.display())?.flatten();
    let nodes = entries.filter(|entry| entry.file_name().to_string_lossy().starts_with("node"));
    let paths = nodes.map(|entry| entry.path()).filter(|path| path.is_dir()).chain([dir.into()]);
    let folders = paths.map(|path| Folder::create(&path)).collect::<Result<Vec<_>>>()?;
    wait_while(OWNER_PATIENCE, || folders.iter().any(is_foreign));
    let (foreign, folders): (Vec<_>, Vec<_>) = folders.into_iter().partition(is_foreign);
    for signals in [&[Signal::TERM, Signal::CONT][..], &[Signal::KILL]] {
        let owners = Vec::from_iter(folders.iter().filter_map(Folder::owner));
        for &pid in &owners {
            signals.iter().for_each(|&signal| _ = kill_process(pid, signal));
        }
        // A process that is ending lets go of its locks before it is gone.
        let is_running = || folders.iter().any(Folder::is_taken) || owners.iter().any(is_alive);
        wait_while(STOP_PATIENCE, is_running);
    }
    if let Some(folder) = foreign.iter().find(|folder| folder.is_taken()) {
        return Err(Error::Rejected(format!(
            "the node in {folder} runs on another machine, in another container or as another \
             user: run `ebbtide down` there"
        )));
    }
    match folders.iter().find(|folder| folder.is_taken()) {
        Some(folder) => Err(Error::Unavailable(format!("the node in {folder} will not stop"))),
        None => Ok(()),
    }
}

fn is_foreign(folder: &Folder) -> bool {
    folder.is_taken() && folder.owner().is_none()
}

fn status(pid: Pid) -> Option<String> {
    std::fs::read_to_string(format!("/proc/{pid}/status")).ok()
}

fn is_alive(&pid: &Pid) -> bool {
    status(pid).is_some_and(|status| !status.contains(ZOMBIE))
}

fn is_killed(pid: Pid) -> bool {
    let status = status(pid).unwrap_or_default();
    let pending = status.lines().find_map(|line| line.strip_prefix("ShdPnd:"));
    let pending = pending.and_then(|mask| u64::from_str_radix(mask.trim(), 16).ok());
    pending.is_some_and(|mask| mask >> (Signal::KILL.as_raw() - 1) & 1 == 1)
}

fn wait_while(patience: Duration, stopping: impl Fn() -> bool) {
    let start = Instant::now();
    while stopping() && start.elapsed() < patience {
        std::thread::sleep(Duration::from_millis(10));
    }
}

struct Place {
    folder: Folder,
    address: String,
    /// `None` if the node is running.
    listener: Option<TcpListener>,
}

impl Place {
    fn new(root: &Folder, index: usize, named: Option<&String>) -> Result<Self> {
        let path = root.of_node(index);
        root.check_maker(&path.file_name().unwrap_or_default().to_string_lossy())?;
        let folder = Folder::for_node(&path, false)?;
        // A process keeps its locks until its last thread has ended, and so does a child that it was
        // just starting.
        let is_ending = |pid| is_killed(pid) || status(pid).is_some_and(|it| it.contains(ZOMBIE));
        wait_while(STOP_PATIENCE, || folder.holder_id().is_some_and(is_ending));
        wait_while(OWNER_PATIENCE, || is_foreign(&folder));
        // Beside the node's folder, so that the node keeps its address if it loses its disk.
        let note = folder.path().with_extension("address");
        if let Some(address) = named.filter(|_| !note.exists()) {
            durable::write(&note, address.as_bytes()).at(note.display())?;
        }
        let (address, listener) = match std::fs::read_to_string(&note) {
            Ok(address) if folder.is_taken() => (address, None),
            Ok(address) => {
                let listener = ports::listen_again(&address);
                let listener = listener.at(format_args!("cannot listen on {address}"))?;
                (address, Some(listener))
            }
            Err(error) if error.kind() != ErrorKind::NotFound => {
                return Err(error).at(note.display());
            }
            Err(_) => {
                let listener = ports::listen_anew().at("cannot listen")?;
                let address = listener.local_addr().at("cannot listen")?.to_string();
                durable::write(&note, address.as_bytes()).at(note.display())?;
                (address, Some(listener))
            }
        };
        Ok(Self { folder, address, listener })
    }

    /// The one that is given, or else the one that the node had.
    fn zone(&self, given: Option<&String>) -> Result<Option<String>> {
        let note = self.folder.path().with_extension("zone");
        if let Some(zone) = given {
            durable::write(&note, zone.as_bytes()).at(note.display())?;
        }
        match std::fs::read_to_string(&note) {
            Err(error) if error.kind() == ErrorKind::NotFound => Ok(None),
            read => read.map(Some).at(note.display()),
        }
    }

    fn describe(self) -> Result<LocalNode> {
        let stopped =
            || Error::Unavailable(format!("the node in {} is not running here", self.folder));
        let pid = self.folder.owner().ok_or_else(stopped)?.as_raw_pid() as u32;
        Ok(LocalNode { pid, dir: self.folder.path().into(), address: self.address })
    }
}
