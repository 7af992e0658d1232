//! Upgrades of controllers that 282d52d has run twice from one backup. See `record_lives.py`.

use super::{at_the_addresses_of, load, unpack};
use crate::chance;
use crate::disk::Contents;
use crate::faults::{Fault, Storm};
use crate::keeping::{ask, operate};
use crate::users::User;
use ebbtide_node::Node;
use ebbtide_protocol::{Allowance, Change, Error, JobId};
use serde_json::Value;
use std::sync::Arc;
use std::time::Duration;
use tempfile::TempDir;

const SETTLING: Duration = Duration::from_secs(30);

pub fn a_controller_that_missed_a_return_undoes_nothing() {
    let mut lives = Lives::after_a_return();
    lives.storm.pass(SETTLING);
    lives.assert_under_every_leader();
}

pub fn a_disk_of_the_life_that_was_given_up_comes_back_later() {
    let mut lives = Lives::after_a_return();
    let given_up = lives.disk(2);
    lives.load("backup", 2);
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
        lives.assert_the_return_stands();
    }
}

struct Lives {
    storm: Storm,
    user: User,
    folder: TempDir,
    facts: Value,
}

impl Lives {
    fn new() -> Self {
        let (folder, facts) = unpack("0.1.0+282d52d/lives.tar.gz", "0.1.0+282d52d/lives.json");
        let (storm, user) = at_the_addresses_of(&facts);
        Self { storm, user, folder, facts }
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
        if life == "backup" {
            lives.facts["given_up"].take();
        }
        lives.storm.world.cut_power(2);
        (0..2).for_each(|machine| lives.load("returned", machine));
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
        for down in [0, 1, 2, 0] {
            self.assert_the_return_stands();
            if !self.facts["given_up"].is_null() {
                self.assert_has("given_up");
            }
            self.storm.relent();
            self.storm.pass(SETTLING);
            self.storm.hold(Fault::Crash(down));
            // A lease would have the results served with no leader.
            self.fill_the_log();
        }
    }

    fn assert_the_return_stands(&mut self) {
        self.assert_has("returned");
        self.assert_has("regained");
        for (name, result) in [("ada", "removed"), ("bob", "returned"), ("bob", "regained")] {
            let job = self.job(result);
            let fetch = async move |node: Arc<Node>| node.result(name, job).await.map(drop);
            let answer = ask(&mut self.storm, &self.user, fetch);
            assert_eq!(answer, Err(Error::no_job(job)), "{name} asks for `{result}`");
        }
    }

    fn assert_has(&mut self, result: &str) {
        let (user, job) = (self.user.clone(), self.job(result));
        let checksum = self.facts[result]["checksum"].as_str().unwrap().to_owned();
        self.storm.complete(result, async move { user.result("ada", job, &checksum).await });
    }

    fn job(&self, result: &str) -> JobId {
        self.facts[result]["job"].as_str().unwrap().parse().unwrap()
    }
}
