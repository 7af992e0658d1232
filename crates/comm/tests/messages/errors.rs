//! A model's mistakes end the job with the same message on every worker and in every run.

use crate::rank::{Rank, reserve};
use crate::simulation::{Simulation, always, first_pass};
use ebbtide_comm::testing::MemoryDisk;
use ebbtide_comm::{Disk, Fault, Halt, Pass, Worker};
use ebbtide_ir::{ANY, DType, Group};
use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicI64, Ordering::SeqCst};

fn text(halt: Halt) -> String {
    let Halt::Model(error) = halt else { panic!("{halt:?}") };
    error.to_string()
}

/// The error of a program that runs in step 3, between steps that do nothing.
fn error(ranks: usize, program: impl AsyncFn(&mut Rank)) -> String {
    let outcome = always(ranks, async |rank| {
        for number in 1..8 {
            rank.next_step(number).await;
            if number == 3 {
                program(rank).await;
            }
        }
    });
    text(outcome.unwrap_err())
}

#[test]
fn a_deadlock_shows_its_cycle_first() {
    let error = error(4, async |rank| _ = rank.receive([1, 2, 1, ANY][rank.me as usize], 7).await);
    assert_eq!(
        error,
        "deadlock:
  rank 1 in step 3 at rank1.py:1 waits for a message from rank 2 with tag 7
  rank 2 in step 3 at rank2.py:1 waits for a message from rank 1 with tag 7
  rank 0 in step 3 at rank0.py:1 waits for a message from rank 1 with tag 7
  rank 3 in step 3 at rank3.py:1 waits for a message from any rank with tag 7"
    );
}

#[test]
fn a_message_cannot_come_from_a_later_step() {
    let outcome = always(2, async |rank| {
        if rank.me == 0 {
            rank.receive(1, ANY).await;
        }
        rank.next_step(1).await;
        rank.send(0, 0, &[]).await;
    });
    assert_eq!(
        text(outcome.unwrap_err()),
        "deadlock:
  rank 0 in step 0 at rank0.py:1 waits for a message from rank 1
  rank 1 has ended that step"
    );
}

#[test]
fn a_deadlock_of_many_ranks_stays_short() {
    let error = error(80, async |rank| _ = rank.receive((rank.me + 1) % 80, 0).await);
    assert!(error.lines().count() == 10 && error.ends_with("and 72 more"), "{error}");
}

#[test]
fn a_deadlock_names_the_ranks_that_a_collective_lacks() {
    let error = error(3, async |rank| match rank.me {
        1 => _ = rank.receive(0, 0).await,
        _ => _ = rank.sum(0, &[]).await,
    });
    let first = "rank 0 in step 3 at rank0.py:1 waits for rank 1 to join a collective";
    assert_eq!(error.lines().nth(1).unwrap().trim(), first);
}

#[test]
fn collectives_of_different_lengths_are_mismatched() {
    let error = error(3, async |rank| _ = rank.sum(1 + rank.me as usize / 2, &[1.0; 2]).await);
    assert_eq!(
        error,
        "mismatched collectives:
  rank 0 in step 3 at rank0.py:1 starts a collective of length 1 without rank 2
  rank 2 in step 3 at rank2.py:1 starts a collective of length 2 without ranks 0, 1"
    );
}

#[test]
fn a_collective_that_one_rank_skips_is_found_even_if_nobody_waits() {
    let error = error(3, async |rank| {
        if rank.me > 0 {
            rank.start_sum(&Group::All, 1, &[1.0]).await;
        }
    });
    let line = "rank 1 in step 3 at rank1.py:1 starts a collective of length 1 without rank 0";
    assert_eq!(error, format!("mismatched collectives:\n  {line}"));
}

#[test]
fn a_message_that_is_never_received_names_its_sender() {
    for is_posted in [false, true] {
        let error = error(3, async |rank| match rank.me {
            0 if is_posted => _ = rank.post(1, 4).await,
            0 => {}
            _ => _ = rank.send(0, 4, &[]).await,
        });
        let sender = "rank 1 in step 3 at rank1.py:1";
        assert_eq!(error, format!("{sender} sent a message with tag 4 that rank 0 never received"));
    }
}

#[test]
fn a_receive_must_fit_its_message() {
    let receive_as = |dtype, room| {
        error(2, async |rank| {
            rank.send(1 - rank.me, 0, &[1.0, 2.0]).await;
            rank.line = 2;
            let request = rank.post(1 - rank.me, 0).await;
            rank.wait_as(request, dtype, room).await;
        })
    };
    let (at, sent) = ("rank 0 in step 3 at rank0.py:2", "rank 1 in step 3 at rank1.py:1");
    assert_eq!(
        receive_as(DType::Float, 1),
        format!("truncated receive: {at} has room for 1 elements, but {sent} sent 2")
    );
    assert_eq!(
        receive_as(DType::Int, 2),
        format!(
            "{at} expects Int elements, but {sent} sent Float elements; give the receive that `dtype`"
        )
    );
}

#[test]
fn bad_arguments_are_named() {
    let check = |error: String, ending: &str| {
        assert_eq!(error, format!("rank 0 in step 3 at rank0.py:1 {ending}"));
    };
    check(error(2, async |r| _ = r.send(2, 0, &[]).await), "names rank 2, but the job has 2 ranks");
    check(error(2, async |r| _ = r.post(-3, 0).await), "names rank -3, but the job has 2 ranks");
    check(error(2, async |r| _ = r.send(0, ANY, &[]).await), "uses the negative tag -1");
    let stale = "uses a request that is not open: it was waited for already, or never made";
    check(error(2, async |r| _ = r.wait(12).await), stale);
    check(error(2, async |r| _ = r.finish_sum(13, 1).await), stale);
    let others = Group::Only([ebbtide_ir::Rank(1)].into());
    check(
        error(2, async |r| _ = r.start_sum(&others, 0, &[]).await),
        "starts a sum over a group that it is not in, or that repeats a rank",
    );
}

#[test]
fn ranks_must_agree_on_when_a_loop_stops() {
    let error = error(3, async |rank| {
        if rank.me > 0 {
            rank.call(|e, site| e.end_step(Some(site))).await;
            rank.begin(4, Pass::First).await;
            rank.send(99, 0, &[]).await;
        }
    });
    assert_eq!(error, "rank 1 in step 3 at rank1.py:1 stops its time loop, but rank 0 goes on");
}

#[test]
fn the_lowest_rank_of_the_earliest_step_has_its_failure_reported() {
    let outcome = always(4, async |rank| {
        for number in 1..[4, 3, 2, 2][rank.me as usize] {
            rank.next_step(number).await;
        }
        rank.endpoint.fail(vec![rank.me as u8]);
    });
    assert_eq!(outcome, Err(Halt::Failed(vec![2])));
}

/// The error of a program that does the same in each of many steps.
fn leak(each_step: impl AsyncFn(&mut Rank)) -> String {
    let mut simulation = Simulation::new(2, 0);
    let steps = async |rank: &mut Rank| {
        for number in 1..2000 {
            each_step(rank).await;
            rank.next_step(number).await;
        }
    };
    text(simulation.run(async |rank| first_pass(rank, steps).await).unwrap_err())
}

#[test]
fn messages_or_requests_that_pile_up_stop_the_job() {
    let messages = leak(async |rank| _ = rank.send(0, 3, &[0.0; 100]).await);
    assert!(
        messages.starts_with("rank 0 leaves") && messages.contains("more than 100000 bytes"),
        "{messages}"
    );
    let receives = leak(async |rank| _ = rank.post(0, 3).await);
    let sums = leak(async |rank| _ = rank.start_sum(&Group::All, 0, &[]).await);
    for text in [receives, sums] {
        assert!(text.starts_with("rank 0") && text.contains("leaves more requests open"), "{text}");
    }
}

#[test]
fn a_repeat_that_strays_from_the_record_is_caught() {
    for strays_by_omission in [false, true] {
        let outcome = Simulation::new(1, 0).run(async |rank| {
            let start = rank.endpoint.capture();
            first_pass(rank, async |rank| {
                rank.send(0, 0, &[]).await;
                rank.receive(0, 0).await;
            })
            .await;
            rank.endpoint.restore(&start);
            rank.begin(0, Pass::Repeat).await;
            rank.send(0, i64::from(!strays_by_omission), &[]).await;
            rank.end().await;
        });
        assert!(text(outcome.unwrap_err()).ends_with("differently when its step is repeated"));
    }
}

/// Each rank sends to the next in every step, and receives 30 steps later.
async fn delay_line(rank: &mut Rank) {
    for number in 0..600 {
        if number < 570 {
            rank.send((rank.me + 1) % 2, 0, &[number as f64; 3]).await;
        }
        if number >= 30 {
            let request = rank.post((rank.me + 1) % 2, 0).await;
            assert_eq!(*rank.wait(request).await.payload, [(number - 30) as f64; 3]);
        }
        rank.next_step(number + 1).await;
    }
}

#[test]
fn late_messages_use_their_room_on_disk_again() {
    for seed in 0..20 {
        let (mut simulation, disk) = (Simulation::new(2, seed), Arc::new(MemoryDisk::default()));
        (simulation.config.disk, simulation.reserve) = (disk.clone(), reserve(600));
        simulation.run(async |rank| first_pass(rank, delay_line).await).unwrap();
        let bytes = disk.0.lock().unwrap().len();
        assert!((2 * 30 * 24..200 * 60).contains(&bytes), "{bytes} bytes with seed {seed}");
    }
}

#[test]
fn a_late_message_that_its_disk_fails_is_the_machines_fault() {
    /// Its use with this number goes wrong: a write finds no room, and a read gives a wrong bit.
    struct Failing(MemoryDisk, AtomicI64);

    impl Disk for Failing {
        fn append(&self, bytes: &[u8]) -> io::Result<u64> {
            match self.1.fetch_sub(1, SeqCst) {
                0 => Err(io::ErrorKind::StorageFull.into()),
                _ => self.0.append(bytes),
            }
        }

        fn read(&self, offset: u64, bytes: &mut [u8]) -> io::Result<()> {
            self.0.read(offset, bytes)?;
            bytes[bytes.len() / 2] ^= u8::from(self.1.fetch_sub(1, SeqCst) == 0);
            Ok(())
        }
    }

    for seed in 0..200 {
        let mut simulation = Simulation::new(2, seed);
        simulation.config.placement = [Worker(0); 2].into();
        simulation.config.disk = Arc::new(Failing(MemoryDisk::default(), (3 * seed as i64).into()));
        simulation.reserve = reserve(600 * (seed as usize % 2));
        let halt = simulation.run(async |rank| first_pass(rank, delay_line).await).unwrap_err();
        assert!(matches!(halt, Halt::Fault(Fault::Disk(_) | Fault::Full(_))), "{halt:?}");
    }
}
