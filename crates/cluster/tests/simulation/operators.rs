//! What operators do to machines: reinstalling, cloning, restoring, and starting without a disk.

mod moves;

use crate::chance;
use crate::disk::{Contents, LogTrouble};
use crate::faults::{Fault, RESULT_FOLDER_END, Storm};
use crate::storage::until;
use crate::users::{Plan, STEPS, User, work};
use crate::world::{address, machine_at, now};
use ebbtide_node::Node;
use ebbtide_protocol::tokens::Bearer;
use ebbtide_protocol::{Allowance, Change, Drain, JobId, Machine, Stage};
use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

pub const SCENES: [(&str, fn()); 30] = [
    ("reinstalled", reinstalled_founders_join_the_cluster),
    ("reinstalled apart", a_second_ledger_is_not_followed),
    ("reinstalled at once", founders_that_come_back_empty_at_once_found_nothing),
    ("edited", a_file_that_names_one_node_founds_nothing),
    ("moved", a_controller_at_a_new_address_is_replaced),
    ("copied", copies_of_all_controllers_leave_the_originals_alone),
    ("most moved", moves::most_controllers_move_at_once),
    ("moved back", moves::a_node_follows_controllers_that_have_moved_and_moved_back),
    ("moved witness", moves::nobody_waits_for_the_address_that_a_folder_has_left),
    ("swapped", moves::controllers_swap_their_addresses_again_and_again),
    ("moved in haste", moves::controllers_move_again_before_a_move_is_complete),
    ("moves missed", moves::a_node_may_miss_a_move_and_the_move_back),
    ("one more move", moves::a_node_may_miss_a_move_of_most_and_then_of_one),
    ("moved drained", a_drain_goes_with_a_folder_to_a_new_address),
    ("visited drain", a_drain_outlasts_another_machines_stay_at_its_address),
    ("swapped drain", a_drain_stays_with_its_machine_when_two_swap_addresses),
    ("unnoted", a_drain_outlasts_two_starts_with_no_allegiance),
    ("moved unsworn", moves::folders_with_no_allegiance_move_too),
    ("cold copies", moves::copies_that_start_while_the_originals_are_off_stay_apart),
    ("moved retirees", moves::former_controllers_that_move_take_nobody_along),
    ("rotten allegiance", a_running_node_mends_its_allegiance),
    ("cloned", a_clone_is_another_machine),
    ("diskless", a_start_without_the_disk_costs_no_checkpoint),
    ("restored", a_ledger_that_went_back_deletes_nothing),
    ("revoked and wiped", a_wiped_controller_lets_no_revoked_user_in),
    ("wiped among few", a_wiped_controller_is_not_held_up_by_retired_machines),
    ("logless", a_controller_without_its_log_is_not_taken_for_a_blank_one),
    ("bad spare", a_spare_that_cannot_learn_is_passed_over),
    ("no snapshots", a_lack_of_room_for_snapshots_stops_nothing_and_loses_nothing),
    ("failing leader", a_leader_whose_log_has_failed_lets_another_lead),
];

/// A known issue.
pub const SCATTERED: (&str, fn()) = ("scattered", moves::survivors_at_new_addresses_serve_results);

const SETTLING: Duration = Duration::from_secs(30);

fn reinstalled_founders_join_the_cluster() {
    let (mut lab, result) = Lab::with_founders_gone();
    lab.storm.relent();
    lab.storm.pass(SETTLING);
    lab.assert_is_one_cluster(6, result);
}

fn a_second_ledger_is_not_followed() {
    let (mut lab, result) = Lab::with_founders_gone();
    let job = lab.checkpointed();
    lab.storm.relent();
    (0..3).for_each(|a| (3..6).for_each(|b| lab.storm.hold(Fault::Cut(a, b))));
    lab.storm.pass(Duration::from_secs(10));
    // Those that have lost their leader look for one among the founders.
    (3..6).for_each(|machine| lab.storm.world.cut_power(machine));
    lab.storm.relent();
    lab.storm.pass(SETTLING);
    lab.assert_resumes(job);
    lab.fetch(result);
}

fn founders_that_come_back_empty_at_once_found_nothing() {
    let mut lab = Lab::new(5, 3);
    (0..3).for_each(|machine| lab.wipe(machine));
    let user = User { machines: vec![0], ..lab.user.clone() };
    let ask = async move { user.ask(async |node: Arc<Node>| node.machines().await).await };
    let answer = lab.storm.world.outside.spawn(ask);
    lab.storm.pass(SETTLING);
    assert!(!answer.is_finished(), "a second ledger was founded");
}

fn a_file_that_names_one_node_founds_nothing() {
    let mut lab = Lab::new(4, 3);
    let result = lab.save();
    (0..4).for_each(|machine| lab.storm.world.cut_power(machine));
    lab.storm.world.founders = vec![address(3)];
    if chance::one_in(2) {
        lab.storm.hold(Fault::Crash(3));
        lab.storm.pass(SETTLING);
        lab.wipe(3);
        lab.storm.relent();
    }
    lab.storm.pass(SETTLING);
    lab.assert_is_one_cluster(4, result);
}

fn a_controller_at_a_new_address_is_replaced() {
    let mut lab = Lab::without_the_last(1, 4, 3);
    let (result, moved) = (lab.save(), chance::below(3));
    lab.storm.relent();
    lab.storm.hold(Fault::Crash(moved));
    lab.copy(moved, 3);
    lab.storm.pass(SETTLING + SETTLING);
    lab.storm.hold(Fault::Crash((moved + 1) % 3));
    lab.user.machines = vec![(moved + 2) % 3, 3];
    lab.save();
    lab.fetch(result);
}

fn a_drain_goes_with_a_folder_to_a_new_address() {
    let mut lab = Lab::without_the_last(3, 7, [1, 3][chance::below(2)]);
    let drain_at = |lab: &mut Lab, at| {
        let is_it = |m: &Machine| m.up && m.address == address(at);
        lab.machines().into_iter().find(is_it).expect("it has joined").drain
    };
    let shift = |lab: &mut Lab, from, to| {
        lab.storm.relent();
        (3..7).filter(|&m| m != to).for_each(|machine| lab.storm.hold(Fault::Crash(machine)));
        lab.copy(from, to);
        lab.storm.pass(SETTLING);
    };
    lab.user.machines = vec![0, 1, 2];
    if chance::one_in(2) {
        // It never hears of the drain.
        lab.storm.hold(Fault::Crash(3));
    }
    lab.change(Change::Drain { address: address(3), undo: false });
    lab.storm.pass(SETTLING);
    for (from, to) in [(3, 4), (4, 5)] {
        shift(&mut lab, from, to);
        assert_eq!(drain_at(&mut lab, to), Some(Drain::Drained));
    }
    lab.save();
    let files = lab.user.disks[5].state().contents.files.clone();
    assert!(!files.keys().any(|path| path.contains(RESULT_FOLDER_END)));

    lab.change(Change::Drain { address: address(5), undo: true });
    lab.storm.world.cut_power(5);
    lab.storm.pass(SETTLING);
    assert_eq!(drain_at(&mut lab, 5), None);
    // It does not find its old drain at an address that it has had.
    for (from, to) in [(5, 6), (6, 3), (3, 5)] {
        shift(&mut lab, from, to);
        assert_eq!(drain_at(&mut lab, to), None);
    }
}

fn a_drain_stays_with_its_machine_when_two_swap_addresses() {
    let mut lab = Lab::without_the_last(1, 6, 3);
    lab.change(Change::Drain { address: address(3), undo: false });
    lab.storm.pass(SETTLING);
    (3..5).for_each(|machine| lab.storm.hold(Fault::Crash(machine)));
    [(3, 5), (4, 3), (5, 4)].into_iter().for_each(|(from, to)| lab.copy(from, to));
    for machine in if chance::one_in(2) { [3, 4] } else { [4, 3] } {
        lab.storm.world.start(machine);
        lab.storm.pass(SETTLING);
    }
    let drained = lab.machines().into_iter().filter(|machine| machine.drain.is_some());
    assert_eq!(Vec::from_iter(drained.map(|machine| machine.address)), [address(4)]);
}

fn a_drain_outlasts_another_machines_stay_at_its_address() {
    let mut lab = Lab::without_the_last(1, 6, 3);
    lab.user.machines = vec![0, 1, 2];
    let run_only = |lab: &mut Lab, machine| {
        lab.storm.relent();
        (3..6).filter(|&m| m != machine).for_each(|other| lab.storm.hold(Fault::Crash(other)));
        lab.storm.pass(SETTLING);
        let listed = lab.machines().into_iter().find(|m| m.up && m.address == address(machine));
        lab.storm.hold(Fault::Crash(machine));
        listed.expect("it has joined").drain.is_some()
    };
    run_only(&mut lab, 4);
    lab.change(Change::Drain { address: address(3), undo: false });
    if chance::one_in(2) {
        assert!(run_only(&mut lab, 3));
    }
    [(3, 5), (4, 3)].into_iter().for_each(|(from, to)| lab.copy(from, to));
    assert!(!run_only(&mut lab, 3));
    let back = 3 + chance::below(2);
    lab.copy(5, back);
    assert!(run_only(&mut lab, back), "the drain is lost");
}

/// As is a release's folder.
fn a_drain_outlasts_two_starts_with_no_allegiance() {
    let mut lab = Lab::without_the_last(1, 5, 3);
    lab.change(Change::Drain { address: address(3), undo: false });
    lab.storm.relent();
    [Fault::Crash(3), Fault::Isolate(4)].into_iter().for_each(|fault| lab.storm.hold(fault));
    lab.copy(3, 4);
    lab.user.disks[4].state().contents.files.remove("allegiance").unwrap();
    lab.storm.pass(SETTLING);
    lab.storm.world.cut_power(4);
    lab.storm.relent();
    lab.storm.pass(SETTLING);
    let moved = lab.machines().into_iter().find(|m| m.address == address(4)).unwrap();
    assert!(moved.drain.is_some(), "the drain is lost");
}

fn copies_of_all_controllers_leave_the_originals_alone() {
    let mut lab = Lab::without_the_last(3, 6, 3);
    let result = lab.save();
    (0..3).for_each(|machine| lab.copy(machine, 3 + machine));
    lab.storm.world.founders = (3..6).map(address).collect();
    lab.storm.relent();
    lab.storm.pass(SETTLING);
    lab.assert_is_one_cluster(6, result);
}

fn a_running_node_mends_its_allegiance() {
    let mut lab = Lab::new(3, 3);
    let disk = lab.user.disks[0].clone();
    let whole = disk.state().contents.files.insert("allegiance".into(), "rotten".into());
    lab.storm.pass(Duration::from_secs(5));
    assert_eq!(disk.state().contents.files.get("allegiance"), whole.as_ref());
}

fn a_clone_is_another_machine() {
    let mut lab = Lab::without_the_last(1, 5, [1, 3][chance::below(2)]);
    let result = lab.save();
    lab.copy(chance::below(4), 4);
    lab.storm.relent();
    lab.storm.pass(SETTLING);
    lab.assert_is_one_cluster(5, result);
    let job = lab.checkpointed();
    let recoveries = until(&mut lab.storm, &lab.user, job, |_| true).recoveries;
    lab.storm.pass(Duration::from_secs(5));
    assert_eq!(until(&mut lab.storm, &lab.user, job, |_| true).recoveries, recoveries);
}

fn a_start_without_the_disk_costs_no_checkpoint() {
    let mut lab = Lab::new(3, 1);
    let (result, job) = (lab.save(), lab.checkpointed());
    lab.storm.world.cut_power(0);
    let (disk, inputs) = (lab.user.disks[0].state().contents.clone(), lab.inputs());
    lab.wipe(0);
    lab.storm.world.network.shared().clock_errors_s[0] = [0, -86_400][chance::below(2)];
    lab.storm.pass(SETTLING);
    lab.save();
    assert!(lab.inputs().is_superset(&inputs), "the new ledger has had inputs deleted");
    lab.storm.world.cut_power(0);
    lab.user.disks[0].state().contents = disk;
    lab.assert_resumes(job);
    lab.fetch(result);
}

fn a_ledger_that_went_back_deletes_nothing() {
    let mut lab = Lab::new(3, 1);
    let backup = lab.user.disks[0].state().contents.clone();
    lab.checkpointed();
    let inputs = lab.inputs();
    // They come back when the entries that they have heard of are long purged, or at once.
    let is_long = chance::one_in(2);
    (1..3).filter(|_| is_long).for_each(|machine| lab.storm.hold(Fault::Crash(machine)));
    lab.storm.world.cut_power(0);
    lab.user.disks[0].state().contents = backup;
    for turn in (1..500).filter(|_| is_long) {
        let drain = Change::Drain { address: address(2), undo: turn % 2 == 1 };
        lab.user.machines = vec![0];
        lab.change(drain);
    }
    lab.storm.relent();
    lab.storm.pass(SETTLING + SETTLING);
    assert!(lab.inputs().is_superset(&inputs), "the old ledger has had inputs deleted");
}

fn a_wiped_controller_lets_no_revoked_user_in() {
    let mut lab = Lab::new(3, 1);
    lab.change(Change::Revoke { user: "eve".into(), until: 10 });
    lab.storm.pass(Duration::from_secs(5));
    if chance::one_in(2) {
        lab.storm.world.leave_keepsake(0);
        (1..3).for_each(|machine| lab.storm.hold(Fault::Crash(machine)));
    }
    lab.wipe(0);
    let user = User { machines: vec![0], ..lab.user.clone() };
    let eve = Bearer::new("eve", Some(10));
    let ask = async move |node: Arc<Node>| node.has_revoked(&eve).await;
    let answer = lab.storm.world.outside.spawn(async move { user.ask(ask).await });
    lab.storm.pass(SETTLING);
    lab.storm.relent();
    assert_eq!(lab.storm.complete("an answer", answer).unwrap(), Ok(true));
}

fn a_wiped_controller_is_not_held_up_by_retired_machines() {
    let mut lab = Lab::new(4, 1);
    (2..4).for_each(|machine| lab.storm.hold(Fault::Crash(machine)));
    lab.wipe(0);
    lab.user.machines = vec![0, 1];
    let start = now();
    lab.machines();
    assert!(now() - start < SETTLING);
    lab.save();
}

fn a_controller_without_its_log_is_not_taken_for_a_blank_one() {
    let (mut storm, user) = Storm::new(3, 3, None);
    storm.world.machines[2].lacks_log = true;
    let ask = async move { user.ask(async |node: Arc<Node>| node.machines().await).await };
    let answer = storm.world.outside.spawn(ask);
    storm.pass(SETTLING);
    assert!(!answer.is_finished(), "a ledger was founded beside one that may exist");
    storm.world.machines[2].lacks_log = false;
    storm.world.cut_power(2);
    assert!(storm.complete("a leader", answer).unwrap().is_ok());
}

fn a_spare_that_cannot_learn_is_passed_over() {
    let (mut lab, bad) = (Lab::new(5, 3), 3 + chance::below(2));
    lab.storm.world.machines[bad].lacks_log = true;
    lab.storm.world.cut_power(bad);
    lab.storm.pass(Duration::from_secs(5));
    lab.storm.hold(Fault::Crash(0));
    lab.storm.pass(SETTLING + SETTLING);
    let controllers = lab.machines().into_iter().filter(|machine| machine.controller);
    let controllers = BTreeSet::from_iter(controllers.map(|machine| machine_at(&machine.address)));
    assert_eq!(controllers, [1, 2, 7 - bad].into());
}

fn a_lack_of_room_for_snapshots_stops_nothing_and_loses_nothing() {
    let mut lab = Lab::new(3, [1, 3][chance::below(2)]);
    let (result, leader) = (lab.save(), lab.leader());
    lab.user.disks[leader].state().log_trouble = Some(LogTrouble::LongWritesFail);
    for number in 0..650 {
        let allowance = Allowance { weight: Some(2), ..Allowance::default() };
        let (user, start) = (Some(format!("{number:x<60}")), now());
        lab.change(Change::Allow { user, allowance, reset: false });
        assert!(now() - start <= Duration::from_secs(1), "change {number} was kept waiting");
    }
    (0..3).for_each(|machine| lab.storm.world.cut_power(machine));
    lab.user.disks[leader].state().log_trouble = None;
    lab.storm.pass(SETTLING);
    lab.assert_is_one_cluster(3, result);
    let user = lab.user.clone();
    let ask = async move { user.ask(async |node: Arc<Node>| node.users("admin").await).await };
    assert!(lab.storm.complete("the users", ask).unwrap().users.len() >= 650);
}

fn a_leader_whose_log_has_failed_lets_another_lead() {
    let mut lab = Lab::new(3, 3);
    for _ in 0..5 {
        let failing = lab.leader();
        lab.user.disks[failing].state().log_trouble = Some(LogTrouble::SyncsFail);
        let drain = Change::Drain { address: address(0), undo: true };
        lab.storm.world.outside.spawn(User { name: "admin", ..lab.user.clone() }.change(drain));
        lab.storm.pass_until("a failure", |storm| !storm.world.is_running(failing));
        lab.user.disks[failing].state().log_trouble = None;
        lab.storm.pass(Duration::from_secs(15));
        assert_ne!(lab.leader(), failing);
    }
}

struct Lab {
    storm: Storm,
    user: User,
}

/// A saved job, and the checksum that it must have.
type Promise = (JobId, String);

impl Lab {
    fn new(machines: usize, controllers: usize) -> Self {
        let (mut storm, user) = Storm::new(machines, controllers, None);
        storm.pass(Duration::from_secs(15));
        Self { storm, user }
    }

    fn without_the_last(count: usize, machines: usize, controllers: usize) -> Self {
        let (mut storm, mut user) = Storm::new(machines, controllers, None);
        (0..count).for_each(|_| storm.hold(Fault::Crash(user.machines.pop().unwrap())));
        storm.pass(Duration::from_secs(15));
        Self { storm, user }
    }

    /// The first three of six machines have been drained, switched off and wiped.
    fn with_founders_gone() -> (Self, Promise) {
        let mut lab = Self::new(6, 3);
        let result = lab.save();
        (0..3).for_each(|at| lab.change(Change::Drain { address: address(at), undo: false }));
        let is_done = |m: &&Machine| m.drain == Some(Drain::Drained) && !m.controller;
        while lab.machines().iter().filter(is_done).count() < 3 {}
        for machine in 0..3 {
            lab.storm.hold(Fault::Crash(machine));
            lab.wipe(machine);
        }
        lab.user.machines = vec![3, 4, 5];
        lab.storm.pass(chance::millis(0..20_000));
        (lab, result)
    }

    fn wipe(&mut self, machine: usize) {
        self.storm.world.cut_power(machine);
        self.user.disks[machine].state().contents = Contents::default();
    }

    fn copy(&mut self, from: usize, to: usize) {
        let mut contents = self.user.disks[from].state().contents.clone();
        contents.lose_power();
        self.user.disks[to].state().contents = contents;
    }

    fn change(&mut self, change: Change) {
        self.storm.complete("a change", User { name: "admin", ..self.user.clone() }.change(change));
    }

    fn machines(&mut self) -> Vec<Machine> {
        let user = self.user.clone();
        let ask = async move { user.ask(async |node: Arc<Node>| node.machines().await).await };
        self.storm.complete("the machines", ask).unwrap()
    }

    fn leader(&mut self) -> usize {
        machine_at(&self.machines().iter().find(|machine| machine.leader).unwrap().address)
    }

    fn submit(&mut self, steps: u64) -> Promise {
        let (user, work) = (self.user.clone(), work(Plan::Wait, steps));
        let checksum = work.expected.clone().unwrap();
        let hashes = work.spec.uploads().map(|upload| upload.hash.to_string());
        user.excuses.uploads.lock().unwrap().extend(hashes);
        (self.storm.complete("a submission", async move { user.submit(&work).await }), checksum)
    }

    fn save(&mut self) -> Promise {
        let promise = self.submit(STEPS);
        until(&mut self.storm, &self.user, promise.0, |status| status.stage == Stage::Saved);
        self.storm.pass(Duration::from_secs(5));
        promise
    }

    fn checkpointed(&mut self) -> JobId {
        let job = self.submit(100 * STEPS).0;
        until(&mut self.storm, &self.user, job, |status| status.checkpoint.is_some());
        job
    }

    fn fetch(&mut self, (job, checksum): Promise) {
        let user = self.user.clone();
        self.storm.complete("a result", async move { user.result("user", job, &checksum).await });
    }

    /// The files of the uploads, on all machines but the first.
    fn inputs(&self) -> BTreeSet<String> {
        let files = |disk: &crate::disk::Disk| disk.state().contents.files.clone().into_keys();
        let files = self.user.disks[1..].iter().flat_map(files);
        let is_upload = |path: &String| {
            let uploads = self.user.excuses.uploads.lock().unwrap();
            !path.contains(RESULT_FOLDER_END) && uploads.iter().any(|hash| path.contains(hash))
        };
        let inputs = BTreeSet::from_iter(files.filter(is_upload));
        assert!(!inputs.is_empty(), "every input has been deleted");
        inputs
    }

    fn assert_resumes(&mut self, job: JobId) {
        self.storm.pass(Duration::from_secs(10));
        let runs = |status: &ebbtide_protocol::Status| status.stage == Stage::Running;
        let status = until(&mut self.storm, &self.user, job, runs);
        assert!(status.resumed_from.is_some(), "P4: it goes on from a checkpoint");
    }

    /// Every machine lists all as up, with as many controllers as ever, and serves the result.
    fn assert_is_one_cluster(&mut self, size: usize, result: Promise) {
        for machine in 0..size {
            self.user.machines = vec![machine];
            let machines = self.machines();
            let up = machines.iter().filter(|m| m.up).map(|m| machine_at(&m.address));
            assert_eq!(BTreeSet::from_iter(up), (0..size).collect(), "at machine {machine}");
            assert_eq!(machines.iter().filter(|m| m.controller).count(), self.user.controllers);
            self.fetch(result.clone());
        }
        self.user.machines = (0..size).collect();
    }
}
