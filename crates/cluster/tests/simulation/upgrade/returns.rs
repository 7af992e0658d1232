//! Declared returns to a backup of this version.

use crate::chance;
use crate::disk::Contents;
use crate::faults::{Fault, Storm};
use crate::keeping::{ask, is_result, operate, save, started};
use crate::users::{Plan, STEPS, User, Work, work};
use crate::world::now;
use ebbtide_controller::ledger::Life;
use ebbtide_node::{Declared, Node};
use ebbtide_protocol::{Change, Error, JobId};
use std::sync::Arc;
use std::time::Duration;

pub const SETTLING: Duration = Duration::from_secs(30);

/// Twice from one backup, so that the second return has to shut out the first.
pub fn a_folder_that_was_given_up_is_refused() {
    let mut lab = Lab::new();
    for _ in 0..2 {
        let given_up = lab.save();
        let removal = Change::Remove { job: lab.shared.0, saved_by: None };
        operate(&mut lab.storm, &lab.user, removal);
        let stale = lab.return_but_for_one();
        lab.storm.rage(now() + chance::millis(0..15_000), 2);
        let returned = lab.save();
        lab.storm.pass(SETTLING);
        lab.assert_has_only(&returned, &given_up);
        let life = life_of(&mut lab.storm, (stale + 1) % 3);
        assert_ne!(life_of(&mut lab.storm, stale), life, "the folder that was given up has joined");

        let results = lab.results_on(stale);
        declare(&mut lab.storm, stale, Declared::Life(life));
        lab.storm.pass(SETTLING + SETTLING);
        assert!(results.iter().all(|path| lab.results_on(stale).contains(path)), "one is deleted");
        for down in 0..lab.storm.world.controllers {
            lab.storm.hold(Fault::Crash(down));
            lab.storm.pass(Duration::from_secs(10));
            if lab.storm.world.controllers == 1 {
                lab.storm.relent();
            }
            lab.assert_has_only(&returned, &given_up);
            lab.storm.relent();
            lab.storm.pass(SETTLING);
        }
        assert_eq!(life_of(&mut lab.storm, stale), life);
    }
}

pub fn the_operator_can_keep_the_life_that_was_given_up() {
    let mut lab = Lab::new();
    let kept = lab.save();
    let stale = lab.return_but_for_one();
    let returned = lab.save();
    let life = life_of(&mut lab.storm, stale);
    (0..3).for_each(|machine| declare(&mut lab.storm, machine, Declared::Life(life)));
    lab.storm.pass(SETTLING);
    lab.assert_has_only(&kept, &returned);
    lab.save();
}

/// The folders that are missed the second time are the controllers', and so have a leader.
pub fn a_second_return_does_not_join_the_first() {
    let mut lab = Lab::new();
    for returning in [0..3, 2..3] {
        for machine in returning.clone() {
            declare(&mut lab.storm, machine, Declared::Restored);
            lab.user.disks[machine].state().contents = lab.backup[machine].clone();
        }
        lab.storm.pass(SETTLING);
        lab.user.machines = vec![0, 1];
        operate(&mut lab.storm, &lab.user, Change::Remove { job: lab.shared.0, saved_by: None });
        lab.storm.pass(SETTLING);
        let has_joined = life_of(&mut lab.storm, 2) == life_of(&mut lab.storm, 0);
        assert_eq!([has_joined, lab.results_on(2).is_empty()], [returning.len() == 3; 2]);
    }
}

/// Starts the node again.
pub fn declare(storm: &mut Storm, machine: usize, declared: Declared) {
    storm.world.cut_power(machine);
    storm.world.machines[machine].declared = Some(declared);
}

pub fn life_of(storm: &mut Storm, machine: usize) -> Life {
    storm.pass_until("a start", |storm| storm.world.is_running(machine));
    let visit = storm.world.network.clone();
    let life = async move { visit.visit(None, machine, async |n: Arc<Node>| n.life()).await };
    storm.complete("a node's life", life).unwrap()
}

type Saved = (JobId, Arc<Work>);

struct Lab {
    storm: Storm,
    user: User,
    backup: Vec<Contents>,
    shared: Saved,
}

impl Lab {
    fn new() -> Self {
        let (mut storm, user) = started(3, [1, 3][chance::below(2)]);
        let first = Arc::new(work(Plan::Wait, STEPS));
        let shared = (save(&mut storm, &user, &first).job, first);
        storm.pass(SETTLING);
        (0..3).for_each(|machine| storm.world.cut_power(machine));
        let backup = user.disks.iter().map(|disk| disk.state().contents.clone()).collect();
        Self { storm, user, backup, shared }
    }

    fn save(&mut self) -> Saved {
        let work = Arc::new(work(Plan::Wait, STEPS));
        (save(&mut self.storm, &self.user, &work).job, work)
    }

    /// Gives the machine that is left as it was, which is no lone controller.
    fn return_but_for_one(&mut self) -> usize {
        self.storm.pass(SETTLING);
        let first = usize::from(self.storm.world.controllers == 1);
        let stale = first + chance::below(3 - first);
        self.storm.world.cut_power(stale);
        for machine in (0..3).filter(|&machine| machine != stale) {
            declare(&mut self.storm, machine, Declared::Restored);
            self.user.disks[machine].state().contents = self.backup[machine].clone();
        }
        stale
    }

    fn results_on(&self, machine: usize) -> Vec<String> {
        let state = self.user.disks[machine].state();
        state.contents.files.keys().filter(|path| is_result(path)).cloned().collect()
    }

    /// Beside the backup's own result.
    fn assert_has_only(&mut self, kept: &Saved, &(gone, _): &Saved) {
        for (job, work) in [kept.clone(), self.shared.clone()] {
            let (user, checksum) = (self.user.clone(), work.expected.clone().unwrap());
            self.storm
                .complete("a result", async move { user.result("user", job, &checksum).await });
        }
        let fetch = async move |node: Arc<Node>| node.result("user", gone).await.map(drop);
        assert_eq!(ask(&mut self.storm, &self.user, fetch), Err(Error::no_job(gone)));
    }
}
