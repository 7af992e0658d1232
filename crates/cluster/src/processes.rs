//! Workers as processes: this same program again or an earlier build of it, with a socket for its standard input.

use bytes::Bytes;
use ebbtide_node::WorkerLink;
use ebbtide_protocol::orders::{Event, Order, Settings};
use ebbtide_protocol::timeouts::{DEATH_AWAITED, PULSE_INTERVAL};
use ebbtide_protocol::wire::{self, read_frame, write_frame};
use ebbtide_protocol::{Error, limits};
use ebbtide_store::blocking;
use rustix::process::{Pid, Resource, Signal, WaitId, WaitIdOptions};
use std::io;
use std::os::fd::OwnedFd;
use std::os::unix::net::UnixStream;
use std::os::unix::process::ExitStatusExt;
use std::path::{Path, PathBuf};
use std::process::Stdio;
use tokio::io::AsyncReadExt;
use tokio::process::{Child, ChildStderr, Command};
use tokio::sync::{mpsc, oneshot};
use tokio::task::JoinHandle;
use tokio::time::timeout;

const LAST_WORDS_BYTES: usize = 2048;

type SpawnRequest = (PathBuf, UnixStream, oneshot::Sender<io::Result<Worker>>);

pub struct Launcher {
    requests: std::sync::mpsc::Sender<SpawnRequest>,
    settings: Settings,
}

/// Dropping it kills the process, and any compiler that it has started.
struct Worker(Child);

impl Worker {
    /// Only one that runs compilers has a group of its own.
    fn kill_group(&self) {
        // It has an id only until it is reaped, so no other group can have that.
        if let Some(pid) = self.0.id().and_then(|pid| Pid::from_raw(pid as i32)) {
            _ = rustix::process::kill_process_group(pid, Signal::KILL);
        }
    }

    /// A large process takes seconds to end, and the signal stays pending throughout.
    fn is_being_killed(&self) -> bool {
        let pending = || {
            let status = std::fs::read_to_string(format!("/proc/{}/status", self.0.id()?)).ok()?;
            let mask = status.lines().find_map(|line| line.strip_prefix("ShdPnd:"))?;
            u64::from_str_radix(mask.trim(), 16).ok()
        };
        pending().is_some_and(|mask| mask & 1 << (Signal::KILL.as_raw() - 1) != 0)
    }

    /// Once its socket has closed: whether it ended as a kill for lack of memory ends a process.
    async fn was_killed(&mut self) -> bool {
        let Some(pid) = self.0.id().and_then(|pid| Pid::from_raw(pid as i32)) else { return false };
        // It is not reaped, so that its group can still be killed.
        let options = WaitIdOptions::EXITED | WaitIdOptions::NOWAIT | WaitIdOptions::NOHANG;
        for _ in 0..DEATH_AWAITED.div_duration_f32(PULSE_INTERVAL / 20) as u32 {
            match rustix::process::waitid(WaitId::Pid(pid), options) {
                Ok(None) => tokio::time::sleep(PULSE_INTERVAL / 20).await,
                Ok(Some(end)) => return end.terminating_signal() == Some(Signal::KILL.as_raw()),
                Err(_) => break,
            }
        }
        false
    }
}

/// The end of what a worker writes, such as the message of a failed allocation.
async fn last_words(mut stderr: ChildStderr) -> String {
    let mut words = Vec::new();
    while stderr.read_buf(&mut words).await.is_ok_and(|bytes| bytes > 0) {
        words.drain(..words.len().saturating_sub(LAST_WORDS_BYTES));
    }
    String::from_utf8_lossy(&words).trim().into()
}

/// Ends a worker, and logs its death if that was not the node's doing.
async fn bury(mut worker: Worker, has_left: bool, words: JoinHandle<String>) {
    let pid = worker.0.id();
    // Tokio reaps a child that is only dropped at some later SIGCHLD.
    worker.kill_group();
    _ = worker.0.start_kill();
    let Ok(end) = worker.0.wait().await else { return };
    // Its peers may have ended the epoch before its own socket was seen to close.
    if has_left || end.signal().is_some_and(|signal| signal != Signal::KILL.as_raw()) {
        // A compiler that it started may still hold the pipe.
        let last_words = timeout(DEATH_AWAITED, words).await.ok().and_then(Result::ok);
        let (status, signal) = (end.code(), end.signal());
        tracing::warn!(event = "worker_died", pid, status, signal, last_words);
    }
}

impl Drop for Worker {
    fn drop(&mut self) {
        self.kill_group();
    }
}

impl Launcher {
    pub fn new(settings: Settings) -> Self {
        let (requests, queue) = std::sync::mpsc::channel::<SpawnRequest>();
        let runtime = tokio::runtime::Handle::current();
        // A worker is killed when the thread that started it ends, so one lasting thread does that.
        std::thread::spawn(move || {
            let _context = runtime.enter();
            queue
                .into_iter()
                .for_each(|(path, socket, reply)| _ = reply.send(spawn(&path, socket)));
        });
        Self { requests, settings }
    }

    /// The worker speaks in this `version`.
    pub fn start(&self, executable: PathBuf, version: u32) -> io::Result<WorkerLink> {
        let (ours, theirs) = UnixStream::pair()?;
        ours.set_nonblocking(true)?;
        let socket = tokio::net::UnixStream::from_std(ours)?;
        let (reply, spawned) = oneshot::channel();
        self.requests
            .send((executable, theirs, reply))
            .map_err(|_| io::Error::other("the node is stopping"))?;
        let ((orders, to_send), (received, events)) = (mpsc::unbounded_channel(), mpsc::channel(1));
        let settings = (version, wire::encode_in(version, &self.settings));
        tokio::spawn(async move {
            match spawned.await {
                Ok(Ok(mut worker)) => {
                    let kills = || memory_kills(Path::new("/"));
                    let stderr = worker.0.stderr.take().expect("it is piped");
                    let words = tokio::spawn(last_words(stderr));
                    let has_left =
                        relay(socket, settings, to_send, received, kills, &mut worker).await;
                    bury(worker, has_left, words).await;
                }
                Ok(Err(error)) => {
                    let error = Error::Unavailable(format!("cannot start a worker: {error}"));
                    _ = received.send(Event::Failed(error)).await;
                }
                Err(_) => {}
            }
        });
        Ok(WorkerLink { orders, events })
    }
}

fn spawn(executable: &Path, socket: UnixStream) -> io::Result<Worker> {
    let mut command = Command::new(executable);
    command.arg0(std::env::args_os().next().unwrap_or_default()).arg("worker");
    command.stdin(OwnedFd::from(socket)).stdout(Stdio::null()).stderr(Stdio::piped());
    command.kill_on_drop(true).spawn().map(Worker)
}

/// Returns when either side has gone, and tells whether that was the worker.
async fn relay(
    socket: tokio::net::UnixStream,
    (version, settings): (u32, Bytes),
    mut orders: mpsc::UnboundedReceiver<Order>,
    events: mpsc::Sender<Event>,
    memory_kills: impl Fn() -> Option<u64>,
    worker: &mut Worker,
) -> bool {
    let (mut from, mut to) = socket.into_split();
    let send = async {
        write_frame(&mut to, &settings).await?;
        while let Some(order) = orders.recv().await {
            let frame = wire::encode_in(version, &order);
            match limits::check_frame(&frame) {
                Ok(()) => write_frame(&mut to, &frame).await?,
                Err(refusal) => _ = events.send(Event::Failed(refusal)).await,
            }
        }
        io::Result::Ok(())
    };
    let receive = async {
        while let Ok(frame) = read_frame(&mut from).await {
            let decode = || wire::decode(&frame).unwrap_or_else(Event::Failed);
            let event = if frame.len() > 16 << 20 { blocking(decode) } else { decode() };
            // A holder that has gone is noticed below.
            _ = events.send(event).await;
        }
    };
    let mut outlived = memory_kills();
    let watch = async {
        let mut kills = outlived;
        loop {
            // The system counts a kill just before it sends the signal.
            tokio::time::sleep(PULSE_INTERVAL).await;
            if kills != outlived && !worker.is_being_killed() {
                outlived = kills;
            }
            kills = memory_kills();
        }
    };
    tokio::select! {
        // A worker also ends once its socket is shut, and that is no death.
        biased;
        Ok(()) = send => return false,
        () = events.closed() => return false,
        () = receive => {}
        () = watch => {}
    }
    if worker.was_killed().await {
        let is_victim = outlived.zip(memory_kills()).is_some_and(|(before, now)| now > before);
        _ = events.send(if is_victim { Event::OutOfMemory } else { Event::Killed }).await;
    }
    true
}

/// How many processes of this node's control group the system has killed for lack of memory, or
/// failing that, how many of the whole machine.
fn memory_kills(root: &Path) -> Option<u64> {
    let read = |file: &str| std::fs::read_to_string(root.join(file)).ok();
    let groups = read("proc/self/cgroup").unwrap_or_default();
    let counter = |line: &str| match line.split_once(':')?.1.split_once(':')? {
        ("", group) => Some(format!("sys/fs/cgroup{group}/memory.events")),
        ("memory", group) => Some(format!("sys/fs/cgroup/memory{group}/memory.oom_control")),
        _ => None,
    };
    groups.lines().filter_map(counter).chain(["proc/vmstat".into()]).find_map(|file| {
        read(&file)?.lines().find_map(|line| line.strip_prefix("oom_kill ")?.parse().ok())
    })
}

/// A node has a socket for each of its workers, and a worker one for each of its peers.
pub fn raise_file_limit() {
    let mut limit = rustix::process::getrlimit(Resource::Nofile);
    limit.current = limit.maximum;
    _ = rustix::process::setrlimit(Resource::Nofile, limit);
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::cell::Cell;

    /// Whether a worker's death is put down to memory, if the count of kills goes from 7 to this.
    async fn is_out_of_memory(after: Option<u64>, script: &str) -> bool {
        let mut worker = Worker(Command::new("sh").args(["-c", script]).spawn().unwrap());
        let (ours, _) = tokio::net::UnixStream::pair().unwrap();
        let ((_orders, to_send), (received, mut events)) =
            (mpsc::unbounded_channel(), mpsc::channel(1));
        let count = Cell::new(Some(7));
        relay(ours, (0, Bytes::new()), to_send, received, || count.replace(after), &mut worker)
            .await;
        matches!(events.recv().await, Some(Event::OutOfMemory))
    }

    #[tokio::test]
    async fn only_a_death_after_a_kill_is_put_down_to_memory() {
        const KILLED: &str = "kill -KILL $$";
        assert!(is_out_of_memory(Some(8), KILLED).await);
        assert!(!is_out_of_memory(Some(7), KILLED).await && !is_out_of_memory(None, KILLED).await);
        assert!(!is_out_of_memory(Some(8), "kill -HUP $$").await, "the kill was another's");
    }

    /// The count rises at the second look, and the worker is killed at this one. Its socket closes later.
    async fn end_of_a_worker_killed_at(look: u64) -> Option<Event> {
        let mut worker =
            Worker(Command::new("sleep").arg("60").kill_on_drop(true).spawn().unwrap());
        let pid = Pid::from_raw(worker.0.id()? as i32)?;
        let (ours, theirs) = tokio::net::UnixStream::pair().unwrap();
        let ((_orders, to_send), (received, mut events)) =
            (mpsc::unbounded_channel(), mpsc::channel(1));
        let (looks, theirs) = (Cell::new(0), Cell::new(Some(theirs)));
        let kills = || {
            looks.set(looks.get() + 1);
            if looks.get() == look {
                rustix::process::kill_process(pid, Signal::KILL).unwrap();
            }
            if looks.get() == 4 {
                theirs.take();
            }
            Some(u64::from(looks.get() >= 2))
        };
        let ended = relay(ours, (0, Bytes::new()), to_send, received, kills, &mut worker);
        timeout(40 * PULSE_INTERVAL, ended).await.expect("it looks too seldom");
        events.recv().await
    }

    #[tokio::test]
    async fn a_worker_that_outlives_a_kill_was_not_its_victim() {
        assert!(matches!(end_of_a_worker_killed_at(4).await, Some(Event::Killed)));
        assert!(matches!(end_of_a_worker_killed_at(2).await, Some(Event::OutOfMemory)));
    }

    #[test]
    fn kills_in_other_control_groups_are_not_counted() {
        let root = tempfile::tempdir().unwrap();
        let after_writing = |file: &str, text: &str| {
            let file = root.path().join(file);
            std::fs::create_dir_all(file.parent().unwrap()).unwrap();
            std::fs::write(file, text).unwrap();
            memory_kills(root.path())
        };
        after_writing("proc/self/cgroup", "4:memory:/old\n1:cpu:/\n0::/new\n");
        assert_eq!(after_writing("proc/vmstat", "pgfault 1\noom_kill 9\n"), Some(9));
        assert_eq!(after_writing("sys/fs/cgroup/new/memory.events", "oom_kill 2\n"), Some(2));
        let old = "oom_kill_disable 0\noom_kill 3\n";
        assert_eq!(after_writing("sys/fs/cgroup/memory/old/memory.oom_control", old), Some(3));
    }
}
