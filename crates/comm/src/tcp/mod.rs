//! The transport between processes: one TLS connection for each pair of workers that talk.
//!
//! A rank's thread writes to the socket itself, which saves waking another thread on every
//! exchange. One thread for each worker does the rest: it dials, answers, reads everything as it
//! comes, finishes the writes that would have blocked, and watches for silence.
//!
//! A packet can cost as much as several kilobytes, so ranks that send at about the same time share
//! one write.
//!
//! Queues hold copies, which no rank is charged for. So a sender waits while they are too long.
//! That cannot deadlock, since the other end reads whatever its ranks are doing.

mod switchboard;
mod wire;

use crate::{Receiver, Transport, Worker, lock};
use rustls::pki_types::ServerName;
use std::io;
use std::net::{SocketAddr, TcpListener};
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::SeqCst};
use std::sync::{Arc, Mutex, OnceLock, Weak};
use std::time::{Duration, Instant};
use switchboard::Switchboard;
use wire::Wire;

/// A queue is ripe once it is this old, or this long.
const LINGER: Duration = Duration::from_micros(100);
const RIPE_BYTES: usize = 48 << 10;
/// What a worker's queues may hold together, beside one message for each thread.
const UNSENT_BYTES: usize = 8 << 20;

pub struct Config {
    /// A connection from any other job or epoch is refused.
    pub job: [u8; 32],
    pub epoch: u64,
    pub worker: Worker,
    /// Bound before its address was given to the others.
    pub listener: TcpListener,
    /// Every worker's address, in order.
    pub peers: Vec<SocketAddr>,
    pub client: Arc<rustls::ClientConfig>,
    /// A caller that shows no certificate is refused, whatever this allows.
    pub server: Arc<rustls::ServerConfig>,
    pub server_name: ServerName<'static>,
    /// A link that is silent for this long has failed. Healthy links are never silent.
    pub stall: Duration,
}

/// Dropping it cuts its links, which the other ends take for a fault. So keep it until every
/// worker of the job is done.
pub struct Network(Arc<Shared>);

struct Shared {
    links: Box<[Link]>,
    /// The workers whose queues have filled since they were last written, and when each is ripe.
    unwritten: Mutex<Vec<(Worker, Instant)>>,
    /// Spares idle threads that lock.
    has_unwritten: AtomicBool,
    /// What was unsent when it was last counted, and all that has been queued since.
    most_unsent: AtomicUsize,
    queued_bytes: AtomicUsize,
    to_dial: Mutex<Vec<Worker>>,
    receiver: OnceLock<Weak<dyn Receiver>>,
    waker: mio::Waker,
    is_dropped: AtomicBool,
}

#[derive(Default)]
struct Link {
    is_on_this_machine: bool,
    queue: Mutex<Vec<u8>>,
    /// Set once both ends have agreed to use this connection.
    wire: OnceLock<Arc<Wire>>,
}

impl Network {
    /// Answers other workers from now on, and holds what they send until [`start`](Self::start).
    pub fn new(config: Config) -> io::Result<Arc<Self>> {
        let poll = mio::Poll::new()?;
        let here = config.peers[config.worker.0 as usize].ip();
        let link =
            |peer: &SocketAddr| Link { is_on_this_machine: peer.ip() == here, ..Link::default() };
        let shared = Arc::new(Shared {
            links: config.peers.iter().map(link).collect(),
            unwritten: Mutex::default(),
            has_unwritten: AtomicBool::new(false),
            most_unsent: AtomicUsize::new(0),
            queued_bytes: AtomicUsize::new(0),
            to_dial: Mutex::default(),
            receiver: OnceLock::new(),
            waker: mio::Waker::new(poll.registry(), switchboard::WAKER)?,
            is_dropped: AtomicBool::new(false),
        });
        let switchboard = Switchboard::new(config, poll, shared.clone())?;
        std::thread::Builder::new().name("network".into()).spawn(|| switchboard.run())?;
        Ok(Arc::new(Self(shared)))
    }

    pub fn sent_bytes(&self) -> u64 {
        self.0.queued_bytes.load(SeqCst) as u64
    }

    pub fn start(&self, receiver: Arc<dyn Receiver>) {
        self.0.receiver.set(Arc::downgrade(&receiver)).expect("a network has one receiver");
        self.0.wake();
    }
}

impl Drop for Network {
    fn drop(&mut self) {
        self.0.is_dropped.store(true, SeqCst);
        self.0.wake();
    }
}

impl Transport for Network {
    fn queue(&self, to: Worker, write: &mut dyn FnMut(&mut Vec<u8>)) {
        let mut queue = lock(&self.0.link(to).queue);
        let before = queue.len();
        write(&mut queue);
        self.0.most_unsent.fetch_add(queue.len() - before, SeqCst);
        self.0.queued_bytes.fetch_add(queue.len() - before, SeqCst);
        let is_long = queue.len() >= RIPE_BYTES;
        if before == 0 || (is_long && before < RIPE_BYTES) {
            let ripe = Instant::now() + if is_long { Duration::ZERO } else { LINGER };
            let mut unwritten = lock(&self.0.unwritten);
            unwritten.retain(|(worker, _)| *worker != to);
            unwritten.push((to, ripe));
            self.0.has_unwritten.store(true, SeqCst);
        }
    }

    fn flush(&self) {
        self.0.write(|_| true);
    }

    fn flush_ripe(&self) {
        self.0.write(|ripe| ripe <= Instant::now());
    }

    fn await_room(&self) {
        let Shared { links, most_unsent, receiver, .. } = &*self.0;
        let is_running = || receiver.get().and_then(Weak::upgrade).is_some_and(|e| !e.has_halted());
        while most_unsent.load(SeqCst) > UNSENT_BYTES && is_running() {
            self.flush();
            let unsent = links.iter().map(Link::unsent_bytes).sum();
            most_unsent.store(unsent, SeqCst);
            if unsent > UNSENT_BYTES {
                std::thread::sleep(2 * LINGER);
            }
        }
    }

    fn is_near(&self, to: Worker) -> bool {
        self.0.link(to).is_on_this_machine
    }
}

impl Shared {
    fn link(&self, worker: Worker) -> &Link {
        &self.links[worker.0 as usize]
    }

    fn awaits_write(&self, worker: Worker) -> bool {
        lock(&self.unwritten).iter().any(|(unwritten, _)| *unwritten == worker)
    }

    fn write(&self, is_due: impl Fn(Instant) -> bool) {
        let next = || {
            let mut unwritten = lock(&self.unwritten);
            let index = unwritten.iter().position(|&(_, ripe)| is_due(ripe))?;
            self.has_unwritten.store(unwritten.len() > 1, SeqCst);
            Some(unwritten.remove(index).0)
        };
        while self.has_unwritten.load(SeqCst)
            && let Some(worker) = next()
        {
            if !self.link(worker).write() {
                lock(&self.to_dial).push(worker);
                self.wake();
            }
        }
    }

    fn wake(&self) {
        self.waker.wake().expect("an event counter can be written");
    }
}

impl Link {
    fn unsent_bytes(&self) -> usize {
        let queued = lock(&self.queue).len();
        queued + self.wire.get().map_or(0, |wire| wire.taken_bytes())
    }

    /// Writes as much as the socket takes. Returns whether there is a connection.
    fn write(&self) -> bool {
        // A broken socket also fails its next read, which is where it gets reported.
        self.wire.get().map(|wire| wire.write(&self.queue)).is_some()
    }
}
