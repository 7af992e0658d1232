//! Stories in which an old disk gives the controllers' log two lives, and no clock can order them.

use super::{Kept, Lab, SETTLING};
use crate::chance;
use crate::faults::Fault;
use crate::keeping::{ask, status};
use ebbtide_node::Node;
use ebbtide_protocol::JobId;
use std::sync::Arc;
use std::time::Duration;

/// Which controller had the first life, which had both, and which the second.
struct Lives {
    machines: [usize; 3],
    kept: Vec<Kept>,
    removed: Vec<JobId>,
}

impl Lab {
    /// Ends with the witness of the first life still off, and any spare too.
    fn part_logs(&mut self) -> Lives {
        let first = chance::below(3);
        let machines @ [witness, restored, behind] = [0, 1, 2].map(|n| (first + n) % 3);
        let mut lives = Lives { machines, kept: Vec::new(), removed: Vec::new() };
        let backup = self.disk(restored);
        for (away, other, error_s) in [(behind, witness, 86_400), (witness, behind, -86_400)] {
            self.storm.relent();
            let off = [away].into_iter().chain(3..self.user.disks.len());
            off.for_each(|machine| self.storm.hold(Fault::Crash(machine)));
            self.storm.world.cut_power(other);
            self.storm.world.network.shared().clock_errors_s.fill(error_s);
            self.boot_with(restored, backup.clone());
            self.user.machines = vec![restored, other];
            let (kept, removed) = (self.save(), self.save().0);
            self.remove(removed);
            lives.kept.push(kept);
            lives.removed.push(removed);
            // With 250, the life is in a snapshot, which a restart does not undo.
            (0..[0, 30, 250][chance::below(3)]).for_each(|jobs| self.limit("other", 1 + jobs));
        }
        lives
    }

    fn assert_both_stand(&mut self, lives: &Lives) {
        lives.kept.iter().for_each(|result| self.assert_has("user", result));
        lives.removed.iter().for_each(|&job| self.assert_lacks("user", job));
    }

    fn take_turns_down(&mut self, mut lives: Lives) {
        let [witness, restored, behind] = lives.machines;
        for down in [witness, restored, behind, witness] {
            self.storm.relent();
            self.storm.pass(SETTLING);
            lives.kept.push(self.save());
            self.storm.hold(Fault::Crash(down));
            self.assert_both_stand(&lives);
        }
    }
}

/// A storm's machines seldom take so long to start.
pub fn nothing_is_forgotten_if_the_witness_returns_in_time() {
    let mut lab = Lab::new(3, 3);
    let first = chance::below(3);
    let [witness, restored, behind] = [0, 1, 2].map(|n| (first + n) % 3);
    let backup = lab.disk(restored);
    if chance::one_in(2) {
        // So that the controllers' terms may differ.
        lab.storm.hold(Fault::Isolate(restored));
        (0..3).for_each(|machine| lab.storm.world.cut_power(machine));
        lab.storm.pass(chance::millis(0..6000));
        lab.storm.relent();
        lab.storm.pass(chance::millis(1000..2000));
    }
    lab.storm.hold(Fault::Isolate(behind));
    lab.user.machines = vec![witness, restored];
    let job = lab.storm.complete("a submission", lab.user.clone().submit_long_job());
    lab.user.machines.push(behind);
    for _ in 0..3 {
        let user = lab.user.clone();
        lab.storm.world.outside.spawn(async move {
            loop {
                user.status(job, Duration::from_millis(200)).await;
            }
        });
    }
    lab.storm.pass(chance::millis(0..3000));

    lab.storm.relent();
    lab.storm.hold(Fault::Crash(witness));
    lab.storm.world.cut_power(behind);
    lab.boot_with(restored, backup);
    lab.storm.pass(chance::millis(0..2900));
    lab.storm.relent();
    lab.storm.world.start(witness);
    lab.storm.pass(Duration::from_secs(8));
    assert!(!status(&mut lab.storm, &lab.user, job).unwrap().stage.is_final());
}

pub fn the_ledgers_become_one_whoever_restarts_as_the_witness_returns() {
    let mut lab = Lab::new(3, 3);
    let lives = lab.part_logs();
    (0..3).filter(|_| chance::one_in(2)).for_each(|machine| lab.storm.world.cut_power(machine));
    lab.take_turns_down(lives);
}

pub fn one_controller_of_each_life_makes_a_majority() {
    let mut lab = Lab::new(3, 3);
    let lives = lab.part_logs();
    let [witness, restored, behind] = lives.machines;
    let (gone, left) = [(restored, behind), (behind, restored)][chance::below(2)];
    lab.storm.relent();
    lab.storm.hold(Fault::Crash(gone));
    lab.user.machines = vec![witness, left];
    lab.storm.pass(SETTLING);
    lab.assert_both_stand(&lives);
    lab.take_turns_down(lives);
}

pub fn a_witness_that_has_been_replaced_never_leads_with_its_old_log() {
    let mut lab = Lab::new(4, 3);
    let mut lives = lab.part_logs();
    let [witness, ..] = lives.machines;
    lab.storm.relent();
    lab.storm.hold(Fault::Crash(witness));
    lab.storm.pass(SETTLING + SETTLING);
    lab.storm.relent();
    lab.storm.pass(SETTLING);
    lab.user.machines = (0..4).collect();
    for _ in 0..4 {
        lives.kept.push(lab.save());
        (0..4).for_each(|machine| lab.storm.world.cut_power(machine));
        // With no pause, since no user may be told that there is no such job meanwhile.
        lab.assert_both_stand(&lives);
        lab.storm.pass(Duration::from_secs(5));
    }
}

/// The fourth machine has heard of entries that no log has any more.
pub fn controllers_that_are_all_restored_elect_a_leader() {
    let mut lab = Lab::new(4, 3);
    let backups = [0, 1, 2].map(|machine| lab.disk(machine));
    let kept = lab.save();
    lab.storm.pass(Duration::from_secs(5));
    let is_one_lost = chance::one_in(2);
    for (machine, backup) in backups.into_iter().enumerate() {
        lab.boot_with(machine, backup.with_files(lab.disk(machine).files));
    }
    if is_one_lost {
        lab.storm.hold(Fault::Crash(chance::below(3)));
        lab.storm.pass(ebbtide_protocol::timeouts::RESULT_AWAITED);
    }
    // A lease would have the result served with no leader.
    lab.limit("other", 1);
    lab.assert_has("user", &kept);
}

/// The first two controllers are replaced in turn, and come back as they were before that.
pub fn a_former_group_of_controllers_does_not_last_beside_the_present() {
    let mut lab = Lab::new(7, 3);
    let backup = lab.disk(0);
    lab.user.machines = (2..7).collect();
    for machine in [1, 0] {
        lab.storm.hold(Fault::Crash(machine));
        lab.storm.pass(SETTLING);
    }
    let mut kept = vec![lab.save()];
    lab.storm.relent();
    (0..2).for_each(|a| (2..7).for_each(|b| lab.storm.hold(Fault::Cut(a, b))));
    lab.boot_with(0, backup);
    // Whichever group starts last has the later terms.
    if chance::one_in(2) {
        lab.storm.pass(SETTLING);
        (2..7).for_each(|machine| lab.storm.world.cut_power(machine));
    }
    lab.storm.pass(SETTLING);
    lab.user.machines = vec![0, 1];
    kept.push(lab.save());
    lab.storm.relent();
    lab.storm.pass(SETTLING + SETTLING);
    for machine in 0..7 {
        lab.user.machines = vec![machine];
        let machines = async |node: Arc<Node>| node.machines().await;
        let machines = ask(&mut lab.storm, &lab.user, machines).unwrap();
        assert_eq!(machines.iter().filter(|m| m.up).count(), 7, "at machine {machine}");
        kept.iter().for_each(|result| lab.assert_has("user", result));
    }
}
