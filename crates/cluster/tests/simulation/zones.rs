//! Machines that fail by the zone, and copies that end up in the wrong place.

use crate::chance;
use crate::faults::{Fault, Storm};
use crate::keeping::{fetch, is_result, machines, operate, save, started, status};
use crate::stopping::save_some;
use crate::storage::until;
use crate::users::{Plan, STEPS, User, work};
use crate::world::{address, machine_at, now};
use ebbtide_protocol::Change;
use ebbtide_store::Hash;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

pub const SCENES: [(&str, fn()); 10] = [
    ("lost arc", a_zone_of_neighbours_on_the_ring_is_destroyed_under_load),
    ("lost zone", one_of_three_zones_is_destroyed_under_load),
    ("zoned storm", the_promises_hold_in_a_storm_over_zones),
    ("lone zone", a_result_is_saved_in_one_zone_only_if_no_other_is_up),
    ("full zone", a_zone_that_has_no_room_holds_up_no_result),
    ("new zones", a_store_that_had_no_zones_is_spread_over_them),
    ("cut racks", || {
        a_cut_between_racks_costs_one_recovery(|storm, a, b| storm.hold(Fault::Cut(a, b)))
    }),
    ("walled racks", || a_cut_between_racks_costs_one_recovery(cut_workers_apart)),
    ("surplus", surplus_copies_go_only_while_there_is_a_leader),
    ("surplus page", the_controllers_keep_their_copies_of_a_page),
];

/// The worst case, in which a ring that knew no zones would keep all of some chunks' copies in one.
fn a_zone_of_neighbours_on_the_ring_is_destroyed_under_load() {
    destroy_a_zone(|machine| {
        let place = |machine| Hash::of(address(machine).as_bytes());
        (0..12).filter(|&other| place(other) < place(machine)).count() / 4
    });
}

fn one_of_three_zones_is_destroyed_under_load() {
    // The first controllers are all in one zone, or else in all three.
    destroy_a_zone(if chance::one_in(2) { |m| m / 4 } else { |m| m % 3 });
}

/// Users go on throughout, and check each result's bits and each recovery's checkpoint.
fn destroy_a_zone(zone_of: fn(usize) -> usize) {
    let (mut storm, user) = zoned(12, 3, zone_of);
    let lost = chance::below(3);
    let user = User { machines: (0..12).filter(|&m| zone_of(m) != lost).collect(), ..user };
    let end = now() + Duration::from_secs(60);
    let users =
        Vec::from_iter((0..6).map(|_| storm.world.outside.spawn(user.clone().work_until(end))));
    storm.pass(chance::millis(20_000..40_000));
    for machine in (0..12).filter(|&machine| zone_of(machine) == lost) {
        storm.hold(Fault::Crash(machine));
    }
    let promises = storm.complete("the jobs", futures::future::join_all(users));
    let promises = Vec::from_iter(promises.into_iter().flat_map(Result::unwrap));
    assert!(promises.len() > 6);
    storm.complete("the results", async move {
        user.await_repair(&promises).await;
        for (job, checksum) in promises {
            user.result("user", job, &checksum).await;
        }
    });
}

fn the_promises_hold_in_a_storm_over_zones() {
    let zones = 2 + chance::below(2);
    let (mut storm, user) = zoned(6, 3, move |machine| machine % zones);
    let end = now() + Duration::from_secs(50);
    let users =
        Vec::from_iter((0..3).map(|_| storm.world.outside.spawn(user.clone().work_until(end))));
    storm.rage(end, 2);
    storm.complete("the jobs", futures::future::try_join_all(users)).unwrap();
    storm.pass_until("the spreading", |_| {
        holders(&user).values().all(|holders| count(holders, |m| m % zones) == zones)
    });
}

fn a_result_is_saved_in_one_zone_only_if_no_other_is_up() {
    let (mut storm, mut user) = zoned(5, 1, |machine| machine / 3);
    user.machines.truncate(3);
    let is_spread = |user: &User| holders(user).values().all(|it| count(it, |m| m / 3) == 2);
    // Drains put the job on machines 1 and 2.
    let drain = |storm: &mut Storm, undo| {
        for address in [3, 4, 0].map(address) {
            operate(storm, &user, Change::Drain { address, undo });
        }
    };
    drain(&mut storm, false);
    let (asker, first) = (User { machines: vec![0], ..user.clone() }, work(Plan::Wait, 2 * STEPS));
    let submitter = asker.clone();
    let job = storm.complete("a submission", async move { submitter.submit(&first).await });
    drain(&mut storm, true);
    // The far zone is up to the leader, and out of the job's reach.
    for (near, far) in [(1, 3), (1, 4), (2, 3), (2, 4)] {
        storm.hold(Fault::Cut(near, far));
    }
    let saved = storm.world.outside.spawn(async move {
        while !asker.status(job, Duration::from_millis(50)).await.stage.is_final() {}
    });
    storm.pass_until("its saving", |_| !holders(&user).is_empty());
    storm.pass(Duration::from_secs(10));
    assert!(!saved.is_finished(), "it is called saved in one zone");
    storm.relent();
    storm.complete("the result", saved).unwrap();
    assert!(is_spread(&user));

    (3..5).for_each(|machine| storm.hold(Fault::Crash(machine)));
    let saved = save(&mut storm, &user, &Arc::new(work(Plan::Wait, STEPS)));
    assert!(saved.note.is_some_and(|note| note.contains("only zone 0")));
    storm.relent();
    storm.pass_until("repair", |_| is_spread(&user));
    assert_eq!(status(&mut storm, &user, saved.job).unwrap().note, None);
}

fn a_zone_that_has_no_room_holds_up_no_result() {
    let (mut storm, user) = zoned(5, 1, |machine| machine / 3);
    (3..5).for_each(|machine| storm.hold(Fault::FullDisk(machine)));
    storm.pass(Duration::from_secs(5));
    let saved = save(&mut storm, &user, &Arc::new(work(Plan::Wait, STEPS)));
    assert!(saved.note.is_some_and(|note| note.contains("only zone 0")));
    storm.relent();
    storm.pass_until("repair", |_| holders(&user).values().all(|it| count(it, |m| m / 3) == 2));
}

fn a_store_that_had_no_zones_is_spread_over_them() {
    let (mut storm, mut user) = started(9, 3);
    let saved = save_some(&mut storm, &user);
    for machine in 0..9 {
        storm.world.machines[machine].zone = Some((machine / 3).to_string());
        storm.world.cut_power(machine);
        storm.pass(Duration::from_secs(5));
    }
    storm.pass(Duration::from_secs(340));
    for holders in holders(&user).values() {
        assert_eq!((holders.len(), count(holders, |m| m / 3)), (3, 3), "{holders:?}");
    }
    let voters = machines(&mut storm, &user).into_iter().filter(|machine| machine.controller);
    assert_eq!(count(&voters.map(|m| machine_at(&m.address)).collect(), |m| m / 3), 3);
    (0..3).for_each(|machine| storm.hold(Fault::Crash(machine)));
    user.machines.drain(..3);
    saved.iter().for_each(|(job, work)| fetch(&mut storm, &user, *job, work));
}

fn surplus_copies_go_only_while_there_is_a_leader() {
    let (mut storm, user) = started(6, 1);
    let saved = save_some(&mut storm, &user);
    storm.hold(Fault::Crash(3));
    storm.pass(Duration::from_secs(15));
    storm.relent();
    storm.pass(Duration::from_secs(15));
    let before = holders(&user);
    assert!(before.values().any(|holders| holders.len() > 3));
    storm.hold(Fault::Pause(0));
    storm.pass(Duration::from_secs(330));
    assert_eq!(holders(&user), before);
    storm.relent();
    storm.pass_until("trimming", |_| holders(&user).values().all(|holders| holders.len() == 3));
    saved.iter().for_each(|(job, work)| fetch(&mut storm, &user, *job, work));
}

fn the_controllers_keep_their_copies_of_a_page() {
    let (mut storm, user) = started(8, 3);
    save(&mut storm, &user, &Arc::new(work(Plan::Wait, STEPS)));
    storm.pass(Duration::from_secs(5));
    let chunks = |machine: usize| {
        let files = user.disks[machine].state().contents.files.clone().into_keys();
        BTreeSet::from_iter(files.filter(|path| path.contains('/') && !path.starts_with("log.")))
    };
    let before = [0, 1, 2].map(chunks);
    operate(&mut storm, &user, Change::List(0));
    storm.pass(Duration::from_secs(10));
    let with_the_page = [0, 1, 2].map(chunks);
    assert!(before.iter().zip(&with_the_page).all(|(before, after)| before != after));
    storm.pass(Duration::from_secs(330));
    assert_eq!([0, 1, 2].map(chunks), with_the_page);
}

pub fn zoned(
    machines: usize,
    controllers: usize,
    zone_of: impl Fn(usize) -> usize,
) -> (Storm, User) {
    let (mut storm, user) = Storm::new(machines, controllers, None);
    for (number, machine) in storm.world.machines.iter_mut().enumerate() {
        machine.zone = Some(zone_of(number).to_string());
    }
    storm.pass(Duration::from_secs(10));
    (storm, user)
}

/// The machines that have each chunk of a result.
fn holders(user: &User) -> BTreeMap<String, BTreeSet<usize>> {
    let mut holders = BTreeMap::<_, BTreeSet<_>>::new();
    for (machine, disk) in user.disks.iter().enumerate() {
        for path in disk.state().contents.files.keys().filter(|path| is_result(path)) {
            holders.entry(path.clone()).or_default().insert(machine);
        }
    }
    holders
}

/// The zones that these machines are in.
fn count(machines: &BTreeSet<usize>, zone_of: impl Fn(usize) -> usize) -> usize {
    BTreeSet::from_iter(machines.iter().copied().map(zone_of)).len()
}

/// Both still reach the third, which has the controller.
fn cut_workers_apart(storm: &mut Storm, one: usize, other: usize) {
    storm.world.network.shared().workers.cuts.extend([(one, other), (other, one)]);
}

fn a_cut_between_racks_costs_one_recovery(cut: fn(&mut Storm, usize, usize)) {
    const MACHINES: usize = 24;
    let (mut storm, user) = zoned(MACHINES, 1, |machine| machine % 3);
    let mut work = crate::speeds::ring();
    work.spec.layout.machines = Some(MACHINES);
    let asker = user.clone();
    let job = storm.complete("a submission", async move { asker.submit(&work).await });
    until(&mut storm, &user, job, |status| status.checkpoint.is_some());
    let rack = |first| (first..MACHINES).step_by(3);
    rack(1).for_each(|one| rack(2).for_each(|other| cut(&mut storm, one, other)));
    storm.pass(Duration::from_secs(11));
    let before = until(&mut storm, &user, job, |_| true);
    assert_eq!((before.recoveries, before.machines), (1, 2 * MACHINES / 3));
    storm.pass(Duration::from_secs(30));
    let after = until(&mut storm, &user, job, |_| true);
    assert!(after.recoveries == 1 && after.checkpoint != before.checkpoint);
}
