//! Ranks on real threads, joined by real sockets on the loopback interface.

use crate::oracle;
use crate::random::{digests, seeds};
use crate::rank::{Rank, reserve};
use crate::script::Script;
use crate::simulation::{Simulation, first_pass};
use ebbtide_comm::tcp::{self, Network};
use ebbtide_comm::testing::{Delayed, Disturbance, sockets};
use ebbtide_comm::{Config, Exchange, Fault, FileDisk, Halt, Host, Pass, Transport, Worker};
use ebbtide_ir::{ANY, DType};
use std::io::{Read, Write};
use std::net::{Shutdown, TcpListener, TcpStream};
use std::os::fd::AsRawFd;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::sync::{Arc, Condvar, Mutex};
use std::task::{Context, Poll, Waker};
use std::time::Duration;

const HUNG: Duration = Duration::from_secs(60);

/// Wakes the thread of each rank, or all of them at the first halt.
struct Alarm {
    ranks: Vec<(Mutex<bool>, Condvar)>,
    halt: Mutex<Option<Halt>>,
}

impl Host for Alarm {
    fn wake(&self, rank: ebbtide_ir::Rank) {
        let (is_woken, condition) = &self.ranks[rank.0 as usize];
        *is_woken.lock().unwrap() = true;
        condition.notify_one();
    }

    fn halt(&self, halt: Halt) {
        self.halt.lock().unwrap().get_or_insert(halt);
        (0..self.ranks.len() as u32).for_each(|rank| self.wake(ebbtide_ir::Rank(rank)));
    }
}

impl Alarm {
    fn block_on<T>(&self, me: usize, future: impl Future<Output = T>) -> Result<T, Halt> {
        let (mut future, (is_woken, condition)) = (std::pin::pin!(future), &self.ranks[me]);
        loop {
            if let Poll::Ready(result) =
                future.as_mut().poll(&mut Context::from_waker(Waker::noop()))
            {
                return Ok(result);
            }
            let waited =
                condition.wait_timeout_while(is_woken.lock().unwrap(), HUNG, |woken| !*woken);
            assert!(std::mem::take(&mut *waited.unwrap().0), "rank {me} was never woken");
            self.halt.lock().unwrap().clone().map_or(Ok(()), Err)?;
        }
    }
}

fn run<T: Send>(
    config: Config,
    sockets: Vec<tcp::Config>,
    delays: Option<u64>,
    program: impl AsyncFn(&mut Rank) -> T + Sync,
) -> Result<Vec<T>, Halt> {
    let ranks = config.placement.iter().map(|_| Default::default()).collect();
    let alarm = Arc::new(Alarm { ranks, halt: Mutex::default() });
    let exchanges = sockets.into_iter().map(|sockets| {
        let config = Config { worker: sockets.worker, ..config.clone() };
        let network = Network::new(sockets).unwrap();
        let transport: Arc<dyn Transport> = match delays {
            Some(seed) => Delayed::new(network.clone(), seed),
            None => network.clone(),
        };
        let exchange = Exchange::new(config, alarm.clone(), Some(transport));
        exchange.disturb(Disturbance { delays, arrival_order: false });
        network.start(exchange.clone());
        exchange
    });
    let (exchanges, alarm, program) = (&exchanges.collect::<Vec<_>>(), &alarm, &program);
    std::thread::scope(|scope| {
        let threads = config.placement.iter().enumerate().map(|(me, worker)| {
            let mut rank = Rank::new(&exchanges[worker.0 as usize], me, reserve(100_000));
            scope.spawn(move || alarm.block_on(me, program(&mut rank)))
        });
        threads.collect::<Vec<_>>().into_iter().map(|thread| thread.join().unwrap()).collect()
    })
}

fn apart(ranks: u32) -> Config {
    let placement = (0..ranks).map(Worker).collect();
    Config {
        placement,
        worker: Worker(0),
        window: 8,
        reverse_window: 8,
        sums_lag: false,
        record: None,
        disk: Arc::new(FileDisk::new(std::env::temp_dir())),
    }
}

/// Two ranks trade messages until the job halts, and call `midway` once they are going.
fn fault(sockets: Vec<tcp::Config>, midway: impl Fn() + Sync) -> String {
    let chatter = async |rank: &mut Rank| {
        for number in 1..100_000 {
            rank.send(1 - rank.me, 0, &[1.0]).await;
            rank.receive(1 - rank.me, 0).await;
            rank.next_step(number).await;
            (number == 20).then(&midway);
        }
    };
    match run(apart(2), sockets, None, async |rank| first_pass(rank, chatter).await) {
        Err(Halt::Fault(Fault::Link { cause, .. })) => cause,
        other => panic!("{other:?}"),
    }
}

/// Routes the workers' calls through relays. They drop all bytes once `is_frozen` is set, and cut
/// their connections once `is_cut` is.
fn relay(sockets: &mut [tcp::Config]) -> Arc<[AtomicBool; 2]> {
    let switches = Arc::new([false, false].map(AtomicBool::new));
    for worker in 0..sockets.len() {
        let (target, switches) = (sockets[0].peers[worker], switches.clone());
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        sockets.iter_mut().for_each(|config| config.peers[worker] = listener.local_addr().unwrap());
        std::thread::spawn(move || {
            let (caller, callee) =
                (listener.accept().unwrap().0, TcpStream::connect(target).unwrap());
            let pass_on = |mut from: &TcpStream, mut to: &TcpStream| {
                let ([is_frozen, is_cut], mut buffer) = (&*switches, [0; 4096]);
                while let Ok(count @ 1..) = from.read(&mut buffer)
                    && !is_cut.load(SeqCst)
                    && (is_frozen.load(SeqCst) || to.write_all(&buffer[..count]).is_ok())
                {
                }
                let _ = to.shutdown(Shutdown::Both);
            };
            std::thread::scope(|scope| {
                scope.spawn(|| pass_on(&caller, &callee));
                pass_on(&callee, &caller);
            });
        });
    }
    switches
}

#[test]
fn random_programs_match_as_the_rules_say() {
    for seed in seeds(60) {
        let ranks = if seed % 30 == 29 { 40 } else { 2 + seed as usize % 9 };
        let (script, config) = (Script::random(ranks, seed), Simulation::new(ranks, seed).config);
        let workers = config.placement.iter().max().unwrap().0 as usize + 1;
        let delays = (seed % 2 == 0).then_some(seed);
        let outcome =
            run(config, sockets(workers), delays, async |r| script.run(r, seed, None).await);
        assert!(!matches!(outcome, Err(Halt::Fault(_))), "seed {seed}: {:?}", outcome.err());
        assert_eq!(outcome.ok().map(|all| digests(&all)), oracle::digests(&script), "seed {seed}");
    }
}

/// The simulation switches ranks only between calls, so races within a call need real threads.
#[test]
fn no_wake_up_is_lost_when_ranks_race_through_short_steps() {
    let race = async |rank: &mut Rank| {
        for number in 1..30_000 {
            match number % 64 {
                0 => _ = rank.sum(0, &[]).await,
                1 => {
                    rank.send((rank.me + 1) % 4, 0, &[]).await;
                    rank.receive(ANY, 0).await;
                }
                _ => {}
            }
            rank.end().await;
            // Only this waits for several settlements at once.
            if number % 4 == 0 {
                rank.finish().await;
            }
            rank.begin(number, Pass::First).await;
        }
    };
    for (workers, window) in [(1, 1), (1, 4), (1, 8), (2, 8)] {
        let placement = (0..4).map(|rank| Worker(rank % workers)).collect();
        let (config, sockets) = (
            Config { placement, window, reverse_window: window, ..apart(0) },
            sockets(workers as usize),
        );
        run(config, sockets, None, async |rank| first_pass(rank, race).await).unwrap();
    }
}

#[test]
fn large_messages_cross_in_both_directions_at_once() {
    let numbers: Vec<f64> = (0..8_000_000).map(f64::from).collect();
    let swap = async |rank: &mut Rank| {
        rank.send(1 - rank.me, 0, &numbers).await;
        let request = rank.post(1 - rank.me, 0).await;
        *rank.wait_as(request, DType::Float, numbers.len()).await.payload == numbers
    };
    let outcome = run(apart(2), sockets(2), None, async |rank| first_pass(rank, swap).await);
    assert_eq!(outcome, Ok(vec![true; 2]));
}

#[test]
fn a_slow_rank_is_neither_a_deadlock_nor_a_stall() {
    let mut sockets = sockets(2);
    sockets.iter_mut().for_each(|config| config.stall = Duration::from_secs(2));
    let dawdle = async |rank: &mut Rank| {
        rank.sum(0, &[]).await;
        std::thread::sleep(Duration::from_secs(3 * rank.me as u64));
        rank.sum(1, &[1.0]).await[0]
    };
    let outcome = run(apart(2), sockets, None, async |rank| first_pass(rank, dawdle).await);
    assert_eq!(outcome, Ok(vec![2.0; 2]));
}

#[test]
fn a_cut_link_is_a_fault() {
    let mut sockets = sockets(2);
    let switches = relay(&mut sockets);
    let cause = fault(sockets, || switches[1].store(true, SeqCst));
    assert!(cause.contains("closed") || cause.contains("reset"), "{cause}");
}

#[test]
fn a_silent_link_is_a_fault() {
    let mut sockets = sockets(2);
    sockets.iter_mut().for_each(|config| config.stall = Duration::from_secs(1));
    let switches = relay(&mut sockets);
    let cause = fault(sockets, || switches[0].store(true, SeqCst));
    assert!(cause.starts_with("nothing came for"), "{cause}");
}

#[test]
fn a_link_that_is_cut_before_its_first_message_is_given_no_more_time() {
    // Once a port's backlog is full, calls to it vanish.
    let port = TcpListener::bind("127.0.0.1:0").unwrap();
    let void = port.local_addr().unwrap();
    let call = || TcpStream::connect_timeout(&void, Duration::from_millis(500)).ok();
    let _backlog = Vec::from_iter(std::iter::from_fn(call));
    let mut sockets = sockets(2);
    for config in &mut sockets {
        (config.stall, config.peers) = (Duration::from_secs(1), vec![void; 2]);
    }
    assert_eq!(fault(sockets, || panic!("messages got through")), "nothing came for 1s");
}

/// Has the kernel drop all that comes for a socket, as if its link were cut.
fn cut_off(socket: &TcpStream) {
    let mut drop_all = libc::sock_filter { code: libc::BPF_RET as u16, jt: 0, jf: 0, k: 0 };
    let filter = libc::sock_fprog { len: 1, filter: &mut drop_all };
    let (fd, value, len) = (socket.as_raw_fd(), (&raw const filter).cast(), size_of_val(&filter));
    // SAFETY: the socket is open, and the value is as long as is said.
    let result = unsafe {
        libc::setsockopt(fd, libc::SOL_SOCKET, libc::SO_ATTACH_FILTER, value, len as u32)
    };
    assert_eq!(result, 0);
}

#[test]
fn a_call_that_is_taken_gets_more_time_only_while_the_other_machine_is_heard() {
    for is_cut in [true, false] {
        let (port, mut sockets) = (TcpListener::bind("127.0.0.1:0").unwrap(), sockets(2));
        for config in &mut sockets {
            config.stall = Duration::from_secs(2);
            config.peers = vec![port.local_addr().unwrap(); 2];
        }
        let (hold, _held) = std::sync::mpsc::channel();
        std::thread::spawn(move || {
            for call in port.incoming().map(Result::unwrap) {
                is_cut.then(|| cut_off(&call));
                _ = hold.send(call);
            }
        });
        let cause = fault(sockets, || panic!("messages got through"));
        assert_eq!(cause == "nothing came for 8s", !is_cut, "{cause}");
    }
}

#[test]
fn a_worker_of_another_job_epoch_or_cluster_is_refused() {
    let changes: [fn(&mut tcp::Config); 3] = [
        |config| config.job[31] ^= 1,
        |config| config.epoch += 1,
        |config| {
            let stranger = sockets(1).remove(0);
            (config.client, config.server) = (stranger.client, stranger.server);
        },
    ];
    for change in changes {
        let mut sockets = sockets(2);
        change(&mut sockets[1]);
        fault(sockets, || panic!("messages got through"));
    }
}

#[test]
fn a_sender_waits_for_a_worker_that_reads_nothing_until_the_link_has_failed() {
    const MIB: usize = 1 << 20;
    let (mut sockets, deaf) = (sockets(2), TcpListener::bind("127.0.0.1:0").unwrap());
    (sockets[0].peers[1], sockets[0].stall) =
        (deaf.local_addr().unwrap(), Duration::from_millis(500));
    let network = Network::new(sockets.swap_remove(0)).unwrap();
    let alarm = Arc::new(Alarm { ranks: Vec::new(), halt: Mutex::default() });
    let exchange = Exchange::new(apart(2), alarm.clone(), Some(network.clone()));
    network.start(exchange.clone());
    let (mut rank, sent) = (Rank::new(&exchange, 0, reserve(100_000)), std::cell::Cell::new(0));
    let flood = first_pass(&mut rank, async |rank| {
        while sent.get() < 64 && alarm.halt.lock().unwrap().is_none() {
            rank.send(1, 0, &vec![1.0; MIB / 8]).await;
            sent.update(|sent| sent + 1);
        }
    });
    _ = std::pin::pin!(flood).poll(&mut Context::from_waker(Waker::noop()));
    assert_eq!(sent.get(), 8);
    assert!(matches!(*alarm.halt.lock().unwrap(), Some(Halt::Fault(Fault::Link { .. }))));
}
