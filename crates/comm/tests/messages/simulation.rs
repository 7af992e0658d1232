//! Runs the real exchanges on one thread, in an order that a seed decides.

use crate::rank::{Rank, reserve};
use ebbtide_comm::testing::{Dice, Disturbance, MemoryDisk};
use ebbtide_comm::{
    Config, Exchange, Halt, Host, Pass, Receiver, RecordLimits, Reserve, Transport, Worker,
};
use std::collections::{BTreeMap, BTreeSet};
use std::fmt::Debug;
use std::sync::{Arc, Mutex};
use std::task::{Context, Poll, Waker};

/// Records its worker's wake-ups and halt.
#[derive(Default)]
pub struct Bell {
    woken: Mutex<BTreeSet<usize>>,
    pub halt: Mutex<Option<Halt>>,
}

impl Host for Bell {
    fn wake(&self, rank: ebbtide_ir::Rank) {
        self.woken.lock().unwrap().insert(rank.0 as usize);
    }

    fn halt(&self, halt: Halt) {
        assert_eq!(self.halt.lock().unwrap().replace(halt), None, "a worker halts once");
    }
}

/// A worker's outgoing bytes. Only those that were flushed can arrive.
#[derive(Default)]
pub struct Outbox {
    queued: Mutex<BTreeMap<Worker, Vec<u8>>>,
    pub flushed: Mutex<BTreeMap<Worker, Vec<u8>>>,
    pub frames: Mutex<usize>,
}

impl Transport for Outbox {
    fn queue(&self, to: Worker, write: &mut dyn FnMut(&mut Vec<u8>)) {
        write(self.queued.lock().unwrap().entry(to).or_default());
        *self.frames.lock().unwrap() += 1;
    }

    fn flush(&self) {
        for (to, bytes) in std::mem::take(&mut *self.queued.lock().unwrap()) {
            self.flushed.lock().unwrap().entry(to).or_default().extend(bytes);
        }
    }
}

pub struct Simulation {
    pub config: Config,
    pub reserve: Reserve,
    pub dice: Dice,
    pub arrival_order: bool,
    /// Whether workers are nudged while there is still other work to do.
    pub is_impatient: bool,
    /// May change the bytes that are about to arrive.
    pub damage: fn(&mut Dice, &mut [u8]),
    /// After this many events, the job counts as hung.
    pub patience: usize,
    /// How many frames the last run sent.
    pub frames: usize,
    /// Where `hops` are counted: how many times bytes arrived over a link.
    pub packets: usize,
    /// How many times nothing could move until the workers were nudged.
    pub stalls: usize,
    /// If set, ranks take no time and every link takes the same, and this counts those times.
    pub hops: Option<usize>,
}

impl Simulation {
    /// The seed also picks the placement, the windows, whether sums are held, and the record's memory.
    pub fn new(ranks: usize, seed: u64) -> Self {
        let mut dice = Dice::new(seed, 0);
        let workers = [1, ranks, 1 + dice.below(ranks as u64) as usize][dice.below(3) as usize];
        let mut placement: Vec<_> =
            (0..ranks).map(|rank| Worker((rank % workers) as u32)).collect();
        (1..ranks).for_each(|rank| placement.swap(rank, dice.below(rank as u64 + 1) as usize));
        let bytes = 1 << (4 + dice.below(14));
        let (window, mut more) = (1 << dice.below(5), Dice::new(seed, 1));
        let config = Config {
            placement: placement.into(),
            window,
            reverse_window: (window >> more.below(3)).max(1),
            sums_lag: more.below(2) == 0,
            record: Some(RecordLimits { bytes, disk: Arc::new(MemoryDisk::default()) }),
            disk: Arc::new(MemoryDisk::default()),
            worker: Worker(0),
        };
        let is_impatient = dice.below(2) == 0;
        Self {
            config,
            reserve: reserve(100_000),
            dice,
            arrival_order: false,
            is_impatient,
            damage: |_, _| (),
            patience: 10_000_000,
            frames: 0,
            packets: 0,
            stalls: 0,
            hops: None,
        }
    }

    /// The same, with so little memory for messages that most wait on disk.
    pub fn cramped(ranks: usize, seed: u64) -> Self {
        Self { reserve: reserve([0, 600, 2000][seed as usize % 3]), ..Self::new(ranks, seed) }
    }

    /// What each rank returned, or why all the workers halted. A hang is a panic.
    pub fn run<T>(&mut self, program: impl AsyncFn(&mut Rank) -> T) -> Result<Vec<T>, Halt> {
        self.try_run(program).expect("the job hangs")
    }

    pub fn try_run<T>(
        &mut self,
        program: impl AsyncFn(&mut Rank) -> T,
    ) -> Option<Result<Vec<T>, Halt>> {
        let placement = self.config.placement.clone();
        let workers: Vec<_> = (0..=placement.iter().max().unwrap().0)
            .map(|worker| {
                let (bell, outbox) = (Arc::new(Bell::default()), Arc::new(Outbox::default()));
                let config = Config { worker: Worker(worker), ..self.config.clone() };
                let exchange = Exchange::new(config, bell.clone(), Some(outbox.clone()));
                exchange.disturb(Disturbance { delays: None, arrival_order: self.arrival_order });
                (exchange, bell, outbox)
            })
            .collect();
        let program = &program;
        let mut tasks: Vec<_> = (placement.iter().enumerate())
            .map(|(me, worker)| {
                let mut rank = Rank::new(&workers[worker.0 as usize].0, me, self.reserve);
                Box::pin(async move { program(&mut rank).await })
            })
            .collect();
        let mut results: Vec<Option<T>> = tasks.iter().map(|_| None).collect();
        let mut runnable: BTreeSet<usize> = (0..tasks.len()).collect();
        let mut poll = |rank: usize, results: &mut [Option<T>]| {
            let mut context = Context::from_waker(Waker::noop());
            if results[rank].is_none()
                && let Poll::Ready(result) = tasks[rank].as_mut().poll(&mut context)
            {
                results[rank] = Some(result);
            }
        };
        // For each link: the bytes in flight, and how many of them have arrived.
        let mut links: BTreeMap<(usize, usize), (Vec<u8>, usize)> = BTreeMap::new();
        let (salt, mut idle_nudges) = (self.dice.below(u64::MAX), 0);

        for _ in 0..self.patience {
            for (from, (_, bell, outbox)) in workers.iter().enumerate() {
                runnable.append(&mut bell.woken.lock().unwrap());
                for (to, mut bytes) in std::mem::take(&mut *outbox.flushed.lock().unwrap()) {
                    (self.damage)(&mut self.dice, &mut bytes);
                    links.entry((from, to.0 as usize)).or_default().0.extend(bytes);
                }
            }
            links.retain(|_, (bytes, _)| !bytes.is_empty());
            let busy = links.iter().filter(|(_, (bytes, arrived))| *arrived < bytes.len());
            let mut actors: Vec<_> = busy.map(|(link, _)| *link).collect();
            actors.extend(runnable.iter().map(|rank| (*rank, usize::MAX)));
            if actors.is_empty() {
                if results.iter().all(Option::is_some) || idle_nudges == 4 {
                    break;
                }
                workers.iter().for_each(|(exchange, ..)| exchange.nudge());
                idle_nudges += 1;
                self.stalls += 1;
                continue;
            }
            idle_nudges = 0;
            if let Some(hops) = &mut self.hops {
                std::mem::take(&mut runnable).into_iter().for_each(|rank| poll(rank, &mut results));
                if actors.iter().all(|actor| links.contains_key(actor)) {
                    for ((from, to), (bytes, _)) in std::mem::take(&mut links) {
                        workers[to].0.receive(Worker(from as u32), &bytes);
                        self.packets += 1;
                    }
                    *hops += 1;
                }
                continue;
            }

            // Some ranks and links are far slower than others for the whole run.
            let slowness = |(a, b): (usize, usize)| Dice::new(salt, (a << 20 ^ b) as u64).below(8);
            let mut actor = actors[self.dice.below(actors.len() as u64) as usize];
            if self.dice.below(1 << slowness(actor).saturating_sub(3)) != 0 {
                actor = *actors.iter().min_by_key(|actor| slowness(**actor)).unwrap();
            }
            match self.dice.below(16) {
                0 => actor = (self.dice.below(results.len() as u64) as usize, usize::MAX),
                1 if self.is_impatient => {
                    workers[self.dice.below(workers.len() as u64) as usize].0.nudge();
                }
                _ => {}
            }
            if let Some((bytes, arrived)) = links.get_mut(&actor) {
                *arrived = bytes.len().min(*arrived + (1 << (3 + self.dice.below(7))));
                let taken = workers[actor.1].0.receive(Worker(actor.0 as u32), &bytes[..*arrived]);
                bytes.drain(..taken);
                *arrived -= taken;
            } else {
                runnable.remove(&actor.0);
                poll(actor.0, &mut results);
            }
        }

        self.frames = workers.iter().map(|(.., outbox)| *outbox.frames.lock().unwrap()).sum();
        let halts: Vec<_> =
            workers.iter().map(|(_, bell, _)| bell.halt.lock().unwrap().take()).collect();
        if let Some(fault) = halts.iter().flatten().find(|halt| matches!(halt, Halt::Fault(_))) {
            return Some(Err(fault.clone()));
        }
        if halts.iter().any(|halt| *halt != halts[0]) {
            return None;
        }
        match halts[0].clone() {
            Some(halt) => results.iter().all(Option::is_none).then_some(Err(halt)),
            None => results.into_iter().collect::<Option<_>>().map(Ok),
        }
    }
}

/// Wraps a first pass around a program, which starts in step 0.
pub async fn first_pass<T>(rank: &mut Rank, program: impl AsyncFn(&mut Rank) -> T) -> T {
    rank.begin(0, Pass::First).await;
    let result = program(rank).await;
    rank.end().await;
    rank.finish().await;
    result
}

/// The outcome of a first pass, which must be the same under many placements and timings.
pub fn always<T: PartialEq + Debug>(
    ranks: usize,
    program: impl AsyncFn(&mut Rank) -> T,
) -> Result<Vec<T>, Halt> {
    let run = |seed| Simulation::new(ranks, seed).run(async |r| first_pass(r, &program).await);
    let first = run(0);
    (1..if ranks > 32 { 6 } else { 100 })
        .for_each(|seed| assert_eq!(run(seed), first, "seed {seed}"));
    first
}
