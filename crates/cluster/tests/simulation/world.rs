//! Machines that each have a clock of their own, and the network between them.

use crate::chance;
use crate::disk::Disk;
use crate::worker::{self, Workers};
use async_trait::async_trait;
use bytes::Bytes;
use ebbtide_controller::Log;
use ebbtide_node::{BootstrapRecord, Host, Lane, Node, ScratchFile, Setup, WorkerLink};
use ebbtide_protocol::timeouts::{SHELF_PATIENCE, TRICKLE_TOLD};
use ebbtide_protocol::{Build, Capacity, Vectors, stored};
use std::cell::{Cell, RefCell};
use std::collections::{BTreeMap, BTreeSet};
use std::io::{self, ErrorKind};
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;
use tokio::runtime::Runtime;
use tokio::sync::{mpsc, oneshot};
use tokio::time::sleep;

/// Machines take turns at living this long.
pub const TICK: Duration = Duration::from_millis(20);

pub const CAPACITY: Capacity = Capacity { cores: 4, memory_bytes: 1 << 30, vectors: Vectors::Sse2 };

static NOW_MS: AtomicU64 = AtomicU64::new(0);

pub fn now() -> Duration {
    Duration::from_millis(NOW_MS.load(Relaxed))
}

pub fn tell(what: impl std::fmt::Display) {
    println!("[{:7.2}] {what}", now().as_secs_f64());
}

/// Adds the nodes' own messages to the story.
pub fn tell_of_nodes() {
    use tracing_subscriber::{filter::Targets, fmt, prelude::*};
    let clock: fn(&mut fmt::format::Writer) -> std::fmt::Result =
        |out| write!(out, "[{:7.2}]", now().as_secs_f64());
    let format = fmt::layer().with_timer(clock).with_target(false);
    let ours = Targets::new().with_target("ebbtide", tracing::Level::INFO);
    tracing_subscriber::registry().with(format).with(Warnings).with(ours).init();
}

thread_local! {
    /// The machine whose turn it is.
    static LIVING: Cell<usize> = const { Cell::new(0) };
    /// Those whose nodes have said, since they last started, that their disks must be kept.
    static WARNED: RefCell<BTreeSet<usize>> = const { RefCell::new(BTreeSet::new()) };
}

pub fn has_warned(machine: usize) -> bool {
    WARNED.with_borrow(|warned| warned.contains(&machine))
}

struct Warnings;

impl<S: tracing::Subscriber> tracing_subscriber::Layer<S> for Warnings {
    fn on_event(&self, event: &tracing::Event, _: tracing_subscriber::layer::Context<S>) {
        event.record(&mut |_: &tracing::field::Field, value: &dyn std::fmt::Debug| {
            if format!("{value:?}").contains("handover_cut_short") {
                WARNED.with_borrow_mut(|warned| warned.insert(LIVING.get()));
            }
        });
    }
}

/// Work for a node, to be started on its machine.
type Errand = Box<dyn FnOnce(Arc<Node>) + Send>;

#[derive(Default)]
pub struct Shared {
    /// By machine, while its node runs.
    doors: Vec<Option<mpsc::UnboundedSender<Errand>>>,
    /// From the first machine to the second, nothing gets through.
    pub cuts: BTreeSet<(usize, usize)>,
    /// Whether a cut is a firewall that refuses calls.
    pub cuts_refuse: bool,
    /// A machine that no other can call, though its own calls are answered.
    pub deaf: Option<usize>,
    /// Whether connections break, and requests come late or twice.
    pub flaky: bool,
    /// What each crossing between machines takes.
    pub latency: Option<Duration>,
    /// Whether the machine of a dead node always answers for it.
    pub only_processes_die: bool,
    pub clock_errors_s: Vec<i64>,
    pub workers: Workers,
    /// The bytes a second at which each machine sends its large requests, which share that equally.
    pub bandwidth: Option<usize>,
    /// By machine, one for each of those that is on its way.
    sending: BTreeMap<usize, Arc<()>>,
    /// When the second machine last had more of one from the first.
    trickles: BTreeMap<(usize, usize), Duration>,
    pub large_bytes_sent: usize,
    /// How many calls the first machine has made to the second.
    pub calls: BTreeMap<(usize, usize), u64>,
    /// Those that each machine has for its next start, its own first. Most have just this one.
    pub builds: BTreeMap<usize, Vec<u32>>,
}

#[derive(Clone, Default)]
pub struct Network(Arc<Mutex<Shared>>);

impl Network {
    pub fn shared(&self) -> MutexGuard<'_, Shared> {
        self.0.lock().unwrap()
    }

    /// Has machine `to` do something, and gives what came of it. Users come `from` nowhere.
    pub async fn visit<T: Send + 'static, F: Future<Output = T> + Send + 'static>(
        &self,
        from: Option<usize>,
        to: usize,
        errand: impl FnOnce(Arc<Node>) -> F + Send + 'static,
    ) -> io::Result<T> {
        self.travel(from.map(|from| (from, to))).await?;
        let (reply, replied) = oneshot::channel();
        let errand: Errand = Box::new(move |node| {
            tokio::spawn(async move { _ = reply.send(errand(node).await) });
        });
        _ = self.shared().doors[to].as_ref().map(|door| door.send(errand));
        let Ok(reply) = replied.await else {
            // A dead process refuses at once, and a dead machine says nothing.
            if !self.shared().only_processes_die {
                sleep(chance::millis(0..2) * 10_000).await;
            }
            return Err(ErrorKind::ConnectionRefused.into());
        };
        self.travel(from.map(|from| (to, from))).await.map(|()| reply)
    }

    async fn squeeze(&self, link: (usize, usize), mut bytes: usize) {
        let narrow =
            self.shared().workers.narrow.filter(|&(slow, _)| link.0 == slow || link.1 == slow);
        let rate = narrow.map(|(_, rate)| rate).or(self.shared().bandwidth);
        let Some(rate) = rate.filter(|_| bytes > 64 << 10) else { return };
        let share = self.shared().sending.entry(link.0).or_default().clone();
        while bytes > 0 {
            sleep(TRICKLE_TOLD).await;
            let part =
                rate as f64 * TRICKLE_TOLD.as_secs_f64() / (Arc::strong_count(&share) - 1) as f64;
            let (part, mut shared) = (bytes.min(part as usize), self.shared());
            (bytes, shared.large_bytes_sent) = (bytes - part, shared.large_bytes_sent + part);
            shared.trickles.insert(link, now());
        }
    }

    /// As with TCP, what was sent during a cut arrives when it heals.
    async fn travel(&self, link: Option<(usize, usize)>) -> io::Result<()> {
        let latency = link.and(self.shared().latency);
        if let Some(latency) = latency {
            sleep(latency).await;
        }
        let flaky = self.shared().flaky;
        if flaky && chance::one_in(20) {
            sleep(chance::millis(0..600)).await;
        }
        while link.is_some_and(|link| self.shared().cuts.contains(&link)) {
            if self.shared().cuts_refuse {
                return Err(ErrorKind::ConnectionRefused.into());
            }
            sleep(Duration::from_millis(300)).await;
        }
        if flaky && chance::one_in(300) { Err(ErrorKind::ConnectionReset.into()) } else { Ok(()) }
    }
}

thread_local! {
    /// With 1, the tasks of even a small epoch are passed on from node to node.
    pub static FAN_OUT: Cell<usize> = const { Cell::new(ebbtide_node::FAN_OUT) };
    /// Those of the machines, if their disks come from a real cluster. No two have the same host.
    pub static ADDRESSES: RefCell<Vec<String>> = const { RefCell::new(Vec::new()) };
}

pub fn address(machine: usize) -> String {
    ADDRESSES.with_borrow(|real| real.get(machine).cloned()).unwrap_or(format!("{machine}:1"))
}

pub fn machine_at(address: &str) -> usize {
    let host = address.split(':').next();
    let real = ADDRESSES.with_borrow(|all| all.iter().position(|a| a.split(':').next() == host));
    real.unwrap_or_else(|| host.unwrap().parse().unwrap())
}

struct Surroundings {
    network: Network,
    machine: usize,
    disk: Disk,
    builds: Vec<u32>,
}

#[async_trait]
impl Host for Surroundings {
    async fn is_open(&self, address: &str) -> bool {
        if self.network.shared().workers.cuts.contains(&(self.machine, machine_at(address))) {
            return std::future::pending().await;
        }
        let port = address.rsplit(':').next().unwrap().parse().unwrap();
        self.network.shared().workers.running.contains_key(&port)
    }

    async fn call(&self, address: &str, _: Lane, request: Bytes) -> io::Result<Bytes> {
        *self.network.shared().calls.entry((self.machine, machine_at(address))).or_default() += 1;
        if self.network.shared().deaf == Some(machine_at(address)) {
            return std::future::pending().await;
        }
        self.network.squeeze((self.machine, machine_at(address)), request.len()).await;
        let call = || {
            let request = request.clone();
            let serve = |node: Arc<Node>| async move { node.serve(request).await };
            self.network.visit(Some(self.machine), machine_at(address), serve)
        };
        // The real host tries again when an old connection breaks.
        match call().await {
            Err(error) if error.kind() == ErrorKind::ConnectionReset => call().await,
            reply => reply,
        }
    }

    fn trickles(&self) -> BTreeMap<String, Duration> {
        let shared = self.network.shared();
        let own = shared.trickles.iter().filter(|((from, _), _)| *from == self.machine);
        let ages = own.map(|(&(_, to), &at)| (address(to), now() - at));
        ages.filter(|(_, age)| *age < SHELF_PATIENCE).collect()
    }

    fn fan_out(&self) -> usize {
        FAN_OUT.get()
    }

    /// So that even a small result takes several batches.
    fn spool_bytes(&self) -> u64 {
        100
    }

    fn batch_bytes(&self) -> usize {
        if self.network.shared().doors.len() < 100 { 100 } else { 10_000 }
    }

    fn read_log(&self) -> io::Result<Vec<u8>> {
        Ok(self.disk.state().contents.log.clone())
    }

    fn builds(&self) -> Vec<Build> {
        self.builds.iter().map(|&id| Build { id, version: stored::SCHEMA.version() }).collect()
    }

    fn forget_build(&self, id: u32) {
        self.network.shared().builds.entry(self.machine).or_default().retain(|&kept| kept != id);
    }

    fn start_worker(&self, build: u32) -> io::Result<WorkerLink> {
        if !self.builds.contains(&build) {
            return Err(io::Error::other("the node lacks that build"));
        }
        Ok(worker::start(self.network.clone(), self.machine, build))
    }

    fn scratch_file(&self) -> ebbtide_protocol::Result<Box<dyn ScratchFile>> {
        if self.disk.state().full {
            return Err(ebbtide_protocol::Error::Full(format!("machine {} is full", self.machine)));
        }
        let ailment = self.network.shared().workers.ailments.get(&self.machine).copied();
        if ailment == Some(worker::Ailment::FlakyDisk) {
            return Err(ebbtide_protocol::Error::unavailable("Input/output error"));
        }
        Ok(worker::scratch_file(&self.network))
    }

    async fn probe_scratch(&self) -> ebbtide_protocol::Result<u64> {
        worker::use_disk(&self.network, self.machine).await
    }

    fn cache_file(&self) -> ebbtide_protocol::Result<Box<dyn ScratchFile>> {
        Ok(worker::cache_file(&self.network))
    }

    fn shelf_file(&self) -> ebbtide_protocol::Result<Box<dyn ScratchFile>> {
        Ok(worker::shelf_file(&self.network))
    }

    fn wall_clock(&self) -> Duration {
        let error_s = self.network.shared().clock_errors_s[self.machine];
        now() + Duration::from_secs((1_800_000_000 + error_s) as u64)
    }

    fn random(&self) -> u64 {
        chance::any()
    }
}

#[derive(Default)]
pub struct Machine {
    pub disk: Disk,
    pub zone: Option<String>,
    /// If it has less than the usual.
    pub memory_bytes: Option<u64>,
    pub cores: Option<usize>,
    pub paused: bool,
    /// As when that has no room.
    pub lacks_log: bool,
    /// For its next start.
    pub declared: Option<ebbtide_node::Declared>,
    has_failed: bool,
    process: Option<Process>,
    /// Most scenes do without, as a machine does that has been installed afresh.
    bootstrap: Option<BootstrapRecord>,
    /// The addresses in its nodes' file, if that differs from the others'.
    pub founders: Option<Vec<String>>,
    /// When it first failed to open its disk.
    waiting_since: Option<Duration>,
}

struct Process {
    runtime: Runtime,
    /// When it last lived.
    seen: Duration,
    node: Arc<Node>,
    life: tokio::task::JoinHandle<()>,
}

pub struct World {
    pub network: Network,
    pub machines: Vec<Machine>,
    pub controllers: usize,
    /// The addresses in the nodes' file.
    pub founders: Vec<String>,
    /// Where the users live, out of harm's way.
    pub outside: Runtime,
}

fn runtime() -> Runtime {
    tokio::runtime::Builder::new_current_thread().enable_time().start_paused(true).build().unwrap()
}

impl World {
    pub fn new(machines: usize, controllers: usize) -> Self {
        let network = Network::default();
        network.shared().doors = vec![None; machines];
        network.shared().clock_errors_s = vec![0; machines];
        let machines = std::iter::repeat_with(Machine::default).take(machines).collect();
        let founders = (0..controllers).map(address).collect();
        Self { network, machines, controllers, founders, outside: runtime() }
    }

    pub fn is_running(&self, machine: usize) -> bool {
        self.machines[machine].process.is_some()
    }

    /// Does nothing if the node runs, or cannot use its disk.
    pub fn start(&mut self, machine: usize) {
        if self.is_running(machine) {
            return;
        }
        let Machine { disk, waiting_since, .. } = &mut self.machines[machine];
        let (disk, waited) = (disk.clone(), now() - *waiting_since.get_or_insert(now()));
        let open = || stored::claim(&disk).and_then(|()| Log::open(&disk, chance::any(), waited));
        let Ok(mut log) = quietly(open) else { return };
        log.has_failed = std::mem::take(&mut self.machines[machine].has_failed);
        let runtime = runtime();
        let builds = self.network.shared().builds.get(&machine).cloned();
        let node = Node::new(Setup {
            host: Arc::new(Surroundings {
                network: self.network.clone(),
                machine,
                disk: disk.clone(),
                builds: builds.unwrap_or_else(|| vec![ebbtide_runtime::numerics_version()]),
            }),
            address: address(machine),
            zone: self.machines[machine].zone.clone(),
            capacity: Capacity {
                memory_bytes: self.machines[machine].memory_bytes.unwrap_or(CAPACITY.memory_bytes),
                cores: self.machines[machine].cores.unwrap_or(CAPACITY.cores),
                ..CAPACITY
            },
            founders: self.machines[machine].founders.as_ref().unwrap_or(&self.founders).clone(),
            disk: Arc::new(disk),
            shared_disk: false,
            place: format!("machine {machine}"),
            log: (!self.machines[machine].lacks_log).then_some(log),
            bootstrap: self.machines[machine].bootstrap.clone(),
            knows_all: false,
            declared: self.machines[machine].declared,
        });
        let Ok(node) = node else { return };
        WARNED.with_borrow_mut(|warned| warned.remove(&machine));
        (self.machines[machine].waiting_since, self.machines[machine].declared) = (None, None);
        let (door, mut errands) = mpsc::unbounded_channel::<Errand>();
        self.network.shared().doors[machine] = Some(door);
        let (host, liver) = (node.clone(), node.clone());
        runtime.spawn(async move {
            while let Some(errand) = errands.recv().await {
                errand(host.clone());
            }
        });
        let life = runtime.spawn(async move { tell(liver.run().await) });
        self.machines[machine].process = Some(Process { runtime, seen: now(), node, life });
    }

    pub fn leave_keepsake(&mut self, machine: usize) {
        let Machine { process, bootstrap, .. } = &mut self.machines[machine];
        *bootstrap = process.as_ref().and_then(|process| process.node.bootstrap());
    }

    pub fn cut_power(&mut self, machine: usize) {
        self.network.shared().doors[machine] = None;
        let Machine { disk, process, paused, .. } = &mut self.machines[machine];
        disk.state().off = true;
        (*process, *paused) = (None, false);
        let mut disk = disk.state();
        disk.off = false;
        disk.contents.lose_power();
    }

    /// As SIGTERM does. The node is stopped once it has handed over its jobs.
    pub fn ask_to_leave(&mut self, machine: usize) {
        if let Some(Process { runtime, node, life, .. }) = &self.machines[machine].process {
            let (node, life) = (node.clone(), life.abort_handle());
            runtime.spawn(async move {
                node.leave().await;
                life.abort();
            });
        }
    }

    pub fn tick(&mut self) {
        NOW_MS.fetch_add(TICK.as_millis() as u64, Relaxed);
        for machine in 0..self.machines.len() {
            let Machine { process: Some(process), paused: false, .. } = &mut self.machines[machine]
            else {
                continue;
            };
            LIVING.set(machine);
            let missed = (now() - std::mem::replace(&mut process.seen, now())).saturating_sub(TICK);
            process.runtime.block_on(async {
                if !missed.is_zero() {
                    tokio::time::advance(missed).await;
                }
                sleep(TICK).await;
            });
            if process.life.is_finished() {
                self.machines[machine].has_failed =
                    process.runtime.block_on(&mut process.life).is_ok();
                self.cut_power(machine);
            }
        }
        self.outside.block_on(async { sleep(TICK).await });
    }
}

/// redb may panic on a damaged file, which the log turns into an error.
fn quietly<T>(work: impl FnOnce() -> T) -> T {
    let hook = std::panic::take_hook();
    std::panic::set_hook(Box::new(|_| {}));
    let result = work();
    std::panic::set_hook(hook);
    result
}
