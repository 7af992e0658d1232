//! Running one worker's ranks.

use super::shared_count::MappedCount;
use super::{
    Assignment, Event, NodeLink, Order, Portion, Pulse, Saver, Settings, open_input, out_of_turn,
};
use crate::opaque;
use ebbtide_comm::testing::{Delayed, Disturbance};
use ebbtide_comm::{self as comm, Transport, tcp};
use ebbtide_kernels::{Binary, Library};
use ebbtide_protocol::credentials::server_name;
use ebbtide_protocol::timeouts::{LINK_STALL, PULSE_INTERVAL};
use ebbtide_protocol::{At, Error, Result};
use ebbtide_runtime::{CheckpointSource, Inputs, Piece, Plan, Resume, Setup, SharedCount, Worker};
use rayon::prelude::*;
use std::collections::HashMap;
use std::fs::File;
use std::net::{SocketAddr, TcpListener, ToSocketAddrs};
use std::ops::ControlFlow;
use std::path::Path;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::sync::{Arc, mpsc};
use std::time::Duration;

/// How many worker processes can share a core, and each still be sure of its turn within that.
const WORKERS_A_CORE: usize = 16;

/// What a worker's ranks reach the world through.
pub struct Resources {
    pub inputs: Inputs,
    pub transport: Arc<dyn Transport>,
    pub disk: Arc<dyn comm::Disk>,
    pub payloads: Option<Arc<dyn comm::Volume>>,
    pub snapshots: Option<Arc<dyn comm::Volume>>,
    pub parts_bytes: Arc<dyn SharedCount>,
    pub library: Arc<Library>,
    pub checkpoints: Arc<dyn CheckpointSource>,
}

pub fn set_up_ranks(assignment: Assignment, resources: Resources) -> Result<(Worker, Saver)> {
    let Assignment { config, worker, portion, writers, .. } = assignment;
    let Resources {
        inputs,
        transport,
        disk,
        payloads,
        snapshots,
        parts_bytes,
        library,
        checkpoints,
    } = resources;
    let plan: Plan = opaque::decode(&config.plan)?;
    let pieces = portion.pieces.into_par_iter().map(|(_, piece)| opaque::decode(&piece));
    let mut pieces = pieces.collect::<Result<Vec<_>>>()?;
    let unpack = |class| opaque::inflate(class).map(ebbtide_ir::PackedSweeps::unpack);
    let classes = portion.classes.into_par_iter().map(|(n, class)| Ok((n, unpack(class)?)));
    Piece::join(&mut pieces, classes.collect::<Result<Vec<_>>>()?);
    let setup = Setup {
        placement: config.placement.into_iter().map(comm::Worker).collect(),
        worker: comm::Worker(worker),
        transport: (config.peers.len() > 1).then_some(transport),
        library,
        disk,
        payloads,
        snapshots,
        parts_bytes,
        threads: portion.threads,
    };
    let count = pieces.len();
    let mut ranks = Worker::new(&plan, pieces, &inputs, setup)?;
    if portion.is_profiled {
        ranks.profile(worker);
    }
    if config.expects_faults {
        ranks.shorten_queues();
    }
    if let Some((&from, earlier)) = config.resume.split_last() {
        ranks.resume(Resume { from, earlier: earlier.into(), writers, source: checkpoints });
    }
    let saver = Saver::new(ranks.checkpoints(), plan, count);
    Ok((ranks, saver))
}

/// A worker that waits its turn on a crowded machine is silent too, and a new epoch is no cure.
fn stall(peers: &[SocketAddr]) -> Duration {
    let mut hosts: Vec<_> = peers.iter().map(SocketAddr::ip).collect();
    hosts.sort();
    let crowd = hosts.chunk_by(|a, b| a == b).map(<[_]>::len).max().unwrap_or(1);
    let cores = std::thread::available_parallelism().map_or(1, usize::from);
    LINK_STALL * crowd.div_ceil(WORKERS_A_CORE * cores) as u32
}

pub(super) fn run(
    settings: &Settings,
    index: usize,
    link: &Arc<NodeLink>,
    orders: mpsc::Receiver<Order>,
) -> Result<()> {
    let listener = listen(settings, index)?;
    link.send(&Event::Listening(listener.local_addr().at("a worker's port")?.port()));
    let Ok(Order::Run(assignment)) = orders.recv() else { return Err(out_of_turn()) };
    let Assignment { config, worker, portion, inputs, cache, count, .. } = &*assignment;
    make_room_to_decode(portion);
    let threads = rayon::ThreadPoolBuilder::new().num_threads(portion.threads);
    threads.build_global().map_err(Error::unavailable)?;
    let peers = resolve(&config.peers)?;
    let (threads, is_remote) = (portion.threads, |peer: &SocketAddr| peer.ip() != peers[0].ip());
    let spans_machines = !settings.ip.is_loopback() && peers.iter().any(is_remote);
    let network = tcp::Network::new(tcp::Config {
        job: config.job.label().0,
        epoch: config.epoch,
        worker: comm::Worker(*worker),
        listener,
        stall: stall(&peers),
        peers,
        client: settings.credentials.node_tls(&[])?,
        server: settings.credentials.worker_server_tls()?,
        server_name: server_name(),
    });
    let (network, delays) = (network.at("a worker's network")?, config.delays);
    let inputs = inputs.iter().map(|(name, (input, path))| {
        Ok((name.clone(), open_input(input, File::open(path).at(path.display())?)))
    });
    let shelves = cache.as_ref().and_then(|lent| match &lent.snapshots {
        // The lock comes once the last epoch's worker can write nothing more to either file.
        Some(at) => open_lent(at).filter(|file| file.lock().is_ok()),
        None => tempfile::tempfile_in(&settings.scratch).ok(),
    });
    let cache = cache.as_ref().and_then(|lent| open_lent(&lent.payloads));
    let disk = Arc::new(comm::FileDisk::new(settings.scratch.clone()));
    let resources = Resources {
        inputs: inputs.collect::<Result<_>>()?,
        transport: match delays {
            Some(seed) => Delayed::new(network.clone(), seed.wrapping_add((*worker).into())),
            None => network.clone(),
        },
        disk: disk.clone(),
        payloads: cache.map(|file| Arc::new(comm::Recycled::new(file)) as _),
        snapshots: shelves.map(|file| Arc::new(comm::Recycled::new(file)) as _),
        parts_bytes: Arc::new(MappedCount::open(count).at(count.display())?),
        library: load(&config.kernels, &settings.scratch)?,
        checkpoints: link.clone(),
    };
    let (ranks, mut saver) = set_up_ranks(*assignment, resources)?;
    let (receiver, checkpoints) = (ranks.receiver(), ranks.checkpoints());
    ranks.exchange().disturb(Disturbance { delays, arrival_order: false });
    let (hold, exchange) = (delays.and(std::env::var_os("EBBTIDE_HOLD")), ranks.exchange().clone());
    let heed_hold = || {
        if let Some((steps, is_paced)) = hold.as_ref().and_then(|file| read_hold(file.as_ref())) {
            checkpoints.hold_at(steps);
            exchange.hurry(steps.map(|held| held.is_none() || !is_paced));
        }
    };
    heed_hold();
    network.start(receiver.clone());
    if spans_machines {
        super::theft::watch(threads, ranks.theft_reporter());
    }
    let (finished, holder) = (&AtomicBool::new(false), saver.holder.clone());
    let (phase, meter, area) = (saver.phase_finder(), ranks.work_meter(), ranks.area_meter());
    // The saver never returns, so the network stays up for the workers that are not done.
    std::thread::scope(|scope| {
        scope.spawn(move || {
            for order in orders {
                saver.obey(order, &mut |event| link.send(&event));
                while saver.is_busy() {
                    let finished = finished.load(SeqCst);
                    saver.work(PULSE_INTERVAL, finished, &mut |event| link.send(&event));
                }
            }
        });
        let mut ending = ranks.run(|progress| {
            heed_hold();
            let [work, cells] = meter();
            *link.pulse.lock().unwrap() = Pulse {
                progress,
                due: checkpoints.is_due(),
                frozen_s: 0.0,
                phase: phase(),
                work,
                cells,
                area: area(),
                sent_bytes: network.sent_bytes(),
                disk_bytes: disk.appended_bytes(),
            };
            ControlFlow::Continue(())
        });
        finished.store(true, SeqCst);
        ending.iter_mut().for_each(|share| share.statistics.sent_bytes = network.sent_bytes());
        if let Err(ebbtide_runtime::Error::Full(_)) = ending {
            let pulse = &mut *link.pulse.lock().unwrap();
            pulse.disk_bytes = disk.appended_bytes();
            link.send(&Event::Pulse(*pulse));
        }
        link.send(&holder.ending(ending));
    });
    Ok(())
}

/// A test's file: the forward and the reversed steps at which a job waits, or `None`, and whether
/// its speed is limited on the way there.
fn read_hold(file: &Path) -> Option<([Option<u64>; 2], bool)> {
    let text = std::fs::read_to_string(file).ok()?;
    let [forward, reverse, is_paced] = Vec::from_iter(text.split(' '))[..] else { return None };
    Some(([forward, reverse].map(|word| word.parse().ok()), is_paced == "True"))
}

fn open_lent(path: &Path) -> Option<File> {
    File::options().read(true).write(true).open(path).ok()
}

/// Left alone, each thread's heap grows a page at a time, under a lock that all of them share.
fn make_room_to_decode(portion: &Portion) {
    const DECODED_TO_ENCODED: usize = 40;
    let classes = portion.classes.values().map(|class| class.len());
    let encoded = classes.min().unwrap_or(0) * portion.pieces.len();
    let bytes = (DECODED_TO_ENCODED * encoded / portion.threads).min(64 << 20);
    if bytes > 1 << 20 {
        // SAFETY: they only change when the allocator asks the system for address space.
        unsafe {
            libc::mallopt(libc::M_TOP_PAD, bytes as i32);
            // The first stops this from rising by itself, and checkpoints' buffers should be reused.
            libc::mallopt(libc::M_MMAP_THRESHOLD, 16 << 20);
        }
    }
}

pub fn load(kernels: &[u8], scratch: &Path) -> Result<Arc<Library>> {
    Ok(opaque::inflate::<Binary>(kernels)?.load(scratch).map_err(from_kernels)?.into())
}

pub fn from_kernels(error: ebbtide_kernels::Error) -> Error {
    match error {
        ebbtide_kernels::Error::Io { path, source } => {
            Err::<(), _>(source).at(path.display()).unwrap_err()
        }
        lasting => Error::Rejected(lasting.to_string()),
    }
}

fn listen(settings: &Settings, index: usize) -> Result<TcpListener> {
    let ports = settings.ports.clone().unwrap_or(0..=0);
    let ports = ports.clone().cycle().skip(index).take(ports.count());
    let addresses: Vec<_> = ports.map(|port| SocketAddr::new(settings.ip, port)).collect();
    TcpListener::bind(&addresses[..]).at("a worker found no free port")
}

/// Looks each host up once.
fn resolve(peers: &[String]) -> Result<Vec<SocketAddr>> {
    let mut hosts = HashMap::<&str, SocketAddr>::new();
    let resolve = peers.iter().map(|peer| {
        let (host, port) =
            (&peer[..peer.rfind(':').unwrap_or(0)], ebbtide_protocol::credentials::port_of(peer)?);
        if !hosts.contains_key(host) {
            // A node listens on IPv4 unless it is told otherwise.
            let found = peer.to_socket_addrs().at(peer)?.min_by_key(SocketAddr::is_ipv6);
            hosts.insert(
                host,
                found.ok_or_else(|| Error::Unavailable(format!("{host} is unknown")))?,
            );
        }
        let mut address = hosts[host];
        address.set_port(port);
        Ok(address)
    });
    resolve.collect()
}
