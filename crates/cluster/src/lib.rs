//! A node as a real process: its options, its folder, its port, its signals and its [`Host`].
//!
//! Every machine runs a [`Node`], behind an HTTP gateway. A few of them are also controllers, whose
//! leader gives each job an epoch on some machines. This crate puts those parts together.

mod ballast;
mod bootstrap;
mod builds;
mod local;
mod logs;
mod multiplex;
mod network;
mod ports;
mod processes;
mod signals;
mod storage;
mod succession;
mod tenure;

pub use local::{LocalNode, down, up};

use async_trait::async_trait;
use ballast::{Ballast, Ballasted};
use bootstrap::BootstrapFile;
use builds::Builds;
use bytes::Bytes;
use ebbtide_contract::spare_memory;
use ebbtide_controller::Log;
use ebbtide_controller::ledger::Life;
use ebbtide_gateway::routes;
use ebbtide_node::{Declared, Host, Lane, Node, ScratchFile, Setup, Unnamed, WorkerLink};
use ebbtide_protocol::credentials::{Credentials, FILE_NAME, port_of};
use ebbtide_protocol::local::{Folder, announce, close_inherited_files};
use ebbtide_protocol::orders::{Engine, Settings};
use ebbtide_protocol::timeouts::{FOLDER_POLL, LOG_PATIENCE, RESTART_PAUSE, SHUTDOWN_PATIENCE};
use ebbtide_protocol::{At, Build, Capacity, Error, Result, random};
use std::cell::{Cell, OnceCell};
use std::collections::BTreeMap;
use std::io;
use std::net::{IpAddr, Ipv4Addr, TcpListener};
use std::ops::RangeInclusive;
use std::os::fd::AsFd;
use std::os::unix::fs::DirBuilderExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, Instant, SystemTime};
use storage::Storage;
use succession::Hold;
use tokio::runtime::{Handle, Runtime};
use tokio::time::sleep;
use tokio_util::sync::CancellationToken;

const VERSION: &str = env!("CARGO_PKG_VERSION");
const DEFAULT_PORT: u16 = 7400;

#[derive(Debug, clap::Args)]
pub struct NodeOptions {
    /// Where the node keeps its data. Without --cluster, all nodes that are given this folder, on
    /// a shared file system, form a cluster
    #[arg(long)]
    pub dir: PathBuf,
    /// The file that `ebbtide init` wrote
    #[arg(long, value_name = "FILE")]
    pub cluster: Option<PathBuf>,
    /// How others reach this node [default: its host name, and port 7400 with --cluster]
    #[arg(long, value_name = "HOST:PORT")]
    pub address: Option<String>,
    /// The interface to listen on [default: all, unless --address is a loopback address]
    #[arg(long, value_name = "IP")]
    pub listen: Option<IpAddr>,
    /// The rack, room or other group of machines that this one may fail together with
    #[arg(long, value_name = "NAME", value_parser = parse_zone, requires = "cluster")]
    pub zone: Option<String>,
    /// The ports that workers may listen on, one for each process [default: any]
    #[arg(long, value_name = "FIRST-LAST", value_parser = parse_ports)]
    pub worker_ports: Option<RangeInclusive<u16>>,
    /// The cores to give to jobs. With 0 it runs none, but stores and votes [default: all]
    #[arg(long, value_name = "N")]
    pub threads: Option<usize>,
    /// The memory to give to jobs [default: four fifths of what is free]
    #[arg(long, value_name = "SIZE")]
    pub memory: Option<bytesize::ByteSize>,
    /// Says that the folder is part of a backup that the whole cluster returns to. Give it once
    #[arg(long, requires = "cluster")]
    pub restored: bool,
    /// The life of the cluster to keep, as logged by `another_life`. A folder of another sets its
    /// ledger aside, and joins this one
    #[arg(long, value_name = "ID", requires = "cluster", conflicts_with = "restored")]
    pub life: Option<Life>,
    // Gains a port that nobody can take during the start, and the reason for a failed one; neither
    // was measured. Off, since a node that is started by hand has no parent to give it a listener.
    // `up` and the embedded cluster turn it on. It has no journal entry.
    /// Takes its listener from standard input, and says on standard output how its start went
    #[arg(long, hide = true)]
    pub managed: bool,
    // Gains a cluster that needs no operator; the gain was not measured. Off, since a real node
    // must outlive its clients. A client that is given no cluster turns it on. See journal/outside-
    // the-sweeps.md.
    /// Stops with the last of its clients
    #[arg(long, hide = true)]
    pub embedded: bool,
}

fn parse_ports(text: &str) -> Result<RangeInclusive<u16>, &'static str> {
    let ends = text.split_once('-').and_then(|(a, b)| Some(a.parse().ok()?..=b.parse().ok()?));
    ends.filter(|ports| !ports.is_empty()).ok_or("expected a range such as 7401-7999")
}

/// Names that look alike must be alike, or one zone would pass for two.
pub fn parse_zone(text: &str) -> Result<String, &'static str> {
    let is_plain = |c: char| c.is_ascii_alphanumeric() || "-_.".contains(c);
    let is_name = (1..=63).contains(&text.len()) && text.chars().all(is_plain);
    let expected = "expected 1 to 63 letters, digits, dots, hyphens or underscores";
    is_name.then(|| text.to_ascii_lowercase()).ok_or(expected)
}

/// Runs until it is told to stop, by SIGTERM or SIGINT, and has handed over its jobs.
pub fn run_node(options: NodeOptions, engine: Engine) -> Result<()> {
    if options.managed {
        close_inherited_files();
    }
    let stopped = Process::new(&options, engine).and_then(|process| {
        // The nodes of a shared folder would rotate one another's files.
        let file = (options.cluster.is_some() || options.managed).then(|| process.folder.events());
        let _log = logs::start(file.as_deref(), !options.managed);
        process.run().inspect_err(|error| tracing::error!(event = "node_failed", reason = %error))
    });
    if options.managed {
        announce(&stopped);
    }
    stopped
}

pub(crate) fn cores() -> usize {
    std::thread::available_parallelism().map_or(1, usize::from)
}

fn threads(count: usize) -> Result<Runtime> {
    let mut builder = tokio::runtime::Builder::new_multi_thread();
    builder.worker_threads(count).thread_keep_alive(Duration::from_millis(100)).enable_all();
    builder.build().at("cannot start threads")
}

struct Process<'a> {
    options: &'a NodeOptions,
    engine: Engine,
    folder: Folder,
    listener: TcpListener,
    address: String,
    /// Whether it has had a life, so that whoever started it no longer waits to hear.
    has_lived: Cell<bool>,
    /// Whether its last life ended in a failure, most likely the log's.
    has_failed: Cell<bool>,
    /// Whether it does without its log in this life, since that has no room.
    lacks_room: Cell<bool>,
    ballast: Arc<Ballast>,
    builds: OnceCell<Builds>,
    stop: CancellationToken,
}

/// Why one life of a node has ended.
enum End {
    Stop,
    /// Another node, or this one, has become the controller of the shared folder, or the log has
    /// room again.
    Succession,
    Failed(Error),
}

impl<'a> Process<'a> {
    fn new(options: &'a NodeOptions, engine: Engine) -> Result<Self> {
        rustix::process::umask(rustix::fs::Mode::RWXG | rustix::fs::Mode::RWXO);
        processes::raise_file_limit();
        let stop = signals::stop_token()?;
        let address = options.address.clone().unwrap_or_else(|| {
            let port = if options.cluster.is_some() { DEFAULT_PORT } else { 0 };
            format!("{}:{port}", rustix::system::uname().nodename().to_string_lossy())
        });
        let port = port_of(&address)?;
        let host = &address[..address.rfind(':').unwrap_or(0)];
        let listener = if options.managed {
            io::stdin().as_fd().try_clone_to_owned().map(TcpListener::from)
        } else {
            let named = if host == "localhost" {
                Some(Ipv4Addr::LOCALHOST.into())
            } else {
                host.parse().ok()
            };
            let ip = options.listen.or(named.filter(IpAddr::is_loopback));
            ports::listen_again(&(ip.unwrap_or(Ipv4Addr::UNSPECIFIED.into()), port))
        };
        let listener = listener.at(format_args!("cannot listen on port {port}"))?;
        // A whole cluster may call at once. The system lowers this to its own limit.
        rustix::net::listen(&listener, i32::MAX).map_err(io::Error::from).at(&address)?;
        let address = format!("{host}:{}", listener.local_addr().at(&address)?.port());
        let folder = Folder::for_node(&options.dir, options.cluster.is_none())?;
        let ballast = Ballast::of(&folder).into();
        let (has_lived, has_failed, lacks_room) = Default::default();
        Ok(Self {
            options,
            engine,
            folder,
            listener,
            address,
            has_lived,
            has_failed,
            lacks_room,
            ballast,
            builds: OnceCell::new(),
            stop,
        })
    }

    fn run(&self) -> Result<()> {
        let mut lock = None;
        signals::set_owes_handover(self.options.cluster.is_some());
        while !self.stop.is_cancelled() {
            lock.take_if(|hold: &mut Hold| hold.is_over());
            if lock.is_none() {
                lock = self.ballast.lend(|| self.hold(self.folder.take()?))?;
            }
            if self.options.cluster.is_none() {
                self.folder.check_maker(FILE_NAME)?;
            }
            let credentials = match (&self.options.cluster, &lock) {
                (Some(file), Some(_)) => Credentials::read(file)?,
                (Some(_), None) => {
                    return Err(Error::Rejected(format!("another node is using {}", self.folder)));
                }
                (None, Some(_)) => {
                    self.ballast.lend(|| Storage(&self.folder).publish(&self.address))?
                }
                (None, None) if self.options.embedded => return Ok(()),
                (None, None) => match Credentials::read(self.folder.path()) {
                    Ok(credentials) if !self.folder.may_misdirect(&credentials) => credentials,
                    _ => {
                        std::thread::sleep(FOLDER_POLL);
                        continue;
                    }
                },
            };
            let (runtime, raft) = (threads(cores().clamp(2, 8))?, threads(1)?);
            let end = runtime.block_on(self.live(credentials, &mut lock, raft.handle()));
            let end = if self.stop.is_cancelled() { Ok(End::Stop) } else { end };
            self.has_failed.set(matches!(end, Ok(End::Failed(_))));
            if let Ok(End::Stop) = end {
                // A task that returns from the disk now finds the timers gone, which harms nothing.
                std::panic::set_hook(Box::new(|_| {}));
            }
            raft.shutdown_timeout(SHUTDOWN_PATIENCE);
            runtime.shutdown_timeout(SHUTDOWN_PATIENCE);
            match end? {
                End::Stop => break,
                End::Succession => {}
                // What it has stored cannot be read, and would not be next time either.
                End::Failed(error @ Error::Rejected(_)) => return Err(error),
                End::Failed(error) if self.options.embedded => return Err(error),
                End::Failed(error) => {
                    tracing::error!(event = "node_restarting", reason = %error);
                    std::thread::sleep(RESTART_PAUSE);
                }
            }
        }
        signals::tell_of_owed_handover();
        // The folder is taken until the last thread has ended.
        std::mem::forget(lock);
        Ok(())
    }

    async fn live(
        &self,
        credentials: Credentials,
        lock: &mut Option<Hold>,
        raft: &Handle,
    ) -> Result<End> {
        let node = tokio::select! {
            node = self.await_storage(&credentials, lock.as_ref(), raft) => node?,
            () = self.stop.cancelled() => return Ok(End::Stop),
        };
        let Some(node) = node else { return Ok(End::Succession) };
        self.has_lived.set(true);
        let listener = self.listener.try_clone().at(&self.address)?;
        let routes = routes(node.clone(), credentials.clone(), self.folder.part("scratch")?);
        tokio::spawn(network::accept(listener, &credentials, node.clone(), routes, raft.clone())?);
        if let Some(file) = self.bootstrap(&credentials) {
            tokio::spawn(file.keep(node.clone()));
        }
        tracing::info!(event = "node_listening", address = self.address, version = VERSION);
        let mut refilling = tokio::task::JoinSet::new();
        if lock.is_some() {
            refilling.spawn(self.ballast.clone().keep_whole(self.lacks_room.get()));
        }
        let roles = async {
            if self.options.managed {
                node.joined().await;
                announce(&Ok(()));
            }
            match lock {
                None => self.await_succession(&credentials, lock).await,
                Some(hold) => tokio::select! {
                    end = self.outlive_clients(&node), if self.options.embedded => end,
                    end = self.keep_hold(hold) => Ok(end),
                },
            }
        };
        let signalled = async {
            self.stop.cancelled().await;
            tracing::info!(event = "node_stopping");
            node.leave().await;
            signals::set_owes_handover(false);
        };
        tokio::select! {
            error = node.run() => Ok(End::Failed(error)),
            end = roles => end,
            Some(_) = refilling.join_next() => Ok(End::Succession),
            () = signalled => Ok(End::Stop),
        }
    }

    /// Waits for as long as the trouble may pass, unless a command is waiting to hear of it.
    /// Gives `None` if another node takes the folder over meanwhile.
    async fn await_storage(
        &self,
        credentials: &Credentials,
        hold: Option<&Hold>,
        raft: &Handle,
    ) -> Result<Option<Arc<Node>>> {
        let is_awaited = self.is_awaited();
        let (start, mut told) = (Instant::now(), None);
        loop {
            let waited = start.elapsed();
            match self.ballast.lend(|| self.assemble(credentials, hold, waited, raft)) {
                Err(_) if hold.is_some_and(Hold::is_over) => return Ok(None),
                Err(error @ Error::Full(_)) if is_awaited => return Err(error),
                Err(error) if is_awaited && waited >= LOG_PATIENCE => return Err(error),
                Err(error @ (Error::Unavailable(_) | Error::Full(_))) => {
                    if told.replace(error.clone()).as_ref() != Some(&error) {
                        tracing::error!(event = "awaiting_storage", reason = %error);
                    }
                }
                settled => return settled.map(Some),
            }
            sleep(FOLDER_POLL).await;
        }
    }

    fn is_awaited(&self) -> bool {
        self.options.embedded || (self.options.managed && !self.has_lived.get())
    }

    fn assemble(
        &self,
        credentials: &Credentials,
        hold: Option<&Hold>,
        waited: Duration,
        raft: &Handle,
    ) -> Result<Arc<Node>> {
        if self.options.cluster.is_some() {
            Storage(&self.folder).enrol(credentials)?;
        }
        let Self { options, engine, .. } = *self;
        let disk = Storage(&self.folder).open_store(options.cluster.is_some())?;
        let disk = Arc::new(Ballasted(disk, self.ballast.clone()));
        let builds = self.builds.get_or_init(|| match options.cluster {
            Some(_) => Builds::keep_in(self.folder.path().join("builds"), engine.build),
            None => Builds::only(engine.build),
        });
        let settings = Settings {
            credentials: credentials.clone(),
            ip: self.listener.local_addr().at(&self.address)?.ip(),
            ports: options.worker_ports.clone(),
            scratch: self.folder.part("scratch")?,
            kernels: self.folder.part("kernels")?,
        };
        (engine.tidy_kernels)(&settings.kernels);
        let host = System {
            engine,
            network: network::Pool::new(credentials)?,
            raft: raft.clone(),
            scratch: settings.scratch.clone(),
            raft_log: self.folder.raft_log(),
            processes: processes::Launcher::new(settings),
            builds: builds.clone(),
        };
        let bootstrap = self.bootstrap(credentials).map_or(Ok(None), |file| file.read())?;
        let declared = options.life.map(Declared::Life);
        let declared = options.restored.then_some(Declared::Restored).or(declared);
        let cores = options.threads.unwrap_or_else(cores);
        let memory_bytes = options.memory.map_or_else(spare_memory, |size| size.as_u64());
        Node::new(Setup {
            host: Arc::new(host),
            address: self.address.clone(),
            zone: options.zone.clone(),
            capacity: Capacity {
                cores,
                memory_bytes: if cores > 0 { memory_bytes } else { 0 },
                vectors: engine.vectors,
            },
            founders: credentials.addresses.clone(),
            disk,
            shared_disk: options.cluster.is_none(),
            place: format!("{} on {}", self.folder, self.address),
            log: hold.map_or(Ok(None), |hold| self.open_log(hold, waited))?,
            bootstrap,
            // A life that began again within this process would part from the others.
            declared: declared
                .filter(|it| !(matches!(it, Declared::Restored) && self.has_lived.get())),
            knows_all: options.managed,
        })
    }

    /// A node with a disk of its own still serves its chunks if its log has no room.
    fn open_log(&self, hold: &Hold, waited: Duration) -> Result<Option<Log>> {
        let tenure = hold.tenure.clone();
        let fence = move || tenure.as_ref().map_or(Ok(()), |tenure| tenure.check());
        fence().at(&self.folder)?;
        let may_do_without = self.options.cluster.is_some() && !self.is_awaited();
        let mut log = match Storage(&self.folder).open_log(&self.ballast, waited) {
            Err(Error::Full(_)) if may_do_without => None,
            Ok(_) if may_do_without && self.has_failed.get() && self.ballast.is_spent() => None,
            log => Some(log?.fenced(fence)),
        };
        match &mut log {
            Some(log) => {
                log.has_failed = self.has_failed.get();
                let is_renamed = |old: String| network::are_one_place(&old, &self.address);
                if self.options.cluster.is_some() && log.address().is_some_and(is_renamed) {
                    log.set_address(&self.address).needed_at(&self.folder)?;
                }
            }
            None => tracing::error!(event = "no_room_for_the_log"),
        }
        self.lacks_room.set(log.is_none());
        Ok(log)
    }

    /// Only a first controller can found a ledger.
    fn bootstrap(&self, credentials: &Credentials) -> Option<BootstrapFile> {
        let file = self.options.cluster.as_ref()?;
        credentials
            .addresses
            .contains(&self.address)
            .then(|| BootstrapFile::beside(file, credentials))
    }
}

struct System {
    builds: Builds,
    engine: Engine,
    network: network::Pool,
    raft: Handle,
    processes: processes::Launcher,
    scratch: PathBuf,
    raft_log: PathBuf,
}

impl System {
    /// Its files have no names, so it looks unused to whatever clears out empty folders. Its parent
    /// is not made, since that may be storage which is away.
    fn scratch(&self) -> &Path {
        _ = std::fs::DirBuilder::new().mode(0o700).create(&self.scratch);
        &self.scratch
    }
}

#[async_trait]
impl Host for System {
    async fn call(&self, address: &str, lane: Lane, request: Bytes) -> io::Result<Bytes> {
        self.network.call(address, lane, request).await
    }

    fn trickles(&self) -> BTreeMap<String, Duration> {
        self.network.trickles()
    }

    async fn is_open(&self, address: &str) -> bool {
        tokio::net::TcpStream::connect(address).await.is_ok()
    }

    fn raft_runtime(&self) -> Handle {
        self.raft.clone()
    }

    fn round_trip(&self) -> Option<Duration> {
        self.network.round_trip()
    }

    fn read_log(&self) -> io::Result<Vec<u8>> {
        std::fs::read(&self.raft_log)
    }

    fn builds(&self) -> Vec<Build> {
        self.builds.all()
    }

    fn forget_build(&self, id: u32) {
        self.builds.forget(id);
    }

    fn start_worker(&self, build: u32) -> io::Result<WorkerLink> {
        let (executable, version) = self.builds.find(build)?;
        self.processes.start(executable, version)
    }

    fn has_compiler(&self) -> bool {
        (self.engine.has_compiler)(self.scratch())
    }

    fn scratch_file(&self) -> Result<Box<dyn ScratchFile>> {
        Ok(Box::new(ebbtide_contract::PacedFile::new(Unnamed::new_in(self.scratch())?.0)))
    }

    fn is_scratch_in_memory(&self) -> bool {
        ebbtide_store::blocking(|| ebbtide_contract::DiskSpace::of(self.scratch()).is_in_memory)
    }

    fn wall_clock(&self) -> Duration {
        SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default()
    }

    fn random(&self) -> u64 {
        random()
    }
}
