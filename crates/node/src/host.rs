//! All that a node asks of the world, so that a simulation can stand in for it. Timers are Tokio's,
//! whose clock a simulation drives too.

use async_trait::async_trait;
use bytes::Bytes;
use ebbtide_controller::Log;
use ebbtide_protocol::orders::{Event, Order};
use ebbtide_protocol::{At, Build, Capacity, Result};
use ebbtide_store::Disk;
use std::collections::BTreeMap;
use std::fs::File;
use std::io;
use std::os::fd::AsRawFd;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;
use tokio::runtime::Handle;
use tokio::sync::mpsc;

#[async_trait]
pub trait Host: Send + Sync {
    /// Has the node at `address` [`serve`](crate::Node::serve) a request, perhaps more than once.
    async fn call(&self, address: &str, lane: Lane, request: Bytes) -> io::Result<Bytes>;
    /// The nodes that have lately been slow to take a bulk request in, each with how long ago it said
    /// that more had come.
    fn trickles(&self) -> BTreeMap<String, Duration>;
    /// Whether a worker's port takes a connection. It may never return.
    async fn is_open(&self, address: &str) -> bool;
    /// Where Raft's tasks run, so that no request to the node can make a vote wait.
    fn raft_runtime(&self) -> Handle {
        Handle::current()
    }
    /// The least time in which another machine has answered this one, if any has.
    fn round_trip(&self) -> Option<Duration> {
        None
    }
    /// To how many other nodes one passes on an epoch's tasks.
    fn fan_out(&self) -> usize {
        crate::FAN_OUT
    }
    /// How much of the ranks' parts of a result the lead fetches at once.
    fn batch_bytes(&self) -> usize {
        20 << 20
    }
    /// How much of a result the lead keeps in memory. The rest waits on its disk.
    fn spool_bytes(&self) -> u64 {
        256 << 20
    }
    /// The bytes of the Raft log's file.
    fn read_log(&self) -> io::Result<Vec<u8>>;
    /// Those that it can start workers of, its own first. They stay the same while the node runs.
    fn builds(&self) -> Vec<Build>;
    /// The node's next start will be without this one.
    fn forget_build(&self, id: u32);
    fn start_worker(&self, build: u32) -> io::Result<WorkerLink>;
    fn has_compiler(&self) -> bool {
        true
    }
    fn scratch_file(&self) -> Result<Box<dyn ScratchFile>>;
    /// Writes where workers do, and gives the bytes that are free there. It may block for ever.
    async fn probe_scratch(&self) -> Result<u64> {
        ebbtide_store::blocking(|| {
            let file = self.scratch_file()?;
            file.write_at(0, &[0]).at("the scratch space")?;
            Ok(ebbtide_contract::free_disk(&file.path()))
        })
    }
    /// Whether what workers write takes memory.
    fn is_scratch_in_memory(&self) -> bool {
        false
    }
    /// An empty file that a worker writes too.
    fn cache_file(&self) -> Result<Box<dyn ScratchFile>> {
        self.scratch_file()
    }

    /// The same for a block's snapshots.
    fn shelf_file(&self) -> Result<Box<dyn ScratchFile>> {
        self.scratch_file()
    }
    /// The time since 1970. Nothing that is promised depends on it.
    fn wall_clock(&self) -> Duration;
    fn random(&self) -> u64;
}

/// A call waits behind none of another lane.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Lane {
    Raft,
    /// Small calls, of which many are held, or given up and repeated.
    Control,
    /// Those that may move much data.
    Bulk,
}

/// Dropping either end ends the worker, and a worker's end closes `events`.
pub struct WorkerLink {
    pub orders: mpsc::UnboundedSender<Order>,
    pub events: mpsc::Receiver<Event>,
}

/// A file that this node's workers can read, and that vanishes when it is dropped.
pub trait ScratchFile: Send + Sync {
    fn write_at(&self, offset: u64, bytes: &[u8]) -> io::Result<()>;
    fn read_at(&self, offset: u64, bytes: &mut [u8]) -> io::Result<()>;
    fn path(&self) -> PathBuf;
}

/// Has no name in any folder, so that not even a crash leaves it behind.
pub struct Unnamed(pub File);

impl Unnamed {
    pub fn in_memory() -> Result<Self> {
        let file = rustix::fs::memfd_create("ebbtide", rustix::fs::MemfdFlags::CLOEXEC);
        file.map(|file| Self(file.into())).at("cannot make a file in memory")
    }

    pub fn new_in(folder: &Path) -> Result<Self> {
        tempfile::tempfile_in(folder).map(Self).at(folder.display())
    }
}

impl ScratchFile for Unnamed {
    fn write_at(&self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        self.0.write_all_at(bytes, offset)
    }

    fn read_at(&self, offset: u64, bytes: &mut [u8]) -> io::Result<()> {
        self.0.read_exact_at(bytes, offset)
    }

    fn path(&self) -> PathBuf {
        path_of(&self.0)
    }
}

/// An unnamed file that may take gigabytes.
impl ScratchFile for ebbtide_contract::PacedFile {
    fn write_at(&self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        Self::write_at(self, offset, bytes)
    }

    fn read_at(&self, offset: u64, bytes: &mut [u8]) -> io::Result<()> {
        self.file().read_exact_at(bytes, offset)
    }

    fn path(&self) -> PathBuf {
        path_of(self.file())
    }
}

fn path_of(file: &File) -> PathBuf {
    format!("/proc/{}/fd/{}", std::process::id(), file.as_raw_fd()).into()
}

/// What a node starts from.
pub struct Setup {
    pub host: Arc<dyn Host>,
    pub address: String,
    pub zone: Option<String>,
    pub capacity: Capacity,
    /// The addresses of the first controllers. The cluster keeps up their number.
    pub founders: Vec<String>,
    pub disk: Arc<dyn Disk>,
    /// Whether all the nodes see the same `disk`.
    pub shared_disk: bool,
    /// Names the disk in messages.
    pub place: String,
    /// Without a log of its own, a node cannot become a controller.
    pub log: Option<Log>,
    /// What the node last gave out, if that has been kept.
    pub bootstrap: Option<crate::BootstrapRecord>,
    /// Whether the cluster is known to have no nodes but those in its bootstrap record, so that a founder
    /// need not wait to be greeted.
    pub knows_all: bool,
    pub declared: Option<crate::Declared>,
}
