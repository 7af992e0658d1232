//! Running one worker's ranks.

use super::{Assignment, Event, Line, Order, Settings, out_of_turn};
use crate::credentials::server_name;
use crate::error::At;
use crate::{Error, Result, wire};
use ebbtide_comm::testing::{Delayed, Disturbance};
use ebbtide_comm::{self as comm, Transport, tcp};
use ebbtide_kernels::Binary;
use ebbtide_runtime::{Input, Inputs, Setup, Source, Worker};
use rayon::prelude::*;
use std::collections::HashMap;
use std::fs::File;
use std::io;
use std::net::{SocketAddr, TcpListener, ToSocketAddrs};
use std::ops::ControlFlow;
use std::os::unix::fs::FileExt;
use std::sync::{Arc, mpsc};
use std::time::Duration;

/// Longer than it takes to notice a dead worker or node, so that it catches only cuts.
const STALL: Duration = Duration::from_secs(8);

pub fn run(
    settings: &Settings,
    index: usize,
    line: &Arc<Line>,
    orders: &mpsc::Receiver<Order>,
) -> Result<()> {
    let listener = listen(settings, index)?;
    line.send(&Event::Listening(listener.local_addr().at("a worker's port")?.port()));
    let Ok(Order::Run(assignment)) = orders.recv() else { return Err(out_of_turn()) };
    let Assignment { briefing, worker, part, inputs, resume: _ } = *assignment;
    let network = tcp::Network::new(tcp::Config {
        job: briefing.job.label().0,
        epoch: briefing.epoch,
        worker: comm::Worker(worker),
        listener,
        peers: resolve(&briefing.peers)?,
        client: settings.credentials.node_tls(&[])?,
        server: settings.credentials.worker_server_tls()?,
        server_name: server_name(),
        stall: STALL,
    });
    let network = network.at("a worker's network")?;
    let open = |(name, (shape, path)): (_, (_, std::path::PathBuf))| {
        let source = Arc::new(InputFile(File::open(&path).at(path.display())?));
        Ok((name, Input { shape, source }))
    };
    let inputs = inputs.into_iter().map(open).collect::<Result<Inputs>>()?;
    rayon::ThreadPoolBuilder::new()
        .num_threads(part.threads)
        .build_global()
        .map_err(Error::unavailable)?;
    let pieces = part.pieces.into_par_iter().map(|(_, piece)| wire::decode(&piece));
    let pieces = pieces.collect::<Result<Vec<_>>>()?;
    let kernels: Binary = wire::decode(&briefing.kernels)?;
    let transport: Arc<dyn Transport> = match briefing.delays {
        Some(seed) => Delayed::new(network.clone(), seed.wrapping_add(worker.into())),
        None => network.clone(),
    };
    let setup = Setup {
        placement: briefing.placement.into_iter().map(comm::Worker).collect(),
        worker: comm::Worker(worker),
        transport: (briefing.peers.len() > 1).then_some(transport),
        library: Arc::new(kernels.load(&settings.scratch).map_err(from_kernels)?),
        disk: Arc::new(comm::FileDisk::new(settings.scratch.clone())),
        threads: part.threads,
    };
    let ranks = Worker::new(&wire::decode(&briefing.plan)?, pieces, &inputs, setup)?;
    ranks.exchange().disturb(Disturbance { delays: briefing.delays, arrival_order: false });
    let exchange = ranks.exchange().clone();
    network.start(&exchange);
    let share = ranks.run(|progress| {
        *line.progress.lock().unwrap() = progress;
        answer(line, orders.try_iter());
        ControlFlow::Continue(())
    });
    line.send(&match share {
        Ok(share) => Event::Done(wire::encode(&share)),
        Err(ebbtide_runtime::Error::Link { peer, cause }) => Event::LinkFailed(peer, cause),
        Err(error) => Event::Failed(error.into()),
    });
    // The network stays up, for the workers that are not done.
    answer(line, orders.iter());
    Ok(())
}

fn answer(line: &Line, orders: impl Iterator<Item = Order>) {
    for order in orders {
        match order {
            Order::Propose => line.send(&Event::Proposed(None)),
            Order::Capture(None) => {}
            _ => line.send(&Event::Captured(None)),
        }
    }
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
            (&peer[..peer.rfind(':').unwrap_or(0)], crate::credentials::port_of(peer)?);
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

/// The machine's workers share its pages.
struct InputFile(File);

impl Source for InputFile {
    fn read(&self, start: usize, into: &mut [f64]) -> io::Result<()> {
        self.0.read_exact_at(bytemuck::cast_slice_mut(into), start as u64 * 8)
    }
}
