//! The process in which a job's code runs. It does what its node orders, and dies with it.

mod dealing;
mod fitting;
mod holder;
mod input_file;
mod merging;
mod opaque;
mod prepare;
mod ranks;
mod saver;
mod search;
mod shared_count;
mod theft;

pub use dealing::deal;
pub use ebbtide_protocol::orders::*;
pub use fitting::fit;
pub use holder::Holder;
pub use input_file::open_input;
pub use merging::Merge;
pub use prepare::{build, compile, plan, screen};
pub use ranks::{Resources, load, set_up_ranks};
pub use saver::Saver;

use bytes::Bytes;
use ebbtide_ir::Rank;
use ebbtide_kernels::{Compiler, Isa};
use ebbtide_protocol::stored::SCHEMA;
use ebbtide_protocol::timeouts::PULSE_INTERVAL;
use ebbtide_protocol::{At, Build, Error, Result, Vectors, limits, wire};
use ebbtide_runtime::{Boundary, CheckpointSource, Part, free_disk};
use rustix::process::{Signal, getpid, kill_process_group};
use serde::de::DeserializeOwned;
use std::collections::HashMap;
use std::io::{self, Read, Write};
use std::os::fd::AsFd;
use std::os::unix::net::UnixStream;
use std::sync::{Arc, Mutex, mpsc};
use std::time::{Duration, Instant};

/// The worker's end of its socket.
struct NodeLink {
    socket: Mutex<UnixStream>,
    pulse: Mutex<Pulse>,
    /// The ranks that wait for a part of a checkpoint.
    needy: Mutex<HashMap<Need, mpsc::Sender<Bytes>>>,
}

/// This build's.
pub fn engine() -> Engine {
    Engine {
        build: Build { id: ebbtide_runtime::numerics_version(), version: SCHEMA.version() },
        vectors: match Isa::best() {
            Isa::Sse2 => Vectors::Sse2,
            Isa::Avx2 => Vectors::Avx2,
            Isa::Avx512 => Vectors::Avx512,
        },
        has_compiler: |scratch| {
            !matches!(Compiler::find(scratch), Err(ebbtide_kernels::Error::NoCompiler(_)))
        },
        tidy_kernels: ebbtide_kernels::tidy_cache,
    }
}

/// What `ebbtide worker` does.
pub fn run_worker() -> ! {
    ebbtide_ir::address_space::economise();
    for signal in [libc::SIGTERM, libc::SIGINT] {
        // Slurm and terminals signal every process, and the node needs us for a last checkpoint.
        // SAFETY: ignoring a signal installs no handler.
        unsafe { libc::signal(signal, libc::SIG_IGN) };
    }
    _ = rustix::thread::set_name(c"ebbtide");
    let socket = io::stdin().as_fd().try_clone_to_owned().map(UnixStream::from);
    let ends = socket.and_then(|socket| Ok((socket.local_addr().and(socket.try_clone())?, socket)));
    let Ok((mut from_node, to_node)) = ends else {
        eprintln!("a worker can only be started by a node");
        std::process::exit(1)
    };
    let link = Arc::new(NodeLink {
        socket: Mutex::new(to_node),
        pulse: Mutex::default(),
        needy: Mutex::default(),
    });
    let reporter = link.clone();
    std::panic::set_hook(Box::new(move |panic| {
        reporter.send(&Event::Panicked(format!("internal error: {panic}")));
        loop {
            std::thread::park();
        }
    }));
    let heart = link.clone();
    std::thread::spawn(move || heart.beat());
    let (settings, (order, orders), ear) = (receive(&mut from_node), mpsc::channel(), link.clone());
    std::thread::spawn(move || {
        loop {
            match receive(&mut from_node) {
                Order::Supply(need, bytes) => {
                    _ = ear.needy.lock().unwrap().remove(&need).map(|rank| rank.send(bytes));
                }
                other => _ = order.send(other),
            }
        }
    });
    give_way_to_node(&settings);
    if let Err(error) = obey(&settings, &link, orders) {
        link.send(&Event::Failed(error));
    }
    loop {
        std::thread::park();
    }
}

/// A node whose heartbeats wait behind its workers is given up. This lowers the calling thread and
/// those that it starts, but not the one that sends pulses. A cluster on loopback has no tunnels or
/// crowds to serve, and would only lose its cores to its user's other programs.
fn give_way_to_node(settings: &Settings) {
    /// Each of the node's threads then weighs as much as three of a worker's.
    const NICENESS: i32 = 5;
    if !settings.ip.is_loopback() {
        _ = rustix::process::nice(NICENESS);
    }
}

fn obey(settings: &Settings, link: &Arc<NodeLink>, orders: mpsc::Receiver<Order>) -> Result<()> {
    // The other machines are taken to be like this one. Any that is not keeps less.
    let with_disks = |room: Room| room.with_disks_like(free_disk(&settings.scratch));
    let naming_the_disk = |error| match error {
        Error::Full(advice) => {
            let full = ebbtide_store::Error::Full(settings.scratch.display().to_string());
            Error::Full(format!("{full}: {advice}"))
        }
        other => other,
    };
    match orders.recv().map_err(Error::unavailable)? {
        Order::Screen(summary, room) => {
            screen(&summary, with_disks(room)).map_err(naming_the_disk)?;
            link.send(&Event::Screened);
        }
        Order::Compile(compilation) => link.send(&Event::Compiled(compile(compilation)?)),
        Order::Build(source, vectors) => {
            // A group of its own, so that its compilers die with it.
            rustix::process::setpgid(None, None).at("cannot make a process group")?;
            link.send(
                &build(&source, vectors, &settings.kernels)?.map_or(Event::Killed, Event::Built),
            );
        }
        Order::Plan(planning) => {
            let planned = plan(Planning { room: with_disks(planning.room), ..planning });
            link.send(&Event::Planned(planned.map_err(naming_the_disk)?));
        }
        Order::Deal(dealing) => link.send(&Event::Dealt(deal(dealing)?)),
        Order::Listen(index) => {
            // A worker that is stopped would never see its socket close.
            _ = rustix::process::set_parent_process_death_signal(Some(Signal::KILL));
            ranks::run(settings, index, link, orders)?;
        }
        Order::Merge(merging) => {
            let mut merge = Merge::new(merging)?;
            link.send(&merge.asks());
            while !merge.is_complete() {
                link.send(&Event::ParcelsDue);
                let Ok(Order::Parcels(parcels)) = orders.recv() else { return Err(out_of_turn()) };
                merge.add(parcels, |event| link.send(&event))?;
            }
            link.send(&Event::merged(merge.finish()?));
        }
        Order::Search(calibration) => search::run(*calibration, &settings.scratch, link, &orders)?,
        _ => return Err(out_of_turn()),
    }
    Ok(())
}

impl CheckpointSource for NodeLink {
    /// If the node cannot supply it, the node ends this process.
    fn read(&self, boundary: Boundary, rank: Rank, part: Part, piece: u32) -> io::Result<Vec<u8>> {
        let (need, (supply, supplied)) =
            (Need { boundary, rank: rank.0, part, piece }, mpsc::channel());
        self.needy.lock().unwrap().insert(need, supply);
        self.send(&Event::Need(need));
        supplied.recv().map(Vec::from).map_err(io::Error::other)
    }
}

impl NodeLink {
    /// Naps between pulses. By oversleeping it finds out that the whole process has been held up.
    fn beat(&self) -> ! {
        const NAP: Duration = Duration::from_millis(50);
        let mut frozen = Duration::ZERO;
        loop {
            let start = Instant::now();
            while start.elapsed() < PULSE_INTERVAL {
                let nap = Instant::now();
                std::thread::sleep(NAP);
                frozen += nap.elapsed().saturating_sub(NAP);
            }
            let pulse = Pulse { frozen_s: frozen.as_secs_f64(), ..*self.pulse.lock().unwrap() };
            self.send(&Event::Pulse(pulse));
        }
    }

    fn send(&self, event: &Event) {
        let frame = wire::encode(event);
        if let Err(refusal) = limits::check_frame(&frame) {
            return self.send(&Event::Failed(refusal));
        }
        let mut socket = self.socket.lock().unwrap();
        let sent = socket.write_all(&wire::frame_header(&frame)).and(socket.write_all(&frame));
        sent.unwrap_or_else(|_| die());
    }
}

fn receive<T: DeserializeOwned>(socket: &mut UnixStream) -> T {
    let mut read = || {
        let mut header = [0; 8];
        socket.read_exact(&mut header).ok()?;
        let mut frame = vec![0; wire::frame_len(header).ok()?];
        socket.read_exact(&mut frame).ok()?;
        wire::decode(&frame).ok()
    };
    read().unwrap_or_else(|| die())
}

fn die() -> ! {
    _ = kill_process_group(getpid(), Signal::KILL);
    // SAFETY: `_exit` may be called from any thread, and runs no handlers that others could race.
    unsafe { libc::_exit(1) }
}

fn out_of_turn() -> Error {
    Error::unavailable("a worker was given an order out of turn")
}
