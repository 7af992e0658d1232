//! Stories in which a copy or a vote that a node might count on is not there, or only seems gone.

use crate::chance;
use crate::faults::{Fault, Storm};
use crate::keeping::{fetch, is_result, machines, operate, save, started, status};
use crate::stopping::{save_some, until_stopped};
use crate::storage::until;
use crate::users::{Plan, STEPS, User, Work, send, work};
use crate::worker::Ailment;
use crate::world::{TICK, address, has_warned, machine_at, now};
use crate::zones::zoned;
use ebbtide_node::Node;
use ebbtide_protocol::{Change, Drain, Error, JobId, Result, Stage, Status};
use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

pub const SCENES: [(&str, fn()); 28] = [
    ("unlogged stop", the_last_controller_goes_on_though_it_has_missed_a_stop),
    ("shrunk at a snapshot", former_voters_go_on_though_a_snapshot_was_due),
    ("drains in haste", a_request_right_after_a_drain_or_its_end_is_served),
    ("drained input", an_input_that_only_drained_nodes_have_is_not_lost),
    ("full spares", an_input_with_no_room_for_a_spare_is_told_the_way_out),
    ("lone input", an_input_has_two_copies_beside_drained_nodes),
    ("lost while saving", a_result_whose_first_copies_are_lost_is_written_again),
    ("rotten heir", a_machine_does_not_go_while_its_copy_is_the_only_sound_one),
    ("drained but up", a_result_waits_for_a_second_copy_until_the_cluster_has_shrunk),
    ("brimming zone", a_result_that_one_zone_has_taken_says_so),
    ("heirs restart", stopping_nodes_wait_for_those_that_are_restarting),
    ("heirs stay away", a_node_that_leaves_an_only_copy_or_a_needed_vote_says_so),
    ("few voters", the_controllers_shrink_to_those_that_stay_and_grow_back),
    ("node by node", a_cluster_that_is_stopped_node_by_node_comes_back_whole),
    ("one after another", the_last_controller_goes_on_once_those_that_left_are_lost),
    ("last voter", former_voters_go_on_once_the_last_is_lost),
    ("five in turn", so_do_five_controllers_without_any_two),
    ("last two", only_one_of_two_that_are_left_takes_the_votes),
    ("last voters", so_they_do_once_the_last_two_of_five_are),
    ("drained stays", a_drained_node_is_not_left_with_the_votes),
    ("drained spares", nor_is_it_given_a_lost_controllers),
    ("drained while saving", a_drain_does_not_wait_for_a_job_that_waits_for_it),
    ("shrunk and cut", a_lone_voter_is_not_taken_for_a_minority),
    ("crowd leaves", the_few_that_stay_are_found),
    ("crowd stops", a_large_cluster_that_stops_as_a_whole_is_quick),
    ("needed voter", a_drain_counts_no_dead_controller),
    ("cut from holders", a_checkpoint_that_is_out_of_reach_is_kept),
    ("sick leader", a_leader_whose_disk_hangs_lets_another_lead),
];

/// Each asks for what would cost more in another story.
pub const FORGONE: [(&str, fn()); 2] = [
    ("only full spares", an_input_is_taken_though_the_drained_disks_are_full),
    ("two beside a crash", two_of_five_go_on_if_two_stop_beside_one_that_has_crashed),
];

fn an_input_has_two_copies_beside_drained_nodes() {
    let (mut storm, user) = started(3, 3);
    (1..3).for_each(|machine| drain(&mut storm, &user, machine, false));
    storm.pass(seconds(5));
    let (job, work) = submit(&mut storm, &user, Plan::Wait);
    let name = work.spec.inputs["x"].upload.hash.to_string();
    let files = user.disks.iter().flat_map(|disk| disk.state().contents.files.clone().into_keys());
    assert!(files.filter(|path| path.contains(&name)).count() >= 2, "an input has one copy");
    storm.world.cut_power(0);
    user.disks[0].state().contents.files.retain(|path, _| !path.contains(&name));
    (1..3).for_each(|machine| drain(&mut storm, &user, machine, true));
    until(&mut storm, &user, job, |status| status.stage == Stage::Saved);
    fetch(&mut storm, &user, job, &work);
}

/// Asks the first machine, and does not try again.
fn upload_once(storm: &mut Storm, user: &User, work: &Arc<Work>) -> Result<()> {
    let (network, work) = (user.network.clone(), work.clone());
    let send = async move |node: Arc<Node>| send(&node, "user", work.uploads.clone()).await;
    storm.complete("an upload", async move { network.visit(None, 0, send).await }).unwrap()
}

fn submit_once(storm: &mut Storm, user: &User, work: &Work) -> Result<Status> {
    let (network, spec) = (user.network.clone(), work.spec.clone());
    let ask = async move |node: Arc<Node>| node.submit("user", spec, false).await;
    storm.complete("an answer", async move { network.visit(None, 0, ask).await }).unwrap()
}

/// Once all are drained, the controllers hold the store again.
fn a_request_right_after_a_drain_or_its_end_is_served() {
    let (mut storm, user) = started(3, 3);
    storm.world.network.shared().latency = Some(chance::millis(0..60));
    let works = [(); 2].map(|()| Arc::new(work(Plan::Wait, STEPS)));
    upload_once(&mut storm, &user, &works[0]).unwrap();
    for (undo, work) in [false, true].into_iter().zip(&works) {
        let last = 2 - usize::from(undo);
        (0..last).for_each(|machine| drain(&mut storm, &user, machine, undo));
        storm.pass(chance::millis(5000..7000));
        (last..3).for_each(|machine| drain(&mut storm, &user, machine, undo));
        if undo {
            upload_once(&mut storm, &user, work).unwrap();
        }
        submit_once(&mut storm, &user, work).unwrap();
    }
}

fn an_input_that_only_drained_nodes_have_is_not_lost() {
    let (mut storm, user) = started(5, 1);
    let work = Arc::new(work(Plan::Wait, STEPS));
    upload_once(&mut storm, &user, &work).unwrap();
    storm.pass(seconds(1));
    let name = work.spec.inputs["x"].upload.hash.to_string();
    let has_it =
        |&it: &usize| user.disks[it].state().contents.files.keys().any(|at| at.contains(&name));
    let (holders, others): (Vec<_>, Vec<_>) = (0..5).partition(has_it);
    let fill = |is_full| others.iter().for_each(|&it| user.disks[it].state().is_brimming = is_full);
    fill(true);
    holders.into_iter().for_each(|machine| drain(&mut storm, &user, machine, false));
    assert!(!others.iter().any(has_it));
    fill(false);
    submit_once(&mut storm, &user, &work).unwrap();
    assert_eq!(others.into_iter().filter(has_it).count(), 2);
}

fn beside_full_spares() -> (Storm, User, Arc<Work>) {
    let (mut storm, mut user) = started(3, [1, 3][chance::below(2)]);
    user.machines.truncate(1);
    (1..3).for_each(|machine| drain(&mut storm, &user, machine, false));
    storm.pass(seconds(5));
    user.disks[1..].iter().for_each(|disk| disk.state().is_brimming = true);
    (storm, user, Arc::new(work(Plan::Wait, STEPS)))
}

fn an_input_is_taken_though_the_drained_disks_are_full() {
    let (mut storm, user, work) = beside_full_spares();
    upload_once(&mut storm, &user, &work).unwrap();
}

fn an_input_with_no_room_for_a_spare_is_told_the_way_out() {
    let (mut storm, user, work) = beside_full_spares();
    let refusal = upload_once(&mut storm, &user, &work).unwrap_err();
    assert!(matches!(&refusal, Error::Full(why) if why.contains("stop them")), "{refusal}");
    assert_eq!(stop(&mut storm, 1..3), [0; 0]);
    while machines(&mut storm, &user).iter().filter(|machine| machine.up).count() > 1 {}
    storm.pass(seconds(2));
    upload_once(&mut storm, &user, &work).unwrap();
    let job = save(&mut storm, &user, &work).job;
    fetch(&mut storm, &user, job, &work);
}

fn seconds(count: u64) -> Duration {
    Duration::from_secs(count)
}

fn a_result_whose_first_copies_are_lost_is_written_again() {
    let (mut storm, user) = started(3, 3);
    storm.world.network.shared().latency = Some(Duration::from_millis(100));
    let (job, work) = submit(&mut storm, &user, Plan::Wait);
    let has_it =
        |disk: &crate::disk::Disk| disk.state().contents.files.keys().any(|it| is_result(it));
    while !user.disks.iter().all(has_it) {
        storm.pass(TICK);
    }
    user.disks.iter().for_each(|disk| disk.state().contents.files.retain(|it, _| !is_result(it)));
    until(&mut storm, &user, job, |status| status.stage.is_final());
    fetch(&mut storm, &user, job, &work);
}

fn a_machine_does_not_go_while_its_copy_is_the_only_sound_one() {
    let going = 1 + chance::below(2);
    let (mut storm, mut user) = started(going + 1, 1);
    user.machines.truncate(going);
    let saved = save_some(&mut storm, &user);
    storm.pass(seconds(5));
    for disk in &user.disks[..going] {
        let files = &mut disk.state().contents.files;
        files.iter_mut().filter(|file| is_result(file.0)).for_each(|file| file.1.truncate(50));
    }
    if chance::one_in(2) {
        drain(&mut storm, &user, going, false);
        while drain_of(&mut storm, &user, going) != Some(Drain::Drained) {}
        storm.hold(Fault::Crash(going));
    } else {
        assert_eq!(stop(&mut storm, [going]), [0; 0]);
    }
    saved.iter().for_each(|(job, work)| fetch(&mut storm, &user, *job, work));
}

fn a_result_waits_for_a_second_copy_until_the_cluster_has_shrunk() {
    let (mut storm, mut user) = started(3, [1, 3][chance::below(2)]);
    user.machines.truncate(1);
    (1..3).for_each(|machine| drain(&mut storm, &user, machine, false));
    let (job, work) = submit(&mut storm, &user, Plan::Wait);
    storm.pass(seconds(60));
    let waiting = status(&mut storm, &user, job).unwrap();
    assert_eq!(waiting.stage, Stage::Saving);
    assert!(waiting.note.is_some_and(|note| note.contains("not drained")));
    match chance::one_in(2) {
        true => drain(&mut storm, &user, 1, true),
        false => assert_eq!(stop(&mut storm, 1..3), [0; 0]),
    }
    until(&mut storm, &user, job, |status| status.stage == Stage::Saved);
    fetch(&mut storm, &user, job, &work);
}

fn a_result_that_one_zone_has_taken_says_so() {
    let (mut storm, user) = zoned(5, 1, |machine| machine / 3);
    user.disks[3..].iter().for_each(|disk| disk.state().is_brimming = true);
    let saved = save(&mut storm, &user, &Arc::new(work(Plan::Wait, STEPS)));
    assert!(saved.note.as_ref().is_some_and(|note| note.contains("only zone 0")), "no note");
    storm.world.cut_power(0);
    storm.pass(seconds(5));
    assert_eq!(status(&mut storm, &user, saved.job).unwrap().note, saved.note);
    user.disks[3].state().is_brimming = false;
    storm.pass(seconds(20));
    assert_eq!(status(&mut storm, &user, saved.job).unwrap().note, None);
}

fn stopping_nodes_wait_for_those_that_are_restarting() {
    let staying = [1, 3][chance::below(2)];
    let (mut storm, mut user) = started(7, staying);
    user.machines.truncate(staying);
    let saved = save_some(&mut storm, &user);
    storm.pass(seconds(5));
    storm.world.network.shared().only_processes_die = true;
    (0..staying).for_each(|machine| storm.hold(Fault::Crash(machine)));
    gather_on(&user, 6, is_result);
    (staying..7).for_each(|machine| storm.hold(Fault::Leave(machine)));
    storm.pass(chance::millis(2000..10_000));
    (0..staying).for_each(|machine| storm.world.start(machine));
    until_stopped(&mut storm, &(staying..7).collect());
    assert!(!(staying..7).any(has_warned));
    saved.iter().for_each(|(job, work)| fetch(&mut storm, &user, *job, work));
}

fn a_node_that_leaves_an_only_copy_or_a_needed_vote_says_so() {
    let (mut storm, user) = started(4, 3);
    save_some(&mut storm, &user);
    // With two dead, there is no majority to move a vote. With three, nobody takes a chunk either.
    let dead = 2 + chance::below(2);
    (0..dead).for_each(|machine| storm.hold(Fault::Crash(machine)));
    storm.pass(chance::millis(0..10_000));
    assert_eq!(stop(&mut storm, [dead]), [dead]);
}

fn the_controllers_shrink_to_those_that_stay_and_grow_back() {
    let (count, staying) = [(3, 1), (5, 1), (5, 2)][chance::below(3)];
    let (mut storm, mut user) = started(count, count);
    let mut saved = save_some(&mut storm, &user);
    user.machines.rotate_left(chance::below(count));
    let leaving = user.machines.split_off(staying);
    assert_eq!(stop(&mut storm, leaving.clone()), [0; 0]);
    leaving.iter().for_each(|&machine| user.disks[machine].state().contents = Default::default());
    if chance::one_in(2) {
        user.machines.iter().for_each(|&machine| storm.world.cut_power(machine));
    }
    saved.iter().for_each(|(job, work)| fetch(&mut storm, &user, *job, work));
    storm.relent();
    saved.extend(save_some(&mut storm, &user));
    assert_eq!(controllers_up(&mut storm, &user), count);
    std::mem::replace(&mut user.machines, leaving)
        .into_iter()
        .for_each(|it| storm.hold(Fault::Crash(it)));
    saved.iter().for_each(|(job, work)| fetch(&mut storm, &user, *job, work));
}

/// Stops all but so many, in the order of the user's machines. The last of them keep the majority.
fn stop_node_by_node(staying: usize) -> (Storm, User, Vec<(JobId, Arc<Work>)>) {
    let (count, controllers) = [(3, 3), (3, 3), (4, 3), (5, 3), (5, 5)][chance::below(5)];
    stop_in_turn(count, controllers, staying)
}

fn stop_in_turn(
    count: usize,
    controllers: usize,
    staying: usize,
) -> (Storm, User, Vec<(JobId, Arc<Work>)>) {
    let (mut storm, mut user) = started(count, controllers);
    storm.world.network.shared().only_processes_die = true;
    let saved = save_some(&mut storm, &user);
    user.machines.rotate_left(chance::below(count));
    for (turn, &machine) in (1..=count - staying).zip(&user.machines) {
        let start = now();
        assert_eq!(stop(&mut storm, [machine]).len(), usize::from(turn >= count - controllers / 2));
        assert!(now() - start < seconds(15), "it took {:?}", now() - start);
    }
    (storm, user, saved)
}

fn a_cluster_that_is_stopped_node_by_node_comes_back_whole() {
    let (mut storm, user, saved) = stop_node_by_node(0);
    let (count, controllers) = (user.machines.len(), user.controllers);
    let lost = user.machines[if chance::one_in(3) { chance::below(count) } else { count - 1 }];
    storm.relent();
    let is_off = chance::one_in(2);
    if is_off {
        storm.hold(Fault::Crash(lost));
    } else if !chance::one_in(3) {
        user.disks[lost].state().contents = Default::default();
    }
    storm.pass(seconds(60));
    assert_eq!(controllers_up(&mut storm, &user), controllers.min(count - usize::from(is_off)));
    saved.iter().for_each(|(job, work)| fetch(&mut storm, &user, *job, work));
}

fn so_do_five_controllers_without_any_two() {
    let count = 5 + chance::below(2);
    let (mut storm, user, saved) = stop_in_turn(count, 5, 0);
    let first = if chance::one_in(3) { chance::below(count - 1) } else { count - 2 };
    storm.relent();
    user.machines[first..first + 2].iter().for_each(|&lost| storm.hold(Fault::Crash(lost)));
    storm.pass(seconds(60));
    assert_eq!(controllers_up(&mut storm, &user), count - 2);
    saved.iter().for_each(|(job, work)| fetch(&mut storm, &user, *job, work));
}

fn two_of_five_go_on_if_two_stop_beside_one_that_has_crashed() {
    let (mut storm, user) = started(5, 5);
    storm.hold(Fault::Crash(0));
    storm.pass(seconds(20));
    stop(&mut storm, 1..3);
    storm.pass(seconds(30));
    assert!(has_leader(&mut storm, &user, 3), "the last two have no leader");
}

fn only_one_of_two_that_are_left_takes_the_votes() {
    let (mut storm, mut user, mut saved) = stop_in_turn(5, 5, 2);
    let left = user.machines.split_off(3);
    left.iter().filter(|_| chance::one_in(2)).for_each(|&it| storm.world.cut_power(it));
    assert_has_no_leader(&mut storm, &user, left[0]);
    salvage(&mut storm, &user, left[0], true);
    let mut leaders = BTreeSet::new();
    for machine in left {
        user.machines = vec![machine];
        let leading = machines(&mut storm, &user).into_iter().filter(|it| it.leader);
        leaders.extend(leading.map(|it| it.address));
    }
    assert_eq!(leaders.len(), 1);
    storm.pass(seconds(10));
    let lost = machines(&mut storm, &user).into_iter().filter(|it| !it.up);
    lost.for_each(|it| drain(&mut storm, &user, machine_at(&it.address), false));
    saved.extend(save_some(&mut storm, &user));
    saved.iter().for_each(|(job, work)| fetch(&mut storm, &user, *job, work));
}

fn the_last_controller_goes_on_once_those_that_left_are_lost() {
    let (mut storm, mut user, mut saved) = stop_node_by_node(1);
    let gone = Vec::from_iter(user.machines.drain(..user.disks.len() - 1));
    let last = user.machines[0];
    if chance::one_in(2) {
        storm.world.cut_power(last);
    }
    assert_has_no_leader(&mut storm, &user, last);
    gone.iter().for_each(|&machine| user.disks[machine].state().contents = Default::default());
    if chance::one_in(2) {
        storm.relent();
        assert_has_no_leader(&mut storm, &user, last);
    }
    salvage(&mut storm, &user, last, true);
    assert!(controllers_up(&mut storm, &user) > 0);
    storm.relent();
    storm.pass(seconds(60));
    saved.extend(save_some(&mut storm, &user));
    assert_eq!(controllers_up(&mut storm, &user), user.controllers);
    saved.iter().for_each(|(job, work)| fetch(&mut storm, &user, *job, work));
}

fn the_last_controller_goes_on_though_it_has_missed_a_stop() {
    let (mut storm, user) = started(3, 3);
    stop(&mut storm, [0]);
    storm.pass(seconds(10));
    storm.hold(Fault::Isolate(2));
    assert_eq!(stop(&mut storm, [1]), [1]);
    storm.relent();
    (0..2).for_each(|machine| storm.hold(Fault::Crash(machine)));
    salvage(&mut storm, &user, 2, true);
    storm.pass(seconds(60));
    assert!(has_leader(&mut storm, &user, 2), "the last has no leader");
}

/// Raft would take one at the 200th entry, which the seeds put at each entry of the change.
fn former_voters_go_on_though_a_snapshot_was_due() {
    let (mut storm, user) = started(3, 3);
    for listed in 0..188 + chance::below(8) as u64 {
        crate::keeping::operate(&mut storm, &user, Change::List(1000 + listed));
    }
    assert_eq!(stop(&mut storm, 0..2), [0; 0]);
    storm.relent();
    storm.hold(Fault::Crash(2));
    storm.pass(seconds(10));
    salvage(&mut storm, &user, 0, true);
    storm.pass(seconds(60));
    assert!(has_leader(&mut storm, &user, 0), "the former voters have no leader");
}

fn former_voters_go_on_once_the_last_is_lost() {
    lose_the_last_voters(3);
}

fn so_they_do_once_the_last_two_of_five_are() {
    lose_the_last_voters(5);
}

fn lose_the_last_voters(count: usize) {
    let (mut storm, mut user) = started(count, count);
    let mut saved = save_some(&mut storm, &user);
    user.machines.rotate_left(chance::below(count));
    let last = user.machines.split_off(count - count / 2);
    assert_eq!(stop(&mut storm, user.machines.clone()), [0; 0]);
    assert_eq!(stop(&mut storm, last.clone()).len(), last.len());
    storm.relent();
    last.iter().for_each(|&machine| storm.hold(Fault::Crash(machine)));
    assert_has_no_leader(&mut storm, &user, user.machines[0]);
    // Otherwise the operator is wrong, and the machines come back.
    if chance::one_in(2) {
        last.iter().for_each(|&machine| user.disks[machine].state().contents = Default::default());
        storm.relent();
        assert_has_no_leader(&mut storm, &user, user.machines[0]);
    }
    salvage(&mut storm, &user, user.machines[0], true);
    saved.extend(save_some(&mut storm, &user));
    storm.relent();
    storm.pass(seconds(60));
    user.machines = last;
    assert_eq!(controllers_up(&mut storm, &user), count);
    saved.iter().for_each(|(job, work)| fetch(&mut storm, &user, *job, work));
}

/// Those that are silent may have one, and those that are only off may elect one later.
fn assert_has_no_leader(storm: &mut Storm, user: &User, machine: usize) {
    storm.pass(seconds(10));
    salvage(storm, user, machine, false);
    storm.pass(seconds(60));
    assert!(!has_leader(storm, user, machine), "it has a leader");
}

fn has_leader(storm: &mut Storm, user: &User, machine: usize) -> bool {
    let (network, ask) = (user.network.clone(), async |node: Arc<Node>| node.machines().await);
    let answer =
        storm.complete("an answer", async move { network.visit(None, machine, ask).await });
    answer.unwrap().is_ok()
}

pub fn salvage(storm: &mut Storm, user: &User, machine: usize, is_for_good: bool) {
    let network = user.network.clone();
    let ask = async move |node: Arc<Node>| node.salvage("admin", Vec::new(), is_for_good).await;
    let answer =
        storm.complete("an answer", async move { network.visit(None, machine, ask).await });
    answer.unwrap().unwrap();
}

fn a_drained_node_is_not_left_with_the_votes() {
    let (mut storm, mut user) = started(4, 3);
    user.machines.truncate(3);
    drain(&mut storm, &user, 3, false);
    storm.pass(seconds(10));
    assert_eq!(stop(&mut storm, 0..3), [0, 1, 2]);
    storm.relent();
    storm.hold(Fault::Crash(3));
    storm.pass(seconds(20));
    assert_eq!(controllers_up(&mut storm, &user), 3);
}

fn nor_is_it_given_a_lost_controllers() {
    let (mut storm, mut user) = started(5, 3);
    user.machines.truncate(3);
    (3..5).for_each(|machine| drain(&mut storm, &user, machine, false));
    for machine in 0..2 {
        storm.hold(Fault::Crash(machine));
        storm.pass(seconds(40));
    }
    storm.relent();
    (3..5).for_each(|machine| storm.hold(Fault::Crash(machine)));
    storm.pass(seconds(20));
    assert_eq!(controllers_up(&mut storm, &user), 3);
}

fn a_drain_does_not_wait_for_a_job_that_waits_for_it() {
    let (mut storm, user) = started(3, 1);
    let (job, _) = submit(&mut storm, &user, Plan::Wait);
    user.disks[1..].iter().for_each(|disk| disk.state().is_brimming = true);
    assert_eq!(until(&mut storm, &user, job, |status| status.stage == Stage::Saving).machines, 3);
    (1..3).for_each(|machine| drain(&mut storm, &user, machine, false));
    storm.pass(seconds(30));
    assert_eq!(drain_of(&mut storm, &user, 1), Some(Drain::Drained));
}

/// A drained node sees two of three controllers end, and must not conclude that nobody leads.
fn a_lone_voter_is_not_taken_for_a_minority() {
    let (mut storm, mut user) = started(4, 3);
    storm.world.network.shared().only_processes_die = true;
    let job = save(&mut storm, &user, &Arc::new(work(Plan::Wait, STEPS))).job;
    drain(&mut storm, &user, 3, false);
    storm.pass(seconds(10));
    let results = user.disks[0].state().contents.files.clone().into_iter();
    user.disks[3].state().contents.files.extend(results.filter(|file| is_result(&file.0)));
    (1..3).for_each(|machine| storm.hold(Fault::Leave(machine)));
    storm.pass(chance::millis(2000..9000));
    storm.hold(Fault::Cut(0, 3));
    until_stopped(&mut storm, &(1..3).collect());
    user.machines = vec![0];
    // Or the removal would wait for a second disk.
    (1..3).for_each(|machine| drain(&mut storm, &user, machine, false));
    operate(&mut storm, &user, Change::Remove { job, saved_by: None });
    let (network, read) =
        (user.network, async move |node: Arc<Node>| node.result("user", job).await);
    let answer = storm.complete("an answer", async move { network.visit(None, 3, read).await });
    assert!(answer.unwrap().is_err(), "a removed result is served");
}

fn the_few_that_stay_are_found() {
    let (mut storm, mut user) = started(100, 3);
    user.machines.drain(..99);
    let saved = save_some(&mut storm, &user);
    let mut seen = BTreeSet::new();
    for disk in &user.disks {
        disk.state().contents.files.retain(|path, _| !is_result(path) || seen.insert(path.clone()));
    }
    assert_eq!(stop(&mut storm, 0..99), [0; 0]);
    assert!(controllers_up(&mut storm, &user) > 0);
    saved.iter().for_each(|(job, work)| fetch(&mut storm, &user, *job, work));
}

fn a_large_cluster_that_stops_as_a_whole_is_quick() {
    let (mut storm, user) = started(100, 3);
    storm.world.network.shared().only_processes_die = true;
    save_some(&mut storm, &user);
    let start = now();
    assert!(!stop(&mut storm, 0..100).is_empty(), "no disk is to be kept");
    assert!(now() - start < seconds(8), "they took {:?}", now() - start);
}

fn a_drain_counts_no_dead_controller() {
    let (mut storm, mut user) = started(5, 5);
    user.machines.truncate(3);
    (3..5).for_each(|machine| storm.hold(Fault::Crash(machine)));
    storm.pass(chance::millis(0..30_000));
    drain(&mut storm, &user, 0, false);
    storm.pass(seconds(30));
    assert_eq!(drain_of(&mut storm, &user, 0), Some(Drain::Draining));
    storm.relent();
    storm.pass(seconds(20));
    assert_eq!(drain_of(&mut storm, &user, 0), Some(Drain::Drained));
}

/// The leader reaches all, but runs no job. Machine 3 has the checkpoints, and the others the inputs.
fn a_checkpoint_that_is_out_of_reach_is_kept() {
    let (mut storm, mut user) = started(4, 1);
    user.machines.truncate(1);
    drain(&mut storm, &user, 0, false);
    let job = storm.complete("a submission", user.clone().submit_long_job());
    let before = until(&mut storm, &user, job, |status| status.checkpoint.is_some());
    storm.world.network.shared().cuts_refuse = chance::one_in(2);
    (1..3).for_each(|machine| storm.hold(Fault::Cut(machine, 3)));
    (1..4).for_each(|machine| storm.world.cut_power(machine));
    gather_on(&user, 3, |path| path.matches('-').count() == 3 && !path.starts_with("log."));
    user.disks[3].state().contents.files.retain(|path, _| path.matches('-').count() != 2);
    let kept = before.checkpoint.unwrap().forward_steps;
    for _ in 0..60 {
        storm.pass(seconds(5));
        // It goes on without the checkpoint if it looks before the holder is up again.
        let now = status(&mut storm, &user, job).unwrap();
        let is_aside = now.note.as_ref().is_some_and(|note| note.contains("checkpoint is kept"));
        assert!(is_aside || now.checkpoint.is_some_and(|at| at.forward_steps >= kept), "{now:?}");
        let has_given_up = now.note.as_ref().is_some_and(|note| note.contains("is lost"));
        assert!(!has_given_up, "{now:?}");
    }
    storm.relent();
    let after = until(&mut storm, &user, job, |status| status.stage == Stage::Running);
    // It has taken the checkpoint up, unless it had passed it by itself.
    assert!(after.resumed_from.or(after.checkpoint).unwrap().forward_steps >= kept);
}

fn a_leader_whose_disk_hangs_lets_another_lead() {
    let (mut storm, user) = started(3, 3);
    let leader = |storm: &mut Storm| {
        machine_at(&machines(storm, &user).iter().find(|machine| machine.leader).unwrap().address)
    };
    let sick = leader(&mut storm);
    storm.world.network.shared().workers.ailments.insert(sick, Ailment::HungDisk);
    storm.pass(seconds(25));
    assert_ne!(leader(&mut storm), sick);
}

/// Gives them SIGTERM together, and then those that have said that their disks must be kept.
pub fn stop(storm: &mut Storm, machines: impl IntoIterator<Item = usize>) -> Vec<usize> {
    let (machines, start) = (BTreeSet::from_iter(machines), now());
    machines.iter().for_each(|&machine| storm.hold(Fault::Leave(machine)));
    until_stopped(storm, &machines);
    assert!(now() - start < seconds(28), "they took {:?}", now() - start);
    machines.into_iter().filter(|&machine| has_warned(machine)).collect()
}

pub fn drain(storm: &mut Storm, user: &User, machine: usize, undo: bool) {
    operate(storm, user, Change::Drain { address: address(machine), undo });
}

pub fn drain_of(storm: &mut Storm, user: &User, machine: usize) -> Option<Drain> {
    machines(storm, user).into_iter().find(|it| it.address == address(machine))?.drain
}

pub fn controllers_up(storm: &mut Storm, user: &User) -> usize {
    machines(storm, user).iter().filter(|machine| machine.up && machine.controller).count()
}

pub fn submit(storm: &mut Storm, user: &User, plan: Plan) -> (JobId, Arc<Work>) {
    let work = Arc::new(work(plan, STEPS));
    let (user, asked) = (user.clone(), work.clone());
    (storm.complete("a submission", async move { user.submit(&asked).await }), work)
}

/// Leaves the only copies of some files on one machine.
fn gather_on(user: &User, machine: usize, is_meant: fn(&str) -> bool) {
    let mut taken = Vec::new();
    for disk in &user.disks {
        taken.extend(disk.state().contents.files.extract_if(.., |path, _| is_meant(path)));
    }
    assert!(!taken.is_empty());
    user.disks[machine].state().contents.files.extend(taken);
}
