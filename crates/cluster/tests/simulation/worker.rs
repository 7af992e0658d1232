//! Workers as tasks, which move their real ranks a little in every turn.

use crate::chance;
use crate::excuses::Written;
use crate::world::{CAPACITY, Network, machine_at};
use bytes::Bytes;
use ebbtide_comm::testing::MemoryVolume;
use ebbtide_comm::{self as comm, Fault, Transport};
use ebbtide_ir::Rank;
use ebbtide_node::{ScratchFile, WorkerLink};
use ebbtide_protocol::{Error, Result};
use ebbtide_runtime::{Boundary, CheckpointSource, Part, Progress};
use ebbtide_worker::{
    self as worker, Assignment, Event, Merge, Merging, Need, Order, Planning, Portion, Pulse,
    Resources, Room,
};
use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::io::{self, Write};
use std::path::{Path, PathBuf};
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Mutex};
use std::time::Duration;
use tokio::sync::mpsc;
use tokio::time::sleep;

const TURN: Duration = Duration::from_millis(100);
const KERNELS: &str = env!("CARGO_TARGET_TMPDIR");
/// A block that computes so many cells, with its margins, takes as long as a rank.
const RANK_CELLS: f64 = 107.0;
const MOVES_A_RANK_A_TURN: usize = 2;
/// What a whole job takes a rank at a speed of 1, and what each step that it repeats adds.
const RANK_S: f64 = 150.0;
pub const REPEAT_S: f64 = 0.1;
/// What a worker is taken to send for each second that its threads work.
pub const SENT_BYTES_A_SECOND: usize = 10_000_000;
const TURNS_BETWEEN_CHECKPOINTS: u32 = 15;
const TURNS_UNTIL_STALLED: u32 = 80;

#[derive(Default)]
pub struct Workers {
    /// That of each epoch's workers.
    pub builds: BTreeMap<(ebbtide_protocol::JobId, u64), u32>,
    /// By port.
    pub running: BTreeMap<u16, Presence>,
    pub preparations: usize,
    pub plans: usize,
    pub written: Vec<Written>,
    /// How many turns each takes.
    pub preparing_turns: u32,
    /// The hashes of the compiled jobs and kernels that they have made.
    pub compiled: Vec<String>,
    pub is_scratch_full: bool,
    /// What each says that its ranks have written there.
    pub disk_bytes: u64,
    /// The machines on which the system kills every worker that has ranks.
    pub starved: Vec<usize>,
    pub ailments: BTreeMap<usize, Ailment>,
    /// By machine. With none, work takes no time, and ranks wait only for their turns.
    pub speeds: Vec<f64>,
    /// A machine whose link takes only so many bytes a second.
    pub narrow: Option<(usize, usize)>,
    /// Whether the ranks are busy, and come to no boundary.
    pub are_within_a_step: bool,
    /// Between machines whose nodes still reach each other.
    pub cuts: BTreeSet<(usize, usize)>,
    ports: u16,
    pub files: Vec<Vec<u8>>,
    pub caches: Vec<Arc<MemoryVolume>>,
    /// The same for blocks' snapshots.
    pub shelves: Vec<Arc<MemoryVolume>>,
    /// The most repeats that needed no network, in any worker that has finished.
    pub offline_steps: u64,
    /// Whether they are spared their random troubles.
    pub are_caches_sound: bool,
}

/// What is wrong with a machine whose node answers.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Ailment {
    DeadDisk,
    HungDisk,
    WorkersDie,
    WorkersAreKilled,
    WorkersPanic,
    /// It has room for the store, but none for snapshots.
    CrampedDisk,
    /// It passes the node's trial, and takes no copy of an input.
    FlakyDisk,
}

const FREE_BYTES: u64 = 1 << 40;

/// Gives what it has free.
pub async fn use_disk(network: &Network, machine: usize) -> Result<u64> {
    loop {
        let ailment = network.shared().workers.ailments.get(&machine).copied();
        match ailment {
            Some(Ailment::HungDisk) => sleep(TURN).await,
            Some(Ailment::DeadDisk) => return Err(Error::unavailable("Input/output error")),
            Some(Ailment::CrampedDisk) => return Ok(0),
            _ => return Ok(FREE_BYTES),
        }
    }
}

pub struct Presence {
    machine: usize,
    /// How many turns it has lived, which its peers take for pings.
    turns: u32,
    /// What it has sent, by worker.
    streams: BTreeMap<u32, Vec<u8>>,
    pub doomed: bool,
    pub frozen_turns: u32,
    /// Once it has ranks.
    load: Option<Load>,
}

#[derive(Clone, Copy)]
struct Load {
    epoch: u64,
    threads: usize,
    bytes: u64,
}

impl Workers {
    /// A job that asks for a process for each rank has a thread in each, so its largest counts.
    fn check_that_all_fit(&self, machine: usize) {
        let here = self.running.values().filter(|worker| worker.machine == machine);
        let loads: Vec<_> = here.filter_map(|worker| worker.load).collect();
        let threads: BTreeMap<_, _> = loads.iter().map(|load| (load.epoch, load.threads)).collect();
        let bytes: u64 = loads.iter().map(|load| load.bytes).sum();
        assert!(
            threads.values().sum::<usize>() <= CAPACITY.cores,
            "machine {machine}: {threads:?}"
        );
        assert!(bytes <= CAPACITY.memory_bytes, "machine {machine} holds {bytes} bytes");
    }
}

struct File(Network, usize);

pub fn scratch_file(network: &Network) -> Box<dyn ScratchFile> {
    let files = &mut network.shared().workers.files;
    files.push(Vec::new());
    Box::new(File(network.clone(), files.len() - 1))
}

/// Only its number is used.
pub fn cache_file(network: &Network) -> Box<dyn ScratchFile> {
    let caches = &mut network.shared().workers.caches;
    caches.push(Arc::default());
    Box::new(File(network.clone(), caches.len() - 1))
}

pub fn shelf_file(network: &Network) -> Box<dyn ScratchFile> {
    let shelves = &mut network.shared().workers.shelves;
    shelves.push(Arc::default());
    Box::new(File(network.clone(), shelves.len() - 1))
}

fn number(path: &Path) -> usize {
    path.to_str().unwrap().parse().unwrap()
}

/// Now and then flips a bit of what a worker has kept, or fills the disk that it is on.
fn trouble(cache: &MemoryVolume) {
    let len = cache.bytes().len();
    if len > 0 && chance::one_in(100) {
        match chance::below(4) {
            0 => cache.free_bytes.store(0, Relaxed),
            1 => cache.fails_beyond.store(len as u64, Relaxed),
            _ => cache.bytes()[chance::below(len)] ^= 1 << chance::below(8),
        }
    }
}

impl ScratchFile for File {
    fn write_at(&self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        let mut shared = self.0.shared();
        let mut file = io::Cursor::new(&mut shared.workers.files[self.1]);
        file.set_position(offset);
        file.write_all(bytes)
    }

    fn read_at(&self, offset: u64, bytes: &mut [u8]) -> io::Result<()> {
        io::Read::read_exact(&mut &self.0.shared().workers.files[self.1][offset as usize..], bytes)
    }

    fn path(&self) -> PathBuf {
        self.1.to_string().into()
    }
}

/// A worker's place on the network, for as long as it lives.
struct Port(Network, u16);

impl Port {
    fn with<T>(&self, act: impl FnOnce(&mut Presence) -> T) -> T {
        act(self.0.shared().workers.running.get_mut(&self.1).unwrap())
    }
}

impl Drop for Port {
    fn drop(&mut self) {
        self.0.shared().workers.running.remove(&self.1);
    }
}

impl Transport for Port {
    fn queue(&self, to: comm::Worker, write: &mut dyn FnMut(&mut Vec<u8>)) {
        self.with(|me| write(me.streams.entry(to.0).or_default()));
    }

    fn flush(&self) {}
}

/// Ranks read checkpoints without yielding, so here they are fetched before the ranks start.
struct Fetched(HashMap<Need, Bytes>);

impl CheckpointSource for Fetched {
    fn read(&self, boundary: Boundary, rank: Rank, part: Part, piece: u32) -> io::Result<Vec<u8>> {
        Ok(self.0[&Need { boundary, rank: rank.0, part, piece }].to_vec())
    }
}

struct Scratch(Mutex<Vec<u8>>, Network);

impl comm::Disk for Scratch {
    fn append(&self, bytes: &[u8]) -> io::Result<u64> {
        if self.1.shared().workers.is_scratch_full {
            return Err(io::ErrorKind::StorageFull.into());
        }
        let mut all = self.0.lock().unwrap();
        all.extend(bytes);
        Ok((all.len() - bytes.len()) as u64)
    }

    fn read(&self, offset: u64, bytes: &mut [u8]) -> io::Result<()> {
        bytes.copy_from_slice(&self.0.lock().unwrap()[offset as usize..][..bytes.len()]);
        Ok(())
    }
}

struct Line {
    orders: mpsc::UnboundedReceiver<Order>,
    events: mpsc::Sender<Event>,
    build: u32,
}

pub fn start(network: Network, machine: usize, build: u32) -> WorkerLink {
    let ((to_worker, orders), (events, from_worker)) =
        (mpsc::unbounded_channel(), mpsc::channel(1));
    let node = events.clone();
    tokio::spawn(async move {
        tokio::select! {
            biased;
            () = node.closed() => {}
            _ = live(network, machine, Line { orders, events, build }) => {}
        }
    });
    WorkerLink { orders: to_worker, events: from_worker }
}

fn noted<T: ebbtide_protocol::wire::Message<ebbtide_node::Messages>>(
    network: &Network,
    compiled: T,
) -> T {
    let hash = ebbtide_store::Hash::of(&ebbtide_protocol::wire::encode(&compiled));
    network.shared().workers.compiled.push(hash.to_string());
    compiled
}

async fn live(network: Network, machine: usize, mut line: Line) -> Option<()> {
    let is_cramped = network.shared().workers.ailments.get(&machine) == Some(&Ailment::CrampedDisk);
    let with_disk = |mut room: Room| {
        room.options.free_disk_bytes.get_or_insert(if is_cramped { 0 } else { FREE_BYTES });
        room
    };
    let answer: Result<Event> = match line.orders.recv().await? {
        Order::Compile(order) => {
            network.shared().workers.preparations += 1;
            let turns = network.shared().workers.preparing_turns;
            for _ in 0..turns {
                sleep(TURN).await;
                line.events.send(Event::Pulse(Pulse::default())).await.ok()?;
            }
            worker::compile(order).map(|job| Event::Compiled(noted(&network, job)))
        }
        Order::Build(source, isa) => worker::build(&source, isa, Path::new(KERNELS))
            .map(|code| code.map_or(Event::Killed, |code| Event::Built(noted(&network, code)))),
        Order::Plan(order) => {
            network.shared().workers.plans += 1;
            worker::plan(Planning { room: with_disk(order.room), ..order }).map(Event::Planned)
        }
        Order::Deal(order) => worker::deal(order).map(Event::Dealt),
        Order::Screen(job, room) => worker::screen(&job, with_disk(room)).map(|()| Event::Screened),
        Order::Merge(order) => return merge(order, line).await,
        Order::Listen(_) => return run(network, machine, line).await,
        order => panic!("a worker's first order was {order:?}"),
    };
    sleep(chance::millis(0..500)).await;
    line.events.send(answer.unwrap_or_else(Event::Failed)).await.ok()
}

async fn merge(order: Merging, mut line: Line) -> Option<()> {
    let mut merge = Merge::new(order);
    if let Ok(open) = &merge {
        line.events.send(open.asks()).await.ok()?;
    }
    while let Ok(open) = &mut merge
        && !open.is_complete()
    {
        line.events.send(Event::ParcelsDue).await.ok()?;
        let Order::Parcels(parcels) = line.next_order().await? else { panic!("it is out of turn") };
        let mut events = Vec::new();
        open.add(parcels, |event| events.push(event)).expect("no fault spoils a parcel");
        for event in events {
            line.events.send(event).await.ok()?;
        }
    }
    sleep(chance::millis(0..500)).await;
    let last = match merge.and_then(Merge::finish) {
        Ok(mut saved) => {
            // They hold real times, which would make the result's hash differ from run to run.
            saved.outcome.statistics = Default::default();
            Event::merged(saved)
        }
        Err(error) => Event::Failed(error),
    };
    line.events.send(last).await.ok()
}

async fn run(network: Network, machine: usize, mut line: Line) -> Option<()> {
    let port = {
        let workers = &mut network.shared().workers;
        let (turns, streams) = Default::default();
        workers.ports += 1;
        let presence =
            Presence { machine, turns, streams, doomed: false, frozen_turns: 0, load: None };
        workers.running.insert(workers.ports, presence);
        Arc::new(Port(network.clone(), workers.ports))
    };
    line.events.send(Event::Listening(port.1)).await.ok()?;
    let Order::Run(assignment) = line.next_order().await? else { panic!("an order out of turn") };
    let (me, count) = (assignment.worker, assignment.portion.pieces.len());
    let (job, epoch) = (assignment.config.job, assignment.config.epoch);
    let first = *network.shared().workers.builds.entry((job, epoch)).or_insert(line.build);
    assert_eq!(first, line.build, "an epoch has workers of two builds");
    let is_block = assignment.portion.area.is_some();
    let (job, epoch) = (assignment.config.job, assignment.config.epoch);
    // Of the pieces of its checkpoint. The fixed ones may serve many.
    let mut hashes = HashMap::<Part, Vec<String>>::new();
    let Portion { threads, bytes, .. } = assignment.portion;
    port.with(|me| me.load = Some(Load { epoch: assignment.config.epoch, threads, bytes }));
    network.shared().workers.check_that_all_fit(machine);
    let mut peers: Vec<_> = (0..).zip(&assignment.config.peers).map(Peer::new).collect();
    peers.remove(me as usize);
    let lent = assignment.cache.as_ref();
    let cache = lent.map(|lent| network.shared().workers.caches[number(&lent.payloads)].clone());
    let shelf = |path: &Path| network.shared().workers.shelves[number(path)].clone();
    let snapshots = lent.map(|lent| lent.snapshots.as_deref().map(shelf).unwrap_or_default());
    let resources = Resources {
        inputs: inputs(&network, &assignment),
        transport: port.clone(),
        disk: Arc::new(Scratch(Mutex::default(), network.clone())),
        payloads: cache.clone().map(|cache| cache as _),
        snapshots: snapshots.clone().map(|volume| volume as _),
        parts_bytes: Arc::new(std::sync::atomic::AtomicU64::new(0)),
        library: worker::load(&assignment.config.kernels, Path::new(KERNELS)).unwrap(),
        checkpoints: Arc::new(line.fetch(&assignment).await?),
    };
    let (ranks, mut saver) = worker::set_up_ranks(*assignment, resources).unwrap();
    let (phase, work) = (saver.phase_finder(), ranks.work_meter());
    let (receiver, mut ranks) = (ranks.receiver(), Some(ranks));
    let (mut pulse, mut rested, mut events) = (Pulse::default(), 0, Vec::new());
    pulse.disk_bytes = network.shared().workers.disk_bytes;
    events.extend((pulse.disk_bytes > 0).then_some(Event::Pulse(pulse)));
    // The time that its threads have yet to spend on what the ranks have done.
    let mut owed_s = 0.0;
    loop {
        sleep(TURN * (1 + port.with(|me| std::mem::take(&mut me.frozen_turns)))).await;
        if port.with(|me| (me.turns += 1, me.doomed).1) {
            return None;
        }
        if network.shared().workers.starved.contains(&machine) {
            return line.events.send(Event::OutOfMemory).await.ok();
        }
        let ailment = network.shared().workers.ailments.get(&machine).copied();
        let last_words = match ailment {
            None | Some(Ailment::CrampedDisk | Ailment::FlakyDisk) => None,
            Some(Ailment::WorkersDie) => return None,
            Some(Ailment::WorkersAreKilled) => Some(Event::Killed),
            Some(Ailment::WorkersPanic) => Some(Event::Panicked("no threads are left".into())),
            Some(Ailment::DeadDisk) => use_disk(&network, machine).await.err().map(Event::Failed),
            // Its ranks are stuck, and its other threads are not.
            Some(Ailment::HungDisk) => {
                line.events.send(Event::Pulse(pulse)).await.ok()?;
                continue;
            }
        };
        if let Some(event) = last_words {
            return line.events.send(event).await.ok();
        }
        if !network.shared().workers.are_caches_sound {
            cache.iter().chain(&snapshots).for_each(|volume| trouble(volume));
        }
        for peer in &mut peers {
            match peer.listen(&network, machine, me) {
                Ok(bytes) => assert_eq!(receiver.receive(peer.worker, &bytes), bytes.len()),
                Err(cause) => {
                    receiver.fault(Fault::Link { peer: peer.worker, cause: cause.into() })
                }
            }
        }
        while !saver.is_busy()
            && let Ok(order) = line.orders.try_recv()
        {
            saver.obey(order, &mut |event| events.push(event));
            rested = 0;
        }
        if let Some(running) = &ranks {
            let paid_s = threads as f64 * TURN.as_secs_f64();
            owed_s = (owed_s - paid_s).max(0.0);
            let may_move = owed_s < paid_s && !network.shared().workers.are_within_a_step;
            let moves = if may_move { MOVES_A_RANK_A_TURN * count } else { 0 };
            let speed = network.shared().workers.speeds.get(machine).copied();
            // Where work takes no time, blocks are told of speeds that swing wildly, so that cuts slide.
            let swing = u64::from(port.1) << 32 | u64::from(port.with(|me| me.turns) / 8);
            let wild = (swing.wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 61) as f64 + 1.0;
            running.set_cell_time(REPEAT_S / RANK_CELLS * speed.map_or(wild, f64::recip));
            (0..moves).for_each(|_| _ = running.step(chance::any()));
            receiver.nudge();
            running.tick();
            let (before, now) = (pulse.progress, running.progress());
            let seconds =
                |at: Progress| RANK_S * at.fraction + REPEAT_S * at.recomputed_steps as f64;
            // A resumed job starts with a leap.
            let done_s = if before.fraction > 0.0 { seconds(now) - seconds(before) } else { 0.0 };
            let size = if is_block { running.cells() as f64 / RANK_CELLS } else { count as f64 };
            let worked_s = speed.map_or(0.0, |speed| done_s.max(0.0) * size / speed);
            let sent = worked_s / threads as f64 * SENT_BYTES_A_SECOND as f64;
            let narrow = network.shared().workers.narrow.filter(|(slow, _)| *slow == machine);
            let sending_s = narrow.map_or(0.0, |(_, rate)| sent / rate as f64);
            owed_s += worked_s.max(sending_s * threads as f64);
            pulse.sent_bytes += sent as u64;
            (pulse.phase, [pulse.work, pulse.cells]) = (phase(), work());
            pulse.progress = Progress { busy_s: before.busy_s + worked_s, ..now };
        }
        if let Some(finished) = ranks.take_if(|ranks| ranks.is_finished()) {
            let ending = finished.finish();
            // The job would start again and hide it, but no fault excuses this.
            let why = ending.as_ref().err().map(ToString::to_string).unwrap_or_default();
            assert!(!why.contains("not asked for the same work"), "{why}");
            if let Ok(share) = &ending {
                let most = &mut network.shared().workers.offline_steps;
                *most = share.statistics.offline_steps.max(*most);
            }
            events.push(saver.holder.ending(ending));
        }
        if saver.is_busy() {
            saver.work(Duration::ZERO, ranks.is_none(), &mut |event| events.push(event));
        }
        rested += 1;
        events.push(Event::Pulse(Pulse { due: rested > TURNS_BETWEEN_CHECKPOINTS, ..pulse }));
        for event in events.drain(..) {
            if let Event::Piece(_, part, piece) = &event {
                hashes.entry(*part).or_default().push(ebbtide_store::Hash::of(piece).to_string());
            } else if let Event::Captured(reached, _) = &event {
                let mut all = hashes.remove(&Part::Moving).unwrap_or_default();
                all.extend(hashes.values().flatten().cloned());
                let fraction = reached.map_or(-1.0, |it| it.progress.fraction);
                network.shared().workers.written.push(Written {
                    job,
                    epoch,
                    fraction,
                    hashes: all,
                });
            }
            line.events.send(event).await.ok()?;
        }
    }
}

impl Line {
    async fn next_order(&mut self) -> Option<Order> {
        loop {
            match tokio::time::timeout(5 * TURN, self.orders.recv()).await {
                Ok(order) => return order,
                Err(_) => self.events.send(Event::Pulse(Pulse::default())).await.ok()?,
            }
        }
    }

    /// It declines to take a checkpoint meanwhile.
    async fn fetch(&mut self, assignment: &Assignment) -> Option<Fetched> {
        let resume = &assignment.config.resume;
        let mut needs = 0;
        for (&boundary, part) in resume
            .iter()
            .map(|at| (at, Part::Moving))
            .chain(resume.last().map(|at| (at, Part::Fixed)))
        {
            let own = Vec::from_iter(assignment.portion.pieces.keys().copied().map(Rank));
            for &Rank(rank) in assignment.writers.get(&boundary).unwrap_or(&own) {
                self.events
                    .send(Event::Need(Need { boundary, rank, part, piece: 0 }))
                    .await
                    .ok()?;
                needs += 1;
            }
        }
        let mut fetched = HashMap::new();
        while fetched.len() < needs {
            match self.next_order().await? {
                Order::Supply(need, bytes) => {
                    if !bytes.is_empty() {
                        let next = Need { piece: need.piece + 1, ..need };
                        self.events.send(Event::Need(next)).await.ok()?;
                        needs += 1;
                    }
                    fetched.insert(need, bytes);
                }
                Order::Propose | Order::Locate => {
                    self.events.send(Event::Proposed(None)).await.ok()?
                }
                _ => {}
            }
        }
        Some(Fetched(fetched))
    }
}

fn inputs(network: &Network, assignment: &Assignment) -> ebbtide_runtime::Inputs {
    let files = &network.shared().workers.files;
    let inputs = assignment.inputs.iter().map(|(name, (input, path))| {
        let copy = MemoryVolume::default();
        copy.bytes().clone_from(&files[number(path)]);
        (name.clone(), worker::open_input(input, copy))
    });
    inputs.collect()
}

struct Peer {
    worker: comm::Worker,
    machine: usize,
    port: u16,
    turns_seen: u32,
    silent_turns: u32,
}

impl Peer {
    fn new((worker, address): (u32, &String)) -> Self {
        let port = address.split(':').nth(1).unwrap().parse().unwrap();
        let (worker, machine) = (comm::Worker(worker), machine_at(address));
        Self { worker, machine, port, turns_seen: 0, silent_turns: 0 }
    }

    fn listen(&mut self, network: &Network, here: usize, me: u32) -> Result<Vec<u8>, &'static str> {
        let mut shared = network.shared();
        let is_cut = [&shared.cuts, &shared.workers.cuts]
            .iter()
            .any(|it| it.contains(&(self.machine, here)));
        self.silent_turns += 1;
        match shared.workers.running.get_mut(&self.port).filter(|_| !is_cut) {
            Some(peer) if peer.turns != self.turns_seen => {
                assert_eq!(peer.machine, self.machine);
                (self.turns_seen, self.silent_turns) = (peer.turns, 0);
                Ok(peer.streams.remove(&me).unwrap_or_default())
            }
            None if !is_cut && chance::one_in(3) => Err("it was closed"),
            _ if self.silent_turns > TURNS_UNTIL_STALLED => Err("it stalled"),
            _ => Ok(Vec::new()),
        }
    }
}
