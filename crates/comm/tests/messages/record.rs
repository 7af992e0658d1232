//! The record's size, its text, and its time on disk.

use crate::rank::Rank;
use crate::simulation::{Simulation, first_pass};
use ebbtide_comm::testing::MemoryDisk;
use ebbtide_comm::{Disk, Fault, FileDisk, Halt, Pass, RecordLimits};
use ebbtide_ir::ANY;
use std::sync::Arc;

fn simulation(ranks: usize, disk: Arc<dyn Disk>) -> Simulation {
    let mut simulation = Simulation::new(ranks, 0);
    simulation.config.record = Some(RecordLimits { bytes: 6000, disk });
    simulation
}

/// Sends itself a message in each step, with a tag that `tag` gives.
async fn talk(rank: &mut Rank, steps: u64, pass: Pass, tag: fn(u64) -> i64) {
    for number in 0..steps {
        rank.begin(number, pass).await;
        rank.send(0, tag(number), &[]).await;
        rank.receive(0, ANY).await;
        rank.end().await;
    }
    rank.finish().await;
}

async fn talk_twice(rank: &mut Rank, between: impl Fn()) {
    let start = rank.endpoint.capture();
    talk(rank, 500, Pass::First, |number| number as i64).await;
    between();
    rank.endpoint.restore(&start);
    talk(rank, 500, Pass::Repeat, |number| number as i64).await;
}

#[test]
fn a_pattern_that_repeats_is_stored_once() {
    let disk = Arc::new(MemoryDisk::default());
    let saved = simulation(1, disk.clone()).run(async |rank| {
        talk(rank, 20_000, Pass::First, |number| i64::from(number % 2000 == 0)).await;
        let mut saved = Vec::new();
        rank.endpoint.save_record().write(&mut saved).unwrap();
        saved.len()
    });
    assert!(saved.unwrap()[0] < 200 && disk.0.lock().unwrap().is_empty());
}

#[test]
fn an_irregular_record_goes_to_disk_and_comes_back() {
    let dir = tempfile::tempdir().unwrap();
    let disk = Arc::new(FileDisk::new(dir.path()));
    simulation(1, disk.clone()).run(async |rank| talk_twice(rank, || ()).await).unwrap();
    assert!(disk.append(&[]).unwrap() > 4096);
    assert_eq!(dir.path().read_dir().unwrap().count(), 0);
}

#[test]
fn a_saved_record_stays_on_disk_until_it_is_written() {
    let disk = Arc::new(MemoryDisk::default());
    let saved = simulation(1, disk.clone()).run(async |rank| {
        talk(rank, 500, Pass::First, |number| number as i64).await;
        rank.endpoint.save_record()
    });
    let saved = saved.unwrap().remove(0);
    saved.write(&mut std::io::sink()).unwrap();
    disk.0.lock().unwrap()[100] ^= 1;
    assert!(saved.write(&mut std::io::sink()).is_err());
}

#[test]
fn a_bad_disk_is_a_fault_of_the_machine() {
    let disk = Arc::new(MemoryDisk::default());
    let flip = || disk.0.lock().unwrap()[100] ^= 1;
    let outcome = simulation(1, disk.clone()).run(async |rank| talk_twice(rank, flip).await);
    let damaged = Fault::Disk("the record is damaged: its checksum is wrong".into());
    assert_eq!(outcome, Err(Halt::Fault(damaged)));

    let dir = tempfile::tempdir().unwrap();
    let absent = Arc::new(FileDisk::new(dir.path().join("absent")));
    let outcome = simulation(1, absent).run(async |rank| talk_twice(rank, || ()).await);
    assert!(matches!(outcome, Err(Halt::Fault(Fault::Disk(_)))));
}

#[test]
fn the_text_shows_each_pattern_beside_its_transpose() {
    let program = async |rank: &mut Rank| {
        for number in 1..4 {
            rank.send(1 - rank.me, 5, &[1.0, 2.0]).await;
            rank.receive(ANY, 5).await;
            rank.next_step(number).await;
        }
    };
    let texts = simulation(2, Arc::new(MemoryDisk::default())).run(async |rank| {
        first_pass(rank, program).await;
        rank.endpoint.describe_record().unwrap()
    });
    assert_eq!(
        texts.unwrap()[0],
        "steps 0-2
  forward, read down                     | reverse, read up
  send #0 to rank 1, tag 5, count 2      | receive adjoint of #0 from rank 1, and add it
  receive #0 from rank 1, tag 5, count 2 | send adjoint of #0 to rank 1
"
    );
}
