//! A cluster of lasting machines, and of others that come and go.

use crate::chance;
use crate::faults::{Fault, Storm};
use crate::keeping::{ask, fetch, machines, operate, save, started, status};
use crate::scenes::{Scene, runs_on};
use crate::stopping::save_some;
use crate::users::{Plan, STEPS, User, work};
use crate::world::{machine_at, now};
use crate::zones::zoned;
use ebbtide_node::Node;
use ebbtide_protocol::timeouts::RESULT_AWAITED;
use ebbtide_protocol::{Change, Stage};
use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

pub const SCENES: [(&str, fn()); 10] = [
    ("reboots", || votes_return_to_the_named_controllers(started(7, 3))),
    ("zoned reboots", || {
        votes_return_to_the_named_controllers(zoned(7, 3, |m| usize::from(m > 2)))
    }),
    ("named laggard", a_named_controller_that_cannot_learn_holds_up_no_other),
    ("lapse", machines_that_have_left_are_forgotten_and_may_still_return),
    ("idle lapse", they_stay_forgotten_when_an_idle_ledger_is_recovered),
    ("lapsed pages", a_member_is_kept_while_it_alone_may_have_a_page),
    ("doubted member", a_member_that_was_silent_at_a_restart_is_kept),
    ("last three", a_cluster_does_not_lapse_into_fewer_copies),
    ("steady churn", a_job_grows_back_however_often_it_has_recovered),
    ("flapping", a_machine_that_comes_and_goes_is_not_worth_a_move),
];

const SETTLING: Duration = Duration::from_secs(20);

fn voters(storm: &mut Storm, user: &User) -> BTreeSet<usize> {
    let voters = machines(storm, user).into_iter().filter(|machine| machine.controller);
    voters.map(|machine| machine_at(&machine.address)).collect()
}

fn listed(storm: &mut Storm, user: &User) -> usize {
    machines(storm, user).len()
}

fn votes_return_to_the_named_controllers((mut storm, mut user): (Storm, User)) {
    for machine in 0..3 {
        user.machines = Vec::from_iter((0..3).filter(|&other| other != machine));
        storm.hold([Fault::Crash, Fault::Leave][chance::below(2)](machine));
        storm.pass(Duration::from_secs(30));
        assert!(!voters(&mut storm, &user).contains(&machine));
        if chance::one_in(3) {
            user.disks[machine].state().contents = Default::default();
        }
        storm.relent();
        storm.pass(Duration::from_secs(12));
        assert_eq!(voters(&mut storm, &user), [0, 1, 2].into());
    }
    (3..7).for_each(|machine| storm.hold(Fault::Crash(machine)));
    storm.pass(Duration::from_secs(6));
    save(&mut storm, &user, &Arc::new(work(Plan::Wait, STEPS)));
}

/// It sends heartbeats, and cannot be sent the log.
fn a_named_controller_that_cannot_learn_holds_up_no_other() {
    let (mut storm, mut user) = started(6, 3);
    user.machines = vec![2];
    storm.hold(Fault::Crash(0));
    storm.pass(Duration::from_secs(25));
    storm.relent();
    user.network.shared().deaf = Some(0);
    storm.pass(Duration::from_secs(10));
    assert!(!voters(&mut storm, &user).contains(&0));
    storm.hold(Fault::Crash(1));
    storm.pass(Duration::from_secs(60));
    assert!(voters(&mut storm, &user).iter().all(|&machine| machine >= 2));
    user.network.shared().deaf = None;
    storm.relent();
    storm.pass(Duration::from_secs(45));
    assert_eq!(voters(&mut storm, &user), [0, 1, 2].into());
}

fn machines_that_have_left_are_forgotten_and_may_still_return() {
    let (mut storm, mut user) = started(8, [1, 3][chance::below(2)]);
    user.machines.truncate(1);
    let mut saved = save_some(&mut storm, &user);
    let grant = async |node: Arc<Node>| node.grant("admin", "eve").await;
    let bearer = ask(&mut storm, &user, grant).unwrap();
    for machine in 4..8 {
        storm.hold(Fault::Crash(machine));
        storm.pass(SETTLING);
    }
    storm.pass(RESULT_AWAITED - 5 * SETTLING);
    assert_eq!(listed(&mut storm, &user), 8);
    storm.pass(5 * SETTLING);
    assert_eq!(listed(&mut storm, &user), 4);

    // They might lead a second cluster, which only a call from these controllers would find.
    let calls = |user: &User| user.network.shared().calls.get(&(0, 7)).copied();
    let before = calls(&user);
    storm.pass(SETTLING);
    assert_eq!(calls(&user) > before, user.controllers > 1);

    // Nothing waits for them after a power cut.
    (0..4).for_each(|machine| storm.world.cut_power(machine));
    storm.pass(SETTLING);
    let (start, (removed, _)) = (now(), saved.pop().unwrap());
    ask(&mut storm, &user, async |node: Arc<Node>| node.grant("admin", "ada").await).unwrap();
    assert!(now() - start < Duration::from_secs(2), "a grant took {:?}", now() - start);
    operate(&mut storm, &user, Change::Remove { job: removed, saved_by: None });
    operate(&mut storm, &user, Change::Void { user: "eve".into() });

    storm.relent();
    storm.pass(SETTLING);
    assert_eq!(listed(&mut storm, &user), 8);
    for machine in 4..8 {
        let (user, bearer) = (User { machines: vec![machine], ..user.clone() }, bearer.clone());
        let check = move |node: Arc<Node>| async move { node.has_revoked(&bearer).await };
        assert_eq!(ask(&mut storm, &user, check), Ok(true));
        assert!(status(&mut storm, &user, removed).is_err());
    }
    saved.iter().for_each(|(job, work)| fetch(&mut storm, &user, *job, work));
}

fn they_stay_forgotten_when_an_idle_ledger_is_recovered() {
    let (mut storm, mut user) = started(5, 1);
    user.machines.truncate(1);
    save_some(&mut storm, &user);
    storm.hold(Fault::Crash(4));
    storm.pass(RESULT_AWAITED + 2 * SETTLING);
    assert_eq!(listed(&mut storm, &user), 4);
    storm.world.cut_power(0);
    user.disks[0].state().contents = Default::default();
    storm.pass(2 * SETTLING);
    assert_eq!(listed(&mut storm, &user), 4);
}

fn a_member_is_kept_while_it_alone_may_have_a_page() {
    let (mut storm, mut user) = started(5, 1);
    user.machines.truncate(1);
    let work = Arc::new(work(Plan::Wait, STEPS));
    let job = save(&mut storm, &user, &work).job;
    storm.pass(Duration::from_secs(5));
    let paths = || user.disks.iter().flat_map(|it| it.state().contents.files.clone().into_keys());
    let before = BTreeSet::from_iter(paths());
    operate(&mut storm, &user, Change::List(0));
    storm.pass(Duration::from_secs(10));
    storm.hold(Fault::Crash(4));
    let is_page = |path: &String| !before.contains(path) && !path.starts_with("log.");
    let mut taken = Vec::new();
    for disk in &user.disks {
        taken.extend(disk.state().contents.files.extract_if(.., |path, _| is_page(path)));
    }
    assert!(!taken.is_empty());
    user.disks[4].state().contents.files.extend(taken);
    storm.pass(RESULT_AWAITED + 2 * SETTLING);
    assert_eq!(listed(&mut storm, &user), 5);
    storm.relent();
    storm.pass(SETTLING);
    assert_eq!(status(&mut storm, &user, job).unwrap().stage, Stage::Saved);
    fetch(&mut storm, &user, job, &work);
}

/// The controllers' disks may have been old ones, and then it knows more than they do.
fn a_member_that_was_silent_at_a_restart_is_kept() {
    let (mut storm, mut user) = started(6, [1, 3][chance::below(2)]);
    user.machines.truncate(1);
    save_some(&mut storm, &user);
    storm.hold(Fault::Crash(5));
    (0..5).for_each(|machine| storm.world.cut_power(machine));
    storm.pass(RESULT_AWAITED + SETTLING);
    storm.hold(Fault::Crash(4));
    storm.pass(RESULT_AWAITED + SETTLING);
    let left = machines(&mut storm, &user).into_iter().map(|it| machine_at(&it.address));
    assert_eq!(BTreeSet::from_iter(left), [0, 1, 2, 3, 5].into());
}

fn a_cluster_does_not_lapse_into_fewer_copies() {
    let (mut storm, mut user) = started(3, 1);
    user.machines.truncate(1);
    save_some(&mut storm, &user);
    storm.hold(Fault::Crash(2));
    storm.pass(RESULT_AWAITED + 2 * SETTLING);
    assert_eq!(listed(&mut storm, &user), 3);
}

/// One of its three machines goes every half minute, and a new one comes soon after.
fn a_job_grows_back_however_often_it_has_recovered() {
    const TURNS: usize = 6;
    let mut scene = Scene::new(4, 1);
    scene.user.machines.truncate(1);
    let mut absent = 3;
    scene.storm.hold(Fault::Crash(absent));
    scene.storm.pass(Duration::from_secs(10));
    for turn in 0..TURNS {
        let (victim, newcomer) = (1 + turn % 3, absent);
        scene.storm.hold(Fault::Crash(victim));
        scene.until("a recovery", |status| runs_on(status, 2));
        scene.storm.relent();
        absent = victim;
        scene.storm.hold(Fault::Crash(absent));
        let start = now();
        let grown = scene.until("growth", |status| runs_on(status, 3));
        assert!(grown.nodes.iter().any(|node| machine_at(node) == newcomer));
        assert!(now() - start < Duration::from_secs(25), "it took {:?}", now() - start);
        scene.storm.pass(Duration::from_secs(10));
    }
}

fn a_machine_that_comes_and_goes_is_not_worth_a_move() {
    let mut scene = Scene::new(3, 1);
    scene.user.machines.truncate(1);
    let flap = |scene: &mut Scene| {
        scene.storm.hold(Fault::Crash(2));
        scene.storm.pass(Duration::from_secs(8));
        scene.storm.relent();
        scene.storm.pass(Duration::from_secs(18));
        scene.status().recoveries
    };
    let recoveries = [(); 8].map(|()| flap(&mut scene));
    assert_eq!(recoveries[5], recoveries[7]);
    scene.until("growth", |status| runs_on(status, 3));
}
