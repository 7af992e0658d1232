//! Stories in which the only machines that know of something are silent.

use super::{Lab, SETTLING};
use crate::chance;
use crate::disk::Contents;
use crate::faults::{Fault, Storm};
use crate::keeping::{ask, is_result, save};
use crate::safety::{controllers_up, salvage, stop, submit};
use crate::storage::until;
use crate::users::{Plan, STEPS, User, Work, send, work};
use crate::world::address;
use ebbtide_node::Node;
use ebbtide_protocol::timeouts::RESULT_AWAITED;
use ebbtide_protocol::{Allowance, Change, Error, JobId, Result, Stage};
use std::sync::Arc;
use std::time::Duration;

impl Lab {
    /// Asks the first machine, and does not try again.
    pub(super) fn once<F>(
        &mut self,
        ask: impl FnOnce(Arc<Node>) -> F + Send + 'static,
    ) -> Result<()>
    where
        F: Future<Output = Result<()>> + Send + 'static,
    {
        let network = self.user.network.clone();
        self.storm.complete("an answer", async move { network.visit(None, 0, ask).await }).unwrap()
    }

    fn submit_slow_job(&mut self) -> JobId {
        let (user, work) = (self.user.clone(), work(Plan::Wait, 4 * STEPS));
        self.storm.complete("a submission", async move { user.submit(&work).await })
    }

    fn submit_once(&mut self, name: &'static str, work: &Arc<Work>) -> Result<()> {
        let work = work.clone();
        self.once(async move |node| {
            send(&node, name, work.uploads.clone()).await?;
            node.submit(name, work.spec.clone(), false).await.map(drop)
        })
    }

    fn fill_other_logs(&self, is_full: bool) {
        self.user.disks[1..].iter().for_each(|it| it.state().is_full_for_logs = is_full);
    }

    fn finish(&mut self, job: JobId) {
        until(&mut self.storm, &self.user, job, |it| it.stage == Stage::Saved);
    }

    fn refusal_of(&mut self, job: JobId) -> Error {
        self.once(async move |node| node.result("user", job).await.map(drop)).unwrap_err()
    }
}

pub fn nothing_is_denied_or_deleted_while_a_witness_is_minutes_late() {
    let mut lab = Lab::new(3, [1, 3][chance::below(2)]);
    lab.operate(Change::List(0));
    lab.storm.pass(Duration::from_secs(5));
    let backups = [lab.disk(0), lab.disk(1)];
    let (kept, removed) = (lab.save(), lab.save().0);
    lab.storm.pass(SETTLING);
    let files = lab.disk(1).files.into_iter();
    let chunks =
        Vec::from_iter(files.filter(|(at, _)| at.contains('/') && !at.starts_with("log.")));
    lab.storm.hold(Fault::Crash(2));
    backups.into_iter().enumerate().for_each(|(machine, disk)| lab.boot_with(machine, disk));
    // As on a machine that holds inputs and pages, but no transcript.
    lab.user.disks[1].state().contents.files.extend(chunks.clone());
    lab.user.machines = vec![0, 1];
    lab.storm.pass(SETTLING + chance::millis(0..200_000));
    let refusal = lab.refusal_of(kept.0);
    assert!(refusal.is_transient() && refusal.to_string().contains(&address(2)), "{refusal}");
    assert!(
        chunks.iter().all(|(path, _)| lab.disk(1).files.contains_key(path)),
        "some are deleted"
    );
    lab.remove(removed);
    lab.storm.relent();
    lab.storm.pass(SETTLING);
    lab.assert_has("user", &kept);
    lab.assert_withheld(removed);
}

pub fn a_dead_machine_is_waited_for_only_so_long() {
    let mut lab = Lab::new(3, [1, 3][chance::below(2)]);
    let unknown = JobId::from(ebbtide_store::Hash::of(b"unknown"));
    lab.storm.pass(Duration::from_secs(5));
    lab.storm.hold(Fault::Crash(2));
    lab.storm.pass(Duration::from_secs(10));
    assert_eq!(lab.refusal_of(unknown), Error::no_job(unknown), "no controller has started");
    (0..2).for_each(|machine| lab.storm.world.cut_power(machine));
    lab.storm.pass(SETTLING);
    assert!(lab.refusal_of(unknown).is_transient());
    lab.storm.pass(RESULT_AWAITED);
    assert_eq!(lab.refusal_of(unknown), Error::no_job(unknown));
}

pub fn a_new_ledger_honours_no_old_token_until_all_are_heard() {
    let mut lab = Lab::new(3, 1);
    lab.change(Change::Share { with: "eve".into(), access: Some(ebbtide_protocol::Access::Read) });
    let job = lab.save().0;
    lab.storm.pass(Duration::from_secs(5));
    let stale = lab.disk(1);
    lab.operate(Change::Void { user: "eve".into() });
    lab.storm.pass(Duration::from_secs(5));
    lab.storm.hold(Fault::Crash(2));
    lab.boot_with(1, stale);
    lab.boot_with(0, Contents::default());
    lab.user.machines = vec![0, 1];
    for _ in 0..2 {
        lab.storm.pass(RESULT_AWAITED + SETTLING);
        assert!(lab.is_served(1, "admin", job) && !lab.is_served(1, "eve", job));
        lab.storm.world.cut_power(0);
    }
    lab.storm.pass(SETTLING);
    let way = chance::below(3);
    match way {
        0 => lab.storm.relent(),
        1 => [false, true]
            .into_iter()
            .for_each(|undo| lab.operate(Change::Drain { address: address(2), undo })),
        _ => assert_eq!(lab.salvage(1, "admin"), Ok(Vec::new())),
    }
    lab.storm.pass(SETTLING);
    assert!(lab.is_served(1, "user", job));
    assert!(way > 0 || !lab.is_served(1, "eve", job));
}

pub fn a_change_that_one_disk_has_is_not_acknowledged() {
    remove_with_one_disk(3, Duration::ZERO);
}

pub fn nor_is_it_in_a_cluster_of_two() {
    remove_with_one_disk(2, SETTLING);
}

fn remove_with_one_disk(machines: usize, after: Duration) {
    let mut lab = Lab::new(machines, 1);
    let job = lab.save().0;
    let fault = [Fault::Crash, Fault::FullDisk][chance::below(2)];
    (1..machines).for_each(|machine| lab.storm.hold(fault(machine)));
    lab.storm.pass(after);
    let removal = Change::Remove { job, saved_by: None };
    let refusal = lab.once(async |node| node.change("user", removal, None).await).unwrap_err();
    assert!(refusal.to_string().contains("would not outlive"), "{refusal}");
    lab.storm.relent();
    lab.storm.pass(SETTLING);
    lab.remove(job);
    lab.boot_with(0, Contents::default());
    lab.assert_lacks("user", job);
}

pub fn a_removal_holds_against_a_claim_that_was_forgotten() {
    let mut lab = Lab::new(3, 1);
    let work = Arc::new(work(Plan::Wait, STEPS).reusable());
    let job = save(&mut lab.storm, &lab.user, &work).job;
    lab.live_twice(|lab| _ = save(&mut lab.storm, &lab.user, &work), |lab| lab.remove(job));
    lab.assert_lacks("user", job);
}

pub fn a_result_that_one_disk_lists_is_not_called_saved() {
    let mut lab = Lab::new(3, 1);
    let kept @ (job, _) = &submit(&mut lab.storm, &lab.user, Plan::Wait);
    let (job, disks) = (*job, lab.user.disks.clone());
    let fill = |is_full| disks[1..].iter().for_each(|it| it.state().is_full_for_logs = is_full);
    fill(true);
    lab.storm.pass(RESULT_AWAITED + 2 * SETTLING);
    assert_eq!(lab.results_on_disks(), 1);
    let told = lab.once(async move |node| {
        assert_eq!(node.jobs("user").await?[0].stage, Stage::Saving);
        assert_eq!(node.status("user", job, Duration::ZERO).await?.stage, Stage::Saving);
        Ok(())
    });
    assert!(told.is_ok() && lab.refusal_of(job).is_transient());
    fill(false);
    lab.assert_has("user", kept);
    lab.boot_with(0, Contents::default());
    lab.assert_has("user", kept);
}

pub fn nor_is_it_after_a_restart() {
    let mut lab = Lab::new(3, 1);
    let earlier = lab.save();
    let kept @ (job, _) = &submit(&mut lab.storm, &lab.user, Plan::Wait);
    let job = *job;
    lab.fill_other_logs(true);
    lab.storm.pass(SETTLING);
    if chance::one_in(2) {
        (1..3).for_each(|machine| lab.storm.hold(Fault::Crash(machine)));
    }
    for _ in 0..2 {
        lab.storm.world.cut_power(0);
        lab.storm.pass(SETTLING);
        let told = lab.once(async move |node| {
            assert_eq!(node.status("user", job, Duration::ZERO).await?.stage, Stage::Saving);
            Ok(())
        });
        assert_eq!(told, Ok(()));
        assert!(lab.is_served(0, "admin", earlier.0));
    }
    lab.fill_other_logs(false);
    lab.storm.relent();
    lab.assert_has("user", kept);
    lab.boot_with(0, Contents::default());
    lab.assert_has("user", kept);
}

pub fn what_was_called_saved_stays_so_after_a_restart_alone() {
    let mut lab = Lab::new(3, 1);
    let job = lab.save().0;
    lab.storm.pass(Duration::from_secs(1));
    (1..3).for_each(|machine| lab.storm.hold(Fault::Crash(machine)));
    lab.storm.world.cut_power(0);
    lab.storm.pass(SETTLING);
    assert!(lab.is_served(0, "admin", job));
}

pub fn a_backup_names_no_moment_that_one_disk_has() {
    let mut lab = Lab::new(3, 1);
    let (saved, saving) = (lab.save().0, submit(&mut lab.storm, &lab.user, Plan::Wait).0);
    lab.fill_other_logs(true);
    lab.storm.pass(SETTLING);
    let ledger = |lab: &mut Lab| {
        ask(&mut lab.storm, &lab.user, async |node: Arc<Node>| node.whole_ledger().await).unwrap()
    };
    let backup = ledger(&mut lab);
    assert_eq!([saved, saving].map(|job| backup.saved.contains_key(&job)), [true, false]);
    lab.boot_with(0, Contents::default());
    lab.fill_other_logs(false);
    lab.storm.pass(SETTLING);
    assert!(ledger(&mut lab).knows(backup.last_change()));
}

pub fn nor_is_a_second_owner_told_so() {
    let mut lab = Lab::new(3, 1);
    let work = Arc::new(work(Plan::Wait, STEPS).reusable());
    let job = save(&mut lab.storm, &lab.user, &work).job;
    lab.fill_other_logs(true);
    for _ in 0..2 {
        assert!(matches!(lab.submit_once("bob", &work), Err(Error::Full(_))));
        assert_eq!(lab.submit_once("user", &work), Ok(()));
    }
    lab.fill_other_logs(false);
    lab.storm.pass(SETTLING);
    assert_eq!(lab.submit_once("bob", &work), Ok(()));
    lab.boot_with(0, Contents::default());
    lab.assert_has("bob", &(job, work));
}

pub fn nor_is_a_retention_renewed() {
    let mut lab = Lab::new(3, 1);
    let allowance = Allowance { keep_s: Some(300), ..Allowance::default() };
    lab.operate(Change::Allow { user: None, allowance, reset: true });
    let work = Arc::new(work(Plan::Wait, STEPS).reusable());
    let kept = (save(&mut lab.storm, &lab.user, &work).job, work.clone());
    lab.storm.pass(6 * SETTLING);
    lab.fill_other_logs(true);
    assert!(matches!(lab.submit_once("user", &work), Err(Error::Full(_))), "it is acknowledged");
    lab.assert_has("user", &kept);
    lab.fill_other_logs(false);
    lab.storm.pass(SETTLING);
    assert_eq!(lab.submit_once("user", &work), Ok(()));
    lab.boot_with(0, Contents::default());
    lab.storm.pass(8 * SETTLING);
    lab.assert_has("user", &kept);
}

pub fn a_revocation_that_comes_back_spares_a_new_ledgers_grant() {
    let mut lab = Lab::new(3, 1);
    let grant = |lab: &mut Lab| {
        let grant = async |node: Arc<Node>| node.grant("admin", "eve").await;
        ask(&mut lab.storm, &lab.user, grant).unwrap()
    };
    let old = grant(&mut lab);
    lab.storm.pass(Duration::from_secs(5));
    let stale = lab.disk(1);
    lab.operate(Change::Void { user: "eve".into() });
    lab.storm.pass(Duration::from_secs(5));
    lab.storm.hold(Fault::Crash(2));
    lab.boot_with(1, stale);
    lab.boot_with(0, Contents::default());
    lab.user.machines = vec![0, 1];
    let new = grant(&mut lab);
    lab.storm.relent();
    lab.storm.pass(SETTLING);
    let assert_void = |lab: &mut Lab, expected: [bool; 2]| {
        for machine in 0..3 {
            lab.user.machines = vec![machine];
            let are_void = [old.clone(), new.clone()].map(|bearer| {
                let check = move |node: Arc<Node>| async move { node.has_revoked(&bearer).await };
                ask(&mut lab.storm, &lab.user, check).unwrap()
            });
            assert_eq!(are_void, expected);
        }
    };
    assert_void(&mut lab, [true, false]);
    lab.operate(Change::Void { user: "eve".into() });
    assert_void(&mut lab, [true, true]);
}

/// The removal is on the disks of the last voter, which is lost, and of a machine that is late.
pub fn voters_that_go_back_undo_no_removal(is_salvaged: bool) {
    let is_newcomer = is_salvaged && chance::one_in(2);
    let (storm, user) = Storm::new(5, if is_newcomer { 3 } else { 5 }, None);
    let mut lab = Lab { storm, user };
    if is_newcomer {
        lab.storm.hold(Fault::Crash(3));
    }
    lab.storm.pass(SETTLING);
    let (kept, removed) = (lab.save(), lab.save().0);
    assert_eq!(stop(&mut lab.storm, 0..4 - usize::from(is_newcomer)), [0; 0]);
    lab.storm.relent();
    (0..3).for_each(|machine| lab.storm.hold(Fault::Crash(machine)));
    lab.user.machines = vec![4];
    if is_newcomer {
        // All the first controllers are down, so it is told of the last.
        lab.storm.world.machines[3].founders = Some([0, 1, 4].map(address).into());
    }
    lab.remove(removed);
    let later = lab.save();
    lab.storm.world.machines[3].founders = None;
    lab.storm.relent();
    lab.storm.hold(Fault::Crash(3));
    lab.boot_with(4, Contents::default());
    lab.storm.pass(SETTLING);
    salvage(&mut lab.storm, &lab.user, 0, true);
    lab.storm.pass(RESULT_AWAITED + 2 * SETTLING);
    assert!(lab.is_served(0, "admin", kept.0));
    assert!(!lab.is_served(0, "user", removed) && lab.refusal_of(later.0).is_transient());
    lab.storm.relent();
    for _ in 0..100 {
        assert!(!lab.is_served(chance::below(3), "user", removed));
        lab.storm.pass(Duration::from_millis(100));
    }
    lab.storm.pass(SETTLING);
    if is_salvaged {
        assert_eq!(lab.salvage(0, "admin"), Ok(Vec::new()));
    }
    assert!(lab.is_served(0, "user", kept.0), "its owner is shut out");
    lab.assert_has("user", &later);
    lab.assert_withheld(removed);
}

pub fn a_second_salvage_may_come_at_once() {
    let count = [3, 5][chance::below(2)];
    let mut lab = Lab::new(count, count);
    let job = lab.save().0;
    assert_eq!(stop(&mut lab.storm, 0..count - 1), [0; 0]);
    lab.storm.relent();
    lab.storm.hold(Fault::Crash(count - 1));
    lab.user.machines = vec![0];
    lab.storm.pass(SETTLING);
    salvage(&mut lab.storm, &lab.user, 0, true);
    assert!(controllers_up(&mut lab.storm, &lab.user) > 0);
    assert_eq!(lab.salvage(0, "admin"), Ok(Vec::new()));
    lab.storm.pass(SETTLING);
    assert!((0..count - 1).all(|it| lab.is_served(it, "user", job)), "its owner is shut out");
}

/// The old disks are from while the job ran, and their ledger does not run it again.
pub fn a_result_that_was_forgotten_is_not_taken_for_half_saved() {
    let mut lab = Lab::new(3, [1, 3][chance::below(2)]);
    let kept = submit(&mut lab.storm, &lab.user, Plan::Wait);
    let job = kept.0;
    until(&mut lab.storm, &lab.user, job, |status| status.stage == Stage::Running);
    let backups = [lab.disk(0), lab.disk(1)];
    until(&mut lab.storm, &lab.user, job, |status| status.stage == Stage::Saved);
    lab.storm.pass(Duration::from_secs(5));
    lab.storm.hold(Fault::Crash(2));
    backups.into_iter().enumerate().for_each(|(machine, disk)| lab.boot_with(machine, disk));
    let is_given_up = chance::one_in(2);
    if !is_given_up {
        // As with a large result, the witness has its label, but not all of its chunks.
        let (label, disks) = (job.label().to_string(), &lab.user.disks);
        let is_chunk = |path: &String, _: &mut _| is_result(path) && !path.contains(&label);
        let files = &mut disks[2].state().contents.files;
        disks[1].state().contents.files.extend(files.extract_if(.., is_chunk));
    }
    lab.user.machines = vec![0, 1];
    let cancel = async move |node: Arc<Node>| node.cancel("user", job, None).await;
    assert!(matches!(ask(&mut lab.storm, &lab.user, cancel).unwrap().stage, Stage::Failed(_)));
    lab.storm.pass(SETTLING + RESULT_AWAITED * u32::from(is_given_up));
    lab.storm.relent();
    lab.storm.pass(SETTLING);
    lab.assert_has("user", &kept);
}

pub fn no_result_is_deleted_while_a_witness_may_know_an_owner() {
    let mut lab = Lab::new(3, 1);
    let work = Arc::new(work(Plan::Wait, STEPS).reusable());
    let (job, unshared) = (save(&mut lab.storm, &lab.user, &work).job, lab.save().0);
    let claim = |lab: &mut Lab| {
        save(&mut lab.storm, &User { name: "bob", ..lab.user.clone() }, &work);
    };
    lab.live_twice(claim, |lab| {
        // As in a larger cluster, the witness is none of its holders.
        lab.user.disks[2].state().contents.files.retain(|path, _| !is_result(path));
        [job, unshared].into_iter().for_each(|job| lab.remove(job));
        lab.storm.pass(SETTLING);
    });
    lab.assert_has("bob", &(job, work));
    assert_eq!(lab.results_on_disks(), 1);
}

pub fn nor_does_one_age() {
    let mut lab = Lab::new(3, [1, 3][chance::below(2)]);
    let retain = |lab: &mut Lab, keep_s| {
        let allowance = Allowance { keep_s, ..Allowance::default() };
        lab.operate(Change::Allow { user: None, allowance, reset: true });
    };
    retain(&mut lab, Some(60));
    let kept = lab.save();
    lab.live_twice(|lab| retain(lab, None), |lab| lab.storm.pass(4 * SETTLING));
    lab.assert_has("user", &kept);
}

pub fn an_old_removal_denies_no_result_that_was_saved_again() {
    let mut lab = Lab::new(3, 1);
    let work = Arc::new(work(Plan::Wait, STEPS).reusable());
    let job = save(&mut lab.storm, &lab.user, &work).job;
    lab.remove(job);
    lab.live_twice(
        |lab| _ = save(&mut lab.storm, &lab.user, &work),
        |lab| {
            lab.storm.pass(SETTLING);
            assert!(lab.refusal_of(job).is_transient());
        },
    );
    lab.assert_has("user", &(job, work));
}

pub fn a_claim_that_a_merger_takes_is_withheld_beside_other_owners() {
    let mut lab = Lab::new(3, 1);
    let work = Arc::new(work(Plan::Wait, STEPS).reusable());
    let job = save(&mut lab.storm, &User { name: "bob", ..lab.user.clone() }, &work).job;
    lab.live_twice(|lab| lab.remove(job), |lab| _ = save(&mut lab.storm, &lab.user, &work));
    let kept = (job, work);
    assert_eq!(lab.refusal_of(job), Error::withheld(job));
    lab.assert_has("bob", &kept);
    lab.change(Change::Reinstate { job });
    ["user", "bob"].into_iter().for_each(|owner| lab.assert_has(owner, &kept));
}

pub fn a_removal_holds_though_an_old_disk_runs_the_job_again() {
    let mut lab = Lab::new(3, [1, 3][chance::below(2)]);
    let job = lab.submit_slow_job();
    let first = |lab: &mut Lab| {
        lab.finish(job);
        lab.remove(job);
    };
    lab.live_twice(first, |lab| lab.finish(job));
    assert_eq!(lab.refusal_of(job), Error::withheld(job));
}

pub fn so_does_one_that_comes_during_the_second_run() {
    let mut lab = Lab::new(3, [1, 3][chance::below(2)]);
    let job = lab.submit_slow_job();
    let second = |lab: &mut Lab| {
        until(&mut lab.storm, &lab.user, job, |it| it.stage == Stage::Running);
        lab.remove(job);
        lab.storm.pass(chance::millis(0..100_000));
    };
    lab.live_twice(|lab| lab.finish(job), second);
    lab.storm.pass(SETTLING);
    lab.assert_lacks("user", job);
}

/// One disk is from before the job, one from while it ran, and the one that saw its end is late.
pub fn and_one_that_comes_before_a_merger_brings_the_job() {
    let mut lab = Lab::new(4, 1);
    lab.storm.pass(Duration::from_secs(5));
    let before = [0, 1].map(|machine| lab.disk(machine));
    lab.storm.hold(Fault::Crash(1));
    lab.user.machines = vec![0];
    lab.storm.pass(SETTLING);
    let job = lab.submit_slow_job();
    until(&mut lab.storm, &lab.user, job, |it| it.stage == Stage::Running);
    let meanwhile = lab.disk(2);
    lab.finish(job);
    lab.storm.relent();
    (2..4).for_each(|machine| lab.storm.hold(Fault::Crash(machine)));
    (0..).zip(before.into_iter().chain([meanwhile])).for_each(|(at, it)| lab.boot_with(at, it));
    lab.remove(job);
    lab.storm.relent();
    lab.storm.hold(Fault::Crash(3));
    lab.storm.pass(chance::millis(5000..100_000));
    lab.storm.relent();
    lab.storm.pass(3 * SETTLING);
    lab.assert_withheld(job);
    lab.change(Change::Reinstate { job });
    assert_eq!(lab.fetch("user", job), Ok(()));
}

pub fn no_token_is_granted_that_a_silent_machine_would_void() {
    grant_beside_a_silent_witness(SETTLING);
}

fn grant_beside_a_silent_witness(silence: Duration) {
    let mut lab = Lab::new(3, [1, 3][chance::below(2)]);
    let grant = async |node: Arc<Node>| node.grant("admin", "eve").await;
    ask(&mut lab.storm, &lab.user, grant).unwrap();
    let mut asked = None;
    let second = |lab: &mut Lab| {
        let user = lab.user.clone();
        asked = Some(lab.storm.world.outside.spawn(async move { user.ask(grant).await }));
        lab.storm.pass(silence);
    };
    lab.live_twice(|lab| lab.operate(Change::Void { user: "eve".into() }), second);
    let bearer = lab.storm.complete("a grant", asked.unwrap()).unwrap().unwrap();
    let check = move |node: Arc<Node>| async move { node.has_revoked(&bearer).await };
    assert_eq!(ask(&mut lab.storm, &lab.user, check), Ok(false), "a later grant is void");
}

/// The last voter has shared its vote with two machines that the former ones do not know.
pub fn an_empty_node_does_not_show_that_its_vote_is_lost() {
    let (storm, user) = Storm::new(5, 3, None);
    let mut lab = Lab { storm, user };
    (3..5).for_each(|machine| lab.storm.hold(Fault::Crash(machine)));
    lab.user.machines = vec![2];
    lab.storm.pass(SETTLING);
    let job = lab.save().0;
    assert_eq!(stop(&mut lab.storm, 0..2), [0; 0]);
    lab.storm.relent();
    (0..2).for_each(|machine| lab.storm.hold(Fault::Crash(machine)));
    lab.storm.pass(2 * SETTLING);
    assert_eq!(controllers_up(&mut lab.storm, &lab.user), 3);
    lab.remove(job);
    lab.storm.relent();
    (0..3).for_each(|a| (3..5).for_each(|b| lab.storm.hold(Fault::Cut(a, b))));
    lab.boot_with(2, Contents::default());
    lab.storm.pass(2 * SETTLING);
    assert!(!lab.is_served(0, "admin", job), "a removed result is served");
    lab.storm.relent();
    lab.storm.pass(2 * SETTLING);
    lab.user.machines = vec![0];
    lab.assert_lacks("user", job);
}

pub fn a_grant_outlives_a_revocation_that_is_long_overdue() {
    grant_beside_a_silent_witness(RESULT_AWAITED + SETTLING);
}
