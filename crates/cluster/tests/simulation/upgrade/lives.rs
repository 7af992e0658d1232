//! Upgrades of controllers that 282d52d has run twice from one backup. See `record_lives.py`.

use super::returns::{SETTLING, declare, life_of};
use super::{at_the_addresses_of, load, unpack};
use crate::chance;
use crate::disk::Contents;
use crate::faults::{Fault, Storm};
use crate::keeping::{ask, operate};
use crate::users::User;
use ebbtide_node::{Declared, Node};
use ebbtide_protocol::{Allowance, Change, Error, JobId};
use serde_json::Value;
use std::sync::Arc;
use std::time::Duration;
use tempfile::TempDir;

/// Who must not get which result.
const DENIED: [(&str, &str); 4] =
    [("ada", "removed"), ("ada", "given_up"), ("bob", "returned"), ("bob", "regained")];

pub fn a_controller_that_missed_a_return_undoes_nothing() {
    let mut lives = Lives::after_a_return();
    lives.storm.pass(SETTLING);
    lives.assert_under_every_leader();
}

pub fn a_disk_of_the_life_that_was_given_up_comes_back_later() {
    let mut lives = Lives::after_a_return();
    let given_up = lives.disk(2);
    lives.load("backup", 2);
    lives.storm.world.machines[2].declared = lives.is_declared.then_some(Declared::Restored);
    lives.storm.pass(SETTLING);
    lives.fill_the_log();
    lives.storm.world.cut_power(2);
    lives.user.disks[2].state().contents = given_up;
    lives.storm.pass(SETTLING);
    lives.assert_under_every_leader();
}

pub fn one_controller_of_each_life_waits_for_the_third() {
    let mut lives = Lives::after_a_return();
    lives.storm.hold(Fault::Crash(chance::below(2)));
    lives.storm.pass(SETTLING + SETTLING);
    lives.storm.relent();
    lives.storm.pass(SETTLING);
    lives.assert_under_every_leader();
}

/// The third controller has the only word of a limit, and two old disks could outvote it.
pub fn disks_from_before_the_upgrade_are_mended() {
    let mut lives = Lives::new();
    (0..3).for_each(|machine| lives.load("given_up", machine));
    let limit = Allowance { jobs: Some(7), ..Allowance::default() };
    let change = Change::Allow { user: Some("ada".into()), allowance: limit, reset: false };
    operate(&mut lives.storm, &lives.user, change);
    lives.storm.pass(SETTLING);
    let life = life_of(&mut lives.storm, 2);
    (0..2).for_each(|machine| lives.load(["backup", "given_up"][chance::below(2)], machine));
    lives.storm.pass(SETTLING);
    assert_eq!([0, 1].map(|machine| life_of(&mut lives.storm, machine)), [life; 2]);
    lives.assert_has("given_up");
    let users = ask(&mut lives.storm, &lives.user, async |node: Arc<Node>| node.users("ada").await);
    assert_eq!(users.unwrap().users["ada"].terms.jobs, 7);
}

/// It cannot be told from one that has returned, and the controller that could break the tie is gone.
pub fn one_that_missed_the_upgrade_makes_a_majority_once_it_is_told() {
    let mut lives = Lives::new();
    (0..2).for_each(|machine| lives.load("returned", machine));
    lives.load("backup", 2);
    lives.storm.hold(Fault::Crash(2));
    lives.fill_the_log();
    lives.storm.relent();
    lives.storm.hold(Fault::Crash(0));
    lives.storm.pass(SETTLING);
    let life = life_of(&mut lives.storm, 1);
    declare(&mut lives.storm, 2, Declared::Life(life));
    lives.fill_the_log();
    lives.outwait_the_dead_machine();
    lives.assert_the_return_stands();
}

/// To the others, one that was off since the backup has merely been away.
pub fn one_that_is_only_behind_still_makes_a_majority() {
    let mut lives = Lives::new();
    (0..2).for_each(|machine| lives.load("returned", machine));
    lives.load("backup", 2);
    lives.storm.hold(Fault::Crash(chance::below(3)));
    lives.fill_the_log();
    for _ in 0..2 {
        lives.storm.relent();
        lives.storm.pass(SETTLING);
        (0..3).for_each(|machine| lives.storm.world.cut_power(machine));
        lives.storm.hold(Fault::Crash(chance::below(3)));
        lives.fill_the_log();
        lives.outwait_the_dead_machine();
        lives.assert_the_return_stands();
    }
}

struct Lives {
    storm: Storm,
    user: User,
    folder: TempDir,
    facts: Value,
    is_declared: bool,
    /// Whether the last controller has a result that the return lacks.
    has_given_up: bool,
}

impl Lives {
    fn new() -> Self {
        let (folder, facts) = unpack("0.1.0+282d52d/lives.tar.gz", "0.1.0+282d52d/lives.json");
        let (storm, user) = at_the_addresses_of(&facts);
        Self { storm, user, folder, facts, is_declared: false, has_given_up: false }
    }

    /// The last controller has the life that was given up, which may have been upgraded.
    fn after_a_return() -> Self {
        let mut lives = Self::new();
        let (life, is_upgraded) =
            [("given_up", false), ("given_up", true), ("backup", true)][chance::below(3)];
        (0..3).for_each(|machine| lives.load(life, machine));
        if is_upgraded {
            lives.fill_the_log();
            lives.storm.pass(Duration::from_secs(5));
        }
        lives.has_given_up = life == "given_up";
        lives.storm.world.cut_power(2);
        (0..2).for_each(|machine| lives.load("returned", machine));
        // Only the operator can tell of a return from which the same release has gone on.
        if !is_upgraded || chance::one_in(2) {
            (0..2).for_each(|machine| declare(&mut lives.storm, machine, Declared::Restored));
            lives.is_declared = true;
        }
        lives
    }

    fn load(&mut self, life: &str, machine: usize) {
        self.storm.world.cut_power(machine);
        load(&self.folder.path().join(format!("{life}/node{machine}")), &self.user.disks[machine]);
    }

    fn disk(&self, machine: usize) -> Contents {
        self.user.disks[machine].state().contents.clone()
    }

    /// With 250 entries, the life is in a snapshot.
    fn fill_the_log(&mut self) {
        for jobs in 0..[1, 30, 250][chance::below(3)] {
            let allowance = Allowance { jobs: Some(1 + jobs), ..Allowance::default() };
            let change = Change::Allow { user: Some("cy".into()), allowance, reset: false };
            operate(&mut self.storm, &self.user, change);
        }
    }

    fn assert_under_every_leader(&mut self) {
        self.assert_the_return_stands();
        let life = life_of(&mut self.storm, 0);
        assert_ne!(life_of(&mut self.storm, 2), life, "the folder that was given up has joined");
        declare(&mut self.storm, 2, Declared::Life(life));
        for down in [0, 1, 2, 0] {
            self.assert_the_return_stands();
            self.storm.relent();
            self.storm.pass(SETTLING);
            if self.has_given_up {
                self.assert_serves("admin", "given_up");
            }
            self.storm.hold(Fault::Crash(down));
            // A lease would have the results served with no leader.
            self.fill_the_log();
        }
    }

    /// Controllers that have started beside it deny no id for some minutes. All else holds at once.
    fn outwait_the_dead_machine(&mut self) {
        ["returned", "regained"].into_iter().for_each(|result| self.assert_has(result));
        for (name, result) in DENIED {
            let job = self.job(result);
            let fetch = async move |node: Arc<Node>| match node.result(name, job).await {
                Err(error) if error.is_deferred() => Err(Error::no_job(job)),
                answer => answer.map(drop),
            };
            assert_eq!(ask(&mut self.storm, &self.user, fetch), Err(Error::no_job(job)));
        }
        self.storm.pass(ebbtide_protocol::timeouts::RESULT_AWAITED);
    }

    fn assert_the_return_stands(&mut self) {
        self.assert_has("returned");
        self.assert_has("regained");
        for (name, result) in DENIED {
            let job = self.job(result);
            let fetch = async move |node: Arc<Node>| node.result(name, job).await.map(drop);
            let answer = ask(&mut self.storm, &self.user, fetch);
            assert_eq!(answer, Err(Error::no_job(job)), "{name} asks for `{result}`");
        }
    }

    fn assert_has(&mut self, result: &str) {
        self.assert_serves("ada", result);
    }

    fn assert_serves(&mut self, name: &'static str, result: &str) {
        let (user, job) = (self.user.clone(), self.job(result));
        let checksum = self.facts[result]["checksum"].as_str().unwrap().to_owned();
        self.storm.complete(result, async move { user.result(name, job, &checksum).await });
    }

    fn job(&self, result: &str) -> JobId {
        self.facts[result]["job"].as_str().unwrap().parse().unwrap()
    }
}
