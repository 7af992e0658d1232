//! What is promised of controllers whose disks go back, and where that ends.
//!
//! Each limit is shown by two stories that start the same machines from the same bytes. In one a
//! result has been removed, and in the other it must be served.

use super::{Lab, SETTLING};
use crate::chance;
use crate::disk::Contents;
use crate::faults::Fault;
use crate::world::machine_at;
use ebbtide_protocol::JobId;
use ebbtide_protocol::timeouts::RESULT_AWAITED;
use std::time::Duration;

impl Lab {
    /// The first two machines start from these disks, with no other in their reach.
    fn assert_served_from(&mut self, disks: &[Contents; 2], job: JobId) {
        (0..2).for_each(|machine| self.boot_with(machine, disks[machine].clone()));
        self.storm.pass(SETTLING);
        assert!(self.is_served(0, "user", job));
    }

    /// Every machine loses power, and only the first two come back. All then go on as if that had
    /// never been.
    fn assert_served_after_a_power_cut(&mut self, job: JobId) -> [Contents; 2] {
        let machines = 0..self.user.disks.len();
        machines.clone().for_each(|machine| self.storm.world.cut_power(machine));
        let disks = Vec::from_iter(machines.clone().map(|machine| self.disk(machine)));
        machines.skip(2).for_each(|machine| self.storm.hold(Fault::Crash(machine)));
        let first = [disks[0].clone(), disks[1].clone()];
        self.assert_served_from(&first, job);
        self.storm.relent();
        disks.into_iter().enumerate().for_each(|(machine, disk)| self.boot_with(machine, disk));
        self.storm.pass(SETTLING);
        first
    }

    /// The first two controllers are replaced in turn, and a result that they hold is removed.
    fn remove_without_the_first_two(machines: usize) -> (Self, JobId, [Contents; 2]) {
        let mut lab = Self::new(machines, 3);
        (3..machines).for_each(|machine| lab.storm.hold(Fault::Crash(machine)));
        lab.storm.pass(Duration::from_secs(10));
        lab.user.machines = vec![2];
        let (job, _) = lab.save();
        lab.storm.pass(Duration::from_secs(5));
        let disks = lab.assert_served_after_a_power_cut(job);
        for machine in [1, 0] {
            lab.storm.hold(Fault::Crash(machine));
            lab.storm.pass(SETTLING);
        }
        lab.remove(job);
        (lab, job, disks)
    }

    fn cut_off_the_first_two(&mut self, others: impl Iterator<Item = usize>) {
        self.storm.relent();
        others.for_each(|b| (0..2).for_each(|a| self.storm.hold(Fault::Cut(a, b))));
    }

    fn assert_none_serves(&mut self, job: JobId) {
        for machine in 0..self.user.disks.len() {
            assert!(!self.is_served(machine, "user", job), "a removed result is served");
        }
    }
}

/// The leader has counted on entries that the old disk lacks. It must send them again, or its next
/// majority would be lost.
pub fn a_log_that_goes_back_under_a_standing_leader_is_mended() {
    let mut lab = Lab::new(3, 3);
    let leader = |lab: &mut Lab| lab.machines().into_iter().find(|it| it.leader).unwrap().address;
    let first = leader(&mut lab);
    let [reverted, other] = [1, 2].map(|n| (machine_at(&first) + n) % 3);
    let backup = lab.disk(reverted);
    let (kept, removed) = (lab.save(), lab.save().0);
    lab.remove(removed);
    // With 350, the leader has purged what the disk lacks.
    (0..[0, 350][chance::below(2)]).for_each(|jobs| lab.limit("other", 1 + jobs));
    lab.boot_with(reverted, backup);
    lab.storm.pass(SETTLING);
    assert_eq!(leader(&mut lab), first);
    lab.storm.hold(Fault::Crash(other));
    lab.user.machines = vec![reverted];
    lab.limit("other", 1000);
    assert_eq!(leader(&mut lab), first);
    lab.assert_has("user", &kept);
    lab.assert_lacks("user", removed);
}

pub fn a_removal_holds_once_its_only_witness_is_back() {
    let mut lab = Lab::new(3, [1, 3][chance::below(2)]);
    let job = lab.save().0;
    lab.storm.pass(Duration::from_secs(5));
    let disks = lab.assert_served_after_a_power_cut(job);
    lab.remove(job);
    lab.storm.pass(Duration::from_secs(5));
    lab.storm.hold(Fault::Crash(2));
    lab.assert_served_from(&disks, job);
    lab.storm.pass(RESULT_AWAITED);
    lab.storm.relent();
    lab.storm.pass(SETTLING);
    lab.assert_none_serves(job);
}

pub fn former_controllers_serve_it_only_while_they_are_cut_off() {
    let (mut lab, job, disks) = Lab::remove_without_the_first_two(5);
    lab.cut_off_the_first_two(2..5);
    lab.assert_served_from(&disks, job);
    lab.storm.relent();
    lab.storm.pass(SETTLING + SETTLING);
    lab.assert_none_serves(job);
}

/// One node that has heard of the present controllers tells the story from a power cut.
pub fn former_controllers_that_reach_any_other_node_do_not_lead() {
    let (mut lab, job, disks) = Lab::remove_without_the_first_two(6);
    let bystander = lab.machines().into_iter().find(|it| it.up && !it.controller).unwrap();
    let bystander = machine_at(&bystander.address);
    lab.cut_off_the_first_two((2..6).filter(|&machine| machine != bystander));
    (0..2).for_each(|machine| lab.boot_with(machine, disks[machine].clone()));
    for pause in [SETTLING, RESULT_AWAITED] {
        lab.storm.pass(pause);
        lab.assert_none_serves(job);
    }
}
