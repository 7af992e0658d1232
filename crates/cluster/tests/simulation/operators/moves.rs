//! Most controllers get new addresses at once, or their copies do.

use super::{Lab, SETTLING};
use crate::chance;
use crate::faults::Fault;
use crate::keeping::is_result;
use crate::users::User;
use crate::world::{address, machine_at};
use ebbtide_protocol::{Allowance, Change};
use std::collections::BTreeSet;

impl Lab {
    /// Switches all machines off, and starts only these.
    fn restart(&mut self, machines: &[usize], founders: &[usize]) {
        self.storm.relent();
        self.storm.world.founders = founders.iter().copied().map(address).collect();
        for machine in 0..self.user.disks.len() {
            self.storm.world.cut_power(machine);
            if !machines.contains(&machine) {
                self.storm.hold(Fault::Crash(machine));
            }
        }
        self.user.machines = machines.to_vec();
    }

    fn assert_are_up(&mut self, machines: &[usize]) {
        self.storm.pass(SETTLING + SETTLING);
        for &machine in machines {
            self.user.machines = vec![machine];
            let up = Vec::from_iter(self.machines().into_iter().filter(|m| m.up));
            let places = BTreeSet::from_iter(up.iter().map(|m| machine_at(&m.address)));
            assert_eq!(places, machines.iter().copied().collect(), "at machine {machine}");
            assert_eq!(up.iter().filter(|m| m.controller).count(), 3);
        }
        self.user.machines = machines.to_vec();
    }
}

pub fn most_controllers_move_at_once() {
    let mut lab = Lab::without_the_last(3, 7, 3);
    let (result, job) = (lab.save(), lab.checkpointed());
    // With 250, the voters are in a snapshot.
    for jobs in 0..[0, 250][chance::below(2)] {
        let allowance = Allowance { jobs: Some(1 + jobs), ..Allowance::default() };
        lab.change(Change::Allow { user: Some("other".into()), allowance, reset: false });
    }
    // The third stays, moves too, or is replaced by an empty machine.
    let third = chance::below(3);
    (0..2 + usize::from(third == 1)).for_each(|machine| lab.copy(machine, 4 + machine));
    let machines = [4, 5, if third == 0 { 2 } else { 6 }, 3];
    lab.restart(&machines, &machines[..3]);
    for _ in 0..chance::below(6) {
        lab.storm.pass(chance::millis(0..9000));
        lab.storm.world.cut_power(machines[chance::below(4)]);
    }
    lab.assert_are_up(&machines);
    lab.assert_resumes(job);
    lab.change(Change::Allow { user: None, allowance: Allowance::default(), reset: true });
    for down in machines {
        lab.storm.hold(Fault::Crash(down));
        lab.machines();
        lab.fetch(result.clone());
        lab.storm.relent();
        lab.storm.pass(SETTLING / 3);
    }
}

pub fn a_node_follows_controllers_that_have_moved_and_moved_back() {
    let mut lab = Lab::without_the_last(3, 7, 3);
    let early = lab.save();
    (0..3).for_each(|machine| lab.copy(machine, 4 + machine));
    let moved = &[4, 5, 6, 3][..3 + chance::below(2)];
    lab.restart(moved, &[4, 5, 6]);
    lab.assert_are_up(moved);
    let late = lab.save();
    let back = [0, 1, 2];
    let turn = chance::below(3);
    (0..3).for_each(|machine| lab.copy(4 + machine, back[(machine + turn) % 3]));
    lab.restart(&[0, 1, 2, 3], &back);
    lab.assert_are_up(&[0, 1, 2, 3]);
    [early, late].into_iter().for_each(|result| lab.fetch(result));
}

pub fn nobody_waits_for_the_address_that_a_folder_has_left() {
    let mut lab = Lab::without_the_last(1, 5, 3);
    let (job, _) = lab.save();
    lab.copy(3, 4);
    lab.user.disks[3].state().contents = Default::default();
    // It is slower to start than the controllers, which then all start once more.
    for machines in [&[0, 1, 2][..], &[0, 1, 2, 4], &[0, 1, 2, 4]] {
        lab.restart(machines, &[0, 1, 2]);
        lab.assert_are_up(machines);
    }
    lab.change(Change::Remove { job, saved_by: None });
    lab.storm.pass(SETTLING + SETTLING);
    for disk in &lab.user.disks {
        assert!(!disk.state().contents.files.keys().any(|path| is_result(path)), "files stay");
    }
}

pub fn controllers_swap_their_addresses_again_and_again() {
    let mut lab = Lab::without_the_last(1, 5, 3);
    let result = lab.save();
    for turn in 0..3 {
        let (one, other) = (turn, (turn + 1) % 3);
        [(one, 4), (other, one), (4, other)].into_iter().for_each(|(from, to)| lab.copy(from, to));
        let machines = &[0, 1, 2, 3][..if turn == 1 { 3 } else { 4 }];
        lab.restart(machines, &[0, 1, 2]);
        lab.assert_are_up(machines);
    }
    lab.fetch(result);
}

impl Lab {
    /// Carries the folders of these machines to those, which may be the same in another order.
    fn carry(&mut self, from: [usize; 3], to: [usize; 3]) {
        (0..self.user.disks.len()).for_each(|machine| self.storm.world.cut_power(machine));
        let folders = from.map(|at| std::mem::take(&mut self.user.disks[at].state().contents));
        for (at, folder) in to.into_iter().zip(folders) {
            self.user.disks[at].state().contents = folder;
        }
    }
}

/// They are stopped when some have moved their logs, or have yet to hear the new leader.
pub fn controllers_move_again_before_a_move_is_complete() {
    let mut lab = Lab::without_the_last(4, 8, 3);
    let (result, mut places) = (lab.save(), [0, 1, 2]);
    for _ in 0..2 + chance::below(4) {
        let before = places;
        // Most of them move, to any addresses.
        while (0..3).filter(|&i| places[i] != before[i]).count() < 2 {
            let mut free = vec![0, 1, 2, 4, 5, 6];
            places = places.map(|_| free.swap_remove(chance::below(free.len())));
        }
        lab.carry(before, places);
        lab.restart(&places, &places);
        // So that they do not all look for a move at one moment.
        lab.storm.pass(chance::millis(0..1000));
        lab.storm.world.cut_power(places[chance::below(3)]);
        lab.storm.pass(chance::millis(5000..11_000));
    }
    lab.storm.pass(SETTLING + SETTLING);
    lab.fetch(result);
    let up = lab.machines().into_iter().filter(|m| m.up).map(|m| machine_at(&m.address));
    assert_eq!(BTreeSet::from_iter(up), places.into());
}

pub fn a_node_may_miss_a_move_and_the_move_back() {
    let mut lab = Lab::without_the_last(3, 7, 3);
    let (result, mut before) = (lab.save(), [0, 1, 2]);
    for (places, is_on) in
        [([1, 0, 2], true), ([0, 1, 2], true), ([4, 5, 6], false), ([0, 1, 2], true)]
    {
        lab.carry(std::mem::replace(&mut before, places), places);
        let machines = Vec::from_iter(places.into_iter().chain(is_on.then_some(3)));
        lab.restart(&machines, &places);
        lab.assert_are_up(&machines);
    }
    lab.fetch(result);
}

/// As are those of both releases.
pub fn folders_with_no_allegiance_move_too() {
    let mut lab = Lab::without_the_last(3, 6, 3);
    let result = lab.save();
    for machine in 0..3 {
        lab.copy(machine, 3 + machine);
        lab.user.disks[3 + machine].state().contents.files.remove("allegiance").unwrap();
    }
    lab.restart(&[3, 4, 5], &[3, 4, 5]);
    lab.assert_are_up(&[3, 4, 5]);
    lab.fetch(result);
}

pub fn copies_that_start_while_the_originals_are_off_stay_apart() {
    let mut lab = Lab::without_the_last(3, 7, 3);
    let result = lab.save();
    (0..3).for_each(|machine| lab.copy(machine, 4 + machine));
    for copy in &mut lab.storm.world.machines[4..] {
        copy.founders = Some((4..7).map(address).collect());
    }
    lab.restart(&[3, 4, 5, 6], &[0, 1, 2]);
    lab.assert_are_up(&[4, 5, 6]);
    lab.storm.relent();
    lab.change(Change::Remove { job: result.0, saved_by: None });
    lab.assert_are_up(&[4, 5, 6]);
    lab.assert_are_up(&[0, 1, 2, 3]);
    lab.fetch(result);
}

/// Their logs still call them most of the controllers, and the present ones are slow to start.
pub fn former_controllers_that_move_take_nobody_along() {
    let mut lab = Lab::without_the_last(2, 7, 3);
    (0..2).for_each(|machine| lab.copy(machine, 5 + machine));
    lab.user.machines = vec![2, 3, 4];
    for machine in 0..2 {
        lab.storm.hold(Fault::Crash(machine));
        lab.storm.pass(SETTLING);
    }
    let result = lab.save();
    lab.restart(&[5, 6, 2], &[5, 6, 2]);
    lab.storm.pass(SETTLING);
    let machines = [2, 3, 4, 5, 6];
    lab.restart(&machines, &[5, 6, 2]);
    lab.assert_are_up(&machines);
    lab.fetch(result);
}

/// Most controllers are lost, and the other disks are started at addresses that no node knows.
pub fn survivors_at_new_addresses_serve_results() {
    let mut lab = Lab::without_the_last(3, 8, 3);
    let (job, checksum) = lab.save();
    lab.carry([2, 3, 4], [5, 6, 7]);
    lab.restart(&[5, 6, 7], &[0, 1, 2]);
    let salvage = async |node: std::sync::Arc<ebbtide_node::Node>| {
        node.salvage("admin", (5..8).map(crate::world::address).collect(), false).await
    };
    let operator = User { machines: vec![5], ..lab.user.clone() };
    assert_eq!(crate::keeping::ask(&mut lab.storm, &operator, salvage).unwrap().len(), 3);
    for machine in 5..8 {
        let (user, checksum) =
            (User { machines: vec![machine], ..lab.user.clone() }, checksum.clone());
        let fetch = async move { user.result("admin", job, &checksum).await };
        lab.storm.complete("a survivor's answer", fetch);
    }
}

pub fn a_node_may_miss_a_move_of_most_and_then_of_one() {
    let mut lab = Lab::without_the_last(4, 8, 3);
    let mut before = [0, 1, 2];
    for places in [[4, 5, 6], [4, 5, 7]] {
        lab.carry(std::mem::replace(&mut before, places), places);
        lab.restart(&places, &places);
        lab.assert_are_up(&places);
    }
    lab.restart(&[3, 4, 5, 7], &before);
    lab.assert_are_up(&[3, 4, 5, 7]);
}
