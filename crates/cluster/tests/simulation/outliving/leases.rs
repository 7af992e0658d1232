//! Stories in which a node with no leader is given cause to think that the controllers have ended.

use super::{Lab, SETTLING};
use crate::chance;
use crate::faults::Fault;
use crate::keeping::ask;
use crate::world::machine_at;
use ebbtide_node::Node;
use ebbtide_protocol::{Change, JobId};
use std::sync::Arc;
use std::time::Duration;

impl Lab {
    /// The last machine is no controller, and holds all that the store has.
    fn with_an_onlooker(controllers: usize) -> (Self, usize, JobId) {
        let mut lab = Self::new(controllers + 1, controllers);
        lab.storm.world.network.shared().only_processes_die = true;
        let (job, _) = lab.save();
        lab.storm.pass(Duration::from_secs(5));
        lab.give_all_chunks_to(controllers);
        lab.user.machines = (0..controllers).collect();
        (lab, controllers, job)
    }

    fn give_all_chunks_to(&mut self, machine: usize) {
        let files = (0..self.user.disks.len()).flat_map(|machine| self.disk(machine).files);
        let chunks = Vec::from_iter(files.filter(|(path, _)| path.contains('/')));
        self.user.disks[machine].state().contents.files.extend(chunks);
    }

    fn leader(&mut self) -> usize {
        let machines = async |node: Arc<Node>| node.machines().await;
        let machines = ask(&mut self.storm, &self.user, machines).unwrap();
        machine_at(&machines.iter().find(|machine| machine.leader).unwrap().address)
    }

    fn end_controllers(&mut self, onlooker: usize, job: JobId) {
        (0..onlooker).for_each(|machine| self.storm.hold(Fault::Crash(machine)));
        self.storm.pass(Duration::from_secs(10));
        assert!(!self.is_served(onlooker, "user", job), "a firewall closes ports too");
    }

    /// They start again behind a firewall that refuses the onlooker's calls.
    fn restart_behind(&mut self, onlooker: usize, firewall: fn(usize, usize) -> Fault) {
        self.storm.relent();
        self.storm.world.network.shared().cuts_refuse = true;
        (0..onlooker).for_each(|machine| self.storm.hold(firewall(onlooker, machine)));
    }
}

pub fn one_death_vouches_for_no_other_closed_port() {
    let (mut lab, onlooker, job) = Lab::with_an_onlooker(3);
    let leader = lab.leader();
    lab.user.machines.retain(|&machine| machine != leader);
    lab.storm.world.network.shared().cuts_refuse = true;
    lab.user.machines.iter().for_each(|&other| lab.storm.hold(Fault::Cut(onlooker, other)));
    lab.storm.pass(chance::millis(0..5000));
    lab.storm.hold(Fault::Crash(leader));
    lab.storm.pass(Duration::from_secs(10));
    lab.remove(job);
    assert!(!lab.is_served(onlooker, "user", job), "a removed result is served");
}

pub fn a_leader_ends_the_lease_of_a_node_that_cannot_call_it() {
    let (mut lab, onlooker, job) = Lab::with_an_onlooker([1, 3][chance::below(2)]);
    lab.end_controllers(onlooker, job);
    if chance::one_in(2) {
        lab.salvage(onlooker, "admin").unwrap();
    }
    lab.restart_behind(onlooker, Fault::OneWayCut);
    if lab.user.controllers == 1 {
        // No second disk takes the removal, so it is not acknowledged. It must hold all the same.
        lab.fetch("user", job).unwrap();
        let removal = Change::Remove { job, saved_by: None };
        lab.once(async |node| node.change("user", removal, None).await).unwrap_err();
        assert!(!lab.is_served(onlooker, "user", job), "a removed result is served");
        crate::safety::drain(&mut lab.storm, &lab.user, onlooker, false);
    }
    lab.remove(job);
    assert!(!lab.is_served(onlooker, "user", job), "a removed result is served");
}

pub fn a_removal_holds_after_a_restart_behind_a_firewall() {
    let (mut lab, onlooker, job) = Lab::with_an_onlooker(3);
    lab.end_controllers(onlooker, job);
    lab.restart_behind(onlooker, Fault::Cut);
    lab.remove(job);
    assert!(!lab.is_served(onlooker, "user", job), "a removed result is served");
}

/// With full disks, no transcript tells it of the removal.
pub fn a_salvaged_node_that_wakes_asks_before_it_serves() {
    let (mut lab, onlooker, job) = Lab::with_an_onlooker([1, 3][chance::below(2)]);
    lab.end_controllers(onlooker, job);
    lab.salvage(onlooker, "admin").unwrap();
    lab.storm.relent();
    lab.storm.hold(Fault::Pause(onlooker));
    // What is sent to it meanwhile is lost.
    lab.storm.world.network.shared().cuts_refuse = true;
    lab.storm.hold(Fault::Isolate(onlooker));
    lab.storm.pass(SETTLING);
    for machine in 0..onlooker {
        lab.user.disks[machine].state().has_reserve = true;
        lab.storm.hold(Fault::FullDisk(machine));
    }
    match onlooker {
        // A lone controller makes the change, but cannot acknowledge it.
        1 => {
            let removal = Change::Remove { job, saved_by: None };
            lab.once(async |node| node.change("user", removal, None).await).unwrap_err();
            lab.assert_lacks("user", job);
        }
        _ => lab.remove(job),
    }
    lab.storm.relent();
    assert!(!lab.is_served(onlooker, "user", job), "a removed result is served");
}

pub fn the_controllers_that_are_left_stand_in_for_a_lost_transcript() {
    let mut lab = Lab::new(5, 5);
    lab.storm.world.network.shared().only_processes_die = true;
    let (kept, removed) = (lab.save().0, lab.save().0);
    lab.remove(removed);
    lab.storm.pass(Duration::from_secs(10));
    let has_transcript =
        |&machine: &usize| lab.disk(machine).files.keys().any(|path| path.starts_with("log."));
    let (lost, left): (Vec<_>, Vec<_>) = (0..5).partition(has_transcript);
    assert_eq!(lost.len(), 3);
    lab.give_all_chunks_to(left[0]);
    lab.user.disks[left[0]].state().contents.files.retain(|path, _| !path.starts_with("log."));
    lost.into_iter().for_each(|machine| lab.storm.hold(Fault::Crash(machine)));
    lab.storm.pass(Duration::from_secs(5));
    if chance::one_in(2) {
        left.iter().for_each(|&machine| lab.storm.world.cut_power(machine));
        lab.storm.pass(Duration::from_secs(5));
    }
    lab.salvage(left[1], "admin").unwrap();
    assert!(lab.is_served(left[1], "user", kept));
    assert!(!lab.is_served(left[1], "user", removed) && !lab.is_served(left[1], "bob", kept));
}

pub fn salvage_works_at_once_after_the_loss() {
    let mut lab = Lab::new(4, 3);
    lab.storm.world.network.shared().only_processes_die = true;
    let leader = lab.leader();
    lab.storm.pass(chance::millis(0..1000));
    let others = (0..3).filter(|&machine| machine != leader);
    others.for_each(|machine| lab.storm.hold(Fault::Crash(machine)));
    assert_eq!(lab.salvage(leader, "admin").map(|nodes| nodes.len()), Ok(2));
}
