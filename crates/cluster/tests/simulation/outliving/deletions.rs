//! Stories in which a result's files could be deleted on a word that an absent machine overturns.

use super::{Kept, Lab, SETTLING};
use crate::chance;
use crate::disk::Contents;
use crate::faults::Fault;
use crate::keeping::{is_result, save};
use crate::users::{Plan, STEPS, User, work};
use crate::world::{address, tell};
use ebbtide_protocol::timeouts::RESULT_AWAITED;
use ebbtide_protocol::{Allowance, Change, Error};
use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

impl Lab {
    fn retain(&mut self, keep_s: Option<u64>) {
        let allowance = Allowance { keep_s, ..Allowance::default() };
        self.operate(Change::Allow { user: None, allowance, reset: true });
    }

    fn result_files(&self, machine: usize) -> BTreeSet<String> {
        self.disk(machine).files.into_keys().filter(|path| is_result(path)).collect()
    }

    fn save_for(&mut self, name: &'static str, (_, work): &Kept) {
        save(&mut self.storm, &User { name, ..self.user.clone() }, work);
    }

    fn save_reusable(&mut self) -> Kept {
        let work = Arc::new(work(Plan::Wait, STEPS).reusable());
        (save(&mut self.storm, &self.user, &work).job, work)
    }
}

/// The witness is away for between a second and an hour, and the others may restart meanwhile.
pub fn no_absence_is_long_enough_for_a_deletion() {
    let absence = Duration::from_secs_f64(3600f64.powf((1 + chance::below(100)) as f64 / 100.0));
    outlast(absence.max(RESULT_AWAITED * chance::below(3) as u32));
}

/// By then the witness is no longer a member.
pub fn nor_is_one_of_over_a_day() {
    outlast(ebbtide_protocol::timeouts::ABSENT_MEMBERS_KEPT + 8 * RESULT_AWAITED);
}

fn outlast(absence: Duration) {
    let mut lab = Lab::new(3, [1, 3][chance::below(2)]);
    let (is_lifted, restarts) = (chance::one_in(2), chance::below(3) as u32);
    tell(format_args!("away for {absence:?}, {restarts} restarts, by retention: {is_lifted}"));
    if is_lifted {
        lab.retain(Some(60));
    }
    if chance::one_in(2) {
        lab.operate(Change::List(0));
    }
    let kept @ (job, _) = &lab.save_reusable();
    // Its retention must have begun before it is filed.
    lab.storm.pass(Duration::from_secs(10));
    let first =
        |lab: &mut Lab| if is_lifted { lab.retain(None) } else { lab.save_for("bob", kept) };
    lab.live_twice(first, |lab| {
        // As in a larger cluster, the witness is none of its holders.
        lab.user.disks[2].state().contents.files.retain(|path, _| !is_result(path));
        let files = [0, 1].map(|machine| lab.result_files(machine));
        if !is_lifted {
            lab.remove(*job);
        }
        for turn in 0..=restarts {
            (0..2).filter(|_| turn > 0).for_each(|machine| lab.storm.world.cut_power(machine));
            lab.storm.pass(absence / (restarts + 1));
        }
        assert_eq!([0, 1].map(|machine| lab.result_files(machine)), files, "files are deleted");
    });
    if is_lifted && lab.fetch("user", *job) == Err(Error::withheld(*job)) {
        lab.change(Change::Reinstate { job: *job });
    }
    lab.assert_has(if is_lifted { "user" } else { "bob" }, kept);
}

pub fn a_dead_machine_holds_only_earlier_results_and_only_until_it_is_heard_or_drained() {
    let mut lab = Lab::new(4, [1, 3][chance::below(2)]);
    let earlier = lab.save().0;
    lab.storm.pass(SETTLING);
    lab.storm.hold(Fault::Crash(3));
    lab.user.disks[3].state().contents = Contents::default();
    lab.user.machines = vec![0, 1, 2];
    (0..3).for_each(|machine| lab.storm.world.cut_power(machine));
    lab.storm.pass(RESULT_AWAITED + SETTLING);
    let later = lab.save().0;
    [earlier, later].into_iter().for_each(|job| lab.remove(job));
    lab.storm.pass(SETTLING);
    assert_eq!(lab.results_on_disks(), 1);
    match chance::one_in(2) {
        true => lab.storm.relent(),
        false => lab.operate(Change::Drain { address: address(3), undo: false }),
    }
    lab.storm.pass(SETTLING);
    assert_eq!(lab.results_on_disks(), 0);
}

/// Both ledgers have saved one job, and some of the two results may be gone from all the disks.
pub fn of_two_results_of_one_job_a_whole_one_is_kept() {
    let mut lab = Lab::new(3, 1);
    let work = Arc::new(work(Plan::Wait, STEPS).reusable());
    let (lost, mut job) = (chance::below(3), None);
    let lose = |lab: &mut Lab, machines: &[usize]| {
        lab.storm.pass(Duration::from_secs(5));
        for &machine in machines {
            lab.user.disks[machine].state().contents.files.retain(|path, _| !is_result(path));
        }
    };
    let first = |lab: &mut Lab| _ = save(&mut lab.storm, &lab.user, &work);
    lab.live_twice(first, |lab| {
        job = Some(save(&mut lab.storm, &lab.user, &work).job);
        lose(lab, [&[0, 1][..], &[2], &[]][lost]);
    });
    assert_eq!(lab.results_on_disks(), 1);
    lab.assert_has("user", &(job.unwrap(), work));
}
