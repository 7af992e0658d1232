//! Ways to disturb a run, and stand-ins for its surroundings. They are for tests only.

use crate::exchange::scramble;
use crate::{Disk, Transport, Volume, Worker, tcp};
use rustls::pki_types::{PrivateKeyDer, ServerName};
use rustls::server::WebPkiClientVerifier;
use rustls::{ClientConfig, RootCertStore, ServerConfig};
use std::collections::BTreeMap;
use std::io;
use std::net::TcpListener;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::mpsc::{Receiver, RecvTimeoutError, Sender, channel};
use std::sync::{Arc, Mutex, MutexGuard, OnceLock, Weak};
use std::time::{Duration, Instant};

const MOST_DELAY_MICROSECONDS: u64 = 400;

/// What [`Exchange::disturb`](crate::Exchange::disturb) does to a worker's ranks.
#[derive(Clone, Copy, Debug, Default)]
pub struct Disturbance {
    /// A seed for making ranks dawdle and give way at random, which reorders messages even within
    /// one thread.
    pub delays: Option<u64>,
    /// Open choices take whatever came first, so that runs differ.
    pub arrival_order: bool,
}

#[derive(Default)]
pub struct MemoryDisk(pub Mutex<Vec<u8>>);

impl Disk for MemoryDisk {
    fn append(&self, bytes: &[u8]) -> io::Result<u64> {
        let mut disk = self.0.lock().unwrap();
        disk.extend(bytes);
        Ok((disk.len() - bytes.len()) as u64)
    }

    fn replace(&self, offset: u64, bytes: &[u8]) -> io::Result<u64> {
        self.0.lock().unwrap()[offset as usize..][..bytes.len()].copy_from_slice(bytes);
        Ok(offset)
    }

    fn read(&self, offset: u64, bytes: &mut [u8]) -> io::Result<()> {
        bytes.copy_from_slice(&self.0.lock().unwrap()[offset as usize..][..bytes.len()]);
        Ok(())
    }
}

/// A seeded stream of random numbers.
#[derive(Clone, Debug)]
pub struct Dice(u64);

impl Dice {
    pub fn new(seed: u64, stream: u64) -> Self {
        Self(scramble(scramble(seed) ^ stream))
    }

    pub fn below(&mut self, bound: u64) -> u64 {
        self.0 = scramble(self.0);
        self.0 % bound
    }

    /// Mostly short, and now and then long.
    pub(crate) fn delay(&mut self) -> Duration {
        Duration::from_micros(self.below(MOST_DELAY_MICROSECONDS) >> self.below(8))
    }
}

/// With delays, a limit on the speed of blocks. So a job lasts until a test's fault lands, however
/// fast the engine is. A job that is slower anyway loses no time.
#[derive(Default)]
pub(crate) struct Pace(Option<Instant>);

impl Pace {
    const STEP: Duration = Duration::from_micros(750);
    /// Blocks begin their steps in bursts, and in a short run they should race freely.
    const MADE_UP: Duration = Duration::from_millis(100);

    pub(crate) fn await_step(&mut self) {
        let now = Instant::now();
        let earliest = now - Self::MADE_UP;
        let due = self.0.unwrap_or(earliest).max(earliest) + Self::STEP;
        self.0 = Some(due);
        std::thread::sleep(due - now);
    }
}

/// Holds back what goes through another transport, for a random time and in order on each link.
pub struct Delayed(Sender<(Worker, Vec<u8>)>);

impl Delayed {
    pub fn new(inner: Arc<dyn Transport>, seed: u64) -> Arc<Self> {
        let (sender, receiver) = channel();
        let pass_on = move |to, bytes: Vec<u8>| {
            inner.queue(to, &mut |queue| queue.extend(&bytes));
            inner.flush();
        };
        std::thread::spawn(move || relay(&receiver, Some(seed), pass_on));
        Arc::new(Self(sender))
    }
}

impl Transport for Delayed {
    fn queue(&self, to: Worker, write: &mut dyn FnMut(&mut Vec<u8>)) {
        self.0.send((to, written(write))).expect("the relay outlives its senders");
    }

    fn flush(&self) {}
}

/// A network for several workers in one process.
pub struct Loopback(Medium);

enum Medium {
    Memory(Sender<((Worker, Worker), Vec<u8>)>, Arc<[OnceLock<Weak<dyn crate::Receiver>>]>),
    Sockets(Vec<Arc<tcp::Network>>, Option<u64>),
}

/// One worker's way into a loopback, which stays whole while any worker has one.
struct Port(Worker, Arc<Loopback>);

impl Loopback {
    pub fn new(workers: usize, delays: Option<u64>, over_sockets: bool) -> Arc<Self> {
        if over_sockets {
            let open = |config| tcp::Network::new(config).expect("a test can open sockets");
            let networks = sockets(workers).into_iter().map(open).collect();
            return Arc::new(Self(Medium::Sockets(networks, delays)));
        }
        let (sender, receiver) = channel();
        let exchanges: Arc<[OnceLock<Weak<dyn crate::Receiver>>]> =
            vec![OnceLock::new(); workers].into();
        let shared = exchanges.clone();
        let pass_on = move |(from, to): (Worker, Worker), bytes: Vec<u8>| {
            shared[to.0 as usize].wait().upgrade().map(|to| to.receive(from, &bytes));
        };
        std::thread::spawn(move || relay(&receiver, delays, pass_on));
        Arc::new(Self(Medium::Memory(sender, exchanges)))
    }

    pub fn transport(self: &Arc<Self>, worker: Worker) -> Arc<dyn Transport> {
        let port = Arc::new(Port(worker, self.clone()));
        match self.0 {
            Medium::Sockets(_, Some(seed)) => Delayed::new(port, seed),
            _ => port,
        }
    }

    /// Every worker must be started.
    pub fn start(&self, worker: Worker, receiver: Arc<dyn crate::Receiver>) {
        let worker = worker.0 as usize;
        match &self.0 {
            Medium::Memory(_, exchanges) => {
                exchanges[worker].set(Arc::downgrade(&receiver)).expect("a worker starts once");
            }
            Medium::Sockets(networks, _) => networks[worker].start(receiver),
        }
    }
}

impl Transport for Port {
    fn queue(&self, to: Worker, write: &mut dyn FnMut(&mut Vec<u8>)) {
        match &self.1.0 {
            Medium::Memory(sender, _) => {
                sender
                    .send(((self.0, to), written(write)))
                    .expect("the relay outlives its senders");
            }
            Medium::Sockets(networks, _) => networks[self.0.0 as usize].queue(to, write),
        }
    }

    fn flush(&self) {
        if let Medium::Sockets(networks, _) = &self.1.0 {
            networks[self.0.0 as usize].flush();
        }
    }
}

/// Listeners on the loopback interface for a job's workers, with a certificate that only they trust.
pub fn sockets(workers: usize) -> Vec<tcp::Config> {
    try_sockets(workers).expect("a test can open sockets and make a certificate")
}

fn try_sockets(workers: usize) -> Result<Vec<tcp::Config>, Box<dyn std::error::Error>> {
    let identity = rcgen::generate_simple_self_signed(["worker".to_owned()])?;
    let chain = vec![identity.cert.der().clone()];
    let key = PrivateKeyDer::Pkcs8(identity.signing_key.serialize_der().into());
    let mut roots = RootCertStore::empty();
    roots.add(chain[0].clone())?;
    #[expect(deprecated, reason = "it lacks only post-quantum algorithms")]
    let provider = Arc::new(rustls::crypto::ring::default_provider());
    let callers =
        WebPkiClientVerifier::builder_with_provider(roots.clone().into(), provider.clone());
    let server = ServerConfig::builder_with_provider(provider.clone())
        .with_safe_default_protocol_versions()?
        .with_client_cert_verifier(callers.build()?)
        .with_single_cert(chain.clone(), key.clone_key())?;
    let client = ClientConfig::builder_with_provider(provider)
        .with_safe_default_protocol_versions()?
        .with_root_certificates(roots)
        .with_client_auth_cert(chain, key)?;

    let listeners = (0..workers).map(|_| TcpListener::bind("127.0.0.1:0"));
    let listeners = listeners.collect::<Result<Vec<_>, _>>()?;
    let peers = listeners.iter().map(TcpListener::local_addr).collect::<Result<Vec<_>, _>>()?;
    let (client, server, server_name) =
        (Arc::new(client), Arc::new(server), ServerName::try_from("worker")?);
    let configs = (0..).map(Worker).zip(listeners).map(|(worker, listener)| tcp::Config {
        job: [0; 32],
        epoch: 0,
        worker,
        listener,
        peers: peers.clone(),
        client: client.clone(),
        server: server.clone(),
        server_name: server_name.clone(),
        stall: Duration::from_secs(30),
    });
    Ok(configs.collect())
}

fn written(write: &mut dyn FnMut(&mut Vec<u8>)) -> Vec<u8> {
    let mut bytes = Vec::new();
    write(&mut bytes);
    bytes
}

/// Passes bytes on, each link's in order, until all the senders have gone.
fn relay<Link: Copy + Ord>(
    receiver: &Receiver<(Link, Vec<u8>)>,
    delays: Option<u64>,
    pass_on: impl Fn(Link, Vec<u8>),
) {
    let mut dice = delays.map(|seed| Dice::new(seed, u64::MAX));
    let (mut held, mut last_due) = (BTreeMap::new(), BTreeMap::new());
    for count in 0u64.. {
        while let Some(first) = held.first_entry().filter(|e| *e.key() < (Instant::now(), u64::MAX))
        {
            let (link, bytes) = first.remove();
            pass_on(link, bytes);
        }
        let wait = held
            .keys()
            .next()
            .map_or(Duration::MAX, |(due, _): &(Instant, _)| *due - Instant::now());
        match receiver.recv_timeout(wait) {
            Ok((link, bytes)) => {
                let due = Instant::now() + dice.as_mut().map_or(Duration::ZERO, Dice::delay);
                let last = last_due.entry(link).or_insert(due);
                *last = due.max(*last);
                held.insert((*last, count), (link, bytes));
            }
            Err(RecvTimeoutError::Timeout) => {}
            Err(RecvTimeoutError::Disconnected) => break,
        }
    }
    held.into_values().for_each(|(link, bytes)| pass_on(link, bytes));
}

/// A volume that can be inspected, damaged and filled.
#[derive(Debug)]
pub struct MemoryVolume {
    bytes: Mutex<Vec<u8>>,
    /// What it says of its disk.
    pub free_bytes: AtomicU64,
    /// Writes past this offset fail, whatever it has said.
    pub fails_beyond: AtomicU64,
    /// Once it is this long, it says that its disk does not keep up.
    pub slow_beyond: AtomicU64,
}

impl Default for MemoryVolume {
    fn default() -> Self {
        let ample = || AtomicU64::new(1 << 40);
        Self {
            bytes: Mutex::default(),
            free_bytes: ample(),
            fails_beyond: ample(),
            slow_beyond: ample(),
        }
    }
}

impl MemoryVolume {
    pub fn bytes(&self) -> MutexGuard<'_, Vec<u8>> {
        crate::lock(&self.bytes)
    }
}

impl Volume for MemoryVolume {
    fn write(&self, offset: u64, new: &[u8]) -> io::Result<()> {
        let (mut bytes, end) = (self.bytes(), offset as usize + new.len());
        if end as u64 > self.fails_beyond.load(Relaxed) {
            return Err(io::ErrorKind::StorageFull.into());
        }
        let len = bytes.len().max(end);
        bytes.resize(len, 0);
        bytes[offset as usize..end].copy_from_slice(new);
        Ok(())
    }

    fn read(&self, offset: u64, into: &mut [u8]) -> io::Result<()> {
        io::Read::read_exact(&mut self.bytes().get(offset as usize..).unwrap_or_default(), into)
    }

    fn clear(&self) {
        self.bytes().clear();
    }

    fn free_bytes(&self) -> u64 {
        self.free_bytes.load(Relaxed)
    }

    fn keeps_up(&self) -> bool {
        (self.bytes().len() as u64) < self.slow_beyond.load(Relaxed)
    }
}

/// A disk that says it has `told_bytes` in all, and is full after `most_bytes`.
#[derive(Debug)]
pub struct SmallDisk {
    file: crate::FileDisk,
    told_bytes: u64,
    most_bytes: u64,
    taken_bytes: AtomicU64,
}

impl SmallDisk {
    pub fn new(told_bytes: u64, most_bytes: u64) -> Arc<Self> {
        let file = crate::FileDisk::new(std::env::temp_dir());
        Arc::new(Self { file, told_bytes, most_bytes, taken_bytes: 0.into() })
    }
}

impl crate::Disk for SmallDisk {
    fn append(&self, bytes: &[u8]) -> io::Result<u64> {
        let len = bytes.len() as u64;
        if self.taken_bytes.fetch_add(len, Relaxed) + len > self.most_bytes {
            return Err(io::ErrorKind::StorageFull.into());
        }
        self.file.append(bytes)
    }

    fn replace(&self, offset: u64, bytes: &[u8]) -> io::Result<u64> {
        self.file.replace(offset, bytes)
    }

    fn read(&self, offset: u64, bytes: &mut [u8]) -> io::Result<()> {
        self.file.read(offset, bytes)
    }

    fn free_bytes(&self) -> u64 {
        self.told_bytes.saturating_sub(self.taken_bytes.load(Relaxed))
    }
}
