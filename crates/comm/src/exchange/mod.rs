//! What the ranks of one worker share.

mod batches;
mod census;
mod inquiry;
mod mailbox;
mod share;
mod sums;
mod tally;
mod tree;

pub(crate) use census::Signal;
pub(crate) use mailbox::{Choice, Trigger, Waiting};
pub(crate) use share::Share;
pub(crate) use sums::{Contribution, Outcome, SumKey};
pub(crate) use tally::{Closure, scramble};

use crate::compression::{Compressor, Original};
use crate::frame::{Decoded, Frame};
use crate::message::{Kind, Message, Pass};
use crate::queue::Annex;
use crate::testing::Disturbance;
use crate::{Disk, Endpoint, Fault, Halt, RecordLimits, Reserve, lock};
use batches::Batches;
use census::Census;
use ebbtide_ir::{Array, Rank};
use mailbox::Mailbox;
use serde::{Deserialize, Serialize};
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::SeqCst};
use std::sync::{Arc, Mutex, OnceLock};
use sums::Sums;
use tally::Tally;
use tree::{Roads, Tree};

/// A process that runs some of a job's ranks. Workers are numbered from zero.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Worker(pub u32);

/// Whatever runs the ranks. Both calls come from any thread, and must not call back.
pub trait Host: Send + Sync {
    /// The rank's pending call is worth another try. That call may not have returned yet.
    fn wake(&self, rank: Rank);
    /// The job cannot finish. This comes at most once.
    fn halt(&self, halt: Halt);
    /// Whether some thread is at work, and will [`flush`](Exchange::flush) once it no longer is.
    fn will_flush(&self) -> bool {
        false
    }
}

/// Where a transport delivers what other workers send.
pub trait Receiver: Send + Sync {
    /// Takes the whole frames at the front of a worker's stream, and returns their length.
    fn receive(&self, from: Worker, bytes: &[u8]) -> usize;
    /// Stops this worker, unless it has stopped already.
    fn fault(&self, fault: Fault);
    fn has_halted(&self) -> bool;
    /// Called now and then.
    fn nudge(&self) {}
}

/// Ordered streams of bytes to the other workers' [`Receiver`]s.
pub trait Transport: Send + Sync {
    /// Lets `write` append to the stream for a worker. It never waits for the network.
    fn queue(&self, to: Worker, write: &mut dyn FnMut(&mut Vec<u8>));
    /// Starts what has been queued on its way.
    fn flush(&self);
    /// The same, but a little that has only just been queued may wait for more to go with it.
    fn flush_ripe(&self) {
        self.flush();
    }
    /// Holds up a sending rank's thread while too much is unsent, unless the exchange has halted.
    fn await_room(&self) {}
    /// Whether bytes reach the worker so cheaply that packing them would only cost time.
    fn is_near(&self, _to: Worker) -> bool {
        false
    }
}

/// Apart from `worker` and the disk, all the workers of a job must have the same configuration.
#[derive(Clone)]
pub struct Config {
    /// The worker of each rank. Every worker holds at least one.
    pub placement: Arc<[Worker]>,
    pub worker: Worker,
    /// How many turns of the first pass can be under way at once, and so how many steps' messages
    /// a rank may hold.
    pub window: u32,
    /// The same for the reverse pass. It is no wider.
    pub reverse_window: u32,
    /// Whether the loops of the first pass seldom wait for a sum. It changes only their speed.
    pub sums_lag: bool,
    /// `None` for a run that repeats nothing.
    pub record: Option<RecordLimits>,
    /// Where messages wait that find no room in memory.
    pub disk: Arc<dyn Disk>,
}

pub struct Exchange {
    pub(crate) config: Config,
    pub(crate) host: Arc<dyn Host>,
    pub(crate) annex: Arc<Annex>,
    transport: Option<Arc<dyn Transport>>,
    /// For what comes from each worker.
    unpackers: Box<[Mutex<Compressor>]>,
    tree: Tree,
    /// The way of sums over all ranks.
    roads: Roads,
    /// The ranks of this worker, in order.
    local: Vec<Rank>,
    /// Indexed by rank; only those of this worker have one.
    mailboxes: Vec<Option<Box<Mailbox>>>,
    tallies: Box<[Tally]>,
    settled: AtomicU64,
    /// The ranks that wait for `settled` to grow.
    held_back: Mutex<Vec<Rank>>,
    sums: Mutex<Sums>,
    batches: Batches,
    /// Held while frames are delivered, so that a census sees all of a frame's effects or none.
    census: Mutex<Census>,
    halted: AtomicBool,
    /// Whether its ranks keep what comes from other workers in the first pass.
    pub(crate) is_keeping: AtomicBool,
    pub(crate) disturbance: OnceLock<Disturbance>,
    hurried: [AtomicBool; 2],
}

impl Exchange {
    /// `transport` may be `None` if this is the job's only worker.
    pub fn new(
        config: Config,
        host: Arc<dyn Host>,
        transport: Option<Arc<dyn Transport>>,
    ) -> Arc<Self> {
        assert!((1..=config.window).contains(&config.reverse_window));
        let is_here = |worker: &Worker| *worker == config.worker;
        assert!(transport.is_some() || config.placement.iter().all(is_here));
        let tree = Tree::new(config.placement.iter().copied(), config.worker);
        let ranks = (0..).map(Rank).zip(config.placement.iter());
        let last_worker = config.placement.iter().max().map_or(0, |worker| worker.0);
        Arc::new(Self {
            host,
            annex: Annex::new(config.disk.clone()),
            transport,
            unpackers: (0..=last_worker).map(|_| Default::default()).collect(),
            local: ranks.filter(|(_, worker)| is_here(worker)).map(|(rank, _)| rank).collect(),
            mailboxes: config.placement.iter().map(|w| is_here(w).then(Box::default)).collect(),
            // Another worker may have heard of a whole window's settlements before this one.
            tallies: (0..2 * config.window + 2).map(|_| Tally::default()).collect(),
            settled: AtomicU64::new(0),
            held_back: Mutex::default(),
            sums: Mutex::default(),
            batches: Batches::new(&config),
            census: Mutex::new(Census::new(&tree)),
            halted: AtomicBool::new(false),
            is_keeping: AtomicBool::new(false),
            disturbance: OnceLock::new(),
            hurried: Default::default(),
            roads: Roads::new(config.placement.iter().copied(), config.worker),
            tree,
            config,
        })
    }

    /// The one endpoint of a rank of this worker. `sites` are its source lines, for errors.
    pub fn endpoint(
        self: &Arc<Self>,
        rank: Rank,
        sites: &[Arc<str>],
        reserve: Reserve,
    ) -> Endpoint {
        self.mailbox(rank).sites.set(sites.into()).expect("a rank has one endpoint");
        lock(&self.mailbox(rank).inbox).room = Some(reserve.within_a_step());
        Endpoint::new(self.clone(), rank, reserve)
    }

    /// For each worker, whether it is on this one's machine.
    pub(crate) fn neighbours(&self) -> impl Iterator<Item = bool> {
        let is_near = |other| self.transport.as_ref().is_some_and(|network| network.is_near(other));
        (0..self.unpackers.len() as u32)
            .map(Worker)
            .map(move |it| it == self.config.worker || is_near(it))
    }

    /// For tests only, before any rank has begun.
    #[doc(hidden)]
    pub fn disturb(&self, disturbance: Disturbance) {
        self.disturbance.set(disturbance).expect("a worker is disturbed in one way");
    }

    /// For tests only. Delays no longer limit the speed of the first pass, or of what follows it.
    #[doc(hidden)]
    pub fn hurry(&self, passes: [bool; 2]) {
        self.hurried.iter().zip(passes).for_each(|(flag, is_set)| flag.store(is_set, SeqCst));
    }

    pub(crate) fn is_hurried(&self, pass: Pass) -> bool {
        self.hurried[usize::from(pass != Pass::First)].load(SeqCst)
    }

    /// How many turns every rank has ended, with all their messages and sums delivered.
    pub(crate) fn settled(&self) -> u64 {
        self.settled.load(SeqCst)
    }

    fn receive_frames(&self, from: Worker, bytes: &mut &[u8]) -> Result<(), String> {
        let link = &self.unpackers[from.0 as usize];
        let frames = std::iter::from_fn(|| Frame::decode(bytes, &mut lock(link)).transpose());
        let frames: Vec<_> = frames.collect::<Result<_, _>>()?;
        let mut census = lock(&self.census);
        for decoded in frames {
            let original = self.original(&decoded);
            let Decoded { frame, payload, .. } = decoded;
            match frame {
                Frame::Signal(signal) => self.hear(&mut census, from, signal)?,
                frame => self.accept(&mut census, from, frame, payload, original)?,
            }
        }
        self.review(census);
        Ok(())
    }

    /// A frame's packed bytes, if a rank may keep them. They take memory beside the payload, so
    /// they are left out for a rank that is over a turn behind.
    fn original(&self, Decoded { frame, bytes, nth, .. }: &Decoded) -> Option<Box<Original>> {
        let Frame::Message { destination, header } = frame else { return None };
        let mailbox = self.mailboxes.get(destination.0 as usize)?.as_ref()?;
        let is_wanted = header.kind == Kind::Ordinary(Pass::First)
            && header.loop_step.is_some()
            && header.turn <= mailbox.turn.load(SeqCst) + 1
            && self.is_keeping.load(SeqCst);
        nth.filter(|_| is_wanted).map(|nth| Original { bytes: bytes.to_vec(), nth }.into())
    }

    /// Delivers a counted frame. One from a round that has not begun here waits for the news,
    /// which comes by another road, and so does all that follows it on its link.
    fn accept(
        &self,
        census: &mut Census,
        from: Worker,
        frame: Frame,
        payload: Array,
        original: Option<Box<Original>>,
    ) -> Result<(), String> {
        let (turn, round) = frame.moment().expect("signals are not counted");
        let tally = self.checked_tally(turn)?;
        if round > tally.closure().round || census.early.iter().any(|early| early.0 == from) {
            census.early.push((from, frame, payload));
            return Ok(());
        }
        tally.count_received(from, self.config.worker);
        match frame {
            Frame::Message { destination, header } => {
                let placed = |rank: Rank| self.config.placement.get(rank.0 as usize).copied();
                let ends = (placed(header.stamp.source), placed(destination));
                if ends != (Some(from), Some(self.config.worker)) {
                    return Err("a message is between other workers' ranks".into());
                }
                self.deliver(destination, Message { header, payload, original });
                Ok(())
            }
            Frame::Partial { key, share, .. } => self.add_partial(key, share),
            Frame::Total { key, .. } => self.take_total(key, payload),
            Frame::Signal(_) => unreachable!(),
        }
    }

    /// Returns whether the message awaits a [`flush`](Self::flush).
    pub(crate) fn send(&self, destination: Rank, message: Message) -> bool {
        let worker = self.config.placement[destination.0 as usize];
        if worker == self.config.worker {
            self.deliver(destination, message);
            return false;
        }
        let Message { header, payload, .. } = message;
        self.queue(worker, &Frame::Message { destination, header }, &payload);
        drop(payload);
        self.transport.iter().for_each(|transport| transport.await_room());
        true
    }

    fn queue(&self, to: Worker, frame: &Frame, payload: &Array) {
        if let Some((turn, _)) = frame.moment() {
            self.tally(turn).count_sent(self.config.worker, to);
            if self.hold(turn, to, frame, payload) {
                return;
            }
        }
        self.transmit(to, frame, payload);
    }

    fn transmit(&self, to: Worker, frame: &Frame, payload: &Array) {
        let transport = self.transport.as_ref().expect("there are other workers");
        match frame {
            // Ranks pack side by side, and not while they hold the link's queue.
            Frame::Message { header, .. } if !transport.is_near(to) => {
                let (packer, mut packed) = (&self.mailbox(header.stamp.source).packer, Vec::new());
                frame.encode(payload, Some(&mut lock(packer)), &mut packed);
                transport.queue(to, &mut |bytes| bytes.extend_from_slice(&packed));
            }
            _ => transport.queue(to, &mut |bytes| frame.encode(payload, None, bytes)),
        }
    }

    /// Starts frames on their way, but lets the newest wait for company while the host is at work.
    pub fn flush(&self) {
        match &self.transport {
            Some(transport) if self.host.will_flush() => transport.flush_ripe(),
            _ => self.flush_now(),
        }
    }

    pub(crate) fn flush_now(&self) {
        self.transport.iter().for_each(|transport| transport.flush());
    }

    fn halt(&self, halt: Halt) {
        if !self.halted.swap(true, SeqCst) {
            self.host.halt(halt);
        }
    }

    fn mailbox(&self, rank: Rank) -> &Mailbox {
        self.mailboxes[rank.0 as usize].as_ref().expect("the rank is in this worker")
    }

    fn tally(&self, turn: u64) -> &Tally {
        &self.tallies[(turn % self.tallies.len() as u64) as usize]
    }

    fn checked_tally(&self, turn: u64) -> Result<&Tally, String> {
        match turn.checked_sub(self.settled()) {
            Some(ahead) if ahead < self.tallies.len() as u64 => Ok(self.tally(turn)),
            _ => Err(format!("a frame is for turn {turn}, which is not under way")),
        }
    }
}

impl Receiver for Exchange {
    fn receive(&self, from: Worker, bytes: &[u8]) -> usize {
        let mut rest = bytes;
        if let Err(cause) = self.receive_frames(from, &mut rest) {
            self.fault(Fault::Link { peer: from, cause });
            return bytes.len();
        }
        bytes.len() - rest.len()
    }

    fn fault(&self, fault: Fault) {
        self.halt(Halt::Fault(fault));
    }

    fn has_halted(&self) -> bool {
        self.halted.load(SeqCst)
    }

    fn nudge(&self) {
        Exchange::nudge(self);
    }
}
