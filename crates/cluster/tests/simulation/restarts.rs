//! How little a job on three blocks and a spare does again, and how soon, when a machine goes.

use crate::anchors::{BRIEF, Reversal};
use crate::chance;
use crate::faults::{Fault, Storm};
use crate::scenes::{Scene, runs_on};
use crate::storage::until;
use crate::world::{address, machine_at, now, tell};
use ebbtide_contract::Progress;
use ebbtide_protocol::Status;
use std::time::Duration;

pub const SCENES: [(&str, fn()); 4] = [
    ("same seats", a_spare_takes_the_lost_seat_and_a_machine_that_joins_is_the_next_spare),
    ("notice", a_notice_undoes_no_step),
    ("close checkpoints", blocks_that_are_often_interrupted_are_saved_every_two_seconds),
    ("seated leader", a_leader_that_holds_a_job_up_is_missed_soon_and_not_for_a_hiccup),
];

fn steps(at: Progress) -> u64 {
    at.forward_steps + at.reversed_steps
}

/// Gives the statuses before and after, in which only that seat has changed hands.
fn replace(job: &mut Reversal, seat: usize, fault: fn(usize) -> Fault) -> [Status; 2] {
    let before = until(&mut job.storm, &job.user, job.job, |it| it.checkpoint.is_some());
    let spare = (0..4).map(address).find(|it| !before.nodes.contains(it)).unwrap();
    let (victim, recoveries) = (machine_at(&before.nodes[seat]), before.recoveries);
    job.storm.hold(fault(victim));
    job.user.machines = (0..4).filter(|&machine| machine != victim).collect();
    let after = until(&mut job.storm, &job.user, job.job, move |status| {
        status.recoveries > recoveries && runs_on(status, 3)
    });
    let mut expected = before.nodes.clone();
    expected[seat] = spare;
    assert_eq!((&after.nodes, after.recoveries), (&expected, recoveries + 1));
    assert_eq!(job.storm.world.network.shared().workers.plans, 1, "it was planned again");
    [before, after]
}

fn with_sound_caches() -> Reversal {
    let job = Reversal::submit(BRIEF);
    job.storm.world.network.shared().workers.are_caches_sound = true;
    job
}

fn a_spare_takes_the_lost_seat_and_a_machine_that_joins_is_the_next_spare() {
    let mut job = with_sound_caches();
    for seat in [chance::below(3), 0] {
        let [_, after] = replace(&mut job, seat, Fault::Crash);
        job.storm.relent();
        job.storm.pass(Duration::from_secs(15));
        assert_eq!(until(&mut job.storm, &job.user, job.job, |_| true).nodes, after.nodes);
    }
    assert_eq!(job.finish().0.recoveries, 2);
}

fn a_notice_undoes_no_step() {
    let mut job = with_sound_caches();
    job.storm.pass(chance::millis(10_000..50_000));
    let [before, after] = replace(&mut job, chance::below(3), Fault::Leave);
    assert!(steps(after.resumed_from.unwrap()) >= steps(before.progress));
    job.storm.relent();
    job.finish();
}

fn blocks_that_are_often_interrupted_are_saved_every_two_seconds() {
    const WATCHED: Duration = Duration::from_secs(20);
    let mut job = with_sound_caches().turned();
    for recoveries in 1..=4 {
        job.storm.begin(Fault::KillWorker);
        until(&mut job.storm, &job.user, job.job, move |status| {
            status.recoveries == recoveries && runs_on(status, 3)
        });
    }
    let (end, mut seen) = (now() + WATCHED, Vec::new());
    while now() < end {
        seen.push(until(&mut job.storm, &job.user, job.job, |_| true).checkpoint.map(steps));
    }
    seen.dedup();
    tell(format_args!("{} checkpoints in {WATCHED:?}", seen.len()));
    assert!(seen.len() >= 10, "{seen:?}");
}

fn a_leader_that_holds_a_job_up_is_missed_soon_and_not_for_a_hiccup() {
    let mut scene = Scene::new(4, 3);
    let leader = scene.leader();
    if !scene.status().nodes.contains(&address(leader)) {
        scene.user.machines = vec![leader];
        scene.storm.hold(Fault::Pause(3));
        scene.storm.pass(Duration::from_secs(8));
        scene.storm.relent();
    }
    scene.storm.pass(Duration::from_secs(3));
    let before =
        scene.until("a seat for the leader", move |it| it.nodes.contains(&address(leader)));
    for _ in 0..4 {
        scene.storm.hold(Fault::Pause(leader));
        scene.storm.pass(chance::millis(500..1400));
        scene.storm.relent();
        scene.storm.pass(chance::millis(1000..2000));
    }
    assert_eq!((scene.leader(), scene.status().recoveries), (leader, before.recoveries));

    scene.storm.hold([Fault::Crash, Fault::Pause][chance::below(2)](leader));
    let took = until_new_workers(&mut scene.storm);
    tell(format_args!("new workers after {took:?}"));
    // The simulation's planner takes up to half a second of it.
    assert!(took < Duration::from_millis(3500), "it took {took:?}");
}

fn until_new_workers(storm: &mut Storm) -> Duration {
    let network = storm.world.network.clone();
    let newest = || network.shared().workers.running.keys().max().copied();
    let (old, start) = (newest(), now());
    while newest() <= old && now() - start < Duration::from_secs(20) {
        storm.pass(Duration::from_millis(20));
    }
    now() - start
}
