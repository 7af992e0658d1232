//! Machines that are stopped or drained together, and never come back.

use crate::chance;
use crate::faults::{Fault, Storm};
use crate::keeping::{fetch, machines, operate, save, started, status};
use crate::scenes::{Scene, runs_on};
use crate::users::{Plan, STEPS, User, Work, work};
use crate::world::{address, machine_at, now};
use ebbtide_protocol::{Change, Drain, Error, JobId, Stage};
use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

pub const SCENES: [(&str, fn()); 7] = [
    ("reclaimed", machines_that_are_stopped_together_take_nothing_with_them),
    ("leaderless stop", nodes_that_stop_with_no_leader_do_not_count_on_one_another),
    ("all stop", a_cluster_that_stops_as_a_whole_is_quick_and_loses_no_step),
    ("no heir", no_drain_ends_while_its_machine_is_needed),
    ("lost input", a_job_whose_input_is_lost_says_so_when_a_result_would),
    ("input amid losses", a_lost_input_is_told_though_some_machine_has_always_just_gone),
    ("late input", a_job_waits_for_the_holders_of_its_input),
];

/// Five of eight, with the job's machines and at least two controllers, at once or one by one.
fn machines_that_are_stopped_together_take_nothing_with_them() {
    let mut scene = Scene::new(8, 3);
    let saved = save_some(&mut scene.storm, &scene.user);
    let before = scene.status();
    let spared = chance::below(3);
    let seated = before.nodes.iter().map(|node| machine_at(node));
    let mut leaving = BTreeSet::new();
    for machine in seated.chain((0..8).filter(|&machine| machine != spared)) {
        _ = leaving.len() < 5 && leaving.insert(machine);
    }
    let gap = [0..1, 0..300][chance::below(2)].clone();
    for &machine in &leaving {
        scene.storm.hold(Fault::Leave(machine));
        scene.storm.pass(chance::millis(gap.clone()));
    }
    scene.user.machines.retain(|machine| !leaving.contains(machine));
    let start = now();
    until_stopped(&mut scene.storm, &leaving);
    assert!(now() - start < Duration::from_secs(12), "they took {:?}", now() - start);
    let after = scene.until("the move", move |status| {
        runs_on(status, 3) && status.nodes.iter().all(|node| !leaving.contains(&machine_at(node)))
    });
    assert!(after.resumed_from.unwrap().fraction >= before.progress.fraction, "work is lost");
    assert!(now() - start < Duration::from_secs(25), "it took {:?}", now() - start);
    saved.iter().for_each(|(job, work)| fetch(&mut scene.storm, &scene.user, *job, work));
}

fn nodes_that_stop_with_no_leader_do_not_count_on_one_another() {
    let (mut storm, mut user) = started(7, 1);
    let saved = save_some(&mut storm, &user);
    storm.pass(Duration::from_secs(5));
    storm.hold(Fault::Crash(0));
    let leaving = BTreeSet::from_iter(2..7);
    leaving.iter().for_each(|&machine| storm.hold(Fault::Leave(machine)));
    storm.world.network.shared().only_processes_die = true;
    until_stopped(&mut storm, &leaving);
    storm.relent();
    leaving.iter().for_each(|&machine| storm.hold(Fault::Crash(machine)));
    user.machines.truncate(2);
    saved.iter().for_each(|(job, work)| fetch(&mut storm, &user, *job, work));
}

fn a_cluster_that_stops_as_a_whole_is_quick_and_loses_no_step() {
    let mut scene = Scene::new(5, 3);
    scene.storm.world.network.shared().only_processes_die = true;
    let (before, start) = (scene.status(), now());
    (0..5).for_each(|machine| scene.storm.hold(Fault::Leave(machine)));
    until_stopped(&mut scene.storm, &(0..5).collect());
    assert!(now() - start < Duration::from_secs(4), "they took {:?}", now() - start);
    scene.storm.relent();
    let after = scene.until("the job", |status| status.recoveries > 0 && runs_on(status, 3));
    assert!(after.resumed_from.unwrap().fraction >= before.progress.fraction, "work is lost");
}

/// Three machines are drained before their successors have come up.
fn no_drain_ends_while_its_machine_is_needed() {
    let controllers = [1, 3][chance::below(2)];
    let (mut storm, mut user) = Storm::new(6, controllers, None);
    (3..6).for_each(|machine| storm.hold(Fault::Crash(machine)));
    user.machines.truncate(3);
    storm.pass(Duration::from_secs(10));
    let saved = save_some(&mut storm, &user);
    let drained = |storm: &mut Storm, user: &User| {
        storm.pass(Duration::from_secs(15));
        machines(storm, user).iter().filter(|m| m.drain == Some(Drain::Drained)).count()
    };
    // Two of three controllers are the majority.
    for (machine, expected) in [1, if controllers == 1 { 2 } else { 0 }, 0].into_iter().enumerate()
    {
        operate(&mut storm, &user, Change::Drain { address: address(machine), undo: false });
        assert_eq!(drained(&mut storm, &user), expected);
    }
    storm.relent();
    assert_eq!(drained(&mut storm, &user), 3);
    // A lone controller is not replaced.
    (usize::from(controllers == 1)..3).for_each(|machine| storm.hold(Fault::Crash(machine)));
    user.disks[0].state().contents.files.retain(|path, _| !path.contains('/'));
    user.machines = vec![3, 4, 5];
    saved.iter().for_each(|(job, work)| fetch(&mut storm, &user, *job, work));
}

fn a_job_whose_input_is_lost_says_so_when_a_result_would() {
    let (mut storm, user, job, work) = strand_an_input(5);
    storm.pass(Duration::from_secs(270));
    assert!(!status(&mut storm, &user, job).unwrap().stage.is_final());
    if chance::one_in(2) {
        operate(&mut storm, &user, Change::Drain { address: address(3), undo: false });
        storm.pass(Duration::from_secs(5));
    } else {
        storm.pass(Duration::from_secs(60));
    }
    assert_is_lost(&mut storm, &user, job);
    assert_eq!(save(&mut storm, &user, &work).job, job);
    fetch(&mut storm, &user, job, &work);
}

fn a_lost_input_is_told_though_some_machine_has_always_just_gone() {
    let (mut storm, user, job, _) = strand_an_input(6);
    for machine in [4, 5] {
        storm.pass(Duration::from_secs(130));
        storm.hold(Fault::Crash(machine));
    }
    storm.pass(Duration::from_secs(80));
    assert_is_lost(&mut storm, &user, job);
}

fn a_job_waits_for_the_holders_of_its_input() {
    let (mut storm, user, job, work) = strand_an_input(5);
    storm.pass(Duration::from_secs(240));
    storm.relent();
    storm.pass(Duration::from_secs(40));
    fetch(&mut storm, &user, job, &work);
}

/// Gives a job that has yet to start, and whose input is on machine 3 alone, which is down.
fn strand_an_input(count: usize) -> (Storm, User, JobId, Arc<Work>) {
    let (mut storm, mut user) = started(count, 3);
    user.machines.truncate(3);
    let drain = |storm: &mut Storm, undo| {
        for address in (0..count).map(address) {
            operate(storm, &user, Change::Drain { address, undo });
        }
    };
    drain(&mut storm, false);
    let work = Arc::new(work(Plan::Wait, STEPS).reusable());
    let (asker, asked) = (user.clone(), work.clone());
    let job = storm.complete("a submission", async move { asker.submit(&asked).await });
    storm.pass(Duration::from_secs(5));
    storm.hold(Fault::Crash(3));
    let name = work.spec.inputs["x"].upload.hash.to_string();
    let mut taken = Vec::new();
    for disk in &user.disks {
        taken.extend(disk.state().contents.files.extract_if(.., |path, _| path.contains(&name)));
    }
    user.disks[3].state().contents.files.extend(taken);
    // It must no longer be drained by the time that the job looks for its input.
    operate(&mut storm, &user, Change::Drain { address: address(3), undo: true });
    drain(&mut storm, true);
    (storm, user, job, work)
}

fn assert_is_lost(storm: &mut Storm, user: &User, job: JobId) {
    let stage = status(storm, user, job).unwrap().stage;
    let is_told =
        matches!(&stage, Stage::Failed(Error::Lost(why)) if why.contains("submit the job"));
    assert!(is_told, "{stage:?}");
}

pub fn save_some(storm: &mut Storm, user: &User) -> Vec<(JobId, Arc<Work>)> {
    let works = (0..6).map(|_| Arc::new(work(Plan::Wait, STEPS)));
    works.map(|work| (save(storm, user, &work).job, work)).collect()
}

pub fn until_stopped(storm: &mut Storm, machines: &BTreeSet<usize>) {
    storm.pass_until("the stops", |storm| machines.iter().all(|&m| !storm.world.is_running(m)));
}
